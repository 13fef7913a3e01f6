"""The promises, under load and faults, as tools/history judges them."""

import collections
import re
import subprocess
import sys

from harness import FERRY, ROOT, FerryTest

TOOLS = ROOT / "tools/history"
sys.path.append(str(TOOLS))
from mirror import can_mirror
from record import read_record
from trial import can_isolate


class HistoryTest(FerryTest):
    def assert_promises_hold(self, seed, faults, *options):
        """Returns how many events there were of each kind."""
        arguments = ["--ferry", FERRY, "--out", "trial", "--seed", seed, "--artists", 3]
        arguments += ["--once", "--faults", ",".join(faults), *options]
        arguments = ["-B", TOOLS / "trial.py", *arguments]
        said = self.ferry(*arguments, program=sys.executable, expect=None, stderr=subprocess.STDOUT)
        print(said.stdout)
        events = read_record(self.folder / "trial")
        if said.returncode != 0:
            print(*(event for event in events if event["kind"] != "call"), sep="\n")
            for log in sorted(self.folder.glob("trial/farm/logs/[cw]*")):
                print(log.name, *log.read_text(errors="replace").splitlines()[-30:], sep="\n")
            self.fail("the trial failed")
        for what in ("jobs", "killed clients", "images", "partial tiles"):
            self.assertGreater(int(re.search(rf"(\d+) {what}", said.stdout)[1]), 0, what)
        return collections.Counter(event["kind"] for event in events)


class Crashes(HistoryTest):
    processors = 4

    def test_kills_and_pauses_of_every_role_and_of_the_whole_farm(self):
        faults = ["kill:worker", "kill:leader", "pause:leader", "kill:etcd", "pause:worker"]
        self.assert_promises_hold(1, [*faults, "whole-farm", "gone:worker", "gone:leader"])


class Disks(HistoryTest):
    processors = 4

    def test_empty_old_and_rotting_disks_and_regions_with_no_copy(self):
        faults = ["empty-disk", "outage-until-push", "old-disk", "rotting-disk"]
        kinds = self.assert_promises_hold(2, faults, "--overlap", 0)
        self.assertEqual((kinds["outage"], kinds["restored"]), (1, 1))


class LastingFreeze(HistoryTest):
    processors = 4

    def test_a_worker_that_freezes_for_good_once_an_emptied_disk_is_repaired(self):
        options = ("--overlap", 0, "--lasting", "pause:worker")
        self.assert_promises_hold(7502, ["empty-disk"], *options)


class Partitions(HistoryTest):
    processors = 4

    def test_cuts_power_cuts_a_full_disk_and_a_drain(self):
        if not can_isolate():
            self.skipTest("namespaces and nftables are not available")
        faults = ["cut-off:leader", "one-way:worker", "partial-cut:worker", "one-way:leader"]
        self.assert_promises_hold(3, [*faults, "split", "power-cut:worker", "full-disk", "retire"])


class SickDisks(HistoryTest):
    processors = 4

    def test_hung_and_slow_disks_of_every_role_beside_an_instanced_scene(self):
        if not can_isolate() or not can_mirror():
            self.skipTest("namespaces, nftables and bindfs are not all available")
        faults = ["slow-disk:worker", "hung-disk:etcd", "hung-disk:leader"]
        options = ("--overlap", 0, "--lasting", "hung-disk:worker")
        kinds = self.assert_promises_hold(4, faults, *options, "--grove", 48)
        self.assertEqual(kinds["hang"], 1)
