"""A walk that takes no longer for instances within instances than their source is long."""

from collections.abc import Iterator

from pxr import Sdf, Usd, UsdSkel

ACTIVE_PRIMS = Usd.TraverseInstanceProxies(Usd.PrimIsActive)


def distinct_prims(root: Usd.Prim, seen: set[tuple[Sdf.Path, bool]] | None = None) -> Iterator[Usd.Prim]:
    """The active prims at and under one, in the stage's order. It goes into only the first instance of each prototype,
    and into the first that is under a root of skeletons. Walks that share `seen` count as one."""
    seen, rig = set() if seen is None else seen, None
    prims = iter(Usd.PrimRange(root, ACTIVE_PRIMS))
    for prim in prims:
        yield prim
        if not (rig and prim.GetPath().HasPrefix(rig)):
            rig = prim.GetPath() if prim.IsA(UsdSkel.Root) else None
        if prim.IsInstance():
            if (key := (prim.GetPrototype().GetPath(), rig is None)) in seen:
                prims.PruneChildren()
            seen.add(key)
