"""The velocities of points and of instances, in each form that exporters give them."""

import dataclasses
from collections.abc import Callable

import numpy
from pxr import Usd, UsdGeom

from shutter import Array

# By what they move.
SPEEDS_OF = {
    "points": ("velocities", "accelerations"),
    "positions": ("velocities", "accelerations"),
    "orientations": ("angularVelocities",),
    "orientationsf": ("angularVelocities",),
}
SPEEDS = ("velocities", "accelerations", "angularVelocities")


@dataclasses.dataclass(frozen=True)
class Speeds:
    origin: float  # The time from which they carry a pose.
    values: dict[str, Array]  # By name. Each has a row for each point.
    are_standard: bool  # Whether USD applies them too: they are no primvar, and are sampled with the pose.


def speeds_named(prim: Usd.Prim, name: str) -> list[Usd.Attribute]:
    """Those that are authored. As in Hydra, a primvar comes before the attribute."""
    return [one for one in map(prim.GetAttribute, (f"primvars:{name}", name)) if one.HasAuthoredValue() and one]


def speeds_of(
    pose: Usd.Attribute, frame: float, warn: Callable[[Usd.Prim, str], None], count: int | None = None
) -> Speeds | None:
    """The first that fit a pose. One that has a course of its own needs them to be sampled at the same times.
    Any other may be carried from the frame, since a file for one frame has no samples."""
    prim, (name, *others) = pose.GetPrim(), SPEEDS_OF[pose.GetName()]
    for attribute in speeds_named(prim, name):
        span = _span_at(pose, frame)
        is_in_step = bool(span) and span == _span_at(attribute, frame)
        if not is_in_step and pose.ValueMightBeTimeVarying():
            continue
        origin = span[0] if is_in_step else frame
        if not (rows := len(pose.Get(origin) or ()) if count is None else count):
            continue
        if len(first := _vectors_at(attribute, origin, rows)) == rows:
            rest = ((other, _vectors_at(one, origin, rows)) for other in others for one in reversed(speeds_named(prim, other)))
            values = {name: first} | {other: vectors for other, vectors in rest if len(vectors) == rows}
            return Speeds(origin, values, is_in_step and attribute.GetName() == name)
        if len(first):
            warn(prim, f"its {attribute.GetName()} do not fit its {pose.GetName()}, and are ignored")
    return None


def _span_at(attribute: Usd.Attribute, frame: float) -> tuple[float, ...]:
    """The times of the sample that holds at the frame and of the next, if it has samples."""
    span = attribute.GetBracketingTimeSamples(frame) or ()
    return tuple(attribute.GetBracketingTimeSamples(frame + Usd.TimeCode.SafeStep()) if frame in span else span)


def _vectors_at(attribute: Usd.Attribute, time: float, count: int) -> Array:
    """A primvar may have indices, or one value for so many points. What holds no vectors gives none."""
    primvar = UsdGeom.Primvar(attribute)
    values = numpy.asarray((primvar.ComputeFlattened(time) if primvar else attribute.Get(time)) or ())
    if values.shape[-1:] != (3,) or values.dtype.kind not in "fi":
        return numpy.zeros((0, 3), numpy.float32)
    values = values.astype(numpy.float32, copy=False).reshape(-1, 3)
    return numpy.tile(values, (count, 1)) if primvar and len(values) == 1 else values
