"""The search for the stage's first camera. One in an instance is likely a prop's, so it yields to all that are outside."""

from collections.abc import Collection

from pxr import Sdf, Usd, UsdGeom

from composition.hidden import may_show
from composition.prim_types import TypeTest

INHERITED, NEVER_SHOWN = "inherited", "never shown"  # In the place of a purpose.
DEFINED = Usd.PrimIsActive & Usd.PrimIsDefined & ~Usd.PrimIsAbstract
is_camera, is_instancer = TypeTest(UsdGeom.Camera), TypeTest(UsdGeom.PointInstancer)


def first_camera_under(root: Usd.Prim, enters_payloads: bool = False) -> Usd.Prim | None:
    """One in a point instancer's prototype has no place of its own."""
    instanced = None
    entered: set[Sdf.Path] = set()
    prims = iter(Usd.PrimRange(root, Usd.TraverseInstanceProxies(Usd.PrimDefaultPredicate)))
    for prim in prims:
        if is_instancer(prim) or (not enters_payloads and prim.HasPayload() and prim != root):
            prims.PruneChildren()
        elif is_camera(prim):
            if not prim.IsInstanceProxy():
                return prim
            instanced = instanced or prim
        elif prim.IsInstance():
            if (shared := prim.GetPrototype().GetPath()) in entered:
                prims.PruneChildren()
            entered.add(shared)
    return instanced


class InstancedCameras:
    """It searches each prototype once."""

    def __init__(self, purposes: Collection[str]) -> None:
        self._purposes = purposes
        self._prototypes: dict[Sdf.Path, dict[str, Sdf.Path]] = {}

    def firsts_in(self, instance: Usd.Prim) -> dict[bool, Sdf.Path]:
        """By whether any frame draws them, with paths from the instance on. That must be loaded whole."""
        firsts: dict[bool, Sdf.Path] = {}
        for kind, path in self._by_purpose(instance).items():
            purpose = UsdGeom.Imageable(instance).ComputePurpose() if kind == INHERITED else kind
            firsts.setdefault(purpose in self._purposes and may_show(instance), path)
        return firsts

    def _by_purpose(self, instance: Usd.Prim) -> dict[str, Sdf.Path]:
        if not instance.IsInstance() or instance.IsA(UsdGeom.PointInstancer):
            return {}
        prototype = instance.GetPrototype()
        if (root := prototype.GetPath()) not in self._prototypes:
            found: dict[str, Sdf.Path] = {}
            prims = iter(Usd.PrimRange(prototype, DEFINED))
            for prim in prims:
                if prim.IsA(UsdGeom.PointInstancer):
                    prims.PruneChildren()
                within = {INHERITED: Sdf.Path.reflexiveRelativePath} if prim.IsA(UsdGeom.Camera) else self._by_purpose(prim)
                for kind, path in within.items():
                    found.setdefault(_purpose_under(prim, kind), path.MakeAbsolutePath(prim.GetPath()).MakeRelativePath(root))
            self._prototypes[root] = found
        return self._prototypes[root]


def _purpose_under(prim: Usd.Prim, own: str) -> str:
    """What the prims of its prototype, from that one up, make of a camera's."""
    above = [prim.GetStage().GetPrimAtPath(path) for path in reversed(prim.GetPath().GetPrefixes()[1:])]
    if not all(map(may_show, above)):
        return NEVER_SHOWN
    stated = (one.Get() for one in (each.GetAttribute("purpose") for each in above) if one and one.HasAuthoredValue())
    return next(stated, INHERITED) if own == INHERITED else own
