"""A shot's `thin_walled` and `transmission_color`, against closed forms."""

import math

import numpy
from farm import SharedFarmTest
from made_scenes import Gltf, MadeSceneTest, ball, camera, cube, glass, lambert, scale, square, translate
from test_direct_light import LAMP, FloorTest, unit
from test_panes import SUN, pane, through_sheet

SKY = [{"type": "environment"}]
SHARP = {"shape": "box", "radius": 0}
TEA = {"name": "tea", "transmission_color": [0.9, 0.5, 0.1], "transmission_depth": 2}
LEFT = numpy.array(TEA["transmission_color"])


def named(name, material):
    return material | {"name": name}


class SolidOrThin(FloorTest):
    def test_glass_with_no_thickness_warns_and_a_shot_makes_it_solid(self):
        shot = {"camera": camera((0, 1, 4), (0, 0, 0)), "resolution": (16, 16), "spp": 4, "lights": SKY}
        solid = self.render(self.floor().add(ball(), named("a", glass()), translate(0, 1, 0)), **shot).rgb
        exported = self.floor().add(ball(), named("a", pane()), translate(0, 1, 0))
        said = self.ferry("bake", exported.write(self.folder), "-o", "baked").stderr
        self.assertRegex(said, 'Blender.*bubble.*"thin_walled": false')
        self.assertFalse(numpy.array_equal(self.render("baked", **shot).rgb, solid))
        mended = self.render("baked", materials=[{"name": "a", "thin_walled": False}], **shot)
        numpy.testing.assert_array_equal(mended.rgb, solid)

    def test_a_solid_window_that_is_made_thin_lets_the_sun_in(self):
        scene = self.floor().add(cube(), named("a", glass()), translate(0, 0.8, 0) @ scale(99, 0.1, 99))
        self.assertEqual(self.irradiance(scene, SUN).max(), 0)
        found = self.irradiance(scene, SUN, spp=64, materials=[{"name": "a", "thin_walled": True}])
        self.assert_exact(found, 7 * unit(LAMP)[1] * through_sheet(unit(LAMP)[1]) ** 2, 1e-3)


class Absorption(MadeSceneTest):
    def from_above(self, scene, *materials, lights=SKY, **shot):
        view = camera((0, 9, 0), (0, 0, 0), (0, 0, -1), orthographic_height=0.01)
        shot = {"camera": view, "filter": SHARP, "resolution": (2, 2), "bounces": 32, "spp": 4096} | shot
        return self.render(scene, materials=materials, lights=lights, **shot).rgb.mean((0, 1))

    def test_a_slab_follows_beers_law_through_all_its_inner_reflections(self):
        for thickness in (0.5, 3):
            slab = Gltf().add(cube(), named("tea", glass()), scale(1, thickness / 2, 1))
            once, mirrored = LEFT ** (thickness / 2), 0.04
            expected = mirrored + (1 - mirrored) ** 2 * once / (1 - mirrored * once)
            numpy.testing.assert_allclose(self.from_above(slab, TEA), expected, 0.01)

    def test_water_dims_the_bed_and_the_lamp_that_lights_it(self):
        """Its index is one, so that it neither bends nor reflects. The clear ice in it absorbs nothing."""
        scene = Gltf().add(square(), lambert(1), scale(9))
        scene.add(square(), named("tea", glass()), translate(0, 3, 0) @ scale(9))
        scene.add(cube(), named("ice", glass()), translate(0, 2, 0) @ scale(0.2))
        lamp = {"type": "point", "position": [0, 1, 0], "intensity": math.pi}
        found = self.from_above(scene, {"name": "*", "ior": 1}, TEA, lights=[lamp], spp=256)
        numpy.testing.assert_allclose(found, LEFT ** ((3 - 0.4 + 1) / 2), 0.02)

    def test_water_absorbs_again_beyond_the_solids_in_it(self):
        scene = Gltf().add(square(), lambert(0, emission=1), scale(9))
        scene.add(square(), named("tea", glass()), translate(0, 4, 0) @ scale(9))
        scene.add(cube(), named("ice", glass()), translate(0, 3, 0) @ scale(0.5))
        scene.add(cube(), named("pip", glass()), translate(0, 3, 0) @ scale(0.25))
        matched = {"name": "*", "ior": 1}
        found = self.from_above(scene, matched, TEA | {"name": "*"}, lights=[])
        numpy.testing.assert_allclose(found, LEFT ** (4 / 2), 0.02)
        inner = {"name": "ice", "transmission_color": 0.64}, {"name": "pip", "transmission_color": 0.25}
        found = self.from_above(scene, matched, TEA, *inner, lights=[])
        numpy.testing.assert_allclose(found, LEFT ** (3 / 2) * 0.8 * 0.5, 0.02)

    def nest(self, depth, kinds):
        """Cubes in one another over a glowing floor, each half a unit inside the last."""
        scene = Gltf().add(square(), lambert(0, emission=1), translate(0, -100, 0))
        for level in range(depth):
            half = (depth - level) / 2
            scene.add(cube(), named(f"m{level % kinds}", glass()), translate(0, -50, 0) @ scale(half))
        left = [0.95 - 0.05 * kind for kind in range(kinds)]
        materials = [{"name": f"m{kind}", "ior": 1, "transmission_color": left[kind]} for kind in range(kinds)]
        return scene, materials, math.prod(left[level % kinds] for level in range(depth))

    def test_each_of_many_solids_in_one_another_absorbs_on_the_way_out_too(self):
        for depth, kinds in ((5, 5), (8, 8), (12, 3), (15, 1)):
            scene, materials, expected = self.nest(depth, kinds)
            found = self.from_above(scene, *materials, lights=[], spp=16384)
            numpy.testing.assert_allclose(found, expected, 0.03)

    def test_more_solids_than_a_ray_can_remember_are_refused(self):
        scene, materials, _ = self.nest(41, 2)
        view = camera((0, 9, 0), (0, 0, 0), (0, 0, -1), orthographic_height=0.01)
        shot = self.write_shot(camera=view, materials=[one | {"transmission_color": 0.9999} for one in materials], bounces=99)
        command = ("render", scene.write(self.folder), "--shot", shot, "--resolution", "2x2", "-o", "deep.exr")
        self.assert_fails(command, "than a ray can remember")

    def test_glass_that_is_not_closed_may_be_entered_any_number_of_times(self):
        scene = Gltf().add(square(), lambert(0, emission=1), translate(0, -60, 0))
        for level in range(60):
            scene.add(square(), named(f"m{level}", glass()), translate(0, -level, 0))
        left = [0.999 - 0.01 * (level % 3) for level in range(60)]
        materials = [{"name": f"m{level}", "ior": 1, "transmission_color": left[level]} for level in range(60)]
        found = self.from_above(scene, *materials, lights=[], bounces=64, spp=16384)
        numpy.testing.assert_allclose(found, math.prod(left), 0.03)

    def test_a_light_that_none_of_those_sheets_shades_need_not_know_them(self):
        scene = Gltf().add(square(), lambert(1), translate(0, -40, 0) @ scale(9))
        for level in range(40):
            scene.add(square(), named("tea", glass()), translate(0, -level, 0) @ scale(9))
        sun = {"type": "distant", "irradiance": math.pi, "shadowed_by": ["!tea"]}
        tea = {"name": "tea", "ior": 1, "transmission_color": 0.99}
        found = self.from_above(scene, tea, lights=[sun], bounces=41, spp=16384)
        numpy.testing.assert_allclose(found, 0.99**40, 0.03)

    def test_water_that_does_not_shade_a_light_takes_nothing_from_it(self):
        """The bed is still seen through two units of it. The lamp in the water is shaded by all."""
        scene = Gltf().add(square(), lambert(1), scale(9))
        scene.add(square(), named("tea", glass()), translate(0, 2, 0) @ scale(9))
        sun = {"type": "distant", "irradiance": math.pi, "shadowed_by": ["!tea"]}
        lamp = {"type": "point", "position": [0, 1, 0], "intensity": math.pi, "shadowed_by": ["!lights"]}
        for light, depth in ((sun, 2), (lamp, 3)):
            found = self.from_above(scene, TEA | {"ior": 1}, lights=[light], spp=16)
            numpy.testing.assert_allclose(found, LEFT ** (depth / 2), 0.02)

    def test_no_light_comes_from_the_end_of_water_that_has_no_bed(self):
        sea = Gltf().add(square(), named("tea", glass()))
        found = self.from_above(sea, TEA | {"transmission_color": [1, 0.5, 0], "ior": 1}, spp=1)
        numpy.testing.assert_allclose(found, [1, 0, 0], atol=1e-3)


class SolidGlassOnAFarm(SharedFarmTest, MadeSceneTest):
    def test_it_gives_the_same_bits_from_a_camera_that_moves(self):
        scene = Gltf().add(square(32), lambert(0.5), scale(4))
        scene.add(ball(32), named("tea", pane(roughness=0.2)), translate(0, 1, 0))
        scene.add(cube(8), named("window", glass()), translate(0, 3, 0) @ scale(3, 0.1, 3))
        self.ferry("bake", scene.write(self.folder), "-o", "cut", "--region-size", "8KB")
        shot = self.write_shot(
            camera=camera((0, 2, 5), (0, 1, 0), motion={"position": [0.3, 0, 0], "fov": 2}),
            lights=[SUN, *SKY, {"type": "point", "position": [0, 1, 0], "intensity": 2}],
            materials=[TEA | {"thin_walled": False}, {"name": "window", "thin_walled": True}],
        )
        frame = ("cut", "--shot", shot, "--resolution", "96x64", "--spp", 32)
        reference = self.reference(*frame)
        self.use_farm("off")
        stats = self.assert_farm_renders(frame, reference)
        self.assertGreater(stats["hops"], stats["paths"])
        self.use_farm("on")
        self.assert_farm_renders(frame, reference)
