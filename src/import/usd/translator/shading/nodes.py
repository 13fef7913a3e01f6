"""The nodes of UsdPreviewSurface and of MaterialX that Ferry knows.

NODES maps a node's category to a function of a `network.Shader` and an output's name, which gives that
output's value (values.py).
"""

import colorsys
import math
import re
from typing import Any

import numpy

from composition.assets import locate_image
from shading import values
from shading.color_spaces import LINEAR
from shading.images import USD_AUTO, decoded, image_space, wraps_of
from shading.parameters import Value
from shading.values import add, apply, divide, lane, linear, mix, multiply, subtract

DEFAULT_UV = "st"
LANES = {name: index for names in ("rgba", "xyzw") for index, name in enumerate(names)}
LUMINANCE = (0.2722287, 0.6740818, 0.0536895)  # MaterialX's default, whatever the colour space.


def texture_coordinates(primvar=DEFAULT_UV):
    return values.Node("uv", primvar=primvar)


def coordinates_input(shader, name):
    uv = shader.input(name)
    if uv is not None and not values.is_node(uv) and (uv[..., :2].any() or shader.is_connected(name)):
        shader.unsupported("shading-networks", f'texture coordinates that are not read from a set of uv are replaced by "{DEFAULT_UV}"')
    return uv if values.is_node(uv) else texture_coordinates()


def rotated(value, degrees, axis=(0, 0, 1)):
    """Counter-clockwise, seen from the tip of the axis."""
    x, y, z = axis = numpy.asarray(axis[:3]) / math.hypot(*axis[:3])
    cos, sin = math.cos(math.radians(degrees)), math.sin(math.radians(degrees))
    matrix = numpy.identity(4)
    cross = numpy.array([[0, -z, y], [z, 0, -x], [-y, x, 0]])
    matrix[:3, :3] = cos * numpy.identity(3) + sin * cross + (1 - cos) * numpy.outer(axis, axis)
    return linear(value, matrix)


def look_up(shader, uv, wraps, space, fallback, is_color, file_input="file"):
    """The texel of the shader's file, or None if that is missing. `wraps` are the two modes as the shader names them."""
    attribute = shader.source_of_setting(file_input)
    file = locate_image(shader.context, attribute)
    if not file:
        return None
    source, matrix, offset = values.as_linear(uv)
    if source.operation != "uv":
        shader.unsupported("shading-networks", "changes to texture coordinates other than moves, scales and turns are left out")
        source, matrix, offset = values.as_linear(texture_coordinates())
    image = {
        "file": file,
        "primvar": source.details["primvar"],
        "transform": [*matrix[:2, 0], *matrix[:2, 1], *offset[:2]],
        "wraps": wraps_of(shader.context, file, wraps, shader.is_for_a_direction),
        "gap": fallback.tolist(),
    }
    if fallback[:3].any() and all(mode == "constant" for mode in wraps):
        image["border"] = fallback.tolist()
    return decoded(image, image_space(shader.context, attribute, file, space, is_color) if space else LINEAR)


def uv_texture(shader, output):
    fallback = shader.constant("fallback", (0, 0, 0, 1))
    space = shader.setting("sourceColorSpace", "auto")
    if space == "auto" and not shader.is_for_a_direction:  # A normal map is never under a curve.
        space = USD_AUTO
    is_color = output not in LANES and not shader.is_for_a_direction
    wraps = [shader.setting(name, "useMetadata") for name in ("wrapS", "wrapT")]
    texel = look_up(shader, coordinates_input(shader, "st"), wraps, space, fallback, is_color)
    if texel is None and not shader.source("fallback"):
        return None
    value = (
        fallback if texel is None else add(multiply(texel, shader.input("scale", 1)), shader.input("bias", 0))
    )
    return lane(value, LANES[output]) if output in LANES else value


def image(shader, _, uv=None, kind=None, wraps=None, default=None):
    """Each of the last four, if given, takes the place of what the shader says."""
    uv, kind = uv or coordinates_input(shader, "texcoord"), kind or shader.types[0]
    wraps = wraps or [shader.setting(name) for name in ("uaddressmode", "vaddressmode")]
    if shader.category == "tiledimage":
        uv = subtract(multiply(uv, shader.constant("uvtiling", 1)), shader.constant("uvoffset", 0))
        uv = multiply(uv, divide(shader.constant("realworldtilesize", 1), shader.constant("realworldimagesize", 1)))
    if shader.setting("layer") or shader.setting("filtertype") == "closest":
        shader.unsupported("textures", "an image's layer, and the filter type closest, are left out")
    default = shader.constant("default", 0) if default is None else default
    space = "auto" if kind.startswith("color") else None
    texel = look_up(shader, uv, wraps, space, default, is_color=not shader.is_for_a_direction)
    if texel is None:
        return shader.input("default")
    return lane(texel, 0) if kind == "float" else texel


def primvar(name_input, default_input):
    def read(shader, _):
        name = str(shader.setting(name_input, ""))
        if shader.types[0] in ("float2", "vector2"):
            return texture_coordinates(name or DEFAULT_UV)
        value = shader.network.find_primvar(name) if name else None
        return shader.input(default_input, 0) if value is None else value

    return read


def vertex_color(shader, _):
    value = shader.network.find_primvar("displayColor")
    return values.ZERO if value is None else value


def texcoord(shader, _):
    index = shader.setting("index", 0)
    return texture_coordinates(f"{DEFAULT_UV}{index or ''}")


def transform2d(shader, _):
    scaled = multiply(coordinates_input(shader, "in"), shader.constant("scale", 1))
    return add(rotated(scaled, shader.constant("rotation", 0)[0]), shader.constant("translation", 0))


def placed(uv: Value, pivot: Value, scale: Value, degrees: float, offset: Value, is_reversed: bool) -> Value:
    """It moves the image, so the coordinates move the opposite way."""
    steps = [lambda uv: divide(uv, scale), lambda uv: rotated(uv, -degrees), lambda uv: subtract(uv, offset)]
    uv = subtract(uv, pivot)
    for step in reversed(steps) if is_reversed else steps:
        uv = step(uv)
    return add(uv, pivot)


def place2d(shader, _):
    pivot, scale, rotate, offset = (shader.constant(name, name == "scale") for name in ("pivot", "scale", "rotate", "offset"))
    return placed(coordinates_input(shader, "texcoord"), pivot, scale, rotate[0], offset, shader.setting("operationorder", 0))


def is_reversed_by_blender(shader):
    """Blender exports a Mapping of the type Point or Normal as if MaterialX turned counter-clockwise.
    The others are right. Vector Rotate and the type Texture start with a subtraction, and
    only the type Vector ends in a rotation, which therefore has the name of Blender's own node."""
    if not shader.is_from_blender:
        return False
    start = shader
    for _ in "xyz":
        if start and start.category == "rotate3d":
            start = start.node_before("in")
    category = start and start.category
    ends_a_node = category == "multiply" and not re.fullmatch(r"node(_\d+)?", shader.prim.GetName())
    return category != "subtract" and not ends_a_node


def rotate3d(shader, _):
    """MaterialX turns clockwise."""
    if not is_reversed_by_blender(shader):
        degrees = -shader.constant("amount", 0)[0]
    elif shader.is_for_a_direction and shader.is_connected("axis"):
        # This is no Mapping. It turns a tangent about the normal, the right way but by a quarter turn too much.
        degrees = -shader.constant("amount", -90)[0] - 90
    else:
        degrees = shader.constant("amount", 0)[0]
    axis = shader.input("axis", (0, 1, 0))
    # An axis that comes from an image is a normal.
    return rotated(shader.input("in", 0), degrees, (0, 0, 1) if values.is_node(axis) else values.mean(axis))


def normal_map(shader, _):
    """Normals stay in tangent space, which is where Ferry wants them."""
    under = shader.input("normal", (0, 0, 1))
    if shader.setting("space", "tangent") != "tangent":
        shader.unsupported("textures", "a normal map that is not in tangent space is left out")
        return under
    x, y = shader.constant("scale", 1)[:2]
    own = multiply(subtract(multiply(shader.input("in", (0.5, 0.5, 1)), 2), 1), (x, y, 1))
    if not values.is_node(under):
        return own
    both = add(multiply(own, (1, 1, 0)), multiply(lane(own, 2), under))
    if values.is_node(own) and values.is_node(both):
        both.normal_maps = (*(under.normal_maps or [under]), own)
    return both


def direction(vector):
    """Ferry knows a surface's normal and tangent only in the space that they span."""

    def read(shader, _):
        if not shader.is_for_a_direction:
            shader.unsupported("shading-networks", f"a pattern that is computed from the {shader.category} takes it for {vector}")
        return values.lanes(vector)

    return read


def width_of(kind):
    return int(kind[-1]) if kind[-1].isdigit() else 1


def dot_product(shader, _):
    return values.dot(shader.input("in1", 0), shader.input("in2", 0), shader.width("in1", 3))


def magnitude(shader, _):
    value = shader.input("in", 0)
    return apply("power", values.dot(value, value, shader.width("in", 3)), 0.5)


def normalize(shader, output):
    """A normal that is made from an image is normalized as it is shaded."""
    value = shader.input("in", 0)
    return value if values.is_node(value) and shader.is_for_a_direction else divide(value, magnitude(shader, output))


def convert(shader, _):
    """A vector that grows gains a third number of zero, and a fourth of one."""
    value, width = shader.input("in", 0), shader.width("in", width_of(shader.types[0]))
    if not 1 < width < width_of(shader.types[-1]):
        return value
    return values.join(value, width, values.lanes((0, 1)) if width == 2 else values.ONE)


def with_gamma(shader, value):
    """It keeps the value's sign."""
    if values.is_constant(gamma := shader.input("gamma", 1), 1):
        return value
    above, below = (apply("power", side, divide(1, gamma)) for side in (value, multiply(value, -1)))
    return subtract(above, below)


def keeping_alpha(adjust):
    def read(shader, output):
        color = adjust(shader, output)
        return values.join(color, 3, lane(shader.input("in", 0), 3)) if shader.types[0] == "color4" else color

    return read


def fraction(shader, low, high):
    start = shader.input(low, 0)
    return divide(subtract(shader.input("in", 0), start), subtract(shader.input(high, 1), start))


def remap(shader, _):
    value = with_gamma(shader, fraction(shader, "inlow", "inhigh"))
    low, high = shader.input("outlow", 0), shader.input("outhigh", 1)
    value = mix(low, high, value)
    return values.clamp(value, low, high) if shader.setting("doclamp", False) else value


def smoothstep(shader, _):
    t = values.clamp(fraction(shader, "low", "high"))
    return multiply(multiply(t, t), subtract(3, multiply(t, 2)))


def contrast(shader, _):
    return mix(shader.input("pivot", 0.5), shader.input("in", 0), shader.input("amount", 1))


def luminance(shader, _):
    return values.dot(shader.input("in", 0), shader.input("lumacoeffs", LUMINANCE))


def saturate(shader, output):
    return mix(luminance(shader, output), shader.input("in", 0), shader.input("amount", 1))


def with_hue(shader: Any, color: Value, turns: float) -> Value:
    if not turns % 1:
        return color
    if values.is_node(color):
        shader.unsupported("shading-networks", "a change of an image's hue is left out")
        return color

    def turned(row: Value) -> list[float]:
        hue, saturation, value = colorsys.rgb_to_hsv(*row[:3].clip(0))
        return [*colorsys.hsv_to_rgb((hue + turns) % 1, saturation, value), row[3]]

    return numpy.apply_along_axis(turned, -1, color)


def color_correct(shader, _):
    color = with_hue(shader, shader.input("in", 1), shader.constant("hue", 0)[0])
    color = mix(values.dot(color, LUMINANCE), color, shader.input("saturation", 1))
    color = multiply(mix(with_gamma(shader, color), 1, shader.input("lift", 0)), shader.input("gain", 1))
    color = mix(shader.input("contrastpivot", 0.5), color, shader.input("contrast", 1))
    return multiply(color, apply("power", 2, shader.input("exposure", 0)))


def hsv_adjust(shader, _):
    hue, saturation, value, _ = shader.constant("amount", (0, 1, 1))
    color = with_hue(shader, shader.input("in", 0), hue)
    brightest = apply("max", lane(color, 0), apply("max", lane(color, 1), lane(color, 2)))
    return multiply(mix(brightest, color, saturation), value)


def swizzle(shader, _):
    picks = [LANES.get(letter, letter) for letter in shader.setting("channels", "rgba")]
    numbers = [float(pick) if pick in ("0", "1") else lane(shader.input("in", 0), pick) for pick in picks]
    return values.combine(*(numbers * 4 if len(numbers) == 1 else numbers))


def modulo(a, b):
    return subtract(a, multiply(b, apply("floor", divide(a, b))))


def choice(test, default=1):
    def choose(shader, _):
        weight = test(shader.input("value1", default), shader.input("value2", 0))
        return mix(shader.input("in2", 0), shader.input("in1", float(shader.types[0] == "boolean")), weight)

    return choose


def binary(function, default):
    return lambda shader, _: function(shader.input("in1", 0), shader.input("in2", default))


def product(shader: Any, _: str) -> Value:
    """What is multiplied by a plain zero is not looked at, so nothing that feeds it is refused."""
    for name in ("in1", "in2"):
        if not shader.is_connected(name) and not (factor := shader.input(name, name == "in2")).any():
            return factor
    return multiply(shader.input("in1", 0), shader.input("in2", 1))


def unary(function):
    return lambda shader, _: function(shader.input("in", 0))


def blend(function):
    def over_background(shader, _):
        weight = shader.input("mix", float(shader.category != "mix"))
        # An input that has no weight is not looked at, so nothing that feeds it is refused.
        if values.is_constant(weight, 0) and not weight[..., 3].any():
            return shader.input("bg", 0)
        if shader.category == "mix" and values.is_constant(weight, 1) and (weight[..., 3] == 1).all():
            return shader.input("fg", 0)
        back = shader.input("bg", 0)
        return mix(back, function(shader.input("fg", 0), back), weight)

    return over_background


def combine(shader, _):
    if shader.category == "combine2" and width_of(shader.types[0]) == 4:
        width = shader.width("in1", 4 - shader.width("in2", 1))
        return values.join(shader.input("in1", 0), width, shader.input("in2", 0))
    return values.combine(*(shader.input(f"in{index + 1}", 0) for index in range(int(shader.category[-1]))))


def separate(shader, output):
    return lane(shader.input("in", 0), LANES[output[-1]])


NODES = {
    "UsdUVTexture": uv_texture,
    "UsdUVTexture_23": uv_texture,
    "UsdPrimvarReader": primvar("varname", "fallback"),
    "UsdTransform2d": transform2d,
    "image": image,
    "tiledimage": image,
    "geompropvalue": primvar("geomprop", "default"),
    "geomcolor": vertex_color,
    "texcoord": texcoord,
    "place2d": place2d,
    "rotate2d": lambda shader, _: rotated(shader.input("in", 0), -shader.constant("amount", 0)[0]),
    "rotate3d": rotate3d,
    "normalmap": normal_map,
    "normal": direction((0, 0, 1)),
    "tangent": direction((1, 0, 0)),
    "constant": lambda shader, _: shader.input("value", 0),
    "dot": unary(lambda value: value),
    "convert": convert,
    "add": binary(add, 0),
    "subtract": binary(subtract, 0),
    "multiply": product,
    "divide": binary(divide, 1),
    "modulo": binary(modulo, 1),
    "power": binary(lambda a, b: apply("power", a, b), 1),
    "min": binary(lambda a, b: apply("min", a, b), 0),
    "max": binary(lambda a, b: apply("max", a, b), 0),
    "dotproduct": dot_product,
    "absval": unary(lambda value: apply("max", value, multiply(value, -1))),
    "floor": unary(lambda value: apply("floor", value)),
    "sqrt": unary(lambda value: apply("power", value, 0.5)),
    "magnitude": magnitude,
    "normalize": normalize,
    "invert": lambda shader, _: subtract(shader.input("amount", 1), shader.input("in", 0)),
    "clamp": lambda shader, _: values.clamp(
        shader.input("in", 0), shader.input("low", 0), shader.input("high", 1)
    ),
    "remap": remap,
    "range": remap,
    "smoothstep": smoothstep,
    "contrast": contrast,
    "colorcorrect": keeping_alpha(color_correct),
    "hsvadjust": keeping_alpha(hsv_adjust),
    "luminance": keeping_alpha(luminance),
    "saturate": keeping_alpha(saturate),
    "mix": blend(lambda front, _: front),
    "plus": blend(add),
    "minus": blend(lambda front, back: subtract(back, front)),
    "screen": blend(lambda front, back: mix(front, 1, back)),
    "ifgreater": choice(lambda a, b: subtract(1, apply("at_least", b, a))),
    "ifgreatereq": choice(lambda a, b: apply("at_least", a, b)),
    "ifequal": choice(lambda a, b: multiply(apply("at_least", a, b), apply("at_least", b, a)), default=0),
    "extract": lambda shader, _: lane(shader.input("in", 0), shader.setting("index", 0)),
    "switch": lambda shader, _: shader.input(f"in{math.floor(shader.constant('which', 0)[0]) + 1}", 0),
    "swizzle": swizzle,
    **{f"separate{count}": separate for count in (2, 3, 4)},
    **{f"combine{count}": combine for count in (2, 3, 4)},
}
