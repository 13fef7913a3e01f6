"""Writes a stage of many small things. It needs the wheels of `usd`:

    build/wheels/usd/bin/python tests/system/usd_crowds.py FOLDER meshes|natives|points COUNT

FOLDER/shot.usda has the camera and a light, over the sublayer set.usdc.
"""

import pathlib
import sys

import numpy
from pxr import Sdf, Usd, UsdGeom, UsdShade, Vt

from usd_city import write_terrain

SHOT = """#usda 1.0
(subLayers = [@./set.usdc@])
def Camera "camera" {
    double3 xformOp:translate = (20, 6, 10)
    uniform token[] xformOpOrder = ["xformOp:translate"]
}
def DistantLight "sun" {
    float inputs:intensity = 3
}
"""
MATERIALS, GROUP = 20, 200


def write_materials(stage):
    for number in range(MATERIALS):
        material = UsdShade.Material.Define(stage, f"/looks/paint{number}")
        surface = UsdShade.Shader.Define(stage, f"/looks/paint{number}/surface")
        surface.CreateIdAttr("UsdPreviewSurface")
        surface.CreateInput("diffuseColor", Sdf.ValueTypeNames.Color3f).Set((number / MATERIALS, 0.5, 0.1))
        material.CreateSurfaceOutput().ConnectToSource(surface.CreateOutput("surface", Sdf.ValueTypeNames.Token))


def write_prims(stage, count, are_instances):
    model = stage.GetPrimAtPath("/block/ground")
    if are_instances:
        model = stage.DefinePrim("/model", "Xform")
        model.GetReferences().AddInternalReference("/block")
        model.SetInstanceable(True)
    UsdGeom.Xformable(model).AddTranslateOp()
    UsdShade.MaterialBindingAPI.Apply(model).Bind(UsdShade.Material.Get(stage, "/looks/paint0"))
    for group in range(0, count, GROUP):
        stage.DefinePrim(f"/set/row{group // GROUP}", "Xform")
    layer, source = stage.GetRootLayer(), model.GetPath()
    with Sdf.ChangeBlock():
        for number in range(count):
            path = f"/set/row{number // GROUP}/thing{number}"
            Sdf.CopySpec(layer, source, layer, path)
            layer.GetAttributeAtPath(f"{path}.xformOp:translate").default = (number % GROUP, 0, -(number // GROUP))
            layer.GetRelationshipAtPath(f"{path}.material:binding").targetPathList.explicitItems = [f"/looks/paint{number % MATERIALS}"]
    stage.RemovePrim("/model")


def write_instancer(stage, count):
    random = numpy.random.default_rng(1)
    turns = random.normal(size=(count, 4))
    instancer = UsdGeom.PointInstancer.Define(stage, "/set")
    instancer.CreatePrototypesRel().SetTargets(["/block"])
    instancer.CreateProtoIndicesAttr(Vt.IntArray(count))
    instancer.CreatePositionsAttr(Vt.Vec3fArray.FromNumpy(random.random((count, 3)) * (1000, 1, -1000)))
    instancer.CreateScalesAttr(Vt.Vec3fArray.FromNumpy(random.random((count, 3)) + 0.5))
    instancer.CreateOrientationsAttr(Vt.QuathArray.FromNumpy((turns / numpy.linalg.norm(turns, axis=1)[:, None]).astype("f2")))


def write_crowd(folder, kind, count):
    stage = Usd.Stage.CreateNew(f"{folder}/set.usdc")
    stage.CreateClassPrim("/block")
    write_terrain(stage, 3, 0)
    write_materials(stage)
    if kind == "points":
        write_instancer(stage, count)
    else:
        write_prims(stage, count, kind == "natives")
    stage.Save()
    pathlib.Path(folder, "shot.usda").write_text(SHOT)


if __name__ == "__main__":
    write_crowd(sys.argv[1], sys.argv[2], int(sys.argv[3]))
