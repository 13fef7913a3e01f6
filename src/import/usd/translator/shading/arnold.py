"""Arnold's plain surfaces, images and primvars. The rest of its nodes are in arnold_patterns.py, layered.py and renderers_hair.py."""

from shading import values
from shading.definitions import FLAT
from shading.directions import from_tangent
from shading.library.geometry import DEFAULT_UV, texture_coordinates
from shading.network import Shader
from shading.nodes import LANES, look_up
from shading.parameters import Surface, Value
from shading.values import add, multiply, subtract

MEAN = 1 / 3


def lambert_surface(shader: Shader) -> Surface:
    return {
        "base_color": multiply(shader.input("Kd", 0.7), shader.input("Kd_color", 1)),
        "alpha": values.dot(shader.input("opacity", 1), MEAN),
        "normal": shader.direction("normal", FLAT),
    }


def flat_surface(shader: Shader) -> Surface:
    return {"base_color": values.ZERO, "emission": shader.input("color", 1)}


def component(color: Value, output: str) -> Value:
    return values.lane(color, LANES[output]) if output in LANES else color


def image(shader: Shader, output: str) -> Value:
    if shader.is_connected("uvcoords") or shader.constant("uvcoords", 0)[:2].any() or shader.setting("start_channel", 0):
        shader.unsupported("renderer-nodes", "an image's uvcoords and start_channel are left out")
    if shader.setting("filter") == "closest":
        shader.unsupported("textures", "the filter closest is drawn as linear")
    offset, scale, flip = (
        [float(shader.setting(axis + name, default)) for axis in "st"]
        for name, default in (("offset", 0), ("scale", 1), ("flip", 0))
    )
    uv = multiply(add(texture_coordinates(shader.setting("uvset") or DEFAULT_UV), offset), scale)
    uv = add(multiply(uv, [1 - 2 * flips for flips in flip]), flip)
    if shader.setting("swap_st", False):
        uv = values.swizzle(uv, 1, 0, 2, 3)
    missing = shader.constant("missing_texture_color", 0)
    wraps = [shader.setting(name) for name in ("swrap", "twrap")]
    is_color = output not in LANES and not shader.is_for_a_direction
    texel = look_up(
        shader, uv, wraps, shader.setting("color_space") or "auto", missing, is_color, file_input="filename"
    )
    shader.pass_over(*(("single_channel", "multiply", "offset") if texel is None else ("ignore_missing_textures",)))
    if texel is None:
        return component(missing, output) if shader.setting("ignore_missing_textures", False) else None
    if shader.setting("single_channel", False):
        texel = values.lane(texel, 0)
    factor, offset = (shader.input(name, default) for name, default in (("multiply", 1), ("offset", 0)))
    return component(add(multiply(texel, values.join(factor, 3, values.ONE)), multiply(offset, (1, 1, 1, 0))), output)


def normal_map(shader: Shader, _: str) -> Value:
    if (
        not shader.setting("tangent_space", True)
        or shader.setting("order", "XYZ") != "XYZ"
        or shader.is_connected("normal")
    ):
        shader.unsupported("renderer-nodes", "a normal map in another space or order, or over another, is left out")
        shader.pass_over_the_rest()
        return None
    color = shader.input("input", (0.5, 0.5, 1))
    normal = subtract(multiply(color, 2), 1) if shader.setting("color_to_signed", True) else color
    strength = shader.constant("strength", 1)[0]
    signs = [-1 if shader.setting(f"invert_{axis}", False) else 1 for axis in "xyz"]
    return from_tangent(multiply(normal, (signs[0] * strength, signs[1] * strength, signs[2])))


def user_data(shader: Shader, output: str) -> Value:
    name = shader.setting("attribute")
    value = shader.network.find_primvar(name) if name else None
    shader.pass_over("default")
    return component(shader.input("default", 0) if value is None else value, output)


NODES = {
    "arnold:image": image,
    "arnold:normal_map": normal_map,
    **{f"arnold:user_data_{kind}": user_data for kind in ("float", "int", "rgb", "rgba")},
}
SURFACES = {"arnold:lambert": lambert_surface, "arnold:flat": flat_surface}
