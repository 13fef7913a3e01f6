"""A glTF mesh's vertex colours, as the camera sees them."""

import base64
import json

import numpy
import OpenImageIO

from harness import FerryTest, read_exr

SIDE = 16
CORNERS = [(-1, -1, -1), (1, -1, -1), (-1, 1, -1), (1, 1, -1)]
COLORS = [(0, 0, 0.9), (1, 0, 0.5), (0, 1, 0.5), (1, 1, 0.1)]
FACTOR = (1, 0.5, 1)


class VertexColors(FerryTest):
    def test_they_vary_over_a_triangle_and_multiply_the_base_colour(self):
        self.assert_painted({})

    def test_and_so_they_do_with_a_texture(self):
        OpenImageIO.ImageBuf(numpy.full((1, 1, 3), 255, numpy.uint8)).write(str(self.folder / "white.png"))
        self.assert_painted({"baseColorTexture": {"index": 0}})

    def assert_painted(self, texture):
        data = numpy.array([CORNERS, COLORS], "<f4").tobytes()
        arrays = [{"bufferView": 0, "byteOffset": 48 * i, "componentType": 5126, "count": 4, "type": "VEC3"} for i in range(2)]
        document = {
            "asset": {"version": "2.0"},
            "buffers": [{"uri": f"data:application/octet-stream;base64,{base64.b64encode(data).decode()}", "byteLength": len(data)}],
            "bufferViews": [{"buffer": 0, "byteLength": len(data)}],
            "accessors": [*arrays, arrays[0] | {"type": "VEC2"}],
            **({"textures": [{"source": 0}], "images": [{"uri": "white.png"}]} if texture else {}),
            "materials": [{"pbrMetallicRoughness": {"baseColorFactor": [*FACTOR, 1], "metallicFactor": 0, **texture}}],
            "meshes": [{"primitives": [{"attributes": {"POSITION": 0, "COLOR_0": 1, "TEXCOORD_0": 2}, "mode": 5, "material": 0}]}],
            "cameras": [{"type": "orthographic", "orthographic": {"xmag": 1, "ymag": 1, "znear": 0, "zfar": 9}}],
            "nodes": [{"mesh": 0}, {"camera": 0}],
        }
        shot = {"resolution": [SIDE, SIDE], "spp": 64, "aovs": ["albedo"], "filter": {"shape": "box", "radius": 0.5}}
        shot["materials"] = [{"name": "*", "specular_weight": 0}]
        files = self.write("card.gltf", json.dumps(document)), "--shot", self.write("shot.json", json.dumps(shot))
        self.ferry("render", *files, "--threads", 1, "-o", "out.exr")
        image = read_exr(self.folder / "out.exr")
        middles = (numpy.arange(SIDE) + 0.5) / SIDE
        x, y = numpy.meshgrid(middles, middles[::-1])
        for channel, factor, expected in zip("RGB", FACTOR, (x, y, 0.9 - 0.4 * (x + y))):
            numpy.testing.assert_allclose(image[f"albedo.{channel}"], factor * expected, atol=0.005)
