"""What an image's values mean: its colour space and its wrapping, from the stage or else from its header."""

from collections.abc import Sequence
from typing import Any

import numpy.typing
from pxr import Usd, UsdLux, UsdShade

from composition.assets import locate_image
from composition.blender import blender_export_of
from context import Context
from shading import values
from shading.color_spaces import (
    LINEAR,
    SRGB_CURVE,
    SRGB_SHAPE,
    UNNAMED,
    Space,
    find_space,
    inherited_space,
    is_beyond_rec709,
    own_space,
    product_in_ap1,
    refuse_space,
    space_in,
    to_rec709,
)
from shading.textures import steps_of
from stream import digest

File = dict[str, Any]
Array = numpy.typing.NDArray[Any]

USD_AUTO = "auto, as UsdUVTexture defines it"
BLENDERS_WORKING_SPACE = "lin_rec709"  # As its MaterialX networks call that, whichever it is.
CUBE_LAYOUTS = ("OpenEXR cube", "cubeMapVerticalCross")
WRAPS = {"black": "black", "constant": "black", "clamp": "clamp", "mirror": "mirror"}
WRAPS_OF_THE_FILE = ("useMetadata", "file")  # USD's word, and Arnold's.
UNREADABLE = {"space": None, "space_name": "", "wraps": "", "sky_layout": "", "has_byte_colors": False, "holds_light": False}


def _header_of(context: Context, file: File) -> dict[str, Any]:
    return context.stream.ask(file=file) or UNREADABLE


def wraps_of(context: Context, file: File, modes: list[str | None], is_direction: bool) -> list[str]:
    """An image repeats unless something says otherwise. maketx notes black by default, and that is no direction."""
    wraps = [WRAPS.get(mode or "", "repeat") for mode in modes]
    for axis, mode in enumerate(modes):
        if mode in WRAPS_OF_THE_FILE and "tiles" not in file:
            noted = WRAPS.get(_header_of(context, file)["wraps"].split(",")[-axis].strip(), "repeat")
            wraps[axis] = "clamp" if noted == "black" and is_direction else noted
    return wraps


def reads_beyond_edges(image: dict[str, Any], uvs: Any) -> bool:
    """Along an axis that is black there. A shape that has no primvar of `uvs` has them from 0 to 1."""
    rows = uvs.values if uvs else numpy.array([[0, 0], [0, 1], [1, 0], [1, 1]])
    along_u, along_v, offset = numpy.reshape(image["transform"], (3, 2))
    places = rows[:, :1] * along_u + rows[:, 1:] * along_v + offset
    return bool((abs(places - 0.5) > 0.5 + 1e-4)[:, numpy.array(image["wraps"]) == "black"].any())


def image_space(context: Context, attribute: Usd.Attribute, file: File, stated: str, is_color: bool) -> Space:
    """`stated` is the space that the shader names. A curve of None leaves it to what the image drives."""
    own = own_space(attribute)
    if own == BLENDERS_WORKING_SPACE and is_color and len(attribute.GetPropertyStack()) == 1:
        own = _working_space_of_blender(attribute.GetPrim()) or own
    names = [name for name in ((own, stated) if is_color else (stated, own)) if name not in (*UNNAMED, USD_AUTO)]
    named = find_space(context, attribute.GetPrim(), names[0]) if names else None
    # Exporters say sRGB of any image of colours, so that alone does not overrule a file of light.
    if named and (named != (SRGB_CURVE, "rec709") or not is_color):
        return named
    headers = [_header_of(context, part) for part in file.get("tiles", [file])]
    spaces = [
        named if named and not (header["holds_light"] and header["space"]) else _unnamed_space(context, attribute, header, stated, is_color)
        for header in headers
    ]
    # Whether it is under the sRGB curve makes no difference to a tile that holds light.
    plain = (LINEAR, (None, "rec709"), (SRGB_CURVE, "rec709"))
    decisive = [space for space, header in zip(spaces, headers) if not (header["holds_light"] and space in plain)] or spaces
    if len(set(decisive)) > 1 or (decisive[0] not in plain and len(decisive) < len(spaces)):
        context.unsupported(attribute.GetPrim(), "color-spaces", "tiles in different colour spaces are all read in one")
    return decisive[0]


def _unnamed_space(context: Context, attribute: Usd.Attribute, header: dict[str, Any], stated: str, is_color: bool) -> Space:
    if space := space_in(header["space"]):
        curve, primaries = space
        is_plain_light = space == LINEAR and header["holds_light"]
        if curve == SRGB_CURVE and header["holds_light"]:
            curve = SRGB_SHAPE  # Ferry's decoder does not apply it to such a file.
        elif is_plain_light or (stated != USD_AUTO and (space == (SRGB_CURVE, "rec709") or not is_color)):
            curve = None
        return curve, primaries if is_color else "rec709"
    if is_color and header["space_name"]:
        refuse_space(context, attribute.GetPrim(), header["space_name"])
    elif is_color and not _working_space_of_blender(attribute.GetPrim()):
        # The linear space of a whole asset is that of its numbers, and not of its images of integers.
        owner, name = inherited_space(attribute.GetPrim())
        space = find_space(context, attribute.GetPrim(), name)
        if space and (header["holds_light"] or space[0] != 1 or (owner == attribute.GetPrim() and not _is_blenders_light(owner))):
            return space
    if stated == USD_AUTO and not header["holds_light"]:
        return (SRGB_CURVE, "rec709") if header["has_byte_colors"] else LINEAR
    return None, "rec709"


def _working_space_of_blender(prim: Usd.Prim) -> str:
    """It is empty unless the prim is a shader of Blender's that has only its material's label. An image that is in that space says so."""
    owner, name = inherited_space(prim)
    return name if owner and owner.IsA(UsdShade.Material) and blender_export_of(prim) else ""


def _is_blenders_light(prim: Usd.Prim) -> bool:
    """Each names the space that Blender worked in, whatever its image is in."""
    return prim.HasAPI(UsdLux.LightAPI) and blender_export_of(prim) is not None


def decoded(image: dict[str, Any], space: Space, coordinates: Sequence[Any] = ()) -> Any:
    """The texel of an image node with those fields, in linear Rec. 709. It may have computed `coordinates`."""
    curve, primaries = space
    image = image | {"srgb": None if curve is None else curve == SRGB_CURVE}
    if primaries != "rec709":
        image["primaries"] = primaries
    return to_rec709(values.Node("image", coordinates, bool(coordinates), image=image), 1 if curve in (None, SRGB_CURVE) else curve, primaries)


def sky_image(context: Context, prim: Usd.Prim, file: File, stated: str) -> File:
    """Adds a dome's layout to its file, for ../../../sky_layout.h. `stated` is the dome's `texture:format`."""
    layout = "" if stated == "latlong" else _header_of(context, file)["sky_layout"]
    if stated not in ("automatic", "latlong") and not (stated in CUBE_LAYOUTS and layout):
        layout = stated
    if layout in CUBE_LAYOUTS:
        return file | {"name": f"{file['name']} {layout}", "sky_layout": layout}
    if layout:
        context.unsupported(prim, "lights", f'a dome\'s image in the layout "{layout}" is taken to be a latitude-longitude map')
    return file


def light_image(context: Context, attribute: Usd.Attribute, luminance: Array, stated_space: str = "auto") -> tuple[File | None, Array]:
    """The file of a light's picture, if it has one, and the luminance that is left to multiply that."""
    if not (file := locate_image(context, attribute)):
        return None, luminance
    curve, primaries = space = image_space(context, attribute, file, stated_space, is_color=True)
    color = decoded({"file": file, "primvar": "", "transform": [], "wraps": []}, space)
    is_wide = context.renders_in_acescg and (primaries != "rec709" or is_beyond_rec709(luminance))
    if is_wide and luminance.min() < luminance.max():
        color = product_in_ap1(color, values.lanes(luminance / luminance.max()))
        luminance = numpy.full(3, luminance.max())
    file = file | {"srgb": curve in (None, SRGB_CURVE), "is_wide": is_wide}
    if color.operation != "image":
        file["steps"] = steps_of(color)
    return file | {"name": f"{file['name']} {digest(file['srgb'], file.get('steps'))}"}, luminance
