"""Sequences that 0452dc73 left in mid-flight end after an upgrade or a restore (tests/released/make_sequences.py)."""

import json
import shutil

from harness import ROOT
from stored_farm import STORE, restore, store_beside
from test_released_farm import only
from test_store import StoreTest

STORED = ROOT / "tests/released/0452dc73-sequences"
THEN = json.loads((STORED / "status.json").read_text())
SEQUENCES = THEN["sequences"]


def number_of(name):
    return SEQUENCES[name]["status"]["job"]


class ReleasedSequencesTest(StoreTest):
    def setUp(self):
        super().setUp()
        for source in "walk.gltf", "pan.json":
            shutil.copy2(STORED / source, self.folder)
        for copy in "outputs", "outputs-then":
            shutil.unpack_archive(STORED / "outputs.tar.xz", self.folder / copy)
        self.outputs = self.folder / "outputs"

    def assert_files_are_exact(self, name, refined_to=None):
        """Unless it was refined, a file that the release wrote may stay as it was."""
        expected = self.folder / f"expected-{name}-{refined_to}"
        expected.mkdir()
        frames = list(SEQUENCES[name]["frames"])
        if refined_to:
            frames[frames.index("--spp") + 1] = refined_to
        self.ferry("render", *frames, "--threads", 2, "-o", expected / "frame.####.exr")
        names = sorted(path.name for path in expected.iterdir())
        self.assertEqual(sorted(path.name for path in (self.outputs / name).glob("*.exr")), names)
        for file in names:
            now, then = (self.folder / place / name / file for place in ("outputs", "outputs-then"))
            if refined_to or not then.exists() or then.read_bytes() != now.read_bytes():
                self.assert_same_image(now, expected / file)

    def assert_ends(self, name, replaced_by=None):
        number = replaced_by or number_of(name)
        self.ferry("wait", number)
        now, then = self.status(number), SEQUENCES[name]["status"]
        kept = ("artist", "priority") if replaced_by else ("artist", "priority", "submitted_at")
        self.assertEqual(*(only(kept, status) for status in (now, then)))
        self.assertEqual(now["sequence"]["written"], then["sequence"]["total"])
        self.assert_files_are_exact(name)

    def assert_those_of_the_backup_end(self):
        self.assert_ends("finished")
        self.assertEqual(self.status(number_of("paused"))["state"], "paused")
        self.ferry("resume", number_of("paused"))
        self.assert_ends("paused")
        # The release kept nothing to compare its finished frames with, so the repeat sends them again.
        repeat = self.repeat("half-sent")
        self.assert_ends("half-sent", replaced_by=repeat)
        self.assertEqual(self.status(number_of("half-sent"))["state"], "cancelled")
        return repeat

    def repeat(self, name):
        return int(self.ferry(*SEQUENCES[name]["order"], "--detach").stdout)


class InPlace(ReleasedSequencesTest):
    def test_each_ends_and_keeps_its_request_key(self):
        farm = self.start_farm(3, store=store_beside(self.folder / "farm-0"), outputs=self.outputs)
        restore(farm, STORED / "farm.tar.xz")
        farm.up()
        self.assert_ends("running")
        completed = self.assert_those_of_the_backup_end()
        self.assertIn("cannot tell", self.ferry(*SEQUENCES["paused"]["order"], "--detach", expect=2).stderr)
        pan = self.folder / "pan.json"
        shot = json.loads(pan.read_text())
        pan.write_text(json.dumps(shot | {"seed": {"keys": {"1": 0, "8": 0, "9": 5}}}))
        self.ferry(*SEQUENCES["running"]["order"], "--detach", expect=2)
        pan.write_text(json.dumps(shot))
        for name, number in (("finished", number_of("finished")), ("running", number_of("running")), ("half-sent", completed)):
            self.assertEqual(self.repeat(name), number)
        self.ferry("refine", number_of("finished"), "--spp", 16)
        self.assert_files_are_exact("finished", refined_to=16)


class FromABackup(ReleasedSequencesTest):
    def test_each_ends_on_a_new_farm(self):
        shutil.unpack_archive(STORED / "farm.tar.xz", self.folder / "unpacked")
        self.start_farm(1, store=self.folder / "unpacked" / STORE, outputs=self.outputs)
        self.farm.destroy(*self.farm.processes("worker"))
        self.ferry("restore", THEN["backup"])
        self.add_workers(2)
        self.assert_those_of_the_backup_end()
