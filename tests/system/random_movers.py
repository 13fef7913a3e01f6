"""Random things that move and deform, for random_stages.py."""

import numpy

import random_grooms
from usd_stages import material, prim


def rows(array):
    return list(map(tuple, array.tolist()))


def course(stage):
    times = numpy.linspace(0, 1, stage.one_of(2, 2, 4)).tolist()
    tracks = {
        "translate": stage.random.normal(0, stage.one_of(0, 0.1, 2), (len(times), 3)),
        "rotateXYZ": stage.random.normal(0, stage.one_of(0, 5, 90), (len(times), 3)),
        "scale": stage.random.normal(1, stage.one_of(0, 0, 0.1, 0.7), (len(times), 3)),
    }
    lines = [
        f"double3 xformOp:{name}.timeSamples = {dict(zip(times, rows(track), strict=True))}"
        for name, track in tracks.items()
    ]
    return "\n".join(
        [*lines, 'uniform token[] xformOpOrder = ["xformOp:translate", "xformOp:rotateXYZ", "xformOp:scale"]']
    )


def cloth(stage):
    side = stage.one_of(2, 4, 12)
    grid = numpy.arange(side * side).reshape(side, side)
    corners = numpy.stack([grid[:-1, :-1], grid[1:, :-1], grid[1:, 1:], grid[:-1, 1:]], -1)
    points = numpy.stack([*numpy.divmod(grid.ravel(), side), numpy.zeros(side * side)], -1) * 2 / (side - 1) - (1, 1, 0)
    faces = f"int[] faceVertexCounts = {[4] * (side - 1) ** 2}\nint[] faceVertexIndices = {corners.ravel().tolist()}"
    scheme = stage.one_of("none", "catmullClark") if side == 4 else "none"
    return prim(
        "Mesh",
        "cloth",
        faces,
        stage.samples("point3f[] points", points, stage.one_of(0.02, 0.1)),
        f'uniform token subdivisionScheme = "{scheme}"',
    )


def swarm(stage, shape):
    count = stage.one_of(2, 12)

    def each(spread):
        return rows(stage.random.normal(0, spread, (count, 3)) * stage.random.integers(0, 2, (count, 1)))

    poses = f"quath[] orientations = {[(1, 0, 0, 0)] * count}\nfloat3[] scales = {[(0.3, 0.3, 0.3)] * count}"
    speeds = f"vector3f[] velocities = {each(24)}\nvector3f[] angularVelocities = {each(1000)}"
    members = f"int[] protoIndices = {[0] * count}\nrel prototypes = <one>\npoint3f[] positions = {each(1)}"
    return prim("PointInstancer", "swarm", members, poses, speeds, prim("Xform", "one", shape))


def light_keys(stage):
    def key():
        matrix = numpy.identity(3) + stage.random.uniform(-0.3, 0.3, (3, 3)) * stage.one_of(0, 1)
        return {"position": stage.random.normal(0, stage.size / 2, 3).tolist(), "matrix": matrix.tolist()}

    return [key() for _ in range(stage.one_of(1, 3))]


def mover(stage, look):
    name = look.rpartition("/")[2]
    glow = material(name, "UsdPreviewSurface", "color3f emissiveColor = (3, 2, 1)")
    surface, shape = stage.one_of(
        (glow, cloth(stage)), (random_grooms.other(stage, name), cloth(stage)), random_grooms.groom(stage, look)
    )
    return surface, prim(
        "Xform",
        "carrier",
        stage.one_of("", course(stage), course(stage)),
        stage.one_of(shape, shape, swarm(stage, shape)),
    )
