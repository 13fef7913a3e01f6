"""What a deep render product may ask for. Ferry's deep image has alpha and depth, and lies beside the flat one (docs/deep.md)."""

import re

from pxr import Usd

from context import Context

# Hydra's and the renderers' names for alpha and depth, in lower case. RenderMan's may start with a type.
DEEP_SOURCES = re.compile(r"(float +|ray:)?(a|alpha|hit|z|zback|pz|hitpz|depth|cameradepth)")


def refuse_deep_colors(context: Context, product: Usd.Prim, variables: list[Usd.Prim]) -> None:
    for variable in variables:
        source = str(context.get(variable, "sourceName", ""))
        if context.get(variable, "sourceType", "raw") != "raw" or not DEEP_SOURCES.fullmatch(source.lower()):
            text = f'a deep image has only alpha and depth, so the source "{source}" of {variable.GetPath()} is left out'
            context.unsupported(product, "deep-images", text)


def flat_name_of(name: str) -> str:
    """The name of the flat file beside which the deep one has that name. It is empty if there is none."""
    return name.removesuffix(".deep.exr") + ".exr" if name.endswith(".deep.exr") else ""
