"""Each of the history checker's rules for written sequences is shown a record that breaks it."""

from test_history_rules import ORDER, RulesTest, call, event, image

DRAFT = [ORDER | {"spp": 4}] * 8
FINAL = [ORDER] * 8
AWAY = {"state": "paused", "reason": "the outputs are away"}


def order(start, key, orders):
    return call("submit", start, artist="bo", sequence=key, writes="sq", orders=orders, detach=True, job=70 + int(start))


def report(start, key, written, held=0, **fields):
    runs = [("written", 1, written), ("tracing", written + 1, written + held), ("waiting", written + held + 1, 8)]
    strip = [{"state": state, "first": first, "last": last, "step": 1} for state, first, last in runs if first <= last]
    shown = {"state": "done" if written == 8 else "running", "reason": "", "written": written, "unchanged": 0, "strip": strip}
    return call("status", start, about=key, report=shown | fields)


def file(samples):
    made = image(samples, samples)
    return made | {"attributes": made["attributes"] | {"ferry:hallmark": "any"}}


def files(start, *samples):
    return event("files", start, folder="sq", files={f"frame.{n}.exr": file(count) for n, count in enumerate(samples, 1)})


def delivery(edits=None):
    """A draft is replaced by a final. One file is damaged, and the final is sent again."""
    return {
        "draft": order(50, "draft", DRAFT),
        "draft begun": report(51, "draft", 2, 3),
        "draft's files": files(52, 4, 4, 4),
        "final": order(53, "final", FINAL),
        "draft done": report(54, "draft", 8),
        "final begun": report(55, "final", 1, 3),
        "mixed files": files(56, 8, 8, 4, 4, 4, 4, 4, 4),
        "final done": report(57, "final", 8),
        "damage": event("damage", 58, folder="sq", frame=8),
        "update": order(59, "update", FINAL),
        "damaged files": files(60, *[8] * 7),
        "update done": report(61, "update", 8, unchanged=7),
        "last files": files(62, *[8] * 8),
    } | (edits or {})


class DeliveryRules(RulesTest):
    processors = 1

    def assert_breaks(self, rule, *doctorings):
        super().assert_breaks(rule, *map(delivery, doctorings))

    def test_a_sound_delivery_keeps_every_rule(self):
        self.assert_allows(delivery())
        self.assertEqual(self.report(delivery())["unchanged_frames_are_spared"], "kept")
        self.assertIn("not judged", self.report({})["written_files_are_exact"])

    def test_sequences_end(self):
        self.assert_breaks(
            "sequences_end",
            {"draft done": report(54, "draft", 7)},
            {"draft begun/report/state": "failed"},
            {"unknown": call("status", 63, about="draft", exit=2, stderr="ferry: the farm has no such job")},
            {"refused": order(63, "late", FINAL) | {"exit": 75}},
        )

    def test_written_counts_are_true(self):
        self.assert_breaks(
            "written_counts_are_true",
            {"fallen": report(52.6, "draft", 1)},
            {"draft begun/report/written": 3},
            {"draft done": report(54, "draft", 7, state="done")},
        )

    def test_written_files_are_exact(self):
        self.assert_breaks(
            "written_files_are_exact",
            {"draft's files": files(52, 4)},
            {"draft's files": files(52, 4, 4, 8)},
            {"draft's files/files/frame.3.exr": {"error": "row 5 is damaged"}},
            {"draft's files/files/frame.1.exr/attributes/manifest": "other names"},
            {"draft's files/files/frame.9.exr": file(4)},
            {"mixed files": files(56, *[4] * 8)},
            {"damaged files": files(60, *[8] * 6)},
            {"last files": files(62, *[8] * 7)},
        )

    def test_unchanged_frames_are_spared(self):
        self.assert_breaks("unchanged_frames_are_spared", {"update done/report/unchanged": 6})

    def test_absent_outputs_pause(self):
        away = {"away": event("no outputs", 50.9, end=52)}
        self.assert_allows(delivery(away | {"draft begun": report(51, "draft", 2, 6, **AWAY)}))
        self.assert_breaks("absent_outputs_pause", away, away | {"draft begun/report/state": "paused"})

    def test_sequences_keep_their_share(self):
        def queue(count):
            frame = {"artist": "bo", "state": "running", "of_sequence": 120}
            return {"early listing/farm/jobs": [frame | {"job": 200 + n} for n in range(count)]}

        self.assert_allows(delivery(queue(3)))
        self.assert_breaks("sequences_keep_their_share", queue(4), {"final begun": report(55, "final", 1, 7)})
