"""An assistant is a fork of the translator that walks some stretches of the stage, and reports on each."""

import dataclasses
from collections.abc import Iterable
from multiprocessing.connection import Connection
from typing import Any

from pxr import Usd

from composition.names import Claim
from composition.traversal import Scope
from sharing.stretches import Descent, Stop
from stream import Stream
from world import World


@dataclasses.dataclass(slots=True)
class Turn:
    """What one prim gives."""

    records: list[tuple[str | None, bytes]] = dataclasses.field(default_factory=list)
    objects: list[tuple[str, str, Any]] = dataclasses.field(default_factory=list)  # A name, a path, and the rest of an Object.
    overrides: dict[str, Any] = dataclasses.field(default_factory=dict)
    # Its path, if the translator must read it itself. Lights and refusals are named after the first prim that has them.
    handed_back: str | None = None


@dataclasses.dataclass
class Report:
    turns: list[Turn] | None  # None hands the whole stretch back.
    claims: list[Claim]
    variants: list[set[str]]
    is_animated: bool
    has_lighting: bool
    uses_shutter: bool
    hidden: set[str]
    has_lamp: bool
    spare_cameras: set[str]
    subjects: set[str]
    passed_by: list[str]


class Assistant:
    """It is the outlet of its own copy of the stream."""

    def __init__(self, world: World, questions: Connection) -> None:
        self._world = world
        self._questions = questions
        self._turns: list[Turn] = []
        self._troubles_handed_back = 0
        world.context.stream.outlet = self

    def walk(self, descent: Descent, stretch: list[Stop]) -> Report:
        context, traversal = self._world.context, self._world.traversal
        self._turns = [Turn()]
        self._troubles_handed_back = context.stream.troubles = 0
        context.stage.names.claims.clear()
        context.hidden.clear()
        context.passed_by.take()  # Those of earlier stretches are left to the translator.
        for stop in stretch:
            if not (found := descent.to(stop.path)):
                continue
            goes_under = stop.is_whole and traversal.goes_under(found[0])
            if traversal.yields(*found):
                self._add(*found)
            for inner in traversal.under(context.stage.usd.GetPrimAtPath(stop.path), found[1]) if goes_under else ():
                self._add(*inner)
        context.stage.report_complaints(stretch[-1].path)
        context.stage.check_files()
        turns = self._turns if context.stream.troubles == self._troubles_handed_back else None
        notes = context.has_lighting, context.uses_shutter, context.hidden, context.has_lamp, context.spare_cameras, context.subjects
        return Report(turns, context.stage.names.claims, context.stage.variants.offered(), context.stage.is_animated, *notes, context.passed_by.take())

    def put(self, shared: str | None, pieces: Iterable[Any]) -> None:
        self._turns[-1].records.append((shared, b"".join(pieces)))

    def answer(self, _stream: Stream, question: dict[str, object]) -> Any:
        self._questions.send(question)
        return self._questions.recv()

    def begin_turn(self) -> None:
        self._turns.append(Turn())

    def _add(self, prim: Usd.Prim, scope: Scope) -> None:
        stream, writer, path = self._world.context.stream, self._world.writer, prim.GetPath()
        before = stream.troubles
        writer.objects.clear()
        writer.overrides.clear()
        writer.world.lights.clear()
        is_of_the_shot = self._world.add(prim, scope)
        turn = self._turns[-1]
        turn.overrides = dict(writer.overrides)
        if is_of_the_shot or stream.troubles > before:
            self._troubles_handed_back += stream.troubles - before
            turn.records, turn.handed_back = [], str(path)
            self.begin_turn()  # For what is said on the way to the next prim.
        else:
            turn.objects = [(name, str(one.path), one[1:]) for name, one in writer.objects.items()]
