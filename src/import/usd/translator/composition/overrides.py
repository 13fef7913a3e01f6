"""Overrides that meet no prim, which USD drops without a word.

Stages are full of those whose prims are gone, and no ray sees these. One is refused if what it was meant for is still drawn.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator

from pxr import Sdf, Usd, UsdGeom

from composition.distinct import ACTIVE_PRIMS, distinct_prims
from context import Context


def refuse_lost_inputs(context: Context, material: Usd.Prim) -> None:
    """Of a material that is drawn. A .mtlx file's prims, which are in a layer with no file, have rules of their own."""
    for over in _strays_under(material):
        above = (spec for path in over.GetPath().GetPrefixes() for spec in over.GetStage().GetPrimAtPath(path).GetPrimStack())
        if over.GetAuthoredPropertiesInNamespace("inputs") and not any(spec.layer.anonymous and spec.typeName for spec in above):
            context.unsupported(over, "materials", "it overrides a node that its material does not have, so its inputs are lost")


class MisplacedOverrides:
    """One is misplaced if a prim of its name is elsewhere under the nearest prim that does exist, as when an asset
    has gained or lost a group."""

    def __init__(self, context: Context, purposes: Collection[str]) -> None:
        self._context = context
        self._purposes = purposes
        self._names: dict[Sdf.Path, dict[str, list[Sdf.Path]]] = {}  # Under some of the prims that the walk is in.

    def refuse_under(self, skipped: Usd.Prim) -> None:
        """Of a prim that the walk leaves out."""
        if skipped.HasDefiningSpecifier() or skipped.HasPayload():
            return
        if (parent := skipped.GetParent()).IsPseudoRoot():  # There it may be what other prims inherit, or refer to.
            return
        for over in _strays_under(skipped):
            self._context.findings.is_fickle = True  # It depends on all that is under the parent.
            paths = self._names_under(parent).get(over.GetName(), [])
            if len(paths) == 1 and self._would_change(over, parent.GetStage().GetPrimAtPath(paths[0])):
                self._context.unsupported(over, "geometry", f"it overrides no prim, so {paths[0]} is drawn without its values")

    def _would_change(self, over: Usd.Prim, prim: Usd.Prim) -> bool:
        time = self._context.time
        if not prim.IsA(UsdGeom.Imageable) or UsdGeom.Imageable(prim).ComputeVisibility(time) == UsdGeom.Tokens.invisible:
            return False
        drawn = (one.HasPayload() or UsdGeom.Imageable(one).ComputePurpose() in self._purposes for one in distinct_prims(prim))
        if not over.HasAttribute("purpose") and not any(drawn):
            return False
        # Otherwise it is a part of something else, as the wheel of another car is.
        own, its = ({path.name for path in one.GetPath().GetPrefixes()} for one in (over, prim))
        is_regrouped = own <= its or its <= own
        said = (one for one in over.GetAuthoredProperties() if not one.GetName().startswith("userProperties:"))
        differences = (_said_by(one, time) != _said_by(prim.GetProperty(one.GetName()), time) for one in said)
        return is_regrouped and (not over.IsActive() or any(differences))

    def _names_under(self, root: Usd.Prim) -> dict[str, list[Sdf.Path]]:
        """It looks into no payload, since the answer must not depend on which are loaded."""
        if (path := root.GetPath()) not in self._names:
            self._names = {above: names for above, names in self._names.items() if path.HasPrefix(above)}
            names = self._names[path] = defaultdict(list)
            pending = list(root.GetFilteredChildren(ACTIVE_PRIMS))
            while pending:
                if (prim := pending.pop()).GetSpecifier() == Sdf.SpecifierDef:
                    names[prim.GetName()].append(prim.GetPath())
                    if not prim.HasPayload() and not prim.IsInstanceable():
                        pending += prim.GetFilteredChildren(ACTIVE_PRIMS)
        return self._names[path]


def _said_by(one: Usd.Property, time: Usd.TimeCode) -> object:
    if isinstance(one, Usd.Relationship):
        return one.GetTargets()
    return one.Get(time) if isinstance(one, Usd.Attribute) else None


def _strays_under(root: Usd.Prim) -> Iterator[Usd.Prim]:
    """One that has a type may be a prototype, or a node that is connected. One under a choice of variants may be for another."""
    prims = iter(Usd.PrimRange(root, Usd.TraverseInstanceProxies(Usd.PrimAllPrimsPredicate)))
    for prim in prims:
        if prim != root and prim.HasPayload():
            prims.PruneChildren()
        elif not (prim.GetTypeName() or prim.HasDefiningSpecifier() or _is_empty(prim) or _is_under_a_choice(prim)):
            yield prim


def _is_empty(prim: Usd.Prim) -> bool:
    return bool(prim.IsActive() and not prim.GetAuthoredPropertyNames())


def _is_under_a_choice(prim: Usd.Prim) -> bool:
    above = (prim.GetStage().GetPrimAtPath(path).GetVariantSets() for path in prim.GetPath().GetPrefixes())
    return any(len(sets.GetVariantSet(name).GetVariantNames()) > 1 for sets in above for name in sets.GetNames())
