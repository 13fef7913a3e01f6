"""What the scene must hold for those layers of an image that need more than its geometry and materials."""

from collections.abc import Callable, Iterable
from typing import Any

from pxr import Kind, Usd

from context import Context
from shading import values
from shading.library.geometry import texture_coordinates
from stream import StageError

# These are as in src/shading/shot/primvar_layers.h.
ASSETS, INSTANCES = "cryptomatte_asset", "cryptomatte_instance"
UV, REST, PRIMVAR = "uv", "rest", "primvar:"
MOST_PRIMVARS = 4
# Houdini's name, Maya's and RenderMan's. A prim gives the first that it has.
REST_PRIMVARS = ("rest", "Pref", "__Pref")


def layers_to_bake(wanted: Iterable[str]) -> tuple[str, ...]:
    """The primvars come first, so the place of each is its number among a program's layers."""
    layers = sorted(set(wanted), key=lambda source: (source in (ASSETS, INSTANCES), source))
    if len(primvars := primvars_among(layers)) > MOST_PRIMVARS:
        raise StageError(f"a scene can hold {MOST_PRIMVARS} primvars as layers, but these are asked for: {', '.join(primvars)}")
    return tuple(layers)


def primvars_among(layers: Iterable[str]) -> list[str]:
    return [source for source in layers if source not in (ASSETS, INSTANCES)]


def outputs_for_layers(context: Context, read: Callable[[str], Any], has_uv: bool) -> dict[str, Any]:
    """What a prim's program is to store, by the name of the output. `read` gives a primvar's value, or None."""
    outputs = {}
    for place, source in enumerate(primvars_among(context.layers)):
        if source == UV:
            value = texture_coordinates() if has_uv else None
        else:
            names = REST_PRIMVARS if source == REST else [source.removeprefix(PRIMVAR)]
            value = next((found for found in map(read, names) if found is not None), None)
        if value is not None:
            context.findings.layers.add(source)
            outputs[f"layer{place}"] = value
    return {name: value for name, value in outputs.items() if not values.is_constant(value, 0)}


def report_empty_layers(context: Context) -> None:
    """A name on the command line may be misspelt. But a stage's variables may be stock ones, and another frame may show more."""
    for source in (source for source in primvars_among(context.layers) if source not in context.findings.layers):
        text = f"nothing that is drawn has numbers for the layer {source}, so it is zero"
        if source in context.request.layers and not context.stage.is_animated:
            context.stream.unsupported("/", "outputs", text)
        else:
            context.stream.warn("/", text)


def asset_of(prim: Usd.Prim) -> str:
    """The path of the outermost component that it is a part of, or else its own."""
    asset = above = prim
    while above:
        if (kind := above.GetMetadata("kind")) and Kind.Registry.IsA(kind, Kind.Tokens.component):
            asset = above
        above = above.GetParent()
    return str(asset.GetPath())
