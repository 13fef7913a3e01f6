"""Starts a farm on this machine, loads it, harms it, heals it, and checks the record."""

import argparse
import contextlib
import importlib
import os
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time

from archive import archive
from backups import restore
from check import check
from faults import ALONE, BY_NAME, CLOCKS, FAULTS, IN_MEMORY, ISOLATED, MIRRORED, OTHER_BUILD, VOLUMES
from faults import BRIEF, FOLDER, NO_STORE, OUTPUTS, ROOMY, STORE, THREE_COPIES, fault
from load import Load, names_of, settle
from mirror import can_mirror
from nemesis import Nemesis
from nodes import Nodes
from record import read_record
from recorder import add_load_options, open_studio
from stores import open_store

# Whatever is started in them ends with the trial.
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]

fault(("worker",), ALONE, BY_NAME, NO_STORE)(archive)
for module in ("etcd_faults", "machine_faults", "message_faults", "output_faults", "probes", "room_faults", "spot_faults", "store_faults"):
    importlib.import_module(module)  # For the faults that it adds.


def can_isolate():
    probe = "ip link set lo up && nft list tables && setpriv --regid 61000 --clear-groups true"
    if not shutil.which(UNSHARE[0]):
        return False
    return subprocess.run([*UNSHARE, "sh", "-c", probe], capture_output=True).returncode == 0


def obstacle(name, options):
    """Returns the trait that keeps the fault out of this trial, or None."""
    is_met = {
        ISOLATED: options.isolated,
        MIRRORED: can_mirror(),
        IN_MEMORY: not (options.caps or options.volumes),
        VOLUMES: options.volumes,
        CLOCKS: options.clocks,
        ROOMY: not options.limits,
        BRIEF: options.limits,
        THREE_COPIES: options.copies == 3,
        STORE: options.store,
        FOLDER: options.store == "folder",
        NO_STORE: not options.store,
        OTHER_BUILD: options.other_ferry,
        OUTPUTS: options.outputs,
    }
    traits = FAULTS[name.split(":")[0]].traits
    return next((trait for trait in traits if not is_met.get(trait, True)), None)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add_load_options(parser)
    parser.add_argument("--workers", type=int, default=5)
    parser.add_argument("--memory", nargs="+", default=["128MB"], help="the workers' caps, in turn")
    # With more replicas than a big scene would get, few rays would travel.
    parser.add_argument("--replicas", default="2%", help="as for `ferry farm up`")
    parser.add_argument("--copies", type=int, choices=(2, 3), default=2, help="the same")
    parser.add_argument("--store", choices=("folder", "s3"), help="give the farm a store of that kind")
    parser.add_argument("--domains", type=int, help="failure domains (default: one for each worker)")
    parser.add_argument("--machines", action="store_true", help="give each of --domains a loopback address of its own")
    parser.add_argument(
        "--faults",
        type=lambda text: text.split(","),
        default=[name for name, fault in FAULTS.items() if BY_NAME not in fault.traits],
        help=f"of {', '.join(FAULTS)}; each may end with :worker, :leader or :etcd",
    )
    parser.add_argument("--kept", type=int, default=500, help="frames that finish before `scale-down`")
    parser.add_argument("--once", action="store_true", help="each fault once, ignoring --seconds")
    parser.add_argument("--lasting", help="a last fault, which stays until every job is done")
    parser.add_argument("--overlap", type=float, default=0.3, help="the chance of a second fault")
    # The next five widen a trial
    # (journal/history-checker.md). --second-loss is off because the farm may then rightly lose
    # data, and is for checking that it says so. --secure, --caps, --volumes and --clocks are off
    # because each needs more setting up. Turn them on after a change to links, to memory, to what
    # is synced, and to timers.
    parser.add_argument("--second-loss", action="store_true", help="destroy last copies too")
    parser.add_argument("--secure", action="store_true", help="with a key, TLS and tokens")
    parser.add_argument("--caps", action="store_true", help="put each worker in a memory cgroup")
    parser.add_argument("--volumes", action="store_true", help="give each node a file system")
    parser.add_argument("--clocks", action="store_true", help="give each node wrong clocks")
    parser.add_argument("--other-ferry", type=os.path.abspath, help="a build to upgrade to")
    parser.add_argument("--threads", type=int, default=4, help="for the references")
    parser.add_argument("--cache", help="a folder in which to keep references between runs")
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    named = options.faults + ([options.lasting] if options.lasting else [])
    if unknown := {name.split(":")[0] for name in named} - set(FAULTS):
        parser.error(f"there is no fault named {unknown.pop()}")
    if options.caps and len(options.memory) > 1:
        parser.error("--caps needs workers of one size")
    options.outputs = os.path.abspath(f"{options.out}/outputs") if "outputs" in options.clients else None
    return options


def make_history(options, faults):
    out = pathlib.Path(options.out).resolve()
    with (
        open_store(options.store, out / "store", options.isolated) as store,
        Nodes(options.ferry, out / "farm") as nodes,
    ):
        nodes.start(options, store)
        names = [*names_of(options.artists), "stranger"]
        farm_files = nodes.admit(names) if options.secure else None
        with open_studio(options, nodes.record["coordinators"], farm_files) as studio:
            with tempfile.TemporaryDirectory(prefix="ferry-history-") as scratch:
                nemesis = Nemesis(nodes, studio, pathlib.Path(scratch), options, store)
                with contextlib.ExitStack() as lasting:
                    with Load(studio, options).running():
                        nemesis.run(faults, None if options.once else options.seconds)
                        if options.lasting:
                            nemesis.await_repairs()
                            lasting.enter_context(nemesis.inflict(options.lasting))
                            time.sleep(20)
                    settle(studio)
                nemesis.audit()
                if nemesis.backups:
                    restore(nemesis, nemesis.backups[0])


def main():
    options = parse_options()
    if options.isolated:
        if os.getpid() != 1:
            sys.exit("--isolated is only for the trial's own use")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["mount", "-t", "tmpfs", "own", "/dev/shm"], check=True)
    elif can_isolate():
        os.execvp(UNSHARE[0], [*UNSHARE, sys.executable, "-B", *sys.argv, "--isolated"])
    elif options.volumes or options.clocks:
        sys.exit("--volumes and --clocks need namespaces of our own")
    faults = [name for name in options.faults if not obstacle(name, options)]
    for name in sorted({*options.faults} - {*faults}):
        print(f"Skipping {name}, which {obstacle(name, options)}.")
    if not faults or (options.lasting and obstacle(options.lasting, options)):
        return 1
    make_history(options, faults)
    kept, report = check(options.ferry, read_record(options.out), options.threads, options.cache)
    pathlib.Path(options.out, "report.txt").write_text(report + "\n")
    print(report)
    return 0 if kept else 1


if __name__ == "__main__":
    sys.exit(main())
