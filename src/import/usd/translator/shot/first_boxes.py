"""The room that an animated prim takes as it first shows. USD's own bounds count lights, and trust any `extent`."""

import itertools
from collections.abc import Collection, Iterable

import numpy
from numpy.typing import NDArray
from pxr import Sdf, Tf, Usd, UsdGeom

from composition.distinct import ACTIVE_PRIMS

Points = NDArray[numpy.float64]
NOTHING: Points = numpy.empty((0, 3))
IS_HIGH = numpy.array(list(itertools.product((False, True), repeat=3)))
FARTHEST = 1e12  # No scene reaches so far.


class FirstBoxes:
    """A box is its eight corners, or none. It starts from the stage's first frame, whose files a later one can do without."""

    def __init__(self, start: float, purposes: Collection[str]) -> None:
        self._start, self._purposes = start, purposes
        self._last_time: dict[Sdf.Path, float | None] = {}  # Most siblings share theirs.

    def within(self, prim: Usd.Prim) -> Points:
        """In its own space. A shape's children are not counted, since they have boxes of their own."""
        if (time := self._first_time(prim)) is None:
            return NOTHING
        try:
            return self._of_shape(prim, time) if prim.IsA(UsdGeom.Gprim) else self._under(prim, time, {})
        except Tf.ErrorException:
            return NOTHING

    def placed(self, prim: Usd.Prim, box: Points) -> Points:
        return NOTHING if not len(box) or (to_world := self.to_world(prim)) is None else in_world(box, to_world)

    def to_world(self, prim: Usd.Prim) -> Points | None:
        """It is None if the prim never shows."""
        time = self._first_time(prim)
        return None if time is None else numpy.array(UsdGeom.XformCache(time).GetLocalToWorldTransform(prim))

    def times_of_showing(self, prim: Usd.Prim) -> set[float]:
        """The first at which it shows, if it is hidden at some other."""
        switches = filter(None, map(_switch_of, map(prim.GetStage().GetPrimAtPath, prim.GetPath().GetPrefixes())))
        time = self._first_time(prim) if any(map(Usd.Attribute.ValueMightBeTimeVarying, switches)) else None
        return set() if time is None else {time}

    def _first_time(self, prim: Usd.Prim) -> float | None:
        path = prim.GetPath() if _switch_of(prim) else prim.GetPath().GetParentPath()
        if path not in self._last_time:
            self._last_time = {path: _first_shown(map(prim.GetStage().GetPrimAtPath, path.GetPrefixes()), self._start)}
        return self._last_time[path]

    def _under(self, prim: Usd.Prim, time: float, known: dict[tuple[Sdf.Path, float], Points]) -> Points:
        parts = [self._of_shape(prim, time)]
        is_instancer = prim.IsA(UsdGeom.PointInstancer)
        holder = prim.GetPrototype() if prim.IsInstance() and not is_instancer else prim
        if (key := (holder.GetPath(), time)) not in known:
            known[key] = NOTHING  # An instancer may place itself.
            known[key] = _box_of((self._instances if is_instancer else self._children)(holder, time, known))
        return _box_of([*parts, known[key]])

    def _children(self, prim: Usd.Prim, time: float, known: dict[tuple[Sdf.Path, float], Points]) -> Iterable[Points]:
        for child in filter(Usd.Prim.HasDefiningSpecifier, prim.GetFilteredChildren(ACTIVE_PRIMS)):
            if child.GetSpecifier() == Sdf.SpecifierClass or (child.IsInstance() and not self._is_drawn(child)):
                continue
            if (shown := _first_shown([child], time)) is not None:
                box, posed = self._under(child, shown, known), UsdGeom.Xformable(child)
                yield _moved(box, posed.GetLocalTransformation(shown)) if posed else box

    def _instances(self, prim: Usd.Prim, time: float, known: dict[tuple[Sdf.Path, float], Points]) -> Iterable[Points]:
        instancer = UsdGeom.PointInstancer(prim)
        poses = numpy.asarray(instancer.ComputeInstanceTransformsAtTime(time, time, instancer.IncludeProtoXform, instancer.IgnoreMask))
        kinds = numpy.asarray(instancer.GetProtoIndicesAttr().Get(time) or [])
        shown = numpy.asarray(instancer.ComputeMaskAtTime(time) or numpy.ones(len(kinds), bool))
        if not self._is_drawn(prim) or not len(poses) == len(kinds) == len(shown) > 0:
            return
        for kind, root in enumerate(map(prim.GetStage().GetPrimAtPath, instancer.GetPrototypesRel().GetForwardedTargets())):
            if root and len(own := poses[shown & (kinds == kind)]) and (first := _first_shown([root], time)) is not None:
                yield from (_box_of([_moved(corner, own)]) for corner in self._under(root, first, known))

    def _of_shape(self, prim: Usd.Prim, time: float) -> Points:
        if not (shape := UsdGeom.Gprim(prim)) or not self._is_drawn(prim):
            return NOTHING
        ends = UsdGeom.Boundable.ComputeExtentFromPlugins(shape, time) or shape.GetExtentAttr().Get(time)
        return _corners(*ends) if numpy.shape(ends) == (2, 3) and ends[0][0] <= ends[1][0] else NOTHING

    def _is_drawn(self, prim: Usd.Prim) -> bool:
        return UsdGeom.Imageable(prim).ComputePurpose() in self._purposes


def in_world(boxes: Points, transforms: Points) -> Points:
    """The corners of one box, or of several that each have a transform. BLAS would not round those alike."""
    rows = transforms[..., None, :, :3]
    with numpy.errstate(all="ignore"):
        terms = boxes[..., None] * rows[..., :3, :]
        corners = (terms[..., 0, :] + terms[..., 1, :] + terms[..., 2, :] + rows[..., 3, :]).reshape(-1, 3)
    return corners.compress(numpy.abs(corners).max(axis=1) < FARTHEST, axis=0)


def _switch_of(prim: Usd.Prim) -> Usd.Attribute | None:
    switch = prim.GetAttribute("visibility")
    return switch if switch and switch.HasAuthoredValue() else None


def _first_shown(prims: Iterable[Usd.Prim], start: float) -> float | None:
    """When all are visible: the first such time from `start` on, or else the last before it."""
    switches = list(filter(None, map(_switch_of, prims)))
    keys = {start, *(time for switch in switches for time in switch.GetTimeSamples())}
    times = sorted(keys, key=lambda time: (time < start, abs(time - start)))
    return next((time for time in times if all(switch.Get(time) != "invisible" for switch in switches)), None)


def _moved(points: Points, transforms: object) -> Points:
    matrices = numpy.asarray(transforms, float)
    with numpy.errstate(all="ignore"):
        return points @ matrices[..., :3, :3] + matrices[..., 3, :3]


def _box_of(parts: Iterable[Points]) -> Points:
    points = numpy.concatenate([NOTHING, *parts])
    return _corners(numpy.fmin.reduce(points), numpy.fmax.reduce(points)) if len(points) else NOTHING


def _corners(low: Iterable[float], high: Iterable[float]) -> Points:
    return numpy.where(IS_HIGH, numpy.asarray(high, float), numpy.asarray(low, float))
