"""The translator's output: records of a JSON header and a body of arrays. See ../records.h."""

import contextlib
import hashlib
import json
import struct
import sys
from collections.abc import Iterable, Iterator
from typing import Any, BinaryIO, Protocol

import numpy
from pxr import Tf

from findings import Notebook

# A memo has these. The others come from its findings, or are of units that get none.
KINDS_OF_MEMOS = {"material", "instance_table", "mesh", "curves", "stub", "volume", "instances", "asset", "roster"}

FAULTS_OF_VALUES = (
    Tf.ErrorException,
    ArithmeticError,
    AttributeError,
    LookupError,
    RecursionError,
    TypeError,
    ValueError,
)


class StageError(Exception):
    """The stage is at fault. The message names the prim or the layer."""


class NoRoom(Exception):
    """The scratch folder cannot take the geometry."""


def describe(error):
    """USD's own words for what went wrong, without the places in its source code."""
    if isinstance(error, Tf.ErrorException):
        return "; ".join(dict.fromkeys(" ".join(cause.commentary.split()) for cause in error.args))
    return str(error)


@contextlib.contextmanager
def blaming(place):
    """An attribute can hold a value of any type and size. One that cannot be used is an error at `place`."""
    try:
        yield
    except FAULTS_OF_VALUES as error:
        raise StageError(f"{place}: {describe(error)}") from error


@contextlib.contextmanager
def needing_room() -> Iterator[None]:
    """For writing to the scratch folder."""
    try:
        yield
    except (OSError, Tf.ErrorException) as error:
        raise NoRoom(describe(error)) from error


def require_finite(keys):
    """Returns those keys of a shot, with any array as a list."""
    for key, value in keys.items():
        if isinstance(value, (float, list, numpy.ndarray)) and not numpy.isfinite(value).all():
            raise ValueError(f"its {key} is not finite")
    return {key: value.tolist() if isinstance(value, numpy.ndarray) else value for key, value in keys.items()}


def digest(*parts, size=12):
    """A short name for JSON values and arrays, which is the same in every run."""
    text = json.dumps(parts, sort_keys=True, default=lambda array: array.tolist())
    return hashlib.blake2b(text.encode(), digest_size=size).hexdigest()


def encode_record(kind: str, fields: dict[str, Any]) -> list[Any]:
    """Returns its sizes, its header, and the pieces of its body. Each numpy array among the fields, however deep, goes
    to the body as it is."""
    arrays = []
    size = 0

    def move_to_body(array: Any) -> dict[str, int]:
        nonlocal size
        arrays.append(numpy.ascontiguousarray(array))
        size += array.nbytes
        return {"offset": size - array.nbytes, "size": array.nbytes}

    header = json.dumps({"kind": kind, **fields}, default=move_to_body, allow_nan=False).encode()
    return [struct.pack("<QQ", len(header), size), header, *(array.data for array in arrays if array.size)]


class Outlet(Protocol):
    """Where a stream's records and questions go."""

    def put(self, shared: str | None, pieces: Iterable[Any]) -> None:
        """The bytes of a record, after the key of the material, table or prototype that it belongs to."""

    def answer(self, stream: "Stream", question: dict[str, object]) -> Any: ...

    def begin_turn(self) -> None:
        """A turn has the records of one prim of the world."""


class Pipe:
    """The outlet to Ferry. Several processes may each write a material or a prototype, all of it in one turn,
    and only the first is passed on."""

    def __init__(self, output: BinaryIO) -> None:
        self._output = output
        self._turn = 0
        self._turns: dict[str, int] = {}

    def put(self, shared: str | None, pieces: Iterable[Any]) -> None:
        if shared is None or self._turns.setdefault(shared, self._turn) == self._turn:
            self._output.writelines(pieces)

    def answer(self, stream: "Stream", question: dict[str, object]) -> Any:
        stream.write("question", **question)
        self._output.flush()
        return json.loads(sys.stdin.readline())

    def begin_turn(self) -> None:
        self._turn += 1


class Stream:
    def __init__(self, output):
        self.outlet: Outlet = Pipe(output)
        # How often something was unsupported, or USD has complained. In an assistant, a lack of memory may be why.
        self.troubles = 0
        self.notebook = Notebook()
        self.scribe: Any = None  # A sharing.scribe.Scribe, if Ferry keeps memos.
        self.files_reported = 0  # See composition/changes.py.
        self._warned = set()
        self._answers = {}
        self._is_muted = False
        self.is_unseen = False

    @contextlib.contextmanager
    def unseen(self) -> Iterator[None]:
        """For reading a prim that no ray sees. What is unsupported meanwhile is only a warning, until a shot shows the prim."""
        outer, self.is_unseen = self.is_unseen, True
        try:
            yield
        finally:
            self.is_unseen = outer

    @contextlib.contextmanager
    def muted(self) -> Iterator[None]:
        """Meanwhile only questions and files are written."""
        self._is_muted = True
        try:
            yield
        finally:
            self._is_muted = False

    def write(self, kind, **fields):
        if self._is_muted and kind not in ("question", "file", "doubt"):
            return
        pieces = encode_record(kind, fields)
        if shared := fields.get("into") or fields.get("key"):
            self.notebook.levels[-1].shared.add(shared)
        if self.scribe and kind in KINDS_OF_MEMOS:
            self.scribe.note(shared, pieces)
        self.outlet.put(shared, pieces)

    def write_deferred(self, kind: str, **fields: Any) -> None:
        """For geometry that Ferry can do without if it has seen the same before."""
        if self.scribe:
            self.write("stub", **self.scribe.spool(kind, fields))
        else:
            self.write(kind, **fields)

    def note_trouble(self) -> None:
        self.troubles += 1
        self.notebook.levels[-1].is_fickle = True

    def ask(self, **question: object) -> Any:
        """One of those in ../questions.h. Each is asked once."""
        key = json.dumps(question)
        if key not in self._answers:
            self._answers[key] = self.outlet.answer(self, question)
        return self._answers[key]

    def unsupported(self, place: object, kind: str, text: str, name: str = "", is_only_in_fog: bool = False) -> None:
        """For every place where the picture would differ from what the stage asks for. The text says what is
        asked for, and what is drawn instead. The kinds are those of ../../unsupported.h. If one control, input
        or schema is at fault, `name` is how `--allow` takes it, in the form that ../../allowance.h describes."""
        self.note_trouble()
        self.write("unsupported", place=str(place), what=kind, text=text, name=name, is_unseen=self.is_unseen, is_only_in_fog=is_only_in_fog)

    def warn(self, place, text):
        """For what leaves the picture as it is. Each text is given once, at the first place that has it."""
        self.notebook.levels[-1].warnings.setdefault(text, str(place))
        if text not in self._warned:
            self._warned.add(text)
            self.write("warning", place=str(place), text=text)
