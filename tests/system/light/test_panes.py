"""Light through thin glass, against closed forms."""

import math

import numpy
from farm import SharedFarmTest
from made_scenes import Gltf, MadeSceneTest, ball, camera, lambert, rotate, scale, square, translate
from test_direct_light import ALBEDO, LAMP, PANEL, FloorTest, floor_points, from_panel, from_point, unit

SUN = {"type": "distant", "direction": -LAMP, "irradiance": 7}


def pane(color=1, ior=1.5, roughness=0, **more):
    color = [*numpy.broadcast_to(color, 3).tolist(), 1]
    return {
        "pbrMetallicRoughness": {"baseColorFactor": color, "metallicFactor": 0, "roughnessFactor": roughness} | more,
        "extensions": {
            "KHR_materials_transmission": {"transmissionFactor": 1},
            "KHR_materials_ior": {"ior": ior},
        },
    }


def through_sheet(cosine, ior=1.5):
    """By Fresnel's equations, with all the bounces between the sheet's two faces."""
    inside = numpy.sqrt(1 - (1 - cosine**2) / ior**2)
    s = (cosine - ior * inside) / (cosine + ior * inside)
    p = (ior * cosine - inside) / (ior * cosine + inside)
    face = (s**2 + p**2) / 2
    return (1 - face) / (1 + face)


class Panes(FloorTest):
    def glazed(self, *materials, cells=1):
        scene = self.floor()
        for i, material in enumerate(materials):
            scene.add(square(cells), material, translate(0, 0.6 + 0.1 * i, 0) @ scale(999))
        return scene

    def test_each_pane_tints_and_dims_the_sun_with_no_noise(self):
        cosine = unit(LAMP)[1]
        for count in (1, 3):
            found = self.irradiance(self.glazed(*count * [pane([1, 0.6, 0.1])]), SUN)
            self.assert_exact(found, 7 * cosine * (0.6 * through_sheet(cosine)) ** count, 1e-3)

    def test_only_the_panes_before_a_lamp_dim_it(self):
        scene = self.glazed(pane(0.6)).add(square(), pane(0.1), translate(0, 1.6, 0) @ scale(99))
        found = self.irradiance(scene, {"type": "point", "position": LAMP, "intensity": 7})
        cosines = unit(LAMP - floor_points())[..., 1]
        self.assert_exact(found, 7 * from_point(LAMP) * 0.6 * through_sheet(cosines), 1e-3)

    def test_what_is_not_a_pane_still_casts_a_shadow(self):
        for materials in ([pane(), lambert(0)], [lambert(0), pane()], [pane(roughness=0.3)]):
            self.assertEqual(self.irradiance(self.glazed(*materials), SUN).max(), 0)

    def test_stained_glass_throws_its_picture(self):
        scene = self.floor()
        picture = scene.texture([8 * [[255, 255, 255]] + 8 * [[0, 0, 0]]])
        scene.add(square(), pane(baseColorTexture=picture), translate(0, 0.6, 0))
        found = self.irradiance(scene, {"type": "distant", "irradiance": 7})
        self.assert_exact(found[:, :10], 7 * through_sheet(1), 1e-3)
        self.assertEqual(found[:, 14:].max(), 0)

    def test_light_that_paths_can_also_find_is_counted_once(self):
        """The panes' index is one, so that they reflect nothing back to the floor."""
        cover = (pane(0.8, ior=1), pane(0.5, ior=1))
        rectangle = {"type": "rectangle", "center": LAMP, "radiance": 7}
        rectangle |= {"edge_u": 2 * PANEL[:3, 2], "edge_v": 2 * PANEL[:3, 0]}
        from_rectangle = 7 * from_panel(PANEL, lambda u, v: 1)
        for name, scene, lights, expected in (
            ("sky", self.glazed(*cover), [{"type": "environment"}], math.pi),
            ("rectangle", self.glazed(*cover), [rectangle], from_rectangle),
            ("baked", self.glazed(*cover).add(square(), lambert(0, 7), PANEL), [], from_rectangle),
        ):
            for shot in ({}, {"bounces": 2}, {"bounces": 6, "regularize": True, "clamp": 0.01}):
                with self.subTest(name, **shot):
                    found = self.irradiance(scene, *lights, spp=512, **shot)
                    self.assertAlmostEqual(found.mean() / numpy.mean(0.4 * expected), 1, delta=0.004)

    def test_a_smudged_window_lets_in_each_ray_of_light_once(self):
        """Its index is one, so that it reflects nothing and all the sky's light gets through."""
        smudges = 153 * numpy.kron(numpy.random.default_rng(0).random((128, 128)) < 0.15, numpy.ones((4, 4)))
        scene = self.floor()
        roughness = scene.texture(numpy.stack([0 * smudges, smudges, 0 * smudges], -1))
        window = pane(ior=1, roughness=1, metallicRoughnessTexture=roughness)
        scene.add(square(), window, translate(0, 0.6, 0) @ scale(3))
        found = self.irradiance(scene, {"type": "environment"}, spp=256, bounces=2)
        self.assertAlmostEqual(found.mean() / math.pi, 1, delta=0.01)

    def test_any_number_of_panes_pass_the_sun(self):
        found = self.irradiance(self.glazed(*600 * [pane(ior=1)]), SUN)
        self.assert_exact(found, 7 * unit(LAMP)[1], 1e-3)

    def test_panes_use_no_bounces_and_are_not_clamped(self):
        """The camera looks through them at a floor that is lit directly."""
        lamp = {"type": "point", "position": [0, 0.25, 0], "intensity": 9}
        view = camera((0, 99, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1e-3)
        for count in (1, 2, 300):
            shot = {"camera": view, "lights": [lamp], "resolution": (2, 2), "spp": 1, "bounces": 1, "clamp": 1}
            found = self.render(self.glazed(*count * [pane(ior=1)]), **shot)["G"]
            self.assert_exact(found, ALBEDO / math.pi * 9 / 0.25**2, 1e-3)

    def test_a_deep_stack_of_panes_loses_nothing_in_a_furnace(self):
        """Light is mirrored in such a stack many times, and each time is a bounce. Going through is not."""
        scene = Gltf().add(square(), pane(), *(translate(0, 0.01 * i, 0) @ scale(999) for i in range(60)))
        view = camera((0, 9, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1)
        shot = {"camera": view, "lights": [{"type": "environment"}], "resolution": (16, 16), "spp": 64}
        self.assertAlmostEqual(self.render(scene, bounces=100, **shot)["G"].mean(), 1, delta=0.01)

    def test_a_glowing_pane_passes_the_light_beyond_it_at_the_last_bounce(self):
        glowing = pane(ior=1) | {"emissiveFactor": [0.5, 0.5, 0.5]}
        scene = self.floor().add(square().inside_out(), glowing, translate(0, 0.6, 0) @ scale(999))
        found = self.irradiance(scene, {"type": "environment"}, spp=512)
        self.assertAlmostEqual(found.mean() / math.pi, 1.5, delta=0.015)

    def test_a_deep_stack_of_glowing_panes_converges_at_the_last_bounce(self):
        """The bound is five standard errors."""
        glowing = pane(ior=1) | {"emissiveFactor": [0.5, 0.5, 0.5]}
        places = [translate(0, 1 + 0.01 * i, 0) @ scale(9) for i in range(40)]
        view = camera((0, 0, 0), (0, 1, 0), (0, 0, 1), orthographic_height=2)
        shot = {"camera": view, "lights": [{"type": "environment"}], "resolution": (32, 32), "spp": 512, "bounces": 0}
        found = self.render(Gltf().add(square().inside_out(), glowing, *places), **shot)["G"]
        self.assertAlmostEqual(found.mean() / (1 + 40 * 0.5), 1, delta=0.03)


class PanesOnAFarm(SharedFarmTest, MadeSceneTest):
    def test_the_bits_do_not_depend_on_regions_or_workers(self):
        scene = Gltf().add(square(24), lambert(ALBEDO), scale(4))
        picture = scene.texture(numpy.random.default_rng(1).integers(90, 255, (64, 64, 3)))
        # Two triangles that lie in many regions, a glowing sheet, and instances that overlap.
        scene.add(square(), pane(baseColorTexture=picture), translate(0, 2, 0) @ rotate(20, 1, 0, 1) @ scale(5))
        scene.add(square(8), pane() | {"emissiveFactor": [0.1, 0, 0]}, translate(2, 3, 0))
        places = [translate(x, 0.8, x * x / 4) for x in numpy.linspace(-3, 3, 7)]
        scene.add(ball(24), pane([0.9, 0.8, 0.5]), *places, instanced=True)
        scene.add(ball(12), lambert(0.7), translate(0, 3, 1) @ scale(0.5))
        lights = [
            SUN | {"angle": 2, "group": "sun"},
            {"type": "sphere", "center": [-2, 4, 0], "radiance": 5},
            {"type": "environment", "radiance": 0.3},
        ]
        shot = self.write_shot(lights=lights, camera=camera((0, 1.5, 6), (0, 0, 0)), aovs=["light_groups"], bounces=3)
        frame = ("--shot", shot, "--resolution", "96x64", "--spp", 16)
        source = scene.write(self.folder)
        reference = self.reference(source, *frame)
        self.ferry("bake", source, "-o", "cut", "--region-size", "8KB")
        self.reference("cut", *frame, name="cut.exr")
        self.assert_same_image("cut.exr", reference)
        self.use_farm("off")
        stats = self.assert_farm_renders(("cut", *frame), reference)
        self.assertGreater(stats["hops"], stats["paths"])
        self.use_farm("on")
        self.assert_farm_renders(("cut", *frame), reference)
