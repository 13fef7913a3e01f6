"""Times a tiny frame under a sky that the farm has never seen, so that what is measured is the
sky's way to the workers. It also times the same sky again, and another artist's tiny frame submitted
just after. It exits 1 if an image differs from one process's."""

import argparse
import json
import os
import pathlib
import statistics
import subprocess
import sys
import tempfile
import time

import numpy as np
from harbor_bench import ROOT, LocalFarm


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--workers", type=int, default=64)
    add("--sky-width", type=int, default=2048, help="in pixels; its height is half")
    add("--repeats", type=int, default=3)
    add("--work", help="where the temporary folder goes")
    add("--ferry", type=pathlib.Path, default=ROOT / "build/ferry")
    return parser.parse_args()


class Trial:
    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        # A tile for each worker, so that the frame waits for every one of them.
        self.frame = ("--resolution", f"{32 * options.workers}x2", "--spp", 1, "--bounces", 1)
        self.seeds = iter(range(1, 1 << 30))
        self.checks = []

    def ferry(self, *arguments):
        command = [self.options.ferry.resolve(), *map(str, arguments)]
        environment = os.environ | {"FERRY_FARM": "farm/farm.json"}
        done = subprocess.run(command, cwd=self.folder, env=environment, capture_output=True)
        if done.returncode != 0:
            sys.exit(f"ferry {arguments[0]} exited {done.returncode}: {done.stderr.decode()}")
        return done.stdout.decode().strip()

    def write_shot(self, name, **sky):
        shot = {"lights": [{"type": "environment", **sky}]}
        (self.folder / name).write_text(json.dumps(shot))
        return name

    def write_sky(self, number):
        width, name = self.options.sky_width, f"sky-{number}.pfm"
        pixels = np.random.default_rng().random((width // 2, width, 3), dtype=np.float32)
        (self.folder / name).write_bytes(f"PF\n{width} {width // 2}\n-1\n".encode() + pixels.tobytes())
        return self.write_shot(f"sky-{number}.json", image=name)

    def submit(self, shot, artist):
        order = ("--shot", shot, "--seed", next(self.seeds), *self.frame)
        job = self.ferry("submit", "harbor", *order, "--artist", artist, "--detach")
        self.checks.append((job, order))
        return job

    def seconds_on_farm(self, job):
        """From the job's acknowledgement until it is done."""
        self.ferry("wait", job, "-o", f"job-{job}.exr")
        status = json.loads(self.ferry("status", job, "--json"))
        return status["ended_at"] - status["submitted_at"]

    def check_images(self):
        for job, order in self.checks:
            self.ferry("render", "baked", *order, "-o", "reference.exr")
            self.ferry("diff", f"job-{job}.exr", "reference.exr")


def stored_bytes(folder):
    return sum(file.stat().st_size for file in folder.glob("**/blobs/*") if file.is_file())


def measure(trial):
    trial.ferry("generate", "harbor", "--size", "20MB", "-o", "baked")
    trial.ferry("push", "baked", "--name", "harbor")
    plain = trial.write_shot("plain.json")
    trial.seconds_on_farm(trial.submit(plain, "bob"))
    before = stored_bytes(trial.folder / "farm")
    times = {"new sky": [], "draft beside it": [], "same sky": []}
    for number in range(trial.options.repeats):
        sky = trial.write_sky(number)
        jobs = [trial.submit(sky, "ann"), trial.submit(plain, "bob")]
        times["new sky"].append(trial.seconds_on_farm(jobs[0]))
        times["draft beside it"].append(trial.seconds_on_farm(jobs[1]))
        times["same sky"].append(trial.seconds_on_farm(trial.submit(sky, "ann")))
        time.sleep(1)
    stored = stored_bytes(trial.folder / "farm") - before
    trial.check_images()
    print(f"On the workers' disks: {stored / trial.options.repeats / 2**20:.0f} MB a sky")
    for name, seconds in times.items():
        runs = " ".join(f"{one:.2f}" for one in seconds)
        print(f"{name}: median {statistics.median(seconds):.3f} s ({runs})")


def main():
    options = parse_options()
    with tempfile.TemporaryDirectory(prefix="ferry-sky-", dir=options.work) as name:
        folder = pathlib.Path(name)
        with LocalFarm(options.ferry.resolve(), folder / "farm") as farm:
            farm.up("--workers", options.workers, "--worker-memory", "1GB")
            measure(Trial(options, folder))


if __name__ == "__main__":
    main()
