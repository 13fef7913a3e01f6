"""An operator's ordinary slips lose nothing."""

import json
import shutil
import socket
import time

from farm import FarmTest
from harness import FERRY
from local_farm import LocalFarm, wait_until
from test_etcd_members import option
from test_local_farm import is_running


class WrongEtcd(FarmTest):
    def test_a_scene_that_is_removed_there_keeps_its_blobs_until_the_operator_gives_them_up(self):
        farm, scene = self.start_farm(2), self.make_harbor(size="10MB")
        self.ferry("push", scene, "--name", "city")
        time.sleep(3)  # For the workers' marks.
        farm.down()
        for member in farm.processes("etcd"):
            shutil.rmtree(member["data_dir"])
        (farm.folder / "etcd-formed").unlink()
        farm.up()
        blobs = set(farm.folder.glob("worker-*/blobs/*"))
        self.ferry("push", scene, "--name", "test")
        self.ferry("remove", "test")
        time.sleep(15)
        self.assertEqual(set(farm.folder.glob("worker-*/blobs/*")), blobs)
        self.ferry("remove", "--unused")
        wait_until(lambda: not any(farm.folder.glob("worker-*/blobs/*")), "the blobs to go")


class MovedFarm(FarmTest):
    def test_each_of_two_farms_that_had_one_path_stops_alone(self):
        for first in ("old", "new"):
            path = self.folder / f"{first} stops first"
            self.addCleanup(self.ferry, "farm", "down", "--dir", f"{path}.old")
            self.ferry("farm", "up", "--dir", path, "--workers", 1)
            old = json.loads((path / "farm.json").read_text())["processes"]
            path.rename(f"{path}.old")
            new = self.enterContext(LocalFarm(FERRY, path)).up("--workers", 1).record["processes"]
            self.ferry("farm", "down", "--dir", f"{path}.old" if first == "old" else path)
            self.assertEqual((set(map(is_running, old)), set(map(is_running, new))), ({first != "old"}, {first != "new"}))


class EarlyNotice(FarmTest):
    def test_a_worker_that_is_still_starting_leaves_in_good_order(self):
        farm = self.start_farm(2)
        worker = farm.processes("worker")[0]
        farm.kill(worker)
        farm.restart(worker)
        host, port = option(worker, "--listen").split(":")

        def listens():
            with socket.socket() as probe:
                return probe.connect_ex((host, int(port))) == 0

        wait_until(listens, "its port")
        farm.restarted[-1].terminate()
        self.assertEqual(farm.restarted[-1].wait(), 0)


class SharedFolder(FarmTest):
    def test_nodes_leave_a_users_files_in_their_folders(self):
        farm = self.start_farm(1)
        farm.down()
        folders = [f"worker-0/{name}" for name in ("incoming", "blocks", "chunks", "charges")] + ["etcd-0/draft"]
        files = [self.write(farm.folder / folder / "shot.usd", "mine") for folder in folders]
        farm.up()
        time.sleep(3)  # Stray chunks go after a second.
        self.assertEqual([file for file in files if not file.exists()], [])


class LostRecord(FarmTest):
    def test_a_folder_that_lacks_its_farm_file_is_refused_until_that_is_back(self):
        farm = self.start_farm(1)
        farm.down()
        aside = farm.file.rename(self.folder / "aside")
        refusal = self.ferry("farm", "up", "--dir", farm.folder, "--workers", 1, expect=2)
        self.assertIn("put that back", refusal.stderr)
        self.assertFalse(farm.file.exists())
        aside.rename(farm.file)
        farm.up()


class SecureLocalFarm(FarmTest):
    def test_a_new_token_does_not_replace_its_record(self):
        farm = self.start_farm(1, secure=True)
        record, secrets = farm.file.read_text(), ("--secrets", farm.folder / "secrets")
        self.addCleanup(farm.file.write_text, record)
        self.assertIn("local farm", self.ferry("token", "issue", "ann", *secrets, "-o", farm.file, expect=2).stderr)
        self.assertEqual(farm.file.read_text(), record)
        self.assertNotIn("ann", self.ferry("token", "list", *secrets).stdout)
        for _ in range(2):
            self.ferry("token", "issue", "ann", *secrets, "-o", "farm.json")

    def test_it_starts_after_its_secrets_are_renewed_or_deleted(self):
        farm = self.start_farm(1, secure=True)
        token = farm.record["token"]
        self.ferry("secrets", farm.folder / "secrets", "--hosts", "localhost,127.0.0.1")
        self.assertEqual(farm.up().record["token"], token)
        shutil.rmtree(farm.folder / "secrets")
        self.assertNotEqual(farm.up().record["token"], token)
        (farm.folder / "secrets/ca.pem").unlink()
        farm.up()
        self.ferry("status")


class UnfinishedMirror(FarmTest):
    def test_a_restore_whose_patience_ends_before_the_comparison_does_not_succeed(self):
        store = self.folder / "store"
        self.start_farm(1, store=store)
        self.ferry("push", self.make_harbor(size="10MB"))
        name = self.ferry("backup").stdout.strip()
        self.start_farm(1, store=store)
        shutil.rmtree(next(store.glob("*/blobs")))
        # The watch takes 25 s, and the verdict 10 s more. A busy machine may not get as far as restoring.
        self.assertIn(self.ferry("restore", name, "--patience", 33, expect=None).returncode, (1, 75))
