"""Pausing, priorities, superseding, a full queue, and how long images are kept."""

import json
import urllib.error
import urllib.request

from farm import FarmTest
from harness import read_exr
from local_farm import HTTP, wait_until

DRAFT = ("--shot", "waterfront", "--resolution", "64x36", "--spp", 2)
FRAME = ("--shot", "waterfront", "--resolution", "160x90", "--spp", 128)
ENDLESS = ("--resolution", "160x90", "--spp", 65536)


class JobControlTest(FarmTest):
    processors = 3

    def start_with_harbor(self, *limits):
        self.scene = self.make_harbor()
        self.start_farm(3)
        if limits:
            self.give_coordinators(*limits)
        self.ferry("push", self.scene)

    def change_leader(self):
        leader = self.farm.leader()[0]
        self.farm.kill(leader)
        self.farm.restart(leader)

    def post(self, path, body):
        """The status, the headers and the body."""
        request = urllib.request.Request(self.farm.leader()[1] + path, json.dumps(body).encode())
        try:
            with HTTP.open(request) as answer:
                return answer.status, answer.headers, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.headers, json.load(refusal)

    def assert_refused(self, *arguments):
        """Returns what it was told."""
        result = self.ferry("submit", "harbor", *arguments, "--detach", expect=75)
        self.assertEqual(result.stdout, "")
        self.assertRegex(result.stderr, r"try again in \d+ s")
        return result.stderr


class Changes(JobControlTest):
    def test_a_pause_and_a_priority_outlive_the_leader(self):
        self.start_with_harbor()
        frame = self.lasting(self.scene, FRAME, cpu_seconds=2.5)
        job = self.detach("harbor", *frame)
        self.await_progress(job, 0.01)
        self.ferry("pause", job)
        self.ferry("priority", job, -3)
        self.change_leader()

        self.assert_farm_renders(
            ("harbor", *DRAFT), self.reference(self.scene, *DRAFT, name="draft.exr")
        )
        status = self.status(job)
        self.assertEqual((status["state"], status["priority"]), ("paused", -3))
        self.assertIn(f"ferry resume {job}", status["reason"])
        self.ferry("preview", job, "-o", "preview.exr")

        self.ferry("resume", job)
        late = {"paused": True, "version": status["version"]}
        self.assertEqual(self.post(f"/v1/jobs/{job}", late)[0], 409)
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference(self.scene, *frame))
        self.assertIn("ended already", self.ferry("pause", job).stderr)

    def test_a_paused_job_also_reports_the_regions_that_are_lost(self):
        self.start_with_harbor()
        job = self.detach("harbor", *ENDLESS)
        self.ferry("pause", job)
        for worker in self.farm.processes("worker")[1:]:
            self.farm.kill(worker)
        reason = self.await_status(job, lambda status: status["lost_regions"], "the loss")["reason"]
        for words in ("no copy of region", "worker-1", f"ferry resume {job}"):
            self.assertIn(words, reason)

    def test_only_the_previous_try_is_superseded(self):
        self.start_with_harbor()
        older, previous = (
            self.detach("harbor", *ENDLESS, "--shot", "waterfront", "--artist", "ann") for _ in "12"
        )
        other_shot = self.detach("harbor", *ENDLESS, "--shot", "street", "--artist", "ann")
        other_artist = self.detach("harbor", *ENDLESS, "--shot", "waterfront", "--artist", "bob")

        again = ("harbor", *DRAFT, "--artist", "ann", "--supersede", "--request-key", "try-3")
        job = self.detach(*again)
        self.change_leader()
        self.assertEqual(self.detach(*again), job)
        self.assertIn(f"superseded by job {job}", self.ferry("wait", previous, expect=1).stderr)
        for spared in (older, other_shot, other_artist):
            self.assertIn(self.status(spared)["state"], ("queued", "running"))
            self.ferry("cancel", spared)
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference(self.scene, *DRAFT))

    def test_a_try_goes_by_its_file_and_can_be_fetched_once_it_is_superseded(self):
        self.start_with_harbor()
        self.write("shots/dusk.json", '{"seed": 1}  // A comment.')
        self.write("shots/dawn.json", "/* Another. */ {}")
        size = ("--resolution", "32x32")
        dusk, dawn = (
            self.detach("harbor", "--shot", f"shots/{name}.json", *size, "--spp", 60000)
            for name in ("dusk", "dawn")
        )
        self.assertRegex(self.ferry("status").stdout, rf"{dusk} .* harbor +dusk\.json ")
        self.await_status(dusk, lambda status: status["least_samples"] > 0, "a sample")
        again = ("harbor", "--shot", "shots/dusk.json", *size, "--spp", 1, "--supersede")
        second = self.detach(*again)
        self.assertEqual(self.status(dusk)["superseded_by"], second)
        self.assertEqual(self.status(dawn)["next_try"], 0)
        self.ferry("cancel", dawn)

        self.assertIn(f"`ferry preview {dusk}`", self.ferry("wait", dusk, expect=1).stderr)
        self.ferry("preview", dusk, "-o", "old.exr")
        old = read_exr(self.folder / "old.exr")
        samples = ("--spp", int(old["samples"][0, 0]))
        reference = self.reference(self.scene, "--shot", "shots/dusk.json", *size, *samples)
        self.assert_same_image("old.exr", reference)

        self.ferry("wait", second)
        third = self.detach(*again)
        self.change_leader()
        done = self.status(second)
        self.assertEqual((done["state"], done["previous_try"], done["next_try"]), ("done", dusk, third))


class Limits(JobControlTest):
    def test_a_flood_is_refused_and_leaves_room_for_others(self):
        self.start_with_harbor("--queue", 6)
        flood = [self.detach("harbor", *ENDLESS, "--artist", "ann") for _ in range(3)]
        self.assertIn("other artists", self.assert_refused(*ENDLESS, "--artist", "ann"))
        flood[-1] = self.detach("harbor", *ENDLESS, "--artist", "ann", "--supersede")
        flood += [self.detach("harbor", *ENDLESS, "--artist", name) for name in "abc"]
        self.assertIn("the farm has 6 unfinished", self.assert_refused(*DRAFT, "--artist", "dan"))
        status, headers, body = self.post("/v1/jobs", {"request_key": "k", "scene": "harbor"})
        self.assertEqual((status, int(headers["Retry-After"])), (429, body["retry_after_seconds"]))

        self.ferry("cancel", flood.pop())
        job = self.detach("harbor", *DRAFT, "--artist", "dan")
        for endless in flood:
            self.ferry("cancel", endless)
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference(self.scene, *DRAFT))

    def test_a_burst_is_refused_rather_than_push_out_an_image(self):
        # A draft's image counts as 72 KB.
        self.start_with_harbor("--image-space", "300KB")
        reference = self.reference(self.scene, *DRAFT)
        for artist in ("ann", "bob", "bob", "eve"):
            self.assert_farm_renders(("harbor", *DRAFT, "--artist", artist), reference)
        self.assertIn("images and shots that must be kept", self.assert_refused(*DRAFT, "--artist", "dan"))
        self.ferry("submit", "harbor", *FRAME, expect=2)
        first = self.job_numbers()[0]
        self.assertGreater(self.status(first)["kept_seconds"], 0)
        self.assertIn("kept for 1 h", self.ferry("status").stdout)
        self.ferry("wait", first, "-o", "out.exr")
        self.assert_same_image("out.exr", reference)

    def test_no_more_tiles_are_taken_than_the_workers_can_remember(self):
        self.start_farm(3, memory="64MB")
        self.ferry("push", self.make_harbor())
        huge = ("--resolution", "3840x2160", "--spp", 65536, "--artist")
        for artist in ("ann", "bob"):
            self.detach("harbor", *huge, artist)
        self.assertIn("tiles of images", self.assert_refused(*huge, "eve"))
        self.detach("harbor", *DRAFT, "--artist", "eve")

    def test_images_that_have_had_their_time_go_oldest_first_when_room_is_wanted(self):
        self.start_with_harbor("--kept-jobs", 6, "--keep-images", 1)
        jobs = [self.detach("harbor", *DRAFT, "--artist", name) for name in "abc"]
        ended = [self.await_status(j, lambda s: s["state"] == "done", "an end") for j in jobs]
        oldest = min(ended, key=lambda status: status["ended_at"])["job"]
        self.await_status(oldest, lambda s: s["kept_seconds"] == 0, "its time to pass")

        jobs.append(self.detach("harbor", *DRAFT, "--artist", "d"))
        wait_until(lambda: self.status()["room"]["jobs"] == 3, "an image to go")
        self.assertIn("expired", self.ferry("wait", oldest, expect=2).stderr)
        reference = self.reference(self.scene, *DRAFT)
        for job in set(jobs) - {oldest}:
            self.ferry("wait", job, "-o", f"{job}.exr")
            self.assert_same_image(f"{job}.exr", reference)
