"""MaterialX's hair: `chiang_hair_bsdf`, and the three nodes that give it a roughness and an absorption.

Where those nodes feed it directly, their inputs become Ferry's parameters, so that a shot can change them.
"""

import numpy

from shading import values
from shading.network import Link, Shader
from shading.parameters import Surface, Value, are_equal, square
from shading.values import add, apply, divide, multiply

ROUGHNESS = "chiang_hair_roughness"
MELANIN = "deon_hair_absorption_from_melanin"
COLOR = "chiang_hair_absorption_from_color"
LOBES = {"R": 0.1, "TT": 0.05, "TRT": 0.2}  # With the default roughness of each.
SCALES = {"R": 1, "TT": 0.5, "TRT": 2}
PIGMENTS = {"eumelanin_color": (0.657704, 0.498077, 0.254107), "pheomelanin_color": (0.829444, 0.67032, 0.349938)}
COLORS = (
    *("hair_color", "hair_transmittance", "hair_r_tint", "hair_tt_tint", "hair_trt_tint"),
    *(f"hair_{name}" for name in PIGMENTS),
)


def hair_parameters(node: Shader) -> Surface:
    direction = node.node_before("curve_direction")
    if node.source("curve_direction") and (direction is None or direction.category != "tangent"):
        node.unsupported("hair", "a curve_direction of its own is left out")
    surface = _roughness(node)
    surface |= _absorption(node, "absorption_coefficient", surface["hair_radial_roughness"])
    surface |= {f"hair_{lobe.lower()}_tint": node.input(f"tint_{lobe}", 1) for lobe in LOBES}
    tilt = multiply(add(node.constant("cuticle_angle", 0.5), -0.5), 0.5)
    return plain_fibre() | surface | {"ior": node.input("ior", 1.55), "hair_tilt": tilt}


def tinted(surface: Surface, factor: Value) -> Surface:
    return surface | {name: multiply(surface[name], factor) for name in COLORS if name.endswith("_tint")}


def plain_fibre() -> Surface:
    defaults = {"color": 1, "transmittance": 1, "melanin": 0, "redness": 0.5, **PIGMENTS}
    return {"hair": values.ONE} | {f"hair_{name}": values.lanes(value) for name, value in defaults.items()}


def _deviation(roughness: Value) -> Value:
    return 0.726 * roughness + 0.812 * roughness**2 + 3.7 * roughness**20


def _logistic_scale(roughness: Value) -> Value:
    return 0.265 * roughness + 1.194 * roughness**2 + 5.372 * roughness**22


def _deepening(radial_roughness: Value) -> Value:
    total = values.ZERO
    for coefficient in (0.245, 5.574, -10.73, 2.532, -0.215, 5.969):
        total = add(multiply(total, radial_roughness), coefficient)
    return total


def _roughness(node: Shader) -> Surface:
    before = node.node_before("roughness_R")
    if before is not None and before.category == ROUGHNESS:
        links = {name: node.source(name) for name in (f"roughness_{lobe}" for lobe in LOBES)}
        if all(isinstance(link, Link) and (link.node.key, link.output) == (before.key, name) for name, link in links.items()):
            return {
                "hair_roughness": before.input("longitudinal", 0.1),
                "hair_radial_roughness": before.input("azimuthal", 0.2),
                "hair_tt_scale": before.constant("scale_TT", SCALES["TT"]),
                "hair_trt_scale": before.constant("scale_TRT", SCALES["TRT"]),
                "hair_tt_radial_scale": values.ONE,
                "hair_trt_radial_scale": values.ONE,
            }
    r, tt, trt = (node.constant(f"roughness_{lobe}", default).clip(0.001, 1) for lobe, default in LOBES.items())
    steps = numpy.linspace(0, 1, 4097)
    numbers = {
        "hair_roughness": numpy.interp(r[0] ** 0.5, _deviation(steps), steps),
        "hair_radial_roughness": numpy.interp(r[1], _logistic_scale(steps), steps),
        "hair_tt_scale": (tt[0] / r[0]) ** 0.5,
        "hair_trt_scale": (trt[0] / r[0]) ** 0.5,
        "hair_tt_radial_scale": tt[1] / r[1],
        "hair_trt_radial_scale": trt[1] / r[1],
    }
    return {name: values.lanes(number) for name, number in numbers.items()}


def _absorption(node: Shader, name: str, radial_roughness: Value, may_add: bool = True) -> Surface:
    if (before := node.node_before(name)) is not None:
        if before.category == MELANIN:
            return {
                "hair_melanin": before.input("melanin_concentration", 0.25),
                "hair_redness": before.input("melanin_redness", 0.5),
                **{f"hair_{pigment}": before.input(pigment, default) for pigment, default in PIGMENTS.items()},
            }
        if before.category == COLOR:
            color, own = before.input("color", 1), before.input("azimuthal_roughness", 0.2)
            if not are_equal(own, radial_roughness):
                color = apply("power", color, divide(_deepening(radial_roughness), _deepening(own)))
            return {"hair_color": color}
        if before.category == "add" and may_add:
            first, second = (_absorption(before, term, radial_roughness, False) for term in ("in1", "in2"))
            if not first.keys() & second.keys():
                return first | second
    return {"hair_transmittance": apply("power", 1 / numpy.e, node.input(name, 0))}


def _roughness_node(node: Shader, output: str) -> Value:
    lobe = output.removeprefix("roughness_")
    node.pass_over("scale_TT", "scale_TRT")  # Each is for one output.
    deviation = _deviation(node.constant("longitudinal", 0.1)[0].clip(0.001, 1))
    variance = (deviation * node.constant(f"scale_{lobe}", SCALES.get(lobe, 1))[0]) ** 2
    return values.lanes((variance, _logistic_scale(node.constant("azimuthal", 0.2)[0].clip(0.001, 1))))


def _melanin_node(node: Shader, _: str) -> Value:
    amount = apply("log", values.clamp(values.subtract(1, node.input("melanin_concentration", 0.25)), 1e-4))
    dark, red = (apply("log", values.clamp(node.input(*pigment), 1e-30)) for pigment in PIGMENTS.items())
    return multiply(amount, values.mix(dark, red, node.input("melanin_redness", 0.5)))


def _color_node(node: Shader, _: str) -> Value:
    depth = apply("log", values.clamp(node.input("color", 1), 0.001))
    return square(divide(depth, _deepening(node.input("azimuthal_roughness", 0.2))))


NODES = {ROUGHNESS: _roughness_node, MELANIN: _melanin_node, COLOR: _color_node}
