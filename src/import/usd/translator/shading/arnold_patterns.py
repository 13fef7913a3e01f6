"""Arnold's arithmetic, colour corrections, ramps and checkerboard. journal/studio-assets.md has the sources.

An input that is not asked for here is refused by unread_inputs.py, unless it has the default that is listed there.
"""

import functools
import itertools
import math
from collections.abc import Callable

import numpy

from geometry.primvars import ALONG_CURVES
from shading import values
from shading.arnold import component
from shading.color_spaces import space_of, to_rec709
from shading.library.colors import from_hsv, to_hsv
from shading.library.geometry import DEFAULT_UV, texture_coordinates
from shading.library.maths import absolute, fractional, power, smooth
from shading.network import Link, Shader
from shading.nodes import LANES
from shading.parameters import Value
from shading.values import add, apply, divide, is_constant, join, lane, mix, multiply, subtract

Read = Callable[[Shader], Value]
LUMINANCE = (0.2126, 0.7152, 0.0722)
BLACK = (0, 0, 0, 1)
WITH_ALPHA = ("image", "color_correct", "mix_rgba", "float_to_rgba", "shuffle", "user_data_rgba")
CONSTANT, LINEAR = 0, 1  # The ways from one key of a ramp to the next that Ferry has. The default is a spline.
SPLINE = 2


def _rgba(shader: Shader, name: str) -> Value:
    """Arnold gives a number or a plain colour an alpha of one."""
    color, source = shader.input(name, BLACK), shader.source(name)
    if not isinstance(source, Link):
        has_alpha = shader.width(name, 4) == 4
    elif source.node.identifier.startswith("arnold:"):
        has_alpha = source.node.identifier.removeprefix("arnold:") in WITH_ALPHA and source.output not in LANES
    else:
        has_alpha = source.output == "rgba" or source.node.types[-1:] in (["color4"], ["vector4"])
    return color if has_alpha else join(color, 3, values.ONE)


def _choice(shader: Shader, name: str, *known: str) -> str:
    """Of an input that names a mode. The first that is known is the default."""
    if (chosen := str(shader.setting(name, known[0]))) in known:
        return chosen
    shader.unsupported("renderer-nodes", f'the {name} "{chosen}" of {shader.description} is taken for "{known[0]}"')
    return known[0]


def _unary(function: Callable[[Value], Value], default: float = 0) -> Read:
    return lambda shader: function(shader.input("input", default))


def _binary(function: Callable[[Value, Value], Value], default: float = 0) -> Read:
    return lambda shader: function(shader.input("input1", default), shader.input("input2", default))


def _clamp(shader: Shader) -> Value:
    shader.pass_over("min", "max", "min_color", "max_color")
    suffix = "_color" * (_choice(shader, "mode", "scalar", "color") == "color")
    return values.clamp(shader.input("input", 0), shader.input(f"min{suffix}", 0), shader.input(f"max{suffix}", 1))


def _range(shader: Shader) -> Value:
    shader.pass_over("contrast_pivot")  # It waits for the contrast, which is refused.
    start = shader.input("input_min", 0)
    share = divide(subtract(shader.input("input", 0), start), subtract(shader.input("input_max", 1), start))
    if shader.setting("smoothstep", False):
        share = smooth(values.clamp(share))
    return mix(shader.input("output_min", 0), shader.input("output_max", 1), share)


def _mix(shader: Shader) -> Value:
    """An input that has no weight is not looked at, so nothing that feeds it is refused."""
    shader.pass_over("input1", "input2")
    weight = values.clamp(shader.input("mix", 0.5))
    if is_constant(weight, 0) or is_constant(weight, 1):
        return _rgba(shader, "input2" if weight[0] else "input1")
    return mix(_rgba(shader, "input1"), _rgba(shader, "input2"), weight)


def _to_number(shader: Shader) -> Value:
    color = _rgba(shader, "input")
    mode = _choice(shader, "mode", "average", "sum", "luminance", "min", "max", *"rgba")
    if mode in ("min", "max"):
        return functools.reduce(functools.partial(apply, mode), (lane(color, index) for index in range(3)))
    return lane(color, LANES[mode]) if mode in LANES else values.dot(color, {"average": 1 / 3, "sum": 1, "luminance": LUMINANCE}[mode])


def _from_numbers(shader: Shader) -> Value:
    return values.combine(*(shader.input(name, float(name == "a")) for name in "rgba"))


def _shuffle(shader: Shader) -> Value:
    whole = join(shader.input("color", 0), 3, shader.input("alpha", 1))
    return values.combine(*(lane(whole, LANES[_choice(shader, f"channel_{name}", name.upper(), *"RGBA").lower()]) for name in "rgba"))


def _convert(shader: Shader) -> Value:
    color, spaces = shader.input("input", 1), (_choice(shader, "from", "RGB", "HSV"), _choice(shader, "to", "HSV", "RGB"))
    return {("RGB", "HSV"): to_hsv, ("HSV", "RGB"): from_hsv}.get(spaces, values.as_value)(color)


def _color_correct(shader: Shader) -> Value:
    given = _rgba(shader, "input")
    color = subtract(1, given) if shader.setting("invert", False) else given
    if not is_constant(gamma := shader.input("gamma", 1), 1):
        color = apply("power", color, divide(1, gamma))
    turn, saturation = shader.input("hue_shift", 0), shader.input("saturation", 1)
    if not (is_constant(turn, 0) and is_constant(saturation, 1)):
        color = from_hsv(add(multiply(to_hsv(color), values.combine(1, saturation, 1)), values.combine(turn)))
    color = mix(shader.input("contrast_pivot", 0.18), color, shader.input("contrast", 1))
    color = multiply(multiply(color, apply("power", 2, shader.input("exposure", 0))), shader.input("multiply", 1))
    color = add(color, shader.input("add", 0))
    return mix(given, join(color, 3, _corrected_alpha(shader, given)), values.clamp(shader.input("mask", 1)))


def _corrected_alpha(shader: Shader, given: Value) -> Value:
    """The sources differ on when an inversion comes, so one is read only where that does not matter."""
    is_luminance, factor, offset = shader.setting("alpha_is_luminance", False), shader.input("alpha_multiply", 1), shader.input("alpha_add", 0)
    alpha = add(multiply(values.dot(given, LUMINANCE) if is_luminance else lane(given, 3), factor), offset)
    is_inverted = shader.setting("invert_alpha", False)
    if (is_luminance and (is_inverted or shader.setting("invert", False))) or (is_inverted and not (is_constant(factor, 1) and is_constant(offset, 0))):
        shader.unsupported("renderer-nodes", f"{shader.description} has an invert or an invert_alpha with another change to its alpha, whose order is a guess")
    return subtract(1, alpha) if is_inverted else alpha


def _coordinates(shader: Shader) -> Value:
    return texture_coordinates(shader.setting("uvset") or DEFAULT_UV)


def _checkerboard(shader: Shader) -> Value:
    """A period has two squares, and the one at the origin has the second colour."""
    frequency = values.combine(shader.input("u_frequency", 1), shader.input("v_frequency", 1))
    squares = values.dot(apply("floor", multiply(multiply(_coordinates(shader), frequency), 2)), 1, 2)
    return mix(shader.input("color2", 0), shader.input("color1", 1), multiply(fractional(multiply(squares, 0.5)), 2))


def _place_on_ramp(shader: Shader) -> Value:
    shader.pass_over("input", "uvset", "use_implicit_uvs", "wrap_uvs")
    if (kind := _choice(shader, "type", "custom", "u", "v")) == "custom":
        return shader.input("input", 0)
    find, implicit = shader.network.find_primvar, _choice(shader, "use_implicit_uvs", "off", "curves_only", "on")
    along = find(ALONG_CURVES)
    if along is not None and (implicit != "off" or all(find(name) is None for name in (shader.setting("uvset") or DEFAULT_UV, "uv"))):
        if kind == "v":
            return along
        shader.unsupported("renderer-nodes", f"{shader.description} runs across a curve, and is laid by its uv")
    elif implicit == "on":
        shader.unsupported("renderer-nodes", f"the use_implicit_uvs of {shader.description} is left out, but on curves")
    place = lane(_coordinates(shader), "uv".index(kind))
    return fractional(place) if shader.setting("wrap_uvs", False) else place


def _ramp(shader: Shader, name: str) -> Value:
    """Its keys may be in any order. Each has a value in the array of that name, or from the input `NAME:iN`."""
    places = [float(place) for place in shader.setting("position", (0, 1))]
    ways, stated = list(shader.setting("interpolation", [SPLINE] * len(places))), list(shader.setting(name, (0, 1)))
    if not places or min(len(ways), len(stated)) < len(places) or not all(map(math.isfinite, places)):
        raise ValueError(f"a ramp needs keys, each with a finite position, a {name} and an interpolation")
    space = (attribute := shader.source_of_setting(name)) and space_of(shader.context, attribute)
    plain = [to_rec709(values.lanes(value), *space) if space else values.lanes(value) for value in stated]
    order = numpy.argsort(places, kind="stable").tolist()
    given = [shader.input(port, own) if shader.is_connected(port := f"{name}:i{index}") else own for index, own in enumerate(plain)]
    keys = [(places[index], ways[index], given[index]) for index in order]
    place, total = _place_on_ramp(shader), keys[0][2]
    for (start, way, before), (end, _, after) in itertools.pairwise(keys):
        if way not in (CONSTANT, LINEAR):
            shader.unsupported("renderer-nodes", f"the interpolation {way} of {shader.description} is drawn as linear")
        is_step = way == CONSTANT or start == end
        share = apply("at_least", place, end) if is_step else values.clamp(divide(subtract(place, start), end - start))
        total = add(total, multiply(subtract(after, before), share))
    return total


READERS: dict[str, Read] = {
    "add": _binary(add),
    "subtract": _binary(subtract),
    "multiply": _binary(multiply, 1),
    "divide": _binary(divide, 1),
    **{end: _binary(functools.partial(apply, end)) for end in ("min", "max")},
    "abs": _unary(absolute),
    "negate": _unary(lambda value: multiply(value, -1)),
    "complement": _unary(lambda value: subtract(1, value), 1),
    "reciprocal": _unary(lambda value: divide(1, value), 1),
    "exp": _unary(lambda value: apply("exp", value)),
    "pow": lambda shader: power(shader.input("base", math.e), shader.input("exponent", 0)),
    "clamp": _clamp,
    "range": _range,
    "mix_rgba": _mix,
    "flat": lambda shader: shader.input("color", 1),
    **dict.fromkeys(("rgb_to_float", "rgba_to_float"), _to_number),
    **dict.fromkeys(("float_to_rgb", "float_to_rgba"), _from_numbers),
    "shuffle": _shuffle,
    "color_convert": _convert,
    "color_correct": _color_correct,
    "checkerboard": _checkerboard,
    "ramp_rgb": lambda shader: _ramp(shader, "color"),
    "ramp_float": lambda shader: _ramp(shader, "value"),
}


def _read(shader: Shader, output: str) -> Value:
    return component(READERS[shader.identifier.removeprefix("arnold:")](shader), output)


NODES = {f"arnold:{name}": _read for name in READERS}
