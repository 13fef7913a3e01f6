"""How a light moves while the shutter is open."""

from typing import Any

import numpy
from pxr import Gf, Usd

from composition.traversal import Scope, compose, inverse_of
from context import Context
from geometry.movers import Batch, change_of_form
from shot.light_inputs import LightInputs
from shutter import SPANS, Array, resampled

# The size that stretches each of a light's axes.
SIZES = {
    "SphereLight": ("radius", "radius", "radius"),
    "DiskLight": ("radius", "radius", "radius"),
    "RectLight": ("width", "height", ""),
    "CylinderLight": ("length", "radius", "radius"),
}
MOST_STRETCH = 30


def own_stretch(context: Context, prim: Usd.Prim, scope: Scope, light: Any) -> Batch:
    """Its changes of size, as a transform. A normalized light keeps its size, and so its power."""
    names = SIZES.get(light.kind)

    def stretch_at(at: Context) -> Array:
        get = LightInputs(at, prim, scope.visibility)
        ratios = [get(name) / light.sizes[name] if light.sizes.get(name) else 1.0 for name in names or ()]
        return numpy.diag([*ratios, 1.0])[None]

    motion = change_of_form(context, prim, scope, stretch_at) if names and not light.normalize else None
    return Batch(numpy.identity(4)[None], motion)


def steadied(light: Any, keys: Array) -> Array:
    """The keys of its transform that a shot can have. One that shrinks to nothing or turns inside out only travels."""
    if len(keys) == 1:
        return keys
    keys = resampled(keys, min(len(keys) - 1, SPANS[-1]))
    if light.kind in ("DistantLight", "DomeLight"):
        keys[:, 3, :3] = 0
    volumes = numpy.array([Gf.Matrix4d(key).GetDeterminant3() for key in keys])
    lengths = abs(keys[:, :3, :3]).max(axis=2)
    if not (volumes * volumes[0] > 0).all() or (lengths.max(axis=0) > MOST_STRETCH * lengths.min(axis=0)).any():
        keys[:, :3] = keys[len(keys) // 2, :3]
    return keys


def motion_keys(placed: dict[str, Any], keys: Array) -> dict[str, Any]:
    """For the shot's light that has been placed by the first key."""
    if (keys == keys[0]).all() or (placed["type"] == "environment" and "image" not in placed):
        return {}
    place = numpy.identity(4)
    if len(positions := placed.get("positions", ())):
        place[3, :3] = numpy.mean(positions, axis=0)
    else:
        place[3, :3] = placed.get("position", placed.get("center", 0))
    changes = compose(compose(place, inverse_of(keys[0])), keys[1:])
    if not numpy.isfinite(changes).all():
        raise ValueError("its motion is not finite")
    turns = (keys[:, :3] != keys[0, :3]).any()
    return {
        "motion": [
            {"position": (change - place)[3, :3].tolist()} | ({"matrix": change[:3, :3].T.tolist()} if turns else {})
            for change in changes
        ]
    }
