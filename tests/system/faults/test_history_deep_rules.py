"""The history checker's rules for deep images are shown records that break them."""

from test_history_delivery_rules import file, order, report
from test_history_rules import ORDER, RulesTest, call, deep_image, event, image, submit

DEEP = ORDER | {"shot": "deep"}


def fetched(edits=None):
    return {
        "deep submit": submit(50, "d", job=3) | {"order": DEEP},
        "deep preview": call("preview", 51, job=3, image=image(4, 0), deep=deep_image(4, 0)),
        "deep wait": call("wait", 93, job=3, image=image(8, 8), deep=deep_image(8, 8)),
    } | (edits or {})


def written(edits=None):
    """A deep sequence is replaced by a flat draft, which leaves the deep files alone."""

    def folder(start, samples):
        flat = {f"frame.{n}.exr": file(samples) for n in range(1, 9)}
        return event("files", start, folder="sq", files=flat | {f"frame.{n}.deep.exr": deep_image(8, 8) for n in range(1, 9)})

    return {
        "deep": order(50, "deep", [DEEP] * 8),
        "deep done": report(51, "deep", 8),
        "both": folder(52, 8),
        "flat": order(55, "flat", [ORDER | {"spp": 4}] * 8),
        "flat done": report(56, "flat", 8),
        "later": folder(57, 4),
    } | (edits or {})


class DeepRules(RulesTest):
    processors = 1

    def test_deep_images_are_exact(self):
        killed = call("wait", 52, job=3, ending="killed", exit=-9, deep=deep_image(8, 8))
        self.assert_allows(fetched(), fetched({"killed": killed}))
        self.assertEqual(self.report(fetched())["deep_images_are_exact"], "kept")
        self.assertIn("not judged", self.report({})["deep_images_are_exact"])
        doctorings = [
            {"deep wait/deep": None},
            {"deep wait/deep": deep_image(8, 4) | {"attributes": deep_image(8, 8)["attributes"]}},
            {"deep wait/deep/window": [0, 0, 64, 31]},
            {"deep wait/deep/attributes/ferry:camera": "elsewhere"},
            {"deep preview/deep": deep_image(8, 0)},
            {"deep preview/deep": deep_image(4, 4)},
            {"killed": killed | {"deep": {"error": "row 5 is damaged"}}},
            {"wait/deep": deep_image(8, 8)},
        ]
        self.assert_breaks("deep_images_are_exact", *map(fetched, doctorings))

    def test_a_written_frame_has_both_its_files(self):
        def damage(is_deep):
            return {"damage": event("damage", 54, folder="sq", frame=2, is_deep=is_deep), "later/files/frame.2.deep.exr": None}

        self.assert_allows(written(), written(damage(is_deep=True)))
        doctorings = [
            {"both/files/frame.2.deep.exr": None},
            {"both/files/frame.2.deep.exr": deep_image(8, 4)},
            {"both/files/frame.2.deep.exr": {"error": "row 5 is damaged"}},
            {"later/files/frame.2.deep.exr": None},
            {"deep/orders": [ORDER] * 8},
            damage(is_deep=False),
        ]
        self.assert_breaks("written_files_are_exact", *map(written, doctorings))
