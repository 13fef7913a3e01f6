"""Objects that cast no shadows, or that some rays do not see, against closed forms."""

import math

import numpy

from made_scenes import Gltf, MadeSceneTest, camera, cube, glass, lambert, metal, scale, square, translate
from test_direct_light import ALBEDO, FloorTest
from test_linking import FROM_ABOVE, LIGHTS, named
from test_panes import pane

RAYS = ("diffuse", "translucency", "reflections", "refractions", "media")
UNSEEN = {f"visible_in_{ray}": False for ray in RAYS}
SKY = {"type": "environment"}


def at_height(height):
    return translate(0, height, 0) @ scale(999)


class NoShadows(FloorTest):
    def roofed(self, material, shape=square):
        return named(self.floor().add(shape(), material, translate(0, 0.6, 0) @ scale(999, 0.02, 999)), "floor", "roof")

    def test_each_kind_of_light_shines_through(self):
        for light, expected in LIGHTS:
            for more in ({}, UNSEEN):
                with self.subTest(light["type"], unseen=bool(more)):
                    objects = [{"name": "roof", "casts_shadows": False} | more]
                    self.assert_converged(self.irradiance(self.roofed(lambert(0)), light, objects=objects, spp=256), expected)

    def test_so_does_a_surface_that_glows_and_through_another(self):
        scene = self.floor()
        for height, emission in ((2, 0), (3, 4), (4, 3), (5, 2)):
            scene.add(square().inside_out(), lambert(0, emission), at_height(height))
        objects = [{"name": name, "casts_shadows": False} for name in ("roof", "low", "middle")]
        found = self.irradiance(named(scene, "floor", "roof", "low", "middle", "high"), objects=objects, spp=4096)
        self.assertAlmostEqual(found.mean() / (9 * math.pi), 1, delta=0.03)

    def test_it_still_gives_its_bounce(self):
        """The sun lights the floor, and the floor and the roof then light each other."""
        sun = {"type": "distant", "irradiance": 1}
        objects = [{"name": "roof", "casts_shadows": False}]
        scene = named(Gltf().add(square(), lambert(ALBEDO), at_height(0)).add(square(), lambert(0.8), at_height(2)), "floor", "roof")
        found = self.irradiance(scene, sun, objects=objects, bounces=20, spp=256)
        self.assertAlmostEqual(found.mean() * (1 - 0.8 * ALBEDO), 1, delta=0.01)

    def test_a_glossy_floor_is_as_clean_as_with_no_roof(self):
        shot = {"camera": FROM_ABOVE, "lights": [SKY], "resolution": (8, 8), "spp": 16}
        scene = Gltf().add(square(), metal(0.1), at_height(0))
        bare = self.render(scene, **shot)["G"]
        named(scene.add(square(), lambert(0), at_height(2)), "floor", "roof")
        found = self.render(scene, objects=[{"name": "roof", "casts_shadows": False}], **shot)["G"]
        numpy.testing.assert_allclose(found, bare, 1e-4)

    def test_light_counts_once_beyond_glass_and_none_is_absorbed(self):
        tinted = {"materials": [{"name": "glass", "transmission_color": 0.1, "transmission_depth": 0.01}]}
        clear = {"name": "glass", "extensions": {"KHR_materials_ior": {"ior": 1.02}}}
        for name, material, shape, shot in (
            ("smooth", glass(0), cube, {}),
            ("rough", glass(0.3), cube, {}),
            ("absorbing", glass(0), cube, tinted),
            ("pane", pane(), square, {}),
            ("rough sheet", pane(roughness=0.3), square, {}),
        ):
            faint = material | clear | {"extensions": material["extensions"] | clear["extensions"]}
            for light, expected in LIGHTS[:3]:
                with self.subTest(name, light=light["type"]):
                    objects = [{"name": "roof", "casts_shadows": False}]
                    found = self.irradiance(self.roofed(faint, shape), light, objects=objects, bounces=5, spp=256, **shot)
                    self.assertAlmostEqual(found.mean() / numpy.mean(expected), 1, delta=0.025)

    def test_a_solid_absorbs_none_of_a_light_within_it(self):
        """The floor and the lamp are both in a tank, whose liquid halves the camera's view of the floor."""
        liquid = glass(0) | {"name": "liquid"}
        liquid["extensions"] = liquid["extensions"] | {"KHR_materials_ior": {"ior": 1}}
        scene = Gltf().add(square(), lambert(ALBEDO), scale(9)).add(cube(), liquid, scale(20, 4, 20))
        lamp = {"type": "sphere", "center": [0, 2, 0], "radius": 1.5, "radiance": 1}
        shot = {"camera": camera((1.6, 9, 0), (1.6, 0, 0), (0, 0, -1), orthographic_height=1e-3), "resolution": (8, 8)}
        shot |= {"materials": [{"name": "liquid", "transmission_color": 0.5, "transmission_depth": 4}], "bounces": 2}
        objects = [{"name": "tank", "casts_shadows": False}]
        found = self.render(named(scene, "floor", "tank"), lights=[lamp], objects=objects, spp=256, **shot)["G"].mean()
        self.assertAlmostEqual(found / (0.5 * ALBEDO * 1.5**2 * 2 / (4 + 1.6**2) ** 1.5), 1, delta=0.01)

    def test_an_object_that_no_bounce_sees_still_casts_its_whole_shadow(self):
        for light, expected in LIGHTS:
            with self.subTest(light["type"]):
                objects = [{"name": "roof"} | UNSEEN]
                self.assertLess(self.irradiance(self.roofed(lambert(1)), light, objects=objects, bounces=3).mean(), 0.01)
                tinted = pane() | {"pbrMetallicRoughness": {"baseColorFactor": [0.5, 0.5, 0.5, 1], "metallicFactor": 0, "roughnessFactor": 0}}
                tinted["extensions"] = tinted["extensions"] | {"KHR_materials_ior": {"ior": 1}}
                self.assert_converged(self.irradiance(self.roofed(tinted), light, objects=objects, spp=256), expected / 2)


class UnseenByLobes(MadeSceneTest):
    TRANSLUCENT = lambert(1) | {"extensions": lambert(1).get("extensions", {}) | {"KHR_materials_diffuse_transmission": {"diffuseTransmissionFactor": 1}}}

    def seen(self, material, hidden_from, **shot):
        """A surface between a ceiling and a ground that both glow with one."""
        scene = Gltf().add(square(), material, at_height(0))
        scene.add(square().inside_out(), lambert(0, 1), at_height(2)).add(square(), lambert(0, 1), at_height(-2))
        objects = [{"name": "glow *"} | {f"visible_in_{ray}": False for ray in hidden_from}]
        shot = {"camera": FROM_ABOVE, "resolution": (8, 8), "spp": 64, "bounces": 1} | shot
        return self.render(named(scene, "surface", "glow 1", "glow 2"), objects=objects, **shot)["G"].mean()

    def test_smooth_surfaces_do_not_show_what_is_hidden_from_them(self):
        for material, ray, whole in ((metal(0), "reflections", 1), (glass(0), "refractions", None), (pane(), "refractions", None)):
            with self.subTest(ray):
                others = [other for other in RAYS if other not in (ray, "reflections")]
                self.assertEqual(self.seen(material, {ray, "reflections"}), 0)
                self.assertEqual(self.seen(material, others), self.seen(material, []))
                self.assertGreater(self.seen(material, others), 0.99 * (whole or 0.4))

    def test_each_lobe_shows_a_lit_wall_unless_that_is_hidden_from_it(self):
        """The wall is lit by a sun of its own, so that only rays from the BSDF bring its light."""
        plastic = {"pbrMetallicRoughness": {"baseColorFactor": [0.1, 0.1, 0.1, 1], "metallicFactor": 0, "roughnessFactor": 0.4}}

        def seen(material, height, hidden_from):
            scene = Gltf().add(square(), material, at_height(0)).add(square(), lambert(1), at_height(height))
            sun = {"type": "distant", "direction": [0, height, 0], "irradiance": math.pi, "illuminates": ["wall"], "shadowed_by": []}
            objects = [{"name": "wall"} | {f"visible_in_{ray}": False for ray in hidden_from}]
            shot = {"camera": FROM_ABOVE, "resolution": (8, 8), "spp": 512, "bounces": 2, "aovs": ["diffuse", "specular"]}
            image = self.render(named(scene, "surface", "wall"), lights=[sun], objects=objects, **shot)
            return numpy.array([image[name].mean() for name in ("diffuse.G", "specular.G")])

        for material, height, lobes in (
            (lambert(0.5), 2, ("diffuse", "reflections")),
            (plastic, 2, ("diffuse", "reflections")),
            (self.TRANSLUCENT, -2, ("translucency", "refractions")),
            (pane(roughness=0.4), -2, ("translucency", "refractions")),
        ):
            whole = seen(material, height, [])
            self.assertGreater(whole.sum(), 0.1)
            for ray in RAYS:
                with self.subTest(lobes=lobes, hidden_from=ray):
                    numpy.testing.assert_allclose(seen(material, height, [ray]), whole * [ray != lobe for lobe in lobes], 0.03, 1e-4)
        numpy.testing.assert_allclose(seen(lambert(0.5), 2, ["reflections"]), [0.5, 0], 0.01, 1e-4)

    def test_a_glow_lights_only_the_lobes_that_see_it(self):
        self.assertEqual(self.seen(lambert(0.5), ["diffuse"]), 0)
        self.assertEqual(self.seen(metal(0.5), ["reflections"]), 0)
        self.assertEqual(self.seen(self.TRANSLUCENT, ["translucency"]), 0)
        self.assertAlmostEqual(self.seen(lambert(0.5), ["reflections"], spp=4096), 0.5, delta=0.02)

    def test_fog_is_lit_only_by_what_it_sees(self):
        shot = {"camera": camera((0, 1, 0), (9, 1, 0), orthographic_height=0.01), "fog": {"density": 1, "height": 1.5}, "bounces": 3}
        self.assertGreater(self.seen(lambert(0), [], **shot), 0.05)
        self.assertEqual(self.seen(lambert(0), ["media"], **shot), 0)
