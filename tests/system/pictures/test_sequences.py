"""Frames of a shot with keys, and more samples on a finished frame."""

import json

from farm import FarmTest
from made_scenes import MadeSceneTest, camera
from test_layers import still_life


def shot_with(x, intensity, seed):
    return {
        "resolution": [40, 24],
        "spp": 2,
        "seed": seed,
        "camera": camera([0, 0, 0], [0, 1, 0]) | {"position": x},
        "lights": [{"type": "point", "position": [0, 3, 2], "intensity": intensity}],
    }


PAN = shot_with(
    {"keys": {"2": [-2, 1, 7], "10": [2, 1, 7]}},
    {"keys": {"1": 0, "5": 8, "9": 10}},
    {"keys": {"1": 1, "12": 12}},
)
STILLS = {
    1: shot_with([-2, 1, 7], 0, 1),
    4: shot_with([-1, 1, 7], 6, 4),
    7: shot_with([0.5, 1, 7], 9, 7),
    10: shot_with([2, 1, 7], 10, 10),
    11: shot_with([2, 1, 7], 10, 11),
}
FRAMES = ("--frames", "1-10x3,11")


class Sequences(FarmTest, MadeSceneTest):
    def setUp(self):
        super().setUp()
        self.ferry("bake", still_life().write(self.folder), "-o", "still")
        self.pan = ("still", "--shot", self.write("pan.json", json.dumps(PAN)))

    def assert_are_the_stills(self, pattern):
        for number, shot in STILLS.items():
            still = self.reference("still", "--shot", self.write_shot(**shot))
            self.assert_same_image(pattern.format(number), still)

    def test_a_shot_that_is_keyed_as_a_whole_is_refused(self):
        whole = self.write("whole.json", json.dumps({"keys": STILLS}))
        self.assert_fails(["render", "still", "--shot", whole, "-o", "a.exr"], "whole.json: keys", "whole shot")

    def test_on_one_machine(self):
        self.ferry("render", *self.pan, *FRAMES, "-o", "pan.####.exr")
        self.assert_are_the_stills("pan.{:04}.exr")
        self.assert_same_image(self.reference(*self.pan), "pan.0001.exr")

    def test_on_a_farm(self):
        self.start_farm(3)
        submit = ("submit", *self.pan, *FRAMES, "--request-key", "pan")
        self.ferry(*submit, "-o", "pan#.exr", "--stats", "pan#.json")
        self.assert_are_the_stills("pan{}.exr")
        jobs = [json.loads((self.folder / f"pan{n}.json").read_text())["job"] for n in STILLS]
        self.assertEqual(list(map(int, self.ferry(*submit, "--detach").stdout.split())), jobs)
        self.assertEqual(json.loads(self.ferry("shot", "still").stdout)["spp"], 64)

    def test_the_frames_before_a_slip_are_written(self):
        self.start_farm(2)
        slip = self.write("slip.json", json.dumps(PAN | {"spp": {"keys": {"4": 2, "5": 0}}}))
        refusal = self.ferry("submit", "still", "--shot", slip, "--frames", "4,5", "-o", "pan#.exr", expect=2)
        self.assertRegex(refusal.stderr, "(?m)^ferry: .*at frame 5")
        self.assertEqual([name for name in self.files() if ".exr" in name], ["pan4.exr"])
        self.assert_same_image("pan4.exr", self.reference("still", "--shot", self.write_shot(**STILLS[4])))

    def test_a_still_supersedes_no_frame_of_a_sequence(self):
        self.start_farm(2)
        endless = ("--resolution", "512x512", "--spp", 60000)
        frames = self.ferry("submit", *self.pan, *endless, "--frames", "1-2", "--detach").stdout.split()
        self.detach(*self.pan, "--supersede")
        self.assertNotIn("cancelled", [self.status(job)["state"] for job in frames])

    def test_slips_are_explained(self):
        render = ("render", *self.pan, "-o")
        self.assert_fails([*render, "one.exr", *FRAMES], "####")
        self.assert_fails([*render, "pan.####.exr"], "without --frames")
        zoom = self.write_shot(camera={"fov": {"keys": {"1": 20, "3": 400}}})
        self.assert_fails(["render", "still", "--shot", zoom, "--frames", 2, "-o", "#.exr"], "at frame 2: camera.fov")
        for frames in ("", "5-2", "1-", "1-9x0", "a", "0-9999999"):
            self.assert_fails([*render, "#.exr", "--frames", frames], "--frames")
        for keys, mention in (({}, "some frames"), ({"x": 1}, '"x"'), ({"1": 1, "9": [1]}, "kind")):
            shot = self.write_shot(camera={"fov": {"keys": keys}})
            self.assert_fails(["render", "still", "--shot", shot, "--frames", 5, "-o", "#.exr"], "camera.fov.keys", mention)


class MoreSamples(FarmTest):
    processors = 4
    FRAME = ("baked", "--shot", "waterfront", "--resolution", "160x90")

    def setUp(self):
        super().setUp()
        self.make_harbor()
        self.start_farm(4)
        first = (*self.FRAME, "--spp", 50)
        self.job = self.assert_farm_renders(first, self.reference(*first))["job"]

    def test_only_the_new_ones_are_traced(self):
        self.ferry("refine", self.job, "--spp", 60, "-o", "more.exr", "--stats", "more.json")
        self.ferry("render", *self.FRAME, "--spp", 60, "-o", "all.exr", "--stats", "all.json")
        self.assert_same_image("more.exr", "all.exr")
        more, whole = (json.loads((self.folder / f"{n}.json").read_text()) for n in ("more", "all"))
        self.assertEqual(more["paths"], 160 * 90 * 10)
        self.assertLess(more["rays"], whole["rays"] * 0.7)  # A sixth, and any speculation.

        self.ferry("refine", more["job"], "--spp", 70, "-o", "most.exr")
        self.assert_same_image("most.exr", self.reference(*self.FRAME, "--spp", 70))
        self.ferry("wait", self.job, "-o", "first.exr")
        self.assert_same_image("first.exr", self.reference(*self.FRAME, "--spp", 50))
        self.assert_fails(["refine", self.job, "--spp", 50], "has 50 samples")
        self.assert_fails(["refine", 99, "--spp", 99], "no job 99")
        unfinished = self.detach(*self.FRAME, "--spp", 60000)
        self.assert_fails(["refine", unfinished, "--spp", 65536], "not done")

    def test_a_worker_and_the_leader_die(self):
        self.farm.kill(self.farm.processes("worker")[1])
        job = int(self.ferry("refine", self.job, "--spp", 200, "--detach").stdout)
        self.farm.kill(self.farm.leader()[0])
        self.ferry("wait", job, "-o", "more.exr")
        self.assert_same_image("more.exr", self.reference(*self.FRAME, "--spp", 200))
