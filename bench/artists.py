"""Replays thirty artists through `ferry submit` on a real farm, at 70% and 150% of its capacity, with
and without a worker lost at the peak. It exits 1 if an image differs or a target is missed."""

import concurrent.futures
import contextlib
import dataclasses
import json
import math
import pathlib
import re
import shutil
import subprocess
import sys
import threading
import time

import harbor_bench
import studio_day

# Each one's load, and whether a worker is lost.
PHASES = {"70": (0.7, False), "150": (1.5, False), "70-loss": (0.7, True), "150-loss": (1.5, True)}
# Which harbor, and which of its shots; the most popular first.
VIEWS = ((0, "waterfront"), (1, "street"), (0, "aerial"), (0, "market"))
SECONDS_AROUND_A_LOSS = 10
REFUSED_FOR_NOW = 75
PATIENCE = 2  # A client is killed after this many times --seconds.


def parse_options():
    parser = harbor_bench.make_parser(__doc__)
    add = parser.add_argument
    add("--phase", nargs="+", choices=PHASES, default=list(PHASES))
    add("--seed", type=int, default=1)
    add("--seconds", type=float, default=240, help="of submits at 70%%; 150%% has as much work")
    add("--views", type=int, default=len(VIEWS), choices=range(1, len(VIEWS) + 1))
    add("--queue", type=int, default=24, help="a local farm's limit of unfinished jobs")
    add("--farm", help="use this farm, which is up and otherwise idle, in place of a local one")
    add("--kill", metavar="COMMAND", help="with --farm: a shell command that kills a worker")
    add("--revive", metavar="COMMAND", help="and one that starts it again")
    options = harbor_bench.parse_options(parser)
    if options.farm and any(PHASES[name][1] for name in options.phase):
        if not (options.kill and options.revive):
            parser.error("with --farm, give --kill and --revive, or only --phase 70 150")
    if options.scene:
        parser.error("this benchmark needs the harbor")
    return options


@dataclasses.dataclass
class Outcome:
    """What became of a request. Its times are in seconds from the start of the phase."""

    request: studio_day.Request
    image: pathlib.Path
    began: float
    ended: float = math.inf
    previewed: float = math.inf
    job: int | None = None
    # Done, cancelled or refused; anything else is what went wrong.
    result: str = "lost"
    work: float = 0  # Its time alone, or the share of that which it had had when it was cancelled.
    stats: dict = dataclasses.field(default_factory=dict)


class Studio(harbor_bench.Bench):
    def __init__(self, options, folder):
        super().__init__(options, folder)
        self.local = None
        self.tries_alone = []
        self.farm = options.farm
        views = VIEWS[: options.views]
        self.scenes = {f"{self.scene}-{harbor}": harbor + 1 for harbor, _ in views}
        self.views = [
            studio_day.looks_of(f"{self.scene}-{harbor}", shot, options.resolution, int(options.spp))
            for harbor, shot in views
        ]
        self.looks = [look for view in self.views for look in view]

    def command(self, verb, look, scene=None):
        return (verb, scene or look.scene, *look.options(), "--bounces", self.options.bounces)

    def reference_of(self, look):
        return self.folder / f"{look}-b{self.options.bounces}.exr"

    def render_references(self):
        for scene, seed in self.scenes.items():
            looks = [k for k in self.looks if k.scene == scene and not self.reference_of(k).exists()]
            if self.options.crops or not looks:
                continue
            baked = self.folder / "harbor"
            shutil.rmtree(baked, ignore_errors=True)
            self.ferry("generate", *self.recipe, "--seed", seed, "-o", baked, *self.threads)
            for look in looks:
                output = ("-o", self.reference_of(look), *self.threads)
                self.ferry(*self.command("render", look, baked), *output)
            shutil.rmtree(baked)

    @contextlib.contextmanager
    def farm_with_scenes(self):
        with contextlib.ExitStack() as stack:
            if not self.farm:
                self.local = stack.enter_context(self.local_farm())
                self.farm = self.local.file
                for coordinator in self.local.processes("coordinator") if self.options.queue else ():
                    self.local.kill(coordinator)
                    coordinator["command"] += ["--queue", str(self.options.queue)]
                    self.local.restart(coordinator)
                    stack.callback(self.local.kill, coordinator)  # `farm down` would not know it.
            held = {scene["name"] for scene in self.status(self.farm)["scenes"] if scene["held"]}
            for scene, seed in self.scenes.items():
                if scene not in held:
                    there = ("--farm", self.farm, "--name", scene)
                    self.ferry("generate", *self.recipe, "--seed", seed, *there)
            self.await_quiet()
            yield

    def await_quiet(self):
        def is_whole():
            status = self.status(self.farm)
            short = any(scene["regions_short_of_copies"] for scene in status["scenes"])
            return not short and all(worker["up"] for worker in status["workers"])

        self.settle(self.local) if self.local else harbor_bench.wait_until(is_whole, "a whole farm")

    @contextlib.contextmanager
    def losing_a_worker(self, after):
        """It stays dead to the end."""
        if self.local:
            workers = self.local.processes("worker")
            victim = workers[self.options.seed % len(workers)]
            kill, revive = lambda: self.local.kill(victim), lambda: self.local.restart(victim)
        else:
            kill, revive = (
                lambda command=command: subprocess.run(command, shell=True, check=True)
                for command in (self.options.kill, self.options.revive)
            )
        with concurrent.futures.ThreadPoolExecutor() as pool:
            killed = pool.submit(lambda: time.sleep(after) or kill())
            yield
        killed.result()
        revive()
        self.await_quiet()

    def submit(self, request, name, clock):
        image, stats = self.folder / f"{name}.exr", self.folder / f"{name}.json"
        outcome = Outcome(request, image, clock())
        whose = ("--artist", request.artist, "--priority", request.priority, "--farm", self.farm)
        command = (*self.command("submit", request.look), *whose, "-o", image, "--stats", stats)
        command = [self.options.ferry.resolve(), *map(str, command)]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as client:
            giving_up = threading.Timer(PATIENCE * self.options.seconds, client.kill)
            giving_up.daemon = True
            giving_up.start()
            for line in client.stderr:
                if submitted := re.match(r"Submitted job (\d+)", line):
                    outcome.job, acknowledged = int(submitted[1]), clock()
                    break
            if outcome.job and request.cancel_after is not None:
                time.sleep(request.cancel_after)
                cancel = [command[0], "cancel", str(outcome.job), "--farm", self.farm]
                subprocess.run(cancel, capture_output=True)
            said = (line + client.stderr.read()).strip().splitlines()[-1]
        outcome.ended = clock()
        giving_up.cancel()

        if client.returncode == 0:
            outcome.result, outcome.stats = "done", json.loads(stats.read_text())
            outcome.previewed = acknowledged + outcome.stats["first_preview_s"]
            stats.unlink()
        elif client.returncode == REFUSED_FOR_NOW and not outcome.job and "try again" in said:
            outcome.result = "refused"
        elif request.cancel_after is not None and "was cancelled" in said:
            outcome.result = "cancelled"
        else:
            outcome.result = f"exit {client.returncode}: {said}"
        return outcome

    def check_image(self, outcome):
        if outcome.result == "done":
            reference = self.reference_of(outcome.request.look)
            if not self.is_right(outcome.image, reference, outcome.job, self.farm, subprocess.DEVNULL):
                outcome.result = f"job {outcome.job}'s image differs"
            outcome.image.unlink()

    def time_alone(self):
        """On a warm farm: a view's small looks come first, and are taken at their second try."""
        alone = {}
        for view in self.views:
            for look in [look for look in view if look.kind != "final"] + view:
                request = studio_day.Request(0, "alone", look, 0, None, 0)
                outcome = self.submit(request, "alone", time.monotonic)
                self.check_image(outcome)
                if outcome.result != "done":
                    raise RuntimeError(f"{look}, alone: {outcome.result}")
                alone[look] = outcome.ended - outcome.began
                self.tries_alone.append({"look": str(look), "stats": outcome.stats})
        return alone

    def resident_bytes(self):
        """The most of any worker, and of any coordinator. Nothing is known of other machines.
        The program's own pages are left out, as a cgroup charges them to whoever read them first."""

        def of(process):
            with contextlib.suppress(OSError):
                statm = pathlib.Path(f"/proc/{process['pid']}/statm").read_text()
                _, resident, shared, *_ = map(int, statm.split())
                return (resident - shared) * 4096
            return 0

        roles = ("worker", "coordinator") if self.local else ()
        return {role: max(map(of, self.local.processes(role))) for role in roles}

    def replay(self, requests, alone):
        """Returns the outcomes, and samples of the memory in use."""
        start, is_over, memory = time.monotonic(), threading.Event(), []
        known = {job["job"] for job in self.status(self.farm)["jobs"]}

        def clock():
            return time.monotonic() - start

        def watch_memory():
            while not is_over.wait(1):
                memory.append(self.resident_bytes())

        with concurrent.futures.ThreadPoolExecutor(len(requests) + 1) as pool:
            pool.submit(watch_memory)
            try:
                clients = []
                for number, request in enumerate(requests):
                    time.sleep(max(0, request.at - clock()))
                    clients.append(pool.submit(self.submit, request, f"image-{number}", clock))
                outcomes = [client.result() for client in clients]
            finally:
                is_over.set()

        jobs = {job["job"]: job for job in self.status(self.farm)["jobs"]}
        if strays := jobs.keys() - known - {outcome.job for outcome in outcomes}:
            raise RuntimeError(f"the farm has jobs that it never acknowledged: {sorted(strays)}")
        for outcome in outcomes:
            self.check_image(outcome)
            if outcome.job:
                progress = jobs[outcome.job]["progress"] if outcome.result == "cancelled" else 1
                outcome.work = alone[outcome.request.look] * progress
        return outcomes, memory


def percentile(values, share):
    return sorted(values)[math.ceil(share * len(values)) - 1] if values else math.nan


def seconds_with_work(outcomes):
    """For how long some accepted job was unfinished."""
    total, covered = 0, 0
    for outcome in sorted((o for o in outcomes if o.job), key=lambda o: o.began):
        total += max(0, outcome.ended - max(outcome.began, covered))
        covered = max(covered, outcome.ended)
    return total


def summarise(outcomes, memory, alone, loss):
    def meets_the_loss(began, ended):
        half = SECONDS_AROUND_A_LOSS / 2
        return loss is not None and began < loss + half and ended > loss - half

    def spread(values):
        return {"p50": percentile(values, 0.5), "p95": percentile(values, 0.95)} | {
            "worst": percentile(values, 1)
        }

    done = [o for o in outcomes if o.result == "done"]
    small = [o for o in done if o.request.look.kind != "final"]
    drafts = [(o.ended - o.began, alone[o.request.look], meets_the_loss(o.began, o.ended)) for o in small]
    finals = [(o.ended - o.began) / o.work for o in done if o.request.look.kind == "final"]
    expected = ("done", "cancelled", "refused")
    busy, work = seconds_with_work(outcomes), sum(outcome.work for outcome in outcomes)
    halves = memory[: len(memory) // 2], memory[len(memory) // 2 :]
    return {
        **{result: sum(o.result == result for o in outcomes) for result in expected},
        "troubles": [o.result for o in outcomes if o.result not in expected],
        "preview_s": spread([o.previewed - o.began for o in done]),
        "draft_s": spread([took for took, _, _ in drafts]),
        "draft_over_limit": spread([took / (3 * idle + 2) for took, idle, _ in drafts]),
        "worst_draft_at_loss_s": max((took for took, _, at_loss in drafts if at_loss), default=0),
        "final_over_alone": spread(finals),
        "busy_s": busy,
        "work_s": work,
        "busy_over_work": (busy - (0 if loss is None else SECONDS_AROUND_A_LOSS)) / work,
        "retried_share": sum(o.stats["retried_paths"] for o in done) / sum(o.stats["paths"] for o in done),
        "peak_worker_bytes": max(o.stats["peak_worker_bytes"] for o in done),
        "peak_bytes_by_halves": {
            role: [max(sample[role] for sample in half) for half in halves] for role in memory[0]
        },
        "jobs": [
            {"artist": o.request.artist, "look": str(o.request.look), "result": o.result}
            | {"job": o.job, "began": o.began, "ended": o.ended, "stats": o.stats}
            for o in outcomes
        ],
    }


def measure(studio):
    options = studio.options
    studio.render_references()
    with studio.farm_with_scenes():
        alone = studio.time_alone()
        figures = {"alone_s": {str(look): took for look, took in alone.items()}, "phases": {}}
        figures["tries_alone"] = studio.tries_alone
        for name in options.phase:
            print(f"Phase {name}", file=sys.stderr)
            load, loses = PHASES[name]
            seconds = options.seconds * 0.7 / load
            requests = studio_day.draw_day(f"{options.seed} {name}", studio.views, alone, load, seconds)
            loss = studio_day.peak_of(requests) if loses else None
            with studio.losing_a_worker(loss) if loses else contextlib.nullcontext():
                outcomes, memory = studio.replay(requests, alone)
            figures["phases"][name] = summarise(outcomes, memory, alone, loss)
    figures["alone_s_by_kind"] = {
        kind: sorted(took for look, took in alone.items() if look.kind == kind)
        for kind in ("draft", "crop", "final")
    }
    return figures


def misses(name, phase):
    targets = {"every job": not phase["troubles"]}
    if PHASES[name][0] < 1:
        targets["no refusal"] = phase["refused"] == 0
        targets["preview"] = phase["preview_s"]["p95"] <= 5
        targets["draft"] = phase["draft_over_limit"]["p95"] <= 1
    else:
        targets["throughput"] = phase["busy_over_work"] <= 1.1
        for role, (early, late) in phase["peak_bytes_by_halves"].items():
            targets[f"{role} memory"] = late <= 1.1 * early
    return [target for target, is_met in targets.items() if not is_met]


def report(figures):
    def spread(key):
        return lambda phase: "/".join(f"{value:.2f}" for value in phase[key].values())

    def memory(role):
        return lambda p: ", ".join(f"{b >> 20}" for b in p["peak_bytes_by_halves"].get(role, ()))

    rows = {
        "done/cancelled/refused": lambda p: f"{p['done']}/{p['cancelled']}/{p['refused']}",
        "first preview, s": spread("preview_s"),
        "draft or crop, s": spread("draft_s"),
        "  over 3 x idle + 2 s": spread("draft_over_limit"),
        "  at the loss, s": lambda p: f"{p['worst_draft_at_loss_s']:.1f}",
        "final over alone": spread("final_over_alone"),
        "busy, and alone, s": lambda p: f"{p['busy_s']:.0f}, {p['work_s']:.0f}",
        "  ratio, less a loss": lambda p: f"{p['busy_over_work']:.2f}",
        "paths retried": lambda p: f"{p['retried_share']:.2%}",
        "worker MB, by halves": memory("worker"),
        "leader MB, by halves": memory("coordinator"),
    }
    alone = figures["alone_s_by_kind"].items()
    print("Alone: " + ", ".join(f"{kind} {t[0]:.2f} to {t[-1]:.2f} s" for kind, t in alone))
    phases = figures["phases"]
    print(f"{'p50/p95/worst':22}" + "".join(f"{name:>18}" for name in phases))
    for title, cell in rows.items():
        print(f"{title:22}" + "".join(f" {cell(phase):>17}" for phase in phases.values()))
    for name, phase in phases.items():
        if missed := misses(name, phase):
            print(f"{name} missed: {', '.join(missed)}", *phase["troubles"][:5], sep="\n  ")
    return not any(misses(name, phase) for name, phase in phases.items())


if __name__ == "__main__":
    harbor_bench.run(parse_options(), measure, report, Studio)
