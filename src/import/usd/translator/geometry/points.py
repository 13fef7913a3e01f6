"""The points of a mesh or of curves at the chosen time, after velocities, blend shapes and skinning."""

import numpy
from pxr import Gf, UsdGeom, UsdSkel, Vt

from composition.speeds import speeds_of
from composition.traversal import compose, inverse_of, normalized
from geometry.origins import origin_of, translation


def is_complete(context, prim, points, *topology):
    """Whether a prim has both points and the arrays that join them. One that has neither is empty, and so
    is one that says that its points make no faces or curves. Any other has lost a part."""
    arrays = {name: context.get(prim, name) for name in topology}
    filled = [name for name, array in arrays.items() if array is not None and len(array)]
    absent = [name for name, array in arrays.items() if array is None]
    if filled and not len(points):
        context.cannot_read(prim, f"it has {filled[0]}, but no points at this time")
    elif absent and len(points):
        context.cannot_read(prim, f"it has points, but no {absent[0]} at this time")
    return bool(filled and len(points) and not absent)


def points_of(context, prim, scope):
    """They are floats, unless a pose puts them where they need doubles."""
    return _posed(context, prim, scope, _unposed_points(context, prim))


def _unposed_points(context, prim):
    attribute = UsdGeom.PointBased(prim).GetPointsAttr()
    points = _carried(context, attribute)
    return numpy.asarray(context.value(attribute, ()) if points is None else points, numpy.float32).reshape(-1, 3)


def _carried(context, attribute):
    """By their velocities. It is None if they have none, or those are of other points."""
    if not (speeds := speeds_of(attribute, context.time.GetValue(), context.warn)):
        return None
    points, velocities = numpy.asarray(attribute.Get(speeds.origin), numpy.float32), speeds.values["velocities"]
    seconds = numpy.float32((context.instant.GetValue() - speeds.origin) / context.stage.time_codes_a_second())
    if "accelerations" in speeds.values:
        velocities = velocities + speeds.values["accelerations"] * (seconds / 2)
    return points + velocities * seconds if seconds else points


def _posed(context, prim, scope, points):
    if not (rig := len(points) and rig_of(context, prim, scope)):
        return points
    origin = origin_of(points)
    blended = _blended(context, prim, *rig, points - origin)
    if origin.any():
        blended = blended + origin.astype(numpy.float64)
    posed = _skinned(context, prim, *rig, blended, _skinning_origins(context, *rig, points))
    return posed if origin_of(posed).any() else posed.astype(numpy.float32)


def pose_normals(context, prim, scope, normals, owners, smooth_normals):
    """Each normal is at the point whose number is in `owners`. Blend shapes that have no offsets for it
    turn it as they turn the surface's `smooth_normals(points)`, and joints as they turn that point's
    neighbourhood."""
    rig = rig_of(context, prim, scope)
    rest = _unposed_points(context, prim)
    if (shifts := _blended(context, prim, *rig, numpy.zeros_like(rest), _normal_offsets)).any():
        normals = normals + shifts[owners]
    if (blended := _blended(context, prim, *rig, rest, _offsets_without_normals)) is not rest:
        before, after = (_unit(smooth_normals(points))[owners] for points in (rest, blended))
        # Two reflections make the least rotation from the one to the other.
        normals = _reflected(_reflected(normals, before), _unit(before + after))
    # At each point skinning is affine, so the images of an origin and of three axes give its matrix.
    origins = _skinning_origins(context, *rig, rest)
    origin = _skinned(context, prim, *rig, numpy.zeros_like(rest), origins)
    step = abs(origin).max() + abs(rest).max() or 1
    x, y, z = (
        (_skinned(context, prim, *rig, numpy.broadcast_to(axis * step, rest.shape), origins) - origin) / step
        for axis in numpy.identity(3)
    )
    faces = numpy.cross(y, z), numpy.cross(z, x), numpy.cross(x, y)
    return sum(normals[:, axis, None] * faces[axis].astype(numpy.float32)[owners] for axis in range(3))


def _unit(vectors):
    lengths = numpy.sqrt((vectors * vectors).sum(axis=1, keepdims=True))
    return vectors / numpy.where(lengths > 0, lengths, 1)


def _reflected(vectors, normals):
    return vectors - 2 * normals * (vectors * normals).sum(axis=1, keepdims=True)


def rig_of(context, prim, scope):
    """A prim's skeleton, and USD's queries of its skinning and of the pose; or None if it has none."""
    skinning = scope.skeletons and scope.skeletons.GetSkinningQuery(prim)
    skeleton = skinning and UsdSkel.BindingAPI(prim).GetInheritedSkeleton()
    pose = skeleton and scope.skeletons.GetSkelQuery(skeleton)
    if not pose:
        return None
    animation = pose.GetAnimQuery()
    if animation and (
        animation.JointTransformsMightBeTimeVarying() or animation.BlendShapeWeightsMightBeTimeVarying()
    ):
        context.findings.is_animated = True
    return skeleton.GetPrim(), skinning, pose


def lacks_its_skeleton(prim, scope) -> bool:
    """Of a prim that has no rig: whether it has joints, and is bound to something that should pose them."""
    if not scope.skeletons or not prim.IsA(UsdGeom.Gprim) or not prim.HasAttribute("primvars:skel:jointIndices"):
        return False
    for path in reversed(prim.GetPath().GetPrefixes()):
        link = prim.GetStage().GetPrimAtPath(path).GetRelationship("skel:skeleton")
        if link and link.HasAuthoredTargets():
            return bool(link.GetTargets()) and prim.GetAttribute("primvars:skel:jointIndices").HasAuthoredValue()
    return False


def rigid_pose(context, prim, skeleton, skinning, pose):
    """Where its joints put a prim that has no points, in the prim's own space."""
    if not skinning.HasJointInfluences():
        return numpy.identity(4)
    if not skinning.IsRigidlyDeformed():
        raise ValueError("it has no points, so its joint indices and weights must be constant")
    skinned = skinning.ComputeSkinnedTransform(pose.ComputeSkinningTransforms(context.instant), context.time)
    return compose(numpy.array(skinned), _transform_between(context, skeleton, prim))


def _transform_between(context, source, target):
    """It leaves out what the two have in common, so that every instance of an asset gets the same bits."""
    transforms = UsdGeom.XformCache(context.instant)
    common = source.GetStage().GetPrimAtPath(source.GetPath().GetCommonPrefix(target.GetPath()))
    matrices, resets = zip(*(transforms.ComputeRelativeTransform(prim, common) for prim in (source, target)))
    if any(resets):
        matrices = map(transforms.GetLocalToWorldTransform, (source, target))
    there, back = map(normalized, matrices)
    return compose(there, inverse_of(back))


def _transformed(points, matrix):
    return sum(points[:, axis, None] * matrix[axis, :3] for axis in range(3)) + matrix[3, :3]


def _joint_transforms(context, skinning, pose):
    """In the order in which the prim's indices name them."""
    joints = numpy.array(pose.ComputeSkinningTransforms(context.instant) or ()).reshape(-1, 4, 4)
    if not (names := skinning.GetJointOrder()):
        return joints
    by_name = dict(zip(pose.GetJointOrder(), joints))
    return numpy.array([by_name.get(name, numpy.identity(4)) for name in names])


def _skinning_origins(context, _, skinning, pose, rest):
    """Those of the points as they are given, as they are bound and as they are posed; or None if all are zero."""
    influences = skinning.HasJointInfluences() and skinning.ComputeJointInfluences(context.time)
    if not influences or not len(influences[0]):
        return None
    indices, weights = map(numpy.asarray, influences)
    joints, leader = _joint_transforms(context, skinning, pose), indices[weights.argmax()]
    if not 0 <= leader < len(joints):
        return None
    bound = _transformed(rest, numpy.array(skinning.GetGeomBindTransform(context.time)))
    origins = numpy.float64([origin_of(points) for points in (rest, bound, _transformed(bound, joints[leader]))])
    return origins if origins.any() else None


def _skinned(context, prim, skeleton, skinning, pose, points, origins):
    """In the prim's own space. USD skins in floats, so it is given each step about that step's origin."""
    if not skinning.HasJointInfluences():
        return points
    given, bound, posed = numpy.zeros((3, 3)) if origins is None else origins
    points = Vt.Vec3fArray.FromNumpy(numpy.ascontiguousarray(points - given, numpy.float32))
    matrix = _transform_between(context, skeleton, prim)
    if origins is None:
        fits = skinning.ComputeSkinnedPoints(pose.ComputeSkinningTransforms(context.instant), points, context.time)
    else:
        binding = numpy.array(skinning.GetGeomBindTransform(context.time))
        binding = compose(compose(translation(given), binding), translation(-bound))
        joints = _joint_transforms(context, skinning, pose)
        joints = compose(compose(translation(bound), joints), translation(-posed))
        matrix = compose(translation(posed), matrix)
        influences = skinning.ComputeVaryingJointInfluences(len(points), context.time)
        fits = influences and UsdSkel.SkinPoints(
            skinning.GetSkinningMethod(),
            Gf.Matrix4d(binding),
            Vt.Matrix4dArray.FromNumpy(joints),
            *influences,
            skinning.GetNumInfluencesPerComponent(),
            points,
        )
    if not fits:
        raise ValueError("its joint indices and weights do not fit its points and its skeleton")
    return _transformed(numpy.asarray(points), matrix)


def _normal_offsets(shapes):
    """For each shape and each of its inbetweens. One that has none for its points gives an empty array."""

    def of(number, point_offsets):
        inbetween = shapes.GetInbetween(number)
        shape = inbetween if inbetween.IsDefined() else shapes.GetBlendShape(shapes.GetBlendShapeIndex(number))
        attribute = len(point_offsets) and shape.GetNormalOffsetsAttr()
        offsets = attribute and attribute.Get() or ()
        return Vt.Vec3fArray(offsets if len(offsets) == len(point_offsets) else ())

    return [of(*entry) for entry in enumerate(shapes.ComputeSubShapePointOffsets())]


def _offsets_without_normals(shapes):
    """Those of the points. A shape that moves the normals itself gives an empty array."""
    pairs = zip(shapes.ComputeSubShapePointOffsets(), _normal_offsets(shapes))
    return [Vt.Vec3fArray() if numpy.asarray(normals).any() else points for points, normals in pairs]


def _blended(context, prim, _, skinning, pose, points, offsets_of=UsdSkel.BlendShapeQuery.ComputeSubShapePointOffsets):
    """It returns the very same array if there are no blend shapes."""
    animation = pose.GetAnimQuery()
    weights = animation and skinning.HasBlendShapes() and animation.ComputeBlendShapeWeights(context.instant)
    if not weights:
        return points
    if mapper := skinning.GetBlendShapeMapper():
        weights = mapper.Remap(weights)
    shapes = UsdSkel.BlendShapeQuery(UsdSkel.BindingAPI(prim))
    indices, offsets = shapes.ComputeBlendShapePointIndices(), offsets_of(shapes)
    points = Vt.Vec3fArray.FromNumpy(points)
    if not shapes.ComputeDeformedPoints(*shapes.ComputeSubShapeWeights(weights), indices, offsets, points):
        raise ValueError("its blend shapes do not fit its points")
    return numpy.asarray(points)
