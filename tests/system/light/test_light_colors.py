"""A light's `look_at` and `temperature`, and a group's gain and tint, against closed forms."""

import json

import numpy
from made_scenes import Gltf, camera, lambert, square, translate
from test_direct_light import ALBEDO, LAMP, UP, FloorTest, floor_points, from_panel, from_point, unit

TARGET = numpy.array([-0.6, 0, 0.4])
TOWARD = unit(TARGET - LAMP)
XYZ_OF_RGB = numpy.array([[0.4124, 0.3576, 0.1805], [0.2126, 0.7152, 0.0722], [0.0193, 0.1192, 0.9505]])


class Aiming(FloorTest):
    def test_a_spot_lights_a_cone_around_the_point(self):
        spot = {"type": "spot", "position": LAMP, "look_at": TARGET, "intensity": 7}
        found = self.irradiance(self.floor(), spot | {"inner_angle": 20, "outer_angle": 20})
        inside = unit(floor_points() - LAMP) @ TOWARD > numpy.cos(numpy.radians(20))
        self.assert_exact(found, 7 * from_point(LAMP) * inside)

    def test_a_distant_light_shines_from_its_position(self):
        sun = {"type": "distant", "position": LAMP, "look_at": TARGET, "irradiance": 7}
        self.assert_exact(self.irradiance(self.floor(), sun), -7 * TOWARD[1])

    def test_a_small_disk_faces_the_point(self):
        disk = {"type": "disk", "center": LAMP, "look_at": TARGET, "radius": 0.01, "radiance": 1e4}
        expected = numpy.pi * from_point(LAMP) * (unit(floor_points() - LAMP) @ TOWARD)
        self.assert_converged(self.irradiance(self.floor(), disk, spp=16), expected)

    def test_a_rectangle_keeps_its_size_and_is_level(self):
        level = unit(numpy.cross(TOWARD, UP))
        where = translate(*LAMP)
        where[:3, 0], where[:3, 2] = level * 0.9, numpy.cross(level, TOWARD) * 0.1
        panel = {"type": "rectangle", "center": LAMP, "look_at": TARGET, "radiance": 7}
        panel |= {"edge_u": [1.8, 0, 0], "edge_v": [0, 0, 0.2]}
        found = self.irradiance(self.floor(), panel, spp=256)
        self.assert_converged(found, from_panel(where, lambda u, v: 7))


class Colors(FloorTest):
    def seen(self, scene, **shot):
        view = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1)
        return self.render(scene, camera=view, resolution=(4, 4), bounces=1, **shot)

    def test_a_temperature_is_on_the_planckian_locus_at_a_luminance_of_one(self):
        """The chromaticities are those of CIE 15; the first is illuminant A's."""
        aside = Gltf().add(square(), lambert(0), translate(9, 0, 0))
        for kelvin, xy in ((2856, (0.4476, 0.4074)), (6500, (0.3135, 0.3237)), (10000, (0.2807, 0.2884))):
            with self.subTest(kelvin):
                sky = {"type": "environment", "temperature": kelvin}
                xyz = XYZ_OF_RGB @ self.seen(aside, lights=[sky], spp=1).rgb[0, 0]
                self.assertAlmostEqual(xyz[1], 1, 3)
                numpy.testing.assert_allclose(xyz[:2] / xyz.sum(), xy, atol=0.002)

    def test_a_temperature_is_the_same_in_a_shot_whose_colours_are_acescg_already(self):
        """Illuminant A, adapted by Bradford's matrix from D65 to the white of ACES."""
        aside = Gltf().add(square(), lambert(0), translate(9, 0, 0))
        shot = {"lights": [{"type": "environment", "temperature": 2856}], "spp": 1, "color_space": "acescg"}
        for convert in (True, False):
            found = self.seen(aside, convert_colors=convert, **shot).rgb[0, 0]
            numpy.testing.assert_allclose(found, [1.423, 0.890, 0.331], atol=0.01)

    def test_a_groups_gain_and_tint_multiply_its_light_and_no_other(self):
        """The default group is a baked ceiling, which the floor sees all round."""
        scene = self.floor().add(square().inside_out(), lambert(0, emission=2), numpy.diag([999, 1, 999, 1]) @ translate(0, 2, 0))
        lights = [
            {"type": "distant", "group": name, "irradiance": numpy.pi, "casts_shadows": False}
            for name in ("key", "fill")
        ]
        groups = [{"name": "key", "gain": 3, "tint": [1, 0.5, 0]}, {"name": "default", "gain": 0.25}]
        image = self.seen(scene, lights=lights, groups=groups, aovs=["light_groups"], spp=4096)
        for layer, expected in (("key", [3, 1.5, 0]), ("fill", [1, 1, 1]), ("default", [0.5] * 3)):
            found = [image[f"light_{layer}.{channel}"].mean() / ALBEDO for channel in "RGB"]
            numpy.testing.assert_allclose(found, expected, 0.01, err_msg=layer)

    def test_one_line_puts_out_the_lamps_of_the_street(self):
        self.ferry("generate", "harbor", "--size", "10MB", "-o", "harbor")

        def arguments(**shot):
            self.write("dim.json", json.dumps({"base": "street"} | shot))
            small = ("--resolution", "32x18", "--spp", 4, "--aovs", "light_groups")
            return ("--shot", "dim.json", *small)

        self.assertGreater(self.render("harbor", *arguments())["light_lamps.R"].mean(), 0.01)
        dark = self.render("harbor", *arguments(groups=[{"name": "lamps", "gain": 0}]))
        self.assertEqual(dark["light_lamps.R"].max(), 0)
        self.assertGreater(dark["light_windows.R"].mean(), 0)
        for shot, said in (({"groups": [{"name": "lamp"}]}, "lamps, sky"), ({"base": "beach"}, "street")):
            self.assert_fails(["render", "harbor", *arguments(**shot), "-o", "no.exr"], said)
