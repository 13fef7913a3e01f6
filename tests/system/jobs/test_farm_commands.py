"""What push, submit, wait, preview, status and cancel promise to people and to scripts."""

import collections
import contextlib
import json
import pathlib
import re
import signal

import numpy
from farm import FarmTest
from harness import read_exr, write_exr
from local_farm import HTTP, wait_until
from made_scenes import Gltf, MadeSceneTest, ball, lambert, translate

DRAFT = ("--resolution", "64x36", "--spp", 2)
ENDLESS = ("--resolution", "320x180", "--spp", 60000)
STATS = """paths rays wall_s cpu_s first_preview_s hops messages ray_bytes result_bytes replica_bytes
    texture_bytes retried_paths shed_paths busiest_over_mean peak_worker_bytes""".split()


class WithoutAFarm(FarmTest):
    processors = 1

    def test_no_farm_named(self):
        self.assert_fails(["status"], "--farm", "FERRY_FARM")
        self.assert_fails(["status", "--farm", self.write("f.json", "{}")], "f.json")
        self.assert_fails(["generate", "harbor"], "--output", "--farm")

    def test_a_farm_that_does_not_answer(self):
        farm = ("--farm", "http://127.0.0.1:1", "--patience", 0)
        self.assert_fails(["cancel", 1, *farm], "127.0.0.1:1", expect=75)
        self.assert_fails(["wait", 1, "-o", "out.exr", *farm], expect=75)


class Push(FarmTest):
    def push(self, *arguments):
        """Returns how many blobs were sent."""
        said = self.ferry("push", *arguments).stderr
        return 0 if "Sent nothing" in said else int(re.search(r"in (\d+) blobs", said)[1])

    def blobs(self, scene):
        return {path.name: path for path in (self.folder / scene).glob("blobs/*/*")}

    def test_a_harbor_that_is_generated_again_takes_no_more_disk(self):
        def is_on_every_worker(blob):
            """The index and the shots' images are, so each worker that joins copies them."""
            return blob.read_bytes().startswith((b"FerryIx", b"FerryIm"))

        def stored():
            copies = {}
            for blob in self.farm.folder.glob("*/blobs/*"):
                with contextlib.suppress(FileNotFoundError):
                    if not is_on_every_worker(blob):
                        copies[blob] = blob.stat().st_size
            return copies

        def regions_moved():
            logs = (pathlib.Path(leader["log"]).read_text() for leader in self.farm.processes("coordinator"))
            latest = "".join(log.rpartition("started at")[2] for log in logs)
            return sum(map(int, re.findall(r"moving (\d+) regions", latest)))

        def amounts(copies):
            return sorted((blob.name, size) for blob, size in copies.items() if blob.name not in shared)

        def receipts():
            return {(receipt, receipt.stat().st_mtime_ns) for receipt in self.farm.folder.glob("**/receipts/*")}

        generate = ("generate", "harbor", "--size", "40MB", "--name", "harbor")
        self.start_farm(3, memory="192MB")
        self.ferry(*generate)
        before, made = stored(), receipts()
        # A prototype or a mask is on every worker that has a region which uses it.
        shared = {name for name, count in collections.Counter(blob.name for blob in before).items() if count > 2}
        regions = {blob.name for blob in before if blob.read_bytes().startswith(b"FerryR")} - shared
        self.farm.down()
        self.farm.up("--workers", 6)
        self.ferry(*generate)
        after = stored()
        self.assertTrue(before)
        self.assertEqual(*({(blob.name, size) for blob, size in copies.items()} for copies in (after, before)))
        self.assertGreaterEqual(len(after), len(before))
        # A second or two after they join, the new workers start to copy their share.
        if moves := regions_moved():
            old_disks = {blob.parent for blob in before}
            self.assertLessEqual({blob for blob in after if blob.parent in old_disks}, before.keys())
            self.assertLessEqual(sum(blob.name in regions for blob in after.keys() - before.keys()), moves)
        else:
            self.assertEqual(after, before)
        self.assertTrue(made)
        self.assertEqual(receipts(), made, "a part was made again")
        wait_until(lambda: any(blob.name in regions for blob in stored().keys() - before.keys()), "a move")
        wait_until(lambda: amounts(stored()) == amounts(before), "the old total")

    def test_the_smallest_workers_that_can_generate_restore_only_the_lost_parts(self):
        def receipts(workers):
            return {
                (receipt, receipt.stat().st_mtime_ns)
                for worker in workers
                for receipt in self.farm.folder.glob(f"**/{worker['name']}/receipts/*")
            }

        def scene():
            return self.status()["scenes"][0]

        generate = ("generate", "harbor", "--size", "40MB", "--name", "harbor")
        workers = self.start_farm(4, memory="96MB").processes("worker")
        self.ferry(*generate)
        whole, kept, lost = scene(), receipts(workers[2:]), receipts(workers[:2])
        for worker in workers[:2]:
            self.farm.kill(worker)
        wait_until(lambda: scene()["lost_regions"] > 0, "the loss")

        self.ferry(*generate)
        self.assertEqual((scene()["id"], scene()["lost_regions"]), (whole["id"], 0))
        self.assertTrue(kept and kept < receipts(workers[2:]))
        self.assertEqual(len(receipts(workers[2:])), len(kept) + len(lost))

    def test_sends_only_what_is_new(self):
        for name, height in (("first", 0), ("second", 0.1)):
            scene = Gltf()
            for x in range(8):
                scene.add(ball(40), lambert(0.5), translate(3 * x, 0, 0))
            scene.add(ball(4), lambert(0.5), translate(2, height, 0) @ numpy.diag([0.1] * 3 + [1]))
            self.ferry("bake", scene.write(self.folder), "-o", name, "--region-size", "32KB")
        new = self.blobs("second").keys() - self.blobs("first").keys()
        self.assertLess(len(new), len(self.blobs("second")) / 2)

        self.start_farm(3)
        self.assertEqual(self.push("first", "--name", "balls"), len(self.blobs("first")))
        self.assertEqual(self.push("first", "--name", "balls"), 0)
        self.assertEqual(self.push("second", "--name", "balls"), len(new))
        self.assert_farm_renders(("balls", *DRAFT), self.reference("second", *DRAFT))

        self.assertNotIn("Sent", self.ferry("submit", "first", *DRAFT).stderr)
        self.assertEqual(sorted(scene["names"] for scene in self.status()["scenes"]), [["balls"], [self.folder.name]])

    def test_stops_at_a_corrupt_blob_and_resumes_once_it_is_mended(self):
        scene = self.make_harbor()
        index = json.loads((self.folder / scene / "scene.json").read_text())["id"]
        blobs = self.blobs(scene)
        victim = blobs[max(blobs.keys() - {index})]
        sound = victim.read_bytes()
        victim.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
        self.start_farm(3)
        self.assert_fails(["push", scene], victim.name, "corrupt")
        self.assert_fails(["submit", "harbor", "--detach"], "harbor")

        victim.write_bytes(sound)
        self.assertIn(self.push(scene), range(1, len(blobs)))
        self.assert_farm_renders(("harbor", *DRAFT), self.reference(scene, *DRAFT))

    def test_resumes_after_the_client_is_killed(self):
        scene = self.make_harbor("baked", "60MB")
        blobs = self.blobs(scene)
        farm = self.start_farm(3)

        def stored():
            """The size of each blob that each worker has put in its place."""
            return {
                worker["name"]: {
                    file.name: file.stat().st_size
                    for file in pathlib.Path(worker["data_dir"]).glob("blobs/*")
                }
                for worker in farm.processes("worker")
            }

        def confirmed():
            """A blob in its place has arrived once its folder is synced, and its worker says so."""
            reported = {w["name"]: int(w["disk_use"]["blobs"]) for w in self.status()["workers"]}
            disks = stored()
            is_settled = reported == {name: sum(disk.values()) for name, disk in disks.items()}
            return is_settled and blobs.keys() & set().union(*disks.values())

        push = self.start("push", scene)
        wait_until(lambda: len(set().union(*stored().values())) > 20, "some blobs")
        push.kill()
        push.wait()
        missing = len(blobs) - len(wait_until(confirmed, "the uploads in flight to end"))
        self.assertLessEqual(self.push(scene), missing)
        self.assert_farm_renders(("harbor", *DRAFT), self.reference(scene, *DRAFT))

    def test_one_worker_keeps_one_copy_and_says_so(self):
        self.start_farm(1)
        said = self.ferry("push", self.write("empty.pbrt", "WorldBegin")).stderr
        self.assertIn("one copy", said)
        self.assertIn("one copy", self.ferry("submit", "empty", *DRAFT, "--detach").stderr)

    def test_one_worker_of_two_takes_nothing_new(self):
        farm = self.start_farm(2)
        push = ("push", self.write("empty.pbrt", "WorldBegin"))
        submit = ("submit", "harbor", *DRAFT, "--detach")
        self.ferry("push", self.make_harbor())
        worker = farm.processes("worker")[0]
        farm.kill(worker)
        wait_until(lambda: not all(one["up"] for one in self.status()["workers"]), "its loss")
        for command in (push, submit):
            self.assert_fails([*command, "--patience", 0], "too few workers", expect=75)
        self.assertEqual(self.status()["jobs"], [])

        farm.restart(worker)
        wait_until(lambda: all(one["up"] for one in self.status()["workers"]), "its return")
        for command in (push, submit):
            self.assertNotIn("one copy", self.ferry(*command).stderr)


class Refusals(FarmTest, MadeSceneTest):
    def test_a_scene_that_the_farm_cannot_hold(self):
        self.start_farm(2, memory="192MB")
        generate = ("generate", "harbor", "--size", "1.5TB", "--triangles", "2G", "--name", "big")
        self.assertRegex(self.ferry(*generate, expect=2).stderr, r"\d [GT]B.*workers")

        self.start_farm(1, memory="64MB")
        small = self.ferry("generate", "harbor", "--name", "small", expect=2)
        self.assertRegex(small.stderr, "needs 48.0 MB.*into a folder")
        scene = self.make_harbor("baked", "400MB", "--triangles", "5M")
        self.assertRegex(self.ferry("push", scene, expect=2).stderr, r"\d MB.*workers")
        self.assertEqual(self.status()["scenes"], [])

    def test_a_bad_shot(self):
        self.start_farm(2)
        self.ferry("push", self.make_harbor())
        submit = ["submit", "harbor", "-o", "out.exr"]
        self.assert_fails([*submit, "--shot", "sunset"], "sunset", "waterfront")
        self.assert_fails([*submit, "--resolution", "64x36", "--crop", "0,0,65,1"], "crop", "64")
        self.assert_fails([*submit, "--shot", self.write_shot(spp=0)], "shot.json", "spp")
        self.assert_fails(["submit", "castle", "-o", "out.exr"], "castle")
        self.assert_fails(["submit", "harbor", "-o", "nowhere/out.exr"], "nowhere", expect=1)

        write_exr(self.folder / "sky.exr", {name: numpy.ones((2048, 4096)) for name in "RGB"})
        shot = self.write_shot(lights=[{"type": "environment", "image": "sky.exr"}])
        self.assert_fails([*submit, "--shot", shot], "MB on every worker")
        self.assertEqual(self.status()["jobs"], [])


class Jobs(FarmTest, MadeSceneTest):
    def setUp(self):
        super().setUp()
        self.scene = self.make_harbor()
        self.start_farm(3)
        self.ferry("push", self.scene)

    def test_detach_status_wait_and_stats(self):
        job = self.detach("harbor", *DRAFT, "--artist", "ann", "--priority", -3)
        self.ferry("wait", job, "-o", "out.exr", "--stats", "stats.json")
        self.assert_same_image("out.exr", self.reference(self.scene, *DRAFT))
        images = [read_exr(self.folder / name) for name in ("out.exr", "reference.exr")]
        self.assertEqual(images[0].attributes, images[1].attributes | {"compression": "zip"})

        stats = json.loads((self.folder / "stats.json").read_text())
        for key in STATS:
            self.assertIsInstance(stats[key], (int, float), key)
        self.assertEqual(stats["paths"], 64 * 36 * 2)
        self.assertLess(0, stats["first_preview_s"])
        self.assertLess(stats["first_preview_s"], stats["wall_s"])

        expected = {"state": "done", "reason": "", "progress": 1, "artist": "ann", "priority": -3}
        status = self.status(job)
        self.assertEqual({key: status[key] for key in expected}, expected)
        self.assertRegex(self.ferry("status").stdout, rf"(?m)^{job} +done +100% .* ann ")
        self.assertRegex(self.ferry("status", job).stdout, "State +done")
        with HTTP.open(self.farm.leader()[1] + "/v1/farm") as farm:
            self.assertIn("worker-2", farm.read().decode())
        for command in (["status"], ["cancel"], ["wait", "-o", "x.exr"], ["preview", "-o", "x.exr"]):
            self.assert_fails([*command, 999], "999")

    def test_a_repeated_submit_is_one_job(self):
        submit = ("submit", "harbor", *DRAFT, "--request-key", "once", "--detach")
        racers = [self.start(*submit) for _ in range(4)]
        jobs = {int(racer.communicate()[0]) for racer in racers}
        self.farm.up()
        jobs.add(int(self.ferry(*submit).stdout))
        self.assertEqual([job["job"] for job in self.status()["jobs"]], list(jobs))
        self.assertNotIn(self.detach("harbor", *DRAFT), jobs)
        self.assert_fails([*submit, "--seed", 77], "another shot")

    def test_interrupting_leaves_the_job_and_cancelling_ends_it(self):
        submit = self.start(
            *("submit", "harbor", *ENDLESS, "-o", "out.exr"),
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )
        job = int(re.search(r"job (\d+)", submit.stderr.readline())[1])
        self.await_progress(job, 1e-9)
        submit.send_signal(signal.SIGINT)
        self.assertIn(f"ferry wait {job} -o out.exr", submit.communicate()[1])

        waiter = self.start("wait", job, "-o", "out.exr")
        self.assertEqual(self.status(job)["state"], "running")
        for _ in range(2):
            self.ferry("cancel", job)
        self.assertIn("cancelled", waiter.communicate()[1])
        self.assertEqual((waiter.returncode, self.status(job)["state"]), (1, "cancelled"))
        self.assertFalse((self.folder / "out.exr").exists())
        self.assert_farm_renders(("harbor", *DRAFT), self.reference(self.scene, *DRAFT))

    def test_a_source_file_and_a_shot_with_its_own_image(self):
        random = numpy.random.default_rng(1)
        write_exr(self.folder / "sky.exr", {name: random.random((300, 600)) for name in "RGB"})
        shot = self.write_shot(lights=[{"type": "environment", "image": "sky.exr"}])
        source = Gltf().add(ball(20), lambert(0.5)).write(self.folder)
        frame = (source, "--shot", shot, *DRAFT)
        self.assert_farm_renders(frame, self.reference(*frame))
