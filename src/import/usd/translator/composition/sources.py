"""Where a prim's opinions may come from, besides its own path in the stage's own layers."""

from pxr import Pcp, Sdf, Usd

from composition.clips import note_clips
from composition.materialx_documents import files_of_document, note_document
from composition.materialx_layers import MaterialXLayers
from composition.nodes import own_nodes
from composition.searches import evaluated, is_searched_for, note_search, resolve_for_stage
from findings import Findings, Search

UNWALKED = Usd.TraverseInstanceProxies(~(Usd.PrimIsActive & ~Usd.PrimIsAbstract))
LISTS_OF_ARCS = {Pcp.ArcTypeReference: "referenceList", Pcp.ArcTypePayload: "payloadList"}


class Sources:
    """A layer counts even if it says nothing about the prim, since an edit may make it say something."""

    def __init__(self, stage: Usd.Stage, time: float, materialx: MaterialXLayers, are_wanted: bool) -> None:
        self._time = time
        self._are_wanted = are_wanted
        self._stage = stage
        self._own_stack = stage.GetPseudoRoot().GetPrimIndex().rootNode.layerStack.identifier
        self._materialx = materialx
        self._searches: dict[tuple[str, str], Search] = {}

    def files_of(self, layer: Sdf.Layer) -> set[str]:
        return {layer.realPath} if layer.realPath else files_of_document(self._materialx.file_of(layer))

    def note(self, prim: Usd.Prim, findings: Findings) -> None:
        """Notes what the prim's own arcs and clips bring in."""
        if not self._are_wanted:
            return
        self._note_arcs(prim, findings)
        if prim.HasAuthoredMetadata("clips"):
            note_clips(prim, self._time, findings)

    def note_unwalked(self, parent: Usd.Prim, findings: Findings) -> None:
        """Notes the arcs of the children that no walk visits, since one of their files may be what switches them off."""
        for child in parent.GetFilteredChildren(UNWALKED) if self._are_wanted else ():
            self._note_arcs(child, findings)

    def _note_arcs(self, prim: Usd.Prim, findings: Findings) -> None:
        index = prim.GetPrimIndex()
        if not (root := index.rootNode):  # The root of a prototype has no index.
            return
        if index.localErrors:  # What is missing may appear.
            findings.is_fickle = True
        own = [node for node in own_nodes(root) if node.arcType != Pcp.ArcTypeVariant]  # A variant is part of the prim that has it.
        # An arc to </A/B> also follows those of </A>, which USD drops while they say nothing about B.
        if any(node.path.pathElementCount > 1 for node in own):
            expanded = prim.ComputeExpandedPrimIndex()  # Its nodes last only as long as it does.
            own += (node for node in own_nodes(expanded.rootNode) if node.arcType != Pcp.ArcTypeVariant)
        for node in own:
            if (stack := node.layerStack).identifier == self._own_stack:
                findings.needs.add(str(node.path.StripAllVariantSelections()))
            else:
                self._note_stack(node, stack, findings)

    def _note_stack(self, node: Pcp.NodeRef, stack: Pcp.LayerStack, findings: Findings) -> None:
        findings.is_fickle |= bool(stack.localErrors)
        layers, root = stack.layers, stack.identifier.rootLayer
        sublayers = []
        for layer in layers:
            if layer.realPath:
                findings.files.add(layer.realPath)
            else:
                note_document(self._materialx.file_of(layer), findings)
            sublayers += [(layer, name) for name in layer.subLayerPaths]
        self._note_names(sublayers, stack, [layer for layer in layers if layer != root], findings)
        if (kind := LISTS_OF_ARCS.get(node.arcType)) and (above := node.parent.layerStack).identifier.rootLayer != root:
            specs = filter(None, (layer.GetPrimAtPath(node.GetIntroPath()) for layer in above.layers))
            arcs = [(spec.layer, arc.assetPath) for spec in specs for arc in getattr(spec, kind).GetAddedOrExplicitItems()]
            self._note_names(arcs, above, [root], findings)

    def _note_names(self, names: list[tuple[Sdf.Layer, str]], stack: Pcp.LayerStack, read: list[Sdf.Layer], findings: Findings) -> None:
        """Notes the names in a stack that led to the layers that were `read`. If none leads to one of those now, the answers
        are not the ones that USD had, and the unit gets no memo."""
        if not any(is_searched_for(name) for _, name in names) and (names or not read):
            return
        unexplained = {layer.realPath for layer in read if not layer.anonymous}
        variables = stack.expressionVariables.GetVariables()
        for user, written in names:
            if (name := evaluated(written, variables)) and not Sdf.Layer.IsAnonymousLayerIdentifier(name):
                note_search(search := self._search(user, name), findings)
                unexplained.discard(search.found)
        findings.is_fickle |= bool(unexplained)

    def _search(self, user: Sdf.Layer, name: str) -> Search:
        if (key := (user.identifier, name)) not in self._searches:
            self._searches[key] = Search(name, user.realPath, resolve_for_stage(user, name, self._stage.GetPathResolverContext()), True)
        return self._searches[key]
