"""Counts what Ferry's speed depends on, and fails if a count is worse than recorded.txt allows.

Nothing is timed, so the verdict is the same on a slow or busy machine.
"""

import argparse
import concurrent.futures
import os
import pathlib
import subprocess
import sys
import tempfile

import kernel
import simulated
import sockets
from record import Guard, read_guards, write_guards
from trial import Counts, Trial

HERE = pathlib.Path(__file__).resolve().parent
# The longest come first. A guard's name begins with its trial's.
TRIALS: dict[str, Trial] = simulated.TRIALS | kernel.TRIALS | sockets.TRIALS


def measure(name: str, build: pathlib.Path) -> Counts:
    """A trial that fails gives no counts, which fails its guards."""
    with tempfile.TemporaryDirectory(prefix="ferry-guards-") as folder:
        try:
            counts = TRIALS[name](build, pathlib.Path(folder))
        except subprocess.CalledProcessError as error:
            print(f"{name}: {error}\n{error.stderr}", file=sys.stderr)
            return {}
    return {f"{name}.{what}": count for what, count in counts.items()}


def print_table(guards: list[Guard], counts: Counts) -> None:
    print(f"{'GUARD':<46}{'COUNTED':>10}{'RECORDED':>10}{'CHANGE':>8}{'MARGIN':>8}")
    for guard in guards:
        count = counts.get(guard.name, 0)
        figures = f"{count:10.5g}{guard.value:10.5g}{count / guard.value - 1:+8.1%}"
        print(f"{guard.name:<46}{figures}{guard.margin:+8.0%}  {guard.verdict(count)}".rstrip())


def main() -> int:
    parser = argparse.ArgumentParser(prog="./run guards", description=__doc__)
    parser.add_argument("trials", nargs="*", help=f"of {', '.join(TRIALS)}, or how they begin")
    parser.add_argument(
        "--build",
        type=pathlib.Path,
        default=HERE.parents[1] / "build",
        help="the folder that has ferry and ferry_load_simulator",
    )
    parser.add_argument("--record", action="store_true", help="keep the counts in recorded.txt")
    parser.add_argument("--jobs", type=int, default=os.environ.get("FERRY_JOBS", "4"))
    arguments = parser.parse_args()
    build = arguments.build.resolve()
    for program in ("ferry", "ferry_load_simulator"):
        if not (build / program).is_file():
            parser.error(f"{build} has no {program}")
    for start in arguments.trials:
        if not any(name.startswith(start) for name in TRIALS):
            parser.error(f"no trial's name begins with '{start}'")
    names = [name for name in TRIALS if name.startswith(tuple(arguments.trials) or "")]

    counts: Counts = {}
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as pool:
        for more in pool.map(lambda name: measure(name, build), names):
            counts |= more

    file = HERE / "recorded.txt"
    guards = [guard for guard in read_guards(file) if guard.name.partition(".")[0] in names]
    print_table(guards, counts)
    for name in sorted(counts.keys() - {guard.name for guard in guards}):
        print(f"{name} is {counts[name]:.5g}, and has no line in {file}")
    if arguments.record and all(counts.get(guard.name) for guard in guards):
        write_guards(file, counts)
        return 0
    failures = sum(not guard.holds(counts.get(guard.name, 0)) for guard in guards)
    print(f"\n{failures} of {len(guards)} guards failed.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
