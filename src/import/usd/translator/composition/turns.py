"""Where a prim is while the shutter is open. USD goes straight from one sampled matrix to the next, which
cuts the corner of a turn. Here such a matrix turns evenly, as it does in other renderers."""

from pxr import Gf, Usd, UsdGeom


def to_world(prim: Usd.Prim, time: float, turns_evenly: bool) -> Gf.Matrix4d:
    world = Gf.Matrix4d(1)
    for xformable in filter(
        None, map(UsdGeom.Xformable, map(prim.GetStage().GetPrimAtPath, prim.GetPath().GetPrefixes()))
    ):
        local = to_parent(xformable, time) if turns_evenly else xformable.GetLocalTransformation(time)
        world = local if xformable.GetResetXformStack() else local * world
    return world


def to_parent(xformable: UsdGeom.Xformable, time: float) -> Gf.Matrix4d:
    """It is USD's own at each sample."""
    local = Gf.Matrix4d(1)
    for operation in xformable.GetOrderedXformOps():
        local = _matrix_of(operation, time) * local
    return local


def _matrix_of(operation: UsdGeom.XformOp, time: float) -> Gf.Matrix4d:
    if not (samples := operation.GetAttr().GetBracketingTimeSamples(time)):
        return operation.GetOpTransform(time)
    start, end = samples
    before, after = map(operation.Get, samples)
    if before == after or before is None or after is None:  # A value between two equal ones may be rounded.
        return operation.GetOpTransform(start)
    if operation.GetOpType() == UsdGeom.XformOp.TypeTransform:
        turned = _turned(before, after, (time - start) / (end - start))
        if turned is not None:
            return turned.GetInverse() if operation.IsInverseOp() else turned
    return operation.GetOpTransform(time)


def _turned(first: Gf.Matrix4d, second: Gf.Matrix4d, share: float) -> Gf.Matrix4d | None:
    """None, unless the one can turn into the other."""
    parts = [matrix.ExtractRotationMatrix() for matrix in (first, second)]
    if parts[0] == parts[1] or not parts[0].GetDeterminant() * parts[1].GetDeterminant() > 0:
        return None
    # USD takes a small matrix for a singular one.
    factors = [Gf.Matrix4d(part * (1 / part.GetRow(0).GetLength()), Gf.Vec3d()).Factor() for part in parts]
    if not all(is_regular for is_regular, *_ in factors):
        return None
    rotations = [rotation for _, _, _, rotation, _, _ in factors]
    before, after = (
        Gf.Matrix4d(part, Gf.Vec3d()) * rotation.GetTranspose() for part, rotation in zip(parts, rotations, strict=True)
    )
    turn = Gf.Slerp(share, *(rotation.ExtractRotationQuat() for rotation in rotations))
    matrix = (before * (1 - share) + after * share) * Gf.Matrix4d().SetRotate(turn)
    return matrix.SetTranslateOnly(Gf.Lerp(share, first.ExtractTranslation(), second.ExtractTranslation()))
