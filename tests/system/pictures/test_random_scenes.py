"""Random scenes and shots give the same bits however they are rendered.

FERRY_RANDOM_SEEDS=FIRST-END chooses other seeds than the usual ones. Every other seed also makes a wide scene, and
every third a USD stage. Every third case is rendered once more, with a light cache.
"""

import os

import numpy
from deep_images import assert_flattens_to_alpha
from farm import FarmTest
from harness import WHEELS, read_exr
from made_scenes import MadeSceneTest
from random_scenes import RandomScene
from random_stages import RandomStage

SEEDS = range(*map(int, os.environ.get("FERRY_RANDOM_SEEDS", "0-24").split("-")))
CASES = [(RandomScene, seed, False) for seed in SEEDS] + [(RandomScene, seed, True) for seed in SEEDS[::2]]
CASES += [(RandomStage, seed, seed % 12 == 0) for seed in SEEDS[::3]]
CASES = [(*case, "off") for case in CASES] + [(*case, ("on", "deep")[i % 2]) for i, case in enumerate(CASES[::3])]


def with_light_cache(shot, mode):
    if mode == "off":
        return shot
    aovs = [name for name in shot["aovs"] if not name.startswith("caustics")]
    return shot | {"light_cache": mode, "light_cache_paths": 1 << 14, "aovs": aovs}


class RandomSceneTest(FarmTest, MadeSceneTest):
    def for_each_scene(self, check):
        """`check` gets the shot's options. The scene is in `reference.exr`, and baked in small regions in `cut`."""
        for kind, seed, wide, cache in CASES:
            with self.subTest(kind.__name__, seed=seed, wide=wide, cache=cache):
                if kind is RandomStage:
                    self.wheel_python("usd")
                scene = kind(seed, self.folder, wide)
                scene.rig()
                shot = ("--shot", self.write_shot(**with_light_cache(scene.shot, cache)))
                self.ferry("render", scene.source, *shot, "--threads", 1, "--no-merged-tree", "-o", "reference.exr")
                self.ferry("bake", scene.source, "-o", "cut", "--region-size", f"{4 << seed % 3}KB", "--threads", 2)
                self.is_deep = "deep" in scene.shot["aovs"]
                if self.is_deep:
                    assert_flattens_to_alpha(self.folder / "reference.exr")
                check(scene, shot)

    def assert_same_bits(self, name, rows=slice(None), columns=slice(None)):
        image, reference = read_exr(self.folder / name), read_exr(self.folder / "reference.exr")
        self.assertEqual(image.channels.keys(), reference.channels.keys())
        for channel, values in image.channels.items():
            self.assertTrue(numpy.isfinite(values).all(), channel)
            numpy.testing.assert_array_equal(values.view("u4"), reference[channel][rows, columns].view("u4"), channel)
        self.assertGreaterEqual(image.rgb.min(), 0)
        if self.is_deep and image.window == reference.window:
            self.assert_same_image(name.replace(".exr", ".deep.exr"), "reference.deep.exr")


class OnOneMachine(RandomSceneTest):
    processors = 2

    def test_regions_threads_memory_and_crops_change_no_bit(self):
        def check(scene, shot):
            for options in (("--threads", 3), ("--threads", 2, "--memory", "1MB", "--no-merged-tree")):
                self.ferry("render", "cut", *shot, *options, "-o", "out.exr")
                self.assert_same_bits("out.exr")
            self.ferry("render", "cut", *shot, "--threads", 1, "--crop", "5,7,34,20", "-o", "out.exr")
            left, top = scene.shot.get("overscan", (0, 0))
            self.assert_same_bits("out.exr", slice(top + 7, top + 20), slice(left + 5, left + 34))

        self.for_each_scene(check)


class WithAnotherCompiler(RandomSceneTest):
    processors = 2

    def test_it_changes_no_bit(self):
        clang = {"program": self.clang_program(), "env": os.environ | {"FERRY_WHEELS": str(WHEELS)}}

        def check(scene, shot):
            self.ferry("render", scene.source, *shot, "--threads", 2, "-o", "out.exr", **clang)
            self.assert_same_bits("out.exr")

        self.for_each_scene(check)


class OnAFarm(RandomSceneTest):
    processors = 4

    def test_a_farm_without_replicas_changes_no_bit(self):
        def check(_, shot):
            self.ferry("submit", "cut", *shot, "-o", "out.exr")
            self.assert_same_bits("out.exr")

        self.start_farm(4, replicas="off")
        self.for_each_scene(check)

    def test_replicas_and_refinement_change_no_bit(self):
        def check(_, shot):
            job = self.detach("cut", *shot, "--spp", 1)
            self.await_status(job, lambda status: status["state"] == "done", "the draft")
            self.ferry("refine", job, "--spp", 4, "-o", "out.exr")
            self.assert_same_bits("out.exr")

        self.start_farm(3, replicas="on")
        self.for_each_scene(check)
