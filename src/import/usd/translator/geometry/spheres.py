"""The spheres of a Sphere or a Points prim: as copies of a few, or else as meshes."""

import dataclasses
import functools
import math

import numpy
from pxr import UsdGeom

from geometry.instancers import MOST_VARIATIONS, batches_of
from geometry.movers import Batch, change_of_form, shutter_of
from geometry.points import points_of
from geometry.primvars import UV_FIELDS
from geometry.shapes import SEGMENTS, sphere
from shutter import TOO_FAR, Motion

LEAST_SEGMENTS = 8
MOST_FINE_FACES = 1 << 18  # Of the spheres of one prim that are meshes.
FACES_A_MESH = 1 << 16


@dataclasses.dataclass(frozen=True)
class Spheres:
    """Each array has a row for each sphere."""

    centres: numpy.ndarray
    radii: numpy.ndarray
    # By a record's field, or else by their place among its `primvars`.
    uvs: dict  # A sphere has one uv all over.
    wrapped: tuple  # The sets that the prim lacks, for which a sphere has its own uv.
    keeps_radius: bool  # Whether scaling a sphere would change its look.
    motion: Motion | None = None  # Of the centres and radii of all the prim's spheres,
    members: numpy.ndarray | None = None  # among which these have those numbers.
    swells: bool = False  # Whether they are meshes because a radius that must be kept changes while the shutter is open.

    def variations(self):
        """Groups that differ only in place and scale, or None if there are too many."""
        if self.swells:
            return None
        columns = [*self.uvs.values(), *([self.radii[:, None]] if self.keeps_radius else [])]
        if not columns:
            return [self]
        kinds, kind_of = numpy.unique(numpy.concatenate(columns, axis=1), axis=0, return_inverse=True)
        if len(kinds) > MOST_VARIATIONS:
            return None
        return [self.some(kind_of.ravel() == kind) for kind in range(len(kinds))]

    @property
    def traits(self):
        """Of a variation: all that its prototype depends on, besides the material."""
        return self.radii[: int(self.keeps_radius)].tolist() + [(field, uvs[0]) for field, uvs in self.uvs.items()]

    def prototype(self):
        """Of a variation. Its radius is one, unless it must keep its own."""
        fields = sphere(float(self.radii[0]) if self.keeps_radius else 1)
        return fields | self.some(slice(1))._uv_fields(fields)

    def transforms(self, is_carried):
        """In batches, of the copies of that prototype."""
        for some in map(self.some, batches_of(len(self.centres), is_carried or bool(self.motion))):
            motion = self.motion and dataclasses.replace(self.motion, at=some._transforms_at)
            yield Batch(some._transforms_for(some.centres, some.radii), motion)

    def _transforms_at(self, time):
        return self._transforms_for(*(array[self.members] for array in self.motion.at(time)))

    def _transforms_for(self, centres, radii):
        transforms = numpy.tile(numpy.identity(4), (len(centres), 1, 1))
        for axis in range(3):
            transforms[:, axis, axis] = radii / numpy.where(self.radii, self.radii, numpy.inf) if self.keeps_radius else radii
        transforms[:, 3, :3] = centres
        return transforms

    @property
    def segments(self):
        """To a turn, as meshes."""
        segments = SEGMENTS
        while segments > LEAST_SEGMENTS and len(self.centres) * segments**2 // 2 > MOST_FINE_FACES:
            segments //= 2
        return segments

    def meshes(self):
        """The fields of their records. Each has a true sphere's area, and so its mean size from all sides."""
        one = sphere(1, self.segments)
        a, b, c, d = one["points"].astype(float)[one["face_points"].reshape(-1, 4).T]
        area = math.fsum(math.hypot(*normal) / 2 for normal in numpy.cross(c - a, d - b))
        offsets = one["points"].astype(float) * math.sqrt(4 * math.pi / area)
        shown = numpy.arange(len(self.radii)) if self.motion else numpy.flatnonzero(self.radii)
        step = FACES_A_MESH // len(one["face_sizes"])
        for first in range(0, len(shown), step):
            some = self.some(shown[first : first + step])
            count = len(some.centres)
            firsts = numpy.arange(count, dtype=numpy.uint32)[:, None] * len(offsets)
            yield {
                **one,
                "points": (some.centres[:, None] + abs(some.radii)[:, None, None] * offsets).reshape(-1, 3),
                "face_sizes": numpy.tile(one["face_sizes"], count),
                "face_points": (firsts + one["face_points"]).ravel(),
                **{field: {"values": numpy.tile(one[field]["values"], (count, 1))} for field in ("normals", "uvs")},
                **some._uv_fields(one),
            }

    def _uv_fields(self, one):
        fields = {field: {"values": uvs.repeat(len(one["points"]), 0)} for field, uvs in self.uvs.items()}
        fields |= {field: {"values": numpy.tile(one["uvs"]["values"], (len(self.centres), 1))} for field in self.wrapped}
        return {"primvars": [fields.pop(place) for place in sorted(fields.keys() - UV_FIELDS)]} | fields

    def some(self, chosen):
        uvs = {field: values[chosen] for field, values in self.uvs.items()}
        members = self.members[chosen] if self.motion else None
        return Spheres(self.centres[chosen], self.radii[chosen], uvs, self.wrapped, self.keeps_radius, self.motion, members)


def read_spheres(context, primvars, prim, scope, look):
    def form_of(at):
        centres, radii = _centres_and_radii(at, primvars.at(at), prim, scope)
        return centres, numpy.broadcast_to(radii, len(centres))

    centres, radii = form_of(context)
    zeros = numpy.broadcast_to(numpy.float32(0), (len(centres), 2))
    uvs = {place: zeros for place, slot in enumerate(look.slots.tabled) if not isinstance(slot, str)}
    slots = [*zip(UV_FIELDS, look.slots.direct), *enumerate(look.slots.tabled)]
    keeps_radius = look.is_displaced or (look.reads_object_space and prim.IsA(UsdGeom.Sphere))
    for field, slot in slots:
        if not (primvar := primvars.of_slot(prim, slot, scope, has_default_uvs=True)):
            continue
        if primvar.count in (1, len(centres)):
            uvs[field] = numpy.broadcast_to(primvar.flattened().values, (len(centres), 2))
        else:
            context.unsupported(prim, "primvars", "primvars that do not fit its spheres are ignored")
    wrapped = tuple(field for field, slot in slots if isinstance(slot, str) and field not in uvs)
    if not (motion := change_of_form(context, prim, scope, form_of)):
        return Spheres(centres, radii, uvs, wrapped, keeps_radius)
    # Every batch asks for the same few times.
    kept = functools.lru_cache(max(context.request.memory // (8 * centres.nbytes + 1), 8))(motion.at)
    times = shutter_of(context, scope).telling_times(motion.corners) if keeps_radius and not context.shutter().drifts else ()
    spheres = Spheres(centres, radii, uvs, wrapped, keeps_radius, dataclasses.replace(motion, at=kept), numpy.arange(len(centres)))
    if not any((abs(kept(time)[1] - radii) > TOO_FAR * abs(radii)).any() for time in times):
        return spheres
    if spheres.segments == SEGMENTS and not (look.reads_object_space and prim.IsA(UsdGeom.Points)):
        return dataclasses.replace(spheres, swells=True)
    if context.instant is context.time and not look.light and spheres.variations():
        context.unsupported(prim, "motion", "its points are instances, so their displacement grows and shrinks with them")
    return spheres


def _centres_and_radii(context, primvars, prim, scope):
    if prim.IsA(UsdGeom.Sphere):
        return numpy.zeros((1, 3)), context.get(prim, "radius")
    centres = points_of(context, prim, scope)
    widths = primvars.built_in(prim, "widths")
    radii = widths.flattened().values[:, 0] / 2 if widths else 0.5
    if not len(centres):
        has_parts = numpy.size(radii) > 1 or len(context.get(prim, "ids", ()))
        if has_parts and context.get(prim, "points") is None:
            context.cannot_read(prim, "it has widths or ids, but no points at this time")
        return centres, 0
    if numpy.size(radii) not in (1, len(centres)):
        raise ValueError(f"it has {len(centres)} points, but {len(radii)} widths")
    return centres, radii
