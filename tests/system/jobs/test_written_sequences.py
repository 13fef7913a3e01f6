"""With --write, frames are one sequence, whose files the farm writes."""

import json
import stat

import numpy as np

from harness import read_exr, write_exr
from local_farm import wait_until
from sequences import PATTERN, SMALL, SequenceTest, write_walk

ENDLESS = ("--resolution", "96x64", "--spp", 65536)


class Files(SequenceTest):
    def test_an_animated_source_is_one_job_and_leaves_no_image_or_scene_behind(self):
        self.start_writing_farm()
        frame = (self.walk, *SMALL, "--aovs", "depth,cryptomatte")
        number = self.send(*frame, frames="-1-4,9")
        self.assertIn("7 of 7 frames written", self.ferry("wait", number).stderr)
        self.assert_delivered(*frame, frames="-1-4,9")
        status = self.status(number)
        self.assertEqual((status["state"], status["progress"]), ("done", 1))
        runs = [(run["first"], run["last"], run["state"]) for run in status["sequence"]["strip"]]
        self.assertEqual(runs, [(-1, 4, "written"), (9, 9, "written")])
        self.assertEqual(self.job_numbers(), [number])
        wait_until(lambda: len(self.status()["scenes"]) == 1, "all scenes but the named one to go")
        self.assertEqual(self.status()["room"]["jobs"], 0)

        ours = read_exr(self.outputs / "sq10/beauty.0009.exr").attributes
        for name, value in read_exr(self.folder / "expected-0/beauty.0009.exr").attributes.items():
            if name.startswith(("ferry:", "cryptomatte")):
                self.assertEqual(ours[name], value)
        self.assertIn("is a sequence", self.ferry("wait", number, "-o", "one.exr", expect=2).stderr)
        self.assertIn("is a sequence", self.ferry("preview", number, "-o", "one.exr", expect=2).stderr)
        self.assertIn("--keep-scenes", self.ferry("refine", number, "--spp", 4, expect=2).stderr)

    def test_only_frames_whose_files_are_not_that_very_image_are_traced_again(self):
        self.start_writing_farm()
        stops = {frame: frame / 8 for frame in range(9)}
        frame = (write_walk(self.walk, stops), *SMALL)
        self.assertEqual(self.deliver(*frame, frames="1-8")["unchanged"], 0)
        files = sorted(self.outputs.glob("sq10/*"))
        self.assertEqual(self.deliver(*frame, frames="1-8")["unchanged"], 8)

        write_walk(self.walk, stops | {2: -1})
        files[3].write_bytes(files[3].read_bytes()[:-1])
        files[4].write_bytes(files[4].read_bytes()[:-9] + b"scratched")
        files[5].write_bytes(files[0].read_bytes())
        files[6].unlink()
        kept = [files[place].stat().st_ino for place in (0, 2, 7)]
        self.assertEqual(self.deliver(*frame, frames="1-8")["unchanged"], 3)
        self.assertEqual([files[place].stat().st_ino for place in (0, 2, 7)], kept)
        self.assert_delivered(*frame, frames="1-8")
        self.assertEqual(self.deliver(*frame, "--seed", 5, frames="1-8")["unchanged"], 0)

    def test_a_shot_with_keys_gives_pngs_and_more_frames_than_the_queue_holds(self):
        self.start_writing_farm()
        frame = (*self.pan, "--resolution", "8x8", "--spp", 1)
        self.assertEqual(self.deliver(*frame, frames="1-300", pattern="./a//b/$F4.png")["written"], 300)
        self.assert_delivered(*frame, frames="1-300", pattern="a/b/$F4.png")

    def test_denoised_frames_are_those_of_one_machine(self):
        self.wheel_python("denoiser")
        for workers_memory in ("128MB", "1GB"):  # The leader denoises them, and then the workers do.
            self.start_writing_farm(2, memory=workers_memory)
            frame = (self.walk, *SMALL, "--denoise")
            for pattern in (f"{workers_memory}/exr/#.exr", f"{workers_memory}/png/#.png"):
                self.deliver(*frame, frames="1-2", pattern=pattern)
                self.assert_delivered(*frame, frames="1-2", pattern=pattern)

    def test_artists_can_read_what_a_secure_farm_writes_and_change_only_their_own(self):
        self.outputs.mkdir()
        self.outputs.chmod(0o775)
        farm = self.start_writing_farm(2, secure=True)
        self.deliver(self.walk, *SMALL, frames="1")
        modes = [stat.S_IMODE(path.stat().st_mode) for path in sorted(self.outputs.rglob("*"))]
        self.assertEqual(modes, [0o775, 0o664])
        for name in ("ann", "bob"):
            self.ferry("token", "issue", name, "--secrets", farm.folder / "secrets", "-o", f"{name}.json")
        number = self.send(self.walk, *ENDLESS, "--farm", "ann.json", frames="1-2", pattern="ann/#.exr")
        self.assertIn("ann's", self.ferry("cancel", number, "--farm", "bob.json", expect=2).stderr)
        self.ferry("cancel", number, "--farm", "ann.json")


class Control(SequenceTest):
    def frames_in_hand(self, number):
        return [run["job"] for run in self.counts(number)["strip"] if run["job"]]

    def test_a_pause_a_priority_and_a_cancel_reach_every_frame(self):
        self.start_writing_farm()
        number = self.send(*self.pan, *ENDLESS, frames="1-50")
        jobs = wait_until(lambda: len(found := self.frames_in_hand(number)) == 3 and found, "three frames")
        self.assertIn(f"frame of sequence {number}", self.ferry("cancel", jobs[0], expect=2).stderr)
        self.assert_farm_renders((self.still, *SMALL, "--artist", "bob"), self.reference(self.still, *SMALL))
        self.ferry("pause", number)
        self.ferry("priority", number, 7)
        self.assertEqual(self.status(number)["state"], "paused")
        for job in jobs:
            self.await_status(job, lambda s: (s["state"], s["priority"]) == ("paused", 7), "the change")
        self.ferry("resume", number)
        self.await_status(number, lambda s: s["state"] == "running", "it to go on")
        self.ferry("cancel", number)
        self.assertIn("cancelled", self.ferry("wait", number, expect=1).stderr)
        wait_until(lambda: self.status()["room"]["jobs"] == 1, "its frames to go")
        self.assertEqual(self.written(), [])

    def test_a_refinement_writes_every_file_again(self):
        self.start_writing_farm()
        for name, source, keeping in (("pan", self.pan, ()), ("walk", (self.walk,), ("--keep-scenes",))):
            where = {"frames": "1-4", "pattern": f"{name}/#.exr"}
            draft = self.send(*source, *SMALL, *keeping, **where)
            self.ferry("wait", draft)
            self.assertIn("ask for more", self.ferry("refine", draft, "--spp", 2, expect=2).stderr)
            self.ferry("refine", draft, "--spp", 5)
            final = (*source, "--resolution", "96x64", "--spp", 5)
            self.assert_delivered(*final, **where)
            self.assertEqual(self.deliver(*final, **where)["unchanged"], 4)

    def test_the_later_of_two_sequences_is_the_last_to_write_a_file(self):
        self.start_writing_farm()
        self.outputs.rmdir()
        first = self.send(*self.pan, *SMALL, frames="1-4")
        self.ferry("pause", first)
        second = self.send(*self.pan, *SMALL, "--seed", 9, "--priority", 1, frames="1-4", pattern="sq10/beauty.%04d.exr")
        self.outputs.mkdir()
        self.await_status(second, lambda s: f"sequence {first} is to write" in s["reason"], "the reason")
        self.ferry("resume", first)
        self.ferry("wait", second)
        self.assertEqual(self.status(first)["state"], "done")
        self.assert_delivered(*self.pan, *SMALL, "--seed", 9, frames="1-4")

    def test_a_submit_that_was_killed_is_resumed_by_its_key_or_replaced_without_it(self):
        self.start_writing_farm()
        frame = (self.walk, "--resolution", "8x8", "--spp", 1)

        def interrupted(*key):
            known = self.job_numbers()
            client = self.start("submit", *frame, *key, "--frames", "1-40", "--write", PATTERN, "--detach")
            (number,) = wait_until(lambda: set(self.job_numbers()) - set(known), "the first frame")
            client.kill()
            self.assertEqual(client.communicate()[0], "")
            self.await_status(number, lambda s: "waits for its client" in s["reason"], "the reason")
            return number

        abandoned = interrupted()
        number = interrupted("--request-key", "v1")
        self.assertEqual(self.status(abandoned)["state"], "cancelled")
        for _ in range(2):
            self.assertEqual(self.send(*frame, "--request-key", "v1", frames="1-40"), number)
        self.ferry("wait", number)
        self.assert_delivered(*frame, frames="1-40")
        again = ("submit", *frame, "--request-key", "v1", "--frames", "1-40", "--write", PATTERN)
        self.assertIn("another order", self.ferry(*again, "--seed", 3, expect=2).stderr)


class Refusals(SequenceTest):
    def test_a_later_frame_whose_sky_fits_in_no_worker_is_refused(self):
        self.start_writing_farm(2, memory="64MB")
        for name, height in (("small.exr", 8), ("large.exr", 1024)):
            write_exr(self.folder / name, dict.fromkeys("RGB", np.ones((height, 2 * height), np.float32)))
        sky = {"type": "environment", "image": {"keys": {"1": "small.exr", "2": "large.exr"}}}
        shot = self.write("skies.json", json.dumps({"lights": [sky]}))
        order = (self.still, "--time", 0, "--shot", shot, *SMALL, "--frames", "1-2", "--write", PATTERN)
        self.assertIn("on every worker", self.ferry("submit", *order, "--detach", expect=2).stderr)

    def test_a_later_frame_that_the_farm_could_never_hold_is_refused(self):
        self.start_writing_farm(2)
        self.give_coordinators("--image-space", "20MB")
        shot = self.write("grows.json", json.dumps({"resolution": {"keys": {"1": [16, 16], "2": [4000, 4000]}}}))
        order = (self.still, "--time", 0, "--shot", shot, "--spp", 1, "--frames", "1-2", "--write", PATTERN)
        self.assertIn("the farm keeps 20.0 MB at most", self.ferry("submit", *order, "--detach", expect=2).stderr)

    def test_a_bad_pattern_or_path_exits_2_and_nothing_is_traced_or_written(self):
        self.start_farm(2)
        frames = ("submit", self.walk, *SMALL, "--frames", "1-3", "--write")
        self.assert_fails((*frames, PATTERN), "--outputs")

        self.start_writing_farm(2)
        elsewhere = self.folder / "elsewhere"
        elsewhere.mkdir()
        (self.outputs / "link").symlink_to(elsewhere)
        (self.outputs / "f.3.exr").symlink_to(elsewhere / "f.exr")
        (self.outputs / "d.2.exr").mkdir()
        (self.outputs / "plain").touch()
        for pattern, mention in {
            "": "a path to write",
            "one.exr": "####",
            "#.tif": ".exr",
            "#.exr/": ".exr",
            "../#.exr": "'..'",
            "a/../../#.exr": "'..'",
            f"{elsewhere}/#.exr": "under the farm's outputs",
            "s3://bucket/#.exr": "under the farm's outputs",
            "a\nb/#.exr": "control character",
            "a" * 256 + "/#.exr": "255",
            "link/#.exr": "is a link",
            "f.#.exr": "is a link",
            "d.#.exr": "not a plain file",
            "plain/#.exr": "not a folder",
        }.items():
            with self.subTest(pattern):
                self.assert_fails((*frames, pattern), mention)
        for extra in (("-o", "#.exr"), ("--stats", "#.json"), ("--ocio-space", "ACEScg")):
            self.assertIn("--write", self.ferry(*frames, PATTERN, *extra, expect=2).stderr)
        self.assertIn("--frames", self.ferry("submit", self.walk, "--write", PATTERN, expect=2).stderr)
        self.assert_fails((*frames[:2], "--resolution", "8000x8000", *frames[4:], "#.png"), "PNG")
        self.assertEqual(self.job_numbers(), [])

    def test_the_api_checks_the_path_itself_and_takes_a_shots_keys_at_each_frame(self):
        farm = self.start_writing_farm(2)
        self.ferry("push", self.still, "--time", 0, "--name", "still")
        shot = json.loads(self.pan[-1].read_text()) | {"resolution": [96, 64], "spp": 2}

        def post(pattern):
            body = {"request_key": "k", "scene": "still", "shot": json.dumps(shot),
                    "sequence": {"frames": "1-900x300", "write": pattern}}
            with farm.open(farm.leader()[1] + "/v1/jobs", json.dumps(body).encode()) as answer:
                return json.load(answer)["job"]

        with self.assertRaisesRegex(OSError, "400"):
            post("../#.exr")
        job = post(PATTERN)
        self.assertEqual(job["sequence"]["sent"], 3)
        self.ferry("wait", job["job"])
        self.assert_delivered(*self.pan, *SMALL, frames="1-900x300")
