"""Levels of detail, by UsdLod. The children of a root are alternatives, of which a render shows one.

A scene is baked for any camera, so Ferry uses no heuristic. The schema then asks for the root's default level.
"""

import dataclasses
import math

from pxr import Sdf, Usd

from composition.distinct import ACTIVE_PRIMS
from context import Context

ROOT, OVERRIDE = "LODRootAPI", "LODOverrideAPI"
CHOICES = ("lod:default:index", "lod:override:mode", "lod:override:index")


@dataclasses.dataclass(frozen=True)
class Detail:
    """What a prim says about the levels under it."""

    mode: str = "noOverride"  # These two are those of the nearest override.
    index: float = 0
    may_change: bool = False  # Whether another frame may choose otherwise.
    left_out: frozenset[str] = frozenset()  # The names of the prim's children that are levels, and are not chosen.

    def inherited(self) -> "Detail":
        """As the prims below have it."""
        return dataclasses.replace(self, left_out=frozenset()) if self.left_out else self


def detail_of(context: Context, prim: Usd.Prim, outer: Detail) -> Detail:
    # An older USD leaves a schema that it does not know out of the first list.
    detail, schemas = outer.inherited(), (*prim.GetAppliedSchemas(), *prim.GetPrimTypeInfo().GetAppliedAPISchemas())
    if ROOT not in schemas and OVERRIDE not in schemas:
        return detail
    if any(one and one.ValueMightBeTimeVarying() for one in map(prim.GetAttribute, CHOICES)):
        context.findings.is_animated = True
        detail = dataclasses.replace(detail, may_change=True)
    if OVERRIDE in schemas and (mode := context.get(prim, "lod:override:mode", "inherited")) != "inherited":
        detail = dataclasses.replace(detail, mode=mode, index=context.get(prim, "lod:override:index", 0))
    if ROOT not in schemas or detail.mode == "allLOD":
        return detail
    context.findings.needs.add(str(prim.GetPath()))  # Which level shows depends on all of its children.
    children = prim.GetFilteredChildren(ACTIVE_PRIMS)
    for child in children:
        context.stage.note_sources(child)
    levels = [child.GetName() for child in children if child.GetSpecifier() == Sdf.SpecifierDef or child.HasPayload()]
    if detail.mode not in ("indexedLOD", "noLOD") and prim.GetRelationship("lod:heuristics").GetTargets():
        context.warn(prim, "Ferry uses no heuristic of levels of detail, and shows the level at lod:default:index")
    index = detail.index if detail.mode == "indexedLOD" else context.get(prim, "lod:default:index", 0)
    if levels and detail.mode != "noLOD":
        del levels[math.floor(min(max(index, 0), len(levels) - 1) + 0.5)]
    return dataclasses.replace(detail, left_out=frozenset(levels))
