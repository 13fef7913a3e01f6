"""Karma's and Arnold's hair shaders. journal/studio-assets.md has the sources, and how near each comes.

An input that is not asked for here is refused by unread_inputs.py, unless it has the default that is listed there.
"""

import numpy

from shading import values
from shading.arnold import MEAN
from shading.hair import plain_fibre
from shading.network import Shader
from shading.parameters import Surface, Value, square
from shading.values import apply, is_constant, multiply, subtract

# What a unit of each pigment absorbs along one radius. Both renderers have these, as Cycles does.
ABSORPTIONS = {"hair_eumelanin_color": (0.506, 0.841, 1.653), "hair_pheomelanin_color": (0.343, 0.733, 1.924)}
# Arnold has this many units times the square of its melanin.
ARNOLDS_MOST_MELANIN = 5


def _left_after(depth: Value) -> Value:
    return apply("power", 1 / numpy.e, depth)


def _fibre(shader: Shader, roughness: float, anisotropic: str, azimuthal: str, thickness: Value = values.ONE) -> Surface:
    along = shader.input("roughness", roughness)
    shader.pass_over(azimuthal)
    around = shader.input(azimuthal, roughness) if shader.setting(anisotropic, False) else along
    pigments = {name: _left_after(multiply(absorption, thickness)) for name, absorption in ABSORPTIONS.items()}
    return plain_fibre() | pigments | {"ior": shader.input("ior", 1.55), "hair_roughness": along, "hair_radial_roughness": around}


def karmas_hair(shader: Shader) -> Surface:
    shader.pass_over("diffuseColor")
    thickness, tint = shader.input("thicknessScale", 1), shader.input("tint", 1)
    color, absorption = multiply(shader.input("base", 1), shader.input("baseColor", 1)), shader.input("absorption", 0)
    if not is_constant(thickness, 1) and not (is_constant(color, 1) and is_constant(absorption, 0)):
        shader.unsupported("hair", f"the thicknessScale of {shader.description} acts on its melanin alone, and not on its colour or its absorption")
    return _fibre(shader, 0.3, "roughnessAnisotropic", "roughnessAzimuthal", thickness) | {
        "hair_color": color,
        "hair_transmittance": _left_after(absorption),
        "hair_melanin": shader.input("melanin", 0.4),
        "hair_redness": shader.input("melaninRedness", 0.1),
        "hair_tilt": multiply(shader.constant("shift", 0.03), 1 / 4),  # From right angles to turns.
        **{f"hair_{lobe}_tint": tint for lobe in ("r", "tt", "trt")},
    }


def arnolds_hair(shader: Shader) -> Surface:
    shader.pass_over("diffuse_color", "emission_color")
    units = multiply(square(values.clamp(shader.input("melanin", 1))), ARNOLDS_MOST_MELANIN)
    return _fibre(shader, 0.2, "roughness_anisotropic", "roughness_azimuthal") | {
        "hair_color": multiply(shader.input("base", 1), shader.input("base_color", 1)),
        "hair_melanin": subtract(1, _left_after(units)),
        "hair_redness": shader.input("melanin_redness", 0.5),
        "hair_tilt": multiply(shader.constant("shift", 3), -1 / 360),  # It throws the reflection toward the tip.
        "hair_r_tint": shader.input("specular_tint", 1),
        "hair_tt_tint": shader.input("transmission_tint", 1),
        "hair_trt_tint": shader.input("specular2_tint", 1),
        "alpha": values.dot(shader.input("opacity", 1), MEAN),
    }


SURFACES = {"kma_hair": karmas_hair, "arnold:standard_hair": arnolds_hair}
