"""Farms, a store and a backup that releases really wrote are upgraded and restored (tests/released/make_farm.py)."""

import json
import shutil

from farm import ALL_AOVS
from harness import ROOT
from stored_farm import STORE, restore, store_beside
from test_released_farm import manifests, only
from test_store import StoreTest


class ReleaseTest(StoreTest):
    def use(self, release, kind):
        self.scenes = ROOT / "tests/released" / release
        self.stored = self.scenes.with_name(f"{release}-{kind}")
        self.then = json.loads((self.stored / "status.json").read_text())
        return self.stored / "farm.tar.xz"

    def assert_images_stay(self):
        finished = {name: job["job"] for name, job in self.then["jobs"].items() if job["status"]["state"] == "done"}
        self.assertEqual(len(finished), 5)
        for name, job in finished.items():
            self.assert_delivers(job, self.stored / f"{name}.exr")
            self.assertEqual(manifests(self.folder / "out.exr"), manifests(self.stored / f"{name}.exr"))

    def assert_scenes_render(self):
        for then, scene in zip(self.then["scenes"], self.status()["scenes"], strict=True):
            self.assertEqual(*(only(("id", "names", "regions", "triangles", "removed"), s) for s in (then, scene)))
        for scene, shot in (("shelf", "stage"), ("parade", "daylight")):
            options = ("--shot", self.scenes / f"{scene}.{shot}.json", "--spp", 8, *ALL_AOVS)
            self.assert_farm_renders((scene, *options), self.reference(self.scenes / scene, *options))

    def assert_goes_on(self, name, *options):
        self.ferry("resume", self.then["jobs"][name]["job"], expect=None)  # It may have ended.
        stage = (self.scenes / "shelf", "--shot", self.scenes / "shelf.stage.json", "--resolution", "36x12", "--spp", 4096)
        self.assert_delivers(self.then["jobs"][name]["job"], self.reference(*stage, *options))


class WithNoStore(ReleaseTest):
    def test_d44ac740(self):
        self.assert_its_scenes_and_images_stay_and_its_jobs_end("d44ac740")

    def test_98a71f27(self):
        self.assert_its_scenes_and_images_stay_and_its_jobs_end("98a71f27")

    def test_0452dc73(self):
        self.assert_its_scenes_and_images_stay_and_its_jobs_end("0452dc73")

    def assert_its_scenes_and_images_stay_and_its_jobs_end(self, release):
        restore(self.start_farm(3), self.use(release, "farm"))
        self.farm.up()
        self.assert_images_stay()
        self.assert_scenes_render()
        self.assert_goes_on("running", "--seed", 7)
        self.assert_goes_on("refining")


class WithAStore(ReleaseTest):
    def test_d44ac740(self):
        self.assert_all_comes_from_the_store_once_the_disks_are_gone("d44ac740")

    def test_98a71f27(self):
        self.assert_all_comes_from_the_store_once_the_disks_are_gone("98a71f27")

    def test_0452dc73(self):
        self.assert_all_comes_from_the_store_once_the_disks_are_gone("0452dc73")

    def assert_all_comes_from_the_store_once_the_disks_are_gone(self, release):
        restore(self.start_farm(3, store=store_beside(self.folder / "farm-0")), self.use(release, "store"))
        self.farm.up()
        self.assert_goes_on("running", "--seed", 7)
        self.farm.destroy(*self.farm.processes("worker"))
        self.assert_images_stay()
        self.add_workers(2)
        self.assert_scenes_render()

        self.assertIn(self.then["backup"], self.ferry("backup", "--list").stdout)
        newer = self.ferry("backup").stdout.strip()
        self.ferry("backup", "--remove", self.then["backup"])
        self.assertEqual([line.split()[0] for line in self.ferry("backup", "--list").stdout.splitlines()], [newer])
        self.assertEqual(self.trouble(), "")


class FromABackup(ReleaseTest):
    def test_d44ac740(self):
        self.assert_a_new_farm_has_its_scenes_and_images_and_ends_its_jobs("d44ac740")

    def test_98a71f27(self):
        self.assert_a_new_farm_has_its_scenes_and_images_and_ends_its_jobs("98a71f27")

    def test_0452dc73(self):
        self.assert_a_new_farm_has_its_scenes_and_images_and_ends_its_jobs("0452dc73")

    def assert_a_new_farm_has_its_scenes_and_images_and_ends_its_jobs(self, release):
        shutil.unpack_archive(self.use(release, "store"), self.folder / "unpacked")
        self.start_farm(1, store=self.folder / "unpacked" / STORE)
        self.farm.destroy(*self.farm.processes("worker"))
        self.ferry("restore", self.then["backup"])
        self.assert_images_stay()
        self.add_workers(2)
        self.assert_scenes_render()
        self.assert_goes_on("refining")
        self.assertEqual(self.trouble(), "")
