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


def _as_export(layer):
    try:
        found = re.match(r"Blender(?: v(\d+)\.(\d+))?", layer.documentation)
    except UnicodeError:
        return None
    if not found:
        return None
    unit = layer.pseudoRoot.GetInfo(UsdGeom.Tokens.metersPerUnit)
    return BlenderExport(tuple(map(int, found.groups("0"))), unit)
