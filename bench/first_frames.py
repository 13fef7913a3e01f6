"""Times the first and the second frame of scenes that are unlike the harbor, on a local farm whose
workers have little memory to spare. Each run has a new farm, and the builds take turns. It fails
if a crop differs from one process's, or the kernel killed a worker."""

import argparse
import json
import pathlib
import subprocess
import sys
import tempfile
import time
from typing import Any

from forest import write_forest
from hall import write_hall
from instances import PROGRAM_BYTES, ROOT, SCENE_SHARE

sys.path.append(str(ROOT / "tests/system"))

from local_farm import LocalFarm

# The samples of each scene make frames of about the same length.
SAMPLES = {"cheap": 64, "uneven": 4, "slivers": 2, "instances": 4, "textures": 8, "forest": 8, "hall": 16, "stage": 32}
LEAST_MEMORY = 64e6


def run(*command: object) -> str:
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout


def bake(options: argparse.Namespace, name: str, baked: pathlib.Path) -> None:
    ferry = options.ferry[0]
    with tempfile.TemporaryDirectory(prefix="ferry-source-") as text:
        source = pathlib.Path(text)
        if name == "forest":
            run(ferry, "bake", write_forest(source, 0.02), "-o", baked)
        elif name == "hall":
            run(ferry, "bake", write_hall(source, objects=600), "-o", baked)
        elif name == "stage":
            run(options.usd_python, ROOT / "bench/walk.py", source, "--tiles", 6, "--frames", 2)
            run(ferry, "bake", source / "walk.usdc", "-o", baked)
        else:
            run(sys.executable, ROOT / "bench/awkward.py", name, "-o", baked, "--ferry", ferry)


def time_frames(options: argparse.Namespace, ferry: str, name: str, baked: pathlib.Path) -> list[dict[str, Any]]:
    geometry = json.loads(run(ferry, "info", baked, "--json"))["geometry_bytes"]
    needed = PROGRAM_BYTES + geometry * (1.15 / options.workers + options.spare / 100) / SCENE_SHARE
    frames = []
    with tempfile.TemporaryDirectory(prefix="ferry-first-") as text, LocalFarm(ferry, f"{text}/farm") as farm:
        image, stats = pathlib.Path(text, "frame.exr"), pathlib.Path(text, "stats.json")
        memory = f"{max(needed, LEAST_MEMORY) / 1e6:.0f}MB"
        farm.up("--workers", options.workers, "--worker-memory", memory, *["--cgroup"] * (not options.no_cgroup))
        run(ferry, "push", baked, "--name", name, "--farm", farm.file)
        for seed in (1, 2):
            time.sleep(options.pause)
            shot = ("--resolution", options.resolution, "--spp", SAMPLES[name], "--bounces", 8, "--seed", seed)
            run(ferry, "submit", name, *shot, "-o", image, "--stats", stats, "--farm", farm.file)
            frames.append(json.loads(stats.read_text()))
            frames[-1]["time"] = json.loads(run(ferry, "explain", frames[-1]["job"], "--json", "--farm", farm.file))["time"]
        if not options.no_cgroup and any(group["oom_kills"] for group in farm.cgroup_figures().values()):
            sys.exit(f"The kernel killed a worker of {ferry} on {name}.")
        run(ferry, "verify", frames[-1]["job"], "--crops", 1, "--farm", farm.file)
    return frames


def describe(frame: dict[str, Any]) -> str:
    waiting = sum(frame["time"]["waiting"].values())
    return f"{frame['wall_s']:.2f} s, CPU {frame['cpu_s']:.1f}, idle {waiting:.1f}, {frame['hops'] / frame['paths']:.2f} hops"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("folder", type=pathlib.Path, help="keeps the baked scenes for the next run; they take 2.2 GB")
    add("--scene", nargs="+", choices=SAMPLES, default=list(SAMPLES))
    add("--ferry", nargs="+", default=[str(ROOT / "build/ferry")])
    add("--workers", type=int, default=8)
    add("--spare", type=float, default=8, help="a worker's room beyond its share, in percent of the geometry")
    add("--resolution", default="480x270")
    add("--pause", type=float, default=1, help="seconds before each frame")
    add("--repeats", type=int, default=3)
    add("--no-cgroup", action="store_true", help="do not have the kernel enforce the caps")
    add("--usd-python", default=ROOT / "build/wheels/usd/bin/python", help="from `./run wheels usd`, for the stage")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    for name in options.scene:
        if not (options.folder / name).exists():
            bake(options, name, options.folder / name)
        for ferry in options.ferry * options.repeats:
            frames = time_frames(options, ferry, name, options.folder / name)
            print(f"{name}, {ferry}: {'; then '.join(map(describe, frames))}", flush=True)


if __name__ == "__main__":
    main()
