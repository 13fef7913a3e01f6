"""BasisCurves, as the fields of their record. Ferry makes tubes or ribbons of them."""

import numpy

from geometry.points import points_of


def read_curves(context, primvars, prim, scope, looks):
    """It is None if there are no curves."""
    points, _ = points_of(context, prim, scope)
    counts = context.indices(prim, "curveVertexCounts")
    if not len(points) or not len(counts):
        return None
    [look] = looks
    uvs = primvars.texture_coordinates(prim, look.uv_primvars[0]) if look.uv_primvars else None
    return {
        "points": points,
        "counts": counts,
        "basis": "linear" if context.get(prim, "type") == "linear" else context.get(prim, "basis"),
        "ends": context.get(prim, "wrap"),
        "widths": _fields_of(primvars.built_in(prim, "widths")),
        "normals": _fields_of(primvars.built_in(prim, "normals")),
        "uvs": _fields_of(uvs),
        "colors": _fields_of(look.colors),
    }


def _fields_of(primvar):
    if primvar is None:
        return None
    rate = "varying" if primvar.interpolation == "faceVarying" else primvar.interpolation
    return {"rate": rate, "values": primvar.flattened().values.astype(numpy.float32, copy=False)}
