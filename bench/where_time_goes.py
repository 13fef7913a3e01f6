"""Prints where the time of each frame of main_job.py went, from the records of watch_machine.py.

A worker has started once its compute threads have run for 30 ms each, and has finished once they have
had 99% of their time in the frame. The limit is the frame's tracing, shading and filtering, spread
evenly over all threads. The machines' clocks must agree, and frames must not overlap."""

import argparse
import bisect
import dataclasses
import gzip
import itertools
import json
import math
import pathlib
import statistics
from typing import Any

from watch_machine import COMPUTE, DISK, LOOP, MACHINE, PERIOD_S, QUEUED

STARTED_MS = 30
FINISHED_SHARE = 0.99
STOLEN = 4  # A worker's share of what the host took from its machine follows its own counters.
COLUMNS = (
    "Frame",
    "Wait, s",
    "Limit, s",
    "Started: half, 90%, last",
    "First picture",
    "Finished: half, 90%, last",
    "On the farm's disks",
    "Computing",
    "Messages",
    "Disk",
    "No core",
    "Idle",
    "Idle mostly",
    "The last tenth over the rest: work, CPU time a ray, no core",
)


@dataclasses.dataclass
class Record:
    """One worker's counters, in milliseconds, for the period that ends at each time."""

    times: list[float] = dataclasses.field(default_factory=list)
    counters: list[list[float]] = dataclasses.field(default_factory=list)

    def between(self, start: float, end: float) -> "Record":
        part = slice(bisect.bisect(self.times, start), bisect.bisect(self.times, end + PERIOD_S / 2))
        return Record(self.times[part], self.counters[part])

    def total(self, *kinds: int) -> float:
        return sum(counters[kind] for counters in self.counters for kind in kinds)

    def when_computed(self, milliseconds: float) -> float:
        so_far = list(itertools.accumulate(counters[COMPUTE] for counters in self.counters))
        return self.times[min(bisect.bisect_left(so_far, milliseconds), len(so_far) - 1)]


def read_records(folder: pathlib.Path) -> dict[str, Record]:
    records: dict[str, Record] = {}
    for file in folder.rglob("*.watch.gz"):
        with gzip.open(file, "rt") as lines:
            for time, changes in map(json.loads, lines):
                stolen = changes.pop(MACHINE)[0]
                for name, counters in changes.items():
                    record = records.setdefault(name, Record())
                    record.times.append(time)
                    record.counters.append([*counters, stolen / len(changes)])
    return records


def half_most_last(times: list[float]) -> list[float]:
    ordered = sorted(times)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]


def compare_the_last(records: dict[str, Record], rays: dict[str, int], last: set[str]) -> str:
    def means(names: set[str]) -> tuple[float, float, float]:
        work = statistics.fmean(records[name].total(COMPUTE) for name in names)
        no_core = statistics.fmean(records[name].total(QUEUED, STOLEN) for name in names)
        return work, work / max(1, statistics.fmean(rays.get(name, 0) for name in names)), no_core

    pairs = zip(means(last), means(set(records) - last), strict=True)
    return ", ".join(f"{late / max(rest, 1e-9):.2f}" for late, rest in pairs)


def describe(frame: dict[str, Any], explanation: dict[str, Any], everyone: dict[str, Record], threads: int) -> list[str]:
    start = frame["started"] + frame["command_s"] - frame["wall_s"]
    in_frame = {name: record.between(start, start + frame["done_s"]) for name, record in everyone.items()}
    records = {name: record for name, record in in_frame.items() if record.times}
    started = [record.when_computed(STARTED_MS * threads) - start for record in records.values()]
    finished = {
        name: record.when_computed(FINISHED_SHARE * record.total(COMPUTE)) - start for name, record in records.items()
    }
    ends = half_most_last(list(finished.values()))

    early = [record.between(start, start + ends[1]) for record in records.values()]
    available = 1000 * ends[1] * threads * len(records)
    kinds = ((COMPUTE,), (LOOP,), (DISK,), (STOLEN,))
    shares = [sum(record.total(*kind) for record in early) / available for kind in kinds]
    # A compute thread that waits for its own worker's other threads is counted once, as their time.
    queued = sum(record.total(QUEUED) for record in early) / available
    shares[-1] += max(0, queued - shares[1] - shares[2])
    shares.append(max(0, 1 - sum(shares)))

    working, waiting = explanation["time"]["working"], explanation["time"]["waiting"]
    limit = sum(working[part] for part in ("tracing", "shading", "textures")) / (threads * len(everyone))
    rays = {worker["name"]: int(worker["rays"]) for worker in explanation["workers"]}
    last = set(sorted(finished, key=finished.__getitem__)[-math.ceil(len(finished) / 10) :])
    return [
        frame["row"],
        f"{frame['wall_s']:.1f}",
        f"{limit:.1f}",
        ", ".join(f"{time:.1f}" for time in half_most_last(started)),
        f"{frame.get('first_picture_s', frame['first_preview_s']):.1f}",
        ", ".join(f"{time:.1f}" for time in ends),
        f"{frame['done_s']:.1f}",
        *(f"{share:.0%}" for share in shares),
        max(waiting, key=waiting.get).replace("_", " "),
        compare_the_last(records, rays, last),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=pathlib.Path, help="the --out of main_job.py")
    parser.add_argument("watched", type=pathlib.Path, help="a folder that has every machine's *.watch.gz")
    parser.add_argument("--threads", type=int, required=True, help="of each worker")
    options = parser.parse_args()
    records = read_records(options.watched)
    print("|", " | ".join(COLUMNS), "|")
    print("|---" * len(COLUMNS) + "|")
    for frame in map(json.loads, (options.out / "frames.jsonl").read_text().splitlines()):
        explanation = json.loads((options.out / f"job-{frame['job']}.json").read_text())
        print("|", " | ".join(describe(frame, explanation, records, options.threads)), "|")


if __name__ == "__main__":
    main()
