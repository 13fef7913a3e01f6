"""The way down to the prims of a unit."""

from typing import NamedTuple

from pxr import Sdf, Usd

from composition.stage import Stage
from composition.traversal import Scope, Traversal
from findings import Findings


class _Step(NamedTuple):
    path: Sdf.Path
    scope: Scope | None  # A hidden prim has none.
    findings: Findings  # Of entering the prim. They hold for every unit under it.
    may_unload: bool


class Descent:
    """Reaches prims in the stage's order, with the scopes that a whole walk would give them."""

    def __init__(self, stage: Stage, traversal: Traversal) -> None:
        self._stage = stage
        self._traversal = traversal
        self._way = [_Step(Sdf.Path.absoluteRootPath, Scope(), Findings(), False)]

    def to(self, path: Sdf.Path) -> tuple[Usd.Prim, Scope] | None:
        """It is None if the prim is hidden. Later calls may go under the prim."""
        while not path.HasPrefix(self._way[-1].path):
            self._leave()
        for step in self._way:
            self._stage.notebook.recall(step.findings)
        for inner in path.GetPrefixes()[len(self._way) - 1 :]:
            if (outer := self._way[-1].scope) is None:
                break
            prim = self._stage.usd.GetPrimAtPath(inner)
            may_unload = self._traversal.may_unload(prim)
            with self._stage.notebook.apart() as findings:
                found = self._traversal.enter(prim, outer)
            self._way.append(_Step(inner, found[1] if found else None, findings, may_unload))
        scope = self._way[-1].scope
        return (self._stage.usd.GetPrimAtPath(path), scope) if scope else None

    def finish(self) -> None:
        while len(self._way) > 1:
            self._leave()

    def _leave(self) -> None:
        if (step := self._way.pop()).may_unload:
            self._stage.finish(step.path)
