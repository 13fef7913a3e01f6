"""A copy of a farm's folder does not share the original's store."""

import shutil
import subprocess

from farm import FarmTest


class CopiedFarm(FarmTest):
    def test_it_starts_only_with_a_store_of_its_own(self):
        store = self.folder / "store"
        self.start_farm(1, store=store).down()
        subprocess.run(["cp", "-a", "--sparse=always", self.farm.folder, self.folder / "copy"], check=True)
        self.addCleanup(self.ferry, "farm", "down", "--dir", "copy")
        self.assertIn("is a copy of", self.ferry("farm", "up", "--dir", "copy", expect=2).stderr)
        self.ferry("farm", "up", "--dir", "copy", "--store", shutil.copytree(store, self.folder / "own"))

    def test_so_does_one_from_before_the_store_that_names_it_through_a_link(self):
        self.start_farm(1).down()
        subprocess.run(["cp", "-a", "--sparse=always", self.farm.folder, self.folder / "copy"], check=True)
        self.addCleanup(self.ferry, "farm", "down", "--dir", "copy")
        self.ferry("farm", "up", "--dir", self.farm.folder, "--store", self.folder / "store")
        (self.folder / "link").symlink_to("store")
        self.assertIn("is a copy of", self.ferry("farm", "up", "--dir", "copy", "--store", self.folder / "link", expect=2).stderr)

    def test_a_renamed_farm_is_no_copy_of_a_new_one_in_its_place(self):
        self.start_farm(1, store=self.folder / "store").down()
        self.farm.folder.rename(self.folder / "last-show")
        self.addCleanup(self.ferry, "farm", "down", "--dir", "last-show")
        self.ferry("farm", "up", "--dir", self.farm.folder, "--workers", 1, "--store", self.folder / "store")
        self.ferry("farm", "down", "--dir", self.farm.folder)
        self.ferry("farm", "up", "--dir", "last-show")


class FarmFile(FarmTest):
    def test_a_clients_one_beside_a_nodes_log_does_not_spare_the_node(self):
        self.start_farm(1)
        (worker,) = self.farm.processes("worker")
        self.farm.kill(worker)
        self.write("desk/farm.json", '{"coordinators": []}')
        with self.write("desk/logs/worker.log", "").open("a") as log:
            node = subprocess.Popen(worker["command"], stdout=log, stderr=log)
        self.addCleanup(node.kill)
        self.ferry("farm", "down", "--dir", self.farm.folder)
        self.assertIsNotNone(node.poll())
