"""Names for native prototypes."""

from pxr import Pcp

from composition.clips import specs_with_clips
from stream import digest


def identity_of(stage, instance):
    """It is equal for instances that share their descendants, since it is made from the arcs that bring
    those in. USD's own names for prototypes change from run to run, and when a payload is loaded again."""
    arcs = []
    nodes = [(node, False) for node in instance.GetPrimIndex().rootNode.children]
    while nodes:
        node, is_direct = nodes.pop()
        is_direct = is_direct or not node.IsDueToAncestor()
        if is_direct and node.hasSpecs:
            offset = node.mapToRoot.timeOffset
            name = stage.name_of_layer(node.layerStack.identifier.rootLayer)
            variables = str(sorted(node.layerStack.expressionVariables.GetVariables().items()))
            is_variant = node.arcType == Pcp.ArcTypeVariant
            arcs.append((name, variables, str(node.path), is_variant, offset.offset, offset.scale))
        nodes += [(child, is_direct) for child in node.children]
    selections = instance.GetPrimIndex().ComposeAuthoredVariantSelections()
    return digest(arcs, selections, list(_clips_of(stage, instance)))


def _clips_of(stage, instance):
    """Those of its ancestors reach its descendants too."""
    for path in instance.GetPath().GetPrefixes():
        prim = stage.usd.GetPrimAtPath(path)
        for spec, offset in specs_with_clips(prim) if prim.HasAuthoredMetadata("clips") else ():
            below = str(instance.GetPath().MakeRelativePath(path))
            clips = str(spec.GetInfo("clips")), str(prim.GetMetadata("clipSets"))
            yield stage.name_of_layer(spec.layer), below, clips, offset.offset, offset.scale
