"""A farm that 289be607 really wrote is upgraded as docs/operations.md says (tests/released/make_farm.py)."""

import json
import pathlib
import re
import shutil
import sys
import time

from farm import ALL_AOVS, FarmTest
from harness import FERRY, ROOT
from local_farm import wait_until
from stored_farm import VERSION_BAR, put_record, records_of, restore, stop_nodes

sys.path.append(str(ROOT / "python"))
import ferry

SCENES = ROOT / "tests/released/289be607"
STORED = ROOT / "tests/released/289be607-farm"
THEN = json.loads((STORED / "status.json").read_text())
JOBS = THEN["jobs"]
FINISHED = [name for name, job in JOBS.items() if job["status"]["state"] == "done"]
UNFINISHED = [name for name in JOBS if name not in FINISHED]
ORDERED = ("artist", "priority", "paused_by_request", "scene", "submitted_as", "shot_name", "samples", "paths")
STAGE = (SCENES / "shelf", "--shot", SCENES / "shelf.stage.json", "--resolution", "36x12")


def number_of(name):
    return JOBS[name]["job"]


def manifests(image):
    return re.findall(rb'/manifest\0string\0....(\{".*?"\})', image.read_bytes(), re.DOTALL)


def only(keys, status):
    return {key: status[key] for key in keys}


class ReleasedFarm(FarmTest):
    def setUp(self):
        super().setUp()
        restore(self.start_farm(workers=3), STORED / "farm.tar.xz")

    def start_all(self, role):
        for process in self.farm.processes(role):
            self.farm.restart(process)

    def await_workers(self, count):
        wait_until(lambda: sum(worker["up"] for worker in self.status()["workers"]) == count, f"{count} workers")

    def await_restart(self, name):
        return self.await_status(number_of(name), lambda s: s["restarted_as"], "its restart")["restarted_as"]

    def order_again(self, name):
        order = [SCENES / word if word.endswith(".json") else word for word in JOBS[name]["order"]]
        return int(self.ferry(*order, "--detach").stdout)

    def assert_images_stay(self):
        for name in FINISHED:
            self.ferry("wait", number_of(name), "-o", "again.exr")
            self.assert_same_image("again.exr", STORED / f"{name}.exr")
            names = manifests(STORED / f"{name}.exr")
            self.assertEqual(bool(names), name in ("layers", "removed"))
            self.assertEqual(manifests(self.folder / "again.exr"), names)

    def assert_scenes_render(self):
        for scene, shot in (("shelf", SCENES / "shelf.stage.json"), ("cards", "dusk")):
            options = ("--shot", shot, "--spp", 8, *ALL_AOVS)
            self.assert_farm_renders((scene, *options), self.reference(SCENES / scene, *options))

    def assert_each_was_restarted_once(self):
        successors = [self.await_restart(name) for name in UNFINISHED]
        pairs = zip(map(number_of, UNFINISHED), successors)
        self.assertEqual(self.job_numbers(), [*map(number_of, FINISHED), *(job for pair in pairs for job in pair)])
        for name, successor in zip(UNFINISHED, successors):
            new = self.status(successor)
            self.assertEqual(only(ORDERED, new), only(ORDERED, JOBS[name]["status"]))
            self.assertEqual((new["restarts"], new["shot"]), (number_of(name), self.status(number_of(name))["shot"]))

    def test_its_scenes_and_images_stay_even_when_every_disk_is_replaced(self):
        self.farm.up()
        now = self.status()
        for then, scene in zip(THEN["scenes"], now["scenes"], strict=True):
            self.assertEqual(*(only(("id", "names", "regions", "triangles", "removed"), s) for s in (then, scene)))
        for name in FINISHED:
            keys = (*ORDERED, "state", "submitted_at", "ended_at")
            self.assertEqual(only(keys, self.status(number_of(name))), only(keys, JOBS[name]["status"]))
        self.assertEqual(self.order_again("sky"), number_of("sky"))
        self.assert_images_stay()
        self.assert_scenes_render()
        for command in (("refine", number_of("sky"), "--spp", 16, "--detach"), ("verify", number_of("sky"))):
            self.assert_fails(command, "another version of Ferry, whose pixels differ")

        self.ferry("remove", "--unused")
        for worker in self.farm.processes("worker"):
            self.ferry("drain", worker["name"])
            self.farm.kill(worker)
            self.await_workers(2)
            shutil.rmtree(worker["data_dir"])
            self.farm.restart(worker)
            self.ferry("drain", worker["name"], "--undo")
            self.await_workers(3)
        self.assert_images_stay()
        self.assert_scenes_render()

    def test_its_unfinished_jobs_start_again_and_clients_follow_them(self):
        self.start_all("coordinator")
        running = number_of("running")
        waiter = self.start("wait", running, "-o", "followed.exr")
        status = self.status(running)
        self.assertEqual((status["state"], status["restarted_as"]), ("paused", 0), "it has no new worker yet")
        self.assertIn("starts again as a new job", status["reason"])
        self.start_all("worker")
        self.assert_each_was_restarted_once()

        successor = self.await_restart("running")
        for shown in (self.ferry("status", running), self.ferry("status")):
            self.assertIn(f"started again as job {successor}", shown.stdout)
        self.assertIn(f"started again as job {successor}", waiter.communicate()[1])
        self.assertEqual(waiter.returncode, 0)
        self.assert_same_image("followed.exr", self.reference(*STAGE, "--spp", 4096, "--seed", 7))
        self.ferry("verify", successor)
        self.assert_fails(("refine", running, "--spp", 5000, "--detach"), f"as job {successor}")
        self.assertIn("started again", self.ferry("preview", number_of("paused"), "-o", "old.exr").stderr)
        for name in ("running", "paused", "refining"):
            self.assertEqual(self.order_again(name), self.await_restart(name))

        # The draft that this one refines is still there, and none of its samples may be used.
        job = ferry.Farm(self.farm.file, program=str(FERRY)).job(number_of("refining"))
        job.resume()
        self.assertEqual(job.wait()["job"], self.await_restart("refining"))
        job.save(self.folder / "refined.exr")
        self.assert_same_image("refined.exr", self.reference(*STAGE, "--spp", 4096))

        self.ferry("priority", number_of("orphan"), 5)
        self.ferry("resume", number_of("orphan"))
        traced = self.await_status(self.await_restart("orphan"), lambda s: s["progress"] > 0, "its first samples")
        self.assertEqual(traced["priority"], 5)
        self.assertIn(traced["state"], ("running", "done"))
        # A stored frame cannot be made to last, so the job that is cancelled is one that cannot have finished.
        self.ferry("cancel", number_of("paused"))
        self.assert_fails(("wait", number_of("paused")), f"job {self.await_restart('paused')} was cancelled", expect=1)

    def test_an_old_number_leads_to_the_new_job_after_it_has_expired(self):
        self.farm.up()
        old, successor = number_of("paused"), self.await_restart("paused")
        self.ferry("remove", JOBS["paused"]["status"]["scene"], "--images")
        self.farm.up()
        self.assertNotIn(old, self.job_numbers())
        self.assertEqual(self.await_restart("paused"), successor)
        self.assertIn(f"started again as job {successor}", self.ferry("status", old).stdout)
        self.ferry("cancel", old)
        self.assert_fails(("wait", old), f"job {successor} was cancelled", expect=1)

    def test_an_upgrade_that_is_killed_again_and_again_loses_nothing(self):
        """Each try runs a fifth longer, until one has got as far as the restarts."""
        seconds = 0.1
        while sum(key.startswith(b"/ferry/data/jobs/") for key in records_of(self.farm) if key != VERSION_BAR) == len(JOBS):
            self.assertLess(seconds, 60)
            self.start_all("coordinator")
            self.start_all("worker")
            time.sleep(seconds := 1.2 * seconds)
            stop_nodes(self.farm)
        self.farm.up()
        self.assert_each_was_restarted_once()
        self.assert_images_stay()
        self.assert_scenes_render()

    def test_what_it_inherited_from_before_the_release_is_refused_by_name_and_kept(self):
        key, format_tag = b"/ferry/data/jobs/%010d" % number_of("sky"), b"\xe0\x08"
        sound = records_of(self.farm)[key]
        put_record(self.farm, key, sound + format_tag + b"\0")
        disks = [pathlib.Path(worker["data_dir"]) for worker in self.farm.processes("worker")]
        (disks[0] / "blobs" / (32 * "a")).write_text("a blob that is named by another hash")

        def stored():
            files = {file: file.read_bytes() for disk in disks for file in disk.rglob("*") if file.is_file()}
            return files, {key: value for key, value in records_of(self.farm).items() if b"/data/" in key}

        before = stored()
        self.start_all("worker")
        self.start_all("coordinator")
        for coordinator in self.farm.restarted[-2:]:
            self.assertEqual(coordinator.wait(), 1)
        self.assertEqual(stored(), before)
        with self.assertRaisesRegex(RuntimeError, f"cannot read: job {number_of('sky')}. Nothing has been changed"):
            self.farm.up()
