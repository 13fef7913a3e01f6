"""Writes a memo of each unit that is read, which lets a later push do without the reading. See journal/usd-memos.md."""

import contextlib
import dataclasses
import hashlib
import itertools
import os
import pickle
import zlib
from collections.abc import Iterator
from typing import Any, BinaryIO, NamedTuple

import numpy
from pxr import Sdf

from composition.materialx_documents import note_studio_library
from context import Context
from findings import Findings
from sharing.keys import Key, UnitKeys
from sharing.units import Unit
from shot.linking import Object
from stream import encode_record, needing_room

MOST_BYTES = 4 << 20  # Of the records in one memo, or of those of one material, table or prototype.
MEMOS_IN_MEMORY = 256  # Ferry looks up so many at once.


@dataclasses.dataclass(slots=True)
class Turn:
    """What one prim gives, or several in a row."""

    records: list[tuple[str | None, bytes]] = dataclasses.field(default_factory=list)
    objects: list[tuple[str, str, Any]] = dataclasses.field(default_factory=list)  # A name, a path, and the rest of an Object.
    # Its path, if the translator must read it itself. Lights and refusals are named after the first prim that has them.
    handed_back: str | None = None


class Memo(NamedTuple):
    key: Key
    shutter: str  # It is empty if the unit used none.
    findings: Findings
    # The key of each material, table and prototype that it uses, and the slot of that one's records. Each follows those that it names.
    bundles: list[tuple[str, str]]
    turns: bytes  # They are packed apart, since a stage's memos are all checked before any is replayed.


def _is_plain(value: object) -> bool:
    """Whether a value of a primvar can be unpacked again. The stage may give it any of USD's types."""
    return type(value) in (bool, int, float, str, type(None))


def _packed(value: object) -> bytes:
    return zlib.compress(pickle.dumps(value, pickle.HIGHEST_PROTOCOL), 1)


def plain_objects(objects: Any) -> list[tuple[str, str, Any]]:
    """As a Turn has them."""
    return [(name, one.path, one[1:]) for name, one in objects]


class _Records:
    """It forgets them once they are too many to keep."""

    def __init__(self, most: int) -> None:
        self._room = most
        self.data: bytearray | None = bytearray()

    def add(self, pieces: list[Any]) -> None:
        self._room -= sum(memoryview(piece).nbytes for piece in pieces)
        if self._room < 0 or self.data is None:
            self.data = None
        else:
            self.data += b"".join(pieces)


class Scribe:
    """Memos have no geometry. That goes to a spool, and they have a stub of each record, with its digest."""

    def __init__(self, context: Context, keys: UnitKeys, wanted: set[str] | None) -> None:
        """It spools only the records whose digests are `wanted`, unless that is None."""
        self._context = context
        self._keys = keys
        self._wanted = wanted
        self._most = min(MOST_BYTES, context.request.memory // MEMOS_IN_MEMORY)
        self._spools: dict[int, BinaryIO] = {}  # Each process has its own.
        self._of_prim = _Records(self._most)
        self._open_bundles: dict[str, _Records] = {}  # In the order of their last records.
        self._bundles: dict[str, tuple[int, str | None]] = {}  # When each was complete, and its slot unless it is too large.
        self._units: list[list[Turn]] = []  # Those that are being read, from the outermost.
        self._sizes: list[int] = []
        self._unsent: list[list[Any]] = []

    def note(self, shared: str | None, pieces: list[Any]) -> None:
        """A record that the prim in hand has given."""
        if shared is None:
            self._of_prim.add(pieces)
        elif shared not in self._bundles:
            self._open_bundles[shared] = self._open_bundles.pop(shared, _Records(self._most))
            self._open_bundles[shared].add(pieces)

    def spool(self, kind: str, fields: dict[str, Any]) -> dict[str, Any]:
        """Returns the fields of the record's stub. A prototype has the place of its first user, which does not count."""
        pieces = encode_record(kind, fields)
        content = hashlib.sha256()
        for piece in encode_record(kind, fields | {"place": None}) if fields["into"] else pieces:
            content.update(piece)
        name, size = content.hexdigest()[:32], sum(memoryview(piece).nbytes for piece in pieces[2:])
        if self._wanted is None or name in self._wanted:
            self._unsent.append(encode_record("spooled", {"digest": name, "process": os.getpid(), "offset": self._append(pieces)}))
        stub = {"digest": name, "size": size} | {field: fields[field] for field in ("place", "into", "materials", "is_animated") if field in fields}
        if fields.get("scheme", "none") != "none":
            stub["largest_face"] = int(fields["face_sizes"].max(initial=0))
        return stub | ({"transform": fields["transform"]} if fields["into"] else {}) | ({"are_curves": True} if kind == "curves" else {})

    def end_prim(self, path: Sdf.Path, objects: dict[str, Object], earlier: int, is_of_the_shot: bool) -> None:
        """`objects` had so many `earlier` ones."""
        for shared, bundle in self._open_bundles.items():
            slot = None if bundle.data is None else hashlib.sha256(bundle.data).hexdigest()[:32]
            self._bundles[shared] = len(self._bundles), slot
            if slot and bundle.data:
                self._keep(slot, zlib.compress(bundle.data, 1))
        self._open_bundles.clear()
        data, self._of_prim = self._of_prim.data, _Records(self._most)
        added = plain_objects(itertools.islice(reversed(objects.items()), len(objects) - earlier))[::-1]
        for depth, turns in enumerate(self._units):
            self._sizes[depth] += self._most + 1 if data is None else len(data)
            if self._sizes[depth] > self._most:
                turns.clear()
            elif is_of_the_shot:
                turns[-1].handed_back = str(path)
                turns.append(Turn())
            else:
                turns[-1].records += [(None, bytes(data))] if data else []
                turns[-1].objects += added

    @contextlib.contextmanager
    def following(self, unit: Unit, findings: Findings) -> Iterator[None]:
        """The reading of a unit, which gains those findings meanwhile."""
        slot = self._keys.slot_of(unit)
        self._units.append([Turn()])
        self._sizes.append(0)
        try:
            yield
        finally:
            turns, size = self._units.pop(), self._sizes.pop()
        # What a hidden prim will show is found by other means than the walk's, which note no needs.
        if size > self._most or findings.is_fickle or findings.hidden:
            return
        bundles = sorted((*self._bundles[shared], shared) for shared in findings.shared if shared in self._bundles)
        if any(where is None for _, where, _ in bundles):
            return
        if not all(map(_is_plain, (value for turn in turns for _, _, rest in turn.objects for value in rest[0].values()))):
            return
        for turn in turns:
            turn.records = [(None, b"".join(record for _, record in turn.records))]
        note_studio_library(findings)
        shutter = repr(self._context.shutter()) if findings.uses_shutter else ""
        self.keep(slot, Memo(self._keys.of(unit, findings), shutter, findings, [(shared, str(where)) for _, where, shared in bundles], _packed(turns)))

    def keep(self, slot: str, memo: Memo) -> None:
        self._keep(slot, _packed(memo))

    def send(self) -> None:
        """Writes what has gathered. It is apart from the turns, since the translator may discard those of an assistant."""
        with needing_room():
            if spool := self._spools.get(os.getpid()):
                spool.flush()
        for pieces in self._unsent:
            self._context.stream.outlet.put(None, pieces)
        self._unsent.clear()

    def _keep(self, slot: str, value: bytes) -> None:
        if self._wanted is None:
            self._unsent.append(encode_record("memo", {"slot": slot, "value": numpy.frombuffer(value, numpy.uint8)}))

    def _append(self, pieces: list[Any]) -> int:
        with needing_room():
            if os.getpid() not in self._spools:
                self._spools[os.getpid()] = open(f"{self._context.request.scratch}/{os.getpid()}", "ab")  # noqa: SIM115
            offset = (spool := self._spools[os.getpid()]).tell()
            spool.writelines(pieces)
        return offset
