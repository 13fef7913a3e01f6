"""With a store, workers may be destroyed in any number, and the store may fail."""

import json
import os
import shutil
import unittest.mock

import numpy

from farm import FarmTest
from harness import write_exr
from local_farm import wait_until
from s3_server import S3Server

FRAME = ("--shot", "waterfront", "--resolution", "160x90", "--spp", 128)
DRAFT = ("--shot", "street", "--resolution", "160x90", "--spp", 2)


class StoreTest(FarmTest):
    def add_workers(self, count):
        return [self.farm.add_worker(f"new-{len(self.farm.added)}") for _ in range(count)]

    def assert_delivers(self, job, reference):
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", reference)

    def trouble(self):
        return self.status()["store"]["trouble"]

    def shot_with_a_sky(self):
        """The sky is too large for one object."""
        noise = numpy.random.default_rng(1).random((3, 1024, 2048), numpy.float32)
        write_exr(self.folder / "sky.exr", dict(zip("RGB", noise, strict=True)))
        self.write("sky.json", json.dumps({"lights": [{"type": "environment", "image": "sky.exr"}]}))
        return ("--shot", "sky.json", "--resolution", "96x64", "--spp", 2)


class OnS3(StoreTest):
    processors = 4

    def test_half_of_the_workers_are_destroyed_in_mid_frame_and_then_all(self):
        s3 = S3Server.for_test(self)
        self.enterContext(unittest.mock.patch.dict(os.environ, s3.environment))
        scene, sky = self.make_harbor(), self.shot_with_a_sky()
        self.start_farm(6, memory="256MB", store=s3.location())
        self.ferry("push", scene, "--name", "harbor")
        draft = self.detach("harbor", *sky)
        self.ferry("wait", draft)
        frame = self.lasting(scene, FRAME, cpu_seconds=2.5)
        job = self.detach("harbor", *frame)
        before = self.await_progress(job, 0.1)
        workers = self.farm.processes("worker")
        self.farm.destroy(*workers[:3])
        reference = self.reference(scene, *frame)
        self.assertGreaterEqual(self.status(job)["progress"], before["progress"])
        self.assert_delivers(job, reference)

        self.farm.destroy(*workers[3:])
        self.give_coordinators()
        self.assert_delivers(job, reference)
        finer = int(self.ferry("refine", draft, "--spp", 4, "--detach").stdout)
        self.assertGreater(self.status()["backlog_thread_seconds"], 0)
        self.add_workers(3)
        self.assert_delivers(finer, self.reference(scene, *sky[:-1], 4))
        self.ferry("verify", job)

        said = [log.read_text(errors="replace") for log in self.farm.folder.rglob("*.log")]
        for text in [*said, self.farm.file.read_text(), json.dumps(self.status())]:
            self.assertNotIn(s3.secret, text)
            self.assertNotIn(s3.key_id, text)


class InAFolder(StoreTest):
    processors = 3

    def test_a_running_farm_is_given_a_store_which_is_then_unmounted_for_a_while(self):
        scene = self.make_harbor()
        reference = self.reference(scene, *DRAFT)
        self.start_farm(3)
        self.ferry("push", scene, "--name", "harbor")
        old = self.detach("harbor", *DRAFT)
        self.ferry("wait", old)
        store = self.folder / "share"
        store.mkdir()
        self.give_coordinators("--store", store)
        self.await_status(old, lambda job: job["stored"], "the old image to be stored")
        wait_until(lambda: self.status()["scenes"][0]["stored"], "the scene to be stored")

        away = store.rename(self.folder / "away")
        store.mkdir()
        for coordinator in self.farm.processes("coordinator"):
            self.farm.kill(coordinator)
        self.farm.up()
        self.assertIn("not mounted", wait_until(self.trouble, "the trouble to be named"))
        self.assertIn("not mounted", self.ferry("doctor", "farm", expect=1).stdout)
        submit = self.ferry("submit", "harbor", *DRAFT, "-o", "meanwhile.exr")
        self.assert_same_image("meanwhile.exr", reference)
        self.assertIn("waits for the store", submit.stderr)
        new = self.job_numbers()[-1]
        self.assertEqual(self.status(new)["state"], "running")
        store.rmdir()
        away.rename(store)
        self.ferry("wait", new)

        self.farm.destroy(*self.farm.processes("worker"))
        self.add_workers(2)
        for job in (old, new, self.detach("harbor", *DRAFT)):
            self.assert_delivers(job, reference)


class Unmounted(StoreTest):
    processors = 2

    def test_nothing_is_acknowledged_that_went_to_the_bare_mount_point(self):
        store, scene = self.folder / "share", self.make_harbor()
        self.start_farm(2, store=store)
        self.ferry("push", scene, "--name", "harbor")
        away = store.rename(self.folder / "away")
        store.mkdir()
        self.ferry("submit", "harbor", *DRAFT, "-o", "meanwhile.exr")
        job = self.job_numbers()[-1]
        self.assertEqual(self.status(job)["state"], "running", list(store.rglob("*.*")))
        shutil.rmtree(store)
        away.rename(store)
        self.ferry("wait", job)
        self.farm.destroy(*self.farm.processes("worker"))
        self.assert_delivers(job, self.reference(scene, *DRAFT))


class StrayFiles(StoreTest):
    processors = 1

    def test_only_a_claim_says_that_the_farm_has_been_restored_elsewhere(self):
        store = self.folder / "share"
        self.start_farm(1, store=store)
        probe = wait_until(lambda: next(store.glob("*/probe"), None), "a probe")
        claims = probe.with_name("claims")
        claims.mkdir()
        (claims / "Thumbs.db").touch()
        for _ in range(2):
            probe.unlink()
            wait_until(probe.exists, "another probe")
        self.assertFalse(self.trouble())
        (claims / "ffffffff.nightly").touch()
        self.assertIn("restored on other machines", wait_until(self.trouble, "the claim to be seen"))
