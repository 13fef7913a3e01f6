"""The reading of one unit, which is the same in the translator and in its assistants."""

import contextlib
import itertools
from collections.abc import Callable

from pxr import Sdf, Usd

from composition.traversal import Scope
from findings import Findings
from sharing.descent import Descent
from sharing.units import Reach, Unit, units_under
from stream import digest
from world import World


class UnitReader:
    """It gives each prim that shows to `add`. Units must be read in the stage's order, but any may be left out."""

    def __init__(self, world: World, descent: Descent, add: Callable[[Usd.Prim, Scope], object]) -> None:
        self._context = world.context
        self._keys = world.keys
        self._traversal = world.traversal
        self._descent = descent
        self._add = add

    def read(self, unit: Unit, read_inner: Callable[[list[Unit]], None] | None = None) -> Findings:
        """Returns the unit's findings, which include those of the units within it. `read_inner` may share those out."""
        stage, traversal = self._context.stage, self._traversal
        scribe = self._context.stream.scribe
        with stage.notebook.apart() as findings, scribe.following(unit, findings) if scribe else contextlib.nullcontext():
            for (_, reach), stops in itertools.groupby(unit.stops, lambda stop: (stop.path.GetParentPath(), stop.reach)):
                paths = [stop.path for stop in stops]
                if reach is Reach.PLAIN_WALK:
                    above = self._descent.to(paths[0].GetParentPath())
                    for shown in traversal.over(paths, above[1]) if above else ():
                        self._add(*shown)
                    continue
                for path in paths:
                    if not (found := self._descent.to(path)):
                        continue
                    has_units = reach is Reach.INNER_UNITS and traversal.goes_under(found[0])
                    if traversal.yields(*found):
                        self._add(*found)
                    if has_units:
                        (read_inner or self._read_all)(units_under(stage.usd.GetPrimAtPath(path), stage.lenders))
            stage.report_complaints(unit.stops[-1].path)
        if self._context.request.lists_units:
            self._list(unit, findings)
        return findings

    def _read_all(self, units: list[Unit]) -> None:
        for unit in units:
            self.read(unit)

    def _list(self, unit: Unit, findings: Findings) -> None:
        """Writes a record of what the unit needed, after the unit's other records."""
        whole = {stop.path for stop in unit.stops if stop.is_whole}
        self._context.stream.outlet.begin_turn()
        self._context.stream.write(
            "unit",
            name=unit.name,
            stops={str(stop.path): stop.is_whole for stop in unit.stops},
            key_of_unit=digest(self._keys.of(unit, findings).value, findings.uses_shutter and repr(self._context.shutter())),
            names=list(findings.claims.values()),
            files=sorted(findings.files),
            needs=sorted(path for path in findings.needs if whole.isdisjoint(Sdf.Path(path).GetPrefixes())),
            is_animated=findings.is_animated,
            uses_shutter=findings.uses_shutter,
        )
