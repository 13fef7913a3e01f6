"""Tells what Blender has exported, so that its exporter's slips can be undone."""

import dataclasses
import math
import re

from pxr import Sdf, Usd, UsdGeom, UsdShade

# What it notes on each light and material, with a version that does so.
MARKS = {"userProperties:blender:data_name": (4, 4), "userProperties:blenderName:data": (4, 2)}
# It also labels each with the space that it worked in, from this version on.
WITH_LABELS = (5, 2)
WITH_OPEN_PBR_SUBSURFACE = (5, 2)
UV_MAP = "UVMap"  # It exports this as st, and does not always tell the material.
UNITS = (1000, 0.01, 0.001, 0.0254, 0.3048, 0.9144)  # Those that its exporter offers beside the metre.


@dataclasses.dataclass(frozen=True)
class BlenderExport:
    version: tuple  # Two numbers.
    meters_per_unit: float  # Of its own layer, whatever the stage says.


def blender_export_of(prim):
    """The export that defines a prim, or None. Other layers may override it, or bring it into their stage."""
    layers = (spec.layer for spec in prim.GetPrimStack() if spec.specifier == Sdf.SpecifierDef)
    return next(filter(None, map(_as_export, layers)), None) or _as_flattened_export(prim)


def has_older_subsurface(prim: Usd.Prim) -> bool:
    export = blender_export_of(prim)
    return bool(export and export.version < WITH_OPEN_PBR_SUBSURFACE)


def exported_name(name: str) -> str:
    """Of a primvar. MaterialX networks keep the one that it had in Blender."""
    return re.sub(r"^(?=\d)|[^\w:]", "_", name)


def meters_per_unit_as_placed(prim, export, time):
    """The export's own unit, unless the stage declares another and has scaled the export to suit it. Blender's
    root is scaled from metres to the export's unit, so its scale in the stage tells which of the two holds."""
    stage = prim.GetStage()
    own, declared = export.meters_per_unit, UsdGeom.GetStageMetersPerUnit(stage)
    if not UsdGeom.StageHasAuthoredMetersPerUnit(stage) or declared == own or declared <= 0:
        return own
    root = _marked_root(prim) or prim
    while not root.GetParent().IsPseudoRoot() and blender_export_of(root.GetParent()):
        root = root.GetParent()
    scale = abs(UsdGeom.XformCache(time).GetLocalToWorldTransform(root).GetDeterminant3()) ** (1 / 3)
    is_nearer_the_smaller_unit = scale * scale * own * declared > 1
    return min(own, declared) if is_nearer_the_smaller_unit else max(own, declared)


def _as_flattened_export(prim: Usd.Prim) -> BlenderExport | None:
    """Its layer is then another tool's. The scale of its root, from metres, still tells its unit, unless a set has resized that."""
    marked = prim
    while marked.IsA(UsdShade.Shader) or (marked.IsA(UsdShade.NodeGraph) and not marked.IsA(UsdShade.Material)):
        marked = marked.GetParent()
    if not (version := next((version for name, version in MARKS.items() if marked.HasAttribute(name)), None)):
        return None
    if marked.HasAPI(Usd.ColorSpaceAPI):
        version = WITH_LABELS
    root = _marked_root(prim)
    scale = root and abs(UsdGeom.Xformable(root).GetLocalTransformation().GetDeterminant3()) ** (1 / 3)
    declared = UsdGeom.GetStageMetersPerUnit(prim.GetStage())
    if not scale:
        return BlenderExport(version, declared)
    return BlenderExport(version, next((unit for unit in (declared, *UNITS) if math.isclose(unit * scale, 1, rel_tol=1e-5)), 1))


def _marked_root(prim: Usd.Prim) -> Usd.Prim | None:
    above = map(prim.GetStage().GetPrimAtPath, reversed(prim.GetPath().GetPrefixes()))
    return next((one for one in above if one.HasCustomDataKey("Blender:generated")), None)


def _as_export(layer):
    try:
        found = re.match(r"Blender(?: v(\d+)\.(\d+))?", layer.documentation)
    except UnicodeError:
        return None
    if not found:
        return None
    unit = layer.pseudoRoot.GetInfo(UsdGeom.Tokens.metersPerUnit)
    return BlenderExport(tuple(map(int, found.groups("0"))), unit)
