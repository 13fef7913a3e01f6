"""USD's simple shapes, as the fields of mesh records."""

import itertools
import math

import numpy

from composition.prim_types import type_of

SEGMENTS = 64  # To a turn.
AXES = {"X": [2, 0, 1], "Y": [1, 2, 0], "Z": [0, 1, 2]}  # Each takes z to that axis, and does not mirror.
# A plane's width and length lie along these, and it faces the third.
PLANE_AXES = {"X": [(0, 0, 1), (0, 1, 0)], "Y": [(1, 0, 0), (0, 0, 1)], "Z": [(1, 0, 0), (0, 1, 0)]}
SQUARE = numpy.array([(0, 0), (1, 0), (1, 1), (0, 1)], numpy.float32)


def _quads(points, corners, **more):
    corners = numpy.asarray(corners, numpy.uint32).ravel()
    return {
        "points": numpy.asarray(points, numpy.float32),
        "face_sizes": numpy.full(len(corners) // 4, 4, numpy.uint32),
        "face_points": corners,
        "scheme": "none",
        "uvs": {"values": SQUARE, "indices": numpy.arange(len(corners), dtype=numpy.uint32) % 4},
        **more,
    }


def _arc(radius, height, first, last):
    """Part of a circle's profile, between two latitudes in quarter turns."""
    steps = round((last - first) * SEGMENTS / 4)
    angles = [(first + (last - first) * step / steps) * math.pi / 2 for step in range(steps + 1)]
    normals = [(round(math.cos(angle), 12), round(math.sin(angle), 12)) for angle in angles]
    return [(radius * out, height + radius * up, out, up) for out, up in normals]


def _revolved(profile, axis):
    """The profile runs upward. Each of its rows has a radius, a height, and a normal's parts along those."""
    radius, height, out, up = numpy.array(profile, float).T[..., None]
    turns = [2 * math.pi * (step % SEGMENTS) / SEGMENTS for step in range(SEGMENTS + 1)]
    cos, sin = (
        numpy.array([round(function(turn), 12) for turn in turns]) for function in (math.cos, math.sin)
    )

    def around(sideways, along):
        vectors = numpy.stack(numpy.broadcast_arrays(sideways * cos, sideways * sin, along), -1)
        return vectors.reshape(-1, 3)[:, AXES[axis]].astype(numpy.float32)

    grid = numpy.arange(len(profile) * len(turns)).reshape(len(profile), -1)
    corners = numpy.stack([grid[:-1, :-1], grid[:-1, 1:], grid[1:, 1:], grid[1:, :-1]], -1)
    v, u = numpy.divmod(grid.ravel(), len(turns))
    uvs = numpy.stack([u / SEGMENTS, v / (len(profile) - 1)], -1).astype(numpy.float32)
    return _quads(around(radius, height), corners, normals={"values": around(out, up)}, uvs={"values": uvs})


def unit_sphere():
    return _revolved(_arc(1, 0, -1, 1), "Z")


def _frustum(get, bottom, top):
    half = get("height") / 2
    side = (2 * half, bottom - top)
    rows = [(0, -half, 0, -1), (bottom, -half, 0, -1), (bottom, -half, *side), (top, half, *side)]
    return _revolved(rows + [(top, half, 0, 1), (0, half, 0, 1)], get("axis"))


def _capsule(get, bottom, top):
    half = get("height") / 2
    return _revolved(_arc(bottom, -half, -1, 0) + _arc(top, half, 0, 1), get("axis"))


def _cube(get):
    points = numpy.array(list(itertools.product((-0.5, 0.5), repeat=3))) * get("size")
    return _quads(
        points, [(0, 1, 3, 2), (4, 6, 7, 5), (0, 4, 5, 1), (2, 3, 7, 6), (0, 2, 6, 4), (1, 5, 7, 3)]
    )


def _plane(get):
    width, length = numpy.array(PLANE_AXES[get("axis")]) * [[get("width")], [get("length")]]
    points = [width * (u - 0.5) + length * (v - 0.5) for u, v in SQUARE]
    return _quads(points, range(4), left_handed=get("axis") != "Z")


# By the prim's type. Each takes a function that gives the value of an attribute.
SHAPES = {
    "Cube": _cube,
    "Sphere": lambda get: _revolved(_arc(get("radius"), 0, -1, 1), "Z"),
    "Plane": _plane,
    "Cone": lambda get: _frustum(get, get("radius"), 0),
    "Cylinder": lambda get: _frustum(get, get("radius"), get("radius")),
    "Cylinder_1": lambda get: _frustum(get, get("radiusBottom"), get("radiusTop")),
    "Capsule": lambda get: _capsule(get, get("radius"), get("radius")),
    "Capsule_1": lambda get: _capsule(get, get("radiusBottom"), get("radiusTop")),
}


def read_shape(context, prim):
    return SHAPES[type_of(prim)](lambda name: context.get(prim, name))
