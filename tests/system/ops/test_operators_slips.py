"""An operator's ordinary slips lose nothing."""

import json
import shutil
import time

from farm import FarmTest
from harness import FERRY
from local_farm import LocalFarm, wait_until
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


class SharedFolder(FarmTest):
    def test_nodes_leave_a_users_files_in_their_folders(self):
        farm = self.start_farm(1)
        farm.down()
        folders = [f"worker-0/{name}" for name in ("incoming", "blocks", "chunks", "charges")] + ["etcd-0/draft"]
        files = [self.write(farm.folder / folder / "shot.usd", "mine") for folder in folders]
        farm.up()
        time.sleep(3)  # Stray chunks go after a second.
        self.assertEqual([file for file in files if not file.exists()], [])
