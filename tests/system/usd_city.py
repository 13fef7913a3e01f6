"""Writes a stage of many payloads. It needs the wheels of `usd`:

    build/wheels/usd/bin/python tests/system/usd_city.py FOLDER PAYLOADS CELLS usdc|usda

Each payload has a terrain of CELLS x CELLS quads, with normals and uvs at every corner, and an instance of one
tree that is itself a payload. All take their material from a payload that comes last.
"""

import sys

import numpy
from pxr import Sdf, Usd, UsdGeom, UsdShade, Vt


def write_terrain(stage, cells, seed):
    y, x = numpy.mgrid[: cells + 1, : cells + 1] / cells
    points = numpy.stack([x, 0.05 * numpy.sin(9 * x + seed) * numpy.cos(7 * y + seed**2), -y], -1).reshape(-1, 3)
    grid = numpy.arange((cells + 1) ** 2).reshape(cells + 1, -1)
    corners = numpy.stack([grid[:-1, :-1], grid[:-1, 1:], grid[1:, 1:], grid[1:, :-1]], -1).ravel()
    mesh = UsdGeom.Mesh.Define(stage, "/block/ground")
    mesh.CreateSubdivisionSchemeAttr("none")
    mesh.CreatePointsAttr(Vt.Vec3fArray.FromNumpy(points))
    mesh.CreateFaceVertexCountsAttr(Vt.IntArray.FromNumpy(numpy.full(cells**2, 4)))
    mesh.CreateFaceVertexIndicesAttr(Vt.IntArray.FromNumpy(corners))
    mesh.CreateNormalsAttr(Vt.Vec3fArray.FromNumpy(points[corners] / 9 + (0, 1, 0)))
    mesh.SetNormalsInterpolation("faceVarying")
    uvs = UsdGeom.PrimvarsAPI(mesh).CreatePrimvar("st", Sdf.ValueTypeNames.TexCoord2fArray, "faceVarying")
    uvs.Set(Vt.Vec2fArray.FromNumpy(points[corners][:, ::2]))


def write_city(folder, payloads, cells, ending):
    tree = Usd.Stage.CreateNew(f"{folder}/tree.usda")
    UsdGeom.Cone.Define(tree, UsdGeom.Xform.Define(tree, "/tree").GetPath().AppendChild("crown")).CreateAxisAttr(
        "Y"
    )
    tree.Save()
    looks = Usd.Stage.CreateNew(f"{folder}/looks.usda")
    surface = UsdShade.Shader.Define(looks, "/looks/green/surface")
    surface.CreateIdAttr("UsdPreviewSurface")
    surface.CreateInput("diffuseColor", Sdf.ValueTypeNames.Color3f).Set((0.1, 0.5, 0.1))
    green = UsdShade.Material.Define(looks, "/looks/green")
    green.CreateSurfaceOutput().ConnectToSource(surface.CreateOutput("surface", Sdf.ValueTypeNames.Token))
    looks.Save()

    city = Usd.Stage.CreateNew(f"{folder}/city.usda", Usd.Stage.LoadNone)
    side = int(payloads**0.5)
    for number in range(payloads):
        block = Usd.Stage.CreateNew(f"{folder}/block{number}.{ending}", Usd.Stage.LoadNone)
        write_terrain(block, cells, number)
        copy = UsdGeom.Xform.Define(block, "/block/tree")
        copy.AddScaleOp().Set((0.1, 0.2, 0.1))
        copy.GetPrim().GetPayloads().AddPayload("./tree.usda", "/tree")
        copy.GetPrim().SetInstanceable(True)
        block.Save()
        place = UsdGeom.Xform.Define(city, f"/city/row{number // side}/block{number}")
        place.AddTranslateOp().Set((number % side, 0, -(number // side)))
        place.GetPrim().GetPayloads().AddPayload(f"./block{number}.{ending}", "/block")
    UsdShade.MaterialBindingAPI.Apply(city.GetPrimAtPath("/city")).GetDirectBindingRel().SetTargets(
        ["/looks/green"]
    )
    city.DefinePrim("/looks").GetPayloads().AddPayload("./looks.usda", "/looks")
    city.Save()


if __name__ == "__main__":
    write_city(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4])
