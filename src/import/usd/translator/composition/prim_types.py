"""Whether a prim of a type that Ferry does not read would draw something.

The library has the schemas of no renderer and no studio, so a type that it does not know is judged by its
name, and then by what it holds.
"""

import re

from pxr import Sdf, Usd, UsdGeom, UsdLux

from composition.distinct import distinct_prims

ARNOLDS_SWITCH = "primvars:arnold:light"
WORD = re.compile(r"[A-Z]+(?![a-z])|[A-Z]?[a-z]+")
DRAWING_WORDS = set(
    "alembic archive cloud crowd curve curves fur geo geometry groom hair implicit instancer light lights mesh "
    "ocean particles points procedural proxy reference shape sky standin text volume".split()
)
# What describes a render, a layer, a network of nodes, a sound or a simulation.
IDLE_WORDS = set(
    "action anchor animation annotation aov attachment audio backdrop behavior bookmark bxdf camera channel "
    "collection collider config configuration constraint cryptomatte display driver filter force globals graph "
    "imager info integrator joint listener locator look manager marker material metadata note notes operator "
    "option options output pass pattern physics physx preferences product projection sampler setting settings "
    "shader sound timeline tracer track trigger var".split()
)
IDLE_TYPES = re.compile(
    r"HoudiniFieldAsset|RealityKit(Custom)?(Component|Struct|Dict).*|Preliminary_ReferenceImage"
    r"|Pxr(Unified|VCM|Visualizer|Occlusion|DirectLighting|Default|Barn|Blocker|Cookie|Gobo|Ramp|Rod)"
)
RENDERERS = set("arnold houdini karma moonray octane pxr redshift ris vray".split())
NAMES_GEOMETRY = re.compile(r".*\.(abc|ass|bgeo(\.\w+)?|fbx|obj|ply|rib|rs|usd[acz]?|vdb|vrmesh|xgen)", re.IGNORECASE)
# The kind of refusal, by the first of these words that a type's name has.
REFUSALS = {"nurbs": "nurbs", "alembic": "alembic", "volume": "volumes", "light": "lights", "procedural": "renderer-nodes"}
RENDER_SCOPE = "/Render"  # By convention it holds settings alone.


def is_arnolds_light(prim: Usd.Prim) -> bool:
    """Whether it is a mesh that only Arnold's own primvar makes a light, at some time."""
    switch = prim.GetAttribute(ARNOLDS_SWITCH)
    if not switch or not prim.IsA(UsdGeom.Mesh) or prim.HasAPI(UsdLux.LightAPI) or switch.GetTypeName().isArray:
        return False
    return bool(switch.ValueMightBeTimeVarying() or switch.Get(Usd.TimeCode.EarliestTime()))


def is_light(prim: Usd.Prim) -> bool:
    return prim.HasAPI(UsdLux.LightAPI) or is_arnolds_light(prim)


def type_of(prim):
    """A stage may name a known type to take the place of one that is not known."""
    return prim.GetPrimTypeInfo().GetSchemaTypeName() or prim.GetTypeName()


class TypeTest:
    """Tells whether a prim is of one of some types. USD is slow to say, so it is asked once for each type."""

    def __init__(self, *types: type) -> None:
        self._types = types
        self._verdicts: dict[str, bool] = {}

    def __call__(self, prim: Usd.Prim) -> bool:
        if (name := prim.GetTypeName()) not in self._verdicts:
            self._verdicts[name] = any(map(prim.IsA, self._types))
        return self._verdicts[name]


def may_draw(prim):
    """Of a prim that is none of the shapes or the lights that the library and Ferry both know."""
    kind = type_of(prim)
    if not kind or prim.GetPrimTypeInfo().GetSchemaTypeName():
        return prim.IsA(UsdGeom.Gprim) or kind == "GenerativeProcedural"
    words = words_of(kind)
    is_group = _holds_imageables(prim) and not DRAWING_WORDS.intersection(words)
    if is_group and not _has_traits_of_geometry(prim) and not RENDERERS.intersection(words):
        return False
    if any(map(prim.HasProperty, ("points", "positions", "material:binding"))):
        return True
    if IDLE_TYPES.fullmatch(kind) or IDLE_WORDS.intersection(words[-1:]):
        return False
    if DRAWING_WORDS.intersection(words) or prim.HasAttribute("extent"):
        return True
    if IDLE_WORDS.intersection(words) or prim.GetPath().HasPrefix(RENDER_SCOPE):
        return False
    return bool(RENDERERS.intersection(words)) or _has_traits_of_geometry(prim)


def kind_of_refusal(prim: Usd.Prim) -> str:
    words = words_of(type_of(prim))
    usual = "renderer-nodes" if RENDERERS.intersection(words) else "geometry"
    return next((kind for word, kind in REFUSALS.items() if word in words), usual)


def words_of(kind: str) -> list[str]:
    return [word.lower() for word in WORD.findall(kind)]


def _has_traits_of_geometry(prim: Usd.Prim) -> bool:
    """A place, a size, points, or a file from which it may come."""
    for attribute in prim.GetAuthoredAttributes():
        kind = attribute.GetTypeName()
        if attribute.GetName() in ("xformOpOrder", "extent") or (kind.isArray and kind.role == "Point"):
            return True
        if kind.scalarType == Sdf.ValueTypeNames.Asset:
            return True
        if isinstance(text := attribute.Get(), str) and NAMES_GEOMETRY.fullmatch(text):
            return True
    return False


def loses_transform(prim):
    """USD applies no transform on a prim whose type it does not know, and so misplaces what is under it."""
    is_unknown = prim.GetTypeName() and not prim.GetPrimTypeInfo().GetSchemaTypeName()
    return bool(is_unknown and prim.HasAttribute("xformOpOrder")) and _holds_imageables(prim)


def _holds_imageables(prim):
    return any(inner.IsA(UsdGeom.Imageable) for inner in distinct_prims(prim))
