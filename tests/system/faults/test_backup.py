"""`ferry backup` and `ferry restore` carry a farm to new machines."""

import shutil

from local_farm import wait_until
from test_store import DRAFT, StoreTest


class Backups(StoreTest):
    processors = 2

    def test_a_new_farm_goes_on_from_a_backup(self):
        store, scene = self.folder / "store", self.make_harbor()
        old = self.start_farm(3, store=store)
        self.ferry("push", scene, "--name", "harbor")
        done = self.detach("harbor", *DRAFT)
        self.ferry("wait", done)
        old.destroy(*old.processes("worker"))
        queued = self.detach("harbor", *DRAFT, "--seed", 1)
        name, spare = (self.ferry("backup").stdout.strip() for _ in range(2))
        self.assertIn("needs a new farm", self.ferry("restore", name, expect=2).stderr)
        self.ferry("backup", "--remove", spare)
        self.assertIn("no backup", self.ferry("backup", "--remove", spare, expect=2).stderr)
        self.assertEqual([pin.name.split(".")[0] for pin in store.glob("*/pins/*")], [name])
        self.ferry("cancel", queued)
        self.ferry("remove", "harbor", "--images")

        self.farm = None
        self.start_farm(2, store=store)
        self.assertRegex(self.ferry("backup", "--list").stdout, rf"^{name} .* of farm \w{{16}}\n$")
        self.assertIn("another farm's", self.ferry("backup", "--remove", name, expect=2).stderr)
        self.assertIn("still runs", self.ferry("restore", name, expect=75).stderr)
        old.down()
        (backup,) = store.glob("backups/*")
        backup.with_suffix(".torn").write_bytes(backup.read_bytes()[:-1])
        self.assertIn("damaged", self.ferry("restore", "torn", expect=2).stderr)

        # The coordinators die as soon as the restore has begun.
        restoring = self.start("restore", name, "--farm", self.farm.file)
        wait_until(lambda: list(store.glob("*/claims/*")), "the claim")
        self.give_coordinators()
        self.assertEqual(restoring.wait(), 0)
        self.assertEqual([scene["names"] for scene in self.status()["scenes"]], [["harbor"]])
        self.assert_delivers(done, self.reference(scene, *DRAFT))
        self.assert_delivers(queued, self.reference(scene, *DRAFT, "--seed", 1))
        self.assertEqual(self.trouble(), "")
        self.ferry("remove", "harbor", "--images")
        self.assertIn("needs a new farm", self.ferry("restore", name, expect=2).stderr)

        self.farm = old.up()
        wait_until(lambda: "has been restored" in self.trouble(), "the old farm to see that")

    def test_a_farm_with_no_store_or_an_unmounted_one_says_so(self):
        self.start_farm(1)
        self.assertIn("has none", self.ferry("backup", expect=2).stderr)
        self.start_farm(1, store=self.folder / "store")
        self.assertIn("letters", self.ferry("restore", "a b", expect=2).stderr)
        self.assertIn("no backup", self.ferry("restore", "none", expect=2).stderr)
        self.assertIn("letters", self.ferry("backup", "--remove", "", expect=2).stderr)
        shutil.move(self.folder / "store", self.folder / "away")
        self.assertIn("mounted", self.ferry("backup", expect=75).stderr)


class FailedBackups(StoreTest):
    processors = 1

    def test_one_that_the_store_does_not_take_is_given_up_and_holds_nothing(self):
        store = self.folder / "store"
        self.start_farm(1, store=store)
        (store / "backups").symlink_to("nowhere")  # As on a full disk, only writing fails.
        self.assertIn("was given up", self.ferry("backup", "--patience", 90, expect=75).stderr)
        self.assertEqual(list(store.glob("*/pins/*")), [])
        self.assertIn("no backup", self.ferry("backup", "--remove", "old", expect=2).stderr)
        (store / "backups").unlink()
        name = self.ferry("backup").stdout.strip()
        self.assertRegex(self.ferry("backup", "--list").stdout, rf"^{name} .*\n$")

    def test_none_is_made_until_a_new_location_has_the_scenes(self):
        store, empty = self.folder / "store", self.folder / "empty"
        farm = self.start_farm(1, store=store)
        self.ferry("push", self.make_harbor(size="10MB"), "--name", "harbor")
        (worker,) = farm.processes("worker")
        empty.mkdir()
        for node in (worker, *farm.processes("coordinator")):
            farm.kill(node)
            node["command"] = [str(empty) if word == str(store) else word for word in node["command"]]
        self.give_coordinators()
        self.assertIn("scene harbor", self.ferry("backup", expect=75).stderr)
        farm.restart(worker)
        wait_until(lambda: self.ferry("backup", expect=None).returncode == 0, "a backup")
        (pin,) = empty.glob("*/pins/*")
        blobs = {part.name.split("-")[0] for part in store.glob("*/blobs/*/*")}
        self.assertEqual(pin.stat().st_size, 16 * len(blobs))
