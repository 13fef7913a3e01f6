"""Arnold's mesh lights, decay and gobos, and one stage with all of Arnold's and Karma's nodes on a farm."""

import numpy

from test_usd_arnold_patterns import KEYS, LINEAR, node
from test_usd_hair import posts
from test_usd_light_filters import IN_CONE, X, Y, arnold, lamp
from test_usd_lights import WALL, LightTest, inputs, under_panel
from test_usd_memos import MemoTest
from usd_stages import BLUE, GREEN, RED, UsdTest, at, bound, material, prim, square

ON = "bool primvars:arnold:light = 1"
HIDDEN = "uchar primvars:arnold:visibility = 0"
SLIDE = [[RED, GREEN, BLUE, (1, 1, 1)], [BLUE, BLUE, RED, GREEN]]
FROM_THE_SLIDE = "color3f inputs:slidemap.connect = </slide.outputs:out>"


def panel(*lines, **values):
    """It is two units by one, at (4, 2, 2), and faces the wall."""
    shape = "point3f[] points = [(-1, -0.5, 0), (-1, 0.5, 0), (1, 0.5, 0), (1, -0.5, 0)]", "int[] faceVertexCounts = [4]\nint[] faceVertexIndices = [0, 1, 2, 3]"
    own = inputs(**values).replace("inputs:", "primvars:arnold:light:")
    return prim("Mesh", "panel", *shape, 'uniform token subdivisionScheme = "none"', "color3f[] primvars:displayColor = [(0, 0, 0)]", at(4, 2, 2), own, *lines)


def slide(*lines):
    return node("image", "asset filename = @slide.exr@", *lines, name="slide")


class MeshLights(LightTest):
    def lit(self, *prims):
        return self.render(self.stage(*WALL, *prims), filter={"radius": 0}, spp=64, bounces=1).rgb

    def test_it_is_normalized_and_shines_though_its_mesh_is_hidden(self):
        expected = under_panel(2, 1, 2, lambda _: 1)[..., None]
        for keys, radiance in (({"intensity": 3, "exposure": 1, "color": (1, 0.5, 0)}, (3, 1.5, 0)), ({"normalize": False}, (1, 1, 1))):
            numpy.testing.assert_allclose(self.lit(panel(ON, HIDDEN, **keys)), expected * radiance, rtol=0.03, atol=1e-5)

    def test_it_shines_from_its_front_alone_and_does_not_light_its_own_mesh(self):
        turned = panel(ON, "uniform bool doubleSided = 1", 'uniform token orientation = "leftHanded"').replace("[(0, 0, 0)]", "[(1, 1, 1)]")
        self.assertEqual(self.lit(turned).max(), 0)

    def test_the_camera_sees_the_mesh_and_not_the_light(self):
        outside = (abs(X - 4) > 1) | (abs(Y - 2) > 0.5)
        hidden, shown = self.lit(panel(ON, HIDDEN))[..., 1], self.lit(panel(ON))[..., 1]
        numpy.testing.assert_allclose(shown[outside], hidden[outside], rtol=0.03)
        self.assertLess(shown[~outside].max(), 0.1 * hidden[~outside].min())

    def test_each_instance_shines_and_a_pass_may_prune_one(self):
        rig = prim("Xform", "rig", panel(ON, HIDDEN), specifier="class")
        copies = [prim("Xform", name, metadata="instanceable = true\nreferences = </rig>") for name in ("one", "two")]
        swarm = prim("PointInstancer", "swarm", "rel prototypes = </rig>\nint[] protoIndices = [0, 0]\npoint3f[] positions = [(0, 0, 0), (0, 0, 0)]")
        passes = prim("Scope", "Render", prim("RenderPass", "fewer", "rel collection:prune:includes = [</one>, </panel>]"))
        stage = self.stage(*WALL, rig, *copies, swarm, panel(ON, HIDDEN, intensity=8), passes)
        for options, count in (((), 12), (("--pass", "fewer"), 3)):
            found = self.render(stage, *options, spp=16, bounces=1)["G"].mean()
            self.assertAlmostEqual(found / under_panel(2, 1, 2, lambda _: 1).mean() * 2 / count, 1, delta=0.02)

    def test_its_controls_and_its_switch(self):
        switch = "bool primvars:arnold:light.timeSamples = {1: 1, 2: 0}"
        stage = self.stage(*WALL, panel(switch, 'string primvars:arnold:light:aov = "key"', "int primvars:arnold:light:samples = 3", cast_shadows=False, specular=0))
        [light] = self.shot(stage, "--time", 1)["lights"]
        self.assertEqual((light["group"], light["casts_shadows"], light["visible_in_reflections"]), ("key", False, False))
        self.assertEqual(self.shot(stage, "--time", 2)["lights"], [])
        self.shot(self.stage(*WALL, panel("bool primvars:arnold:light = 0", indirect=0.5)))

    def test_its_primvars_overrule_those_of_a_mesh_light_of_usds(self):
        own = panel("float inputs:intensity = 7", HIDDEN.replace("0", "254"), intensity=2).replace("(\n\n)", '(\nprepend apiSchemas = ["MeshLightAPI"]\n)')
        numpy.testing.assert_allclose(self.lit(own)[..., 1], 2 * under_panel(2, 1, 2, lambda _: 1), rtol=0.05)

    def test_the_rest_is_refused_by_name(self):
        for name, *prims in (
            ("arnold:light:indirect", panel(ON, HIDDEN, indirect=0.5)),
            ("arnold:light:misspelt", panel(ON, misspelt=1)),
            ("arnold:light:intensity", prim("Xform", "rig", "float primvars:arnold:light:intensity = 2", panel(ON))),
            ("arnold:light", prim("Xform", "rig", ON, panel())),
            ("arnold:light:color", prim("PointInstancer", "swarm", panel(ON), "rel prototypes = <panel>\nint[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]", f"color3f[] primvars:arnold:light:color = [{RED}]")),
            ("arnold:light", prim("Cube", "box", ON)),
            ("shaders for Arnold", panel(ON, 'string primvars:arnold:light:shaders = "/graph"'), prim("NodeGraph", "graph", "token outputs:color.connect = <node.outputs:out>", node("flat"))),
        ):
            with self.subTest(name):
                self.assert_fails(["shot", self.stage(*WALL, *prims)], name)


class Filters(LightTest):
    def factor(self, *prims):
        plain, filtered = (self.render(self.stage(*WALL, *each), filter={"radius": 0}, spp=1).rgb for each in ([lamp()], prims))
        return filtered / numpy.maximum(plain, 1e-9)

    def test_decay(self):
        near, far = (numpy.clip((numpy.sqrt((X - 4) ** 2 + (Y - 2) ** 2 + 16) - start) / width, 0, 1) for start, width in ((3.5, 1), (4.25, 0.75)))
        expected = near**2 * (3 - 2 * near) * (1 - far**2 * (3 - 2 * far))
        found = self.factor(*arnold("light_decay", inputs(use_near_atten=True, near_start=3.5, near_end=4.5, use_far_atten=True, far_start=4.25, far_end=5)))
        numpy.testing.assert_allclose(found[..., 1], expected * IN_CONE, atol=0.005)

    def test_decay_is_measured_from_the_centre_of_a_ball(self):
        ball, graph = arnold("light_decay", inputs(use_far_atten=True, far_start=3, far_end=5))
        ball = ball.replace("radius = 0", "radius = 0.3")
        plain, faded = (self.render(self.stage(*WALL, ball, *each), spp=16)["G"][14:18, 30:34].mean() for each in ([], [graph]))
        self.assertAlmostEqual(faded / plain, 0.495, delta=0.01)

    def test_a_gobo_is_stretched_over_the_cone(self):
        self.image("slide.exr", SLIDE)
        found = self.factor(*arnold("gobo", FROM_THE_SLIDE, inputs(density=0.25)), slide())
        numpy.testing.assert_allclose(found[4::24, 8::16], 0.75 * numpy.array(SLIDE), atol=0.005)
        numpy.testing.assert_allclose(self.factor(*arnold("gobo", inputs(slidemap=(1, 0.5, 0))))[16, 32], (1, 0.5, 0), atol=1e-5)

    def test_the_rest_is_refused_by_name(self):
        self.image("slide.exr", SLIDE)
        graph = arnold("gobo", FROM_THE_SLIDE)[1]
        shaders = 'string primvars:arnold:shaders = "/graph"'
        for name, *prims in (
            ("filter_mode", *arnold("gobo", 'token inputs:filter_mode = "add"')),
            ("sscale", *arnold("gobo", inputs(sscale=2))),
            ("sflip", lamp(shaders), graph, slide("bool sflip = 1")),
            ("slidemap", lamp(shaders), graph, node("checkerboard", name="slide")),
            ("gobo", prim("RectLight", "lamp", shaders), graph, slide()),
            ("gobo", lamp(shaders, scale=(-1, 1, 1)), graph, slide()),
            ("far_start", *arnold("light_decay", inputs(use_far_atten=True, far_start=2, far_end=1))),
            ("light_decay", prim("DomeLight", "lamp", shaders), arnold("light_decay", inputs(use_far_atten=True, far_end=1))[1]),
        ):
            with self.subTest(name):
                self.assert_fails(["shot", self.stage(*WALL, *prims)], "light-filters", name)


class OnAFarm(MemoTest, UsdTest):
    def write_stage(self, density=0, far_end=9, intensity=9, melanin=0.2, gamma=2):
        ramp = node("ramp_rgb", 'token type = "v"', 'token use_implicit_uvs = "curves_only"', *KEYS, LINEAR)
        paint = node("color_correct", "color4f input <- squares.out", f"float gamma = {gamma}"), node("checkerboard", "color3f color2 = (0.1, 0.2, 0.3)", name="squares")
        looks = [
            material("hair", "arnold:standard_hair", f"float melanin = {melanin}", "color3f base_color <- node.out", nodes=[ramp]),
            material("fur", "kma_hair", f"float melanin = {melanin}"),
            material("paint", "arnold:lambert", "color3f Kd_color <- node.out", nodes=paint),
        ]
        fur = posts(1, at(5, 0)).replace("/hair", "/fur").replace('"curves"', '"coat"')
        self.layer("set.usda", prim("Xform", "set", square("wall", 0, 0, bound("../paint"), size=8), *looks, *(one.replace("</", "<../") for one in (posts(2), fur))))
        decay = node("light_decay", "bool use_far_atten = 1", f"float far_end = {far_end}")
        mesh_light = panel(ON, HIDDEN, 'string primvars:arnold:light:shaders = "/fades"', intensity=intensity)
        lights = *arnold("gobo", FROM_THE_SLIDE, inputs(density=density)), slide(), mesh_light, prim("NodeGraph", "fades", "token outputs:filters:i1.connect = <node.outputs:out>", decay)
        self.stage(prim("Xform", "set", metadata="payload = @./asset.usda@</set>"), *lights)

    def test_each_edit_gives_the_bits_of_one_process_and_a_lights_reads_no_asset(self):
        self.start_farm(2)
        self.image("slide.exr", SLIDE)
        frame, values, before = ("stage.usda", "--resolution", "32x16", "--spp", 2), {}, None
        for edit in ({}, {"density": 0.5}, {"far_end": 5}, {"intensity": 4}, "slide", {"melanin": 0.1}, {"gamma": 1}):
            with self.subTest(edit):
                if edit == "slide":
                    self.image("slide.exr", SLIDE[::-1])
                else:
                    self.write_stage(**(values := values | edit))
                asset, written = self.folder / "asset.usda", (self.folder / "set.usda").read_text()
                is_of_the_asset = not asset.exists() or asset.read_text() != written
                if is_of_the_asset:
                    asset.write_text(written)
                self.assert_fresh()
                self.assertTrue(is_of_the_asset or self.translated < self.units, self.said)
                self.assert_farm_renders(frame, self.reference(*frame))
                before, earlier = (self.folder / "reference.exr").rename(self.folder / f"{len(values)}{edit == 'slide'}.exr"), before
                if earlier:
                    self.ferry("diff", before, earlier, expect=1)
