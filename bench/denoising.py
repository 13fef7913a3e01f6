"""Measures denoising on a local farm: the seconds from the frame's last sample until the file is on
the disk, the same for a second fetch, and the CPU seconds of the workers and the client.
Paths are cheap, so that a few cores finish tiles about as fast as a big farm does."""

import argparse
import json
import os
import pathlib
import resource
import subprocess
import tempfile
import time

from harbor_bench import ROOT
from local_farm import LocalFarm

LIGHTS = {f"lamp{i}": {"type": "point", "position": [i, 900, 0], "intensity": 1e5, "group": f"g{i}"} for i in range(6)}
LAYERS = "light_groups,diffuse,specular,emission,direct,indirect,depth,cryptomatte"
FRAMES = {"4K": ("3840x2160",), "layers": ("1920x1080", "--shot", "groups.json", "--aovs", LAYERS)}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cases", nargs="*", default=["4K:--denoise", "layers:--denoise"], metavar="4K|layers:OPTION:...")
    add("--resolution", metavar="WxH", help="in place of each frame's own")
    add("--client-cores", type=int, default=8)
    add("--workers", type=int, default=24)
    add("--ferry", type=pathlib.Path, default=ROOT / "build/ferry")
    return parser.parse_args()


class Trial:
    def __init__(self, options: argparse.Namespace, folder: pathlib.Path) -> None:
        self.program = options.ferry.resolve()
        self.folder = folder
        self.resolution = options.resolution

    def ferry(self, *arguments: object) -> None:
        environment = os.environ | {"FERRY_FARM": "farm/farm.json"}
        command = [self.program, *map(str, arguments)]
        result = subprocess.run(command, cwd=self.folder, env=environment, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise SystemExit(result.stderr)

    def cpu_seconds(self) -> tuple[float, float]:
        """Those of the workers' denoisers, which are their children, and those of the clients."""
        ticks = 0
        for process in json.loads((self.folder / "farm/farm.json").read_text())["processes"]:
            fields = pathlib.Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
            ticks += int(fields[13]) + int(fields[14])
        clients = resource.getrusage(resource.RUSAGE_CHILDREN)
        return ticks / os.sysconf("SC_CLK_TCK"), clients.ru_utime + clients.ru_stime

    def fetch(self, *arguments: object) -> tuple[float, str, dict[str, float]]:
        before, start = self.cpu_seconds(), time.monotonic()
        self.ferry(*arguments, "-o", "out.exr", "--stats", "stats.json")
        wall = time.monotonic() - start
        (self.folder / "out.exr").unlink()
        denoisers, client = (after - earlier for after, earlier in zip(self.cpu_seconds(), before))
        return wall, f"CPU {denoisers:.0f}+{client:.1f}", json.loads((self.folder / "stats.json").read_text())

    def measure(self, case: str) -> None:
        frame, *finishing = case.split(":")
        resolution, *layers = FRAMES[frame]
        shot = ("--resolution", self.resolution or resolution, *layers, "--spp", 4, "--bounces", 1)
        wall, cpu, stats = self.fetch("submit", "harbor", *shot, *finishing)
        again, cpu_again, _ = self.fetch("wait", stats["job"], *finishing)
        first = f"{wall:.2f} s, {wall - stats['done_s']:.2f} after the last sample, {cpu}"
        print(f"{case}: {first}; again {again:.2f} s, {cpu_again}", flush=True)


def main(options: argparse.Namespace, folder: pathlib.Path) -> None:
    trial = Trial(options, folder)
    (folder / "groups.json").write_text(json.dumps({"lights": LIGHTS}))
    trial.ferry("generate", "harbor", "--size", "100MB", "-o", "baked")
    cores = sorted(os.sched_getaffinity(0))
    with LocalFarm(trial.program, folder / "farm") as farm:
        os.sched_setaffinity(0, cores[options.client_cores :] or cores)
        farm.up("--workers", options.workers, "--worker-memory", "1GB")
        os.sched_setaffinity(0, cores[: options.client_cores] or cores)
        trial.ferry("push", "baked", "--name", "harbor")
        trial.ferry("submit", "harbor", "--spp", 1)
        for case in options.cases:
            trial.measure(case)


if __name__ == "__main__":
    chosen = parse_options()
    with tempfile.TemporaryDirectory(prefix="ferry-bench-") as temporary:
        main(chosen, pathlib.Path(temporary))
