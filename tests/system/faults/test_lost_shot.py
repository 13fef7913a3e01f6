"""A shot and its sky that lose their copies."""

import re
import shutil
import signal

import numpy as np
from farm import FarmTest
from harness import write_exr
from local_farm import wait_until
from made_scenes import Gltf, MadeSceneTest, ball, lambert
from sequences import PATTERN, SMALL, SequenceTest


class LostShot(FarmTest, MadeSceneTest):
    def blob_files(self):
        return set(self.farm.folder.glob("**/blobs/*"))

    def setUp(self):
        super().setUp()
        self.start_farm(2)
        self.ferry("bake", Gltf().add(ball(8), lambert(0.5)).write(self.folder), "-o", "baked")
        self.ferry("push", "baked")
        write_exr(self.folder / "sky.exr", dict.fromkeys("RGB", np.ones((8, 16), np.float32)))
        shot = self.write_shot(lights=[{"type": "environment", "image": "sky.exr"}])
        self.frame = ("baked", "--shot", shot, "--resolution", "8x8")

    def test_no_job_is_acknowledged_if_a_worker_goes_while_it_is_asked_for_the_sky(self):
        self.ferry("submit", *self.frame, "--spp", 1, "-o", "first.exr")
        worker = self.farm.processes("worker")[0]
        self.farm.signal(worker, signal.SIGSTOP)
        self.addCleanup(self.farm.signal, worker, signal.SIGCONT)
        refusal = self.ferry("submit", *self.frame, "--spp", 2, "--detach", expect=75)
        self.assertIn("too few workers", refusal.stderr)

    def lose_every_disk(self):
        self.farm.down()
        for worker in self.farm.processes("worker"):
            shutil.rmtree(worker["data_dir"])
        self.farm.up()
        self.ferry("push", "baked")

    def test_a_shot_of_many_pieces_outlasts_every_workers_disk(self):
        places = np.random.default_rng(1).uniform(2, 9, (20000, 3)).tolist()
        lights = [{"type": "point", "position": at, "intensity": [0.01] * 3} for at in places]
        shot = self.write_shot(lights=lights)
        frame = ("baked", "--shot", shot, "--resolution", "8x8", "--spp", 1)
        job = self.detach(*frame)
        self.ferry("wait", job)
        self.assertGreater(int(self.status()["room"]["record_bytes"]), 256 * 1024)
        self.lose_every_disk()
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference(*frame))

    def test_jobs_whose_sky_is_gone_for_good_say_so_everywhere(self):
        finished = self.detach(*self.frame, "--spp", 1)
        self.ferry("wait", finished)
        unfinished = self.detach(*self.frame, "--spp", 60000, "--bounces", 50)
        self.ferry("pause", unfinished)
        self.lose_every_disk()
        why = "an image that its shot names"
        self.assert_fails(["wait", finished, "-o", "out.exr"], why, expect=1)
        self.assert_fails(["wait", finished], "cannot be fetched", expect=1)
        self.assertIn(why, self.status(finished)["reason"])
        wait_until(lambda: self.status(unfinished)["state"] == "failed", "the failure")
        self.assert_fails(["wait", unfinished], why, expect=1)
        report = self.ferry("doctor", "farm", expect=1).stdout
        for job in (finished, unfinished):
            self.assertRegex(report, f"job {job}: .*{why}")

    def test_one_repeated_submit_brings_back_both(self):
        farm, frame, of_the_scene = self.farm, self.frame, self.blob_files()
        order = (*frame, "--spp", 1, "--request-key", "first")
        first = self.detach(*order)
        self.ferry("wait", first, "-o", "first.exr")

        farm.down()
        lost = self.blob_files() - of_the_scene
        self.assertEqual(len(lost), 4)
        for file in lost:
            file.unlink()
        farm.up()
        refusal = self.ferry("refine", first, "--spp", 4, "--detach", expect=75)
        self.assertIn("submit the same shot again", refusal.stderr)
        self.assertEqual(self.detach(*order), first)
        self.assertEqual(len(self.blob_files() - of_the_scene), 4)
        self.ferry("refine", first, "--spp", 4, "-o", "refined.exr")
        self.assert_same_image("refined.exr", self.reference(*frame, "--spp", 4))

    def test_an_unfinished_job_says_what_it_lacks_and_ends_once_it_is_submitted_again(self):
        farm = self.farm
        # These keep it from being traced before it is paused.
        for _ in range(4):
            self.detach("baked", "--resolution", "256x256", "--spp", 60000, "--priority", 1)
        ahead, of_others = [job["job"] for job in self.status()["jobs"]], self.blob_files()
        order = (*self.frame, "--spp", 4, "--request-key", "first")
        job = self.detach(*order)
        self.ferry("pause", job)
        for other in ahead:
            self.ferry("cancel", other)

        farm.down()
        for file in self.blob_files() - of_others:
            file.unlink()
        farm.up()
        self.ferry("resume", job)
        self.await_status(job, lambda s: "no worker that is up has" in s["reason"], "the reason")
        self.assertEqual(self.detach(*order), job)
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference(*self.frame, "--spp", 4))


class LostSkyOfASequence(SequenceTest):
    def test_the_sequence_ends_once_it_is_submitted_again(self):
        farm = self.start_writing_farm(2)
        write_exr(self.folder / "sky.exr", dict.fromkeys("RGB", np.ones((8, 16), np.float32)))
        shot = self.write("sky.json", '{"lights": [{"type": "environment", "image": "sky.exr"}]}')
        self.ferry("bake", self.still, "--time", 0, "-o", "baked")
        self.ferry("push", "baked")
        of_the_scene = set(farm.folder.glob("**/blobs/*"))
        frame = ("baked", "--shot", shot, "--allow", "motion", *SMALL)
        order = (*frame, "--frames", "1-2", "--write", PATTERN)
        self.outputs.rmdir()
        number = self.detach(*order, "--request-key", "first")

        farm.down()
        for file in set(farm.folder.glob("**/blobs/*")) - of_the_scene:
            file.unlink()
        farm.up()
        self.outputs.mkdir(exist_ok=True)
        why = "an image that its shot names"
        paused = self.await_status(number, lambda s: why in s["reason"], "the reason")
        sky = re.search(r"blob (\w+)", paused["reason"])[1]

        self.assertEqual(self.detach(*order, "--request-key", "first"), number)
        self.assertTrue(list(farm.folder.glob(f"**/blobs/{sky}")), "no sky")
        self.ferry("wait", number)
        self.assert_delivered(*frame, frames="1-2")
