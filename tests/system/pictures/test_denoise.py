"""--denoise, against a closed form and against Intel's own program."""

import os
import subprocess

import numpy
from farm import FarmTest
from harness import WHEELS, read_exr, write_exr
from made_scenes import Gltf, MadeSceneTest, camera, cube, lambert
from test_layers import LIGHTS, VIEW, layer, still_life
from test_pictures import PictureTest


class WithoutTheWheel(MadeSceneTest):
    def test_it_says_what_to_run_before_it_renders(self):
        command = ["render", still_life().write(self.folder), "--spp", 65536, "--denoise"]
        bare = os.environ | {"FERRY_WHEELS": str(self.folder / "nothing")}
        self.assert_fails([*command, "-o", "out.exr"], "./run wheels denoiser", expect=1, env=bare)


class Denoise(PictureTest):
    def setUp(self):
        super().setUp()
        self.wheel_python("denoiser")

    def by_intel(self, *options, **images):
        command = [next(WHEELS.glob("denoiser/**/oidnDenoise")), "--device", "cpu", "--threads", "2"]
        for role, values in images.items():
            head = f"PF\n{values.shape[1]} {values.shape[0]}\n-1.0\n".encode()
            command += [f"--{role}", self.write(f"{role}.pfm", head + values[::-1].tobytes())]
        subprocess.run([*command, *options, "-o", "o.pfm"], cwd=self.folder, check=True, capture_output=True)
        result = (self.folder / "o.pfm").read_bytes()[-values.nbytes :]
        return numpy.frombuffer(result, "<f4").reshape(values.shape)[::-1]

    def test_a_noisy_furnace_becomes_its_closed_form(self):
        """In a box that emits 1 and reflects 0.7, the radiance is 1 / 0.3 everywhere."""
        box = Gltf().add(cube().inside_out(), lambert(0.7, emission=1))
        view = {"camera": camera((0, 0, 0), (0.3, 0.2, 1)), "resolution": (96, 64)}
        image = self.render(box, "--denoise", **view, spp=2, bounces=64)
        noisy, smooth = (abs(rgb * 0.3 - 1).mean() for rgb in (image.rgb, layer(image, "denoised")))
        self.assertLess(smooth, min(0.03, noisy / 4))

    def test_a_flat_field_stays_flat_in_the_narrowest_crops(self):
        box = Gltf().add(cube().inside_out(), lambert(0, emission=1))
        view = {"camera": camera((0, 0, 0), (0, 0, 1)), "resolution": (64, 64)}
        for crop in ("9,9,10,10", "0,9,64,10", "9,0,10,64", "9,9,11,12"):
            image = self.render(box, "--denoise", "--crop", crop, **view, spp=2)
            numpy.testing.assert_allclose(layer(image, "denoised"), 1, atol=0.05, err_msg=crop)

    def test_it_stays_flat_to_the_corners_of_any_frame(self):
        box = Gltf().add(cube().inside_out(), lambert(0, emission=1))
        for size in ((64, 64), (64, 40), (47, 32), (41, 25)):
            image = self.render(box, "--denoise", camera=camera((0, 0, 0), (0, 0, 1)), resolution=size, spp=2)
            numpy.testing.assert_allclose(layer(image, "denoised"), 1, atol=0.05, err_msg=str(size))

    def test_a_narrow_crop_is_denoised_too(self):
        box = Gltf().add(cube().inside_out(), lambert(0.7, emission=1))
        view = {"camera": camera((0, 0, 0), (0, 0, 1), fov=20), "resolution": (64, 64)}
        image = self.render(box, "--denoise", "--crop", "0,9,64,21", **view, spp=2, bounces=64)
        noisy, smooth = (abs(rgb * 0.3 - 1).mean() for rgb in (image.rgb, layer(image, "denoised")))
        self.assertLess(smooth, noisy / 4)

    def test_the_layer_is_what_intels_program_makes_of_the_beauty_and_the_guides(self):
        image = self.render(still_life(), "--denoise", "--crop", "3,5,44,30", **VIEW, spp=4, lights=LIGHTS)
        normal = numpy.stack([image[f"normal.{axis}"] for axis in "XYZ"], -1)
        color, albedo, normal = (
            numpy.pad(values, ((16, 16), (16, 16), (0, 0)), "reflect")
            for values in (image.rgb, layer(image, "albedo"), normal)
        )
        balanced = ("--quality", "balanced")
        guides = {"alb": self.by_intel(*balanced, alb=albedo), "nrm": self.by_intel(*balanced, nrm=normal)}
        expected = self.by_intel("--clean_aux", hdr=color, **guides)[16:-16, 16:-16]
        numpy.testing.assert_allclose(layer(image, "denoised"), expected, rtol=1e-4)

    def test_a_draft_is_one_pass_of_intels_middle_network(self):
        image = self.render(still_life(), "--denoise-draft", **VIEW, spp=4, lights=LIGHTS)
        normal = numpy.stack([image[f"normal.{axis}"] for axis in "XYZ"], -1)
        inputs = {"hdr": image.rgb, "alb": layer(image, "albedo"), "nrm": normal}
        inputs = {role: numpy.pad(values, ((16, 16), (16, 16), (0, 0)), "reflect") for role, values in inputs.items()}
        expected = self.by_intel("--quality", "balanced", **inputs)[16:-16, 16:-16]
        numpy.testing.assert_allclose(layer(image, "denoised"), expected, rtol=1e-4)

    def test_the_beauty_stays_exact_and_a_png_shows_the_denoised_layer(self):
        shot = self.write_shot(**VIEW, spp=2, lights=LIGHTS)
        render = ("render", still_life().write(self.folder), "--shot", shot)
        for name, options in (("plain", ()), ("denoised", ("--denoise",))):
            for extension in ("exr", "png"):
                self.ferry(*render, *options, "-o", f"{name}.{extension}")
        self.ferry("diff", "plain.exr", "denoised.exr", expect=1)
        self.ferry("diff", "--ignore", "denoised,albedo,normal", "plain.exr", "denoised.exr")

        # The PNG is a function of the layer that it shows, and rises with each of its channels.
        light = layer(read_exr(self.folder / "denoised.exr"), "denoised").reshape(-1, 3)
        brighter = (light[:, None] >= light[None]).all(-1)
        for name, follows in (("denoised", True), ("plain", False)):
            codes = 255 * read_exr(self.folder / f"{name}.png").rgb.sum(-1).ravel()
            self.assertEqual((codes[:, None] - codes[None])[brighter].min() > -8, follows)


class OnAFarm(FarmTest, MadeSceneTest):
    processors = 4

    def test_every_command_that_writes_an_image_denoises_it(self):
        self.wheel_python("denoiser")
        self.start_farm(2)
        frame = (self.make_harbor(), "--resolution", "96x54")
        reference = self.reference(*frame, "--spp", 4, "--denoise")
        self.assert_farm_renders((*frame, "--spp", 4, "--denoise"), reference)

        job = self.detach(*frame, "--spp", 4, "--denoise")
        for command in ("wait", "preview"):
            self.ferry(command, job, "--denoise", "-o", f"{command}.exr")
            self.assert_same_image(f"{command}.exr", reference)
        self.assertIn("not checked", self.ferry("verify", job, "--image", "wait.exr").stdout)

        channels = read_exr(self.folder / "wait.exr").channels
        write_exr(self.folder / "other.exr", channels | {"denoised.G": channels["G"]})
        self.assertIn("--ignore denoised", self.ferry("diff", "other.exr", reference, expect=1).stdout)
        write_exr(self.folder / "wrong.exr", channels | {"G": channels["denoised.G"]})
        self.ferry("verify", job, "--image", "wrong.exr", expect=1)

        self.ferry("refine", job, "--spp", 8, "--denoise", "-o", "more.exr")
        self.assert_same_image("more.exr", self.reference(*frame, "--spp", 8, "--denoise"))

        unguided = self.ferry("wait", self.detach(*frame, "--spp", 1), "--denoise", "-o", "bare.exr")
        self.assertIn("no albedo and normal", unguided.stderr)
        self.assertIn("denoised.R", read_exr(self.folder / "bare.exr").channels)
