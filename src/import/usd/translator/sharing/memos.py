"""Takes the memos of earlier pushes in the place of readings. See journal/usd-memos.md."""

import io
import pickle
import re
import struct
import zlib
from typing import Any

from pxr import Sdf

from composition.changes import note_again
from composition.searches import Answers
from context import Context
from sharing.keys import UnitKeys
from sharing.scribe import Memo, Scribe, Turn
from sharing.units import Unit

# A memo may be another person's, so it can name nothing else.
CLASSES = {"sharing.scribe Memo", "sharing.scribe Turn", "sharing.keys Key", "findings Findings", "findings PassedBy",
           "findings Search", "findings TileSet", "shading.looks Absorber"}
DIGEST_OF_STUB = re.compile(rb'\{"kind": "stub", "digest": "(\w+)"')
SLOTS_IN_A_QUESTION = 4096


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> object:
        if f"{module} {name}" not in CLASSES:
            raise pickle.UnpicklingError(name)
        return super().find_class(module, name)


def _unpacked(value: bytes) -> Any:
    return _Unpickler(io.BytesIO(zlib.decompress(value))).load()


class Memos:
    def __init__(self, context: Context, keys: UnitKeys, scribe: Scribe, wanted: set[str] | None) -> None:
        """It passes over the first memo that has a stub whose digest is `wanted`, so that the record is read."""
        self._context = context
        self._keys = keys
        self._scribe = scribe
        self._answers = Answers(context.stage.usd.GetPathResolverContext())
        self._wanted = set(wanted or ())
        self._wanted_within: dict[Sdf.Path, set[str]] = {}  # By the prims of the units that have been passed over.
        self._bundles: dict[str, bytes] = {}  # By slot, and compressed.
        self.units = self.replayed = 0  # How many have been looked up, and how many of those were not read.
        self._given: set[str] = set()  # The slots of those that have been written.

    def find(self, units: list[Unit]) -> dict[str, Memo]:
        """Returns those that still hold, by the names of their units."""
        for above in units[0].stops[0].path.GetPrefixes() if units else ():
            self._wanted |= self._wanted_within.pop(above, set())
        self.units += len(units)
        slots = list(map(self._keys.slot_of, units))
        memos = map(self._if_it_holds, units, slots, self._look_up(slots))
        found = [(unit, memo) for unit, memo in zip(units, memos, strict=True) if memo]
        unknown = sorted({slot for _, memo in found for _, slot in memo.bundles} - self._bundles.keys())
        self._bundles |= {slot: value for slot, value in zip(unknown, self._look_up(unknown), strict=True) if value}
        return {unit.name: memo for unit, memo in found if all(slot in self._bundles for _, slot in memo.bundles) and not self._is_wanted(unit, memo)}

    def replay(self, memo: Memo) -> list[Turn]:
        """Says what the reading said besides its records, and returns those."""
        if self._context.request.fetches:  # Ferry has had them.
            return []
        self.replayed += 1
        findings = memo.findings
        note_again(findings)
        for text, place in findings.warnings.items():
            self._context.stream.warn(place, text)
        new = [(shared, slot) for shared, slot in memo.bundles if slot not in self._given]
        self._given.update(slot for _, slot in new)
        return [Turn([(shared, zlib.decompress(self._bundles[slot])) for shared, slot in new]), *_unpacked(memo.turns)]

    def _look_up(self, slots: list[str]) -> list[bytes]:
        stream, values = self._context.stream, []
        for first in range(0, len(slots), SLOTS_IN_A_QUESTION):
            stream.outlet.answer(stream, {"slots": slots[first : first + SLOTS_IN_A_QUESTION]})
            with open(f"{self._context.request.scratch}/memos", "rb") as file:
                while size := file.read(8):
                    values.append(file.read(*struct.unpack("<Q", size)))
        return values

    def _if_it_holds(self, unit: Unit, slot: str, value: bytes) -> Memo | None:
        try:
            memo: Memo = _unpacked(value)
        except (zlib.error, pickle.UnpicklingError):
            return None
        key = self._keys.of(unit, memo.findings, memo.key.opinions)
        if key.value != memo.key.value or (memo.shutter and memo.shutter != repr(self._context.shutter())):
            return None
        if not self._answers.are_as_in(memo.findings):
            return None
        if self._keys.took_long(key, memo.key):
            self._scribe.keep(slot, memo._replace(key=key))
        return memo

    def _is_wanted(self, unit: Unit, memo: Memo) -> bool:
        if not self._wanted:
            return False
        records = [record for turn in _unpacked(memo.turns) for _, record in turn.records] + [zlib.decompress(self._bundles[slot]) for _, slot in memo.bundles]
        digests = self._wanted.intersection(name.decode() for record in records for name in DIGEST_OF_STUB.findall(record))
        self._wanted -= digests
        self._wanted_within |= {stop.path: digests for stop in unit.stops if digests}
        return bool(digests)
