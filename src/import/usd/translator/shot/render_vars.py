"""The layer that a render variable asks for. Its prim's name says nothing of what is in it."""

import dataclasses
import re

from pxr import Usd

from context import Context
from shading.color_spaces import Space
from shot.baked_layers import ASSETS, INSTANCES, PRIMVAR, REST, REST_PRIMVARS, UV
from shot.lights import group_name
from shot.output_controls import VariableOptions


def _names_of_matte(arnolds: str, *others: str) -> list[str]:
    """Arnold has a variable for each pair of ranks too."""
    return [*others, *(f"crypto_{arnolds}{rank}" for rank in ("", "00", "01", "02"))]


# No standard names the raw sources. These are Hydra's and the renderers' usual names, in lower case.
RAW_SOURCES = {
    **dict.fromkeys(("a", "alpha", "beauty", "c", "ci", "color", "rgb", "rgba"), "beauty"),
    **dict.fromkeys(("samplecount", "pixelsamples"), "samples"),
    **dict.fromkeys(("albedo", "basecolor", "diffuse_albedo", "denoise_albedo", "export_basecolor"), "albedo"),
    **dict.fromkeys(("n", "nn", "nworld", "__nworld", "normal", "hitn", "hitn_facing"), "normal"),
    **dict.fromkeys(("z", "pz", "hitpz", "depth", "cameradepth"), "depth"),
    **dict.fromkeys(("p", "pworld", "__pworld", "position", "hitp"), "position"),
    **dict.fromkeys(_names_of_matte("object", "cryptoobject", "cryptoprimitives"), "cryptomatte"),
    **dict.fromkeys(_names_of_matte("material", "cryptomaterial", "cryptomaterials"), "cryptomatte_material"),
    **dict.fromkeys(_names_of_matte("asset", "cryptoasset"), ASSETS),
    "cryptoinstance": INSTANCES,
    **dict.fromkeys(("uv", "st"), UV),
    **dict.fromkeys(map(str.lower, REST_PRIMVARS), REST),
    **dict.fromkeys(("motionvector", "motionvectors", "motion_vector", "motionfore", "vector"), "motion"),
}
# In Karma's `ray:` namespace, these have other meanings. Ferry's layers leave holdouts out, as its prefix `noholdouts;` asks.
KARMA_RAY_SOURCES = {"hit": "beauty", "p": None}
KARMA_RAY = re.compile(r"ray:(?:noholdouts?;)?(.*)")
KARMA_ALBEDO = re.compile(r"C(D|<RD>|\[DV\])A")
# Karma's Cryptomattes are of primvars. It makes up the first two, and its Cryptomatte node writes one for a kind of model.
KARMA_MATTES = {"__name": "cryptomatte", "__materialname": "cryptomatte_material", "cryptomatte:kind:CryptoKind_component": ASSETS}
MATTES = ("cryptomatte", "cryptomatte_material", ASSETS, INSTANCES)
HYDRA_PRIMVAR = "primvars:"
# Hydra and Karma offer a prim's attributes under these names, and Ferry would find no such primvar.
GEOMETRY_AS_PRIMVARS = ("P", "N", "v", "Cd", "Alpha", "pscale", "points", "normals", "velocities", "accelerations", "widths")
# Every image has the first two. Each layer has the filters that ask for its closest sample, and None stands for any filter.
ALWAYS_THERE = ("beauty", "samples")
CLOSEST_FILTERS: dict[str, tuple[str, ...] | None] = {
    **dict.fromkeys(("normal", "position", "motion"), ("closest", "zmin")),
    "depth": ("closest", "zmin", "min"),
    "samples": None,
    **dict.fromkeys(MATTES),
}
CLOSEST_OF_PRIMVARS = ("closest", "zmin")
# These renderers have one letter for both glossy and smooth scattering. Each is known by its namespace.
SPECULAR_LETTERS = {"arnold": "S", "ri": "S", "karma": "G"}
ARNOLD_GROUP = "RGBA_"
# Arnold divides the beauty among these and the emission. Its indirect light has that of glowing surfaces.
ARNOLD_LOBES = {
    "diffuse": "<RD>",
    "specular": "<R[GS][^'coat''sheen']>",
    "coat": "<R.'coat'>",
    "sheen": "<R.'sheen'>",
    "transmission": "<T[GS]>",
    "sss": "<TD>",
    "volume": "V",
}
ARNOLD_SOURCES = {
    "direct": "C.L",
    "indirect": "C.[^L].*",
    "emission": "C[LO]",
    **{
        name + part: f"C{lobe}{rest}"
        for name, lobe in ARNOLD_LOBES.items()
        for part, rest in (("", ".*"), ("_direct", "L"), ("_indirect", "[^L].*"))
    },
}
WHOLE_BEAUTY = re.compile(r"(lpe:)?C\.\*|((lpe:)?C\.|lpe:C\[DS\])\*\[(L|<L\.>)OB?\]")


@dataclasses.dataclass(frozen=True)
class Layer:
    name: str  # One of ALWAYS_THERE, one of a shot's `aovs`, or that of the expression.
    expression: str | None = None
    groups: tuple[str, ...] = ()  # Of lights.
    is_a_guess: bool = False  # The source is a lobe's name and then a group's, unless no light is in that group.
    primvar: str = ""  # What the scene must hold for a layer of a primvar, whose `expression` is then its source.


def layers_of(context: Context, variables: dict[Usd.Prim, list[Usd.Prim]], space: Space) -> dict[Usd.Prim, Layer]:
    """Each variable comes with the products and the settings that list it. Those whose source is refused are left out."""
    layers = {}
    for variable, owners in variables.items():
        options = VariableOptions(context, variable)
        if not (layer := _layer_of(context, variable, options, owners)):
            continue
        filters = CLOSEST_FILTERS.get(layer.name, ()) if layer.expression is None else ()
        if is_a_primvar := layer.expression is None and (layer.name in (UV, REST) or layer.name.startswith(PRIMVAR)):
            filters = CLOSEST_OF_PRIMVARS
        source = f"closest_{layer.name}" if filters is not None and options.asks_for_closest(filters) else layer.name
        options.refuse_the_rest(space)
        layers[variable] = Layer(group_name(options.name), source, primvar=layer.name) if is_a_primvar else dataclasses.replace(layer, name=source)
    return layers


def _layer_of(context: Context, variable: Usd.Prim, options: VariableOptions, owners: list[Usd.Prim]) -> Layer | None:
    source = _source_of(context, variable)
    kind = context.get(variable, "sourceType", "raw")
    layer: Layer | None
    if kind == "lpe" or source.startswith("lpe:"):
        layer = _layer_of_expression(variable, options.name, source, owners)
    elif kind == "primvar" or source.startswith(HYDRA_PRIMVAR):
        layer = _layer_of_primvar(source.removeprefix(HYDRA_PRIMVAR))
    else:
        layer = _raw_layer(source)
    if layer and (layer in map(Layer, MATTES) or not options.is_cryptomatte):
        return layer
    what = "Cryptomatte" if options.is_cryptomatte else "layer"
    context.unsupported(variable, "outputs", f'Ferry has no {what} for the {kind} source "{source}", so it is left out')
    return None


def _source_of(context: Context, variable: Usd.Prim) -> str:
    """RenderMan's may start with a type."""
    return re.sub(r"^(color|float|normal|point|vector) +", "", context.get(variable, "sourceName", ""))


def _layer_of_primvar(name: str) -> Layer | None:
    if name in KARMA_MATTES:
        return Layer(KARMA_MATTES[name])
    if name in ("st", "uv"):
        return Layer(UV)
    if name in REST_PRIMVARS:
        return Layer(REST)
    is_made_up = name.startswith("__") or name in GEOMETRY_AS_PRIMVARS
    return Layer(PRIMVAR + name) if re.fullmatch(r"[\w:]+", name, re.ASCII) and not is_made_up else None


def _raw_layer(source: str) -> Layer | None:
    if source.startswith(ARNOLD_GROUP):
        return Layer("light_groups", groups=tuple({source.removeprefix(ARNOLD_GROUP)} - {"*"}))
    name = source.lower()
    if of_karma := KARMA_RAY.fullmatch(name):
        known = (RAW_SOURCES | KARMA_RAY_SOURCES).get(of_karma[1])
        return Layer(known) if known else None
    if name in ARNOLD_SOURCES:
        return Layer(name, ARNOLD_SOURCES[name])
    return Layer(RAW_SOURCES[name]) if name in RAW_SOURCES else _lobe_of_a_group(source)


def _lobe_of_a_group(source: str) -> Layer | None:
    """Arnold puts a light group's name, or `*` for every group, after that of a lobe."""
    lobe = max((name for name in ARNOLD_SOURCES if source.startswith(f"{name}_") and name != "emission"), key=len, default=None)
    if not lobe:
        return None
    group = source.removeprefix(f"{lobe}_")
    if group == "*":
        return Layer(source, ARNOLD_SOURCES[lobe])
    return Layer(group_name(source), f"{ARNOLD_SOURCES[lobe].removesuffix('L')}<L.'{group_name(group)}'>", (group,), is_a_guess=True)


def _layer_of_expression(variable: Usd.Prim, name: str, source: str, owners: list[Usd.Prim]) -> Layer:
    if WHOLE_BEAUTY.fullmatch("".join(source.split())):
        return Layer("beauty")
    if KARMA_ALBEDO.fullmatch("".join(source.split())):
        return Layer("albedo")
    namespaces = {part for prim in (variable, *owners) for one in prim.GetAuthoredPropertyNames() for part in one.split(":")[:-1]}
    if source.startswith("lpe:"):
        namespaces.add("ri")
    letters = {letter: "[GS]" for namespace, letter in SPECULAR_LETTERS.items() if namespace in namespaces}

    def respell(match: re.Match[str]) -> str:
        return letters.get(match[0], match[0]) if match[1] is None else f"'{group_name(match[1])}'"

    expression = re.sub(r"'([^']*)'|[GS]", respell, source.removeprefix("lpe:"))
    return Layer(group_name(name), expression, tuple(re.findall(r"<L\.*'([^']+)'", source)))
