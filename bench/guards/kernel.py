"""The instructions that one thread spends on a ray, as Valgrind counts them.

Valgrind shows every program the same processor, so the libraries choose the same code on all.
"""

import json
import pathlib

from trial import Counts, Trial, make_harbor, run


def count_instructions(ferry: pathlib.Path, folder: pathlib.Path, *options: str) -> int:
    valgrind = ["valgrind", "--tool=cachegrind", "--cache-sim=no", "--cachegrind-out-file=counts"]
    render = ["render", "harbor", "--threads", 1, "--memory", "2GB", "--preload", *options]
    run(*valgrind, ferry, *render, "-o", "frame.exr", "--stats", "stats.json", folder=folder)
    return int((folder / "counts").read_text().rpartition("summary:")[2])


def frame(*options: str) -> Trial:
    """What a frame of one pixel also costs, such as loading the scene, is left out."""

    def trial(build: pathlib.Path, folder: pathlib.Path) -> Counts:
        ferry = build / "ferry"
        make_harbor(ferry, folder, "10MB")
        shot = [*options, "--resolution", "96x54", "--spp", "8"]
        fixed = count_instructions(ferry, folder, *shot, "--crop", "0,0,1,1")
        whole = count_instructions(ferry, folder, *shot)
        stats = json.loads((folder / "stats.json").read_text())
        return {
            "instructions_a_ray": (whole - fixed) / stats["rays"],
            "rays_a_path": stats["rays"] / stats["paths"],
        }

    return trial


TRIALS = {
    "kernel_market": frame("--shot", "market"),
    # A worker that is short of memory has no merged tree, and a forwarded ray never uses one.
    "kernel_unmerged": frame("--shot", "waterfront", "--no-merged-tree"),
}
