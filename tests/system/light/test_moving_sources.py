"""What a pbrt file or a glTF animation moves covers each pixel for its share of the time."""

import base64
import json

import numpy

from harness import FerryTest, read_exr

TIMES = (numpy.arange(1000) + 0.5) / 1000
# A unit is 16 pixels, and a card is half a unit wide.
FRAME = {"resolution": [64, 64], "filter": {"shape": "box", "radius": 0.5}, "bounces": 0, "spp": 64}
CORNERS = [(-0.25, -1, 0), (0.25, -1, 0), (0.25, 1, 0), (-0.25, -1, 0), (0.25, 1, 0), (-0.25, 1, 0)]
FILM = 'Film "rgb" "integer xresolution" 64 "integer yresolution" 64'
CARD = f'Shape "trianglemesh" "point3 P" [{" ".join(map(str, numpy.ravel(CORNERS)))}] "integer indices" [0 1 2 3 4 5]'


def at_the_end(step):
    return f"ActiveTransform EndTime {step} ActiveTransform All"


class MovingSources(FerryTest):
    def assert_covers(self, source, lefts, rights, *options, **shot):
        self.ferry(
            "render", source, "--shot", self.write("shot.json", json.dumps(FRAME | shot)), "-o", "out.exr", *options
        )
        columns = numpy.arange(64)[:, None]
        expected = (numpy.minimum(columns + 1, rights) - numpy.maximum(columns, lefts)).clip(0).mean(axis=1)
        numpy.testing.assert_allclose(read_exr(self.folder / "out.exr")["A"][28:36].mean(axis=0), expected, atol=0.03)

    def pbrt(self, world, before="", camera=""):
        view = f'Translate 0 0 4 {before} Camera "orthographic" "float screenwindow" [-2 2 -2 2] {camera}'
        return self.write("scene.pbrt", f'{FILM} {view} WorldBegin LightSource "infinite" {world}')

    def test_pbrt_moves_shapes_instances_and_the_camera(self):
        half = at_the_end("Translate 0.5 0 0")
        for parts in (
            (f"{half} {half} {CARD}",),
            (f'ObjectBegin "o" {half} {CARD} ObjectEnd {half} ObjectInstance "o"',),
            (f"{half} {CARD}", half),  # A camera's transform moves the world.
        ):
            self.assert_covers(self.pbrt(*parts), 28 + 16 * TIMES, 36 + 16 * TIMES)
        self.assert_covers(self.pbrt(f"{half} {CARD}", at_the_end("Translate -0.5 0 0")), 28, 36)
        width = 4 * abs(numpy.cos(numpy.radians(160 * TIMES)))
        self.assert_covers(self.pbrt(f"{at_the_end('Rotate 160 0 1 0')} {CARD}"), 32 - width, 32 + width)

    def test_pbrt_has_times_for_transforms_and_for_the_shutter(self):
        for opens, closes in ((3, 4), (1, 5)):
            shutter = f'"float shutteropen" {opens} "float shutterclose" {closes}'
            shift = 16 * numpy.interp(opens + (closes - opens) * TIMES, (2, 4), (0, 1))
            self.assert_covers(
                self.pbrt(f"{at_the_end('Translate 1 0 0')} {CARD}", "TransformTimes 2 4", shutter),
                28 + shift,
                36 + shift,
            )

    def gltf(self, node, path, values, is_skinned=False):
        """Its nodes are a card, a camera and a joint. The values are those of frames 0 and 1."""
        arrays = [
            numpy.float32(each) for each in (CORNERS, [(2, 0, 0)] * 6, [[0], [1 / 24]], values, [(1, 0, 0, 0)] * 6)
        ]
        arrays.append(numpy.zeros((6, 4), numpy.uint8))
        attributes = {"POSITION": 0} | ({"WEIGHTS_0": 4, "JOINTS_0": 5} if is_skinned else {})
        document = {
            "asset": {"version": "2.0"},
            "scenes": [{"nodes": [0, 1, 2]}],
            "nodes": [{"mesh": 0} | ({"skin": 0} if is_skinned else {}), {"camera": 0, "translation": [0, 0, 4]}, {}],
            "cameras": [{"type": "orthographic", "orthographic": {"xmag": 2, "ymag": 2, "znear": 0, "zfar": 9}}],
            "meshes": [{"primitives": [{"attributes": attributes, "targets": [{"POSITION": 1}]}]}],
            "skins": [{"joints": [2]}],
            "animations": [
                {
                    "samplers": [{"input": 2, "output": 3}],
                    "channels": [{"sampler": 0, "target": {"node": node, "path": path}}],
                }
            ],
            "buffers": [
                {"byteLength": each.nbytes, "uri": f"data:;base64,{base64.b64encode(each.tobytes()).decode()}"}
                for each in arrays
            ],
            "bufferViews": [{"buffer": number, "byteLength": each.nbytes} for number, each in enumerate(arrays)],
            "accessors": [
                {
                    "bufferView": number,
                    "count": len(each),
                    "componentType": 5126 if each.itemsize == 4 else 5121,
                    "type": f"VEC{each.shape[1]}".replace("VEC1", "SCALAR"),
                }
                for number, each in enumerate(arrays)
            ],
        }
        return self.write("scene.gltf", json.dumps(document))

    def test_a_shutter_blurs_the_nodes_morphs_skins_and_camera_of_a_gltf_file(self):
        slide = [(0, 0, 0), (2, 0, 0)]
        for channel in (
            (0, "translation", slide),
            (0, "weights", [[0], [1]]),
            (2, "translation", slide, True),
            (1, "translation", [(0, 0, 4), (-2, 0, 4)]),
        ):
            with self.subTest(channel):
                self.assert_covers(self.gltf(*channel), 28 + 16 * TIMES, 36 + 16 * TIMES, "--time", 0, shutter=0.5)
