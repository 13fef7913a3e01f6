"""Ferry beside Cycles on one pbrt scene: paths a second a core, and noise at equal samples.

Each renderer runs once with few samples and twice, with two seeds, with many. The difference in CPU
time is that of tracing alone, without start-up, loading or writing.
"""

import argparse
import functools
import json
import os
import pathlib
import resource
import subprocess
import sys

import numpy
import OpenImageIO

BENCH = pathlib.Path(__file__).resolve().parent
ROOT = BENCH.parent
FEW_SAMPLES = 4
LUMINANCE = (0.2126, 0.7152, 0.0722)
DARK = 0.01  # Keeps the relative noise of black pixels finite.


def cpu_seconds(*command):
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{command[0]} failed:\n{result.stdout[-2000:]}{result.stderr[-2000:]}")
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime


def render_with_cycles(python, settings, options, spp, seed, output):
    job = {name: getattr(options, name) for name in ("resolution", "bounces", "threads")}
    job["settings"] = settings
    job |= {"scene": str(options.scene), "spp": spp, "seed": seed, "output": str(output)}
    return cpu_seconds(*python, BENCH / "cycles_scene.py", "--", json.dumps(job))


def versions_of_cycles(options):
    """For each one that is installed: its name, the command that runs a script with it, and its settings.

    The light tree of 4.5 costs more than it gains among a few lights, so 4.5 runs both ways.
    """
    blender = ("blender", "--background", "--factory-startup", "--python-exit-code", 1, "--python")
    versions = {"Cycles 3.4": (blender, {})}
    if options.bpy:
        python = (options.bpy / "bin/python", "-P")  # Or it would import this file.
        versions["Cycles 4.5"] = (python, {"use_light_tree": False})
        versions["Cycles 4.5 light tree"] = (python, {"use_light_tree": True})
    return versions


def render_with_ferry(options, spp, seed, output):
    return cpu_seconds(
        *(options.ferry, "render", options.output / "scene", "-o", output),
        *("--resolution", "{}x{}".format(*options.resolution), "--spp", spp, "--seed", seed),
        *("--bounces", options.bounces, "--threads", options.threads),
        *("--stats", output.with_suffix(".json")),
    )


def read_rgb(path):
    return OpenImageIO.ImageBuf(str(path)).get_pixels()[:, :, :3].astype(numpy.float64)


def measure(name, render, options):
    """Returns the figures, and the mean of the two pictures."""
    few = render(options, FEW_SAMPLES, 0, options.output / f"{name}-few.exr")
    outputs = {seed: options.output / f"{name}-seed{seed}.exr" for seed in (1, 2)}
    many = [render(options, options.spp, seed, output) for seed, output in outputs.items()]
    paths = options.resolution[0] * options.resolution[1] * (options.spp - FEW_SAMPLES)

    pictures = [read_rgb(output) for output in outputs.values()]
    a, b = (picture @ LUMINANCE for picture in pictures)
    noise = numpy.abs(a - b) / numpy.sqrt(2) / ((a + b) / 2 + DARK)
    figures = {
        "paths/s/core": f"{paths / (numpy.mean(many) - few):,.0f}",
        "CPU seconds": f"{few:.1f}, {many[0]:.1f}, {many[1]:.1f}",
        "mean luminance": f"{numpy.mean([a, b]):.4f}",
        "noise, median": f"{numpy.median(noise):.4f}",
        "noise, RMS": f"{numpy.sqrt(numpy.mean(noise**2)):.4f}",
    }
    return figures, numpy.mean(pictures, axis=0)


def write_side_by_side(pictures, path):
    linear = OpenImageIO.ImageBuf(numpy.hstack(pictures).astype(numpy.float32))
    OpenImageIO.ImageBufAlgo.colorconvert(linear, "linear", "sRGB").write(str(path), "uint8")


def parse_options():
    def path(text):
        return pathlib.Path(text).resolve()

    def resolution(text):
        width, height = map(int, text.split("x"))
        return width, height

    kitchen = ROOT.parent / "shared/scenes/kitchen/scene-v4.pbrt"
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scene", nargs="?", type=path, default=kitchen)
    parser.add_argument("--resolution", type=resolution, default="1280x720")
    parser.add_argument("--spp", type=int, default=32)
    parser.add_argument("--bounces", type=int, default=8)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--ferry", type=path, default=ROOT / "build/ferry")
    parser.add_argument("--output", type=path, default=ROOT / "build/cycles")
    parser.add_argument("--bpy", type=path, help="a virtual environment with bpy 4.5, to time too")
    options = parser.parse_args()
    if not options.scene.is_file():
        parser.error(f"there is no scene at {options.scene}")
    if options.spp <= FEW_SAMPLES or options.bounces < 1:
        parser.error(f"it takes more than {FEW_SAMPLES} samples, and at least one bounce")
    return options


def main():
    options = parse_options()
    options.output.mkdir(parents=True, exist_ok=True)
    cpu_seconds(options.ferry, "bake", options.scene, "-o", options.output / "scene")
    renderers = {"Ferry": render_with_ferry}
    for name, (python, settings) in versions_of_cycles(options).items():
        renderers[name] = functools.partial(render_with_cycles, python, settings)
    figures, pictures = {}, []
    for name, render in renderers.items():
        figures[name], picture = measure(name.lower().replace(" ", "-"), render, options)
        pictures.append(picture)

    print(f"{'':16}" + "".join(f"{name:>24}" for name in figures))
    for figure in figures["Ferry"]:
        print(f"{figure:16}" + "".join(f"{column[figure]:>24}" for column in figures.values()))
    stats = json.loads((options.output / "ferry-seed1.json").read_text())
    rate = stats["paths"] / stats["tracing_cpu_s"]
    print(f"Ferry's own --stats for one run say {rate:,.0f} paths/s/core.")
    picture = options.output / "side-by-side.png"
    write_side_by_side(pictures, picture)
    print(f"Check that it is one scene (Ferry on the left): {picture}")


if __name__ == "__main__":
    main()
