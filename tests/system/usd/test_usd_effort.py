"""The ray depths, samples, clamp, seed and rendering space that a stage's render settings state for other renderers."""

from harness import read_exr
from test_usd_camera import CameraTest, camera, card, settings
from usd_stages import BINDS, at, bound, prim

USUAL = {"spp": 64, "bounces": 8, "hair_bounces": 32, "volume_bounces": 256, "clamp": 0, "seed": 0}


def stating(prefix, **values):
    kinds = {bool: "bool", int: "int", float: "float", str: "string"}
    text = {name: f'"{value}"' if isinstance(value, str) else str(value).lower() for name, value in values.items()}
    return "\n".join(f"{kinds[type(value)]} {prefix}{name} = {text[name]}" for name, value in values.items())


def arnold(**values):
    return stating("arnold:global:", **values)


class EffortTest(CameraTest):
    def changes(self, *prims):
        shot = self.shot(self.scene(camera(), card(), *prims))
        return {key: shot[key] for key, usual in USUAL.items() if shot.get(key, usual) not in (usual, None)}

    def assert_reads(self, *cases):
        for body, expected in cases:
            with self.subTest(body):
                self.assertEqual(self.changes(settings(body)), expected)


class Depths(EffortTest):
    def test_a_shapes_own_limit_raises_a_lower_one(self):
        low = settings(stating("karma:object:", diffuselimit=1, reflectlimit=2, refractlimit=2, volumelimit=0))
        for name, depth, expected in (
            ("karma:object:volumelimit", 6, {"bounces": 6, "volume_bounces": 7}),
            ("karma:object:refractlimit", 16, {"bounces": 17, "volume_bounces": 1}),
            ("karma:object:refractlimit", 1, {"bounces": 6, "volume_bounces": 1}),
            ("ri:attributes:trace:maxspeculardepth", 11, {"bounces": 12, "volume_bounces": 1}),
        ):
            with self.subTest(name):
                self.assertEqual(self.changes(low, prim("Xform", "group", f"int primvars:{name} = {depth}", prim("Cube", "box"))), expected)

    def test_a_products_own_numbers_overrule_the_settings(self):
        usual = arnold(AA_samples=3, GI_total_depth=4)
        for bodies, expected in (
            ([arnold(AA_samples=5, GI_total_depth=12)], {"spp": 25, "bounces": 13}),
            ([stating("arnold:", AA_samples=2)], {"spp": 4, "bounces": 5}),
            ([stating("karma:global:", pathtracedsamples=200)], {"spp": 200, "bounces": 5}),
            ([stating("ri:integrator:PxrPathTracer:", maxIndirectBounces=12)], {"spp": 9, "bounces": 13}),
            ([arnold(AA_samples=2), arnold(GI_total_depth=12)], {"spp": 9, "bounces": 13}),
        ):
            with self.subTest(bodies):
                products = [prim("RenderProduct", f"p{i}", body) for i, body in enumerate(bodies)]
                paths = ", ".join(f"</p{i}>" for i in range(len(bodies)))
                self.assertEqual(self.changes(settings(usual, f"rel products = [{paths}]"), *products), expected)

    def test_deep_glass_is_as_clear_as_the_stage_asks(self):
        surface = 'uniform token info:id = "ND_standard_surface_surfaceshader"\nfloat inputs:transmission = 1\nfloat inputs:specular_roughness = 0'
        glass = prim("Material", "g", "token outputs:mtlx:surface.connect = </g/s.outputs:out>", prim("Shader", "s", surface, "token outputs:out"))
        cubes = [prim("Cube", f"c{i}", "double size = 1", at(0, 0, -3 - 1.1 * i), bound("/g"), metadata=BINDS) for i in range(5)]
        depths = settings(arnold(GI_total_depth=16, GI_transmission_depth=16, GI_specular_depth=16))
        self.picture(self.scene(camera(), prim("DomeLight", "sky"), glass, *cubes, depths))
        self.assertLess(self.seen(), 0.01, "a shot file must overrule the stage")
        self.ferry("render", "stage.usda", "-o", "out.exr")
        self.assertGreater(self.seen(), 0.8)

    def seen(self):
        return read_exr(self.folder / "out.exr")["R"][30:34, 30:34].mean()

    def test_one_limit_covers_the_longest_path_of_all_lobes(self):
        self.assert_reads(
            (arnold(GI_total_depth=16), {"bounces": 17}),
            (arnold(GI_total_depth=0), {"bounces": 1}),
            (arnold(GI_total_depth=20, GI_diffuse_depth=1, GI_specular_depth=2, GI_transmission_depth=3), {"bounces": 7}),
            (stating("arnold:", GI_transmission_depth=16), {"bounces": 19}),
            (arnold(GI_volume_depth=0), {"volume_bounces": 1}),
            (stating("karma:object:", diffuselimit=1.5, reflectlimit=4.0, refractlimit=12.0, volumelimit=3.0), {"bounces": 19, "volume_bounces": 4}),
            (stating("ri:integrator:PxrPathTracer:", maxIndirectBounces=12), {"bounces": 13}),
            (stating("ri:integrator:", name="PxrVCM") + "\nint ri:integrator:PxrVCM:maxPathLength = 12", {"bounces": 12}),
            (stating("ri:trace:", maxspeculardepth=10), {"bounces": 12}),
            (stating("moonray:sceneVariable:", max_depth=10, max_hair_depth=40), {"bounces": 11, "hair_bounces": 41}),
            (stating("moonray:sceneVariable:", max_glossy_depth=0, max_mirror_depth=1), {"bounces": 4}),
            (stating("moonray:sceneVariable_", max_depth=2), {"bounces": 3}),
            (stating("cycles:integrator:", max_bounce=12, max_diffuse_bounce=4), {"bounces": 13}),
            (arnold(GI_total_depth=2) + "\n" + stating("cycles:integrator:", max_bounce=12), {"bounces": 13}),
            (stating("cycles:integrator:", max_bounce=1024), {"bounces": 255}),
            (arnold(GI_total_depth=-1), {}),
        )

    def test_renderman_s_integrator_may_be_a_name_or_a_prim(self):
        direct = dict.fromkeys(("bounces", "hair_bounces", "volume_bounces"), 1)
        self.assertEqual(self.changes(settings('string ri:integrator:name = "PxrDirectLighting"')), direct)
        self.assertEqual(self.changes(settings("rel ri:integrator = </i>"), prim("PxrDirectLighting", "i")), direct)
        tracer = prim("PxrPathTracer", "i", "int inputs:ri:maxIndirectBounces = 20\ntoken outputs:result")
        self.assertEqual(self.changes(settings("token outputs:ri:integrator.connect = </i.outputs:result>"), tracer), {"bounces": 21})
        for prims in ([settings('string ri:integrator:name = "PxrOcclusion"')], [settings("rel ri:integrator = </i>"), prim("PxrOcclusion", "i")]):
            self.assert_fails(["shot", self.scene(camera(), card(), *prims)], "PxrOcclusion", "outputs")

    def test_a_depth_that_is_no_number_is_refused_by_name(self):
        for body in (arnold(GI_total_depth="deep"), "float arnold:global:GI_total_depth = nan"):
            self.assert_fails(["shot", self.scene(camera(), card(), settings(body))], "GI_total_depth", "not a number")


class Sampling(EffortTest):
    def test_samples(self):
        self.assert_reads(
            (arnold(AA_samples=5), {"spp": 25}),
            (arnold(AA_samples=3, GI_diffuse_samples=2, GI_specular_samples=1), {"spp": 36}),
            (arnold(AA_samples=3, AA_samples_max=10, enable_adaptive_sampling=True), {"spp": 100}),
            (arnold(AA_samples=-3, AA_samples_max=10), {"spp": 1}),
            (arnold(AA_samples=1000), {"spp": 65536}),
            (stating("karma:global:", samplesperpixel=9, pathtracedsamples=128, convergence_mode="Path Traced"), {"spp": 128}),
            (stating("karma:global:", samplesperpixel=9, pathtracedsamples=128, convergence_mode="Variance")
             + "\nint karma:object:varianceaa_maxsamples = 9", {"spp": 81}),
            (stating("karma:global:", samplesperpixel=16), {"spp": 16}),
            (stating("ri:hider:", minsamples=4, maxsamples=256), {"spp": 256}),
            (stating("ri:hider:", maxsamples=0), {}),
            (stating("moonray:sceneVariable:", pixel_samples=4, max_adaptive_samples=99), {"spp": 16}),
            (stating("moonray:sceneVariable:", pixel_samples=4, max_adaptive_samples=99, sampling_mode="adaptive"), {"spp": 99}),
            (stating("cycles:", samples=24), {"spp": 24}),
        )

    def test_clamps_and_seeds(self):
        self.assert_reads(
            (arnold(indirect_sample_clamp=10.0, AA_sample_clamp=1e30, AA_seed=7), {"clamp": 10, "seed": 7}),
            (arnold(AA_sample_clamp=1e30, AA_seed=-1), {"seed": 2**32 - 1}),
            (stating("karma:global:", colorlimit=20.0, colorlimitindirect=5.0, randomseed=3), {"clamp": 20, "seed": 3}),
            (stating("karma:global:", colorlimit=20.0, colorlimitindirect=5.0, colorlimitindlinked=False), {"clamp": 5}),
            (stating("ri:integrator:PxrPathTracer:", clampLuminance=4.0), {"clamp": 4}),
            (stating("moonray:sceneVariable:", sample_clamping_value=10.0, sample_clamping_depth=3), {}),
            (stating("cycles:integrator:", sample_clamp_indirect=3.0, seed=9), {"clamp": 3, "seed": 9}),
            (arnold(indirect_sample_clamp=10.0) + "\n" + stating("cycles:integrator:", sample_clamp_indirect=0.0), {}),
        )

    def test_a_seed_may_follow_the_frame(self):
        stage = self.scene(camera(), card(), settings("int arnold:global:AA_seed.timeSamples = {2: 2, 3: 3}"))
        self.assertEqual([self.shot(stage, "--time", frame)["seed"] for frame in (2, 3)], [2, 3])

    def test_arnolds_own_options_serve_a_stage_with_no_settings(self):
        options = prim("ArnoldOptions", "options", stating("arnold:", AA_samples=2, GI_total_depth=20))
        self.assertEqual(self.changes(options), {"spp": 4, "bounces": 21})
        self.assertEqual(self.changes(options, settings(arnold(AA_samples=3))), {"spp": 9})


class Choices(EffortTest):
    def test_arnolds_rendering_space_overrules_usds(self):
        for name in ("arnold:global:color_space_linear", "arnold:color_manager:color_space_linear"):
            for space, usds, expected in (("ACEScg", "lin_rec709_scene", "acescg"), ("linear", "ACEScg", "rec709"), ("", "ACEScg", "acescg")):
                stage = self.scene(camera(), card(), settings(f'string {name} = "{space}"\nuniform token renderingColorSpace = "{usds}"'))
                self.assertEqual(self.shot(stage)["color_space"], expected, (name, space))
        stage = self.scene(camera(), card(), settings(arnold(color_space_linear="ACES2065-1")))
        self.assert_fails(["shot", stage], "ACES2065-1", "color-spaces")

    def test_the_settings_in_use_are_named_if_the_stage_names_none_of_several(self):
        both = prim("RenderSettings", "preview", arnold(AA_samples=1)), prim("RenderSettings", "final", arnold(AA_samples=2))
        self.assertEqual(self.render(self.scene(camera(), card(), *both), spp=1)["A"].ndim, 2)
        self.assert_warned_once("/preview: ")
        self.assert_warned_once("/final")
        named = self.layer("named.usda", camera(), card(), *both, metadata='renderSettingsPrimPath = "/final"')
        self.assertNotIn("renderSettingsPrimPath", self.ferry("shot", named).stderr)
