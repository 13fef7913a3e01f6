"""What etcd forgets when it goes back in time comes back from the workers."""

import base64
import contextlib
import json
import pathlib
import shutil

from farm import FarmTest
from local_farm import wait_until
from test_etcd_members import encode, option

SMALL = ("--shot", "waterfront", "--resolution", "64x36", "--spp", 2)
LONG = ("--shot", "waterfront", "--resolution", "64x36", "--spp", 60000)
NEXT_JOB_IS_1999 = b"\x18\xcf\x0f"  # A field of a FarmRecord.
NEXT_JOB_IS_2000 = b"\x18\xd0\x0f"
EVERYTHING = {"key": encode(b"/ferry/"), "range_end": encode(b"/ferry0")}


class RestoreTest(FarmTest):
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


class Restored(RestoreTest):
    processors = 2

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

    def test_a_scene_and_a_paused_job_that_outlast_their_copies_are_copied_again(self):
        def copies():
            folders = (pathlib.Path(worker["data_dir"], "records") for worker in workers)
            return [copy for folder in folders for copy in folder.glob("0*")]

        self.start_farm(3)
        self.back_up()
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        paused, names = self.detach("harbor", *LONG), self.names()
        self.ferry("pause", paused)

        # As if a flood had come and gone, and left 1999 as the next job's place.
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
        [farm] = self.ask_etcd("range", key=farm["key"])["kvs"]
        self.assertIn(NEXT_JOB_IS_2000, base64.b64decode(farm["value"]))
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
        # By its id, since the job went by the folder's own name, harbor, which is still in use.
        self.ferry("remove", self.names()["lost"], "--images")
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


class OnlyTheStore(RestoreTest):
    processors = 2

    def test_a_name_and_a_finished_job_come_back_though_no_worker_has_its_disk(self):
        store = self.folder / "store"
        self.start_farm(2, store=store)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        self.back_up()
        self.ferry("push", self.make_harbor("new", "11MB"), "--name", "harbor")
        job = self.detach("harbor", *SMALL)
        self.ferry("wait", job, "-o", "before.exr")
        names = self.names()
        self.ferry("push", "new", "--name", "last-change")

        def is_stored():
            with contextlib.suppress(FileNotFoundError):
                return any(b"names/last-change" in path.read_bytes() for path in store.glob("*/records/[!.]*"))

        wait_until(is_stored, "the store's copy of the last change")
        self.farm.destroy(*self.farm.processes("worker"))
        self.restore()
        self.await_recall()
        self.assertEqual(self.names()["harbor"], names["harbor"])
        self.ferry("wait", job, "-o", "after.exr")
        self.assert_same_image("after.exr", "before.exr")


class AbsentKeepers(RestoreTest):
    processors = 2

    def last_serial(self):
        [history] = self.ask_etcd("range", key=encode(b"/ferry/data/history"))["kvs"]
        rest = base64.b64decode(history["value"])
        while rest.startswith(b"\n"):  # A span, which ends with its last serial.
            span, rest = rest[: 2 + rest[1]], rest[2 + rest[1] :]
        return int.from_bytes(span[-8:], "little")

    def restore_without_the_keepers(self):
        """Returns them. The other two workers have only their marks of the latest changes."""

        def copies_on(worker):
            return sorted(pathlib.Path(worker["data_dir"], "records").glob("0*"))

        def mark_of(worker):
            mark = pathlib.Path(worker["data_dir"], "library/mark")
            return int.from_bytes(mark.read_bytes()[32:40], "little") if mark.exists() else 0

        def is_copied():
            return any(int(copy.name[-16:], 16) >= serial for worker in workers for copy in copies_on(worker))

        workers, serial = self.farm.processes("worker"), self.last_serial()
        wait_until(is_copied, "a copy of the change")
        wait_until(lambda: min(map(mark_of, workers)) >= serial, "the workers to hear of the change")
        for worker in workers:
            self.farm.kill(worker)
        first, second, *keepers = sorted(workers, key=lambda worker: len(copies_on(worker)))
        for copy in copies_on(first) + copies_on(second):  # They have some only after a stall.
            copy.unlink()
        self.restore(stopped=keepers)
        self.await_log("gone back in time")
        return keepers

    def await_log(self, text):
        logs = [pathlib.Path(node["log"]) for node in self.farm.processes("coordinator")]
        wait_until(lambda: any(text in log.read_text() for log in logs), f"a leader to say '{text}'")

    def assert_waits(self, *command):
        def is_told_why():
            return "gone back in time" in self.ferry(*command, "--patience", 1, expect=75).stderr

        wait_until(is_told_why, "the reason")

    def forget_a_push_and_a_job(self):
        self.start_farm(5)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        self.back_up()
        self.ferry("push", self.make_harbor("lost", "11MB"), "--name", "harbor")
        self.ferry("submit", "harbor", *SMALL, "--request-key", "first", "-o", "before.exr")
        [job] = self.states()
        return job, self.restore_without_the_keepers()

    def test_no_name_or_key_has_its_old_meaning_meanwhile(self):
        job, keepers = self.forget_a_push_and_a_job()
        request = ("harbor", *SMALL, "--request-key", "first")
        self.assert_waits("submit", *request, "--detach")
        self.assert_waits("status", job)
        self.assert_waits("status")
        for keeper in keepers[:2]:
            self.farm.restart(keeper)
        self.assertEqual(self.detach(*request), job)
        self.ferry("submit", "harbor", *SMALL, "-o", "after.exr")
        self.assert_same_image("after.exr", "before.exr")

    def test_the_doctor_and_the_metrics_tell_of_the_wait(self):
        self.forget_a_push_and_a_job()
        self.assert_waits("status")

        def is_told():
            report = self.ferry("doctor", "farm", expect=None)
            return report.returncode == 1 and "turns every command away" in report.stdout

        def is_measured(url):
            with self.farm.open(url + "/metrics") as page:
                return b"ferry_leader_held_up 1" in page.read()

        wait_until(is_told, "the doctor to say so", 120)
        wait_until(lambda: any(map(is_measured, self.farm.record["coordinators"])), "the metric", 120)

    def test_a_cancelled_job_does_not_run_again_meanwhile(self):
        self.start_farm(5)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        job = self.detach("harbor", *LONG)
        self.back_up()
        self.ferry("cancel", job)
        keepers = self.restore_without_the_keepers()
        self.assert_waits("status", job)
        for keeper in keepers:
            self.farm.restart(keeper)
        self.assertEqual(self.status(job)["state"], "cancelled")

    def test_keepers_that_come_back_after_they_were_forgotten_undo_nothing(self):
        forgotten, keepers = self.forget_a_push_and_a_job()
        for keeper in keepers:
            self.assert_waits("status", forgotten)
            self.ferry("forget", keeper["name"])
        wait_until(lambda: all(worker["up"] for worker in self.status()["workers"]), "two workers")
        self.ferry("push", self.make_harbor("new", "12MB"), "--name", "harbor")
        later, names = self.detach("harbor", *SMALL), self.names()
        self.assertNotEqual(later, forgotten)

        for keeper in keepers:
            self.farm.restart(keeper)
        self.await_recall()
        self.ferry("wait", forgotten, "-o", "after.exr")
        self.assert_same_image("after.exr", "before.exr")
        self.assertEqual(self.states().keys(), {forgotten, later})
        self.assertEqual(self.names(), names)

    def test_a_change_that_nobody_who_is_up_has_heard_of(self):
        self.start_farm(4)
        self.ferry("push", self.make_harbor("old", "10MB"), "--name", "harbor")
        workers = self.farm.processes("worker")
        witnesses, absent = workers[:2], workers[2:]
        for worker in absent:
            self.farm.kill(worker)
        self.back_up()
        self.ferry("push", self.make_harbor("new", "11MB"), "--name", "harbor")
        names = self.names()
        self.restore(stopped=witnesses)
        seen = self.ferry("status", "--json", "--patience", 20, expect=None)
        with self.known_bug("nobody-up-knows-of-a-change"):
            scenes = json.loads(seen.stdout)["scenes"] if seen.returncode == 0 else []
            self.assertFalse([s["id"] for s in scenes if s["names"] and s["id"] != names["harbor"]])

        for worker in witnesses:
            self.farm.restart(worker)
        self.await_recall()
        self.assertEqual(self.names(), names)
