"""The walk over the prims that a render shows."""

import contextlib
import dataclasses
import functools
from collections.abc import Iterator

import numpy
from pxr import Gf, Sdf, Usd, UsdGeom, UsdShade, UsdSkel

from composition.animation import travels
from composition.detail import Detail, detail_of
from composition.distinct import distinct_prims
from composition.overrides import MisplacedOverrides
from composition.rigs import skeletons_under
from composition.stage import UnreadablePayload
from composition.targets import load_bindings, load_rig
from composition.turns import to_parent
from context import Context
from controls.unread import Controls, control_name, with_controls_of
from shot.visibility import Visibility
from shutter import Motion
from stream import blaming, require_finite

ALL_PRIMS = Usd.TraverseInstanceProxies(Usd.PrimAllPrimsPredicate)


@dataclasses.dataclass(frozen=True)
class Scope:
    """What a prim has from the prims above it, and from itself."""

    # Into the world, or into the prototype that is being read. As in USD, points are rows.
    transform: numpy.ndarray = dataclasses.field(default_factory=lambda: numpy.identity(4))
    purpose: str = "default"
    hidden_purposes: frozenset = frozenset()  # By the VisibilityAPI.
    visibility: Visibility = dataclasses.field(default_factory=Visibility)
    controls: Controls = dataclasses.field(default_factory=dict)  # Those of other renderers, which the walk has not read.
    detail: Detail = dataclasses.field(default_factory=Detail)
    motion: Motion | None = None  # Of the transform, if it may change while the shutter is open.
    travels: bool = False  # Whether the transform differs in another frame.
    blinks: bool = False  # Whether another frame may hide it.
    blur_scale: float = 1
    binds_collections: bool = False
    skeletons: UsdSkel.Cache | None = None
    # What point instancers give to their prototypes: a primvar's name -> (the prototype's path, a value).
    instance_primvars: dict = dataclasses.field(default_factory=dict)
    # The prototypes that are being read, from the outermost in: (the root's path, its identity).
    prototypes: tuple = ()
    bases: tuple = ()  # For each, the path of the prim in whose space it is: a native instance, or else its root's parent.
    # The scopes of the native instances that are being read, whose transforms a reset of the stack undoes.
    placements: tuple = ()
    is_reset: bool = False
    # Why a binding or a rig above could not be loaded. It matters only if something below is drawn.
    fault: UnreadablePayload | None = None

    def but(self, **changes: object) -> "Scope":
        """As `dataclasses.replace`, in a tenth of its time."""
        scope = object.__new__(Scope)
        vars(scope).update(vars(self), **changes)
        return scope

    def transform_at(self, time: float) -> numpy.ndarray:
        return self.motion.at(time) if self.motion else self.transform

    def after(self, first: numpy.ndarray, motion: Motion | None) -> "Scope":
        """With a transform, and its motion, that comes before this one's."""
        if motions := [each for each in (motion, self.motion) if each]:
            at = functools.cache(lambda time: compose(motion.at(time) if motion else first, self.transform_at(time)))
            both = Motion(at, frozenset().union(*(each.corners for each in motions)))
        return dataclasses.replace(self, transform=compose(first, self.transform), motion=both if motions else None)

    def undone(self) -> "Scope":
        motion = self.motion and dataclasses.replace(self.motion, at=lambda time: inverse_of(self.transform_at(time)))
        return Scope(inverse_of(self.transform), motion=motion)


class Traversal:
    def __init__(self, context, purposes):
        self._context = context
        self._stage = context.stage
        self._purposes = purposes
        self._overrides = MisplacedOverrides(context, purposes)

    def is_drawn(self, scope):
        return scope.purpose in self._purposes and scope.purpose not in scope.hidden_purposes

    def under(self, prim, scope):
        """Yields the visible descendants of a prim, each with its scope, but none that is under an
        instance or a point instancer. Each is drawn, or is an instance or an instancer, whose parts
        may have another purpose. Outside a prototype, each is valid only until the next is asked for."""
        return self._walk(self._children_of(prim, scope))

    def over(self, siblings: list[Sdf.Path], outer: Scope) -> Iterator[tuple[Usd.Prim, Scope]]:
        """The same, for some of a prim's children and their descendants."""
        return self._walk([(path, outer) for path in reversed(siblings)])

    def at(self, root, scope):
        """The same, starting with the root of a point instancer's prototype."""
        return self._walk([(root.GetPath(), scope.but(detail=scope.detail.inherited()))], root.GetPath())

    def enter(self, prim: Usd.Prim, outer: Scope, may_be_undefined: bool = False) -> tuple[Usd.Prim, Scope] | None:
        """One step of a walk: the prim as it is once loaded, and its scope. It is None if the prim is hidden."""
        path = prim.GetPath()
        if path.name in outer.detail.left_out:
            if outer.detail.may_change:
                self._note_hidden_for_now(prim)
            return None
        with blaming(path):
            prim = self._load_if_shown(prim, outer)
            if not prim or not (may_be_undefined or prim.GetSpecifier() == Sdf.SpecifierDef):
                if self.is_drawn(outer):
                    self._overrides.refuse_under(self._stage.usd.GetPrimAtPath(path))
                return None
            scope = self.scope_of(prim, outer)
        if scope.fault and self.is_drawn(scope):
            raise scope.fault
        if self.is_drawn(scope):
            self._stage.lost_layers.note_shown(path)
        if not self.is_drawn(scope) and prim.GetTypeName() == "Camera":
            self._note_spare(prim, outer)
        return prim, scope

    def _note_spare(self, prim: Usd.Prim, outer: Scope) -> None:
        """Instances are searched apart: see ../shot/camera_search.py."""
        if not outer.prototypes:
            self._context.findings.spare_cameras.add(str(prim.GetPath()))

    def yields(self, prim: Usd.Prim, scope: Scope) -> bool:
        return prim.IsInstance() or self.draws(prim, scope)

    def draws(self, prim: Usd.Prim, scope: Scope) -> bool:
        """Whether it is drawn, or is a point instancer whose prototypes have parts with a purpose of their own that is."""
        if self.is_drawn(scope):
            return True
        roots = _prototypes_of(prim)
        for path in roots:
            with contextlib.suppress(UnreadablePayload):  # What is only for a proxy need not exist.
                root = self._stage.find(path)
                for part in distinct_prims(self._stage.load_whole(root)) if root and root.IsActive() else ():
                    if self.is_drawn(scope.but(purpose=purpose_of(part, scope))):
                        return True
                    roots += [other for other in _prototypes_of(part) if other not in roots]
        return False

    @staticmethod
    def goes_under(prim: Usd.Prim) -> bool:
        return not prim.IsInstance() and not prim.IsA(UsdGeom.PointInstancer)

    @staticmethod
    def may_unload(prim: Usd.Prim) -> bool:
        return prim.HasPayload() or prim.IsInstance() or prim.IsA(UsdSkel.Root)

    def _children_of(self, prim, scope):
        """From the last to the first."""
        children = filter(self._stage.lenders.may_be_active, reversed(prim.GetFilteredChildren(ALL_PRIMS)))
        return [(child.GetPath(), scope) for child in children if scope.prototypes or not child.IsAbstract()]

    def _walk(self, pending, root=None):
        """A path with no scope stands for the end of a payload."""
        while pending:
            path, outer = pending.pop()
            if outer is None:
                self._stage.finish(path)
                continue
            prim = self._stage.usd.GetPrimAtPath(path)
            if not outer.prototypes and self.may_unload(prim):
                pending.append((path, None))
            if not (found := self.enter(prim, outer, may_be_undefined=path == root)):
                continue
            prim, scope = found
            has_children = self.goes_under(prim)
            if self.yields(prim, scope):
                yield prim, scope
            if has_children:
                pending += self._children_of(self._stage.usd.GetPrimAtPath(path), scope)

    def _load_if_shown(self, prim, outer):
        prim = self._stage.with_loans(prim)
        if not prim.IsActive() or prim.IsA(UsdShade.NodeGraph):
            self._stage.note_sources(prim)
            return None
        if not self._is_visible(prim):
            self._stage.note_sources(prim)
            if _came_late(prim):
                self._note_spare(prim, outer)
            return None
        # A proxy's payload may hold prims that are for rendering, but it need not exist.
        path = prim.GetPath()
        may_be_absent = not prim.IsLoaded() and purpose_of(prim, outer) not in self._purposes
        try:
            prim = self._stage.load(prim)
        except UnreadablePayload:
            if may_be_absent:
                self._stage.note_sources(self._stage.usd.GetPrimAtPath(path))
                return None
            raise
        if prim.IsActive() and self._is_visible(prim):
            return prim
        self._note_spare(prim, outer)
        return None

    def _is_visible(self, prim):
        if self._context.get(prim, "visibility") != "invisible":
            return True
        if prim.GetAttribute("visibility").ValueMightBeTimeVarying():
            self._note_hidden_for_now(prim)
        return False

    def _note_hidden_for_now(self, prim: Usd.Prim) -> None:
        self._context.findings.hidden.add(str(prim.GetPath()))
        self._context.findings.passed_by.paths.append(str(prim.GetPath()))

    def scope_of(self, prim: Usd.Prim, outer: Scope) -> Scope:
        changes = {"purpose": purpose_of(prim, outer), "detail": detail_of(self._context, prim, outer.detail)}
        if outer.detail.may_change:
            changes["blinks"] = True
        if prim.HasAPI(UsdGeom.VisibilityAPI):
            changes["hidden_purposes"] = self._hidden_purposes(prim, outer.hidden_purposes)
        changes["visibility"], changes["controls"] = inherit(self._context, prim, outer.visibility, outer.controls)
        if self._stage.is_animated and (shown := prim.GetAttribute("visibility")) and shown.ValueMightBeTimeVarying():
            changes["blinks"] = True
        if xformable := UsdGeom.Xformable(prim):
            local = normalized(xformable.GetLocalTransformation(self._context.time))
            motion = self._motion_of(xformable)
            if self._stage.is_animated and xformable.TransformMightBeTimeVarying() and travels(xformable):
                changes["travels"] = True
            if xformable.GetResetXformStack():
                placed = Scope(local, motion=motion)
                for placement in outer.placements:
                    placed = placement.undone().after(placed.transform, placed.motion)
                changes |= {"transform": placed.transform, "motion": placed.motion, "is_reset": True}
            elif motion or outer.motion:
                outer = outer.after(local, motion)
            else:
                changes["transform"] = compose(local, outer.transform)
        if prim.HasAPI(UsdGeom.MotionAPI) and prim.GetAttribute("motion:blurScale").HasAuthoredValue():
            changes |= require_finite({"blur_scale": self._context.get(prim, "motion:blurScale")})
        try:
            if load_bindings(self._stage, prim):
                changes["binds_collections"] = True
            if prim.IsA(UsdSkel.Root):
                load_rig(self._stage, prim)
                changes["skeletons"] = skeletons_under(prim)
        except UnreadablePayload as error:
            changes["fault"] = error
        return outer.but(**changes)

    def _motion_of(self, xformable: UsdGeom.Xformable) -> Motion | None:
        if not xformable.TransformMightBeTimeVarying():
            return None
        self._stage.findings.is_animated = True
        if not (shutter := self._context.shutter()).is_open:
            return None
        path = xformable.GetPath()
        corners = shutter.corners_of(operation.GetAttr() for operation in xformable.GetOrderedXformOps())
        return Motion(lambda time: normalized(to_parent(UsdGeom.Xformable.Get(self._stage.usd, path), time)), corners)

    def _hidden_purposes(self, prim, outer):
        attributes = {purpose: prim.GetAttribute(f"{purpose}Visibility") for purpose in ("render", "proxy", "guide")}
        said = {purpose: self._context.value(one) for purpose, one in attributes.items() if one.HasAuthoredValue()}
        kept = {purpose for purpose in outer if said.get(purpose) != "visible"}
        return frozenset(kept | {purpose for purpose in said if said[purpose] == "invisible"})


def _prototypes_of(prim: Usd.Prim) -> list[Sdf.Path]:
    instancer = UsdGeom.PointInstancer(prim)
    return list(instancer.GetPrototypesRel().GetForwardedTargets()) if instancer else []


def _came_late(prim: Usd.Prim) -> bool:
    """Whether it is in a payload, and has no payload of its own to wait for."""
    above = map(prim.GetStage().GetPrimAtPath, prim.GetPath().GetPrefixes())
    return not prim.HasPayload() and any(one.HasPayload() for one in above)


def inherit(context: Context, prim: Usd.Prim, visibility: Visibility, controls: Controls) -> tuple[Visibility, Controls]:
    """Adds what a prim says to other renderers to what those above it say."""
    if not (authored := list(filter(control_name, prim.GetAuthoredPropertyNames()))):
        return visibility, controls
    with context.recording() as read:
        visibility = visibility.under(context, prim, authored)
    return visibility, with_controls_of(context, prim, set(authored) - {path.name for path in read}, controls)


def normalized(matrix):
    """The same transform with a w of one, since USD divides each point by its w."""
    matrix = numpy.array(matrix)
    return matrix / (matrix[3, 3] or 1)


def is_projective(transform):
    """One of all zeros is not, and only hides what it places."""
    return abs(transform[:3, 3]).max() > 1e-6 or (transform[3, 3] == 0 and transform.any())


def inverse_of(transform):
    matrix = Gf.Matrix4d(numpy.ascontiguousarray(transform))
    if matrix.GetDeterminant() == 0:
        raise ValueError("it is placed by undoing a transform that has no inverse")
    return numpy.array(matrix.GetInverse())


def purpose_of(prim, outer):
    attribute = prim.GetAttribute("purpose")
    return attribute.Get() if attribute and attribute.HasAuthoredValue() else outer.purpose


def compose(first, then):
    """The product of transforms, or of stacks of them. BLAS would round it differently on another CPU."""
    if first.ndim > 2 and then.ndim == 2:  # NumPy is fast only along a long axis.
        terms = then[:, :, None] * numpy.ascontiguousarray(first.reshape(-1, 4).T)[:, None]
        return (terms[0] + terms[1] + terms[2] + terms[3]).T.reshape(first.shape)
    terms = first[..., None] * then[..., None, :, :]
    return terms[..., 0, :] + terms[..., 1, :] + terms[..., 2, :] + terms[..., 3, :]
