"""Which controls can act on a prim that the walk meets."""

from collections.abc import Collection

from pxr import Sdf, Usd, UsdGeom, UsdLux

from composition.prim_types import ARNOLDS_SWITCH, is_arnolds_light, type_of
from composition.speeds import speeds_named
from composition.traversal import Scope
from context import Context
from controls.idle import (
    BLURRED,
    COASTING,
    CURVES,
    DEFORMING,
    LIGHT,
    MESH,
    MOVING,
    POINTS,
    SEEN,
    SHAPE,
    SWARM_COASTING,
    SWARMING,
    VOLUME,
)
from controls.rules import rules_of
from controls.unread import Surroundings, refuse_unread, with_controls_of
from geometry.movers import change_of_form, deforms
from shading.looks import Look
from shot.own_depths import depths_among

FORMS = {"BasisCurves": CURVES, "Points": POINTS, "Volume": VOLUME, "Sphere": SHAPE}


def with_blur_as_asked(context: Context, prim: Usd.Prim, scope: Scope) -> Scope:
    """A shape is drawn sharp if its controls turn off every way in which it moves.
    A prototype is left as it is, since it does not know how its instances move."""
    if scope.prototypes or not prim.IsA(UsdGeom.Gprim):
        return scope
    get = Surroundings(context, prim, scope.controls)
    turned_off = {
        subject
        for name, control in scope.controls.items()
        for subject, rule in rules_of(name).items()
        if subject in (MOVING, DEFORMING) and control.reaches(prim) and not rule.finds_idle(control.values, get)
    }
    ways = {MOVING, DEFORMING}.intersection(_motions_of(context, prim, scope)) if turned_off else set()
    return scope.but(blur_scale=0) if ways and ways <= turned_off else scope


def check_gprim(context: Context, prim: Usd.Prim, scope: Scope, looks: list[Look], read: Collection[Sdf.Path]) -> None:
    """Notes what the prim is, and refuses each of its controls that is not among those that were `read`."""
    shines_for_arnold = "arnold:light" in scope.visibility.values and is_arnolds_light(prim) and context.get(prim, ARNOLDS_SWITCH)
    if not prim.IsA(UsdGeom.Gprim) or (scope.visibility.hides_from_all and not shines_for_arnold):
        return
    subjects = [FORMS.get(type_of(prim), MESH), SHAPE, SEEN, *sorted({subject for look in looks for subject in look.subjects})]
    subjects += _motions_of(context, prim, scope)
    context.findings.subjects.update(subjects)
    if not scope.controls:
        return
    context.findings.depths.update(depths_among({name: one for name, one in scope.controls.items() if one.reaches(prim)}))
    if shines_for_arnold or (prim.HasAPI(UsdLux.LightAPI) and context.get(prim, "inputs:intensity")):
        subjects.append(LIGHT)
    # A prototype does not know whether its instances move.
    if_carried = [one for one in (BLURRED, MOVING) if one not in subjects] if scope.prototypes and scope.blur_scale else []
    refuse_unread(context, prim, scope.controls, read, [*subjects, *if_carried], if_carried)


def check_light(context: Context, prim: Usd.Prim, scope: Scope, read: Collection[Sdf.Path]) -> None:
    """The walk has taken the primvars of visibility for shapes, so the light's own are judged here again."""
    controls = with_controls_of(context, prim, prim.GetAuthoredPropertyNames(), scope.controls)
    refuse_unread(context, prim, controls, read, [LIGHT, *((BLURRED, MOVING) if scope.motion else ())])


def check_instancer(context: Context, prim: Usd.Prim, scope: Scope) -> None:
    """Judges only the controls of its instances' motion. The shapes in its prototypes inherit the rest."""
    of_instances = {DEFORMING: SWARMING, COASTING: SWARM_COASTING}
    if subjects := [of_instances[one] for one in _motions_of(context, prim, scope) if one in of_instances]:
        context.findings.subjects.update(subjects)
        refuse_unread(context, prim, {name: one for name, one in scope.controls.items() if rules_of(name)}, (), subjects)


def _motions_of(context: Context, prim: Usd.Prim, scope: Scope) -> list[str]:
    if scope.blur_scale == 0:
        return []
    has_speeds = bool(speeds_named(prim, "velocities") or speeds_named(prim, "angularVelocities"))
    changes_form = (has_speeds or deforms(context, prim, scope)) and change_of_form(context, prim, scope, lambda _: None)
    holds = {
        BLURRED: scope.motion or changes_form or type_of(prim) == "Volume",
        MOVING: scope.motion,
        DEFORMING: changes_form,
        COASTING: changes_form and has_speeds and not _has_samples_to_blend(context, prim),
    }
    return [subject for subject in holds if holds[subject]]


def _has_samples_to_blend(context: Context, prim: Usd.Prim) -> bool:
    """Whether a renderer that ignores the prim's velocities would still blur it, by its points at other times."""
    points = prim.GetAttribute("points") or prim.GetAttribute("positions")
    if not points or not points.ValueMightBeTimeVarying():
        return False
    frame = context.time.GetValue()
    return len({len(points.Get(time) or ()) for time in (frame - 1, frame, frame + 1)}) == 1
