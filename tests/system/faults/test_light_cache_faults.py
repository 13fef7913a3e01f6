"""A node that is lost while a light cache is trained, or the loss of the cache, changes no bit."""

import pathlib
import signal

from test_farm_light_cache import SMALL, CachedFarmTest


class LightCacheFaults(CachedFarmTest):
    processors = 4

    def begin_training(self, **farm):
        self.start_with_harbor(4, **farm)
        self.frame = (*self.cached(1 << 20), *SMALL)
        job = self.detach("harbor", *self.frame)
        status = self.await_status(job, lambda s: s.get("training", 1) > 0.1, "the training")
        self.assertLess(status.get("training", 1), 0.9, "the training is too small for this test")
        return job

    def begin_frame(self):
        self.start_with_harbor(4)
        self.frame = (*self.cached(), "--resolution", "160x90", "--spp", 256)
        job = self.detach("harbor", *self.frame)
        self.await_progress(job, 0.01)
        return job

    def assert_delivers(self, job, *more, samples=None):
        self.ferry("wait", job, "-o", "out.exr")
        self.assert_same_image("out.exr", self.reference("baked", *self.frame[:-1], samples or self.frame[-1], *more))

    def lose_the_cache(self, job):
        """The workers are restarted, so that none has it in memory."""
        blob = self.status(job)["light_cache"]["id"]
        workers = self.farm.processes("worker")
        for worker in workers:
            self.farm.kill(worker)
        for worker in workers:
            for copy in pathlib.Path(worker["data_dir"]).rglob(f"*{blob[2:]}*"):
                copy.unlink()
            self.farm.restart(worker)


class InTheTraining(LightCacheFaults):
    processors = 4

    def test_a_worker_is_destroyed(self):
        job = self.begin_training()
        self.farm.destroy(self.farm.processes("worker")[1])
        self.assert_delivers(job)

    def test_a_worker_is_frozen_and_the_leader_is_killed(self):
        job = self.begin_training()
        self.farm.signal(self.farm.processes("worker")[2], signal.SIGSTOP)
        self.farm.kill(self.farm.leader()[0])
        self.assert_delivers(job)

    def test_a_backup_is_restored_on_new_machines(self):
        store = self.folder / "store"
        training = self.begin_training(store=store)
        self.ferry("pause", training)
        done = self.detach("harbor", *self.frame, "--seed", 1)
        self.ferry("wait", done)
        name = self.ferry("backup").stdout.strip()
        self.start_farm(3, store=store)
        self.ferry("restore", name)
        self.ferry("resume", training)
        self.assert_delivers(training)
        self.ferry("verify", done)
        refined = int(self.ferry("refine", done, "--spp", 6, "--detach").stdout)
        self.assert_delivers(refined, "--seed", 1, samples=6)


class InTheFrame(LightCacheFaults):
    processors = 4

    def test_a_worker_is_destroyed_and_the_leader_is_killed(self):
        job = self.begin_frame()
        self.farm.destroy(self.farm.processes("worker")[0])
        self.farm.kill(self.farm.leader()[0])
        self.assert_delivers(job)

    def test_every_copy_of_the_cache_is_lost(self):
        job = self.begin_frame()
        self.lose_the_cache(job)
        self.assert_delivers(job)
        self.assertIn("has lost its light cache", self.farm.ends_of_logs(1000))

        self.lose_the_cache(job)
        self.assertIn("nothing was taken as given", self.ferry("verify", job, "--crops", 2).stdout)
        self.assert_delivers(int(self.ferry("refine", job, "--spp", 260, "--detach").stdout), samples=260)
