"""The colour spaces that a stage names, and the way from each to linear Rec. 709. Ferry has the table of them."""

from typing import Any

import numpy
from pxr import Sdf, Usd

from context import Context
from shading import values

# A curve and primaries. The curve is SRGB_CURVE, a gamma, or a gamma and a bias. The primaries are one of
# PRIMARIES, or else such a matrix.
Space = tuple[Any, Any]

# Those that Ferry renders in.
PRIMARIES = {
    "rec709": numpy.identity(3),
    "ap1": [[1.70505, -0.62179, -0.08326], [-0.13026, 1.14080, -0.01055], [-0.02400, -0.12897, 1.15297]],
}
SRGB_CURVE, SRGB_SHAPE = "srgb", (2.4, 0.055)
LINEAR, ACESCG = (1, "rec709"), (1, "ap1")
UNNAMED = ("", "auto", "unknown")


def space_in(answer: dict[str, Any] | None) -> Space | None:
    """Of one that Ferry has described."""
    if not answer:
        return None
    shape, primaries = (answer["gamma"], answer["bias"]), answer["primaries"]
    curve = SRGB_CURVE if numpy.allclose(shape, SRGB_SHAPE) else shape if shape[1] and shape[0] != 1 else shape[0]
    return curve, primaries if isinstance(primaries, str) else tuple(map(tuple, primaries))


def named_space(context: Context, name: str) -> Space | None:
    return space_in(context.stream.ask(name=name))


def refuse_space(context: Context, prim: Usd.Prim, name: str) -> None:
    context.unsupported(prim, "color-spaces", f'the colour space "{name}" is not known, and is ignored')


def find_space(context, prim, name):
    """It is None if no space is named, or if neither Ferry nor the stage defines it."""
    if name in UNNAMED:
        return None
    space = named_space(context, name) or _defined_space(context, prim, name)
    if not space:
        refuse_space(context, prim, name)
    return space


def _defined_space(context: Context, prim: Usd.Prim, name: str) -> Space | None:
    while prim:
        for definition in Usd.ColorSpaceDefinitionAPI.GetAll(prim):
            if definition.GetNameAttr().Get() != name:
                continue
            points = (definition.GetRedChromaAttr(), definition.GetGreenChromaAttr(), definition.GetBlueChromaAttr(), definition.GetWhitePointAttr())
            linear = context.stream.ask(primaries=[number for point in points for number in point.Get()])
            return space_in(linear and linear | {"gamma": definition.GetGammaAttr().Get(), "bias": definition.GetLinearBiasAttr().Get()})
        prim = prim.GetParent()
    return None


def inherited_space(prim: Usd.Prim) -> tuple[Usd.Prim | None, str]:
    """The nearest prim that names a space, and that name. USD's own search drops the names of OpenColorIO."""
    while prim:
        if prim.HasAPI(Usd.ColorSpaceAPI) and (name := prim.GetAttribute("colorSpace:name").Get()):
            return prim, name
        prim = prim.GetParent()
    return None, ""


def own_space(attribute: Usd.Attribute) -> str:
    """The name in its metadata, or else in an attribute beside it, such as `inputs:file:colorSpace:name`."""
    if name := attribute.GetColorSpace():
        return str(name)
    beside = attribute.GetPrim().GetAttribute(f"{attribute.GetName()}:colorSpace:name")
    return str((beside and beside.Get()) or "")


def space_of(context, attribute):
    """Of an attribute that holds colours. It may name one, or else a prim above it may."""
    if attribute.GetTypeName().role != Sdf.ValueRoleNames.Color:
        return None
    prim = attribute.GetPrim()
    space = find_space(context, prim, own_space(attribute) or inherited_space(prim)[1])
    return None if space == LINEAR else space


def is_beyond_rec709(color):
    """For one that depends on images, whether it may be."""
    if values.is_node(color):
        return color.has_wide_image or bool(color.bounds[0][:3].min() < -1e-3)
    return bool(color[..., :3].min() < -1e-3 * color[..., :3].max())


def to_ap1(color):
    """From Rec. 709. Its rounding gives back the very image that `to_rec709` was given."""
    a, b, c = numpy.array(PRIMARIES["ap1"])
    matrix = numpy.identity(4)
    matrix[:3, :3] = numpy.transpose([numpy.cross(b, c), numpy.cross(c, a), numpy.cross(a, b)]) / sum(a * numpy.cross(b, c))
    if not values.is_node(color):
        return values.linear(color, matrix)
    source, matrix, offset = values.as_linear(values.linear(color, matrix))
    return values.linear(source, matrix.round(12), offset.round(12))


def product_in_ap1(color: Any, tint: Any) -> Any:
    """The tint is a constant."""
    return to_rec709(values.multiply(to_ap1(color), numpy.maximum(to_ap1(tint), 0)), *ACESCG)


def tinted_light(color, tint):
    """Of two constants. One that is beyond Rec. 709 is multiplied in ACEScg, where no light is negative."""
    if color[:3].min() >= 0 and tint[..., :3].min() >= 0:
        return color * tint
    return to_rec709(numpy.maximum(to_ap1(color), 0) * numpy.maximum(to_ap1(tint), 0), 1, "ap1")


def clipped_light(color, is_for_acescg):
    """A constant colour, with no negative light in the space that it is for."""
    if is_for_acescg and color[:3].min() < 0:
        wide = to_ap1(color)
        return color if wide[:3].min() >= 0 else to_rec709(numpy.maximum(wide, 0), 1, "ap1")
    return numpy.maximum(color, 0)


def _straight_part(gamma: float, bias: float) -> tuple[float, float]:
    """Where a curve's tangent from zero meets it, and one over that tangent's slope."""
    knee = bias / (gamma - 1)
    return knee, knee / ((knee + bias) / (1 + bias)) ** gamma


def to_rec709(color, curve, primaries):
    if curve == SRGB_CURVE or isinstance(curve, tuple):
        gamma, bias = SRGB_SHAPE if curve == SRGB_CURVE else curve
        knee, run = (0.04045, 12.92) if curve == SRGB_CURVE else _straight_part(gamma, bias)
        bent = values.apply("power", values.divide(values.add(color, bias), 1 + bias), (gamma, gamma, gamma, 1))
        decoded = values.mix(values.divide(color, run), bent, values.apply("at_least", color, knee))
        color = values.mix(color, decoded, (1, 1, 1, 0))
    elif curve != 1:
        color = values.apply("power", color, (curve, curve, curve, 1))
    matrix = numpy.identity(4)
    matrix[:3, :3] = PRIMARIES.get(primaries, primaries)
    return values.linear(color, matrix)
