"""Solids of glass within one another, against closed forms, and against their interfaces modelled one by one."""

import itertools
import math

import numpy
from numpy.testing import assert_allclose

from farm import FarmTest
from made_scenes import Gltf, MadeSceneTest, ball, camera, cube, glass, lambert, rotate, scale, square, translate

SKY = [{"type": "environment"}]
SHARP = {"shape": "box", "radius": 0}
FROM_ABOVE = camera((0, 9, 0), (0, 0, 0), (0, 0, -1), orthographic_height=0.01)
TEA = {"transmission_color": [0.9, 0.5, 0.1], "transmission_depth": 1}
LEFT = numpy.array(TEA["transmission_color"])


def solid(name, roughness=0):
    return glass(roughness) | {"name": name}


def slab(bottom, top, half=9):
    return translate(0, (bottom + top) / 2, 0) @ scale(half, (top - bottom) / 2, half)


def level(height):
    return translate(0, height, 0) @ scale(9)


def looks(**by_name):
    """Each is an index, a priority, and perhaps other keys."""
    return [{"name": name, "ior": look[0], "glass_priority": look[1]} | dict(*look[2:]) for name, look in by_name.items()]


def fresnel(cosine, near, far):
    inner = math.sqrt(1 - (near / far) ** 2 * (1 - cosine**2))
    across = (near * cosine - far * inner) / (near * cosine + far * inner)
    along = (far * cosine - near * inner) / (far * cosine + near * inner)
    return (across**2 + along**2) / 2


def through_layers(*indices, sine=0):
    """The share of light that passes flat layers between air and air, with all its reflections."""
    indices = 1, *indices, 1
    faces = [fresnel(math.sqrt(1 - (sine / near) ** 2), near, far) for near, far in itertools.pairwise(indices)]
    return 1 / (1 + sum(face / (1 - face) for face in faces))


def glowing_floor():
    return Gltf().add(square(), lambert(0, emission=1), translate(0, -5, 0) @ scale(99))


class NestedTest(MadeSceneTest):
    def mean(self, scene, **shot):
        shot = {"camera": FROM_ABOVE, "filter": SHARP, "resolution": (2, 2), "bounces": 40, "spp": 8192} | shot
        return self.render(scene, **shot).rgb.mean((0, 1))


class Ratios(NestedTest):
    def test_a_ball_of_the_same_index_vanishes(self):
        def block():
            scene = Gltf().add(cube(), solid("block"), slab(-1, 1))
            for bar in range(-4, 5):
                scene.add(square(), lambert(0, emission=1), translate(bar / 4, -3, 0) @ scale(1 / 16, 1, 9))
            return scene

        shot = {"camera": FROM_ABOVE | {"orthographic_height": 2}, "filter": SHARP, "resolution": (32, 2), "spp": 1024}
        shot["camera"] |= {"orthographic_height": 1 / 8}
        expected = self.render(block(), **shot).rgb
        self.assertGreater(expected.std(), 0.3)
        for roughness in 0, 0.5:
            scene = block().add(ball(), solid("ball", roughness), scale(0.9))
            assert_allclose(self.render(scene, **shot).rgb, expected, atol=0.05)
        self.assertGreater(abs(self.render(scene, nested_glass=False, **shot).rgb - expected).max(), 0.5)

    def test_each_face_reflects_by_the_ratio_on_the_way_in_and_out(self):
        for outer, inner in (1.33, 2.4), (2.4, 1), (2, 1.31):
            scene = glowing_floor().add(cube(), solid("a"), slab(-1, 1, 50)).add(cube(), solid("b"), slab(-0.5, 0.5, 49))
            for degrees in 0, 55:
                sine, cosine = math.sin(math.radians(degrees)), math.cos(math.radians(degrees))
                view = camera((9 * sine, 9 * cosine, 0), (0, 0, 0), (0, 0, -1), orthographic_height=0.01)
                found = self.mean(scene, camera=view, materials=looks(a=(outer, 0), b=(inner, 0)))
                assert_allclose(found, through_layers(outer, inner, outer, sine=sine), 0.012)

    def test_a_tilted_face_under_water_follows_snells_law(self):
        """A small glow lies where the law sends the ray, and it is dimmed by two faces and by the denser light within."""
        tilt = math.radians(40)
        for outer, inner in (1.33, 1.8), (1.33, 1):
            turn = tilt - math.asin(outer / inner * math.sin(tilt))
            scene = Gltf().add(square(), solid("a"), level(8)).add(square(), solid("b"), rotate(40, 0, 0, 1))
            scene.add(square(), lambert(0, emission=1), translate(5 * math.tan(turn), -5, 0) @ scale(0.03))
            expected = (1 - fresnel(1, 1, outer)) * (1 - fresnel(math.cos(tilt), outer, inner)) / inner**2
            assert_allclose(self.mean(scene, materials=looks(a=(outer, 0), b=(inner, 0))), expected, 0.01)

    def test_a_rough_face_scatters_as_one_that_states_the_ratio(self):
        scene = Gltf().add(square(), solid("a"), level(2)).add(square(), solid("b", 0.4), rotate(20, 0, 0, 1) @ scale(3))
        lamps = [{"type": "sphere", "center": (0.5, y, 0), "radius": 0.4, "radiance": color} for y, color in ((-2, (9, 0, 0)), (1.2, (0, 90, 0)))]
        found = self.mean(scene, lights=lamps, materials=looks(a=(1.25, 0), b=(2, 0)))
        self.assertGreater(found[:2].min(), 0.01)
        assert_allclose(found, self.mean(scene, lights=lamps, materials=looks(a=(1.25, 0), b=(1.6, 0)), nested_glass=False), 0.01)

    def test_a_furnace_of_overlapping_solids_loses_no_light(self):
        shot = {"camera": camera((0.5, 2, 4), (0, 0, 0), fov=30), "resolution": (8, 8), "spp": 256, "bounces": 200, "lights": SKY}
        for roughness, tolerance in (0, 0.01), (0.3, 0.03):
            scene = Gltf().add(ball(), solid("cup", roughness), translate(0.5, 0, 0) @ scale(0.6)).add(ball(), solid("drink", roughness))
            scene.add(ball(), solid("ice", roughness), translate(-0.2, 0.7, 0.3) @ scale(0.5)).add(ball(), solid("air"), scale(0.3))
            for cup, drink, ice, air in (3, 1, 2, 2), (0, 0, 0, 0), (-1, 4, 0, 9):
                materials = looks(cup=(1.5, cup), drink=(1.33, drink), ice=(1.31, ice), air=(1, air))
                assert_allclose(self.mean(scene, materials=materials, **shot), 1, tolerance)

    def test_a_pile_of_drops_is_one_body_of_water(self):
        scene = glowing_floor().add(cube(), solid("water"), *(slab(-2 + i / 100, 1 + i / 100) for i in range(40)))
        assert_allclose(self.mean(scene, bounces=250, materials=looks(water=(1.33, 0))), through_layers(1.33), 0.01)

    def test_a_camera_within_a_solid_sees_out_of_it(self):
        scene = glowing_floor().add(square(), solid("water"), rotate(180, 1, 0, 0) @ scale(9)).add(cube(), solid("window"), slab(-2, -1))
        expected = 1.33**2 / (1 / through_layers(1.5) + 0.02 / 0.98)
        assert_allclose(self.mean(scene, materials=looks(water=(1.33, 0))), expected, 0.01)

    def test_a_solid_whose_faces_differ_is_left_by_any_of_them(self):
        for top, bottom in ((1.5, 0), (1.6, 0)), ((1.5, 0, {"transmission_color": 0.9999}), (1.5, 0)):
            scene = glowing_floor().add(square(), solid("top"), level(1)).add(square(), solid("bottom"), rotate(180, 1, 0, 0) @ scale(9))
            materials = looks(top=top, bottom=bottom)
            once = self.mean(scene, materials=materials) / (bottom[0] / top[0]) ** 2
            twice = self.mean(scene.add(cube(), solid("window"), slab(-2, -1)), materials=materials) / (bottom[0] / top[0]) ** 2
            assert_allclose(1 / twice - 1 / once, 1 / through_layers(1.5) - 1, 0.15)

    def test_pbrt_states_ratios_unless_the_shot_says_otherwise(self):
        def slab_text(half, eta):
            shape = cube()
            points = " ".join(map(str, (shape.positions * (50, half, 50)).ravel()))
            return f'Material "dielectric" "float eta" {eta}\nShape "trianglemesh" "point3 P" [{points}] "integer indices" [{" ".join(map(str, shape.triangles.ravel()))}]\n'

        scene = self.write("scene.pbrt", "WorldBegin\n" + slab_text(1, 2) + slab_text(0.5, 2))
        floor = [{"type": "rectangle", "center": (0, -5, 0), "edge_u": (9, 0, 0), "edge_v": (0, 0, 9), "radiance": 1, "two_sided": True}]
        assert_allclose(self.mean(scene, lights=floor), through_layers(2, 4, 2), 0.015)
        assert_allclose(self.mean(scene, lights=floor, nested_glass=True), through_layers(2), 0.015)


class Priorities(NestedTest):
    def test_an_overlap_equals_its_interfaces_modelled_one_by_one(self):
        """The drink reaches into both walls of its cup, and absorbs only between them."""
        overlapping = glowing_floor().add(cube(), solid("cup"), slab(1, 2), slab(-2, -1)).add(cube(), solid("drink"), slab(-1.5, 1.5, 8))
        found = self.mean(overlapping, materials=looks(cup=(2.4, 2), drink=(1.33, 1, TEA)))
        modelled = glowing_floor().add(cube(), solid("cup"), slab(-2, 2)).add(cube(), solid("drink"), slab(-1, 1, 8))
        expected = self.mean(modelled, materials=looks(cup=(2.4, 0), drink=(1.33, 0, TEA)))
        assert_allclose(found, expected, rtol=0.015, atol=0.002)
        assert_allclose(found, through_layers(2.4, 1.33, 2.4) * LEFT**2, rtol=0.08, atol=0.002)
        for priorities, indices in ((2, 1), (2.4, 1.33, 2.4)), ((1, 2), (2.4, 1.33, 2.4)), ((0, 0), (2.4, 1.33, 2.4)):
            materials = looks(cup=(2.4, priorities[0]), drink=(1.33, priorities[1]))
            assert_allclose(self.mean(overlapping, materials=materials), through_layers(*indices), 0.012)

    def test_the_winner_absorbs(self):
        scene = glowing_floor().add(cube(), solid("cup"), slab(1, 2), slab(-2, -1)).add(cube(), solid("drink"), slab(-1.5, 1.5, 8))
        for priority, depth in (1, 2), (-1, 3), (0, 2.5):
            assert_allclose(self.mean(scene, materials=looks(cup=(1, priority), drink=(1, 0, TEA))), LEFT**depth, rtol=0.02, atol=0.001)

    def test_outranked_surfaces_use_no_bounce_and_are_no_event(self):
        scene = glowing_floor().add(cube(), solid("block"), slab(-2, 2))
        scene.add(ball(), solid("ghost", 0.3), *(scale(0.2 * size) for size in range(1, 9)))
        shot = {"camera": FROM_ABOVE, "resolution": (2, 2), "spp": 4096, "bounces": 2, "aovs": ["twice=CTT[LO]", "depth"]}
        for more in {}, {"regularize": True}, {"objects": [{"name": "ghost", "holdout": True}]}:
            image = self.render(scene, materials=looks(block=(1.5, 0), ghost=(2, -1, TEA | {"base_color": 0.1})), **shot | more)
            assert_allclose(image.rgb.mean(), 0.96**2, 0.01)
            assert_allclose(image["twice.G"], image["G"], 1e-3)
            assert_allclose(image["depth.Z"], 7, 1e-3)

    def test_lights_shine_through_outranked_glass_and_count_once(self):
        def pool(*ghosts):
            scene = Gltf().add(square(), lambert(0.8), scale(9)).add(square(), solid("water"), level(4))
            for place in ghosts:
                scene.add(cube(), solid("ghost"), place, name="ghost")
            return scene

        lamps = [
            {"type": "point", "position": (0.3, 3, 0), "intensity": 9},
            {"type": "rectangle", "center": (2.5, 3, 0), "edge_u": (4, 0, 0), "edge_v": (0, 0, 4), "radiance": 2, "two_sided": True},
        ]
        speck = translate(8, 1, 8) @ scale(0.01)
        for lamp in lamps:
            for more in {}, {"fog": {"density": 0.05}, "bounces": 60}, {"objects": [{"name": "ghost", "casts_shadows": False}]}:
                shot = {"lights": [lamp], "materials": looks(water=(1.33, 1), ghost=(1.5, 0)), "bounces": 2} | more
                expected = self.mean(pool(speck), **shot)
                self.assertGreater(expected.min(), 0.05)
                assert_allclose(self.mean(pool(slab(1, 2, 8)), **shot), expected, 0.025)

    def test_what_is_no_glass_is_never_outranked(self):
        scene = Gltf().add(cube(), solid("water"), slab(-2, 2)).add(ball(), lambert(0, emission=1) | {"name": "pea"})
        assert_allclose(self.mean(scene, materials=looks(water=(1.33, 5), pea=(1.5, -5))), 0.98 / 1.33**2, 0.01)


class OnAFarm(FarmTest, MadeSceneTest):
    def test_a_drink_has_the_same_bits_wherever_it_is_cut_and_under_new_lights(self):
        scene = Gltf().add(square(32), lambert(0.5), translate(0, -1.2, 0) @ scale(4)).add(ball(32), solid("drink", 0.1))
        scene.add(ball(24), solid("cup"), translate(0.6, 0, 0) @ scale(0.7)).add(ball(8), lambert(0.7), translate(-0.4, -0.4, 0) @ scale(0.3))
        scene.add(cube(6), solid("ice", 0.3), *(translate(0, 0.5, 0) @ scale(0.1 * size) for size in range(1, 7)))
        scene.add(ball(12), solid("ghost"), translate(-0.3, 0, 0.3) @ scale(0.4)).add(ball(12), solid("air"), translate(0.1, 0.3, 0.2) @ scale(0.2))
        shot = {"camera": camera((0, 1, 4), (0, 0, 0), fov=35), "resolution": (64, 48), "spp": 16, "bounces": 16}
        shot["materials"] = looks(cup=(1.5, 3), drink=(1.33, 1, TEA), ice=(1.31, 2), ghost=(2, 0), air=(1, 2))
        self.ferry("bake", scene.write(self.folder), "-o", "cut", "--region-size", "8KB")
        self.start_farm(3, replicas="off")
        for height in 0.2, -0.1:
            lights = [*SKY, {"type": "point", "position": (-0.2, height, 0.5), "intensity": 1}]
            self.ferry("render", self.folder / "scene.gltf", "--shot", self.write_shot(lights=lights, **shot), "-o", "whole.exr")
            stats = self.assert_farm_renders(("cut", "--shot", "shot.json"), "whole.exr")
            self.assertGreater(stats["hops"], stats["paths"] / 4)
        self.assertGreater(stats["reused_rays"], 0)
