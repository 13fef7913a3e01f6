"""What a record must hold before each rule can fail on it. A rule with nothing to look at has not
been kept; it has not been judged."""

from record import REFUSED
from rules import NO_ROOM, hang_listings, outage_statuses, restored_statuses


def any_of(events):
    return next(iter(events), None) is not None


def needs(history):
    """For each rule's name: what it looks at, and whether the record has that."""
    calls = history.calls
    jobs = {"an acknowledged job": bool(history.acknowledgements)}
    # Only a trial, which runs the farm itself, can look at its processes and disks.
    is_audited = bool(history.of_kind("census"))
    return {
        "jobs_survive": jobs,
        "jobs_complete": jobs,
        "images_are_exact": {"an image": bool(history.images())},
        "counts_never_fall": {
            "a job seen twice": any(len(seen) > 1 for seen in history.sightings.values())
        },
        "states_are_true": {"a job's status": any_of(history.descriptions())},
        "one_key_one_job": {"a repeated submit": len(history.submits) > len(history.job_of_key)},
        "commands_end_cleanly": {"a command": bool(calls)},
        "lost_regions_pause": {
            "a status during an outage": any_of(outage_statuses(history)),
            "a status after an outage": any_of(restored_statuses(history)),
        },
        "saved_data_stays": {
            "a listing of scenes": any("farm" in call for call in calls),
            "a census of the disks": is_audited,
        },
        "changes_last": {"a pause or a priority": any("sets" in call for call in calls)},
        "supersedes_are_whole": {"a supersede": any("supersedes" in call for call in calls)},
        "drains_hold": {
            "a drain": any(call["verb"] == "drain" for call in calls),
            "a census of a drained worker's blobs": bool(history.of_kind("drained")),
        },
        "refusals_leave_nothing": {
            "a refusal for want of room": any(
                call["exit"] == REFUSED and NO_ROOM in call["stderr"] for call in history.submits
            )
        },
        "hung_disks_are_named": {
            "a listing while a disk hung": any_of(hang_listings(history)),
            "a list of the faults": is_audited,
        },
        "shots_fill_no_disk": {
            "a hoard of shots that reached a limit": any(
                hoard["refusal"] or hoard["full"] for hoard in history.of_kind("hoard")
            )
        },
        "finished_work_is_repaired": {"an archive": bool(history.of_kind("repaired"))},
        "nodes_recover": {"a look at the nodes' processes": is_audited},
    }


def verdict(violations, rule_needs):
    if violations:
        return f"BROKEN, {len(violations)} times"
    missing = " or ".join(what for what, is_there in rule_needs.items() if not is_there)
    if not missing:
        return "kept"
    if any(rule_needs.values()):
        return f"kept in part, and not judged for want of {missing}"
    return f"not judged, for want of {missing}"
