"""The base of the tests that need a farm."""

import atexit
import contextlib
import functools
import json
import os
import shutil
import sys
import tempfile

from harness import FERRY, FerryTest
from local_farm import LocalFarm, wait_until

ALL_AOVS = ("--aovs", "albedo,normal,depth,light_groups,cryptomatte")
DRAFT_RATIO = 32  # A frame has this many times the samples of the draft that is timed for it.


class FarmTest(FerryTest):
    """Commands go to the farm that was started last, `self.farm`. It ends with the test."""

    farm = None

    def start_farm(self, workers, threads=1, memory="128MB", replicas="2%", secure=False, copies=2, store=None,
                   outputs=None):
        """By default the tests' small scenes are copied no more freely than a big one would be."""
        if self.farm:
            self.farm.down()
        folder = self.folder / f"farm-{len(list(self.folder.glob('farm-*')))}"
        self.farm = self.enterContext(LocalFarm(FERRY, folder))
        size = ("--workers", workers, "--worker-threads", threads, "--worker-memory", memory)
        extras = (["--secure"] if secure else []) + (["--store", store] if store else [])
        extras += ["--outputs", outputs] if outputs else []
        self.farm.up(*size, "--copies", copies, "--replicas", replicas, *extras)
        self.addCleanup(self.show_logs_if_failed, self.farm)
        return self.farm

    def give_coordinators(self, *options):
        for coordinator in self.farm.processes("coordinator"):
            self.farm.kill(coordinator)
            coordinator["command"] += map(str, options)
            self.farm.restart(coordinator)
            self.addCleanup(self.farm.kill, coordinator)  # `farm down` goes by the old command.

    def run(self, result=None):
        self.result, self.earlier_troubles = result, len(result.errors + result.failures)
        return super().run(result)

    def show_logs_if_failed(self, farm):
        if len(self.result.errors + self.result.failures) > self.earlier_troubles:
            print(farm.ends_of_logs(), file=sys.stderr)

    def start(self, *arguments, **options):
        environment = os.environ | {"FERRY_FARM": str(self.farm.file) if self.farm else ""}
        return super().start(*arguments, **({"env": environment} | options))

    def files(self):
        return [name for name in super().files() if not name.startswith("farm-")]

    def make_harbor(self, folder="baked", size="20MB", *options):
        """In regions so small that most rays leave the worker that they were born on."""
        recipe = ("--size", size, "--region-size", "64KB", *options)
        self.ferry("generate", "harbor", *recipe, "--threads", 2, "-o", folder)
        return folder

    def status(self, *job):
        return json.loads(self.ferry("status", *job, "--json").stdout)

    def job_numbers(self) -> list[int]:
        """Those of the farm's jobs, in the order in which they were submitted."""
        return [job["job"] for job in self.status()["jobs"]]

    def detach(self, *arguments):
        stdout = self.ferry("submit", *arguments, "--detach").stdout
        self.assertRegex(stdout, r"\A\d+\n\Z")
        return int(stdout)

    def await_status(self, job, condition, what):
        return wait_until(lambda: condition(status := self.status(job)) and status, what)

    def lasting(self, scene, frame, cpu_seconds):
        """Returns the frame's options, which end with its samples. Those are doubled until tracing takes at least
        `cpu_seconds`, so that a test can act in mid-frame however fast the kernel is. A small draft gives the speed."""
        *options, samples = frame

        def cost(spp):
            self.ferry("render", scene, *options, spp, "--threads", 1, "-o", "timed.exr", "--stats", "timed.json")
            return json.loads((self.folder / "timed.json").read_text())["cpu_s"]

        loading = cost(1)
        while (cost(1 + samples // DRAFT_RATIO) - loading) * DRAFT_RATIO < cpu_seconds:
            samples *= 2
        return (*options, samples)

    def await_progress(self, job, least):
        """Returns the job's status in mid-frame. Its frame must be `lasting`, or too large to finish."""
        status = self.await_status(job, lambda s: s["progress"] >= least, f"progress of {least}")
        self.assertEqual(status["state"], "running", "the frame is too small for this test")
        return status

    def reference(self, *arguments, name="reference.exr"):
        self.ferry("render", *arguments, "--threads", self.processors, "-o", name)
        return name

    def assert_same_image(self, name, reference):
        self.ferry("diff", name, reference)

    def assert_farm_renders(self, arguments, reference):
        """Returns the job's --stats."""
        self.ferry("submit", *arguments, "-o", "farm.exr", "--stats", "stats.json")
        self.assert_same_image("farm.exr", reference)
        (self.folder / "farm.exr").unlink()
        return json.loads((self.folder / "stats.json").read_text())


@functools.cache
def shared_farm(replicas: str) -> LocalFarm:
    """It ends with the process."""
    stack = contextlib.ExitStack()
    atexit.register(stack.close)
    # A TemporaryDirectory would remove itself at the exit, before the farm in it had been stopped.
    folder = tempfile.mkdtemp(prefix="ferry-test-")
    stack.callback(shutil.rmtree, folder)
    farm = stack.enter_context(LocalFarm(FERRY, os.path.join(folder, "farm")))
    return farm.up("--workers", 4, "--worker-threads", 1, "--worker-memory", "128MB", "--replicas", replicas)


class SharedFarmTest(FarmTest):
    """For tests that only render. CTest runs all of these in one process, so they share two farms."""

    def use_farm(self, replicas: str) -> None:
        """`replicas` is "on" or "off"."""
        self.farm = shared_farm(replicas)
        self.addCleanup(self.show_logs_if_failed, self.farm)

    def assert_edits_reuse_hits(self, scene, shots):
        """A lone worker must reuse the hits at every edit. Several reuse those of a tiny frame two times
        in three, since its few pieces go to whoever is ready first, so each edit must with one of 30 seeds."""
        def reuses(shot):
            frame = (scene, "--shot", self.write_shot(**shot))
            self.ferry("render", *frame, "-o", "alone.exr")
            return self.assert_farm_renders(frame, "alone.exr")["reused_rays"] > 0

        self.use_farm("on")
        never = set(range(1, len(shots)))
        for seed in range(30):
            reused = {step for step, shot in enumerate(shots) if reuses(shot | {"seed": seed})}
            self.assertNotIn(0, reused)
            never -= reused
            if not never:
                break
        self.assertEqual(never, set())
        self.farm = None
        self.start_farm(1, replicas="on")
        self.assertEqual([reuses(shot) for shot in shots], [False] + [True] * (len(shots) - 1))
