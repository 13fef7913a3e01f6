"""A sky in a cube's layout gives the picture of the same sky by latitude and longitude."""

import json

import numpy
import OpenImageIO

from usd_stages import UsdTest, prim

SIDE = 32
AROUND = ((1, 1, 1), (-1, -1, -1))  # Each view has a corner at which three faces meet.


def colors_towards(x, y, z):
    directions = numpy.stack(numpy.broadcast_arrays(x, y, z), -1)
    return 1 + directions / numpy.linalg.norm(directions, axis=-1, keepdims=True)


class CubeMaps(UsdTest):
    def setUp(self):
        super().setUp()
        longitude, latitude = numpy.meshgrid(*((0.5 - (numpy.arange(n) + 0.5) / n) * n * numpy.pi / 64 for n in (128, 64)))
        self.save("map.exr", colors_towards(numpy.sin(longitude), numpy.tan(latitude), numpy.cos(longitude)))
        s, t = numpy.meshgrid(*[numpy.linspace(-1, 1, SIDE)] * 2)
        faces = (1, -t, s), (-1, -t, -s), (s, 1, -t), (s, -1, t), (-s, -t, 1), (s, -t, -1)
        self.save("cube.exr", numpy.vstack([colors_towards(*face) for face in faces]), "CubeFace Environment")
        s, t, gap = s * (SIDE - 1) / SIDE, t * (SIDE - 1) / SIDE, numpy.zeros((SIDE, SIDE, 3))
        column = [colors_towards(*face) for face in ((-s, 1, t), (-s, -t, 1), (-s, -1, -t), (-s, t, -1))]
        left, right = ([gap, colors_towards(side, -t, side * s), gap, gap] for side in (1, -1))
        self.save("cross.exr", numpy.hstack([numpy.vstack(faces) for faces in (left, column, right)]))

    def save(self, name, pixels, layout=None):
        spec = OpenImageIO.ImageSpec(*pixels.shape[1::-1], 3, "float")
        if layout:
            spec.attribute("textureformat", layout)
            spec.tile_width = spec.tile_height = SIDE
            spec.attribute("openexr:levelmode", 0)
        file = OpenImageIO.ImageOutput.create(name)
        self.assertTrue(file.open(str(self.folder / name), spec) and file.write_image(pixels.astype("f")) and file.close())

    def dome(self, name, layout="automatic"):
        return prim("DomeLight", "sky", f"asset inputs:texture:file = @{name}@", f'token inputs:texture:format = "{layout}"')

    def views(self, dome=None, **shot):
        stage = self.stage(dome or prim("Xform", "nothing"), prim("Sphere", "speck", "double radius = 1e-3"))
        cameras = ({"position": [5, 5, 5], "look_at": [5 + x for x in way], "fov": 70} for way in AROUND)
        return numpy.array([self.render(stage, camera=camera, **shot).rgb for camera in cameras])

    def test_a_dome_takes_the_layout_from_its_file_or_from_its_format(self):
        expected = self.views(self.dome("map.exr"))
        self.assertGreater(numpy.ptp(expected), 1)
        for dome in (self.dome("cube.exr"), self.dome("cross.exr", "cubeMapVerticalCross")):
            numpy.testing.assert_allclose(self.views(dome), expected, atol=0.03)

    def test_a_shots_sky_takes_the_layout_from_its_file(self):
        expected, found = (self.views(lights=[{"type": "environment", "image": name}]) for name in ("map.exr", "cube.exr"))
        self.assertGreater(numpy.ptp(expected), 1)
        numpy.testing.assert_allclose(found, expected, atol=0.03)

    def test_other_layouts_are_refused_by_name(self):
        self.save("faces.tif", numpy.ones((2 * SIDE, 3 * SIDE, 3)), "CubeFace Environment")
        for dome, words in (
            (self.dome("map.exr", "mirroredBall"), "mirroredBall"),
            (self.dome("faces.tif"), "CubeFace Environment"),
            (self.dome("map.exr", "cubeMapVerticalCross"), "3 x 4 square faces"),
        ):
            self.assert_fails(("render", self.stage(dome, prim("Sphere", "ball")), "-o", "out.exr"), words)
        stage = self.stage(prim("Sphere", "ball"))
        for keys, words in (({"image": "faces.tif"}, "CubeFace"), ({"image": "cube.exr", "mapping": "equal_area"}, "equal_area")):
            shot = self.write("sky.json", json.dumps({"lights": [{"type": "environment"} | keys]}))
            self.assert_fails(("render", stage, "--shot", shot, "-o", "out.exr"), words)
