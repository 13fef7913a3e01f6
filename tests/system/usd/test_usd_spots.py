"""A stage's lamps in mirrors and in fog, against the same lamps with no cone and no link."""

import numpy
from usd_stages import BINDS, UsdTest, at, bound, material, prim, square

SHAPED = 'prepend apiSchemas = ["ShapingAPI"]'


def lamp(*body):
    return prim("SphereLight", "lamp", "float inputs:radius = 1.5", at(4, 2, 4), *body, metadata=SHAPED)


def cone(angle):
    return f"float inputs:shaping:cone:angle = {angle}"


class Spots(UsdTest):
    def test_a_spot_is_mirrored_as_its_sphere_is_but_only_within_its_cone(self):
        paint = material("m", "UsdPreviewSurface", "color3f diffuseColor = (0.2, 0.2, 0.2)", "float clearcoat = 1")
        floor = paint, square("floor", 0, -2, bound("/m"), size=8)
        bare, spot = (self.render(self.stage(*floor, lamp(cone(angle))), spp=256)["G"] for angle in (180, 85))
        for part in (numpy.s_[10:22, 26:38], numpy.s_[:, :16]):  # The first has the lamp's image, and the second not.
            self.assertAlmostEqual(spot[part].mean() / bare[part].mean(), 1, delta=0.02)

        mirror = [{"name": "*", "metalness": 1, "roughness": 0, "coat_weight": 0, "base_color": 1}]
        aside = {"position": [14, 2, 10], "look_at": [8, 2, 0], "up": [0, 0, 1]}
        wide = paint, square("floor", -20, -20, bound("/m"), size=50)
        for angle, peak, control in ((80, 1, ""), (10, 0, ""), (80, 1, "bool inputs:shadow:enable = 0")):
            seen = self.render(self.stage(*wide, lamp(cone(angle), control)), materials=mirror, camera=aside)["G"]
            self.assertAlmostEqual(seen.max(), peak, delta=0.01)

    def lit_through_glass(self, angle, control):
        """The floor under a slab of solid glass that does not shade the lamp, over the same floor with no slab."""
        floor = square("floor", 0, -2, size=8)
        glass = material("m", "UsdPreviewSurface", "float opacity = 0", "float roughness = 0")
        place = "double3 xformOp:translate = (4, 2, 2)", "float3 xformOp:scale = (30, 30, 0.1)"
        order = 'uniform token[] xformOpOrder = ["xformOp:translate", "xformOp:scale"]'
        slab = prim("Cube", "slab", *place, order, bound("/m"), metadata=BINDS)
        view = {"camera": {"position": [4, 2, 1.5], "look_at": [4, 2, 0]}, "bounces": 3, "spp": 64}
        under = self.render(self.stage(floor, glass, slab, lamp(cone(angle), control)), **view)
        return under["G"].mean() / self.render(self.stage(floor, lamp(cone(angle))), **view)["G"].mean()

    def test_a_spot_that_glass_does_not_shade_lights_what_is_beyond_it_once(self):
        for control in ("bool inputs:shadow:enable = 0", "rel collection:shadowLink:excludes = [</slab>]"):
            self.assertAlmostEqual(self.lit_through_glass(85, control), 1, delta=0.1)

    def test_so_does_a_sphere(self):
        self.assertAlmostEqual(self.lit_through_glass(180, "bool inputs:shadow:enable = 0"), 1, delta=0.1)

    def test_the_fog_does_not_depend_on_how_many_objects_a_link_has(self):
        def seen(*link):
            stage = self.stage(square("floor", size=4), square("a", 50), square("b", 60), lamp(cone(180), *link))
            return self.render(stage, fog={"density": 0.2, "up": [0, 0, 1], "height": 6}, bounces=1, spp=64)["G"].mean()

        plain = seen()
        for name in ("lightLink", "shadowLink"):
            self.assertAlmostEqual(seen(f"rel collection:{name}:excludes = [</a>, </b>]") / plain, 1, delta=0.03)
