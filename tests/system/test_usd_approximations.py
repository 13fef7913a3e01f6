"""Small things in a stage that Ferry either gets right or warns of."""

import math

import numpy
import OpenImageIO
from test_usd_materials import STANDARD, MaterialTest, emitting, texture
from usd_stages import BINDS, at, bound, cell, material, prim, shader, square

RAISED = material("m", "UsdPreviewSurface", "float displacement = 0.25")
POINTS = "point3f[] points = [(1, 1, 0), (2, 1, 0)]"


def wearing(kind, *body):
    return prim(kind, "thing", bound("/m"), *body, metadata=BINDS)


class Approximations(MaterialTest):
    def test_a_spheres_displacement_does_not_depend_on_its_radius(self):
        for radius in (0.5, 3):
            bounds = self.info(self.stage(RAISED, wearing("Sphere", f"double radius = {radius}", at(0, 0))))["bounds"]
            self.assertAlmostEqual(bounds["max"][2], radius + 0.25, delta=0.01)

    def test_sixteen_linear_bits_keep_dark_colours(self):
        color = (0.001, 0.003, 0.005)
        image = OpenImageIO.ImageBuf(numpy.full((4, 4, 3), numpy.multiply(color, 65535)).astype(numpy.uint16))
        self.assertTrue(image.write(str(self.folder / "dark.png")))
        stage = self.row_of(emitting("m0", texture("dark.png", 'token sourceColorSpace = "raw"')))
        numpy.testing.assert_allclose(cell(self.emission(stage), 0, 0), color, rtol=0.03)

    def test_each_gets_a_warning(self):
        self.image("a.png", [[(128, 128, 255)]])
        pictured = emitting("m", texture("a.png"))
        bumps = shader("x", "ND_image_vector3", "asset file = @a.png@"), shader("y", "ND_normalmap", "float3 in <- x.out")
        ring = [(math.cos(math.tau * i / 130), math.sin(math.tau * i / 130), 0) for i in range(130)]
        disk = f"point3f[] points = {ring}", "int[] faceVertexCounts = [130]", f"int[] faceVertexIndices = {[*range(130)]}"
        lamp = square("lamp", 0, 0, "bool inputs:shadow:enable = 0").replace("MaterialBindingAPI", "MeshLightAPI")
        cases = {
            "displacement of curves": [RAISED, wearing("BasisCurves", POINTS, "int[] curveVertexCounts = [2]", 'token type = "linear"')],
            "displacement of points": [RAISED, wearing("Points", POINTS)],
            "uv of points and shapes": [pictured, wearing("Plane", "texCoord2f[] primvars:st = [(0, 0)]")],
            "over 128 points": [prim("Mesh", "cap", *disk)],
            "a mesh light's cone": [lamp],
            "normal map of its base": [
                material("m", STANDARD, "float coat = 1", "float3 normal <- y.out", nodes=bumps),
                square("s", 0, 0, bound("/m")),
            ],
        }
        for mention, prims in cases.items():
            with self.subTest(mention):
                self.render(self.stage(*prims))
                self.assert_warned_once(mention)
