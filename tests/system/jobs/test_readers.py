"""Several readers push one source as the scene that `ferry bake` gives, whoever dies or comes late,
and a second push reads only the files that changed."""

import os
import re
import signal
import sys

from edited_scenes import as_gltf, terrain, write_pbrt, write_ply
from harness import ROOT
from local_farm import wait_until
from test_farm_bake import FarmBakeTest

sys.path.append(str(ROOT / "bench"))

from studio_source import StudioSource  # noqa: E402


def files_read(stderr):
    return int(re.search(r"Read (\d+) of", stderr)[1])


class ReadersTest(FarmBakeTest):
    def setUp(self):
        super().setUp()
        self.start_farm(4, memory="256MB")
        self.studio = StudioSource(100e6, typical_side=512)
        self.count = len(self.studio.images + self.studio.meshes)
        self.source = self.studio.write(self.folder / "studio")

    def reader(self, number, readers, *options):
        return self.start("push", self.source, "--reader", f"{number}/{readers}", *options)

    def finish(self, pushes):
        """Returns what each said on standard error."""
        said = [push.communicate(timeout=self.timeout) for push in pushes]
        self.assertEqual([push.returncode for push in pushes], [0] * len(pushes), said)
        self.assertEqual(len({stdout for stdout, _ in said}), 1, said)
        self.assert_is_the_scene(said[0][0], self.source)
        return [stderr for _, stderr in said]

    def stopped_while_sending(self, readers):
        pushes = [self.reader(number, readers) for number in range(readers)]
        wait_until(lambda: self.kept("chunks") or self.kept("receipts"), "the first chunks")
        for push in pushes:
            push.send_signal(signal.SIGSTOP)
        self.assertEqual(self.status()["scenes"], [], "the scene is too small for this test")
        return pushes

    def resume(self, pushes):
        for push in pushes:
            push.send_signal(signal.SIGCONT)
        return pushes


class Sharing(ReadersTest):
    def test_each_file_is_read_by_one_reader_and_again_only_if_it_changes(self):
        said = self.finish([self.reader(number, 3) for number in range(3)])
        self.assertEqual([files_read(one) for one in said], [len(self.studio.share(n, 3)) for n in range(3)])
        self.assertRegex(self.ferry("push", self.source).stderr, f"Read 0 of {self.count} .*\nSent nothing")

        self.studio.images[7].version += 1
        self.studio.write(self.source.parent)
        self.assertEqual(sum(map(files_read, self.finish([self.reader(n, 2) for n in range(2)]))), 1)

        self.studio.meshes[50].version += 1
        self.studio.write(self.source.parent)
        self.assertLess(files_read(*self.finish([self.reader(0, 1)])), len(self.studio.meshes) / 4)

    def test_readers_of_a_turned_prototypes_files_agree_on_its_bounds(self):
        shapes = []
        for number in range(6):
            write_ply(self.folder / f"{number}.ply", terrain(f"part{number}", 8 + number))
            shapes.append(f'Translate 3 5 1 Shape "plymesh" "string filename" "{number}.ply"')
        turned = (f'Identity Rotate {angle} 1 2 3 ObjectInstance "heap"' for angle in (20, 50, 140))
        self.source = write_pbrt(self.folder, ['ObjectBegin "heap"', *shapes, "ObjectEnd", *turned])
        self.finish([self.reader(number, 3) for number in range(3)])

    def test_a_touched_file_is_not_sent_and_an_edit_that_hides_its_time_is_seen(self):
        self.ferry("push", self.source)
        for file in self.studio.images + self.studio.meshes:
            os.chmod(self.source.parent / file.name, 0o640)
        self.assertRegex(self.ferry("push", self.source).stderr, f"Read {self.count} of .*\nSent nothing")

        mesh = self.source.parent / self.studio.meshes[0].name
        before = mesh.stat()
        with open(mesh, "r+b") as opened:
            opened.seek(len(self.studio.meshes[0].layout()[0]))
            opened.write(bytes(12))
        os.utime(mesh, ns=(before.st_atime_ns, before.st_mtime_ns))
        self.finish([self.reader(0, 1)])

    def test_a_removed_scene_is_sent_again_whatever_the_cache_says(self):
        self.ferry("push", self.source)
        self.ferry("remove", "studio")
        wait_until(lambda: not self.kept("blobs"), "the blobs to be collected")
        for image in self.studio.images[::2]:
            os.chmod(self.source.parent / image.name, 0o640)
        self.finish([self.reader(number, 2) for number in range(2)])

    def test_the_primitives_of_a_gltf_file_are_shared_too(self):
        for side in (100, 90):
            fields = [terrain(f"field {number}", 60, (100 * number, 0), side) for number in range(4)]
            self.source = as_gltf(self.folder, fields)
            said = self.finish([self.reader(number, 2) for number in range(2)])
            self.assertEqual([files_read(one) for one in said], [2, 2])
        self.assertEqual(files_read(self.ferry("push", self.source).stderr), 0)

    def test_readers_of_two_sources_that_share_their_files_do_not_meet(self):
        other = self.source.with_name("other.pbrt")
        other.write_text(self.source.read_text() + 'LightSource "point"\n')
        pushes = {
            source: self.start("push", source, "--name", "city", "--reader", f"{number}/2")
            for number, source in enumerate((self.source, other))
        }
        for source, push in pushes.items():
            self.assert_is_the_scene(push.communicate(timeout=self.timeout)[0], source)

    def test_slips_are_refused(self):
        for place in ("2/2", "0/0", "2", "1/1000"):
            self.assert_fails(("push", self.source, "--reader", place), "--reader")
        self.assert_fails(("push", self.make_harbor(), "--reader", "1/2"), "needs a source file")


class Faults(ReadersTest):
    def test_a_reader_and_then_the_driver_die_and_are_run_again(self):
        pushes = self.stopped_while_sending(3)
        for push in pushes[:2]:
            push.kill()
        self.finish([self.reader(0, 3), self.reader(1, 3), *self.resume(pushes[2:])])

    def test_the_driver_dies_for_good_and_another_never_starts(self):
        driver, other = (self.reader(number, 3) for number in range(2))
        wait_until(lambda: self.kept("chunks") or self.kept("receipts"), "the first chunks")
        driver.kill()
        self.assertRegex(*self.finish([other]), "(?s)reader 2/3 has been silent.*reader 0/3")

    def test_a_worker_and_the_leader_die(self):
        pushes = self.stopped_while_sending(3)
        self.farm.kill(max(self.farm.processes("worker"), key=lambda w: len(self.kept("summaries", [w]))))
        self.farm.kill(self.farm.leader()[0])
        self.finish(self.resume(pushes))


class BulkCopies(FarmBakeTest):
    """Workers of several threads copy many blobs at once, with several chunks of each in flight."""

    def test_a_worker_dies_while_the_second_copies_are_being_made(self):
        self.start_farm(4, memory="2GB", threads=4)
        source = StudioSource(250e6, typical_side=2048).write(self.folder / "studio")
        push = self.start("push", source)
        wait_until(lambda: self.status()["scenes"], "the scene's index")
        workers = self.farm.processes("worker")
        for worker in workers:
            os.kill(worker["pid"], signal.SIGSTOP)
        was_held = self.status()["scenes"][0]["held"]
        for worker in workers[1:]:
            os.kill(worker["pid"], signal.SIGCONT)
        self.farm.kill(workers[0])
        self.assertFalse(was_held, "the scene is too small for this test")

        stdout, stderr = push.communicate(timeout=self.timeout)
        self.assertEqual(push.returncode, 0, stderr)
        self.farm.kill(workers[1])  # Every blob must have a sound second copy.
        self.assert_is_the_scene(stdout, source)
