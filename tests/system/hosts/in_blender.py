"""Run by the bpy wheel: installs the add-on as a user would, builds a still life, and runs the code that it is given."""

import os
import pathlib
import sys
import traceback

import bpy

HERE = pathlib.Path(__file__).parent
sys.path.append(str(HERE.parent))


def render(name, engine="FERRY", **how):
    scene.render.engine, scene.render.filepath = engine, os.path.abspath(name)
    bpy.ops.render.render(write_still=True, **how)


try:
    from blender_export import build

    bpy.ops.wm.read_factory_settings(use_empty=True)
    bpy.ops.preferences.addon_install(filepath=str(HERE.parents[2] / "hosts/blender/ferry_render.py"))
    bpy.ops.preferences.addon_enable(module="ferry_render")
    scene = bpy.context.scene
    build(scene, os.getcwd())
    scene.render.resolution_x, scene.render.resolution_y = 96, 54
    scene.render.image_settings.file_format, scene.render.image_settings.color_mode = "OPEN_EXR", "RGBA"
    scene.render.threads_mode, scene.render.threads = "FIXED", 2
    scene.cycles.use_denoising = False
    scene.cycles.sample_clamp_indirect = scene.cycles.blur_glossy = 0
    scene.cycles.samples = scene.ferry.samples = 32
    exec(sys.argv[1])  # noqa: S102
    bpy.ops.preferences.addon_disable(module="ferry_render")
    status = 0
except Exception:  # noqa: BLE001
    traceback.print_exc()
    status = 1
sys.stdout.flush()
os._exit(status)  # After a render by an engine in Python, the module hangs as it ends.
