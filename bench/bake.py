"""The speed, size and peak memory of `ferry bake`, on the kitchen and on a big synthetic scene."""

import argparse
import os
import pathlib
import sys
import tempfile

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from spanning_scene import measure_bake, write_scene  # noqa: E402

MEGABYTE = 1 << 20


def report(name, source, folder, options):
    settings = ("--memory", options.memory, "--threads", options.threads)
    bake = measure_bake(options.ferry, source, folder / "baked", *settings)
    triangles = bake.info["triangles"]
    print(
        f"{name}: {triangles / 1e6:.1f} M triangles, {bake.info['total_bytes'] / MEGABYTE:.0f} MB"
        f" in {bake.wall_s:.1f} s; {triangles / bake.cpu_s / 1e6:.2f} M triangles/s/core;"
        f" {bake.info['bytes_per_triangle']:.1f} bytes a triangle;"
        f" peak {bake.peak_bytes / MEGABYTE:.0f} MB of {options.memory}",
        flush=True,
    )


def main():
    scenes = pathlib.Path(os.environ.get("FERRY_SCENES", ROOT.parent / "shared/scenes"))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ferry", default=ROOT / "build/ferry")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--memory", default="128MB")
    parser.add_argument("--triangles", type=int, default=40_000_000, help="200 bytes of disk each")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="ferry-bench-") as name:
        folder = pathlib.Path(name)
        kitchen = scenes / "kitchen/scene-v4.pbrt"
        if kitchen.exists():
            report("kitchen", kitchen, folder, options)
        else:
            print(f"kitchen: skipped, because {kitchen} is absent")
        source = write_scene(folder, options.triangles, files=16)
        report("spanning", source, folder, options)


if __name__ == "__main__":
    main()
