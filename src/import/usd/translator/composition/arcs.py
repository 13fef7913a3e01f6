"""References, payloads and sublayers that USD cannot open as they are written: those of MaterialX files, and those with
the backslashes of Windows. The layers that name them are changed in memory."""

import re
from collections.abc import Iterator
from typing import Any

from pxr import Ar, Sdf, Usd

from composition.materialx_documents import note_way_to
from composition.materialx_layers import MaterialXLayers, is_materialx
from composition.materialx_values import meters_per_unit_of
from composition.searches import evaluated
from findings import Search

Variables = dict[str, Any]


class ArcMender:
    def __init__(self, materialx: MaterialXLayers) -> None:
        self._materialx = materialx
        self._expressions: dict[str, str] = {}  # As they were written, by what has taken their place.

    def mend(self, stage: Usd.Stage) -> bool:
        """Those at the prims that have errors. Returns whether it changed any, which may bring in others."""
        meters_per_unit = meters_per_unit_of(stage)
        prims = filter(None, (stage.GetPrimAtPath(error.rootSite.path) for error in stage.GetCompositionErrors()))
        users = {(layer.identifier, str(variables)): (layer, variables) for prim in prims for layer, variables in _layers_of(prim)}
        has_changed = False
        with Sdf.ChangeBlock():
            for user, variables in users.values():
                for name in user.GetCompositionAssetDependencies():
                    path = evaluated(name, variables)
                    if found := self._in_place_of(path, user, meters_per_unit):
                        has_changed |= user.UpdateCompositionAssetDependency(name, found if path == name else self._choosing(name, path, found))
        return has_changed

    def _in_place_of(self, path: str, user: Sdf.Layer, meters_per_unit: float) -> str | None:
        def resolve(name: str) -> str:
            return str(Ar.GetResolver().Resolve(user.ComputeAbsolutePath(name)).GetPathString())

        if not _may_need_mending(path) or Sdf.Layer.IsAnonymousLayerIdentifier(path):
            return None
        name = path if resolve(path) else path.replace("\\", "/")
        if not (file := resolve(name)):
            return None
        if is_materialx(name):
            note_way_to(file, Search(name, user.realPath, file, False))
            return str(self._materialx.layer_for(file, meters_per_unit).identifier)
        return name if name != path else None

    def _choosing(self, expression: str, path: str, instead: str) -> str:
        """Other users of its layer may have other variables, so it stays an expression."""
        written = self._expressions.get(expression, expression)
        changed = f"`if(eq({written[1:-1]}, {_quoted(path)}), {_quoted(instead)}, {expression[1:-1]})`"
        self._expressions[changed] = written
        return changed


def _may_need_mending(path: str) -> bool:
    return "\\" in path or is_materialx(path)


def _quoted(text: str) -> str:
    return '"' + re.sub(r'([\\"$`])', r"\\\1", text) + '"'


def _layers_of(prim: Usd.Prim) -> Iterator[tuple[Sdf.Layer, Variables]]:
    """Those that have a spec of a prim, and those that only list sublayers which might."""
    index = prim.ComputeExpandedPrimIndex()
    nodes = [index.rootNode] if index.IsValid() else []
    while nodes:
        node = nodes.pop()
        nodes += node.children
        variables = node.layerStack.expressionVariables.GetVariables()
        for layer in node.layerStack.layers:
            if layer.GetPrimAtPath(node.path) or any(_may_need_mending(evaluated(name, variables)) for name in layer.subLayerPaths):
                yield layer, variables
