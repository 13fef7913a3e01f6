"""How a light moves and changes its size while the shutter is open."""

import itertools
import math
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy
from pxr import Usd

from composition.samples import value_near
from composition.traversal import Scope, compose, inverse_of
from context import Context
from geometry.movers import HALF_ROUNDING, Batch, change_by, shutter_of
from shot.light_inputs import LightInputs
from shot.light_shapes import is_lamp
from shutter import SPANS, Array, resampled

# The size that stretches each of a light's axes.
SIZES = {
    "SphereLight": ("radius", "radius", "radius"),
    "DiskLight": ("radius", "radius", ""),
    "RectLight": ("width", "height", ""),
    "CylinderLight": ("length", "radius", "radius"),
}
FAR, FLAT = ("DistantLight", "DomeLight"), ("DiskLight", "RectLight")
# How thin a light may become, as a share of what it is at its largest. The first is taken that a shot allows.
LEAST_SHARES = (2.0**-9, 2.0**-7, 2.0**-5)
SPECK = 1e-9  # A normalized sphere of no radius is a point that shines.


class Course(NamedTuple):
    keys: Array  # Of its transform. If they differ, each has an inverse, and none mirrors another.
    dark: list[list[float]]  # The parts of the shutter in which it has no size.


def own_stretch(context: Context, prim: Usd.Prim, scope: Scope, light: Any) -> Batch:
    """Its changes of size, as a transform. The light is given a size in the place of each that grows from zero."""
    names = SIZES.get(light.kind, ())
    get = LightInputs(context, prim, scope.visibility) if names and context.stage.is_animated else None
    attributes = {name: get.attribute(name) for name in names if name and get}
    is_ball = light.kind == "SphereLight"

    def size_at(name: str, time: float) -> float:
        size = value_near(attributes[name], context.time.GetValue(), time)
        return float(light.sizes[name] if size is None else abs(size) if name == "radius" else size)

    def stretch_at(time: float) -> Array:
        least = SPECK if is_ball and light.normalize else 0.0
        ratios = [size_at(name, time) / light.sizes[name] or least if light.sizes.get(name) else 1.0 for name in names]
        return numpy.diag([*ratios, 1.0])[None]

    motion = change_by(context, scope, attributes.values(), stretch_at)
    if not motion or (is_ball and light.sizes["radius"] == 0 and context.get(prim, "treatAsPoint")):
        return Batch(numpy.identity(4)[None])
    if context.shutter().drifts and not all(light.sizes[name] for name in attributes):
        return Batch(numpy.identity(4)[None])
    for name in attributes:
        times = shutter_of(context, scope).times(SPANS[-1])
        light.sizes[name] = light.sizes[name] or max(abs(size_at(name, time)) for time in times)
    return Batch(stretch_at(context.time.GetValue()), motion)


def steadied(light: Any, keys: Array, refuse: Callable[[str], None]) -> Course:
    """Keys that a shot can have, and that give the same light as those."""
    if len(keys) == 1:
        return Course(keys, [])
    keys = resampled(keys, min(len(keys) - 1, SPANS[-1]))
    if light.kind in FAR:
        keys[:, 3, :3] = 0
    volumes = _volumes(keys)
    if (keys == keys[0]).all() or (not _resizes(keys) and (volumes * volumes[0] > 0).all()):
        return Course(keys, [])
    if _are_regular(plain := _as_they_matter(light, keys)):
        return Course(plain, [])
    # It comes to nothing, or turns inside out. What that spoils is kept to one short span.
    keys = _as_they_matter(light, resampled(keys, SPANS[-1] - SPANS[-1] % (len(keys) - 1)))
    volumes = _volumes(keys)
    largest = int(abs(volumes).argmax())
    if not abs(volumes[largest]) > 0:
        return Course(keys[:1], [])
    mirrored = volumes * volumes[largest] < 0
    keys[mirrored, 0] *= -1
    if mirrored.any() and (light.kind == "Mesh" or light.file or light.profile or light.filters.doors):
        refuse("a light that turns inside out while the shutter is open is not mirrored")
    for least in LEAST_SHARES:
        if _are_regular(thick := _thickened(keys, largest, least)):
            return Course(thick, _runs_of(~_have_size(light, keys)))
    refuse("a light whose shape changes so much while the shutter is open keeps its largest")
    keys[:, :3] = keys[largest, :3]
    return Course(keys, [])


def _lengths(vectors: Array) -> Array:
    return numpy.sqrt((vectors * vectors).sum(axis=-1, keepdims=True))


def _unit(vectors: Array) -> Array:
    return vectors / numpy.where((lengths := _lengths(vectors)) > 0, lengths, 1)


def _faces(keys: Array) -> Array:
    """For each axis, the cross product of the other two."""
    return numpy.cross(keys[:, (1, 2, 0), :3], keys[:, (2, 0, 1), :3])


def _volumes(keys: Array) -> Array:
    return (_faces(keys)[:, 0] * keys[:, 0, :3]).sum(axis=1)


def _resizes(keys: Array) -> bool:
    products = (keys[:, :3, None, :3] * keys[:, None, :3, :3]).sum(axis=3)
    return bool(abs(products - products[0]).max() > HALF_ROUNDING * abs(products).max())


def _as_they_matter(light: Any, keys: Array) -> Array:
    """Without the lengths and slants of their axes that such a light ignores."""
    keys = keys.copy()
    axes, faces = keys[:, :3, :3], _unit(_faces(keys))
    lengths = _lengths(axes)
    if light.kind in FLAT:
        side = numpy.where(_volumes(keys) < 0, -1, 1)[:, None]
        axes[:, 2] = faces[:, 2] * side * lengths[:, :2].max(axis=1)
    elif light.kind == "DistantLight" or is_lamp(light, keys):
        size = 1 if light.kind in FAR or not light.sizes["radius"] else lengths.mean(axis=1)[:, None]
        axes[:] = [_upright(*one) for one in axes]
        axes *= size
    else:
        for axis in numpy.flatnonzero(~lengths.any(axis=(0, 2))):
            axes[:, axis] = faces[:, axis] * lengths.max(axis=1) * SPECK
        if light.kind in FAR:
            axes[:] = _unit(axes)
    return keys


def _upright(x: Array, y: Array, z: Array) -> Array:
    """Unit axes at right angles, with the same z, and y as near as may be."""
    z = _unit(z if z.any() else numpy.cross(x, y))
    acrosses = (_unit(numpy.cross(up, z)) for up in (y, (0, 1, 0), (1, 0, 0)))
    across = next(filter(numpy.any, acrosses), z)
    return numpy.array([-across if (across * x).sum() < 0 else across, numpy.cross(z, across), z])


def _are_regular(keys: Array) -> bool:
    """With a margin, as LightKey::is_regular in ../../../../shading/shot/light_settings.h."""
    if not abs(_volumes(keys)[0]) > 1e-12 * math.prod(_lengths(keys[0, :3, :3]).ravel()):
        return False
    changes = compose(inverse_of(keys[0]), keys)
    longest = numpy.maximum(_lengths(changes[:, :3, :3]).max(axis=(1, 2)), 1e-3)
    is_solid = _thicknesses(keys, int(abs(_volumes(keys)).argmax())) > LEAST_SHARES[0] / 2
    return bool((is_solid & (longest < 900) & (_volumes(changes) > 1.1e-6 * longest**3)).all())


def _thicknesses(keys: Array, largest: int) -> Array:
    """About the least share that each keeps of any length of that key's."""
    changes = compose(keys, inverse_of(keys[largest]))
    areas = _lengths(_faces(changes).reshape(-1, 9)).ravel()
    return abs(_volumes(changes)) / numpy.where(areas > 0, areas, 1)


def _thickened(keys: Array, largest: int, least: float) -> Array:
    """Each that is too thin goes just far enough toward the nearest that is not."""
    thicknesses, thick = _thicknesses(keys, largest), keys.copy()
    solid = numpy.flatnonzero(thicknesses >= least)
    for key in numpy.flatnonzero(thicknesses < least) if solid.size else ():
        near = solid[abs(solid - key).argmin()]
        share = (least - thicknesses[key]) / (thicknesses[near] - thicknesses[key])
        thick[key, :3] += (keys[near, :3] - keys[key, :3]) * share
    return thick


def _have_size(light: Any, keys: Array) -> Array:
    first = 2 if light.kind in FLAT else 1 if light.kind == "CylinderLight" else 0  # Of the axes that it faces along.
    return _faces(keys)[:, first:].any(axis=(1, 2))


def _runs_of(marks: Array) -> list[list[float]]:
    """The first and last times of each run of keys that are marked."""
    runs = (list(run) for is_marked, run in itertools.groupby(range(len(marks)), marks.__getitem__) if is_marked)
    return [[run[0] / (len(marks) - 1), run[-1] / (len(marks) - 1)] for run in runs]


def motion_keys(light: Any, placed: dict[str, Any], course: Course) -> dict[str, Any]:
    """For the shot's light that has been placed by the first key."""
    keys = course.keys
    found: dict[str, Any] = {"dark": course.dark} if course.dark else {}
    if (keys == keys[0]).all() or (placed["type"] == "environment" and "image" not in placed):
        return {} if placed["type"] == "environment" else found
    place = numpy.identity(4)
    if len(positions := placed.get("positions", ())):
        place[3, :3] = numpy.mean(positions, axis=0)
    else:
        place[3, :3] = placed.get("position", placed.get("center", 0))
    changes = compose(compose(place, inverse_of(keys[0])), keys[1:])
    if not numpy.isfinite(changes).all():
        raise ValueError("its motion is not finite")
    turns = (keys[:, :3] != keys[0, :3]).any()
    found["motion"] = [
        {"position": (change - place)[3, :3].tolist()} | ({"matrix": change[:3, :3].T.tolist()} if turns else {})
        for change in changes
    ]
    if "radiance" in placed and light.normalize and light.kind not in FAR and _resizes(keys):
        found["keeps_power"] = True
    if placed["type"] == "spot" and not light.normalize and _resizes(keys):
        found["keeps_radiance"] = True
    return found
