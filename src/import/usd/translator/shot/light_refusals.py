"""What a light may ask for, and Ferry cannot give."""

import os

from pxr import Usd, UsdShade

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
    "ri:light:colorMapGamma": (1, 1, 1),
    "ri:light:colorMapSaturation": 1,
    "ri:light:intensityNearDist": 0,
}


def refuse_what_is_lacking(get: LightInputs, casts_shadows: bool) -> None:
    """Of a light that shines."""
    context, prim = get.context, get.prim
    shaders = arnolds_shaders(get)
    filters = [node for name, node in shaders if name.startswith("filters")]
    if any(node not in filters and not _is_its_own_image(get, node) for _, node in shaders):
        context.unsupported(prim, "renderer-nodes", "a light's UsdLux inputs are used, and not its shaders for Arnold")
    is_tinted = any(get("shadow:color", ())) or any(get("primvars:arnold:shadow_color", ()))
    if casts_shadows and (is_tinted or get("primvars:arnold:shadow_density", 1) != 1):
        context.unsupported(prim, "lights", "a light's shadows are black, whatever colour it gives them")
    if casts_shadows and get("shadow:distance", -1) >= 0:
        context.unsupported(prim, "lights", "a light's shadows have no limit of distance")
    for name, idle in FOREIGN_CONTROLS.items():
        if get(name, idle) != idle:
            context.unsupported(prim, "lights", f"a light's {name} is ignored")


def arnolds_shaders(get: LightInputs) -> list[tuple[str, Usd.Prim]]:
    """Each with the name of the light's parameter that it gives."""
    path = get("primvars:arnold:shaders")
    if not isinstance(path, str) or not (graph := get.prim.GetStage().GetPrimAtPath(path)):
        return []
    return [
        (output.GetBaseName(), node)
        for output in UsdShade.ConnectableAPI(graph).GetOutputs()
        for connection in output.GetAttr().GetConnections()
        if (node := graph.GetStage().GetPrimAtPath(connection.GetPrimPath()))
    ]


def _is_its_own_image(get: LightInputs, node: Usd.Prim) -> bool:
    """Maya writes a light's image twice: as its texture, and as a shader."""
    files = get.context.get(node, "inputs:filename", ""), get("texture:file", "")
    theirs, own = (os.path.basename(getattr(file, "path", file)) for file in files)
    return get.context.get(node, "info:id") == "arnold:image" and theirs == own
