"""The promises, under load and faults, as tools/history judges them."""

import collections
import concurrent.futures
import random
import re
import subprocess
import sys
import types
import unittest.mock

from harness import FERRY, ROOT, FerryTest

TOOLS = ROOT / "tools/history"
sys.path.append(str(TOOLS))
from faults import FAULTS
from load import settle
from mirror import can_mirror
from nemesis import Nemesis
from nodes import swap_files
from record import RecordWriter, read_record
from studio import Studio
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


class Draws(FerryTest):
    processors = 1

    def test_only_an_artist_ever_knows_of_one_coordinator_alone(self):
        farm = '{"jobs": [], "scenes": [], "workers": [{"name": "w", "up": true}]}'
        answers = f"status) echo '{farm}';; *) echo 'ferry: no' >&2; exit 2;;"
        program = self.write("ferry", f'#!/bin/sh\ncase $1 in {answers} esac\n')
        program.chmod(0o755)
        materials = unittest.mock.Mock(ferry=str(program), folder=self.folder)
        materials.recipe.return_value = materials.shot_options.return_value = []
        record = RecordWriter(self.folder / "record")
        self.addCleanup(record.file.close)
        studio = Studio(record, materials, ["a", "b"], False, None, [])
        studio.new_key("ann", {"scene": "quay"})
        nodes = types.SimpleNamespace(processes=lambda role: [{"name": "w"}] * (role == "worker"))
        nemesis = Nemesis(nodes, studio, self.folder, types.SimpleNamespace(seed=0))

        with unittest.mock.patch("random.random", return_value=0):
            with concurrent.futures.ThreadPoolExecutor(1) as artist:
                artist.submit(studio.farm_status).result()
            settle(studio)
            self.assertEqual(nemesis.out_of_service(), [])

        commands = [event["command"] for event in read_record(record.folder) if event["kind"] == "call"]
        known = [len(command[command.index("--farm") + 1].split(",")) for command in commands]
        self.assertIn("submit", [command[0] for command in commands])
        self.assertEqual(known, [1] + [2] * (len(commands) - 1))

    def test_files_are_swapped_on_a_worker_that_has_no_tiles_yet(self):
        blobs = [self.write(f"worker/blobs/{number}", str(number)) for number in range(40)]
        swap_files(self.folder / "worker", random.Random(0))
        self.assertTrue(any(blob.read_text() != blob.name for blob in blobs))

    def test_no_etcd_member_is_gone_while_the_folder_of_another_counts_as_replaced(self):
        members = [{"name": name, "role": "etcd"} for name in "abc"]
        nodes = unittest.mock.MagicMock(all=members)
        nodes.processes.return_value = members
        nemesis = Nemesis(nodes, unittest.mock.Mock(), self.folder, types.SimpleNamespace(seed=0))
        members[1]["runs_on_mirror"] = True
        with FAULTS["gone"].act(nemesis, members[0]):
            self.assertEqual(nemesis.gone, set())
        nodes.kill_all.reset_mock()
        nodes.answers.side_effect = lambda _: not nodes.kill_all.called  # That would be the farm's fault.
        with FAULTS["gone"].act(nemesis, members[1]):
            self.assertEqual(nemesis.gone, {"b"})
        for fault in "slow-disk:etcd", "hung-disk:etcd":
            with nemesis.inflict(fault):
                nodes.mirror_for.assert_not_called()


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


class WithAStore(HistoryTest):
    processors = 4

    def test_the_store_fills_and_then_half_and_all_of_the_workers_are_destroyed(self):
        faults = ["store-full", "mass-loss", "lose-all-and-leader"]
        kinds = self.assert_promises_hold(5, faults, "--store", "folder", "--overlap", 0)
        self.assertEqual((kinds["no workers"], kinds["second loss"]), (1, 0))
