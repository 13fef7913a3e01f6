"""The scene of bench/fur.py, which runs this with usd-core to write a stage, and with bpy to render in Cycles."""

import json
import math
import sys
import time
from typing import Any

import numpy

Array = Any
Job = dict[str, Any]

POINTS = 6
LENGTH = 0.25
RADII = numpy.linspace(0.0005, 0.00015, POINTS)
EYE = (0, 0, 4)
FOCAL_LENGTH = 80  # On film of 36 mm.
SKIN = (0.3, 0.2, 0.15)


def unit(vectors: Array) -> Array:
    return vectors / numpy.linalg.norm(vectors, axis=-1, keepdims=True)


def groom(job: Job) -> tuple[Array, Array]:
    """The points of Catmull-Rom curves on the unit ball, and how far each goes while the shutter is open.

    The hairs are combed along a swirl. They all travel, and their tips sway, so that a tip goes up to 200 widths.
    """
    random = numpy.random.default_rng(1)
    roots, leans, strays = (random.standard_normal((job["hairs"], 1, 3), numpy.float32) for _ in range(3))
    roots = unit(roots)
    along = numpy.linspace(0, 1, POINTS, dtype=numpy.float32)[:, None]
    comb = numpy.cross(roots, numpy.sin(3 * roots[..., ::-1]) + numpy.array((0, 1, 0), numpy.float32))
    points = roots + LENGTH * (along * unit(roots + 0.15 * leans) + along**2 * (0.4 * comb + 0.1 * strays - 0.15 * roots))
    steps = job["motion"] * (numpy.array((0.03, 0.01, 0), numpy.float32) + 0.03 * along**2 * numpy.cross(roots, comb))
    return points.reshape(-1, 3), steps.reshape(-1, 3)


def write_stage(job: Job) -> None:
    from pxr import Sdf, Usd, UsdGeom, UsdShade

    stage = Usd.Stage.CreateNew(job["stage"])
    camera = UsdGeom.Camera.Define(stage, "/camera")
    camera.AddTranslateOp().Set(EYE)
    lens = {"focalLength": FOCAL_LENGTH, "horizontalAperture": 36, "verticalAperture": 36}
    for name, value in (lens | {"shutter:open": -0.5, "shutter:close": 0.5}).items():
        camera.GetPrim().GetAttribute(name).Set(value)

    def node(path: str, identifier: str, **inputs: Any) -> Any:
        shader = UsdShade.Shader.Define(stage, path)
        shader.CreateIdAttr(identifier)
        for name, value in inputs.items():
            port = shader.CreateInput(name, Sdf.ValueTypeNames.Color3f if isinstance(value, tuple) else Sdf.ValueTypeNames.Float)
            if isinstance(value, UsdShade.Shader):
                port.ConnectToSource(value.ConnectableAPI(), name if name.startswith("roughness_") else "out")
            else:
                port.Set(value)
        return shader

    def dress(shape: Any, path: str, bsdf: Any) -> None:
        material = UsdShade.Material.Define(stage, path)
        surface = node(f"{path}/surface", "ND_surface", bsdf=bsdf)
        material.CreateSurfaceOutput("mtlx").ConnectToSource(surface.ConnectableAPI(), "out")
        UsdShade.MaterialBindingAPI.Apply(shape.GetPrim()).Bind(material)

    dress(UsdGeom.Sphere.Define(stage, "/ball"), "/skin", node("/skin/bsdf", "ND_oren_nayar_diffuse_bsdf", color=SKIN))
    hairs = UsdGeom.BasisCurves.Define(stage, "/hairs")
    hairs.CreateBasisAttr("catmullRom")
    hairs.CreateWrapAttr("pinned")
    hairs.CreateCurveVertexCountsAttr(numpy.full(job["hairs"], POINTS, numpy.int32))
    hairs.CreateWidthsAttr(numpy.tile(2 * RADII.astype(numpy.float32), job["hairs"]))
    points, steps = groom(job)
    for moment in (-0.5, 0.5):
        hairs.GetPointsAttr().Set(points + moment * steps, moment)
    roughness = node("/fur/roughness", "ND_chiang_hair_roughness", longitudinal=0.3, azimuthal=0.3)
    lobes = {f"roughness_{lobe}": roughness for lobe in ("R", "TT", "TRT")}
    melanin = node("/fur/melanin", "ND_deon_hair_absorption_from_melanin")
    dress(hairs, "/fur", node("/fur/bsdf", "ND_chiang_hair_bsdf", absorption_coefficient=melanin, cuticle_angle=0.5 + 2 / 180, **lobes))
    stage.Save()


def render_in_cycles(job: Job) -> None:
    import bpy
    import mathutils

    bpy.ops.wm.read_factory_settings(use_empty=True)
    scene = bpy.context.scene

    def add(data: Any) -> Any:
        thing = bpy.data.objects.new(data.name, data)
        scene.collection.objects.link(thing)
        return thing

    def dress(data: Any, kind: str) -> Any:
        material = bpy.data.materials.new(kind)
        material.use_nodes = True
        bsdf = material.node_tree.nodes.new(kind)
        material.node_tree.links.new(bsdf.outputs[0], material.node_tree.nodes["Material Output"].inputs[0])
        data.materials.append(material)
        return bsdf

    scene.camera = add(bpy.data.cameras.new("camera"))
    scene.camera.location, scene.camera.data.lens = EYE, FOCAL_LENGTH
    sun = add(bpy.data.lights.new("sun", "SUN"))
    sun.data.energy, sun.data.angle = 3, math.radians(1)
    sun.rotation_euler = mathutils.Vector((1, 1, 1)).to_track_quat("Z", "Y").to_euler()
    scene.world = bpy.data.worlds.new("sky")
    scene.world.color = (0.5, 0.5, 0.5)
    bpy.ops.mesh.primitive_uv_sphere_add(segments=64, ring_count=32)
    bpy.ops.object.shade_smooth()
    dress(bpy.context.object.data, "ShaderNodeBsdfDiffuse").inputs["Color"].default_value = (*SKIN, 1)

    hairs = bpy.data.hair_curves.new("hairs")
    hairs.add_curves([POINTS] * job["hairs"])
    points, steps = groom(job)
    hairs.attributes["position"].data.foreach_set("vector", points.ravel())
    hairs.attributes.new("radius", "FLOAT", "POINT").data.foreach_set("value", numpy.tile(RADII, job["hairs"]))
    if job["motion"]:
        velocities = hairs.attributes.new("velocity", "FLOAT_VECTOR", "POINT")
        velocities.data.foreach_set("vector", steps.ravel() * scene.render.fps)
    add(hairs)
    fibre = dress(hairs, "ShaderNodeBsdfHairPrincipled")
    fibre.model, fibre.parametrization = "CHIANG", "MELANIN"
    fibre.inputs["Melanin"].default_value, fibre.inputs["Melanin Redness"].default_value = job["melanin"], 0.5

    render, cycles = scene.render, scene.cycles
    render.engine = "CYCLES"
    render.resolution_x = render.resolution_y = job["side"]
    render.threads_mode, render.threads = "FIXED", job["threads"]
    render.use_motion_blur, render.motion_blur_shutter = bool(job["motion"]), 1
    render.image_settings.file_format = "OPEN_EXR"
    scene.cycles_curves.shape = job["shape"]
    cycles.use_adaptive_sampling = cycles.use_denoising = False
    cycles.max_bounces, cycles.glossy_bounces, cycles.transmission_bounces, cycles.diffuse_bounces = 32, 32, 32, 8
    cycles.sample_clamp_indirect = cycles.blur_glossy = 0
    cycles.pixel_filter_type = "BOX"
    marks: list[float] = []
    bpy.app.handlers.render_stats.append(lambda text, *_: "| Sample " in text and marks.append(time.process_time()))
    for seed, output in enumerate(job["outputs"]):
        cycles.samples, cycles.seed, render.filepath = job["spp"], seed, output
        marks.clear()
        bpy.ops.render.render(write_still=True)
        print("\ncpu_s", marks[-1] - marks[0], flush=True)


if __name__ == "__main__":
    JOB = json.loads(sys.argv[1])
    if "stage" in JOB:
        write_stage(JOB)
    else:
        render_in_cycles(JOB)
