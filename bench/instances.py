"""Renders the forest of forest.py, or the hall of hall.py, on a local farm and in one process, and prints how they compare.
The workers get just enough memory to leave half the geometry's size to spare, unless told otherwise.
It exits 1 if an image differs."""

import argparse
import hashlib
import json
import pathlib
import subprocess
import sys
import tempfile

from forest import write_forest
from hall import write_hall

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from local_farm import LocalFarm  # noqa: E402

# What a worker of one thread keeps for itself, and the share of the rest that scenes may have.
PROGRAM_BYTES, SCENE_SHARE = 25e6, 0.58


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--hall", action="store_true", help="render the hall, which has one size and one view")
    add("--scale", type=float, default=0.1, help="the share of the full size")
    add("--keep", type=pathlib.Path, help="a folder that keeps the baked scene, and the frames of one process, for the next run")
    add("--workers", type=int, default=16)
    add("--worker-memory", help="such as 256MB")
    add("--each", action="store_true", help="each worker has half the geometry's size to spare, not all together")
    add("--replicas", default="on")
    add("--view", nargs="+", default=["wide", "narrow", "grazing"])
    add("--resolution", default="960x540")
    add("--spp", type=int, default=16)
    add("--frames", type=int, default=2, help="of each view; the first finds the replicas of the last view")
    add("--explain", action="store_true", help="print `ferry explain` for each frame")
    add("--ferry", default=ROOT / "build/ferry")
    return parser.parse_args()


def compare(options, work):
    def ferry(*arguments):
        command = [options.ferry, *map(str, arguments)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def timed(*arguments):
        ferry(*arguments, "--stats", work / "stats.json")
        return json.loads((work / "stats.json").read_text())

    def in_one_process(frame):
        """Returns the image and its --stats, which are kept beside the scene."""
        name = hashlib.sha1(repr((frame, options.workers)).encode()).hexdigest()
        image, stats = (baked.with_name(f"{name}.{kind}") for kind in ("exr", "json"))
        if not stats.exists():
            ferry("render", baked, *frame, "--preload", "--threads", options.workers, "-o", image, "--stats", stats)
        return image, json.loads(stats.read_text())

    scene = "hall" if options.hall else "forest"
    source, baked = ((options.keep or work) / name for name in (f"{scene}_source", scene))
    if not baked.exists():
        ferry("bake", write_hall(source) if options.hall else write_forest(source, options.scale), "-o", baked)
    geometry = json.loads(ferry("info", baked, "--json"))["geometry_bytes"]
    spare = geometry / 2 / (1 if options.each else options.workers)
    needed = PROGRAM_BYTES + (geometry / options.workers + spare) / SCENE_SHARE
    memory = options.worker_memory or f"{needed / 1e6:.0f}MB"
    print(f"{geometry / 1e6:.0f} MB of geometry on {options.workers} workers of {memory}")
    print("view     wall/one  CPU/one  us a path in one  hops a path  bytes a hop  busiest/mean  retried  us a hop")
    with LocalFarm(options.ferry, work / "farm") as farm:
        farm.up("--workers", options.workers, "--worker-memory", memory, "--replicas", options.replicas)
        ferry("push", baked, "--name", scene, "--farm", farm.file)
        for view in ["hall"] if options.hall else options.view:
            camera = () if options.hall else ("--shot", source / f"{view}.json")
            shot = (*camera, "--resolution", options.resolution, "--spp", options.spp)
            for seed in range(options.frames):
                frame = (*shot, "--seed", seed)
                reference, one = in_one_process(frame)
                stats = timed("submit", scene, *frame, "--farm", farm.file, "-o", work / "farm.exr")
                ferry("diff", reference, work / "farm.exr")
                report(view, stats, one["tracing_cpu_s"], options.workers)
                if options.explain:
                    print(ferry("explain", stats["job"], "--farm", farm.file))


def report(view, stats, one_cpu_s, cores):
    paths, hops = stats["paths"], stats["hops"]
    print(
        f"{view:8} {stats['wall_s'] * cores / one_cpu_s:8.2f} {stats['cpu_s'] / one_cpu_s:8.2f}",
        f"{one_cpu_s / paths * 1e6:17.1f} {hops / paths:12.2f} {stats['ray_bytes'] / max(hops, 1):12.0f}",
        f"{stats['busiest_over_mean']:13.2f} {stats['retried_paths'] / paths:8.1%}",
        f"{(stats['cpu_s'] - one_cpu_s) / max(hops, 1) * 1e6:9.2f}",
        flush=True,
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="ferry-instances-") as folder:
        compare(parse_options(), pathlib.Path(folder))
