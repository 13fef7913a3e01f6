"""Sets one subject under a sun and a sky, and renders it with Cycles or exports it. equal_noise.py runs this with `bpy`.

A subject is a module of this folder. Its `build(folder)` adds objects that fill the view, which is about 2 across at
the origin, from -y, with z up. It may change anything else in the scene too. It may also have `SHOT`, a dictionary
of keys for Ferry's shot, and `amend(path)`, which puts into the exported stage what Blender's exporter leaves out.
"""

import importlib
import json
import math
import pathlib
import sys
from typing import Any

import bpy

BOUNCES = 8
VOLUME_BOUNCES = 256


def set_stage() -> None:
    scene = bpy.context.scene
    bpy.ops.object.camera_add(location=(0, -5, 0), rotation=(math.pi / 2, 0, 0))
    scene.camera = bpy.context.object
    scene.camera.data.lens = 90
    bpy.ops.object.light_add(type="SUN", rotation=(math.radians(55), 0, math.radians(70)))
    bpy.context.object.data.energy = 3
    bpy.context.object.data.angle = math.radians(2)
    scene.world = bpy.data.worlds.new("sky")
    scene.world.use_nodes = True
    scene.world.node_tree.nodes["Background"].inputs["Color"].default_value = (0.25, 0.25, 0.25, 1)


def set_cycles(job: dict[str, Any]) -> None:
    """A plain path tracer: nothing that trades bias for noise, and every pixel the same count."""
    render, cycles = bpy.context.scene.render, bpy.context.scene.cycles
    render.engine = "CYCLES"
    render.resolution_x = render.resolution_y = job["size"]
    render.threads_mode, render.threads = "FIXED", job["threads"]
    render.image_settings.file_format = "OPEN_EXR"
    cycles.use_denoising = cycles.use_adaptive_sampling = False
    cycles.sample_clamp_direct = cycles.sample_clamp_indirect = 0
    cycles.blur_glossy = cycles.light_sampling_threshold = 0
    # Cycles calls direct light zero bounces, where Ferry calls it one.
    cycles.diffuse_bounces = cycles.glossy_bounces = cycles.transmission_bounces = BOUNCES - 1
    cycles.volume_bounces = VOLUME_BOUNCES - 1
    cycles.max_bounces = BOUNCES + VOLUME_BOUNCES
    cycles.pixel_filter_type = "BOX"


def main() -> None:
    job = json.loads(sys.argv[-1])
    folder = pathlib.Path(job["folder"])
    subject = importlib.import_module(job["subject"])
    bpy.ops.wm.read_factory_settings(use_empty=True)
    set_stage()
    set_cycles(job)
    subject.build(folder)
    scene = bpy.context.scene
    if "output" in job:
        scene.cycles.samples, scene.cycles.seed, scene.render.filepath = job["spp"], job["seed"], job["output"]
        bpy.ops.render.render(write_still=True)
        return
    stage = folder / "scene.usdc"
    bpy.ops.wm.usd_export(
        filepath=str(stage), generate_materialx_network=True, export_animation=scene.render.use_motion_blur
    )
    if hasattr(subject, "amend"):
        subject.amend(stage)
    shot = {"resolution": [job["size"]] * 2, "bounces": BOUNCES, "filter": {"shape": "box", "radius": 0.5}}
    (folder / "shot.json").write_text(json.dumps(shot | getattr(subject, "SHOT", {})))


main()
