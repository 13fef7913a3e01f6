"""Ferry beside Cycles 4.5 on a ball of moving fur: the CPU time that each needs for equal noise.

Both get the same hairs, which fill the frame under a sun and a sky. Each renders twice, with two seeds, and
only its tracing is timed.
"""

import argparse
import json
import pathlib
import subprocess

import numpy
from cycles import BENCH, LUMINANCE, ROOT, cpu_seconds, read_rgb, write_side_by_side

MELANIN = {"brown": 0.7, "pale": 0.05}


def make(python: pathlib.Path, options: argparse.Namespace, **job: object) -> str:
    job |= {name: getattr(options, name) for name in ("hairs", "side", "threads", "motion")}
    command = [python, "-P", BENCH / "fur_scene.py", json.dumps(job, default=str)]
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, text=True).stdout


def with_cycles(options: argparse.Namespace, melanin: float, outputs: list[pathlib.Path], shape: str) -> float:
    said = make(options.bpy / "bin/python", options, melanin=melanin, shape=shape, spp=options.spp, outputs=outputs)
    seconds = sum(float(line.split()[1]) for line in said.splitlines() if line.startswith("cpu_s "))
    return seconds / len(outputs) / options.spp


def with_ferry(options: argparse.Namespace, melanin: float, outputs: list[pathlib.Path]) -> float:
    shot, stats = options.output / "shot.json", options.output / "stats.json"
    lights = [
        {"type": "environment", "radiance": 0.5},
        {"type": "distant", "direction": [-1, -1, -1], "irradiance": 3, "angle": 1},
    ]
    frame = {"resolution": [options.side] * 2, "spp": options.spp, "filter": {"shape": "box", "radius": 0.5}}
    shot.write_text(json.dumps(frame | {"lights": lights, "bounces": 8, "clamp": 0, "materials": [{"name": "/fur", "hair_melanin": melanin}]}))
    seconds = 0.0
    for seed, output in enumerate(outputs):
        arguments = ("--shot", shot, "--seed", seed, "--threads", options.threads, "--stats", stats)
        cpu_seconds(options.ferry, "render", options.output / "scene", "-o", output, *arguments)
        figures = json.loads(stats.read_text())
        seconds += figures["tracing_cpu_s"]
    print(f"Ferry casts {figures['rays'] / figures['paths']:.1f} rays a path.")
    return seconds / len(outputs) / options.spp


def compare(options: argparse.Namespace, color: str) -> None:
    costs, pictures = [], []
    for name in ("Ferry", *(options.shapes if options.bpy else ())):
        outputs = [options.output / f"{color}-{name}-{seed}.exr" for seed in (0, 1)]
        if name == "Ferry":
            seconds = with_ferry(options, MELANIN[color], outputs)
        else:
            seconds = with_cycles(options, MELANIN[color], outputs, name)
        first, second = map(read_rgb, outputs)
        variance = numpy.mean(((first - second) @ LUMINANCE) ** 2) / 2
        costs.append(seconds * variance)
        pictures.append((first + second) / 2)
        print(
            f"{color:6}{name:8}{1e6 * seconds / options.side**2:7.1f} us a path, noise {variance**0.5:.4f},",
            f"mean {pictures[-1].mean((0, 1)).round(4)}, time for equal noise {costs[-1] / costs[0]:.2f}",
            flush=True,
        )
    write_side_by_side(pictures, options.output / f"{color}.png")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hairs", type=int, default=500_000)
    parser.add_argument("--motion", type=float, default=1, help="0 for fur that stands still")
    parser.add_argument("--side", type=int, default=256, help="of the frame, in pixels")
    parser.add_argument("--spp", type=int, default=16)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--shapes", nargs="+", default=["THICK", "RIBBONS"], help="of Cycles' curves")
    parser.add_argument("--ferry", type=pathlib.Path, default=ROOT / "build/ferry")
    parser.add_argument("--usd", type=pathlib.Path, default=ROOT / "build/wheels/usd", help="a virtual environment with usd-core")
    parser.add_argument("--bpy", type=pathlib.Path, help="a virtual environment with bpy 4.5")
    parser.add_argument("--output", type=lambda text: pathlib.Path(text).resolve(), default=ROOT / "build/fur")
    options = parser.parse_args()
    options.output.mkdir(parents=True, exist_ok=True)
    make(options.usd / "bin/python", options, stage=options.output / "fur.usdc")
    scene = options.output / "scene"
    seconds = cpu_seconds(options.ferry, "bake", options.output / "fur.usdc", "-o", scene)
    size = sum(file.stat().st_size for file in scene.rglob("*") if file.is_file())
    print(f"The bake takes {seconds:.1f} CPU seconds, and {size / options.hairs:.0f} bytes a hair.")
    for color in MELANIN:
        compare(options, color)


if __name__ == "__main__":
    main()
