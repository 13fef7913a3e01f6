"""Makes a still life in Blender, and records its export and Cycles' render of it, so that the tests need no Blender:

build/wheels/cycles/bin/python tests/system/blender_export.py tests/system/blender_still_life
"""

import sys
import tempfile

import bpy


def add_material(**inputs):
    """To the newest object. Returns its nodes."""
    material = bpy.data.materials.new("material")
    material.use_nodes = True
    for name, value in inputs.items():
        material.node_tree.nodes["Principled BSDF"].inputs[name.replace("_", " ")].default_value = value
    bpy.context.object.data.materials.append(material)
    return material.node_tree


def add_floor(folder):
    bpy.ops.mesh.primitive_plane_add(size=12)
    tree = add_material(Roughness=0.8)
    grid = bpy.data.images.new("grid", 256, 256)
    grid.generated_type = "COLOR_GRID"
    grid.save(filepath=f"{folder}/grid.png")
    uv, mapping, image = (tree.nodes.new(f"ShaderNode{kind}") for kind in ("TexCoord", "Mapping", "TexImage"))
    image.image = bpy.data.images.load(f"{folder}/grid.png")
    for name, value in {"Location": (0.1, 0.2, 0), "Rotation": (0, 0, 0.4), "Scale": (2, 1, 1)}.items():
        mapping.inputs[name].default_value = value
    tree.links.new(uv.outputs["UV"], mapping.inputs[0])
    tree.links.new(mapping.outputs[0], image.inputs[0])
    tree.links.new(image.outputs[0], tree.nodes["Principled BSDF"].inputs["Base Color"])


def add_light(kind, location, rotation=(0, 0, 0), **settings):
    bpy.ops.object.light_add(type=kind, location=location, rotation=rotation)
    for name, value in settings.items():
        setattr(bpy.context.object.data, name, value)


def build(scene, folder):
    add_floor(folder)
    bpy.ops.mesh.primitive_uv_sphere_add(location=(-1.5, 0, 1))
    bpy.ops.object.shade_smooth()
    add_material(Transmission_Weight=1, Roughness=0, Base_Color=(0.7, 1, 0.8, 1), IOR=1.45)
    bpy.ops.mesh.primitive_monkey_add(location=(1.2, 0, 0.9))
    bpy.ops.object.shade_smooth()
    bpy.context.object.modifiers.new("smooth", "SUBSURF")
    add_material(Metallic=1, Roughness=0.3, Base_Color=(1, 0.7, 0.3, 1))

    add_light("AREA", (0, -1, 4), (0.3, 0, 0), energy=200, shape="RECTANGLE", size=2, size_y=1)
    add_light("AREA", (-4, 0, 2), (0, -1.2, 0), energy=60, shape="DISK", size=1, color=(1, 0.5, 0.2))
    add_light("POINT", (3, 2, 1.5), energy=100, shadow_soft_size=0.2)
    add_light("SPOT", (2.5, -2, 4), energy=300, spot_size=0.6, spot_blend=0.1, shadow_soft_size=0.05)
    add_light("SUN", (0, 0, 9), (0.5, 0.5, 0), energy=0.7, angle=0.3)
    scene.world = bpy.data.worlds.new("sky")
    scene.world.use_nodes = True
    scene.world.node_tree.nodes["Background"].inputs[0].default_value = (0.05, 0.07, 0.1, 1)
    bpy.ops.object.camera_add(location=(0, -9, 5), rotation=(1.1, 0, 0))
    scene.camera = bpy.context.object


def main(stem, folder):
    bpy.ops.wm.read_factory_settings(use_empty=True)
    scene = bpy.context.scene
    build(scene, folder)
    scene.render.resolution_x, scene.render.resolution_y = 128, 72
    scene.render.engine = "CYCLES"
    scene.cycles.samples = 4096
    scene.cycles.use_denoising = scene.cycles.use_adaptive_sampling = False
    scene.cycles.sample_clamp_indirect = scene.cycles.blur_glossy = 0
    scene.render.image_settings.file_format = "OPEN_EXR"
    scene.render.image_settings.color_depth = "16"
    scene.cycles.pixel_filter_type = "BOX"
    scene.render.filepath = f"{stem}.exr"
    bpy.ops.render.render(write_still=True)
    bpy.ops.wm.usd_export(filepath=f"{stem}.usdz", generate_materialx_network=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(sys.argv[1], scratch)
