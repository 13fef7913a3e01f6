"""A white cloud in a grid 256 voxels wide, with an optical depth of 30 through its middle and an anisotropy of 0.85."""

import pathlib

import bpy
import numpy

SIDE = 256
WIDTH = 3.0
DEPTH = 30
ANISOTROPY = 0.85
MATERIAL = f"""#usda 1.0
def Material "white" {{
    token outputs:mtlx:volume.connect = <volume.outputs:out>
    def Shader "volume" {{
        uniform token info:id = "ND_volume"
        token inputs:vdf.connect = <../vdf.outputs:out>
    }}
    def Shader "vdf" {{
        uniform token info:id = "ND_anisotropic_vdf"
        float inputs:anisotropy = {ANISOTROPY}
        float3 inputs:scattering.connect = <../density.outputs:out>
    }}
    def Shader "density" {{
        uniform token info:id = "ND_geompropvalue_float"
        string inputs:geomprop = "density"
    }}
}}
"""


def write_grid(path: pathlib.Path) -> None:
    import openvdb

    random = numpy.random.default_rng(1)
    axis = numpy.linspace(-1, 1, SIDE, dtype=numpy.float32)
    x, y, z = numpy.meshgrid(axis, axis, axis, indexing="ij", sparse=True)
    billows = numpy.zeros((SIDE,) * 3, numpy.float32)
    for frequency in 5, 9, 17, 33:
        a, b, c = random.uniform(0, 7, 3).tolist()
        billows += numpy.sin(frequency * x + a) * numpy.sin(frequency * y + b) * numpy.sin(frequency * z + c) / frequency**0.5
    density = (15 * (0.85 + 0.18 * billows - numpy.sqrt(x * x + y * y + z * z))).clip(0, 1) * (1.2 + billows)
    density *= DEPTH / (density[SIDE // 2, :, SIDE // 2].mean() * WIDTH)
    grid = openvdb.FloatGrid()
    grid.copyFromArray(density, (-SIDE // 2,) * 3)
    grid.name = "density"
    grid.transform = openvdb.createLinearTransform(WIDTH / SIDE)
    openvdb.write(str(path), grids=[grid])


def build(folder: pathlib.Path) -> None:
    bpy.utils.expose_bundled_modules()
    path = folder / "cloud.vdb"
    if not path.exists():
        write_grid(path)
    bpy.ops.object.volume_import(filepath=str(path))
    material = bpy.data.materials.new("white")
    material.use_nodes = True
    nodes = material.node_tree.nodes
    nodes.clear()
    volume = nodes.new("ShaderNodeVolumePrincipled")
    volume.inputs["Color"].default_value = (1, 1, 1, 1)
    volume.inputs["Anisotropy"].default_value = ANISOTROPY
    material.node_tree.links.new(volume.outputs[0], nodes.new("ShaderNodeOutputMaterial").inputs["Volume"])
    bpy.context.object.data.materials.append(material)


def amend(path: pathlib.Path) -> None:
    from pxr import Usd, UsdShade

    path.with_name("white.usda").write_text(MATERIAL)
    stage = Usd.Stage.Open(str(path))
    stage.GetRootLayer().subLayerPaths.append("./white.usda")
    for prim in stage.Traverse():
        if prim.GetTypeName() == "Volume":
            UsdShade.MaterialBindingAPI.Apply(prim).Bind(UsdShade.Material.Get(stage, "/white"))
    stage.GetRootLayer().Save()
