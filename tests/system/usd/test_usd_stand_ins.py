"""A shape that no ray sees may be drawn as a stand-in only while nothing shows it."""

import json

from usd_front import SKY, FrontTest, card
from usd_stages import bound, material, prim

UNSEEN = "int primvars:arnold:visibility = 0"
TOON = material("toon", "arnold:toon")


class Shots(FrontTest):
    def setUp(self):
        super().setUp()
        self.stage = self.front(SKY, TOON, card("wall"), card("helper", bound("/toon"), UNSEEN))

    def render(self, scene, *objects, keys=None):
        """The command, with a shot that shows or hides those objects."""
        shot = keys or {"objects": [{"name": name, "visible": visible} for name, visible in objects]}
        return ["render", scene, "--shot", self.write("shot.json", json.dumps(shot)), "--spp", 1, "--resolution", "8x8", "-o", "out.exr"]

    def test_a_shot_that_shows_a_stand_in_is_refused(self):
        self.ferry("bake", self.stage, "-o", "baked")
        for scene, name in ((self.stage, "/helper"), ("baked", "/helper"), ("baked", "/h*"), ("baked", "*")):
            self.assert_fails(self.render(scene, (name, True)), "shows /helper", "--allow renderer-nodes")

    def test_a_print_that_no_longer_hides_it_is_refused(self):
        printed = self.shot(self.stage)
        self.assertNotIn("source_choices", printed)
        self.ferry(*self.render(self.stage, keys=printed))
        self.assert_fails(self.render(self.stage, keys=printed | {"objects": []}), "shows /helper")

    def test_it_is_shown_if_that_is_allowed(self):
        self.ferry(*self.render(self.stage, ("/helper", True)), "--allow", "renderer-nodes")

    def test_a_shot_may_show_what_is_sound(self):
        self.ferry(*self.render(self.stage, ("*", False), ("/wall", True)))
        self.ferry(*self.render(self.stage, ("*", True), ("/helper", False)))
        self.ferry(*self.render(self.front(SKY, card("helper", UNSEEN)), ("/helper", True)))


class Fog(FrontTest):
    def render(self, scene, **keys):
        shot = self.write("shot.json", json.dumps({"fog": {"density": 0.1}} | keys))
        return ["render", scene, "--shot", shot, "--spp", 1, "--resolution", "8x8", "-o", "out.exr"]

    def stage(self, control, *prims):
        return self.front(SKY, card("wall"), prim("SphereLight", "lamp", control), *prims)

    def test_a_control_of_volumes_is_refused_once_a_shot_has_fog(self):
        for kind, name, value in (("float", "arnold:volume", 0), ("float", "arnold:volume", 0.5), ("bool", "arnold:cast_volumetric_shadows", 0)):
            stage = self.stage(f"{kind} primvars:{name} = {value}")
            self.assert_fails(self.render(stage), f"{name} of /lamp", f"--allow {name}")
            self.ferry(*self.render(stage), "--allow", name)
        self.ferry("bake", stage, "-o", "baked")
        self.assert_fails(self.render("baked"), "of /lamp")
        settings = prim("RenderSettings", "settings", "int arnold:global:GI_volume_samples = 0", "int arnold:global:GI_volume_depth = 2")
        self.assert_fails(self.render(self.stage("", settings)), "arnold:GI_volume_samples of the render settings")

    def test_so_is_a_list_of_karmas_lobes_that_leaves_volumes_out(self):
        stage = self.stage('string inputs:karma:light:contribs = "diffuse|reflect"')
        self.assert_fails(self.render(stage), "karma:light:contribs of /lamp")
        self.ferry(*self.render(stage, fog={}))

    def test_so_is_that_of_a_mesh_light_which_is_baked_as_a_glow(self):
        glow = prim("Cube", "glow", "float primvars:arnold:volume = 0", metadata='prepend apiSchemas = ["MeshLightAPI"]')
        self.assert_fails(self.render(self.stage("", glow)), "arnold:volume of the mesh light /glow")
        self.ferry(*self.render(self.stage("", glow), fog={}))

    def test_it_passes_with_no_fog_or_without_its_light(self):
        stage = self.stage("float primvars:arnold:volume = 0")
        self.assertNotIn("source_choices", self.shot(stage))
        self.ferry(*self.render(stage, fog={}))
        self.ferry(*self.render(stage, lights={"/lamp": None}))
        self.ferry(*self.render(self.stage("float primvars:arnold:volume = 1")))


class Instancers(FrontTest):
    def crowd(self, masks):
        own = f'int[] primvars:arnold:visibility = {masks} (interpolation = "vertex")'
        layout = "rel prototypes = </set/crowd/extra>", "int[] protoIndices = [0, 0]", "point3f[] positions = [(0, 0, 0), (1, 0, 0)]"
        return self.front(SKY, TOON, prim("Xform", "set", UNSEEN, prim("PointInstancer", "crowd", own, *layout, card("extra", bound("/toon")))))

    def test_an_instance_that_overrules_its_hidden_group_is_judged(self):
        self.assert_fails(["shot", self.crowd([0, 255])], "--allow renderer-nodes")
        self.shot(self.crowd([0, 128]))
