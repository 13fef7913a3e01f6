"""The nodes of UsdPreviewSurface and of MaterialX that read images and primvars, or rearrange channels.

NODES maps a node's category to a function of a `network.Shader` and an output's name, which gives that
output's value (values.py).
"""

from composition.assets import FRAME_MARK, locate_image
from composition.blender import exported_name
from shading import values
from shading.color_spaces import LINEAR
from shading.images import USD_AUTO, decoded, image_space, wraps_of
from shading.library.geometry import DEFAULT_UV, coordinates_input, rotated, texture_coordinates
from shading.parameters import Value
from shading.values import add, divide, lane, multiply, subtract

LANES = {name: index for names in ("rgba", "xyzw") for index, name in enumerate(names)}


def look_up(shader, uv, wraps, space, fallback, is_color, file_input="file", numbers=0):
    """The texel of the shader's file, or None if that is missing. `wraps` are the two modes as the shader names them.
    An image of data has so many `numbers` in each texel."""
    attribute = shader.source_of_setting(file_input)
    shader.pass_over("frameoffset", "framerange", "frameendaction")  # They act only on a sequence.
    file = locate_image(shader.context, attribute)
    if not file:
        return None
    if FRAME_MARK.search(str(shader.setting(file_input))) and (shader.setting("frameoffset") or shader.setting("framerange")):
        shader.unsupported("textures", "the frameoffset and the framerange of a sequence of images are left out")
    source, matrix, offset = values.as_linear(uv) if values.is_node(uv) else (None, None, None)
    is_computed = source is None or source.operation != "uv"
    if is_computed:
        source, matrix, offset = values.as_linear(texture_coordinates())
    if is_computed and "tiles" in file:
        shader.unsupported("shading-networks", f'the computed coordinates of a UDIM set are replaced by "{DEFAULT_UV}"')
        is_computed = False
    image = {
        "file": file,
        "primvar": source.details["primvar"],
        "transform": [*matrix[:2, 0], *matrix[:2, 1], *offset[:2]],
        "wraps": wraps_of(shader.context, file, wraps, shader.is_for_a_direction),
        "gap": fallback.tolist(),
    }
    if numbers:
        image["numbers"] = numbers
    if shader.is_for_a_direction:
        image["is_direction"] = True
    if fallback[:3].any() and "constant" in wraps:
        image["border"] = fallback.tolist()
    return decoded(image, image_space(shader.context, attribute, file, space, is_color) if space else LINEAR, [uv] * is_computed)


def uv_texture(shader, output):
    fallback = shader.constant("fallback", (0, 0, 0, 1))
    space = shader.setting("sourceColorSpace", "auto")
    if space == "auto" and not shader.is_for_a_direction:  # A normal map is never under a curve.
        space = USD_AUTO
    is_color = output not in LANES and not shader.is_for_a_direction
    wraps = [shader.setting(name, "useMetadata") for name in ("wrapS", "wrapT")]
    texel = look_up(shader, coordinates_input(shader, "st"), wraps, space, fallback, is_color)
    if texel is None:
        shader.pass_over("scale", "bias")
    if texel is None and not shader.source("fallback"):
        return None
    value = (
        fallback if texel is None else add(multiply(texel, shader.input("scale", 1)), shader.input("bias", 0))
    )
    return lane(value, LANES[output]) if output in LANES else value


def image(shader, _, uv=None, kind=None, wraps=None, default=None):
    """Each of the last four, if given, takes the place of what the shader says."""
    uv, kind = coordinates_input(shader) if uv is None else uv, kind or shader.types[0]
    shader.pass_over("uaddressmode", "vaddressmode", "default")  # The caller may overrule them.
    wraps = wraps or [shader.setting(name) for name in ("uaddressmode", "vaddressmode")]
    if shader.category == "tiledimage":
        uv = subtract(multiply(uv, shader.input("uvtiling", 1)), shader.input("uvoffset", 0))
        uv = multiply(uv, divide(shader.input("realworldtilesize", 1), shader.input("realworldimagesize", 1)))
    if shader.setting("layer") or shader.setting("filtertype") == "closest":
        shader.unsupported("textures", "an image's layer, and the filter type closest, are left out")
    default = shader.constant("default", 0) if default is None else default
    space = "auto" if kind.startswith("color") else None
    texel = look_up(shader, uv, wraps, space, default, is_color=not shader.is_for_a_direction, numbers=0 if space else values.width_of(kind))
    if texel is None:
        return shader.input("default")
    return lane(texel, 0) if kind == "float" else texel


def primvar(name_input, default_input):
    def read(shader, _):
        name = str(shader.setting(name_input, ""))
        shader.pass_over(default_input)
        if shader.is_from_blender:
            name = exported_name(name)
        if shader.types[0] in ("float2", "vector2") and name not in shader.network.find_primvar.tabled:
            return texture_coordinates(name or DEFAULT_UV)
        value = shader.network.find_primvar(name) if name else None
        return shader.input(default_input, 0) if value is None else value

    return read


def vertex_color(shader, _):
    if shader.setting("index", 0):
        shader.unsupported("shading-networks", "a geomcolor of a later index is displayColor")
    color = shader.network.find_primvar("displayColor")
    if color is None or shader.types[0] != "color4":
        return values.ZERO if color is None else lane(color, 0) if shader.types[0] == "float" else color
    opacity = shader.network.find_primvar("displayOpacity")
    return values.join(color, 3, values.ONE if opacity is None else opacity)


def transform2d(shader, _):
    scaled = multiply(coordinates_input(shader, "in"), shader.input("scale", 1))
    return add(rotated(scaled, shader.input("rotation", 0)), shader.input("translation", 0))


def placed(uv: Value, pivot: Value, scale: Value, degrees: Value, offset: Value, is_reversed: bool) -> Value:
    """It moves the image, so the coordinates move the opposite way."""
    steps = [lambda uv: divide(uv, scale), lambda uv: rotated(uv, multiply(degrees, -1)), lambda uv: subtract(uv, offset)]
    uv = subtract(uv, pivot)
    for step in reversed(steps) if is_reversed else steps:
        uv = step(uv)
    return add(uv, pivot)


def place2d(shader, _):
    pivot, scale, rotate, offset = (shader.input(name, name == "scale") for name in ("pivot", "scale", "rotate", "offset"))
    return placed(coordinates_input(shader, "texcoord"), pivot, scale, rotate, offset, shader.setting("operationorder", 0))


def convert(shader, _):
    """A vector that grows gains a third number of zero, and a fourth of one."""
    value, width = shader.input("in", 0), shader.width("in", values.width_of(shader.types[0]))
    if shader.types[-1] == "boolean":
        return subtract(1, values.apply("at_least", 0, multiply(value, value)))
    if not 1 < width < values.width_of(shader.types[-1]):
        return value
    return values.join(value, width, values.lanes((0, 1)) if width == 2 else values.ONE)


def swizzle(shader, _):
    picks = [LANES.get(letter, letter) for letter in shader.setting("channels", "rgba")]
    numbers = [float(pick) if pick in ("0", "1") else lane(shader.input("in", 0), pick) for pick in picks]
    return values.combine(*(numbers * 4 if len(numbers) == 1 else numbers))


def combine(shader, _):
    if shader.category == "combine2" and values.width_of(shader.types[0]) == 4:
        width = shader.width("in1", 4 - shader.width("in2", 1))
        return values.join(shader.input("in1", 0), width, shader.input("in2", 0))
    return values.combine(*(shader.input(f"in{index + 1}", 0) for index in range(int(shader.category[-1]))))


def extract(shader, _):
    whole, index = shader.input("in", 0), int(shader.constant("index", 0)[0])
    return whole[index] if isinstance(whole, tuple) else lane(whole, index)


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
    "place2d": place2d,
    "constant": lambda shader, _: shader.input("value", 0),
    "dot": lambda shader, _: shader.input("in", 0),
    "convert": convert,
    "extract": extract,
    "swizzle": swizzle,
    **{f"separate{count}": separate for count in (2, 3, 4)},
    **{f"combine{count}": combine for count in (2, 3, 4)},
}
