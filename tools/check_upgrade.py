#!/usr/bin/python3
"""Upgrades a real farm from an earlier build of Ferry, by the recipe of docs/operations.md.

    tools/check_upgrade.py OLD_FERRY [NEW_FERRY]

The two must differ in their kernel probes. The farm has finished, paused and running jobs. It is
upgraded, taken back, and upgraded again. No finished image may be lost or changed, no accepted job
may be dropped in silence, and every scene must render, if need be after another push.
"""

import json
import os
import pathlib
import re
import shutil
import struct
import subprocess
import sys
import tempfile

REPO = pathlib.Path(__file__).resolve().parents[1]
sys.dont_write_bytecode = True
sys.path.insert(0, str(REPO / "tests/system"))

from local_farm import LocalFarm, wait_until

PATIENCE = 120
AOVS = "albedo,normal,depth,position,diffuse,specular,emission,light_groups,cryptomatte"
HARBOR = ("harbor", "--size", "20MB", "--region-size", "256KB")
SMALL = ("--resolution", "160x90", "--spp", 4)
ENDLESS = ("--resolution", "320x180", "--spp", 60000)
SAIL = """LookAt 0 0 5 0 0 0 0 1 0 Camera "perspective"
WorldBegin LightSource "infinite" "rgb L" [1 1 1]
Shape "trianglemesh" "point3 P" [-1 -1 0 1 -1 0 %s 1 0] "integer indices" [0 1 2]
"""


def require(condition, message):
    if not condition:
        raise AssertionError(message)


def has_exited(process):
    try:
        return not pathlib.Path(f"/proc/{process['pid']}/cmdline").read_bytes()
    except OSError:
        return True


class Trial:
    def __init__(self, folder, farm):
        self.folder, self.farm = folder, farm
        self.program = farm.ferry
        self.finished, self.unfinished = [], {}

    def ferry(self, *arguments, expect=0, program=None):
        done = subprocess.run(
            [program or self.program, *map(str, arguments)],
            env=os.environ | {"FERRY_FARM": str(self.farm.file)},
            cwd=self.folder,
            capture_output=True,
            text=True,
            timeout=PATIENCE,
        )
        said = f"`ferry {' '.join(map(str, arguments))}` exits {done.returncode}: {done.stderr}"
        require(expect in (None, done.returncode), said)
        return done

    def status(self, *job):
        return json.loads(self.ferry("status", *job, "--json").stdout)

    def submit(self, *arguments):
        return int(self.ferry(*arguments, "--detach").stdout)

    def finish(self, *order: object) -> None:
        self.finished.append(job := self.submit(*order))
        self.ferry("wait", job, "-o", f"{job}.exr")

    def await_workers(self):
        def are_up():
            return all(worker["up"] for worker in self.status()["workers"])

        wait_until(are_up, "the workers", PATIENCE)

    def push(self, scene):
        if scene == "harbor":
            self.ferry("generate", *HARBOR, "--name", scene)
        else:
            self.ferry("push", f"{scene}.pbrt")

    def fill(self):
        for shift, scene in enumerate(("sail", "gone")):
            (self.folder / f"{scene}.pbrt").write_text(SAIL % shift)
        sky = b"PF\n8 4\n-1.0\n" + struct.pack("<96f", *(i / 96 for i in range(96)))
        (self.folder / "sky.pfm").write_bytes(sky)
        lights = [{"type": "environment", "image": "sky.pfm", "group": "sky"}]
        (self.folder / "sky.json").write_text(json.dumps({"lights": lights, "half_floats": True}))
        for scene in ("harbor", "sail", "gone"):
            self.push(scene)

        for order in (
            ("submit", "harbor", *SMALL),
            ("submit", "harbor", *SMALL, "--aovs", AOVS, "--crop", "10,10,150,80"),
            ("submit", "sail", *SMALL, "--aovs", AOVS, "--shot", "sky.json"),
            ("submit", "gone", *SMALL, "--aovs", "cryptomatte"),
        ):
            self.finish(*order)
        self.finish("refine", self.finished[1], "--spp", 40)
        self.ferry("remove", "gone")
        for scene, is_paused in (("sail", True), ("harbor", False)):
            job = self.submit("submit", scene, *ENDLESS)
            wait_until(lambda: self.status(job)["least_samples"] > 0, "a preview", PATIENCE)
            if is_paused:
                self.ferry("pause", job)
            self.unfinished[job] = self.status(job)["least_samples"]

    def switch_to(self, program):
        """Steps 3 and 4 of the recipe."""
        self.program = program
        for coordinator in self.farm.processes("coordinator"):
            self.farm.kill(coordinator)
        for coordinator in self.farm.processes("coordinator"):
            self.farm.restart(coordinator, program)
        wait_until(self.has_judged_its_workers, "every worker to be refused or to join", PATIENCE)
        for worker in self.farm.processes("worker"):
            self.restart(worker)
        self.await_workers()

    def has_judged_its_workers(self):
        """A worker that is refused exits. Any other is then restarted all the same."""
        up = {worker["name"] for worker in self.status()["workers"] if worker["up"]}
        return all(worker["name"] in up or has_exited(worker) for worker in self.farm.processes("worker"))

    def restart(self, worker, with_empty_disk=False):
        if os.path.exists(f"/proc/{worker['pid']}"):
            self.farm.kill(worker)
        if with_empty_disk:
            shutil.rmtree(worker["data_dir"])
        self.farm.restart(worker, self.program)

    def manifests(self, data):
        return re.findall(rb'/manifest\0string\0....(\{".*?"\})', data, re.DOTALL)

    def check_images(self, with_names=True):
        for job in self.finished:
            self.ferry("wait", job, "-o", "again.exr")
            self.ferry("diff", "again.exr", f"{job}.exr")
            before, after = ((self.folder / f"{n}.exr").read_bytes() for n in (job, "again"))
            require(job == 1 or self.manifests(before), f"job {job} never had a manifest")
            if with_names:
                require(self.manifests(after) == self.manifests(before), f"job {job}'s names")
                self.farm.open(f"{self.farm.leader()[1]}/v1/jobs/{job}/bands/0").read()

    def check_unfinished_jobs_are_paused(self):
        for job, least in self.unfinished.items():
            status = self.status(job)
            require(status["state"] == "paused" and "another version" in status["reason"], status)
            require(status["least_samples"] >= least, f"job {job}'s count has fallen")
            self.ferry("preview", job, "-o", "preview.exr")

    def check_the_running_job_goes_on(self):
        job = list(self.unfinished)[-1]
        progress = self.status(job)["progress"]
        wait_until(lambda: self.status(job)["progress"] > progress, "progress", PATIENCE)

    def check_scenes(self):
        self.ferry("generate", *HARBOR, "-o", "harbor-here")
        for scene, here in (("harbor", "harbor-here"), ("sail", "sail.pbrt")):
            first = self.ferry("submit", scene, *SMALL, "-o", "farm.exr", expect=None)
            if first.returncode != 0:
                require("push it again" in first.stderr, f"{scene}: {first.stderr}")
                self.push(scene)
                self.ferry("submit", scene, *SMALL, "-o", "farm.exr")
                self.ferry("render", here, *SMALL, "--threads", 2, "-o", "here.exr")
                self.ferry("diff", "farm.exr", "here.exr")
            print(f"  {scene} renders{' after another push' if first.returncode else ''}")

    def replace_every_disk(self):
        """So the old jobs' tiles and blobs must all have been copied by the new version."""
        self.ferry("remove", "--unused")
        for worker in self.farm.processes("worker"):
            self.ferry("drain", worker["name"])
            self.restart(worker, with_empty_disk=True)
            self.ferry("drain", worker["name"], "--undo")
            self.await_workers()

    def check_shots(self):
        for job in self.finished:
            request = json.dumps(self.status(job)["shot"]).encode()
            self.farm.open(self.farm.leader()[1] + "/v1/blobs/download", request).read()


def run(old, new, folder):
    with LocalFarm(old, folder / "farm") as farm:
        trial = Trial(folder, farm.up("--workers", 4, "--worker-memory", "256MB"))
        try:
            trial.fill()
            print("Upgrading, with a job paused and another running")
            trial.switch_to(new)
            trial.check_images()
            trial.check_unfinished_jobs_are_paused()
            told = trial.ferry("push", "sail.pbrt", program=old, expect=None)
            print(f"  the old client's push exits {told.returncode}: {told.stderr.strip()}")
            require(told.returncode in (0, 2), "the old client is not told why it fails")

            print("Going back")
            trial.switch_to(old)
            trial.check_images(with_names=False)
            trial.check_the_running_job_goes_on()

            print("Upgrading again")
            trial.switch_to(new)
            trial.check_unfinished_jobs_are_paused()
            trial.check_scenes()
            for job in trial.unfinished:
                trial.ferry("cancel", job)

            print("Replacing every disk")
            trial.replace_every_disk()
            trial.check_images()
            trial.check_shots()
            trial.check_scenes()
        except (AssertionError, OSError, subprocess.TimeoutExpired) as failure:
            sys.exit(f"{farm.ends_of_logs()}\nFAILED: {failure}")
    print("Every image stayed, every job was accounted for, and every scene renders.")


def main():
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    old, new = (pathlib.Path(p).resolve() for p in (*sys.argv[1:], REPO / "build/ferry")[:2])
    with tempfile.TemporaryDirectory(prefix="ferry-upgrade-") as folder:
        run(old, new, pathlib.Path(folder))


if __name__ == "__main__":
    main()
