"""What every part of the translator is given."""

import contextlib
import copy
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy
from pxr import Sdf, Usd, UsdGeom

from composition.samples import SHAPING, value_at_frame, value_near
from findings import Findings
from shutter import Shutter


class Refusal(NamedTuple):
    """The arguments of `Stream.unsupported`."""

    place: str
    kind: str
    text: str
    name: str


class Context:
    """A composed stage at one time, and the stream that it is translated to."""

    def __init__(self, stage, stream, request):
        self.stage = stage
        self.stream = stream
        self.time = stage.time
        self.instant = stage.time  # At which points, sizes and poses are read.
        self.shutter = lambda: Shutter(stage.time.GetValue())
        self.request = request
        self.renders_in_acescg = False
        self.layers: tuple[str, ...] = ()  # To bake: see shot/baked_layers.py.
        self.before_naming: Callable[[Iterable[object]], None] = lambda _: None
        self.waiting_refusals: list[tuple[str, Refusal]] = []
        self._read: set[Sdf.Path] | None = None
        self._refuses = True
        self._only_kind = ""

    @property
    def findings(self) -> Findings:
        """Those of what is being read, or of the whole stage once the walk is over."""
        findings: Findings = self.stage.findings
        return findings

    @contextlib.contextmanager
    def recording(self) -> Iterator[set[Sdf.Path]]:
        """Gives a set, which gains the path of each attribute whose value is asked for meanwhile."""
        outer, self._read = self._read, set()
        try:
            yield self._read
        finally:
            self._read = outer

    def at(self, instant: float) -> "Context":
        """For a key of something that moves."""
        other = copy.copy(self)
        other.instant = Usd.TimeCode(instant)
        return other

    def lenient(self) -> "Context":
        """For what is not in the picture, and so is never refused."""
        other = copy.copy(self)
        other._refuses = False
        return other

    def refusing_as(self, kind: str) -> "Context":
        """For a thing that one kind allows, whatever is wrong with it."""
        other = copy.copy(self)
        other._only_kind = kind
        return other

    def value(self, attribute, default=None):
        """Of an attribute or a primvar, which may be absent."""
        if not attribute:
            return default
        if self._read is not None:
            self._read.add((attribute if isinstance(attribute, Usd.Attribute) else attribute.GetAttr()).GetPath())
        if not attribute.ValueMightBeTimeVarying():
            value = attribute.Get(self.time)
        else:
            self.findings.is_animated = True
            plain = attribute.GetAttr() if isinstance(attribute, UsdGeom.Primvar) else attribute
            if self.instant is not self.time and attribute.GetName() in SHAPING:
                value = value_near(plain, self.time.GetValue(), self.instant.GetValue())
            elif attribute.GetName() in SHAPING or (plain is not attribute and attribute.GetInterpolation() != "constant"):
                value = value_at_frame(plain, self.time.GetValue())
            else:
                value = attribute.Get(self.time)
        return default if value is None else value

    def get(self, prim, name, default=None):
        return self.value(prim.GetAttribute(name), default)

    def constant(self, prim: Usd.Prim, name: str, default: Any = None) -> Any:
        """Of a primvar, whose one value may be written as an array."""
        attribute = prim.GetAttribute(name)
        value = self.value(attribute)
        if value is not None and attribute.GetTypeName().isArray:
            value = next(iter(value), None)
        return default if value is None else value

    def array(self, prim, name, dtype):
        return numpy.asarray(self.get(prim, name, ()), dtype)

    def indices(self, prim, name):
        """Counts or indices, as the stream has them."""
        values = self.array(prim, name, numpy.int32)
        if values.size and values.min() < 0:
            raise ValueError(f"{name} has the negative number {values.min()}")
        return values.view(numpy.uint32)

    def cannot_read(self, prim: Usd.Prim, reason: str, kind: str = "geometry", name: str = "") -> None:
        self.unsupported(prim, kind, f"{reason}, so it is left out", name)

    def unsupported(self, prim: Usd.Prim, kind: str, text: str, name: str = "") -> None:
        if self._refuses:
            self.stream.unsupported(prim.GetPath(), self._only_kind or kind, text, name)

    def refuse_if_stage_has(self, subject: str, refusal: Refusal) -> None:
        """For a control that acts on other prims, which the walk may not have met yet."""
        if self._refuses:
            self.stream.note_trouble()  # An assistant then hands the prim back.
            self.waiting_refusals.append((subject, refusal))

    def warn(self, prim, text):
        self.stream.warn(prim.GetPath(), text)
