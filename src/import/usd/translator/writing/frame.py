"""A shot's camera and frame, as a Camera and RenderSettings."""

import math

import numpy
from pxr import Gf, Sdf, Usd, UsdRender

from shot.camera import FARTHEST, LENS_UNIT, SIDES
from shot.camera_search import first_camera_under
from shot.effort import OWN_KEYS
from writing.edits import TYPES, Edit, Keys, Layer, axes_about, changed

NEW_CAMERA, NEW_SETTINGS = "/camera_of_the_shot", "/Render/settings_of_the_shot"
OF_THE_POSE = ("position", "look_at", "up", "mirrored")
OF_THE_LENS = ("fov", "fov_axis", "orthographic_height", "shift", "pixel_aspect", "lens_radius", "focus_distance")
OF_THE_FRAME = ("resolution", "crop", "overscan")
DEFAULT_FOCAL_LENGTH = 50


def write_frame(layer: Layer, own: Keys, wanted: Keys, camera_path: str) -> None:
    """`camera_path` is that of --camera, if any."""
    settings = _settings_of(layer)
    product = next(filter(None, map(layer.find, _targets_of(settings, "products"))), None)
    named = [camera_path] if camera_path else [path for prim in (product, settings) for path in _targets_of(prim, "camera")]
    found = layer.find(named[0]) if named else first_camera_under(layer.stage.usd.GetPseudoRoot(), enters_payloads=True)
    camera = Edit(layer, found.GetPath() if found else NEW_CAMERA)
    if not found:
        camera.define("Camera")
    before = own["camera"] if found else {}
    _write_camera(camera, before, wanted["camera"])

    has_new_effort = changed(own, wanted, OWN_KEYS)
    is_reframed = changed(own, wanted, OF_THE_FRAME) or changed(before, wanted["camera"], OF_THE_LENS) or (has_new_effort and not settings)
    if not (is_reframed or has_new_effort):
        return
    edit = Edit(layer, settings.GetPath() if settings else NEW_SETTINGS)
    if not settings:
        edit.define("RenderSettings")
        layer.sdf.pseudoRoot.SetInfo("renderSettingsPrimPath", NEW_SETTINGS)
    for key in OWN_KEYS:
        if wanted.get(key) is not None and (not settings or changed(own, wanted, [key])):
            edit.set(f"ferry:{key}", TYPES.Double if key == "clamp" else TYPES.UInt64, wanted[key], is_uniform=True)
    if is_reframed:
        _write_lens(camera, before, wanted)
        for prim in (edit, *(Edit(layer, path) for path in _targets_of(settings, "products"))):
            _write_window(prim, wanted)


def _settings_of(layer: Layer) -> Usd.Prim | None:
    path = layer.stage.usd.GetMetadata("renderSettingsPrimPath")
    return (path and layer.find(path)) or next((prim for prim in layer.stage.usd.Traverse() if prim.IsA(UsdRender.Settings)), None)


def _targets_of(prim: Usd.Prim | None, name: str) -> list[Sdf.Path]:
    return list(link.GetForwardedTargets()) if prim and (link := prim.GetRelationship(name)) else []


def _aspect_of(shot: Keys) -> float:
    return float(shot["camera"]["pixel_aspect"] * shot["resolution"][0] / shot["resolution"][1])


def _spans_height(shot: Keys) -> bool:
    axis = shot["camera"]["fov_axis"]
    return bool(shot["camera"]["orthographic_height"] or axis == "vertical" or (axis == "shorter" and _aspect_of(shot) >= 1))


def _write_camera(edit: Edit, own: Keys, wanted: Keys) -> None:
    if changed(own, wanted, OF_THE_POSE):
        axes = axes_about(numpy.subtract(wanted["position"], wanted["look_at"]), wanted["up"])
        edit.place(axes * [[-1 if wanted["mirrored"] else 1], [1], [1]], wanted["position"])
    if changed(own, wanted, (*OF_THE_POSE, "near_clip", "far_clip")):
        edit.set("clippingRange", TYPES.Float2, Gf.Vec2f(wanted["near_clip"], wanted["far_clip"] or 10 * FARTHEST))
    if (gain := wanted["exposure"] / (own.get("exposure") or 1)) not in (0, 1):
        edit.set_floats({"exposure": edit.get("exposure", 0) + math.log2(gain)})


def _write_lens(edit: Edit, own: Keys, shot: Keys) -> None:
    """The film takes the frame's shape. A lens that the shot leaves alone keeps its focal length, and so any zoom."""
    wanted, length = shot["camera"], edit.get("focalLength", DEFAULT_FOCAL_LENGTH)
    spanned, other = ("vertical", "horizontal") if _spans_height(shot) else ("horizontal", "vertical")
    height, spread = wanted["orthographic_height"], 2 * math.tan(math.radians(wanted["fov"] / 2))
    if changed(own, wanted, OF_THE_LENS):
        length = edit.get(f"{spanned}Aperture", length * spread) / spread
        stop = wanted["lens_radius"] and LENS_UNIT * length / (2 * wanted["lens_radius"])
        edit.set("projection", TYPES.Token, "orthographic" if height else "perspective")
        edit.set_floats({"focalLength": length, "focusDistance": wanted["focus_distance"], "fStop": stop})
    extent = height / LENS_UNIT or length * spread
    edit.set_floats({f"{spanned}Aperture": extent, f"{other}Aperture": extent * _aspect_of(shot) ** (1 if _spans_height(shot) else -1)})
    edit.set_floats({f"{side}ApertureOffset": extent * shift for side, shift in zip(SIDES, wanted["shift"], strict=True)})


def _write_window(edit: Edit, shot: Keys) -> None:
    (width, height), (beside, above) = shot["resolution"], shot["overscan"]
    x0, y0, x1, y1 = shot["crop"] or (-beside, -above, width + beside, height + above)
    policy = "adjustApertureWidth" if _spans_height(shot) else "adjustApertureHeight"
    edit.set("resolution", TYPES.Int2, Gf.Vec2i(width, height), is_uniform=True)
    edit.set("pixelAspectRatio", TYPES.Float, shot["camera"]["pixel_aspect"], is_uniform=True)
    edit.set("aspectRatioConformPolicy", TYPES.Token, policy, is_uniform=True)
    edit.set("dataWindowNDC", TYPES.Float4, Gf.Vec4f(x0 / width, 1 - y1 / height, x1 / width, 1 - y0 / height), is_uniform=True)
