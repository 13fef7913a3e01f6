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
