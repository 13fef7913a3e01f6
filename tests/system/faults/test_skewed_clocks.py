"""Nothing depends on a few machines' time of day."""

import os
import struct
import sys
import types

from gates import TRIANGLE, GatedTest
from harness import ROOT
from local_farm import wait_until
from test_etcd_members import option
from test_forgotten_records import RestoreTest

sys.path.append(str(ROOT / "tools/history"))
from clock import Clock


class SkewTest(GatedTest, RestoreTest):
    def set_ahead(self, nodes, seconds):
        if "FERRY_SANITIZED" in os.environ:
            self.skipTest("a sanitizer's library must be loaded first")
        clock = Clock(self.folder / "offset", types.SimpleNamespace(choice=lambda _: seconds), has_certificates=False)
        for node in nodes:
            self.restart_with(node, LD_PRELOAD=str(clock.library), CLOCK_OFFSET=str(clock.file))

    def push_city(self, depth):
        self.ferry("push", self.write("city.pbrt", TRIANGLE.replace("5", str(depth))))
        return self.names()["city"]

    def push_on_both_sides_of_a_rollback(self, old, meanwhile=lambda: None):
        """Returns the later scene, which is pushed while the `old` workers are down."""
        self.push_city(2)
        self.push_triangle()
        for worker in old:
            self.farm.kill(worker)
        self.restore(stopped=old)
        for name in "new-0", "new-1":
            self.farm.add_worker(name)
        self.await_workers(2)
        meanwhile()
        last = self.push_city(3)
        for worker in old:
            self.farm.restart(worker)
        wait_until(lambda: "triangle" in self.names(), "the records to be taken back")
        return last


class Ahead(SkewTest):
    def test_an_image_comes_from_s3(self):
        self.start_farm(1, store=self.start_s3())
        self.push_triangle()
        job = self.finished_job()
        self.farm.destroy(*self.farm.processes("worker"))
        self.set_ahead(self.farm.processes("coordinator"), 20 * 60)
        self.farm.leader()
        self.ferry_within(10, "wait", job, "-o", "out.exr")

    def test_a_push_that_etcd_forgot_does_not_undo_a_later_one(self):
        old = self.start_farm(2).processes("worker")
        self.push_city(1)
        self.back_up()
        self.set_ahead(self.farm.processes("coordinator"), 3600)
        last = self.push_on_both_sides_of_a_rollback(old)
        self.assertEqual(self.names()["city"], last)


class Votes(SkewTest):
    def test_one_worker_does_not_speak_for_its_rack(self):
        wrong = self.start_farm(2).processes("worker")
        right = [self.farm.add_worker(f"worker-{i}", domain=option(wrong[i % 2], "--domain")) for i in range(2, 6)]
        self.await_workers(6)
        self.push_city(1)
        self.back_up()
        self.set_ahead(wrong, 3600)
        for coordinator in self.farm.processes("coordinator"):
            self.restart_with(coordinator)
        self.await_workers(6)
        last = self.push_on_both_sides_of_a_rollback(wrong + right)
        self.assertEqual(self.names()["city"], last)

    def test_a_leader_is_outvoted_though_its_first_change_came_before_the_workers(self):
        old = self.start_farm(2).processes("worker")
        self.push_city(1)
        job = self.detach("city", "--resolution", "512x512", "--spp", 60000)
        self.back_up()
        self.farm.kill(old[1])
        self.set_ahead(self.farm.processes("coordinator"), 3600)
        self.ferry("cancel", job)
        self.farm.restart(old[1])
        self.await_workers(2)
        last = self.push_on_both_sides_of_a_rollback(old)
        self.assertEqual(self.names()["city"], last)


class Behind(SkewTest):
    def set_the_leaders_machine_back(self):
        """One of the two workers is on it, so the other is outvoted."""
        self.set_ahead([self.farm.added[0], *self.farm.processes("coordinator")], -3600)
        other = self.write("other.pbrt", TRIANGLE.replace("5", "4"))
        wait_until(lambda: self.ferry("push", other, expect=None).returncode == 0, "both workers to take a push")

    def test_a_push_outlasts_the_rest_of_the_term_that_was_backed_up(self):
        old = self.start_farm(2).processes("worker")
        self.push_city(1)
        self.back_up()
        last = self.push_on_both_sides_of_a_rollback(old, self.set_the_leaders_machine_back)
        self.assertEqual(self.names()["city"], last)

    def test_a_push_outlasts_a_later_term_once_the_clock_has_been_set_right(self):
        def set_back_and_right():
            self.set_the_leaders_machine_back()
            with open(self.folder / "offset", "r+b") as file:
                file.write(struct.pack("q", 0))

        old = self.start_farm(2).processes("worker")
        self.push_city(1)
        self.back_up()
        for coordinator in self.farm.processes("coordinator"):
            self.restart_with(coordinator)
        self.await_workers(2)
        last = self.push_on_both_sides_of_a_rollback(old, set_back_and_right)
        self.assertEqual(self.names()["city"], last)
