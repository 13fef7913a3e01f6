"""The walk over the world, with assistants wherever there is enough of it.

The translator takes their reports in the stage's order, and itself walks whatever they hand back or fail at. So
the records are those that it would write alone, and so is any error.
"""

import contextlib
import gc
from multiprocessing.connection import Connection, wait

from pxr import Sdf, Usd

from composition.traversal import Scope
from sharing.assistant import Assistant, Report, Turn
from sharing.processes import Fork
from sharing.stretches import Descent, Stop, stretches_under
from shot.linking import Object
from world import World

LEAST_STRETCHES = 4
LEAST_MEMORY = 24 << 20  # Of an assistant, besides what it shares with the translator.
COPIED_MEMORY = 8 << 20  # Of that, for the shared pages that it writes to.


def walk_under(world: World, root: Usd.Prim, scope: Scope) -> None:
    if _affordable_assistants(world) > 1:
        Crew(world, root, scope).walk()
        return
    for found in world.traversal.under(root, scope):
        world.add(*found)


def _affordable_assistants(world: World) -> int:
    return int(min(world.context.request.threads, world.context.stage.memory.spare() // LEAST_MEMORY - 1))


class Crew:
    """Its assistants take the stretches under one prim in rotation."""

    def __init__(self, world: World, root: Usd.Prim, scope: Scope) -> None:
        self._world = world
        self._stage = world.context.stage
        self._stretches = stretches_under(root)
        self._descent = Descent(self._stage, world.traversal, root.GetPath(), scope)
        self._next = 0
        self._forks: dict[int, Fork] = {}  # By the stretch on which each reports next.

    def walk(self) -> None:
        size = min(_affordable_assistants(self._world), len(self._stretches))
        while size > 1 and len(self._stretches) - self._next >= LEAST_STRETCHES:
            self._walk_with(size)
            size //= 2
        for stretch in self._stretches[self._next :]:
            self._walk_alone(stretch, may_share=True)
        self._descent.finish()

    def _walk_with(self, size: int) -> None:
        """It stops early if an assistant fails, which most often means that its share of the memory is too small."""
        share = self._stage.memory.spare() // (size + 1)
        with self._stage.memory.lending(size * share), contextlib.closing(self):
            for first in range(self._next, self._next + size):
                self._start(first, size, share)
            while self._next < len(self._stretches) and (report := self._report_from(self._forks[self._next])):
                fork = self._forks.pop(self._next)
                self._world.context.before_naming(thing for thing, _, _ in report.claims)
                if self._stage.names.adopt(report.claims):
                    self._forks[self._next + size] = fork
                    self._take(report)
                else:  # It has given some file the name that an earlier stretch gave to another.
                    fork.end()
                    self._walk_alone(self._stretches[self._next])
                    self._start(self._next + size, size, share)
                self._next += 1

    def close(self) -> None:
        while self._forks:
            self._forks.popitem()[1].end()

    def _start(self, first: int, step: int, memory: int) -> None:
        def assist(reports: Connection, questions: Connection) -> None:
            gc.freeze()  # The collector would write to every page that is shared.
            self._stage.memory.confine(memory - COPIED_MEMORY)
            assistant = Assistant(self._world, questions)
            for stretch in self._stretches[first::step]:
                reports.send(assistant.walk(self._descent, stretch))

        if first < len(self._stretches):
            self._forks[first] = Fork(assist)

    def _report_from(self, fork: Fork) -> Report | None:
        """It is None if the assistant has failed. Meanwhile, the questions of all of them are passed on."""
        askers = [each.questions for each in self._forks.values()]
        while (ready := wait([fork.reports, *askers])) != [fork.reports]:
            for asker in filter(ready.__contains__, askers):
                asker.send(self._world.context.stream.ask(**asker.recv()))
        try:
            report: Report = fork.reports.recv()
        except (EOFError, OSError):
            return None
        return report

    def _take(self, report: Report) -> None:
        context = self._world.context
        self._stage.is_animated |= report.is_animated
        context.has_lighting |= report.has_lighting
        context.hidden |= report.hidden
        context.has_lamp |= report.has_lamp
        context.spare_cameras |= report.spare_cameras
        context.subjects |= report.subjects
        context.uses_shutter |= report.uses_shutter
        for own, offered in zip(self._stage.variants.offered(), report.variants, strict=True):
            own |= offered
        if report.turns is None:
            self._walk_alone(self._stretches[self._next])
        for turn in report.turns or ():
            self._take_turn(turn)
        context.passed_by.paths += report.passed_by

    def _take_turn(self, turn: Turn) -> None:
        outlet, writer = self._world.context.stream.outlet, self._world.writer
        outlet.begin_turn()
        for shared, record in turn.records:
            outlet.put(shared, [record])
        for name, path, rest in turn.objects:
            writer.objects.setdefault(name, Object(Sdf.Path(path), *rest))
        writer.overrides.update(turn.overrides)
        if turn.handed_back and (found := self._descent.to(Sdf.Path(turn.handed_back))):
            self._world.add(*found)

    def _walk_alone(self, stretch: list[Stop], may_share: bool = False) -> None:
        """If it `may_share`, a payload that turns out to be large gets a crew of its own."""
        traversal = self._world.traversal
        for stop in stretch:
            if not (found := self._descent.to(stop.path)):
                continue
            goes_under = stop.is_whole and traversal.goes_under(found[0])
            if traversal.yields(*found):
                self._world.add(*found)
            prim = self._stage.usd.GetPrimAtPath(stop.path)
            if goes_under and may_share and traversal.may_unload(prim):
                walk_under(self._world, prim, found[1])
            elif goes_under:
                for inner in traversal.under(prim, found[1]):
                    self._world.add(*inner)
