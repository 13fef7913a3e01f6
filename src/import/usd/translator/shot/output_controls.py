"""Checks what render variables and products tell a renderer about their pixels and files. Each attribute is read, is harmless, or is refused by name."""

import fnmatch
import json
import re
from collections.abc import Iterator
from typing import Any

from pxr import Sdf, Usd

from context import Context
from controls.idle import is_close
from controls.unread import RENDERERS
from shading.color_spaces import Space, named_space


def _any_of(names: str) -> re.Pattern[str]:
    """A `*` in a name stands for any text."""
    return re.compile("|".join(map(fnmatch.translate, names.split())))


# Every host and renderer has its own prefix for the same few options. This finds an option's bare name.
OF_A_VARIABLE = re.compile(
    rf"(?:(?:ri:)?driver:parameters:aov:|ri:displayChannel:|karma:plane:|(?:driver:)?parameters:|driver:|husk:|(?=(?:{RENDERERS}):))"
    r"(?:(?:husk|karma|arnold|moonray|ri):)?(.+)"
)
# A product's other controls, such as the imagers at its driver's `input`, are checked as those of render settings.
OF_A_PRODUCT = re.compile(r"(?:(?:ri:)?driver:(?:parameters:)?(?:husk:)?|husk:|ri:displayDriver:|arnold:(?:driver_\w+:|(?!global:|driver_)))(?!input$)(.+)")

# These name a layer or a file, or choose the file's form, which is for `-o` and the shot's `half_floats` to do.
HARMLESS_IN_FILES = _any_of("""
    name filename format image_format type *[cC]ompression* tiled dither half_precision quality append autocrop mkdirs makemips
    multipart preserve_layer_name skip_alpha output_padded asrgba storage exrpixeltype OpenEXR:* PNG:* JPEG:* TIFF:* artist comment hostname
    custom_attributes metadata* *_tolerance *_half_precision subpixel_merge use_RGB_opacity layer_enable_filtering default_delegate
""")
# A filter's parameters only shape a mean, or belong to a filter that is refused.
HARMLESS_IN_VARIABLES = _any_of("""
    channel_prefix channel_lower_rgb layer_name multiSampled clearValue bypassSave width filterwidth *_filter:* relativepixelvariance
    cryptomatterank cryptomattesidecar
""")
# Each of these changes nothing at these values, or when it is empty.
IDLE: dict[str, tuple[Any, ...]] = {
    "utilitypathexpression": ("CO",),
    "defaultvalue": (0, (0, 0, 0), (0, 0, 0, 0)),
    "statistics": ("none",),
    "remap": ((0, 0, 0),),
    "exposure": ((1, 1),),
    "shadowthreshold": (0.01,),
    "unpremult_alpha": (0,),
    "camera": (),
}
COLOR_SPACES = ("color_space", "output_colorspace", "source_colorspace")

FILTER_OPTIONS = ("filter", "rule", "math_filter")
# Ferry takes every mean with the shot's own pixel filter.
MEANS = _any_of("""
    average filter ubox box gauss gaussian triangle bartlett cone disk cook cubic video hanning blackman blackmanharris catrom catmullrom
    separablecatmullrom mitchell mitnet sinc lanczos bessel cryptomatte
""")
MOONRAY_FILTERS = dict(enumerate(("average", "sum", "min", "max", "force_consistent_sampling", "closest")))


def _options(context: Context, prim: Usd.Prim, pattern: re.Pattern[str]) -> Iterator[tuple[str, str, Any]]:
    """Gives the full name, the bare name and the value of each option that is not empty."""
    for one in prim.GetAuthoredProperties():
        if not (found := pattern.fullmatch(one.GetName())):
            continue
        if isinstance(one, Usd.Relationship):
            value: Any = " ".join(map(str, one.GetTargets()))
        else:
            value = " ".join(map(str, one.GetConnections())) or context.value(one, "")
        value = value.path if isinstance(value, Sdf.AssetPath) else value
        if not (hasattr(value, "__len__") and len(value) == 0):
            yield one.GetName(), found[1], value


def _changes_nothing(context: Context, name: str, value: Any, space: Space) -> bool:
    if name in COLOR_SPACES:
        return value in ("auto", "linear", "scene_linear", "raw", "Raw", "data") or named_space(context, str(value)) == space
    return bool(HARMLESS_IN_FILES.match(name)) or any(is_close(value, idle) for idle in IDLE.get(name, ()))


def _filter_name(value: Any) -> str:
    """Karma writes a filter as a JSON list of a name and its arguments, and the argument `mode` is what tells its `minmax` filters apart."""
    if not isinstance(value, str):
        return MOONRAY_FILTERS.get(value, str(value)) if isinstance(value, int) else str(value)
    if value.lstrip().startswith("["):
        try:
            name, *arguments = json.loads(value)
            value = str(dict(*arguments).get("mode", "zmin") if name == "minmax" else name)
        except (ValueError, TypeError):
            return str(value)
    return re.sub(r"^minmax +|_filter$|[-_]", "", value.strip())


class VariableOptions:
    """What a render variable asks for besides its source."""

    def __init__(self, context: Context, variable: Usd.Prim) -> None:
        self._context, self._variable = context, variable
        self._options = list(_options(context, variable, OF_A_VARIABLE))
        self.is_cryptomatte = any(bare == "cryptomatte" and value for _, bare, value in self._options)
        names = {full: str(value) for full, bare, value in self._options if bare == "name" and value != "$OS"}
        known = ("driver:parameters:aov:husk:name", "driver:parameters:aov:name", "ri:driver:parameters:aov:name", "ri:displayChannel:name")
        self.name: str = next((names[full] for full in known if full in names), variable.GetName())

    def asks_for_closest(self, closest: tuple[str, ...]) -> bool:
        """`closest` has the filters that mean the closest sample for this layer. Any other that is not a mean is refused."""
        is_asked = False
        for full, bare, value in self._options:
            if bare not in FILTER_OPTIONS or MEANS.match(name := _filter_name(value)):
                continue
            is_asked |= name in closest
            if name not in closest:
                self._context.unsupported(self._variable, "outputs", f"its {full} asks for {name}, and this layer is a mean of the samples", full)
        return is_asked

    def refuse_the_rest(self, space: Space) -> None:
        """`space` is the colour space of the image."""
        for full, bare, value in self._options:
            name = re.sub(r"^driver_\w+:", "", bare)
            if name in (*FILTER_OPTIONS, "cryptomatte") or HARMLESS_IN_VARIABLES.match(name):
                continue
            if not _changes_nothing(self._context, name, value, space):
                self._context.unsupported(self._variable, "outputs", f"its {full} is ignored", full)


def is_deep(context: Context, product: Usd.Prim) -> bool:
    return any("deep" in str(context.get(product, name, "")).lower() for name in ("productType", "ri:productType", "arnold:driver"))


def check_file_options(context: Context, product: Usd.Prim, space: Space, read: set[Sdf.Path]) -> set[Sdf.Path]:
    """Returns the paths of the properties that it has judged. `space` is the colour space of the image, and those that were `read` pass."""
    driver = context.get(product, "arnold:driver", "")
    is_exr = "exr" in driver if driver else str(context.get(product, "productName", "")).lower().endswith(".exr")
    for full, name, value in _options(context, product, OF_A_PRODUCT):
        is_for_another_driver = driver and full.startswith("arnold:driver_") and not full.startswith(f"arnold:{driver}:")
        is_for_a_display = name in COLOR_SPACES and not is_exr  # A picture for a display is made by `-o FILE.png` and its options.
        if name in ("driver", "filter", "width") or is_for_another_driver or is_for_a_display or product.GetPath().AppendProperty(full) in read:
            continue
        if not _changes_nothing(context, name, value, space):
            context.unsupported(product, "outputs", f"its {full} is ignored", full)
    return {one.GetPath() for one in product.GetAuthoredProperties() if OF_A_PRODUCT.fullmatch(one.GetName())}
