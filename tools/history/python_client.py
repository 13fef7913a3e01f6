"""Does some of `ferry`'s commands with python/ferry.py, and answers as they do, so that the same
rules judge both."""

import argparse
import pathlib
import sys

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "python"))
import ferry

CHANGES = ("cancel", "pause", "resume", "priority")
UNFIT_OPTIONS = ("--crop", "--supersede")


def can_do(verb, arguments):
    words = [str(word) for word in arguments]
    is_plain = not any(word in UNFIT_OPTIONS or word.endswith(".json") for word in words)
    return verb in CHANGES or ("--detach" in words and is_plain)


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("verb", choices=("submit", "refine", *CHANGES))
    parser.add_argument("subject", help="a scene or a job")
    parser.add_argument("priority", type=int, nargs="?")
    parser.add_argument("--detach", action="store_true")
    parser.add_argument("--resolution", type=lambda text: [int(n) for n in text.split("x")])
    parser.add_argument("--aovs", type=lambda text: text.split(","))
    for name in ("--farm", "--shot", "--artist", "--request-key"):
        parser.add_argument(name)
    for name in ("--patience", "--spp", "--seed", "--bounces"):
        parser.add_argument(name, type=int)
    return parser.parse_args()


def submit(farm, options):
    order = {"key": options.request_key, "artist": options.artist}
    if options.verb == "refine":
        return farm.job(int(options.subject)).refine(options.spp, **order)
    names = ("resolution", "spp", "seed", "bounces", "aovs")
    changes = {name: value for name in names if (value := getattr(options, name)) is not None}
    return farm.submit(options.subject, options.shot, changes, **order)


def change(job, options):
    """Returns what `ferry` would say of the job's state."""
    if options.verb == "priority":
        state = job.set_priority(options.priority)["state"]
    else:
        state = getattr(job, options.verb)()["state"]
    if options.verb == "cancel" and state == "CANCELLED":
        return "It is cancelled."
    return "It had ended already." if state in ("DONE", "CANCELLED", "FAILED") else ""


def main():
    options = parse_options()
    farm = ferry.Farm(options.farm, options.patience)
    try:
        if options.verb in CHANGES:
            print(change(farm.job(int(options.subject)), options), file=sys.stderr)
        else:
            print(submit(farm, options).number)
    except ferry.Error as error:
        print(f"ferry: {error}", file=sys.stderr)
        return error.exit_code
    return 0


if __name__ == "__main__":
    sys.exit(main())
