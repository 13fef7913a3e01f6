"""An image is blurred over about a pixel and no more, whatever shape it is laid on."""

import numpy
from made_scenes import Gltf, MadeSceneTest, camera, lambert, scale, square

BOX = {"shape": "box", "radius": 0.5}
FROM_ABOVE = camera((0, 10, 0), (0, 0, 0), up=(0, 0, -1), orthographic_height=2)


def glowing(pixels, shape, place):
    scene = Gltf()
    material = lambert(0, 1) | {"emissiveTexture": scene.texture(numpy.dstack(3 * [pixels]))}
    return scene.add(shape, material, place)


def bands(rows, columns):
    """Eight, from black at the top."""
    return numpy.tile(numpy.arange(rows)[:, None] * 8 // rows % 2 * 255, (1, columns))


class Colours(MadeSceneTest):
    def test_a_thin_strip_keeps_the_bands_along_it(self):
        for rows, columns, pixels_wide in ((1024, 1024, 1), (1024, 1024, 2), (64, 2048, 16)):
            with self.subTest(rows=rows, columns=columns, pixels_wide=pixels_wide):
                strip = glowing(bands(rows, columns), square(), scale(pixels_wide / 128, 1, 1))
                found = self.render(strip, camera=FROM_ABOVE, filter=BOX, resolution=(128, 128), spp=16, bounces=0)
                along = found["G"].sum(1) / found["A"].sum(1)
                self.assertLess(along[36:44].max(), 0.01)
                self.assertGreater(along[52:60].min(), 0.99)

    def test_lines_that_run_away_along_a_road_stay_sharp(self):
        road = square()
        road.uvs[:, 0] = (road.uvs[:, 0] - 0.5) * 62.5
        scene = glowing(bands(1024, 1024), road, scale(500, 1, 8))
        view = camera((-100, 1.7, 0), (0, 0, 0), fov=10.4)
        found = self.render(scene, camera=view, filter=BOX, resolution=(64, 64), spp=64, bounces=0)["G"]
        self.assertLess(found[32, 34:37].max(), 0.01)
        self.assertGreater(found[32, 27:30].min(), 0.99)

    def test_a_mapping_that_keeps_to_one_column_of_a_palette_has_that_colour(self):
        strip = square()
        strip.uvs[:, 0] = 3 / 16
        scene = glowing(bands(64, 64).T, strip, scale(1 / 64))
        found = self.render(scene, camera=FROM_ABOVE, filter=BOX, resolution=(64, 64), spp=16, bounces=0)
        self.assertAlmostEqual(found["G"].sum() / found["A"].sum(), 1, 3)


class CutOuts(MadeSceneTest):
    def coverage(self, alphas, mode, spp, radius=0.5, **more):
        scene = Gltf()
        material = lambert(0) | {"alphaMode": mode} | more
        pixels = numpy.dstack(4 * [numpy.round(255 * alphas)])
        material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(pixels)
        shot = {"camera": FROM_ABOVE, "resolution": (128, 128), "spp": spp, "bounces": 0}
        return self.render(scene.add(square(), material), filter=BOX | {"radius": radius}, **shot)["A"]

    def test_a_fade_of_four_texels_has_no_steps(self):
        found = self.coverage(numpy.tile(numpy.linspace(0, 1, 4), (4, 1)), "BLEND", 32).mean(0)
        numpy.testing.assert_allclose(found, numpy.clip((numpy.arange(128) + 0.5 - 16) / 96, 0, 1), atol=0.04)

    def test_fine_dots_and_holes_with_no_threshold_keep_their_share(self):
        dots = numpy.tile([[1, 0], [0, 0]], (50, 50))
        for alphas in (dots, 1 - dots):
            self.assertAlmostEqual(self.coverage(alphas, "BLEND", 16).mean(), alphas.mean(), delta=0.01)

    def test_a_hard_diagonal_is_no_staircase(self):
        found = self.coverage(numpy.tri(16), "MASK", 16)
        edge = found.sum(1)[16:-16] - numpy.arange(16, 112)
        self.assertLess(edge.max() - edge.min(), 2.5)

    def test_a_threshold_falls_between_texels_where_their_blend_crosses_it(self):
        """A disc from a field of distances, in which a texel is eight pixels wide."""
        radius = numpy.hypot(*(numpy.mgrid[0:16, 0:16] + 0.5) / 8 - 1)
        inside = self.coverage(numpy.clip(0.5 + 2 * (0.6 - radius), 0, 1), "MASK", 16) > 0.5
        beyond = (numpy.hypot(*(numpy.mgrid[0:128, 0:128] + 0.5) / 64 - 1) - 0.6) * 64
        stray = max(beyond[inside].max(), -beyond[~inside].min())
        self.assertLess(stray, 1)

    def test_any_cutoff_cuts_the_blend_of_the_texels_whatever_they_hold(self):
        noise = numpy.random.default_rng(1).integers(0, 256, (8, 8)) / 255
        # The share of each of eight texels in each of 128 pixels.
        distances = numpy.clip((numpy.arange(128)[:, None] + 0.5) / 16 - 0.5, 0, 7) - numpy.arange(8)
        shares = numpy.clip(1 - abs(distances), 0, 1)
        for alphas in (noise, noise.round(), numpy.round(100 + 20 * noise) / 255):
            for cutoff in (0, 0.1, 0.43, 0.9):
                with self.subTest(cutoff=cutoff, most=alphas.max()):
                    found = self.coverage(alphas, "MASK", 1, radius=0, alphaCutoff=cutoff)
                    beyond = shares @ alphas @ shares.T - cutoff
                    is_clear = abs(beyond) > numpy.ptp(alphas) / 200
                    numpy.testing.assert_array_equal(found[is_clear], beyond[is_clear] > 0)

    def test_texels_that_just_reach_the_cutoff_show(self):
        for cutoff in (0.4, 1):
            found = self.coverage(numpy.array([[0, cutoff, cutoff, 1]]), "MASK", 1, alphaCutoff=cutoff)
            self.assertEqual((found[:, 16:47].max(), found[:, 49:111].min()), (0, 1))
