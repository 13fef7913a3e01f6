"""What the farm calls saved, drained or lost agrees with what its disks have."""

import collections
import os
import pathlib
import shutil
import signal
import time

from farm import FarmTest
from local_farm import wait_until

DRAFT = ("--shot", "street", "--resolution", "96x64", "--spp", 4)


class CopiesTest(FarmTest):
    def copies(self, workers):
        """How many of these workers have each blob."""
        folders = (pathlib.Path(worker["data_dir"], "blobs") for worker in workers)
        return collections.Counter(
            name for folder in folders if folder.exists() for name in os.listdir(folder)
        )

    def await_up(self, count):
        def is_so():
            return sum(worker["up"] for worker in self.status()["workers"]) == count

        wait_until(is_so, f"{count} workers to be up")

    def destroy(self, worker):
        self.farm.kill(worker)
        shutil.rmtree(worker["data_dir"])


class Pushes(CopiesTest):
    def test_a_push_of_a_known_scene_waits_for_its_second_copies(self):
        scene = self.make_harbor(size="10MB")
        *left, lost = self.start_farm(3).processes("worker")
        self.ferry("push", scene, "--name", "draft")
        self.destroy(lost)
        self.await_up(2)
        self.ferry("push", scene, "--name", "final")
        self.assertEqual(set(self.copies(left).values()), {2})

    def test_a_push_that_was_abandoned_holds_up_no_drain(self):
        scene = self.folder / self.make_harbor(size="10MB")
        workers = self.start_farm(3).processes("worker")
        # The push cannot get past a blob that is damaged.
        damaged = min(scene.glob("blobs/*/*"), key=lambda blob: blob.stat().st_size)
        damaged.chmod(0o644)
        damaged.write_bytes(bytes(damaged.stat().st_size))
        self.ferry("push", scene, expect=2)
        self.assertFalse(self.status()["scenes"][0]["was_held"])
        leaver = max(workers, key=lambda worker: len(self.copies([worker])))
        self.ferry("drain", leaver["name"], "--detach")
        wait_until(lambda: any(w["drained"] for w in self.status()["workers"]), "the drain", 60)
        elsewhere = self.copies([worker for worker in workers if worker is not leaver])
        self.assertEqual({elsewhere[blob] for blob in self.copies([leaver])}, {2})


class Restarts(CopiesTest):
    def test_no_region_is_called_lost_because_its_holders_have_just_started(self):
        self.start_farm(6)
        for seed in range(3):
            recipe = ("--size", "10MB", "--region-size", "64KB", "--seed", seed)
            self.ferry("generate", "harbor", *recipe, "--name", f"harbor-{seed}")
        for _ in range(2):
            self.farm.down()
            self.farm.up()
            self.assertEqual([scene["lost_regions"] for scene in self.status()["scenes"]], [0] * 3)


class LostIndex(CopiesTest):
    def test_a_removed_scene_is_collected_while_another_has_lost_its_index(self):
        workers = self.start_farm(2).processes("worker")
        self.ferry("push", self.make_harbor("kept", "10MB"), "--name", "kept")
        [index] = [scene["id"] for scene in self.status()["scenes"]]
        needed = set(self.copies(workers))
        self.ferry("push", self.make_harbor("gone", "10MB", "--seed", 2), "--name", "gone")
        self.farm.down()
        for worker in workers:
            pathlib.Path(worker["data_dir"], "blobs", index).unlink()
        self.farm.up()
        self.ferry("remove", "gone")

        wait_until(lambda: set(self.copies(workers)) <= needed, "the collection")
        self.assertGreaterEqual(set(self.copies(workers)), needed - {index})
        self.ferry("push", "./kept", "--name", "kept")
        wait_until(lambda: set(self.copies(workers)) == needed, "the collection")

    def test_it_holds_up_no_drain_and_the_drain_loses_none_of_its_blobs(self):
        leaver, *others = workers = self.start_farm(3).processes("worker")
        self.ferry("push", self.make_harbor(size="10MB"))
        [index] = [scene["id"] for scene in self.status()["scenes"]]
        self.farm.down()
        for worker in workers:
            pathlib.Path(worker["data_dir"], "blobs", index).unlink()
        had = set(self.copies([leaver]))
        self.farm.up()
        self.ferry("drain", leaver["name"], "--detach")
        wait_until(lambda: any(w["drained"] for w in self.status()["workers"]), "the drain", 120)
        self.assertEqual({self.copies(others)[blob] for blob in had}, {2})


class LoneWorker(CopiesTest):
    def test_an_image_that_was_finished_on_one_disk_outlives_that_disk(self):
        scene = self.make_harbor(size="10MB")
        first, second = self.start_farm(2).processes("worker")
        self.ferry("push", scene)
        # Four jobs that go first keep it from being traced while the farm has two workers.
        long = ("harbor", "--shot", "street", "--spp", 60000, "--priority", 1)
        ahead = [self.detach(*long) for _ in range(4)]
        job = self.detach("harbor", *DRAFT)
        self.farm.kill(first)
        for other in ahead:
            self.ferry("cancel", other)
        self.ferry("wait", job, "-o", "before.exr")

        self.destroy(second)
        self.farm.restart(first)
        self.assertEqual(self.status(job)["least_samples"], 4)
        self.ferry("wait", job, "-o", "after.exr")
        self.assert_same_image("after.exr", self.reference(scene, *DRAFT))


class Churn(CopiesTest):
    def test_losses_seven_seconds_apart_lose_no_region(self):
        scene = self.make_harbor(size="10MB")
        workers = self.start_farm(5).processes("worker")
        self.ferry("push", scene, "--name", "harbor")
        blobs = set(self.copies(workers))
        for _ in range(3):
            self.destroy(workers.pop())
            time.sleep(7)
        self.assertEqual(set(self.copies(workers)), blobs)
        self.assert_farm_renders(("harbor", *DRAFT), self.reference(scene, *DRAFT))


class Reclaims(CopiesTest):
    def test_workers_that_are_terminated_together_hand_over_their_last_copies(self):
        scene = self.make_harbor(size="10MB")
        workers = self.start_farm(5).processes("worker")
        self.ferry("push", scene, "--name", "harbor")
        blobs = set(self.copies(workers))
        self.assertNotEqual(set(self.copies(workers[:2])), blobs)
        for worker in workers[2:]:
            self.farm.signal(worker, signal.SIGTERM)
        self.await_up(2)
        self.assertEqual(set(self.copies(workers[:2])), blobs)
        self.assert_farm_renders(("harbor", *DRAFT), self.reference(scene, *DRAFT))

    def test_with_three_copies_any_two_workers_may_be_destroyed(self):
        scene = self.make_harbor(size="10MB")
        workers = self.start_farm(4, copies=3).processes("worker")
        self.ferry("push", scene, "--name", "harbor")
        self.assertEqual(min(self.copies(workers).values()), 3)
        for worker in workers[:2]:
            self.destroy(worker)
        self.assert_farm_renders(("harbor", *DRAFT), self.reference(scene, *DRAFT))
