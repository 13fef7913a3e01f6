"""Cut-outs that are larger together than a worker's memory for geometry."""

import numpy
from farm import FarmTest
from made_scenes import Gltf, MadeSceneTest, camera, lambert, square, translate

SIDE = 2048
PIXELS = 32


class LargeMasks(FarmTest, MadeSceneTest):
    def setUp(self):
        """Eight black veils of 4 MB each lie over a lamp. Each pixel looks through one texel of each."""
        super().setUp()
        scene = Gltf().add(square(), lambert(0, 1), translate(0, -1, 0))
        random = numpy.random.default_rng(1)
        self.expected = 1
        for layer in range(8):
            image = numpy.zeros((SIDE, SIDE, 4), numpy.uint8)
            image[..., 3] = random.integers(0, 64, (SIDE, SIDE))
            veil = lambert(0) | {"alphaMode": "BLEND"}
            veil["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(image)
            scene.add(square(), veil, translate(0, -0.1 * layer, 0))
            self.expected *= 1 - image[..., 3] / 255
        self.ferry("bake", scene.write(self.folder), "-o", "baked")
        view = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=2 * PIXELS / SIDE)
        shot = self.write_shot(camera=view, filter={"shape": "box", "radius": 0}, resolution=(PIXELS, PIXELS), spp=1024)
        self.arguments = ("baked", "--shot", shot)

    def test_small_workers_render_them_with_every_texel(self):
        found = self.render("baked", *self.arguments[1:], "--memory", "32MB")["G"]
        middle = slice((SIDE - PIXELS) // 2, (SIDE + PIXELS) // 2)
        numpy.testing.assert_allclose(found, self.expected[middle, middle], atol=5 * 0.5 / 1024**0.5)
        self.start_farm(2, memory="64MB")
        self.assert_farm_renders(self.arguments, "out.exr")
        self.ferry("verify", *self.job_numbers(), "--crops", 1)


class Thresholds(FarmTest, MadeSceneTest):
    def bake_veils(self, count, alphas_of):
        """Each is 1,024 texels wide, and has edges all over. Returns the sizes of the masks."""
        scene = Gltf().add(square(), lambert(0, 1), translate(0, -1, 0))
        noise = numpy.random.default_rng(1).integers(0, 256, (64, 64))
        for layer in range(count):
            image = numpy.zeros((1024, 1024, 4), numpy.uint8)
            image[..., 3] = numpy.tile(alphas_of(numpy.roll(noise, layer)), (16, 16))
            veil = lambert(0) | {"alphaMode": "MASK", "alphaCutoff": 0.85}
            veil["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(image)
            scene.add(square(), veil, translate(0, -0.01 * layer, 0))
        self.source = scene.write(self.folder)
        self.ferry("bake", self.source, "-o", "baked")
        files = [file for file in (self.folder / "baked").rglob("*") if file.is_file()]
        return [file.stat().st_size for file in files if file.read_bytes().startswith(b"FerryMk")]

    def test_a_black_and_white_mask_takes_a_bit_a_texel(self):
        (size,) = self.bake_veils(1, lambda noise: noise // 128 * 255)
        self.assertLess(size, 1024**2 / 7)

    def test_graded_masks_fit_where_they_would_at_a_bit_a_texel(self):
        self.assertEqual(len(self.bake_veils(40, lambda noise: noise)), 40)
        view = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=2)
        shot = self.write_shot(camera=view, resolution=(PIXELS, PIXELS), spp=4)
        self.assertGreater(self.render("baked", "--shot", shot, "--memory", "32MB")["G"].mean(), 0.05)
        self.start_farm(2, memory="64MB")
        self.assert_farm_renders((self.source, "--shot", shot), "out.exr")
