"""One function a promise. Each yields (event, what is wrong), and README.md says why."""

import collections
import math

from deep_rules import deep_images_are_exact
from delivery_rules import DELIVERY_RULES
from denoising import denoised_layers_are_whole
from load import scenes_short_of_copies
from record import BAD_INPUT, REFUSED
from store_rules import STORE_RULES
from studio import ENDED, SUBMITS
from workload import LATE_HARBORS

PAUSE_SECONDS = 15
RESUME_SECONDS = 30
HUNG_DISK_SECONDS = 15
SILENT_STALL_SECONDS = 60  # Twice the time after which a job is given a reason.
ANSWER_SECONDS = 30  # Beyond a command's patience.
# "About a second" and "about five", with a client's own timeout for a frozen coordinator.
ELECTION_SECONDS = {"kill": 3, "pause": 10}
SMALL_JOB_SECONDS = 10
NO_ROOM = "try again in"  # What a refusal for want of room says.
FULL_QUEUE = "unfinished jobs"
STATES = ("queued", "running", "paused", *ENDED)


def in_real_time(sightings):
    """Yields each sighting, with those that have newly ended before it starts."""
    unended = collections.deque(sorted(sightings, key=lambda seen: seen.call["end"]))
    for seen in sorted(sightings, key=lambda seen: seen.call["start"]):
        ended = []
        while unended and unended[0].call["end"] < seen.call["start"]:
            ended.append(unended.popleft())
        yield seen, ended


def jobs_survive(history, references):
    for job, acknowledgement in history.acknowledgements.items():
        order = acknowledgement["order"]
        asked = (acknowledgement["artist"], references.scene_id(order["scene"]), order["spp"])
        for seen in history.sightings[job]:
            if seen.state == "failed":
                yield seen.call, f"job {job} failed"
            if seen.state == "cancelled" and seen.call["end"] < history.cancelled_from[job]:
                yield seen.call, f"job {job} is cancelled, and nobody asked for that"
            if status := seen.call.get("status"):
                shown = (status["artist"], status["scene"], status["samples"])
                if shown != asked:
                    yield seen.call, f"job {job} was {asked}, and is now {shown}"
    for call in history.calls:
        if call["exit"] == BAD_INPUT and "job" in call and not history.finds_expired(call):
            yield call, f"job {call['job']} is unknown: {call['stderr']}"


def jobs_complete(history, _):
    if not history.of_kind("healed") or not history.of_kind("end"):
        yield history.events[-1], "the record stops short"
    expired = {call.get("job") for call in history.calls if history.finds_expired(call)}
    for job, acknowledgement in history.acknowledgements.items():
        if job in expired:
            continue
        late = [seen for seen in history.sightings[job] if seen.call["start"] > history.healed]
        if any(seen.state == "cancelled" or seen.call["verb"] == "wait" for seen in late):
            continue
        status = next((s.call["status"] for s in reversed(late) if "status" in s.call), {})
        last = {name: status.get(name) for name in ("state", "reason", "progress", "lost_tiles")}
        yield acknowledgement, f"job {job} gave no image after the healing; at the last, {last}"
    for call in {call["key"]: call for call in history.submits}.values():
        if call["key"] not in history.job_of_key and not history.finds_nothing(call):
            yield call, f"the healed farm never took this job: {call['stderr']}"


def images_are_exact(history, references):
    for call in history.calls:
        if "error" in call.get("image", {}):
            yield call, f"the file is not a whole image: {call['image']['error']}"
    for call in history.images():
        order, image = history.order(call), call["image"]
        least = 0 if call["verb"] == "preview" else order["spp"]
        for tile, (count, digest) in enumerate(image["tiles"]):
            if count is None or not least <= count <= order["spp"]:
                yield call, f"tile {tile} has {count} samples of {order['spp']}"
            elif count == 0:
                if digest:
                    yield call, f"tile {tile} has light, and no samples"
            else:
                reference = references.image(order | {"spp": count})
                if any(image[name] != reference[name] for name in ("window", "channels")):
                    yield call, f"the image has the shape {image['window']} {image['channels']}"
                    break
                if reference["tiles"][tile] != [count, digest]:
                    yield call, f"tile {tile} is not the reference's at {count} samples"


def attributes_are_exact(history, references):
    for call in described_images(history):
        shown = call["image"]["attributes"]
        wanted = references.image(history.order(call))["attributes"]
        if "by_other_ferry" in call:  # A client describes the camera in its own build's words.
            own = references.of_other_ferry.image(history.order(call))["attributes"]
            wanted = wanted | {"ferry:camera": own["ferry:camera"]}
        names = {*shown, *wanted} - ({"ferry:samples"} if call["verb"] == "preview" else set())
        if wrong := sorted(name for name in names if shown.get(name) != wanted.get(name)):
            yield call, f"the attributes {wrong} are not the reference's"


def described_images(history):
    """Those in files. A gateway's bands are only pixels."""
    return [call for call in history.images() if "gateway" not in call]


def counts_never_fall(history, _):
    for job, sightings in history.sightings.items():
        highest = {}  # For a tile, or "least": the count and the line that showed it.

        def figures(seen):
            least = [] if seen.least is None else [("the least", seen.least)]
            return least + [(f"tile {tile}'s", n) for tile, n in enumerate(seen.counts or [])]

        for seen, ended in in_real_time(sightings):
            for earlier in ended:
                for name, count in figures(earlier):
                    highest[name] = max(highest.get(name, (0, 0)), (count, earlier.call["line"]))
            for name, count in figures(seen):
                before, line = highest.get(name, (0, 0))
                if count < before:
                    yield seen.call, f"job {job}: {name} count is {count}; line {line} had {before}"
                    break


def states_are_true(history, _):
    for job, sightings in history.sightings.items():
        spp, final = history.acknowledgements[job]["order"]["spp"], None
        for seen, ended in in_real_time([seen for seen in sightings if seen.state]):
            final = final or next((one for one in ended if one.state in ENDED), None)
            counts = seen.counts or [seen.least or 0]
            if seen.state not in STATES:
                yield seen.call, f"job {job} is {seen.state}"
            elif final and seen.state != final.state:
                line = final.call["line"]
                yield seen.call, f"job {job} is {seen.state}; line {line} had {final.state}"
            elif max(counts) > spp or (seen.state == "done" and min(counts) < spp):
                yield seen.call, f"job {job} of {spp} samples is {seen.state} with {counts}"


def one_key_one_job(history, _):
    for call in history.submits:
        if "job" in call:
            first = history.acknowledgements[call["job"]]
            if call["job"] != history.job_of_key[call["key"]]:
                yield call, f"one key is jobs {history.job_of_key[call['key']]} and {call['job']}"
            elif call["key"] != first["key"]:
                yield call, f"job {call['job']} was given to another key on line {first['line']}"
    for call in history.calls:
        if "key_of" in call and "job" in call:
            yield call, f"job {call['job']} came of job {call['key_of']}'s key and another scene"
    # A key may account for a job that it never learnt, or not before that could have expired.
    unanswered = {}
    for call in history.submits:
        if history.may_have_lost_its_job(call):
            unanswered[call["key"]] = call["artist"]
    spare = collections.Counter(unanswered.values())
    artists, strays = {call["artist"] for call in history.submits}, set()
    for call in history.calls:
        for listed in call.get("farm", {}).get("jobs", []):
            job, artist = listed["job"], listed["artist"]
            if artist in artists and job not in history.acknowledgements and job not in strays:
                strays.add(job)
                spare[artist] -= 1
                if spare[artist] < 0:
                    yield call, f"no key of {artist}'s leads to job {job}"


def commands_end_cleanly(history, _):
    for call in history.calls:
        makes_image = call["verb"] in ("preview", "wait", "frame", "restored") or call.get("detach") is False
        must_print = call["verb"] == "status" or call.get("detach")
        answers = {"job"} if call["verb"] in SUBMITS else {"status", "farm", "report"}
        if call["ending"] == "hung":
            yield call, f"it hung for {call['end'] - call['start']:.0f} s"
        elif call["ending"] == "killed":
            continue
        elif call["exit"] == 0:
            if makes_image and "image" not in call:
                yield call, "it succeeded, and wrote no image"
            if must_print and not answers & set(call):
                yield call, f"it succeeded, and printed {call['stdout']!r}"
        elif "image" in call or call["stdout"] or "ferry: " not in call["stderr"]:
            yield call, f"exit {call['exit']} came with output, or without a reason"
        elif call["exit"] != REFUSED and not history.finds_nothing(call):
            cancelled = history.cancelled_from[history.job(call)] < call["end"]
            if not (call["exit"] == 1 and makes_image and cancelled):
                yield call, f"exit {call['exit']}: {call['stderr']}"


def patience_is_kept(history, _):
    for call in history.calls:
        patience, seconds = call.get("patience", math.inf), call["end"] - call["start"]
        if patience is None:
            if call["exit"] == REFUSED:
                yield call, f"it had no limit, and gave up after {seconds:.0f} s: {call['stderr']}"
        elif call["verb"] in ("status", "cancel") and seconds > patience + ANSWER_SECONDS:
            yield call, f"it took {seconds:.0f} s, with a patience of {patience}"


def leaders_are_replaced(history, _):
    for election in history.of_kind("election"):
        if (seconds := election["end"] - election["start"]) > ELECTION_SECONDS[election["how"]]:
            yield election, f"no answer for {seconds:.1f} s after a {election['how']} of the leader"


def small_jobs_do_not_stall(history, _):
    for call in idle_submits(history):
        if (seconds := call["end"] - call["start"]) >= SMALL_JOB_SECONDS or call["exit"] != 0:
            yield call, f"on an idle farm it exited {call['exit']} after {seconds:.0f} s"


def idle_submits(history):
    for idle in history.of_kind("idle"):
        yield from (call for call in history.submits if idle["start"] < call["start"] < idle["end"])


def readers_all_return(history, _):
    for call in last_team(history):
        if call["exit"] != 0 and call["ending"] != "killed":
            yield call, f"a reader on the healed farm exited {call['exit']}: {call['stderr']}"


def last_team(history):
    late = [call for call in history.calls if "team" in call and call["start"] > history.healed]
    return [call for call in late if call["team"] == late[-1]["team"]]


def live_sessions_follow(history, _):
    sessions = history.of_kind("session")
    for session in sessions:
        if session["trouble"]:
            yield session, f"the session did not last: {session['trouble']}"
    for call in history.calls if sessions else ():
        jobs = [job for job in call.get("farm", {}).get("jobs", []) if job["state"] not in ENDED]
        own = [job["job"] for job in jobs if job["artist"] == sessions[-1]["artist"]]
        if len(own) > (call["start"] < sessions[-1]["end"]):
            yield call, f"`ferry live` has left jobs {own} unfinished"


def upgrades_keep_jobs(history, _):
    for event in history.of_kind("upgraded"):
        if event["stranded"]:
            yield event, f"jobs {event['stranded']} neither gave an image nor were paused"


def workers_stay_under_caps(history, _):
    for event in history.of_kind("memory"):
        for name, figures in event["workers"].items():
            if figures["oom_kills"]:
                yield event, f"the kernel killed {name} for memory {figures['oom_kills']} times"


def new_scenes_are_taken(history, _):
    for scene, call in last_sendings(history).items():
        if call["exit"] != 0:
            yield call, f"the healed farm never took {scene}: {call['stderr']}"


def last_sendings(history):
    return {call["scene"]: call for call in history.calls if call.get("scene") in LATE_HARBORS}


def stalls_are_explained(history, _):
    changes = [event["start"] for event in history.events if event["kind"] in ("fault", "undone")]
    for job, sightings in history.sightings.items():
        first = None
        for call in (seen.call for seen in sightings if "status" in seen.call):
            status = call["status"]
            if status["state"] != "running" or status["reason"]:
                first = None
            elif not first or first["status"]["progress"] != status["progress"]:
                first = call
            elif any(first["start"] < change < call["end"] for change in changes):
                first = call  # A new leader starts its watch afresh.
            elif (seconds := call["start"] - first["end"]) > SILENT_STALL_SECONDS:
                yield call, f"job {job} has run for {seconds:.0f} s with no progress and no reason"
                break


def losses_are_true(history, _):
    for call in listings_without_loss(history):
        for scene in call["farm"]["scenes"]:
            names = [name for name in scene["names"] if name in history.is_named]
            if any(history.is_named[name].values(call) == {True} for name in names):
                if scene["lost_regions"]:
                    lost = scene["lost_regions"]
                    yield call, f"{lost} regions of {names[0]} are called lost, and have a copy up"


def listings_without_loss(history):
    """Yields those in which, by their own word and the faults so far, one copy at most is away."""
    harms = [fault["start"] for fault in history.of_kind("fault") if fault.get("harms_disk")]
    if not history.of_kind("census") or history.lost_last_copies:
        return
    listings = [call for call in history.calls if "farm" in call]
    absences = list(forgotten_times(history, listings))
    for call in listings:
        new = {name for name, start, end in absences if start < call["end"] and call["start"] < end}
        away = history.events[0]["workers"] - len(workers_up(call) - new)
        if away + sum(harm < call["end"] for harm in harms) <= 1:
            yield call


def workers_up(listing):
    return {worker["name"] for worker in listing["farm"]["workers"] if worker["up"]}


def forgotten_times(history, listings):
    """A forgotten worker returns as a new one, and the farm may take a while to find its copies."""
    for call in history.calls:
        if call["verb"] == "forget":
            later = [one for one in listings if one["start"] > call["end"]]
            returns = [one["end"] for one in later if call["worker"] in workers_up(one)]
            yield call["worker"], call["start"], min(returns, default=math.inf) + RESUME_SECONDS


def lost_regions_pause(history, _):
    for call in history.calls:
        status = call.get("status", {})
        if status.get("state") == "paused" and not status["reason"]:
            yield call, f"job {call['job']} is paused for no reason"
    for outage, call in outage_statuses(history):
        status, job = call["status"], call["job"]
        named = [name for name in outage["machines"] if name in status["reason"]]
        if status["state"] != "paused":
            late = call["start"] - outage["start"]
            yield call, f"job {job} is {status['state']}, {late:.0f} s after the last copy went"
        elif not status["lost_regions"] or (outage["machines"] and not named):
            yield call, f"job {job} does not name its regions and machines: {status['reason']}"
    for calm in history.of_kind("restored"):
        start = calm["start"] + RESUME_SECONDS
        for call in statuses_within(history, calm["scene"], start, calm["end"]):
            if call["status"]["state"] == "paused" and call["status"]["lost_regions"]:
                yield call, f"job {call['job']} has not resumed: {call['status']['reason']}"


def outage_statuses(history):
    """Yields each outage, with each status of an unfinished job that must show it."""
    for outage in history.of_kind("outage"):
        end = outage["end"]
        for call in history.calls:
            if call.get("scene") == outage["scene"] and call["end"] > outage["start"]:
                end = min(end, call["start"])
        for call in statuses_within(history, outage["scene"], outage["start"] + PAUSE_SECONDS, end):
            if call["status"]["state"] not in ENDED:
                yield outage, call


def restored_statuses(history):
    for calm in history.of_kind("restored"):
        yield from statuses_within(history, calm["scene"], calm["start"], calm["end"])


def statuses_within(history, scene, start, end):
    for call in history.calls:
        if "status" in call and start <= call["start"] and call["end"] <= end:
            if history.order(call)["scene"] == scene:
                yield call


def saved_data_stays(history, references):
    listings = [call for call in history.calls if "farm" in call]
    for call in listings:
        listed = {name: scene["id"] for scene in call["farm"]["scenes"] for name in scene["names"]}
        for scene, is_named in history.is_named.items():
            if scene in listed and listed[scene] != references.scene_id(scene):
                yield call, f"scene {scene} is {listed[scene]}, which one machine does not make"
            elif (scene in listed) not in is_named.values(call):
                was = "removed, and is back" if scene in listed else "acknowledged, and is gone"
                yield call, f"scene {scene} was {was}"
    if not history.lost_last_copies:
        for event in history.of_kind("rescue"):
            yield event, f"jobs on {event['scene']} stayed paused, with no second loss"
    if listings and listings[-1]["start"] > history.healed:
        names = history.is_named.items()
        held = [name for name, is_named in names if is_named.values(listings[-1]) == {True}]
        if short := scenes_short_of_copies(listings[-1]["farm"], held):
            yield listings[-1], f"copies of {short} were never repaired"
    elif history.of_kind("end"):
        yield history.events[-1], "the healed farm never gave its status"
    # A lasting fault ends before the last listing, and the repairs must not wait for that.
    for event in history.of_kind("unrepaired"):
        yield event, "scenes were still short of copies when the checker stopped waiting"
    for census in history.of_kind("census"):
        if census["short"]:
            yield census, f"blobs that are not intact on two disks, by scene: {census['short']}"


def names_follow_pushes(history, references):
    for call in history.calls:
        scenes = call.get("farm", {}).get("scenes")
        for name, register in history.meanings.items() if scenes is not None else ():
            listed = [scene["id"] for scene in scenes if name in scene["names"]] or [None]
            meant = register.values(call)
            if listed not in [[scene and references.scene_id(scene)] for scene in meant]:
                yield call, f"{name} means {listed}, and was last given to one of {meant}"


def changes_last(history, _):
    for call, shown in history.descriptions():
        job, has_ended = shown["job"], shown["state"] in ENDED
        for name, register in history.settings[job].items():
            if shown[name] not in register.values(call) and (name == "priority" or not has_ended):
                yield call, f"job {job} has {name} {shown[name]}, not {register.values(call)}"
        if shown["paused_by_request"] and not has_ended and shown["state"] != "paused":
            yield call, f"job {job} was paused, and is {shown['state']}"


def supersedes_are_whole(history, _):
    tries = [call for call in history.submits if call.get("supersedes")]

    def is_spared(job, seen):
        """A job that has all its samples only waits for the store."""
        return history.has_store and seen.least == history.order(history.acknowledgements[job])["spp"]

    for call in tries:
        if call["exit"] == REFUSED and FULL_QUEUE in call["stderr"]:
            old = call["supersedes"]
            later = [seen for seen in history.sightings[old] if seen.call["start"] > call["end"]]
            may_be_spared = later and all(is_spared(old, seen) for seen in later)
            if history.endings[old][0] > call["end"] and not may_be_spared:
                yield call, f"it was to take job {call['supersedes']}'s place: {call['stderr']}"
    heirs = {call["supersedes"]: history.job(call) for call in tries}
    for old, heir in heirs.items():
        for seen in history.sightings[old] if heir else []:
            listed = [job["job"] for job in seen.call.get("farm", {}).get("jobs", [])]
            is_after = history.acknowledgements[heir]["end"] < seen.call["start"]
            goes_on = seen.state and seen.state not in ENDED and not is_spared(old, seen)
            if (is_after or heir in listed) and goes_on:
                yield seen.call, f"job {old} is {seen.state}, and job {heir} has superseded it"
    for call, shown in history.descriptions():
        job, by = shown["job"], shown.get("superseded_by")
        if by and by != heirs.get(job):
            yield call, f"job {job} is superseded by job {by}, not by {heirs.get(job)}"


def drains_hold(history, _):
    for call in history.calls:
        for worker in call.get("farm", {}).get("workers", []):
            if worker["draining"] not in history.is_draining[worker["name"]].values(call):
                yield call, f"{worker['name']} has draining {worker['draining']}, against orders"
    for event in history.of_kind("drained"):
        if event["short"]:
            yield event, f"{event['node']} is drained, and blobs lack two others: {event['short']}"


def refusals_leave_nothing(history, _):
    doubtful_from = {}  # Key to the start of its first submit that was not turned away.
    for call in sorted(history.submits, key=lambda call: call["start"]):
        if not (call["exit"] == REFUSED and NO_ROOM in call["stderr"]):
            doubtful_from.setdefault(call["key"], call["start"])
    for call, shown in history.descriptions():
        if call["end"] < doubtful_from[history.acknowledgements[shown["job"]]["key"]]:
            yield call, f"job {shown['job']} is there, and has only been refused"


def hung_disks_are_named(history, _):
    for hang, call in hang_listings(history):
        for worker in call["farm"]["workers"]:
            if worker["name"] == hang["node"] and (worker["up"] or not worker["disk_hangs"]):
                late = call["start"] - hang["start"]
                yield call, f"the disk of {hang['node']} has hung for {late:.0f} s, unnoticed"
    if not history.of_kind("census"):
        return  # The faults were injected by someone else, and are not in the record.
    victims = {fault["node"] for fault in history.of_kind("fault") if fault["fault"] == "hung-disk"}
    for call in history.calls:
        for worker in call.get("farm", {}).get("workers", []):
            if worker["disk_hangs"] and worker["name"] not in victims:
                yield call, f"the disk of {worker['name']} is said to hang, and never has"


def hang_listings(history):
    """Yields each hang of a worker's disk, with each listing that must show it."""
    for hang in history.of_kind("hang"):
        for call in history.calls:
            is_due = hang["start"] + HUNG_DISK_SECONDS <= call["start"]
            if "farm" in call and is_due and call["end"] <= hang["end"]:
                yield hang, call


def shots_fill_no_disk(history, _):
    for hoard in history.of_kind("hoard"):
        if hoard["full"]:
            yield hoard, f"{hoard['shots']} shots filled the disks of {', '.join(hoard['full'])}"


def finished_work_is_repaired(history, _):
    for event in history.of_kind("repaired"):
        if short := event["short"]:
            yield event, f"{len(short)} shots are still not on two disks, as of job {short[0]}"
    for loss in history.of_kind("single loss"):
        for call in history.calls:
            is_during = loss["start"] <= call["start"] and call["end"] <= loss["end"]
            if is_during and call.get("job") in loss["jobs"]:
                if lost := call.get("status", {}).get("lost_tiles"):
                    yield call, f"job {call['job']} lost tiles {lost} with {loss['node']} alone"


def departures_lose_nothing(history, _):
    for event in history.of_kind("departure"):
        if event["lost"]:
            yield event, f"no worker that stays has some blobs of {event['lost']}"
        if event["late"]:
            yield event, f"{', '.join(event['late'])} outstayed the notice"


def nodes_recover(history, _):
    for event in history.of_kind("died"):
        yield event, f"{event['node']} ended by itself, with {event['exit']}: {event['log']}"
    for event in history.of_kind("absent"):
        yield event, f"{event['node']} is not back in service: {event['log']}"


RULES = [
    jobs_survive,
    jobs_complete,
    images_are_exact,
    attributes_are_exact,
    deep_images_are_exact,
    counts_never_fall,
    states_are_true,
    one_key_one_job,
    commands_end_cleanly,
    new_scenes_are_taken,
    stalls_are_explained,
    losses_are_true,
    lost_regions_pause,
    saved_data_stays,
    names_follow_pushes,
    changes_last,
    supersedes_are_whole,
    drains_hold,
    refusals_leave_nothing,
    hung_disks_are_named,
    shots_fill_no_disk,
    finished_work_is_repaired,
    nodes_recover,
    patience_is_kept,
    leaders_are_replaced,
    small_jobs_do_not_stall,
    readers_all_return,
    live_sessions_follow,
    upgrades_keep_jobs,
    workers_stay_under_caps,
    departures_lose_nothing,
    denoised_layers_are_whole,
    *STORE_RULES,
    *DELIVERY_RULES,
]


def judge(history, references):
    """Returns each rule's name, with its violations."""
    return {rule.__name__: list(rule(history, references)) for rule in RULES}
