"""A stage's deep products."""

import numpy

from deep_images import DeepImage, assert_flattens_to_alpha
from test_usd_camera import CameraTest, camera, card, settings
from test_usd_outputs import product, variable
from usd_stages import bound, prim
from usd_volumes import box, smoke, volume

DEEP = 'uniform token productType = "deepRaster"'


def named(name):
    return f'token productName = "{name}"'


class DeepProducts(CameraTest):
    def with_products(self, flat, deep, *prims):
        """Each is a product's lines, or None if there is no such product."""
        products = {name: product(name, variables, *lines) for name, variables, lines in
                    (("deep", ["a", "z"], deep), ("flat", ["n"], flat)) if lines is not None}
        listed = settings(f"rel products = [{', '.join(f'</{name}>' for name in products)}]")
        return self.scene(camera(), listed, *products.values(), variable("a", "A"), variable("z", "Z"), variable("n", "N"), *prims)

    def test_each_renderers_deep_product_gives_one_and_no_flat_layer(self):
        for wish in (DEEP, 'token ri:productType = "deepexr"', 'string arnold:driver = "driver_deepexr"'):
            with self.subTest(wish):
                self.assertEqual(sorted(self.shot(self.with_products([], [wish], card(9)))["aovs"]), ["deep", "normal"])
        alone = self.shot(self.with_products(None, [DEEP, "uniform int2 resolution = (24, 8)"], card(9)))
        self.assertEqual((alone["aovs"], alone["resolution"]), (["deep"], [24, 8]))
        self.assert_fails(["shot", self.with_products([], [DEEP, "uniform int2 resolution = (24, 8)"], card(9))], "/deep", "resolution")

    def test_fur_and_smoke_have_many_samples_and_flatten_to_the_alpha(self):
        roots = numpy.random.default_rng(1).uniform((-3, -3, -3), (3, 0, -2), (3000, 3))
        points = ", ".join(f"({x}, {y}, {z}), ({x + 0.3}, {y + 2}, {z})" for x, y, z in roots.round(3))
        fur = prim("BasisCurves", "fur", 'uniform token type = "linear"', f"int[] curveVertexCounts = [{'2, ' * len(roots)}]",
                   f"point3f[] points = [{points}]", 'float[] widths = [0.004] (interpolation = "constant")')
        puff = volume(self.folder, "puff", [box((-4, -4, -6), (4, 4, -4))], bound("/smoke"))
        self.render(self.with_products(None, [DEEP], fur, puff, smoke("smoke", 0.5)), spp=64, bounces=1)
        assert_flattens_to_alpha(self.folder / "out.exr")
        deep = DeepImage(self.folder / "out.deep.exr")
        is_fur, is_smoke = ((deep.front > near - 0.1) & (deep.back < far + 0.1) for near, far in ((2, 3), (4, 6)))
        self.assertGreater(is_fur.sum(axis=-1).max(), 8)
        self.assertGreater(is_smoke.sum(axis=-1).max(), 8)
        numpy.testing.assert_array_equal(is_fur | is_smoke, deep.alpha > 0)

    def test_a_products_name_is_kept_or_refused(self):
        for flat in (None, [], [named("smoke.exr")]):
            self.ferry("render", self.with_products(flat, [DEEP, named("smoke.deep.exr")], card(9)), "--resolution", "8x8", "--spp", 1, "-o", "<product>")
            assert_flattens_to_alpha(self.folder / "smoke.exr")
            (self.folder / "smoke.deep.exr").unlink()
        for flat in (None, [named("smoke.exr")]):
            self.assert_fails(["render", self.with_products(flat, [DEEP, named("other.exr")], card(9)), "-o", "<product>"], "NAME.deep.exr")

    def test_a_deep_product_that_is_allowed_never_stops_the_flat_one(self):
        small = "--spp", 1, "--resolution", "8x8", "-o", "<product>"
        wishes = named("flat_deep.exr"), named("deep/flat.deep.exr"), "uniform int2 resolution = (24, 8)", "int driver:parameters:unheard_of = 1"
        for wish in wishes:
            with self.subTest(wish):
                stage = self.with_products([named("flat.exr")], [DEEP, wish], card(9))
                self.assert_fails(["render", stage, *small], "deep-images")
                self.ferry("render", stage, *small, "--allow", "deep-images")
                (self.folder / "flat.exr").unlink()
