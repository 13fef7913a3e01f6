"""The points of a mesh or of curves at the chosen time, after velocities, blend shapes and skinning."""

import numpy
from pxr import UsdGeom, UsdSkel, Vt


def points_of(context, prim, scope):
    """Returns the points, and whether a skeleton has moved them."""
    attribute = UsdGeom.PointBased(prim).GetPointsAttr()
    points = context.value(attribute, Vt.Vec3fArray())
    has_velocities = prim.GetAttribute("velocities").HasAuthoredValue()
    if has_velocities and len(points):
        points = UsdGeom.PointBased(prim).ComputePointsAtTime(context.time, context.time) or points
    if has_velocities or attribute.ValueMightBeTimeVarying():
        context.note_motion(prim)
    posed = _posed(context, prim, scope, Vt.Vec3fArray(points)) if scope.skeletons else None
    return numpy.asarray(points if posed is None else posed, numpy.float32).reshape(-1, 3), posed is not None


def _posed(context, prim, scope, points):
    """In the prim's own space. It is None if no skeleton drives the prim."""
    binding = UsdSkel.BindingAPI(prim)
    skeleton = binding.GetInheritedSkeleton()
    if not skeleton:
        return None
    skinning, pose = scope.skeletons.GetSkinningQuery(prim), scope.skeletons.GetSkelQuery(skeleton)
    if not skinning or not pose:
        return None
    animation = pose.GetAnimQuery()
    if animation and (
        animation.JointTransformsMightBeTimeVarying() or animation.BlendShapeWeightsMightBeTimeVarying()
    ):
        context.note_motion(prim)
    if animation and skinning.HasBlendShapes():
        _add_blend_shapes(context, binding, skinning, animation, points)
    if not skinning.HasJointInfluences():
        return points
    if not skinning.ComputeSkinnedPoints(pose.ComputeSkinningTransforms(context.time), points, context.time):
        raise ValueError("its joint indices and weights do not fit its points and its skeleton")
    transforms = UsdGeom.XformCache(context.time)
    to_world = transforms.GetLocalToWorldTransform
    matrix = numpy.array(to_world(skeleton.GetPrim()) * to_world(prim).GetInverse())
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
