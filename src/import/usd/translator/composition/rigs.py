"""USD's record of what the skeletons under one root pose."""

from pxr import Usd, UsdSkel

from composition.distinct import ACTIVE_PRIMS, CopyCounter, distinct_prims, require_few_readings

INFLUENCES = ("primvars:skel:jointIndices", "skel:blendShapes")


def skeletons_under(root: Usd.Prim) -> UsdSkel.Cache:
    """USD would visit every copy of every instance, so it enters them only if something in one may be posed."""
    cache = UsdSkel.Cache()
    posed = [prim for prim in distinct_prims(root) if any(prim.GetAttribute(name).IsAuthored() for name in INFLUENCES)]
    if any(inner.IsInstanceProxy() for prim in posed for inner in distinct_prims(prim)):
        require_few_readings(max(CopyCounter().under(root).values(), default=0), "its skeletons may pose them")
        cache.Populate(UsdSkel.Root(root), ACTIVE_PRIMS)
    elif posed:
        cache.Populate(UsdSkel.Root(root), Usd.PrimIsActive)
    return cache
