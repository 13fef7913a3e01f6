"""The history checker can fail: each of its rules is shown a record that breaks it."""

import sys
import unittest

from harness import ROOT

sys.path.append(str(ROOT / "tools/history"))
from evidence import needs, verdict
from history import History
from rules import judge

ORDER = {"scene": "quay", "shot": "draft", "spp": 8}
FULL = "ferry: the queue is full; try again in 5 s"
KILLED = {"ending": "killed", "exit": -9}
UNCHANGED = {"priority": 0, "paused_by_request": False}
PAUSED = {"reason": "no copy of region 3, which was on w1", "lost_regions": [3]}


def image(*counts):
    tiles = [[count, f"{tile}/{count}" if count else ""] for tile, count in enumerate(counts)]
    attributes = {"ferry:samples": min(counts), "manifest": "names"}
    shape = {"window": [0, 0, 64, 32], "channels": ["R", "samples"]}
    return shape | {"attributes": attributes, "tiles": tiles}


def deep_image(*counts):
    tiles = [f"deep {tile}/{count}" if count else "" for tile, count in enumerate(counts)]
    return {"window": [0, 0, 64, 32], "attributes": {"ferry:samples": min(counts), "ferry:camera": "there"}, "tiles": tiles}


class StatedReferences:
    def scene_id(self, scene):
        return f"id of {scene}"

    def image(self, order):
        return image(order["spp"], order["spp"])

    def deep(self, order):
        return deep_image(order["spp"], order["spp"]) if order["shot"] == "deep" else None

    def denoised(self, _):
        return [0.5, 0.25]


def event(kind, start, **fields):
    return {"kind": kind, "start": start, "end": start + 0.5} | fields


def call(verb, start, **fields):
    outcome = {"ending": "exited", "exit": 0, "stdout": "", "stderr": ""}
    return event("call", start, verb=verb, **outcome | fields)


def submit(start, key, **fields):
    return call("submit", start, key=key, artist="ann", order=ORDER, **{"detach": True} | fields)


def status(start, job, state, *counts, **fields):
    shown = {"state": state, "counts": list(counts), "least_samples": min(counts), "reason": ""}
    shown |= {"artist": "ann", "scene": "id of quay", "samples": 8, "lost_regions": []}
    shown |= {"progress": sum(counts) / 16}
    return call("status", start, job=job, status=shown | UNCHANGED | {"kept_seconds": 0} | fields)


def unknown(start, job):
    return call("status", start, job=job, exit=2, stderr="ferry: the farm has no such job")


def change(start, outcome=None, **sets):
    return call("pause", start, job=1, sets=sets, **outcome or {})


def removal(start, **fields):
    return call("remove", start, **{"removes": "quay", "images": False} | fields)


def drain(start, draining, **fields):
    return call("drain", start, worker="w1", draining=draining, **fields)


def listing(start, *jobs, draining=False, disk_hangs=False):
    scene = {"name": "quay", "names": ["quay"], "id": "id of quay", "held": True}
    scene |= {"lost_regions": 0, "regions_short_of_copies": 0}
    names = ("job", "state", "least_samples")
    jobs = [dict(zip(names, job), artist="ann") | UNCHANGED for job in jobs]
    workers = [{"name": "w1", "draining": draining, "up": not disk_hangs, "disk_hangs": disk_hangs}]
    return call("status", start, farm={"scenes": [scene], "jobs": jobs, "workers": workers})


def good_record():
    """Job 1 lives through an outage. Job 2 is refused, then taken, then cancelled."""
    return {
        "settings": event("settings", -1, workers=1),
        "push": call("push", 0, scene="quay"),
        "killed": submit(1, "a", ending="killed", exit=-9),
        "submit": submit(2, "a", job=1),
        "repeat": submit(3, "a", job=1),
        "refusal": submit(4, "b", exit=75, stderr=FULL),
        "other": submit(5, "b", job=2),
        "preview": call("preview", 6, job=1, image=image(4, 0)),
        "status": status(7, 1, "running", 4, 1),
        "early listing": listing(8, (1, "running", 1)),
        "cancel": call("cancel", 9, job=2, stderr="Job 2 is cancelled."),
        "no image": call("wait", 10, job=2, exit=1, stderr="ferry: job 2 was cancelled"),
        "outage": event("outage", 20, end=40, scene="quay", machines=["w1"]),
        "unaware": status(34, 1, "running", 4, 4),
        "paused": status(36, 1, "paused", 4, 4, **PAUSED),
        "restored": event("restored", 41, end=80, scene="quay"),
        "resumed": status(75, 1, "running", 4, 4),
        "healed": event("healed", 90),
        "done": status(91, 1, "done", 8, 8),
        "wait": call("wait", 92, job=1, image=image(8, 8)),
        "cancelled": status(93, 2, "cancelled", 0, 0),
        "listing": listing(94, (1, "done", 8), (2, "cancelled", 0)),
        "census": event("census", 95, short={}),
        "end": event("end", 96),
    }


class RulesTest(unittest.TestCase):
    def history(self, edits):
        """Edits map a path such as "status/status/state" to a new value, or to None to delete."""
        record = good_record()
        for path, value in edits.items():
            *steps, last = [int(step) if step.isdigit() else step for step in path.split("/")]
            place = record
            for step in steps:
                place = place[step]
            if value is None:
                del place[last]
            else:
                place[last] = value
        events = sorted(record.values(), key=lambda one: one["end"])
        return History([one | {"line": line} for line, one in enumerate(events, 1)])

    def broken(self, edits):
        verdicts = judge(self.history(edits), StatedReferences())
        return {rule for rule, found in verdicts.items() if found}

    def report(self, edits):
        history = self.history(edits)
        verdicts = judge(history, StatedReferences())
        return {rule: verdict(found, needs(history)[rule]) for rule, found in verdicts.items()}

    def assert_breaks(self, rule, *doctorings):
        for edits in doctorings:
            with self.subTest(edits=edits):
                self.assertIn(rule, self.broken(edits))

    def assert_allows(self, *doctorings):
        for edits in doctorings:
            with self.subTest(edits=edits):
                self.assertEqual(self.broken(edits), set())


class Rules(RulesTest):
    processors = 1

    def test_what_the_promises_allow(self):
        self.assert_allows(
            {},
            {"overlapping": status(6.2, 1, "running", 1, 0)},
            {"final": submit(92, "a", detach=False, image=image(8, 8))},
            {"again": call("push", 35, scene="quay"), "paused": status(36, 1, "running", 4, 4)},
            {"rescue": event("rescue", 91, scene="quay"), "loss": event("second loss", 50)},
        )

    def test_jobs_survive(self):
        self.assert_breaks(
            "jobs_survive",
            {"status": call("status", 7, job=1, exit=2, stderr="ferry: the farm has no job 1")},
            {"status/status/state": "failed"},
            {"cancel": None},
            {"status/status/artist": "bob"},
            {"status/status/scene": "id of another"},
        )

    def test_only_old_jobs_expire(self):
        def forgotten(after_seconds, newer):
            edits = {f"job {n}": submit(100, f"key {n}", job=n) for n in range(3, 3 + newer)}
            edits["late"] = call("status", 100 + after_seconds, job=1, exit=2, stderr="ferry: no")
            return "jobs_survive" in self.broken(edits)

        cases = [(9, 1024), (3000, 4000), (3600, 2046), (3600, 2047)]
        self.assertEqual([forgotten(*case) for case in cases], [True, True, True, False])

    def test_a_job_is_kept_for_its_stated_time(self):
        small = {"settings/limits": [2, 2, 3600]}
        self.assert_allows(small | {"late": unknown(3700, 1)}, small | {"late": unknown(320, 2)})
        self.assert_breaks(
            "jobs_survive",
            small | {"late": unknown(290, 2)},
            small | {"late": unknown(3700, 1), "done/status/kept_seconds": 3650},
            small | {"late": unknown(500, 1), "in vain": call("cancel", 100, job=1)},
        )

    def test_its_time_may_begin_with_a_submit_that_named_it_only_in_a_note(self):
        def expired(first_start, named):
            first = submit(first_start, "c", detach=False, stderr=f"Submitted job {named}.\n", image=image(8, 8))
            edits = {"settings/limits": [2, 2, 20], "first": first, "again": submit(130, "c", job=3), "late": unknown(131, 3)}
            return "jobs_survive" not in self.broken(edits)

        self.assertEqual([expired(100, 3), expired(112, 3), expired(100, 4)], [True, False, False])

    def test_a_removal_takes_only_the_images_that_it_was_asked_to(self):
        gone = {"late": unknown(101, 1)}
        self.assert_allows(gone | {"removal": removal(100, images=True)})
        self.assert_breaks(
            "jobs_survive",
            gone | {"removal": removal(100)},
            gone | {"removal": removal(102, images=True)},
            gone | {"removal": removal(100, images=True, removes="another")},
            gone | {"removal": removal(50, images=True)},
        )

    def test_only_what_was_removed_may_be_missing(self):
        no_scene = {"exit": 2, "stderr": "ferry: no such scene"}
        no_worker = {"verb": "forget", "exit": 2, "stderr": "ferry: no such worker"}
        for first, second in (
            (removal(100), removal(101, **no_scene)),
            (removal(100), submit(101, "c", **no_scene)),
            (removal(100), submit(101, "c", refines=1, **no_scene) | {"verb": "refine"}),
            (drain(100, False) | {"verb": "forget"}, drain(101, False) | no_worker),
        ):
            self.assert_allows({"first": first, "second": second})
            self.assert_breaks("commands_end_cleanly", {"second": second})

    def test_jobs_complete(self):
        stuck = {"wait": None, "loss": event("second loss", 50)}
        self.assert_breaks(
            "jobs_complete",
            {"wait": None},
            {"wait/start": 85},
            {"end": None},
            {"never": submit(91, "c", exit=75, stderr="ferry: the queue is full")},
            stuck | {"done": status(91, 1, "running", 4, 4)},
            stuck | {"done": status(91, 1, "paused", 4, 4, reason="its shot is lost")},
            stuck | {"done": status(91, 1, "paused", 4, 4, **PAUSED)},
        )

    def test_images_are_exact(self):
        self.assert_breaks(
            "images_are_exact",
            {"wait/image/tiles/1/1": "other bits"},
            {"wait/image": image(8, 4)},
            {"wait/image/channels": ["samples"]},
            {"preview/image/tiles/0/0": 1},
            {"preview/image/tiles/0": [None, "mixed counts"]},
            {"preview/image/tiles/1/1": "light"},
            {"preview/image": image(9, 0)},
            {"preview/image": {"error": "row 3 is damaged"}, "preview/ending": "killed"},
            {"final": submit(92, "a", detach=False, image=image(8, 4))},
        )

    def test_attributes_are_exact(self):
        self.assert_allows({"preview/gateway": "a URL", "preview/image/attributes": {}})
        self.assert_breaks(
            "attributes_are_exact",
            {"wait/image/attributes/manifest": None},
            {"wait/image/attributes/ferry:samples": 4},
            {"wait/image/attributes/stray": "value"},
            {"preview/image/attributes/manifest": "other names"},
        )

    def test_counts_never_fall(self):
        self.assert_breaks(
            "counts_never_fall",
            {"status": status(7, 1, "running", 1, 4)},
            {"preview/image": image(4, 4)},
            {"early listing": listing(8, (1, "running", 0))},
            {"resumed": status(75, 1, "running", 4, 1)},
            {"late": call("preview", 93, job=1, image=image(8, 4))},
        )

    def test_states_are_true(self):
        self.assert_breaks(
            "states_are_true",
            {"status/status/state": "dozing"},
            {"done": status(91, 1, "done", 8, 4)},
            {"done": status(91, 1, "done", 8, 9)},
            {"late": status(93, 1, "running", 8, 8)},
            {"revived": status(11, 2, "running", 0, 0)},
        )

    def test_one_key_one_job(self):
        self.assert_breaks(
            "one_key_one_job",
            {"repeat/job": 3},
            {"third": submit(6, "c", job=1)},
            {"early listing": listing(8, (1, "running", 1), (3, "running", 0))},
        )

    def test_a_key_is_refused_with_another_scene(self):
        misuse = call("submit", 6, artist="ann", key_of=1)
        self.assert_allows({"misuse": misuse | {"exit": 2, "stderr": "ferry: another scene"}})
        self.assert_breaks("one_key_one_job", {"misuse": misuse | {"job": 1}})

    def test_a_key_finds_its_job_after_a_removal(self):
        retry = {"retry": submit(101, "a", exit=2, stderr="ferry: no such scene")}
        self.assert_allows(retry | {"removal": removal(100, images=True)})
        self.assert_breaks("commands_end_cleanly", retry | {"removal": removal(100)})

    def test_a_key_lasts_only_as_long_as_its_job(self):
        stray = {"early listing": listing(8, (1, "running", 1), (3, "running", 0))}
        stray |= {"unanswered": submit(6, "c", **KILLED), "again": submit(70, "c", job=4)}
        self.assert_breaks("one_key_one_job", stray)
        self.assertNotIn("one_key_one_job", self.broken(stray | {"settings/limits": [8, 8, 60]}))

    def test_an_image_is_not_taken_for_that_of_its_keys_next_job(self):
        twice = {"first": submit(6, "c", detach=False, image=image(8, 8))}
        twice |= {"again": submit(70, "c", job=3), "fresh": status(71, 3, "running", 0, 0)}
        self.assert_breaks("counts_never_fall", twice)
        self.assertNotIn("counts_never_fall", self.broken(twice | {"settings/limits": [8, 8, 60]}))

    def test_commands_end_cleanly(self):
        self.assert_breaks(
            "commands_end_cleanly",
            {"killed/ending": "hung"},
            {"killed/ending": "exited"},
            {"refusal/exit": 1},
            {"refusal/stderr": ""},
            {"refusal/stdout": "7"},
            {"preview/exit": 75, "preview/stderr": "ferry: a tile is lost"},
            {"preview/image": None},
            {"repeat/job": None},
            {"status/status": None},
            {"no image/job": 1},
        )

    def test_new_scenes_are_taken(self):
        refusal = {"refusal": call("push", 91, scene="harbor-11", exit=75, stderr="ferry: later")}
        self.assert_allows(refusal | {"again": call("push", 100, scene="harbor-11")})
        self.assert_breaks("new_scenes_are_taken", refusal)

    def test_stalls_are_explained(self):
        stall = {"unaware": status(10, 1, "running", 4, 4), "paused": None}
        self.assert_allows(
            stall | {"resumed/status/reason": "w1 loses its rays"},
            stall | {"resumed": status(75, 1, "running", 8, 4)},
            stall | {"fault": event("fault", 50, fault="kill", node="c1")},
        )
        self.assert_breaks("stalls_are_explained", stall)

    def test_losses_are_true(self):
        lost = {"early listing/farm/scenes/0/lost_regions": 3}
        emptied = {"fault": event("fault", 7, fault="empty-disk", node="w1", harms_disk=True)}
        one_away, two_away = ({"settings/workers": workers} for workers in (2, 3))
        unfinished = {"push": call("push", 0, scene="quay", **KILLED)}
        self.assert_allows(lost | two_away, lost | one_away | emptied, lost | unfinished)
        self.assert_allows(lost | emptied | {"second fault": emptied["fault"] | {"node": "w2"}})
        self.assert_breaks("losses_are_true", lost, lost | one_away, lost | emptied)
        forgotten = one_away | {"forget": drain(6, False) | {"verb": "forget"}}
        late = {"late": listing(50), "late/farm/scenes/0/lost_regions": 3}
        self.assert_allows(forgotten | lost)
        self.assert_breaks("losses_are_true", forgotten | late)

    def test_names_follow_pushes(self):
        first, edit = (call("push", 93, name="wip", means=scene) for scene in ("quay", "pier"))
        named = {"first": first | {"start": 50, "end": 51}}
        named |= {"listing/farm/scenes/0/names": ["quay", "wip"]}
        self.assert_allows(named, named | {"edit": edit | KILLED})
        self.assert_breaks("names_follow_pushes", {"first": first}, named | {"edit": edit})

    def test_lost_regions_pause(self):
        self.assert_breaks(
            "lost_regions_pause",
            {"paused/status/state": "running"},
            {"paused/status/lost_regions": []},
            {"paused/status/reason": "something is missing"},
            {"status/status/state": "paused"},
            {"resumed": status(75, 1, "paused", 4, 4, **PAUSED)},
        )

    def test_saved_data_stays(self):
        self.assert_breaks(
            "saved_data_stays",
            {"early listing/farm/scenes": []},
            {"early listing/farm/scenes/0/id": "id of another"},
            {"rescue": event("rescue", 91, scene="quay")},
            {"listing/farm/scenes/0/regions_short_of_copies": 1},
            {"listing": None},
            {"census/short": {"quay": 1}},
            {"gave up": event("unrepaired", 93)},
        )

    def test_a_scene_is_as_its_last_push_or_removal_left_it(self):
        gone = {"listing/farm/scenes/0/names": []}
        self.assert_allows(
            gone | {"removal": removal(80)},
            gone | {"removal": removal(80, **KILLED)},
            {"removal": removal(79), "again": call("push", 80, scene="quay")},
        )
        self.assert_breaks(
            "saved_data_stays",
            gone,
            gone | {"removal": removal(79), "again": call("push", 80, scene="quay")},
            gone | {"removal": removal(79, **KILLED), "again": call("push", 80, scene="quay")},
            {"removal": removal(80)},
        )

    def test_changes_last(self):
        paused = status(12, 1, "paused", 4, 4, paused_by_request=True, reason="by request")
        pause, resume = (change(time, paused_by_request=time < 13) for time in (11, 13))
        ended = {"stderr": "Job 1 had ended already: done."}
        self.assert_allows(
            {"pause": pause, "seen": paused, "resume": resume},
            {"pause": pause | KILLED, "seen": paused},
            {"pause": pause | KILLED},
            {"raise": change(91, ended, priority=3)},
        )
        self.assert_breaks(
            "changes_last",
            {"seen": paused},
            {"pause": pause},
            {"pause": pause, "resume": resume, "seen": paused | {"start": 14, "end": 15}},
            {"pause": pause | KILLED, "resume": resume, "seen": paused | {"start": 14, "end": 15}},
            {"pause": pause, "seen": paused, "seen/status/state": "running", "resume": resume},
            {"raise": change(93, priority=3)},
            {"status/status/priority": 3},
        )

    def test_supersedes_are_whole(self):
        heir = {"cancel": None, "heir": submit(9, "c", job=3, supersedes=2)}
        heir |= {"its image": call("wait", 92, job=3, image=image(8, 8))}
        both = listing(9.1, (2, "running", 0), (3, "running", 0))
        self.assert_allows(heir | {"cancelled/status/superseded_by": 3})
        self.assert_breaks(
            "supersedes_are_whole",
            heir | {"seen": status(10, 2, "running", 0, 0)},
            heir | {"seen": both},
            heir | {"cancelled/status/superseded_by": 1},
            {"cancelled/status/superseded_by": 3},
        )

    def test_a_full_queue_does_not_stop_a_supersede(self):
        no_room = {"exit": 75, "stderr": "ferry: ann has 1 unfinished jobs; try again in 5 s"}
        late, early = (submit(time, "c", supersedes=1, **no_room) for time in (80, 50))
        self.assertNotIn("supersedes_are_whole", self.broken({"try": late}))
        self.assert_breaks("supersedes_are_whole", {"try": early})

    def test_a_refined_frame_is_held_to_the_same_reference(self):
        refine = submit(93, "c", job=3, refines=1) | {"verb": "refine"}
        refined = {"refine": refine, "its image": call("wait", 94, job=3, image=image(8, 8))}
        self.assert_allows(refined)
        self.assert_breaks("jobs_complete", {"refine": refine})
        self.assert_breaks("images_are_exact", refined | {"its image/image/tiles/0/1": "other"})

    def test_drains_hold(self):
        drained = {"drain": drain(50, True), "seen": listing(51, draining=True)}
        self.assert_allows(drained | {"undo": drain(52, False)})
        self.assert_breaks(
            "drains_hold",
            drained,
            drained | {"undo": drain(50.51, False) | {"end": 50.9}},
            {"seen": listing(51, draining=True)},
            {"drained": event("drained", 50, node="w1", short={"quay": 1})},
        )

    def test_refusals_leave_nothing(self):
        early = {"early": listing(4.4, (2, "queued", 0))}
        self.assert_allows(early | {"refusal/stderr": "ferry: the farm does not answer"})
        self.assert_breaks("refusals_leave_nothing", early)

    def test_hung_disks_are_named(self):
        hang = {"fault": event("fault", 49, fault="hung-disk", node="w1")}
        hang |= {"hang": event("hang", 50, end=70, node="w1")}
        self.assert_allows(hang | {"early": listing(64), "seen": listing(66, disk_hangs=True)})
        self.assert_breaks(
            "hung_disks_are_named",
            hang | {"seen": listing(66)},
            {"seen": listing(66, disk_hangs=True)},
        )

    def test_shots_fill_no_disk(self):
        hoard = event("hoard", 50, end=70, shots=9, refusal="no room", full=[])
        no_room = {"exit": 2, "stderr": "ferry: the farm cannot hold the scene"}
        self.assert_allows({"hoard": hoard})
        self.assert_breaks("shots_fill_no_disk", {"hoard": hoard | {"full": ["w1"]}})
        self.assert_breaks(
            "commands_end_cleanly",
            {"hoard": hoard, "big": call("push", 60, scene="quay") | no_room},
            {"hoard": hoard, "big": call("push", 80, scene="quay") | no_room},
        )

    def test_a_rule_with_nothing_to_look_at_is_not_judged(self):
        whole = self.report({})
        from_outside = self.report(dict.fromkeys(("census", "outage", "restored")))
        for rule in ("nodes_recover", "lost_regions_pause"):
            self.assertEqual(whole[rule], "kept")
            self.assertRegex(from_outside[rule], "^not judged")
        self.assertEqual(whole["saved_data_stays"], "kept")
        self.assertRegex(from_outside["saved_data_stays"], "^kept in part, and not judged.*census")
        self.assertRegex(whole["drains_hold"], "^not judged")

    def test_finished_work_is_repaired(self):
        repaired = event("repaired", 100, node="w1", short=[])
        loss = event("single loss", 110, end=115, node="w2", jobs=[1])
        whole, holed = (status(111, 1, "done", 8, 8, lost_tiles=tiles) for tiles in ([], [1]))
        self.assert_allows({"repaired": repaired, "loss": loss, "look": whole}, {"look": holed})
        self.assert_breaks(
            "finished_work_is_repaired",
            {"repaired": repaired | {"short": [1]}},
            {"loss": loss, "look": holed},
        )

    def test_nodes_recover(self):
        self.assert_breaks(
            "nodes_recover",
            {"death": event("died", 50, node="w1", exit=-6, log="")},
            {"absence": event("absent", 95, node="etcd-0", log="")},
        )

    def test_patience_is_kept(self):
        refused = {"job": 1, "exit": 75, "stderr": "ferry: the farm does not answer"}
        look = call("status", 50, patience=2, **refused)
        self.assert_allows({"look": look | {"end": 81}})
        self.assert_breaks(
            "patience_is_kept",
            {"look": look | {"end": 83}},
            {"look": call("wait", 50, patience=None, **refused)},
        )

    def test_leaders_are_replaced(self):
        election = event("election", 50, end=56, how="pause")
        self.assert_allows({"election": election})
        self.assert_breaks(
            "leaders_are_replaced",
            {"election": election | {"how": "kill"}},
            {"election": election | {"end": 61}},
        )

    def test_small_jobs_do_not_stall(self):
        idle = {"idle": event("idle", 2.9, end=3.9)}
        self.assert_allows(idle, {"repeat/end": 14})
        self.assert_breaks("small_jobs_do_not_stall", idle | {"repeat/end": 14})

    def test_readers_all_return(self):
        def reader(start, team, **fields):
            return call("push", start, scene="quay", team=team, **fields)

        refused = reader(91, 1, exit=75, stderr="ferry: the farm does not answer")
        first = {"refused": refused, "held": reader(91.1, 1)}
        self.assert_allows(first | {"again": reader(92, 2), "dead": reader(92.1, 2, **KILLED)})
        self.assert_breaks("readers_all_return", first)

    def test_live_sessions_follow(self):
        session = event("session", 0, end=85, artist="ann", trouble="")
        picture = call("live", 50, order=ORDER, image=image(8, 8))
        self.assert_allows({"session": session, "picture": picture})
        self.assert_breaks("images_are_exact", {"picture": picture | {"image": image(8, 4)}})
        self.assert_breaks(
            "live_sessions_follow",
            {"session": session | {"trouble": "edit 3 got no further"}},
            {"session": session | {"end": 5}},
            {"session": session, "two": listing(8.6, (1, "running", 1), (2, "queued", 0))},
        )

    def test_a_sequence_that_succeeds_has_every_frame(self):
        self.assert_allows({"frame": call("frame", 50, order=ORDER, image=image(8, 8))})
        self.assert_breaks("commands_end_cleanly", {"frame": call("frame", 50, order=ORDER)})

    def test_upgrades_keep_jobs(self):
        self.assert_allows({"upgrade": event("upgraded", 50, stranded=[])})
        self.assert_breaks("upgrades_keep_jobs", {"upgrade": event("upgraded", 50, stranded=[1])})

    def test_departures_lose_nothing(self):
        def departure(lost=(), late=()):
            return {"departure": event("departure", 50, lost=lost, late=late)}

        self.assert_allows(departure())
        self.assert_breaks("departures_lose_nothing", departure(lost=["quay"]), departure(late=["w1"]))

    def test_denoised_layers_are_whole(self):
        def denoised(*means):
            return {"wait/denoise": True, "wait/image/denoised": means}

        self.assert_allows(denoised(0.505, 0.25))
        wrong = denoised(0.5), denoised(0.5, 0.26), denoised(0.5, float("nan"))
        self.assert_breaks("denoised_layers_are_whole", {"wait/denoise": True}, *wrong)

    def test_workers_stay_under_caps(self):
        def memory(kills):
            return {"memory": event("memory", 95, workers={"w1": {"oom_kills": kills}})}

        self.assert_allows(memory(0))
        self.assert_breaks("workers_stay_under_caps", memory(1))
