"""What one thread spends on a frame: texture pages, and instructions as Valgrind counts them.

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


def textures(build: pathlib.Path, folder: pathlib.Path) -> Counts:
    """The pages that each shot needs. One thread with room for them all reads each only once."""
    ferry = build / "ferry"
    make_harbor(ferry, folder, "100MB")
    counts = {}
    for shot in ("waterfront", "street"):
        frame = ["--shot", shot, "--resolution", "640x360", "--spp", 1, "-o", "frame.exr"]
        render = ["render", "harbor", "--threads", 1, "--memory", "2GB", "--stats", "stats.json"]
        run(ferry, *render, *frame, folder=folder)
        stats = json.loads((folder / "stats.json").read_text())
        counts[f"{shot}.kilobytes"] = stats["texture_bytes"] / 1024
    return counts


TRIALS = {
    "kernel_textures": textures,
    "kernel_market": frame("--shot", "market"),
    # Rays reach cold regions by the map, and so does a forwarded ray that goes on.
    "kernel_unmerged": frame("--shot", "waterfront", "--no-merged-tree"),
}
