"""USD's cameras, render settings and lights, which arrive as a shot."""

import json
import math

import numpy
from usd_stages import BLACK, BLUE, GREEN, RED, UsdTest, at, bound, cell, material, prim, square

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

    def test_links_beyond_what_a_shot_can_hold_are_warned_of(self):
        lamps = [prim("SphereLight", f"l{i}", f"rel collection:lightLink:excludes = </s{i}>") for i in range(17)]
        self.render(self.stage(*lamps, *(square(f"s{i}", i) for i in range(17))))
        self.assert_warned_once("/l16: ", "lightLink")

    def test_temperature_groups_and_old_names(self):
        body = 'float intensity = 7\nbool inputs:enableColorTemperature = 1\nstring inputs:lightGroup = "key"'
        [light] = self.shot(self.stage(*WALL, prim("DiskLight", "old", body, inputs(specular=0))))["lights"]
        self.assertEqual((light["radiance"], light["temperature"], light["group"]), ([7, 7, 7], 6500, "key"))
        self.assertFalse(light["visible_in_reflections"] or light["visible_to_camera"])


class Cameras(UsdTest):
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
