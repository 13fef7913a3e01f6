"""How long Ferry and Cycles 4.5 take to reach the same noise, on each of bench/subjects/.

A subject is built in Blender, rendered there, and exported as USD for Ferry. Each renderer runs once
with few samples and twice, with two seeds, with many. The difference in CPU time is that of tracing
alone, and the difference between the seeds gives the variance. Their product is the cost of a given noise.
"""

import argparse
import json
import pathlib
import sys
from collections.abc import Callable

import numpy

from cycles import BENCH, DARK, FEW_SAMPLES, ROOT, cpu_seconds, read_rgb, write_side_by_side

SUBJECTS = sorted(path.stem for path in (BENCH / "subjects").glob("*.py") if path.stem != "studio")
Render = Callable[[int, int, pathlib.Path], float]  # From samples, seed and output to CPU seconds.


def measure(render: Render, stem: pathlib.Path, spp: int) -> tuple[float, float, numpy.ndarray]:
    """Returns the microseconds of a path, one sample's relative variance, and the picture."""
    few = render(FEW_SAMPLES, 0, stem.with_suffix(".few.exr"))
    outputs = {seed: stem.with_suffix(f".{seed}.exr") for seed in (1, 2)}
    many = min(render(spp, seed, output) for seed, output in outputs.items())
    a, b = (read_rgb(output) for output in outputs.values())
    mean = (a + b) / 2
    variance = numpy.mean((a - b) ** 2 / 2 / (mean.mean(axis=2, keepdims=True) + DARK) ** 2)
    return 1e6 * (many - few) / (mean[..., 0].size * (spp - FEW_SAMPLES)), float(variance) * spp, mean


def compare(subject: str, options: argparse.Namespace) -> float:
    """Prints the figures, and returns Ferry's time over Cycles'."""
    folder = options.output / subject
    folder.mkdir(parents=True, exist_ok=True)

    def in_blender(**job: object) -> float:
        job |= {"subject": subject, "folder": str(folder), "size": options.size, "threads": options.threads}
        return float(cpu_seconds(options.bpy / "bin/python", "-B", BENCH / "subjects/studio.py", json.dumps(job)))

    def with_cycles(spp: int, seed: int, output: pathlib.Path) -> float:
        return in_blender(spp=spp, seed=seed, output=str(output))

    def with_ferry(spp: int, seed: int, output: pathlib.Path) -> float:
        shot = ("--shot", folder / "shot.json", "--spp", spp, "--seed", seed, "--threads", options.threads)
        return float(cpu_seconds(options.ferry, "render", folder / "scene", "-o", output, *shot))

    in_blender()
    cpu_seconds(options.ferry, "bake", folder / "scene.usdc", "-o", folder / "scene")
    costs, pictures = [], []
    for name, render in ("Ferry", with_ferry), ("Cycles", with_cycles):
        time, variance, picture = measure(render, folder / name.lower(), options.spp)
        mean = picture.mean(axis=(0, 1)).round(4)
        print(f"{subject:8}{name:8}{time:8.2f} us a path, relative variance {variance:.4f}, mean {mean}")
        costs.append(time * variance)
        pictures.append(picture)
    write_side_by_side(pictures, folder / "side-by-side.png")
    print(f"{subject:8}Ferry takes {costs[0] / costs[1]:.2f} of Cycles' time: see {folder / 'side-by-side.png'}")
    return costs[0] / costs[1]


def main() -> None:
    def path(text: str) -> pathlib.Path:
        return pathlib.Path(text).absolute()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subjects", nargs="*", default=SUBJECTS, help=", ".join(SUBJECTS))
    parser.add_argument("--bpy", type=path, required=True, help="a virtual environment with bpy 4.5")
    parser.add_argument("--size", type=int, default=160, help="the side of the picture")
    parser.add_argument("--spp", type=int, default=64)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--ferry", type=path, default=ROOT / "build/ferry")
    parser.add_argument("--output", type=path, default=ROOT / "build/equal_noise")
    options = parser.parse_args()
    if options.spp <= FEW_SAMPLES or not set(options.subjects) <= set(SUBJECTS):
        parser.error(f"it takes more than {FEW_SAMPLES} samples, and subjects among {', '.join(SUBJECTS)}")
    if max(compare(subject, options) for subject in options.subjects) > 1:
        sys.exit("Ferry is slower than Cycles")


if __name__ == "__main__":
    main()
