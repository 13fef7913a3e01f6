"""One path has one last writer: the later sequence, whatever became of the earlier one."""

import os
import socket
import unittest.mock

from harness import read_exr
from local_farm import PATIENCE_SECONDS, wait_until
from s3_server import S3Server
from sequences import SequenceTest
from slow_bucket import SlowBucket

TINY = ("--resolution", "16x16")


class LastWriterTest(SequenceTest):
    def order(self, samples, pattern, *more, frames="1"):
        return self.send(*self.pan, *TINY, "--spp", samples, *more, frames=frames, pattern=pattern)

    def finish(self, *order, **frames):
        number = self.order(*order, **frames)
        self.ferry("wait", number)
        return self.counts(number)

    def order_paused(self, *order, **frames):
        """The outputs are away until it is paused, so it has written nothing."""
        away = self.outputs.rename(self.folder / "away")
        number = self.order(*order, **frames)
        self.await_status(number, lambda s: "No such file" in s["reason"], "its first look")
        self.ferry("pause", number)
        away.rename(self.outputs)
        return number

    def samples_in(self, path):
        return int(read_exr(self.outputs / path).attributes["ferry:samples"])


class ByPaths(LastWriterTest):
    def test_the_later_waits_whatever_the_numbers_and_the_patterns(self):
        self.start_writing_farm(2)
        for (old_frames, old), (new_frames, new), path in (
            (("1", "poster.exr"), ("2", "./poster.exr"), "poster.exr"),
            (("1-3", "a.1###.exr"), ("1002", "a.####.exr"), "a.1002.exr"),
            (("1-3", "b#/7.exr"), ("7", "b2/#.exr"), "b2/7.exr"),
            (("1", "Char.exr"), ("1", "char.exr"), "char.exr"),
        ):
            with self.subTest(path):
                earlier = self.order_paused(1, old, frames=old_frames)
                later = self.order(2, new, frames=new_frames)
                status = self.await_status(later, lambda s: "to write" in s["reason"] or s["state"] == "done", "its turn")
                self.assertIn(f"sequence {earlier} is to write {path} first", status["reason"])
                self.ferry("resume", earlier)
                for number in (earlier, later):
                    self.ferry("wait", number)
                self.assertEqual(self.samples_in(path), 2)

    def test_a_deep_file_does_not_replace_a_later_sequences_file_of_that_name(self):
        self.start_writing_farm(2)
        earlier = self.order_paused(1, "a.exr", "--aovs", "deep")
        self.finish(2, "a.deep.exr")
        later = (self.outputs / "a.deep.exr").read_bytes()
        self.ferry("resume", earlier)
        self.ferry("wait", earlier)
        self.assertTrue((self.outputs / "a.deep.exr").read_bytes() == later)
        self.assertEqual((self.samples_in("a.exr"), self.written()), (1, ["a.deep.exr", "a.exr"]))


class InABucket(LastWriterTest):
    def start_with_bucket(self, conditions="kept"):
        self.bucket = SlowBucket(self, conditions)
        return self.start_writing_farm(2, outputs=SlowBucket.LOCATION)

    def order_held(self, *order):
        """Returns once the sequence's one write has reached the bucket, which keeps it waiting."""
        held = self.bucket.hold_next_write()
        self.addCleanup(held.may_go.set)
        number = self.order(*order)
        self.assertTrue(held.has_come.wait(PATIENCE_SECONDS))
        return number, held

    def outlive_a_leader(self, paths, cancels, meanwhile=lambda: None):
        """A dead leader's writes arrive after later sequences' files. Returns those files, and how many were replaced."""
        writes = {path: self.order_held(1, path, "--artist", path) for path in paths}
        for number, _ in writes.values() if cancels else ():
            self.ferry("cancel", number)
        self.farm.kill(self.farm.leader()[0])
        for path in paths:
            self.finish(4, path)
        delivered = {path: self.bucket[path] for path in paths}
        meanwhile()
        return delivered, sum(held.let_go() for _, held in writes.values())

    def has(self, files):
        return all(self.bucket[path] == data for path, data in files.items())

    def test_a_dead_leaders_writes_replace_no_later_file(self):
        self.start_with_bucket()
        self.finish(2, "old.exr")
        self.assertEqual(self.outlive_a_leader(["new.exr", "old.exr", "new.png"], cancels=False)[1], 0)

    def test_nor_one_that_the_later_sequence_found_unchanged(self):
        self.start_with_bucket()
        paths = ["same.exr", "same.png"]
        for path in paths:
            self.finish(4, path)
        png = self.bucket["same.png"]
        self.assertEqual(self.outlive_a_leader(paths, cancels=True)[1], 0)
        self.assertTrue(self.bucket["same.png"] == png)
        writes = self.bucket.writes
        self.assertEqual([self.finish(4, path)["unchanged"] for path in paths], [1, 1])
        self.assertEqual(self.bucket.writes, writes)

    def test_a_server_that_ignores_conditions_is_given_the_later_files_again(self):
        for cancels in (False, True):
            self.start_with_bucket("ignored")
            self.finish(4, "same.exr")
            delivered, replaced = self.outlive_a_leader(["new.exr", "new.png", "same.exr"], cancels)
            self.assertEqual(replaced, 3)
            wait_until(lambda files=delivered: self.has(files), "the repair")

    def test_so_it_is_after_a_write_that_was_given_up(self):
        self.start_with_bucket("ignored")
        first, held = self.order_held(1, "a.exr")
        held.connection.shutdown(socket.SHUT_RDWR)
        self.ferry("wait", first)
        self.finish(4, "a.exr")
        delivered = {"a.exr": self.bucket["a.exr"]}
        self.assertTrue(held.let_go())
        wait_until(lambda: self.has(delivered), "the repair")

    def test_but_not_if_the_next_leader_dies_too(self):
        farm = self.start_with_bucket("ignored")
        delivered, _ = self.outlive_a_leader(["new.exr"], False, lambda: farm.kill(farm.leader()[0]))
        with self.known_bug("late-write-to-a-bucket-without-conditions"):
            self.assertTrue(self.has(delivered))

    def test_a_cancelled_sequences_write_is_awaited_where_the_server_has_no_conditions(self):
        self.start_with_bucket("refused")
        mistake, held = self.order_held(1, "a.exr")
        self.ferry("cancel", mistake)
        later = self.order(4, "a.exr")
        self.finish(4, "b.exr", "--artist", "bob")
        held.let_go()
        self.ferry("wait", later)
        self.outputs.mkdir()
        (self.outputs / "a.exr").write_bytes(self.bucket["a.exr"])
        self.assertEqual(self.samples_in("a.exr"), 4)

    def test_a_dead_leader_leaves_no_frame_in_its_temporary_folder(self):
        temporary = self.folder / "temporary"
        (temporary / ".ferry-frame.1.draft").mkdir(parents=True)
        (temporary / ".ferry-frame.1.draft/frame").write_text("half made")
        self.enterContext(unittest.mock.patch.dict(os.environ, TMPDIR=str(temporary)))
        self.start_with_bucket()
        self.order_held(1, "a.exr")
        self.assertEqual(list(temporary.rglob("frame")), [])

    def test_a_real_server_takes_an_unchanged_png_again_in_parts(self):
        s3 = S3Server.for_test(self)
        self.enterContext(unittest.mock.patch.dict(os.environ, s3.environment))
        self.start_writing_farm(2, outputs=s3.location("show"))
        self.finish(4, "a b.png")
        png = s3.request("GET", "show/a%20b.png")[1]
        self.ferry("cancel", self.send(*self.pan, "--resolution", "512x512", "--spp", 65536, frames="1", pattern="a b.png"))
        for _ in range(2):
            self.assertEqual(self.finish(4, "a b.png")["unchanged"], 1)
        self.assertTrue(s3.request("GET", "show/a%20b.png")[1] == png)
        self.assertRegex(s3.request("GET", "?list-type=2&prefix=show")[1].decode(), "<ETag>[^<]*-1[^<]*</ETag>")

    def test_an_archived_frame_is_replaced(self):
        self.start_with_bucket()
        self.finish(1, "a.exr")
        self.bucket.archived.add("show/a.exr")
        number = self.order(2, "a.exr")
        self.assertEqual(self.await_status(number, lambda s: s["state"] in ("done", "paused"), "an end")["reason"], "")
        self.assertEqual(self.bucket.archived, set())


class AfterARestore(LastWriterTest):
    def test_the_backups_sequences_leave_the_files_of_forgotten_later_ones(self):
        store = self.folder / "store"
        self.start_writing_farm(2, store=store)
        patterns = ("new.#.exr", "new.#.png", "same.#.exr", "same.#.png")
        for pattern in patterns[2:]:
            self.finish(4, pattern)
        drafts = [self.order_paused(1, pattern, frames="1-2") for pattern in patterns]
        backup = self.ferry("backup").stdout.strip()
        for number, pattern in zip(drafts, patterns):
            self.ferry("cancel", number)
            self.finish(4, pattern)
        delivered = {path: path.read_bytes() for path in self.outputs.iterdir()}

        self.start_writing_farm(2, store=store)
        self.ferry("restore", backup)
        for number in drafts:
            self.ferry("resume", number)
            self.ferry("wait", number)
        self.assertEqual([path.name for path, data in delivered.items() if path.read_bytes() != data], [])
        self.assertEqual(self.samples_in("new.2.exr"), 1)
        self.finish(8, "new.#.exr")
        self.assertEqual(self.samples_in("new.1.exr"), 8)

    def test_a_replaced_farm_that_lacks_its_store_writes_nothing(self):
        store, mount = self.folder / "store", self.folder / "mount"
        store.mkdir()
        mount.symlink_to(store)
        old = self.start_writing_farm(2, store=mount)
        self.outputs.rmdir()
        first = self.order(1, "a.#.exr", frames="1-2")
        backup = self.ferry("backup").stdout.strip()
        self.start_writing_farm(2, store=store, outputs=self.folder / "elsewhere")
        self.ferry("restore", backup)
        self.ferry("cancel", first)
        self.assertEqual(self.status()["outputs"], str(self.folder / "elsewhere"))
        self.farm.down()

        mount.unlink()
        self.outputs.mkdir()
        self.farm = old
        for process in old.record["processes"]:
            old.restart(process)
        self.await_status(first, lambda s: "the store" in s["reason"] or s["sequence"]["written"], "its reason")
        self.assertEqual(self.written(), [])


class Location(LastWriterTest):
    def restart_with(self, coordinator, *outputs):
        self.farm.kill(coordinator)
        command = coordinator["command"]
        if "--outputs" in command:
            del command[command.index("--outputs") : command.index("--outputs") + 2]
        command += [word for place in outputs for word in ("--outputs", str(place))]
        self.farm.restart(coordinator)
        self.addCleanup(self.farm.kill, coordinator)

    def test_the_outputs_move_only_once_the_coordinators_agree(self):
        farm = self.start_writing_farm(2)
        other = self.folder / "other"
        other.mkdir()
        first, _ = farm.leader()
        (second,) = (one for one in farm.processes("coordinator") if one is not first)
        self.restart_with(second, other)
        farm.kill(first)
        self.finish(1, "a.exr")
        self.assertEqual((self.written(), list(other.iterdir())), (["a.exr"], []))
        self.assertIn(f"has the --outputs {other}", self.ferry("doctor", "farm", expect=1).stdout)

        self.restart_with(first, other)
        wait_until(lambda: self.status()["outputs"] == str(other), "the move")
        for coordinator in (first, second):
            self.restart_with(coordinator)
        self.finish(1, "b.exr")
        self.assertEqual(list(other.iterdir()), [other / "b.exr"])

    def rename(self, coordinator, name, outputs):
        self.farm.kill(coordinator)
        coordinator["command"][coordinator["command"].index("--name") + 1] = name
        self.restart_with(coordinator, outputs)

    def test_only_a_coordinator_that_runs_can_second_a_move(self):
        farm = self.start_writing_farm(2)
        other = self.folder / "other"
        other.mkdir()
        first, _ = farm.leader()
        (second,) = (one for one in farm.processes("coordinator") if one is not first)
        farm.kill(first)
        for name in ("pod-a", "pod-b"):
            self.rename(second, name, other)
            self.finish(1, f"{name}.exr")
        self.assertEqual(self.written(), ["pod-a.exr", "pod-b.exr"])
        self.rename(first, "pod-c", other)
        wait_until(lambda: self.status()["outputs"] == str(other), "the move")
