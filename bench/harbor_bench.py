"""What the farm's benchmarks share: the named sizes, the reference images, and a farm that holds
the harbor, or a baked scene in its place."""

import argparse
import contextlib
import dataclasses
import json
import math
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from local_farm import LocalFarm, wait_until  # noqa: E402

SETTINGS = ("harbor", "triangles", "workers", "worker_threads", "worker_memory", "resolution", "spp")
SIZES = {
    "small": ("2GB", "20M", 16, 1, "192MB", "960x540", 64),
    "standard": ("20GB", "100M", 32, 1, "512MB", "1920x1080", 64),
    "thousand": ("20GB", "100M", 1000, 1, "96MB", "1920x1080", 16),
    "large": ("100GB", "500M", 400, 1, "1GB", "3840x2160", 256),
    "wide": ("100GB", "500M", 400, 1, "3.5GB", "3840x2160", 64),
    "studio": ("1.5TB", "2G", 400, 4, "16GB", "3840x2160", 256),
}
# These have the harbor with --production.
PRODUCTION_SIZES = {"wide-production": SIZES["wide"], "production": SIZES["studio"]}
SIZES |= PRODUCTION_SIZES
SHOTS = ("waterfront", "aerial", "street", "market")
PRODUCTION_SHOTS = ("regatta", "tavern", "fur", "cloud", "grove")
SHOT_HELP = f"one of {', '.join(SHOTS + PRODUCTION_SHOTS)}, then any of ,resolution=WxH ,spp=N ,bounces=N ,fov=DEGREES"
# A worker that uses less of a core than this is neither copying nor checking its disk.
IDLE_LOAD = 0.04


def recipe_of(size: str, harbor: str, triangles: str) -> tuple[str, ...]:
    """The arguments of `ferry generate`."""
    production = ["--production"] if size in PRODUCTION_SIZES else []
    return ("harbor", "--size", harbor, "--triangles", triangles, *production)


def make_parser(description, replicas=("on", "off")):
    parser = argparse.ArgumentParser(description=description)
    add = parser.add_argument
    add("size", choices=SIZES)
    for setting in SETTINGS:
        add("--" + setting.replace("_", "-"), help="in place of the size's own")
    add("--scene", type=pathlib.Path, help="a baked scene in place of the harbor, with its own shots")
    add("--bounces", type=int, default=8)
    add("--replicas", choices=replicas, default=replicas[0])
    add("--no-cgroup", action="store_true", help="do not have the kernel enforce the caps")
    add("--crops", type=int, default=0, help="take no reference; `ferry verify` checks so many crops")
    add("--threads", help="for the reference (default: one a core)")
    add("--json", type=pathlib.Path, help="write all the figures here")
    add("--work", help="where the temporary folder goes; it needs twice the harbor's size")
    add("--keep", type=pathlib.Path, help="work here, reusing and leaving the references and farm")
    add("--logs", type=pathlib.Path, help="keep the farm's logs here")
    add("--ferry", type=pathlib.Path, default=ROOT / "build/ferry")
    return parser


def parse_options(parser):
    options = parser.parse_args()
    for setting, value in zip(SETTINGS, SIZES[options.size]):
        setattr(options, setting, getattr(options, setting) or value)
    return options


@dataclasses.dataclass(frozen=True)
class Frame:
    shot: str
    resolution: str
    spp: int
    bounces: int
    fov: float | None = None
    relit: bool = False  # As an artist's second try, with new lights and a new seed.

    @staticmethod
    def parse(text, options):
        shot, *changes = text.split(",")
        frame = Frame(shot, options.resolution, options.spp, options.bounces)
        with contextlib.suppress(TypeError, ValueError):
            if shot in SHOTS + PRODUCTION_SHOTS or options.scene:
                return dataclasses.replace(frame, **dict(change.split("=") for change in changes))
        raise RuntimeError(f"'{text}' is not {SHOT_HELP}")

    def __str__(self):
        fov = f"-fov{self.fov}" if self.fov else ""
        return f"{self.shot}{fov}{'-relit' * self.relit}-{self.resolution}x{self.spp}-b{self.bounces}"


class Bench:
    def __init__(self, options, folder):
        self.options = options
        self.folder = folder
        self.pushed = False
        self.scene = f"bench-{options.scene.name if options.scene else options.size}"
        self.recipe = recipe_of(options.size, options.harbor, options.triangles)
        self.threads = ("--threads", options.threads) if options.threads else ()
        self.settings = {key: getattr(options, key) for key in ("size", *SETTINGS, "replicas")}
        if options.scene:
            del self.settings["harbor"], self.settings["triangles"]
            self.settings["scene"] = options.scene.name

    def ferry(self, *arguments):
        """Returns the standard output."""
        command = [self.options.ferry.resolve(), *map(str, arguments)]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def succeeds(self, *arguments):
        command = [self.options.ferry.resolve(), *map(str, arguments)]
        return subprocess.run(command, stdout=sys.stderr).returncode == 0

    def status(self, farm, *job):
        return json.loads(self.ferry("status", *job, "--json", "--farm", farm))

    def shot_options(self, frame):
        shot = self.folder / f"{frame}.shot.json" if frame.fov or frame.relit else frame.shot
        size = ("--resolution", frame.resolution, "--spp", frame.spp, "--bounces", frame.bounces)
        return ("--shot", shot, *size)

    def deliver(self, image, *arguments):
        """Runs a command that writes an image, and returns its --stats."""
        stats = self.folder / "stats.json"
        self.ferry(*arguments, "-o", self.folder / image, "--stats", stats)
        return json.loads(stats.read_text())

    def take_references(self, frames):
        """Returns the --stats of each frame. The scene is generated only if one is not there."""
        if self.options.crops:
            return {str(frame): {} for frame in frames}
        records = {frame: self.folder / f"{frame}.reference.json" for frame in frames}
        if missing := [frame for frame, record in records.items() if not record.exists()]:
            with self.local_scene() as scene:
                for frame in missing:
                    records[frame].write_text(json.dumps(self.take_reference(scene, frame)))
        self.references = {frame: json.loads(file.read_text()) for frame, file in records.items()}
        return {str(frame): record["stats"] for frame, record in self.references.items()}

    @contextlib.contextmanager
    def local_scene(self):
        if self.options.scene:
            yield self.options.scene
            return
        scene = self.folder / "harbor"
        try:
            self.ferry("generate", *self.recipe, "-o", scene, *self.threads)
            yield scene
        finally:
            shutil.rmtree(scene, ignore_errors=True)

    def render_command(self, scene, frame):
        return ("render", scene, *self.shot_options(frame), *self.threads)

    def write_shot(self, frame, scene, *where):
        """Only a frame that changes the scene's own shot needs a file."""
        if frame.fov or frame.relit:
            shot = json.loads(self.ferry("shot", scene, "--shot", frame.shot, *where))
            if frame.fov:
                shot["camera"]["fov"] = float(frame.fov)
            if frame.relit:
                relight(shot)
            (self.folder / f"{frame}.shot.json").write_text(json.dumps(shot))

    def take_reference(self, scene, frame):
        self.write_shot(frame, scene)
        return {"stats": self.deliver(f"{frame}.exr", *self.render_command(scene, frame))}

    def submit_command(self, frame, farm):
        self.write_shot(frame, self.scene, "--farm", farm)
        return ("submit", self.scene, *self.shot_options(frame), "--farm", farm)

    def render_on_farm(self, frame, farm):
        """Returns the job's --stats, and whether its image is the reference's."""
        stats = self.deliver("farm.exr", *self.submit_command(frame, farm))
        return stats | {"same_bits": self.equals_reference(frame, stats["job"], farm)}

    def equals_reference(self, frame, job, farm):
        return self.is_right(self.folder / "farm.exr", self.folder / f"{frame}.exr", job, farm)

    def is_right(self, image, reference, job, farm, output=sys.stderr):
        """With --crops there is no reference image, and `ferry verify` renders parts of one."""
        check = ("diff", reference, image)
        if self.options.crops:
            check = ("verify", job, "--crops", self.options.crops, "--image", image, "--farm", farm)
        command = [self.options.ferry.resolve(), *map(str, check)]
        return subprocess.run(command, stdout=output).returncode == 0

    def generate_on(self, farm):
        """Returns the seconds that it took, or None if the farm has all of it already."""
        scenes = self.status(farm)["scenes"] if self.options.keep or self.pushed else []
        self.pushed = True
        if any(s["name"] == self.scene and s["held"] and not s["lost_regions"] for s in scenes):
            return None
        start = time.monotonic()
        command = ("push", self.options.scene) if self.options.scene else ("generate", *self.recipe)
        self.ferry(*command, "--farm", farm, "--name", self.scene)
        return time.monotonic() - start

    @contextlib.contextmanager
    def local_farm(self, replicas=None):
        options = self.options
        with LocalFarm(options.ferry.resolve(), self.folder / "farm") as farm:
            try:
                farm.up(
                    *("--workers", options.workers, "--worker-threads", options.worker_threads),
                    *("--worker-memory", options.worker_memory),
                    *("--replicas", replicas or options.replicas),
                    *(() if options.no_cgroup else ("--cgroup",)),
                )
                for job in self.status(farm.file)["jobs"]:
                    if job["state"] in ("queued", "running", "paused"):
                        self.ferry("cancel", job["job"], "--farm", farm.file)
                self.settle(farm)
                yield farm
            finally:
                if options.logs:
                    with contextlib.suppress(FileNotFoundError):
                        shutil.copytree(farm.folder / "logs", options.logs, dirs_exist_ok=True)

    def settle(self, farm):
        """Waits until a local farm has every worker and every copy, and is doing nothing."""

        def is_whole_and_quiet():
            before = farm.cpu_seconds()
            time.sleep(2)
            busiest = max(used - before[name] for name, used in farm.cpu_seconds().items())
            status = self.status(farm.file)
            return (
                busiest < 2 * IDLE_LOAD
                and all(worker["up"] and not worker["trouble"] for worker in status["workers"])
                and not any(s["held"] and s["regions_short_of_copies"] for s in status["scenes"])
            )

        wait_until(is_whole_and_quiet, "the farm to be whole and quiet", seconds=900)


def relight(shot, degrees=15):
    """Turns the sun and the sky, and tints every light."""
    shot["seed"] += 1
    sine, cosine = math.sin(math.radians(degrees)), math.cos(math.radians(degrees))
    for light in shot["lights"]:
        if light["type"] == "environment":
            light["rotation"] = light.get("rotation", 0) + degrees
        if light["type"] == "distant":
            x, y, z = light["direction"]
            light["direction"] = [x * cosine + z * sine, y, z * cosine - x * sine]
        for key in light.keys() & {"radiance", "irradiance", "intensity"}:
            light[key] = [value * gain for value, gain in zip(light[key], (1.2, 1, 0.8))]


def run(options, measure, report, kind=Bench):
    """`measure(bench)` returns the figures, and `report(figures)` prints them and says if they pass."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    if options.keep:
        options.keep.mkdir(parents=True, exist_ok=True)
        place = contextlib.nullcontext(options.keep.resolve())
    else:
        place = tempfile.TemporaryDirectory(prefix="ferry-bench-", dir=options.work)
    try:
        with place as folder:
            bench = kind(options, pathlib.Path(folder))
            figures = {"settings": bench.settings} | measure(bench)
    except (subprocess.CalledProcessError, RuntimeError) as error:
        sys.exit(str(error))
    if options.json:
        options.json.write_text(json.dumps(figures, indent=2) + "\n")
    print("\n" + ", ".join(f"{key} {value}" for key, value in figures["settings"].items()))
    sys.exit(0 if report(figures) else 1)
