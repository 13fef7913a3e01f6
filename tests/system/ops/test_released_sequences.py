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

    def assert_ends(self, name):
        self.ferry("wait", number_of(name))
        now, then = self.status(number_of(name)), SEQUENCES[name]["status"]
        self.assertEqual(*(only(("artist", "priority", "submitted_at"), status) for status in (now, then)))
        self.assertEqual(now["sequence"]["written"] + now["sequence"]["unchanged"], then["sequence"]["total"])
        self.assert_files_are_exact(name)

    def assert_those_of_the_backup_end(self):
        self.assert_ends("finished")
        self.assertEqual(self.status(number_of("paused"))["state"], "paused")
        self.ferry("resume", number_of("paused"))
        self.assert_ends("paused")
        self.assertEqual(int(self.ferry(*SEQUENCES["half-sent"]["order"], "--detach").stdout), number_of("half-sent"))
        self.assert_ends("half-sent")


class InPlace(ReleasedSequencesTest):
    def test_each_ends_and_keeps_its_request_key(self):
        farm = self.start_farm(3, store=store_beside(self.folder / "farm-0"), outputs=self.outputs)
        restore(farm, STORED / "farm.tar.xz")
        farm.up()
        self.assert_ends("running")
        self.assert_those_of_the_backup_end()
        for name, sequence in SEQUENCES.items():
            self.assertEqual(int(self.ferry(*sequence["order"], "--detach").stdout), number_of(name))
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
