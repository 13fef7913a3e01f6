"""Divides a groom among small records, so that Ferry never holds all of it."""

from collections.abc import Iterator
from typing import Any

import numpy

Array = Any
Fields = dict[str, Any]

POINTS_IN_RECORD = 1 << 16  # Over all its keys.


def span_ends(counts: Array, basis: str, ends: str) -> Array:
    """How many values a varying primvar has for each curve."""
    points = counts.astype(numpy.int32)
    stride = 3 if basis == "bezier" else 1
    if ends == "periodic":
        return numpy.where(points < 3, 0, points // stride)
    if basis == "linear" or (ends == "pinned" and basis != "bezier"):
        return numpy.maximum(points, 1)
    return numpy.where(points < 4, 1, (points - 4) // stride + 2)


def in_records(groom: Fields) -> Iterator[Fields]:
    counts, keys = groom["counts"], groom.get("key_count", 1)
    totals = {"vertex": int(counts.sum(dtype=numpy.int64)), "uniform": len(counts)}
    if totals["vertex"] * keys != len(groom["points"]) or len(groom["points"]) <= POINTS_IN_RECORD:
        yield groom  # Ferry says what is wrong with it, if anything.
        return
    totals["varying"] = int(span_ends(counts, groom["basis"], groom["ends"]).sum())
    marks = numpy.arange(0, totals["vertex"], POINTS_IN_RECORD // keys)[1:]
    done = dict.fromkeys(totals, 0)

    def part(rate: str, values: Array, sizes: dict[str, int]) -> Array:
        by_key = values.reshape(-1, totals[rate], *values.shape[1:])
        return by_key[:, done[rate] : done[rate] + sizes[rate]].reshape(-1, *values.shape[1:])

    def own(given: Fields, sizes: dict[str, int]) -> Fields:
        return given if given["rate"] == "constant" else given | {"values": part(given["rate"], given["values"], sizes)}

    for some in filter(len, numpy.split(counts, counts.cumsum(dtype=numpy.int64).searchsorted(marks))):
        ends = span_ends(some, groom["basis"], groom["ends"])
        sizes = {"vertex": int(some.sum()), "uniform": len(some), "varying": int(ends.sum())}
        fields = groom | {"counts": some, "points": part("vertex", groom["points"], sizes)}
        fields |= {name: own(groom[name], sizes) for name in ("widths", "normals", "uvs", "second_uvs") if groom.get(name)}
        fields["primvars"] = [own(pair, sizes) for pair in groom["primvars"]]
        yield fields
        for rate, size in sizes.items():
            done[rate] += size
