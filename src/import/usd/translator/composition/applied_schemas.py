"""Refuses the applied schemas that change a picture in a way that Ferry does not.

The library has the schemas of no host and no studio, so those are judged by their names. A renderer's own schemas only declare
controls, which are judged one by one. tests/system/usd/test_usd_schemas.py has a verdict on each of USD's own.
"""

import functools

from pxr import Usd

from composition.prim_types import words_of
from context import Context

# A schema with one of these words has the renderer make, move or cut geometry.
SHAPING_WORDS = {"procedural", "deform", "deformer", "displace", "groom", "scatter", "instancer", "crowd", "ocean", "section"}
SIMULATION_WORDS = {"physics", "physx"}
# Houdini adds its schemas to the stage that it renders, so one that is not known to be for its editors is refused.
OF_HOUDINIS_EDITORS = {
    "HoudiniCameraPlateAPI",
    "HoudiniEditableAPI",
    "HoudiniNodeGraphContainerAPI",
    "HoudiniSelectableAPI",
    "HoudiniViewportGuideAPI",
    "HoudiniViewportLightAPI",
    "HoudiniXformCommonAPI",
}
BARN_DOORS = "HoudiniLightBarnDoorAPI"  # See ../shot/light_filters.py.
BACK_PLATE = "BackPlateAPI"


def refuse_applied_schemas(context: Context, prim: Usd.Prim) -> None:
    """Of a prim that is shown."""
    for applied in prim.GetPrimTypeInfo().GetAppliedAPISchemas():
        if _shapes_geometry(name := applied.partition(":")[0]):
            context.unsupported(prim, "renderer-nodes", f"what its {applied} does at render time is left out", name)
        elif name == BACK_PLATE:
            refuse_back_plates(context, prim, is_in_use=False)


def refuse_back_plates(context: Context, camera: Usd.Prim, is_in_use: bool) -> None:
    """A plate is seen by its own camera, by every camera or by none."""
    for name, _, plate in (applied.partition(":") for applied in camera.GetPrimTypeInfo().GetAppliedAPISchemas()):
        if name == BACK_PLATE and getattr(context.get(camera, f"backPlate:{plate}:image"), "path", ""):
            seen_by = context.get(camera, f"backPlate:{plate}:plateVisibility", "solo")
            if seen_by == "all" or (seen_by == "solo" and is_in_use):
                context.unsupported(camera, "camera", f"its back plate {plate} is left out", name)


@functools.cache
def _shapes_geometry(name: str) -> bool:
    words = words_of(name)
    if words[:1] == ["houdini"]:
        return name not in (*OF_HOUDINIS_EDITORS, BARN_DOORS)
    return "Procedural" in name or (not SHAPING_WORDS.isdisjoint(words) and SIMULATION_WORDS.isdisjoint(words))
