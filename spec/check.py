"""Checks each model exhaustively, and that each planted bug breaks the property named for it."""

import concurrent.futures
import pathlib
import re
import subprocess
import sys
import tempfile

PLANTS = {
    "attempts": {
        "DOUBLE_COMMIT": "exactly_once",
        "LOST_RAY_COUNTED": "exactly_once",
        "NO_DEADLINE": "finishes",
        "SKIPPED_REGION": "exactly_once",
        "REUSED_TICKET": "exactly_once",
    },
    "pieces": {
        "ADDED_TWICE": "exactly_once",
        "ANY_CUT": "exactly_once",
        "NO_SPECULATION": "finishes",
    },
    "film": {
        "EARLY_REPORT": "survives_a_loss",
        "ONE_KEEPER": "survives_a_loss",
        "EARLY_PRUNING": "survives_a_loss",
        "EARLY_COUNT": "never_falls",
    },
    "leadership": {
        "EARLY_ACKNOWLEDGEMENT": "no_job_lost",
        "UNFENCED_WRITE": "no_job_lost",
        "FENCED_BY_TERM_ALONE": "never_falls",
        "UNCONFIRMED_READ": "never_falls",
    },
}
AT_ONCE = 2
MEGABYTES_EACH = 1500


def run(folder, *command):
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        sys.exit(f"{command[0]} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


def verdict(report):
    """A search that was cut short, or stopped by the model's own limits, proves nothing."""
    if re.search(r"acceptance cycle \(at|assertion violated +!\( *!", report):
        return "fails"
    cut_short = re.search("Search not completed|too small|out of memory|MEMLIM", report)
    return "holds" if "errors: 0" in report and not cut_short else "is undecided"


def check(model, plant):
    """Returns, for each property tried, a line and whether it came out as it should."""
    source = pathlib.Path(__file__).resolve().with_name(f"{model}.pml")
    properties = [PLANTS[model][plant]] if plant else re.findall(r"ltl (\w+)", source.read_text())
    results = []
    with tempfile.TemporaryDirectory() as folder:
        run(folder, "spin", *([f"-D{plant}"] if plant else []), "-a", source)
        flags = ["-O0" if plant else "-O2", f"-DMEMLIM={MEGABYTES_EACH}", "-DNOFAIR", "-w"]
        run(folder, "cc", *flags, "-o", "pan", "pan.c")
        for name in properties:
            report = run(folder, "./pan", "-a", "-n", "-N", name)
            states = re.search(r"(\S+) states, stored", report)[1]
            line = f"{model} {plant or 'as built'}: {name} {verdict(report)} ({states} states)"
            expected = verdict(report) == ("fails" if plant else "holds")
            results.append((line if expected else f"UNEXPECTED: {line}\n{report}", expected))
    return results


def main():
    tasks = [(model, None) for model in PLANTS]
    tasks += [(model, plant) for model, plants in PLANTS.items() for plant in plants]
    with concurrent.futures.ThreadPoolExecutor(AT_ONCE) as pool:
        results = sum(pool.map(lambda task: check(*task), tasks), [])
    print("\n".join(line for line, _ in results))
    return 0 if all(expected for _, expected in results) else 1


if __name__ == "__main__":
    sys.exit(main())
