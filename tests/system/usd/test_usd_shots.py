"""USD's cameras, render settings and lights, which arrive as a shot."""

import json
import math

import numpy
from usd_stages import BLACK, BLUE, GREEN, RED, UsdTest, at, bound, cell, glowing, material, prim, square

WALL = (
    material("white", "ND_standard_surface_surfaceshader", "color3f base_color = (1, 1, 1)", "float specular = 0"),
    square("wall", 0, 0, bound("/white"), size=4),
)
ABOVE = at(0.5625, 0.4375, 10)  # The pixel that `cell` reads at (0, 0).


def inputs(**values):
    types = {"normalize": "bool", "color": "color3f"}
    return "\n".join(f"{types.get(name, 'float')} inputs:{name} = {value}" for name, value in values.items())


class Lights(UsdTest):
    def irradiance(self, kind, *body):
        return math.pi * cell(
            self.render(self.stage(*WALL, prim(kind, "light", *body)), spp=256, bounces=1)["R"], 0, 0
        )

    def test_units_are_nits_and_normalize_divides_by_the_area(self):
        """From ten units away, each gives its luminance times the area that it shows, over a hundred."""
        shapes = {
            "RectLight": (inputs(width=0.2, height=0.3), 0.06, 0.06),
            "DiskLight": (inputs(radius=0.2), math.pi * 0.04, math.pi * 0.04),
            "SphereLight": (inputs(radius=0.2), math.pi * 0.04, 4 * math.pi * 0.04),
            "CylinderLight": (inputs(radius=0.01, length=0.5), 0.01, math.pi * 0.01),
        }
        bright = inputs(intensity=50, exposure=2, color=(0.5, 1, 1))
        for kind, (size, shown, area) in shapes.items():
            with self.subTest(kind):
                self.assertAlmostEqual(self.irradiance(kind, ABOVE, size, bright) / shown, 1, delta=0.03)
                normalized = self.irradiance(kind, ABOVE, size, bright, inputs(normalize=1))
                self.assertAlmostEqual(normalized * area / shown, 1, delta=0.03)

    def test_a_stretched_or_flattened_light_keeps_its_shape(self):
        """A small sphere shows the area of the ellipse that it is stretched into."""

        def lit(kind, scale, size):
            order = f'"xformOp:translate", "xformOp:scale"]\nfloat3 xformOp:scale = {scale}'
            return self.irradiance(kind, ABOVE.replace('"xformOp:translate"]', order), size, inputs(intensity=100))

        self.assertAlmostEqual(lit("RectLight", (1, 1, 0), inputs(width=0.2, height=0.3)) / 0.06, 1, delta=0.03)
        self.assertAlmostEqual(lit("SphereLight", (8, 1, 1), inputs(radius=0.05)) / (math.pi * 0.02), 1, delta=0.06)
        # A long thin ellipse, as the integral along it of its width times cos^4.
        x = numpy.linspace(-10, 10, 2001)
        expected = numpy.trapz(0.2 * numpy.sqrt(1 - (x / 10) ** 2) / (1 + (x / 10) ** 2) ** 2, x)
        self.assertAlmostEqual(lit("DiskLight", (100, 1, 1), inputs(radius=0.1)) / expected, 1, delta=0.03)
        self.assertEqual(self.warnings, [])

    def test_stretched_lights_are_made_round_if_they_are_too_many_for_a_shot(self):
        count = 5000
        street = prim(
            "PointInstancer",
            "street",
            f"int[] protoIndices = {[0] * count}\npoint3f[] positions = {[(2 * n, 0, 3) for n in range(count)]}",
            f"float3[] scales = {[(1, 1.05, 1)] * count}\nrel prototypes = </street/bulb>",
            prim("SphereLight", "bulb"),
        )
        self.assertGreater(cell(self.render(self.stage(*WALL, street), "--allow", "lights")["R"], 0, 0), 0)
        self.assert_warned_once("/street/bulb: ", "made round")

    def test_very_many_stretched_lights_keep_their_light(self):
        """The first is above the wall, and the rest are behind it. A sphere shows the area of its ellipse."""

        def lit(kind, scale, others, count):
            street = prim(
                "PointInstancer",
                "street",
                f"int[] protoIndices = {[0] * (count + 1)}\nrel prototypes = </street/bulb>",
                f"point3f[] positions = {[(0.5625, 0.4375, 10)] + [(n, 0, -999) for n in range(count)]}",
                f"float3[] scales = {[scale] + [others] * count}",
                prim(kind, "bulb", inputs(radius=0.05, intensity=100)),
            )
            return math.pi * cell(self.render(self.stage(*WALL, street), "--allow", "lights", spp=256, bounces=1)["R"], 0, 0)

        seen = math.pi * 0.05**2 * 8
        self.assertAlmostEqual(lit("SphereLight", (8, 1, 1), (1, 1.05, 1), 500) / seen, 1, delta=0.06)
        self.assertAlmostEqual(lit("SphereLight", (8, 1, 1), (1, 3, 1), 500) / seen, 1, delta=0.1)
        self.assertAlmostEqual(lit("DiskLight", (8, 1, 1), (1, 3, 1), 3200) / seen, 1, delta=0.03)
        # Seen from its end, a round one of the same area would give over three times the light.
        self.assertAlmostEqual(lit("SphereLight", (1, 1, 4), (1, 5, 1), 5000) / (seen / 8), 1, delta=0.06)

    def test_an_input_has_the_value_that_it_is_connected_to(self):
        link = "float inputs:intensity.connect = </rig.inputs:power>\ncolor3f inputs:shadow:color = (1, 0, 0)"
        stage = self.stage(*WALL, prim("NodeGraph", "rig", inputs(power=7)), prim("SphereLight", "bulb", link, ABOVE))
        self.assertEqual(self.shot(stage, "--allow", "lights")["lights"][0]["radiance"], [7, 7, 7])
        self.render(stage, "--allow", "lights")
        self.assert_warned_once("/bulb: ", "shadows")

    def test_the_glow_of_its_material_tints_a_mesh_light(self):
        independent = 'uniform token light:materialSyncMode = "independent"'
        lamps = [
            square(f"lamp{x}", x, 0, inputs(intensity=3), *body).replace('BindingAPI"', 'BindingAPI", "MeshLightAPI"')
            for x, body in enumerate([[bound("/red")], [bound("/red"), independent], [bound("/white")]])
        ]
        stage = self.stage(WALL[0], glowing("red", (0.5, 0, 0)), *lamps)
        self.assert_row(self.render(stage, bounces=0).rgb, [(1.5, 0, 0), (0.5, 0, 0), (3, 3, 3)])

    def test_a_normalized_light_with_no_area_is_refused(self):
        self.render(self.stage(*WALL, prim("RectLight", "line", inputs(width=0, normalize=1))), "--allow", "lights")
        self.assert_warned_once("/line: ", "no area")

    def test_colours_and_a_domes_image_are_converted_from_their_spaces(self):
        grey, linear = '(0.5, 0.5, 0.5)', ((0.5 + 0.055) / 1.055) ** 2.4
        tag = '(colorSpace = "srgb_texture")'
        tagged = square("s", 0, 0, f"color3f[] primvars:displayColor = [{grey}] {tag}")
        inherited = prim(
            "Xform",
            "set",
            'uniform token colorSpace:name = "srgb_rec709_scene"',
            square("s", 1, 0, f"color3f[] primvars:displayColor = [{grey}]"),
            metadata='prepend apiSchemas = ["ColorSpaceAPI"]',
        )
        self.assert_row(self.albedo(self.stage(tagged, inherited)), [[linear] * 3] * 2)
        self.image("sky.exr", [[(0.5, 0.25, 0.25)]])
        self.image("sky.png", [[(51, 51, 51)]])
        skies = {
            f"color3f inputs:color = {grey} {tag}": [linear] * 3,
            'asset inputs:texture:file = @sky.exr@ (colorSpace = "lin_ap1")': (0.676, 0.217, 0.244),
            'asset inputs:texture:file = @sky.png@ (colorSpace = "raw")': [0.2] * 3,
        }
        for text, expected in skies.items():
            self.assert_row(self.render(self.stage(square("s", 5), prim("DomeLight", "sky", text))).rgb, [expected])

    def test_blenders_lamps_are_as_bright_in_centimetres_as_in_metres(self):
        def radiance(scale):
            lamp = prim("RectLight", "lamp", inputs(intensity=7, normalize=1))
            scaled = f'float3 xformOp:scale = {(scale,) * 3}\nuniform token[] xformOpOrder = ["xformOp:scale"]'
            metadata = f'doc = "Blender v4.5.0"\nmetersPerUnit = {1 / scale}'
            return self.shot(self.stage(prim("Xform", "root", scaled, lamp), metadata=metadata))["lights"][0]["radiance"]

        numpy.testing.assert_allclose(radiance(100), radiance(1), rtol=1e-6)

    def test_a_distant_light_a_point_and_a_cone(self):
        self.assertAlmostEqual(
            self.irradiance("DistantLight"), 50000 * math.pi * math.sin(math.radians(0.265)) ** 2, 2
        )
        self.assertAlmostEqual(self.irradiance("DistantLight", inputs(intensity=3, angle=5, normalize=1)), 3, 2)
        point = inputs(intensity=400, radius=0, normalize=1)
        self.assertAlmostEqual(self.irradiance("SphereLight", ABOVE, point), 1, 2)
        cone = prim("SphereLight", "spot", ABOVE, point, "float inputs:shaping:cone:angle = 8")
        self.assert_row(self.render(self.stage(*WALL, cone))["R"] * math.pi, [1, 0.985, 0])

    def test_an_ies_profile_points_along_minus_z(self):
        self.write("lamp.ies", "IESNA:LM-63-2002\nTILT=NONE\n1 -1 1 3 1 1 2 0 0 0\n1 1 9\n0 90 180\n0\n3 0 0\n")
        lamp = inputs(intensity=400, radius=0.01, normalize=1), "asset inputs:shaping:ies:file = @lamp.ies@"
        self.assertAlmostEqual(self.irradiance("SphereLight", ABOVE, *lamp), 3, delta=0.05)

    def test_a_normalized_profile_keeps_the_lights_energy(self):
        """It falls evenly from the axis to the horizon, so its mean over a hemisphere is 1 - 2 / pi of its peak."""
        lamp = inputs(intensity=400, radius=0.01, normalize=1), "asset inputs:shaping:ies:file = @lamp.ies@"
        lamp += ("bool inputs:shaping:ies:normalize = 1",)
        for hemispheres, table in ((2, "3 1 1 2 0 0 0\n1 1 9\n0 90 180\n0\n7 0 0"), (1, "2 1 1 2 0 0 0\n1 1 9\n0 90\n0\n7 0")):
            self.write("lamp.ies", f"IESNA:LM-63-2002\nTILT=NONE\n1 -1 1 {table}\n")
            found = self.irradiance("SphereLight", ABOVE, *lamp)
            self.assertAlmostEqual(found * (1 - 2 / math.pi) / hemispheres, 1, delta=0.02)

    def test_a_dome_has_plus_z_in_the_middle_and_plus_x_to_the_left(self):
        self.image("sky.exr", [[BLACK, RED, RED, BLUE, BLUE, GREEN, GREEN, BLACK]])

        def seen(kind, turn, metadata=""):
            rotation = f'float3 xformOp:rotateXYZ = {turn}\nuniform token[] xformOpOrder = ["xformOp:rotateXYZ"]'
            dome = prim(kind, "sky", "asset inputs:texture:file = @sky.exr@", rotation)
            return cell(self.render(self.stage(dome, metadata=metadata)).rgb, 0, 0)

        # The camera looks toward -z, to which each of these turns brings the dome's +z or +x.
        numpy.testing.assert_allclose(seen("DomeLight", (0, 180, 0)), BLUE, atol=0.01)
        numpy.testing.assert_allclose(seen("DomeLight", (0, 90, 0)), RED, atol=0.01)
        numpy.testing.assert_allclose(seen("DomeLight_1", (90, 0, 0), 'upAxis = "Z"'), BLUE, atol=0.01)

    def test_links_become_lists_of_objects_that_can_be_edited(self):
        def sun(name, color, *links):
            return prim("DistantLight", name, inputs(intensity=math.pi, angle=0, color=color), *links)

        self.layer(
            "set.usda",
            prim("Xform", "set", *(square(f"s{x}", x, 0, bound("/set/white")) for x in range(3)), WALL[0]),
        )
        stage = self.stage(
            prim("", "set", metadata="payload = @set.usda@</set>"),
            prim("Xform", "roof", at(0, 0, 60), square("s", size=4)),
            sun(
                "red",
                RED,
                "uniform bool collection:lightLink:includeRoot = 0\nrel collection:lightLink:includes = </set>",
                "rel collection:lightLink:excludes = </set/s1>\nrel collection:shadowLink:excludes = </roof>",
            ),
            sun(
                "green",
                GREEN,
                "uniform bool collection:lightLink:includeRoot = 0",
                'uniform pathExpression collection:lightLink:membershipExpression = "//s2"',
                "bool inputs:shadow:enable = 0",
            ),
            sun("blue", BLUE),
        )
        self.assert_row(self.render(stage, spp=512).rgb, [RED, BLACK, (1, 1, 0)])
        red = self.shot(stage)["lights"][0]
        self.assertEqual(
            (red["name"], red["illuminates"], red["shadowed_by"]), ("/red", ["/set/s0", "/set/s2"], ["!/roof/s"])
        )
        self.assert_row(self.render(stage, lights=[red | {"illuminates": ["/set/s1"]}]).rgb, [BLACK, RED, BLACK])

    def test_a_link_may_name_a_prim_that_draws_nothing(self):
        sun = inputs(intensity=math.pi, angle=0), "rel collection:lightLink:excludes = </hollow>"
        stage = self.stage(
            *WALL,
            square("a", 5),
            square("hollow", 6, 0, "int[] holeIndices = [0]"),
            prim("DistantLight", "sun", *sun),
        )
        self.assert_row(self.render(stage)["R"], [1])

    def test_temperature_groups_and_old_names(self):
        body = 'float intensity = 7\nbool inputs:enableColorTemperature = 1\nstring inputs:lightGroup = "key"'
        [light] = self.shot(self.stage(*WALL, prim("DiskLight", "old", body, inputs(specular=0))))["lights"]
        self.assertEqual((light["radiance"], light["temperature"], light["group"]), ([7, 7, 7], 6500, "key"))
        self.assertFalse(light["visible_in_reflections"] or light["visible_to_camera"])


class Cameras(UsdTest):
    def test_it_sees_only_between_its_clipping_planes_and_depth_is_from_the_lens(self):
        def wall(name, z, color):
            corner = at(-50, -50, z)
            return prim("Xform", name, corner, square("s", 0, 0, f"color3f[] primvars:displayColor = [{color}]", size=100))

        walls = wall("near", -4.9, RED), wall("set", -5.1, GREEN)
        for projection in ("perspective", "orthographic"):
            for planes, expected in {(1, 9): RED, (5, 9): GREEN, (5, 5.05): BLACK}.items():
                lens = f'float focalLength = 10\ntoken projection = "{projection}"'
                stage = self.layer("stage.usda", prim("Camera", "c", lens, f"float2 clippingRange = {planes}"), *walls)
                albedo = self.albedo(stage)
                numpy.testing.assert_allclose(albedo, numpy.broadcast_to(expected, albedo.shape), atol=0.01)
        stage.write_text(stage.read_text().replace("5.05", "9"))
        numpy.testing.assert_allclose(self.render(stage, aovs=["depth"])["depth.Z"], 5.1, atol=1e-3)

    def test_render_settings_choose_the_camera_and_the_frame(self):
        lens = "float focalLength = 20\nfloat horizontalAperture = 40\nfloat verticalAperture = 20"
        settings = prim(
            "RenderSettings",
            "settings",
            "rel camera = </hero>\nuniform int2 resolution = (100, 100)\nuniform float4 dataWindowNDC = (0, 0.5, 0.25, 1)",
            "rel products = <product>",
            prim(
                "RenderProduct", "product", "uniform int2 resolution = (400, 400)\nrel orderedVars = </settings/Z>"
            ),
            prim("RenderVar", "Z", 'uniform string sourceName = "z"'),
        )
        hero = prim(
            "Camera", "hero", lens, at(1, 2, 9), "float fStop = 4\nfloat focusDistance = 9\nfloat exposure = 1"
        )
        stage = self.stage(*WALL, hero, settings)
        shot = self.shot(stage)
        self.assertEqual(
            (shot["resolution"], shot["crop"], shot["aovs"]), ([400, 400], [0, 0, 100, 200], ["depth"])
        )
        expected = {"position": [1, 2, 9], "fov": 90, "fov_axis": "horizontal", "lens_radius": 0.25, "exposure": 2}
        self.assertEqual({key: shot["camera"][key] for key in expected}, expected)
        self.assertEqual(self.shot(stage, "--camera", "/camera")["camera"]["orthographic_height"], 8)
        self.assert_fails(["shot", stage, "--camera", "/wall"], "/wall: there is no camera")

        self.ferry("render", stage, "--spp", 1, "-o", "plain.exr")
        self.ferry(
            "render", stage, "--spp", 1, "-o", "again.exr", "--shot", self.write("shot.json", json.dumps(shot))
        )
        self.ferry("diff", "plain.exr", "again.exr")

    def test_a_moving_camera_is_blurred_over_its_shutter(self):
        slide = "double3 xformOp:translate.timeSamples = {0: (0, 0, 9), 2: (4, 0, 9)}"
        shutter = 'double shutter:open = -0.25\ndouble shutter:close = 0.25\nuniform token[] xformOpOrder = ["xformOp:translate"]'
        camera = self.shot(self.layer("pan.usda", *WALL, prim("Camera", "c", slide, shutter)), "--time", 1)[
            "camera"
        ]
        self.assertEqual(camera["position"], [1.5, 0, 9])
        self.assertEqual((camera["motion"]["position"], camera["motion"]["look_at"]), ([1, 0, 0], [1, 0, 0]))

    def test_a_stage_with_no_camera_is_seen_upright(self):
        for axis, up in {"Y": [0, 1, 0], "Z": [0, 0, 1]}.items():
            camera = self.shot(self.layer("cube.usda", prim("Cube", "cube"), metadata=f'upAxis = "{axis}"'))[
                "camera"
            ]
            self.assertEqual(camera["up"], up)
            self.assertGreater(numpy.dot(camera["position"], up), 1)
