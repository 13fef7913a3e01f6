"""BasisCurves, as the fields of their record."""

import math

import numpy

from geometry.curve_records import span_ends
from geometry.points import is_complete, points_of
from geometry.primvars import UV_FIELDS
from shutter import Array

STEPS_OF_A_STRETCH = 1 << 12


def read_curves(context, primvars, prim, scope, looks):
    """It is None if there are no curves."""
    points = points_of(context, prim, scope)
    if not is_complete(context, prim, points, "curveVertexCounts"):
        return None
    if not numpy.isfinite(points).all():
        raise ValueError("a point of a curve is not finite")
    counts = context.indices(prim, "curveVertexCounts")
    basis = "linear" if context.get(prim, "type") == "linear" else context.get(prim, "basis")
    ends = context.get(prim, "wrap")
    if (is_short := _leaves_points_out(counts, basis, ends)).any():
        count = counts[is_short.argmax()]
        context.cannot_read(prim, f"a {ends} {basis} curve of {count} points has a span that is not whole")
    sizes = {
        "constant": 1,
        "vertex": len(points),
        "varying": span_ends(counts, basis, ends).sum(),
        "uniform": len(counts),
    }

    def fields_of(primvar):
        """Grooms often state the wrong interpolation, so the number of values overrules it."""
        if primvar is None:
            return None
        values = primvar.flattened().values.astype(numpy.float32, copy=False)
        rates = [rate for rate in (primvar.interpolation, *sizes) if sizes.get(rate) == len(values)]
        if rates:
            return {"rate": rates[0], "values": values}
        context.unsupported(prim, "primvars", "a primvar whose size does not fit its curves gives its mean")
        return {"rate": "constant", "values": values.mean(axis=0)}

    widths = fields_of(primvars.built_in(prim, "widths"))
    if widths and (widths["values"] < 0).all():  # A taper may end a little below zero.
        raise ValueError("its widths are negative")
    [look] = looks
    direct, tabled = ([fields_of(primvars.of_slot(prim, slot, scope)) for slot in slots] for slots in (look.slots.direct, look.slots.tabled))
    return {
        "points": points,
        "counts": counts,
        "basis": basis,
        "ends": ends,
        "are_flat": any(context.get(prim, name) == "ribbon" for name in ("primvars:arnold:mode", "arnold:mode")),
        "widths": widths,
        "normals": fields_of(primvars.built_in(prim, "normals")),
        **dict(zip(UV_FIELDS, direct)),
        "primvars": [pair or {"rate": "constant", "values": numpy.zeros(2, numpy.float32)} for pair in tabled],
    }


def stretch_in(transform: Array) -> Array:
    """The part of a transform that would flatten a round curve. What follows it only turns, moves and scales evenly.
    It is rounded, so that it stays the same as the transform turns."""
    stretch, axes = numpy.identity(4), list[Array]()
    for row, rest in zip(stretch, transform[:3, :3], strict=False):
        size = math.hypot(*rest)
        for column, axis in enumerate(axes):
            row[column] = math.fsum(rest * axis)
            rest = rest - axis * row[column]
        row[len(axes)] = height = math.hypot(*rest)
        if not size / STEPS_OF_A_STRETCH < height < math.inf:
            return numpy.identity(4)
        axes.append(rest / height)
    stretch[:3] /= abs(stretch[:3]).max()
    steps = numpy.ldexp(1 / STEPS_OF_A_STRETCH, numpy.frexp(abs(stretch).max(axis=1, keepdims=True) / math.sqrt(2))[1])
    return numpy.round(stretch / steps) * steps + 0.0


def _leaves_points_out(counts, basis, ends):
    """For each curve, whether some of its points shape no span. A single point has no length to lose."""
    if ends == "periodic":
        is_whole = (counts >= 3) & ((counts % 3 != 2) | (basis != "bezier"))
    elif basis == "bezier":
        is_whole = counts % 3 == 1
    else:
        is_whole = (counts >= 4) | (basis == "linear" or ends == "pinned")
    return ~is_whole & (counts > 1)
