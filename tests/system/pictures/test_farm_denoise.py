"""--denoise by a farm's workers, in blocks, against one process that denoises the whole image."""

import json
import os
import pathlib
import signal

import numpy

from farm import FarmTest
from harness import read_exr
from local_farm import wait_until
from test_layers import layer

BLOCK = 224  # On a farm of few workers.


def shown(image):
    """The layer as a display has it, from 0 to 255."""
    light = layer(image, "denoised").astype(float)
    return 255 * (light / (1 + light)) ** (1 / 2.2)


def children_of(process):
    try:
        threads = pathlib.Path(f"/proc/{process['pid']}/task").glob("*/children")
        return [int(pid) for thread in threads for pid in thread.read_text().split()]
    except OSError:  # A thread has just ended.
        return []


class FarmDenoiseTest(FarmTest):
    processors = 2

    def setUp(self):
        super().setUp()
        self.wheel_python("denoiser")
        self.frame = (self.make_harbor(), "--resolution", "420x320", "--crop", "9,5,409,305", "--spp", 2, "--denoise")

    def without_the_library(self):
        return os.environ | {"FERRY_FARM": str(self.farm.file), "FERRY_WHEELS": str(self.folder / "nothing")}

    def blocks_by_workers(self):
        return json.loads((self.folder / "stats.json").read_text())["blocks_denoised_by_workers"]

    def assert_is_as_if_whole(self, name):
        self.ferry("diff", "--ignore", "denoised", name, self.reference(*self.frame))
        error = shown(read_exr(self.folder / name)) - shown(read_exr(self.folder / "reference.exr"))
        self.assertLess(abs(error).mean(), 0.5)
        for seam in (error[BLOCK] - error[BLOCK - 1], error[:, BLOCK] - error[:, BLOCK - 1]):
            self.assertLess(abs(seam).max(), 2)


class Blocks(FarmDenoiseTest):
    def test_they_have_no_seam_and_the_client_needs_no_library(self):
        self.start_farm(2, memory="512MB")
        self.ferry("submit", *self.frame, "-o", "farm.exr", "--stats", "stats.json", env=self.without_the_library())
        self.assertEqual(self.blocks_by_workers(), 4)
        self.assert_is_as_if_whole("farm.exr")

        for name, layers in (("small.png", "depth"), ("small.exr", "depth,cryptomatte")):
            self.write("halves.json", json.dumps({"base": "waterfront", "half_floats": True, "overscan": [3, 2]}))
            small = (self.frame[0], "--shot", "halves.json", "--resolution", "70x40", "--spp", 2, "--aovs", layers, "--denoise")
            self.ferry("submit", *small, "-o", name, env=self.without_the_library())
            whole = read_exr(self.folder / self.reference(*small, name=f"whole-{name}"))
            numpy.testing.assert_equal(read_exr(self.folder / name).channels, whole.channels)


class KeptResults(FarmDenoiseTest):
    def kept(self):
        return {path: path.stat().st_mtime_ns for path in self.farm.folder.glob("**/denoised/*")}

    def test_a_second_fetch_denoises_only_what_was_lost_or_is_asked_for_otherwise(self):
        self.start_farm(2, memory="512MB")
        job = self.detach(*self.frame)
        self.ferry("wait", job, "--denoise", "-o", "first.exr")
        wait_until(lambda: len(self.kept()) == 4, "the blocks to be kept")
        kept = self.kept()
        damaged, lost, *whole = kept
        damaged.write_bytes(damaged.read_bytes()[:-9] + bytes(9))
        lost.unlink()
        self.ferry("wait", job, "--denoise", "-o", "second.exr", env=self.without_the_library())
        self.assert_same_image("second.exr", "first.exr")
        wait_until(lambda: len(self.kept()) == 4, "the blocks to be kept again")
        self.assertEqual([path for path in kept if self.kept()[path] == kept[path]], whole)

        self.frame = (*self.frame, "--denoise-draft")
        self.ferry("wait", job, "--denoise-draft", "-o", "draft.exr", env=self.without_the_library())
        self.assertIn("--ignore denoised", self.ferry("diff", "draft.exr", "first.exr", expect=1).stdout)
        self.ferry("diff", "--ignore", "denoised", "draft.exr", self.reference(*self.frame))
        error = shown(read_exr(self.folder / "draft.exr")) - shown(read_exr(self.folder / "reference.exr"))
        self.assertLess(abs(error).mean(), 0.5)


class Faults(FarmDenoiseTest):
    def test_the_last_worker_takes_the_blocks_of_one_that_dies_one_that_freezes_and_one_whose_denoiser_dies(self):
        dying, freezing, failing, _ = self.start_farm(4, memory="512MB").processes("worker")
        job = self.detach(*self.frame)
        client = self.start("wait", job, "--denoise", "-o", "farm.exr", "--stats", "stats.json", env=self.without_the_library())
        os.kill(wait_until(lambda: children_of(failing), "a denoiser")[0], signal.SIGKILL)
        self.farm.kill(dying)
        self.farm.signal(freezing, signal.SIGSTOP)
        wait_until(lambda: sum(worker["up"] for worker in self.status()["workers"]) == 2, "two to be down")
        self.farm.signal(freezing, signal.SIGCONT)
        _, errors = client.communicate()
        self.assertEqual(client.returncode, 0, errors)
        self.assertGreater(self.blocks_by_workers(), 0)
        self.assert_is_as_if_whole("farm.exr")


class SmallWorkers(FarmDenoiseTest):
    def test_the_client_denoises_or_else_says_so_before_it_submits(self):
        self.start_farm(2, memory="128MB")
        frame = (self.frame[0], "--resolution", "64x40", "--spp", 1, "--denoise")
        self.assert_fails(["submit", *frame, "-o", "out.exr"], "wheels denoiser", expect=1, env=self.without_the_library())
        self.assertEqual(self.job_numbers(), [])
        self.assert_farm_renders(frame, self.reference(*frame))
        self.assertEqual(self.blocks_by_workers(), 0)
