"""Where point instancers put their copies."""

import dataclasses
import functools

import numpy
from pxr import Gf, Usd, UsdGeom, Vt

from composition.samples import sample_like
from composition.speeds import speeds_of
from composition.targets import load_targets
from composition.traversal import compose
from geometry.movers import Batch, change_of_form, shutter_of
from geometry.primvars import Primvar

MOST_VARIATIONS = 16  # Of one prototype of one instancer. Each is a copy of the geometry.
COPIES_A_BATCH = 1 << 12  # A matrix takes ten times the room of a position, so few are made at once.
MOVING_COPIES_A_BATCH = 1 << 9
POSES = ("positions", "orientations", "orientationsf", "scales")


def batches_of(count: int, may_move: bool):
    size = MOVING_COPIES_A_BATCH if may_move else COPIES_A_BATCH
    return (slice(first, first + size) for first in range(0, count, size))


class PointInstancer:
    """The instances that are not masked: for each, its transform, its prototype and its primvars."""

    def __init__(self, context, primvars, prim, scope):
        self._context = context
        self._path = prim.GetPath()
        instancer = UsdGeom.PointInstancer(prim)
        load_targets(context.stage, instancer.GetPrototypesRel().GetPath())
        self.prototypes = instancer.GetPrototypesRel().GetForwardedTargets()
        indices = context.indices(prim, "protoIndices")
        if indices.size and indices.max() >= len(self.prototypes):
            raise ValueError(
                f"protoIndices has {indices.max()}, but there are {len(self.prototypes)} prototypes"
            )
        if not indices.size and len(context.get(prim, "positions", ())):
            context.cannot_read(prim, "it has positions, but no protoIndices at this time")
        mask = instancer.ComputeMaskAtTime(context.time) if indices.size else ()
        if len(mask) not in (0, len(indices)):
            raise ValueError(f"it has {len(indices)} protoIndices, but {len(mask)} ids")
        self._indices = numpy.where(mask, indices, len(self.prototypes)) if len(mask) else indices
        self._samples = {name: self._samples_of(prim.GetAttribute(name)) for name in POSES}
        for name in POSES if indices.size else ():
            count = len(next(iter(self._samples[name].values()), ()))
            if count != len(indices) and (count or name == "positions"):
                raise ValueError(f"it has {len(indices)} protoIndices, but {count} {name}")
        self._ids = instancer.GetIdsAttr().Get(context.time)
        self._is_carried = bool(scope.motion)
        self._motion = change_of_form(context, prim, scope, lambda at: at.instant)
        for name in POSES if self._motion else ():
            self._samples[name] |= self._samples_within(prim.GetAttribute(name), shutter_of(context, scope))
        self._drift = {}  # Like those samples, of instances that start from no pose at all.
        for name in ("positions", "orientationsf" if self._samples["orientationsf"] else "orientations"):
            self._add_speeds(prim, name)

        self._primvars = {}
        self.misfits = set()  # The names of the primvars that have neither one value nor one for each instance.
        for authored in UsdGeom.PrimvarsAPI(prim).GetPrimvarsWithAuthoredValues():
            primvar = primvars.read(authored)
            if primvar and (primvar.is_constant or primvar.count == len(indices)):
                self._primvars[str(authored.GetPrimvarName())] = primvar.flattened().values
            elif primvar:
                self.misfits.add(str(authored.GetPrimvarName()))

    def members_of(self, prototype):
        """The numbers of the instances of the prototype that has this index."""
        return numpy.flatnonzero(self._indices == prototype)

    def transforms_of(self, members):
        """In batches. USD computes each from an instancer that has only those members, until the next is asked for."""
        stage = Usd.Stage.CreateInMemory()
        if self._drift or self._samples.keys() - POSES:
            stage.SetTimeCodesPerSecond(self._context.stage.time_codes_a_second())
        part = UsdGeom.PointInstancer.Define(stage, self._path)
        drift = UsdGeom.PointInstancer.Define(stage, self._path.AppendChild("drift"))
        time = self._context.time
        ids = numpy.asarray(self._ids)
        has_ids = ids.shape == self._indices.shape

        def computed(instancer, count, instant):
            transforms = instancer.ComputeInstanceTransformsAtTime(instant, time, part.ExcludeProtoXform)
            if len(transforms) != count:
                raise ValueError("USD cannot compute the transforms of its instances")
            return numpy.asarray(transforms).reshape(-1, 4, 4)

        def transforms_at(count, instant):
            transforms = computed(part, count, instant)
            if not self._drift:
                return transforms
            change = computed(drift, count, instant)
            carried = compose(transforms, change)
            carried[:, 3, :3] = transforms[:, 3, :3] + change[:, 3, :3]  # Each spins about its own position.
            return carried

        for some in batches_of(len(members), self._is_carried or bool(self._motion)):
            batch = members[some]
            for instancer, attributes in ((part, self._samples), (drift, self._drift)):
                instancer.GetProtoIndicesAttr().Set(Vt.IntArray(len(batch)))
                for name, samples in attributes.items():
                    for when, array in samples.items():
                        instancer.GetPrim().GetAttribute(name).Set(self._chosen(array, batch), when)
            at = functools.partial(transforms_at, len(batch))
            yield Batch(at(time), self._motion and dataclasses.replace(self._motion, at=at), ids[batch] if has_ids else batch)

    def _samples_of(self, attribute):
        """By their times, those on either side of the frame."""
        frame = self._context.time.GetValue()
        samples = {when: sample_like(attribute, frame, when) for when in attribute.GetBracketingTimeSamples(frame) or ()}
        return {when: array for when, array in (samples or {frame: attribute.Get(frame)}).items() if array is not None}

    def _add_speeds(self, prim, pose):
        """With any speeds, USD holds all the other poses at their earlier samples. So those that it would not
        apply itself are kept apart."""
        frame, count = self._context.time.GetValue(), len(self._indices)
        if not (speeds := speeds_of(prim.GetAttribute(pose), frame, self._context.warn, count)):
            return
        origin, samples = speeds.origin, self._samples[pose]
        given = {name: {origin: Vt.Vec3fArray.FromNumpy(values)} for name, values in speeds.values.items()}
        if speeds.are_standard:
            self._samples |= {name: dict.fromkeys(samples, Vt.Vec3fArray()) | one for name, one in given.items()}
            return
        if origin in samples:
            self._samples[pose] = {origin: samples[origin]}
        nowhere = Vt.Vec3fArray(count)
        start = {pose: {origin: nowhere}} if pose == "positions" else {"orientations": {origin: Vt.QuathArray(count, [Gf.Quath(1)])}}
        self._drift = {"positions": {origin: nowhere}} | self._drift | start | given

    def _samples_within(self, attribute, shutter):
        """Those that the shutter reaches, for the instances that the frame has."""
        ends = [time for share in (0, 1) for time in attribute.GetBracketingTimeSamples(shutter.time_at(share)) or ()]
        times = attribute.GetTimeSamplesInInterval(Gf.Interval(min(ends), max(ends))) if ends else ()
        return {when: array for when in times if (array := sample_like(attribute, shutter.frame, when)) is not None}

    def _chosen(self, array, batch):
        """An array of the wrong length stays so."""
        if len(array) != len(self._indices):
            return type(array)(len(batch) + 1 if len(array) else 0)
        return type(array).FromNumpy(numpy.asarray(array)[batch])

    def primvars_of(self, member):
        return {name: Primvar("constant", values[member % len(values)][None]) for name, values in self._primvars.items()}

    def varying(self, names):
        """Those of its primvars that have a row for each instance."""
        return {name: values for name, values in self._primvars.items() if name in names and len(values) > 1}

    def variations(self, members, names):
        """Divides instances into groups by their values of some primvars, and returns the groups and whether
        each has only equal values. A group's first member stands for it, and the first group's is the first.
        """
        columns = [values[members] for values in self.varying(names).values()]
        if not columns:
            return [members], True
        rows = numpy.concatenate(columns, axis=1)
        nearest = numpy.zeros(len(rows), int)
        distances = numpy.full(len(rows), numpy.inf)
        centres = []
        # Each new centre is the value that is farthest from all the others.
        while len(centres) < MOST_VARIATIONS and distances.max() > 0:
            centres.append(distances.argmax())
            to_centre = abs(rows - rows[centres[-1]]).max(axis=1)
            nearest[to_centre < distances] = centres[-1]
            distances = numpy.fmin(distances, numpy.nan_to_num(to_centre))
        others = numpy.arange(len(rows))
        groups = [
            numpy.r_[members[centre], members[(nearest == centre) & (others != centre)]] for centre in centres
        ]
        return groups, distances.max() == 0
