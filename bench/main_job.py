"""Times the studio's main job (relight, submit, wait) on a farm that is already up.

Each STEP adds frames to the record in --out, so the steps can be run one at a time, with faults or
restarts between them. The program exits 1 if a frame fails or an image is wrong."""

import argparse
import concurrent.futures
import json
import pathlib
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time

from harbor_bench import PRODUCTION_SHOTS, ROOT, SIZES, recipe_of, relight

OUTDOOR_SHOTS = ("aerial", "street", "waterfront")
ARTISTS = 6
NEW_SEED = "new lights, new seed"
# The column's title, the figure of a frame, and its format.
COLUMNS = (
    ("Picture", lambda frame: frame.get("first_picture_s", frame["first_preview_s"]), ".1f"),
    ("Light cache", lambda frame: frame.get("light_cache_s", 0), ".1f"),
    ("Preview", lambda frame: frame["first_preview_s"], ".1f"),
    ("Client adds", lambda frame: frame["wall_s"] - frame["done_s"], ".2f"),
    ("CPU us/path", lambda frame: 1e6 * frame["cpu_s"] / frame["paths"], ".1f"),
    ("Hops/path", lambda frame: frame["hops"] / frame["paths"], ".2f"),
    ("Reused", lambda frame: frame.get("reused_rays", 0) / frame["rays"], ".0%"),
    ("Busiest", lambda frame: frame["busiest_over_mean"], ".2f"),
    ("Again", lambda frame: frame["retried_paths"] / frame["paths"], ".1%"),
    ("Replicas GB", lambda frame: frame["replica_bytes"] / 2**30, ".1f"),
    ("Peak GB", lambda frame: frame["peak_worker_bytes"] / 2**30, ".2f"),
)


class MainJob:
    """Runs the steps. Every frame has new lights, and a new seed unless its row says otherwise."""

    def __init__(self, options):
        self.options = options
        self.harbor, self.triangles, *_, self.resolution, self.spp = SIZES[options.size]
        self.scene = f"bench-{options.size}"
        self.record = options.out / "frames.jsonl"
        self.lock = threading.Lock()
        self.relights = len(list(options.images.glob("shot-*.json")))
        self.shots = {}

    def ferry(self, *arguments, artist=None):
        """Returns the standard output."""
        command = [self.options.ferry, *map(str, arguments)]
        if artist and self.options.farm_files:
            command += ["--farm", self.options.farm_files / f"{artist}.json"]
        elif artist:
            command += ["--farm", self.options.farm, "--artist", artist]
        elif arguments[0] != "diff":
            command += ["--farm", self.options.farm]
        done = subprocess.run(command, capture_output=True, text=True, timeout=self.options.timeout)
        if done.returncode != 0:
            sys.exit(f"ferry {arguments[0]} exited {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    def frames(self):
        lines = self.record.read_text().splitlines() if self.record.exists() else []
        return [json.loads(line) for line in lines]

    def new_shot(self, name, seed_of=None):
        """Writes a shot file with new lights, and a new seed or that of another such file."""
        with self.lock:
            if name not in self.shots:
                self.shots[name] = self.ferry("shot", self.scene, "--shot", name)
            self.relights += 1
            number = self.relights
        shot = json.loads(self.shots[name])
        relight(shot, degrees=5 + number * 7 % 20)
        shot["seed"] = json.loads(seed_of.read_text())["seed"] if seed_of else shot["seed"] + number
        file = self.options.images / f"shot-{number}.json"
        file.write_text(json.dumps(shot))
        return file

    def render(self, row, shot, *, size=None, artist="artist-0", image=None, more=()):
        resolution, spp = size or (self.resolution, self.options.spp or self.spp)
        with tempfile.TemporaryDirectory(dir=self.options.images) as folder:
            stats = pathlib.Path(folder, "stats.json")
            started = time.time()
            self.ferry(
                *("submit", self.scene, "--shot", shot),
                *("--resolution", resolution, "--spp", spp, "--bounces", 8, *more),
                *("--stats", stats, "-o", image or pathlib.Path(folder, "frame.exr")),
                artist=artist,
            )
            frame = json.loads(stats.read_text())
            frame |= {"row": row, "shot": str(shot), "started": started}
            frame["command_s"] = time.time() - started
        with self.lock, self.record.open("a") as record:
            print(json.dumps(frame), file=record)
        explanation = self.ferry("explain", frame["job"])
        (self.options.out / f"job-{frame['job']}.txt").write_text(f"{row}\n{explanation}")
        details = self.ferry("explain", frame["job"], "--json")
        (self.options.out / f"job-{frame['job']}.json").write_text(details)
        print(f"{row}: job {frame['job']} took {frame['wall_s']:.1f} s", flush=True)
        time.sleep(self.options.pause)

    def render_draft(self, row, view="waterfront", artist=ARTISTS):
        """A draft has a sixty-fourth of a final's paths."""
        width, height = map(int, self.resolution.split("x"))
        size = (f"{width // 4}x{height // 4}", self.spp // 4)
        self.render(row, self.new_shot(view), size=size, artist=f"artist-{artist}")

    def step_generate(self):
        term = json.loads(self.ferry("status", "--json"))["term"]
        started = time.monotonic()
        recipe = recipe_of(self.options.size, self.harbor, self.triangles)
        self.ferry("generate", *recipe, "--name", self.scene)
        elections = json.loads(self.ferry("status", "--json"))["term"] - term
        print(f"Generated in {time.monotonic() - started:.0f} s, with {elections} elections")

    def step_cold(self):
        self.render("cold farm", self.new_shot("waterfront"))

    def step_relight(self):
        """Each frame with the same seed is the first to reuse its hits, which gains the least."""
        for _ in range(self.options.repeats):
            shot = self.new_shot("waterfront")
            self.render(NEW_SEED, shot, image=self.options.images / "relit.exr")
            self.render("new lights, same seed", self.new_shot("waterfront", seed_of=shot))

    def step_views(self):
        for name in OUTDOOR_SHOTS * self.options.repeats:
            self.render(f"{name} after other views", self.new_shot(name))

    def step_market(self):
        for _ in range(self.options.repeats):
            self.render(f"market, {self.options.spp or self.spp} samples", self.new_shot("market"))

    def step_cached(self):
        """The light cache is biased, so these rows never stand for a plain frame's time."""
        for samples in self.options.cached_spp * self.options.repeats:
            size = (self.resolution, samples)
            row = f"market with a light cache, {samples} samples"
            self.render(row, self.new_shot("market"), size=size, more=["--light-cache", "on"])

    def step_working(self):
        """A working frame has a sixteenth of a final's paths."""
        width, height = map(int, self.resolution.split("x"))
        size = (f"{width // 2}x{height // 2}", (self.options.spp or self.spp) // 4)
        for name in self.options.shots:
            self.render(f"{name}, working frame of a new view", self.new_shot(name), size=size)
            for _ in range(1, self.options.repeats):
                self.render(f"{name}, working frame again", self.new_shot(name), size=size)

    def step_drafted(self):
        """As `working`, but the artist first looks at a draft of each view, for --pause seconds."""
        width, height = map(int, self.resolution.split("x"))
        spp = (self.options.spp or self.spp) // 4
        for name in self.options.shots:
            self.render(f"{name}, draft of a new view", self.new_shot(name), size=(f"{width // 4}x{height // 4}", spp))
            row = f"{name}, working frame {self.options.pause:g} s after a draft"
            self.render(row, self.new_shot(name), size=(f"{width // 2}x{height // 2}", spp))

    def step_finals(self):
        for name in self.options.shots * self.options.repeats:
            self.render(f"{name}, final", self.new_shot(name))

    def step_denoised(self):
        size = (self.resolution, (self.options.spp or self.spp) // 4)
        for _ in range(self.options.repeats):
            shot = self.new_shot("waterfront")
            self.render("a quarter of the samples, denoised", shot, size=size, more=["--denoise"])

    def step_drafts(self):
        for _ in range(self.options.repeats):
            self.render_draft("draft, idle farm")

    def step_artists(self):
        """Each drafter keeps to one view, and looks at each draft for a random time."""

        def draft_beside(finals, number):
            chance = random.Random(number)
            view = OUTDOOR_SHOTS[-1 - number % len(OUTDOOR_SHOTS)]
            while concurrent.futures.wait(finals, chance.uniform(0, 2 * self.options.draft_interval)).not_done:
                self.render_draft("draft beside the finals", view, ARTISTS + number)

        shots = [self.new_shot(OUTDOOR_SHOTS[n % len(OUTDOOR_SHOTS)]) for n in range(ARTISTS)]
        with concurrent.futures.ThreadPoolExecutor(ARTISTS + self.options.drafters) as pool:
            finals = [
                pool.submit(self.render, f"{ARTISTS} finals at once", shot, artist=f"artist-{n}")
                for n, shot in enumerate(shots)
            ]
            drafters = [pool.submit(draft_beside, finals, n) for n in range(self.options.drafters)]
            for artist in finals + drafters:
                artist.result()

    def step_fault(self):
        """Repeats the last new seed of `relight`, whose image it must equal. The caller makes the fault."""
        shot = [frame for frame in self.frames() if frame["row"] == NEW_SEED][-1]["shot"]
        image = self.options.images / "faulty.exr"
        # Hits are kept for each artist, so an artist who has not had this frame traces all of it.
        repeats = sum(frame["shot"] == shot for frame in self.frames())
        self.render(self.options.label, shot, image=image, artist=f"artist-{repeats}")
        self.ferry("diff", self.options.images / "relit.exr", image)

    def step_verify(self):
        for frame in self.frames():
            self.ferry("verify", frame["job"], "--crops", self.options.crops)
        print(f"{self.options.crops} crops of each of {len(self.frames())} frames are exact")

    def step_report(self):
        rows = {}
        for frame in self.frames():
            rows.setdefault(frame["row"], []).append(frame)
        print("| | Runs | Median s | Worst s |", " | ".join(title for title, *_ in COLUMNS), "|")
        print("|---" * (4 + len(COLUMNS)) + "|")
        for row, frames in rows.items():
            seconds = [frame["wall_s"] for frame in frames]
            worst = max(frames, key=lambda frame: frame["wall_s"])
            cells = [row, len(frames), f"{statistics.median(seconds):.1f}", f"{max(seconds):.1f}"]
            cells += [format(figure(worst), form) for _, figure, form in COLUMNS]
            print("|", " | ".join(map(str, cells)), "|")
        print("\nThe columns after the times describe each row's worst run.")


def main():
    steps = [name.removeprefix("step_") for name in vars(MainJob) if name.startswith("step_")]
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("size", choices=SIZES)
    add("steps", nargs="+", choices=steps, metavar="STEP", help=", ".join(steps))
    add("--farm", required=True, help="the farm file")
    add("--farm-files", type=pathlib.Path, help="with tokens: artist-0.json, artist-1.json and so on")
    add("--out", type=pathlib.Path, required=True, help="the folder for figures and explanations")
    add("--images", type=pathlib.Path, help="the folder for shots and images (default: --out)")
    add("--repeats", type=int, default=3)
    add("--shots", nargs="+", default=PRODUCTION_SHOTS, help="for the steps `working`, `drafted` and `finals`")
    add("--spp", type=int, help="in place of the size's own")
    add("--cached-spp", nargs="+", type=int, default=[8, 16], help="for the step `cached`")
    add("--pause", type=float, default=0, help="seconds after each frame, as if its artist were looking at it")
    add("--drafters", type=int, default=1, help="artists who send drafts in the step `artists`")
    add("--draft-interval", type=float, default=3, help="mean seconds between the drafts of each of those")
    add("--label", default="fault", help="what the report calls the frame of the step `fault`")
    add("--crops", type=int, default=4, help="for the step `verify` to check in each frame")
    add("--timeout", type=float, default=600, help="seconds for any one command")
    add("--ferry", default=ROOT / "build/ferry")
    options = parser.parse_args()
    options.images = options.images or options.out
    for folder in (options.out, options.images):
        folder.mkdir(parents=True, exist_ok=True)
    job = MainJob(options)
    for step in options.steps:
        getattr(job, f"step_{step}")()


if __name__ == "__main__":
    main()
