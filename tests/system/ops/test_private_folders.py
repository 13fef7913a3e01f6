"""A secure farm closes all that it writes to the other users of its machine."""

import os
import shutil

from gates import GatedTest
from local_farm import wait_until


def open_files(root):
    """The files that others, or the owner's group, could read if they could enter the parent of `root`."""
    def is_open(file, read, enter):
        folders = [folder for folder in file.parents if folder.is_relative_to(root)]
        return file.stat().st_mode & read and all(folder.stat().st_mode & enter for folder in folders)

    files = [path for path in root.rglob("*") if path.is_file()]
    return sorted(str(file.relative_to(root)) for file in files if is_open(file, 4, 1) or is_open(file, 0o40, 0o10))


def open_up(root):
    for path in [root, *root.rglob("*")]:
        path.chmod(0o755 if path.is_dir() else 0o644)


class PrivateFolders(GatedTest):
    def setUp(self):
        super().setUp()
        self.addCleanup(os.umask, os.umask(0o022))
        self.store = self.folder / "store"

    def use_the_farm(self):
        self.push_triangle()
        self.finished_job()
        self.ferry("backup", "--remove", self.ferry("backup").stdout.strip())
        self.ferry("backup")
        self.assertLessEqual({"blobs", "images", "backups"}, {path.name for path in self.store.rglob("*")})

    def assert_closed(self, *stores, but=()):
        self.farm.down()
        for store in stores:
            self.assertEqual(open_files(store), list(but))
        self.assertEqual([name for name in open_files(self.farm.folder) if not self.is_public(name)], [])

    def is_public(self, name):
        """A certificate is no secret, and a lock is empty."""
        return name.endswith(".pem") or (self.farm.folder / name).stat().st_size == 0

    def test_a_new_store_is_closed(self):
        self.start_farm(2, secure=True, store=self.store)
        self.use_the_farm()
        self.assertEqual(self.store.stat().st_mode & 0o777, 0o700)
        self.assert_closed(self.store)

    def test_nodes_that_are_started_by_hand_write_nothing_open_in_a_shared_folder(self):
        self.write("store/others/notes.txt", "These are not the farm's.")
        self.start_farm(1, secure=True, store=self.store)
        self.push_triangle()
        nodes = self.farm.processes("coordinator") + self.farm.processes("worker")
        for node in nodes:
            self.farm.kill(node)
        (own,) = (marker.parent for marker in self.store.glob("*/marker"))
        own.chmod(0o755)
        for node in nodes:
            self.farm.restart(node)
        wait_until(self.farm.leader, "a leader")
        self.use_the_farm()
        self.assert_closed(self.store, but=["others/notes.txt"])

    def test_a_restart_closes_what_an_earlier_release_left_open_and_the_copy_that_it_moves_to(self):
        self.start_farm(1, secure=True, store=self.store)
        self.use_the_farm()
        self.farm.down()
        open_up(self.store)
        open_up(self.farm.folder / "logs")
        copy = shutil.copytree(self.store, self.folder / "copy")
        self.farm.up()
        self.assert_closed(self.store)
        open_up(self.store)
        self.farm.up("--store", copy)
        self.assert_closed(self.store, copy)

    def test_a_node_of_either_role_that_is_started_by_hand_closes_it_too(self):
        self.write("store/others/notes.txt", "These are not the farm's.")
        self.start_farm(1, secure=True, store=self.store)
        self.use_the_farm()
        for role in ("worker", "coordinator"):
            nodes = self.farm.processes(role)
            for node in nodes:
                self.farm.kill(node)
            for folder in self.store.iterdir():
                folder.chmod(0o755)
            for node in nodes:
                self.farm.restart(node)
            wait_until(lambda: all(folder.name == "others" or folder.stat().st_mode & 0o77 == 0 for folder in self.store.iterdir()), f"a {role} to close it")
        self.assert_closed(self.store, but=["others/notes.txt"])

    def test_a_farm_that_is_not_secure_follows_the_umask(self):
        self.start_farm(1, store=self.store)
        self.push_triangle()
        self.farm.down()
        self.assertNotEqual(open_files(self.store), [])
