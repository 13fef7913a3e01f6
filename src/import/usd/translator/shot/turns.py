"""Where a prim is while the shutter is open. USD goes straight from one sampled matrix to the next, which
cuts the corner of a turn. Here such a matrix turns evenly, as it does in other renderers."""

from pxr import Gf, Usd, UsdGeom


def to_world(prim: Usd.Prim, time: float, shutter: Gf.Interval) -> Gf.Matrix4d:
    """It is USD's own at each sample, and as the shutter opens and closes."""
    world = Gf.Matrix4d(1)
    for xformable in filter(None, map(UsdGeom.Xformable, map(prim.GetStage().GetPrimAtPath, prim.GetPath().GetPrefixes()))):
        local = xformable.GetLocalTransformation(time)
        operations = xformable.GetOrderedXformOps()
        turned = [_turned(operation, time, shutter) for operation in operations]
        if any(matrix is not None for matrix in turned):
            local = Gf.Matrix4d(1)
            for operation, matrix in zip(operations, turned):
                local = (operation.GetOpTransform(time) if matrix is None else matrix) * local
        world = local if xformable.GetResetXformStack() else local * world
    return world


def _turned(operation: UsdGeom.XformOp, time: float, shutter: Gf.Interval) -> Gf.Matrix4d | None:
    """None, unless the operation is a matrix that is turning at that time."""
    samples = operation.GetAttr().GetBracketingTimeSamples(time)
    if operation.GetOpType() != UsdGeom.XformOp.TypeTransform or not samples:
        return None
    start, end = max(samples[0], shutter.min), min(samples[1], shutter.max)
    if not start < time < end:
        return None
    matrices = [operation.GetOpTransform(when) for when in (start, end)]
    parts = [matrix.ExtractRotationMatrix() for matrix in matrices]
    factors = [matrix.Factor() for matrix in matrices]
    if parts[0] == parts[1] or not all(is_regular for is_regular, *_ in factors):
        return None
    rotations = [rotation for _, _, _, rotation, _, _ in factors]
    before, after = (Gf.Matrix4d(part, Gf.Vec3d()) * rotation.GetTranspose() for part, rotation in zip(parts, rotations))
    share = (time - start) / (end - start)
    turn = Gf.Slerp(share, *(rotation.ExtractRotationQuat() for rotation in rotations))
    matrix = (before * (1 - share) + after * share) * Gf.Matrix4d().SetRotate(turn)
    return matrix.SetTranslateOnly(Gf.Lerp(share, *(each.ExtractTranslation() for each in matrices)))
