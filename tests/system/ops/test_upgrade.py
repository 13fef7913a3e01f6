"""The upgrade of docs/operations.md, to a version with another kernel probe."""

import json
import pathlib
import re
import shutil
import sys

from farm import FarmTest
from harness import FERRY, ROOT, FerryTest
from local_farm import wait_until
from stored_farm import VERSION_BAR, records_of, stop_nodes
from test_etcd_members import ask, encode

sys.path.append(str(ROOT / "python"))
import ferry


class Upgrade(FarmTest):
    def restart_as(self, program, processes):
        for process in processes:
            self.farm.kill(process)
        for process in processes:
            self.farm.restart(process, program)

    def await_doctor(self, words):
        wait_until(lambda: words in self.ferry("doctor", "farm", expect=None).stdout, words)

    def test_it_waits_for_unfinished_jobs_and_keeps_scenes_and_images(self):
        # The name is in the probe scene's index.
        new = self.write("new", FERRY.read_bytes().replace(b"kernel probe sho", b"x" * 16))
        new.chmod(0o755)
        farm = self.start_farm(workers=3)
        coordinators, workers = farm.processes("coordinator"), farm.processes("worker")
        shot = ("--resolution", "64x36", "--spp", 2)
        reference = self.reference(self.make_harbor(size="10MB"), *shot)
        finished = self.detach("baked", *shot)
        self.ferry("wait", finished, "-o", "before.exr")
        unfinished = self.detach("harbor", "--resolution", "640x360", "--spp", 60000)

        # Too soon: the farm keeps the old kernel, and so its old workers.
        self.restart_as(new, coordinators)
        self.await_doctor("Finish the upgrade")
        self.await_doctor("3 of 3 are up")
        self.ferry("cancel", unfinished)

        self.restart_as(new, coordinators)
        for worker in workers:
            log = pathlib.Path(worker["log"])
            wait_until(lambda: "the farm refuses this worker" in log.read_text(), "a refusal")
            farm.restart(worker, new)
        self.await_doctor("3 of 3 are up")
        self.await_doctor("every node has the kernel")
        self.ferry("wait", finished, "-o", "after.exr")
        self.assert_same_image("after.exr", reference)
        self.assert_farm_renders(("harbor", *shot), reference)


TAG = rb"Ferry[A-Z][a-z][0-9]"
OTHER_PROBE = (b"kernel probe sho", b"x" * 16)


def other_format(kind):
    """The replacement that gives a version another format of one kind of blob."""
    tag = max(re.findall(kind + rb"[0-9]", FERRY.read_bytes()))
    return tag, tag[:-1] + b"X"


def another_version(test, *replacements):
    data = FERRY.read_bytes()
    for old, new in replacements:
        test.assertIn(old, data)
        data = data.replace(old, new)
    program = test.write("later", data)
    program.chmod(0o755)
    return program


class Versions(FerryTest):
    def test_the_tag_of_every_format_is_in_the_probe(self):
        # Released formats are only read, and never change.
        sources = (file for file in pathlib.Path(__file__).parents[3].glob("src/**/*.[ch]*") if file.parent.name != "released")
        tags = {tag for file in sources for tag in re.findall(b'"(%s)"' % TAG, file.read_bytes())}
        self.assertGreater(len(tags), 10)
        probes = {self.ferry("doctor", expect=None).stdout.splitlines()[-1]}
        for tag in tags:
            later = another_version(self, (tag, tag[:-1] + b"X"))
            probes.add(self.ferry("doctor", expect=None, program=later).stdout.splitlines()[-1])
        self.assertEqual(len(probes), len(tags) + 1)


class LaterVersion(FarmTest):
    """The later version is this program with a few strings changed."""

    program = FERRY

    def start(self, *arguments, **options):
        return super().start(*arguments, **({"program": self.program} | options))

    def upgrade(self, *replacements):
        self.farm.down()
        self.program = another_version(self, *replacements)
        self.farm.ferry = str(self.program)
        self.farm.up()

    def rays_traced_for(self, job):
        """By the workers since they last started."""
        with self.farm.open(f"{self.farm.leader()[1]}/v1/jobs/{job}") as answer:
            return int(json.load(answer).get("counters", {}).get("rays", 0))

    def triangle(self, name, shift=0):
        return self.write(
            f"{name}.pbrt",
            'LookAt 0 0 5 0 0 0 0 1 0 Camera "perspective" '
            'Film "rgb" "integer xresolution" 64 "integer yresolution" 64 '
            'WorldBegin LightSource "infinite" "rgb L" [1 1 1] ObjectBegin "sail" '
            f'Shape "trianglemesh" "point3 P" [-1 -1 0 1 -1 0 {shift} 1 0] '
            '"integer indices" [0 1 2] ObjectEnd ObjectInstance "sail"',
        )

    def finish(self, *arguments):
        job = self.detach(*arguments, "--spp", 2)
        self.ferry("wait", job, "-o", f"before-{job}.exr")
        return job

    def assert_image_stays(self, job):
        self.ferry("wait", job, "-o", "after.exr")
        self.assert_same_image("after.exr", f"before-{job}.exr")
        before, after = (self.manifests(name) for name in (f"before-{job}.exr", "after.exr"))
        self.assertEqual(after, before)
        return after

    def manifests(self, name):
        return re.findall(rb'/manifest\0string\0....(\{".*?"\})', (self.folder / name).read_bytes())

    def test_a_new_format_of_index_costs_only_a_push_of_each_scene(self):
        self.start_farm(workers=3)
        for shift in range(4):
            self.ferry("push", self.triangle("old", shift), "--name", f"old-{shift}")
        job = self.finish("old-0", "--aovs", "cryptomatte")
        self.upgrade(other_format(b"FerryIx"), (b"regularize\0", b"regularise\0"))

        self.assertEqual(len(self.assert_image_stays(job)), 1)
        self.assert_fails(["submit", "old-0", "-o", "no.exr"], "another version", "push it again")
        for shift in range(3):
            source = self.triangle("new", shift)
            self.ferry("push", source, "--name", f"old-{shift}")
        self.assert_farm_renders([f"old-{shift}"], self.reference(source))
        wait_until(lambda: "from another version" in self.ferry("scenes").stdout, "the old scene")
        self.assert_image_stays(job)

    def test_a_cryptomatte_keeps_its_names_when_its_scene_is_removed(self):
        self.start_farm(workers=2)
        self.ferry("push", self.triangle("sail"))
        job = self.finish("sail", "--aovs", "cryptomatte")
        self.ferry("remove", "sail")
        self.assertEqual(len(self.assert_image_stays(job)), 1)

    def test_a_client_of_another_version_is_told_so_when_its_scene_is_refused(self):
        self.start_farm(workers=2, memory="256MB")
        words = "The farm runs another version"
        self.assertNotIn(words, self.ferry("push", self.write("bad.pbrt", "Nonsense"), expect=2).stderr)
        later = another_version(self, other_format(b"FerryIx"))
        for command in (("push", self.triangle("sail")), ("generate", "harbor", "--size", "10MB", "--name", "city")):
            self.assertIn(words, self.ferry(*command, program=later, expect=2).stderr)

    def test_another_build_does_not_take_this_ones_receipts(self):
        self.start_farm(workers=2, memory="256MB")
        source = self.triangle("sail")
        self.assertIn("Workers baked", self.ferry("push", source).stderr)
        self.assertNotIn("Workers baked", self.ferry("push", source).stderr)
        note = re.search(rb"\x03\0\0\0GNU\0.{8}", FERRY.read_bytes(), re.DOTALL)[0]
        self.upgrade((note, note[:-1] + bytes([note[-1] ^ 1])))
        self.assertIn("Workers baked", self.ferry("push", source).stderr)

    def test_an_unfinished_job_starts_again_at_each_change_of_kernel(self):
        self.start_farm(workers=2)
        source = self.triangle("sail")
        self.ferry("push", source)
        finished = self.finish("sail")
        jobs = [self.detach("sail", "--resolution", "640x360", "--spp", 60000)]
        for replacements in ([OTHER_PROBE], []):
            self.await_progress(jobs[-1], 1e-9)
            self.upgrade(*replacements)
            jobs.append(self.await_status(jobs[-1], lambda s: s["restarted_as"], "its restart")["restarted_as"])
            self.assert_image_stays(finished)
            self.assert_farm_renders(["sail"], self.reference(source))
            wait_until(lambda: self.rays_traced_for(jobs[-1]) > 0, "its rays")
            self.assertEqual(self.rays_traced_for(jobs[-2]), 0)
        self.assertIn(f"Job {jobs[-1]} is cancelled", self.ferry("cancel", jobs[0]).stderr)

    def test_verify_follows_a_job_that_was_started_again(self):
        self.start_farm(workers=2)
        self.ferry("push", self.triangle("sail"))
        old = self.detach("sail", "--resolution", "640x360", "--spp", 60000)
        self.await_progress(old, 1e-9)
        self.upgrade(OTHER_PROBE)
        new = self.await_status(old, lambda s: s["restarted_as"], "its restart")["restarted_as"]
        self.assertIn(f"job {new} is not done yet", self.ferry("verify", old, expect=75).stderr)

    def test_a_frame_that_was_delivered_while_the_store_was_down_is_not_started_again(self):
        store, away = self.folder / "store", self.folder / "away"
        self.start_farm(workers=2, store=store)
        self.ferry("push", self.triangle("sail"))
        (own,) = (marker.parent for marker in store.glob("*/marker"))
        own.rename(away)
        job = self.finish("sail")
        unfinished = self.detach("sail", "--resolution", "640x360", "--spp", 60000)
        self.upgrade(OTHER_PROBE)
        wait_until(lambda: self.status(unfinished)["state"] == "cancelled", "the other job's restart")
        self.ferry("cancel", unfinished)
        self.assertNotEqual(self.status(job)["state"], "cancelled")
        self.assert_image_stays(job)
        away.rename(own)
        wait_until(lambda: self.status(job)["state"] == "done", "the store to take its image")

    def test_a_job_whose_scene_cannot_be_read_pauses_until_the_farm_goes_back(self):
        self.start_farm(workers=2)
        self.ferry("push", self.triangle("sail"))
        job = self.detach("sail", "--resolution", "640x360", "--spp", 60000)
        self.upgrade(other_format(b"FerryIx"))
        status = self.await_status(job, lambda s: "push it again" in s["reason"], "its reason")
        self.assertEqual(status["state"], "paused")
        self.assertEqual(self.rays_traced_for(job), 0)

        self.upgrade()
        self.await_status(job, lambda s: s["state"] == "running", "the job to go on")
        wait_until(lambda: self.rays_traced_for(job) > 0, "its rays")

    def test_a_full_queue_is_restarted_once_and_in_order_though_leaders_die_meanwhile(self):
        farm = self.start_farm(workers=3)
        self.ferry("push", self.triangle("sail"))
        client = ferry.Farm(farm.file)

        def submit(place):
            order = {"key": str(place), "artist": f"artist-{place}"}
            return client.submit("sail", None, {"spp": 60000, "resolution": [256, 256]}, **order).number

        old = []
        with self.assertRaisesRegex(ferry.RefusedForNow, "unfinished jobs"):
            while True:
                old.append(submit(len(old)))
        stop_nodes(farm)
        later = another_version(self, OTHER_PROBE)
        for process in farm.processes("coordinator") + farm.processes("worker"):
            farm.restart(process, later)

        def restarts():
            return sum(key.startswith(b"/ferry/data/jobs/") for key in records_of(farm) if key != VERSION_BAR) - len(old)

        wait_until(restarts, "the first restart")
        seen = []
        while (count := restarts()) < len(old):
            seen.append(count)
            for coordinator in farm.processes("coordinator"):
                farm.kill(coordinator)
                farm.restart(coordinator, later)
            wait_until(lambda: restarts() >= min(count + 40, len(old)), "more restarts")
        self.assertTrue(seen, "no leader died half-way")

        jobs = client.status()["jobs"]
        new = [job["job"] for job in jobs[1::2]]
        self.assertEqual([(job["job"], job["restarted_as"]) for job in jobs[::2]], list(zip(old, new, strict=True)))
        self.assertEqual([(job["restarts"], job["restarted_as"]) for job in jobs[1::2]], [(job, 0) for job in old])
        self.assertEqual([submit(place) for place in range(len(old))], new)
        heir = client.submit("sail", artist="artist-0", supersedes=old[0])
        self.assertEqual(client.job(old[0]).info()["superseded_by"], heir.number)

    def test_malformed_records_of_the_farm_and_of_a_worker_cost_no_job(self):
        farm = self.start_farm(workers=2)
        job = self.finish(self.triangle("sail"))
        for coordinator in farm.processes("coordinator"):
            farm.kill(coordinator)
        member = farm.processes("etcd")[0]
        workers = {"key": encode(b"/ferry/data/workers/"), "range_end": encode(b"/ferry/data/workers0")}
        first = wait_until(lambda: ask(member, "kv/range", **workers), "the records")["kvs"][0]
        for key in (first["key"], encode(b"/ferry/data/farm")):
            wait_until(lambda: ask(member, "kv/put", key=key, value=encode(b"\xff")), "a put")
        self.upgrade()

        self.assert_image_stays(job)
        later = self.finish("sail", "--seed", 1)
        self.assertEqual(self.job_numbers(), [job, later])
        self.assert_image_stays(job)

    def test_nobody_waits_for_an_old_image_that_has_lost_tiles(self):
        farm = self.start_farm(workers=2)
        job = self.finish(self.triangle("sail"))
        farm.down()
        for worker in farm.processes("worker"):
            shutil.rmtree(pathlib.Path(worker["data_dir"], "tiles"))
        self.upgrade(OTHER_PROBE)
        self.assert_fails(["wait", job, "-o", "no.exr"], "lost tiles", "submit it again", expect=1)
        self.assert_fails(["preview", job, "-o", "no.exr"], "lost tiles", expect=1)
        self.assertIn("cannot be fetched", self.ferry("doctor", "farm", expect=None).stdout)
