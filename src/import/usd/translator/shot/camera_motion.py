"""Follows a camera through its shutter with as few keys as will do."""

from collections.abc import Callable, Iterable
from typing import Any

import numpy

MOST_KEYS = 125  # A shot file's own keys may add two: see shading/shot/camera_settings.h.
STEPS = 128  # It is looked at this often besides its own samples, so that turns and zooms keep their course.
# As shares of how far a value goes while the shutter is open.
CLOSE_ENOUGH, TOO_FAR = 2.5e-4, 2e-2
ROUNDING = 1e-12  # As a share of the value.

View = dict[str, Any]  # The keys of a shot's camera that may change, as numbers or arrays.


def follow(view_at: Callable[[float], View], sampled: Iterable[float]) -> tuple[View | None, bool]:
    """Returns a shot's `motion`, or None if nothing changes, and whether it is faithful. Times run from 0 to 1."""
    times = numpy.unique([*numpy.arange(STEPS + 1) / STEPS, *(time for time in sampled if 0 < time < 1)])
    views = [view_at(time) for time in times.tolist()]
    tracks = {name: numpy.array([view[name] for view in views], float).reshape(len(times), -1) for name in views[0]}
    # A turn would go unnoticed beside a long journey.
    measured = tracks | {"look_at": tracks["look_at"] - tracks["position"]}
    spans = {name: numpy.ptp(track, axis=0).max() for name, track in measured.items()}
    shares = [measured[name] / span for name, span in spans.items() if span > ROUNDING * abs(tracks[name]).max()]
    if not shares:
        return None, True

    course = numpy.concatenate(shares, axis=1)
    kept = [0, len(times) - 1]
    while (errors := _errors(times, course, kept)).max() > CLOSE_ENOUGH and len(kept) - 2 < MOST_KEYS:
        kept = sorted([*kept, int(errors.argmax())])

    def change(index: int) -> View:
        return {name: numpy.subtract(views[index][name], start).tolist() for name, start in views[0].items()}

    via = [{"time": float(times[index])} | change(index) for index in kept[1:-1]]
    return change(kept[-1]) | {"via": via}, bool(errors.max() <= TOO_FAR)


def _errors(times: Any, course: Any, kept: list[int]) -> Any:
    """At each time, of going evenly from one kept time to the next. numpy.interp rounds as its CPU does."""
    keys = numpy.array(kept)
    after = numpy.searchsorted(keys, numpy.arange(len(times))).clip(1)
    start, end = keys[after - 1], keys[after]
    share = ((times - times[start]) / (times[end] - times[start]))[:, None]
    return abs(course[start] + (course[end] - course[start]) * share - course).max(axis=1)
