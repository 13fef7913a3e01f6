"""Refuses what moves or deforms while the shutter is open, since Ferry draws it at one time."""

import dataclasses
import itertools
from typing import Any

import numpy
from pxr import Gf, Sdf, Usd, UsdGeom, UsdLux

from composition.traversal import Scope
from context import Context
from geometry.points import rig_of
from stream import blaming

PLACES = ("points", "positions")
SPEEDS = ("velocities", "accelerations", "angularVelocities")
# What else gives a shape, an instancer or a light its form.
FORMS = (
    *("orientations", "orientationsf", "scales", "widths", "primvars:widths"),
    *("size", "radius", "radiusTop", "radiusBottom", "height", "width", "length"),
    *("inputs:radius", "inputs:width", "inputs:height", "inputs:length"),
)
POSES = ("translations", "rotations", "scales")  # Of an animation's joints.
SHAPING = frozenset((*PLACES, *SPEEDS, *FORMS))
SPLINE_STEPS = 8


@dataclasses.dataclass(frozen=True)
class Suspect:
    prim: Sdf.Path
    top: Sdf.Path  # Transforms above it do not count.
    skeleton: Sdf.Path | None = None
    poses: tuple[Sdf.Path, ...] = ()  # The attributes of the animation that it follows.


class Movers:
    """The camera may be the last prim of a stage. So prims that may move are noted as they are drawn, and are
    looked at again if its shutter turns out to be open."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._suspects: dict[Sdf.Path, Suspect] = {}

    def note(self, prim: Usd.Prim, scope: Scope) -> None:
        shaping = map(prim.GetAttribute, SHAPING.intersection(prim.GetAuthoredPropertyNames()))
        may_deform = any(each.GetName() in SPEEDS or each.ValueMightBeTimeVarying() for each in shaping)
        rig = rig_of(self._context, prim, scope)
        if may_deform or scope.is_moving:
            self._context.stage.is_animated = True
        elif not rig:
            return
        suspect = Suspect(prim.GetPath(), scope.prototypes[-1][0] if scope.prototypes else Sdf.Path.absoluteRootPath)
        if rig:
            skeleton, skinning, pose = rig
            names = POSES * skinning.HasJointInfluences() + ("blendShapeWeights",) * skinning.HasBlendShapes()
            animation = pose.GetAnimQuery()
            poses = tuple(animation.GetPrim().GetPath().AppendProperty(name) for name in names) if animation else ()
            suspect = dataclasses.replace(suspect, skeleton=skeleton.GetPath(), poses=poses)
        self._suspects[suspect.prim] = suspect

    def refuse_those_that_move(self, opens: float, closes: float) -> None:
        """The times are from the frame."""
        if not closes > opens:
            return
        stage = self._context.stage
        shutter = Shutter(self._context, opens, closes)
        for path, suspect in self._suspects.items():
            with blaming(path):
                if shutter.blurs(suspect):
                    text = "it moves or deforms while the shutter is open, and is drawn standing still"
                    self._context.stream.unsupported(path, "motion", text)
            stage.unload_if_short_of_memory(path)


class Shutter:
    def __init__(self, context: Context, opens: float, closes: float) -> None:
        self._stage = context.stage
        self._now = context.time.GetValue()
        self._start, self._end = self._now + min(opens, 0), self._now + max(closes, 0)
        self._known: dict[tuple[Sdf.Path, bool], bool] = {}  # By an attribute's path.

    def blurs(self, suspect: Suspect) -> bool:
        prim = self._stage.find(suspect.prim)
        if UsdGeom.MotionAPI(prim).ComputeMotionBlurScale(self._now) == 0:
            return False
        if self._is_carried(prim, suspect.top) or self._deforms(prim):
            return True
        if suspect.skeleton and self._is_carried(self._stage.find(suspect.skeleton), suspect.top):
            return True
        return any(self._changes(self._stage.find(path).GetAttribute(path.name)) for path in suspect.poses)

    def _is_carried(self, prim: Usd.Prim, top: Sdf.Path) -> bool:
        is_far = prim.IsA(UsdLux.DistantLight) or prim.GetTypeName().startswith("DomeLight")
        while prim and prim.GetPath().HasPrefix(top):
            if xformable := UsdGeom.Xformable(prim):
                operations = xformable.GetOrderedXformOps()
                if any(self._changes(operation.GetAttr(), only_turns=is_far) for operation in operations):
                    return True
                if xformable.GetResetXformStack():
                    break
            prim = prim.GetParent()
        return False

    def _deforms(self, prim: Usd.Prim) -> bool:
        places = next(filter(None, map(prim.GetAttribute, PLACES)), None)
        speeds = [name for name in SPEEDS if places and self._goes_with(prim.GetAttribute(name), places)]
        if any(numpy.any(prim.GetAttribute(name).Get(self._now)) for name in speeds):
            return True
        # Velocities take the place of the samples on either side.
        names = FORMS if "velocities" in speeds else (*FORMS, *PLACES)
        return any(self._changes(prim.GetAttribute(name)) for name in names)

    def _goes_with(self, speeds: Usd.Attribute, places: Usd.Attribute) -> bool:
        """USD ignores speeds of another count, or that were sampled at another time."""
        if not speeds or not speeds.HasAuthoredValue():
            return False
        own, other = (
            (len(each.Get(self._now) or ()), each.GetBracketingTimeSamples(self._now)[:1]) for each in (speeds, places)
        )
        return own == other

    def _changes(self, attribute: Usd.Attribute, only_turns: bool = False) -> bool:
        if not attribute or not attribute.ValueMightBeTimeVarying():
            return False
        if only_turns and attribute.GetName().startswith("xformOp:translate"):
            return False
        key = attribute.GetPath(), only_turns
        if key not in self._known:
            values = map(attribute.Get, self._times_of(attribute))
            if only_turns and attribute.GetTypeName() == Sdf.ValueTypeNames.Matrix4d:
                values = map(Gf.Matrix4d.ExtractRotationMatrix, values)
            self._known[key] = any(itertools.starmap(_differ, itertools.pairwise(values)))
        return self._known[key]

    def _times_of(self, attribute: Usd.Attribute) -> list[float]:
        """Those of the samples that the shutter reaches. A value between two equal ones may be rounded."""
        if not (before := attribute.GetBracketingTimeSamples(self._start)):
            return numpy.linspace(self._start, self._end, SPLINE_STEPS + 1).tolist()
        after = attribute.GetBracketingTimeSamples(self._end)
        return attribute.GetTimeSamplesInInterval(Gf.Interval(before[0], after[1]))


def _differ(one: Any, other: Any) -> bool:
    """USD holds a value, and so blurs nothing, up to a sample that has none or another count of them."""
    if one is None or other is None or (hasattr(one, "__len__") and len(one) != len(other)):
        return False
    return bool(one != other)
