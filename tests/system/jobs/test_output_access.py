"""Who may replace a file under the outputs, and who may read it."""

import ctypes
import os
import shutil
import stat
import subprocess
import unittest.mock

from s3_server import S3Server
from sequences import SequenceTest
from slow_bucket import SlowBucket

TINY = ("--resolution", "16x16")


class AccessTest(SequenceTest):
    def start_secure_farm(self, **options):
        farm = self.start_writing_farm(2, secure=True, **options)
        for name in ("ann", "bob"):
            self.ferry("token", "issue", name, "--secrets", farm.folder / "secrets", "-o", f"{name}.json")

    def submit(self, artist, samples, pattern, *more, expect=0):
        """With no artist, the operator submits."""
        token = ("--farm", f"{artist}.json") if artist else ()
        order = (*self.pan, *TINY, "--spp", samples, "--frames", "1-2", "--write", pattern)
        return self.ferry("submit", *order, *token, *more, expect=expect)


class Owners(AccessTest):
    def check_owners(self, read):
        for pattern in ("f.#.exr", "f.#.png"):
            path = pattern.replace("#", "2")
            self.submit("ann", 1, pattern)
            anns = read(path)
            self.assertIn("not from a sequence of bob's", self.submit("bob", 2, pattern, expect=2).stderr)
            self.assertTrue(read(path) == anns)
            self.submit("ann", 3, pattern)
            self.assertFalse(read(path) == anns)
            self.submit(None, 4, pattern)
            self.submit("ann", 5, pattern, expect=2)

    def test_in_a_folder(self):
        self.start_secure_farm()
        self.check_owners(lambda path: (self.outputs / path).read_bytes())

    def test_in_a_share_with_no_extended_attributes(self):
        self.outputs.mkdir()
        if subprocess.call(["mount", "-t", "ramfs", "none", self.outputs]) != 0:
            self.skipTest("it may not mount a small disk")
        self.addCleanup(subprocess.run, ["umount", "--lazy", self.outputs])
        self.start_secure_farm()
        self.check_owners(lambda path: (self.outputs / path).read_bytes())
        self.assertEqual(len(self.written()), 4)

    def test_in_a_bucket(self):
        s3 = S3Server.for_test(self)
        self.enterContext(unittest.mock.patch.dict(os.environ, s3.environment))
        self.start_secure_farm(outputs=s3.location("show"))
        self.check_owners(lambda path: s3.request("GET", f"show/{path}")[1])
        s3.request("PUT", "other/1.exr", b"a final")
        self.assertIn("backslash", self.submit("ann", 1, r"..\other\#.exr", expect=2).stderr)
        for pattern in ("%2e%2e/other/#.exr", "..%2Fother/#.exr", "..%5Cother/#.exr"):
            self.submit("ann", 1, pattern)
        self.assertEqual(s3.request("GET", "other/1.exr")[1], b"a final")

    def test_of_archived_files(self):
        bucket = SlowBucket(self)
        self.start_secure_farm(outputs=bucket.LOCATION)
        self.submit("ann", 1, "#.exr")
        bucket.archived.update(bucket.objects)
        self.submit("bob", 2, "#.exr", expect=2)
        self.submit("ann", 2, "#.exr")

    def test_a_plate_or_a_copy_is_nobodys_even_if_it_comes_after_the_submit(self):
        self.start_secure_farm()
        self.submit("ann", 1, "draft.#.exr")
        shutil.copy2(self.outputs / "draft.1.exr", self.outputs / "final.1.exr")
        self.submit("ann", 2, "final.#.exr", expect=2)

        away = self.outputs.rename(self.folder / "away")
        number = self.submit("ann", 2, "plate.#.exr", "--aovs", "deep", "--detach").stdout.strip()
        (away / "plate.1.deep.exr").write_text("a plate")
        away.rename(self.outputs)
        self.assertIn("plate.1.deep.exr: this file is not from", self.ferry("wait", number, expect=2).stderr)
        self.assertEqual((self.outputs / "plate.1.deep.exr").read_text(), "a plate")
        self.assertEqual([name for name in self.written() if "plate" in name],
                         ["plate.1.deep.exr", "plate.2.deep.exr", "plate.2.exr"])

    def test_anothers_sequence_is_neither_refined_nor_waited_for(self):
        self.start_secure_farm()
        done = self.submit("ann", 1, "a.#.exr", "--detach").stdout.strip()
        self.ferry("wait", done)
        self.assertIn("is ann's", self.ferry("refine", done, "--spp", 2, "--farm", "bob.json", expect=2).stderr)
        self.ferry("refine", done, "--spp", 2, "--farm", "ann.json")
        self.outputs.rename(self.folder / "away")
        waiting = self.submit("ann", 1, "b.#.exr", "--detach").stdout.strip()
        self.assertIn(f"sequence {waiting}, which is ann's", self.submit("bob", 1, "b.#.exr", "--detach", expect=2).stderr)
        self.assertIn("b.1.deep.exr", self.submit("bob", 1, "b.#.deep.exr", "--detach", expect=2).stderr)
        self.submit("ann", 1, "c.#.deep.exr", "--detach")
        self.submit("bob", 1, "c.#.exr", "--aovs", "deep", "--detach", expect=2)


class Shares(AccessTest):
    def test_a_name_that_some_share_would_misread_is_refused(self):
        self.start_writing_farm(2)
        for pattern, mention in {r"sq10\#.exr": "backslash", ".. /#.exr": "dots and spaces", "a/.Ferry-1/#.exr": "farm's own"}.items():
            self.assertIn(mention, self.submit(None, 1, pattern, expect=2).stderr)

    def test_a_deep_file_that_could_not_be_written_is_refused(self):
        self.start_writing_farm(2)
        (self.outputs / "a.2.deep.exr").symlink_to("published.exr")
        for pattern, mention in {"a.#.exr": "is a link", "new/" + "n" * 249 + ".#.exr": "255"}.items():
            self.assertIn(mention, self.submit(None, 1, pattern, "--aovs", "deep", "--detach", expect=2).stderr)
            self.submit(None, 1, pattern)

    def test_what_is_new_has_the_permissions_and_the_group_of_the_share(self):
        if os.geteuid() != 0:
            self.skipTest("it needs root, to give folders to a group")
        farm = self.start_writing_farm(2, secure=True)
        # Without that capability, a chmod by one who is not in the group clears the set-group-id bit.
        for coordinator in farm.processes("coordinator"):
            farm.kill(coordinator)
            coordinator["command"][:0] = ["setpriv", "--bounding-set=-fsetid"]
            farm.restart(coordinator)
            self.addCleanup(farm.kill, coordinator)
        group = 61003
        for mode, file_mode in {0o2750: 0o640, 0o770: 0o660, 0o777: 0o666, 0o1777: 0o644}.items():
            with self.subTest(f"{mode:o}"):
                share = self.outputs / f"{mode:o}"
                share.mkdir()
                os.chown(share, -1, group)
                share.chmod(mode)
                self.submit(None, 1, f"{mode:o}/a/b/#.exr")
                seen = [(stat.S_IMODE(path.stat().st_mode), path.stat().st_gid) for path in sorted(share.rglob("*"))]
                self.assertEqual(seen, [(mode, group)] * 2 + [(file_mode, group)] * 2)

    def test_the_folder_of_the_frames_is_never_listed(self):
        self.start_writing_farm(2)
        libc, in_access, in_is_dir = ctypes.CDLL(None), 0x1, 0x40000000
        with open(libc.inotify_init1(os.O_NONBLOCK), "rb", buffering=0) as watch:
            self.assertGreater(libc.inotify_add_watch(watch.fileno(), bytes(self.outputs), in_access), 0)
            for samples in (1, 2):
                self.submit(None, samples, "#.exr")
            listing = (in_access | in_is_dir).to_bytes(4, "little") + bytes(8)  # An event with no name.
            self.assertNotIn(listing, watch.read(1 << 20) or b"")
