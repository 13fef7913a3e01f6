"""A record, indexed: what was asked, what was shown, and what the farm had the right to show."""

import collections
import math

from record import BAD_INPUT
from studio import ENDED, SUBMITS
from workload import PANS

DEFAULT_LIMITS = (256, 4096, 3600)
KEPT_SECONDS_WITHOUT_IMAGE = 300
# A removal that was never answered may land this much later, and take the images that are done then.
LATE_SECONDS = 60
AWAITS_STORE = "waits for the store"  # The note with a whole image whose job is not yet done.

Write = collections.namedtuple("Write", "value start end is_acknowledged")
Sighting = collections.namedtuple("Sighting", "call state least counts")


class Register:
    """A value that commands set. One that was not acknowledged may have set it too, but not after a
    later one that was."""

    def __init__(self, *first_values):
        self.writes = [Write(value, -math.inf, -math.inf, False) for value in first_values]

    def write(self, call, value, is_acknowledged):
        self.writes.append(Write(value, call["start"], call["end"], is_acknowledged))

    def values(self, call):
        """Those that it may have had during the call, apart from the call's own doing."""
        others = [write for write in self.writes if write.start != call["start"]]
        firm = [one.start for one in others if one.is_acknowledged and one.end < call["start"]]
        since = max(firm, default=-math.inf)
        return {one.value for one in others if one.start < call["end"] and one.end >= since}


class History:
    def __init__(self, events):
        self.events = events
        _, self.kept_jobs, self.kept_seconds = events[0].get("limits") or DEFAULT_LIMITS
        self.calls = self.of_kind("call")
        self.has_store = any(one.get("store") for one in [events[0], *(call.get("farm", {}) for call in self.calls)])
        self.submits = [call for call in self.calls if call["verb"] in SUBMITS and "key" in call]
        self.sequences = [call for call in self.calls if "sequence" in call]
        self.acknowledgements = {}  # Job to the first submit that returned it.
        self.job_of_key = {}
        for call in sorted(self.submits, key=lambda call: call["end"]):
            if "job" in call:
                self.acknowledgements.setdefault(call["job"], call)
                self.job_of_key.setdefault(call["key"], call["job"])
        self.sightings = collections.defaultdict(list)
        self.cancelled_from = collections.defaultdict(lambda: math.inf)
        for call in self.calls:
            for job, *seen in self.shown_by(call):
                self.sightings[job].append(Sighting(call, *seen))
            if job := call["job"] if call["verb"] == "cancel" else call.get("supersedes"):
                self.cancelled_from[job] = min(self.cancelled_from[job], call["start"])
        self.healed = min((event["start"] for event in self.of_kind("healed")), default=math.inf)
        self.lost_last_copies = bool(self.of_kind("second loss"))
        self.endings = {job: self.ending(job) for job in self.acknowledgements}
        self.image_removals = [call for call in self.calls if call.get("images")]
        self.settings = {
            job: {"paused_by_request": Register(False), "priority": Register(0)}
            for job in self.acknowledgements
        }
        self.is_named = collections.defaultdict(lambda: Register(False, True))  # By scene.
        self.meanings = collections.defaultdict(lambda: Register(None))  # By a name that moves.
        self.is_draining = collections.defaultdict(lambda: Register(False))  # By worker.
        for call in self.calls:
            self.note_writes(call)

    def note_writes(self, call):
        succeeded = call["exit"] == 0
        for name, value in call.get("sets", {}).items():
            is_made = succeeded and "had ended already" not in call["stderr"]
            self.settings[call["job"]][name].write(call, value, is_made)
        if scene := call.get("scene") or call.get("removes"):
            self.is_named[scene].write(call, "scene" in call, succeeded)
        if "means" in call:
            self.meanings[call["name"]].write(call, call["means"], succeeded)
        if "worker" in call:
            self.is_draining[call["worker"]].write(call, call["draining"], succeeded)

    def ending(self, job):
        """The earliest and the latest time at which it can have ended."""
        # A submit that waits for its image names its job only in a note, and may come long before the acknowledgement.
        named = [call["start"] for call in self.submits if f"Submitted job {job}." in call["stderr"]]
        earliest, latest = min([self.acknowledgements[job]["start"], *named]), math.inf
        for seen in self.sightings[job]:
            if seen.state in ENDED:
                latest = min(latest, seen.call["end"])
            elif seen.state:
                earliest = max(earliest, seen.call["start"])
        return earliest, latest

    def finds_expired(self, call):
        """Whether it finds no job, where the farm had the right to forget one."""
        job = call.get("refines") or call.get("job")
        if call["exit"] != BAD_INPUT or job not in self.endings:
            return False
        return self.has_had_its_time(job, call["end"]) or self.was_discarded(job, call["end"])

    def has_had_its_time(self, job, now):
        """And the farm is half full. Only a hoard or a squeeze fills half of a disk."""
        kept = self.kept_seconds
        was_done = any(seen.state == "done" for seen in self.sightings[job])
        if self.cancelled_from[job] < now and not was_done:
            kept = min(kept, KEPT_SECONDS_WITHOUT_IMAGE)
        statuses = [seen.call for seen in self.sightings[job] if "status" in seen.call]
        stated = [call["start"] + call["status"]["kept_seconds"] for call in statuses]
        jobs = len({submit["key"] for submit in self.submits if submit["start"] < now})
        sequences = {call["sequence"] for call in self.sequences if call["start"] < now}
        jobs += len(PANS) * len(sequences) + ("live" in self.events[0].get("clients", ()))
        was_hoarded = any(hoard["start"] < now for hoard in self.of_kind("hoard") + self.of_kind("squeeze"))
        is_half_full = 2 * jobs > self.kept_jobs or was_hoarded
        return now > max([self.endings[job][0] + kept, *stated]) and is_half_full

    def was_discarded(self, job, now):
        """By a removal of its scene's images, at a time when it may have ended."""
        return any(
            call["removes"] == self.acknowledgements[job]["order"]["scene"]
            and call["start"] < now
            and self.endings[job][0] < call["end"] + (LATE_SECONDS if call["exit"] else 0)
            for call in self.image_removals
        )

    def finds_nothing(self, call):
        """Whether it finds no job, scene or worker, where there need be none."""
        if call["exit"] != BAD_INPUT:
            return False
        if "worker" in call:
            forgets = [one for one in self.calls if one["verb"] == "forget" and one is not call]
            return any(
                one["worker"] == call["worker"] and one["start"] < call["end"] for one in forgets
            )
        if "key_of" in call:
            return True
        job = self.job(call)
        if "key" in call and job and self.acknowledgements[job]["end"] < call["start"]:
            return self.finds_expired(call | {"job": job, "refines": None})
        scene = call.get("removes") or call.get("order", {}).get("scene")
        if "name" in call.get("order", {}):
            return False  # Such names are never removed.
        if scene and "job" not in call and False in self.is_named[scene].values(call):
            return True
        return self.finds_expired(call)

    def may_have_lost_its_job(self, submit):
        """Whether a job that it made could have expired before the key's number was learnt."""
        learnt = self.acknowledgements.get(self.job(submit), {"end": math.inf})["end"]
        return learnt > submit["start"] + self.kept_seconds

    def of_kind(self, kind):
        return [event for event in self.events if event["kind"] == kind]

    def job(self, call):
        return call.get("job", self.job_of_key.get(call.get("key")))

    def order(self, call):
        return call.get("order") or self.acknowledgements[call["job"]]["order"]

    def images(self):
        return [call for call in self.calls if "tiles" in call.get("image", {})]

    def descriptions(self):
        """Yields each call, with each acknowledged job that it describes."""
        for call in self.calls:
            if "status" in call:
                yield call, call["status"] | {"job": call["job"]}
            for listed in call.get("farm", {}).get("jobs", []):
                if listed["job"] in self.acknowledgements:
                    yield call, listed

    def shown_by(self, call):
        """Yields job, state, least count and every count, with None for what is not shown."""
        job = self.job(call)
        if status := call.get("status"):
            yield job, status["state"], status["least_samples"], status["counts"] or None
        elif "farm" in call:
            for listed in call["farm"]["jobs"]:
                if listed["job"] in self.acknowledgements:
                    yield listed["job"], listed["state"], listed["least_samples"], None
        elif job is not None and "tiles" in call.get("image", {}):
            if "job" not in call and self.may_have_lost_its_job(call):
                return
            counts = [count or 0 for count, _ in call["image"]["tiles"]]
            is_early = call["verb"] == "preview" or (self.has_store and AWAITS_STORE in call["stderr"])
            yield job, None if is_early else "done", min(counts), counts
        elif call["verb"] == "cancel" and call["exit"] == 0:
            if "is cancelled" in call["stderr"] + call["stdout"]:
                yield job, "cancelled", None, None

    def wanted_references(self):
        for call in self.sequences:
            yield from call.get("orders", [])
        for call in self.images():
            order = self.order(call)
            yield order
            for count in {count for count, _ in call["image"]["tiles"]}:
                if count and 0 < count <= order["spp"]:
                    yield order | {"spp": count}
