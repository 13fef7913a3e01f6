"""`ferry render` stays within --memory."""

import json
import re

import numpy
from harness import FerryTest, write_exr


class ManyThreads(FerryTest):
    def test_it_uses_no_more_than_its_memory_affords(self):
        self.ferry("generate", "harbor", "--size", "20MB", "--threads", 2, "-o", "baked")
        frame = ("--shot", "aerial", "--resolution", "512x288", "--spp", 4, "--bounces", 1)
        self.ferry("render", "baked", *frame, "--memory", "100MB", "--threads", 200, "-o", "a.exr", "--stats", "a.json")
        self.assert_memory_under(json.loads((self.folder / "a.json").read_text())["peak_bytes"], 100 << 20)


class Writing(FerryTest):
    def peak_of(self, *options):
        frame = ("--shot", "aerial", "--spp", 1, "--bounces", 0, "--threads", 2)
        self.ferry("render", "baked", *frame, *options, "--stats", "a.json")
        return json.loads((self.folder / "a.json").read_text())["peak_bytes"]

    def test_an_exr_needs_no_second_copy_of_the_image(self):
        self.ferry("generate", "harbor", "--size", "10MB", "--threads", 2, "-o", "baked")
        # The image takes 62 MB.
        frame = ("--resolution", "1280x720", "--aovs", "albedo,normal,position,depth,light_groups")
        self.assert_memory_under(self.peak_of(*frame, "--memory", "128MB", "-o", "a.exr"), 128 << 20)

    def test_the_caches_leave_room_for_a_png(self):
        self.ferry("generate", "harbor", "--size", "300MB", "--threads", 2, "-o", "baked")
        peak = self.peak_of("--resolution", "1920x1080", "--memory", "140MB", "-o", "a.png")
        self.assert_memory_under(peak, 140 << 20)

    def test_the_memory_that_a_refusal_names_has_room_for_caches_and_long_rows(self):
        self.ferry("generate", "harbor", "--size", "40MB", "--threads", 2, "-o", "baked")
        frame = ("--resolution", "16000x16", "--aovs", "albedo,normal,position,cryptomatte", "-o", "a.exr")
        refusal = self.ferry("render", "baked", *frame, "--threads", 2, "--memory", "48MB", expect=2).stderr
        asked = float(re.search(r"at least ([\d.]+) MB", refusal)[1])
        self.assert_memory_under(self.peak_of(*frame, "--memory", f"{asked}MB"), asked * 2**20)

    def test_the_memory_that_a_refusal_names_has_room_for_the_threads_that_it_brings(self):
        self.ferry("generate", "harbor", "--size", "10MB", "--threads", 2, "-o", "baked")
        frame = ("--resolution", "1920x1080", "--spp", 1, "--bounces", 0, "--aovs", "albedo,normal,position")
        command = ("render", "baked", *frame, "--threads", 32, "-o", "a.exr", "--memory")
        refusal = self.ferry(*command, "48MB", expect=2).stderr
        self.ferry(*command, re.search(r"at least (\d+) MB", refusal)[1] + "MB")


class Refusals(FerryTest):
    def setUp(self):
        super().setUp()
        self.ferry("generate", "harbor", "--size", "10MB", "--threads", 2, "-o", "baked")

    def render(self, megabytes, *options, expect=0):
        frame = ("--spp", 1, "--bounces", 0, "--threads", 2, "--memory", f"{megabytes}MB", "--stats", "a.json")
        said = self.ferry("render", "baked", *frame, "-o", "a.exr", *options, expect=expect).stderr
        if expect == 0:
            self.assert_memory_under(json.loads((self.folder / "a.json").read_text())["peak_bytes"], megabytes * 2**20)
        return said

    def assert_refused_with_a_figure_that_works(self, megabytes, cause, *options):
        refusal = self.render(megabytes, *options, expect=2)
        self.assertIn(cause, refusal)
        self.render(float(re.search(r"at least ([\d.]+) MB", refusal)[1]), *options)

    def lit_by(self, lights):
        return "--shot", self.write("shot.json", json.dumps({"resolution": [32, 32], "lights": lights}))

    def test_a_sky(self):
        write_exr(self.folder / "sky.exr", dict.fromkeys("RGB", numpy.ones((2048, 4096))))
        self.assert_refused_with_a_figure_that_works(100, "lights", *self.lit_by([{"type": "environment", "image": "sky.exr"}]))

    def test_many_lights(self):
        lamps = [{"type": "point", "position": [i % 300, 900, i // 300], "intensity": 10} for i in range(50000)]
        self.assert_refused_with_a_figure_that_works(64, "lights", *self.lit_by(lamps))

    def test_a_denoiser(self):
        """With a gigabyte, it would take this frame in one tile, and twice the memory."""
        self.wheel_python("denoiser")
        self.assert_refused_with_a_figure_that_works(64, "denoiser", "--resolution", "2400x64", "--denoise")

    def test_a_frame_that_fits_with_little_to_spare_is_not_refused(self):
        frame = ("--resolution", "1280x720", "--spp", 1, "--bounces", 0, "--threads", 16, "-o", "a.png")
        self.ferry("render", "baked", *frame, "--memory", "70MB")
