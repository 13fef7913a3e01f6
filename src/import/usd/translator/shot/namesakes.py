"""Of materials that share a name and absorb differently, the first keeps it. That must not depend on what a frame
hides, so the materials of the prims that the walk has passed by claim their names before any later one does."""

import contextlib
import gc
from collections.abc import Iterable
from multiprocessing.connection import Connection, wait
from typing import Any

from pxr import Sdf, Usd, UsdGeom, UsdVol

from composition.bindings import bound_material
from composition.distinct import distinct_prims
from composition.hidden import may_show
from composition.traversal import Scope, Traversal
from context import Context
from prototypes import SceneWriter
from shading.looks import CLEAR, Absorber, Looks
from sharing.processes import Fork
from shot.settings import RenderSettings
from shot.still_assets import key_of_payload
from stream import StageError, Stream, blaming

ABSORBING_INPUTS = {"inputs:transmission_depth", "inputs:attenuation_distance", "inputs:absorption"}


class Namesakes:
    """What is loaded for a hidden prim is not fit to be drawn, so a fork reads it, and only if a name is at stake."""

    def __init__(self, context: Context, settings: RenderSettings) -> None:
        self._context = context
        self._settings = settings
        self._payloads: set[str] = set()  # The keys of those that have been read.
        self._verdicts: dict[Sdf.Path, bool] = {}

    def __call__(self, things: Iterable[object]) -> None:
        """Before those claim their names."""
        names = self._context.stage.names
        new = [thing for thing in things if isinstance(thing, Absorber) and not names.is_taken(thing.label)]
        if not (new and (passed := [level.passed_by for level in self._context.stage.notebook.levels if level.passed_by])):
            return
        unjudged = (path for some in passed for path in some.paths[some.clear :])
        if all(one.absorption == CLEAR for one in new) and not any(map(self._may_hold_glass, unjudged)):
            for some in passed:
                some.clear = len(some.paths)
            return
        self._context.findings.is_fickle = True
        for one in self._read_in_a_fork([path for some in passed for path in some.take()]):
            names.is_first(one, one.label)

    def may_absorb(self, material: Usd.Prim) -> bool:
        if (path := material.GetPath()) not in self._verdicts:
            self._verdicts[path] = any(_may_give_absorption(node, path) for node in distinct_prims(material))
        return self._verdicts[path]

    def _may_hold_glass(self, path: str) -> bool:
        if not (root := self._context.stage.usd.GetPrimAtPath(path)):
            return True
        for prim in distinct_prims(root):
            if not prim.IsLoaded():
                if key_of_payload(prim) not in self._payloads:
                    return True
            elif prim.IsA(UsdGeom.PointInstancer):
                return True
            elif prim.IsA(UsdGeom.Gprim) or prim.IsA(UsdGeom.Subset) or prim.IsInstance():
                material, binding = bound_material(prim, self._settings.binding_purposes)
                if self.may_absorb(material.GetPrim()) if material else binding:
                    return True
        return False

    def _read_in_a_fork(self, paths: list[str]) -> list[Absorber]:
        def read(reports: Connection, questions: Connection) -> None:
            gc.freeze()  # The collector would write to every page that is shared.
            self._context.stage.memory.follow_fork()
            self._context.stream.outlet = _OnlyQuestions(questions)
            reports.send((self._read(paths), self._payloads))

        fork = Fork(read)
        try:
            while fork.reports not in wait([fork.reports, fork.questions]):
                fork.questions.send(self._context.stream.ask(**fork.questions.recv()))
            found: list[Absorber]
            found, payloads = fork.reports.recv()
        finally:
            fork.end()
        self._payloads |= payloads
        return found

    def _read(self, paths: list[str]) -> list[Absorber]:
        context, stage = self._context, self._context.stage
        stage.findings.claims.clear()
        traversal = _EachAssetOnce(context, self._settings, self._payloads)
        reader = _NameReader(context, traversal, self._settings, self)
        for path in map(Sdf.Path, paths):
            with contextlib.suppress(StageError), blaming(path):  # What is hidden need not be readable.
                scope = Scope()
                for above in path.GetPrefixes()[:-1]:
                    scope = traversal.scope_of(stage.find(above), scope)
                if root := stage.usd.GetPrimAtPath(path):
                    for found in traversal.at(root, scope):
                        reader.add_to_world(*found)
        return [thing for thing, _ in stage.findings.claims if isinstance(thing, Absorber)]


def _may_give_absorption(node: Usd.Prim, material: Sdf.Path) -> bool:
    if not node.IsLoaded() or not ABSORBING_INPUTS.isdisjoint(node.GetAuthoredPropertyNames()):
        return True
    return any(not source.HasPrefix(material) for one in node.GetAuthoredAttributes() for source in one.GetConnections())


class _EachAssetOnce(Traversal):
    """It goes into all that may show, but for further copies of a payload."""

    def __init__(self, context: Context, settings: RenderSettings, payloads: set[str]) -> None:
        super().__init__(context, settings.purposes)
        self._payloads = payloads

    def _is_visible(self, prim: Usd.Prim) -> bool:
        if not may_show(prim):
            return False
        if not prim.IsLoaded() and (key := key_of_payload(prim)):
            if key in self._payloads:
                return False
            self._payloads.add(key)
        return True

    def _motion_of(self, xformable: UsdGeom.Xformable) -> None:
        """No name depends on it."""


class _NamesOfLooks(Looks):
    def __init__(self, context: Context, primvars: Any, settings: RenderSettings, namesakes: Namesakes) -> None:
        super().__init__(context, primvars, settings.binding_purposes)
        self._namesakes = namesakes

    def _read(self, material: Any, reader: Any) -> Any:
        return super()._read(material if material and self._namesakes.may_absorb(material.GetPrim()) else None, reader)


class _NameReader(SceneWriter):
    """It meets materials in the order in which a frame that showed them would, and makes no geometry."""

    def __init__(self, context: Context, traversal: Traversal, settings: RenderSettings, namesakes: Namesakes) -> None:
        super().__init__(context, traversal, settings.binding_purposes)
        self._looks = _NamesOfLooks(context, self._primvars, settings, namesakes)

    def _own_items(self, prim: Usd.Prim, scope: Scope) -> list[Any]:
        if prim.IsA(UsdGeom.PointInstancer) or (prim.IsA(UsdGeom.Gprim) and not prim.IsA(UsdVol.Volume)):
            with contextlib.suppress(StageError), blaming(prim.GetPath()):
                list(super()._own_items(prim, scope))
        return []


class _OnlyQuestions:
    """An outlet that drops its records."""

    def __init__(self, questions: Connection) -> None:
        self._questions = questions

    def put(self, shared: str | None, pieces: Iterable[Any]) -> None:
        pass

    def answer(self, _stream: Stream, question: dict[str, object]) -> Any:
        self._questions.send(question)
        return self._questions.recv()

    def begin_turn(self) -> None:
        pass
