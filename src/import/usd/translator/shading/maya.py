"""The nodes that Maya adds to MaterialX, as maya-usd's libraries define them."""

import math

from shading import values
from shading.definitions import FLAT
from shading.library.colors import LUMINANCE
from shading.library.geometry import coordinates_input, rotated
from shading.network import Shader
from shading.nodes import image
from shading.parameters import Surface, Value
from shading.values import add, apply, divide, is_constant, multiply, subtract

PLACEMENT = "MayaND_place2dTexture"


def lambert_surface(shader: Shader) -> Surface:
    return {
        "base_color": multiply(shader.input("diffuse", 0.8), shader.input("color", 0.5)),
        "emission": shader.input("incandescence", 0),
        "alpha": subtract(1, values.dot(shader.input("transparency", 0), LUMINANCE)),
        "normal": shader.direction("normalCamera", FLAT),
    }


def shiny_surface(shader: Shader) -> Surface:
    """Phong's or Blinn's."""
    surface = lambert_surface(shader) | {
        "schlick_specular": values.ONE,
        "specular_color": shader.input("specularColor", 0.5),
    }
    if not is_constant(multiply(shader.input("reflectedColor", 0), shader.input("reflectivity", 0.5)), 0):
        shader.unsupported("materials", "a reflected colour is left out")
    if shader.category == "MayaND_blinn":
        return surface | {
            "roughness": shader.input("eccentricity", 0.3),
            "specular_weight": shader.input("specularRollOff", 0.7),
        }
    roughness = apply("power", add(multiply(shader.input("cosinePower", 20), 0.454), 3.357), -0.5)
    return surface | {"roughness": roughness, "specular_weight": values.ONE}


def _turned(uv: Value, shader: Shader, name: str) -> Value:
    radians = shader.constant(name, 0)[0]
    return add(rotated(subtract(uv, 0.5), math.degrees(radians)), 0.5) if radians else uv


def _mirrors(placement: Shader) -> list[bool]:
    return [bool(placement.setting(f"mirror{axis}", False)) for axis in "UV"]


def _ends(placement: Shader) -> list[bool]:
    return [not placement.setting(f"wrap{axis}", True) for axis in "UV"]


def placement(shader: Shader, _: str) -> Value:
    """Its mirroring and its lack of wrapping are left to `file_texture`, which makes them the image's own."""
    coverage, repeat, offset = (shader.constant(*item) for item in (("coverage", 1), ("repeatUV", 1), ("offset", 0)))
    is_turned = shader.constant("rotateUV", 0)[0] != 0
    has_one_tile = (repeat[:2] == 1).all() and not offset[:2].any() and not is_turned
    problems = {
        "stagger": shader.setting("stagger", False),
        "noise": shader.constant("noiseUV", 0)[:2].any(),
        "wrapped coverage below one": any(part < 1 and not ends for part, ends in zip(coverage, _ends(shader))),
        "mirroring, under a rotation,": any(_mirrors(shader)) and is_turned,
        "lack of wrapping, along one axis or with repeats,": any(_ends(shader))
        and not (all(_ends(shader)) and has_one_tile),
    }
    for what in filter(problems.get, problems):
        shader.unsupported("shading-networks", f"a placement's {what} is left out")
    uv = _turned(coordinates_input(shader, "uvCoord"), shader, "rotateFrame")
    uv = divide(subtract(uv, shader.constant("translateFrame", 0)), coverage)
    return _turned(add(multiply(uv, repeat), offset), shader, "rotateUV")


def file_texture(shader: Shader, _: str) -> Value:
    """It follows the image node that reads the file. Only the colour's gain and offset apply to an alpha."""
    file = shader.node_before("inColor")
    placing = file and file.category == "image" and file.node_before("texcoord")
    if placing and placing.category == PLACEMENT and all(_ends(placing)):
        color = image(file, "out", wraps=["constant"] * 2, default=shader.constant("defaultColor", 0.5))
    elif placing and placing.category == PLACEMENT and any(_mirrors(placing)):
        color = image(file, "out", wraps=["mirror" if mirrors else "periodic" for mirrors in _mirrors(placing)])
    else:
        color = shader.input("inColor")
    shader.pass_over(*(("invert", "exposure", "colorGain", "colorOffset") if color is None else ("defaultColor",)))
    if color is None:
        return shader.input("defaultColor", 0.5)
    adjusted = subtract(1, color) if shader.setting("invert", False) else color
    adjusted = multiply(adjusted, apply("power", 2, shader.input("exposure", 0)))
    if shader.types[0] == "color4":
        adjusted = values.join(adjusted, 3, values.lane(color, 3))
    return add(multiply(adjusted, shader.input("colorGain", 1)), shader.input("colorOffset", 0))


def clamp(shader: Shader, _: str) -> Value:
    return values.clamp(shader.input("input", 0), shader.input("min", 0), shader.input("max", 0))


NODES = {PLACEMENT: placement, "MayaND_fileTexture": file_texture, "MayaND_clamp": clamp}
SURFACES = {"MayaND_lambert": lambert_surface, "MayaND_phong": shiny_surface, "MayaND_blinn": shiny_surface}
