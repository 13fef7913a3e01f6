"""A sequence is admitted once, by a job's checks, and keeps its room until it ends."""

import json

import numpy as np

from harness import write_exr
from local_farm import wait_until
from sequences import PATTERN, SequenceTest

TINY = ("--resolution", "8x8", "--spp", 1)
ENDLESS = ("--resolution", "96x64", "--spp", 65536)


class AdmissionTest(SequenceTest):
    def lit(self, **shot):
        return (self.still, "--time", 0, "--shot", self.write("shot.json", json.dumps(shot)))

    def refusal(self, *arguments, frames, expect=2):
        return self.ferry("submit", *arguments, "--frames", frames, "--write", PATTERN, "--detach", expect=expect).stderr

    def with_a_large_sky(self):
        write_exr(self.folder / "sky.exr", dict.fromkeys("RGB", np.ones((1024, 2048), np.float32)))
        return (*self.lit(lights=[{"type": "environment", "image": "sky.exr"}]), *TINY)


class WhatCanNeverFit(AdmissionTest):
    def test_a_light_cache_of_later_frames_or_of_a_refinement_is_refused(self):
        self.start_writing_farm(2, memory="64MB")
        lights = {f"lamp{n}": {"type": "point", "position": [n, 0, 3], "intensity": 1, "group": f"g{n}"} for n in range(12)}
        lamps = {"aovs": ["light_groups"], "lights": lights}
        keyed = self.lit(**lamps, light_cache={"keys": {"1": "off", "3": "on", "4": "off"}}, light_cache_paths=1 << 22)
        self.assertIn("on every worker", self.refusal(*keyed, *TINY, frames="1-5"))

        crop = self.lit(**lamps, light_cache="deep", resolution=[2048, 1024], crop=[0, 0, 8, 8])
        draft = self.send(*crop, "--spp", 1, frames="1", pattern="draft.#.exr")
        self.ferry("wait", draft)
        self.assertIn("on every worker", self.ferry("refine", draft, "--spp", 24, "--detach", expect=2).stderr)
        self.ferry("refine", draft, "--spp", 2)

    def test_a_refinement_is_refused_if_only_a_frame_of_another_size_cannot_fit(self):
        self.start_writing_farm(2, memory="64MB")
        lights = {f"lamp{n}": {"type": "point", "position": [n, 0, 3], "intensity": 1, "group": f"g{n}"} for n in range(12)}
        sizes = {"keys": {"1": [64, 32], "2": [2048, 1024], "3": [64, 32]}}
        crops = self.lit(aovs=["light_groups"], lights=lights, light_cache="deep", resolution=sizes, crop=[0, 0, 8, 8])
        draft = self.send(*crops, "--spp", 1, frames="1-3")
        self.ferry("wait", draft)
        self.assertIn("on every worker", self.ferry("refine", draft, "--spp", 24, "--detach", expect=2).stderr)

    def test_a_later_frames_training_counts_against_the_room_for_images(self):
        self.start_writing_farm(2, memory="512MB")
        self.give_coordinators("--image-space", "4MB")
        keyed = self.lit(light_cache={"keys": {"1": "off", "3": "on"}}, light_cache_paths=1 << 20)
        self.assertIn("the farm keeps 4.00 MB at most", self.refusal(*keyed, *TINY, frames="1-3"))

    def test_a_frame_that_nobody_can_denoise_is_refused(self):
        self.wheel_python("denoiser")
        self.start_writing_farm(2)
        said = self.refusal(*self.pan, "--resolution", "3840x2160", "--spp", 1, "--denoise", frames="1")
        self.assertIn("no worker has the denoiser and the memory", said)
        self.assertEqual(self.job_numbers(), [])


class KeptRoom(AdmissionTest):
    def test_no_later_job_takes_the_room_of_a_sequence_that_waits(self):
        self.start_writing_farm(2)
        self.give_coordinators("--image-space", "3MB")
        self.outputs.rmdir()
        large = (*self.pan, "--resolution", "256x256", "--spp", 1, "--bounces", 0)
        number = self.send(*large, frames="1-2")
        self.ferry("submit", *large, "--artist", "bob", "--detach", expect=75)
        self.outputs.mkdir()
        self.ferry("wait", number)
        wait_until(lambda: self.status()["room"]["jobs"] == 0, "its frames to go")
        self.detach(*large, "--artist", "bob")

    def test_it_goes_on_beside_a_small_worker_and_no_drain_takes_the_large_one(self):
        farm = self.start_writing_farm(2, memory="512MB")
        self.outputs.rmdir()
        number = self.send(*self.with_a_large_sky(), frames="1-2")
        for name in ("small-0", "small-1"):
            farm.add_worker(name, memory="64MB")
        wait_until(lambda: sum(worker["up"] for worker in self.status()["workers"]) == 4, "the small workers")
        self.ferry("drain", "worker-0")
        self.assertIn(f"job {number}", self.ferry("drain", "worker-1", expect=75).stderr)
        self.outputs.mkdir()
        self.ferry("wait", number)

    def test_all_its_frames_count_as_backlog_even_with_no_worker(self):
        farm = self.start_writing_farm(2, store=self.folder / "store")
        self.ferry("push", self.still, "--time", 0, "--name", "still")
        farm.destroy(*farm.processes("worker"))
        wait_until(lambda: not any(worker["up"] for worker in self.status()["workers"]), "the workers to go")
        backlog = lambda: self.status()["backlog_thread_seconds"]
        frame = ("still", "--shot", self.pan[-1], *ENDLESS)
        self.detach(*frame)
        one = wait_until(backlog, "the job's backlog")
        number = self.send(*frame, frames="1-60")
        wait_until(lambda: self.status()["room"]["unfinished_jobs"] > 1, "a frame's job")
        wait_until(lambda: round(backlog() / one) == 61, "the backlog of every frame")
        self.ferry("pause", number)
        wait_until(lambda: round(backlog() / one) == 1, "the backlog to fall")

    def test_shots_that_wait_leave_room_for_images(self):
        self.start_writing_farm(2)
        self.give_coordinators("--image-space", "4MB")
        self.outputs.rmdir()
        moving = {"type": "point", "intensity": 1, "position": {"keys": {"1": [0, 0, 3], "99": [9, 0, 3]}}}
        lamps = [{"type": "point", "intensity": 1, "position": [n, 1, 3]} for n in range(800)]
        frame = (*self.lit(lights=[moving, *lamps, moving]), *TINY, "--bounces", 0)
        client = self.start("submit", *frame, "--frames", "1-99", "--write", PATTERN, "--artist", "ann", "--detach")
        self.assertTrue(any("of shots and images" in line for line in client.stderr))
        self.assertLess(self.status()["room"]["shot_bytes"], 2 << 20)
        self.detach(*self.pan, *TINY, "--artist", "bob")
        self.outputs.mkdir()
        self.ferry("wait", int(client.communicate()[0]))


class Places(AdmissionTest):
    def jobs_of(self, number):
        return [run["job"] for run in self.counts(number)["strip"] if run["job"]]

    def test_a_higher_priority_takes_the_three_places_and_adds_none(self):
        self.start_writing_farm(2)
        for priority in range(3):
            number = self.send(*self.pan, "--resolution", "512x512", "--spp", 65536, "--priority", priority,
                               frames="1-9", pattern=f"{priority}/#.exr")
            wait_until(lambda number=number: len(self.jobs_of(number)) == 3, "its three frames")
            self.assertEqual(self.status()["room"]["unfinished_jobs"], 3)

    def test_frames_that_were_paused_go_on_only_as_places_are_free(self):
        self.start_writing_farm(2)
        first = self.send(*self.pan, *ENDLESS, frames="1-9", pattern="first/#.exr")
        jobs = wait_until(lambda: len(found := self.jobs_of(first)) == 3 and found, "its three frames")
        self.ferry("pause", first)
        second = self.send(*self.pan, *ENDLESS, frames="1-9", pattern="second/#.exr")
        wait_until(lambda: len(self.jobs_of(second)) == 3, "the second's three frames")
        self.ferry("resume", first)
        self.assertIn("three places", self.status(first)["reason"])
        self.assertEqual([self.status(job)["state"] for job in jobs], ["paused"] * 3)
        self.ferry("cancel", second)
        self.await_status(first, lambda s: s["state"] == "running", "it to go on")


class WhatIsFinished(AdmissionTest):
    def test_its_images_refuse_nothing_and_the_oldest_give_way(self):
        self.start_writing_farm(2)
        self.give_coordinators("--image-space", "20MB")
        numbers = []
        for seed in range(12):
            write_exr(self.folder / "sky.exr", dict(zip("RGB", np.random.default_rng(seed).random((3, 512, 1024), np.float32), strict=True)))
            numbers.append(self.send(*self.lit(lights=[{"type": "environment", "image": "sky.exr"}]), *TINY, frames="1", pattern=f"{seed}.#.exr"))
            self.ferry("wait", numbers[-1])
        wait_until(lambda: self.status()["room"]["shot_bytes"] <= 20_000_000, "the oldest skies to go")
        self.ferry("refine", numbers[0], "--spp", 2, expect=2)
        self.ferry("refine", numbers[-1], "--spp", 2)

    def test_its_scene_takes_no_place_and_goes_with_remove_images(self):
        self.start_writing_farm(2)
        places = self.status()["room"]["most_scenes"]
        numbers = [self.send(self.walk, *TINY, frames=frame) for frame in ("1", "2", "3")]
        for number in numbers:
            self.ferry("wait", number)
        wait_until(lambda: self.status()["room"]["most_scenes"] == places + 2, "the older scenes to take no place")
        for scene in self.status()["scenes"]:
            self.ferry("remove", scene["id"], "--images")
        wait_until(lambda: not self.status()["scenes"], "the scenes to go")
        self.assertIn("has freed the scenes", self.ferry("refine", numbers[0], "--spp", 2, expect=2).stderr)
