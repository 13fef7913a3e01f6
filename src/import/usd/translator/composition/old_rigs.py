"""Rigs from before SkelBindingAPI had to be applied, whose bindings USD ignores."""

from collections.abc import Iterable

from pxr import Sdf, Usd, UsdSkel

SCHEMA = "SkelBindingAPI"
BINDINGS = ("skel:skeleton", "skel:animationSource", "skel:joints", "skel:blendShapes", "primvars:skel:jointIndices")


def apply_missing_skel_bindings(prims: Iterable[Usd.Prim]) -> None:
    """To those of the prims, which are in the stage's order, that are under a root of skeletons. The layers
    that describe them are changed in memory, since no other layer can reach into an instance."""
    specs, root = [], None
    for prim in prims:
        if not (root and prim.GetPath().HasPrefix(root)):
            root = prim.GetPath() if prim.IsA(UsdSkel.Root) else None
        if root and not prim.HasAPI(UsdSkel.BindingAPI) and any(map(prim.HasProperty, BINDINGS)):
            specs += prim.GetPrimStack()[:1]
    with Sdf.ChangeBlock():
        for spec in specs:
            schemas = spec.GetInfo("apiSchemas")
            if schemas.isExplicit:
                schemas.explicitItems = list(dict.fromkeys([*schemas.explicitItems, SCHEMA]))
            else:
                schemas.appendedItems = list(dict.fromkeys([*schemas.appendedItems, SCHEMA]))
            spec.SetInfo("apiSchemas", schemas)
