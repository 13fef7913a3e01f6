"""What a path costs in two or more builds, on fifteen scenes. It exits 1 if their pixels differ.

The builds take turns on one thread, a tile at a time, so a busy machine slows them all alike. Each
tile counts with its best CPU time of the rounds. Each build bakes the scenes for itself.
"""

import argparse
import concurrent.futures
import contextlib
import dataclasses
import hashlib
import os
import pathlib
import statistics
import subprocess
import sys

BENCH = pathlib.Path(__file__).resolve().parent
SOURCES = BENCH.parents[1] / "shared/scenes"
SHOTS = {
    "harbor": ("waterfront", "street", "market"),
    "production": ("regatta", "tavern", "fur", "cloud", "grove"),
}
PBRT = ("kitchen", "coffee")
AWKWARD = ("cheap", "textures", "instances", "uneven", "slivers")
SCENE_OF_SHOT = {shot: scene for scene, shots in SHOTS.items() for shot in shots}
SCENE_OF_SHOT |= {scene: scene for scene in PBRT + AWKWARD}


@dataclasses.dataclass(frozen=True)
class Tile:
    seconds: float
    paths: int
    rays: int
    sums: str


def baked(build: pathlib.Path, scene: str, folder: pathlib.Path) -> pathlib.Path:
    """Builds that have the same `ferry` share their scenes."""
    ferry = build / "ferry"
    output = folder / hashlib.sha256(ferry.read_bytes()).hexdigest()[:12] / scene
    if output.is_dir():
        return output
    command: list[str | pathlib.Path]
    if scene in PBRT:
        command = [ferry, "bake", SOURCES / scene / "scene-v4.pbrt"]
    elif scene in AWKWARD:
        command = [sys.executable, BENCH / "awkward.py", scene, "--ferry", ferry]
    else:
        command = [ferry, "generate", "harbor", "--size", "2GB"]
        command += ["--production"] if scene == "production" else []
    output.parent.mkdir(parents=True, exist_ok=True)
    subprocess.run([*command, "-o", output], check=True, capture_output=True)
    return output


def trace(tracer: "subprocess.Popen[str]", tile: int) -> Tile:
    assert tracer.stdin and tracer.stdout
    print(tile, file=tracer.stdin, flush=True)
    seconds, paths, rays, sums = tracer.stdout.readline().split()
    return Tile(float(seconds), int(paths), int(rays), sums)


def take_turns(commands: list[list[str]], tiles: int, rounds: int, core: int) -> list[list[Tile]]:
    """Returns the best run of each tile by each command. All run on that core."""
    os.sched_setaffinity(0, {core})  # That of this thread, which the programs inherit.
    with contextlib.ExitStack() as stack:
        tracers = [
            stack.enter_context(subprocess.Popen(each, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
            for each in commands
        ]
        runs: list[list[list[Tile]]] = [[[] for _ in range(tiles)] for _ in tracers]
        for turn in range(rounds * tiles):
            tile = turn % tiles
            for place in range(len(tracers)):
                which = (place + tile + turn // tiles) % len(tracers)
                runs[which][tile].append(trace(tracers[which], tile))
    return [[min(of_tile, key=lambda run: run.seconds) for of_tile in own] for own in runs]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("builds", nargs="+", type=pathlib.Path, help="folders that each have `ferry` and `path_cost`")
    add("--folder", type=pathlib.Path, required=True, help="for the scenes, which take 7 GB for each build")
    add("--shots", nargs="+", choices=SCENE_OF_SHOT, default=list(SCENE_OF_SHOT))
    add("--tiles", type=int, default=24)
    add("--rounds", type=int, default=3)
    add("--jobs", type=int, default=1, help="how many shots to time at once")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    commands = [
        [
            [str(build / "path_cost"), str(baked(build, SCENE_OF_SHOT[shot], options.folder)), shot]
            for build in options.builds
        ]
        for shot in options.shots
    ]
    print("Microseconds a path in the first build, its rays, and each other build's speed over that.")
    allowed = sorted(os.sched_getaffinity(0))
    cores = [allowed[place * len(allowed) // len(commands)] for place in range(len(commands))]
    speeds, are_equal = [], True
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as pool:
        results = pool.map(lambda own, core: take_turns(own, options.tiles, options.rounds, core), commands, cores)
        for shot, (first, *others) in zip(options.shots, results, strict=True):
            seconds, paths = sum(tile.seconds for tile in first), sum(tile.paths for tile in first)
            speeds.append([seconds / sum(tile.seconds for tile in other) for other in others])
            is_equal = all([t.sums for t in other] == [t.sums for t in first] for other in others)
            are_equal &= is_equal
            cost = f"{1e6 * seconds / paths:7.2f} {sum(tile.rays for tile in first) / paths:5.1f}"
            print(f"{shot:11}{cost}", *(f"{speed:.3f}" for speed in speeds[-1]), "" if is_equal else "DIFFERENT")
    means = (f"{statistics.geometric_mean(column):.3f}" for column in zip(*speeds, strict=True))
    print(f"{'Geometric mean':24}", *means)
    return 0 if are_equal else 1


if __name__ == "__main__":
    sys.exit(main())
