"""What a record must hold before each rule can fail on it. A rule with nothing to look at has not
been kept; it has not been judged."""

from delivery_rules import statuses_without_outputs, updates
from denoising import denoised_images
from record import REFUSED
from rules import NO_ROOM, described_images, hang_listings, last_sendings, listings_without_loss
from rules import idle_submits, last_team, outage_statuses, restored_statuses
from store_rules import stored_statuses


def any_of(events):
    return next(iter(events), None) is not None


def needs(history):
    """For each rule's name: what it looks at, and whether the record has that."""
    calls = history.calls
    jobs = {"an acknowledged job": bool(history.acknowledgements)}
    # Only a trial, which runs the farm itself, can look at its processes and disks.
    is_audited = bool(history.of_kind("census"))
    reports = {"a written sequence": any("report" in call for call in calls)}
    return {
        "jobs_survive": jobs,
        "jobs_complete": jobs,
        "images_are_exact": {"an image": bool(history.images())},
        "attributes_are_exact": {"an image": bool(described_images(history))},
        "deep_images_are_exact": {"a deep image": any("deep" in call for call in calls)},
        "counts_never_fall": {
            "a job seen twice": any(len(seen) > 1 for seen in history.sightings.values())
        },
        "states_are_true": {"a job's status": any_of(history.descriptions())},
        "one_key_one_job": {
            "a repeated submit": len(history.submits) > len(history.job_of_key),
            "a key with another scene": any("key_of" in call for call in calls),
        },
        "commands_end_cleanly": {"a command": bool(calls)},
        "new_scenes_are_taken": {"a push after the healing": bool(last_sendings(history))},
        "stalls_are_explained": {
            "a running job": any(call.get("status", {}).get("state") == "running" for call in calls),
            "one that got nowhere": any(call.get("status", {}).get("stalled") for call in calls),
        },
        "losses_are_true": {
            "a listing while nothing was lost": any_of(listings_without_loss(history))
        },
        "lost_regions_pause": {
            "a status during an outage": any_of(outage_statuses(history)),
            "a status after an outage": any_of(restored_statuses(history)),
        },
        "saved_data_stays": {
            "a listing of scenes": any("farm" in call for call in calls),
            "a census of the disks": is_audited,
        },
        "names_follow_pushes": {"a name that moves": bool(history.meanings)},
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
        "finished_work_is_repaired": {
            "an archive": bool(history.of_kind("repaired")),
            "a single loss": bool(history.of_kind("single loss")),
        },
        "nodes_recover": {"a look at the nodes' processes": is_audited},
        "patience_is_kept": {
            "a command with a limit": any(call.get("patience") for call in calls),
            "a wait with none": any(call.get("patience", 0) is None for call in calls),
        },
        "leaders_are_replaced": {"a timed election": bool(history.of_kind("election"))},
        "small_jobs_do_not_stall": {"an idle farm": any_of(idle_submits(history))},
        "readers_all_return": {"several readers": bool(last_team(history))},
        "live_sessions_follow": {"a live picture": any(call["verb"] == "live" for call in calls)},
        "upgrades_keep_jobs": {"an upgrade": bool(history.of_kind("upgraded"))},
        "workers_stay_under_caps": {"a memory cgroup": bool(history.of_kind("memory"))},
        "departures_lose_nothing": {"workers that left together": bool(history.of_kind("departure"))},
        "denoised_layers_are_whole": {
            "a denoised image": bool(denoised_images(history)),
            "one that workers denoised": any(call.get("blocks_by_workers") for call in calls),
        },
        "acknowledged_is_stored": {
            "a finished job with a store": bool(stored_statuses(history)),
            "a census of the store": bool(history.of_kind("no workers")),
        },
        "no_worker_is_needed": {
            "a finished job and no worker": any(period["jobs"] for period in history.of_kind("no workers"))
        },
        "store_trouble_is_told": {
            "an outage of the store": any(period["is_outage"] for period in history.of_kind("store fault"))
        },
        "frames_pass_a_failing_store": {"a fault of the store": bool(history.of_kind("store fault"))},
        "backups_restore": {"a backup": bool(history.of_kind("restore"))},
        "keys_stay_secret": {"a store with keys": bool(history.of_kind("search for keys"))},
        "room_is_made": {"a backlog or old tries": bool(history.of_kind("squeeze"))},
        "moves_complete": {"a move of the store": bool(history.of_kind("move"))},
        "sequences_end": reports,
        "written_counts_are_true": reports,
        "written_files_are_exact": {"a written file": any(look["files"] for look in history.of_kind("files"))},
        "unchanged_frames_are_spared": {"a repeated sequence": any_of(updates(history))},
        "absent_outputs_pause": {
            "a sequence without its outputs": any(statuses_without_outputs(history, period) for period in history.of_kind("no outputs"))
        },
        "sequences_keep_their_share": reports,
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
