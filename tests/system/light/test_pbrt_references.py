"""Four published scenes, against pbrt-v4's own pictures of them."""

import numpy
from made_scenes import MadeSceneTest

LUMINANCE = (0.2126, 0.7152, 0.0722)
BLOCK = 16
BOUNCES = 8  # The references were made with this many, whatever the scenes ask for.


def read_pfm(path):
    with open(path, "rb") as file:
        kind, size, byte_order = (file.readline().split() for _ in range(3))
        assert kind == [b"PF"] and float(byte_order[0]) < 0
        return numpy.fromfile(file, "<f4").reshape(int(size[1]), int(size[0]), 3)[::-1].astype(float)


def block_differences(image, reference):
    """For each block and channel, as a share of its brightness; the darkest are not held to it."""

    def blocks(pixels):
        return pixels.reshape(-1, BLOCK, pixels.shape[1] // BLOCK, BLOCK, 3).mean((1, 3))

    found, expected = blocks(image), blocks(reference)
    floor = 0.1 * numpy.median(expected)
    return abs(found - expected) / (expected.max(-1, keepdims=True) + floor)


def nearly_worst(differences):
    """Both pictures have a few fireflies, each of which spoils a block."""
    return numpy.percentile(differences, 97)


class References(MadeSceneTest):
    processors = 4

    def compare(self, name, samples, luminance, typical, worst):
        reference = read_pfm(self.sample_scene(f"{name}/pbrt-reference.pfm"))
        height, width, _ = reference.shape
        scene = self.sample_scene(f"{name}/scene-v4.pbrt")
        options = ("--resolution", f"{width}x{height}", "--spp", samples, "--bounces", BOUNCES)
        image = self.render(scene, *options)

        ratio = image.luminance.mean() / (reference @ LUMINANCE).mean()
        differences = block_differences(image.rgb, reference)
        print(f"{name}: luminance {ratio:.4f} of pbrt's; blocks differ by", end=" ")
        print(f"{differences.mean():.4f} on average and {nearly_worst(differences):.4f} nearly at worst")
        self.assertAlmostEqual(ratio, 1, delta=luminance)
        self.assertLess(differences.mean(), typical)
        self.assertLess(nearly_worst(differences), worst)
        for wrong in (image.rgb[:, ::-1], image.rgb[::-1], numpy.roll(image.rgb, 4, 1)):
            self.assertGreater(nearly_worst(block_differences(wrong, reference)), worst)

    def test_cornell_box(self):
        self.compare("cornell-box", 64, luminance=0.03, typical=0.03, worst=0.15)

    def test_veach_mis(self):
        self.compare("veach-mis", 64, luminance=0.06, typical=0.06, worst=0.2)

    def test_coffee(self):
        self.compare("coffee", 64, luminance=0.06, typical=0.06, worst=0.2)

    def test_kitchen(self):
        self.compare("kitchen", 64, luminance=0.06, typical=0.06, worst=0.2)
