"""Divides the walk over a stage into stretches that can be walked apart."""

import dataclasses

from pxr import Sdf, Usd, UsdGeom, UsdShade, UsdSkel

from composition.prim_types import TypeTest
from composition.stage import Stage
from composition.traversal import Scope, Traversal

# In prims. What a payload holds is not known until it is loaded.
STRETCH_WEIGHT, PAYLOAD_WEIGHT = 128, 64
is_walked_whole = TypeTest(UsdShade.NodeGraph, UsdGeom.PointInstancer, UsdSkel.Root, UsdGeom.Gprim)


@dataclasses.dataclass(frozen=True, slots=True)
class Stop:
    path: Sdf.Path
    is_whole: bool  # If not, the prims under it are later stops.


def stretches_under(root: Usd.Prim) -> list[list[Stop]]:
    """In the stage's order. It loads nothing."""
    stretches: list[list[Stop]] = []
    weight = STRETCH_WEIGHT
    prims = iter(Usd.PrimRange(root, Usd.PrimIsActive & ~Usd.PrimIsAbstract))
    next(prims)
    for prim in prims:
        is_instance, is_loaded = prim.IsInstanceable(), prim.IsLoaded()
        if is_whole := is_instance or not is_loaded or is_walked_whole(prim):
            prims.PruneChildren()
        if weight >= STRETCH_WEIGHT:
            stretches.append([])
            weight = 0
        stretches[-1].append(Stop(prim.GetPath(), is_whole))
        weight += 1 if is_instance or is_loaded else PAYLOAD_WEIGHT
    return stretches


class Descent:
    """Reaches prims under a root, in the stage's order, with the scopes that a whole walk would give them."""

    def __init__(self, stage: Stage, traversal: Traversal, root: Sdf.Path, scope: Scope) -> None:
        self._stage = stage
        self._traversal = traversal
        self._way: list[tuple[Sdf.Path, Scope | None]] = [(root, scope)]  # A hidden prim has no scope.
        self._payloads: set[Sdf.Path] = set()  # Among those.

    def to(self, path: Sdf.Path) -> tuple[Usd.Prim, Scope] | None:
        """It is None if the prim is hidden."""
        while not path.HasPrefix(self._way[-1][0]):
            self._leave()
        for step in path.GetPrefixes()[self._way[-1][0].pathElementCount :]:
            if (outer := self._way[-1][1]) is None:
                break
            prim = self._stage.usd.GetPrimAtPath(step)
            if self._traversal.may_unload(prim):
                self._payloads.add(step)
            found = self._traversal.enter(prim, outer)
            self._way.append((step, found[1] if found else None))
        scope = self._way[-1][1]
        return (self._stage.usd.GetPrimAtPath(path), scope) if scope else None

    def finish(self) -> None:
        while len(self._way) > 1:
            self._leave()

    def _leave(self) -> None:
        if (path := self._way.pop()[0]) in self._payloads:
            self._payloads.remove(path)
            self._stage.finish(path)
