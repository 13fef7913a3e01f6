"""Where a prim's opinions may come from, besides its own path in the stage's own layers."""

from pxr import Pcp, Usd

from composition.clips import files_of_clips
from composition.materialx_documents import files_of_document
from composition.materialx_layers import MaterialXLayers
from findings import Findings

UNWALKED = Usd.TraverseInstanceProxies(~(Usd.PrimIsActive & ~Usd.PrimIsAbstract))


class Sources:
    """A layer counts even if it says nothing about the prim, since an edit may make it say something."""

    def __init__(self, stage: Usd.Stage, materialx: MaterialXLayers, are_wanted: bool) -> None:
        self._are_wanted = are_wanted
        self._root_layer = stage.GetRootLayer()
        self._materialx = materialx

    def note(self, prim: Usd.Prim, findings: Findings) -> None:
        """Notes what the prim's own arcs and clips bring in."""
        if not self._are_wanted:
            return
        self._note_arcs(prim, findings)
        if prim.HasAuthoredMetadata("clips"):
            findings.files |= files_of_clips(prim)

    def note_unwalked(self, parent: Usd.Prim, findings: Findings) -> None:
        """Notes the arcs of the children that no walk visits, since one of their files may be what switches them off."""
        for child in parent.GetFilteredChildren(UNWALKED) if self._are_wanted else ():
            self._note_arcs(child, findings)

    def _note_arcs(self, prim: Usd.Prim, findings: Findings) -> None:
        index = prim.GetPrimIndex()
        if not (root := index.rootNode) or not (arcs := root.children):  # The root of a prototype has no index.
            return
        nodes = [(node, False) for node in arcs]
        while nodes:
            node, is_own = nodes.pop()
            is_own = is_own or not node.IsDueToAncestor()
            nodes += [(child, is_own) for child in node.children]
            if not is_own or node.arcType == Pcp.ArcTypeVariant:  # A variant is part of the prim that has it.
                continue
            if (stack := node.layerStack).identifier.rootLayer == self._root_layer:
                findings.needs.add(str(node.path.StripAllVariantSelections()))
                continue
            for layer in stack.layers:
                if file := layer.realPath:
                    findings.files.add(file)
                else:
                    findings.files |= files_of_document(self._materialx.file_of(layer))
