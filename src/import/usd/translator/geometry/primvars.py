"""Primvars, from a prim itself, from its ancestors or from a point instancer."""

import contextlib
import dataclasses

import numpy
from pxr import Sdf, Usd, UsdGeom

from composition.blender import UV_MAP, blender_export_of
from geometry.curve_records import span_ends
from shading.color_spaces import space_of, to_rec709
from shading.library.geometry import DEFAULT_UV
from shading.values import lanes

UV_FIELDS = ("uvs", "second_uvs")  # Of a record.
OF_INSTANCES = "instance"  # The interpolation of a primvar that is in a table: see instance_tables.py.
TEXT = "the text of "  # Before a name, it asks for a path or a string, and not for numbers.
ALONG_CURVES = "the way along a curve"  # It names a primvar that all curves have: 0 at each root, and 1 at each tip.


@dataclasses.dataclass(frozen=True)
class Primvar:
    interpolation: str
    values: numpy.ndarray  # A row for each value.
    indices: numpy.ndarray | None = None
    attribute: Usd.Attribute | None = None  # Of a text. Its one row then only tells it from others.
    table: dict | None = None  # Its `key` and `channels`, and the `first` of those that is this primvar's.

    @property
    def is_constant(self):
        return self.interpolation == "constant"

    @property
    def count(self):
        """Of the elements that it gives a value."""
        return len(self.values if self.indices is None else self.indices)

    def flattened(self):
        return self if self.indices is None else Primvar(self.interpolation, self.values[self.indices])


def lacks(prim, name):
    primvar = UsdGeom.PrimvarsAPI(prim).FindPrimvarWithInheritance(name)
    return not (primvar and primvar.HasValue())


class Primvars:
    def __init__(self, context):
        self._context = context
        self._logs = []

    def at(self, context) -> "Primvars":
        """For a key of something that moves. It adds to the same logs."""
        other = Primvars(context)
        other._logs = self._logs
        return other

    def read(self, primvar):
        """Of a UsdGeom.Primvar. It is None unless that holds numbers."""
        if not primvar or not primvar.HasValue():
            return None
        values = numpy.asarray(self._context.value(primvar, ()))
        if values.size == 0 or values.dtype.kind not in "biuf":
            return None
        rows = values.astype(numpy.float32, copy=False).reshape(
            len(values) if primvar.GetTypeName().isArray else 1, -1
        )
        if space := space_of(self._context, primvar.GetAttr()):
            rows = to_rec709(lanes(rows), *space)[:, : rows.shape[1]].astype(numpy.float32)
        indices = numpy.asarray(primvar.GetIndices(self._context.time)) if primvar.IsIndexed() else None
        if indices is not None and indices.size and not 0 <= indices.min() <= indices.max() < len(rows):
            raise ValueError(f"{primvar.GetName()} has an index that is out of range")
        found = Primvar(
            primvar.GetInterpolation(), rows, indices if indices is not None and indices.size else None
        )
        if found.is_constant or len(rows) == 1:
            return Primvar("constant", found.flattened().values[:1])
        return found

    def _read_text(self, primvar: UsdGeom.Primvar) -> Primvar | None:
        value = self._context.value(primvar) if primvar else None
        if value is not None and primvar.GetTypeName().isArray:
            self._context.unsupported(primvar.GetAttr().GetPrim(), "primvars", "an array of paths or names is left out")
        if not value or not isinstance(value, (str, Sdf.AssetPath)):
            return None
        layers = (spec.layer.identifier for spec in primvar.GetAttr().GetPropertyStack(self._context.time))
        row = [str(value), primvar.GetAttr().GetColorSpace(), *layers]
        return Primvar("constant", numpy.array([row]), attribute=primvar.GetAttr())

    def constant(self, prim, name):
        """A prim's own primvar, if it has just one value."""
        if name.startswith(TEXT):
            return self._read_text(UsdGeom.PrimvarsAPI(prim).GetPrimvar(name.removeprefix(TEXT)))
        found = self.read(UsdGeom.PrimvarsAPI(prim).GetPrimvar(name))
        return found if found and found.is_constant else None

    def find(self, prim, name, scope, subset=None):
        """The primvar that a material reads on a prim, or None."""
        self._log(name, is_for_material=True)
        if name == ALONG_CURVES:
            return self._along_curves(prim)
        if subset and (own := self.constant(subset, name)):
            return own
        if name.startswith(TEXT):
            return self._read_text(UsdGeom.PrimvarsAPI(prim).FindPrimvarWithInheritance(name.removeprefix(TEXT)))
        primvar = UsdGeom.PrimvarsAPI(prim).FindPrimvarWithInheritance(name)
        if name in scope.instance_primvars:
            prototype, given = scope.instance_primvars[name]
            if not (
                primvar and primvar.HasAuthoredValue() and primvar.GetAttr().GetPath().HasPrefix(prototype)
            ):
                return given
        return self.read(primvar)

    def _along_curves(self, prim: Usd.Prim) -> Primvar | None:
        """Each span has an equal share."""
        if not prim.IsA(UsdGeom.BasisCurves):
            return None
        get = self._context.get
        basis = "linear" if get(prim, "type") == "linear" else get(prim, "basis")
        ends = span_ends(self._context.indices(prim, "curveVertexCounts"), basis, get(prim, "wrap"))
        if not 0 < ends.sum(dtype=numpy.int64) <= len(get(prim, "points", ())) + len(ends):
            return None  # The curves' own reader says what is wrong.
        spans_before = numpy.arange(ends.sum()) - numpy.repeat(ends.cumsum() - ends, ends)
        return Primvar("varying", (spans_before / numpy.repeat(numpy.maximum(ends - 1, 1), ends)).astype(numpy.float32)[:, None])

    def inherited(self, prim, name):
        """A primvar that is part of a prim's geometry, which no point instancer can vary, or None."""
        self._log(name, is_for_material=False)
        return self.read(UsdGeom.PrimvarsAPI(prim).FindPrimvarWithInheritance(name))

    def find_again(self, prim, entry, scope):
        """Of an entry in a log."""
        name, is_for_material = entry
        return self.find(prim, name, scope) if is_for_material else self.inherited(prim, name)

    def of_slot(self, prim, slot, scope, has_default_uvs=False):
        """Two numbers for each element (shading/programs/slots.py), or None."""
        if isinstance(slot, str):
            if not (found := self.own_texture_coordinates(prim, slot, scope)) and not has_default_uvs:
                self._context.warn(prim, f'its material needs the texture coordinates "{slot}", which it lacks')
            return found
        sources = [(self.find(prim, name, scope).flattened(), number) for name, number in slot]
        rows = numpy.zeros((min(source.count for source, _ in sources), 2), numpy.float32)
        for place, (source, number) in enumerate(sources):
            rows[:, place] = source.values[: len(rows), number]
        if not numpy.isfinite(rows).all():
            raise ValueError(f"the primvar {' or '.join(dict(slot))} has a value that is not finite")
        return Primvar(sources[0][0].interpolation, rows)

    def own_texture_coordinates(self, prim, name, scope):
        """A prim that lacks the primvar of that name gives the first that is meant for textures."""
        if name == UV_MAP and lacks(prim, name) and not lacks(prim, DEFAULT_UV) and blender_export_of(prim):
            name = DEFAULT_UV
        primvars = UsdGeom.PrimvarsAPI(prim)
        named = found = self.find(prim, name, scope) if lacks(prim, name) else self.inherited(prim, name)
        for other in primvars.GetPrimvarsWithAuthoredValues() if found is None else ():
            if other.GetTypeName().role == "TextureCoordinate" or other.GetPrimvarName() in (
                "st",
                "st0",
                "uv",
            ):
                found = found or self.read(other)
        if found is None or found.values.shape[1] < 2:
            return None
        if found.table:
            self._context.unsupported(prim, "primvars", f'"{name}" differs among too many instances to be a default set of uv, so it is zero')
            return None
        if named is None and name != DEFAULT_UV:
            text = f'it lacks the texture coordinates "{name}", so its first set takes their place'
            self._context.unsupported(prim, "primvars", text)
        return dataclasses.replace(found, values=found.values[:, :2])

    def built_in(self, prim, name):
        """Normals or widths, which may be a primvar or a plain attribute."""
        if found := self.inherited(prim, name):
            return found
        values = self._context.array(prim, name, numpy.float32)
        if values.size == 0:
            return None
        interpolation = prim.GetAttribute(name).GetMetadata("interpolation") or "vertex"
        return Primvar(interpolation if len(values) > 1 else "constant", values.reshape(len(values), -1))

    @contextlib.contextmanager
    def logging(self):
        """Gives a set, which gains an entry for each primvar that is looked for meanwhile."""
        self._logs.append(set())
        try:
            yield self._logs[-1]
        finally:
            self._logs.pop()

    def _log(self, name, is_for_material):
        for log in self._logs:
            log.add((name, is_for_material))
