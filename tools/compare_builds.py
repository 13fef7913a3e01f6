#!/usr/bin/python3 -B
"""Checks that a change leaves every pixel as it was.

Renders the random scenes of tests/system/random_scenes.py with two builds, and compares the bits of every channel.
A scene that uses a key which the old build lacks is counted, and left out.
"""

import argparse
import contextlib
import functools
import json
import pathlib
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.insert(0, str(ROOT / "tests/system"))

from harness import read_exr
from local_farm import LocalFarm
from random_scenes import RandomScene

SAME = "same"
UNKNOWN = "refused by the old build"


def run(program: pathlib.Path, folder: pathlib.Path, *arguments: object) -> str:
    """Returns the program's complaint, which is empty if it succeeded."""
    done = subprocess.run([program, *map(str, arguments)], cwd=folder, capture_output=True, text=True, check=False)
    return "" if done.returncode == 0 else f"exit {done.returncode}: {done.stderr.strip()}"


def bits_of(path: pathlib.Path) -> dict[str, bytes]:
    return {name: values.tobytes() for name, values in read_exr(path).channels.items()}


def compare(old: pathlib.Path, new: pathlib.Path, farm_file: pathlib.Path | None, seed: int) -> str:
    with tempfile.TemporaryDirectory() as name:
        folder = pathlib.Path(name)
        scene = RandomScene(seed, folder, wide=seed % 3 == 2)
        (folder / "shot.json").write_text(json.dumps(scene.shot, default=lambda array: array.tolist()))
        shot = ("--shot", "shot.json")
        if run(old, folder, "render", scene.source, *shot, "--threads", 1, "-o", "old.exr"):
            return UNKNOWN
        where = ("submit", "--farm", farm_file) if farm_file else ("render", "--threads", 1)
        complaint = run(new, folder, "bake", scene.source, "-o", "cut", "--region-size", "8KB", "--threads", 1)
        if complaint := complaint or run(new, folder, *where, "cut", *shot, "-o", "new.exr"):
            return complaint
        before, after = bits_of(folder / "old.exr"), bits_of(folder / "new.exr")
        changed = sorted(channel for channel in before | after if before.get(channel) != after.get(channel))
        return f"differs in {', '.join(changed)}" if changed else SAME


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=pathlib.Path, help="the ferry to compare with")
    parser.add_argument("new", type=pathlib.Path, nargs="?", default=ROOT / "build/ferry")
    parser.add_argument("--seeds", type=int, default=60, help="how many scenes")
    parser.add_argument("--jobs", type=int, default=4, help="scenes at a time")
    parser.add_argument("--farm", action="store_true", help="have the new build render on four workers with no replicas")
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        farm_file = None
        if options.farm:
            folder = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory()))
            farm = stack.enter_context(LocalFarm(options.new.resolve(), folder / "farm"))
            farm.up("--workers", 4, "--worker-threads", 1, "--worker-memory", "128MB", "--replicas", "off")
            farm_file = farm.file
        check = functools.partial(compare, options.old.resolve(), options.new.resolve(), farm_file)
        verdicts = list(stack.enter_context(ThreadPoolExecutor(options.jobs)).map(check, range(options.seeds)))
    wrong = {seed: verdict for seed, verdict in enumerate(verdicts) if verdict not in (SAME, UNKNOWN)}
    for seed, verdict in wrong.items():
        print(f"seed {seed}: {verdict}")
    print(f"{verdicts.count(SAME)} the same, {len(wrong)} not, {verdicts.count(UNKNOWN)} {UNKNOWN}")
    return 1 if wrong or SAME not in verdicts else 0


if __name__ == "__main__":
    sys.exit(main())
