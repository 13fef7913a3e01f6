"""Names for native prototypes."""

from pxr import Pcp

from stream import digest


def identity_of(context, instance):
    """It is equal for instances that share their descendants, since it is made from the arcs that bring
    those in. USD's own names for prototypes change from run to run, and when a payload is loaded again."""
    arcs = []
    nodes = [(node, False) for node in instance.GetPrimIndex().rootNode.children]
    while nodes:
        node, is_direct = nodes.pop()
        is_direct = is_direct or not node.IsDueToAncestor()
        if is_direct and node.hasSpecs:
            offset = node.mapToRoot.timeOffset
            layer = node.layerStack.identifier.rootLayer
            name = (
                layer.GetDisplayName() if layer.anonymous else context.stage.relative_name(layer.identifier)
            )
            is_variant = node.arcType == Pcp.ArcTypeVariant
            arcs.append((name, str(node.path), is_variant, offset.offset, offset.scale))
        nodes += [(child, is_direct) for child in node.children]
    selections = instance.GetPrimIndex().ComposeAuthoredVariantSelections()
    return digest(arcs, selections, str(instance.GetMetadata("clips")))
