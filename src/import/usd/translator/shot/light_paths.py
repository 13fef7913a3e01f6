"""Tells whether a light path expression asks for exactly the light that one of Ferry's layers has."""

import dataclasses
import itertools
import re

SCATTERINGS = frozenset(map("".join, itertools.product("RT", "DGS")))  # As "RD", a diffuse reflection.
DIFFUSE = frozenset(("RD", "TD"))
SOURCES = frozenset("LO")  # Lights and glowing objects. A dome is a light, so the background adds nothing.
EVENTS = SCATTERINGS | SOURCES

LETTERS = r"[A-Z.]|\[\^?[A-Z]+\]"
STEP = re.compile(rf"(?:<({LETTERS})({LETTERS})?(?:'([^']+)')?>|({LETTERS}))([*+]?)")


@dataclasses.dataclass(frozen=True)
class Step:
    events: frozenset[str]
    repeats: bool = False  # Any number of times, or none.
    group: str = ""


def layer_of_expression(expression: str) -> tuple[str, str] | None:
    """One of a shot's `aovs`, or "beauty"; and for `light_groups`, the group. None if it is no such layer."""
    steps = _steps_after_the_camera(expression)
    if not steps:
        return None
    source = Step(SOURCES) if steps[-1].repeats and steps[-1].events >= SOURCES else steps.pop()
    if source.repeats or not source.events & SOURCES or any(step.group for step in steps):
        return None
    anything = bool(steps) and steps[-1].repeats and steps[-1].events >= SCATTERINGS
    if source.group:
        return ("light_groups", source.group) if anything and len(steps) == 1 and "L" in source.events else None
    if not source.events >= SOURCES:
        return None
    if not steps:
        return "emission", ""
    if anything and len(steps) == 1:
        return "beauty", ""
    if anything and len(steps) == 2 and not steps[0].repeats:
        layer = {DIFFUSE: "diffuse", SCATTERINGS - DIFFUSE: "specular"}.get(steps[0].events)
        return (layer, "") if layer else None
    return None


def _steps_after_the_camera(expression: str) -> list[Step] | None:
    text = "".join(expression.split()).replace("[<L.>O]", "[LO]")
    if text.startswith("lpe:"):  # RenderMan's, whose S is glossy scattering as well.
        text = re.sub(r"'[^']*'|\[[A-Z]*S[A-Z]*\]", _with_glossy, text.removeprefix("lpe:"))
    if not re.fullmatch(rf"C(?:{STEP.pattern})+", text):
        return None
    steps = []
    for kind, scattering, group, lone, count in STEP.findall(text[1:]):
        if lone:
            events = _named_by(lone)
        else:
            events = _named_by(kind) & _named_by(scattering or ".")
        if count:
            steps.append(Step(events, True, group))
        if count != "*":
            steps.append(Step(events, False, group))
    return steps


def _with_glossy(match: re.Match[str]) -> str:
    return match[0] if match[0].startswith("'") else match[0].replace("S", "GS")


def _named_by(letters: str) -> frozenset[str]:
    named = frozenset(event for event in EVENTS if letters == "." or set(event) & set(letters))
    return EVENTS - named if letters.startswith("[^") else named
