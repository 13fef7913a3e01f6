"""Finds a prim's controls, and refuses those that nothing has read."""

import dataclasses
import functools
import re
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

from pxr import Sdf, Usd, UsdGeom

from composition.prim_types import type_of
from context import Context, Refusal
from controls import harmless
from controls.idle import (
    BLURRED,
    CAMERA,
    CARRIED,
    DEFOCUSED,
    KINDS,
    LIGHT,
    MOTIONS,
    MOVING,
    SETTINGS,
    VOLUME,
)
from controls.rules import as_on_a_lamp, awaited_by, is_always_idle, rule_for_any_subject, rules_of

RENDERERS = "arnold|ri|karma|cycles|moonray|redshift|vray|octane|nsi|rpr|omni:rtx|omni:lensdistortion|photometric"
# Omniverse's have no namespace.
LOOSE = (
    "doNotCastShadows|invisibleToSecondaryRays|hideForCamera|isMatteObject|holdoutObject|singleSided|isVolume|isProjector"
    "|cameraProjectionType"
)
CONTROL = re.compile(rf"(?:primvars:|inputs:)?((?:{RENDERERS}):.+|{LOOSE}|motion:velocityScale)")
INHERITED = "primvars:", "ri:attributes:", "motion:"


@dataclasses.dataclass(frozen=True, slots=True)
class Control:
    owner: Sdf.Path  # Of the prim that has it.
    values: Sequence[Any]  # One, unless it is an array.
    is_inherited: bool

    def reaches(self, prim: Usd.Prim) -> bool:
        """Of its owner, or of a prim below that."""
        return self.is_inherited or self.owner == prim.GetPath()


Controls = Mapping[str, Control]


@functools.cache
def bare_name(attribute: str) -> str | None:
    """A control's name without the prefixes that come and go. It is None for any other attribute."""
    return found[1].replace("arnold:global:", "arnold:") if (found := CONTROL.fullmatch(attribute)) else None


@functools.cache
def control_name(attribute: str) -> str | None:
    """The same, but None for a control that is harmless."""
    name = bare_name(attribute)
    return None if not name or harmless.ANYWHERE.match(as_on_a_lamp(name)) else name


def controls_among(attributes: Iterable[str]) -> dict[str, str]:
    """The attribute of each control, by its bare name. A primvar overrules a plain attribute."""
    return {name: attribute for attribute in sorted(attributes) if (name := bare_name(attribute))}


def with_controls_of(context: Context, prim: Usd.Prim, attributes: Iterable[str], outer: Controls) -> Controls:
    """Adds those among a prim's attributes to those from above. One that is blocked or idle takes its name away."""
    controls = dict(outer)
    for attribute in sorted(attributes):  # A primvar overrules a plain attribute.
        if name := control_name(attribute):
            values = _values_of(context, prim, attribute)
            if all(is_always_idle(name, value) for value in values):
                controls.pop(name, None)
            else:
                controls[name] = Control(prim.GetPath(), values, attribute.startswith(INHERITED))
    return controls


def traits_of(controls: Controls) -> frozenset[tuple[str, str]]:
    """Equal for instances in whose prototypes the same would be refused."""
    return frozenset((name, str(one.values) if rules_of(name) or rule_for_any_subject(name).tests else "") for name, one in controls.items())


class Surroundings:
    """Answers the questions that the tests of idle.py ask about one prim."""

    def __init__(self, context: Context, prim: Usd.Prim, controls: Controls) -> None:
        self._context, self._prim, self._controls = context, prim, controls

    def __call__(self, name: str) -> Any:
        if name in self._controls:
            return self._controls[name].values[0]
        return self._context.get(self._prim, controls_among(self._prim.GetAuthoredPropertyNames()).get(name, name))

    @property
    def type_name(self) -> str:
        return str(type_of(self._prim))

    def shaders_at(self, path: str) -> list[str]:
        paths = [Sdf.Path(path).GetPrimPath()] if path.startswith("/") and Sdf.Path.IsValidPathString(path) else []
        names = []
        for one in paths:
            if node := self._context.stage.find(one):
                kind = node.GetTypeName()
                names.append(self._context.get(node, "info:id") or (kind if kind.startswith("Pxr") else None))
                sources = (source.GetPrimPath() for port in node.GetAuthoredAttributes() for source in port.GetConnections())
                paths += [source for source in dict.fromkeys(sources) if source not in paths]
        return list(filter(None, names))


def refuse_unread(
    context: Context, prim: Usd.Prim, controls: Controls, read: Collection[Sdf.Path], subjects: Sequence[str], if_carried: Collection[str] = ()
) -> None:
    """`subjects` are all that the prim is. The first has the controls that are not known, and those `if_carried` hold only if an instance moves."""
    used = {(path.GetPrimPath(), name) for path in read if (name := control_name(path.name))}
    get = Surroundings(context, prim, controls)
    for name, control in controls.items():
        is_own = control.owner == prim.GetPath()
        if (control.owner, name) in used or not control.reaches(prim):
            continue
        for subject, awaited in _subjects_acted_on(name, subjects, is_own):
            if rules_of(name).get(subject, rule_for_any_subject(name)).finds_idle(control.values, get):
                continue
            whose = "" if is_own else f", from {control.owner},"
            refusal = Refusal(str(prim.GetPath()), KINDS[subject], f"its {name}{whose} is ignored", name)
            if awaited or subject in if_carried:
                context.refuse_if_stage_has(awaited or CARRIED, refusal)
            elif subject not in MOTIONS or context.shutter().is_open:
                context.unsupported(prim, refusal.kind, refusal.text, name)


def _subjects_acted_on(name: str, subjects: Sequence[str], is_own: bool) -> list[tuple[str, str | None]]:
    """Each comes with the subject that the stage must have for the control to act, if there is one."""
    rules, first = rules_of(name), subjects[0]
    if first == SETTINGS and SETTINGS not in rules:
        if harmless.IN_SETTINGS.match(name):
            return []
        if rules:  # Karma's settings hold the defaults of every object's controls.
            return [(subject, None if subject in (LIGHT, CAMERA) else subject) for subject in rules]
    found = [subject for subject in subjects if subject in rules]
    # Renderers give a light the controls of shapes too, with meanings of their own.
    is_of_a_light = first == LIGHT and is_own and not rules.keys() <= set(MOTIONS)
    if not found and (not rules or is_of_a_light):
        found = [first]
    return [(subject, awaited_by(name) if subject in (LIGHT, SETTINGS) else None) for subject in found]


def refuse_own_controls(context: Context, prim: Usd.Prim, subject: str, read: Collection[Sdf.Path] = ()) -> None:
    """Of a camera or of settings, which inherit none."""
    if controls := with_controls_of(context, prim, prim.GetAuthoredPropertyNames(), {}):
        refuse_unread(context, prim, controls, read, [subject, *((BLURRED, MOVING) if _may_move(prim) else ())])


def refuse_what_waited(context: Context, is_defocused: bool, lights: Collection[str]) -> None:
    """Once the whole stage has been read, refuses the controls that have turned out to have something to act on.
    `lights` has the names of the shot's. Any other light is baked as a glow, which no shot can take away."""
    subjects = context.findings.subjects | ({DEFOCUSED} if is_defocused else set()) | ({BLURRED} if context.findings.uses_shutter else set())
    for subject, refusal in context.waiting_refusals:
        if subject in subjects and (subject not in MOTIONS or context.shutter().is_open):
            context.stream.unsupported(*refusal)
        elif subject == VOLUME and awaited_by(refusal.name) == VOLUME:  # A shot may add fog.
            is_baked = refusal.kind == KINDS[LIGHT] and refusal.place not in lights
            context.stream.unsupported(*refusal._replace(place="the mesh light " * is_baked + refusal.place), is_only_in_fog=True)


def _may_move(prim: Usd.Prim) -> bool:
    above = map(prim.GetStage().GetPrimAtPath, prim.GetPath().GetPrefixes())
    return any(one.TransformMightBeTimeVarying() for one in map(UsdGeom.Xformable, above) if one)


def _values_of(context: Context, prim: Usd.Prim, name: str) -> Sequence[Any]:
    if not (attribute := prim.GetAttribute(name)):
        return list(map(str, prim.GetRelationship(name).GetTargets()))
    if attribute.HasAuthoredConnections() and (sources := attribute.GetConnections()):
        return list(map(str, sources))
    value = context.value(attribute)
    if value is None or (isinstance(value, Sdf.AssetPath) and not value.path):
        return []
    values: Sequence[Any] = value if attribute.GetTypeName().isArray else [value]
    return values
