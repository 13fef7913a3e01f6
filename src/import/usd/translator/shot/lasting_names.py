"""The copies of a light are named after the first instance that is read. That must not depend on what a frame hides."""

import contextlib
import functools
from typing import Any

from pxr import Sdf, Usd

from composition.hidden import may_show
from composition.stage import Stage
from composition.traversal import Traversal
from context import Context
from prototypes import SceneWriter
from sharing.descent import Descent
from shot.settings import RenderSettings
from stream import StageError, blaming


class _AllThatMayShow(Traversal):
    def _is_visible(self, prim: Usd.Prim) -> bool:
        return may_show(prim)


class _LightReader(SceneWriter):
    def _write_surface(self, surface: Any, space: Any, fields: Any) -> None:
        """No name depends on its points."""


def give_lasting_names(context: Context, settings: RenderSettings, lights: list[dict[str, Any]], unseen: set[str]) -> None:
    """To the shot's lights. `unseen` has the prims of the world whose instances may hold lights that this frame hides."""
    shown = {light["id"].partition("#")[0] for light in lights if "id" in light}
    if not (shown and unseen and context.findings.hidden):
        return
    traversal = _AllThatMayShow(context, settings.purposes)
    reader = _LightReader(context, traversal, settings.binding_purposes)
    descent = Descent(context.stage, traversal)
    with context.stream.muted():
        for path in _in_stage_order(context.stage, shown | unseen):
            with contextlib.suppress(StageError), blaming(path):  # What is hidden need not be readable.
                if found := descent.to(path):
                    reader.add_to_world(*found)
    names = {light.id: {"name": light.keys["name"]} for light, _ in reader.world.lights if light.id}
    for light in lights:
        light.update(names.get(light.get("id"), {}))


def _in_stage_order(stage: Stage, paths: set[str]) -> list[Sdf.Path]:
    @functools.cache
    def ranks_under(parent: Sdf.Path) -> dict[str, int]:
        prim = stage.peek_at(parent) if parent.IsPrimPath() else stage.usd.GetPseudoRoot()
        return {name: rank for rank, name in enumerate(prim.GetAllChildrenNames())}

    def place_of(path: Sdf.Path) -> list[int]:
        return [ranks_under(step.GetParentPath())[step.name] for step in path.GetPrefixes()]

    return sorted(map(Sdf.Path, paths), key=place_of)
