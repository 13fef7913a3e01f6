"""MaterialX's `gltf_pbr` and its images."""

import math

from shading import values
from shading.definitions import GLTF_DEFAULTS
from shading.directions import from_tangent
from shading.library.geometry import coordinates_input
from shading.network import DIRECTIONS, Shader
from shading.nodes import image, placed
from shading.parameters import Surface, Value, absorption, colored, from_alphas, put_under_coat, square
from shading.values import apply, is_constant, multiply

OPAQUE, MASK = 0, 1  # The third alpha_mode blends.


def gltf_surface(shader: Shader) -> Surface:
    def read(name: str) -> Value:
        return (shader.direction if name.endswith(DIRECTIONS) else shader.input)(name, GLTF_DEFAULTS[name])

    shader.pass_over(*GLTF_DEFAULTS)  # Those that are not read belong to a layer that is absent.
    color = read("base_color")
    surface = colored(color, color, square(color), read("metallic"), read("transmission"))
    surface |= {name: read(name) for name in ("roughness", "normal", "ior", "sheen_color", "sheen_roughness")}
    surface["emission"] = multiply(read("emissive"), read("emissive_strength"))
    if not is_constant(read("iridescence"), 0):
        shader.unsupported("spectral", "a thin film is left out")
    if not is_constant(read("metallic"), 1):
        surface |= {"specular_weight": read("specular"), "specular_color": read("specular_color")}
        if not is_constant(read("transmission"), 0):
            surface |= {"glass_specular_weight": read("specular"), "glass_specular_color": read("specular_color")}
            if (distance := shader.constant("attenuation_distance", 0)[0]) > 0:
                surface |= absorption(shader.constant("attenuation_color", 1), distance)
            if not is_constant(read("dispersion"), 0):
                shader.unsupported("spectral", "dispersion is left out")
    if is_constant(strength := read("anisotropy_strength"), 0):
        shader.pass_over("tangent")
    else:
        alpha = square(read("roughness"))
        surface["roughness"], surface["anisotropy"] = from_alphas(values.mix(alpha, 1, square(strength)), alpha)
        turns = values.divide(read("anisotropy_rotation"), math.tau)
        surface["anisotropy_rotation"] = values.subtract(turns, apply("floor", turns))
    if not is_constant(read("clearcoat"), 0):
        surface |= {
            "coat_weight": read("clearcoat"),
            "coat_roughness": read("clearcoat_roughness"),
            "coat_darkening": values.ZERO,
        }
        put_under_coat(surface, read("clearcoat_normal"))
    if (mode := shader.setting("alpha_mode", OPAQUE)) != OPAQUE:
        surface["alpha"] = apply("at_least", read("alpha"), read("alpha_cutoff")) if mode == MASK else read("alpha")
    return surface


def _texel(shader: Shader, kind: str, default: Value, order: int) -> Value:
    moves = {
        "pivot": shader.input("pivot", (0, 1)),
        "scale": values.divide(1, shader.input("scale", 1)),
        "degrees": multiply(shader.input("rotate", 0), -1),
        "offset": multiply(shader.input("offset", 0), (-1, 1)),
    }
    uv = placed(coordinates_input(shader, "texcoord"), is_reversed=bool(order), **moves)
    texel = image(shader, "out", uv=uv, kind=kind)
    return values.lanes(default) if texel is None else texel


def gltf_image(shader: Shader, _: str) -> Value:
    order = shader.setting("operationorder", shader.types[0] == "color4")
    return multiply(_texel(shader, shader.types[0], 0, order), shader.input("factor", 1))


def gltf_color_image(shader: Shader, output: str) -> Value:
    color = multiply(multiply(_texel(shader, "color4", 0, 0), shader.input("color", 1)), shader.input("geomcolor", 1))
    return values.lane(color, 3) if output == "outa" else color


def gltf_normal_map(shader: Shader, _: str) -> Value:
    texel = _texel(shader, "vector3", (0.5, 0.5, 1), shader.setting("operationorder", 0))
    return from_tangent(values.unit(values.subtract(multiply(texel, 2), 1)))


NODES = {"gltf_image": gltf_image, "gltf_colorimage": gltf_color_image, "gltf_normalmap": gltf_normal_map}
