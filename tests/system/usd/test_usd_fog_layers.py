"""The fog is an object, so render layers add up to the whole picture."""

import json

import numpy

from farm import SharedFarmTest
from usd_front import SKY, FrontTest, around, card, placed
from usd_stages import BINDS, bound, material, prim
from usd_volumes import box, smoke, volume

FOG = {"density": 0.03, "height": 30, "anisotropy": 0.4}
LAMP = {"type": "sphere", "center": [1.5, 1.5, 2], "radius": 0.3, "radiance": 30}
SHOT = {"fog": FOG, "transparent_sky": True, "lights": {"lamp": LAMP}, "resolution": [64, 64], "spp": 4}
OBJECTS = "/wall", "/block", "/cloud", "lights", "fog"


def only(name):
    return [{"name": "*", "holdout": True}, {"name": name, "holdout": False}]


class FogLayersTest(FrontTest):
    def baked(self):
        glass = material("glass", "ND_standard_surface_surfaceshader", "float transmission = 1")
        block = prim("Cube", "block", bound("/glass"), placed(translate=(-1, -1, 1), scale=(0.4, 0.4, 0.4)), metadata=BINDS)
        cloud = volume(self.folder, "cloud", [box((0.5, -1.5, 0.5), (1.5, -0.5, 1.5))], bound("/mist"))
        stage = self.front(SKY, card("wall", half=1), glass, block, smoke("mist", scattering=1), cloud)
        self.ferry("bake", stage, "-o", "baked", "--region-size", "8KB")
        return "baked"

    def write_shot(self, **shot):
        return self.write("shot.json", json.dumps(shot))


class FogLayers(FogLayersTest):
    def test_they_add_up_to_the_beauty_in_colour_and_in_alpha(self):
        scene = self.baked()
        for more in {}, {"clamp": 0.2, "bounces": 4, "aovs": ["emission", "diffuse"]}:
            beauty = self.picture(scene, **SHOT | more)
            layers = [self.picture(scene, **SHOT | more, objects=only(name)) for name in OBJECTS]
            for name, layer in zip(OBJECTS, layers, strict=True):
                self.assertGreater(layer.rgb.mean(), 1e-3, (name, more))
            for channel in beauty.channels.keys() - {"samples"}:
                numpy.testing.assert_allclose(sum(layer[channel] for layer in layers), beauty[channel], rtol=1e-5, atol=1e-6, err_msg=channel)
        wall, fog = layers[0], layers[-1]
        self.assertEqual(around(wall["R"], -1.5, 1.5), 0)
        self.assertGreater(around(fog["R"]), 0.01)
        self.assertEqual(fog["A"].max(), 0)

    def test_a_print_has_fog_in_front_of_a_holdout_unless_an_earlier_release_made_it(self):
        scene = self.baked()
        printed = self.shot(scene) | {"fog": FOG, "resolution": [64, 64], "objects": [{"name": "/wall", "holdout": True}]}
        whole = {key: value for key, value in printed.items() if key != "printed"}
        old = {key: value for key, value in whole.items() if key != "fog_is_an_object"}
        for shot, glows in (printed, True), (whole, True), (old, False), (old | {"objects": only("fog")}, True):
            self.assertEqual(around(self.picture(scene, **shot | {"spp": 4})["R"]) > 0, glows)

    def test_it_can_be_hidden_from_the_camera_or_from_all(self):
        scene = self.baked()
        clear = self.picture(scene, **SHOT | {"fog": {}, "objects": [{"name": "fog", "holdout": True}]}).rgb
        numpy.testing.assert_array_equal(self.picture(scene, **SHOT, objects=[{"name": "fog", "visible": False}]).rgb, clear)
        lit = SHOT | {"bounces": 1, "lights": [{"type": "distant", "direction": [0, -1, -1], "irradiance": 3}]}
        unseen, held = (self.picture(scene, **lit, objects=[{"name": "fog", key: value}])["R"] for key, value in (("visible_to_camera", False), ("holdout", True)))
        self.assertEqual(around(unseen, -1.5, 1.5), 0)
        near_clip = 1
        self.assertAlmostEqual(around(held) / around(unseen), numpy.exp(-FOG["density"] * (20 - near_clip)), delta=0.003)
        self.write_shot(objects=[{"name": "fog", "casts_shadows": False}])
        self.assert_fails(("render", scene, "--shot", "shot.json", "-o", "bad.exr"), "the fog takes only")


class FogLayersOnAFarm(SharedFarmTest, FogLayersTest):
    def test_they_are_exact_and_so_are_the_hits_that_are_kept_for_new_lights(self):
        scene = self.baked()
        unseen = [{"name": "fog", "visible_to_camera": False}]
        self.use_farm("off")
        for objects in (*map(only, ("fog", "/wall", "/cloud")), unseen):
            frame = scene, "--shot", self.write_shot(**SHOT, objects=objects)
            self.assert_farm_renders(frame, self.reference(*frame))
        for objects in only("fog"), only("/wall"), unseen:
            lamps = LAMP, LAMP | {"center": [-1, 1, 3]}, LAMP | {"exposure": 1}
            self.assert_edits_reuse_hits(scene, [SHOT | {"objects": objects, "lights": {"lamp": lamp}} for lamp in lamps])
