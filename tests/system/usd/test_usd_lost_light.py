"""Light neither leaks nor is lost where a shape has no inside."""

from numpy.testing import assert_allclose

from test_usd_changing_sizes import FLOOR, GROUPED, SHINES
from test_usd_furnace import FORMS, STANDARD, curve
from usd_front import SKY, FrontTest, around, card, placed
from usd_stages import colored, material, prim, shader

ALL, NONE = (1, 1, 1), (0, 0, 0)


class LostLight(FrontTest):
    def bare_and_cased(self, *lines, **pose):
        bulb = prim("Cube", "bulb", "double size = 1", *lines, metadata=SHINES)
        lanterns = (prim("Xform", "lantern", placed(translate=(0, 0, 1), **pose), bulb, case) for case in ("", prim("Cube", "case", "double size = 1.01")))
        return [self.picture(self.front(FLOOR, one, shutter=(0, 1)), bounces=1, spp=4)["G"][:16].mean() for one in lanterns]

    def test_a_bulb_stays_in_a_tight_case_as_both_vanish(self):
        bulb = prim("Cube", "bulb", "double size = 1", GROUPED, metadata=SHINES)
        pose = placed(translate=(0, 0, 1), scale={1: (1, 1, 1), 2: (0, 0, 0)})
        lanterns = (prim("Xform", "lantern", pose, bulb, case) for case in ("", prim("Cube", "case", "double size = 1.01")))
        bare, cased = (self.picture(self.front(FLOOR, one, shutter=(0, 1)), bounces=1)["G"].mean() for one in lanterns)
        self.assertLess(cased / bare, 0.002)

    def test_a_normalized_bulb_keeps_its_power_and_stays_in_its_case(self):
        normalized = "bool inputs:normalize = 1"
        still, _ = self.bare_and_cased(normalized, scale=(0.5,) * 3)
        for scale in {1: ALL, 2: NONE}, {1: NONE, 2: ALL}, {1: (1e-4,) * 3, 2: ALL}, {1: ALL, 1.5: NONE, 2: ALL}:
            with self.subTest(scale):
                bare, cased = self.bare_and_cased(normalized, scale=scale)
                assert_allclose(bare, still, rtol=0.1)
                self.assertLess(cased / bare, 0.03)  # At a fiftieth of its size the gap is within a shadow ray's margin.

    def test_a_curve_of_glass_is_white_in_a_furnace(self):
        for form, turn, roughness in *((form, 0, 0) for form in FORMS), ("ribbon", 180, 0), ("flat", 0, 0.4), ("ribbon", 0, 0.4):
            with self.subTest(form, turn=turn, roughness=roughness):
                glass = material("glass", STANDARD, "float transmission = 1", f"float specular_roughness = {roughness}")
                rod = prim("Xform", "turned", placed(rotateXYZ=(0, turn, 0)), curve(form, look="/glass"))
                behind = card("behind", colored((1, 1, 1)), placed(translate=(0, 0, -0.7)))
                self.assertAlmostEqual(around(self.picture(self.front(SKY, glass, rod, behind), bounces=64)["G"]), 1, delta=0.03)

    def test_a_ribbon_of_glass_that_glows_faintly_is_white_in_a_furnace(self):
        glass = material("glass", STANDARD, "float transmission = 1", "float emission = 0.0001")
        seen = around(self.picture(self.front(SKY, glass, curve("ribbon", look="/glass")), bounces=64)["G"])
        self.assertAlmostEqual(seen, 1, delta=0.03)

    def test_a_ribbon_that_is_displaced_or_glows_looks_as_a_plain_one(self):
        lift = shader("lift", "ND_displacement_float", "float displacement = 0.001")
        displaced = {"nodes": [lift, "token outputs:mtlx:displacement.connect = <lift.outputs:out>"]}
        behind = card("behind", colored((1, 0.5, 1)), placed(translate=(0, 0, -0.7)), half=1)
        for body in ["float transmission = 1"], ["float subsurface = 1", "float subsurface_scale = 0.05"]:
            looks = material("look", STANDARD, *body), material("look", STANDARD, *body, "float emission = 0.0001"), material("look", STANDARD, *body, **displaced)
            stages = (self.front(SKY, look, curve("ribbon", look="/look"), behind) for look in looks)
            plain, *swept = (around(self.picture(stage, bounces=64, spp=64)["G"], half=0.25) for stage in stages)
            assert_allclose(swept, plain, atol=0.03)

    def test_what_has_no_size_yet_is_not_in_a_sharp_frame(self):
        stage = self.front(SKY, card("aside", placed(translate=(9, 0, 0))), card("ground", placed(scale={1: NONE, 2: ALL}), half=100))
        plain, with_vectors = (self.picture(stage, aovs=layers)["A"].sum() for layers in ([], ["motion"]))
        self.assertEqual(plain, 0)
        self.assertEqual(with_vectors, 0)
