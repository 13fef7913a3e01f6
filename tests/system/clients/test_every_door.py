"""A shot means the same through every door, on random animated stages."""

import json
import random
import sys

from farm import FarmTest
from harness import FERRY, ROOT
from live_session import LiveSession, save_by_rename
from usd_stages import prim

sys.path.append(str(ROOT / "python"))
import ferry

FILM = {"resolution": [32, 24], "spp": 2}
PLACED = 'uniform token[] xformOpOrder = ["xformOp:translate"]'


def keys(first, last):
    return {"keys": {"1": first, "9": last}}


def random_stage(dice):
    """Lights, instanced lanterns and a shadow flag move, and some are there only before or after frame 4."""

    def acts(shown=None):
        first, last = (tuple(round(dice.uniform(low, 3), 2) for low in (-3, -3, 2)) for _ in range(2))
        shown = shown or dice.sample(("inherited", "invisible"), 2)
        return (
            f"double3 xformOp:translate.timeSamples = {{1: {first}, 9: {last}}}\n{PLACED}\n"
            f'token visibility.timeSamples = {{1: "{shown[0]}", 4: "{shown[1]}"}}'
        )

    always = ("inherited",) * 2
    bulb = prim("SphereLight", "bulb", "float inputs:intensity = 30")
    lantern = "inherits = </Lantern>\ninstanceable = true"
    gone = f"int64[] invisibleIds.timeSamples = {{1: [], 4: [{dice.choice((5, 6))}]}}"
    return "\n".join([
        "#usda 1.0\n(\nstartTimeCode = 1\nendTimeCode = 9\n)",
        f'class Xform "Lantern" {{\n{bulb}\n}}',
        prim("Camera", "camera", "double3 xformOp:translate = (0, 0, 20)\ndouble shutter:close = 0.25", PLACED),
        prim("Cube", "wall", "double size = 12\ndouble3 xformOp:translate = (0, 0, -6)", PLACED),
        prim("Cube", "box", acts(always)),
        prim("Cube", "flag", acts(), "bool primvars:arnold:visibility:camera = false"),
        prim("SphereLight", "flash", acts(), "float inputs:intensity = 30"),
        prim("SphereLight", "key", acts(always), "float inputs:intensity = 50"),
        *(prim("Xform", f"lantern{n}", acts(always if n else None), metadata=lantern) for n in range(3)),
        prim("PointInstancer", "street", "int[] protoIndices = [0, 0, 0]\nint64[] ids = [5, 6, 7]", gone,
             "point3f[] positions = [(-3, 3, 4), (0, 3, 4), (3, 3, 4)]\nrel prototypes = </street/bulb>", bulb),
    ])


def random_shot(dice):
    bounce = {"type": "point", "position": [dice.uniform(-2, 2), 0, 5], "intensity": keys(5, 20)}
    parts = {
        "camera": {"fov": keys(dice.uniform(20, 30), 35)},
        "shutter": dice.choice((0, 0.1, 0.25)),
        "fog": {"density": 0.01},
        "seed": keys(1, 9),
    }
    lights = {"/key": dice.choice((None, {"exposure": 1})), "bounce": bounce}
    return FILM | {"lights": lights} | dict(dice.sample(sorted(parts.items()), 3))


class Doors(FarmTest):
    processors = 2

    def setUp(self):
        super().setUp()
        self.wheel_python("usd")
        self.dice = random.Random(1)
        self.stage = self.write("set.usda", random_stage(self.dice))

    def live(self, *arguments):
        return LiveSession(FERRY, *arguments, "--farm", self.farm.file, cwd=self.folder)

    def assert_final(self, live, image):
        self.ferry("wait", live.ask("final")["final"]["job"], "-o", "final.exr")
        self.assert_same_image("final.exr", image)

    def test_each_gives_the_same_picture_and_refuses_the_same_shots(self):
        self.start_farm(2)
        farm = ferry.Farm(self.farm.file, self.timeout, program=str(FERRY))
        for _ in range(3):
            self.write("set.usda", random_stage(self.dice))
            self.write("shot.json", json.dumps(shot := random_shot(self.dice)))
            self.ferry("render", "set.usda", "--shot", "shot.json", "--frames", 6, "-o", "#.exr")
            self.ferry("render", "set.usda", "--shot", "shot.json", "-o", "still.exr")
            self.ferry("push", "set.usda")
            farm.submit("set", None, shot).save(self.folder / "python.exr")
            self.assert_same_image("python.exr", "still.exr")
            self.ferry("submit", "set", "--shot", "shot.json", "-o", "pushed.exr")
            self.assert_same_image("pushed.exr", "still.exr")
            self.ferry("submit", "set.usda", "--shot", "shot.json", "--time", 6, "-o", "held.exr")
            self.assert_same_image("held.exr", "6.exr")
            with self.live("set.usda", "--shot", "shot.json", "--time", 6) as live:
                self.assert_final(live, "6.exr")
        for slip, said in (({"shutter": 1}, "can only shorten"), ({"lights": {"/kye": None}}, "has no light")):
            self.assert_fails(["submit", "set", "--shot", self.write("slip.json", json.dumps(slip)), "--detach"], said)
            self.assertRaisesRegex(ferry.BadInput, said, farm.submit, "set", None, slip)
            for text in (slip, json.loads(farm.scene("set")["shots"][0]["json"]) | slip):
                order = {"request_key": "slip", "scene": "set", "shot": json.dumps(text)}
                self.assertRaisesRegex(ferry.BadInput, said, farm.call, "POST", "/v1/jobs", order)

    def test_a_print_changes_only_what_is_edited_at_every_frame(self):
        frames = ("render", "set.usda", "--resolution", "32x24", "--spp", 2, "--frames", "1,6")
        for time in (1, 6):
            self.write("set.usda", random_stage(self.dice))
            printed = json.loads(self.ferry("shot", "set.usda", "--time", time).stdout)
            for changes in ({}, {"/lantern1#/bulb": None, "/street#7": {"exposure": 2}}):
                edits = ((light, changes.get(light.get("id"), {})) for light in printed["lights"])
                lights = [light | edit for light, edit in edits if edit is not None]
                for name, shot in (("print", printed | {"lights": lights}), ("named", {"lights": changes})):
                    self.ferry(*frames, "--shot", self.write("shot.json", json.dumps(shot)), "-o", f"{name}.#.exr")
                for frame in (1, 6):
                    self.assert_same_image(f"print.{frame}.exr", f"named.{frame}.exr")

    def test_a_print_keeps_the_camera_that_it_was_made_with(self):
        closeup = prim("Camera", "closeup", "double3 xformOp:translate = (1, 0, 9)", PLACED)
        self.write("set.usda", f"{self.stage.read_text()}\n{closeup}")
        self.write("print.json", self.ferry("shot", "set.usda", "--camera", "/closeup").stdout)
        still = ("render", "set.usda", "--resolution", "32x24", "--spp", 2)
        self.ferry(*still, "--shot", "print.json", "-o", "print.exr")
        self.ferry(*still, "--camera", "/closeup", "-o", "right.exr")
        self.assert_same_image("print.exr", "right.exr")

    def test_a_baked_animation_has_no_sequence_unless_that_is_allowed(self):
        self.ferry("bake", "set.usda", "-o", "baked")
        frames = ("render", "baked", "--resolution", "8x8", "--frames", "1,5", "-o", "#.exr")
        self.assert_fails(frames, "baked at one frame")
        self.ferry(*frames, "--allow", "motion")
        self.assertIn(b"motion=1", (self.folder / "5.exr").read_bytes())

    def test_a_held_source_is_read_with_each_frames_shutter(self):
        self.write("shot.json", json.dumps(FILM | {"shutter": keys(0.3, 1)}))
        held = ("render", "set.usda", "--shot", "shot.json", "--time", 2)
        self.ferry(*held, "--frames", "1,9", "-o", "#.exr")
        self.ferry(*held, "--frames", 9, "-o", "alone.exr")
        self.assert_same_image("9.exr", "alone.exr")

    def test_live_follows_an_edited_shutter_and_a_saved_source(self):
        self.start_farm(2)
        shot = self.write("shot.json", json.dumps(FILM))
        with self.live("set.usda", "--shot", shot) as live:
            for file, text in ((shot, json.dumps(FILM | {"shutter": 1})), (self.stage, random_stage(self.dice))):
                edit = live.await_end(1)["edit"]
                save_by_rename(file, text)
                live.await_end(edit + 1)
                right = self.reference("set.usda", "--shot", shot)
                self.assert_same_image(self.write("live.exr", live.picture("exr")[1]), right)
                self.assert_final(live, right)
