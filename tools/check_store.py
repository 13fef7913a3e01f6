#!/usr/bin/python3
"""Destroys the workers of a farm on this machine whose store is a real S3 server.

First half of them go in mid-frame, then one is replaced every 3 s, and then all go. Every image must
equal that of one process, no count may fall, and no job may pause.
"""

import argparse
import concurrent.futures
import json
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
from typing import Any

REPO = pathlib.Path(__file__).resolve().parents[1]
sys.dont_write_bytecode = True
sys.path.insert(0, str(REPO / "tests/system"))

from local_farm import LocalFarm, wait_until
from s3_server import S3Server

CHURN_PERIOD_SECONDS = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ferry", type=os.path.abspath, default=REPO / "build/ferry")
    parser.add_argument("--size", default="300MB")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--worker-memory", default="256MB")
    parser.add_argument("--resolution", default="640x360")
    parser.add_argument("--spp", type=int, default=32)
    parser.add_argument("--churn", type=int, default=600, metavar="SECONDS")
    parser.add_argument("--logs", help="a folder in which to keep the farm's logs")
    return parser.parse_args()


class Trial:
    def __init__(self, options: argparse.Namespace, folder: pathlib.Path, farm: LocalFarm) -> None:
        self.options, self.folder, self.farm = options, folder, farm
        self.shot = ("--shot", "waterfront", "--resolution", options.resolution, "--spp", options.spp)
        self.workers = farm.processes("worker")
        self.jobs: list[str] = []

    def ferry(self, *arguments: object) -> str:
        command = [self.options.ferry, *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, cwd=self.folder, check=False)
        if result.returncode:
            raise RuntimeError(f"`ferry {arguments[0]}` exited {result.returncode}: {result.stdout}{result.stderr}")
        return result.stdout

    def add(self, count: int) -> None:
        self.workers += [self.farm.add_worker(f"new-{len(self.farm.added)}") for _ in range(count)]

    def destroy(self, count: int) -> None:
        self.farm.destroy(*self.workers[:count])
        del self.workers[:count]

    def check_image(self, job: str) -> None:
        self.ferry("wait", job, "-o", "farm.exr")
        self.ferry("diff", "farm.exr", "reference.exr")

    def frame(self, victims: int = 0) -> float:
        """Returns its seconds. The victims go when it is two fifths done."""
        job = self.ferry("submit", "harbor", *self.shot, "--detach").strip()
        self.jobs.append(job)
        counts: list[int] = []

        def look() -> dict[str, Any] | None:
            nonlocal counts, victims
            status: dict[str, Any] = json.loads(self.ferry("status", job, "--json"))
            if status["state"] not in ("queued", "running", "done"):
                raise RuntimeError(f"job {job} is {status['state']}: {status['reason']}")
            if any(now < before for now, before in zip(status["counts"], counts, strict=False)):
                raise RuntimeError(f"a count of job {job} has fallen")
            counts = status["counts"]
            if status["progress"] >= 0.4 and status["state"] == "running":
                self.destroy(victims)
                victims = 0
            time.sleep(0.2)
            return status if status["state"] == "done" else None

        done = wait_until(look, f"job {job}")
        if victims:
            raise RuntimeError("the frame was over too soon; give it more --spp")
        self.check_image(job)
        return float(done["ended_at"] - done["submitted_at"])

    def churn(self) -> None:
        start = time.monotonic()
        for due in range(0, self.options.churn, CHURN_PERIOD_SECONDS):
            time.sleep(max(0, start + due - time.monotonic()))
            self.destroy(1)
            self.add(1)

    def run(self) -> None:
        self.ferry("generate", "harbor", "--size", self.options.size, "--region-size", "256KB", "-o", "baked")
        self.ferry("render", "baked", *self.shot, "-o", "reference.exr")
        self.ferry("push", "baked", "--name", "harbor")
        print(f"With no fault, frames took {self.frame():.1f} and {self.frame():.1f} s.", flush=True)

        half = len(self.workers) // 2
        print(f"With {half} workers destroyed in mid-frame, one took {self.frame(half):.1f} s.", flush=True)
        self.add(half)

        with concurrent.futures.ThreadPoolExecutor() as pool:
            churning = pool.submit(self.churn)
            times = [self.frame()]
            while not churning.done():
                times.append(self.frame())
            churning.result()
        print(f"Under churn, {len(times)} frames took from {min(times):.1f} to {max(times):.1f} s.", flush=True)

        self.destroy(len(self.workers))
        self.add(self.options.workers)
        old_jobs = list(self.jobs)
        print(f"After all were destroyed, the first frame took {self.frame():.1f} s.", flush=True)
        for job in old_jobs:
            self.check_image(job)
        print(f"Every image was exact, and so are the {len(old_jobs)} old ones when fetched again.")


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="ferry-store-") as name:
        folder = pathlib.Path(name)
        server = S3Server(folder / "s3")
        try:
            server.start()
            with LocalFarm(options.ferry, folder / "farm") as farm:
                os.environ.update(server.environment, FERRY_FARM=str(farm.file))
                size = ("--workers", options.workers, "--worker-memory", options.worker_memory)
                Trial(options, folder, farm.up(*size, "--store", server.location())).run()
        finally:
            server.close()
            for log in folder.glob("farm/**/*.log") if options.logs else ():
                shutil.copy(log, options.logs)


if __name__ == "__main__":
    main()
