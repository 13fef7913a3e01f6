"""A push gives the scene of the files that it was given, whatever other pushes have left in the
farm's caches, and whoever else is pushing."""

import os
import pathlib
import signal
import struct

from local_farm import wait_until
from test_farm_bake import FarmBakeTest

QUAD = """Shape "trianglemesh" "point3 P" [-1 -1 {0}  1 -1 {0}  1 1 {0}  -1 1 {0}] "integer indices" [0 1 2 0 2 3]
"point2 uv" [0 0 1 0 1 1 0 1]
"""
PLY = """ply
format ascii 1.0
element vertex 3
property float x
property float y
property float z
element face 1
property list uchar int vertex_indices
end_header
0 0 {0}
1 0 {0}
0 1 {0}
3 0 1 2
"""


def read_if_there(file):
    try:
        return file.read_bytes()
    except FileNotFoundError:
        return b""


class IdentityTest(FarmBakeTest):
    def write_image(self, name, color):
        (self.folder / name).write_bytes(b"PF\n8 8\n-1\n" + struct.pack("<3f", *color) * 64)

    def write_source(self, name="set.pbrt", images=("a.pfm",), light=1, depth=0, more=""):
        walls = "".join(
            f'Texture "{image}" "spectrum" "imagemap" "string filename" "{image}"\n'
            f'Material "diffuse" "texture reflectance" "{image}"\n' + QUAD.format(depth - number)
            for number, image in enumerate(images)
        )
        opening = 'LookAt 0 0 3  0 0 0  0 1 0 Camera "perspective" WorldBegin\n'
        self.write(name, f'{opening}LightSource "infinite" "float scale" {light}\n{walls}{more}')
        return name

    def assert_pushes(self, source, *options):
        pushed = self.ferry("push", source, *options)
        self.assertIn(self.baked_id(source), pushed.stdout)
        return pushed.stderr

    def assert_all_give(self, pushes, ids):
        said = [push.communicate(timeout=self.timeout) for push in pushes]
        self.assertEqual([push.returncode for push in pushes], [0] * len(pushes), said)
        for (stdout, _), wanted in zip(said, ids):
            self.assertIn(wanted, stdout)


class Artists(IdentityTest):
    def test_what_one_artist_leaves_in_the_caches_never_reaches_another(self):
        self.start_farm(2, secure=True)
        for name in ("ann", "bob"):
            self.ferry("token", "issue", name, "--secrets", self.farm.folder / "secrets", "-o", f"{name}.json")
        self.write_image("a.pfm", (0, 1, 0))
        source = self.write_source()
        self.assert_pushes(source, "--farm", "ann.json")
        self.assertRegex(self.assert_pushes(source, "--farm", "ann.json"), "Read 0 of 1 .*\nSent nothing")
        receipts = len(self.kept("receipts"))
        self.assertIn("Read 1 of 1", self.assert_pushes(source, "--farm", "bob.json"))
        self.assertEqual(len(self.kept("receipts")), 2 * receipts)


class Copies(IdentityTest):
    def test_a_file_that_is_replaced_by_one_of_the_same_size_and_time_is_read_again(self):
        self.start_farm(2)
        source = self.write_source(
            images=("a.pfm", "b.pfm"),
            more="".join(f'Shape "plymesh" "string filename" "{name}.ply"\n' for name in "ab"),
        )
        for version, readers in enumerate((1, 1, 2, 2, 2)):
            for number, name in enumerate("ab"):
                self.write_image(f"{name}.pfm", (version / 8, number, 0))
                self.write(f"{name}.ply", PLY.format(f"{number}.{version}"))
                for ending in ("pfm", "ply"):
                    os.utime(self.folder / f"{name}.{ending}", (1700000000, 1700000000))
            pushes = [self.start("push", source, "--copies", "--reader", f"{n}/{readers}") for n in range(readers)]
            self.assert_all_give(pushes, [self.baked_id(source)] * readers)


class Meetings(IdentityTest):
    def test_readers_of_two_versions_of_the_main_file_each_push_their_own(self):
        self.start_farm(1)
        self.write_image("a.pfm", (0, 1, 0))
        glow = 'AreaLightSource "diffuse"\n' + QUAD.format(-9)
        pushes, ids = [], []
        for number, edit in enumerate(({"light": 2}, {"depth": 1}, {"more": glow})):
            for reader, version in enumerate(({}, edit)):
                name = f"set{number}.pbrt"
                (self.folder / f"machine{reader}").mkdir(exist_ok=True)
                source = self.write_source(f"machine{reader}/{name}", [self.folder / "a.pfm"], **version)
                ids.append(self.baked_id(source))
                # Each finds its own version at one path.
                arguments = ("push", f"/proc/self/cwd/{name}", "--reader", f"{reader}/2")
                pushes.append(self.start(*arguments, cwd=self.folder / f"machine{reader}"))
        self.assert_all_give(pushes, ids)

    def heartbeats_on(self, workers):
        files = (file for worker in workers for file in pathlib.Path(worker["data_dir"]).glob("summaries/*"))
        return {content for content in map(read_if_there, files) if b"FerryHb" in content}

    def start_with_two_sails(self):
        self.start_farm(3)
        self.old, self.new = (self.write_source(f"sail{n}.pbrt", [], more=QUAD.format(n)) for n in range(2))
        self.wanted = self.baked_id(self.old)

    def reader(self, number):
        return self.start("push", self.old, "--name", "sail", "--reader", f"{number}/2")

    def is_the_old_sail(self):
        with self.farm.open(self.farm.leader()[1] + "/v1/scenes/sail") as answer:
            return self.wanted.encode() in answer.read()

    def assert_a_late_reader_pushes(self, workers, bring_the_old_news):
        before = self.heartbeats_on(workers)
        late = self.reader(1)
        wait_until(lambda: self.heartbeats_on(workers) - before, "the reader's first heartbeat")
        bring_the_old_news()
        self.assert_all_give([late], [self.wanted])
        self.assertTrue(self.is_the_old_sail())

    def test_the_last_heartbeat_of_an_earlier_push_is_not_believed_when_its_worker_returns(self):
        self.start_with_two_sails()
        self.assert_all_give([self.reader(0), self.reader(1)], [self.wanted] * 2)
        self.ferry("push", self.new, "--name", "sail")
        others = self.farm.processes("worker")
        keeper = next(w for w in others if any(self.wanted.encode() in beat for beat in self.heartbeats_on([w])))
        others.remove(keeper)
        self.farm.kill(keeper)
        wait_until(lambda: not all(worker["up"] for worker in self.status()["workers"]), "the keeper to be down")
        self.assert_a_late_reader_pushes(others, lambda: self.farm.restart(keeper))

    def test_a_driver_is_not_believed_about_a_push_that_ended_before_the_reader_began(self):
        self.start_with_two_sails()
        self.ferry("push", self.new, "--name", "sail")
        driver, follower = self.reader(0), self.reader(1)
        while not self.is_the_old_sail():
            self.assertIn(driver.poll(), (None, 0))
        driver.send_signal(signal.SIGSTOP)
        follower.kill()
        self.ferry("push", self.new, "--name", "sail")
        self.assert_a_late_reader_pushes(self.farm.processes("worker"), lambda: driver.send_signal(signal.SIGCONT))
