"""What a light may ask for, and Ferry cannot give."""

import os

from pxr import Sdf, Usd, UsdShade

from shot.light_inputs import LightInputs


def refuse_what_is_lacking(get: LightInputs, casts_shadows: bool) -> None:
    """Of a light that shines."""
    context, prim = get.context, get.prim
    shaders = arnolds_shaders(get)
    filters = [node for name, node in shaders if name.startswith("filters")]
    if any(node not in filters and not _is_its_own_image(get, node) for _, node in shaders):
        context.unsupported(prim, "renderer-nodes", "a light's UsdLux inputs are used, and not its shaders for Arnold")
    is_tinted = any((*get("shadow:color", ()), *get.control("arnold:shadow_color", ())))
    if casts_shadows and (is_tinted or get.control("arnold:shadow_density", 1) != 1):
        context.unsupported(prim, "lights", "a light's shadows are black, whatever colour it gives them")
    if casts_shadows and get("shadow:distance", -1) >= 0:
        context.unsupported(prim, "lights", "a light's shadows have no limit of distance")


def arnolds_shaders(get: LightInputs) -> list[tuple[str, Usd.Prim]]:
    """Each with the name of the light's parameter that it gives."""
    path = get("primvars:arnold:light:shaders") or get("primvars:arnold:shaders")
    if not (isinstance(path, str) and path.startswith("/") and Sdf.Path.IsValidPathString(path)):
        return []
    graph = get.context.stage.find(Sdf.Path(path), needed_by=get.prim.GetPath())
    return outputs_of(graph) if graph else []


def outputs_of(graph: Usd.Prim) -> list[tuple[str, Usd.Prim]]:
    """The name of each, and the node that gives it."""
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
