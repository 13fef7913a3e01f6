"""The points of a mesh or of curves at the chosen time, after velocities, blend shapes and skinning."""

import numpy
from pxr import UsdGeom, UsdSkel, Vt

from composition.traversal import compose, inverse_of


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
    """Returns the points, and whether a skeleton has moved them."""
    attribute = UsdGeom.PointBased(prim).GetPointsAttr()
    points = context.value(attribute, Vt.Vec3fArray())
    has_velocities = prim.GetAttribute("velocities").HasAuthoredValue()
    if has_velocities and len(points):
        points = UsdGeom.PointBased(prim).ComputePointsAtTime(context.time, context.time) or points
    if has_velocities or attribute.ValueMightBeTimeVarying():
        context.note_motion(prim)
    rig = rig_of(context, prim, scope) if len(points) else None
    if rig:
        points = _posed(context, prim, *rig, Vt.Vec3fArray(points))
    return numpy.asarray(points, numpy.float32).reshape(-1, 3), bool(rig)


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
        context.note_motion(prim)
    return skeleton.GetPrim(), skinning, pose


def rigid_pose(context, prim, skeleton, skinning, pose):
    """Where its joints put a prim that has no points, in the prim's own space."""
    if not skinning.HasJointInfluences():
        return numpy.identity(4)
    if not skinning.IsRigidlyDeformed():
        raise ValueError("it has no points, so its joint indices and weights must be constant")
    skinned = skinning.ComputeSkinnedTransform(pose.ComputeSkinningTransforms(context.time), context.time)
    return compose(numpy.array(skinned), _transform_between(context, skeleton, prim))


def _transform_between(context, source, target):
    """It leaves out what the two have in common, so that every instance of an asset gets the same bits."""
    transforms = UsdGeom.XformCache(context.time)
    common = source.GetStage().GetPrimAtPath(source.GetPath().GetCommonPrefix(target.GetPath()))
    matrices, resets = zip(*(transforms.ComputeRelativeTransform(prim, common) for prim in (source, target)))
    if any(resets):
        matrices = map(transforms.GetLocalToWorldTransform, (source, target))
    there, back = map(numpy.array, matrices)
    return compose(there, inverse_of(back))


def _posed(context, prim, skeleton, skinning, pose, points):
    """In the prim's own space."""
    if pose.GetAnimQuery() and skinning.HasBlendShapes():
        _add_blend_shapes(context, UsdSkel.BindingAPI(prim), skinning, pose.GetAnimQuery(), points)
    if not skinning.HasJointInfluences():
        return points
    if not skinning.ComputeSkinnedPoints(pose.ComputeSkinningTransforms(context.time), points, context.time):
        raise ValueError("its joint indices and weights do not fit its points and its skeleton")
    matrix = _transform_between(context, skeleton, prim)
    return sum(numpy.asarray(points)[:, axis, None] * matrix[axis, :3] for axis in range(3)) + matrix[3, :3]


def _add_blend_shapes(context, binding, skinning, animation, points):
    weights = animation.ComputeBlendShapeWeights(context.time)
    if not weights:
        return
    if mapper := skinning.GetBlendShapeMapper():
        weights = mapper.Remap(weights)
    shapes = UsdSkel.BlendShapeQuery(binding)
    indices, offsets = shapes.ComputeBlendShapePointIndices(), shapes.ComputeSubShapePointOffsets()
    if not shapes.ComputeDeformedPoints(*shapes.ComputeSubShapeWeights(weights), indices, offsets, points):
        raise ValueError("its blend shapes do not fit its points")
