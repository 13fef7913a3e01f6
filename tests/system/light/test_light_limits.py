"""Lights that lie together, far away or at the end of their range, against closed forms."""

import itertools
import math
import re

import numpy
from farm import FarmTest
from harness import write_exr
from made_scenes import Gltf, MadeSceneTest, camera, cube, glass, lambert, moved, rotate, scale, square, translate, with_speck_opposite
from test_direct_light import LAMP, PANEL, FloorTest, from_panel

RECTANGLE = {"type": "rectangle", "center": LAMP, "edge_u": 2 * PANEL[:3, 2], "edge_v": 2 * PANEL[:3, 0], "radiance": 7}


class LightsInOnePlace(FloorTest):
    def assert_mean(self, found, expected):
        self.assertAlmostEqual(found.mean() / numpy.mean(expected), 1, delta=0.005)

    def test_twins_each_give_their_own_light(self):
        once = 7 * from_panel(PANEL, lambda u, v: 1)
        elsewhere = RECTANGLE | {"illuminates": []}
        turned = RECTANGLE | {"edge_u": RECTANGLE["edge_v"], "edge_v": -RECTANGLE["edge_u"]}
        for lights, times in (([elsewhere, RECTANGLE], 1), ([RECTANGLE, elsewhere], 1), ([RECTANGLE, turned, turned], 3)):
            self.assert_mean(self.irradiance(self.floor(), *lights, spp=256), times * once)

    def test_so_do_the_triangles_of_one_light_that_lie_in_one_another(self):
        where = translate(0, 1, 0) @ scale(2)

        def light(*shapes):
            firsts = numpy.cumsum([0, *(len(shape.positions) for shape in shapes)])
            triangles = numpy.concatenate([shape.triangles[:, ::-1] + first for shape, first in zip(shapes, firsts)])
            positions = moved(where, numpy.concatenate([shape.positions for shape in shapes]))
            return {"type": "mesh", "positions": positions, "triangles": triangles, "radiance": 1}

        once = self.irradiance(self.floor(), light(square()), spp=256)
        self.assert_mean(self.irradiance(self.floor(), light(square(), square(), square(3)), spp=256), 3 * once)

    def test_a_far_camera_sees_one_in_a_wall_but_not_one_a_millimetre_behind_it(self):
        turned = rotate(20, 1, 2, 3)
        light = {"type": "rectangle", "center": [0, 0, 0], "edge_u": 2 * turned[:3, 2], "edge_v": 2 * turned[:3, 0], "radiance": 1}
        view = camera((300, 1000, 0), (0, 0, 0), (0, 0, 1), turned, fov=0.04)
        for instanced in (False, True):
            for gap, seen in ((0, 1), (1e-3, 0)):
                wall = Gltf().add(square(3), lambert(0), turned @ translate(0, gap, 0) @ scale(9), instanced=instanced)
                found = self.render(wall, camera=view, lights=[light], resolution=(8, 8), spp=4)["G"]
                numpy.testing.assert_allclose(found, seen, atol=1e-4)

    def test_a_far_camera_sees_twins_but_not_one_a_millimetre_behind_another(self):
        turned = rotate(20, 1, 2, 3)
        up = turned[:3, 1]
        shapes = (
            lambda out: {"type": "rectangle", "center": out * up, "edge_u": 2 * turned[:3, 2], "edge_v": 2 * turned[:3, 0]},
            lambda out: {"type": "disk", "center": out * up, "normal": up, "radius": 1},
            lambda out: {"type": "sphere", "center": [0, 0, 0], "radius": 1 + out},
        )
        shot = {"camera": camera((300, 1000, 0), (0, 0, 0), (0, 0, 1), turned, fov=0.04), "resolution": (8, 8), "spp": 4}
        scene = Gltf().add(square(), lambert(0), translate(0, -3, 0))
        for shape, (gap, seen) in itertools.product(shapes, ((0, 3), (1e-3, 2))):
            lights = [shape(0) | {"radiance": 1}, shape(gap) | {"radiance": 2}]
            self.assert_exact(self.render(scene, lights=lights, **shot)["G"], seen)

    def test_twin_balls_and_disks_do_too(self):
        for kind in ("sphere", "disk"):
            light = {"type": kind, "center": LAMP, "radius": 0.8, "radiance": 1}
            once = self.irradiance(self.floor(), light, spp=256)
            self.assert_mean(self.irradiance(self.floor(), light, light, spp=256), 2 * once)

    def test_a_light_that_is_flush_with_a_ceiling_gives_all_its_light(self):
        """Rounding has put the ceiling just in front of it."""
        light = {"type": "rectangle", "center": [0, 1, 0], "edge_u": [4, 0, 0], "edge_v": [0, 0, 4], "radiance": 1}
        scene = self.floor().add(square(), lambert(0), translate(0, 1 - 5e-7, 0) @ scale(3))
        self.assert_mean(self.irradiance(scene, light, spp=256), self.irradiance(self.floor(), light, spp=256))

    def test_a_baked_emitter_gives_all_its_light_though_another_lies_in_it(self):
        where = translate(0, 1, 0) @ scale(2)
        one = self.floor().add(square().inside_out(), lambert(0, 1), where)
        once = self.irradiance(one, spp=256)
        twice = self.irradiance(one.add(square(2).inside_out(), lambert(0, 1), where), spp=256)
        self.assert_mean(twice, 2 * once)

    def test_the_camera_sees_one_light_once_along_the_edge_between_its_triangles(self):
        view = camera((0, 0, 0), (0, 1, 0), (0, 0, 1), orthographic_height=0.5)
        light = {"type": "rectangle", "center": [0, 1, 0], "radiance": 1}
        for count in (1, 2):
            shot = {"camera": view, "filter": {"shape": "box", "radius": 0}, "resolution": (8, 8), "spp": 1}
            scene = Gltf().add(square(), lambert(0), translate(0, -1, 0))
            self.assert_exact(self.render(scene, lights=count * [light], **shot)["G"], count)


class BakedEmittersInOnePlace(FloorTest):
    """The panel is large and near, so that bounced rays carry much of its light."""

    WHERE = translate(0.1, 1.2, 0) @ rotate(170, 1, 0, 0.3) @ scale(2, 1, 1.5)

    def assert_light(self, scene, radiance_at, *lights, **shot):
        found = self.irradiance(scene, *lights, spp=256, **shot)
        self.assertAlmostEqual(found.mean() / from_panel(self.WHERE, radiance_at).mean(), 1, delta=0.005)

    def panel(self, **how):
        return self.floor().add(square(3), lambert(0, 1), self.WHERE, **how)

    def test_instances(self):
        places = [self.WHERE @ rotate(degrees, 0, 1, 0) for degrees in (0, 90, 180)]
        self.assert_light(self.floor().add(square(3), lambert(0, 1), *places, instanced=True), lambda u, v: 3)
        modelled = translate(300, 9, 100) @ rotate(20, 1, 2, 3)
        shape = square()
        shape.positions = moved(modelled, shape.positions)
        just_behind = self.WHERE @ translate(0, -6e-5, 0)  # By less than its own coarse rounding.
        scene = self.panel().add(shape, lambert(0, 2), just_behind @ numpy.linalg.inv(modelled), instanced=True)
        self.assert_light(scene, lambda u, v: 3)

    def test_one_that_covers_half_of_another(self):
        scene = self.panel().add(square(), lambert(0, 4), self.WHERE @ translate(0.5, 0, 0) @ scale(0.5, 1, 1))
        self.assert_light(scene, lambda u, v: 1 + 4 * (u > 0.5))

    def test_one_with_a_texture(self):
        scene = self.panel()
        halves = scene.texture(numpy.broadcast_to(255 * (numpy.arange(64) >= 32)[:, None], (4, 64, 3)))
        scene.add(square(), lambert(0, 4) | {"emissiveTexture": halves}, self.WHERE)
        self.assert_light(scene, lambda u, v: 1 + 4 * (u > 0.5))

    def test_a_card_whose_two_faces_are_in_one_mesh(self):
        shape = square(2)
        shape.triangles = numpy.concatenate([shape.triangles[:, ::-1], shape.triangles])
        self.assert_light(self.floor().add(shape, lambert(0, 1), self.WHERE), lambda u, v: 1)

    def test_one_that_lies_in_a_plain_surface_or_a_pane(self):
        pane = glass()
        del pane["extensions"]["KHR_materials_volume"]
        for material in (lambert(0), pane):
            self.assert_light(self.panel().add(square(), material, self.WHERE @ scale(1.5)), lambda u, v: 1)

    def test_one_that_lies_a_rounding_behind_glass_counts_once(self):
        """Far from the centre a shadow ray stops short by 2e-4, and so never meets the glass."""
        far = translate(1000, 0, 0)
        where = far @ translate(0, 1, 0) @ scale(2)

        def light(*covers):
            scene = with_speck_opposite(Gltf(), far).add(square(), lambert(0.5), far @ scale(2))
            scene.add(square().inside_out(), lambert(0, 1), where)
            for cover in covers:
                scene.add(square().inside_out(), cover, translate(0, -5e-5, 0) @ where)
            return self.irradiance(scene, where=far, spp=256, bounces=2).mean()

        bare = light()
        for cover in (glass(), glass(0.3)):
            self.assertAlmostEqual(light(cover) / bare, 1, delta=0.01)

    def test_a_shots_light_that_lies_in_one(self):
        light = {"type": "rectangle", "center": self.WHERE[:3, 3], "radiance": 2}
        light |= {"edge_u": 2 * self.WHERE[:3, 2], "edge_v": 2 * self.WHERE[:3, 0]}
        self.assert_light(self.panel(), lambda u, v: 3, light)

    def test_one_that_is_not_sampled_gives_the_light_of_as_much_of_it_as_shows(self):
        """A cut-out that lies in a black card is before it in some triangles, and behind it in others."""
        where = translate(0, 1, 0) @ scale(2)
        scene = self.floor().add(square(4).inside_out(), lambert(0, 2, alpha=0.5), where)
        scene.add(square(3).inside_out(), lambert(0), where)
        view = camera((0, 0.5, 0), (0, 1, 0), (0, 0, 1), orthographic_height=4)
        seen = self.render(scene, camera=view, filter={"shape": "box", "radius": 0.5}, resolution=(128, 128), spp=16)["G"]
        self.assertTrue(0.1 < seen.mean() < 0.9)
        expected = from_panel(where, lambda u, v: seen[::-1].ravel())
        self.assertAlmostEqual(self.irradiance(scene, spp=1024).mean() / expected.mean(), 1, delta=0.02)

    def test_one_that_is_clearly_behind_another_stays_hidden(self):
        scene = self.panel().add(square(), lambert(0, 4), self.WHERE @ translate(0, -1e-4, 0))
        self.assert_light(scene, lambda u, v: 1)

    def test_a_far_camera_does_not_see_through_what_is_a_millimetre_before_one(self):
        view = camera((300, 1000, 0), (0, 0, 0), (0, 0, 1), fov=0.04)
        shot = {"camera": view, "resolution": (8, 8), "spp": 4}
        sign = Gltf().add(square(), lambert(0, 1)).add(square(), lambert(0), translate(0, 1e-3, 0))
        self.assertEqual(self.render(sign, **shot)["G"].max(), 0)
        slab = Gltf().add(cube(), lambert(0, 1) | {"doubleSided": True}, scale(1, 5e-4, 1))
        self.assert_exact(self.render(slab, **shot)["G"], 1)
        turned = rotate(20, 1, 2, 3)
        twins = Gltf().add(square(3), lambert(0, 1), turned).add(square(7), lambert(0, 2), turned)
        self.assert_exact(self.render(twins, **shot)["G"], 3)

    def test_the_camera_sees_each_once_along_the_edges_between_triangles(self):
        view = camera((0, 1, 0), (0, 0, 0), (0, 0, 1), orthographic_height=2)
        shot = {"camera": view, "filter": {"shape": "box", "radius": 0}, "resolution": (8, 8), "spp": 1}
        scene = Gltf().add(square(16), lambert(0, 1) | {"name": "one"})
        self.assert_exact(self.render(scene, **shot)["G"], 1)
        scene.add(square(), lambert(0, 2) | {"name": "two"}).add(square(8), lambert(0, 4), instanced=True)
        self.assert_exact(self.render(scene, **shot)["G"], 7)
        for setting in ("visible", "visible_to_camera"):
            self.assert_exact(self.render(scene, objects=[{"name": "two", setting: False}], **shot)["G"], 5)


class Extremes(FloorTest):
    def test_a_soft_cut_out_converges_though_every_sample_of_a_pixel_casts_the_same_rays(self):
        """The floor is seen through one veil, and lit through another and a pane. The bound is five standard errors."""
        pane = glass()
        pane["extensions"] = {"KHR_materials_transmission": {"transmissionFactor": 1}, "KHR_materials_ior": {"ior": 1}}
        lamp = {"type": "point", "position": [0, 9, 0], "intensity": 81}
        scene = self.floor().add(square(), lambert(0, alpha=0.25), translate(2.1, 0.25, -2.3) @ scale(4))
        scene.add(square(), lambert(0, alpha=0.5), translate(2.1, 1, -2.3) @ scale(4), instanced=True)
        scene.add(square(), pane, translate(0, 2, 0) @ scale(3))
        found = self.irradiance(scene, lamp, spp=1024) / self.irradiance(self.floor(), lamp)
        numpy.testing.assert_allclose(found, 0.75 * 0.75 * 0.5, atol=0.07)

    def test_a_soft_cut_out_is_no_denser_along_its_edges_and_at_its_corners(self):
        """Each pixel's ray runs through a corner, or through or just by an edge. The bound is five standard errors."""
        shot = {"filter": {"shape": "box", "radius": 0}, "resolution": (8, 8), "spp": 4096, "bounces": 0}
        for cells, where, instanced in itertools.product((8, 16), (translate(0, 0, 0), rotate(20, 1, 2, 3)), (False, True)):
            view = camera((0, 1, 0), (0, 0, 0), (0, 0, 1), where, orthographic_height=2)
            veil = Gltf().add(square(cells), lambert(0, alpha=0.5), where, instanced=instanced)
            numpy.testing.assert_allclose(self.render(veil, camera=view, **shot)["A"], 0.5, atol=0.04)

    def test_an_instanced_lamp_that_was_modelled_far_away_does_not_shade_itself(self):
        where = translate(*LAMP) @ rotate(160, 1, 0, 0.3) @ scale(0.05)
        for degrees in (20, 70, 130):
            modelled = translate(300, 9, 100) @ rotate(degrees, 1, 2, 3) @ scale(0.05)
            shape = square()
            shape.positions = moved(modelled, shape.positions)
            scene = self.floor().add(shape, lambert(0, 7), where @ numpy.linalg.inv(modelled), instanced=True)
            found = self.irradiance(scene, spp=16)
            self.assertAlmostEqual(found.mean() / (7 * from_panel(where, lambda u, v: 1)).mean(), 1, delta=0.01)

    def test_a_shade_close_to_a_distant_bulb_blocks_it(self):
        scene = self.floor().add(square(), lambert(0), translate(0, 999.98, 0))
        lamp = {"type": "point", "position": [0, 1000, 0], "intensity": 1e6}
        self.assertEqual(self.irradiance(scene, lamp).max(), 0)

    def test_a_lamp_may_lie_right_on_a_sloping_ceiling(self):
        lamp = {"type": "point", "position": LAMP, "intensity": 1}
        scene = self.floor().add(square(), lambert(0), PANEL)
        self.assert_exact(self.irradiance(scene, lamp), self.irradiance(self.floor(), lamp))

    def test_a_light_that_the_film_cannot_hold_is_refused(self):
        self.assert_exact(self.irradiance(self.floor(), {"type": "distant", "irradiance": 1e12}), 1e12)
        source = self.floor().write(self.folder)
        for shot in (
            {"lights": [{"type": "distant", "irradiance": 1e18}]},
            {"lights": [{"type": "environment", "radiance": 1e9}], "camera": {"exposure": 1e9}},
        ):
            done = self.ferry("render", source, "--shot", self.write_shot(**shot), "-o", "bright.exr", expect=2)
            self.assertRegex(done.stderr, r"lights\[0\]: is 1e\+18 after the camera's exposure")
        view = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), exposure=1e-18)
        sun = {"type": "distant", "irradiance": 2e18 * math.pi}
        self.assert_exact(self.render(source, camera=view, lights=[sun], resolution=(2, 2), spp=1)["G"], 1, 1e-3)


TOO_BRIGHT = "after the camera's exposure"
FROM_ABOVE = {"camera": camera((0, 1, 0), (0, 0, 0), (0, 0, -1)), "resolution": (4, 4), "spp": 4}


class LightThatNoShotStates(MadeSceneTest):
    def assert_refused_until_exposed(self, scene, *lights):
        """Returns the picture at an exposure of 1e-18."""
        source = scene.write(self.folder)
        shot = self.write_shot(lights=lights, **FROM_ABOVE)
        self.assert_fails(("render", source, "--shot", shot, "-o", "bright.exr"), TOO_BRIGHT)
        view = FROM_ABOVE["camera"] | {"exposure": 1e-18}
        return self.render(source, lights=lights, **FROM_ABOVE | {"camera": view})["G"]

    def test_a_baked_emitter_that_the_film_cannot_hold_is_refused(self):
        found = self.assert_refused_until_exposed(Gltf().add(square(), lambert(0, 1e18)))
        numpy.testing.assert_allclose(found, 1, 1e-4)

    def test_so_is_one_that_is_cut_out_or_out_of_view(self):
        self.assert_refused_until_exposed(Gltf().add(square(), lambert(0, 1e18, alpha=0.5)))
        speck = square().inside_out(), lambert(0, 1e24), translate(0, 2, 0) @ scale(1e-3)
        self.assert_refused_until_exposed(Gltf().add(square(), lambert(1)).add(*speck))

    def test_so_are_a_lamp_and_a_skys_texels(self):
        floor = Gltf().add(square(), lambert(1))
        self.assert_refused_until_exposed(floor, {"type": "point", "position": [0, 2, 0], "intensity": 1e18})
        write_exr(self.folder / "sky.exr", dict.fromkeys("RGB", numpy.full((4, 8), 1e18)))
        self.assert_refused_until_exposed(floor, {"type": "environment", "image": "sky.exr"})

    def test_so_is_a_dimmer_one_whose_light_is_gathered(self):
        """Radiance grows by the square of the index each time that the camera's ray leaves glass."""
        scene = Gltf().add(square(), lambert(0, 9e8), translate(0, -1, 0) @ scale(9))
        for level in range(7):
            scene.add(square().inside_out(), glass() | {"name": "dense"}, translate(0, -level / 10, 0))
        view = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=0.01)
        shot = self.write_shot(camera=view, materials=[{"name": "dense", "ior": 3}], resolution=(4, 4), spp=16)
        self.assert_fails(("render", scene.write(self.folder), "--shot", shot, "-o", "bright.exr"), TOO_BRIGHT)

    def test_light_that_does_not_arrive_is_not_refused(self):
        scene = Gltf().add(square(), lambert(1)).add(cube(), lambert(0), translate(0, 3, 0) @ scale(0.5))
        lamp = {"type": "point", "position": [0, 3, 0], "intensity": 1e18}
        self.assertEqual(self.render(scene, lights=[lamp], **FROM_ABOVE)["G"].max(), 0)

    def test_one_that_the_film_can_hold_is_right(self):
        numpy.testing.assert_allclose(self.render(Gltf().add(square(), lambert(0, 9e14)), **FROM_ABOVE)["G"], 9e14, 1e-4)


class TooMuchLightOnAFarm(FarmTest, MadeSceneTest):
    def test_the_job_fails_and_says_why(self):
        source = Gltf().add(square(), lambert(0, 1e18)).write(self.folder)
        self.start_farm(2)
        done = self.ferry("submit", source, "--shot", self.write_shot(**FROM_ABOVE), "-o", "bright.exr", expect=2)
        self.assertIn(TOO_BRIGHT, done.stderr)
        self.assertNotIn("bright.exr", self.files())
        self.farm.kill(self.farm.leader()[0])
        job = re.search(r"job (\d+) failed", done.stderr)[1]
        self.assertIn(TOO_BRIGHT, self.ferry("wait", job, expect=2).stderr)
