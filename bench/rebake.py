"""What pushing a scene again costs after an edit to 1% of it in one place, over many edits.

Each figure is a share of what the first push of that scene cost.
"""

import argparse
import pathlib
import subprocess
import sys
import tempfile

import numpy

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from edited_scenes import EDITS, MADE, SAMPLES, Cost, edited  # noqa: E402
from local_farm import LocalFarm  # noqa: E402


def measure(scene, folder, options):
    with LocalFarm(options.ferry, folder / "farm") as farm:
        farm.up("--workers", options.workers, "--worker-memory", "256MB", "--worker-threads", 1)

        def push(meshes):
            source = scene.write(folder, meshes)
            command = [options.ferry, "push", source, "--region-size", scene.region_size]
            done = subprocess.run([*command, "--farm", farm.file], capture_output=True, text=True)
            assert done.returncode == 0, done.stderr
            return Cost.of(done.stderr)

        first = push(scene.meshes)
        shares = []
        for seed in range(options.edits):
            shares.append(push(edited(scene.meshes, EDITS[seed % len(EDITS)], seed)).shares_of(first))
            push(scene.meshes)
        return numpy.array(shares)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ferry", default=ROOT / "build/ferry")
    parser.add_argument("--scenes", type=pathlib.Path, default=ROOT.parent / "shared/scenes")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--edits", type=int, default=20)
    parser.add_argument("names", nargs="*", default=[*MADE, *SAMPLES])
    options = parser.parse_args()
    print("| Scene | Sent, median | worst | Baked | worst | Copied | worst | Edits over 10% |")
    print("|---" * 8 + "|")
    for name in options.names:
        scene = MADE[name]() if name in MADE else SAMPLES[name](options.scenes.resolve() / name)
        with tempfile.TemporaryDirectory(prefix="ferry-rebake-") as folder:
            shares = measure(scene, pathlib.Path(folder), options)
        figures = (f"{numpy.median(column):.1%} | {column.max():.1%}" for column in shares.T)
        over = (shares.max(axis=1) >= 0.1).sum()
        print(f"| {name} | {' | '.join(figures)} | {over} of {len(shares)} |", flush=True)


if __name__ == "__main__":
    main()
