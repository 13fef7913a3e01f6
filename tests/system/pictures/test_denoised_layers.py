"""--denoise-layers: layers that still add up, a clean alpha, and no halo round a light."""

import json

import numpy

from harness import read_exr
from made_scenes import Gltf, ball, camera, lambert, rotate, scale, square, translate
from sequences import SequenceTest
from test_layers import LIGHTS, VIEW, layer, still_life
from test_pictures import PictureTest

GROUPS = ("default", "lamps", "sky", "sun")
PATHS = ("direct", "indirect", "emission")  # Nothing in the still life transmits.
LAYERS = ("--aovs", "light_groups,diffuse,specular,emission,direct,indirect,direct_*")


def shown(light):
    light = numpy.maximum(light, 0)
    return 255 * (light / (1 + light)) ** (1 / 2.2)


def assert_layers_add_up(image, rtol):
    def check(whole, parts):
        total = sum(layer(image, f"denoised_{name}").astype(float) for name in parts)
        numpy.testing.assert_allclose(total, layer(image, whole), rtol=rtol, atol=1e-6, err_msg=str(parts))

    check("denoised", [f"light_{group}" for group in GROUPS])
    check("denoised", ["diffuse", "specular", "emission"])
    check("denoised", PATHS)
    check("denoised_direct", [f"direct_{group}" for group in GROUPS])


class OneMachine(PictureTest):
    def setUp(self):
        super().setUp()
        self.wheel_python("denoiser")

    def test_layers_are_cleaner_add_up_and_leave_the_denoised_beauty_alone(self):
        shot = VIEW | {"lights": LIGHTS}
        truth = self.render(still_life(), *LAYERS, **shot, spp=256, seed=1)
        image = self.render(still_life(), *LAYERS, "--denoise-layers", "*", **shot, spp=4)
        assert_layers_add_up(image, rtol=1e-5)
        for name in (*(f"light_{group}" for group in GROUPS), "diffuse", "direct", "indirect", "direct_lamps"):
            noisy, clean = (((shown(layer(image, one)) - shown(layer(truth, name))) ** 2).mean() for one in (name, f"denoised_{name}"))
            self.assertLess(clean, noisy * 0.6, name)

        some = self.render(still_life(), *LAYERS, "--denoise-layers", "light_sun", **shot, spp=4)
        self.assertEqual({name.split(".")[0] for name in some.channels if "denoised" in name}, {"denoised", "denoised_light_sun"})
        numpy.testing.assert_equal(layer(some, "denoised"), layer(image, "denoised"))
        self.assertAlmostEqual(layer(some, "denoised_light_sun").mean() / layer(truth, "light_sun").mean(), 1, delta=0.05)

    def test_the_alpha_of_a_transparent_sky_is_clean_and_exact_where_it_is_plain(self):
        scene = Gltf().add(ball(), lambert(0.7))
        view = camera((0, 0, 6), (0, 0, 0), fov=40) | {"lens_radius": 0.25, "focus_distance": 2}
        shot = {"camera": view, "resolution": (96, 80), "transparent_sky": True, "lights": [{"type": "environment"}]}
        truth = self.render(scene, **shot, spp=512, seed=1)["A"]
        image = self.render(scene, "--denoise", **shot, spp=4)
        noisy, clean = (((image[name] - truth) ** 2).mean() for name in ("A", "denoised.A"))
        self.assertLess(clean, noisy / 5)
        numpy.testing.assert_equal(image["denoised.A"][38:42, 46:50], 1)
        numpy.testing.assert_equal(image["denoised.A"][:, :6], 0)

        self.ferry("render", scene.write(self.folder), "--shot", self.write_shot(**shot, spp=4), "--denoise", "-o", "a.png")
        numpy.testing.assert_allclose(read_exr(self.folder / "a.png")["A"], image["denoised.A"], atol=0.51 / 255)

    def test_a_bright_light_has_no_halo(self):
        room = Gltf().add(square(), lambert(0.5), translate(0, 0, -2) @ scale(5), rotate(-90, 1, 0, 0) @ scale(5))
        lamp = {"type": "rectangle", "center": [-0.5, 1.5, 0], "edge_u": [0.5, 0, 0], "edge_v": [0, 0.3, 0], "radiance": 3000}
        shot = {"camera": camera((0, 1, 5), (0, 1, 0), fov=40), "resolution": (192, 128), "crop": (40, 10, 120, 80), "bounces": 2}
        shot["lights"] = [lamp, {"type": "environment", "radiance": 0.1}]
        truth = self.render(room, **shot, spp=512, seed=1).rgb[..., 1]
        clean = layer(self.render(room, "--denoise", **shot, spp=8), "denoised")[..., 1]

        def within(pixels):
            windows = numpy.lib.stride_tricks.sliding_window_view(numpy.pad(truth > 30, pixels), (2 * pixels + 1,) * 2)
            return windows.any((-1, -2))

        ring = within(5) & ~within(1)
        ratios = clean[ring] / truth[ring]
        self.assertTrue(0.75 < ratios.min() and ratios.max() < 1.25, (ratios.min(), ratios.max()))

    def test_a_layer_that_cannot_be_denoised_is_refused_before_anything_is_traced(self):
        render = ("render", still_life().write(self.folder), "--spp", 65536, "-o", "out.exr")
        for aovs, asked, mention in (
            ("direct", "light_*", "alpha, direct"),
            ("depth,albedo", "albedo", "albedo"),
            ("direct,denoised_direct=CDL", "direct", "already"),
        ):
            self.assert_fails([*render, "--aovs", aovs, "--denoise-layers", asked], mention)


class OnAFarm(SequenceTest):
    def test_blocks_of_layers_add_up_in_a_job_and_in_a_sequence(self):
        self.wheel_python("denoiser")
        self.start_writing_farm(2, memory="512MB")
        shot = {**VIEW, "resolution": [260, 70], "lights": LIGHTS, "spp": 2, "half_floats": True, "transparent_sky": True}
        frame = (still_life().write(self.folder), "--shot", self.write("shot.json", json.dumps(shot)), *LAYERS, "--exr-parts")
        self.assert_fails(["submit", *frame, "--denoise-layers", "coat", "-o", "out.exr"], "coat")
        self.assertEqual(self.job_numbers(), [])

        frame = (*frame, "--denoise-layers", "*")
        self.ferry("submit", *frame, "-o", "parts.exr")
        [job] = self.job_numbers()
        self.ferry("wait", job, "--denoise-layers", "*", "--no-exr-parts", "-o", "farm.exr", "--stats", "stats.json")
        self.assertEqual(json.loads((self.folder / "stats.json").read_text())["blocks_denoised_by_workers"], 2)
        self.assert_same_image("parts.exr", "farm.exr")
        self.ferry("verify", job, "--image", "parts.exr")
        self.ferry("diff", "--ignore", "denoised", "farm.exr", self.reference(*frame, "--no-exr-parts"))
        farm, whole = read_exr(self.folder / "farm.exr"), read_exr(self.folder / "reference.exr")
        assert_layers_add_up(farm, rtol=2e-3)
        self.assertEqual(list(farm.channels), list(whole.channels))
        for name in farm.channels:
            if name.startswith("denoised"):
                self.assertLess(abs(shown(farm[name]) - shown(whole[name])).mean(), 1, name)

        self.deliver(*frame, frames="1")
        self.ferry("diff", "--ignore", "denoised", "farm.exr", self.outputs / "sq10/beauty.0001.exr")
        self.assertNotIn("only in", self.ferry("diff", "farm.exr", self.outputs / "sq10/beauty.0001.exr", expect=None).stdout)
