"""Small USD stages, written as text, and a test that looks at them from the front.

The camera looks down -z at x from 0 to 8 and y from 0 to 4, with no perspective. `square` covers the unit
cell at (x, y), and `cell` reads the middle of one.
"""

import json
import math

import numpy
import OpenImageIO
from harness import FerryTest, read_exr

PIXELS = 8  # To a unit.
CAMERA = """
def Camera "camera" {
    token projection = "orthographic"
    float horizontalAperture = 80
    float verticalAperture = 40
    double3 xformOp:translate = (4, 2, 50)
    uniform token[] xformOpOrder = ["xformOp:translate"]
}
"""
BINDS = 'prepend apiSchemas = ["MaterialBindingAPI"]'
RED, GREEN, BLUE, BLACK = (1, 0, 0), (0, 1, 0), (0, 0, 1), (0, 0, 0)


def prim(kind, name, *body, metadata="", specifier="def"):
    lines = "\n".join(body)
    return f'{specifier} {kind} "{name}" (\n{metadata}\n) {{\n{lines}\n}}\n'


def at(x, y, z=0):
    return f'double3 xformOp:translate = ({x}, {y}, {z})\nuniform token[] xformOpOrder = ["xformOp:translate"]'


def colored(color):
    return f"color3f[] primvars:displayColor = [{color}]"


def bound(material):
    return f"rel material:binding = <{material}>"


def square(name, x=0, y=0, *body, size=1, uv_size=1):
    corners = [(0, 0), (1, 0), (1, 1), (0, 1)]
    return prim(
        "Mesh",
        name,
        f"point3f[] points = {[(size * u, size * v, 0) for u, v in corners]}",
        "int[] faceVertexCounts = [4]\nint[] faceVertexIndices = [0, 1, 2, 3]",
        'uniform token subdivisionScheme = "none"',
        f'texCoord2f[] primvars:st = {[(uv_size * u, uv_size * v) for u, v in corners]} (interpolation = "vertex")',
        at(x, y),
        *body,
        metadata=BINDS,
    )


def shader(name, identifier, *inputs):
    """`float x <- node.out` connects an input to an output of another shader of the same material."""
    lines = []
    for text in inputs:
        kind, rest = text.split(" ", 1)
        port, connects, source = rest.partition(" <- ")
        node, _, output = source.partition(".")
        lines.append(
            f"{kind} inputs:{port}.connect = <../{node}.outputs:{output}>" if connects else f"{kind} inputs:{rest}"
        )
    outputs = [
        f"token outputs:{output}" for output in ("out", "surface", "displacement", "result", "rgb", *"rgba")
    ]
    return prim("Shader", name, f'uniform token info:id = "{identifier}"', *lines, *outputs)


def material(name, surface, *inputs, nodes=()):
    """`surface` is the id of its surface shader, and `inputs` are that shader's."""
    terminals = ["mtlx:surface"] if surface.startswith("ND_") else ["surface", "displacement"]
    links = [f"token outputs:{t}.connect = <surface.outputs:{t.removeprefix('mtlx:')}>" for t in terminals]
    return prim("Material", name, *links, shader("surface", surface, *inputs), *nodes)


def glowing(name, color):
    return material(name, "UsdPreviewSurface", f"color3f emissiveColor = {color}")


def cell(pixels, x, y):
    return pixels[math.floor((4 - y - 0.5) * PIXELS), math.floor((x + 0.5) * PIXELS)]


class UsdTest(FerryTest):
    def setUp(self):
        super().setUp()
        self.python = self.wheel_python("usd")

    def layer(self, name, *prims, metadata=""):
        return self.write(name, f"#usda 1.0\n(\n{metadata}\n)\n" + "\n".join(prims))

    def stage(self, *prims, metadata=""):
        return self.layer("stage.usda", CAMERA, *prims, metadata=metadata)

    def image(self, name, rows):
        """Of 8 bits unless it is an EXR. Rows are from the top, and each texel becomes a block of 16 x 16."""
        is_float = name.endswith(".exr")
        pixels = numpy.array(rows, numpy.float32 if is_float else numpy.uint8).repeat(16, 0).repeat(16, 1)
        spec = OpenImageIO.ImageSpec(*pixels.shape[1::-1], pixels.shape[2], "float" if is_float else "uint8")
        spec.attribute("oiio:UnassociatedAlpha", 1)
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        file = OpenImageIO.ImageOutput.create(name)
        self.assertTrue(file.open(str(self.folder / name), spec) and file.write_image(pixels) and file.close())

    def render(self, stage, *options, **shot):
        """Leaves the warnings in `self.warnings`."""
        frame = {"resolution": [8 * PIXELS, 4 * PIXELS], "filter": {"shape": "box", "radius": 0.5}, "spp": 4}
        self.write("shot.json", json.dumps(frame | shot))
        options += ("--shot", "shot.json", "--threads", self.processors, "-o", "out.exr")
        said = self.ferry("render", stage, *options).stderr
        self.warnings = [line for line in said.splitlines() if line.startswith(f"warning: {stage}: ")]
        return read_exr(self.folder / "out.exr")

    def albedo(self, stage, *options):
        image = self.render(
            stage, *options, aovs=["albedo"], lights=[], materials=[{"name": "*", "specular_weight": 0}]
        )
        return numpy.stack([image[f"albedo.{channel}"] for channel in "RGB"], -1)

    def emission(self, stage, *options):
        return self.render(stage, *options, lights=[], bounces=0).rgb

    def shot(self, stage, *options):
        return json.loads(self.ferry("shot", stage, *options).stdout)

    def info(self, stage, *options):
        return json.loads(self.ferry("info", stage, "--json", *options).stdout)

    def assert_row(self, pixels, expected, y=0, tolerance=0.01):
        """Of the cells at that height, from the left."""
        found = [cell(pixels, x, y) for x in range(len(expected))]
        numpy.testing.assert_allclose(found, expected, atol=tolerance)

    def assert_warned_once(self, *mentions):
        matching = [line for line in self.warnings if all(text in line for text in mentions)]
        self.assertEqual(len(matching), 1, self.warnings)
