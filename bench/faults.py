"""Measures what each kind of fault adds to a frame on a local farm, and checks every image against
the reference renderer. It exits 1 if an image differs or a limit is missed."""

import collections
import contextlib
import dataclasses
import json
import os
import signal
import statistics
import sys
import threading
import time

import harbor_bench
from harbor_bench import SHOT_HELP, Frame, wait_until

GRACE_S = 10
PAUSE_LIMIT_S = 15
POLL_S = 0.1


class Trial:
    """One frame, from its submit until its image is on the client's disk."""

    def __init__(self, bench, farm, frame):
        self.bench, self.farm, self.frame = bench, farm, frame
        self.undo = contextlib.ExitStack()
        self.figures = {"history": [], "counts_kept": True}
        self.counts = []
        self.cpu_before = farm.cpu_seconds()
        self.start = time.monotonic()
        self.job = int(bench.ferry(*bench.submit_command(frame, farm.file), "--detach"))

    def seconds(self):
        return time.monotonic() - self.start

    def await_status(self, condition, what):
        def poll():
            status = self.bench.status(self.farm.file, self.job)
            if any(now < before for now, before in zip(status["counts"], self.counts)):
                self.figures["counts_kept"] = False
            self.counts = status["counts"]
            history = self.figures["history"]
            if not history or history[-1][1] != status["progress"]:
                history.append((round(self.seconds(), 2), status["progress"]))
            if condition(status):
                return status
            if status["state"] not in ("queued", "running", "paused"):
                raise RuntimeError(f"job {self.job} was {status['state']} before {what}")
            time.sleep(POLL_S)

        return wait_until(poll, what, seconds=24 * 3600)

    def reach(self, progress):
        status = self.await_status(lambda s: s["progress"] >= progress, f"{progress:.0%}")
        self.figures |= {"fault_at": status["progress"], "fault_s": self.seconds()}

    def cpu_seconds(self):
        return {name: now - self.cpu_before[name] for name, now in self.farm.cpu_seconds().items()}

    def busiest_worker(self):
        used = self.cpu_seconds()
        worker = max(self.farm.processes("worker"), key=lambda worker: used[worker["name"]])
        self.figures["victim"] = worker["name"]
        return worker

    def kill(self, process):
        self.farm.kill(process)
        self.undo.callback(self.farm.restart, process)

    def finish(self):
        with self.undo:
            self.await_status(lambda status: status["state"] == "done", "its end")
            done_s = self.seconds()
            stats = self.bench.deliver("farm.exr", "wait", self.job, "--farm", self.farm.file)
            self.figures |= {"done_s": done_s, "wall_s": self.seconds(), "stats": stats}
            self.figures["worker_cpu_s"] = self.cpu_seconds()
            same_bits = self.bench.equals_reference(self.frame, self.job, self.farm.file)
        return self.figures | {"same_bits": same_bits}


def kill_worker(trial):
    trial.kill(trial.busiest_worker())


def kill_leader(trial):
    leader, _ = trial.farm.leader()
    trial.figures["victim"] = leader["name"]
    trial.kill(leader)


def pause_worker(trial):
    worker = trial.busiest_worker()
    trial.farm.signal(worker, signal.SIGSTOP)
    trial.undo.callback(trial.farm.signal, worker, signal.SIGCONT)


def slow_worker(trial):
    """Lets it run for 10 ms in every 100."""
    worker, over = trial.busiest_worker(), threading.Event()

    def throttle():
        while not over.wait(0.01):
            trial.farm.signal(worker, signal.SIGSTOP)
            time.sleep(0.09)
            trial.farm.signal(worker, signal.SIGCONT)

    def release():
        over.set()
        thread.join()
        # A new process has no name for slowness, which would take minutes to wear off.
        trial.farm.kill(worker)
        trial.farm.restart(worker)

    thread = threading.Thread(target=throttle, daemon=True)
    thread.start()
    trial.undo.callback(release)


def sole_holders(farm):
    """The two workers that alone hold the most blobs."""
    workers, holders = farm.processes("worker"), collections.defaultdict(tuple)
    for index, worker in enumerate(workers):
        for blob in os.listdir(os.path.join(worker["data_dir"], "blobs")):
            holders[blob] += (index,)
    pair = statistics.mode(indices for indices in holders.values() if len(indices) == 2)
    return [workers[index] for index in pair]


def lose_regions(trial, pair, remedy):
    start = trial.seconds()
    for worker in pair:
        trial.farm.kill(worker)
    status = trial.await_status(lambda status: status["state"] == "paused", "a pause")
    paused, names = trial.seconds(), [worker["name"] for worker in pair]
    remedy()
    trial.await_status(lambda status: status["state"] != "paused", "it resumed")
    named = [*map(str, status["lost_regions"][:1]), *names]
    trial.figures |= {
        "victim": "+".join(names),
        "paused_after_s": paused - start,
        "resumed_after_s": trial.seconds() - paused,
        "lost_regions": len(status["lost_regions"]),
        "reason": status["reason"],
        "named": bool(status["lost_regions"]) and all(name in status["reason"] for name in named),
    }


def lose_until_one_returns(trial):
    pair = sole_holders(trial.farm)
    trial.undo.callback(trial.farm.restart, pair[1])
    lose_regions(trial, pair, lambda: trial.farm.restart(pair[0]))


def lose_until_generated(trial):
    pair = sole_holders(trial.farm)
    for worker in pair:
        trial.undo.callback(trial.farm.restart, worker)
    lose_regions(trial, pair, lambda: trial.bench.generate_on(trial.farm.file))


# The fault, the progress at which it strikes, and the limit on the frame as a multiple of T.
SCENARIOS = {
    "none": (lambda trial: None, 0.5, None),
    "kill-50": (kill_worker, 0.5, 1.1),
    "kill-98": (kill_worker, 0.98, 1.1),
    "leader": (kill_leader, 0.5, 1),
    "pause": (pause_worker, 0.5, 1.25),
    "slow": (slow_worker, 0.1, 1.25),
    "lost-return": (lose_until_one_returns, 0.5, None),
    "lost-generate": (lose_until_generated, 0.5, None),
}


def parse_options():
    parser = harbor_bench.make_parser(__doc__)
    add = parser.add_argument
    add("--shot", default="aerial", help=SHOT_HELP + " (default: aerial)")
    add("--scenario", nargs="*", choices=SCENARIOS, default=SCENARIOS, help="default: all")
    return harbor_bench.parse_options(parser)


def try_scenario(bench, farm, frame, name):
    bench.settle(farm)
    warm_up = bench.shot_options(dataclasses.replace(frame, spp=1))
    bench.deliver("farm.exr", "submit", bench.scene, *warm_up, "--farm", farm.file)
    bench.settle(farm)
    fault, progress, _ = SCENARIOS[name]
    trial = Trial(bench, farm, frame)
    trial.reach(progress)
    fault(trial)
    return {"scenario": name} | trial.finish()


def measure(bench):
    """A kept folder keeps the trials too, so the scenarios can be divided among several runs."""
    frame = Frame.parse(bench.options.shot, bench.options)
    record = bench.folder / f"{frame}.trials.json"
    trials = json.loads(record.read_text()) if record.exists() else []
    if bench.options.scenario:
        bench.take_references([frame])
        with bench.local_farm() as farm:
            bench.generate_on(farm.file)
            for name in bench.options.scenario:
                print(f"Scenario {name}.", file=sys.stderr)
                trials.append(try_scenario(bench, farm, frame, name))
                record.write_text(json.dumps(trials))
    return {"frame": str(frame), "trials": trials}


def judge(trial, fault_free_s):
    """Returns the figure that has a limit, the limit, and whether all was as it should be."""
    sound = trial["same_bits"] and trial["counts_kept"] and trial["fault_at"] < 1
    if "paused_after_s" in trial:
        return trial["paused_after_s"], PAUSE_LIMIT_S, sound and trial["named"]
    factor = SCENARIOS[trial["scenario"]][2]
    return trial["wall_s"], factor and fault_free_s and factor * fault_free_s + GRACE_S, sound


def report(figures):
    fault_free = [trial["wall_s"] for trial in figures["trials"] if trial["scenario"] == "none"]
    fault_free_s = statistics.median(fault_free) if fault_free else None
    print(figures["frame"] + (f", T = {fault_free_s:.1f} s" if fault_free else ", T is unknown"))
    print("scenario        at  frame s  retried  limit s  met  same bits")
    passed = True
    for trial in figures["trials"]:
        seconds, limit, sound = judge(trial, fault_free_s)
        met = sound and not (limit and seconds > limit)
        passed &= met
        stats = trial["stats"]
        print(
            f"{trial['scenario']:13}{trial['fault_at']:5.0%}{trial['wall_s']:9.1f}"
            f"{stats['retried_paths'] / stats['paths']:9.1%}{f'{limit:.1f}' if limit else '':>9}"
            f"{'NO' if not met else 'yes' if limit else '':>5}"
            f"{'yes' if trial['same_bits'] else 'NO':>11}"
        )
        if "paused_after_s" in trial:
            print(
                f"  paused after {seconds:.1f} s, resumed {trial['resumed_after_s']:.1f} s later, "
                f"counts {'kept' if trial['counts_kept'] else 'LOST'}: {trial['reason']}"
            )
    return passed


if __name__ == "__main__":
    harbor_bench.run(parse_options(), measure, report)
