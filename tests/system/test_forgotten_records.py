"""What etcd forgets when it goes back in time comes back from the workers."""

import base64
import json
import pathlib
import shutil

from farm import FarmTest
from local_farm import wait_until
from test_etcd_members import encode, option

SMALL = ("--shot", "waterfront", "--resolution", "64x36", "--spp", 2)
LONG = ("--shot", "waterfront", "--resolution", "64x36", "--spp", 60000)
NEXT_JOB_IS_1999 = b"\x18\xcf\x0f"  # A field of a FarmRecord.
EVERYTHING = {"key": encode(b"/ferry/"), "range_end": encode(b"/ferry0")}


class Restored(FarmTest):
    processors = 2

    def ask_etcd(self, call, **request):
        url = option(self.farm.processes("etcd")[0], "--listen-client-urls")
        with self.farm.open(f"{url}/v3/kv/{call}", json.dumps(request).encode()) as answer:
            return json.load(answer)

    def back_up(self):
        self.backup = self.ask_etcd("range", **EVERYTHING)["kvs"]

    def restore(self, stopped=()):
        """The workers that are not to be left stopped are restarted too."""
        nodes = self.farm.processes("coordinator") + self.farm.processes("worker")
        for node in nodes:
            self.farm.kill(node)
        self.ask_etcd("deleterange", **EVERYTHING)
        for record in self.backup:
            self.ask_etcd("put", key=record["key"], value=record.get("value", ""))
        for node in reversed(nodes):
            if node not in stopped:
                self.farm.restart(node)

    def states(self):
        return {job["job"]: job["state"] for job in self.status()["jobs"]}

    def names(self):
        return {name: scene["id"] for scene in self.status()["scenes"] for name in scene["names"]}

    def await_recall(self, times=1):
        def is_done():
            logs = (pathlib.Path(node["log"]).read_text() for node in self.farm.processes("coordinator"))
            return sum(log.count("records that etcd has forgotten") for log in logs) >= times

        wait_until(is_done, "the records to be taken back", 60)

    def test_jobs_scenes_and_orders_all_come_back(self):
        self.start_farm(3)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        self.ferry("push", self.make_harbor("gone", "11MB"), "--name", "gone")
        cancelled, paused = self.detach("harbor", *LONG), self.detach("harbor", *LONG)
        removed = self.detach("gone", *SMALL)
        self.ferry("wait", removed, "-o", "removed.exr")
        self.back_up()

        self.ferry("cancel", cancelled)
        self.ferry("pause", paused)
        self.ferry("remove", "gone", "--images")
        self.ferry("push", self.make_harbor("new", "12MB"), "--name", "harbor")
        request = ("harbor", *SMALL, "--request-key", "first")
        done = self.detach(*request)
        self.ferry("wait", done, "-o", "before.exr")
        running = self.detach("harbor", *LONG)
        seen = self.await_status(running, lambda job: job["least_samples"] > 1, "some samples")
        last = self.detach("harbor", *SMALL, "--seed", 1)
        names = self.names()
        self.restore()
        self.await_recall()

        states = self.states()
        self.assertEqual(states.keys(), {cancelled, paused, done, running, last})
        self.assertEqual([states[job] for job in (cancelled, paused)], ["cancelled", "paused"])
        self.assertEqual(self.names(), names)
        self.assertEqual(self.detach(*request), done)
        self.await_status(running, lambda job: job["least_samples"] >= seen["least_samples"], "counts")
        self.ferry("cancel", running)
        self.ferry("wait", done, "-o", "after.exr")
        self.assert_same_image("after.exr", "before.exr")
        self.ferry("wait", last, "-o", "last.exr")
        self.assert_same_image("last.exr", self.reference("new", *SMALL, "--seed", 1))

    def test_they_come_back_late_with_their_keepers_and_undo_nothing(self):
        self.start_farm(5)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        self.back_up()
        self.ferry("push", self.make_harbor("lost", "11MB"), "--name", "harbor")
        self.ferry("submit", "harbor", *SMALL, "-o", "before.exr")
        [forgotten] = self.states()

        def copies_on(worker):
            return list(pathlib.Path(worker["data_dir"], "records").glob("*"))

        def is_marked(worker):
            return pathlib.Path(worker["data_dir"], "library/mark").read_bytes()[24] > forgotten

        workers = self.farm.processes("worker")
        wait_until(lambda: all(map(is_marked, workers)), "the workers to hear of the job")
        for worker in workers:
            self.farm.kill(worker)
        first, second, *keepers = sorted(workers, key=lambda worker: len(copies_on(worker)))
        for copy in copies_on(first) + copies_on(second):  # They have some only after a stall.
            copy.unlink()
        self.restore(stopped=keepers)
        wait_until(
            lambda: sum(worker["up"] for worker in self.status()["workers"]) == 2, "two workers"
        )
        self.assert_fails(["status", forgotten, "--patience", 1], "gone back in time", expect=75)
        self.ferry("push", self.make_harbor("new", "12MB"), "--name", "harbor")
        later, names = self.detach("harbor", *SMALL), self.names()
        self.assertGreater(later, forgotten)

        for keeper in keepers:
            self.farm.restart(keeper)
        self.await_recall()
        self.ferry("wait", forgotten, "-o", "after.exr")
        self.assert_same_image("after.exr", "before.exr")
        self.assertEqual(self.states().keys(), {forgotten, later})
        self.assertEqual(self.names(), names)

    def test_copies_from_before_a_return_to_an_earlier_version_are_not_taken_back(self):
        """That version makes no copies, so nothing would outweigh them. It writes a shorter mark."""
        self.start_farm(3)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        self.back_up()
        names = self.names()
        self.ferry("push", self.make_harbor("tried", "11MB"), "--name", "harbor")
        for worker in self.farm.processes("worker"):
            mark = pathlib.Path(worker["data_dir"], "library/mark")
            wait_until(mark.exists, "a mark")
            self.farm.kill(worker)
            mark.write_bytes(mark.read_bytes()[:24])
        self.restore()
        wait_until(lambda: all(worker["up"] for worker in self.status()["workers"]), "the workers")
        self.assertEqual(self.names(), names)

    def test_a_scene_and_a_paused_job_that_outlast_their_copies_are_copied_again(self):
        def copies():
            folders = (pathlib.Path(worker["data_dir"], "records") for worker in workers)
            return [copy for folder in folders for copy in folder.glob("0*")]

        self.start_farm(3)
        self.back_up()
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        paused, names = self.detach("harbor", *LONG), self.names()
        self.ferry("pause", paused)

        # As if a flood had come and gone, and left 1999 as the next job's number.
        workers = self.farm.processes("worker")
        nodes = self.farm.processes("coordinator") + workers
        for node in nodes:
            self.farm.kill(node)
        for copy in copies():
            copy.unlink()
        [farm] = self.ask_etcd("range", key=encode(b"/ferry/data/farm"))["kvs"]
        self.ask_etcd("put", key=farm["key"], value=encode(base64.b64decode(farm["value"]) + NEXT_JOB_IS_1999))
        self.ask_etcd("deleterange", key=encode(b"/ferry/data/history"))
        for node in nodes:
            self.farm.restart(node)
        last = self.detach("harbor", *SMALL)
        self.assertEqual(last, 1999)
        key = b"jobs/%010d" % paused
        wait_until(lambda: any(key in copy.read_bytes() for copy in copies()), "the job's new copy")

        self.restore()
        self.await_recall()
        self.assertEqual(self.names(), names)
        self.assertEqual(self.states()[paused], "paused")
        self.ferry("wait", last, "-o", "last.exr")

    def test_a_keeper_that_comes_back_last_undoes_no_later_change(self):
        """By then the others have dropped those changes' copies, as they do after a flood."""
        self.start_farm(3)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        self.back_up()
        self.ferry("push", self.make_harbor("lost", "11MB"), "--name", "lost")
        self.ferry("push", "./lost", "--name", "harbor")
        expired, resumed = self.detach("lost", *SMALL), self.detach("./old", *LONG)
        self.ferry("wait", expired, "-o", "expired.exr")
        self.ferry("pause", resumed)
        *others, late = self.farm.processes("worker")
        self.restore(stopped=[late])
        self.await_recall()

        self.ferry("resume", resumed)
        self.ferry("push", self.make_harbor("new", "12MB"), "--name", "harbor")
        self.ferry("remove", "lost", "--images")
        names = self.names()
        for worker in others:
            self.farm.kill(worker)
            shutil.rmtree(pathlib.Path(worker["data_dir"], "records"))
            self.farm.restart(worker)
        self.farm.restart(late)
        self.await_recall(2)
        self.assertEqual(self.names(), names)
        self.await_status(resumed, lambda job: job["state"] == "running", "the job to go on")
        self.assertNotIn(expired, self.states())
