"""Small things in a stage that Ferry either gets right or warns of."""

import math

import numpy
import OpenImageIO
from test_usd_materials import QUARTERS, WHITE, MaterialTest, emitting, texture
from usd_stages import BINDS, BLUE, GREEN, PIXELS, RED, at, bound, cell, material, prim

RAISED = material("m", "UsdPreviewSurface", "float displacement = 0.25")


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

    def test_a_points_displacement_does_not_depend_on_its_radius(self):
        for count in (2, 40):  # These are copies of a few spheres, and those are one mesh.
            radii = numpy.linspace(0.1, 0.6, count)
            places = [(2 * i + 2, 2, 0) if i in (0, 1) else (4, 20, 0) for i in range(count)]
            widths = (2 * numpy.roll(radii, 1)).tolist()
            stage = self.stage(RAISED, wearing("Points", f"point3f[] points = {places}", f"float[] widths = {widths}"))
            covered = self.render(stage, spp=256, lights=[])["A"] / PIXELS**2
            areas = [covered[:, : 3 * PIXELS].sum(), covered[:, 3 * PIXELS :].sum()]
            numpy.testing.assert_allclose(areas, math.pi * numpy.square([0.85, 0.35]), rtol=0.02)
            self.assertEqual(self.warnings, [])

    def test_tubes_and_ribbons_are_displaced(self):
        self.image("steps.exr", [[(0.1,) * 3, (0.4,) * 3]])
        steps = material("m", "UsdPreviewSurface", "float displacement <- map.r", nodes=[texture("steps.exr")])
        line = "point3f[] points = [(0, 2, 0), (8, 2, 0)]", "int[] curveVertexCounts = [2]", 'token type = "linear"'
        line += ("float[] widths = [1]", 'texCoord2f[] primvars:st = [(0, 0), (1, 0)] (interpolation = "vertex")')
        for look, heights in ((RAISED, [0.25, 0.25]), (steps, [0.1, 0.4])):
            widths = self.render(self.stage(look, wearing("BasisCurves", *line)), spp=256, lights=[])["A"].sum(0) / PIXELS
            numpy.testing.assert_allclose(widths[[2 * PIXELS, 6 * PIXELS]], 1 + 2 * numpy.array(heights), rtol=0.02)
            ribbon = self.stage(look, wearing("BasisCurves", *line, "normal3f[] normals = [(0, 0, 1)]"))
            found = self.render(ribbon, aovs=["position"], lights=[])["position.Z"]
            numpy.testing.assert_allclose([cell(found, 2, 2 - 0.5), cell(found, 6, 2 - 0.5)], heights, atol=1e-3)
            self.assertEqual(self.warnings, [])

    def test_each_point_shows_the_texel_at_its_uv(self):
        for count, warnings in ((8, 0), (64, 0), (3000, 1)):
            texels = numpy.random.default_rng(count).uniform(size=(1, 64, 3))
            self.image("a.exr", texels)
            places = [(i + 0.5, 0.5, 0) if i < 8 else (i / 100, 20, 0) for i in range(count)]
            uvs = [((i % 64 + 0.5) / 64, 0.5) for i in range(count)]
            points = f"point3f[] points = {places}", f'texCoord2f[] primvars:st = {uvs} (interpolation = "vertex")'
            seen = self.emission(self.stage(emitting("m", texture("a.exr")), wearing("Points", *points)), *("--allow", "geometry") * warnings)
            self.assert_row(seen, texels[0, :8])
            self.assertEqual(len(self.warnings), warnings, self.warnings)

    def test_a_plane_and_a_cube_take_their_uv_in_the_order_of_hydras_points(self):
        self.image("a.png", QUARTERS)
        upside_down = [(0, 0), (1, 0), (1, 1), (0, 1)]  # Their first corner is at the top right.
        for kind, size, uvs, interpolation in (
            ("Plane", "double width = 4\ndouble length = 4", upside_down, "vertex"),
            ("Cube", "double size = 4", upside_down + [(0, 0)] * 4, "vertex"),
            ("Cube", "double size = 4", upside_down + [(0, 0)] * 20, "faceVarying"),
        ):
            own = f'texCoord2f[] primvars:st = {uvs} (interpolation = "{interpolation}")'
            seen = self.emission(self.stage(emitting("m", texture("a.png")), wearing(kind, size, own, at(2, 2))))
            self.assert_row(seen, [GREEN, GREEN, RED, RED], y=3)
            self.assert_row(seen, [WHITE, WHITE, BLUE, BLUE], y=0)
            self.assertEqual(self.warnings, [])

    def test_a_round_shape_takes_a_constant_uv_and_warns_of_any_other(self):
        self.image("a.png", QUARTERS)
        look = emitting("m", texture("a.png"))
        for kind in ("Sphere", "Cylinder"):
            seen = self.emission(self.stage(look, wearing(kind, "texCoord2f[] primvars:st = [(0.75, 0.25)]", at(1, 1))))
            for y in (0, 1):
                self.assert_row(seen, [GREEN, GREEN], y)
            self.assertEqual(self.warnings, [])
            varying = 'texCoord2f[] primvars:st = [(0, 0), (1, 1)] (interpolation = "vertex")'
            self.render(self.stage(look, wearing(kind, varying)), "--allow", "primvars")
            self.assert_warned_once("ignored (allowed: primvars)")
