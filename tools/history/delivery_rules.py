"""The promises of sequences that the farm writes. README.md says what each rule demands."""

import collections
import dataclasses
import itertools
import math
from collections.abc import Iterator
from typing import Any

from deliveries import file_name
from record import BAD_INPUT

Event = dict[str, Any]
Violations = Iterator[tuple[Event, str]]

MOST_FRAMES_IN_THE_QUEUE = 3
MOST_IMAGES_HELD = 6
HALLMARK = "ferry:hallmark"


@dataclasses.dataclass
class Sequence:
    """The submits of one request key, and the statuses that answered."""

    submits: list[Event]
    statuses: list[Event]

    @property
    def first(self) -> Event:
        return self.submits[0]

    def done_at(self) -> float:
        return min((call["end"] for call in self.statuses if call["report"]["state"] == "done"), default=math.inf)

    def written_at(self, frame: int) -> float:
        """Returns the end of the first status that showed the frame as written."""
        return min((call["end"] for call in self.statuses if frame in frames_in(call, "written")), default=math.inf)


def frames_in(call: Event, *states: str) -> list[int]:
    runs = [run for run in call["report"]["strip"] if run["state"] in states]
    return [frame for run in runs for frame in range(run["first"], run["last"] + 1, run["step"] or 1)]


def written_sequences(history: Any) -> list[Sequence]:
    """They are in the order of their submits. One that shares a folder begins only once the last is acknowledged."""
    sequences: dict[str, Sequence] = {}
    for call in sorted(history.calls, key=lambda call: call["start"]):
        if "writes" in call:
            sequences.setdefault(call["sequence"], Sequence([], [])).submits.append(call)
        elif "report" in call:
            sequences[call["about"]].statuses.append(call)
    return list(sequences.values())


def by_folder(history: Any) -> dict[str, list[Sequence]]:
    folders = collections.defaultdict(list)
    for sequence in written_sequences(history):
        folders[sequence.first["writes"]].append(sequence)
    return folders


def times_of_damage(history: Any, folder: str, frame: int, is_deep: bool | None = None) -> list[float]:
    """Returns those of the frame's deep file, of its flat one, or by default of both."""
    events = [event for event in history.of_kind("damage") if (event["folder"], event["frame"]) == (folder, frame)]
    return [event["start"] for event in events if is_deep in (None, event.get("is_deep", False))]


def sequences_end(history: Any, _: Any) -> Violations:
    for sequence in written_sequences(history):
        for call in sequence.statuses:
            if call["report"]["state"] in ("failed", "cancelled"):
                yield call, f"{call['about']} is {call['report']['state']}: {call['report']['reason']}"
        if sequence.done_at() == math.inf:
            last = sequence.statuses[-1]["report"] if sequence.statuses else sequence.submits[-1]["stderr"]
            yield sequence.first, f"{sequence.first['sequence']} never came to be done; at the last, {last}"
    for call in history.calls:
        if "about" in call and call["exit"] == BAD_INPUT:
            yield call, f"{call['about']} is unknown: {call['stderr']}"


def written_counts_are_true(history: Any, _: Any) -> Violations:
    for sequence in written_sequences(history):
        for call in sequence.statuses:
            report, written = call["report"], set(frames_in(call, "written"))
            earlier = {frame for one in sequence.statuses if one["end"] < call["start"] for frame in frames_in(one, "written")}
            if earlier - written:
                yield call, f"frames {sorted(earlier - written)} of {call['about']} were written, and no longer are"
            if report["written"] != len(written):
                yield call, f"{call['about']} counts {report['written']} frames as written, and lists {len(written)}"
            if report["state"] == "done" and len(written) < len(sequence.first["orders"]):
                yield call, f"{call['about']} is done with only frames {sorted(written)}"


def is_the_same_image(image: Event, reference: Event) -> bool:
    attributes = {name: value for name, value in image.get("attributes", {}).items() if name != HALLMARK}
    return bool(image | {"attributes": attributes} == reference)


def written_files_are_exact(history: Any, references: Any) -> Violations:
    """A file is the frame of the last sequence that was shown to have written it, or of a later one.

    For a deep file, only the sequences that have deep images count.
    """
    folders = by_folder(history)
    for look in history.of_kind("files"):
        begun = [one for one in folders[look["folder"]] if one.first["start"] < look["end"]]
        strays = set(look["files"])
        for frame, is_deep in itertools.product(range(1, len(begun[0].first["orders"]) + 1), (False, True)):
            name, reference = file_name(frame, is_deep), references.deep if is_deep else references.image
            if not (makers := [one for one in begun if reference(one.first["orders"][frame - 1])]):
                continue
            strays.discard(name)
            writers = [place for place, one in enumerate(makers) if one.written_at(frame) < look["start"]]
            possible = makers[max(writers, default=0) :]
            damage = times_of_damage(history, look["folder"], frame, is_deep)
            if any(possible[0].first["start"] < time < look["end"] for time in damage):
                continue
            if (image := look["files"].get(name)) is None:
                if writers:
                    yield look, f"frame {frame} of {possible[0].first['sequence']} was written, and has no file {name}"
            elif not any(is_the_same_image(image, reference(one.first["orders"][frame - 1])) for one in possible):
                keys = [one.first["sequence"] for one in possible]
                yield look, f"{name} is not that frame of any of {keys}: {image.get('error', '')}"
        if strays:
            yield look, f"no sequence was to write {sorted(strays)}"


def updates(history: Any) -> Iterator[tuple[Sequence, list[int]]]:
    """Yields each sequence that began once the last one in its folder was done, with the frames that were there already."""
    for folder, sequences in by_folder(history).items():
        for last, sequence in itertools.pairwise(sequences):
            if last.done_at() < sequence.first["start"] and last.first["orders"] == sequence.first["orders"]:
                since, until = last.first["start"], sequence.first["start"]
                frames = range(1, len(last.first["orders"]) + 1)
                yield sequence, [n for n in frames if not any(since < time < until for time in times_of_damage(history, folder, n))]


def unchanged_frames_are_spared(history: Any, _: Any) -> Violations:
    """More may count as unchanged, since a new leader finds the files that the last one wrote and did not record."""
    for sequence, intact in updates(history):
        for call in sequence.statuses:
            if call["report"]["state"] == "done" and call["report"]["unchanged"] < len(intact):
                yield call, f"{call['about']} has {call['report']['unchanged']} unchanged frames, and {intact} were there"


def statuses_without_outputs(history: Any, period: Event) -> list[Event]:
    during = [call for call in history.calls if period["start"] < call["start"] and call["end"] < period["end"]]
    return [call for call in during if "report" in call]


def absent_outputs_pause(history: Any, _: Any) -> Violations:
    for period in history.of_kind("no outputs"):
        reports = [call["report"] for call in statuses_without_outputs(history, period)]
        is_told = any(report["state"] == "paused" and "outputs" in report["reason"] for report in reports)
        if reports and reports[-1]["state"] != "done" and not is_told:
            yield period, f"no sequence said that the outputs were away; at the last, {reports[-1]}"


def sequences_keep_their_share(history: Any, _: Any) -> Violations:
    for call in history.calls:
        if "report" in call and len(held := frames_in(call, "tracing", "writing")) > MOST_IMAGES_HELD:
            yield call, f"{call['about']} holds the images of frames {held}"
        jobs = call.get("farm", {}).get("jobs", [])
        queued = [job["artist"] for job in jobs if job.get("of_sequence") and job["state"] in ("queued", "running")]
        for artist, count in collections.Counter(queued).items():
            if count > MOST_FRAMES_IN_THE_QUEUE:
                yield call, f"the sequences of {artist} have {count} frames in the queue"


DELIVERY_RULES = [
    sequences_end,
    written_counts_are_true,
    written_files_are_exact,
    unchanged_frames_are_spared,
    absent_outputs_pause,
    sequences_keep_their_share,
]
