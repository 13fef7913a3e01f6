"""A shot's lights as UsdLux. Only what has changed is written, so the rest of a light goes on following the stage.

Nothing here decides what USD can say: whatever it leaves out or gets wrong shows when Ferry reads the layer back.
"""

import math
import os

import numpy
from pxr import Sdf, UsdGeom

from composition.blender import blender_export_of
from shot.lights import SKY_TURN, Y_TO_Z
from writing.edits import TYPES, Array, Edit, Keys, Layer, axes_about, changed

KINDS = {
    "point": "SphereLight",
    "spot": "SphereLight",
    "sphere": "SphereLight",
    "disk": "DiskLight",
    "rectangle": "RectLight",
    "distant": "DistantLight",
    "environment": "DomeLight",
}
OF_THE_SHAPE = ("type", "position", "center", "direction", "normal", "axis", "edge_u", "edge_v", "mirrored", "up", "ies_up", "matrix", "radius", "angle")
OF_THE_BEAM = ("inner_angle", "outer_angle", "cone_angle", "cone_softness", "focus", "focus_tint")
OF_WHO_SEES = ("diffuse", "specular", "visible_to_camera", "visible_in_reflections")
LINKS = {"illuminates": "lightLink", "shadowed_by": "shadowLink"}
EVERYTHING = {"all": True, "but": []}
NEW: Keys = {"group": "", **dict.fromkeys(LINKS, EVERYTHING)}  # A new light starts as this.


def write_lights(layer: Layer, own: list[Keys], wanted: list[Keys]) -> None:
    """Lights in instances have no prims of their own."""
    before = {light["path"]: light for light in own if not light.get("id") and layer.find(light["path"])}
    after = {light["path"]: light for light in wanted if not light.get("id") and Sdf.Path.IsValidPathString(light["path"])}
    for path in sorted(before.keys() - after.keys()):
        Edit(layer, path).set("visibility", TYPES.Token, "invisible")
    for path, light in after.items():
        if light != before.get(path) and (path in before or (light["type"] in KINDS and not layer.find(path))):
            _write_light(Edit(layer, path), before.get(path, NEW), light)


def _write_light(edit: Edit, own: Keys, wanted: Keys) -> None:
    is_reshaped = changed(own, wanted, OF_THE_SHAPE) and wanted["type"] in KINDS
    if changed(own, wanted, ["type"]) and is_reshaped:
        edit.define(KINDS[wanted["type"]])
    if is_reshaped:
        _write_shape(edit, wanted)
    if changed(own, wanted, OF_THE_BEAM):
        _write_beam(edit, wanted)
    if is_reshaped or changed(own, wanted, OF_WHO_SEES) or not _brightness_of(own).all():
        _write_brightness(edit, own, wanted)
    else:
        _scale_brightness(edit, _brightness_of(wanted) / _brightness_of(own))
    if changed(own, wanted, ["temperature"]):
        edit.set("inputs:enableColorTemperature", TYPES.Bool, bool(wanted.get("temperature")))
        edit.set_floats({"inputs:colorTemperature": wanted.get("temperature") or 6500})
    if changed(own, wanted, ["casts_shadows"]):
        edit.apply("ShadowAPI")
        edit.set("inputs:shadow:enable", TYPES.Bool, wanted.get("casts_shadows", True))
    if changed(own, wanted, ["group"]):
        edit.set("inputs:lightGroup", TYPES.String, wanted["group"])
    for key, name in (("image", "inputs:texture:file"), ("ies", "inputs:shaping:ies:file")):
        if (file := wanted.get(key, "")) != own.get(key, "") and (not file or os.path.isabs(file)):
            edit.set(name, TYPES.Asset, file and edit.layer.asset(file))
    for key, name in LINKS.items():
        if changed(own, wanted, [key]):
            _write_link(edit, f"collection:{name}", wanted[key])


def _brightness_of(light: Keys) -> Array:
    color = next(light[key] for key in ("intensity", "irradiance", "radiance") if key in light)
    return numpy.array(color, float) * light["factor"] * 2 ** light.get("exposure", 0)


def _is_blenders(edit: Edit) -> bool:
    """The translator corrects what Blender has exported, and an override of that too."""
    return bool(edit.prim and blender_export_of(edit.prim))


def _scale_brightness(edit: Edit, ratio: Array) -> None:
    if not (gain := ratio.max()):
        edit.set_floats({"inputs:intensity": 0})
        return
    if gain != 1:
        edit.set_floats({"inputs:exposure": edit.get("inputs:exposure", 0) + math.log2(gain)})
    if not numpy.allclose(ratio, gain, rtol=1e-6, atol=0):
        edit.set_color("inputs:color", ratio / gain * edit.get("inputs:color", (1, 1, 1)))


def _write_brightness(edit: Edit, own: Keys, light: Keys) -> None:
    """A normalized sphere has a quarter of its luminance as its intensity."""
    is_lamp, is_distant = "intensity" in light, "irradiance" in light
    luminance = _brightness_of(light) * (4 if is_lamp else 0.25 if is_distant and _is_blenders(edit) else 1)
    if is_distant and light["angle"] > 180:
        luminance *= 1 + math.cos(math.radians(light["angle"] / 2)) ** 2
    edit.set_color("inputs:color", luminance / luminance.max() if luminance.any() else (1, 1, 1))
    edit.set_floats({"inputs:intensity": luminance.max(), "inputs:exposure": 0})
    edit.set("inputs:normalize", TYPES.Bool, is_lamp or is_distant)
    factors = {"diffuse": light.get("diffuse", 1), "specular": light.get("specular", 1) * light.get("visible_in_reflections", True)}
    edit.set_floats({f"inputs:{name}": factor for name, factor in factors.items() if factor != edit.get(f"inputs:{name}", 1)})
    # UsdLux has no word for this, and Ferry heeds Arnold's before any other renderer's.
    is_seen = light.get("visible_to_camera", True) and not is_lamp
    if is_seen != (own.get("visible_to_camera", True) if own.get("type") == light["type"] else light["type"] == "environment"):
        edit.set_floats({"primvars:arnold:camera": is_seen})


def _write_shape(edit: Edit, light: Keys) -> None:
    kind, position = light["type"], light.get("position", light.get("center", (0, 0, 0)))
    facing = next((light[key] for key in ("direction", "normal", "axis") if key in light), (0, -1, 0))
    axes = axes_about(numpy.negative(facing), light.get("up", light.get("ies_up", (0, 1, 0))))
    if kind == "rectangle":
        edges = numpy.array([light["edge_u"], light["edge_v"]], float)
        sides, normal = numpy.linalg.norm(edges, axis=1), numpy.cross(*edges)
        axes = numpy.array([edges[0] / sides[0] * (1 if light.get("mirrored") else -1), edges[1] / sides[1], -normal / numpy.linalg.norm(normal)])
        edit.set_floats({"inputs:width": sides[0], "inputs:height": sides[1]})
    elif kind == "environment":
        pole = edit.get("poleAxis", "Y")
        is_z_up = (UsdGeom.GetStageUpAxis(edit.layer.stage.usd) if pole == "scene" else pole) == "Z"
        axes = (SKY_TURN @ Y_TO_Z if is_z_up else SKY_TURN).T @ numpy.transpose(light["matrix"])
    elif kind == "distant":
        edit.set_floats({"inputs:angle": light["angle"] / (2 if _is_blenders(edit) else 1)})
    else:
        edit.set_floats({"inputs:radius": light.get("radius", 0)})
        if kind != "disk":
            edit.set("treatAsPoint", TYPES.Bool, not light.get("radius"))
    edit.place(axes, position)


def _write_beam(edit: Edit, light: Keys) -> None:
    angle, softness = light.get("cone_angle", 180), light.get("cone_softness", 0)
    if light["type"] == "spot" and light["outer_angle"]:
        inner, angle = light["inner_angle"], light["outer_angle"]
        sines = [math.sin(math.radians(one / 2)) for one in (inner, angle)]
        softness = 1 - ((sines[0] / sines[1]) ** 2 if _is_blenders(edit) else inner / angle)
    edit.apply("ShapingAPI")
    edit.set_floats({"inputs:shaping:cone:angle": angle, "inputs:shaping:cone:softness": softness, "inputs:shaping:focus": light.get("focus", 0)})
    edit.set_color("inputs:shaping:focusTint", light.get("focus_tint", (0, 0, 0)))


def _write_link(edit: Edit, collection: str, members: Keys) -> None:
    others = [name for name in members["but"] if Sdf.Path.IsValidPathString(name)]
    edit.set(f"{collection}:includeRoot", TYPES.Bool, members["all"], is_uniform=True)
    edit.set_targets(f"{collection}:includes", () if members["all"] else others)
    edit.set_targets(f"{collection}:excludes", others if members["all"] else ())
    if edit.get(f"{collection}:membershipExpression", None):
        edit.set(f"{collection}:membershipExpression", TYPES.PathExpression, Sdf.PathExpression(), is_uniform=True)
