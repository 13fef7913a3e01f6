"""Barn doors and blockers, against closed forms and against black cards that are really there."""

import numpy

from farm import SharedFarmTest
from made_scenes import Gltf, camera, lambert, metal, moved, rotate, scale, square, translate
from test_direct_light import LAMP, FloorTest, floor_points, from_point
from test_passes import pane

X, _, Z = numpy.moveaxis(floor_points(), -1, 0)
SPOT = {"type": "spot", "position": LAMP, "intensity": 7, "inner_angle": 80, "outer_angle": 80}
# BSDF rays find much of its light.
PANEL = {"type": "rectangle", "center": [0, 1, 0], "edge_u": [40, 0, 0], "edge_v": [0, 0, 40], "radiance": 1}
SKY = {"type": "environment"}
EVERY_TYPE = (
    SPOT,
    PANEL,
    SKY,
    {"type": "point", "position": LAMP, "intensity": 7},
    {"type": "sphere", "center": LAMP, "radius": 0.7, "radiance": 7, "motion": [{"position": [0.5, 0, 0]}]},
    {"type": "distant", "direction": [0.2, -1, 0], "irradiance": 7, "angle": 60},
)
LEVEL = {"center": [0.2, 0.7, 0], "size": [1, 0.6, 0], "rotation": [90, 0, 0]}


def soft(distance, width):
    share = numpy.clip(distance / width, 0, 1) if width else distance > 0
    return share * share * (3 - 2 * share)


def through_rectangle(x0, x1, z0, z1):
    """The irradiance from a rectangle of unit radiance, at a height of one."""

    def corner(a, b):
        return sum(p / numpy.hypot(1, p) * numpy.arctan(q / numpy.hypot(1, p)) for p, q in ((a, b), (b, a))) / 2

    return corner(x1, z1) - corner(x0, z1) - corner(x1, z0) + corner(x0, z0)


class BarnDoors(FloorTest):
    def test_each_door_of_a_spot_cuts_at_its_own_angle(self):
        across, above = (numpy.degrees(numpy.arctan2(offset, LAMP[1])) for offset in (X - LAMP[0], LAMP[2] - Z))
        opening = soft(31 + across, 0) * soft(-4 - across, 12) * soft(25 - above, 20) * soft(16 + above, 0)
        found = self.irradiance(self.floor(), SPOT | {"barn_doors": [31, -4, 25, 16], "barn_softness": [0, 12, 20, 0]})
        self.assert_exact(found, 7 * from_point(LAMP) * opening)

    def test_a_wide_panel_gives_the_light_of_the_directions_that_are_open(self):
        for doors in ([60, 20, 45, 70], [3, 1, 2, 2], [50, -30, 10, 10]):
            with self.subTest(doors):
                left, right, top, bottom = numpy.tan(numpy.radians(doors))
                found = self.irradiance(self.floor(), PANEL | {"barn_doors": doors}, spp=1024)
                self.assertAlmostEqual(found.mean() / through_rectangle(-left, right, -bottom, top), 1, delta=0.005)

    def test_doors_that_meet_let_nothing_out(self):
        for light in (SPOT, PANEL):
            self.assertEqual(self.irradiance(self.floor(), light | {"barn_doors": [0, 0, 0, 0]}, spp=4).max(), 0)


class Blockers(FloorTest):
    def test_a_card_dims_what_a_mirror_sees_through_a_window(self):
        scene = Gltf().add(square(), metal(0), scale(2)).add(square(), pane(), translate(0, 0.8, 0) @ scale(9))
        view = {"camera": camera((0, 0.5, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1), "resolution": (8, 8), "spp": 4}
        card = LEVEL | {"shape": "card", "size": [9, 9, 0], "tint": 0.25}
        for light in (SKY, PANEL):
            plain, dimmed = (self.render(scene, **view, lights=[light | {"blockers": cards}]).rgb.mean() for cards in ([], [card]))
            self.assertAlmostEqual(dimmed / plain, 0.25, places=5)

    def test_a_box_dims_what_is_in_it_whatever_the_light(self):
        box = {"center": [0.2, 0.1, 0], "size": [0.5, 1, 0.2], "radius": 0.1, "edge": 0.4, "rotation": [0, 30, 0]}
        box |= {"density": 0.8, "tint": [0, 0.25, 0]}
        local = moved(rotate(-30, 0, 1, 0), floor_points() - box["center"])
        outside = soft(numpy.linalg.norm(numpy.maximum(abs(local) - [0.25, 0.5, 0.1], 0), axis=-1) - 0.1, 0.4)
        for light in EVERY_TYPE:
            plain = self.irradiance(self.floor(), light, spp=8)
            for inverted, cover in ((False, 1 - outside), (True, outside)):
                with self.subTest(light["type"], inverted=inverted):
                    found = self.irradiance(self.floor(), light | {"blockers": [box | {"inverted": inverted}]}, spp=8)
                    self.assert_exact(found, plain * (1 - 0.6 * cover))

    def test_a_range_goes_by_the_distance_from_each_point_of_the_light(self):
        fade = {"shape": "range", "radius": 1.1, "edge": 0.6}
        distances = numpy.linalg.norm(floor_points() - LAMP, axis=-1)
        self.assert_exact(self.irradiance(self.floor(), SPOT | {"blockers": [fade]}), 7 * from_point(LAMP) * soft(distances - 1.1, 0.6), 1e-3)
        # The part of the panel that is within 2 units lies within 60 degrees of the zenith.
        found = self.irradiance(self.floor(), PANEL | {"blockers": [{"shape": "range", "radius": 2, "inverted": True}]}, spp=256)
        self.assertAlmostEqual(found.mean() / numpy.pi, 0.75, delta=0.005)

    def test_a_card_casts_the_shadow_of_a_real_one_in_fog_too(self):
        real = self.floor().add(square(), lambert(0), translate(*LEVEL["center"]) @ scale(0.5, 1, 0.3))
        shot = {"spp": 64, "fog": {"density": 0.5, "height": 0.6}}
        for light in EVERY_TYPE:
            with self.subTest(light["type"]):
                found = self.irradiance(self.floor(), light | {"blockers": [LEVEL | {"shape": "card"}]}, **shot)
                self.assert_converged(found, self.irradiance(real, light, **shot))

    def test_a_window_shows_its_share_of_the_sky_wherever_the_scene_is(self):
        expected = through_rectangle((-0.3 - X) / 0.7, (0.7 - X) / 0.7, (-0.3 - Z) / 0.7, (0.3 - Z) / 0.7)
        for where in (numpy.eye(4), translate(1e7, -3e6, 0)):
            window = LEVEL | {"shape": "window", "center": moved(where, LEVEL["center"])}
            floor = Gltf().add(square(), lambert(0.5), where @ scale(2))
            found = self.irradiance(floor, SKY | {"blockers": [window]}, spp=4096, where=where)
            self.assert_exact(found, expected, 0.08)
            self.assertAlmostEqual(found.mean() / expected.mean(), 1, delta=0.003)

    def test_a_card_counts_up_to_its_light_and_no_farther(self):
        lamp = PANEL | {"edge_u": [1, 0, 0], "edge_v": [0, 0, 1]}
        plain = self.irradiance(self.floor(), lamp, spp=16)
        for height, share in ((-0.1, 1), (1, 0), (1.1, 1)):
            card = LEVEL | {"shape": "card", "center": [0, height, 0], "size": [9, 9, 0]}
            numpy.testing.assert_array_equal(self.irradiance(self.floor(), lamp | {"blockers": [card]}, spp=16), share * plain)

    def test_a_mirror_obeys_them_and_the_camera_and_other_lights_do_not(self):
        image = self.render(
            Gltf().add(square(), metal(0), translate(1, 0, 0)),
            camera=camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1),
            filter={"shape": "box", "radius": 0},
            lights=[SKY | {"blockers": 2 * [{"center": [0, 0, 0], "radius": 9, "density": 0.5}]}, SKY],
            resolution=(2, 1),
        )
        self.assert_exact(image["G"], [[2, 1.25]], 1e-3)

    def test_slips_are_refused(self):
        for keys, complaint in (
            ({"barn_doors": [0, 0, 0, 91]}, "barn_doors[3]"),
            ({"blockers": [{}]}, 'needs "center"'),
            ({"blockers": [LEVEL | {"matrix": numpy.diag([1, 1, 0])}]}, "blockers[0].matrix"),
            ({"blockers": 65 * [LEVEL]}, "at most 64"),
        ):
            shot = self.write_shot(lights=[SPOT | keys])
            self.assert_fails(["render", self.floor().write(self.folder), "--shot", shot, "-o", "out.exr"], complaint)


class OnAFarm(SharedFarmTest, FloorTest):
    def test_an_edit_reuses_the_hits_and_has_the_same_bits(self):
        self.ferry("bake", self.floor().write(self.folder), "-o", "floor")
        view = {"camera": camera((0, 0.5, 2), (0, 0, 0)), "resolution": (32, 32), "spp": 4}
        edits = ({}, {"barn_doors": [60, 20, 45, 70], "blockers": [LEVEL | {"shape": "card", "edge": 0.2}]})
        edits += ({"blockers": [{"shape": "range", "radius": 1, "edge": 1}]},)
        self.assert_edits_reuse_hits("floor", [view | {"lights": [PANEL | keys, SPOT | keys]} for keys in edits])
