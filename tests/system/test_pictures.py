"""What other programs make of Ferry's images."""

import subprocess

import numpy
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, camera, lambert, scale, square, translate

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
