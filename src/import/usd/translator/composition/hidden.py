"""The prims that this frame hides, and another may show. They need not be readable, and what is loaded for them is
not fit to be drawn, so they are looked at last."""

import contextlib
from collections.abc import Iterable, Iterator
from typing import Protocol

from pxr import Sdf, Usd, UsdGeom, UsdShade

from composition.distinct import distinct_prims
from composition.path_patterns import require_no_crash
from composition.stage import Stage
from stream import StageError


class PayloadWatcher(Protocol):
    def enters(self, unloaded: Usd.Prim) -> bool:
        """Whether it is to be loaded and walked."""

    def leaves(self, path: Sdf.Path) -> None: ...

    def passes(self, never_shown: Usd.Prim) -> None:
        """It has no payload, or has one that has just been loaded."""


def prims_under(stage: Stage, roots: Iterable[str], watcher: PayloadWatcher) -> Iterator[Usd.Prim]:
    """None is within an instance or a point instancer. It loads one payload at a time, but not those of instances."""
    starts = set(map(Sdf.Path, roots))
    pending = [(path, True) for path in sorted(starts, reverse=True)]
    served = None  # The prim whose materials, and those from above it, were the last to be loaded.
    while pending:
        path, is_new = pending.pop()
        with contextlib.suppress(StageError):
            if not is_new:
                served = None
                watcher.leaves(path)
                stage.finish(path)
                continue
            if path in starts:  # Another process may have been the one to walk down to it.
                stage.peek_at(path.GetParentPath())
            if prim := stage.usd.GetPrimAtPath(path):
                prim = stage.with_loans(prim, is_used=False)
            if opens := may_show(prim) and not prim.IsLoaded() and not prim.IsInstanceable():
                if not watcher.enters(prim):
                    continue
                prim = stage.peek_at(path)
            if not prim or prim.IsInstanceProxy():
                continue
            if not may_show(prim):
                if opens or not prim.HasPayload():
                    watcher.passes(prim)
                continue
            if prim.HasPayload():
                pending.append((path, False))
            if not loads_as_instance(prim) and not prim.IsA(UsdGeom.PointInstancer):
                pending += [(child.GetPath(), True) for child in prim.GetFilteredChildren(Usd.PrimHasDefiningSpecifier)]
            bound = [prim] if path.GetParentPath() == served else _with_those_above(prim)
            _peek_at_materials(stage, bound + list(filter(UsdGeom.Subset, prim.GetChildren())))
            served = path.GetParentPath()
            yield stage.usd.GetPrimAtPath(path)


def loading_each_payload(stage: Stage) -> Iterator[Sdf.Path]:
    """Of the whole stage, shown or not, one at a time. Of the instances of an asset, the first stands for all."""
    pending, assets = [(Sdf.Path.absoluteRootPath, True)], set()
    while pending:
        path, is_new = pending.pop()
        with contextlib.suppress(StageError):
            if not is_new:
                stage.finish(path)
                continue
            if (prim := stage.usd.GetPrimAtPath(path)) and prim.IsInstanceable():
                if asset_in(prim) in assets:
                    continue
                assets.add(asset_in(prim))
            stage.peek_at(path)
            if prim := stage.usd.GetPrimAtPath(path):
                yield path
                within = [inner.GetPath() for inner in distinct_prims(prim) if inner.HasPayload() and inner != prim]
                pending += [(path, False), *((inner, True) for inner in Sdf.Path.RemoveDescendentPaths(within))]


def _peek_at_materials(stage: Stage, prims: list[Usd.Prim]) -> None:
    bindings = (one for prim in prims for one in prim.GetAuthoredRelationships() if one.GetName().startswith("material:binding"))
    for target in [target for binding in bindings for target in binding.GetTargets()]:
        if not (found := stage.usd.GetPrimAtPath(target.GetPrimPath())) or not found.IsLoaded() or stage.lenders.of(found):
            with contextlib.suppress(StageError):
                stage.peek_at(target)
        if target.IsPropertyPath():
            require_no_crash(stage.usd, target)


def _with_those_above(prim: Usd.Prim) -> list[Usd.Prim]:
    return list(map(prim.GetStage().GetPrimAtPath, prim.GetPath().GetPrefixes()))


def loads_as_instance(prim: Usd.Prim) -> bool:
    return bool(prim.IsInstance() or (prim.IsInstanceable() and not prim.IsLoaded()))


def may_show(prim: Usd.Prim) -> bool:
    if not prim or not prim.IsActive() or prim.IsA(UsdShade.NodeGraph):
        return False
    visibility = prim.GetAttribute("visibility")
    return not visibility or visibility.ValueMightBeTimeVarying() or visibility.Get(0) != "invisible"


def is_of_the_world(prim: Usd.Prim) -> bool:
    """Whether it shows by itself, and not only as a prototype."""
    above = _with_those_above(prim)[:-1]
    return prim.IsDefined() and not prim.IsAbstract() and all(may_show(one) and not one.IsA(UsdGeom.PointInstancer) for one in above)


def peek_at_whole(stage: Stage, path: Sdf.Path) -> list[Sdf.Path]:
    """Loads all that is under a prim. Returns its path, and those of the prototypes that point instancers there use."""
    roots = [path]
    for root in roots:
        pending, tried = [root], set()
        while pending:
            tried.update(pending)
            for payload in pending:
                with contextlib.suppress(StageError):
                    stage.peek_at(payload)
            prims = list(distinct_prims(found)) if (found := stage.usd.GetPrimAtPath(root)) else []
            waiting = (prim for prim in prims if (prim.HasPayload() and not prim.IsLoaded()) or stage.lenders.of(prim))
            pending = [prim.GetPath() for prim in waiting if prim.GetPath() not in tried]
        for instancer in filter(None, map(UsdGeom.PointInstancer, prims)):
            roots.extend([target for target in instancer.GetPrototypesRel().GetForwardedTargets() if target not in roots])
        _peek_at_materials(stage, prims)
    return roots


def asset_in(instance: Usd.Prim) -> str:
    """It is the same for prims that will be instances of one prototype, once they are loaded."""
    kinds = ("payload", "references", "inheritPaths", "specializes", "variantSelection")
    specs = instance.GetPrimStack()
    return str([f"{spec.layer.identifier} {spec.GetInfo(kind)}" for spec in specs for kind in kinds if spec.HasInfo(kind)])
