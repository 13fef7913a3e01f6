"""A ball of 500,000 hairs of six points, in Chiang's model. They all travel, and their tips sway."""

import pathlib
from typing import Any

import bpy
import numpy

Array = Any

HAIRS = 500_000
POINTS = 6
LENGTH = 0.25
RADII = numpy.tile(numpy.linspace(0.0005, 0.00015, POINTS, dtype=numpy.float32), HAIRS)
BOUNCES = 32
PIGMENTS = {"eumelanin_color": (0.506, 0.841, 1.653), "pheomelanin_color": (0.343, 0.733, 1.924)}  # Cycles' own.


def unit(vectors: Array) -> Array:
    return vectors / numpy.linalg.norm(vectors, axis=-1, keepdims=True)


def groom() -> tuple[Array, Array]:
    """The points of Catmull-Rom curves, combed along a swirl, and how far each goes while the shutter is open."""
    random = numpy.random.default_rng(1)
    roots, leans, strays = (random.standard_normal((HAIRS, 1, 3), numpy.float32) for _ in range(3))
    roots = unit(roots)
    along = numpy.linspace(0, 1, POINTS, dtype=numpy.float32)[:, None]
    comb = numpy.cross(roots, numpy.sin(3 * roots[..., ::-1]) + numpy.array((0, 1, 0), numpy.float32))
    bend = 0.4 * comb + 0.1 * strays - 0.15 * roots
    points = roots + LENGTH * (along * unit(roots + 0.15 * leans) + along**2 * bend)
    steps = numpy.array((0.03, 0.01, 0), numpy.float32) + 0.03 * along**2 * numpy.cross(roots, comb)
    return points.reshape(-1, 3), steps.reshape(-1, 3)


def dress(data: Any, kind: str) -> Any:
    material = bpy.data.materials.new(kind)
    material.use_nodes = True
    bsdf = material.node_tree.nodes.new(kind)
    material.node_tree.links.new(bsdf.outputs[0], material.node_tree.nodes["Material Output"].inputs[0])
    data.materials.append(material)
    return bsdf


def build(_folder: pathlib.Path, melanin: float) -> None:
    scene = bpy.context.scene
    scene.frame_end = scene.frame_start
    scene.render.use_motion_blur, scene.render.motion_blur_shutter = True, 1
    scene.cycles.glossy_bounces = scene.cycles.transmission_bounces = BOUNCES - 1
    scene.cycles_curves.shape = "RIBBONS"  # Its default, and the quicker of its two. Ferry's hairs are round.
    bpy.ops.mesh.primitive_uv_sphere_add(segments=64, ring_count=32)
    dress(bpy.context.object.data, "ShaderNodeBsdfDiffuse").inputs["Color"].default_value = (0.3, 0.2, 0.15, 1)

    hairs = bpy.data.hair_curves.new("hairs")
    hairs.add_curves([POINTS] * HAIRS)
    points, steps = groom()
    hairs.attributes["position"].data.foreach_set("vector", points.ravel())
    hairs.attributes.new("radius", "FLOAT", "POINT").data.foreach_set("value", RADII)
    velocities = hairs.attributes.new("velocity", "FLOAT_VECTOR", "POINT")
    velocities.data.foreach_set("vector", steps.ravel() * scene.render.fps)
    scene.collection.objects.link(bpy.data.objects.new("hairs", hairs))
    fibre = dress(hairs, "ShaderNodeBsdfHairPrincipled")
    fibre.model, fibre.parametrization = "CHIANG", "MELANIN"
    fibre.inputs["Melanin"].default_value, fibre.inputs["Melanin Redness"].default_value = melanin, 0.5


def amend(path: pathlib.Path, melanin: float) -> None:
    """Blender exports neither the shutter nor the hair's shader."""
    bpy.utils.expose_bundled_modules()
    from pxr import Sdf, Usd, UsdGeom, UsdShade

    stage = Usd.Stage.Open(str(path))

    def node(identifier: str, **inputs: Any) -> Any:
        shader = UsdShade.Shader.Define(stage, f"/fur/{identifier}")
        shader.CreateIdAttr(f"ND_{identifier}")
        for name, value in inputs.items():
            port = shader.CreateInput(name, Sdf.ValueTypeNames.Color3f if isinstance(value, tuple) else Sdf.ValueTypeNames.Float)
            if isinstance(value, float | tuple):
                port.Set(value)
            else:
                port.ConnectToSource(value, name if name.startswith("roughness_") else "out")
        return shader.ConnectableAPI()

    material = UsdShade.Material.Define(stage, "/fur")
    roughness = node("chiang_hair_roughness", longitudinal=0.3, azimuthal=0.3)
    lobes = {f"roughness_{lobe}": roughness for lobe in ("R", "TT", "TRT")}
    colors = {name: tuple(numpy.exp(-numpy.array(depths)).tolist()) for name, depths in PIGMENTS.items()}
    absorption = node("deon_hair_absorption_from_melanin", melanin_concentration=melanin, **colors)
    fibre = node("chiang_hair_bsdf", absorption_coefficient=absorption, cuticle_angle=0.5 + 2 / 180, **lobes)
    material.CreateSurfaceOutput("mtlx").ConnectToSource(node("surface", bsdf=fibre), "out")
    for prim in stage.Traverse():
        if camera := UsdGeom.Camera(prim):
            camera.CreateShutterOpenAttr(-0.5)
            camera.CreateShutterCloseAttr(0.5)
        elif hairs := UsdGeom.BasisCurves(prim):
            points, steps = groom()
            for name in ("points", "velocities"):
                prim.RemoveProperty(name)
            for moment in (-0.5, 0.5):
                hairs.GetPointsAttr().Set(points + moment * steps, stage.GetStartTimeCode() + moment)
            UsdShade.MaterialBindingAPI.Apply(prim).Bind(material)
    stage.Save()
