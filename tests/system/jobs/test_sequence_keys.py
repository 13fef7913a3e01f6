"""A request key means one request, in every frame of a sequence."""

import json
import os

from local_farm import wait_until
from sequences import PATTERN, SequenceTest, write_walk

TINY = ("--resolution", "8x8", "--spp", 1)


class Repeats(SequenceTest):
    def order(self, *source, frames="1-6", key="k"):
        return ("submit", *source, *TINY, "--frames", frames, "--write", PATTERN, "--request-key", key)

    def exposed(self, **stops):
        keys = {"1": 0, "4": 0, "5": 0, "6": 0} | {frame[1:]: stop for frame, stop in stops.items()}
        return (self.still, "--time", 0, "--shot", self.write("light.json", json.dumps({"camera": {"exposure": {"keys": keys}}})))

    def post(self, farm, first, *exposures):
        shots = [json.dumps({"resolution": [8, 8], "spp": 1, "camera": {"exposure": one}}) for one in exposures]
        body = {"request_key": "k", "scene": "still", "sequence": {"frames": "1-600", "write": PATTERN, "first": first, "shots": shots}}
        with farm.open(farm.leader()[1] + "/v1/jobs", json.dumps(body).encode()) as answer:
            return json.load(answer)["job"]["sequence"]["sent"]

    def test_a_key_is_refused_if_any_frame_has_another_shot_and_the_sequence_goes_on(self):
        self.start_writing_farm(2)
        self.outputs.rmdir()
        number = self.detach(*self.order(*self.exposed())[1:])
        for frame in (5, 6):
            said = self.ferry(*self.order(*self.exposed(**{f"f{frame}": 1})), "--detach", expect=2).stderr
            self.assertIn(f"its frame {frame} has another scene or shot", said)
        self.outputs.mkdir()
        self.ferry(*self.order(*self.exposed()))
        self.assertEqual(self.job_numbers(), [number])
        self.assert_delivered(*self.exposed(), *TINY, frames="1-6")

    def test_frames_whose_scenes_were_freed_are_compared_by_a_later_leader(self):
        farm = self.start_writing_farm(2)
        stops = {frame: frame / 8 for frame in range(8)}
        self.ferry(*self.order(write_walk(self.walk, stops)))
        farm.down()
        farm.up()
        self.ferry(*self.order(self.walk))
        wait_until(lambda: len(self.status()["scenes"]) == 1, "the scenes that were pushed again to go")

        saved = self.walk.stat()
        write_walk(self.walk, stops | {3: -1})
        os.utime(self.walk, ns=(saved.st_atime_ns, saved.st_mtime_ns))
        self.assertIn("its frame 3 has another", self.ferry(*self.order(self.walk), "--detach", expect=2).stderr)
        self.assertEqual([job["state"] for job in self.status()["jobs"]], ["done"])

    def test_a_stopped_submit_goes_on_only_with_the_version_that_it_began_with(self):
        self.start_writing_farm(2)
        order = self.order(self.walk, frames="1-2000")
        write_walk(self.walk, {0: -1, 1: 0, 2: 0, 2000: 200})
        newer = write_walk(self.folder / "newer.gltf", {0: -1, 1: 0, 2: 1, 2000: 200})
        client = self.start(*order)
        (number,) = wait_until(self.job_numbers, "the first frame")
        self.await_status(number, lambda s: s["sequence"]["sent"] > 2, "three frames")
        client.kill()
        client.communicate()
        newer.replace(self.walk)
        self.assertIn("its frame 2 has another", self.ferry(*order, expect=2).stderr)
        self.assertEqual(self.status(number)["state"], "cancelled")

    def test_the_api_compares_any_frames_that_a_request_brings_again(self):
        farm = self.start_writing_farm(2)
        self.outputs.rmdir()
        self.ferry("push", self.still, "--time", 0, "--name", "still")
        self.assertEqual(self.post(farm, 0, *[0] * 300), 300)
        with self.assertRaisesRegex(OSError, "400"):
            self.post(farm, 298, 0, 1, 0, 0)
        self.assertEqual(self.post(farm, 250, 0), 300)
        self.assertEqual(self.post(farm, 298, 0, 0, 1, 1), 302)

    def test_a_job_and_a_sequence_never_share_a_key(self):
        self.start_writing_farm(2)
        job = (self.still, "--time", 0, *TINY, "--detach", "--request-key")
        number = self.detach(*self.order(*self.pan)[1:])
        self.assertIn(f"belongs to sequence {number}", self.ferry("submit", *job, "k", expect=2).stderr)
        draft = int(self.ferry("submit", *job, "j").stdout)
        self.ferry("wait", draft)
        said = self.ferry("refine", draft, "--spp", 2, "--request-key", "k", "--detach", expect=2).stderr
        self.assertIn(f"belongs to sequence {number}", said)
        self.assertIn("no sequence", self.ferry(*self.order(*self.pan, key="j"), expect=2).stderr)
        self.assertEqual(self.detach(*self.order(*self.pan)[1:]), number)


class OthersScenes(SequenceTest):
    def test_a_sequence_leaves_an_older_version_that_somebody_pushed(self):
        self.start_writing_farm(2)
        push = lambda time: self.ferry("push", self.walk, "--time", time, "--name", "published").stdout.split()[-1]
        older, newer = push(1), push(20)
        self.deliver(self.walk, *TINY, frames="1-4")
        kept = lambda: [scene["id"] for scene in self.status()["scenes"] if not scene["removed"]]
        wait_until(lambda: len(kept()) <= 3, "its own scenes to go")
        self.assertLessEqual({older, newer}, set(kept()))
