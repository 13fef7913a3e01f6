"""A fan that turns, a head that flies past and a flag that waves, while the shutter is open for a whole frame."""

import math
import pathlib

import bpy

FRAMES = (1, 2)


def animate(thing: "bpy.types.bpy_struct", name: str, *values: object) -> None:
    for frame, value in zip(FRAMES, values, strict=True):
        setattr(thing, name, value)
        thing.keyframe_insert(name, frame=frame)


def paint(*color: float) -> None:
    material = bpy.data.materials.new("paint")
    material.use_nodes = True
    inputs = material.node_tree.nodes["Principled BSDF"].inputs
    inputs["Base Color"].default_value, inputs["Specular IOR Level"].default_value = (*color, 1), 0
    bpy.context.object.data.materials.append(material)


def add_flag() -> None:
    bpy.ops.mesh.primitive_grid_add(
        x_subdivisions=200, y_subdivisions=200, size=0.8, location=(0.5, 0, 0.45), rotation=(math.pi / 2, 0, 0)
    )
    flag = bpy.context.object
    flag.shape_key_add()
    wave = flag.shape_key_add()
    for point in wave.data:
        point.co.y += 0.15 * math.sin(12 * point.co.x)
        point.co.z += 0.15 * math.cos(12 * point.co.x)
    animate(wave, "value", 0, 1)


def build(_folder: pathlib.Path) -> None:
    scene = bpy.context.scene
    scene.frame_start, scene.frame_end = FRAMES
    scene.render.use_motion_blur = True
    scene.render.motion_blur_shutter, scene.render.motion_blur_position = 1, "START"
    bpy.context.preferences.edit.keyframe_new_interpolation_type = "LINEAR"
    bpy.ops.mesh.primitive_plane_add(size=6, location=(0, 1, 0), rotation=(math.pi / 2, 0, 0))
    paint(0.6, 0.6, 0.6)

    bpy.ops.mesh.primitive_cube_add(location=(-0.5, 0, 0.45), scale=(0.42, 0.02, 0.08))
    animate(bpy.context.object, "rotation_euler", (0, 0, 0), (0, math.radians(80), 0))
    paint(0.8, 0.05, 0.05)

    bpy.ops.mesh.primitive_monkey_add(size=0.7)
    bpy.context.object.modifiers.new("smooth", "SUBSURF").levels = 3
    bpy.ops.object.modifier_apply(modifier="smooth")
    bpy.ops.object.shade_smooth()
    animate(bpy.context.object, "location", (-0.45, 0, -0.5), (0.45, 0, -0.5))
    paint(0.05, 0.6, 0.05)

    add_flag()
    paint(0.05, 0.1, 0.8)
    scene.frame_set(FRAMES[0])


def amend(path: pathlib.Path) -> None:
    """Blender does not export the shutter."""
    bpy.utils.expose_bundled_modules()
    from pxr import Usd, UsdGeom

    stage = Usd.Stage.Open(str(path))
    for prim in stage.Traverse():
        if camera := UsdGeom.Camera(prim):
            camera.CreateShutterCloseAttr(1)
    stage.Save()
