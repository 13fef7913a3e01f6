"""Several scenes on one farm: traced together, in turns, listed and removed."""

import collections
import json
import pathlib
import shutil
import urllib.error

from farm import FarmTest
from local_farm import wait_until

DRAFT = ("--resolution", "96x54", "--spp", 2)
ENDLESS = ("--resolution", "1920x1080", "--spp", 4096)


class Together(FarmTest):
    processors = 4

    def test_a_draft_of_one_scene_does_not_wait_for_a_final_of_another(self):
        self.start_farm(3)
        first, second = (self.make_harbor(f"harbor{seed}", "20MB", "--seed", seed) for seed in (1, 2))
        final = self.detach(first, *ENDLESS)
        self.await_status(final, lambda status: status["state"] == "running", "the final to start")
        self.assert_farm_renders((second, *DRAFT), self.reference(second, *DRAFT))
        self.assertEqual(self.status(final)["state"], "running")


class MoreThanFit(FarmTest):
    processors = 4

    def test_they_take_turns_under_the_cap_and_drafts_get_through(self):
        cap = 80 << 20
        self.start_farm(2, memory=cap, replicas="on")
        # Small regions leave holes in the heap that big ones cannot use.
        scenes = {"small": "64KB", "big": "2MB"}
        for seed, (scene, region_size) in enumerate(scenes.items()):
            recipe = ("--size", "80MB", "--triangles", "1.2M", "--region-size", region_size)
            self.ferry("generate", "harbor", *recipe, "--seed", seed, "--threads", 2, "-o", scene)
            self.reference(scene, "--shot", "aerial", *DRAFT, name=f"{scene}.exr")
        endless = ("--shot", "aerial", "--resolution", "160x90", "--spp", 60000)
        finals = [self.detach(scene, *endless, "--artist", scene) for scene in scenes]
        for job in finals:
            waiting = self.await_status(job, lambda s: "its turn" in s["reason"] and s["progress"] > 0, "a wait")
            self.await_status(job, lambda s: s["progress"] > waiting["progress"], "its next turn")
        for scene in scenes:
            stats = self.assert_farm_renders((scene, "--shot", "aerial", *DRAFT), f"{scene}.exr")
            self.assert_memory_under(stats["peak_worker_bytes"], cap)


class Removal(FarmTest):
    processors = 4

    def scenes(self):
        return json.loads(self.ferry("scenes", "--json").stdout)

    def copies(self):
        """How many workers have each blob on disk."""
        folders = [pathlib.Path(w["data_dir"], "blobs") for w in self.farm.processes("worker")]
        return collections.Counter(file.name for folder in folders for file in folder.glob("*"))

    def push(self, folder, name):
        self.ferry("push", folder, "--name", name)
        return next(scene["id"] for scene in self.scenes() if name in scene["names"])

    def test_removing_a_scene_frees_its_blobs_and_leaves_those_that_another_shares(self):
        farm = self.start_farm(4)
        kept = self.make_harbor("kept")
        self.push(kept, "kept")
        needed = set(self.copies())
        self.push(self.make_harbor("recut", "20MB", "--triangles", "300k"), "gone")
        self.assertGreater(set(self.copies()), needed)
        self.assertTrue(needed & {file.name for file in (self.folder / "recut").rglob("*")})
        self.assert_farm_renders(("gone", *DRAFT), self.reference("recut", *DRAFT))

        (job,) = self.job_numbers()
        self.assertIn(f"job {job}", self.ferry("remove", "gone").stderr)
        self.assert_fails(["submit", "gone", "--detach"], "a scene on the farm")
        self.assertEqual([scene["jobs"] for scene in self.scenes() if scene["removed"]], [[job]])
        self.ferry("wait", job, "-o", "late.exr")
        self.assert_same_image("late.exr", "reference.exr")

        # The next leader must work out for itself what is needed.
        farm.kill(farm.leader()[0])
        self.ferry("remove", "gone", "--images")
        wait_until(lambda: set(self.copies()) == needed, "the blobs to be collected")
        self.assertGreaterEqual(min(self.copies().values()), 2)
        self.assertEqual([scene["names"] for scene in self.scenes()], [["kept"]])
        self.assertIn("expired", self.ferry("status", job, expect=2).stderr)

        farm.kill(farm.processes("worker")[0])
        self.assert_farm_renders(("kept", *DRAFT), self.reference(kept, *DRAFT))
        self.assert_farm_renders(("recut", *DRAFT), self.reference("recut", *DRAFT))

    def test_a_submit_brings_back_a_removed_scene_that_a_job_still_keeps(self):
        self.start_farm(2)
        frame = (self.make_harbor("baked", "10MB"), *DRAFT)
        reference = self.reference(*frame)
        self.assert_farm_renders(frame, reference)
        self.ferry("remove", self.scenes()[0]["id"])
        self.assertEqual([scene["jobs"] for scene in self.scenes() if scene["removed"]], [self.job_numbers()])
        self.assert_farm_renders(frame, reference)

    def test_a_mask_that_nothing_uses_has_two_copies_and_holds_up_no_drain(self):
        farm = self.start_farm(3)
        source = """WorldBegin Shape "disk" Texture "holes" "float" "bilerp" "float v00" 1
            ObjectBegin "never placed" Shape "disk" "texture alpha" "holes" ObjectEnd"""
        self.ferry("push", self.write("spare.pbrt", source))
        [holder, *_] = masks = [
            worker
            for worker in farm.processes("worker")
            for blob in pathlib.Path(worker["data_dir"], "blobs").iterdir()
            if blob.read_bytes().startswith(b"FerryMk")
        ]
        self.assertGreaterEqual(len(masks), 2)
        self.ferry("drain", holder["name"])

    def test_a_name_goes_alone_and_an_older_version_and_strays_stay_until_asked_for(self):
        farm = self.start_farm(2)
        older = self.push(self.make_harbor("older", "10MB", "--seed", 1), "harbor")
        strays = set(self.copies())
        farm.down()
        for member in farm.processes("etcd"):
            shutil.rmtree(member["data_dir"])
        (farm.folder / "etcd-formed").unlink()
        farm.up()
        self.assertEqual(self.scenes(), [])

        old = self.push(self.make_harbor("old", "10MB", "--seed", 2), "harbor")
        self.make_harbor("new", "10MB", "--seed", 3)
        self.assertIn(f"no longer scene {old}", self.ferry("push", "new", "--name", "harbor").stderr)
        new = self.push("new", "harbor")
        self.push("new", "alias")
        self.assertIn("stays, as harbor", self.ferry("remove", "alias").stderr)
        self.assertEqual({s["id"]: s["names"] for s in self.scenes()}, {old: [], new: ["harbor"]})
        self.assertIn("harbor (older)", self.ferry("scenes").stdout)
        self.ferry("remove", "nothing", expect=2)

        self.ferry("remove", old)
        wait_until(lambda: [scene["id"] for scene in self.scenes()] == [new], "the old version to leave")
        # The old version may share blobs with the scenes of the former etcd.
        self.assert_farm_renders(("harbor", *DRAFT), self.reference("new", *DRAFT))
        self.assertIn(older, self.copies())
        self.assertLessEqual(strays, set(self.copies()))
        self.ferry("remove", "--unused")
        wait_until(lambda: old not in self.copies(), "the old version to be collected")
        wait_until(lambda: older not in self.copies(), "the strays to be collected")
        self.assert_farm_renders(("harbor", *DRAFT), self.reference("new", *DRAFT))

    def test_a_late_copy_of_a_removal_or_a_push_undoes_nothing(self):
        self.start_farm(2)

        def post(route, body):
            try:
                with self.farm.open(self.farm.leader()[1] + route, json.dumps(body).encode()):
                    return None
            except urllib.error.HTTPError as error:
                self.assertEqual(error.code, 409)
                return json.load(error)["scenes_version"]

        def answered(route, body):
            body["version"] = post(route, body | {"version": 10**9})
            self.assertIsNone(post(route, body))
            return route, body

        old = self.push(self.make_harbor("old", "10MB", "--seed", 1), "city")
        size = json.loads(self.ferry("info", "old", "--json").stdout)["map_bytes"]
        removal = answered(f"/v1/scenes/{old}/remove", {"name": "city"})
        self.assertEqual(self.push("old", "city"), old)
        self.assertIsNotNone(post(*removal))
        push = answered("/v1/scenes", {"name": "city", "index": {"id": old, "bytes": size}})
        new = self.push(self.make_harbor("new", "10MB", "--seed", 2), "city")
        self.farm.kill(self.farm.leader()[0])
        self.assertIsNotNone(post(*push))
        names = {scene["id"]: (scene["names"], scene["removed"]) for scene in self.scenes()}
        self.assertEqual(names, {old: ([], False), new: (["city"], False)})

        # What happens to another scene, under another name, holds up no push.
        route, body = push
        body |= {"name": "town", "version": post(route, body)}
        self.push("new", "city")
        self.assertIsNone(post(route, body))

    def test_the_copies_of_a_repair_go_when_the_worker_is_back(self):
        farm = self.start_farm(4)
        self.push(self.make_harbor(), "harbor")
        before = sum(self.copies().values())
        worker = farm.processes("worker")[1]
        farm.kill(worker)
        wait_until(lambda: self.scenes()[0]["regions_short_of_copies"] > 0, "the loss to show")
        wait_until(lambda: self.scenes()[0]["regions_short_of_copies"] == 0, "the repair")
        repaired = sum(self.copies().values())
        self.assertGreater(repaired, before)
        farm.restart(worker)
        wait_until(lambda: sum(self.copies().values()) < (before + repaired) / 2, "the surplus to go")
        self.assertGreaterEqual(min(self.copies().values()), 2)
        farm.kill(farm.processes("worker")[2])
        self.assert_farm_renders(("harbor", *DRAFT), self.reference("baked", *DRAFT))
