"""Starts a farm on this machine, loads it, harms it, heals it, and checks the record."""

import argparse
import contextlib
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

from archive import archive
from check import check
from faults import ALONE, BY_NAME, FAULTS, ISOLATED, MIRRORED, fault
from load import Load, names_of, settle
from mirror import can_mirror
from nemesis import Nemesis
from nodes import Nodes
from record import read_record
from recorder import add_load_options, open_studio

# Whatever is started in them ends with the trial.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]

fault(("worker",), ALONE, BY_NAME)(archive)


def can_isolate():
    probe = "ip link set lo up && nft list tables && setpriv --regid 61000 --clear-groups true"
    if not shutil.which(UNSHARE[0]):
        return False
    return subprocess.run([*UNSHARE, "sh", "-c", probe], capture_output=True).returncode == 0


def is_possible(name, is_isolated):
    traits = FAULTS[name.split(":")[0]].traits
    return (is_isolated or ISOLATED not in traits) and (can_mirror() or MIRRORED not in traits)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_options(parser)
    parser.add_argument("--workers", type=int, default=5)
    parser.add_argument("--domains", type=int, help="failure domains (default: one for each worker)")
    parser.add_argument(
        "--faults",
        type=lambda text: text.split(","),
        default=[name for name, fault in FAULTS.items() if BY_NAME not in fault.traits],
        help=f"of {', '.join(FAULTS)}; each may end with :worker, :leader or :etcd",
    )
    parser.add_argument("--once", action="store_true", help="each fault once, ignoring --seconds")
    parser.add_argument("--lasting", help="a last fault, which stays until every job is done")
    parser.add_argument("--overlap", type=float, default=0.3, help="the chance of a second fault")
    parser.add_argument("--second-loss", action="store_true", help="destroy last copies too")
    parser.add_argument("--secure", action="store_true", help="with a key, TLS and tokens")
    parser.add_argument("--threads", type=int, default=4, help="for the references")
    parser.add_argument("--cache", help="a folder in which to keep references between runs")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    named = options.faults + ([options.lasting] if options.lasting else [])
    if unknown := {name.split(":")[0] for name in named} - set(FAULTS):
        parser.error(f"there is no fault named {unknown.pop()}")
    return options


def make_history(options, faults):
    with Nodes(options.ferry, pathlib.Path(options.out, "farm").resolve()) as nodes:
        nodes.start(
            options.workers, options.domains, options.isolated, options.secure, options.limits
        )
        names = [*names_of(options.artists), "stranger"]
        farm_files = nodes.admit(names) if options.secure else None
        with open_studio(options, nodes.record["coordinators"], farm_files) as studio:
            with tempfile.TemporaryDirectory(prefix="ferry-history-") as scratch:
                nemesis = Nemesis(nodes, studio, pathlib.Path(scratch), options)
                with contextlib.ExitStack() as lasting:
                    with Load(studio, options).running():
                        nemesis.run(faults, None if options.once else options.seconds)
                        if options.lasting:
                            nemesis.await_repairs()
                            lasting.enter_context(nemesis.inflict(options.lasting))
                            time.sleep(20)
                    settle(studio)
                nemesis.audit()


def main():
    options = parse_options()
    if options.isolated:
        if os.getpid() != 1:
            sys.exit("--isolated is only for the trial's own use")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    elif can_isolate():
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, "-B", *sys.argv, "--isolated"])
    faults = [name for name in options.faults if is_possible(name, options.isolated)]
    if skipped := sorted({*options.faults} - {*faults}):
        print("For want of namespaces, nftables or bindfs, skipping:", *skipped)
    if not faults or (options.lasting and not is_possible(options.lasting, options.isolated)):
        return 1
    make_history(options, faults)
    kept, report = check(options.ferry, read_record(options.out), options.threads, options.cache)
    pathlib.Path(options.out, "report.txt").write_text(report + "\n")
    print(report)
    return 0 if kept else 1


if __name__ == "__main__":
    sys.exit(main())
