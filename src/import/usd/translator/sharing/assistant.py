"""An assistant is a fork of the translator that reads some units of the stage, and reports on each."""

import dataclasses
from collections.abc import Iterable
from multiprocessing.connection import Connection
from typing import Any

from pxr import Usd, UsdGeom

from composition.traversal import Scope
from findings import Findings
from sharing.descent import Descent
from sharing.reader import UnitReader
from sharing.scribe import Turn, plain_objects
from sharing.units import Unit
from stream import Stream
from world import World


@dataclasses.dataclass
class Report:
    """What one unit gives."""

    turns: list[Turn] | None  # None hands the whole unit back.
    findings: Findings


class Assistant:
    """It is the outlet of its own copy of the stream."""

    def __init__(self, world: World, descent: Descent, questions: Connection) -> None:
        self._world = world
        self._reader = UnitReader(world, descent, self._add)
        self._questions = questions
        self._turns: list[Turn] = []
        self._troubles_handed_back = 0
        world.context.stream.outlet = self

    def read(self, stretch: list[Unit]) -> tuple[list[Report], Turn]:
        """Returns a report on each unit, and a turn with their memos and the files which were checked after all of them."""
        reports = list(map(self._report_on, stretch))
        self._turns = [Turn()]
        self._world.context.stage.check_files()
        if scribe := self._world.context.stream.scribe:
            scribe.send()
        return reports, self._turns[0]

    def _report_on(self, unit: Unit) -> Report:
        stream, stage = self._world.context.stream, self._world.context.stage
        self._turns = [Turn()]
        self._troubles_handed_back = stream.troubles = 0
        for level in stage.notebook.levels:
            level.passed_by.take()  # Those of earlier units are left to the translator.
        findings = self._reader.read(unit)
        return Report(self._turns if stream.troubles == self._troubles_handed_back else None, findings)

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
        writer.world.lights.clear()
        is_of_the_shot = self._world.add(prim, scope)
        turn = self._turns[-1]
        if is_of_the_shot or stream.troubles > before:
            self._troubles_handed_back += stream.troubles - before
            turn.records, turn.handed_back = [], str(path)
            if not prim.IsA(UsdGeom.Gprim):  # The translator may know its prototypes already, and so not read these.
                writer.forget_fickle_looks()
            self.begin_turn()  # For what is said on the way to the next prim.
        else:
            turn.objects = plain_objects(writer.objects.items())
