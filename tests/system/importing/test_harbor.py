"""`ferry generate harbor`, and what its shots promise."""

import json

import numpy
from harness import FerryTest, read_exr

LEAST_RAYS_A_PATH = {"waterfront": 4, "aerial": 4, "street": 4, "market": 8, "dusk": 4}


class Shots(FerryTest):
    processors = 4

    def check_shots(self, size):
        self.ferry("generate", "harbor", "--size", size, "-o", "harbor", "--threads", 4)
        for shot, least_rays in LEAST_RAYS_A_PATH.items():
            with self.subTest(shot):
                self.ferry(
                    *("render", "harbor", "--shot", shot, "--resolution", "160x90", "--spp", 16),
                    *("--threads", 4, "-o", "shot.exr", "--stats", "stats.json"),
                )
                stats = json.loads((self.folder / "stats.json").read_text())
                self.assertGreaterEqual(stats["rays"] / stats["paths"], least_rays)

                image = read_exr(self.folder / "shot.exr")
                self.assertLessEqual(1 - image["A"].mean(), 0.2, "too much sky")
                self.assertGreater(numpy.median(image.luminance), 0.02, "too dark")
                self.assertLess((image.luminance > 1).mean(), 0.1, "burnt out")

    def test_the_smallest_harbor(self):
        self.check_shots("10MB")

    def test_a_harbor_with_most_of_its_detail(self):
        self.check_shots("200MB")


class Usage(FerryTest):
    def test_an_artist_can_turn_the_street_lamps_off(self):
        self.ferry("generate", "harbor", "--size", "10MB", "-o", "harbor")
        shot = json.loads(self.ferry("shot", "harbor", "--shot", "street").stdout)
        self.write("same.json", json.dumps(shot))
        shot["lights"] = [light for light in shot["lights"] if light["name"] != "lamps"]
        self.write("dark.json", json.dumps(shot))

        def render(choice):
            self.ferry("render", "harbor", "--shot", choice, "--resolution", "32x18", "-o", "a.exr")
            return read_exr(self.folder / "a.exr").luminance

        lit = render("street")
        numpy.testing.assert_array_equal(render("same.json"), lit)
        self.assertLess(numpy.median(render("dark.json")), numpy.median(lit) / 2)
        self.assert_fails(["shot", "harbor", "--shot", "beach"], "beach", "waterfront")

    def test_an_impossible_harbor_is_refused_with_what_would_do(self):
        self.assert_fails(["generate", "harbor", "--size", "1MB", "-o", "harbor"], "10.0 MB")
        self.assert_fails(
            ["generate", "harbor", "--size", "1GB", "--triangles", "1G", "-o", "harbor"], "17.9 M"
        )
        self.assert_fails(["generate", "castle", "-o", "castle"], "harbor")
