"""USD's simple shapes, as the fields of mesh records."""

import math

import numpy

from composition.prim_types import type_of
from geometry.meshes import Faces
from geometry.primvars import UV_FIELDS

SEGMENTS = 64  # To a turn.
AXES = {"X": [2, 0, 1], "Y": [1, 2, 0], "Z": [0, 1, 2]}  # Each takes z to that axis, and does not mirror.
# A plane's width and length lie along these, and it faces the third.
PLANE_AXES = {"X": [(0, 0, 1), (0, 1, 0)], "Y": [(1, 0, 0), (0, 0, 1)], "Z": [(1, 0, 0), (0, 1, 0)]}
SQUARE = numpy.array([(0, 0), (1, 0), (1, 1), (0, 1)], numpy.float32)
FLAT_SHAPES = ("Plane", "Cube")
# Hydra's order of a plane's and a cube's points and faces, by which a stage gives them their uv.
PLANE_CORNERS = {"X": [2, 1, 0, 3], "Y": [3, 2, 1, 0], "Z": [2, 3, 0, 1]}  # Of SQUARE.
CUBE_POINTS = [(1, 1, 1), (-1, 1, 1), (-1, -1, 1), (1, -1, 1), (-1, -1, -1), (-1, 1, -1), (1, 1, -1), (1, -1, -1)]
CUBE_FACES = [(0, 1, 2, 3), (4, 5, 6, 7), (0, 6, 5, 1), (4, 7, 3, 2), (0, 3, 7, 6), (4, 2, 1, 5)]


def _quads(points, corners, **more):
    corners = numpy.asarray(corners, numpy.uint32).ravel()
    return {
        "points": numpy.asarray(points, numpy.float32),
        "face_sizes": numpy.full(len(corners) // 4, 4, numpy.uint32),
        "face_points": corners,
        "scheme": "none",
        **more,
    }


def _arc(radius, height, first, last, segments=SEGMENTS):
    """Part of a circle's profile, between two latitudes in quarter turns."""
    steps = round((last - first) * segments / 4)
    angles = [(first + (last - first) * step / steps) * math.pi / 2 for step in range(steps + 1)]
    normals = [(round(math.cos(angle), 12), round(math.sin(angle), 12)) for angle in angles]
    return [(radius * out, height + radius * up, out, up) for out, up in normals]


def _revolved(profile, axis, segments=SEGMENTS):
    """The profile runs upward. Each of its rows has a radius, a height, and a normal's parts along those."""
    radius, height, out, up = numpy.array(profile, float).T[..., None]
    turns = [2 * math.pi * (step % segments) / segments for step in range(segments + 1)]
    cos, sin = (
        numpy.array([round(function(turn), 12) for turn in turns]) for function in (math.cos, math.sin)
    )

    def around(sideways, along):
        vectors = numpy.stack(numpy.broadcast_arrays(sideways * cos, sideways * sin, along), -1)
        return vectors.reshape(-1, 3)[:, AXES[axis]].astype(numpy.float32)

    grid = numpy.arange(len(profile) * len(turns)).reshape(len(profile), -1)
    corners = numpy.stack([grid[:-1, :-1], grid[:-1, 1:], grid[1:, 1:], grid[1:, :-1]], -1)
    v, u = numpy.divmod(grid.ravel(), len(turns))
    uvs = numpy.stack([u / segments, v / (len(profile) - 1)], -1).astype(numpy.float32)
    return _quads(around(radius, height), corners, normals={"values": around(out, up)}, uvs={"values": uvs})


def sphere(radius, segments=SEGMENTS):
    return _revolved(_arc(radius, 0, -1, 1, segments), "Z", segments)


def _frustum(get, bottom, top):
    half = get("height") / 2
    side = (2 * half, bottom - top)
    rows = [(0, -half, 0, -1), (bottom, -half, 0, -1), (bottom, -half, *side), (top, half, *side)]
    return _revolved(rows + [(top, half, 0, 1), (0, half, 0, 1)], get("axis"))


def _capsule(get, bottom, top):
    half = get("height") / 2
    return _revolved(_arc(bottom, -half, -1, 0) + _arc(top, half, 0, 1), get("axis"))


def _cube(get):
    uvs = {"values": SQUARE, "indices": numpy.uint32([2, 3, 0, 1, 0, 1, 2, 3] * 3)}
    return _quads(numpy.array(CUBE_POINTS) * get("size") / 2, CUBE_FACES, uvs=uvs)


def _plane(get):
    width, length = numpy.array(PLANE_AXES[get("axis")]) * [[get("width")], [get("length")]]
    uvs = SQUARE[PLANE_CORNERS[get("axis")]]
    return _quads([width * (u - 0.5) + length * (v - 0.5) for u, v in uvs], range(4), uvs={"values": uvs})


# By the prim's type. Each takes a function that gives the value of an attribute.
SHAPES = {
    "Cube": _cube,
    "Plane": _plane,
    "Cone": lambda get: _frustum(get, get("radius"), 0),
    "Cylinder": lambda get: _frustum(get, get("radius"), get("radius")),
    "Cylinder_1": lambda get: _frustum(get, get("radiusBottom"), get("radiusTop")),
    "Capsule": lambda get: _capsule(get, get("radius"), get("radius")),
    "Capsule_1": lambda get: _capsule(get, get("radiusBottom"), get("radiusTop")),
}


def read_shape(context, primvars, prim, scope, look):
    """The shape's own uv stand for any set that its prim lacks."""
    fields = SHAPES[type_of(prim)](lambda name: context.get(prim, name))
    faces = Faces(context, prim, len(fields["points"]), fields["face_sizes"], fields["face_points"])

    def fitted(slot):
        own = primvars.of_slot(prim, slot, scope, has_default_uvs=True)
        if own and not own.is_constant and type_of(prim) not in FLAT_SHAPES:
            text = "a round shape has no set points, so texture coordinates that vary are ignored"
            return context.unsupported(prim, "primvars", text)
        return faces.fit(own, 2)

    direct, tabled = ([fitted(slot) or (fields["uvs"] if isinstance(slot, str) else {}) for slot in slots] for slots in (look.slots.direct, look.slots.tabled))
    fields |= {field: own for field, own in zip(UV_FIELDS, direct) if own}
    fields["primvars"] = tabled
    return fields
