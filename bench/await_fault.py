"""Picks the machine and the moment for a fault in the next frame of main_job.py.

Run it on every machine of a farm, just before the frame is submitted. On the chosen machine it exits
0 at the chosen moment, so `await_fault.py ... && poweroff -f` makes the fault. On the others it exits
1 at once. The moment is a share of the time that the farm took for the last frame."""

import argparse
import json
import socket
import subprocess
import sys
import time

from harbor_bench import ROOT

POLL_INTERVAL_S = 0.05
PATIENCE_S = 60


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("victim", choices=("hottest", "leader"), help="whose machine: hottest holds the hottest region")
    add("share", type=float, help="0 for the start of the frame, 0.5 for half-way")
    add("--like", type=int, help="the job that foretells the next one (default: the last)")
    add("--machine", default=socket.gethostname(), help="its workers' --domain, or its coordinator's --name")
    add("--farm", required=True, help="the farm file")
    add("--ferry", default=ROOT / "build/ferry")
    options = parser.parse_args()

    def ask(*arguments):
        command = [options.ferry, *map(str, arguments), "--json", "--farm", options.farm]
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        return json.loads(done.stdout) if done.returncode == 0 else None

    farm = ask("status")
    last_job = farm["jobs"][-1]["job"]
    explanation = ask("explain", options.like or last_job)
    domains = {worker["name"]: worker["domain"] for worker in farm["workers"]}
    hottest = domains[explanation["hot_regions"][0]["holders"][0]]
    if options.machine != (hottest if options.victim == "hottest" else farm["leader"]):
        return 1

    deadline = time.monotonic() + PATIENCE_S
    while (job := (ask("status") or farm)["jobs"][-1]["job"]) == last_job:
        if time.monotonic() > deadline:
            sys.exit("No frame was submitted.")
        time.sleep(POLL_INTERVAL_S)
    delay = options.share * explanation["timeline"]["ended"]
    time.sleep(delay)
    print(f"{options.machine} fails {delay:.1f} s into job {job}, at {time.time():.2f}.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
