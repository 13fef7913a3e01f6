"""A light and its transform, as the keys of a shot's light that depend on where it is."""

import functools
import itertools
import math
from typing import Any

import numpy

from shot.light_inputs import Array

CYLINDER_SEGMENTS = 16
ELLIPSE_SEGMENTS = 32
ELLIPSOID_SEGMENTS = 16
ROUNDNESS = 1e-3  # Axes that differ by less than this share make a circle or a sphere.
LATER_ROUNDNESS = 1e-2  # For later keys, which have the rounding of an instancer's orientations.
SLIGHT_STRETCH = 0.08  # A sphere then gives the light of the ellipsoid to within 4% in every direction.
MOST_FINE_TRIANGLES = 100_000  # A tenth of what a shot may have.


def choose_placers(lights):
    """A placer for each pair of a light and its keys, and whether it only approximates a stretched shape.
    If those need too many triangles, the ones that are hardly stretched stay round. If the rest still do, they get
    coarse meshes, however many that takes. Each keeps its area."""
    chosen = [(PLACERS.get(light.kind, _surface), False) for light, _ in lights]
    stretches = {index: stretch for index, pair in enumerate(lights) if (stretch := _stretch_of(*pair)) > ROUNDNESS}
    for index in stretches:
        chosen[index] = ROUND[lights[index][0].kind], True
    for least, meshes in ((ROUNDNESS, FINE), (SLIGHT_STRETCH, FINE), (SLIGHT_STRETCH, COARSE)):
        needy = {index: meshes[lights[index][0].kind] for index in stretches if stretches[index] > least}
        if sum(triangles for _, triangles in needy.values()) <= MOST_FINE_TRIANGLES:
            break
    for index, (placer, _) in needy.items():
        chosen[index] = placer, meshes is COARSE
    return chosen


def is_lamp(light: Any, keys: Array) -> bool:
    """Whether it is a point or a spot all along those keys."""
    if light.kind != "SphereLight" or not light.sizes["radius"]:
        return bool(light.kind == "SphereLight")
    return bool(light.beam) and not light.keys["visible_to_camera"] and _stretch_of(light, keys) <= ROUNDNESS


def _stretch_of(light, keys):
    """It is zero unless the light is a sphere or a disk that could be a mesh."""
    if light.kind not in FINE or not light.sizes["radius"] > 0:
        return 0
    first = _unevenness(keys[0, : 2 if light.kind == "DiskLight" else 3, :3])
    # A ball or a disk can be stretched as it moves, but a spot cannot.
    later = (_unevenness(key[:3, :3]) for key in keys[1:] if light.kind == "SphereLight" and light.beam)
    return max([first, *(stretch for stretch in later if stretch > LATER_ROUNDNESS)])


def place(light, transform, placer, refuse):
    """It is None if the light is scaled to nothing."""
    axes, position = transform[:3, :3].copy(), transform[3, :3]
    if not axes[2].any() and light.kind not in ("SphereLight", "CylinderLight", "Mesh"):
        axes[2] = numpy.cross(axes[0], axes[1])  # Only its direction counts.
    is_shaped = {"DomeLight": not light.file or axes.any(axis=1).all(), "DistantLight": axes[2].any()}
    keys = placer(light, axes, position) if is_shaped.get(light.kind, axes.any()) else None
    # Any other that has no area gives no light in UsdLux either.
    if keys is None and light.luminance.any() and light.normalize and axes.any():
        refuse("a normalized light that has no area or no direction gives no light")
    return keys


def _unevenness(axes):
    products = numpy.array([[(a * b).sum() for b in axes] for a in axes])
    mean = products.trace() / len(axes)
    return abs(products - mean * numpy.identity(len(axes))).max() / mean if mean > 0 else 0


def _circle(count):
    turns = [2 * math.pi * step / count for step in range(count)]
    return [(round(math.cos(turn), 12), round(math.sin(turn), 12)) for turn in turns]


def _band(count, first=0):
    """The triangles between two rings of points."""
    pairs = [(first + step, first + (step + 1) % count) for step in range(count)]
    return [face for a, b in pairs for face in ((a, b, b + count), (a, b + count, a + count))]


def _area_of(corners):
    return sum(math.hypot(*numpy.cross(b - a, c - a)) for a, b, c in corners) / 2


def _mirrors(axes):
    return (numpy.cross(axes[0], axes[1]) * axes[2]).sum() < 0


def _mesh(light, axes, position, points, triangles):
    """`points` are in the light's own space."""
    points = position + sum(numpy.array(points)[:, axis, None] * axes[axis] for axis in range(3))
    triangles = numpy.array(triangles)[:, :: -1 if _mirrors(axes) else 1]
    area = _area_of(points[triangles])
    shape = {"type": "mesh", "positions": points, "triangles": triangles}
    if light.kind == "DiskLight":  # A beam that a shot gives it points as a round one's would.
        return _area_light(light, area, axes, None, **shape, axis=_facing(axes))
    if light.kind == "SphereLight" and light.beam and not light.keys["visible_to_camera"]:
        # It is a spot at the frames that leave it round, and takes a shot's keys as that does.
        return _area_light(light, area, axes, -axes[2], **shape, keeps_intensity=True, ies_up=axes[1])
    return _area_light(light, area, axes, -axes[2], **shape)


def _facing(axes: Array) -> Array:
    """Of a flat light."""
    normal = numpy.cross(axes[0], axes[1])
    return normal if _mirrors(axes) else -normal


def _area_light(light, area, axes, axis, /, **shape):
    """`axis` is that of its beam, or None for where the shape faces."""
    if area == 0:
        return None
    keys = {"radiance": light.luminance / area if light.normalize else light.luminance, "opaque": False, **shape}
    if light.beam and axis is not None:
        keys["axis"] = axis
    return keys | light.beam | ({"ies_up": axes[1]} if light.profile else {})


def _surface(light: Any, axes: Array, _: Array) -> dict[str, Any]:
    """A mesh light. It is normalized when it gets its triangles."""
    own = sum(light.own_axes[:, axis, None] * axes[axis] for axis in range(3))
    axis = -own[2] if own[2].any() else _facing(own)
    return _area_light(light, 1, own, axis, type="mesh", positions=[], triangles=[])


def _sphere(light, axes, position):
    """With a beam it is a spot, unless the camera must see it."""
    radius = light.sizes["radius"] * sum(math.hypot(*axis) for axis in axes) / 3
    seen = math.pi * radius**2
    if seen > 0 and (not light.beam or light.keys["visible_to_camera"]):
        return _area_light(light, 4 * seen, axes, -axes[2], type="sphere", center=position, radius=radius)
    lamp = {"position": position, "intensity": light.luminance * (1 / 4 if light.normalize else seen)}
    if not light.beam:
        return {"type": "point", **lamp}
    aim = {"direction": -axes[2], "up": axes[1], "radius": radius, "shows_ball": True}
    return {"type": "spot", **lamp, **aim, **_beam_of_spot(light)}


def _beam_of_spot(light: Any) -> dict[str, Any]:
    keys = dict(light.beam)
    outer, softness = keys.pop("cone_angle", 180), keys.pop("cone_softness", 0)
    if not light.is_from_blender:
        return keys | {"inner_angle": outer * (1 - softness), "outer_angle": outer, "fades_by_angle": softness > 0}
    # It exports its blend as the softness, and that is a share of the cone's solid angle.
    inner = 2 * math.degrees(math.asin(math.sqrt(1 - softness) * math.sin(math.radians(outer / 2))))
    return keys | {"inner_angle": min(round(inner, 9), outer), "outer_angle": outer}


def _ellipsoid(light, axes, position):
    """Before it is stretched, the mesh has the area of the sphere."""
    count = ELLIPSOID_SEGMENTS
    circle = _circle(count)
    points = numpy.array([(out * x, out * y, -down) for down, out in circle[: count // 2 + 1] for x, y in circle])
    triangles = [face for ring in range(count // 2) for face in _band(count, ring * count)]
    triangles = [face for face in triangles if _area_of([points[list(face)]]) > 0]
    radius = light.sizes["radius"] * math.sqrt(4 * math.pi / _area_of(points[numpy.array(triangles)]))
    return _mesh(light, axes, position, points * radius, triangles)


@functools.cache
def _icosahedron():
    """Its points and triangles. It has the area of a unit sphere, and shows about as much from every side."""
    golden = (1 + math.sqrt(5)) / 2
    corners = [(0, y, z) for y in (-1, 1) for z in (-golden, golden)]
    points = numpy.array([numpy.roll(corner, turn) for turn in range(3) for corner in corners])
    triangles = [
        face
        for face in itertools.permutations(range(len(points)), 3)
        if face[0] == min(face)
        and all(math.dist(points[a], points[b]) < 2.1 for a, b in itertools.combinations(face, 2))
        and not _mirrors(points[list(face)])
    ]
    return points * math.sqrt(4 * math.pi / _area_of(points[numpy.array(triangles)])), numpy.array(triangles)


def _coarse_ellipsoid(light, axes, position):
    points, triangles = _icosahedron()
    return _mesh(light, axes, position, points * light.sizes["radius"], triangles)


def _sphere_of_equal_area(light, axes, position):
    points, triangles = _icosahedron()
    a, b, c = sum(points[:, axis, None] * axes[axis] for axis in range(3))[triangles.T]
    area = sum(math.hypot(*normal) for normal in numpy.cross(b - a, c - a)) / 2
    return _sphere(light, math.sqrt(area / (4 * math.pi)) * numpy.identity(3), position)


def _disk(light, axes, position):
    normal = numpy.cross(axes[0], axes[1])
    radius = light.sizes["radius"] * math.sqrt(math.hypot(*normal))
    area = math.pi * radius**2
    return _area_light(light, area, axes, None, type="disk", center=position, normal=_facing(axes), radius=radius)


def _ellipse(light, axes, position):
    """A polygon of the same area."""
    count = ELLIPSE_SEGMENTS
    circle = _circle(count)
    radius = light.sizes["radius"] * math.sqrt(2 * math.pi / count / circle[1][1])
    points = [(radius * x, radius * y, 0) for x, y in circle] + [(0, 0, 0)]
    return _mesh(light, axes, position, points, [(count, (step + 1) % count, step) for step in range(count)])


def _coarse_ellipse(light, axes, position):
    """A parallelogram of the same area."""
    half = light.sizes["radius"] * math.sqrt(math.pi) / 2
    points = [(-half, -half, 0), (-half, half, 0), (half, half, 0), (half, -half, 0)]
    return _mesh(light, axes, position, points, [(0, 1, 2), (0, 2, 3)])


def _rectangle(light, axes, position):
    across, up = axes[0] * light.sizes["width"], axes[1] * light.sizes["height"]
    normal = numpy.cross(across, up)
    is_turned = bool((normal * axes[2]).sum() > 0)
    shape = {"center": position, "edge_u": -across if is_turned else across, "edge_v": up}
    if light.file:  # Its first texel is at +x and +y.
        shape |= {"image": light.file["name"], "mirrored": not is_turned}
    return _area_light(light, math.hypot(*normal), axes, None, type="rectangle", **shape)


def _cylinder(light, axes, position):
    """It lies along x, and its ends are open."""
    radius, length = light.sizes["radius"], light.sizes["length"]
    ring = _circle(CYLINDER_SEGMENTS)
    points = [(length * side, radius * y, radius * z) for side in (-0.5, 0.5) for y, z in ring]
    return _mesh(light, axes, position, points, _band(CYLINDER_SEGMENTS))


def _distant(light, axes, _):
    """With `normalize`, or with no size, its intensity is the illuminance on both sides of a card that faces it."""
    angle = min(max(light.sizes["angle"], 0), 360)
    front = round(math.sin(math.radians(min(angle, 180) / 2)), 14) ** 2
    back = round(math.cos(math.radians(angle / 2)), 14) ** 2 if angle > 180 else 0
    size = 1 / (1 + back) if light.normalize or angle == 0 else math.pi * front
    return {"type": "distant", "direction": -axes[2], "irradiance": light.luminance * size, "angle": angle}


def _dome(light, axes, _):
    keys = {"type": "environment", "radiance": light.luminance}
    if light.file:
        turn = light.sky_turn @ (axes / [[math.hypot(*axis)] for axis in axes])
        keys |= {"image": light.file["name"], "matrix": turn.T}
    return keys


PLACERS = {
    "SphereLight": _sphere,
    "DiskLight": _disk,
    "RectLight": _rectangle,
    "CylinderLight": _cylinder,
    "DistantLight": _distant,
    "DomeLight": _dome,
}
# For stretched lights. A mesh comes with its number of triangles.
FINE = {
    "SphereLight": (_ellipsoid, ELLIPSOID_SEGMENTS * (ELLIPSOID_SEGMENTS - 2)),
    "DiskLight": (_ellipse, ELLIPSE_SEGMENTS),
}
COARSE = {"SphereLight": (_coarse_ellipsoid, 20), "DiskLight": (_coarse_ellipse, 2)}
ROUND = {"SphereLight": _sphere_of_equal_area, "DiskLight": _disk}
