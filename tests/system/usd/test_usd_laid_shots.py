"""A shot is laid over a stage, and drops nothing of it that it does not name."""

import json
import sys

import numpy

from farm import FarmTest
from harness import FERRY, ROOT, read_exr
from live_session import LiveSession
from usd_front import SKY, FrontTest, around, card, placed
from usd_stages import bound, material, prim

sys.path.append(str(ROOT / "python"))
import ferry

UNSEEN = 'string primvars:karma:object:rendervisibility = "-primary"'
HOLD_BOX = [{"name": "/box", "holdout": True}]
FILM = {"resolution": [64, 64], "spp": 2}


def props(*names):
    """The box is at x = -1, the flag at 0 and the board at 1."""
    places = {"box": -1, "flag": 0, "board": 1}
    return [card(name, placed(translate=(places[name], 0, 0)), "" if name == "box" else UNSEEN) for name in names]


def seen(image):
    return [float(around(image["A"], x)) for x in (-1, 0, 1)]


class Lists(FrontTest):
    def render_text(self, stage, shot, *options):
        self.write("whole.json", json.dumps(shot))
        self.ferry("render", stage, "--shot", "whole.json", "--resolution", "64x64", "--spp", 1, *options, "-o", "out.exr")
        return read_exr(self.folder / "out.exr")

    def test_objects_add_to_the_stages_rules_and_can_undo_them(self):
        stage = self.front(SKY, *props("box", "flag", "board"))
        for shot, expected in (
            ({"objects": HOLD_BOX}, [0, 0, 0]),
            ({"objects": []}, [1, 0, 0]),
            ({"objects": [{"name": "*", "casts_shadows": False}]}, [1, 0, 0]),
            ({"objects": {"keys": {"1": HOLD_BOX, "5": []}}}, [0, 0, 0]),
            ({"objects": HOLD_BOX, "camera": {}, "lights": [], "groups": [], "materials": []}, [0, 0, 0]),
            ({"objects": [{"name": "/flag", "visible_to_camera": True}]}, [1, 1, 0]),
            ({"objects": HOLD_BOX, "replaces": ["objects"]}, [0, 1, 1]),
        ):
            with self.subTest(shot=shot):
                self.assertEqual(seen(self.picture(stage, spp=1, **shot)), expected)

    def test_a_print_keeps_its_deletions_and_takes_the_rules_that_the_stage_gains(self):
        printed = self.shot(self.front(SKY, *props("box", "flag")))
        stage = self.front(SKY, *props("box", "flag", "board"))
        self.assertEqual(seen(self.render_text(stage, printed)), [1, 0, 0])
        self.assertEqual(seen(self.render_text(stage, printed | {"objects": HOLD_BOX})), [0, 1, 0])
        printed.pop("printed")  # So it is as earlier releases printed it.
        self.assertEqual(seen(self.render_text(stage, printed)), [1, 0, 1])

    def test_materials_leave_tinted_glass_tinted(self):
        inputs = "float transmission = 1", "float transmission_depth = 1", "color3f transmission_color = (1, 0.2, 0.2)", "float specular_roughness = 0"
        glass = material("glass", "ND_standard_surface_surfaceshader", *inputs)
        stage = self.front(SKY, glass, prim("Cube", "block", bound("/glass"), metadata='prepend apiSchemas = ["MaterialBindingAPI"]'))

        def tint(**shot):
            red, green, _ = around(self.picture(stage, spp=4, **shot).rgb, half=0.5)
            return green / red

        self.assertLess(tint(materials=[{"name": "*", "ior": 1.2}]), 0.2)
        self.assertAlmostEqual(tint(materials=[{"name": "/glass", "transmission_color": 1}]), 1)
        self.assertAlmostEqual(tint(materials=[], replaces=["materials"]), 1)
        self.write("bad.json", '{"materials": [{"name": "*", "roughness": 2}]}')
        self.assert_fails(("render", stage, "--shot", "bad.json", "-o", "bad.exr"), "materials[0].roughness")

    def test_a_link_that_takes_objects_away_starts_from_the_stages(self):
        link = "bool collection:lightLink:includeRoot = 0\nrel collection:lightLink:includes = [</a>, </b>]"
        cards = (card(name, placed(translate=(x, 0, 0))) for x, name in enumerate("abc", -1))
        stage = self.front(prim("DistantLight", "sun", link), *cards)
        for names, lit in ((["!fog"], "ab"), (["!/a"], "b"), (["/c"], "c"), (["*", "!/a"], "bc")):
            with self.subTest(names=names):
                pixels = self.picture(stage, spp=1, lights={"/sun": {"illuminates": names}})["R"]
                self.assertEqual("".join(name for x, name in enumerate("abc", -1) if around(pixels, x) > 0), lit)

    def test_layers_add_to_the_stages_render_variables(self):
        variable = prim("RenderVar", "glow", 'string sourceName = "C.*O"\ntoken sourceType = "lpe"')
        product = prim("RenderProduct", "product", "rel orderedVars = </glow>")
        settings = prim("RenderSettings", "settings", "rel products = </product>")
        stage = self.front(SKY, *props("box"), variable, product, settings, metadata='renderSettingsPrimPath = "/settings"')

        def layers(*options, **shot):
            return {name.split(".")[0] for name in self.picture(stage, *options, spp=1, **shot).channels if "." in name}

        self.assertEqual(layers(aovs=["albedo"]), {"glow", "albedo"})
        self.assertEqual(layers(aovs=["glow=CL"]), {"glow"})
        self.assertEqual(layers(aovs=["albedo"], replaces=["aovs"]), {"albedo"})
        self.assertEqual(layers("--aovs", "albedo"), {"albedo"})


class EveryDoor(FarmTest, FrontTest):
    processors = 2

    def test_each_keeps_the_stages_rules_and_its_axis(self):
        stage = self.front(SKY, *props("box", "flag"), metadata='upAxis = "Z"')
        # It has all the lists, and was once taken to leave nothing to the scene.
        shot = FILM | {"camera": {}, "lights": [{"type": "distant", "irradiance": 3}], "groups": [], "materials": []}
        shot |= {"objects": [{"name": "fog", "holdout": True}], "fog": {"density": 0.01}}
        self.write("layer.json", json.dumps(shot, indent=2))
        image = read_exr(self.folder / self.reference(stage, "--shot", "layer.json"))
        self.assertEqual(seen(image), [1, 0, 0])
        self.assertGreater(around(image["R"], -1), 0.1)

        self.start_farm(2)
        self.ferry("push", stage, "--name", "set")
        self.assert_farm_renders(("set", "--shot", "layer.json"), "reference.exr")
        farm = ferry.Farm(self.farm.file, self.timeout, program=str(FERRY))
        farm.submit("set", None, shot).save(self.folder / "python.exr")
        self.assert_same_image("python.exr", "reference.exr")
        stored = json.loads(farm.scene("set")["shots"][0]["json"])
        whole = stored | shot | {"camera": stored["camera"], "objects": stored["objects"] + shot["objects"]}
        upright = whole | {"fog": {"density": 0.01, "up": [0, 0, 1]}, "lights": [{"type": "distant", "irradiance": 3, "direction": [0, 0, -1]}]}
        upright.pop("up_axis")
        for key, text in enumerate((shot, whole, upright)):
            order = {"request_key": str(key), "scene": "set", "shot": json.dumps(text, indent=2)}
            farm.call("POST", "/v1/jobs", order)
            self.ferry("wait", max(self.job_numbers()), "-o", "api.exr")
            self.assert_same_image("api.exr", "reference.exr")
        with LiveSession(FERRY, "set", "--shot", "layer.json", "--farm", self.farm.file, cwd=self.folder) as live:
            state = live.ask("final")
            self.assertEqual(state["shot"]["up_axis"], "z")
            self.ferry("wait", state["final"]["job"], "-o", "live.exr")
        numpy.testing.assert_array_equal(read_exr(self.folder / "live.exr").rgb, image.rgb)
