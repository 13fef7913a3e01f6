"""A scene with nothing in it renders its sky, and says that it is empty."""

import json

from harness import read_exr
from usd_stages import UsdTest, bound, prim, square
from usd_volumes import box, smoke, volume

EMPTY = "has no geometry to render"
SKY = prim("DomeLight", "sky")
TINY = ("--resolution", "8x4", "--spp", 1)


class EmptyScenes(UsdTest):
    def warnings_of(self, source, *options):
        return [line for line in self.ferry("render", source, *TINY, "-o", "f.exr", *options).stderr.splitlines() if EMPTY in line]

    def test_each_format_says_so(self):
        sources = [
            self.write("set.pbrt", 'Camera "perspective" WorldBegin LightSource "infinite"'),
            self.write("unplaced.pbrt", 'Camera "perspective" WorldBegin LightSource "infinite" ObjectBegin "a" Shape "disk" ObjectEnd'),
            self.write("set.gltf", json.dumps({"asset": {"version": "2.0"}, "scenes": [{"nodes": [0]}], "nodes": [{}]})),
            self.layer("bare.usda"),
            self.layer("hidden.usda", square("card", 0, 0, 'token visibility = "invisible"')),
            self.layer("guide.usda", square("card", 0, 0, 'uniform token purpose = "guide"')),
            self.stage(SKY),
        ]
        for source in sources:
            with self.subTest(source.name):
                [warning] = self.warnings_of(source)
                self.assertIn(source.name, warning)
                self.assertGreater(read_exr(self.folder / "f.exr").rgb.min(), 0)
                self.assertIn(EMPTY, self.ferry("bake", source, "-o", "baked").stderr)

    def test_a_sequence_says_so_once(self):
        stage = self.stage(SKY, square("card", 0, 0, 'token visibility.timeSamples = {1: "inherited", 2: "invisible"}'))
        self.assertEqual(self.warnings_of(stage, "--frames", 1), [])
        said = self.ferry("render", stage, *TINY, "--frames", "1-3", "-o", "f.#.exr").stderr
        self.assertEqual(said.count(EMPTY), 1)

    def test_curves_volumes_and_instances_are_geometry(self):
        hair = prim("BasisCurves", "hair", 'uniform token type = "linear"', "int[] curveVertexCounts = [2]", "point3f[] points = [(0, 0, 0), (4, 4, 0)]", "float[] widths = [1]")
        cloud = smoke("smoke", emission=1) + volume(self.folder, "cloud", [box((0, 0, 0), (1, 1, 1))], bound("/smoke"))
        crowd = prim("PointInstancer", "crowd", "rel prototypes = <card>", "int[] protoIndices = [0, 0]", "point3f[] positions = [(0, 0, 0), (2, 0, 0)]", square("card"))
        for prims in (hair, cloud, crowd):
            self.assertEqual(self.warnings_of(self.stage(SKY, prims)), [])
