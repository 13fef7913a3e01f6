"""Times the main job on a new local farm, from the submit until the image is on disk. It uses only
what every version since 4df0c07 has, so that builds can be run in turn. It fails if an image
differs from that of the same build in one process."""

import argparse
import dataclasses
import json
import pathlib
import shutil
import subprocess
import time

from harbor_bench import relight
from local_farm import LocalFarm

# Seconds before each frame, in which an artist would look at the last one.
PAUSE_S = 1


@dataclasses.dataclass(frozen=True)
class Row:
    title: str
    view: str
    seed: int
    degrees: int  # By which the sun and the sky are turned.
    tints: int = 1
    resolution: str = "640x360"
    spp: int = 16
    loses_a_worker: bool = False


ROWS = (
    Row("cold", "waterfront", 1, 5),
    Row("new lights and seed", "waterfront", 2, 10),
    Row("new lights", "waterfront", 2, 15),
    Row("draft", "waterfront", 3, 20, resolution="160x90", spp=4),
    Row("new view", "aerial", 4, 5),
    Row("market", "market", 5, 5, spp=8),
    Row("market, new lights", "market", 5, 10, spp=8),
    Row("market, tinted", "market", 5, 10, tints=2, spp=8),
    Row("worker lost", "waterfront", 6, 25, loses_a_worker=True),
)


class Version:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.folder: pathlib.Path = options.folder.resolve()
        self.program: pathlib.Path = options.ferry.resolve()

    def ferry(self, *arguments: object) -> str:
        return subprocess.check_output([self.program, *map(str, arguments)], cwd=self.folder, text=True)

    def shot_options(self, row: Row) -> tuple[object, ...]:
        return ("--shot", f"{row.title}.json", "--resolution", row.resolution, "--spp", row.spp, "--bounces", 8)

    def prepare(self) -> None:
        """Leaves the harbor, and each row's shot and reference image."""
        self.folder.mkdir(parents=True)
        self.ferry("generate", "harbor", "--size", "2GB", "--triangles", "20M", "-o", "harbor")
        print_shot = "shot" if "\n  shot " in self.ferry("--help") else "info"
        for row in ROWS:
            shot = json.loads(self.ferry(print_shot, "harbor", "--shot", row.view))
            shot["seed"] = 0
            for degrees in [row.degrees] + [0] * (row.tints - 1):
                relight(shot, degrees)
            (self.folder / f"{row.title}.json").write_text(json.dumps(shot | {"seed": row.seed}))
            self.ferry("render", "harbor", *self.shot_options(row), "-o", f"{row.title}.exr")

    def time_frame(self, farm: LocalFarm, row: Row) -> str:
        submit = ("submit", "city", *self.shot_options(row), "--farm", farm.file)
        delivery = ("-o", "farm.exr", "--stats", "stats.json")
        started = time.monotonic()
        if row.loses_a_worker:
            job = int(self.ferry(*submit, "--detach"))
            while json.loads(self.ferry("status", job, "--json", "--farm", farm.file))["progress"] < 0.3:
                time.sleep(0.05)
            farm.kill(farm.processes("worker")[0])
            self.ferry("wait", job, *delivery, "--farm", farm.file)
        else:
            self.ferry(*submit, *delivery)
        seconds = time.monotonic() - started
        self.ferry("diff", f"{row.title}.exr", "farm.exr")
        stats = json.loads((self.folder / "stats.json").read_text())
        rays, hops = (stats[key] / stats["paths"] for key in ("rays", "hops"))
        return f"{row.title}: {seconds:.2f} s, CPU {stats['cpu_s']:.1f}, {rays:.2f} rays, {hops:.2f} hops"

    def time_frames(self) -> None:
        shutil.rmtree(self.folder / "farm", ignore_errors=True)
        with LocalFarm(self.program, self.folder / "farm") as farm:
            caps = () if self.options.no_cgroup else ("--cgroup",)
            farm.up("--workers", self.options.workers, "--worker-memory", self.options.worker_memory, *caps)
            self.ferry("push", "harbor", "--name", "city", "--farm", farm.file)
            for row in ROWS:
                time.sleep(PAUSE_S)
                print(self.time_frame(farm, row), flush=True)
        shutil.rmtree(self.folder / "farm")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("ferry", type=pathlib.Path, help="the build to time")
    add("folder", type=pathlib.Path, help="keeps that build's harbor and references for its next run; it needs 6 GB")
    add("--workers", type=int, default=16)
    add("--worker-memory", default="512MB")
    add("--no-cgroup", action="store_true", help="do not have the kernel enforce the caps")
    version = Version(parser.parse_args())
    if not version.folder.exists():
        version.prepare()
    version.time_frames()


if __name__ == "__main__":
    main()
