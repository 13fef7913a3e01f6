"""Times one build in one process and on a local farm, and prints a line for each figure. It uses
only commands that the released version has too, so that two builds can be run in turn. It exits 1
if a farm's image differs from one process's, or the kernel killed a worker."""

import pathlib
import resource
import time
from typing import Any

import harbor_bench
from harbor_bench import Bench, Frame

Figures = dict[str, Any]


def children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def timed(bench: Bench, *arguments: object) -> str:
    started, used = time.monotonic(), children_cpu_seconds()
    bench.ferry(*arguments)
    return f"{time.monotonic() - started:.2f} s, CPU {children_cpu_seconds() - used:.2f}"


def describe(stats: Figures) -> str:
    return f"{stats['wall_s']:.2f} s, CPU {stats['cpu_s']:.1f}"


def describe_alone(stats: Figures) -> str:
    return f"{describe(stats)}, {stats['rays'] / stats['paths']:.3f} rays"


def time_source(bench: Bench, source: pathlib.Path) -> dict[str, str]:
    name = source.parent.name
    baked = bench.folder / name
    bake = timed(bench, "bake", source, "-o", baked, *bench.threads)
    size = ("--resolution", bench.options.resolution, "--spp", bench.options.source_spp)
    stats = bench.deliver("source.exr", "render", baked, *size, "--bounces", 8, *bench.threads)
    return {f"bake {name}": bake, name: describe_alone(stats)}


def time_farm(bench: Bench, memory: str, frames: dict[str, Frame]) -> tuple[dict[str, str], bool]:
    """Starts the same farm again each time, so its workers are cold and the harbor is pushed once."""
    bench.options.worker_memory = memory
    lines, right = {}, True
    with bench.local_farm() as farm:
        if seconds := bench.generate_on(farm.file):
            lines[f"{memory} push"] = f"{seconds:.2f} s"
            bench.settle(farm)
        for name, frame in frames.items():
            stats = bench.render_on_farm(frame, farm.file)
            right &= stats["same_bits"]
            lines[f"{memory} {name}"] = (
                f"{describe(stats)}, {stats['hops'] / stats['paths']:.2f} hops, "
                f"{stats['messages'] // 1000} K messages"
            )
        if not bench.options.no_cgroup:
            right &= not any(group["oom_kills"] for group in farm.cgroup_figures().values())
    return lines, right


def measure(bench: Bench) -> Figures:
    options = bench.options
    size = (options.resolution, options.spp, options.bounces)
    frames = {
        "cold": Frame("waterfront", *size),
        "new lights": Frame("waterfront", *size, relit=True),
        "market": Frame("market", *size),
        "market, new lights": Frame("market", *size, relit=True),
    }
    lines, right = {}, True
    if not options.scene:
        options.scene = bench.folder / "harbor"
        lines["generate"] = timed(bench, "generate", *bench.recipe, "-o", options.scene, *bench.threads)
    for source in options.source:
        lines |= time_source(bench, source)
    references = bench.take_references(list(frames.values()))
    for frame in frames.values():
        lines[frame.shot + " relit" * frame.relit] = describe_alone(references[str(frame)])
    for memory in options.farms:
        farm_lines, farm_right = time_farm(bench, memory, frames)
        lines |= farm_lines
        right &= farm_right
    return {"lines": lines, "right": right}


def report(figures: Figures) -> bool:
    for name, line in figures["lines"].items():
        print(f"{name}: {line}")
    print("Nothing differed." if figures["right"] else "An image DIFFERED, or a worker was killed.")
    return bool(figures["right"])


if __name__ == "__main__":
    parser = harbor_bench.make_parser(__doc__)
    add = parser.add_argument
    add("--source", nargs="+", type=pathlib.Path, default=[], help="scene files to bake and render")
    add("--source-spp", type=int, default=64)
    add("--farms", nargs="*", default=["192MB", "1GB"], help="a worker's memory in each farm")
    harbor_bench.run(harbor_bench.parse_options(parser), measure, report)
