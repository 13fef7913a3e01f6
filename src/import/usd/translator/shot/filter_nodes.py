"""The light filters of RenderMan and Arnold that Ferry knows. journal/light-filters.md has the sources."""

import dataclasses
import re
from collections.abc import Callable
from typing import Any

import numpy
from pxr import Usd, UsdShade

from composition.traversal import compose
from context import Context
from shading.images import File, light_image
from shading.network import is_output, source_of
from shot.light_inputs import Array

PREFIX = re.compile(r"inputs:(ri:lightFilter:)?")
# The attributes that a filter may have beside its inputs.
OF_ANY_PRIM = re.compile(r"xformOp.*|visibility|purpose|extent|.*shaderId|(info|outputs|ui|houdini|primvars|collection):.*")
# For each axis: its size, its scale and its two sides.
AXES = (("width", "scaleWidth", "left", "right"), ("height", "scaleHeight", "bottom", "top"), ("depth", "scaleDepth", "back", "front"))
ROD_FALLOFF = {"falloff_Knots": [0, 0, 0.3, 0.7, 1, 1], "falloff_Floats": [0, 0, 0.2, 0.8, 1, 1], "falloff_Interpolation": "bspline"}
NO_EFFECT_BEFORE, NO_LIGHT_BEFORE = 0, 2
HARD_EDGE = 1e-4
RANGE = "range"
# What leaves one of Arnold's images as it is.
PLAIN_IMAGE: dict[str, Any] = {"sscale": 1, "tscale": 1, "multiply": (1, 1, 1), "offset": (0, 0, 0), "uvcoords": (0, 0), "uvset": ""}
PLAIN_IMAGE |= dict.fromkeys(("sflip", "tflip", "swap_st", "soffset", "toffset", "single_channel", "start_channel", "mipmap_bias"), 0)


@dataclasses.dataclass
class Blocker:
    keys: dict[str, Any]  # Those of the shot that do not depend on where it is.
    transform: Array
    # How many of the prototypes around its light, from the innermost out, it is not in. It goes with the copies of
    # all the others. With None it is in none, and stands in the world.
    outside: int | None = None


@dataclasses.dataclass
class Doors:
    """The shares of the cone's width that the left, right, top and bottom doors cover, and then fade over."""

    solid: list[float]
    soft: list[float]


@dataclasses.dataclass
class Slide:
    """What a gobo multiplies its light by."""

    file: File | None
    factor: Array


class NodeInputs:
    """A filter's inputs. It notes which have been read, so that any other is refused by its name."""

    def __init__(self, context: Context, node: Usd.Prim, name: str) -> None:
        self._context, self._node, self._name = context, node, name
        attributes = (one for one in node.GetAuthoredAttributes() if not OF_ANY_PRIM.fullmatch(one.GetName()))
        given = [one for one in attributes if one.HasAuthoredValue() or one.HasAuthoredConnections()]
        self._inputs = {PREFIX.sub("", one.GetName()): one for one in given if PREFIX.match(one.GetName())}
        # RenderMan's filters once had no prefix, and other defaults. Exporters leave notes of their own on Arnold's.
        names = {PREFIX.sub("", one.GetName()) for one in given}
        self._unread = self._inputs.keys() - {"name"} if name.startswith("arnold:") else names

    def __call__(self, name: str, default: Any) -> Any:
        if name not in self._inputs or self._inputs[name].HasAuthoredConnections():
            return default
        value = self._context.value(self._inputs[name], default)
        if isinstance(value, str) != isinstance(default, str) or numpy.shape(value) != numpy.shape(default):
            return default
        self._unread.discard(name)
        return value

    def node_before(self, name: str, identifier: str) -> "NodeInputs | None":
        """The node whose whole colour an input has, if it is of that kind."""
        source = name in self._inputs and source_of(self._context, UsdShade.Input(self._inputs[name]))
        if not source or not is_output(source) or len(source.GetBaseName()) == 1 or self._context.get(source.GetPrim(), "info:id") != identifier:
            return None
        self._unread.discard(name)
        return NodeInputs(self._context, source.GetPrim(), identifier)

    def image(self, name: str, space: str) -> File | None:
        self._unread.discard(name)
        attribute = name in self._inputs and source_of(self._context, UsdShade.Input(self._inputs[name]))
        if not attribute or is_output(attribute):
            self.refuse(name)
            return None
        return light_image(self._context, attribute, numpy.ones(3), space)[0]

    def require(self, **usual: Any) -> None:
        """Ferry can give only these values."""
        for name, default in usual.items():
            value = self(name, default)
            if value != default if isinstance(value, str) else not numpy.allclose(value, default):
                self.refuse(name)

    def skip(self, *names: str) -> None:
        """They change nothing."""
        self._unread.difference_update(names)

    def refuse(self, what: str) -> None:
        self._context.unsupported(self._node, "light-filters", f"the {what} of a light's {self._name} is ignored")

    def refuse_the_rest(self) -> None:
        for name in sorted(self._unread):
            self.refuse(name)
        excluded = self._node.GetRelationship("collection:filterLink:excludes")
        expression = self._context.get(self._node, "collection:filterLink:membershipExpression")
        if expression or (excluded and excluded.GetTargets()) or not self._context.get(self._node, "collection:filterLink:includeRoot", True):
            self.refuse("filterLink")


def _rounded_box(get: NodeInputs, axes: int, size: float, size_per_unit: float, radius: float, edge: float) -> Blocker:
    """What RenderMan's rod and barn share, from their defaults. Their scales stretch the radius, and not the edge."""
    radius, edge = max(get("radius", radius), 0), max(get("edge", edge), 0)
    sides, scales, transform = numpy.zeros(3), numpy.ones(3), numpy.identity(4)
    for axis, (side, scale, below, above) in enumerate(AXES[:axes]):
        scales[axis] = abs(get(scale, 1))
        sides[axis] = max(get(side, size) * size_per_unit + get(below, 0) + get(above, 0), 0)
        transform[3, axis] = (get(above, 0) - get(below, 0)) / 2 * scales[axis]
        get.require(**{f"{below}Edge": 1, f"{above}Edge": 1})
    if radius > 0 and numpy.ptp(scales[:axes]) > 0:
        transform[:3, :3] = numpy.diag(scales)
        if edge > 0:
            get.refuse("even edge about the uneven scale")
    else:
        sides, radius = sides * scales, radius * float(scales[0])
    get.require(combineMode="mult", diffuse=1, specular=1, saturation=1, colorRamp_Colors=numpy.ones((4, 3)))
    get.skip("colorRamp", "colorRamp_Knots", "colorRamp_Interpolation")
    effect = {"density": min(max(get("density", 1), 0), 1), "tint": min(max(get("intensity", 0), 0), 1e6)}
    return Blocker({"size": sides, "radius": radius, "edge": edge, "inverted": bool(get("invert", False))} | effect, transform)


def _rod(get: NodeInputs) -> Blocker:
    get.require(**ROD_FALLOFF)
    get.skip("falloff")
    return _rounded_box(get, axes=3, size=0, size_per_unit=2, radius=1, edge=0.25)


def _barn(get: NodeInputs) -> Blocker:
    get.require(barnMode=0, densityNearVal=1, densityFarVal=1)
    get.skip("apex", "directional", "shearX", "shearY", "useLightDirection", "densityNear", "densityFar", "densityPow")
    barn = _rounded_box(get, axes=2, size=1, size_per_unit=1, radius=0.5, edge=0)
    if get("preBarn", NO_LIGHT_BEFORE) == NO_EFFECT_BEFORE:
        barn.keys |= {"shape": "card" if barn.keys["inverted"] else "window", "inverted": False}
    else:
        get.require(preBarn=NO_LIGHT_BEFORE)
        barn.keys |= {"shape": "card", "inverted": not barn.keys["inverted"]}
    return barn


def _multiplier(get: NodeInputs) -> Array:
    get.require(combineMode="mult", diffuse=1, specular=1, saturation=1, invert=False)
    factor = numpy.maximum(numpy.array(get("tint", (1, 1, 1)), float) * get("intensity", 1) * 2 ** get("exposure", 0), 0)
    return numpy.asarray(1 + (factor - 1) * min(max(get("density", 1), 0), 1))


def _arnolds_blocker(get: NodeInputs) -> Blocker:
    get.require(roundness=0, ramp=0, shader=(0, 0, 0))
    get.skip("axis")
    keys: dict[str, Any] = {"density": min(max(get("density", 0), 0), 1)}
    transform = numpy.array(get("geometry_matrix", numpy.identity(4)), float)
    if get("geometry_type", "box") == "sphere":
        get.require(width_edge=0, height_edge=0)
        return Blocker(keys | {"size": [0, 0, 0], "radius": 0.5}, transform)
    get.require(geometry_type="box")
    wide, high = get("width_edge", 0), get("height_edge", 0)
    if max(wide, high) <= 0:
        return Blocker(keys, transform)
    # Each axis is measured in the width of its own edge.
    edges = numpy.maximum([wide, high, wide], HARD_EDGE)
    return Blocker(keys | {"size": 1 / edges, "edge": 1}, compose(numpy.diag([*edges, 1]), transform))


def _arnolds_doors(get: NodeInputs) -> Doors:
    """Each has two corners, measured from the top left. It fades from there outward."""
    doors = Doors([], [])
    for side, wide_open in (("left", 0), ("right", 1), ("top", 0), ("bottom", 1)):
        one, other = ("top", "bottom") if side in ("left", "right") else ("left", "right")
        place, edge = get(f"barndoor_{side}_{one}", wide_open), get(f"barndoor_{side}_edge", 0)
        if abs(get(f"barndoor_{side}_{other}", wide_open) - place) > HARD_EDGE:
            get.refuse("slant")
        doors.solid.append((1 - place if wide_open else place) - edge)
        doors.soft.append(edge)
    return doors


def _arnolds_decay(get: NodeInputs) -> list[Blocker]:
    """Maya gives every light one, which does nothing until one of its ranges is turned on."""
    ranges = []
    for side in ("near", "far"):
        if not get(f"use_{side}_atten", False):
            get.skip(f"{side}_start", f"{side}_end")
            continue
        start, end = get(f"{side}_start", 0), get(f"{side}_end", 0)
        if 0 <= start <= end:
            ranges.append(Blocker({"shape": RANGE, "radius": start, "edge": end - start, "inverted": side == "far"}, numpy.identity(4)))
        else:
            get.refuse(f"{side}_start that is below zero or beyond the {side}_end")
    return ranges


def _arnolds_gobo(get: NodeInputs) -> Slide:
    get.require(filter_mode="blend", offset=(0, 0), rotate=0, sscale=1, tscale=1)
    get.skip("swrap", "twrap")  # The cone ends where the image does.
    left = 1 - min(max(get("density", 0), 0), 1)
    if not (image := get.node_before("slidemap", "arnold:image")):
        return Slide(None, left * numpy.maximum(get("slidemap", (1, 1, 1)), 0))
    image.require(**PLAIN_IMAGE)
    image.skip("swrap", "twrap", "filter", "autotx", "color_family", "ignore_missing_textures", "missing_texture_color")
    file = image.image("filename", image("color_space", "auto") or "auto")
    image.refuse_the_rest()
    return Slide(file, numpy.full(3, left))


READERS: dict[str, Callable[[NodeInputs], Blocker | list[Blocker] | Doors | Slide | Array]] = {
    "PxrRodLightFilter": _rod,
    "PxrBarnLightFilter": _barn,
    "PxrIntMultLightFilter": _multiplier,
    "arnold:light_blocker": _arnolds_blocker,
    "arnold:barndoor": _arnolds_doors,
    "arnold:light_decay": _arnolds_decay,
    "arnold:gobo": _arnolds_gobo,
}
