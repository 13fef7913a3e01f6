"""What other programs make of Ferry's images."""

import pathlib
import shutil
import subprocess

import numpy
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, camera, lambert, scale, square, translate
from test_layers import LIGHTS, VIEW, layer, matte, still_life

FROM_ABOVE = {
    "camera": camera((0, 3, 0), (0, 0, 0), (0, 0, -1), orthographic_height=2),
    "filter": {"shape": "box", "radius": 0.5},
    "resolution": (32, 32),
    "spp": 4,
}


class PictureTest(MadeSceneTest):
    def oiiotool(self, *arguments):
        command = ["oiiotool", *arguments]
        return subprocess.check_output(command, cwd=self.folder, text=True)


class Formats(PictureTest):
    def setUp(self):
        super().setUp()
        scene = Gltf()
        # In reading order, a quarter of the frame each.
        for i, emission in enumerate([0.18, (0.2, 0, 0), 2, (0, 0, 5000)]):
            place = translate(i % 2 - 0.5, 0, i // 2 - 0.5) @ scale(0.5)
            scene.add(square(), lambert(0, emission), place)
        self.command = ["render", scene.write(self.folder), "--shot", self.write_shot(**FROM_ABOVE)]

    def test_a_png_is_the_tone_mapped_crop_marked_as_srgb(self):
        self.ferry(*self.command, "--crop", "15,14,18,17", "--aovs", "depth", "-o", "out.PNG")
        self.assertIn(b"\0\0\0\1sRGB", (self.folder / "out.PNG").read_bytes())
        picture = read_exr(self.folder / "out.PNG")
        self.assertEqual((list(picture.channels), picture.frame), (["R", "G", "B"], (3, 3)))
        (gray, red), (bright, burnt) = (picture.rgb[1:, :2] * 255).round().tolist()
        self.assertEqual([gray, red[1:], burnt], [[118] * 3, [0, 0], [255] * 3])
        self.assertAlmostEqual(red[0], 124, delta=6)
        self.assertTrue(220 < bright[0] == bright[1] == bright[2] < 250, bright)

    def test_an_exr_has_the_chromaticities_of_rec_709(self):
        self.ferry(*self.command, "-o", "out.exr")
        numbers = self.oiiotool("out.exr", "--echo", "{TOP.chromaticities}").split(",")
        primaries_and_white = [0.64, 0.33, 0.3, 0.6, 0.15, 0.06, 0.3127, 0.329]
        numpy.testing.assert_allclose(list(map(float, numbers)), primaries_and_white, atol=1e-6)


class LayerTest(PictureTest):
    COLORS = ("albedo", "light_default", "light_lamps", "light_sky", "light_sun")

    def setUp(self):
        super().setUp()
        aovs = ("--aovs", "albedo,normal,depth,light_groups,cryptomatte")
        self.image = self.render(still_life(), *aovs, **VIEW, spp=16, lights=LIGHTS)


class InOiiotool(LayerTest):
    def test_it_finds_the_layers(self):
        self.assertIn("CryptoObject", self.oiiotool("--info", "-v", "out.exr"))
        for name in self.COLORS:
            channels = ",".join(f"{channel}={name}.{channel}" for channel in "RGB")
            self.oiiotool("out.exr", "--ch", channels, "-o", "layer.exr")
            found = read_exr(self.folder / "layer.exr").rgb
            numpy.testing.assert_array_equal(found, layer(self.image, name))


class InBlender(LayerTest):
    def test_it_offers_the_layers_as_sockets_and_picks_an_object_by_name(self):
        if not shutil.which("blender"):
            self.skipTest("Blender is not installed")
        script = pathlib.Path(__file__).parents[1] / "blender_layers.py"
        command = ["blender", "--background", "--factory-startup", "--python-exit-code", "1"]
        command += ["--threads", "2", "--python", script, "--", self.folder / "out.exr", "left ball"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

        image = self.image
        expected = {name: layer(image, name) for name in self.COLORS}
        expected["Combined"] = image.rgb
        expected["normal"] = numpy.stack([image[f"normal.{axis}"] for axis in "XYZ"], -1)
        grays = {"Alpha": image["A"], "depth": image["depth.Z"], "matte": matte(image, "left ball")}
        expected |= {name: numpy.stack([values] * 3, -1) for name, values in grays.items()}
        for name, values in expected.items():
            self.assertGreater(values.std(), 0, name)
            found = read_exr(self.folder / f"sockets/{name}.1.exr").rgb
            numpy.testing.assert_allclose(found, values, atol=1e-6, err_msg=name)
