"""Times a push, a warm frame, a frame that loses a worker, and one process. It uses only commands
that older versions have too, so that two builds can be run in turn. It fails if an image differs."""

import argparse
import json
import os
import pathlib
import signal
import subprocess
import tempfile
import time


def measure(options, folder):
    farm_file = folder / "farm" / "farm.json"
    shot = ["--shot", "waterfront", "--resolution", options.resolution, "--spp", options.spp]

    def ferry(*arguments):
        command = [options.ferry.resolve(), *map(str, arguments)]
        environment = os.environ | {"FERRY_FARM": str(farm_file)}
        return subprocess.check_output(command, cwd=folder, env=environment)

    def timed(*arguments):
        start = time.monotonic()
        ferry(*arguments)
        return time.monotonic() - start

    def frame_with_a_loss():
        processes = json.loads(farm_file.read_text())["processes"]
        victim = next(process for process in processes if process["role"] == "worker")
        start = time.monotonic()
        job = int(ferry("submit", "city", *shot, "--detach"))
        while (status := json.loads(ferry("status", job, "--json")))["progress"] < 0.5:
            if status["state"] not in ("queued", "running"):
                raise RuntimeError(f"job {job} is {status['state']}")
            time.sleep(0.1)
        os.kill(victim["pid"], signal.SIGKILL)
        print(f"Killed {victim['name']} at {status['progress']:.0%}.", flush=True)
        ferry("wait", job, "-o", "loss.exr")
        return time.monotonic() - start

    ferry("generate", "harbor", "--size", options.size, "-o", "harbor")
    os.sync()
    ferry("farm", "up", "--dir", "farm", "--workers", options.workers)
    try:
        times = {"push": timed("push", "harbor", "--name", "city")}
        ferry("submit", "city", *shot, "--seed", 77, "-o", "cold.exr")
        times["warm"] = timed("submit", "city", *shot, "-o", "warm.exr")
        times["loss"] = frame_with_a_loss()
    finally:
        ferry("farm", "down", "--dir", "farm")
    times["alone"] = timed("render", "harbor", *shot, "--threads", options.workers, "-o", "one.exr")
    for image in ("warm.exr", "loss.exr"):
        ferry("diff", image, "one.exr")
    return times


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ferry", type=pathlib.Path, help="the build to time")
    parser.add_argument("--size", default="1GB")
    parser.add_argument("--workers", default="16")
    parser.add_argument("--resolution", default="960x540")
    parser.add_argument("--spp", default="32")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        times = measure(options, pathlib.Path(folder))
    print(", ".join(f"{name} {seconds:.2f} s" for name, seconds in times.items()))


if __name__ == "__main__":
    main()
