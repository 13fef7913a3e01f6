"""What an edit of a USD stage costs: the seconds until a push returns, or a job is acknowledged.

The client and a farm of four workers share --cores cores. The stages are those of layered_stages.py, and KIND:10 has ten
times the set. Each line has the wall seconds, and the CPU seconds of the client with its translator and of the farm.
With --check, every scene is compared with a fresh bake.
"""

import argparse
import json
import os
import pathlib
import re
import resource
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from local_farm import LocalFarm

LIGHT = 'over "lights" {\n over "key" {\n float inputs:intensity = 4\n }\n}\n'
MATERIAL = 'over "looks" {\n over "hero" {\n over "surface" {\n color3f inputs:diffuseColor = (1, 0, 0)\n }\n }\n}\n'
PLACE = 'over "set" {\n over "prop" {\n double3 xformOp:translate = (92, 3, -91)\n }\n}\n'
# Each has its name, its command, and what it adds to edits.usda. The step "next" and those after it are at frame 2.
STEPS = (
    ("first", "push", ""),
    ("next", "push", ""),
    ("material", "push", MATERIAL),
    ("moved", "push", PLACE),
    ("light", "submit", LIGHT),
)


def children_cpu() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def made_stage(name: str, options: argparse.Namespace) -> pathlib.Path:
    kind, _, scale = name.partition(":")
    folder: pathlib.Path = options.stages / name.replace(":", "_")
    if not (folder / "shot.usda").exists():
        subprocess.run([options.python, ROOT / "bench/layered_stages.py", folder, kind, scale or "1"], check=True)
    return folder / "shot.usda"


def start_reader(line: list[object], number: int, options: argparse.Namespace) -> subprocess.Popen[bytes]:
    first = max(os.sched_getaffinity(0)) + 1 + (number - 1) * options.cores
    pinned = ["taskset", "-c", f"{first}-{first + options.cores - 1}", *map(str, line), "--reader", f"{number}/{options.readers}"]
    return subprocess.Popen(pinned, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def measure(stage: pathlib.Path, farm: LocalFarm, options: argparse.Namespace) -> list[str]:
    figures, frame, edits = [], 1, ""
    for name, command, edit in (step for step in STEPS if step[0] in options.steps):
        frame, edits = frame + (name == "next"), edits + edit
        stage.with_name("edits.usda").write_text(f"#usda 1.0\n{edits}")
        source = [str(stage), "--time", str(frame)]
        own = ["--memory", options.memory] if command == "push" else ["--resolution", "32x18", "--spp", "1", "--detach"]
        start, client, workers = time.monotonic(), children_cpu(), sum(farm.cpu_seconds().values())
        line = [options.ferry, command, *source, *own, "--farm", farm.file]
        others = [start_reader(line, number, options) for number in range(1, options.readers) if command == "push"]
        done = subprocess.run([*line, *["--reader", f"0/{options.readers}"] * bool(others)], check=False, capture_output=True, text=True)
        if any(other.wait() for other in others):
            sys.exit("another reader has failed")
        if done.returncode:
            sys.exit(done.stderr)
        figures.append(f"{name} {time.monotonic() - start:.2f} ({children_cpu() - client:.0f}+{sum(farm.cpu_seconds().values()) - workers:.0f})")
        if options.verbose:
            print(figures[-1], done.stderr, flush=True)
        if options.check and command == "push":
            baked = json.loads(subprocess.check_output([options.ferry, "info", *source, "--json"]))["id"]
            if baked not in re.findall(r"scene (\w{32})", done.stdout):
                sys.exit(f"{stage}: after the step {name}, the push is not the bake")
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ferry", default=ROOT / "build/ferry")
    parser.add_argument("--python", default=ROOT / "build/wheels/usd/bin/python", help="that of the usd wheels")
    parser.add_argument("--stages", type=pathlib.Path, required=True, help="a folder that keeps them for the next run")
    parser.add_argument("--cores", type=int, default=5)
    parser.add_argument("--first-core", type=int, default=0, help="so that several runs can go side by side")
    parser.add_argument("--readers", type=int, default=1, help="of each push; each further one has the next --cores cores")
    parser.add_argument("--memory", default="10GB", help="of each push")
    parser.add_argument("--worker-memory", default="2GB", help="city:10 needs 4GB")
    parser.add_argument("--steps", nargs="+", default=[step[0] for step in STEPS])
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--verbose", action="store_true")
    parser.add_argument("names", nargs="+", metavar="KIND[:SCALE]")
    options = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[options.first_core :][: options.cores])
    for name in options.names:
        stage = made_stage(name, options)
        with tempfile.TemporaryDirectory(prefix="ferry-edits-") as folder, LocalFarm(options.ferry, f"{folder}/farm") as farm:
            farm.up("--workers", 4, "--worker-memory", options.worker_memory, "--worker-threads", 1)
            print(f"{name}: {', '.join(measure(stage, farm, options))}", flush=True)


if __name__ == "__main__":
    main()
