"""Run inside Blender: `blender --background --python THIS -- IMAGE.exr OBJECT`.

Beside the image, it writes what comes out of each socket of an Image node, and the matte that a
Cryptomatte node makes of that object's name.
"""

import pathlib
import sys

import bpy

source, name = sys.argv[-2:]
scene = bpy.context.scene
scene.use_nodes = True
nodes, links = scene.node_tree.nodes, scene.node_tree.links
nodes.clear()
image = nodes.new("CompositorNodeImage")
image.image = bpy.data.images.load(source)
sockets = {socket.name: socket for socket in image.outputs if socket.enabled}

picker = nodes.new("CompositorNodeCryptomatteV2")
picker.source = "IMAGE"
picker.image = image.image
picker.layer_name = "CryptoObject"
picker.matte_id = name
sockets["matte"] = picker.outputs["Matte"]

output = nodes.new("CompositorNodeOutputFile")
output.base_path = str(pathlib.Path(source).with_name("sockets"))
output.format.file_format = "OPEN_EXR"
output.format.color_depth = "32"
for label, socket in sockets.items():
    links.new(socket, output.file_slots.new(label + ".#"))
links.new(sockets["Combined"], nodes.new("CompositorNodeComposite").inputs["Image"])
bpy.ops.render.render()
