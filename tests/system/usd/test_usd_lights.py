"""UsdLux's inputs, against the formulas of its schema."""

import functools
import json
import math
import re
import subprocess
from pathlib import Path

import numpy

from usd_stages import BLACK, BLUE, GREEN, PIXELS, RED, UsdTest, at, bound, cell, material, prim, square

DOCS = Path(__file__).parents[3] / "docs/usd-lights.md"
SURFACE = "ND_standard_surface_surfaceshader"
MATTE = material("matte", SURFACE, "color3f base_color = (1, 1, 1)", "float specular = 0")
WALL = MATTE, square("wall", -20, -20, bound("/matte"), size=50)
SHAPED = 'prepend apiSchemas = ["ShapingAPI"]'
PROFILE = "IESNA:LM-63-2002\nTILT=NONE\n1 -1 1 3 1 1 2 0 0 0\n1 1 9\n0 60 180\n0\n3 0 0\n"
LIST_PROPERTIES = """
import json
from pxr import Plug, Sdf
layer = Sdf.Layer.FindOrOpen(Plug.Registry().GetPluginWithName("usdLux").resourcePath + "/generatedSchema.usda")
print(json.dumps({schema.name: list(schema.properties.keys()) for schema in layer.rootPrims}))
"""


def inputs(**values):
    """Two underscores stand for a colon."""
    kinds = {bool: "bool", tuple: "color3f", str: "asset"}
    lines = (
        f"{kinds.get(type(value), 'float')} inputs:{name.replace('__', ':')} = {int(value) if type(value) is bool else value}"
        for name, value in values.items()
    )
    return "\n".join(lines)


def placed(x, y, z, scale):
    order = 'uniform token[] xformOpOrder = ["xformOp:translate", "xformOp:scale"]'
    return f"double3 xformOp:translate = ({x}, {y}, {z})\nfloat3 xformOp:scale = {scale}\n{order}"


def beam(off_axis, angle=180, softness=0, focus=0, tint=0):
    """The schema's factor, at an angle in radians."""
    t = numpy.clip((angle - numpy.degrees(off_axis)) / max(angle * softness, 1e-9), 0, 1)
    kept = abs(numpy.cos(off_axis)) ** focus
    return t * t * (3 - 2 * t) * (kept + (1 - kept) * tint)


def offsets(x, y):
    """From points at (x, y) to the middle of each pixel. The last axis is that of the points."""
    columns, rows = numpy.meshgrid((numpy.arange(8 * PIXELS) + 0.5) / PIXELS, 4 - (numpy.arange(4 * PIXELS) + 0.5) / PIXELS)
    return numpy.hypot(columns[..., None] - x, rows[..., None] - y)


def under_panel(width, height, depth, factor, is_round=False):
    """What the wall shows under a flat light of radiance one at (4, 2, depth), by the midpoint rule."""
    u, v = (a.ravel() for a in numpy.meshgrid(*2 * [(numpy.arange(48) + 0.5) / 48 - 0.5]))
    angle = numpy.arctan2(offsets(4 + u * width, 2 + v * height), depth)
    weights = numpy.hypot(u, v) < 0.5 if is_round else numpy.ones(u.shape)
    area = width * height * (math.pi / 4 if is_round else 1)
    return numpy.average(numpy.cos(angle) ** 4 * factor(angle), -1, weights) * area / (math.pi * depth**2)


def in_cells(pixels):
    return pixels.reshape(4, PIXELS, 8, PIXELS).mean(axis=(1, 3))


class LightTest(UsdTest):
    def assert_lit(self, light, expected, tolerance=0.02, channel="R"):
        found = self.render(self.stage(*WALL, light), spp=64, bounces=1)[channel]
        self.assertEqual(self.warnings, [])
        numpy.testing.assert_allclose(in_cells(found), in_cells(expected), rtol=tolerance, atol=in_cells(expected).max() * 0.004)

    def assert_refused(self, kind, *prims):
        stage = self.stage(*WALL, *prims)
        self.assertIn(f"--allow {kind}", self.ferry("shot", stage, expect=2).stderr)
        self.shot(stage, "--allow", kind)


class Schemas(UsdTest):
    def test_every_schema_and_every_property_of_usdlux_is_in_the_table(self):
        schemas = json.loads(subprocess.check_output([self.python, "-I", "-c", LIST_PROPERTIES]))
        text = DOCS.read_text()
        rows = set(re.findall(r"`([^`]+)`", " ".join(re.findall(r"^\|([^|]*)\|", text, re.MULTILINE))))
        self.assertGreater(len(schemas), 15)
        self.assertEqual([name for name in schemas if f"`{name}`" not in text], [])
        self.assertEqual({name.removeprefix("inputs:") for names in schemas.values() for name in names} - rows, set())


class Beams(LightTest):
    def test_a_flat_light_with_a_cone_keeps_its_shape_and_its_cosine(self):
        for angle, softness, focus in ((89, 0, 0), (90, 1, 0), (50, 0.6, 0), (30, 0.3, 5), (180, 0, 9)):
            shaping = inputs(shaping__cone__angle=angle, shaping__cone__softness=softness, shaping__focus=focus)
            factor = functools.partial(beam, angle=angle, softness=softness, focus=focus)
            with self.subTest(angle=angle):
                strip = prim("RectLight", "lamp", inputs(width=4, height=0.5), shaping, at(4, 2, 1.5), metadata=SHAPED)
                self.assert_lit(strip, under_panel(4, 0.5, 1.5, factor))
                for scale in (1, 2):
                    disk = prim("DiskLight", "lamp", inputs(radius=1), shaping, placed(4, 2, 1, (scale, 1, 1)))
                    self.assert_lit(disk, under_panel(2 * scale, 2, 1, factor, is_round=True), 0.04)

    def test_a_spots_soft_edge_focus_and_tint(self):
        shaping = inputs(shaping__cone__angle=60, shaping__cone__softness=0.9, shaping__focus=3, shaping__focusTint=(0.5, 0, 0))
        lamp = prim("SphereLight", "lamp", inputs(radius=0.01, normalize=True), shaping, at(4, 2, 3))
        angle = numpy.arctan2(offsets(4, 2)[..., 0], 3)
        for channel, tint in (("R", 0.5), ("G", 0)):
            self.assert_lit(lamp, beam(angle, 60, 0.9, 3, tint) * numpy.cos(angle) ** 3 / (36 * math.pi), channel=channel)

    def test_a_cone_on_a_cylinder_and_on_a_stretched_sphere(self):
        angle = numpy.arctan2(offsets(4, 2)[..., 0], 4)
        shaping = inputs(radius=0.02, intensity=100, shaping__cone__angle=35, shaping__cone__softness=0.5)
        for kind, size in (("CylinderLight", inputs(length=0.05)), ("SphereLight", "")):
            with self.subTest(kind):
                body = inputs(radius=0.02, intensity=100), size, placed(4, 2, 4, (2, 1, 1))
                plain = self.render(self.stage(*WALL, prim(kind, "lamp", *body)), spp=256, bounces=1)["R"]
                self.assert_lit(prim(kind, "lamp", shaping, *body[1:]), plain * beam(angle, 35, 0.5), 0.04)

    def test_a_profile_on_a_rectangle_and_its_angle_scale(self):
        self.write("lamp.ies", PROFILE)
        for scale, unscaled in ((0, lambda a: a), (0.5, lambda a: 2 * a), (-1.1, lambda a: (a - 180) / 1.1 + 180)):
            profile = inputs(width=3, shaping__ies__file="@lamp.ies@", shaping__ies__angleScale=scale)

            def factor(off_axis, unscaled=unscaled):
                return numpy.interp(unscaled(numpy.degrees(off_axis)), [0, 60], [3, 0])

            with self.subTest(scale):
                self.assert_lit(prim("RectLight", "lamp", profile, at(4, 2, 2)), under_panel(3, 1, 2, factor))


class Types(LightTest):
    def test_a_rectangles_texture_starts_at_its_greatest_x_and_y(self):
        self.image("gel.exr", [[RED, GREEN, BLACK], [BLUE, (2, 2, 2), BLACK]])
        gel = inputs(width=6, height=4, texture__file="@gel.exr@")
        for flip, order in ((1, slice(None, None, -1)), (-1, slice(None))):
            stage = self.stage(*WALL, prim("RectLight", "lamp", gel, placed(3.5, 2.5, 0.02, (flip, 1, 1))))
            seen = self.render(stage, spp=256, bounces=1).rgb
            for y, row in ((3, [RED, GREEN, BLACK]), (1, [BLUE, (2, 2, 2), BLACK])):
                numpy.testing.assert_allclose([cell(seen, x, y) for x in (1, 3, 5)], row[order], rtol=0.05, atol=0.02)

    def test_mayas_point_and_spot_of_no_radius(self):
        angle = numpy.arctan2(offsets(4, 2)[..., 0], 3)
        for cone in (180, 40):
            body = inputs(radius=0, intensity=8, shaping__cone__angle=cone), "bool treatAsPoint = 1", at(4, 2, 3)
            self.assert_lit(prim("SphereLight", "lamp", *body), 2 * beam(angle, cone) * numpy.cos(angle) ** 3 / (9 * math.pi), 0.06)

    def test_a_distant_light_of_over_180_degrees(self):
        """It comes from behind the wall, which sees only what is beyond a hemisphere."""
        behind = 'float xformOp:rotateY = 180\nuniform token[] xformOpOrder = ["xformOp:rotateY"]'
        for angle, normalize, expected in ((359, False, 1), (270, False, 0.5), (270, True, 0.5 / (1.5 * math.pi))):
            sun = prim("DistantLight", "sun", inputs(angle=angle, intensity=1, normalize=normalize), behind)
            self.assertAlmostEqual(self.render(self.stage(*WALL, sun), spp=16)["R"].mean() / expected, 1, delta=0.01)


class Visibility(LightTest):
    def seen(self, kind, *body):
        """By a matte square, a mirror, a rough metal, a plastic and the camera."""
        metal = "color3f base_color = (1, 1, 1)", "float metalness = 1"
        looks = {
            "mirror": (*metal, "float specular_roughness = 0"),
            "rough": (*metal, "float specular_roughness = 0.4"),
            "plastic": ("color3f base_color = (0.5, 0.1, 0.1)", "float specular_IOR = 3"),
        }
        squares = [square(f"s{x}", x, 0, bound(f"/{name}")) for x, name in enumerate(["matte", *looks])]
        materials = [material(name, SURFACE, *lines) for name, lines in looks.items()]
        image = self.render(self.stage(MATTE, *materials, *squares, prim(kind, "lamp", *body)), spp=64, aovs=["diffuse", "specular"])
        self.passes = [in_cells(image[f"{name}.R"])[3, :4] for name in ("diffuse", "specular")]
        return in_cells(image["R"])[3, :5]

    def test_diffuse_and_specular_scale_their_own_lobes_and_not_what_the_camera_sees(self):
        for light in (("DomeLight",), ("RectLight", inputs(width=30, height=30), at(2, 0, 5))):
            plain = self.seen(*light)
            by_diffuse, by_specular = self.passes
            for diffuse, specular in ((0, 1), (1, 0), (0.5, 2), (3, 0.5), (0, 0)):
                with self.subTest(light[0], diffuse=diffuse, specular=specular):
                    found = self.seen(*light, inputs(diffuse=diffuse, specular=specular))
                    expected = by_diffuse * diffuse, by_specular * specular
                    numpy.testing.assert_allclose(found, [*sum(expected), plain[4]], rtol=0.04, atol=1e-4)
                    numpy.testing.assert_allclose(self.passes, expected, rtol=0.06, atol=1e-3)

    def test_each_renderer_hides_a_dome(self):
        for text, camera in (
            ("float primvars:arnold:camera = 0", 0),
            ("float primvars:arnold:camera = 0.25", 0.25),
            ("bool primvars:arnold:visibility:camera = 0", 0),
            ("int primvars:ri:attributes:visibility:camera = 0", 0),
            ("bool inputs:karma:light:renderlightgeo = 0", 0),
            ('string primvars:karma:object:rendervisibility = "-primary"', 0),
        ):
            with self.subTest(text):
                numpy.testing.assert_allclose(self.seen("DomeLight", text)[[0, 1, 4]], [1, 1, camera], atol=0.01)

    def test_each_renderer_shows_a_lamp(self):
        for text in ("float primvars:arnold:camera = 1", "int primvars:ri:attributes:visibility:camera = 1", "bool karma:light:renderlightgeo = 1"):
            ball = inputs(intensity=3, radius=1, shaping__focus=1e-3), at(4.5, 0.5, -9)
            self.assertAlmostEqual(self.seen("SphereLight", text, *ball)[4], 3, delta=0.01)

    def test_each_renderers_diffuse_and_specular(self):
        for text, expected in (
            ("float primvars:arnold:diffuse = 0.5", [0.5, 1, 1]),
            ("float primvars:arnold:specular = 0", [1, 0, 1]),
            ("bool primvars:arnold:visibility:diffuse_reflect = 0", [0, 1, 1]),
            ('string inputs:karma:light:contribs = "reflect|coat"', [0, 1, 1]),
            ('string inputs:karma:light:contribs = "-reflect&-coat"', [1, 0, 1]),
        ):
            with self.subTest(text):
                numpy.testing.assert_allclose(self.seen("DomeLight", text)[[0, 1, 4]], expected, atol=0.02)

    def test_arnolds_shadows(self):
        sun = prim("DistantLight", "sun", "bool primvars:arnold:cast_shadows = 0")
        self.assertFalse(self.shot(self.stage(*WALL, sun))["lights"][0]["casts_shadows"])


def as_light(text, schema="MeshLightAPI"):
    return text.replace('BindingAPI"', f'BindingAPI", "{schema}"')


class MeshLights(LightTest):
    def test_normalize_divides_by_the_area_in_the_world(self):
        power = inputs(intensity=6, normalize=True)
        asset = prim("Xform", "asset", as_light(square("lamp", 0, 0, power)), specifier="class")
        copies = [
            prim("", f"copy{x}", placed(x, 0, 0, (1, height, 1)), metadata="instanceable = true\nreferences = </asset>").replace("def ", "def Xform", 1)
            for x, height in ((2, 2), (3, 3))
        ]
        stage = self.stage(as_light(square("lamp", 0, 0, power, size=2)), asset, *copies)
        self.assert_row(self.render(stage).rgb[..., 0], [1.5, 1.5, 3, 2])

    def test_a_normalized_ball_sheds_its_power_whether_it_is_subdivided_or_scaled(self):
        power = inputs(intensity=40, normalize=True), placed(4, 2, 3, (0.3, 0.3, -0.3))
        corners = [(x, y, z) for x in (-1, 1) for y in (-1, 1) for z in (-1, 1)]
        faces = [0, 1, 3, 2, 4, 6, 7, 5, 0, 4, 5, 1, 2, 3, 7, 6, 0, 2, 6, 4, 1, 5, 7, 3]
        cube = f"point3f[] points = {corners}\nint[] faceVertexCounts = {[4] * 6}\nint[] faceVertexIndices = {faces}"
        expected = 10 * numpy.cos(numpy.arctan2(offsets(4, 2)[..., 0], 3)) ** 3 / (9 * math.pi)
        below = {"position": [4, 2, 1], "look_at": [4, 2, 0], "near_clip": 0}
        for kind, body in (("Sphere", ""), ("Mesh", cube)):
            lamp = prim(kind, "lamp", body, *power, metadata='prepend apiSchemas = ["MeshLightAPI"]')
            asset = prim("Xform", "asset", lamp, specifier="class")
            copy = prim("Xform", "copy", metadata="instanceable = true\nreferences = </asset>")
            for prims in ([lamp], [asset, copy]):
                with self.subTest(kind, is_instanced=len(prims) > 1):
                    found = self.render(self.stage(*WALL, *prims), spp=64, bounces=1, camera=below)["R"]
                    numpy.testing.assert_allclose(in_cells(found), in_cells(expected), rtol=0.03)

    def test_the_modes_of_its_material(self):
        paint = material("paint", SURFACE, "color3f base_color = (0.8, 0.8, 0.8)", "float specular = 0", "float emission = 0.04")

        def lamp(x, mode, schema="MeshLightAPI"):
            said = f'uniform token light:materialSyncMode = "{mode}"' if mode else ""
            return as_light(square(f"lamp{x}", x, 0, inputs(intensity=2), bound("/paint"), said), schema)

        lamps = lamp(0, ""), lamp(1, "noMaterialResponse"), lamp(2, "independent"), lamp(3, "", "LightAPI")
        seen = self.render(self.stage(paint, prim("DomeLight", "sky"), *lamps), spp=64)["R"]
        numpy.testing.assert_allclose(in_cells(seen)[3, :4], [0.88, 2, 0.84, 2], atol=0.01)

    def test_it_lights_the_scene_with_its_controls(self):
        facing_down = 'uniform token orientation = "leftHanded"'
        for controls, factor in (
            ('uniform token light:materialSyncMode = "independent"', beam),
            (inputs(diffuse=0.5, shaping__cone__angle=40, shaping__cone__softness=0.5), lambda angle: beam(angle, 40, 0.5) / 2),
        ):
            lamp = as_light(square("lamp", 3.5, 1.5, facing_down, controls)).replace("1.5, 0)", "1.5, 2)")
            below = {"position": [4, 2, 1], "look_at": [4, 2, 0], "near_clip": 0}
            found = self.render(self.stage(*WALL, lamp), spp=64, bounces=1, camera=below)["R"]
            numpy.testing.assert_allclose(in_cells(found), in_cells(under_panel(1, 1, 2, factor)), rtol=0.02, atol=2e-4)

    def test_its_group_links_and_shadows_reach_the_shot(self):
        controls = 'string inputs:lightGroup = "neon"', inputs(shadow__enable=False), "rel collection:lightLink:excludes = </wall>"
        [light] = self.shot(self.stage(*WALL, as_light(square("lamp", 0, 0, *controls))))["lights"]
        self.assertEqual((light["group"], light["casts_shadows"], len(light["triangles"])), ("neon", False, 2))
        self.assertIn("illuminates", light)


class Refusals(LightTest):
    def test_a_light_that_moves_while_the_shutter_is_open(self):
        moves = 'double3 xformOp:translate.timeSamples = {0: (0, 0, 2), 1: (4, 0, 2)}\nuniform token[] xformOpOrder = ["xformOp:translate"]'
        self.layer("open.usda", prim("Camera", "lens", "double shutter:close = 0.5"), *WALL, prim("RectLight", "lamp", moves))
        self.assertEqual(self.shot("open.usda")["lights"][0]["motion"][-1], {"position": [2, 0, 0]})

    def dome_coloured_by(self, node):
        shader = prim("Shader", "color", f'uniform token info:id = "{node}"', "asset inputs:filename = @sky.exr@")
        graph = prim("NodeGraph", "graph", "token outputs:color.connect = </graph/color.outputs:out>", shader)
        own = 'string primvars:arnold:shaders = "/graph"'
        return prim("DomeLight", "lamp", inputs(texture__file="@sky.exr@"), own), graph

    def test_each_by_its_kind(self):
        self.image("sky.exr", [[RED]])
        filtered = "rel light:filters = </gel>"
        for kind, *prims in (
            ("light-filters", prim("RectLight", "lamp", filtered), prim("LightFilter", "gel")),
            ("missing-files", prim("RectLight", "lamp", inputs(texture__file="@none.exr@"))),
            ("missing-files", prim("DomeLight", "lamp", inputs(texture__file="@none.exr@"))),
            ("missing-files", prim("DiskLight", "lamp", inputs(shaping__ies__file="@none.ies@"))),
            ("lights", prim("RectLight", "lamp", inputs(shadow__color=(1, 0, 0)))),
            ("lights", prim("RectLight", "lamp", inputs(shadow__distance=3))),
            ("lights", prim("RectLight", "lamp", inputs(intensity=-1))),
            ("lights", prim("DomeLight", "lamp", inputs(shaping__cone__angle=30))),
            ("lights", prim("DomeLight", "lamp", inputs(texture__file="@sky.exr@"), 'token inputs:texture:format = "angular"')),
            ("lights", prim("GeometryLight", "lamp")),
            ("renderer-nodes", prim("PluginLight", "lamp")),
            ("renderer-nodes", *self.dome_coloured_by("arnold:physical_sky")),
        ):
            with self.subTest(prims[0]):
                self.assert_refused(kind, *prims)

    def test_what_changes_nothing_is_no_error(self):
        hidden = prim("LightFilter", "gel", 'token visibility = "invisible"')
        self.image("sky.exr", [[RED]])
        for prims in (
            self.dome_coloured_by("arnold:image"),
            [prim("RectLight", "lamp", "rel light:filters = </gel>"), hidden],
            [prim("RectLight", "lamp", inputs(intensity=0, shadow__distance=3, texture__file="@none.exr@"))],
            [prim("RectLight", "lamp", inputs(shadow__enable=False, shadow__color=(1, 0, 0), shadow__falloff=2))],
            [prim("DistantLight", "sun", metadata=SHAPED), prim("DomeLight", "sky", metadata=SHAPED), prim("PortalLight", "window")],
        ):
            self.assertEqual(self.ferry("shot", self.stage(*WALL, *prims)).stderr, "")
