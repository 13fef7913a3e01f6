"""OpenVDB files, and the prims and materials that show them."""

import numpy
import pyopenvdb

from usd_stages import BINDS, prim, shader


def grid(voxels, name="density", size=1 / 8, first=(0, 0, 0)):
    """Voxel (0, 0, 0) fills the cube from the origin to `size`."""
    voxels = numpy.ascontiguousarray(voxels, numpy.float32)
    made = pyopenvdb.Vec3SGrid() if voxels.ndim == 4 else pyopenvdb.FloatGrid()
    made.copyFromArray(voxels, first)
    made.name = name
    matrix = numpy.diag([size, size, size, 1.0])
    matrix[3, :3] = size / 2
    made.transform = pyopenvdb.createLinearTransform(matrix.tolist())
    return made


def box(lower, upper, value=1.0, name="density", size=1 / 8):
    """Of constant tiles, where they fit."""
    made = grid(numpy.zeros((1, 1, 1, *numpy.shape(value))), name, size)
    made.fill(tuple(round(x / size) for x in lower), tuple(round(x / size) - 1 for x in upper), value)
    return made


def volume(folder, name, grids, *body, file=None):
    file = file or f"{name}.vdb"
    pyopenvdb.write(str(folder / file), grids=grids)
    fields = [prim("OpenVDBAsset", one.name, f"asset filePath = @./{file}@", f'token fieldName = "{one.name}"') for one in grids]
    return prim("Volume", name, *(f"rel field:{one.name} = <{one.name}>" for one in grids), *body, *fields, metadata=BINDS)


def scaled(name, field, color, kind="float"):
    """Two nodes, the second of which has that name."""
    factor = tuple(numpy.broadcast_to(color, 3).tolist())
    return [
        shader(f"{name}_field", f"ND_geompropvalue_{kind}", f'string geomprop = "{field}"'),
        shader(name, "ND_multiply_vector3", f"float3 in1 <- {name}_field.out", f"float3 in2 = {factor}"),
    ]


def volume_material(name, *inputs, nodes):
    terminal = "token outputs:mtlx:volume.connect = <volume.outputs:out>"
    return prim("Material", name, terminal, shader("volume", "ND_volume", *inputs), *nodes)


def smoke(name, absorption=0, scattering=0, emission=0, anisotropy=0, glow="density", kind="float"):
    inputs = "float3 absorption <- absorb.out", "float3 scattering <- scatter.out", f"float anisotropy = {anisotropy}"
    nodes = [shader("vdf", "ND_anisotropic_vdf", *inputs), shader("edf", "ND_uniform_edf", "color3f color <- emit.out")]
    nodes += scaled("absorb", "density", absorption, kind) + scaled("scatter", "density", scattering, kind)
    return volume_material(name, "token vdf <- vdf.out", "token edf <- edf.out", nodes=nodes + scaled("emit", glow, emission, kind))
