"""What a light may ask for, and Ferry cannot give."""

from collections.abc import Iterator

from pxr import Usd, UsdLux, UsdShade

from shot.light_inputs import LightInputs

# Controls of other renderers, each with the value at which it does nothing.
FOREIGN_CONTROLS = {
    "primvars:arnold:aspect_ratio": 1,
    "primvars:arnold:indirect": 1,
    "primvars:arnold:lens_radius": 0,
    "primvars:arnold:roundness": 0,
    "primvars:arnold:soft_edge": 0,
    "primvars:arnold:spread": 1,
    "karma:light:spread": 1,
}
# Houdini's barn doors.
BARN_DOORS = ("barndoorleft", "barndoorright", "barndoortop", "barndoorbottom")


def refuse_what_is_lacking(get: LightInputs, casts_shadows: bool) -> None:
    """Of a light that shines."""
    context, prim = get.context, get.prim
    shaders = list(_arnolds_shaders(get))
    has_arnolds_filters = any(is_filter and not _is_idle_decay(get, node) for is_filter, node in shaders)
    if _has_filters(get) or has_arnolds_filters or any(map(get, BARN_DOORS)):
        context.unsupported(prim, "light-filters", "a light's filters are ignored")
    if any(not is_filter and not _is_own_image(get, node) for is_filter, node in shaders):
        context.unsupported(prim, "renderer-nodes", "a light's UsdLux inputs are used, and not its shaders for Arnold")
    is_tinted = any(get("shadow:color", ())) or any(get("primvars:arnold:shadow_color", ()))
    if casts_shadows and (is_tinted or get("primvars:arnold:shadow_density", 1) != 1):
        context.unsupported(prim, "lights", "a light's shadows are black, whatever colour it gives them")
    if casts_shadows and get("shadow:distance", -1) >= 0:
        context.unsupported(prim, "lights", "a light's shadows have no limit of distance")
    for name, idle in FOREIGN_CONTROLS.items():
        if get(name, idle) != idle:
            context.unsupported(prim, "lights", f"a light's {name} is ignored")


def _has_filters(get: LightInputs) -> bool:
    """One that is inactive or hidden does nothing. One that is not found may be in a payload."""
    relationships = (UsdLux.LightAPI(get.prim).GetFiltersRel(), get.prim.GetRelationship("filters"))
    targets = (target for relationship in relationships if relationship for target in relationship.GetTargets())
    filters = map(get.prim.GetStage().GetPrimAtPath, targets)
    return any(not one or (one.IsActive() and get.context.get(one, "visibility") != "invisible") for one in filters)


def _arnolds_shaders(get: LightInputs) -> Iterator[tuple[bool, Usd.Prim]]:
    """Whether each is a filter, and its node."""
    path = get("primvars:arnold:shaders")
    if not isinstance(path, str) or not (graph := get.prim.GetStage().GetPrimAtPath(path)):
        return
    for output in UsdShade.ConnectableAPI(graph).GetOutputs():
        for connection in output.GetAttr().GetConnections():
            if node := graph.GetStage().GetPrimAtPath(connection.GetPrimPath()):
                yield output.GetBaseName().startswith("filters"), node


def _is_idle_decay(get: LightInputs, node: Usd.Prim) -> bool:
    """Maya gives every light a decay, which does nothing until one of its ranges is turned on."""
    ranges = (get.context.get(node, f"inputs:use_{end}_atten") for end in ("near", "far"))
    return bool(get.context.get(node, "info:id") == "arnold:light_decay") and not any(ranges)


def _is_own_image(get: LightInputs, node: Usd.Prim) -> bool:
    """Arnold's exporter states a light's image twice: as a shader, and as the UsdLux input."""
    files = (get.context.get(node, "inputs:filename"), get("texture:file"))
    paths = {getattr(file, "path", file) for file in files}
    return bool(get.context.get(node, "info:id") == "arnold:image") and len(paths) == 1
