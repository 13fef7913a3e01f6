"""Renders the harbor at a named size on a farm, checks each image against the reference renderer,
and prints the figures of both. It exits 1 if an image differs or the kernel killed a worker."""

import argparse
import contextlib
import json
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from local_farm import LocalFarm  # noqa: E402

SETTINGS = ("harbor", "triangles", "workers", "worker_threads", "worker_memory", "resolution", "spp")
SIZES = {
    "small": ("2GB", "20M", 16, 1, "192MB", "960x540", 64),
    "standard": ("20GB", "100M", 32, 1, "512MB", "1920x1080", 64),
    "thousand": ("20GB", "100M", 1000, 1, "96MB", "1920x1080", 16),
    "large": ("100GB", "500M", 400, 1, "1GB", "3840x2160", 256),
    "studio": ("1.5TB", "2G", 400, 4, "16GB", "3840x2160", 256),
}
SHOTS = ("waterfront", "aerial", "street", "market")
CROP_SIDE = 48


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("size", choices=SIZES)
    add("--shot", nargs="+", action="extend", choices=SHOTS, help="default: waterfront")
    add("--repeats", type=int, default=1, help="frames of each shot, one after another")
    add("--bounces", type=int, default=8)
    for setting in SETTINGS:
        add("--" + setting.replace("_", "-"), help="in place of the size's own")
    add("--replicas", choices=("on", "off"), default="on")
    add("--no-cgroup", action="store_true", help="do not have the kernel enforce the caps")
    add("--farm", help="use this farm, which is up, in place of a local one")
    add("--crops", type=int, help="check this many random crops in place of the whole frame")
    add("--threads", help="for the reference (default: one a core)")
    add("--json", type=pathlib.Path, help="write all the figures here")
    add("--work", help="where the temporary folder goes; it needs twice the harbor's size")
    add("--logs", type=pathlib.Path, help="keep the farm's logs here")
    add("--ferry", type=pathlib.Path, default=ROOT / "build/ferry")
    options = parser.parse_args()
    for setting, value in zip(SETTINGS, SIZES[options.size]):
        setattr(options, setting, getattr(options, setting) or value)
    options.shot = options.shot or ["waterfront"]
    return options


class Bench:
    def __init__(self, options, folder):
        self.options = options
        self.folder = folder
        self.recipe = ("harbor", "--size", options.harbor, "--triangles", options.triangles)
        self.threads = ("--threads", options.threads) if options.threads else ()
        self.crops = [self.random_crop() for _ in range(options.crops or 0)]

    def random_crop(self):
        width, height = map(int, self.options.resolution.split("x"))
        x, y = (random.randint(0, max(0, side - CROP_SIDE)) for side in (width, height))
        return x, y, min(x + CROP_SIDE, width), min(y + CROP_SIDE, height)

    def ferry(self, *arguments, check=True):
        command = [self.options.ferry.resolve(), *map(str, arguments)]
        return subprocess.run(command, stdout=sys.stderr, check=check).returncode == 0

    def frame(self, command, scene, shot, image, *more):
        """Returns the --stats."""
        options, stats = self.options, self.folder / "stats.json"
        self.ferry(
            *(command, scene, "--shot", shot, "--resolution", options.resolution),
            *("--spp", options.spp, "--bounces", options.bounces),
            *("-o", self.folder / image, "--stats", stats, *more),
        )
        return json.loads(stats.read_text())

    def take_references(self):
        """Of crops there are no figures to compare."""
        scene = self.folder / "harbor"
        self.ferry("generate", *self.recipe, "-o", scene, *self.threads)
        figures = {shot: {} for shot in self.options.shot}
        for shot in figures:
            for index, crop in enumerate(self.crops):
                more = ("--crop", ",".join(map(str, crop)), *self.threads)
                self.frame("render", scene, shot, f"{shot}-{index}.exr", *more)
            if not self.crops:
                figures[shot] = self.frame("render", scene, shot, f"{shot}.exr", *self.threads)
        shutil.rmtree(scene)
        return figures

    def equals_reference(self, shot, image):
        if not self.crops:
            return self.ferry("diff", self.folder / f"{shot}.exr", self.folder / image, check=False)
        from harness import read_exr  # Only this needs numpy and OpenImageIO.

        whole = read_exr(self.folder / image)
        return all(
            whole[name][y0:y1, x0:x1].tobytes() == values.tobytes()
            for index, (x0, y0, x1, y1) in enumerate(self.crops)
            for name, values in read_exr(self.folder / f"{shot}-{index}.exr").channels.items()
        )

    def render_on(self, farm):
        name, start = f"bench-{self.options.size}", time.monotonic()
        self.ferry("generate", *self.recipe, "--farm", farm, "--name", name)
        figures = {"generate_s": time.monotonic() - start, "farm": {}}
        for shot in self.options.shot:
            for _ in range(self.options.repeats):
                stats = self.frame("submit", name, shot, "farm.exr", "--farm", farm)
                stats["same_bits"] = self.equals_reference(shot, "farm.exr")
                figures["farm"].setdefault(shot, []).append(stats)
        return figures

    def render_on_local_farm(self):
        options = self.options
        with LocalFarm(options.ferry.resolve(), self.folder / "farm") as farm:
            try:
                farm.up(
                    *("--workers", options.workers, "--worker-threads", options.worker_threads),
                    *("--worker-memory", options.worker_memory, "--replicas", options.replicas),
                    *(() if options.no_cgroup else ("--cgroup",)),
                )
                figures = self.render_on(farm.file)
                return figures | {"cgroups": {} if options.no_cgroup else farm.cgroup_figures()}
            finally:
                if options.logs:
                    with contextlib.suppress(FileNotFoundError):
                        shutil.copytree(farm.folder / "logs", options.logs, dirs_exist_ok=True)


def with_ratios(stats):
    ratios = {
        "paths_a_cpu_second": ("paths", "cpu_s"),
        "rays_a_path": ("rays", "paths"),
        "hops_a_path": ("hops", "paths"),
        "bytes_a_hop": ("ray_bytes", "hops"),
        "hops_a_message": ("hops", "messages"),
    }
    known = {name: (a, b) for name, (a, b) in ratios.items() if a in stats and stats.get(b)}
    return stats | {name: stats[a] / stats[b] for name, (a, b) in known.items()}


def shown(key, value):
    if value is None or isinstance(value, bool):
        return {None: "", True: "yes", False: "NO"}[value]
    if key.endswith("_bytes"):
        return f"{value / (1 << 20):,.1f} MB"
    return f"{value:,.2f}" if isinstance(value, float) and value < 1e4 else f"{value:,.0f}"


def report(figures):
    print("\n" + ", ".join(f"{key} {value}" for key, value in figures["settings"].items()))
    print(f"Generated on the farm in {figures['generate_s']:.1f} s.")
    for shot, runs in figures["farm"].items():
        columns = [with_ratios(stats) for stats in (figures["reference"][shot], *runs)]
        titles = ["reference", *(f"farm {number}" for number, _ in enumerate(runs, 1))]
        print(f"\n{shot:20}" + "".join(f"{title:>16}" for title in titles))
        for key in columns[1]:
            if key != "job":
                print(f"{key:20}" + "".join(f"{shown(key, c.get(key)):>16}" for c in columns))
    if figures["cgroups"]:
        print(f"\n{'cgroup':20}{'peak':>16}{'OOM kills':>16}")
    for name, group in figures["cgroups"].items():
        print(f"{name:20}" + "".join(f"{shown(*item):>16}" for item in group.items()))


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    settings = {key: getattr(options, key) for key in ("size", *SETTINGS, "bounces", "replicas")}
    with tempfile.TemporaryDirectory(prefix="ferry-bench-", dir=options.work) as folder:
        bench = Bench(options, pathlib.Path(folder))
        figures = {"settings": settings, "reference": bench.take_references(), "cgroups": {}}
        figures |= bench.render_on(options.farm) if options.farm else bench.render_on_local_farm()
    report(figures)
    if options.json:
        options.json.write_text(json.dumps(figures, indent=2) + "\n")
    exact = all(stats["same_bits"] for runs in figures["farm"].values() for stats in runs)
    return 0 if exact and not any(g["oom_kills"] for g in figures["cgroups"].values()) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (subprocess.CalledProcessError, RuntimeError) as error:
        sys.exit(str(error))
