"""The material that is bound to a prim, for a list of purposes."""

from pxr import Usd, UsdShade


def bound_material(prim: Usd.Prim, purposes: tuple[str, ...]) -> tuple[UsdShade.Material, Usd.Relationship]:
    """And its binding, for the first purpose that has one. As in USD, one for all purposes is the last resort."""
    bindings = UsdShade.MaterialBindingAPI(prim)
    *earlier, last = (purposes[: purposes.index("")] if "" in purposes else purposes) or ("",)
    for purpose in earlier:
        material, binding = bindings.ComputeBoundMaterial(purpose)
        if binding and _is_for(binding, purpose):
            return material, binding
    return bindings.ComputeBoundMaterial(last)


def _is_for(binding: Usd.Relationship, purpose: str) -> bool:
    """Its name is material:binding:PURPOSE, or material:binding:collection:PURPOSE:NAME."""
    words = binding.SplitName()[2:]
    return words == [purpose] or words[:-1] == ["collection", purpose]
