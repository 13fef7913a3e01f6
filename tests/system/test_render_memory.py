"""`ferry render` stays within --memory."""

import json

from harness import FerryTest


class ManyThreads(FerryTest):
    def test_it_uses_no_more_than_its_memory_affords(self):
        self.ferry("generate", "harbor", "--size", "20MB", "--threads", 2, "-o", "baked")
        frame = ("--shot", "aerial", "--resolution", "512x288", "--spp", 4, "--bounces", 1)
        self.ferry("render", "baked", *frame, "--memory", "100MB", "--threads", 200, "-o", "a.exr", "--stats", "a.json")
        self.assert_memory_under(json.loads((self.folder / "a.json").read_text())["peak_bytes"], 100 << 20)
