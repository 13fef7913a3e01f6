"""Prims that have opinions from a payload which is not above them: one that is relocated out of a payload, or whose class
is within one. USD gives such a prim those opinions only if the payload is loaded when the prim is composed."""

from pxr import Pcp, Sdf, Usd

from composition.distinct import distinct_prims
from composition.nodes import by_strength

# USD repeats each of these in the stage's own layers, wherever it is written. A reference takes a payload unasked.
BORROWING_ARCS = {Pcp.ArcTypeRelocate, Pcp.ArcTypeInherit, Pcp.ArcTypeSpecialize}
INACTIVE_PRIMS = Usd.TraverseInstanceProxies(~Usd.PrimIsActive)


class Lenders:
    def __init__(self, stage: Usd.Stage) -> None:
        self._stage = stage
        roots = stage.GetPseudoRoot(), *stage.GetPrototypes()  # USD's own search would go through every copy of a nest of instances.
        self._has_payloads = any(any(map(Usd.Prim.HasPayload, Usd.PrimRange.AllPrims(root))) for root in roots)
        self._asking: set[Sdf.Path] = set()

    def of(self, prim: Usd.Prim) -> list[Sdf.Path]:
        """The parents of the prims that it borrows from. Whether it has any does not depend on what is loaded."""
        if not self._has_payloads or not (root := prim.GetPrimIndex().rootNode):
            return []
        parents = (source.StripAllVariantSelections().GetParentPath() for source in _sources_under(root))
        return [parent for parent in parents if self._is_loaded_apart(parent, root.path)]

    def may_be_active(self, prim: Usd.Prim) -> bool:
        """What it borrows may switch it on."""
        return bool(prim.IsActive() or self.of(prim))

    def borrowers_at(self, root: Usd.Prim) -> set[Sdf.Path]:
        """And under it."""
        prims = (one for prim in distinct_prims(root) for one in (prim, *prim.GetFilteredChildren(INACTIVE_PRIMS)))
        return {prim.GetPath() for prim in prims if self.of(prim)} if self._has_payloads else set()

    def _is_loaded_apart(self, path: Sdf.Path, borrower: Sdf.Path) -> bool:
        for prefix in path.GetPrefixes():
            if not (prim := self._stage.GetPrimAtPath(prefix)):
                break
            if borrower.HasPrefix(prefix):
                if prim.IsInstance():  # It is loaded whole.
                    break
            elif prim.HasPayload() or not prim.IsActive() or self._borrows(prim):
                return True
        return False

    def _borrows(self, prim: Usd.Prim) -> bool:
        """Two prims may each have a class within the other."""
        if (path := prim.GetPath()) in self._asking:
            return False
        self._asking.add(path)
        borrows = bool(self.of(prim))
        self._asking.remove(path)
        return borrows


def _sources_under(node: Pcp.NodeRef) -> list[Sdf.Path]:
    """A class may have a class in turn, though the prim has the first only from an ancestor."""
    sources: list[Sdf.Path] = []
    for child in node.children:
        if (kind := child.arcType) in BORROWING_ARCS and not child.IsDueToAncestor():
            sources.append(child.path)
        if kind in BORROWING_ARCS or kind == Pcp.ArcTypeVariant:
            sources += _sources_under(child)
    return sources


def open_instances_that_lend(stage: Usd.Stage) -> None:
    """A prim that a part is relocated out of is no instance. USD would let it share a prototype with whole copies, and all
    would have or lack that part according to which was loaded first. An asset's layer is changed in memory."""
    for layer in list(filter(Sdf.Layer.HasRelocates, stage.GetUsedLayers(includeClipLayers=False))):
        is_own = stage.HasLocalLayer(layer)
        edited = stage.GetSessionLayer() if is_own else layer
        for path in sorted({above for source, _ in layer.relocates for above in source.GetParentPath().GetPrefixes()}):
            if is_own:  # What is under a payload is not known yet.
                may_be_one = not (prim := stage.GetPrimAtPath(path)) or prim.IsInstanceable() or not prim.IsLoaded()
            else:  # All instances of the whole asset have its relocates.
                may_be_one = not path.IsRootPrimPath()
            spec = edited.GetPrimAtPath(path)
            if may_be_one and not (spec and spec.HasInstanceable() and not spec.instanceable):
                Sdf.CreatePrimInLayer(edited, path).instanceable = False


def lacks_a_loan(prim: Usd.Prim) -> bool:
    """Whether it would have more opinions if it were composed now."""
    indexes = prim.GetPrimIndex(), prim.ComputeExpandedPrimIndex()
    has, would_have = (sum(node.hasSpecs and node.CanContributeSpecs() for node in by_strength(index.rootNode)) for index in indexes)
    return bool(has < would_have)


def load_if_inactive(stage: Usd.Stage, lender: Sdf.Path) -> bool:
    """USD refuses to load an inactive prim, but a rule may still cover its payloads. Returns whether the stage has changed."""
    prims = filter(None, map(stage.GetPrimAtPath, lender.GetPrefixes()))
    if not (inactive := next((prim.GetPath() for prim in prims if not prim.IsActive()), None)):
        return False
    if (rules := stage.GetLoadRules()).IsLoadedWithAllDescendants(inactive):
        return False
    rules.LoadWithDescendants(inactive)
    stage.SetLoadRules(rules)
    return True


def compose_again(prim: Usd.Prim) -> None:
    """USD does that for a prim that is unloaded and loaded at once. For one that is inactive or within an instance, it takes all of the stage."""
    stage, path = prim.GetStage(), prim.GetPath()
    rules = stage.GetLoadRules()
    if prim.IsInstanceProxy() or not prim.IsActive():
        stage.SetLoadRules(rules)
    else:
        stage.LoadAndUnload([path], [path], Usd.LoadWithDescendants if rules.IsLoadedWithAllDescendants(path) else Usd.LoadWithoutDescendants)
