"""The material that is bound to a prim, for a list of purposes."""

from pxr import Sdf, Usd, UsdShade


def bound_material(prim: Usd.Prim, purposes: tuple[str, ...]) -> tuple[UsdShade.Material, Usd.Relationship]:
    """And its binding, for the first purpose that has one. As in USD, one for all purposes is the last resort."""
    bindings = UsdShade.MaterialBindingAPI(prim)
    *earlier, last = (purposes[: purposes.index("")] if "" in purposes else purposes) or ("",)
    for purpose in earlier:
        material, binding = bindings.ComputeBoundMaterial(purpose)
        if binding and _is_for(binding, purpose):
            return material, binding
    return bindings.ComputeBoundMaterial(last)


class CollectionReach:
    """Tells whether collections may bind materials to some of what is under a prim, and not to the prim likewise."""

    def __init__(self) -> None:
        self._divided: dict[Sdf.Path, set[Sdf.Path] | None] = {}  # By collection. None stands for any prim.

    def divides(self, root: Usd.Prim) -> bool:
        for path in root.GetPath().GetPrefixes():
            for link in root.GetStage().GetPrimAtPath(path).GetAuthoredRelationships():
                if not link.GetName().startswith("material:binding:collection:"):
                    continue
                collection = UsdShade.MaterialBindingAPI.CollectionBinding(link).GetCollection()
                if not collection:
                    return True
                if (name := collection.GetCollectionPath()) not in self._divided:
                    self._divided[name] = _divided_by(collection)
                if (divided := self._divided[name]) is None or root.GetPath() in divided:
                    return True
        return False


def _divided_by(collection: Usd.CollectionAPI) -> set[Sdf.Path] | None:
    query = collection.ComputeMembershipQuery()
    if not query.UsesPathExpansionRuleMap():
        return None
    rules = query.GetAsPathExpansionRuleMap().items()
    return {above for path, rule in rules for above in (path if rule == "explicitOnly" else path.GetParentPath()).GetPrefixes()}


def _is_for(binding: Usd.Relationship, purpose: str) -> bool:
    """Its name is material:binding:PURPOSE, or material:binding:collection:PURPOSE:NAME."""
    words = binding.SplitName()[2:]
    return words == [purpose] or words[:-1] == ["collection", purpose]
