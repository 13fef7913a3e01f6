"""What the web page costs a 4K render, and how it answers on a big farm. See docs/web.md."""

import argparse
import contextlib
import json
import os
import pathlib
import subprocess
import sys
import tempfile
import time

from selenium.webdriver import Keys

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from browser import Browser  # noqa: E402
from local_farm import LocalFarm, wait_until  # noqa: E402

# Notes each time that the page's thread is busy for 50 ms or more.
WATCH_FOR_STALLS = """
window.stalls = [];
new PerformanceObserver((list) => stalls.push(...list.getEntries().map((task) => task.duration)))
    .observe({type: 'longtask'});
"""


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("what", choices=["cost", "response"])
    add("--ferry", default=ROOT / "build/ferry")
    add("--work", help="the folder for the farm's disks")
    add("--workers", type=int, default=12)
    add("--grow-to", type=int, help="for response: add idle workers once the frame is done")
    add("--worker-memory", default="256MB")
    add("--size", default="50MB", help="of the harbor")
    add("--spp", type=int, default=8)
    add("--watchers", type=int, default=1)
    add("--repeats", type=int, default=3)
    add("--browser-cores", help="as for taskset -c; an artist's browser is not on the farm")
    return parser.parse_args()


def cpu_seconds(processes):
    stats = (pathlib.Path(f"/proc/{process['pid']}/stat").read_text() for process in processes)
    ticks = sum(int(n) for stat in stats for n in stat.rpartition(")")[2].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def peak_megabytes(process):
    status = pathlib.Path(f"/proc/{process['pid']}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) // 1024


class Bench:
    def __init__(self, options, farm, browsers):
        self.options, self.farm, self.browsers = options, farm, browsers
        self.leader, self.url = farm.leader()

    def ferry(self, *arguments):
        command = [self.options.ferry, *map(str, arguments), "--farm", self.farm.file]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            sys.exit(result.stderr)
        return result.stdout

    def submit(self, spp):
        frame = ("--shot", "waterfront", "--resolution", "3840x2160", "--spp", spp)
        return int(self.ferry("submit", "harbor", *frame, "--detach"))

    def render(self, browsers):
        groups = self.farm.processes("worker"), [self.leader]
        before = [cpu_seconds(group) for group in groups]
        job = self.submit(self.options.spp)
        for browser in browsers:
            browser.open(self.url, f"jobs/{job}")
        self.ferry("wait", job)
        for browser in browsers:
            browser.await_text("footer", f"at {self.options.spp} spp")
            browser.await_frame()
            browser.driver.get("about:blank")
        workers, leader = (cpu_seconds(group) - used for group, used in zip(groups, before))
        status = json.loads(self.ferry("status", job, "--json"))
        with self.farm.open(f"{self.url}/v1/jobs/{job}/explanation") as answer:
            working = json.load(answer)["explanation"]["time"]["working"]
        rendering = sum(working[part] for part in ("tracing", "shading", "textures"))
        return status["ended_at"] - status["submitted_at"], leader, workers, rendering

    def cost(self):
        """A busy machine slows all alike, so the last column is the steadiest."""
        self.ferry("wait", self.submit(1))
        print("watchers  wall s  leader's CPU s  workers' CPU s  over their rendering")
        for _ in range(self.options.repeats):
            for browsers in [], self.browsers:
                wall, leader, workers, rendering = self.render(browsers)
                figures = f"{wall:8.2f}{leader:16.2f}{workers:16.2f}{workers / rendering:22.3f}"
                print(f"{len(browsers):8}{figures}", flush=True)

    def time(self, what, action, is_over):
        browser = self.browsers[0]
        browser.run("stalls.length = 0")
        start, used = time.monotonic(), cpu_seconds([self.leader])
        action()
        is_over()
        took, used = time.monotonic() - start, cpu_seconds([self.leader]) - used
        stall = max(browser.run("return stalls"), default=0)
        print(f"{what:26}{took:6.2f} s, longest stall {stall:4.0f} ms, leader {used:5.2f} CPU s")

    def response(self):
        job = self.submit(self.options.spp)
        self.ferry("wait", job)
        if self.options.grow_to:
            self.farm.down()
            self.leader, self.url = self.farm.up("--workers", self.options.grow_to).leader()
        browser = self.browsers[0]
        browser.open(self.url, "queue")
        browser.run(WATCH_FOR_STALLS)

        def view(name):
            return lambda: browser.open(self.url, name)

        def expose():
            browser.find("input").send_keys(Keys.RIGHT)

        download = browser.folder / f"job-{job}.exr"
        self.time("the queue, for 10 s", view("queue"), lambda: time.sleep(10))
        self.time("workers", view("workers"), lambda: browser.find(".squares span"))
        self.time("workers, for 10 s", view("workers"), lambda: time.sleep(10))
        self.time("regions", view("regions"), lambda: browser.find("aside dl"))
        self.time("the whole frame", view(f"jobs/{job}"), browser.await_frame)
        self.time("exposure", expose, browser.await_frame)
        self.time("zoom to 1:1", lambda: browser.press("1:1"), browser.await_frame)
        self.time("another layer", lambda: browser.choose("alpha"), browser.await_frame)
        self.time(
            "download",
            lambda: browser.press("Download EXR"),
            lambda: wait_until(download.exists, "the download"),
        )
        browser.driver.get("about:blank")
        before = cpu_seconds([self.leader])
        time.sleep(10)
        print(f"With no page, the leader took {cpu_seconds([self.leader]) - before:.2f} s in 10.")


@contextlib.contextmanager
def on_cores(cores):
    """What is started meanwhile stays on them."""
    own = os.sched_getaffinity(0)
    if cores:
        subprocess.run(["taskset", "-pc", cores, str(os.getpid())], check=True, capture_output=True)
    yield
    os.sched_setaffinity(0, own)


def main():
    options = parse_options()
    with contextlib.ExitStack() as stack:
        folder = pathlib.Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work)))
        farm = stack.enter_context(LocalFarm(options.ferry, folder / "farm"))
        farm.up("--workers", options.workers, "--worker-memory", options.worker_memory)
        with on_cores(options.browser_cores):
            browsers = [
                stack.enter_context(Browser(folder, "1920,1200")) for _ in range(options.watchers)
            ]
        bench = Bench(options, farm, browsers)
        bench.ferry("generate", "harbor", "harbor", "--size", options.size)
        getattr(bench, options.what)()
        print(f"The leader's peak was {peak_megabytes(bench.leader)} MB.")


if __name__ == "__main__":
    main()
