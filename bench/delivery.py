"""Measures what the client adds to a frame: the time from the start of `ferry submit` until its file
is on the disk, less the time between the farm's taking the job and finishing it. The farm has
secrets, and the clients have cores of their own.
Paths are cheap, so that a few cores finish tiles about as fast as a big farm does. It exits 1 if an image differs."""

import argparse
import concurrent.futures
import json
import os
import pathlib
import statistics
import subprocess
import sys
import tempfile
import time

from harbor_bench import ROOT, LocalFarm

FRAMES = {"draft": ("1920x1080", 1), "4K": ("3840x2160", 4)}


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--client-cores", type=int, default=4, help="that all the clients share")
    add("--workers", type=int, default=24)
    add("--artists", type=int, nargs="+", default=[1, 6], help="how many submit at once")
    add("--repeats", type=int, default=3)
    add("--work", help="where the temporary folder goes")
    add("--ferry", type=pathlib.Path, default=ROOT / "build/ferry")
    return parser.parse_args()


def shot_options(frame):
    resolution, samples = FRAMES[frame]
    return ("--resolution", resolution, "--spp", samples, "--bounces", 1)


class Trial:
    def __init__(self, options, folder):
        self.program = options.ferry.resolve()
        self.folder = folder
        cores = sorted(os.sched_getaffinity(0))
        self.client_cores = cores[: options.client_cores]
        self.farm_cores = cores[options.client_cores :] or cores

    def ferry(self, *arguments, cores=None):
        pinned = ("taskset", "-c", ",".join(map(str, cores))) if cores else ()
        command = [*pinned, self.program, *map(str, arguments)]
        environment = os.environ | {"FERRY_FARM": "farm/farm.json"}
        result = subprocess.run(command, cwd=self.folder, env=environment, capture_output=True)
        if result.returncode != 0:
            sys.exit((result.stdout + result.stderr).decode())

    def added_seconds(self, frame, artist):
        outputs = ("-o", f"{artist}.exr", "--stats", f"{artist}.json", "--artist", artist)
        start = time.time()
        self.ferry("submit", "harbor", *shot_options(frame), *outputs, cores=self.client_cores)
        wall = (self.folder / f"{artist}.exr").stat().st_ctime - start  # When it was renamed.
        return wall - json.loads((self.folder / f"{artist}.json").read_text())["done_s"]

    def all_at_once(self, frame, count):
        artists = [f"artist-{number}" for number in range(count)]
        with concurrent.futures.ThreadPoolExecutor(count) as pool:
            added = list(pool.map(lambda artist: self.added_seconds(frame, artist), artists))
        for artist in artists:
            self.ferry("diff", f"{frame}.exr", f"{artist}.exr")
            (self.folder / f"{artist}.exr").unlink()
        return added


def main(options, folder):
    trial = Trial(options, folder)
    trial.ferry("generate", "harbor", "--size", "100MB", "-o", "baked")
    for frame in FRAMES:
        trial.ferry("render", "baked", *shot_options(frame), "-o", f"{frame}.exr")
    everywhere = os.sched_getaffinity(0)
    with LocalFarm(trial.program, folder / "farm") as farm:
        os.sched_setaffinity(0, trial.farm_cores)
        farm.up("--workers", options.workers, "--worker-memory", "512MB", "--secure")
        os.sched_setaffinity(0, everywhere)
        trial.ferry("push", "baked", "--name", "harbor")
        trial.all_at_once("draft", 1)
        for frame in FRAMES:
            for count in options.artists:
                added = [s for _ in range(options.repeats) for s in trial.all_at_once(frame, count)]
                figures = f"median {statistics.median(added):.3f} s, worst {max(added):.3f} s"
                print(f"{frame}, {count} at once: {figures}", flush=True)


if __name__ == "__main__":
    chosen = parse_options()
    with tempfile.TemporaryDirectory(prefix="ferry-bench-", dir=chosen.work) as temporary:
        main(chosen, pathlib.Path(temporary))
