"""Judges a record against the promises. Exits 0 only if it breaks none."""

import argparse
import collections
import os
import pathlib
import sys
import tempfile

from deep_digests import DEEP_SUFFIX
from delivery_rules import written_sequences
from evidence import needs, verdict
from history import History
from record import REFUSED, read_record
from references import References
from rules import judge
from workload import MAIN_SCENE, YARDS, Materials

SHOWN_VIOLATIONS = 5


def check(ferry, events, threads, cache=None):
    """Returns whether the promises were kept, and a report."""
    history = History(events)
    with tempfile.TemporaryDirectory(prefix="ferry-history-") as scratch:
        sizes = (events[0]["scale"], events[0].get("grove", 0))
        cache = cache or pathlib.Path(scratch, "references")
        references = References(Materials(ferry, scratch, *sizes), cache)
        if other := events[0].get("other_ferry"):
            materials = Materials(other, pathlib.Path(scratch, "other"), *sizes)
            references.of_other_ferry = References(materials, cache)
        references.prepare(history.wanted_references(), threads)
        verdicts = judge(history, references)
    lines = [", ".join(f"{count} {what}" for what, count in coverage(history).items())]
    rule_needs = needs(history)
    for name, violations in verdicts.items():
        lines.append(f"{name}: {verdict(violations, rule_needs[name])}")
        for event, message in violations[:SHOWN_VIOLATIONS]:
            place = f"line {event['line']}, at {event['start'] - events[0]['start']:.1f} s"
            lines.append(f"  {place}, {event.get('verb', event['kind'])}: {message.strip()}")
    return not any(verdicts.values()), "\n".join(lines)


def coverage(history):
    """How much there was to judge."""
    counts = collections.Counter(
        {
            "faults": len(history.of_kind("fault")),
            "commands": len(history.calls),
            "jobs": len(history.acknowledgements),
            "that reused hits": len({call["job"] for call in history.calls if call.get("reused_rays")}),
        }
    )
    for call in history.calls:
        counts["killed clients"] += call["ending"] == "killed"
        counts["refusals"] += call["exit"] == REFUSED
        status, succeeded = call.get("status", {}), call["exit"] == 0
        counts["paused statuses"] += status.get("state") == "paused"
        counts["changes to jobs"] += succeeded and "sets" in call
        counts["supersedes"] += succeeded and "supersedes" in call
        counts["refinements"] += succeeded and "refines" in call
        counts["bakes"] += succeeded and call.get("scene") in YARDS
        counts["removals"] += succeeded and "removes" in call
        counts["changes to workers"] += succeeded and "worker" in call
        counts["previews through one gateway"] += "gateway" in call
        counts["verifications"] += succeeded and call["verb"] == "verify"
        counts["live pictures"] += call["verb"] == "live"
        counts["frames of sequences"] += call["verb"] == "frame"
        counts["answers after a restore"] += call["verb"] == "restored"
        counts["readers"] += succeeded and "team" in call
        counts["commands in Python"] += "by_python" in call
        counts["statuses with lost tiles"] += bool(status.get("lost_tiles"))
        counts["looks at expired jobs"] += history.finds_expired(call)
    counts["written sequences"] = len(written_sequences(history))
    counts["written files"] = sum(len(look["files"]) for look in history.of_kind("files"))
    counts["written deep files"] = sum(name.endswith(DEEP_SUFFIX) for look in history.of_kind("files") for name in look["files"])
    for call in history.images():
        spp = history.order(call)["spp"]
        counts["images"] += 1
        counts["with a light cache"] += "ferry:light_cache" in call["image"].get("attributes", {})
        counts["deep images"] += "deep" in call
        counts["with a shadow catcher"] += "shadow_catcher.R" in call["image"]["channels"]
        counts["denoised by workers"] += bool(call.get("blocks_by_workers"))
        counts["partial tiles"] += sum(0 < (n or 0) < spp for n, _ in call["image"]["tiles"])
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", help="the record's")
    parser.add_argument("--ferry", default="build/ferry")
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--cache", help="a folder in which to keep references between runs")
    parser.add_argument(
        "--outage",
        nargs=2,
        type=float,
        action="append",
        default=[],
        metavar=("START", "END"),
        help=f"Unix times between which a region of {MAIN_SCENE} had no copy that was up",
    )
    parser.add_argument(
        "--second-loss",
        action="store_true",
        help="a disk was destroyed before the last one's copies had been repaired",
    )
    arguments = parser.parse_args()
    events = read_record(arguments.folder)
    for start, end in arguments.outage:
        outage = {"start": start, "end": end, "scene": MAIN_SCENE, "machines": []}
        events.insert(1, {"kind": "outage"} | outage)
    if arguments.second_loss:
        events.insert(1, {"kind": "second loss"})
    kept, report = check(arguments.ferry, events, arguments.threads, arguments.cache)
    print(report)
    return 0 if kept else 1


if __name__ == "__main__":
    sys.exit(main())
