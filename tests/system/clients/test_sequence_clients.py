"""Sequences from Python, from OpenCue's launcher and in the web page."""

import json
import os
import sys
import time
import unittest.mock

from browser import Browser
from harness import FERRY, ROOT
from local_farm import wait_until
from sequences import PATTERN, SMALL, SequenceTest, write_walk

sys.path += [str(ROOT / "python"), str(ROOT / "examples/opencue")]
import launch

import ferry


class Scripts(SequenceTest):
    def connect(self):
        return ferry.Farm(self.start_writing_farm(2).file, self.timeout, program=str(FERRY))

    def test_python_pushes_sends_and_refines_and_never_sleeps(self):
        farm = self.connect()
        self.assertEqual(farm.push(self.still, name="-still", time=0)["names"], ["-still"])
        changes = json.loads(self.pan[-1].read_text()) | {"resolution": [96, 64], "spp": 1}
        with unittest.mock.patch.object(ferry.time, "sleep", side_effect=AssertionError("it slept")):
            draft = farm.submit("-still", None, changes, frames="1-900x300", write=PATTERN)
            self.assertEqual(draft.wait()["sequence"]["written"], 3)
            draft.refine(2).wait()
            farm.submit("-still", None, changes).wait()
        self.assert_delivered(*self.pan, *SMALL, frames="1-900x300")

        where = {"frames": "1-3", "pattern": "walk/#.exr"}
        farm.submit_file(self.walk, resolution="96x64", spp=2, frames="1-3", write=where["pattern"]).wait()
        self.assert_delivered(self.walk, *SMALL, **where)
        self.assertRaisesRegex(ferry.BadInput, "is a sequence", draft.save, self.folder / "one.exr")
        self.assertRaisesRegex(ferry.BadInput, "absent", farm.push, self.folder / "absent.gltf")
        self.assertRaisesRegex(ferry.BadInput, "path to write", farm.submit, "-still", frames="1-3")
        farm.push(self.walk, name="pose", time=1)
        self.assertRaisesRegex(ferry.BadInput, "stand still", farm.submit, "pose", frames="1-3", write=PATTERN)

    def test_opencue_launches_an_animated_source_and_holds_its_frames_to_one_version(self):
        self.connect()
        variables = {"FERRY_FARM": str(self.farm.file), "PATH": f"{FERRY.parent}:{os.environ['PATH']}"}
        arguments = ["launch.py", str(self.walk), "1-9", str(self.folder / "f.#.exr"), "--show", "demo"]
        with (
            unittest.mock.patch.dict(os.environ, variables),
            unittest.mock.patch.object(sys, "argv", arguments),
            unittest.mock.patch.object(launch, "launch") as launched,
        ):
            launch.main()
        launched_at = time.time()
        command = " ".join([*launched.call_args.args[3], *map(str, SMALL)])

        def run_frame(frame, expect):
            cue = {"CUE_IFRAME": str(frame), "CUE_LAYER_ID": "3f2a-91", "CUE_USER": "ann"}
            return self.ferry("-c", command, program="sh", env=variables | cue, expect=expect).stderr

        launched_with = self.walk.stat()
        self.walk.write_text(self.walk.read_text())
        wait_until(lambda: self.walk.touch() or self.walk.stat().st_mtime > launched_at, "a later time")
        self.assertIn("has changed since the sequence began", run_frame(7, 2))
        os.utime(self.walk, ns=(launched_with.st_atime_ns, launched_with.st_mtime_ns))
        run_frame(7, 0)
        self.assert_same_image("f.7.exr", self.reference(self.walk, *SMALL, "--time", 7))
        published = write_walk(self.folder / "older.gltf", {0: 1, 2000: 200})
        os.utime(published, (0, 0))
        published.replace(self.walk)
        self.assertIn("has changed since the sequence began", run_frame(9, 2))


class Page(SequenceTest):
    def test_it_shows_a_strip_and_pauses_cancels_and_refines(self):
        url = self.start_writing_farm(2).leader()[1]
        browser = self.enterContext(Browser(self.folder))
        pattern = "<img src=x onerror=alert(1)>/#.exr"
        done = self.send(*self.pan, *SMALL, frames="1-5x2", pattern=pattern)
        browser.open(url, "queue")
        browser.await_text(f"#job-{done}", "3 / 3 frames")
        browser.await_text(f"#job-{done} .title", pattern)
        browser.open(url, f"jobs/{done}")
        wait_until(lambda: browser.texts(".strip .done") == ["1", "3", "5"], "the strip")
        browser.press("Refine to this many spp")
        wait_until(lambda: len(self.job_numbers()) == 2, "the refinement")
        self.ferry("wait", self.job_numbers()[1])
        self.assert_delivered(*self.pan, "--resolution", "96x64", "--spp", 8, frames="1-5x2", pattern=pattern)

        endless = self.send(*self.pan, "--resolution", "96x64", "--spp", 65536, frames="1-2000")
        browser.open(url, f"jobs/{endless}")
        wait_until(lambda: browser.texts(".strip a") == ["1", "2", "3"], "three frames that are traced")
        self.assertIn("28 to 1976", browser.texts(".strip .queued"))
        browser.press("Pause")
        self.await_status(endless, lambda status: status["paused_by_request"], "the pause")
        browser.find(".strip a").click()
        browser.await_text("aside", "Frame of")
        self.assertEqual(browser.faults(), [])
        self.ferry("cancel", endless)
        browser.await_text("h1", f"Sequence {endless}cancelled")
