"""The walk over the world, with assistants wherever there is enough of it.

The translator takes their reports in the stage's order, and itself walks whatever they hand back or fail at. So
the records are those that it would write alone, and so is any error.
"""

import contextlib
import gc
from multiprocessing.connection import Connection, wait

from pxr import Sdf

from findings import Findings
from sharing.assistant import Assistant, Report
from sharing.descent import Descent
from sharing.processes import Fork
from sharing.reader import UnitReader
from sharing.scribe import Memo, Turn
from sharing.units import Reach, Unit, units_under
from shot.linking import Object
from studio.plugins import can_fork
from world import World

# In prims. What a payload holds is not known until it is loaded, and posing a root of skeletons takes about as long.
STRETCH_WEIGHT, PAYLOAD_WEIGHT = 128, 64
LEAST_STRETCHES = 4
LEAST_MEMORY = 24 << 20  # Of an assistant, besides what it shares with the translator.
COPIED_MEMORY = 8 << 20  # Of that, for the shared pages that it writes to.


def read_world(world: World) -> None:
    stage = world.context.stage
    descent = Descent(stage, world.traversal)
    Crew(world, descent, units_under(stage.usd.GetPseudoRoot(), stage.lenders)).walk()
    descent.finish()


def _affordable_assistants(world: World) -> int:
    return int(min(world.context.request.threads if can_fork() else 1, world.context.stage.memory.spare() // LEAST_MEMORY - 1))


def _stretches_of(units: list[Unit], memos: dict[str, Memo]) -> list[list[Unit]]:
    """A stretch is as many consecutive units as are worth giving to an assistant at once."""
    stretches: list[list[Unit]] = []
    weight = STRETCH_WEIGHT
    for unit in units:
        if weight >= STRETCH_WEIGHT:
            stretches.append([])
            weight = 0
        stretches[-1].append(unit)
        if unit.name not in memos:
            weight += sum(PAYLOAD_WEIGHT if stop.reach is Reach.INNER_UNITS else 1 for stop in unit.stops)
    return stretches


class Crew:
    """Reads the units under one prim. Its assistants take stretches of them in rotation, and leave out those that have memos."""

    def __init__(self, world: World, descent: Descent, units: list[Unit]) -> None:
        self._world = world
        self._stage = world.context.stage
        self._memos = world.memos.find(units) if world.memos else {}
        self._stretches = _stretches_of(units, self._memos)
        self._descent = descent
        self._reader = UnitReader(world, descent, world.add)
        self._next = 0
        self._forks: dict[int, Fork] = {}  # By the stretch on which each reports next.

    def walk(self) -> None:
        size = min(_affordable_assistants(self._world), len(self._stretches))
        while size > 1 and len(self._stretches) - self._next >= LEAST_STRETCHES:
            self._walk_with(size)
            size //= 2
        for stretch in self._stretches[self._next :]:
            for unit in stretch:  # A payload that turns out to be large gets assistants of its own.
                if not self._take_memo(unit):
                    self._reader.read(unit, lambda inner: Crew(self._world, self._descent, inner).walk())
            self._send_memos()

    def _walk_with(self, size: int) -> None:
        """It stops early if an assistant fails, which most often means that its share of the memory is too small."""
        share = self._stage.memory.spare() // (size + 1)
        with self._stage.memory.lending(size * share), contextlib.closing(self):
            for first in range(self._next, self._next + size):
                self._start(first, size, share)
            while self._next < len(self._stretches) and (answer := self._answer_from(self._forks[self._next])):
                self._forks[self._next + size] = self._forks.pop(self._next)
                if not self._take(self._stretches[self._next], *answer):
                    self._forks.pop(self._next + size).end()
                    self._start(self._next + size, size, share)
                self._next += 1

    def close(self) -> None:
        while self._forks:
            self._forks.popitem()[1].end()

    def _start(self, first: int, step: int, memory: int) -> None:
        def assist(reports: Connection, questions: Connection) -> None:
            gc.freeze()  # The collector would write to every page that is shared.
            self._stage.memory.confine(memory - COPIED_MEMORY)
            assistant = Assistant(self._world, self._descent, questions)
            for stretch in self._stretches[first::step]:
                reports.send(assistant.read([unit for unit in stretch if unit.name not in self._memos]))

        if first < len(self._stretches):
            self._send_memos()  # Or the fork would too.
            self._forks[first] = Fork(assist)

    def _answer_from(self, fork: Fork) -> tuple[list[Report], Turn] | None:
        """It is None if the assistant has failed. Meanwhile, the questions of all of them are passed on."""
        askers = [each.questions for each in self._forks.values()]
        while (ready := wait([fork.reports, *askers])) != [fork.reports]:
            for asker in filter(ready.__contains__, askers):
                asker.send(self._world.context.stream.ask(**asker.recv()))
        try:
            answer: tuple[list[Report], Turn] = fork.reports.recv()
        except (EOFError, OSError):
            return None
        return answer

    def _take(self, stretch: list[Unit], reports: list[Report], checked_files: Turn) -> bool:
        """Returns whether their assistant may go on. It may not if it gave some file a name that an earlier unit has taken."""
        agrees = True
        unread = iter(reports)
        for unit in stretch:
            if unit.name in self._memos:
                if not self._take_memo(unit):
                    self._reader.read(unit)
                continue
            report = next(unread)
            agrees = agrees and self._adopt_names(report.findings)
            if agrees and report.turns is not None:
                self._take_reading(report.findings, report.turns)
            else:
                self._reader.read(unit)
        self._take_turn(checked_files)
        self._send_memos()
        return agrees

    def _take_memo(self, unit: Unit) -> bool:
        """Returns whether it has one that gives files the names which they get now."""
        if not (self._world.memos and (memo := self._memos.get(unit.name)) and self._adopt_names(memo.findings)):
            return False
        self._take_reading(memo.findings, self._world.memos.replay(memo))
        return True

    def _adopt_names(self, findings: Findings) -> bool:
        self._world.context.before_naming(thing for thing, _ in findings.claims)
        return self._stage.names.adopt(findings.claims)

    def _take_reading(self, findings: Findings, turns: list[Turn]) -> None:
        self._stage.findings.merge(findings)
        self._stage.findings.is_fickle = True  # The scribe does not see these records, so the unit around them gets no memo.
        for turn in turns:
            self._take_turn(turn)

    def _send_memos(self) -> None:
        if scribe := self._world.context.stream.scribe:
            scribe.send()

    def _take_turn(self, turn: Turn) -> None:
        outlet, writer = self._world.context.stream.outlet, self._world.writer
        outlet.begin_turn()
        for shared, record in turn.records:
            outlet.put(shared, [record])
        for name, path, rest in turn.objects:
            writer.objects.setdefault(name, Object(path, *rest))
        if turn.handed_back and (found := self._descent.to(Sdf.Path(turn.handed_back))):
            self._world.add(*found)
