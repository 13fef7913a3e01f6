"""Renders a pbrt-v4 scene with Cycles. bench/cycles.py runs this inside Blender, or with `bpy`.

It reads only as much of the format as flat exports such as the kitchen use, and stops at anything
else, so that the two renderers are never compared on different scenes unawares.
"""

import json
import math
import pathlib
import re
import sys

import bpy
import mathutils
import numpy

TOKEN = re.compile(r'"[^"]*"|#.*|[\[\]]|[^\s\[\]"]+')
NAMED_METALS = {"metal-Ag-eta": (0.97, 0.96, 0.92)}  # Reflectance at normal incidence.
# Of diffuse light at a smooth boundary of index 1.5: the part reflected from outside, and inside.
COAT_OUTER_REFLECTANCE = 0.092
COAT_INNER_REFLECTANCE = 0.596


def read_statements(path):
    """Each statement as its keyword, its leading arguments, and {parameter: values}."""
    statements = []
    for token in TOKEN.findall(path.read_text()):
        if token[0].isupper():
            statements.append((token, [], {}))
            values = statements[-1][1]
        elif token[0] == '"' and " " in token:
            values = statements[-1][2][token.strip('"').split()[1]] = []
        elif token[0] not in "#[]":
            values.append(token.strip('"') if token[0] == '"' else parse_literal(token))
    return statements


def parse_literal(token):
    return {"true": True, "false": False}[token] if token.isalpha() else float(token)


def read_ply(path):
    """Positions, triangles, normals and UVs (or None) of a binary file of floats and triangles."""
    header, body = path.read_bytes().split(b"end_header\n", 1)
    header = header.decode()
    names = re.findall(r"property float (\w+)", header)
    count = int(re.search(r"element vertex (\d+)", header)[1])
    vertices = numpy.frombuffer(body, "<f4", count * len(names)).reshape(count, -1)
    faces = numpy.frombuffer(body, [("size", "u1"), ("corners", "<i4", 3)], offset=vertices.nbytes)
    if "binary_little_endian" not in header or (faces["size"] != 3).any():
        raise ValueError(f"{path}: is not binary triangles")

    def columns(*wanted):
        return vertices[:, [names.index(name) for name in wanted]] if wanted[0] in names else None

    return columns("x", "y", "z"), faces["corners"], columns("nx", "ny", "nz"), columns("u", "v")


def inline_mesh(parameters):
    """As read_ply. pbrt emits toward the normals and Cycles by the winding, so they must agree."""
    positions, triangles, normals, uvs = (
        numpy.reshape(parameters[name], (-1, width)) if name in parameters else None
        for name, width in (("P", 3), ("indices", 3), ("N", 3), ("uv", 2))
    )
    triangles = triangles.astype(int)
    a, b, c = positions[triangles[0]]
    if normals is not None and numpy.cross(b - a, c - a) @ normals[triangles[0, 0]] < 0:
        triangles = triangles[:, ::-1]
    return positions, triangles, normals, uvs


def add_object(data):
    added = bpy.data.objects.new(data.name, data)
    bpy.context.scene.collection.objects.link(added)
    return added


def add_mesh(material, positions, triangles, normals, uvs):
    mesh = bpy.data.meshes.new("mesh")
    mesh.from_pydata(positions.tolist(), [], triangles.tolist())
    if uvs is not None:
        mesh.uv_layers.new().data.foreach_set("uv", uvs[triangles].ravel())
    if normals is not None:
        mesh.polygons.foreach_set("use_smooth", [True] * len(triangles))
        if bpy.app.version < (4, 1):  # Later versions always heed custom normals.
            mesh.use_auto_smooth = True
        mesh.normals_split_custom_set_from_vertices(normals.tolist())
    mesh.materials.append(material)
    add_object(mesh)


def add_camera(camera_from_world, parameters):
    """pbrt's camera looks along +z and Blender's along -z. The frame must be wider than tall."""
    camera = bpy.data.cameras.new("camera")
    camera.sensor_fit = "VERTICAL"
    camera.angle_y = math.radians(parameters["fov"][0])
    camera.clip_start, camera.clip_end = 1e-4, 1e6
    bpy.context.scene.camera = add_object(camera)
    turn = mathutils.Matrix.Diagonal((1, 1, -1, 1))
    bpy.context.scene.camera.matrix_world = camera_from_world.inverted() @ turn


class MaterialBuilder:
    """Each pbrt material as the cheapest Cycles nodes that look like it."""

    def __init__(self, parameters, textures):
        self.parameters = parameters
        self.textures = textures
        self.material = bpy.data.materials.new("material")
        self.material.use_nodes = True
        self.tree = self.material.node_tree
        self.tree.nodes.clear()

    def build(self, kind):
        self.node("OutputMaterial", {"Surface": getattr(self, kind)()})
        return self.material

    def node(self, kind, inputs, output=0, **settings):
        node = self.tree.nodes.new("ShaderNode" + kind)
        for name, value in settings.items():
            setattr(node, name, value)
        for name, value in inputs.items():
            socket = node.inputs[name]
            if isinstance(value, bpy.types.NodeSocket):
                self.tree.links.new(value, socket)
            elif value is not None:
                socket.default_value = (*value, 1) if socket.type == "RGBA" else value
        return node.outputs[output] if node.outputs else None

    def color(self, name, default=(0.5, 0.5, 0.5)):
        value = self.parameters.get(name, default)
        if isinstance(value[0], str):
            return self.node("TexImage", {}, image=self.textures[value[0]])
        return tuple(value)

    def roughness(self):
        """Cycles squares it to get GGX's alpha, which is what pbrt's is unless it is remapped."""
        alpha = self.parameters.get("uroughness", self.parameters.get("roughness", [0]))[0]
        return alpha ** (0.25 if self.parameters.get("remaproughness", [True])[0] else 0.5)

    def normal(self):
        if "displacement" not in self.parameters:
            return None
        return self.node("Bump", {"Height": self.color("displacement"), "Distance": 1})

    def principled(self, inputs):
        shared = {"Roughness": self.roughness(), "Normal": self.normal()}
        return self.node("BsdfPrincipled", inputs | shared, distribution="GGX")

    def diffuse(self):
        inputs = {"Color": self.color("reflectance"), "Normal": self.normal()}
        return self.node("BsdfDiffuse", inputs)

    def diffusetransmission(self):
        through = self.node("BsdfTranslucent", {"Color": self.color("transmittance", [0.25] * 3)})
        back = self.node("BsdfDiffuse", {"Color": self.color("reflectance", [0.25] * 3)})
        return self.node("AddShader", {0: back, 1: through})

    def coateddiffuse(self):
        """Light that bounces under pbrt's coat darkens the base to c / (a c + b)."""
        escaping = (1 - COAT_OUTER_REFLECTANCE) * (1 - COAT_INNER_REFLECTANCE)
        color = self.color("reflectance")
        terms = {0: color, 1: [-COAT_INNER_REFLECTANCE / escaping] * 3, 2: [1 / escaping] * 3}
        divisor = self.node("VectorMath", terms, operation="MULTIPLY_ADD")
        darkened = self.node("VectorMath", {0: color, 1: divisor}, operation="DIVIDE")
        return self.principled({"Base Color": darkened})

    def conductor(self):
        eta, k = self.parameters["eta"], self.parameters["k"]
        color = NAMED_METALS.get(eta[0]) or [
            abs((index - 1) / (index + 1)) ** 2 for index in map(complex, eta, k)
        ]
        return self.principled({"Base Color": color, "Metallic": 1})

    def dielectric(self):
        eta = self.parameters.get("eta", [1.5])[0]
        inputs = {"Color": (1, 1, 1), "IOR": eta, "Roughness": self.roughness()}
        return self.node("BsdfGlass", inputs, distribution="GGX")

    def light(self):
        behind = self.node("NewGeometry", {}, output="Backfacing")
        in_front = self.node("Math", {0: 1, 1: behind}, operation="SUBTRACT")
        return self.node("Emission", {"Color": self.color("L"), "Strength": in_front})


def load_scene(path):
    textures, materials = {}, {}
    material = light = camera_from_world = None
    for keyword, arguments, parameters in read_statements(path):
        match keyword, arguments:
            case "Transform", _ if not bpy.context.scene.camera:
                camera_from_world = mathutils.Matrix(numpy.reshape(arguments, (4, 4)).T)
            case "Camera", ["perspective"]:
                add_camera(camera_from_world, parameters)
            case "Texture", [name, _, "imagemap"]:
                file = str(path.parent / parameters["filename"][0])
                textures[name] = bpy.data.images.load(file, check_existing=True)
            case "MakeNamedMaterial", [name]:
                materials[name] = MaterialBuilder(parameters, textures).build(parameters["type"][0])
            case "NamedMaterial", [name]:
                material = materials[name]
            case "AreaLightSource", ["diffuse"]:
                light = MaterialBuilder(parameters, textures).build("light")
            case "Material", _ if light and not any(parameters["reflectance"]):
                pass
            case "AttributeEnd", _:
                light = None
            case "Shape", ["plymesh"]:
                add_mesh(light or material, *read_ply(path.parent / parameters["filename"][0]))
            case "Shape", ["trianglemesh"]:
                add_mesh(light or material, *inline_mesh(parameters))
            case "Integrator" | "Sampler" | "PixelFilter" | "Film", _:
                pass
            case "WorldBegin" | "AttributeBegin", _:
                pass
            case _:
                raise ValueError(f"{path}: {keyword} {arguments} is not supported")


def render(job):
    """A plain path tracer: nothing that trades bias for noise, and every pixel the same count."""
    scene = bpy.context.scene
    scene.render.engine = "CYCLES"
    scene.render.resolution_x, scene.render.resolution_y = job["resolution"]
    scene.render.resolution_percentage = 100
    scene.render.threads_mode, scene.render.threads = "FIXED", job["threads"]
    scene.render.image_settings.file_format = "OPEN_EXR"
    scene.render.filepath = job["output"]

    cycles = scene.cycles
    cycles.samples, cycles.seed = job["spp"], job["seed"]
    cycles.use_denoising = cycles.use_adaptive_sampling = False
    cycles.sample_clamp_direct = cycles.sample_clamp_indirect = 0
    cycles.blur_glossy = cycles.light_sampling_threshold = 0
    # Cycles calls direct light zero bounces, where pbrt and Ferry call it one.
    for kind in "max", "diffuse", "glossy", "transmission":
        setattr(cycles, f"{kind}_bounces", job["bounces"] - 1)
    # Its deviation is a quarter of the width. This matches a triangle of radius one.
    cycles.pixel_filter_type, cycles.filter_width = "GAUSSIAN", 4 / math.sqrt(6)
    for name, value in job["settings"].items():
        setattr(cycles, name, value)
    bpy.ops.render.render(write_still=True)


def main():
    job = json.loads(sys.argv[-1])
    bpy.ops.wm.read_factory_settings(use_empty=True)
    load_scene(pathlib.Path(job["scene"]))
    render(job)


main()
