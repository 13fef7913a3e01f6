"""Loads a farm whose faults someone else injects, and records what its clients see."""

import argparse
import contextlib
import json
import pathlib
import tempfile
import time

from deliveries import Deliverer, Outputs
from load import Load, settle
from record import RecordWriter
from studio import Studio
from workload import Materials


def add_load_options(parser):
    parser.add_argument("--ferry", default="build/ferry")
    parser.add_argument("--out", required=True, help="a folder for the record")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=60, help="of load, with faults")
    parser.add_argument("--artists", type=int, default=4)
    parser.add_argument("--burst", type=int, default=16, help="jobs to submit at once, at times")
    # --drains, --gateways, --names, --clients and --grove each add a kind of load, and so check
    # more of the promises. They are off to keep a plain run small. Turn one on after a change to
    # what it uses (journal/history-checker.md).
    parser.add_argument("--drains", action="store_true", help="drain and forget workers too")
    parser.add_argument(
        "--limits",
        nargs=3,
        type=int,
        metavar=("QUEUE", "KEPT_JOBS", "KEEP_IMAGES"),
        help="the coordinators' options of those names, if they are not the defaults",
    )
    parser.add_argument("--gateways", action="store_true", help="preview through each, and verify")
    parser.add_argument("--names", action="store_true", help="give scenes several names too")
    parser.add_argument(
        "--clients",
        nargs="+",
        default=[],
        choices="live readers python sequences patient relights menagerie denoise production stages outputs caches comps".split(),
        help="other ways of using the farm to add",
    )
    parser.add_argument("--scale", type=int, default=1, help="of scenes, and of frames' sides")
    parser.add_argument("--grove", type=int, default=0, help="MB of an instanced scene to add")
    parser.add_argument("--keep-images", action="store_true", help="as well as their digests")


@contextlib.contextmanager
def open_studio(options, urls, farm_files):
    record = RecordWriter(options.out)
    record.add("settings", **vars(options))
    with tempfile.TemporaryDirectory(prefix="ferry-history-") as scratch, record.file:
        materials = Materials(options.ferry, scratch, options.scale, options.grove)
        studio = Studio(record, materials, urls, options.keep_images, farm_files, options.clients)
        studio.deliverer = Deliverer(studio, Outputs(pathlib.Path(options.outputs))) if options.outputs else None
        yield studio
        studio.close()
        record.add("end")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--farm", required=True, help="a farm.json, or URLs with commas between")
    parser.add_argument("--farm-files", help="for a farm with secrets: see README.md")
    parser.add_argument("--outputs", help="the farm's folder of that name, for --clients outputs")
    add_load_options(parser)
    options = parser.parse_args()
    if bool(options.outputs) != ("outputs" in options.clients):
        parser.error("--outputs and --clients outputs need each other")
    if options.farm.startswith("http"):
        urls = options.farm.split(",")
    else:
        urls = json.loads(pathlib.Path(options.farm).read_text())["coordinators"]
    farm_files = options.farm_files and pathlib.Path(options.farm_files)
    with open_studio(options, urls, farm_files) as studio:
        with Load(studio, options).running():
            print("The load has started.", flush=True)
            deadline = time.monotonic() + options.seconds
            while time.monotonic() < deadline and not pathlib.Path(options.out, "healed").exists():
                time.sleep(0.2)
        print("The load is over, and so should the faults be.", flush=True)
        settle(studio)
    print("The record is whole.")


if __name__ == "__main__":
    main()
