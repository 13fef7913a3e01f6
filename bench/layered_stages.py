"""Writes FOLDER/shot.usda, a stage for usd_edits.py. Run it with the Python of the usd wheels.

Every stage is layered as a studio's shot is: edits.usda over lighting.usda, anim.usdc, look.usda and set.usdc.
It has the light /lights/key, the material /looks/hero, the still asset /set/prop, and a deforming /cast/hero.
"""

import argparse
import pathlib
import struct
import zlib
from typing import Any

import numpy as np
from pxr import Gf, Sdf, Usd, UsdGeom, UsdLux, UsdShade, UsdSkel, Vt

Point = tuple[float, float, float]

T = Sdf.ValueTypeNames
random = np.random.default_rng(1)
WIDTH = 200.0


def attribute(prim: Sdf.PrimSpec, name: str, kind: Sdf.ValueTypeName, value: object, **info: object) -> Sdf.AttributeSpec:
    spec = Sdf.AttributeSpec(prim, name, kind)
    spec.default = value
    for key, said in info.items():
        spec.SetInfo(key, said)
    return spec


def define(layer: Sdf.Layer, path: str, kind: str, at: Point | None = None, material: str | None = None) -> Sdf.PrimSpec:
    prim = Sdf.CreatePrimInLayer(layer, path)
    prim.typeName = kind
    above = prim
    while above.path != Sdf.Path.absoluteRootPath and above.specifier != Sdf.SpecifierDef:
        above.specifier = Sdf.SpecifierDef
        above = above.nameParent or layer.pseudoRoot
    if at is not None:
        attribute(prim, "xformOp:translate", T.Double3, Gf.Vec3d(*map(float, at)))
        attribute(prim, "xformOpOrder", T.TokenArray, ["xformOp:translate"])
    if material:
        prim.SetInfo("apiSchemas", Sdf.TokenListOp.Create(["MaterialBindingAPI"]))
        Sdf.RelationshipSpec(prim, "material:binding", False).targetPathList.explicitItems = [material]
    return prim


def vec3(array: Any) -> Vt.Vec3fArray:
    return Vt.Vec3fArray.FromNumpy(np.ascontiguousarray(array, "f4"))


def grid(
    layer: Sdf.Layer, path: str, cells: int, size: float, at: Point | None, material: str, scheme: str = "none", corners_vary: bool = False
) -> tuple[Sdf.PrimSpec, Any]:
    v, u = (np.mgrid[: cells + 1, : cells + 1] / cells).reshape(2, -1)
    points = np.stack([u * size, random.random(u.size) * size / cells / 3, -v * size], -1)
    ids = np.arange(u.size).reshape(cells + 1, -1)
    corners = np.stack([ids[:-1, :-1], ids[:-1, 1:], ids[1:, 1:], ids[1:, :-1]], -1).ravel()
    prim = define(layer, path, "Mesh", at, material)
    attribute(prim, "subdivisionScheme", T.Token, scheme)
    attribute(prim, "points", T.Point3fArray, vec3(points))
    attribute(prim, "faceVertexCounts", T.IntArray, Vt.IntArray.FromNumpy(np.full(cells**2, 4, "i4")))
    attribute(prim, "faceVertexIndices", T.IntArray, Vt.IntArray.FromNumpy(corners.astype("i4")))
    pick, rule = (corners, "faceVarying") if corners_vary else (slice(None), "vertex")
    if scheme == "none":
        attribute(prim, "normals", T.Normal3fArray, vec3((random.random(points.shape) / 9 + (0, 1, 0))[pick]), interpolation=rule)
    uv = (np.stack([u, v], -1) * (0.9 + random.random() / 10))[pick].astype("f4")
    attribute(prim, "primvars:st", T.TexCoord2fArray, Vt.Vec2fArray.FromNumpy(uv), interpolation=rule)
    return prim, points


def material(stage: Usd.Stage, path: str, image: str | None = None) -> None:
    surface = UsdShade.Shader.Define(stage, path + "/surface")
    surface.CreateIdAttr("UsdPreviewSurface")
    colour = surface.CreateInput("diffuseColor", T.Color3f)
    colour.Set(tuple(random.random(3)))
    if image:
        reader = UsdShade.Shader.Define(stage, path + "/st")
        reader.CreateIdAttr("UsdPrimvarReader_float2")
        reader.CreateInput("varname", T.String).Set("st")
        texture = UsdShade.Shader.Define(stage, path + "/image")
        texture.CreateIdAttr("UsdUVTexture")
        texture.CreateInput("file", T.Asset).Set(image)
        for wrap in ("wrapS", "wrapT"):
            texture.CreateInput(wrap, T.Token).Set("repeat")
        texture.CreateInput("st", T.Float2).ConnectToSource(reader.CreateOutput("result", T.Float2))
        colour.ConnectToSource(texture.CreateOutput("rgb", T.Float3))
    UsdShade.Material.Define(stage, path).CreateSurfaceOutput().ConnectToSource(surface.CreateOutput("surface", T.Token))


def places(count: int) -> list[tuple[int, float, Point]]:
    side = int(np.ceil(count**0.5))
    return [(n, WIDTH / side, (n % side * WIDTH / side, 0, -(n // side) * WIDTH / side)) for n in range(count)]


def paint(n: int) -> str:
    return f"/looks/paint{n % 20}"


def small(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    for n, size, at in places(int(50_000 * scale)):
        grid(layer, f"/set/row{n // 200}/thing{n}", 8, size, at, paint(n))


def huge(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    for n, size, at in places(4):
        grid(layer, f"/set/land{n}", int(1200 * scale**0.5), size, at, paint(n))


def assets(folder: str, layer: Sdf.Layer, count: int, meshes: int, cells: int) -> None:
    for n, size, at in places(count):
        asset = Usd.Stage.CreateNew(f"{folder}/asset{n}.usdc")
        for m in range(2):
            material(asset, f"/asset/looks/m{m}")
        inner, side = asset.GetRootLayer(), int(meshes**0.5)
        with Sdf.ChangeBlock():
            for m in range(meshes):
                where = (m % side * size / side, 0, -(m // side) * size / side)
                grid(inner, f"/asset/geo/part{m}", cells, size / side, where, f"/asset/looks/m{m % 2}", corners_vary=True)
        inner.defaultPrim = "asset"
        inner.Save()
        define(layer, f"/set/block{n // 20}/asset{n}", "Xform", at).payloadList.Prepend(Sdf.Payload(f"./asset{n}.usdc"))


def city(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    assets(folder, layer, int(400 * scale), 25, 33)


def sketch(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    """The city's prims, with a seventieth of its triangles."""
    assets(folder, layer, int(400 * scale), 25, 4)


def many(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    assets(folder, layer, int(1000 * scale), 4, 2)


def subdiv(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    for n, size, at in places(int(100 * scale)):
        grid(layer, f"/set/cage{n}", 70, size, at, paint(n), "catmullClark", corners_vary=True)


def curves(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    for n, size, at in places(int(16 * scale)):
        hairs = 50_000
        roots = random.random((hairs, 1, 3)) * (size, 0, -size)
        points = roots + np.cumsum(random.normal((0, 0.05, 0), 0.004, (hairs, 8, 3)), 1)
        prim = define(layer, f"/set/fur{n}", "BasisCurves", at, paint(n))
        attribute(prim, "basis", T.Token, "bspline")
        attribute(prim, "points", T.Point3fArray, vec3(points.reshape(-1, 3)))
        attribute(prim, "curveVertexCounts", T.IntArray, Vt.IntArray.FromNumpy(np.full(hairs, 8, "i4")))
        widths = Vt.FloatArray.FromNumpy((0.01 + random.random(hairs * 8) / 500).astype("f4"))
        attribute(prim, "widths", T.FloatArray, widths, interpolation="vertex")


def instancer(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    for n, size, at in places(4):
        count = int(750_000 * scale)
        prim = define(layer, f"/set/scatter{n}", "PointInstancer", at)
        grid(layer, f"{prim.path}/protos/leaf", 6, 0.1, None, paint(n))
        Sdf.RelationshipSpec(prim, "prototypes", False).targetPathList.explicitItems = [f"{prim.path}/protos/leaf"]
        turns = random.normal(size=(count, 4))
        turns /= np.linalg.norm(turns, axis=1)[:, None]
        attribute(prim, "protoIndices", T.IntArray, Vt.IntArray(count))
        attribute(prim, "positions", T.Point3fArray, vec3(random.random((count, 3)) * (size, 1, -size)))
        attribute(prim, "scales", T.Float3Array, vec3(random.random((count, 3)) + 0.5))
        attribute(prim, "orientations", T.QuathArray, Vt.QuathArray.FromNumpy(turns.astype("f2")))


def crowd(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    joints = ["/".join(f"j{k}" for k in range(j + 1)) for j in range(16)]
    stage, agents = Usd.Stage.Open(layer), places(int(200 * scale))
    for n, size, at in agents:
        define(layer, f"/set/agent{n}", "SkelRoot", at)
        _, points = grid(layer, f"/set/agent{n}/body", 100, size * 0.8, None, paint(n))
        skeleton = UsdSkel.Skeleton.Define(stage, f"/set/agent{n}/skeleton")
        skeleton.CreateJointsAttr(joints)
        skeleton.CreateBindTransformsAttr([Gf.Matrix4d(1)] * 16)
        skeleton.CreateRestTransformsAttr([Gf.Matrix4d(1)] * 16)
        motion = UsdSkel.Animation.Define(stage, f"/set/agent{n}/motion")
        motion.CreateJointsAttr(joints)
        motion.CreateRotationsAttr([Gf.Quatf(1)] * 16)
        motion.CreateScalesAttr([Gf.Vec3h(1)] * 16)
        for frame in range(1, 9):
            motion.CreateTranslationsAttr().Set(vec3(random.random((16, 3)) / 50), frame)
        UsdSkel.BindingAPI.Apply(skeleton.GetPrim()).CreateAnimationSourceRel().SetTargets([motion.GetPath()])
        binding = UsdSkel.BindingAPI.Apply(stage.GetPrimAtPath(f"/set/agent{n}/body"))
        binding.CreateSkeletonRel().SetTargets([skeleton.GetPath()])
        first = (points[:, 0] / size * 12).astype("i4")
        weights = random.random((len(points), 4)) / 100 + 1
        binding.CreateJointIndicesPrimvar(False, 4).Set(Vt.IntArray.FromNumpy((first[:, None] + np.arange(4, dtype="i4")).ravel()))
        binding.CreateJointWeightsPrimvar(False, 4).Set(Vt.FloatArray.FromNumpy((weights / weights.sum(1)[:, None]).astype("f4").ravel()))


def textures(folder: str, layer: Sdf.Layer, look: Usd.Stage, scale: float) -> None:
    def chunk(tag: bytes, data: bytes) -> bytes:
        return struct.pack(">I", len(data)) + tag + data + struct.pack(">I", zlib.crc32(tag + data))

    for n, size, at in places(int(48 * scale)):
        rows = random.integers(0, 32, (2048, 1 + 2048 * 3), "u1") + n
        rows[:, 0] = 0
        head = chunk(b"IHDR", struct.pack(">IIBBBBB", 2048, 2048, 8, 2, 0, 0, 0))
        pathlib.Path(folder, f"image{n}.png").write_bytes(b"\x89PNG\r\n\x1a\n" + head + chunk(b"IDAT", zlib.compress(rows.tobytes(), 1)) + chunk(b"IEND", b""))
        material(look, f"/looks/picture{n}", f"./image{n}.png")
        grid(layer, f"/set/wall{n}", 30, size, at, f"/looks/picture{n}")


KINDS = {kind.__name__: kind for kind in (small, huge, city, sketch, many, subdiv, curves, instancer, crowd, textures)}


def write(folder: str, kind: str, scale: float) -> None:
    pathlib.Path(folder).mkdir(parents=True, exist_ok=True)
    look = Usd.Stage.CreateNew(f"{folder}/look.usda")
    for name in [*map(paint, range(20)), "/looks/hero"]:
        material(look, name)
    layer = Sdf.Layer.CreateNew(f"{folder}/set.usdc")
    KINDS[kind](folder, layer, look, scale)
    grid(layer, "/set/prop", 60, 8, (90, 3, -90), "/looks/hero")
    anim = Sdf.Layer.CreateNew(f"{folder}/anim.usdc")
    hero, points = grid(anim, "/cast/hero", 100, 8, (100, 5, -60), paint(0))
    for frame in range(1, 25):
        anim.SetTimeSample(hero.path.AppendProperty("points"), frame, vec3(points + (frame / 4, 0, 0) + np.sin(points[:, :1] + frame) * (0, 0.4, 0)))
    lighting = Usd.Stage.CreateNew(f"{folder}/lighting.usda")
    key = UsdLux.DistantLight.Define(lighting, "/lights/key")
    key.CreateIntensityAttr(3)
    key.AddRotateXOp().Set(-60)
    UsdLux.DomeLight.Define(lighting, "/lights/sky").CreateIntensityAttr(0.3)
    view = Gf.Matrix4d().SetLookAt((100, 150, 170), (100, 0, -90), (0, 1, 0))
    UsdGeom.Camera.Define(lighting, "/camera").AddTransformOp().Set(view.GetInverse())
    for one in (look.GetRootLayer(), layer, anim, lighting.GetRootLayer()):
        one.Save()
    pathlib.Path(folder, "edits.usda").write_text("#usda 1.0\n")
    layers = "@./edits.usda@, @./lighting.usda@, @./anim.usdc@, @./look.usda@, @./set.usdc@"
    pathlib.Path(folder, "shot.usda").write_text(f'#usda 1.0\n(\nstartTimeCode = 1\nendTimeCode = 24\nupAxis = "Y"\nsubLayers = [{layers}]\n)\n')


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("scale", type=float, nargs="?", default=1)
    write(**vars(parser.parse_args()))
