"""A shot's clamp and regularization, and a light's exposure and visibility, against closed forms."""

import math

import numpy
from farm import SharedFarmTest
from made_scenes import Gltf, MadeSceneTest, camera, cube, lambert, metal, rotate, scale, square
from made_scenes import translate
from test_direct_light import ALBEDO, LAMP, FloorTest, from_point, unit
from test_panes import pane

BALL = {"type": "sphere", "center": LAMP, "radius": 0.6, "radiance": 7}
FROM_BALL = 7 * math.pi * 0.6**2 * from_point(LAMP)
SHARP = {"shape": "box", "radius": 0}


class LightControls(FloorTest):
    def test_each_stop_of_exposure_doubles_any_light(self):
        for light in (
            BALL,
            {"type": "point", "position": LAMP, "intensity": 7},
            {"type": "spot", "position": LAMP, "intensity": 7},
            {"type": "distant", "irradiance": 7},
            {"type": "environment"},
        ):
            with self.subTest(light["type"]):
                plain = self.irradiance(self.floor(), light, spp=4)
                found = self.irradiance(self.floor(), light | {"exposure": -1.5}, spp=4)
                self.assert_exact(found, plain * 2**-1.5)

    def test_a_light_with_no_shadows_shines_through_a_roof(self):
        roofed = self.floor().add(square(), lambert(0), translate(0, 0.7, 0) @ scale(99))
        for light, expected in (
            (BALL, FROM_BALL),
            ({"type": "point", "position": LAMP, "intensity": 7}, 7 * from_point(LAMP)),
            ({"type": "distant", "direction": -LAMP, "irradiance": 7, "angle": 9}, 7 * unit(LAMP)[1]),
            ({"type": "environment"}, math.pi),
        ):
            with self.subTest(light["type"]):
                self.assertLess(self.irradiance(roofed, light, spp=4).mean(), 0.01)
                for scene in (roofed, self.floor()):
                    found = self.irradiance(scene, light | {"casts_shadows": False}, spp=256)
                    self.assert_converged(found, expected)

    def test_the_shape_of_a_light_with_no_shadows_blocks_no_other_light(self):
        card = {"type": "disk", "center": [0, 0.7, 0], "radius": 9, "radiance": 0}
        self.assertEqual(self.irradiance(self.floor(), BALL, card, spp=4).max(), 0)
        found = self.irradiance(self.floor(), BALL, card | {"casts_shadows": False}, spp=256)
        self.assert_converged(found, FROM_BALL)

    def test_the_camera_looks_through_a_hidden_light_which_still_shines(self):
        key = {"type": "disk", "center": [0, 0.4, 0], "radius": 999, "radiance": 7}
        self.assertEqual(self.irradiance(self.floor(), key).max(), 0)
        found = self.irradiance(self.floor(), key | {"visible_to_camera": False}, spp=1024)
        self.assert_converged(found, 7 * math.pi)

    def test_a_hidden_sky_is_black_but_shows_in_a_mirror(self):
        image = self.render(
            Gltf().add(square(), metal(0), translate(1, 0, 0)),
            camera=camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1),
            filter=SHARP,
            lights=[{"type": "environment", "radiance": 3, "visible_to_camera": False}],
            resolution=(2, 1),
        )
        self.assert_exact(image["G"], [[0, 3]], 1e-3)


class Fireflies(MadeSceneTest):
    def test_a_clamp_limits_the_sum_of_a_samples_indirect_light_and_nothing_else(self):
        """In a box that emits 1 and reflects 0.8, a pixel has 1 + 0.8, and 2.36 of indirect light."""
        box = Gltf().add(cube().inside_out(), lambert(0.8, emission=1))
        shot = {"camera": camera((0, 0, 0), (0, 0, -1)), "resolution": (96, 96), "spp": 1}
        direct = self.render(box, bounces=1, **shot)["G"]
        unlimited = self.render(box, bounces=7, **shot)["G"] - direct
        self.assertAlmostEqual(unlimited.mean(), sum(0.8**n for n in range(2, 8)), delta=0.05)
        for limit in (0.1, 2, 1000):
            with self.subTest(limit):
                indirect = self.render(box, bounces=7, clamp=limit, **shot)["G"] - direct
                self.assertLessEqual(indirect.max(), limit + 1e-4)
                numpy.testing.assert_allclose(indirect, numpy.minimum(unlimited, limit), 0.04, 1e-4)
                under = unlimited < 0.999 * limit
                numpy.testing.assert_array_equal(indirect[under], unlimited[under])

    def test_a_sun_that_cannot_get_in_costs_a_clamped_room_no_light(self):
        room = Gltf().add(cube().inside_out(), lambert(0.8), scale(2))
        lamp = {"type": "point", "position": [0, 0, 0], "intensity": 2}
        sun = {"type": "distant", "direction": [1, -1, 0.5], "irradiance": 300}
        shot = {"camera": camera((0, -1, 0), (0, -2, 0), (0, 0, 1)), "resolution": (32, 32), "spp": 256}
        free = self.render(room, lights=[lamp], **shot)["G"].mean()
        self.assertAlmostEqual(self.render(room, lights=[lamp, sun], clamp=10, **shot)["G"].mean() / free, 1, delta=0.03)

    def test_a_clamp_judges_a_lamp_by_what_gets_through_a_dark_pane(self):
        room = Gltf().add(cube().inside_out(), lambert(0.5), scale(2))
        room.add(cube(), pane(1e-4, ior=1), scale(0.1))
        lamp = {"type": "point", "position": [0, 0, 0], "intensity": 1e4}
        shot = {"camera": camera((0, -1, 0), (0, -2, 0), (0, 0, 1)), "resolution": (16, 16), "spp": 4, "lights": [lamp]}
        free = self.render(room, **shot)["G"]
        self.assertGreater(free.min(), 0)
        numpy.testing.assert_array_equal(self.render(room, clamp=3, **shot)["G"], free)

    def test_a_clamp_bounds_the_sum_of_all_groups_and_passes_in_fog(self):
        room = Gltf().add(cube().inside_out(), lambert(0.8, emission=0.2), scale(2))
        room.add(cube(), pane(0.9), translate(0, 1, 0) @ scale(0.3))
        lamps = [
            {"type": "point", "position": [0, 1, 0], "intensity": [9, 5, 1]},
            {"type": "point", "position": [1, 0, 0], "intensity": [1, 2, 3], "casts_shadows": False},
        ]
        shot = {"camera": camera((0, -1, 0), (0, -2, 0), (0, 0, 1)), "resolution": (32, 32), "spp": 1}
        shot |= {"fog": {"density": 0.2}, "lights": lamps}
        direct = self.render(room, clamp=1e-9, **shot).rgb
        unlimited = (self.render(room, **shot).rgb - direct).max(-1)
        plain = self.render(room, clamp=1.5, **shot).rgb
        self.assertTrue(0.1 < (unlimited > 1.5).mean() < 0.9)
        self.assertLess((plain - direct).max(), 1.5 + 1e-4)
        self.assertGreater(((plain - direct).max(-1) - numpy.minimum(unlimited, 1.5)).min(), -1e-4)
        shot["lights"] = [lamp | {"group": name} for lamp, name in zip(lamps, "ab")]
        layers = ["light_groups", "diffuse", "specular", "emission", "depth"]
        image = self.render(room, clamp=1.5, aovs=layers, **shot)
        numpy.testing.assert_array_equal(image.rgb, plain)
        for parts in (("light_default", "light_a", "light_b"), ("diffuse", "specular", "emission")):
            numpy.testing.assert_allclose(sum(image[f"{part}.G"] for part in parts), image["G"], 1e-6)
            self.assertGreaterEqual(min(image[f"{part}.G"].min() for part in parts), 0)

    def beside_a_mirror(self, roughness, **shot):
        """The floor, which a lamp below its plane lights only by way of a mirror above it."""
        scene = Gltf().add(square(), lambert(ALBEDO))
        scene.add(square(), metal(roughness), translate(0, 2, 0) @ rotate(180, 1, 0, 0) @ scale(999))
        shot["camera"] = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1)
        lamp = {"type": "point", "position": [0, -1, 6], "intensity": 100}
        return self.render(scene, lights=[lamp], resolution=(8, 8), bounces=2, spp=4096, **shot)["G"]

    def test_after_a_diffuse_bounce_a_regularized_mirror_is_a_rough_one(self):
        self.assertEqual(self.beside_a_mirror(0).max(), 0)
        regularized = self.beside_a_mirror(0, regularize=True)
        numpy.testing.assert_allclose(regularized, self.beside_a_mirror(0.4), 0.01)
        # A sharp mirror would show the lamp at a height of 5, and a rough one gives about as much.
        by_its_image = ALBEDO / math.pi * 100 * 5 / math.hypot(5, 6) ** 3
        self.assertAlmostEqual(regularized.mean() / by_its_image, 1, delta=0.15)

    def test_regularization_leaves_what_mirrors_show_to_the_camera(self):
        scene = Gltf().add(square(), metal(0), scale(9))
        scene.add(square(), metal(0), translate(0, 0, -3) @ rotate(90, 1, 0, 0) @ scale(9))
        shot = {"camera": camera((0, 2, 0), (0, 0, -2), fov=90), "resolution": (8, 8), "spp": 8}
        shot["lights"] = [{"type": "sphere", "center": [0, 4, 3], "radiance": 5}]
        plain = self.render(scene, **shot).rgb
        self.assertGreater(plain.max(), 0)
        numpy.testing.assert_array_equal(self.render(scene, regularize=True, **shot).rgb, plain)


class DarkFrames(MadeSceneTest):
    def warning(self, **shot):
        scene = Gltf().add(square(), lambert(ALBEDO)).write(self.folder)
        shot = {"camera": camera((0, 2, 2), (0, 0, 0)), "resolution": (32, 32), "spp": 1} | shot
        said = self.ferry("render", scene, "--shot", self.write_shot(**shot), "-o", "out.exr").stderr
        return said.partition("almost all black: ")[2]

    def test_a_black_picture_says_why(self):
        sun = {"type": "distant", "irradiance": math.pi}
        self.assertEqual(self.warning(lights=[sun]), "")
        self.assertIn("no light reaches", self.warning(lights=[sun | {"direction": [0, 1, 0]}]))
        self.assertIn("`bounces`", self.warning(lights=[sun], bounces=0))
        self.assertIn("sees nothing", self.warning(lights=[sun], camera=camera((0, 2, 2), (0, 2, 9))))
        thick = {"density": 100, "height": 1, "color": 0}
        self.assertRegex(self.warning(lights=[sun], fog=thick), r"fog.* 0\.00693")
        # The floor has 0.5 / 256, which 92 times makes middle gray.
        self.assertRegex(self.warning(lights=[sun | {"exposure": -8}]), r"`exposure` of 92\.")


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def test_all_of_them_give_the_same_bits(self):
        key = {"type": "sphere", "center": [10, 12, 130], "radius": 4, "radiance": 9, "exposure": 2.5}
        lights = [
            key | {"visible_to_camera": False, "group": "key"},
            {"type": "distant", "direction": [-3, -1, -2], "irradiance": 9, "angle": 0.5},
            {"type": "environment", "radiance": 0.2, "casts_shadows": False, "group": "fill"},
        ]
        shot = self.write_shot(lights=lights, clamp=0.3, regularize=True, aovs=["light_groups"])
        frame = (self.make_harbor(), "--shot", shot, "--resolution", "128x72", "--spp", 16)
        self.use_farm("off")
        stats = self.assert_farm_renders(frame, self.reference(*frame))
        self.assertGreater(stats["hops"], stats["paths"])
        dark = self.ferry("submit", *frame[:2], self.write_shot(), *frame[3:], "-o", "dark.exr")
        self.assertIn("almost all black", dark.stderr)
