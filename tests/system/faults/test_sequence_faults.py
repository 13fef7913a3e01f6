"""A sequence that was acknowledged ends with every file exact, whatever fails."""

import json
import os
import shutil
import subprocess
import unittest.mock

from harness import FERRY, read_exr
from local_farm import wait_until
from s3_server import S3Server
from sequences import SMALL, SequenceTest, write_walk

LONGER = ("--resolution", "160x96", "--spp", 16)


class Crashes(SequenceTest):
    processors = 3

    def await_written(self, number, least):
        status = self.await_status(number, lambda s: s["sequence"]["written"] >= least, f"{least} files")
        self.assertNotEqual(status["state"], "done", "the sequence is too short for this test")

    def test_it_outlives_its_source_a_worker_two_leaders_and_a_restart_of_everything(self):
        farm = self.start_writing_farm()
        self.outputs.rmdir()
        source = shutil.copy(self.walk, self.folder / "gone.gltf")
        number = self.send(source, *LONGER, frames="1-40")
        source.unlink()
        self.outputs.mkdir()
        self.await_written(number, 2)
        farm.destroy(farm.processes("worker")[0])
        for least in (6, 12):
            self.await_written(number, least)
            leader, _ = farm.leader()
            farm.kill(leader)
            farm.restart(leader)
        self.await_written(number, 18)
        for process in farm.record["processes"]:
            farm.kill(process)
        farm.up()
        self.ferry("wait", number)
        self.assert_delivered(self.walk, *LONGER, frames="1-40")
        wait_until(lambda: len(self.status()["scenes"]) == 1, "the scenes to go")
        self.assertEqual(self.status()["room"]["jobs"], 0)

    def test_frames_with_light_caches_and_one_body_outlive_a_worker_and_a_leader(self):
        farm = self.start_writing_farm()
        source = write_walk(self.folder / "dolly.gltf", {0: -1, 20: 1}, moves_the_camera=True)
        shot = self.write("cached.json", json.dumps({"light_cache": "on", "light_cache_paths": 1 << 16}))
        frame = (source, "--shot", shot, *LONGER)
        self.outputs.rmdir()
        number = self.send(*frame, frames="1-16")
        self.outputs.mkdir()
        self.await_written(number, 2)
        farm.destroy(farm.processes("worker")[0])
        self.await_written(number, 5)
        farm.kill(farm.leader()[0])
        self.ferry("wait", number)
        self.assert_delivered(*frame, frames="1-16")
        self.assertEqual(read_exr(self.outputs / "sq10/beauty.0016.exr").attributes["ferry:light_cache"], "on")
        wait_until(lambda: len(self.status()["scenes"]) == 1, "the scenes to go")
        self.assertEqual(self.deliver(*frame, frames="1-16")["unchanged"], 16)
        self.assertEqual(self.deliver(*frame, "--light-cache", "off", frames="1-2")["unchanged"], 0)

    def test_it_goes_on_after_an_upgrade_that_changes_the_kernel(self):
        farm = self.start_writing_farm(2)
        new = self.write("new", FERRY.read_bytes().replace(b"kernel probe sho", b"x" * 16))
        new.chmod(0o755)
        number = self.send(*self.pan, *LONGER, frames="1-40")
        self.await_written(number, 2)
        nodes = farm.processes("coordinator") + farm.processes("worker")
        for process in nodes:
            farm.kill(process)
        for process in nodes:
            farm.restart(process, new)
            self.addCleanup(farm.kill, process)
        self.ferry("wait", number)
        self.assert_delivered(*self.pan, *LONGER, frames="1-40")
        wait_until(lambda: self.status()["room"]["jobs"] == 0, "its jobs to go")

    def test_a_restored_farm_finishes_it(self):
        store = self.folder / "store"
        old = self.start_writing_farm(2, store=store)
        self.outputs.rmdir()
        number = self.send(self.walk, *LONGER, frames="1-24")
        self.outputs.mkdir()
        self.await_written(number, 2)
        self.ferry("pause", number)
        backup = self.ferry("backup").stdout.strip()
        self.ferry("resume", number)
        self.await_written(number, 10)
        old.down()

        self.start_writing_farm(2, store=store)
        self.ferry("restore", backup)
        self.ferry("resume", number)
        self.ferry("wait", number)
        self.assert_delivered(self.walk, *LONGER, frames="1-24")
        self.assertGreater(self.counts(number)["unchanged"], 0)


class OutputsInTrouble(SequenceTest):
    def await_reason(self, number, words):
        return self.await_status(number, lambda s: s["state"] == "paused" and words in s["reason"], words)

    def test_it_waits_while_they_are_away_and_follows_no_link_that_comes_later(self):
        self.start_writing_farm()
        self.outputs.rmdir()
        number = self.send(*self.pan, *SMALL, frames="1-8")
        self.await_reason(number, "No such file")
        self.assertIn(str(self.outputs), self.ferry("doctor", "farm", expect=1).stdout)
        elsewhere, coming = self.folder / "elsewhere", self.folder / "coming"
        elsewhere.mkdir()
        coming.mkdir()
        (coming / "sq10").symlink_to(elsewhere)
        coming.rename(self.outputs)
        self.await_reason(number, "is a link")
        (self.outputs / "sq10").unlink()
        self.ferry("wait", number)
        self.assert_delivered(*self.pan, *SMALL, frames="1-8")
        self.assertEqual(list(elsewhere.iterdir()), [])

    def test_it_waits_while_they_are_full_and_holds_only_a_few_images(self):
        self.outputs.mkdir()
        if subprocess.call(["mount", "-t", "tmpfs", "-o", "size=2m", "none", self.outputs]) != 0:
            self.skipTest("it may not mount a small disk")
        self.addCleanup(subprocess.run, ["umount", "--lazy", self.outputs])
        ballast = self.outputs / "ballast"
        ballast.write_bytes(bytes(2 * 1024 * 1024 - 4096))
        self.start_writing_farm()
        number = self.send(*self.pan, *SMALL, frames="1-12")
        status = self.await_reason(number, "No space left")
        self.assertIn("sq10/beauty.000", status["reason"])
        wait_until(lambda: self.status()["room"]["jobs"] == 6, "six images")
        self.assertEqual([name for name in self.written() if name.endswith(".exr")], [])
        ballast.unlink()
        self.ferry("wait", number)
        self.assert_delivered(*self.pan, *SMALL, frames="1-12")

    def test_a_bucket_takes_them_through_an_outage_and_shows_which_are_unchanged(self):
        s3 = S3Server.for_test(self)
        self.enterContext(unittest.mock.patch.dict(os.environ, s3.environment))
        self.start_writing_farm(2, outputs=s3.location("renders"))
        s3.kill()
        where = {"frames": "1-4", "pattern": "a shot+/f.#.exr"}
        number = self.send(self.walk, *SMALL, **where)
        self.await_reason(number, s3.location("renders"))
        s3.start()
        self.ferry("wait", number)
        self.assertEqual(self.deliver(self.walk, *SMALL, **where | {"frames": "1-5"})["unchanged"], 4)
        (self.outputs / "a shot+").mkdir(parents=True)
        for frame in range(1, 6):
            url = f"{s3.url}/{s3.BUCKET}/renders/a%20shot%2B/f.{frame}.exr"
            signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{s3.key_id}:{s3.secret}"]
            subprocess.run(["curl", "-sSf", "--noproxy", "*", *signing, "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
                            "-o", self.outputs / f"a shot+/f.{frame}.exr", url], check=True)
        self.assert_delivered(self.walk, *SMALL, **where | {"frames": "1-5"})
