"""Workers of different sizes join, drain and leave in mid-frame, and change no bit of the image."""

import json
import pathlib
import signal

from farm import FarmTest
from local_farm import wait_until

FRAME = ("--shot", "waterfront", "--resolution", "160x90", "--spp", 256)
DRAFT = ("--shot", "street", "--resolution", "160x90", "--spp", 2)


class MembershipTest(FarmTest):
    def start_with_harbor(self, workers):
        self.scene = self.make_harbor()
        self.start_farm(workers)
        self.ferry("push", self.scene)

    def worker(self, name):
        return next((w for w in self.status()["workers"] if w["name"] == name), None)

    def add_worker(self, name, **options):
        """As the first, but for these options. Returns its process."""
        process = self.farm.add_worker(name, **options)
        wait_until(lambda: (self.worker(name) or {}).get("up"), f"{name} to join")
        return process

    def blob_bytes(self, process):
        sizes = 0
        for blob in pathlib.Path(process["data_dir"]).glob("blobs/*"):
            try:
                sizes += blob.stat().st_size
            except FileNotFoundError:
                continue
        return sizes

    def assert_finishes(self, job, shot):
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference(self.scene, *shot))


class Joining(MembershipTest):
    processors = 4

    def test_workers_whose_name_is_taken_wait_and_are_reported(self):
        self.start_farm(2)
        twins = [self.add_worker("worker-0", **{"data-dir": self.folder / f"twin-{i}"}) for i in range(2)]
        log = pathlib.Path(twins[0]["log"])
        wait_until(lambda: log.read_text().count("following the leader") >= 2, "both to have an answer", 120)
        wait_until(lambda: "a second worker-0" in self.ferry("doctor", "farm", expect=None).stdout, "a warning")

    def test_a_big_newcomer_takes_its_part_of_the_frame_and_of_the_scene(self):
        self.start_with_harbor(3)
        scene = self.status()["scenes"][0]
        frame = self.lasting(self.scene, FRAME, cpu_seconds=5)
        job = self.detach("harbor", *frame)
        self.await_progress(job, 0.001)
        big = self.add_worker("big", memory="512MB", threads=2)

        # It has three fifths of the farm's memory, and the others' copies are none of its business.
        half = (scene["geometry_bytes"] + scene["texture_bytes"]) / 2
        wait_until(lambda: self.blob_bytes(big) > half, "the newcomer's part of the scene")
        self.assert_finishes(job, frame)
        workers = json.loads(self.ferry("explain", job, "--json").stdout)["workers"]
        self.assertGreater(next(w for w in workers if w["name"] == "big")["rays"], 0)


class Leaving(MembershipTest):
    processors = 4

    def test_a_drained_worker_takes_nothing_with_it(self):
        self.start_with_harbor(4)
        done = self.detach("harbor", *DRAFT)
        self.ferry("wait", done)
        frame = self.lasting(self.scene, FRAME, cpu_seconds=5)
        job = self.detach("harbor", *frame)
        self.await_progress(job, 0.001)
        drained, unlucky = self.farm.processes("worker")[:2]
        self.assertIn("safe to stop", self.ferry("drain", drained["name"]).stderr)
        self.assertRegex(self.ferry("status").stdout, rf"{drained['name']} +drained")

        # Had any of its copies not been made again, losing one more worker would lose some for good.
        self.farm.kill(drained)
        self.farm.kill(unlucky)
        wait_until(lambda: not self.worker(unlucky["name"])["up"], "the loss to be noticed")
        self.assertEqual(self.status()["scenes"][0]["lost_regions"], 0)
        self.assertEqual([self.status(j)["lost_tiles"] for j in (done, job)], [[], []])
        self.assert_finishes(job, frame)
        self.assert_finishes(done, DRAFT)

    def test_a_drain_outlives_restarts_leaves_two_domains_and_can_be_undone(self):
        self.start_with_harbor(3)
        first, second, _ = self.farm.processes("worker")
        self.ferry("drain", first["name"], "--detach")
        for process in (self.farm.leader()[0], first):
            self.farm.kill(process)
            self.farm.restart(process)
        wait_until(lambda: sum(w["up"] for w in self.status()["workers"]) == 3, "all to be up")
        wait_until(lambda: self.worker(first["name"])["drained"], "the drain")
        self.assertIn("too few", self.ferry("drain", second["name"], expect=75).stderr)

        self.ferry("drain", "--undo", first["name"])
        self.ferry("drain", second["name"])
        self.assert_finishes(self.detach("harbor", *DRAFT), DRAFT)

    def test_one_says_goodbye_and_is_forgotten_and_its_number_goes_to_another(self):
        self.start_with_harbor(4)
        frame = self.lasting(self.scene, FRAME, cpu_seconds=5)
        job = self.detach("harbor", *frame)
        self.await_progress(job, 0.001)
        leaver = self.farm.processes("worker")[1]
        name = leaver["name"]
        self.assertIn("is running", self.ferry("forget", name, expect=75).stderr)
        self.farm.signal(leaver, signal.SIGTERM)
        wait_until(lambda: not self.worker(name)["up"], "it to go")
        self.assertEqual(self.worker(name)["trouble"], "it was stopped")

        expected = ["heir" if w["name"] == name else w["name"] for w in self.status()["workers"]]
        self.ferry("forget", name)
        self.add_worker("heir")
        self.assertEqual([w["name"] for w in self.status()["workers"]], expected)
        self.farm.restart(leaver)
        wait_until(lambda: (self.worker(name) or {}).get("up"), "it to join anew")
        self.assert_finishes(job, frame)
