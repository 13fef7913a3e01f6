"""The upgrade of docs/operations.md, to a version with another kernel probe."""

import pathlib

from farm import FarmTest
from harness import FERRY
from local_farm import wait_until


class Upgrade(FarmTest):
    def restart_as(self, program, processes):
        for process in processes:
            self.farm.kill(process)
        for process in processes:
            self.farm.restart(process, program)

    def await_doctor(self, words):
        wait_until(lambda: words in self.ferry("doctor", "farm", expect=None).stdout, words)

    def test_it_waits_for_unfinished_jobs_and_keeps_scenes_and_images(self):
        # The name is in the probe scene's index.
        new = self.write("new", FERRY.read_bytes().replace(b"kernel probe sho", b"x" * 16))
        new.chmod(0o755)
        farm = self.start_farm(workers=3)
        coordinators, workers = farm.processes("coordinator"), farm.processes("worker")
        shot = ("--resolution", "64x36", "--spp", 2)
        reference = self.reference(self.make_harbor(size="10MB"), *shot)
        finished = self.detach("baked", *shot)
        self.ferry("wait", finished, "-o", "before.exr")
        unfinished = self.detach("harbor", "--resolution", "640x360", "--spp", 60000)

        # Too soon: the farm keeps the old kernel, and so its old workers.
        self.restart_as(new, coordinators)
        self.await_doctor("Finish the upgrade")
        self.await_doctor("3 of 3 are up")
        self.ferry("cancel", unfinished)

        self.restart_as(new, coordinators)
        for worker in workers:
            log = pathlib.Path(worker["log"])
            wait_until(lambda: "the farm refuses this worker" in log.read_text(), "a refusal")
            farm.restart(worker, new)
        self.await_doctor("3 of 3 are up")
        self.await_doctor("every node has the kernel")
        self.ferry("wait", finished, "-o", "after.exr")
        self.assert_same_image("after.exr", reference)
        self.assert_farm_renders(("harbor", *shot), reference)
