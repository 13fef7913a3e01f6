"""The layer that a render variable asks for. Its prim's name means nothing."""

import re

from pxr import Usd

from context import Context
from shot.light_paths import layer_of_expression

# No standard names the raw sources. These are Hydra's and the renderers' usual names, in lower case.
RAW_SOURCES = {
    **dict.fromkeys(("a", "alpha", "beauty", "c", "ci", "color", "rgb", "rgba", "samplecount"), "beauty"),
    **dict.fromkeys(("albedo", "basecolor", "diffuse_albedo"), "albedo"),
    **dict.fromkeys(("n", "nn", "nworld", "__nworld", "normal", "hitn"), "normal"),
    **dict.fromkeys(("z", "pz", "hitpz", "depth", "cameradepth"), "depth"),
    **dict.fromkeys(("p", "pworld", "__pworld", "position", "hitp"), "position"),
    **dict.fromkeys(("cryptoobject", "crypto_object", "cryptoprimitives"), "cryptomatte"),
    **dict.fromkeys(("motionvector", "motionvectors", "motion_vector", "motionfore", "vector"), "motion"),
    **{name: name for name in ("diffuse", "specular", "emission")},
}
ARNOLD_GROUP = "RGBA_"


def layer_of(context: Context, variable: Usd.Prim) -> tuple[str | None, str]:
    """One of a shot's `aovs`, which is None for the beauty and for what is refused; and any light group."""
    source, kind = context.get(variable, "sourceName", ""), context.get(variable, "sourceType", "raw")
    source = re.sub(r"^(color|float|normal|point|vector) +", "", source)  # RenderMan's may start with a type.
    layer, group = None, ""
    if kind == "lpe" or source.startswith("lpe:"):
        layer, group = layer_of_expression(source) or (None, "")
        # Ferry's default group has the glowing surfaces too.
        if not layer or group == "default":
            text = "its light path expression is none of Ferry's passes or light groups, so it is left out"
            context.unsupported(variable, "light-path-expressions", text)
            return None, ""
    elif kind != "primvar" and source.startswith(ARNOLD_GROUP):
        layer, group = "light_groups", source.removeprefix(ARNOLD_GROUP)
    elif kind != "primvar":
        layer = RAW_SOURCES.get(source.lower().removeprefix("ray:"))
    if not layer:
        context.unsupported(variable, "outputs", f'Ferry has no layer for the {kind} source "{source}", so it is left out')
    return None if layer == "beauty" else layer, group
