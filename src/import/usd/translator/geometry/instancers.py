"""Where point instancers, points and spheres put their copies."""

import numpy
from pxr import UsdGeom

from geometry.points import points_of

MOST_VARIATIONS = 16  # Of one prototype of one instancer. Each is a copy of the geometry.
VARYING_ATTRIBUTES = ("positions", "orientations", "orientationsf", "scales", "protoIndices", "invisibleIds")


class PointInstancer:
    """The instances that are not masked: for each, its transform, its prototype and its primvars."""

    def __init__(self, context, primvars, prim):
        instancer = UsdGeom.PointInstancer(prim)
        self.prototypes = instancer.GetPrototypesRel().GetForwardedTargets()
        indices = context.indices(prim, "protoIndices")
        if indices.size and indices.max() >= len(self.prototypes):
            raise ValueError(
                f"protoIndices has {indices.max()}, but there are {len(self.prototypes)} prototypes"
            )
        if any(prim.GetAttribute(name).ValueMightBeTimeVarying() for name in VARYING_ATTRIBUTES) or any(
            prim.GetAttribute(name).HasAuthoredValue() for name in ("velocities", "angularVelocities")
        ):
            context.note_motion(prim)
        transforms = instancer.ComputeInstanceTransformsAtTime(
            context.time, context.time, instancer.ExcludeProtoXform, instancer.IgnoreMask
        )
        if len(transforms) != len(indices):
            raise ValueError("its positions, orientations and scales are not as many as its protoIndices")
        self.transforms = numpy.asarray(transforms).reshape(-1, 4, 4)
        mask = instancer.ComputeMaskAtTime(context.time)
        self._indices = numpy.where(mask, indices, len(self.prototypes)) if len(mask) else indices

        self._primvars = {}
        for authored in UsdGeom.PrimvarsAPI(prim).GetPrimvarsWithAuthoredValues():
            primvar = primvars.read(authored)
            if primvar and (primvar.is_constant or primvar.count == len(indices)):
                self._primvars[str(authored.GetPrimvarName())] = primvar.flattened().values

    def members_of(self, prototype):
        """The numbers of the instances of the prototype that has this index."""
        return numpy.flatnonzero(self._indices == prototype)

    def primvars_of(self, member):
        return {name: values[member % len(values)] for name, values in self._primvars.items()}

    def variations(self, members, names):
        """Divides instances into groups by their values of some primvars, and returns the groups and whether
        each has only equal values. A group's first member stands for it, and the first group's is the first.
        """
        columns = [
            values[members] for name, values in self._primvars.items() if name in names and len(values) > 1
        ]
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


def sphere_transforms(context, primvars, prim, scope):
    """Of the unit spheres that make up a Sphere or a Points prim."""
    if prim.IsA(UsdGeom.Sphere):
        centres, radii = numpy.zeros((1, 3)), context.get(prim, "radius")
    else:
        centres, _ = points_of(context, prim, scope)
        widths = primvars.built_in(prim, "widths")
        radii = widths.flattened().values[:, 0] / 2 if widths else 0.5
    transforms = numpy.tile(numpy.identity(4), (len(centres), 1, 1))
    for axis in range(3):
        transforms[:, axis, axis] = radii
    transforms[:, 3, :3] = centres
    return transforms
