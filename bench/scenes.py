"""Renders a final of each of several harbors at once, on a farm that has room for only one of them,
while drafts keep coming. It prints what the workers read from disk and how long the jobs took, and
exits 1 if an image differs or the kernel killed a worker."""

import argparse
import concurrent.futures
import itertools
import json
import pathlib
import statistics
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from local_farm import LocalFarm  # noqa: E402

MEGABYTE = 1 << 20


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--ferry", default=ROOT / "build/ferry")
    add("--work", help="a folder that keeps the scenes, references and farm for later runs")
    add("--scenes", type=int, default=3)
    add("--size", default="200MB", help="of each harbor")
    add("--triangles", default="3M", help="of each harbor")
    add("--workers", type=int, default=4)
    add("--memory", default="96MB", help="of each worker")
    add("--spp", type=int, default=16, help="of the finals")
    add("--drafts", type=int, default=9, help="of each scene in turn, 2 s apart")
    add("--no-cgroup", action="store_true")
    return parser.parse_args()


class Bench:
    def __init__(self, options, folder):
        self.options, self.folder = options, folder
        self.farm = LocalFarm(options.ferry, folder / "farm")
        self.scenes = [f"harbor{seed}" for seed in range(1, options.scenes + 1)]
        self.final = ("--shot", "aerial", "--resolution", "480x270", "--spp", options.spp)
        self.draft = ("--shot", "aerial", "--resolution", "160x90", "--spp", 4)

    def ferry(self, *arguments):
        command = [self.options.ferry, *map(str, arguments)]
        result = subprocess.run(command, cwd=self.folder, capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(f"`ferry {' '.join(command[1:])}` failed:\n{result.stdout}{result.stderr}")
        return result.stdout

    def reference(self, scene, shot):
        name = f"{scene}-{shot[3]}-{shot[5]}.exr"
        if not (self.folder / name).exists():
            self.ferry("render", f"{scene}.baked", *shot, "--threads", 8, "-o", name)
        return name

    def prepare(self):
        options = self.options
        for seed, scene in enumerate(self.scenes, 1):
            if not (self.folder / f"{scene}.baked").exists():
                recipe = ("--size", options.size, "--triangles", options.triangles, "--seed", seed)
                self.ferry("generate", "harbor", *recipe, "--region-size", "1MB", "-o", f"{scene}.baked")
            for shot in (self.final, self.draft):
                self.reference(scene, shot)
        size = ("--workers", options.workers, "--worker-memory", options.memory)
        self.farm.up(*size, "--no-cgroup" if options.no_cgroup else "--cgroup")
        for scene in self.scenes:
            self.ferry("push", f"{scene}.baked", "--name", scene, "--farm", self.farm.file)
        # A worker that has started reads all of its disk once.
        before = -16 * MEGABYTE
        while (read := self.bytes_read()) - before >= 16 * MEGABYTE:
            before = read
            time.sleep(1)

    def bytes_read(self):
        counts = (pathlib.Path(f"/proc/{w['pid']}/io").read_text() for w in self.farm.processes("worker"))
        return sum(int(text.split("read_bytes:")[1].split()[0]) for text in counts)

    def render(self, scene, shot, artist):
        """Returns the job's --stats."""
        outputs = ("-o", f"{artist}.exr", "--stats", f"{artist}.json")
        self.ferry("submit", scene, *shot, "--artist", artist, *outputs, "--farm", self.farm.file)
        self.ferry("diff", f"{artist}.exr", self.reference(scene, shot))
        return json.loads((self.folder / f"{artist}.json").read_text())

    def longest_stall(self, finals):
        """The longest that any job's progress stands still, until the finals are done."""
        moved, longest = {}, 0
        while not all(final.done() for final in finals):
            now = time.monotonic()
            for job in json.loads(self.ferry("status", "--json", "--farm", self.farm.file))["jobs"]:
                if job["state"] in ("queued", "running"):
                    since = moved.setdefault((job["job"], job["progress"]), now)
                    longest = max(longest, now - since)
            time.sleep(0.25)
        return longest

    def measure(self):
        read, cpu = self.bytes_read(), sum(self.farm.cpu_seconds().values())
        with concurrent.futures.ThreadPoolExecutor(len(self.scenes) + self.options.drafts + 1) as pool:
            finals = [pool.submit(self.render, scene, self.final, scene) for scene in self.scenes]
            stall = pool.submit(self.longest_stall, finals)
            drafts = []
            for scene in itertools.islice(itertools.cycle(self.scenes), self.options.drafts):
                time.sleep(2)
                drafts.append(pool.submit(self.render, scene, self.draft, f"drafter{len(drafts)}"))
        finals, drafts = ([job.result() for job in jobs] for jobs in (finals, drafts))
        draft_times = [stats["wall_s"] for stats in drafts] or [0]
        return {
            "read_mb": (self.bytes_read() - read) / MEGABYTE,
            "cpu_s": sum(self.farm.cpu_seconds().values()) - cpu,
            "total_s": max(stats["wall_s"] for stats in finals),
            "mean_final_s": statistics.mean(stats["wall_s"] for stats in finals),
            "worst_first_preview_s": max(stats["first_preview_s"] for stats in finals),
            "worst_stall_s": stall.result(),
            "median_draft_s": statistics.median(draft_times),
            "worst_draft_s": max(draft_times),
            "peak_worker_mb": max(stats["peak_worker_bytes"] for stats in finals) / MEGABYTE,
        }


def main():
    options = parse_options()
    with tempfile.TemporaryDirectory() as temporary:
        folder = pathlib.Path(options.work or temporary).resolve()
        folder.mkdir(exist_ok=True)
        bench = Bench(options, folder)
        with bench.farm:
            bench.prepare()
            for name, value in bench.measure().items():
                print(f"{name:24}{value:10,.1f}")
            cgroups = {} if options.no_cgroup else bench.farm.cgroup_figures()
    if any(figures["oom_kills"] for figures in cgroups.values()):
        sys.exit("the kernel killed a worker")


if __name__ == "__main__":
    main()
