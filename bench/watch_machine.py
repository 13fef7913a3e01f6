"""Records what the workers of this machine do, ten times a second, for where_time_goes.py.

Run it on every machine of a farm once the workers are up, and stop it with SIGTERM after the frames.
Each line of the gzipped output is JSON: the time, the milliseconds that the host took, and for each worker the
milliseconds of CPU time of its compute threads, its loop and its disk threads, and then the
milliseconds for which its compute threads waited for a core. All are counted since the last line."""

import argparse
import gzip
import json
import os
import pathlib
import signal
import sys
import time

PERIOD_S = 0.1
PROC = pathlib.Path("/proc")
COMPUTE, LOOP, DISK, QUEUED = range(4)
MACHINE = "machine"


def find_workers() -> dict[str, pathlib.Path]:
    workers = {}
    for process in PROC.glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except OSError:
            continue
        if "worker" in words and "--coordinators" in words and "--name" in words:
            workers[words[words.index("--name") + 1]] = process
    return workers


def worker_counters(process: pathlib.Path) -> list[int]:
    nanoseconds = [0] * 4
    for thread in (process / "task").iterdir():
        running, queued, _ = map(int, (thread / "schedstat").read_text().split())
        kind = {"compute": COMPUTE, "disk": DISK}.get((thread / "comm").read_text().strip(), LOOP)
        nanoseconds[kind] += running
        if kind == COMPUTE:
            nanoseconds[QUEUED] += queued
    return [count // 1_000_000 for count in nanoseconds]


def stolen_milliseconds() -> int:
    """The time that the host took from this machine's cores."""
    return int((PROC / "stat").read_text().split()[8]) * 1000 // os.sysconf("SC_CLK_TCK")


def read_all(workers: dict[str, pathlib.Path]) -> dict[str, list[int]]:
    counters = {MACHINE: [stolen_milliseconds()]}
    for name, process in workers.items():
        try:
            counters[name] = worker_counters(process)
        except OSError:
            continue  # The worker or one of its threads has just ended, so its last counters stand.
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=pathlib.Path, help="such as MACHINE.watch.gz")
    out = parser.parse_args().out
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    workers = find_workers()
    before = read_all(workers)
    with gzip.open(out, "wt") as record:
        while True:
            time.sleep(PERIOD_S - time.time() % PERIOD_S)
            now = before | read_all(workers)
            changes = {name: [a - b for a, b in zip(now[name], before[name], strict=True)] for name in now}
            print(json.dumps([round(time.time(), 2), changes], separators=(",", ":")), file=record)
            before = now


if __name__ == "__main__":
    main()
