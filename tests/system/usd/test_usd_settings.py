"""Which camera and which render settings a stage is rendered with."""

import math

from usd_stages import CAMERA, UsdTest, at, prim, square


def settings(*body):
    return prim("RenderSettings", "settings", "uniform int2 resolution = (200, 100)", *body)


class Settings(UsdTest):
    def test_the_first_camera_and_the_settings_may_be_in_a_payload(self):
        self.layer("rig.usda", prim("Xform", "rig", prim("Camera", "first", at(1, 2, 3)), settings()))
        rig = prim("", "rig", metadata="payload = @rig.usda@</rig>")
        for prims, position in (((rig, CAMERA), [1, 2, 3]), ((CAMERA, rig), [4, 2, 50])):
            shot = self.shot(self.layer("stage.usda", *prims, square("s")))
            self.assertEqual((shot["camera"]["position"], shot["resolution"]), (position, [200, 100]))

    def test_a_rounding_in_the_aperture_does_not_choose_the_axis(self):
        for height in (17.99, 18, 18.01):
            camera = prim("Camera", "c", "float horizontalAperture = 36", f"float verticalAperture = {height}", "float focalLength = 18")
            found = self.shot(self.layer("stage.usda", camera, square("s"), settings()))["camera"]
            self.assertEqual(found["fov_axis"], "horizontal")
            self.assertAlmostEqual(math.tan(math.radians(found["fov"] / 2)), max(1, height / 18), places=6)

    def test_a_path_that_names_nothing_leaves_the_first_settings(self):
        stage = self.stage(square("s"), settings(), metadata='renderSettingsPrimPath = "/gone"')
        self.assertEqual(self.shot(stage)["resolution"], [200, 100])

    def test_acescg_goes_by_its_name_in_older_configs_too(self):
        stage = self.stage(square("s"), settings('uniform token renderingColorSpace = "ACES - ACEScg"'))
        self.assertEqual(self.shot(stage)["color_space"], "acescg")

    def test_what_is_not_followed_gets_a_warning(self):
        wishes = 'uniform token renderingColorSpace = "lin_rec2020_scene"'
        self.render(self.stage(square("s"), settings(wishes), prim("DistantLight", "sun", "float inputs:intensity = -1")), "--allow", "lights,color-spaces")
        for mention in ("lin_rec2020_scene", "negative intensity"):
            self.assert_warned_once(mention)
