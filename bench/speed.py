"""Times a local farm against one process that has the whole scene in memory, and prints the table of
Ferry's speed targets. It exits 1 if an image differs or the kernel killed a worker."""

import collections
import contextlib
import dataclasses
import json
import os
import re
import shutil
import statistics
import subprocess

import harbor_bench
from harbor_bench import SHOT_HELP, SHOTS, Bench, Frame

Row = collections.namedtuple("Row", "title frame figure form target market_target", defaults=(None,) * 2)
ROWS = (
    Row("Second frame / one process", "second", "over_one", "{:.2f}", 1.3, 2),
    Row("First frame / one process", "first", "over_one", "{:.2f}", 1.6, 2.5),
    Row("Busiest / mean, second", "second", "busiest_over_mean", "{:.2f}", 1.15, 1.25),
    Row("Busiest / mean, first", "first", "busiest_over_mean", "{:.2f}", 1.15, 1.25),
    Row("Off: CPU / one process", "off", "cpu_over_one", "{:.2f}", 1.5, 2),
    Row("Preview, warm, s", "second", "first_preview_s", "{:.1f}", 3, 5),
    Row("Preview, cold, s", "first", "first_preview_s", "{:.1f}"),
    Row("Last 5%, second", "second", "last_5_percent_share", "{:.0%}", 0.1, 0.1),
    Row("Last 5%, first", "first", "last_5_percent_share", "{:.0%}", 0.1, 0.1),
    Row("One process, s", "second", "one_process_s", "{:.1f}"),
    Row("Second frame, s", "second", "wall_s", "{:.1f}"),
    Row("First frame, s", "first", "wall_s", "{:.1f}"),
    Row("Second: CPU / one process", "second", "cpu_over_one", "{:.2f}"),
    Row("Second: hops a path", "second", "hops_a_path", "{:.2f}"),
    Row("Off: wall / one process", "off", "over_one", "{:.1f}"),
    Row("Off: hops a path", "off", "hops_a_path", "{:.2f}"),
)


def parse_options():
    parser = harbor_bench.make_parser(__doc__, replicas=("both", "on", "off", "2%"))
    add = parser.add_argument
    add("--shot", nargs="+", action="extend", help=SHOT_HELP + " (default: all the scene's)")
    add("--repeats", type=int, default=3)
    add("--off-spp", type=int, default=4, help="samples with replicas off")
    add("--quick", action="store_true", help="the first shot, once, at 16 samples, replicas on")
    add("--retime", action="store_true", help="with --keep: time one process again")
    quick = parser.parse_args().quick
    if quick:
        parser.set_defaults(repeats=1, spp=16, replicas="on")
    options = harbor_bench.parse_options(parser)
    if options.crops:
        parser.error("one process cannot be timed on --crops")
    options.threads = options.threads or int(options.workers) * int(options.worker_threads)
    if not options.shot:
        options.shot = shots_of(options)[: 1 if quick else None]
    if options.keep:
        options.keep = folder_for_these_pixels(options)
    return options


def ask(options, *arguments):
    return subprocess.run([options.ferry, *arguments], capture_output=True, text=True).stdout


def shots_of(options):
    if not options.scene:
        return SHOTS
    return [shot["name"] for shot in json.loads(ask(options, "info", options.scene, "--json"))["shots"]]


def folder_for_these_pixels(options):
    """What was kept from a ferry with other blobs or pixels is of no use, and is deleted."""
    folder = options.keep / ("probe-" + re.search(r"probe: (\w+)", ask(options, "doctor"))[1])
    for stale in set(options.keep.glob("probe-*")) - {folder}:
        shutil.rmtree(stale)
    if options.retime:
        for record in folder.glob("*.reference.json"):
            record.unlink()
    return folder


class SpeedBench(Bench):
    oom_kills = 0

    def render_command(self, scene, frame):
        return (*super().render_command(scene, frame), "--preload")

    @contextlib.contextmanager
    def one_process(self, frames):
        """A machine's speed drifts, so unless its times are kept, one process runs just before the
        farm does."""
        if self.options.keep:
            self.take_references(frames)
            yield
            return
        self.references = {}
        with self.local_scene() as self.baked:
            os.sync()
            yield

    def time_on_farm(self, farm, frame):
        """Returns its --stats, and how they compare with those of one process."""
        if not self.options.keep:
            self.references[frame] = self.take_reference(self.baked, frame)
        stats = self.render_on_farm(frame, farm.file)
        one = self.references[frame]["stats"]
        one_cpu_s = one["tracing_cpu_s"] - one.get("loading_cpu_s", 0)
        one_s = one_cpu_s / int(self.options.threads)
        explanation = ask(self.options, "explain", str(stats["job"]), "--json", "--farm", farm.file)
        return stats | {
            "one_process": one,
            "one_process_s": one_s,
            "over_one": stats["wall_s"] / one_s,
            "cpu_over_one": stats["cpu_s"] / one_cpu_s,
            "hops_a_path": stats["hops"] / stats["paths"],
            "explanation": json.loads(explanation or "null"),
        }

    def cool_down(self, farm):
        """A restart empties a worker's memory. A frame of another scene opens its links again."""
        for worker in farm.processes("worker"):
            farm.kill(worker)
            farm.restart(worker)
        self.settle(farm)
        where = ("--name", "other", "--farm", farm.file)
        size = f"{4 * int(self.options.workers) + 20}MB"
        self.ferry("generate", "harbor", "--size", size, "--seed", 99, *where)
        self.ferry("submit", "other", "--resolution", "320x180", "--spp", 1, "--farm", farm.file)

    def warm_up(self, farm, frame):
        shot = ("--shot", frame.shot, "--resolution", frame.resolution, "--spp", 1, "--seed", 99)
        self.ferry("submit", self.scene, *shot, "--farm", farm.file)

    @contextlib.contextmanager
    def farm_with_scene(self, replicas):
        with self.local_farm(replicas) as farm:
            if self.generate_on(farm.file):
                self.settle(farm)
            yield farm
            groups = {} if self.options.no_cgroup else farm.cgroup_figures()
            self.oom_kills += sum(group["oom_kills"] for group in groups.values())


def measure(bench):
    options = bench.options
    plan = {}  # For each setting of --replicas, the frames of each shot.
    for text in options.shot:
        first = Frame.parse(text, options)
        if options.replicas != "off":
            frames = {"first": first, "second": dataclasses.replace(first, relit=True)}
            plan.setdefault(options.replicas.replace("both", "on"), {})[text] = frames
        if options.replicas in ("both", "off"):
            off = dataclasses.replace(first, spp=min(options.off_spp, int(first.spp)))
            plan.setdefault("off", {})[text] = {"off": off}
    every_frame = [frame for shots in plan.values() for each in shots.values() for frame in each.values()]

    figures = {"farm": {text: {} for text in options.shot}}
    try:
        with bench.one_process(every_frame):
            for replicas, shots in plan.items():
                with bench.farm_with_scene(replicas) as farm:
                    time_shots(bench, farm, shots, figures["farm"])
    except (KeyboardInterrupt, subprocess.CalledProcessError) as error:
        figures["cut_short_by"] = str(error) or "an interrupt"
    return figures | {"oom_kills": bench.oom_kills}


def time_shots(bench, farm, shots, runs):
    for text, frames in list(shots.items()) * bench.options.repeats:
        for name, frame in frames.items():
            if name == "first":
                bench.cool_down(farm)
            elif name == "off":
                bench.warm_up(farm, frame)
            stats = bench.time_on_farm(farm, frame)
            runs[text].setdefault(name, []).append(stats)


def cell(row, shot, runs):
    values = [stats[row.figure] for stats in runs.get(row.frame, []) if row.figure in stats]
    if not values:
        return ""
    median = statistics.median(values)
    target = row.market_target if shot.startswith("market") else row.target
    worst = f" ({row.form.format(max(values))})" if len(values) > 1 else ""
    return "*" * bool(target and median > target) + row.form.format(median) + worst


def print_table(titles, rows):
    table = [titles, *(row for row in rows if any(row[1:]))]
    widths = [max(map(len, column)) for column in zip(*table)]
    for name, *cells in table:
        print(name.ljust(widths[0]), *(text.rjust(width + 1) for text, width in zip(cells, widths[1:])))


def print_time_spent(farm):
    """From `ferry explain`, for the last run of each frame."""
    columns = {}
    for shot, runs in farm.items():
        for frame, repeats in runs.items():
            if explanation := repeats[-1]["explanation"]:
                time = explanation["time"]
                parts = time["working"] | time["waiting"] | {"held_up": time["held_up"]}
                whole = sum(parts.values())
                columns[shot[:6], frame] = {name: f"{100 * s / whole:.0f}" for name, s in parts.items()}
    if columns:
        rows = [[name, *(column[name] for column in columns.values())] for name in parts]
        shots, frames = zip(*columns)
        print_table(["", *shots], [["% of time", *frames], *rows])
        print()


def report(figures):
    farm = figures["farm"]
    print_time_spent(farm)
    print_table(["", *farm], [[row.title, *(cell(row, *shot) for shot in farm.items())] for row in ROWS])
    same = [stats["same_bits"] for runs in farm.values() for each in runs.values() for stats in each]
    print(f"{sum(same)} of {len(same)} images equal the reference; {figures['oom_kills']} OOM kills.")
    if "cut_short_by" in figures:
        print("Cut short by:", figures["cut_short_by"])
    return all(same) and figures["oom_kills"] == 0 and "cut_short_by" not in figures


if __name__ == "__main__":
    harbor_bench.run(parse_options(), measure, report, SpeedBench)
