"""A large frame begins with a pilot: a tiny, exact picture of the same shot."""

import json
import sys

from farm import ALL_AOVS, FarmTest
from harness import FERRY, ROOT, read_exr
from local_farm import wait_until
from test_display import Tev
from test_web_page import PageTest

sys.path.append(str(ROOT / "python"))
import ferry

# One worker takes minutes over its first sample.
HUGE = ("--resolution", "5760x3240", "--spp", 64)


class Pictures(FarmTest):
    processors = 3

    def start_with_harbor(self, workers):
        self.start_farm(workers)
        self.ferry("push", self.make_harbor(), "--name", "harbor")

    def fetch_pilot(self, job):
        def try_once():
            result = self.ferry("preview", job, "--pilot", "-o", "pilot.exr", expect=None)
            self.assertIn(result.returncode, (0, 75), result.stderr)
            return result.returncode == 0

        wait_until(try_once, "the pilot picture")
        return read_exr(self.folder / "pilot.exr")

    def assert_is_a_render(self, pilot, *options):
        """The render has the options of the job, and the size and count of the pilot."""
        self.assertEqual(set(pilot["samples"].ravel()), {1})
        size = "{}x{}".format(*pilot.frame)
        reference = read_exr(self.folder / self.reference("baked", *options, "--resolution", size, "--spp", 1))
        self.assertEqual(pilot.window, reference.window)
        self.assertGreater(reference["G"].std(), 0)
        for channel in "RGBA":
            self.assertTrue(pilot[channel].tobytes() == reference[channel].tobytes(), channel)

    def test_it_equals_a_render_of_its_size_whatever_the_shot(self):
        self.start_with_harbor(3)
        shots = {
            "plain": ({"resolution": [1920, 1080]}, (240, 135)),
            "layers": ({"resolution": [2048, 858], "clamp": 1, "aovs": [*ALL_AOVS[1].split(","), "diffuse", "motion", "direct"]}, (240, 101)),
            "crop": ({"resolution": [3840, 2160], "crop": [1001, 500, 1961, 1100]}, (960, 540)),
            "overscan": ({"resolution": [1080, 1920], "overscan": [50, 20], "half_floats": True}, (240, 427)),
        }
        for name, (shot, size) in shots.items():
            with self.subTest(name):
                file = self.write("shot.json", json.dumps(shot))
                job = self.detach("harbor", "--shot", file, "--spp", 4096)
                pilot = self.fetch_pilot(job)
                self.ferry("cancel", job)
                self.assertEqual(pilot.frame, size)
                self.assertGreaterEqual(pilot["R"].shape[1], 240)
                self.assert_is_a_render(pilot, "--shot", file)

    def test_the_frame_is_exact_after_it_and_a_small_frame_gives_its_preview(self):
        self.start_with_harbor(3)
        frame = ("--resolution", "480x120", "--spp", 16, "--bounces", 1)
        stats = self.assert_farm_renders(("harbor", *frame), self.reference("baked", *frame))
        self.assertLess(0, stats["first_picture_s"])
        self.assertLess(stats["first_picture_s"], stats["first_preview_s"])
        self.assertEqual(stats["paths"], 480 * 120 * 16)

        small = ("--resolution", "320x180", "--spp", 1)
        stats = self.assert_farm_renders(("harbor", *small), self.reference("baked", *small))
        self.assertEqual(stats["first_picture_s"], stats["first_preview_s"])
        self.assertEqual(self.status(stats["job"])["piloted_at"], 0)
        self.assertEqual(self.fetch_pilot(stats["job"]).frame, (320, 180))
        self.assert_same_image("pilot.exr", "reference.exr")

    def test_both_are_exact_when_the_view_is_warm_and_a_worker_dies_at_the_start(self):
        self.start_with_harbor(3)
        frame = ("--resolution", "480x120", "--spp", 32, "--bounces", 1)
        self.ferry("submit", "harbor", *frame, "--seed", 1)
        job = self.detach("harbor", *frame, "--seed", 2)
        self.assert_is_a_render(self.fetch_pilot(job), "--bounces", 1, "--seed", 2)
        self.ferry("wait", job)
        job = self.detach("harbor", *frame)
        self.farm.kill(self.farm.processes("worker")[0])
        self.ferry("wait", job, "-o", "again.exr")
        self.assert_same_image("again.exr", self.reference("baked", *frame))

    def test_it_outlasts_the_leader_and_is_refused_for_now_without_its_keeper(self):
        self.start_with_harbor(2)
        job = ferry.Farm(self.farm.file, program=FERRY).job(self.detach("harbor", *HUGE))
        before = self.fetch_pilot(job.number)
        job.pause()
        self.farm.kill(self.farm.leader()[0])
        wait_until(lambda: job.info()["pilot"], "the new leader to find the pilot")
        job.save(self.folder / "again.exr", pilot=True)
        self.assert_same_image("again.exr", "pilot.exr")
        self.assert_is_a_render(before)

        self.ferry("cancel", job.info()["pilot"], expect=2)
        self.farm.kill(self.farm.processes("worker")[0])
        wait_until(lambda: not job.info()["pilot"], "the loss")
        with self.assertRaises(ferry.RefusedForNow):
            job.save(self.folder / "lost.exr", pilot=True)
        self.assertNotIn("lost.exr", self.files())


class Viewers(PageTest):
    def test_tev_and_the_page_show_it_where_there_are_no_samples(self):
        self.set_up(1)
        job = self.detach("harbor", *HUGE)
        self.await_status(job, lambda status: status["pilot"], "the pilot picture")
        self.ferry("pause", job)
        self.ferry("preview", job, "--pilot", "-o", "pilot.exr")
        pilot = read_exr(self.folder / "pilot.exr")["G"]

        self.browser.open(self.url, f"jobs/{job}")
        self.browser.find("canvas")
        wait_until(lambda: (self.browser.picture() == (0x22, 0x25, 0x2B)).all(axis=2).mean() < 0.01, "the picture")
        self.assertGreater(self.browser.picture().std(), 5)

        tev = Tev(self)
        tev.watch()
        self.start("wait", job, *tev.option)

        def shows_the_pilot():
            image = tev.images.get(f"job {job}")
            if not image:
                return False
            bare = image["samples"][::24, ::24] == 0
            return bare.mean() > 0.5 and (image["G"][::24, ::24] == pilot)[bare].all()

        wait_until(shows_the_pilot, "the pilot picture in tev")
