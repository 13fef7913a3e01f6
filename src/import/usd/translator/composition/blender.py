"""Tells what Blender has exported, so that its exporter's slips can be undone."""

import dataclasses
import re

from pxr import Sdf, UsdGeom


@dataclasses.dataclass(frozen=True)
class BlenderExport:
    version: tuple  # Two numbers.
    meters_per_unit: float  # Of its own layer, whatever the stage says.


def blender_export_of(prim):
    """The export that defines a prim, or None. Other layers may override it, or bring it into their stage."""
    layers = (spec.layer for spec in prim.GetPrimStack() if spec.specifier == Sdf.SpecifierDef)
    return next(filter(None, map(_as_export, layers)), None)


def meters_per_unit_as_placed(prim, export, time):
    """The export's own unit, unless the stage declares another and has scaled the export to suit it. Blender's
    root is scaled from metres to the export's unit, so its scale in the stage tells which of the two holds."""
    stage = prim.GetStage()
    own, declared = export.meters_per_unit, UsdGeom.GetStageMetersPerUnit(stage)
    if not UsdGeom.StageHasAuthoredMetersPerUnit(stage) or declared == own or declared <= 0:
        return own
    root = prim
    while not root.GetParent().IsPseudoRoot() and blender_export_of(root.GetParent()):
        root = root.GetParent()
    scale = abs(UsdGeom.XformCache(time).GetLocalToWorldTransform(root).GetDeterminant3()) ** (1 / 3)
    is_nearer_the_smaller_unit = scale * scale * own * declared > 1
    return min(own, declared) if is_nearer_the_smaller_unit else max(own, declared)


def _as_export(layer):
    try:
        found = re.match(r"Blender(?: v(\d+)\.(\d+))?", layer.documentation)
    except UnicodeError:
        return None
    if not found:
        return None
    unit = layer.pseudoRoot.GetInfo(UsdGeom.Tokens.metersPerUnit)
    return BlenderExport(tuple(map(int, found.groups("0"))), unit)
