"""Where a prim's opinions may come from, besides its own path in the stage's own layers."""

from pxr import Pcp, Sdf, Usd

from composition.changes import is_searched_for
from composition.clips import assets_of_clips, specs_with_clips
from composition.materialx_documents import files_of_document, note_document
from composition.materialx_layers import MaterialXLayers
from findings import Findings
from studio.plugins import has_resolver

UNWALKED = Usd.TraverseInstanceProxies(~(Usd.PrimIsActive & ~Usd.PrimIsAbstract))


class Sources:
    """A layer counts even if it says nothing about the prim, since an edit may make it say something."""

    def __init__(self, stage: Usd.Stage, materialx: MaterialXLayers, are_wanted: bool) -> None:
        self._are_wanted = are_wanted
        self._root_layer = stage.GetRootLayer()
        self._materialx = materialx

    def files_of(self, layer: Sdf.Layer) -> set[str]:
        return {layer.realPath} if layer.realPath else files_of_document(self._materialx.file_of(layer))

    def note(self, prim: Usd.Prim, findings: Findings) -> None:
        """Notes what the prim's own arcs and clips bring in."""
        if not self._are_wanted:
            return
        self._note_arcs(prim, findings)
        if not prim.HasAuthoredMetadata("clips"):
            return
        users = [spec.layer.realPath for spec, _ in specs_with_clips(prim)]
        findings.is_fickle |= any(is_searched_for(clips.get("templateAssetPath", "")) for clips in prim.GetMetadata("clips").values())
        for asset in assets_of_clips(prim):
            findings.is_fickle |= not asset.resolvedPath
            findings.files.update(filter(None, [asset.resolvedPath]))
            findings.searches.update((asset.path, user) for user in users if is_searched_for(asset.path))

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
        if not (own := _own_nodes(root)):
            return
        specs = prim.GetPrimStack()
        # An arc to </A/B> also follows those of </A>, which USD drops while they say nothing about B.
        if any(node.path.pathElementCount > 1 for node in own):
            expanded = prim.ComputeExpandedPrimIndex()  # Its nodes last only as long as it does.
            own += _own_nodes(expanded.rootNode)
            specs += (spec for node in own for layer in node.parent.layerStack.layers if (spec := layer.GetPrimAtPath(node.GetIntroPath())))
        for node in own:
            if (stack := node.layerStack).identifier.rootLayer == self._root_layer:
                findings.needs.add(str(node.path.StripAllVariantSelections()))
                continue
            findings.is_fickle |= bool(stack.localErrors)
            for layer in stack.layers:
                if layer.realPath:
                    findings.files.add(layer.realPath)
                else:
                    note_document(self._materialx.file_of(layer), findings)
                findings.searches.update((name, layer.realPath) for name in filter(is_searched_for, layer.subLayerPaths))
        for spec in specs:
            arcs = (*spec.referenceList.GetAddedOrExplicitItems(), *spec.payloadList.GetAddedOrExplicitItems())
            for name in filter(is_searched_for, (arc.assetPath for arc in arcs)):
                # An expression's value, and so the search for it, is known only to USD.
                findings.is_fickle |= Sdf.VariableExpression.IsExpression(name) and (has_resolver() or not name.startswith(('`"./', '`"../', '`"/')))
                if not Sdf.Layer.IsAnonymousLayerIdentifier(name):
                    findings.searches.add((name, spec.layer.realPath))


def _own_nodes(root: Pcp.NodeRef) -> list[Pcp.NodeRef]:
    """Those that a prim does not owe to its ancestors' arcs. A variant is part of the prim that has it."""
    own, nodes = [], [(node, False) for node in root.children]
    while nodes:
        node, is_own = nodes.pop()
        is_own = is_own or not node.IsDueToAncestor()
        nodes += [(child, is_own) for child in node.children]
        if is_own and node.arcType != Pcp.ArcTypeVariant:
            own.append(node)
    return own
