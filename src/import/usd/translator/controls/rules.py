"""Looks a control up in the tables of idle.py."""

import dataclasses
import fnmatch
import functools
from collections.abc import Iterable
from typing import Any

from controls.idle import IDLE, LIGHT, OF_UNKNOWN_CONTROLS, WAITS_FOR, Get, Test, is_close

OF_A_MESH_LIGHT = "arnold:light:"


@dataclasses.dataclass(frozen=True)
class Rule:
    """Says when a control leaves one subject as Ferry draws it."""

    values: tuple[Any, ...]
    tests: tuple[Test, ...]

    def has_value(self, value: Any) -> bool:
        return any(is_close(value, idle) for idle in self.values)

    def finds_idle(self, values: Iterable[Any], get: Get) -> bool:
        return all(self.has_value(value) or any(test(value, get) for test in self.tests) for value in values)


def as_on_a_lamp(name: str) -> str:
    """The name that a control of a mesh's light has on any other light."""
    return name.replace(OF_A_MESH_LIGHT, "arnold:")


@functools.cache
def rules_of(name: str) -> dict[str, Rule]:
    """By the subjects that the control acts on. There are none if Ferry does not know the control."""
    if name.startswith(OF_A_MESH_LIGHT):
        return {LIGHT: _rule(_entries(IDLE[LIGHT], as_on_a_lamp(name)) or [])}
    return {subject: _rule(idle) for subject, table in IDLE.items() if (idle := _entries(table, name)) is not None}


@functools.cache
def rule_for_any_subject(name: str) -> Rule:
    """For a control on a prim that none of its own rules is about."""
    tables = IDLE.values() if rules_of(name) else [OF_UNKNOWN_CONTROLS]
    return _rule([one for table in tables for one in _entries(table, name) or ()])


def is_always_idle(name: str, value: Any) -> bool:
    """Whether a value is idle on every prim, whatever else that prim has."""
    return all(rule.has_value(value) for rule in rules_of(name).values() or [rule_for_any_subject(name)])


def awaited_by(name: str) -> str | None:
    """The subject that the stage must have somewhere for the control to act, if there is one."""
    return next((subject for subject, names in WAITS_FOR.items() if as_on_a_lamp(name) in names.split()), None)


def _entries(table: dict[str, tuple[Any, ...]], name: str) -> list[Any] | None:
    rows = [idle for pattern, idle in table.items() if fnmatch.fnmatchcase(name, pattern)]
    return [one for row in rows for one in row] if rows else None


def _rule(idle: list[Any]) -> Rule:
    return Rule(("", *(one for one in idle if not callable(one))), tuple(filter(callable, idle)))
