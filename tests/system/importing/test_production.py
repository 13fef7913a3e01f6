"""`ferry generate harbor --production`, and what its shots promise."""

import json

import numpy

from farm import ALL_AOVS, FarmTest
from harness import FerryTest, read_exr

SHOTS = ("regatta", "tavern", "fur", "cloud", "grove")
SMALLEST = ("harbor", "--size", "10MB", "--production")


class Shots(FerryTest):
    processors = 2

    def generate(self, *options):
        self.ferry("generate", "harbor", "--production", *options, "-o", "harbor", "--threads", 2)

    def render(self, shot, **changes):
        self.write("shot.json", json.dumps({"base": shot, "resolution": [64, 36], "spp": 8} | changes))
        self.ferry("render", "harbor", "--shot", "shot.json", "--threads", 2, "-o", "shot.exr")
        return read_exr(self.folder / "shot.exr")

    def matte(self, shot, *names, **changes):
        """How much of each pixel shows those objects."""
        objects = [{"name": "*", "holdout": True}, *({"name": name, "holdout": False} for name in names)]
        return self.render(shot, objects=objects, bounces=1, hair_bounces=1, volume_bounces=1, **changes)["A"]

    def check_shots(self):
        for shot, thing in ("fur", "fur of *"), ("cloud", "cloud"), ("grove", "leaves"):
            self.assertGreaterEqual(self.matte(shot, thing).mean(), 0.7, shot)
        for shot, the_set in ("regatta", ["plot *", "stands"]), ("tavern", ["tavern"]):
            for names, least in (
                (the_set, 0.1),
                (["leaves*"], 0.002),
                (["fur of *"], 0.02),
                (["mouse *"], 0.02),
                (["* smoke", "steam"], 0.02),
            ):
                self.assertGreaterEqual(self.matte(shot, *names).mean(), least, (shot, names))
        for shot in SHOTS:
            luminance = self.render(shot).luminance
            self.assertGreater(numpy.median(luminance), 0.02, f"{shot} is too dark")
            self.assertLess(numpy.median(luminance), 1, f"{shot} is burnt out")

    def test_the_smallest(self):
        self.generate("--size", "10MB")
        self.check_shots()

    def test_another_size_seed_and_frame(self):
        self.generate("--size", "60MB", "--seed", 5, "--time", 1017)
        self.check_shots()

    def test_the_fur_is_pale_and_moves(self):
        self.generate("--size", "10MB")
        is_fur = self.matte("fur", "fur of *") == 1
        image = self.render("fur", aovs=["albedo", "motion"])
        self.assertGreater(image["albedo.B"][is_fur].mean(), 0.6)
        self.assertGreater(numpy.median(numpy.hypot(image["motion.X"], image["motion.Y"])[is_fur]), 0.1)

    def test_the_cloud_is_white_and_has_an_optical_depth_of_30(self):
        self.generate("--size", "10MB")
        middle = {"crop": [24, 14, 40, 22], "spp": 64}
        thinned = self.matte("cloud", "cloud", materials=[{"name": "cloud", "volume_density": 1 / 30}], **middle)
        self.assertGreater(thinned.mean(), 1 - 1 / numpy.e)
        alone = [{"name": "*", "visible": False}, {"name": "cloud", "visible": True}]
        furnace = self.render("cloud", objects=alone, lights=[{"type": "environment"}], **middle)
        self.assertAlmostEqual(furnace.luminance.mean(), 1, delta=0.03)


class Usage(FerryTest):
    def test_a_frame_needs_the_production_and_has_a_range(self):
        self.assert_fails(["generate", "harbor", "--time", 3, "-o", "harbor"], "--production")
        self.assert_fails(["generate", *SMALLEST, "--time", 100_000, "-o", "harbor"], "99999")


class OnAFarm(FarmTest):
    processors = 4

    def test_workers_make_the_same_scene_and_the_same_images(self):
        recipe = (*SMALLEST, "--time", 7)
        self.ferry("generate", *recipe, "-o", "usual")
        self.ferry("generate", *recipe, "--region-size", "64KB", "-o", "fine")
        self.start_farm(4, memory="96MB")
        self.ferry("generate", *SMALLEST, "--region-size", "64KB", "--name", "earlier")
        self.ferry("generate", *recipe, "--region-size", "64KB", "--name", "regatta")
        ids = [json.loads(self.ferry("info", scene, "--json").stdout)["id"] for scene in ("fine", "regatta", "earlier")]
        self.assertEqual(ids[0], ids[1])
        self.assertNotEqual(ids[0], ids[2])
        for name in SHOTS:
            shot = ("--shot", name, "--resolution", "64x36", "--spp", 4, *ALL_AOVS)
            stats = self.assert_farm_renders(("regatta", *shot), self.reference("usual", *shot))
            self.assertGreater(stats["hops"], stats["paths"] / 2, name)
