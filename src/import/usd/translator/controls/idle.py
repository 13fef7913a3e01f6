"""The controls that do change a picture: what each acts on, and the values at which Ferry's picture is right all the same."""

import dataclasses
import fnmatch
import functools
import json
import math
from collections.abc import Callable
from typing import Any

import numpy

# What a prim may be. Each has the kind under which its controls are refused.
SHAPE, SEEN, MESH, DISPLACED, CURVES, POINTS, VOLUME = "shape", "seen", "mesh", "displaced", "curves", "points", "volume"
SUBSURFACE, BLURRED, LIGHT, CAMERA, SETTINGS = "subsurface", "blurred", "light", "camera", "settings"
GLASS = "glass"
KINDS = {
    **dict.fromkeys((SHAPE, MESH, DISPLACED, CURVES, POINTS, GLASS), "geometry"),
    SEEN: "visibility",
    SUBSURFACE: "subsurface",
    VOLUME: "volumes",
    BLURRED: "motion",
    LIGHT: "lights",
    CAMERA: "camera",
    SETTINGS: "outputs",
}

Get = Callable[[str], Any]  # The value of one of the prim's attributes or controls, or None.
Test = Callable[[Any, Get], bool]
WHITE, BLACK = (1, 1, 1), (0, 0, 0)


def is_close(value: Any, other: Any) -> bool:
    if isinstance(value, str) or isinstance(other, str):
        return isinstance(value, str) and value == other
    if isinstance(value, int | float) and isinstance(other, int | float):
        return abs(value - other) <= 1e-6 * abs(other)
    own, its = numpy.asarray(value), numpy.asarray(other)
    return own.shape == its.shape and {own.dtype.kind, its.dtype.kind} <= set("biuf") and numpy.allclose(own, its)


def _repeats(name: str) -> Test:
    return lambda value, get: is_close(value, get(name))


def _is_smooth(get: Get) -> bool:
    return get("subdivisionScheme") in ("catmullClark", "loop")


def _subdivides_alike(_: Any, get: Get) -> bool:
    kind = get("arnold:subdiv_type")
    is_asked = _is_smooth(get) if kind is None else kind in ("catclark", 1)
    return (is_asked and get("arnold:subdiv_iterations") != 0) == _is_smooth(get)


def _needs_no_normals(_: Any, get: Get) -> bool:
    if get("subdivisionScheme") != "none" or get("primvars:normals") or get("normals") or not (points := get("points")):
        return True
    spokes = numpy.nan_to_num(numpy.asarray(points) - points[0])
    return bool(numpy.linalg.matrix_rank(spokes) < 3)


def _spans_the_light(corner: Any, get: Get) -> bool:
    sides = [get(side) or get(f"inputs:{side}") for side in ("width", "height")]
    return is_close(2 * numpy.abs(corner), [*sides, 0])


def _spans_the_film(degrees: Any, get: Get) -> bool:
    own = math.degrees(2 * math.atan2(get("horizontalAperture"), 2 * get("focalLength")))
    return get("projection") != "perspective" or math.isclose(degrees, own, rel_tol=0.01)


def _only_denoises(filters: Any, _: Get) -> bool:
    try:
        return all(one[0] == "denoise" for one in json.loads(filters))
    except (ValueError, TypeError, LookupError):
        return False


def _leaves_a_bounce(limit: Any, _: Get) -> bool:
    return bool(limit != 0)


def _all(prefix: str, names: str, *idle: Any) -> dict[str, tuple[Any, ...]]:
    return {prefix + name: idle for name in names.split()}


# A function among the values tests a control against the rest of its prim. A `*` in a name stands for any text.
IDLE: dict[str, dict[str, tuple[Any, ...]]] = {
    SHAPE: {
        **_all("arnold:", "invert_normals", 0),
        **_all("karma:object:", "diffuselimit reflectlimit", _leaves_a_bounce),
        **_all("karma:object:", "volumeuniform isportal", 0),
        **_all("karma:object:", "lightsource_*scale", 1),
        **_all("ri:attributes:trace:", "max*depth", _leaves_a_bounce),
        **_all("ri:attributes:", "Ri:ReverseOrientation", 0),
        "karma:object:limitcolor": (BLACK,),
        "ri:attributes:Ri:Orientation": ("outside",),
        "isVolume": (0,),
    },
    SEEN: {
        **_all("arnold:", "visibility sidedness", 255),
        **_all("arnold:", "visibility:?[!u]* sidedness:?[!u]* receive_shadows self_shadows", 1),
        **_all("arnold:", "matte light use_light_group use_shadow_group", 0),
        **_all("", "doNotCastShadows invisibleToSecondaryRays hideForCamera isMatteObject holdoutObject singleSided", 0),
        **_all("", "cycles:object:visibility:* moonray:visible_* rpr:object:visibility:*", 1),
        **_all("cycles:object:", "is_shadow_catcher use_holdout", 0),
        **_all("redshift:object:MESHFLAG_", "*VISIBLE *CASTER *RECEIVER", 1),
        "karma:object:cull_backface": (0, "Off"),
        "karma:object:holdoutmode": (0, "None"),
        "karma:object:rendervisibility": ("*",),
        "karma:object:visibilitymask": (32767,),
        "ri:attributes:Ri:Sides": (2,),
    },
    MESH: {
        "arnold:subdiv_type": (_subdivides_alike,),
        "arnold:subdiv_iterations": (1, _subdivides_alike),
        **_all("", "arnold:smoothing ri:attributes:polygon:smoothnormals", 0, _needs_no_normals),
        "arnold:step_size": (0,),  # Any other fills the mesh with a volume.
        "karma:object:cuspangle": (0, 60, _needs_no_normals),
    },
    GLASS: {
        **_all("", "karma:object:dielectricpriority ri:attributes:trace:intersectpriority", 0),
        "karma:object:refractlimit": (_leaves_a_bounce,),
    },
    SUBSURFACE: {
        **_all("arnold:", "visibility:subsurface sidedness:subsurface", 1),
        **_all("", "arnold:sss_setname karma:object:sss_traceset"),
    },
    DISPLACED: {
        "arnold:disp_height": (1,),
        "arnold:disp_zero_value": (0,),
        "karma:object:truedisplace": (1, 3, "True Displacement"),
    },
    CURVES: {
        **_all("", "arnold:min_pixel_width ri:attributes:curve:minwidth", 0),
        "arnold:mode": ("ribbon", "thick", "oriented"),
        "arnold:radius": (),
        "arnold:basis": (lambda name, get: str(name).replace("-", "") in (str(get("basis")).lower(), get("type")),),
        "karma:object:curve_style": (1, 3, "Rounded Curves", "USD Default"),
        "karma:object:curve_basis": (0, "Geometry Default"),
        "karma:object:width_scale": (1,),
        "ri:attributes:curve:widthaffectscurvature": (0, 1),
    },
    POINTS: {
        "arnold:min_pixel_width": (0,),
        "arnold:mode": ("sphere", "disk"),
        "arnold:radius": (),
        "karma:object:point_style": (1, "Spheres"),
        "karma:object:width_scale": (1,),
    },
    BLURRED: {
        **_all("", "arnold:velocity_scale motion:velocityScale karma:object:volumevblurscale karma:object:mblur", 1),
        "arnold:motion_vector_source": ("velocityPV",),
        "arnold:velocity_fps": (24,),
        "arnold:velocity_grids": ("velocity", "vel", "v"),
        "arnold:ignore_motion*": (0,),
        **_all("karma:global:", "image_blur enable_mblur", 1),
        "karma:global:disableimageblur": (0,),
    },
    LIGHT: {
        **_all("arnold:", "diffuse specular transmission sss volume indirect spread aspect_ratio cast_*shadows shadow_density", 1),
        **_all("arnold:", "camera lens_radius roundness soft_edge portal cosine_power", 0),
        **_all("ri:", "*intensityNearDist light:emissionFocus attributes:lighting:mute", 0),
        **_all("ri:", "light:colorMapGamma light:colorMapSaturation texture:gamma texture:saturation", 1, WHITE),
        **_all("karma:light:", "spread singlesided contributescaustics", 1),
        **_all("karma:light:", "lightgeocastsshadow pointradius", 0),
        **_all("cycles:light:", "use_diffuse use_glossy use_transmission use_scatter cast_shadow", 1),
        "arnold:intensity": (1, _repeats("inputs:intensity")),
        "arnold:exposure": (0, _repeats("inputs:exposure")),
        "arnold:color": (WHITE, _repeats("inputs:color")),
        "arnold:radius": (0, _repeats("inputs:radius")),
        "arnold:angle": (0, _repeats("inputs:angle")),
        "arnold:normalize": (1, _repeats("inputs:normalize")),
        "arnold:format": ("latlong", _repeats("inputs:texture:format")),
        "arnold:cone_angle": (65, lambda angle, get: is_close(angle / 2, get("inputs:shaping:cone:angle"))),
        "arnold:penumbra_angle": (0, lambda _, get: bool(get("inputs:shaping:cone:softness"))),
        "arnold:vertices": (_spans_the_light,),
        "arnold:position": (BLACK,),
        "arnold:direction": ((0, 0, -1),),
        "arnold:look_at": ((0, 0, -1),),
        "arnold:up": ((0, 1, 0),),
        "arnold:top": ((0, 1, 0),),
        "arnold:bottom": ((0, -1, 0),),
        "arnold:shadow_color": (BLACK,),
        "*:max_bounces": (lambda count, _: count >= 10,),  # As many as Arnold traces in all.
        "karma:light:activeradius": (-1,),
        "karma:light:recttextureflip": (1, "Flip X", lambda _, get: not get("inputs:texture:file")),
        "isProjector": (0,),
    },
    CAMERA: {
        **_all("arnold:", "exposure radial_distortion", 0),
        **_all("arnold:", "lens_shift lens_tilt_angle", (0, 0)),
        **_all("arnold:", "aperture_aspect_ratio flat_field_focus", 1, lambda _, get: not get("fStop")),
        **_all("", "arnold:aperture_blades ri:aperture[AND]* ri:camera:aperture[AND]*", 0, lambda _, get: not get("fStop")),
        **_all("ri:", "*apertureRoundness *dofaspect *shutterCloseTime", 1),
        "arnold:camera": ("persp_camera", "ortho_camera"),
        "arnold:fov": (54.43, _spans_the_film),
        "arnold:focus_distance": (1, _repeats("focusDistance"), lambda _, get: not get("fStop")),
        "arnold:near_clip": (1e-4, lambda near, get: is_close(near, get("clippingRange")[0])),
        "arnold:far_clip": (1e30, lambda far, get: is_close(far, get("clippingRange")[1])),
        "arnold:shutter_start": (0, _repeats("shutter:open")),
        "arnold:shutter_end": (0, _repeats("shutter:close")),
        "cameraProjectionType": ("pinhole",),
        "arnold:aperture_size": (0, lambda _, get: bool(get("fStop"))),
        "arnold:position": (BLACK,),
        "arnold:look_at": ((0, 0, -1),),
        "arnold:up": ((0, 1, 0),),
        "arnold:handedness": ("right",),
        "arnold:screen_window_min": ((-1, -1),),
        "arnold:screen_window_max": ((1, 1),),
        "arnold:uv_remap": ((0, 0, 0, 0), (0, 0, 0, 1)),
        "arnold:shutter_type": ("box",),
        "arnold:rolling_shutter": ("off",),
        "karma:camera:use_lensshader": (0,),
        "karma:camera:tint": (WHITE,),
        "karma:camera:window": ((-1, 1, -1, 1),),
        "ri:*shutterOpenTime": (0,),
    },
    SETTINGS: {
        **_all("karma:global:", "disable_lighting outline_enable mtlx_imageblur override_lighting", 0, "Off"),
        **_all("karma:global:", "imagefilter samplefilter", _only_denoises),
        "arnold:ignore_[!m]*": (0,),
        "arnold:region_m*": (-1, -(2**31)),
        "karma:global:enable_dof": (1, lambda _, get: bool(get("disableDepthOfField"))),
        "ri:Ri:CropWindow": ((0, 1, 0, 1),),
        "ri:Ri:ScreenWindow": ((-1, 1, -1, 1),),
        "ri:integrator:name": ("PxrPathTracer", "PxrUnified", "PxrVCM"),
    },
}


@dataclasses.dataclass(frozen=True)
class Rule:
    subjects: tuple[str, ...]  # It is empty for a control that is not known, which may act on anything.
    values: tuple[Any, ...]
    tests: tuple[Test, ...]


@functools.cache
def rule_of(name: str) -> Rule:
    rows = [(subject, idle) for subject, table in IDLE.items() for pattern, idle in table.items() if fnmatch.fnmatchcase(name, pattern)]
    idle = [one for _, row in rows for one in row]
    return Rule(tuple(subject for subject, _ in rows), ("", *(one for one in idle if not callable(one))), tuple(filter(callable, idle)))
