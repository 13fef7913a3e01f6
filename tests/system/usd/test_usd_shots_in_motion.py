"""Where a shot file meets an animated stage."""

import json
import random

from farm import FarmTest
from harness import read_exr
from live_session import save_by_rename
from usd_front import SKY, FrontTest, around, card, placed, shutter_of, width_of
from usd_stages import colored, prim

LAMP = "float inputs:intensity = 50\nfloat inputs:radius = 0.1\nfloat primvars:arnold:camera = 1"
PAINT = (0.8, 0.1, 0.1)


def keys(by_frame):
    return {"keys": by_frame}


def truck(z, y=0):
    return {1: (0, y, z), 9: (16, y, z)}


class SetTest(FrontTest):
    def set_with(self, *prims, shutter=0.5, camera=(0, 0, 10)):
        """A box slides by one unit a frame before a wall."""
        return self.layer(
            "set.usda",
            prim("Camera", "camera", "float focalLength = 30", shutter_of(0, shutter), placed(translate=camera)),
            prim("SphereLight", "key", "float inputs:intensity = 150", placed(translate=(3, 3, 6))),
            prim("Cube", "box", "double size = 1", colored(PAINT), placed(translate={1: (-2, 0, 1), 9: (6, 0, 1)})),
            prim("Plane", "wall", "double width = 8\ndouble length = 6"),
            *prims,
            metadata="startTimeCode = 1\nendTimeCode = 9",
        )

    def frames(self, stage, numbers, **shot):
        self.write("shot.json", json.dumps({"resolution": [64, 48], "spp": 16} | shot))
        listed = ",".join(map(str, numbers))
        self.ferry("render", stage, "--shot", "shot.json", "--frames", listed, "--threads", 2, "-o", "#.exr")
        return [read_exr(self.folder / f"{number}.exr") for number in numbers]

    def third(self, stage, **shot):
        return self.frames(stage, [3], **shot)[0]


class WithinTheShutter(SetTest):
    def test_a_camera_that_a_shot_holds_has_no_blur(self):
        held = {"position": [0, 0, 14], "look_at": [0, 0.5, 0]}
        image = self.third(self.set_with(camera=truck(10)), camera=held, aovs=["motion"])
        self.assertEqual(image["A"][12, 32], 1)
        self.assertAlmostEqual(image["motion.X"][12, 32], 0, delta=0.1)

    def test_a_sharp_frames_vectors_have_the_move_of_a_keyed_camera(self):
        camera = {"position": keys({1: [-2, 0, 10], 9: [6, 0, 10]}), "look_at": keys({1: [-2, 0, 0], 9: [6, 0, 0]})}
        blurred, sharp = (self.third(self.set_with(), camera=camera, aovs=["motion"], shutter=s) for s in (0.5, 0))
        self.assertLess(blurred["motion.X"][8, 32], -3)
        self.assertAlmostEqual(sharp["motion.X"][8, 32], blurred["motion.X"][8, 32], delta=0.2)

    def test_a_sharp_frame_of_a_stage_with_no_shutter_has_vectors(self):
        image = self.third(self.set_with(shutter=0), aovs=["motion"], shutter=0)
        self.assertGreater(abs(image["motion.X"]).max(), 1)

    def test_a_sharp_bake_refuses_the_vectors_that_it_lacks(self):
        self.ferry("bake", self.set_with(shutter=0), "--time", 3, "-o", "sharp")
        self.write("vectors.json", json.dumps({"aovs": ["motion"]}))
        frame = "render", "sharp", "--resolution", "8x8", "--spp", 1, "-o", "out.exr"
        for asking in ("--aovs", "motion"), ("--aovs", "closest_motion"), ("--shot", "vectors.json"):
            with self.subTest(asking):
                self.assert_fails((*frame, *asking), "the layer `motion` would be empty", "--allow motion")
        self.ferry(*frame, "--aovs", "motion", "--allow", "motion")

    def test_a_light_that_a_shot_holds_has_no_streak(self):
        def width(place):
            stage = self.set_with(prim("SphereLight", "lamp", LAMP, placed(translate=place)))
            return width_of(self.third(stage, shutter=0.5, bounces=0, lights={"/lamp": {"center": [-0.5, 0, 6]}})["R"])

        still, held = width((0, 1, 6)), width(truck(6, y=1))
        self.assertIn(still, range(1, 10))
        self.assertAlmostEqual(held, still, delta=2)

    def test_a_light_with_the_cameras_keys_is_sharp(self):
        camera = {"position": keys(truck(10)), "look_at": keys(truck(0))}
        lamp = {"type": "sphere", "radius": 0.1, "radiance": 50, "center": keys(truck(6))}
        image = self.third(self.set_with(), shutter=0.5, bounces=0, camera=camera, lights=[lamp])
        self.assertIn(width_of(image["R"]), range(1, 10))

    def test_a_still_with_no_time_is_the_frame_of_its_first_keys(self):
        camera = {"position": keys(truck(10)), "look_at": keys(truck(0))}
        lamp = {"type": "sphere", "radius": 0.1, "radiance": 50, "center": keys(truck(6))}
        stage = self.set_with()
        for shot in {"camera": camera}, {"lights": [lamp]}, {"lights": {"lamp": lamp}}:
            first = self.frames(stage, [1], **shot)[0]
            self.ferry("render", stage, "--shot", "shot.json", "--threads", 2, "-o", "still.exr")
            self.assertTrue((read_exr(self.folder / "still.exr").rgb == first.rgb).all(), shot)

    def test_random_moves_give_the_same_picture_as_a_shots_keys_and_as_the_stages(self):
        dice = random.Random(1)

        def course(z):
            return {frame: (dice.uniform(-1, 1), dice.uniform(-0.3, 0.3), z) for frame in dice.choice(([3], [2, 4], [2, 3, 4]))}

        def stage(eye, bulb, span):
            lamp = prim("SphereLight", "lamp", LAMP, placed(translate=bulb))
            return self.layer("set.usda", prim("Camera", "camera", shutter_of(*span), placed(translate=eye)), lamp)

        for _ in range(4):
            eye, bulb, span = course(10), course(0), dice.choice(((0, 0.5), (-0.25, 0.25), (-0.75, 0), (0.25, 1)))
            shot = {"bounces": 0} | dice.choice(({}, {}, {"shutter": 0}, {"shutter": 0.25}, {"shutter": 1}))
            right = self.third(stage(eye, bulb, span), **shot)["R"]
            camera = {"position": keys(eye), "look_at": keys({frame: (x, y, 0) for frame, (x, y, _) in eye.items()})}
            found = self.third(stage(truck(10), truck(0), span), camera=camera, lights={"/lamp": {"center": keys(bulb)}}, **shot)
            self.assertLess(abs(found["R"] - right).sum(), 0.03 * right.sum())

    def test_a_sharp_frame_is_at_its_own_time_though_the_shutter_leaves_that_out(self):
        slider = card("card", placed(translate={0: (-4, 0, 0), 2: (4, 0, 0)}))
        for shutter in (0.25, 0.75), (-0.75, -0.25):
            image = self.picture(self.front(SKY, slider, shutter=shutter), shutter=0)
            self.assertEqual(around(image["A"]), 1)


class FromFrameToFrame(SetTest):
    def test_what_rises_out_of_view_does_not_change_the_fog(self):
        speck = prim("Sphere", "speck", "double radius = 0.01", placed(translate={2: (50, 0, 0), 3: (50, 30, 0)}))
        sun = {"type": "distant", "direction": [0, -1, -1], "irradiance": 3}
        before, after = self.frames(self.set_with(speck, shutter=0), [2, 3], fog={"density": 0.05}, lights=[sun])
        self.assertAlmostEqual(after["G"].mean() / before["G"].mean(), 1, delta=0.05)

    def test_a_hidden_lights_group_keeps_its_layer(self):
        blinks = 'token visibility.timeSamples = {4: "invisible", 5: "inherited"}'
        flash = prim("SphereLight", "flash", 'string primvars:arnold:aov = "flash"', blinks, placed(translate=(0, 2, 3)))
        hidden, shown = self.frames(self.set_with(flash, shutter=0), [4, 5], aovs=["light_groups"])
        self.assertIn("light_flash.R", shown.channels)
        self.assertEqual(set(hidden.channels), set(shown.channels))

    def test_a_shot_may_name_an_object_that_leaves(self):
        leaves = 'token visibility.timeSamples = {1: "inherited", 6: "invisible"}'
        stage = self.set_with(prim("Sphere", "extra", leaves), shutter=0)
        for shot in {"objects": [{"name": "/extra", "holdout": True}]}, {"lights": {"/key": {"illuminates": ["!/extra"]}}}:
            self.frames(stage, [5, 6], **shot)

    def test_frames_may_be_below_zero(self):
        sequence = ("--frames=-2-1", "--resolution", "8x8", "--spp", 1, "--threads", 1, "-o", "early.####.exr")
        self.ferry("render", self.set_with(), *sequence)
        self.assertEqual(len(list(self.folder.glob("early.*.exr"))), 4)


class SavedMeanwhile(SetTest, FarmTest):
    def test_a_sequence_is_of_one_version_of_its_stage_or_stops(self):
        stage, frame = self.set_with(shutter=0), ("--resolution", "32x24", "--spp", 1)
        reference = self.reference(stage, *frame, "--time", 5)
        self.start_farm(2)
        run = self.start("submit", stage, *frame, "--frames", "1-5", "-o", "#.exr")
        next(line for line in run.stderr if "frame 1" in line)
        save_by_rename(stage, stage.read_text().replace(str(PAINT), str(PAINT[::-1])))
        run.communicate()
        if run.returncode != 2:
            self.assert_same_image("5.exr", reference)
