"""Gives what moves its keys: values at even steps of the shutter, as in ../../../geometry/motion.h."""

import dataclasses
import functools
import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy
from pxr import Gf, Usd

from composition.animation import corners_within

Array = Any

SPANS = (1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32, 48, 60, 64)
TOO_FAR = 2e-2  # As a share of how far a value goes while the shutter is open.
PROBE = 0.381966  # Of a span. No whole number of turns looks like standing still from here.
FLOAT_ROUNDING = 2.0**-21


@dataclasses.dataclass(frozen=True)
class Motion:
    """How an array changes."""

    at: Callable[[float], Array]  # A time code.
    corners: frozenset[float] = frozenset()  # The times of the samples that it is made from.
    is_straight: bool = False  # Between those.


@dataclasses.dataclass(frozen=True)
class Shutter:
    frame: float
    opens: float = 0  # In time codes from the frame.
    closes: float = 0
    # Only the frame's own time is shown, and motion serves its vectors. All else must be as it is with no shutter.
    drifts: bool = False

    @property
    def is_open(self) -> bool:
        return self.closes != self.opens

    @property
    def has_its_frame(self) -> bool:
        return self.opens * self.closes <= 0

    def scaled(self, scale: float) -> "Shutter":
        return Shutter(self.frame, self.opens * scale, self.closes * scale, self.drifts)

    def time_at(self, share: float) -> float:
        return self.frame + self.opens + (self.closes - self.opens) * share

    def times(self, spans: int) -> list[float]:
        return [self.time_at(key / spans) for key in range(spans + 1)]

    def corners_of(self, attributes: Iterable[Usd.Attribute]) -> frozenset[float]:
        """A prim below may scale its blur, so they reach a frame farther each way."""
        reach = max(abs(self.opens), abs(self.closes)) + 1
        near = Gf.Interval(self.frame - reach, self.frame + reach)
        return corners_within(attributes, near)

    def telling_times(self, corners: frozenset[float]) -> list[float]:
        """Its ends, the corners between those, and a time between each two."""
        start, end = sorted(self.times(1))
        times = sorted({start, end, *(time for time in corners if start < time < end)})
        return times + [one + (other - one) * PROBE for one, other in itertools.pairwise(times)]

    def spans_for(self, motion: Motion, close_enough: float, rounding: Sequence[float]) -> tuple[int, bool]:
        """The fewest with which going straight from key to key stays close, or zero if nothing changes; and whether
        they are faithful. The motion gives several arrays, which are each good to their `rounding`.
        Their first axis is of copies, and each copy is judged by how far it goes itself."""
        shares = ((time - self.time_at(0)) / (self.closes - self.opens) for time in motion.corners)
        corners = sorted(share for share in shares if 1e-9 < share < 1 - 1e-9)
        start = motion.at(self.time_at(0))
        sizes = numpy.array([_gap(part, 0) for part in start])
        travel = numpy.zeros(sizes.shape)

        @functools.lru_cache(maxsize=4)
        def at(share: float) -> Sequence[Array]:
            parts = motion.at(self.time_at(share)) if share else start
            # What is not a number counts as moving, so that it gets into the keys, where it is refused.
            numpy.maximum(travel, numpy.nan_to_num(list(map(_gap, parts, start)), nan=1), out=travel)
            return list(parts)

        def miss_at(share: float, spans: int) -> float:
            key, weight = divmod(share * spans, 1)
            ends = zip(at(key / spans), at((key + 1) / spans), strict=True)
            gaps = list(map(_gap, at(share), (one + (other - one) * weight for one, other in ends)))
            noise = numpy.array(rounding)[:, None] * (travel + sizes)
            return float(numpy.nan_to_num((gaps - noise) / numpy.where(travel > 0, travel, 1)).max(initial=0))

        def misses(spans: int) -> Iterator[float]:
            probed = [] if motion.is_straight else sorted({0, spans // 2, spans - 1})
            return (miss_at(share, spans) for share in (*corners, *((key + PROBE) / spans for key in probed)))

        at(1)
        for spans in SPANS:
            if all(miss <= close_enough for miss in misses(spans)):
                return spans if travel.any() else 0, True
        # Slightly fewer do better than the most if their keys fall on the corners.
        miss, spans = min((max(misses(spans), default=0), spans) for spans in SPANS[-3:])
        return spans, miss <= TOO_FAR


def _gap(one: Array, other: Array) -> Array:
    return numpy.abs(one - other).max(axis=tuple(range(1, one.ndim)), initial=0)


def in_step(one: Array, other: Array) -> tuple[Array, Array]:
    """Two stacks of transforms, whose third axis from the end has their keys, with keys at the same times."""
    counts = one.shape[-3] - 1, other.shape[-3] - 1
    if 0 in counts:
        return one, other
    spans = min(math.lcm(*counts), SPANS[-1])
    return resampled(one, spans), resampled(other, spans)


def resampled(keys: Array, spans: int) -> Array:
    before, rest = numpy.divmod(numpy.arange(spans + 1) * (keys.shape[-3] - 1), spans)
    one, other = keys[..., before, :, :], keys[..., before + (rest > 0), :, :]
    return one + (other - one) * (rest / spans)[:, None, None]
