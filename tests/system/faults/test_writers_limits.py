"""The leader writes files within its memory, and no frame's file holds up the others for good."""

import ctypes
import os
import pathlib
import re

from harness import read_exr
from local_farm import wait_until
from sequences import SequenceTest

MEGABYTE = 1 << 20
MNT_DETACH = 2


class Memory(SequenceTest):
    def growth_of_the_leader(self, *order, **where):
        status = pathlib.Path(f"/proc/{self.farm.leader()[0]['pid']}/status")
        before = int(re.search(r"VmHWM:\s*(\d+) kB", status.read_text())[1]) << 10
        self.deliver(*order, frames="1", **where)
        return (int(re.search(r"VmHWM:\s*(\d+) kB", status.read_text())[1]) << 10) - before

    def test_a_wide_frame_with_many_parts_is_compressed_a_few_at_a_time(self):
        self.start_writing_farm(2, memory="512MB")
        layers = ",".join(f"layer{number}=CDL" for number in range(30))
        frame = (self.still, "--time", 0, "--resolution", "7680x256", "--spp", 1, "--bounces", 1, "--aovs", layers,
                 "--exr-compression", "dwab")
        refusal = self.ferry("submit", *frame, "--frames", 1, "--write", "a.exr", "--detach", expect=2).stderr
        self.assertIn("ask for --exr-parts", refusal)
        self.assert_memory_under(self.growth_of_the_leader(*frame, "--exr-parts"), 512 * MEGABYTE)

    def test_the_leader_denoises_in_blocks(self):
        self.wheel_python("denoiser")
        self.start_writing_farm(2)
        frame = (self.still, "--time", 0, "--resolution", "768x768", "--spp", 1, "--denoise")
        self.assert_memory_under(self.growth_of_the_leader(*frame), 320 * MEGABYTE)
        blocks = read_exr(self.outputs / "sq10/beauty.0001.exr")
        self.ferry("render", *frame, "-o", "whole.exr")
        whole = read_exr(self.folder / "whole.exr")["denoised.G"]
        self.assertLess(abs(blocks["denoised.G"] - whole).mean(), abs(blocks["G"] - whole).mean() / 10)


class HungShare(SequenceTest):
    def test_sequences_go_on_once_it_is_unmounted(self):
        self.start_writing_farm(2)
        libc, share = ctypes.CDLL(None), bytes(self.outputs)
        if not os.access("/dev/fuse", os.W_OK):
            self.skipTest("it may not mount a file system")
        server = self.enterContext(open("/dev/fuse", "r+b", buffering=0))  # It never answers.
        if libc.mount(b"hung", share, b"fuse", 0, f"fd={server.fileno()},rootmode=40000,user_id=0,group_id=0".encode()):
            self.skipTest("it may not mount a file system")
        self.addCleanup(libc.umount2, share, MNT_DETACH)
        frame = (*self.pan, "--resolution", "16x16", "--spp", 1)
        number = self.send(*frame, frames="1-9")
        self.await_status(number, lambda s: "for the outputs to show" in s["reason"], "the hang")
        libc.umount2(share, MNT_DETACH)
        wait_until(lambda: self.status(number)["state"] == "done", "the sequence")
        self.assert_delivered(*frame, frames="1-9")
