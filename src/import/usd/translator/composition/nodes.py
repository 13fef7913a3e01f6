"""The nodes of a prim's index, each of which is one place where the prim's opinions may come from."""

from collections.abc import Iterator

from pxr import Pcp


def by_strength(node: Pcp.NodeRef) -> Iterator[Pcp.NodeRef]:
    """That one and all that are under it."""
    yield node
    for child in node.children:
        yield from by_strength(child)


def own_nodes(root: Pcp.NodeRef) -> list[Pcp.NodeRef]:
    """Those that a prim does not owe to its ancestors' arcs, by strength."""
    own: list[Pcp.NodeRef] = []
    for child in root.children:
        own += own_nodes(child) if child.IsDueToAncestor() else by_strength(child)
    return own
