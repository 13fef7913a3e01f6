"""A surface that is a light itself. It is baked as a glow, unless it has controls that only a shot's light has.
It is then geometry with a light of the shot lying on it, which gets its triangles in ../../light_shapes.h."""

import contextlib
import dataclasses
import math
from typing import Any

import numpy
from pxr import Usd

from composition.prim_types import is_arnolds_light, type_of
from composition.traversal import Scope
from context import Context
from geometry.meshes import subsets_of
from geometry.movers import change_of_form, shutter_of
from geometry.points import points_of
from shading import values
from shading.color_spaces import is_beyond_rec709, product_in_ap1, tinted_light
from shot.light_inputs import Array, LightInputs
from shot.lights import Light, read_any_light
from stream import StageError, blaming

Surface = dict[str, Any]
# The keys of a light that a glow can stand for.
OF_A_GLOW = {"visible_to_camera": True, "visible_in_reflections": True, "casts_shadows": True}
STEADY = 0.01  # The share by which the area of a normalized glow may change.
IGNORED = "a mesh light with subsets, cut-outs or a glow that varies is baked as a glow with none of its controls"


def as_light(context: Context, gprim: Usd.Prim, scope: Scope, surface: Surface) -> tuple[Surface, Light | None]:
    """From its material's surface: the one to bake, and the light that lies on that, if any."""
    context.findings.has_lighting = True
    get = LightInputs(context, gprim, scope.visibility)
    mode = _mode_of(context, gprim)
    light = read_any_light(get, scope, "Mesh", is_seen_by_default=mode != "independent")
    if mode == "noMaterialResponse":
        shape: Surface = {name: surface[name] for name in ("alpha", "displacement") if name in surface}
        surface = {"base_color": values.ZERO, "specular_weight": values.ZERO, **shape}
    own = surface.get("emission", values.ZERO)
    is_tinted = mode == "materialGlowTintsLight" and not values.is_constant(own, 0)
    unlit = surface if mode == "independent" else surface | {"emission": values.ZERO}
    if not light.luminance.any():
        return unlit, None

    area = _area_of(context, gprim, scope) if light.normalize else 1
    is_area_exact = not light.normalize or (_has_exact_area(context, gprim, scope, surface) and _keeps_area(context, gprim, scope, area))
    if not (_is_plain(light, mode) and is_area_exact):
        if subsets_of(context, gprim):  # All of their materials must lead to the same light.
            varies = mode != "independent"
        else:
            varies = (is_tinted and values.is_node(own)) or values.is_node(surface.get("alpha"))
        if not varies:
            luminance = tinted_light(values.lanes(light.luminance), own)[:3] if is_tinted else light.luminance
            keys = light.keys | _keys_from(context, gprim, {} if mode == "independent" else surface)
            return unlit, dataclasses.replace(light, luminance=luminance, keys=keys, own_axes=scope.transform[:3, :3], is_apart=get.is_arnolds)
        context.unsupported(gprim, "lights", IGNORED)
    glow = values.lanes(light.luminance / (area or 1))
    if "temperature" in light.keys:
        glow = tinted_light(glow, values.lanes(context.stream.ask(kelvin=light.keys["temperature"])))
    return surface | {"emission": _tinted(context, glow, own) if is_tinted else glow}, None


def is_of_the_shot(context: Context, gprim: Usd.Prim) -> bool:
    """Whether a mesh light, which may be hidden or dark now, is a light of the shot while it shines."""
    scope, mode = Scope(), _mode_of(context, gprim)
    with contextlib.suppress(StageError), blaming(gprim.GetPath()):
        light = read_any_light(LightInputs(context.lenient(), gprim, scope.visibility), scope, "Mesh", is_seen_by_default=True)
        return not _is_plain(light, mode) or bool(light.normalize and not _has_exact_area(context, gprim, scope, {}))
    return False


def _mode_of(context: Context, gprim: Usd.Prim) -> str:
    return "independent" if is_arnolds_light(gprim) else str(context.get(gprim, "light:materialSyncMode"))


def _is_plain(light: Light, mode: str) -> bool:
    controls = {key: value for key, value in light.keys.items() if key not in ("name", "temperature")}
    return controls == OF_A_GLOW and not (light.links or light.beam or light.filters.blockers) and mode != "independent"


def _keys_from(context: Context, gprim: Usd.Prim, surface: Surface) -> dict[str, Any]:
    """What a glow would have from its surface."""
    glows_behind = not values.is_constant(surface.get("emits_both_sides", values.ZERO), 0)
    opacity = float(numpy.clip(surface.get("alpha", values.ONE)[0], 0, 1))
    is_two_sided = not is_arnolds_light(gprim) and (context.get(gprim, "doubleSided") or glows_behind)
    return {"two_sided": bool(is_two_sided), "opacity": opacity}


def _tinted(context: Context, glow: Array, own: Any) -> Any:
    if context.renders_in_acescg and not values.is_node(own):
        return tinted_light(glow, own)
    if context.renders_in_acescg and (is_beyond_rec709(glow) or own.has_wide_image):
        return product_in_ap1(own, glow)
    return values.multiply(own, numpy.maximum(glow, 0))


def _has_exact_area(context: Context, gprim: Usd.Prim, scope: Scope, surface: Surface) -> bool:
    """Whether `_area_of` has it. An instance may scale its prototype."""
    if type_of(gprim) != "Mesh" or scope.prototypes or "displacement" in surface or context.get(gprim, "holeIndices"):
        return False
    is_one_face = len(context.get(gprim, "faceVertexCounts", ())) == 1
    keeps_corners = is_one_face and context.get(gprim, "interpolateBoundary") == "edgeAndCorner"
    return keeps_corners or context.get(gprim, "subdivisionScheme") in ("none", "bilinear")


def _keeps_area(context: Context, gprim: Usd.Prim, scope: Scope, area: float) -> bool:
    """While the shutter is open. A glow has one brightness throughout."""
    motions = [one for one in (scope.motion, change_of_form(context, gprim, scope, lambda _: None)) if one]
    if not motions or context.shutter().drifts:
        return True
    times = shutter_of(context, scope).telling_times(frozenset().union(*(one.corners for one in motions)))
    areas = (_area_of(context.at(time), gprim, scope.but(transform=scope.transform_at(time))) for time in times)
    return all(math.isclose(other, area, rel_tol=STEADY) for other in areas)


def _area_of(context: Context, gprim: Usd.Prim, scope: Scope) -> float:
    """Of a mesh's polygons. It is zero for any other prim."""
    if type_of(gprim) != "Mesh":
        return 0
    sizes = context.indices(gprim, "faceVertexCounts").astype(numpy.int64)
    local = points_of(context, gprim, scope).astype(float)[context.indices(gprim, "faceVertexIndices")]
    corners = (local[:, :, None] * scope.transform[:3, :3]).sum(axis=1)
    faces = numpy.repeat(numpy.arange(len(sizes)), sizes)
    spokes = corners - corners[(numpy.cumsum(sizes) - sizes)[faces]]
    normals = numpy.zeros((len(sizes), 3))
    numpy.add.at(normals, faces[:-1], numpy.cross(spokes[:-1], spokes[1:]))  # A face's first spoke is zero.
    return math.fsum(numpy.sqrt((normals * normals).sum(axis=1))) / 2
