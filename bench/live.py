"""The time from an edit in `ferry live` to a whole coarse picture of it, and what a long session
leaves on the farm. It exits 1 if a picture is wrong, or if the p95 is over --limit.

Without --browser it makes the page's own requests, and stops the clock when it has the pixels. With
it, the clock stops when Chromium has drawn them."""

import contextlib
import json
import math
import pathlib
import random
import statistics
import threading
import time

import harbor_bench
from live_session import LiveSession, save_by_rename

# Notes when the page first draws a picture of each edit.
WATCH_THE_PAGE = """
window.drawn = [];
const footer = document.querySelector('footer');
new MutationObserver(() => {
  if (drawn.at(-1)?.[0] !== +footer.dataset.edit) drawn.push([+footer.dataset.edit, Date.now() / 1000]);
}).observe(footer, {attributeFilter: ['data-edit']});
"""
DRAG_RATE = 60  # Changes a second, as a browser sends them.


def parse_options():
    parser = harbor_bench.make_parser(__doc__)
    add = parser.add_argument
    add("--farm", help="use this farm, which is up, in place of a local one")
    add("--shot", default="waterfront", help="the scene's shot that the edits start from")
    add("--edits", type=int, default=40, help="of each kind")
    add("--drag", type=float, default=10, help="seconds of orbiting without a pause")
    add("--final", metavar="SHOT", help="another artist renders this at 4K all the while")
    add("--browser", action="store_true", help="it needs Chromium and Selenium")
    add("--soak", type=float, default=0, help="then drag for so many minutes, on a local farm")
    add("--limit", type=float, default=math.inf, help="seconds, for the p95 of single edits")
    add("--seed", type=int, default=1)
    return harbor_bench.parse_options(parser)


class Screen:
    """Stands in for the page. `drawn` has (edit, time) for the first picture of each edit."""

    def __init__(self, session):
        self.session, self.drawn = session, []
        threading.Thread(target=self.follow, daemon=True).start()

    def follow(self):
        version = serial = 0
        with contextlib.suppress(OSError):
            while True:
                state = self.session.ask("state", after=version)
                version, frame = state["version"], state["pictures"]["frame"]
                if frame and frame["serial"] > serial:
                    header, _ = self.session.picture()
                    serial = header["serial"]
                    if not self.drawn or self.drawn[-1][0] != header["edit"]:
                        self.drawn.append((header["edit"], time.time()))


class Artist:
    """Makes edits, and notes when. No two are alike, so the farm has seen none of them before."""

    def __init__(self, bench, farm):
        options = bench.options
        self.bench, self.farm, self.dice = bench, farm, random.Random(options.seed)
        self.shot = json.loads(
            bench.ferry("shot", bench.scene, "--shot", options.shot, "--farm", farm)
        )
        self.shot |= {"spp": int(options.spp), "bounces": options.bounces, "crop": None}
        self.shot["resolution"] = [int(side) for side in options.resolution.split("x")]
        self.first_position = self.shot["camera"]["position"]
        self.file = bench.folder / "live.json"
        self.file.write_text(json.dumps(self.shot))
        self.session = LiveSession(
            options.ferry.resolve(),
            bench.scene,
            "--shot",
            self.file,
            "--farm",
            farm,
            "--artist",
            "lighter",
        )
        self.samples = []  # Of pictures to check: the file's name, and its shot.

    def relight(self):
        """Saves the file with the sun and the sky turned."""
        degrees = self.dice.uniform(5, 25) * self.dice.choice((-1, 1))
        for light in self.shot["lights"]:
            if light["type"] == "environment":
                light["rotation"] = (light.get("rotation", 0) + degrees) % 360
            if light["type"] == "distant":
                light["direction"] = turned(light["direction"], degrees)
        self.shot["seed"] += 1
        text, edit = json.dumps(self.shot), self.session.ask("state")["edit"] + 1
        start = time.time()
        save_by_rename(self.file, text)
        return edit, start

    def orbit(self, degrees=None):
        """Has the page move the camera, to so many degrees from where it first was."""
        camera = self.shot["camera"]
        offset = [a - b for a, b in zip(self.first_position, camera["look_at"])]
        offset = turned(offset, self.dice.uniform(-15, 15) if degrees is None else degrees)
        camera["position"] = [a + b for a, b in zip(camera["look_at"], offset)]
        start = time.time()
        return self.session.change(camera={"position": camera["position"]}), start

    def make_single_edits(self, make, count):
        """Each comes a moment after the last one's picture, while that is being refined."""
        edits = []
        for number in range(count):
            edits.append(make())
            self.session.await_picture(edits[-1][0])
            if number % 10 == 0:
                self.keep_sample()
            time.sleep(self.dice.uniform(0.1, 1.2))
        return edits

    def drag(self, seconds):
        edits, start, phase = [], time.time(), self.dice.uniform(0, 2 * math.pi)
        while (elapsed := time.time() - start) < seconds:
            edits.append(self.orbit(15 * math.sin(phase + elapsed)))
            time.sleep(max(0, start + len(edits) / DRAG_RATE - time.time()))
        self.session.await_picture(edits[-1][0])
        self.keep_sample()
        return edits

    def keep_sample(self):
        header, exr = self.session.picture("exr")
        image = self.bench.folder / f"sample-{len(self.samples)}.exr"
        image.write_bytes(exr)
        size = {"resolution": header["resolution"], "spp": header["spp"]}
        layers = {"aovs": ["light_groups"] if b"light_default.R" in exr else []}
        self.samples.append((image, json.dumps(self.shot | size | layers)))

    def count_wrong_samples(self):
        """Each is compared with the same frame from `ferry submit`, and that with one process's."""
        bench, wrong = self.bench, 0
        for image, text in self.samples:
            self.file.write_text(text)
            order = ("submit", bench.scene, "--shot", self.file, "--farm", self.farm)
            job = bench.deliver("again.exr", *order)["job"]
            again = bench.folder / "again.exr"
            wrong += not (
                bench.succeeds("diff", image, again)
                and bench.succeeds(
                    "verify", job, "--crops", 1, "--image", again, "--farm", self.farm
                )
            )
        return wrong


def turned(vector, degrees):
    """About +y."""
    x, y, z = vector
    sine, cosine = math.sin(math.radians(degrees)), math.cos(math.radians(degrees))
    return [x * cosine + z * sine, y, z * cosine - x * sine]


def latencies(edits, drawn):
    """An edit is on the screen once a picture of it, or of a later one, is."""
    waits = sorted(
        next(at for shown, at in drawn if shown >= edit) - start for edit, start in edits
    )
    shown = sum(edits[0][0] <= edit <= edits[-1][0] for edit, _ in drawn)
    p95 = waits[math.ceil(0.95 * len(waits)) - 1]
    return {
        "edits": len(waits),
        "pictures": shown,
        "median_s": statistics.median(waits),
        "p95_s": p95,
        "worst_s": waits[-1],
    }


@contextlib.contextmanager
def watching(bench, session):
    """Gives a function that returns (edit, time) for each edit that has been drawn."""
    if not bench.options.browser:
        screen = Screen(session)
        yield lambda: screen.drawn
        return
    from browser import Browser

    with Browser(bench.folder, size="1920,1200") as browser:
        browser.driver.get(session.url)
        browser.run(WATCH_THE_PAGE)
        yield lambda: browser.run("return drawn")


@contextlib.contextmanager
def beside_a_final(bench, farm):
    """Gives a function that returns how many paths the other artist's frame has had."""
    if not bench.options.final:
        yield lambda: 0
        return
    frame = ("--shot", bench.options.final, "--resolution", "3840x2160", "--spp", 4096)
    job = int(
        bench.ferry("submit", bench.scene, *frame, "--artist", "other", "--detach", "--farm", farm)
    )
    try:
        harbor_bench.wait_until(lambda: bench.status(farm, job)["least_samples"], "the final")
        yield lambda: bench.status(farm, job)["counters"]["finished_paths"]
    finally:
        bench.ferry("cancel", job, "--farm", farm)


def footprint(bench, farm):
    """Of a local farm."""
    leader = farm.leader()[0]
    status = pathlib.Path(f"/proc/{leader['pid']}/status").read_text()
    files = [
        file
        for worker in farm.processes("worker")
        for file in pathlib.Path(worker["data_dir"]).rglob("*")
    ]
    database = pathlib.Path(farm.processes("etcd")[0]["data_dir"]).rglob("db")
    seen = bench.status(farm.file)
    return {
        "leader_kb": int(status.partition("VmRSS:")[2].split()[0]),
        "etcd_file_kb": sum(file.stat().st_size for file in database) // 1024,
        "record_bytes": seen["room"]["record_bytes"],
        "jobs_kept": seen["room"]["jobs"],
        "jobs_listed": len(seen["jobs"]),
        "worker_files": len(files),
    }


def soak(bench, farm, artist):
    rows = []
    for minute in range(math.ceil(bench.options.soak) + 1):
        if minute > 0:
            artist.drag(60)
        state = artist.session.await_state(lambda state: state["progress"]["job"])
        rows.append({"minute": minute, "edits": state["edit"]})
        rows[-1] |= footprint(bench, farm)
    return rows


def measure_on(bench, farm, local_farm=None):
    options = bench.options
    bench.generate_on(farm)
    artist = Artist(bench, farm)
    figures = {"latency": {}, "final_paths_a_second": {}}
    with beside_a_final(bench, farm) as final_paths:

        def during(name, act):
            paths, start = final_paths(), time.time()
            result = act()
            figures["final_paths_a_second"][name] = (final_paths() - paths) / (time.time() - start)
            return result

        during("alone", lambda: time.sleep(10 if options.final else 0.01))
        with artist.session, watching(bench, artist.session) as drawn:
            # The farm is warm once it has traced a first pass of the frame.
            artist.session.await_state(lambda state: state["progress"]["done"] > 0)
            for name, act in (
                ("relight", lambda: artist.make_single_edits(artist.relight, options.edits)),
                ("orbit", lambda: artist.make_single_edits(artist.orbit, options.edits)),
                ("drag", lambda: artist.drag(options.drag)),
            ):
                edits = during(name, act)
                harbor_bench.wait_until(lambda: drawn()[-1][0] >= edits[-1][0], "the last picture")
                figures["latency"][name] = latencies(edits, drawn())
            figures["soak"] = soak(bench, local_farm, artist) if options.soak and local_farm else []
    return figures | {"checked": len(artist.samples), "wrong": artist.count_wrong_samples()}


def measure(bench):
    if bench.options.farm:
        return measure_on(bench, bench.options.farm)
    with bench.local_farm() as farm:
        return measure_on(bench, farm.file, farm)


def print_table(rows):
    print("".join(f"{key:>14}" for key in rows[0]))
    for row in rows:
        print(
            "".join(
                f"{value:>14.3f}" if isinstance(value, float) else f"{value:>14}"
                for value in row.values()
            )
        )


def report(figures, limit):
    if figures["soak"]:
        print_table(figures["soak"])
    print_table([{"kind": name} | row for name, row in figures["latency"].items()])
    rates = figures["final_paths_a_second"]
    if rates["alone"]:
        shares = (
            f"{rate / rates['alone']:.0%} during {name}"
            for name, rate in rates.items()
            if name != "alone"
        )
        print(f"The final had {rates['alone']:,.0f} paths a second alone, and {', '.join(shares)}.")
    p95 = max(figures["latency"][name]["p95_s"] for name in ("relight", "orbit"))
    print(
        f"{figures['wrong']} of {figures['checked']} pictures were wrong. The p95 was {p95:.3f} s."
    )
    return figures["wrong"] == 0 and p95 <= limit


if __name__ == "__main__":
    arguments = parse_options()
    harbor_bench.run(arguments, measure, lambda figures: report(figures, arguments.limit))
