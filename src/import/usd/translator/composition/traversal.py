"""The walk over the prims that a render shows."""

import dataclasses

import numpy
from pxr import Sdf, UsdGeom, UsdShade, UsdSkel

from composition.stage import ACTIVE_PRIMS
from stream import blaming


@dataclasses.dataclass(frozen=True)
class Scope:
    """What a prim has from the prims above it, and from itself."""

    # Into the world, or into the prototype that is being read. As in USD, points are rows.
    transform: numpy.ndarray = dataclasses.field(default_factory=lambda: numpy.identity(4))
    purpose: str = "default"
    is_moving: bool = False
    binds_collections: bool = False
    skeletons: UsdSkel.Cache | None = None
    # What point instancers give to their prototypes: a primvar's name -> (the prototype's path, a value).
    instance_primvars: dict = dataclasses.field(default_factory=dict)
    # The prototypes that are being read, from the outermost in: (the root's path, its identity).
    prototypes: tuple = ()


class Traversal:
    def __init__(self, context, purposes):
        self._context = context
        self._stage = context.stage
        self._purposes = purposes

    def under(self, prim, scope):
        """Yields the visible descendants of a prim, each with its scope, but none that is under an
        instance or a point instancer. Outside a prototype, each is valid only until the next is asked for."""
        for path in [child.GetPath() for child in prim.GetFilteredChildren(ACTIVE_PRIMS)]:
            child = self._stage.usd.GetPrimAtPath(path)
            if not child.IsAbstract() or scope.prototypes:
                yield from self.at(child, scope)

    def at(self, prim, outer, must_be_defined=True):
        """The same, starting with the prim itself."""
        path = prim.GetPath()
        has_payload = prim.HasPayload() or prim.IsInstance() or prim.IsA(UsdSkel.Root)
        with blaming(path):
            if prim.IsA(UsdShade.NodeGraph) or not (prim.IsLoaded() or self._is_wanted(prim, outer)):
                return
            prim = self._stage.load(prim)
            is_defined = prim.IsActive() and (prim.GetSpecifier() == Sdf.SpecifierDef or not must_be_defined)
            is_shown = is_defined and self._is_visible(prim)
            scope = self._scope_of(prim, outer) if is_shown else None
        if is_shown:
            has_children = not prim.IsInstance() and not prim.IsA(UsdGeom.PointInstancer)
            if scope.purpose in self._purposes:
                yield prim, scope
            if has_children:
                yield from self.under(self._stage.usd.GetPrimAtPath(path), scope)
        if has_payload and not outer.prototypes:
            self._stage.finish(path)

    def _is_visible(self, prim):
        return self._context.get(prim, "visibility") != "invisible"

    def _is_wanted(self, prim, outer):
        return self._is_visible(prim) and purpose_of(prim, outer) in self._purposes

    def _scope_of(self, prim, outer):
        changes = {"purpose": purpose_of(prim, outer)}
        if xformable := UsdGeom.Xformable(prim):
            local = numpy.array(xformable.GetLocalTransformation(self._context.time))
            changes["transform"] = (
                local if xformable.GetResetXformStack() else compose(local, outer.transform)
            )
            if xformable.TransformMightBeTimeVarying():
                self._context.is_animated = changes["is_moving"] = True
        if prim.IsA(UsdSkel.Root):
            changes["skeletons"] = UsdSkel.Cache()
            changes["skeletons"].Populate(UsdSkel.Root(prim), ACTIVE_PRIMS)
        for link in prim.GetAuthoredRelationships():
            if link.GetName().startswith("material:binding:") and ":collection:" in link.GetName():
                changes["binds_collections"] = True
            if link.GetName().startswith(("material:binding", "skel:")):
                for target in link.GetForwardedTargets():
                    self._stage.find(target, needed_by=prim.GetPath())
        return dataclasses.replace(outer, **changes)


def purpose_of(prim, outer):
    attribute = prim.GetAttribute("purpose")
    return attribute.Get() if attribute and attribute.HasAuthoredValue() else outer.purpose


def compose(first, then):
    """The product of transforms, or of stacks of them. BLAS would round it differently on another CPU."""
    terms = first[..., None] * then[..., None, :, :]
    return terms[..., 0, :] + terms[..., 1, :] + terms[..., 2, :] + terms[..., 3, :]
