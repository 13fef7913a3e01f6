"""Bakes on a farm a scene that is many times any node's memory, and says what each node used."""

import argparse
import pathlib
import re
import subprocess
import sys
import tempfile
import time

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from local_farm import LocalFarm  # noqa: E402
from spanning_scene import write_scene  # noqa: E402


def disk_megabytes(workers):
    listed = subprocess.run(["du", "-sm", *(w["data_dir"] for w in workers)], capture_output=True)
    return max(int(line.split()[0]) for line in listed.stdout.splitlines())


def peak_megabytes(processes):
    statuses = (pathlib.Path(f"/proc/{process['pid']}/status").read_text() for process in processes)
    return max(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) for status in statuses) // 1024


def push(farm, source, options):
    timed = ["/usr/bin/time", "-f", "Client: %e s, %U + %S CPU s, peak %M KB", options.ferry]
    before = sum(farm.cpu_seconds().values())
    client = subprocess.Popen([*timed, "push", source, "--memory", options.memory, "--farm", farm.file])
    disk = 0
    while client.poll() is None:
        disk = max(disk, disk_megabytes(farm.processes("worker")))
        time.sleep(0.5)
    print(
        f"Workers: {sum(farm.cpu_seconds().values()) - before:.0f} CPU s, and at most {disk} MB of"
        f" disk and {peak_megabytes(farm.processes('worker'))} MB of memory."
        f" Coordinators: at most {peak_megabytes(farm.processes('coordinator'))} MB.",
        flush=True,
    )
    return client.returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ferry", default=ROOT / "build/ferry")
    parser.add_argument("--triangles", type=int, default=30_000_000)
    parser.add_argument("--workers", type=int, default=24)
    parser.add_argument("--memory", default="128MB", help="of the client, and of each worker")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ferry-farm-bake-") as name:
        folder = pathlib.Path(name)
        source = write_scene(folder, options.triangles, files=16)
        with LocalFarm(options.ferry, folder / "farm") as farm:
            farm.up("--workers", options.workers, "--worker-memory", options.memory, "--worker-threads", 1)
            return push(farm, source, options)


if __name__ == "__main__":
    sys.exit(main())
