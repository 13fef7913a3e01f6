"""A source whose lights or camera have been edited is traced on the scene that the workers have in memory."""

from farm import FarmTest
from usd_stages import UsdTest, at, prim, square

FRAME = ("--resolution", "160x80", "--spp", 4)


class Hosts(FarmTest, UsdTest):
    def setUp(self):
        super().setUp()
        self.start_farm(1)

    def lit(self, intensity, sky="day.exr", size=8):
        lights = prim("SphereLight", "key", f"float inputs:intensity = {intensity}", at(4, 2, 3)), prim("DomeLight", "sky", f"asset inputs:texture:file = @./{sky}@")
        self.image("day.exr", [[(1, 1, 2)]])
        self.image("dusk.exr", [[(2, 1, 0)]])
        return self.stage(square("wall", size=size), prim("Cube", "box", at(3, 2, 1)), *lights)

    def reuses(self, scene, source):
        return self.assert_farm_renders((scene, *FRAME), self.reference(source, *FRAME))["reused_rays"] > 0

    def test_an_edit_of_a_stages_lights_reuses_hits(self):
        self.assertFalse(self.reuses(stage := self.lit(10), stage))
        self.assertTrue(self.reuses(self.lit(20), stage))
        self.assertTrue(self.reuses(self.lit(20, "dusk.exr"), stage))
        self.assertFalse(self.reuses(self.lit(20, size=7), stage))

    def test_a_name_means_the_edited_scene_with_its_own_lights(self):
        self.reuses(stage := self.lit(10), stage)
        self.ferry("push", self.lit(30), "--name", "relit")
        self.assertTrue(self.reuses("relit", stage))
        self.assertEqual(self.status()["jobs"][-1]["scene"], self.info(stage)["id"])
        self.ferry("verify", self.job_numbers()[-1])

    def test_an_edit_of_a_pbrt_files_lights_reuses_hits(self):
        text = 'LookAt 0 0 5 0 0 0 0 1 0\nCamera "perspective"\nWorldBegin\nLightSource "point" "point3 from" [{} 2 4]\nShape "sphere"\n'
        self.assertFalse(self.reuses(file := self.write("ball.pbrt", text.format(1)), file))
        self.assertTrue(self.reuses(self.write("ball.pbrt", text.format(2)), file))

    def test_a_host_can_be_removed(self):
        self.ferry("push", stage := self.lit(10), "--name", "first")
        self.ferry("push", self.lit(20), "--name", "second")
        self.reuses("second", stage)
        self.ferry("remove", "first")
        self.assert_farm_renders(("second", *FRAME), "reference.exr")
        self.assertEqual([scene["name"] for scene in self.status()["scenes"]], ["second"])
