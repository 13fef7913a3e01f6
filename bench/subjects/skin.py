"""A head with ears, of 63,000 triangles, in the Principled shader's random-walk skin."""

import pathlib

import bpy


def build(_folder: pathlib.Path) -> None:
    material = bpy.data.materials.new("skin")
    material.use_nodes = True
    shader = material.node_tree.nodes["Principled BSDF"]
    shader.subsurface_method = "RANDOM_WALK"
    inputs = {
        "Base Color": (0.8, 0.5, 0.38, 1),
        "Roughness": 0.45,
        "Subsurface Weight": 1,
        "Subsurface Radius": (1, 0.35, 0.2),
        "Subsurface Scale": 0.15,
    }
    for name, value in inputs.items():
        shader.inputs[name].default_value = value
    bpy.ops.mesh.primitive_monkey_add()
    bpy.context.object.modifiers.new("smooth", "SUBSURF").levels = 3
    bpy.ops.object.modifier_apply(modifier="smooth")
    bpy.ops.object.shade_smooth()
    bpy.context.object.data.materials.append(material)
