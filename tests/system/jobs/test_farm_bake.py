"""Workers bake a source into the very scene that `ferry bake` gives, within their memory and
whoever dies, and after an edit do only what it touched."""

import json
import os
import pathlib
import re
import signal
import subprocess

import numpy
from edited_scenes import EDITS, MADE, SAMPLES, Cost, as_plys, edited, stored_blobs, terrain
from farm import FarmTest
from harness import FERRY, baking_memory
from local_farm import wait_until
from spanning_scene import write_scene

MEGABYTE = 1 << 20
DRAFT = ("--resolution", "64x48", "--spp", 2)


class FarmBakeTest(FarmTest):
    def baked_id(self, source, *options):
        self.ferry("bake", source, "-o", "baked", "--threads", 2, *options)
        return json.loads(self.ferry("info", "baked", "--json").stdout)["id"]

    def kept(self, kind, workers=None):
        """The files in one of the workers' folders."""
        folders = (pathlib.Path(w["data_dir"], kind) for w in workers or self.farm.processes("worker"))
        return [name for folder in folders if folder.exists() for name in os.listdir(folder)]

    def assert_workers_stayed_under(self, cap):
        for worker in self.farm.processes("worker"):
            status = pathlib.Path(f"/proc/{worker['pid']}/status").read_text()
            self.assert_memory_under(int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024, cap)

    def assert_is_the_scene(self, said, source, *options):
        self.assertIn(self.baked_id(source, *options), said)
        self.assert_farm_renders((said.split()[-1], *DRAFT), self.reference("baked", *DRAFT))


class OneBaker(FarmBakeTest):
    def test_the_sample_scenes(self):
        self.start_farm(3, memory="256MB", secure=True)
        for name in ("kitchen/scene-v4.pbrt", "ToyCar/ToyCar.gltf", "SimpleInstancing/SimpleInstancing.gltf"):
            with self.subTest(name):
                pushed = self.ferry("push", self.sample_scene(name))
                self.assertIn("Workers baked", pushed.stderr)
                self.assert_is_the_scene(pushed.stdout, self.sample_scene(name))

    def test_submit_bakes_once_and_remove_leaves_nothing(self):
        self.start_farm(3)
        source = write_scene(self.folder, 200_000, files=2, instanced=True)
        self.assert_fails(("submit", source, "--shot", "none-such", "--detach"), "none-such")
        self.assertEqual(self.kept("blobs") + self.kept("chunks"), [])

        self.assertIn("Workers baked", self.ferry("submit", source, *DRAFT, "-o", "first.exr").stderr)
        self.assert_same_image("first.exr", self.reference(source, *DRAFT))
        self.assertNotIn("Sent", self.ferry("submit", source, *DRAFT, "-o", "second.exr").stderr)
        self.assertEqual(self.kept("chunks"), [])

        self.ferry("remove", "spanning", "--images")
        wait_until(lambda: not self.kept("blobs") + self.kept("receipts"), "the disks to be empty")
        self.assert_is_the_scene(self.ferry("push", source).stdout, source)

    def test_bad_input_is_told_as_bake_tells_it(self):
        self.start_farm(2)
        source = as_plys(self.folder, [terrain("land", 20)])
        good = source.read_text()
        for bad in (
            'Shape "plymesh" "string filename" "absent.ply"',
            'Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 0 1 0] "integer indices" [0 1 3]',
            'ObjectBegin "a" Shape "disk" ObjectEnd Scale 1e13 1e13 1e13 ObjectInstance "a"',
        ):
            source.write_text(good + bad)
            said = self.ferry("push", source, expect=2).stderr
            self.assertIn("scene.pbrt:6", said)
            self.assertEqual(said, self.ferry("bake", source, "-o", "baked", expect=2).stderr)
        self.assertEqual(self.kept("blobs") + self.kept("chunks"), [])

    def test_a_texture_larger_than_a_workers_memory(self):
        self.start_farm(2, memory="64MB")
        texels = numpy.random.default_rng(0).random((3001, 4500), "f4")
        self.write("wall.pfm", b"Pf\n4500 3001\n-1\n" + texels.tobytes())
        source = self.write(
            "wall.pbrt",
            """WorldBegin Texture "wall" "spectrum" "imagemap" "string filename" "wall.pfm"
            Material "diffuse" "texture reflectance" "wall" Translate 0 0 2 Shape "disk" """,
        )
        pushed = self.ferry("push", source)
        self.assertGreater(Cost.of(pushed.stderr).baked, 64 * MEGABYTE)
        self.assert_workers_stayed_under(64 * MEGABYTE)
        self.assert_is_the_scene(pushed.stdout, source)

    def test_what_no_worker_has_room_for_is_baked_here(self):
        self.start_farm(2, memory="64MB")
        source = as_plys(self.folder, [terrain("land", 250)])
        pushed = self.ferry("push", source, "--region-size", "8MB")
        self.assertRegex(pushed.stderr, "--region-size.* needs .* on this machine instead")
        self.assert_is_the_scene(pushed.stdout, source, "--region-size", "8MB")


class EditTest(FarmBakeTest):
    def check_edits(self, name, scene, edits):
        """The disks are the judge of what was baked or copied, beside what the push says."""

        def push(meshes):
            before = stored_blobs(self.farm)
            self.source = scene.write(self.folder, meshes)
            self.pushed = self.ferry("push", self.source, "--region-size", scene.region_size)
            stored = sum(size for key, size in stored_blobs(self.farm).items() if key not in before)
            return Cost.of(self.pushed.stderr), stored

        first, first_stored = push(scene.meshes)
        meshes = scene.meshes
        for seed, edit in enumerate(edits):
            meshes = edited(meshes, edit, seed)
            cost, stored = push(meshes)
            shares = [*cost.shares_of(first), stored / first_stored]
            print("{}, {}: sent {:.1%}, baked {:.1%}, copied {:.1%}, stored {:.1%}".format(name, edit, *shares))
            with self.subTest(scene=name, edit=edit):
                self.assertGreater(min(shares), 0)
                self.assertLess(max(shares), 0.1)
        self.assert_is_the_scene(self.pushed.stdout, self.source, "--region-size", scene.region_size)


class Edits(EditTest):
    def test_made_scenes(self):
        self.start_farm(3)
        for turn, (name, make) in enumerate(MADE.items()):
            self.check_edits(name, make(), (EDITS[turn % 4], EDITS[(turn + 1) % 4]))


class EditsToSamples(EditTest):
    def test_sample_scenes(self):
        self.start_farm(3, memory="256MB")
        # ToyCar has too few regions for every edit to stay under a tenth; bench/rebake.py shows it.
        for name in ("kitchen", "coffee"):
            self.check_edits(name, SAMPLES[name](self.sample_scene(name)), EDITS)


class Interrupted(FarmBakeTest):
    """Every file spans the scene, so no task can run before the last chunk has been sent."""

    def setUp(self):
        super().setUp()
        self.start_farm(4)
        self.source = write_scene(self.folder, 1_500_000, files=3)

    def push_until(self, kind, count):
        """Returns the push, stopped, when the workers have so many files of that kind."""
        push = self.start("push", self.source, *baking_memory(64))
        wait_until(lambda: len(self.kept(kind)) >= count or push.poll() is not None, f"{count} {kind}")
        if push.returncode is not None:
            self.fail(f"the push ended too soon:\n{push.stderr.read()}")
        push.send_signal(signal.SIGSTOP)
        self.assertEqual(self.status()["scenes"], [], "the scene is too small for this test")
        return push

    def finish(self, push):
        push.send_signal(signal.SIGCONT)
        stdout, stderr = push.communicate(timeout=self.timeout)
        self.assertEqual(push.returncode, 0, stderr)
        self.assert_is_the_scene(stdout, self.source)

    def test_a_worker_dies_with_chunks_and_another_forgets_its_own(self):
        push = self.push_until("chunks", 40)
        lost, restarted = self.farm.processes("worker")[:2]
        self.farm.kill(lost)
        self.farm.kill(restarted)
        self.farm.restart(restarted)
        self.finish(push)
        self.farm.restart(lost)
        wait_until(lambda: not self.kept("chunks"), "the chunks to be deleted")

    def test_a_worker_dies_with_the_only_copy_of_what_it_baked(self):
        push = self.push_until("receipts", 20)
        self.farm.kill(max(self.farm.processes("worker"), key=lambda w: len(self.kept("receipts", [w]))))
        self.finish(push)

    def test_a_drain_does_not_wait_for_it_and_it_makes_the_lost_parts_again(self):
        push = self.push_until("receipts", 60)
        worker = max(self.farm.processes("worker"), key=lambda w: len(self.kept("receipts", [w])))
        self.ferry("drain", worker["name"])
        self.farm.kill(worker)
        self.finish(push)

    def test_the_leader_dies(self):
        push = self.push_until("chunks", 40)
        self.farm.kill(self.farm.leader()[0])
        self.finish(push)

    def test_the_client_dies_and_the_next_resumes(self):
        self.push_until("receipts", 20).kill()
        pushed = self.ferry("push", self.source, *baking_memory(64))
        self.assert_is_the_scene(pushed.stdout, self.source)
        whole = json.loads(self.ferry("info", "baked", "--json").stdout)["total_bytes"]
        self.assertLess(Cost.of(pushed.stderr).baked, whole - 19 * 32 * 1024)


class Bounded(FarmBakeTest):
    processors = 4

    def test_a_scene_several_times_any_memory_beside_a_frame(self):
        self.start_farm(8, memory="96MB")
        frame = (self.make_harbor(), "--resolution", "640x360", "--spp", 65536)
        job = self.detach(*frame)
        self.await_status(job, lambda status: status["progress"] > 0, "the frame to start")
        rays = self.status(job)["counters"]["rays"]

        source = write_scene(self.folder, 7_000_000, files=4)
        command = ["/usr/bin/time", "-f", "%M", FERRY, "push", source, *baking_memory(64)]
        pushed = subprocess.run([*command, "--farm", self.farm.file], capture_output=True, text=True)
        self.assertEqual(pushed.returncode, 0, pushed.stderr)
        self.assertGreater(Cost.of(pushed.stderr).baked, 1.25 * 96 * MEGABYTE, "even once it is packed")
        self.assert_memory_under(int(pushed.stderr.split()[-1]) * 1024, 64 * MEGABYTE)
        self.assert_workers_stayed_under(96 * MEGABYTE)
        status = self.status(job)
        self.assertEqual(status["state"], "running")
        self.assertGreater(status["counters"]["rays"], rays)
