"""A node's mount changes to a former copy of the store while its process runs."""

import shutil
import subprocess

from farm import FarmTest
from local_farm import wait_until

SMALL = ("--shot", "waterfront", "--resolution", "256x144", "--spp", 1)
OWN_MOUNTS = ["unshare", "--map-root-user", "--mount"]


class Remounts(FarmTest):
    processors = 2

    def setUp(self):
        super().setUp()
        if subprocess.run([*OWN_MOUNTS, "true"], check=False).returncode != 0:
            self.skipTest("this machine has no mount namespaces")
        self.store, self.former = self.folder / "store", self.folder / "former"
        self.start_farm(3, store=self.store)

    def give_own_mounts(self, nodes):
        for node in nodes:
            self.farm.kill(node)
            command = node["command"]
            node["command"] = OWN_MOUNTS + command
            self.farm.restart(node)
            node["command"] = command
        wait_until(lambda: all(worker["up"] for worker in self.status()["workers"]), "the workers")

    def copy_the_store(self):
        # A draft may go while it is being copied.
        subprocess.run(["cp", "-a", self.store, self.former], check=False, stderr=subprocess.DEVNULL)

    def among_the_mounts_of(self, node, *command):
        subprocess.run(["nsenter", "--target", str(node["pid"]), "--user", "--mount", "--preserve-credentials", *command], check=True)

    def remount(self, node):
        self.among_the_mounts_of(node, "mount", "--bind", self.former, self.store)

    def mount_on_a_new_device(self, node, source):
        """The store's root becomes a file system of its own, as a share is, and shows the farm's folder of `source`."""
        script = 'cd "$1"; farm=$(ls); mount -t tmpfs none "$2"; mkdir "$2/$farm"; mount --no-canonicalize --bind "$farm" "$2/$farm"'
        self.among_the_mounts_of(node, "sh", "-ec", script, "sh", source, self.store)

    def test_what_is_acknowledged_is_in_the_true_store(self):
        strays = self.farm.processes("worker")[:2]
        self.give_own_mounts(strays)
        self.assert_nothing_is_lost_by(self.remount, strays)

    def test_also_if_the_new_mount_has_the_device_number_of_the_old(self):
        def unmount_and_mount(node):
            self.among_the_mounts_of(node, "umount", "--lazy", self.store)
            self.mount_on_a_new_device(node, self.former)

        strays = self.farm.processes("worker")[:2]
        self.give_own_mounts(strays)
        wait_until(lambda: any(self.store.glob("*/probe")), "the farm's folder")
        for worker in strays:
            self.mount_on_a_new_device(worker, self.store)
        self.assert_nothing_is_lost_by(unmount_and_mount, strays)

    def assert_nothing_is_lost_by(self, remount, strays):
        self.ferry("push", self.make_harbor("first", "10MB"), "--name", "first")
        self.ferry("submit", "first", *SMALL, "-o", "first.exr")
        self.copy_the_store()
        for worker in strays:
            remount(worker)
        self.ferry("push", self.make_harbor("second", "12MB"), "--name", "second")
        job = self.detach("second", *SMALL)
        self.ferry("wait", job, "-o", "before.exr")

        self.farm.destroy(*self.farm.processes("worker"))
        shutil.rmtree(self.former)
        self.farm.add_worker("new")
        self.ferry("wait", job, "--patience", 30, "-o", "after.exr")
        self.assert_same_image("after.exr", "before.exr")
        self.ferry("verify", job)

    def test_a_backup_into_the_copy_is_refused_though_most_nodes_share_it(self):
        def probe(folder):
            return [path.read_bytes() for path in folder.glob("*/probe")]

        *most, last = self.farm.processes("worker")
        most += self.farm.processes("coordinator")
        self.give_own_mounts(most)
        wait_until(lambda: probe(self.store), "a probe")
        self.copy_the_store()
        wait_until(lambda: probe(self.store) != probe(self.former), "a later probe")
        for node in most:
            self.remount(node)
        refusal = self.ferry("backup", expect=75)
        self.assertIn(f"{last['name']} cannot find it", refusal.stderr)
