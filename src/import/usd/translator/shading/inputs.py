"""Encodes all the inputs of a material. Each becomes a constant, a texture, or a part of the material's program."""

import dataclasses

from shading import hair, textures, values
from shading.color_spaces import clipped_light, is_beyond_rec709
from shading.directions import from_tangent
from shading.library.geometry import DEFAULT_UV
from shading.programs.hit_program import HitProgram
from shading.programs.point_program import PointProgram
from shading.programs.slots import MOST_UV_SETS, OF_UV, Slots, slots_for
from shading.straight_colors import with_straight_colors

USES = {
    **dict.fromkeys(("base_color", "specular_color", "coat_color", "sheen_color", "diffuse_transmission"), textures.COLOR),
    **dict.fromkeys(("fuzz_color", "metal_color", "glass_color", "glass_specular_color"), textures.COLOR),
    **dict.fromkeys(hair.COLORS, textures.COLOR),
    **dict.fromkeys(("subsurface_color", "subsurface_radius_scale"), textures.COLOR),
    "emission": textures.EMISSION,
    **dict.fromkeys(("normal", "base_normal", "coat_normal"), textures.NORMAL),
    "alpha": textures.MASK,
    "displacement": textures.HEIGHT,
}  # Every other parameter is a number.
# A computed texture runs from zero to one, so these are stored over the most that they may then be.
MOST_OF_TEXTURES = {"ior": 8, "coat_ior": 8}
# They lose the most if they are not textures, so they have the first choice of a set of uv.
FIRST_INPUTS = ("displacement", "alpha", "emission")
NEVER_TEXTURES = ("coat_normal", "subsurface_radius")


@dataclasses.dataclass
class Encoded:
    fields: dict  # Of the material's record.
    slots: Slots = Slots()
    bounded_images: list = dataclasses.field(default_factory=list)  # They are right only within their edges.
    reads_object_space: bool = False
    needs_prototype: bool = False  # A ray that is being cast knows only the space of the prototype that it is in.
    cuts_by_primvars: bool = False
    left_out: list = dataclasses.field(default_factory=list)  # The names of inputs.


def encode_inputs(surface, is_for_acescg, leaves_edges, needs_tangents, layers):
    """The surface is on a prim whose uv `leaves_edges` of an image, or not. `layers` are more outputs, by name."""
    surface = with_straight_colors(surface, (name for name, use in USES.items() if _is_color(use)))
    # The direction of anisotropy is that of u.
    needs_tangents = needs_tangents or not all(
        values.is_constant(surface.get(name, values.ZERO), 0) for name in ("anisotropy", "coat_anisotropy")
    )
    # A table of primvars takes the place of the second set.
    attempts = (_encode_inputs(surface, is_for_acescg, leaves_edges, needs_tangents, layers, most) for most in (MOST_UV_SETS, 1))
    return next(filter(None, attempts))


def _encode_inputs(surface, is_for_acescg, leaves_edges, needs_tangents, of_layers, most_uv_sets):
    inputs, uv_sets, program, at_points = {}, [], None, {}
    result = Encoded({"inputs": inputs})
    for name in sorted(surface, key=lambda name: (*FIRST_INPUTS, name).index(name)):
        use = USES.get(name, textures.NUMBER)
        encoded = _encode(surface[name], name, is_for_acescg)
        can_be_run = use not in (textures.MASK, textures.HEIGHT)
        if not encoded and not can_be_run and (own := PointProgram(surface[name], use == textures.MASK)).can_run():
            at_points[name], encoded = own, _encode(own.image, name, is_for_acescg)
        layers = encoded.get("layers", ()) if encoded else ()
        images = [image for layer in layers for image in layer["images"]]
        needed = list(dict.fromkeys([*uv_sets, *(image["primvar"] for image in images)]))
        bounded = [image for layer in layers for image in _clamped_images(layer)]
        if encoded and len(needed) <= most_uv_sets and not (bounded and leaves_edges and can_be_run):
            inputs[name], uv_sets = encoded, needed
            result.bounded_images += bounded
            for image in images:
                image["uv_set"] = uv_sets.index(image["primvar"])
        elif can_be_run:
            program = program or HitProgram()
            program.store(name, _as_stored(surface[name], use, is_for_acescg), textures.lanes_of(use), _is_color(use))
            if use == textures.EMISSION:
                inputs[name] = {"factor": [1, 1, 1]}
        else:
            result.left_out.append(name)

    at_points = {name: own for name, own in at_points.items() if name in inputs}
    needs = [one.needs() for one in (program, *at_points.values()) if one]
    channels, geometry = (set().union(*(need[part] for need in needs)) for part in (0, 1))
    reads_tangents = any(name.endswith("tangent") for name in geometry)
    result.reads_object_space = any("object" in name for name in geometry)
    of_program = sorted(channel.name for channel in channels if channel.interpolation == OF_UV)
    first = [DEFAULT_UV] if DEFAULT_UV in of_program or (not of_program and (needs_tangents or reads_tangents)) else []
    if of_layers:
        first = first or of_program[:1]  # The tangents follow it, whatever the layers read.
        program = program or HitProgram()
        for name, value in of_layers.items():
            program.store(name, value, 3, is_color=False)
        channels |= program.needs()[0]
    result.slots = slots_for(uv_sets or first, channels)
    if program:
        result.fields["network"] = program.fields(result.slots)
    for name, own in at_points.items():
        if own.fits(result.slots):
            inputs[name]["steps"] = own.fields(result.slots)["steps"]
            result.cuts_by_primvars |= name == "alpha" and any(one.interpolation != OF_UV for one in own.needs()[0])
            result.needs_prototype |= name == "alpha" and bool(own.needs()[1])
        else:
            del inputs[name]
            result.left_out.append(name)
    return result if len(uv_sets) <= len(result.slots.direct) else None


def _is_color(use):
    return use in (textures.COLOR, textures.EMISSION)


def _clamped_images(layer):
    images = () if layer.get("is_black_outside") else layer["images"]
    return [image for image in images if "black" in image["wraps"] and "tiles" not in image["file"]]


def _as_stored(value, use, is_for_acescg):
    if use == textures.NORMAL:
        return from_tangent(value)
    if use == textures.EMISSION:
        return textures.in_range(value, is_for_acescg, values.UNBOUNDED)
    return values.clamp(value) if use == textures.COLOR and not is_for_acescg else value


def _encode(value, name, is_for_acescg):
    use = USES.get(name, textures.NUMBER)
    if values.is_node(value) and (value.needs_hit or name in NEVER_TEXTURES):
        return None
    if name in MOST_OF_TEXTURES and values.is_node(value):
        encoded = textures.encode(values.clamp(values.divide(value, MOST_OF_TEXTURES[name])), use)
        return encoded and encoded | {"factor": [MOST_OF_TEXTURES[name]] * 3}
    if is_for_acescg and use == textures.EMISSION and not values.is_node(value):
        return {"factor": clipped_light(value, is_for_acescg)[:3].tolist(), "is_wide": True}
    return textures.encode(value, use, is_for_acescg and _is_color(use) and is_beyond_rec709(value))
