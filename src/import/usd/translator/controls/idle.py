"""The controls that do change a picture: what each acts on, and the values at which Ferry's picture is right all the same."""

import json
import math
from collections.abc import Callable
from typing import Any, Protocol

import numpy

from shot.visibility import karma_includes

# What a prim may be. Each has the kind under which its controls are refused.
SHAPE, SEEN, MESH, DISPLACED, CURVES, POINTS, VOLUME = "shape", "seen", "mesh", "displaced", "curves", "points", "volume"
SUBSURFACE, BLURRED, LIGHT, CAMERA, SETTINGS = "subsurface", "blurred", "light", "camera", "settings"
GLASS, TEXTURED, BUMPED, DEFOCUSED = "glass", "textured", "bumped", "defocused"
# The ways in which what is BLURRED may move: by its transform, by the samples of its points, or by its velocities alone.
# The last two are those of a point instancer's instances.
MOVING, DEFORMING, COASTING, SWARMING, SWARM_COASTING = "moving", "deforming", "coasting", "swarming", "swarm coasting"
CARRIED = "carried"  # A prototype that some instance moves.
MOTIONS = (BLURRED, MOVING, DEFORMING, COASTING, SWARMING, SWARM_COASTING, CARRIED)
KINDS = {
    **dict.fromkeys((SHAPE, MESH, DISPLACED, CURVES, POINTS, GLASS), "geometry"),
    SEEN: "visibility",
    SUBSURFACE: "subsurface",
    VOLUME: "volumes",
    **dict.fromkeys(MOTIONS, "motion"),
    LIGHT: "lights",
    CAMERA: "camera",
    SETTINGS: "outputs",
}


class Get(Protocol):
    """What a test may ask about the prim that has a control."""

    def __call__(self, name: str) -> Any:
        """The value of one of the prim's attributes or controls, or None."""

    @property
    def type_name(self) -> str: ...

    def shaders_at(self, path: str) -> list[str]:
        """The ids of the shader at a path, and of those that feed it. RenderMan's may be the types of their prims."""


Test = Callable[[Any, Get], bool]
WHITE, BLACK = (1, 1, 1), (0, 0, 0)
PATH_TRACERS = ("PxrPathTracer", "PxrUnified", "PxrVCM")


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


def _has_only_denoisers(path: Any, get: Get) -> bool:
    return bool(get("arnold:ignore_imagers")) or all("imager_denoiser" in name for name in get.shaders_at(str(path)))


def _is_not_zero(count: Any, _: Get) -> bool:
    return bool(count != 0)


def _is_several(count: Any, _: Get) -> bool:
    return isinstance(count, int | float) and count > 1


def _takes_the_stages_samples(_: Any, get: Get) -> bool:
    return bool(get("karma:object:samplesfromstage"))


def _blurs_by_velocity(mode: Any, _: Get) -> bool:
    return mode not in (None, 0, "No Velocity Blur")


def _has_no_depth(kind: str, default: int) -> Test:
    """Arnold takes no samples of a kind of ray whose depth is zero."""
    return lambda _, get: not (default if (depth := get(f"arnold:GI_{kind}_depth")) is None else depth)


def _names_its_own_type(name: Any, get: Get) -> bool:
    own = get.type_name.removesuffix("_1")
    return str(name).removeprefix("Pxr") in (own, own.replace("Dome", "Env"))


def _hides_it_only_from_the_camera(pattern: Any, _: Get) -> bool:
    return all(karma_includes(str(pattern), ray) for ray in ("diffuse", "reflect", "refract", "volume", "sss"))


def _all(prefix: str, names: str, *idle: Any) -> dict[str, tuple[Any, ...]]:
    return {prefix + name: idle for name in names.split()}


# A function among the values tests a control against the rest of its prim. A `*` in a name stands for any text.
IDLE: dict[str, dict[str, tuple[Any, ...]]] = {
    SHAPE: {
        **_all("arnold:", "invert_normals", 0),
        **_all("karma:object:", "diffuselimit reflectlimit", _is_not_zero),
        **_all("karma:object:", "volumelimit ssslimit", lambda *_: True),  # A test keeps them at hand for ../shot/own_depths.py.
        **_all("karma:object:", "volumeuniform isportal", 0),
        **_all("karma:object:", "lightsource_*scale", 1),
        **_all("ri:attributes:trace:", "max*depth", _is_not_zero),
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
        "omni:rtx:skip": (0,),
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
        "karma:object:refractlimit": (_is_not_zero,),
        **_all("karma:object:", "fakecausticscolor fakecausticsopacity", 1, WHITE),
        "karma:object:fakecausticsfresneldarken": (0,),
    },
    SUBSURFACE: {
        **_all("arnold:", "visibility:subsurface sidedness:subsurface", 1),
        **_all("", "arnold:sss_setname karma:object:sss_traceset"),
    },
    DISPLACED: {
        **_all("", "arnold:disp_height ri:attributes:trace:displacements", 1),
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
        **_all("", "ri:attributes:trace:samplemotion ri:hider:samplemotion moonray:sceneVariable:enable_motion_blur", 1),
        "karma:global:disableimageblur": (0,),
        "karma:object:samplesfromstage": (0, _is_not_zero),  # A test keeps it at hand for `_takes_the_stages_samples`.
        "moonray:motion_blur_type": (lambda kind, _: kind not in (0, "static"),),
    },
    # Each control of these two turns that kind of blur off. See `with_blur_as_asked` in subjects.py.
    MOVING: {
        "karma:object:mblur": (1,),
        **_all("", "arnold:transform_keys ri:*xformsamples ri:*xformSamples", _is_several),
        "arnold:deform_keys": (_is_several, lambda _, get: get("arnold:transform_keys") is not None),
        "karma:object:xformsamples": (_is_several, _takes_the_stages_samples),
    },
    DEFORMING: {
        "karma:object:mblur": (1,),
        **_all("", "arnold:deform_keys ri:*geosamples ri:*geoSamples", _is_several),
        "karma:object:geosamples": (_is_several, _takes_the_stages_samples, lambda _, get: _blurs_by_velocity(get("karma:object:vblur"), get)),
    },
    COASTING: {"karma:object:vblur": (_blurs_by_velocity,)},
    SWARMING: {
        "arnold:deform_keys": (_is_several,),
        "karma:object:instance_samples": (_is_several, _takes_the_stages_samples),
    },
    SWARM_COASTING: {"karma:object:instance_vblur": (_blurs_by_velocity,)},
    LIGHT: {
        **_all("arnold:", "diffuse specular transmission sss volume indirect spread aspect_ratio cast_*shadows shadow_density", 1),
        **_all("arnold:", "camera lens_radius roundness soft_edge portal cosine_power", 0),
        **_all("", "arnold:samples arnold:volume_samples karma:light:samplingquality", _is_not_zero),
        **_all("ri:", "*intensityNearDist light:emissionFocus attributes:lighting:mute *:cheapCaustics light:msApprox", 0),
        **_all("", "ri:light:visibleInRefractionPath", 1),
        **_all("", "moonray:class *:shaderId", _names_its_own_type),
        # These say which rays see a light's own shape. In RenderMan the last two are off by default.
        **_all("", "karma:light:renderlightgeo arnold:visibility:shadow ri:attributes:visibility:transmission ri:attributes:visibility:indirect", 0, 1),
        "karma:object:rendervisibility": (_hides_it_only_from_the_camera,),
        "arnold:visibility": (252, 253, 254, 255),
        "moonray:sample_upper_hemisphere_only": (0,),
        **_all("ri:", "light:colorMapGamma light:colorMapSaturation texture:gamma texture:saturation", 1, WHITE),
        **_all("karma:light:", "spread singlesided contributescaustics", 1),
        **_all("karma:light:", "lightgeocastsshadow pointradius", 0),
        **_all("cycles:light:", "use_diffuse use_glossy use_transmission use_scatter cast_shadow", 1),
        "arnold:radius": (0, _repeats("inputs:radius")),
        "arnold:angle": (0, _repeats("inputs:angle")),
        "arnold:exposure": (_repeats("inputs:exposure"),),
        "arnold:normalize": (_repeats("inputs:normalize"), lambda on, get: bool(on) and get.type_name.startswith(("Mesh", "DomeLight"))),
        "arnold:aov": ("default", lambda _, get: any(map(get, ("inputs:lightGroup", "ri:light:lightGroup", "karma:light:lpetag")))),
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
        **_all("", "arnold:max_bounces cycles:light:max_bounces", lambda count, _: count >= 10),  # As many as Arnold traces in all.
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
        "moonray:class": (lambda name, get: name == f"{get('projection').title()}Camera",),
        "omni:rtx:autoExposure:enabled": (0,),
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
        **_all("arnold:ignore_", "textures shaders lights shadows subdivision displacement bump smoothing dof sss", 0),
        **_all("arnold:", "dielectric_priorities enable_microfacet_multiscatter", 1),
        **_all("arnold:", "max_subdivisions auto_transparency_depth GI_sss_samples", _is_not_zero),
        **_all("arnold:", "imager driver*:input", _has_only_denoisers),
        "arnold:GI_diffuse_samples": (_is_not_zero, _has_no_depth("diffuse", 1)),
        "arnold:GI_specular_samples": (_is_not_zero, _has_no_depth("specular", 1)),
        "arnold:GI_transmission_samples": (_is_not_zero, _has_no_depth("transmission", 8)),
        "arnold:GI_volume_samples": (_is_not_zero, _has_no_depth("volume", 0)),
        "arnold:operator": (lambda _, get: bool(get("arnold:ignore_operators")),),
        "arnold:usdlux_version": ("25.05", 1, 2505),
        "arnold:usd_legacy_distant_light_normalize": (0,),
        "arnold:pixel_aspect_ratio": (1, _repeats("pixelAspectRatio")),
        "ri:hider:type": ("raytrace",),
        **_all("omni:rtx:", "fog:enabled post:lensDistortion:enabled post:lensFlares:enabled post:colorcorr:enabled post:colorgrad:enabled", 0),
        **_all("omni:rtx:", "post:tvNoise:enabled post:chromaticAberration:enabled matteObject:enabled wireframe:enabled", 0),
        **_all("omni:rtx:", "shadows:enabled directLighting:enabled", 1),
        "arnold:region_m*": (-1, -(2**31)),
        **_all("", "karma:global:enable_dof moonray:sceneVariable:enable_dof", 1),
        "ri:Ri:CropWindow": ((0, 1, 0, 1),),
        "ri:Ri:ScreenWindow": ((-1, 1, -1, 1),),
        "ri:integrator:name": PATH_TRACERS,
    },
}

# A count that Ferry does not know is a measure of effort, except where it is so low that it may turn something off.
OF_UNKNOWN_CONTROLS = {
    **_all("", "*[sS]amples *[sS]amples_* *_SAMPLES*", _is_several),
    **_all("", "*:sceneVariable:*depth cycles:*bounce* redshift:global:*[dD]epth* rpr:*[dD]epth* vray:*depth", _is_not_zero),
}

# The controls of lights and of settings that act only on one subject, which the stage may lack altogether.
WAITS_FOR = {
    VOLUME: "arnold:volume arnold:volume_samples arnold:cast_volumetric_shadows arnold:GI_volume_samples ri:light:msApprox cycles:light:use_scatter"
    " arnold:visibility:volume karma:light:contribs",
    GLASS: "arnold:transmission arnold:GI_transmission_samples arnold:dielectric_priorities ri:light:visibleInRefractionPath"
    " ri:light:cheapCaustics cycles:light:use_transmission arnold:visibility:specular_transmit",
    SUBSURFACE: "arnold:sss arnold:ignore_sss arnold:GI_sss_samples arnold:visibility:subsurface",
    DISPLACED: "arnold:ignore_displacement",
    BUMPED: "arnold:ignore_bump",
    TEXTURED: "arnold:ignore_textures karma:global:mtlx_imageblur",
    DEFOCUSED: "arnold:ignore_dof karma:global:enable_dof moonray:sceneVariable:enable_dof",
}
