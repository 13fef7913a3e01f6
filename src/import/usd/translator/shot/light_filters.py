"""A light's filters, as its barn doors, its blockers, its gobo and a factor on its luminance."""

import dataclasses
import math
from typing import Any

import numpy
from pxr import Gf, Usd, UsdGeom, UsdLux, UsdShade

from composition.prim_types import type_of
from composition.traversal import Scope, compose, normalized
from context import Context
from shading.images import File
from shot.filter_nodes import RANGE, READERS, Blocker, Doors, NodeInputs, Slide
from shot.light_inputs import Array, LightInputs
from shot.light_refusals import arnolds_shaders, outputs_of
from stream import require_finite

SIDES = ("left", "right", "top", "bottom")
MOST_BLOCKERS = 64


@dataclasses.dataclass
class Filters:
    factor: Array | float = 1
    doors: dict[str, list[float]] = dataclasses.field(default_factory=dict)  # As the shot has them.
    blockers: list[Blocker] = dataclasses.field(default_factory=list)
    gobo: File | None = None

    @property
    def reach_out(self) -> bool:
        """Whether a blocker belongs to a prototype around the light's own."""
        return any(blocker.outside for blocker in self.blockers)

    def placed(self, transform: Array) -> "Filters":
        """In the copy of the light's prototype that has this transform at the frame's own time."""

        def place(blocker: Blocker) -> Blocker:
            if blocker.outside == 0:
                return dataclasses.replace(blocker, transform=compose(blocker.transform, transform))
            return dataclasses.replace(blocker, outside=blocker.outside and blocker.outside - 1)

        return dataclasses.replace(self, blockers=list(map(place, self.blockers)))

    @staticmethod
    def projects(placed: dict[str, Any], course: Array) -> bool:
        """Whether a light, as it has been placed, can have a gobo."""
        return bool(placed["type"] == "spot" and placed["outer_angle"] < 90 and _volume_of(course[0]) > 0)

    def keys_for(self, placed: dict[str, Any], course: Array) -> dict[str, Any]:
        """Those to add to the shot's light, which has been placed by the first of those transforms."""
        keys: dict[str, Any] = dict(self.doors)
        if self.doors and _volume_of(course[0]) < 0:
            keys = {key: [right, left, top, bottom] for key, (left, right, top, bottom) in keys.items()}
        if self.doors and placed["type"] not in ("spot", "rectangle"):
            keys["ies_up"] = placed.get("ies_up", course[0][1, :3].tolist())
        if self.gobo and self.projects(placed, course):
            keys |= {"gobo": self.gobo["name"], "stretches_gobo": True}
        for blocker in self.blockers:
            if blocker.keys.get("shape") == RANGE:
                keys.setdefault("blockers", []).append(require_finite(_from_the_surface(blocker.keys, placed)))
            elif _volume_of(where := blocker.transform) != 0:
                placing = {"center": where[3, :3], "matrix": where[:3, :3].T}
                keys.setdefault("blockers", []).append(require_finite(blocker.keys | placing))
        return keys


NO_FILTERS = Filters()


def read_filters(get: LightInputs, scope: Scope, kind: str) -> Filters:
    """It refuses whatever it cannot give."""
    context, light = get.context, get.prim
    filters = Filters()
    own = Doors([get(f"barndoor{side}", 0) for side in SIDES], [get(f"barndoor{side}edge", 0) for side in SIDES])
    doors = [own]
    for name, node in _filters_of(get, scope):
        if name not in READERS:
            context.unsupported(light, "light-filters", f"a light's {name} is ignored")
            continue
        inputs = NodeInputs(context, node, name)
        effect = READERS[name](inputs)
        inputs.refuse_the_rest()
        if isinstance(effect, Doors):
            doors.append(effect)
        elif isinstance(effect, Blocker):
            if not name.startswith("arnold:"):
                effect = _placed_by(context, scope, node, effect)
            filters.blockers.append(effect)
        elif isinstance(effect, list):
            if effect and kind in ("DomeLight", "DistantLight"):
                context.unsupported(light, "light-filters", f"the {name} of a {kind} is ignored")
            else:
                filters.blockers += effect
        elif isinstance(effect, Slide):
            if kind != "SphereLight" or not 0 < get("shaping:cone:angle", 180) < 90 or filters.gobo:
                context.unsupported(light, "light-filters", f"a light's {name} is ignored, but for the first on a sphere whose cone is under 90 degrees")
            else:
                filters.gobo, filters.factor = effect.file, filters.factor * effect.factor
        else:
            filters.factor = filters.factor * effect
    _add_doors(get, kind, [one for one in doors if any(one.solid) or any(one.soft)], filters)
    if len(filters.blockers) > MOST_BLOCKERS:
        context.unsupported(light, "light-filters", f"a light's blockers after the first {MOST_BLOCKERS} are ignored")
        del filters.blockers[MOST_BLOCKERS:]
    return filters if filters.doors or filters.blockers or filters.gobo or numpy.any(filters.factor != 1) else NO_FILTERS


def _from_the_surface(keys: dict[str, Any], placed: dict[str, Any]) -> dict[str, Any]:
    """Arnold measures a range from a ball's centre, and a shot from its surface, which on average is two thirds of the radius nearer."""
    start = keys["radius"] - (placed["radius"] * 2 / 3 if placed["type"] in ("sphere", "spot") else 0)
    return keys | {"radius": max(start, 0), "edge": max(keys["edge"] + min(start, 0), 0)}


def _filters_of(get: LightInputs, scope: Scope) -> list[tuple[str, Usd.Prim]]:
    """Each with the name of its shader. One that is inactive or hidden does nothing."""
    context = get.context
    found = [(context.get(node, "info:id", "filter"), node) for use, node in arnolds_shaders(get) if use.startswith("filters")]
    relationships = (UsdLux.LightAPI(get.prim).GetFiltersRel(), get.prim.GetRelationship("filters"))
    for target in dict.fromkeys(target for one in relationships if one for target in one.GetForwardedTargets()):
        if not (node := context.stage.find(target, get.prim.GetPath())):
            context.unsupported(get.prim, "light-filters", "a light's filter that does not exist is ignored")
        # Solaris names Arnold's filters both ways.
        elif node.IsA(UsdShade.NodeGraph) and (held := dict.fromkeys(one for _, one in outputs_of(node))):
            found += [(context.get(one, "info:id", "filter"), one) for one in held if all(one != known for _, known in found)]
        elif all(node != known for _, known in found) and node.IsActive() and all(context.get(one, "visibility") != "invisible" for one in _lineage(node, scope, _depth_of(node, scope))):
            ids = (context.get(node, f"{renderer}lightFilter:shaderId") for renderer in ("ri:", "", "kma:", "arnold:"))
            found.append((next(filter(None, ids), type_of(node) or "filter"), node))
    return found


def _depth_of(prim: Usd.Prim, scope: Scope) -> int:
    """Of the innermost prototype that is being read and has the prim. The world's is zero."""
    path = prim.GetPath()
    around = zip(scope.prototypes, scope.bases, strict=True)
    return max((depth for depth, ((root, _), base) in enumerate(around, 1) if path.HasPrefix(root) and path != base), default=0)


def _lineage(prim: Usd.Prim, scope: Scope, depth: int) -> list[Usd.Prim]:
    """The prim and those above it, within the prototype at that depth."""
    if prim.IsPseudoRoot() or (depth and prim.GetPath() == scope.bases[depth - 1]):
        return []
    return [prim, *_lineage(prim.GetParent(), scope, depth)]


def _volume_of(transform: Array) -> float:
    return float(Gf.Matrix4d(numpy.ascontiguousarray(transform)).GetDeterminant3())


def _placed_by(context: Context, scope: Scope, prim: Usd.Prim, blocker: Blocker) -> Blocker:
    """USD itself would skip the prim's own transform, since it does not know RenderMan's types."""
    depth, transform = _depth_of(prim, scope), numpy.identity(4)
    for one in _lineage(prim, scope, depth):
        xformable = UsdGeom.Xformable(one)
        if xformable or one == prim:
            context.findings.is_animated |= xformable.TransformMightBeTimeVarying()
            transform = compose(transform, normalized(xformable.GetLocalTransformation(context.time)))
            if xformable.GetResetXformStack():
                while depth and scope.bases[depth - 1] == scope.prototypes[depth - 1][0]:
                    depth -= 1  # It leaves native instances behind, and not a point instancer's.
                break
    return Blocker(blocker.keys, compose(blocker.transform, transform), len(scope.prototypes) - depth if depth else None)


def _add_doors(get: LightInputs, kind: str, doors: list[Doors], filters: Filters) -> None:
    if not doors:
        return
    cone = get("shaping:cone:angle", 180)
    if kind in ("Mesh", "DomeLight", "DistantLight") or not 0 < cone < 90:
        get.context.unsupported(get.prim, "light-filters", "barn doors are ignored, but on a lamp whose cone is under 90 degrees")
        return
    if len(doors) > 1:
        get.context.unsupported(get.prim, "light-filters", "a light's second set of barn doors is ignored")

    def angle_at(share: float) -> float:
        return round(math.degrees(math.atan((1 - 2 * share) * math.tan(math.radians(cone)))), 6)

    sides = list(zip(doors[0].solid, doors[0].soft))
    softness = [angle_at(solid) - angle_at(solid + max(soft, 0)) for solid, soft in sides]
    filters.doors = require_finite({"barn_doors": [angle_at(solid) for solid, _ in sides], "barn_softness": softness})
