"""Loads the payloads that hold what a prim points at. USD takes a target that is not loaded for absent."""

import re

from pxr import Sdf, Usd

from composition.distinct import distinct_prims
from composition.path_patterns import require_no_crash

# In a membership expression, as in "%/World:heroes", or "%:heroes" on the same prim.
NAMED_COLLECTION = re.compile(r"%([^\s:()]*):([\w:]+)")


def load_targets(stage, link):
    """Of a relationship, an attribute or a collection, at the path `link`, and so on from those."""
    needed_by = link.GetPrimPath()
    pending, seen = _targets_of(stage.usd.GetPrimAtPath(needed_by), link), {link}
    while pending:
        path = pending.pop()
        if path not in seen:
            seen.add(path)
            if (prim := stage.find(path, needed_by)) and path.IsPropertyPath():
                # CollectionReach accounts for the collections that are bound on an instance or above it.
                if not (_is_collection(path) and prim.GetPath().HasPrefix(needed_by)):
                    stage.note_use_of_properties(prim)
                pending += _targets_of(prim, path)
    for path in filter(_is_collection, sorted(seen)):
        require_no_crash(stage.usd, path)


def _is_collection(path: Sdf.Path) -> bool:
    return bool(path.name.startswith("collection:") and Usd.CollectionAPI.IsCollectionAPIPath(path))


def _targets_of(prim, path):
    if _is_collection(path):
        return _collections_in(prim, path.name)
    if relationship := prim.GetRelationship(path.name):
        return relationship.GetTargets()
    attribute = prim.GetAttribute(path.name)
    return attribute.GetConnections() if attribute else []


def _collections_in(prim, name):
    """A collection's other members are only paths, and need not be loaded."""
    includes, expression = (prim.GetProperty(f"{name}:{part}") for part in ("includes", "membershipExpression"))
    paths = [path for path in includes.GetTargets() if path.IsPropertyPath()] if includes else []
    for place, other in NAMED_COLLECTION.findall(str(expression.Get()) if expression else ""):
        owner = Sdf.Path(place or ".").MakeAbsolutePath(prim.GetPath())
        paths.append(owner.AppendProperty(f"collection:{other}"))
    return paths


def load_bindings(stage, prim):
    """Its own, to materials and skeletons. Returns whether it binds a material to a collection."""
    binds_collections = False
    for link in prim.GetAuthoredRelationships():
        name = link.GetName()
        if name.startswith(("material:binding", "skel:")):
            load_targets(stage, link.GetPath())
            binds_collections = binds_collections or ":collection:" in name
    return binds_collections


def load_inherited_bindings(stage, prim):
    """The same for those of all its ancestors."""
    return any([load_bindings(stage, stage.usd.GetPrimAtPath(path)) for path in _paths_above(prim)])


def load_rig(stage, root):
    """All that poses the prims under a root of skeletons, whether it is visible or not."""
    skeletons = set()
    for path in [*_paths_above(root), *(prim.GetPath() for prim in distinct_prims(root))]:
        for link in stage.load(stage.usd.GetPrimAtPath(path)).GetAuthoredRelationships():
            if link.GetName().startswith("skel:"):
                load_targets(stage, link.GetPath())
            if link.GetName() == "skel:skeleton":
                skeletons.update(link.GetForwardedTargets())
    for skeleton in filter(None, map(stage.usd.GetPrimAtPath, sorted(skeletons))):
        load_bindings(stage, skeleton)
        load_inherited_bindings(stage, skeleton)


def _paths_above(prim):
    return prim.GetPath().GetParentPath().GetPrefixes()
