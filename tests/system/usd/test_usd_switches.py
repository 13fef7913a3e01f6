"""A control that turns something off is honoured or refused, and one that has nothing to act on is neither."""

import numpy

from usd_front import ONE_FACE, PIXELS, SKY, FrontTest, around, attribute, card, corners, placed, width_of
from usd_stages import bound, material, prim, shader

OPEN = (0, 1)
SLIDING = placed(translate={0: (-1, 0, 0), 1: (0, 0, 0), 2: (1, 0, 0)})


def lamp(*body):
    """It faces the camera."""
    return prim("RectLight", "lamp", placed(rotateXYZ=(0, 180, 0)), *body)


def settings(*body):
    return prim("RenderSettings", "settings", "rel camera = </camera>", *body)


def deforming(*body):
    return prim("Mesh", "card", ONE_FACE, attribute("point3f[] points", {time: corners(x=time - 1) for time in range(3)}), *body)


def made_of(*inputs):
    return material("paint", "ND_standard_surface_surfaceshader", *inputs), card("ball", bound("/paint"))


class SwitchTest(FrontTest):
    def assert_refused(self, stage, kind, name):
        """The message offers the name, which is enough to go on."""
        self.assert_fails(["shot", stage], f"only these, give --allow {name}\n", f"all the same, give --allow {kind}\n")
        self.shot(stage, "--allow", name)


class Lights(SwitchTest):
    def light(self, *body):
        return self.shot(self.front(card("wall"), lamp(*body)))["lights"][0]

    def test_each_renderers_switch_shows_a_light_to_the_camera(self):
        for line in (
            'token moonray:visible_in_camera = "force on"',
            "int moonray:visible_in_camera = 1",
            "bool primvars:cycles:object:visibility:camera = 1",
            "bool primvars:karma:light:renderlightgeo = 1",
            "float arnold:camera = 1",
        ):
            with self.subTest(line):
                self.assertEqual(around(self.picture(self.front(lamp(line)), spp=1)["G"]), 1)

    def test_each_renderers_switch_hides_a_dome(self):
        def sky(line):
            return around(self.picture(self.front(prim("DomeLight", "sky", line)), spp=1)["G"])

        self.assertEqual(sky('token moonray:visible_in_camera = "use default"'), 1)
        for line in ('token moonray:visible_in_camera = "force off"', "bool primvars:hideForCamera = 1", "float arnold:camera = 0"):
            self.assertEqual(sky(line), 0, line)

    def test_arnolds_own_brightness_overrules_usdluxs(self):
        own = "float primvars:arnold:intensity = 1", "float primvars:arnold:exposure = 2", "color3f primvars:arnold:color = (1, 0.5, 0)"
        self.assertEqual(self.light("float inputs:intensity = 7", *own), self.light("color3f inputs:color = (4, 2, 0)"))

    def test_a_control_of_shapes_is_refused_on_a_light(self):
        for line, name in (
            ("bool moonray:visible_diffuse_reflection = 0", "moonray:visible_diffuse_reflection"),
            ("bool primvars:cycles:object:visibility:glossy = 0", "cycles:object:visibility:glossy"),
            ("bool primvars:arnold:invert_normals = 1", "arnold:invert_normals"),
            ("bool primvars:arnold:matte = 1", "arnold:matte"),
            ('string primvars:karma:object:rendervisibility = "-reflect"', "karma:object:rendervisibility"),
            ("bool primvars:doNotCastShadows = 1", "doNotCastShadows"),
        ):
            with self.subTest(line):
                self.assert_refused(self.front(card("wall"), lamp(line)), "lights", name)

    def test_a_groups_controls_of_shapes_leave_its_lights_alone(self):
        group = prim("Xform", "rig", "bool primvars:arnold:invert_normals = 1", "bool primvars:arnold:matte = 1", lamp())
        self.assertEqual(len(self.shot(self.front(card("wall"), group))["lights"]), 1)

    def test_an_exposure_from_a_group_is_refused(self):
        def rig(*body):
            return self.front(prim("Xform", "rig", "float primvars:arnold:exposure = 2", lamp(*body)))

        self.assert_refused(rig(), "lights", "arnold:exposure")
        self.shot(rig("float inputs:exposure = 2"))

    def test_a_groups_normalize_and_light_group_are_refused(self):
        for line, name, own in (
            ("bool primvars:arnold:normalize = 1", "arnold:normalize", "bool inputs:normalize = 1"),
            ('string primvars:arnold:aov = "key"', "arnold:aov", 'string primvars:arnold:aov = "rim"'),
        ):
            with self.subTest(name):
                self.assert_refused(self.front(prim("Xform", "rig", line, lamp())), "lights", name)
                self.shot(self.front(prim("Xform", "rig", line, lamp(own), card("wall"))))

    def test_arnolds_normalize_overrules_usdluxs(self):
        wide = "float inputs:width = 3"
        for value in (1, 0):
            both = f"bool primvars:arnold:normalize = {value}", f"bool inputs:normalize = {1 - value}"
            self.assertEqual(self.light(wide, *both), self.light(wide, f"bool inputs:normalize = {value}"))

    def test_karmas_contributions_are_read_under_any_prefix(self):
        as_input, as_primvar = (self.light(f'string {prefix}:karma:light:contribs = "-reflect"') for prefix in ("inputs", "primvars"))
        self.assertEqual(as_primvar, as_input)

    def test_no_samples_put_a_light_out(self):
        for declaration, name in (("int primvars:", "arnold:samples"), ("float inputs:", "karma:light:samplingquality")):
            self.assertEqual(self.light(f"{declaration}{name} = 1"), self.light())
            self.assert_refused(self.front(lamp(f"{declaration}{name} = 0")), "lights", name)

    def test_a_class_may_only_repeat_the_type(self):
        self.assertEqual(self.light('token moonray:class = "RectLight"', 'token ri:light:shaderId = "PxrRectLight"'), self.light())
        self.shot(self.front(prim("DomeLight", "sky", 'token moonray:class = "EnvLight"')))
        self.assert_refused(self.front(lamp('token moonray:class = "SpotLight"')), "lights", "moonray:class")
        self.assert_refused(self.front(prim("DomeLight", "sky", 'token ri:light:shaderId = "PxrEnvDayLight"')), "lights", "ri:light:shaderId")


class Blur(SwitchTest):
    def width(self, *prims):
        return width_of(self.picture(self.front(SKY, *prims, shutter=OPEN))["A"]) / PIXELS

    def test_a_shape_whose_only_motion_is_turned_off_is_sharp(self):
        def sliding(line):
            return card("card", SLIDING, line)

        for make, name, off, on in (
            (deforming, "karma:object:geosamples", 1, 2),
            (deforming, "arnold:deform_keys", 1, 3),
            (deforming, "karma:object:mblur", 0, 1),
            (sliding, "karma:object:xformsamples", 1, 2),
            (sliding, "arnold:transform_keys", 1, 2),
            (sliding, "karma:object:mblur", 0, 1),
        ):
            with self.subTest(name):
                self.assertEqual(self.width(make(f"int primvars:{name} = {off}")), 0.5)
                self.assertGreater(self.width(make(f"int primvars:{name} = {on}")), 1.3)

    def test_a_switch_of_another_kind_of_motion_is_idle(self):
        self.assertGreater(self.width(deforming("int primvars:karma:object:xformsamples = 1")), 1.3)
        self.assertGreater(self.width(card("card", SLIDING, "int primvars:karma:object:geosamples = 1")), 1.3)
        self.assertGreater(self.width(deforming("int primvars:karma:object:geosamples = 1", "bool primvars:karma:object:samplesfromstage = 1")), 1.3)

    def test_one_that_cannot_be_honoured_is_refused_while_the_shutter_is_open(self):
        one = "int primvars:karma:object:geosamples = 1"
        swarm = "int[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]\nvector3f[] velocities = [(9, 0, 0)]\nrel prototypes = <card>"
        flying = f"vector3f[] velocities = {[(9, 0, 0)] * 4}"
        asset = prim("Xform", "asset", deforming(), specifier="class")
        for name, prims in (
            ("karma:object:geosamples", [deforming(SLIDING, one)]),
            ("karma:object:geosamples", [asset, prim("Xform", "copy", one, metadata="instanceable = true\nreferences = </asset>")]),
            ("karma:object:geosamples", [deforming(), settings("int karma:object:geosamples = 1")]),
            ("karma:object:vblur", [card("card", flying), settings('token karma:object:vblur = "No Velocity Blur"')]),
            ("karma:object:instance_vblur", [prim("PointInstancer", "swarm", swarm, "int primvars:karma:object:instance_vblur = 0", card("card"))]),
            ("arnold:transform_keys", [prim("RectLight", "lamp", SLIDING, "int primvars:arnold:transform_keys = 1")]),
        ):
            with self.subTest(name):
                self.shot(self.front(*prims))
                self.assert_refused(self.front(*prims, shutter=OPEN), "motion", name)

    def test_one_in_a_prototype_is_refused_only_if_an_instance_moves(self):
        asset = prim("Xform", "asset", card("part", "int primvars:karma:object:xformsamples = 1"), specifier="class")
        still, moving = (prim("Xform", name, body, metadata="instanceable = true\nreferences = </asset>") for name, body in (("a", ""), ("b", SLIDING)))
        self.assert_refused(self.front(asset, still, moving, shutter=OPEN), "motion", "karma:object:xformsamples")
        self.shot(self.front(asset, card("other", SLIDING), still, shutter=OPEN))

    def test_karmas_usual_settings_pass_where_samples_give_the_blur(self):
        usual = settings('token karma:object:vblur = "No Velocity Blur"', 'token karma:object:instance_vblur = "No Velocity Blur"')
        self.assertGreater(self.width(deforming(attribute("vector3f[] velocities", dict.fromkeys(range(3), [(24, 0, 0)] * 4))), usual), 1.3)


class NothingToActOn(SwitchTest):
    def test_a_control_is_refused_only_if_the_stage_has_its_subject(self):
        glass, wax = made_of("float transmission = 1"), made_of("float subsurface = 1")
        for holder, line, subject in (
            (lamp, "float primvars:arnold:transmission = 0", glass),
            (lamp, "float primvars:arnold:sss = 0", wax),
            (settings, "bool arnold:global:ignore_sss = 1", wax),
            (settings, "int arnold:global:GI_transmission_samples = 0", glass),
        ):
            name = line.split()[1].replace("primvars:", "").replace("global:", "")
            with self.subTest(line):
                self.shot(self.front(holder(line), *made_of()))
                self.assert_refused(self.front(holder(line), *subject), "lights" if holder is lamp else "outputs", name)

    def test_a_lights_texture_is_a_texture(self):
        self.write("sky.pfm", "PF\n1 1\n-1\n" + "AAA?" * 3)
        plain = settings("bool arnold:global:ignore_textures = 1")
        self.shot(self.front(card("wall"), SKY, plain))
        sky = prim("DomeLight", "sky", "asset inputs:texture:file = @./sky.pfm@")
        self.assert_refused(self.front(card("wall"), sky, plain), "outputs", "arnold:ignore_textures")

    def test_the_subject_may_be_read_by_another_process(self):
        crowd = [card(f"card{number}") for number in range(1500)]
        stage = self.front(lamp("float primvars:arnold:transmission = 0"), *crowd, *made_of("float transmission = 1"))
        self.assert_fails(["bake", stage, "-o", "baked", "--threads", "4"], "arnold:transmission")

    def test_depth_of_field_can_be_turned_off_only_if_there_is_some(self):
        def stage(lens):
            return self.layer("stage.usda", prim("Camera", "camera", lens), card("wall"), settings("bool arnold:global:ignore_dof = 1"))

        self.shot(stage(""))
        self.assert_refused(stage("float fStop = 2\nfloat focusDistance = 5"), "outputs", "arnold:ignore_dof")

    def test_settings_that_ask_for_what_ferry_does_pass(self):
        lines = """
            string arnold:global:usdlux_version = "25.05"
            bool arnold:global:ignore_operators = 1
            string arnold:global:operator = "/operators"
            float arnold:global:fis_filter_width = 2
            int arnold:global:GI_volume_samples = 0
            int karma:global:samplesperpixel = 1
            int redshift:global:UnifiedMaxSamples = 64"""
        self.shot(self.front(card("wall"), lamp("float primvars:arnold:volume = 0"), settings(lines)))

    def test_settings_that_wildcards_took_for_effort_are_refused(self):
        for declaration, value in (
            ("int arnold:GI_diffuse_samples", 0),
            ("int arnold:max_subdivisions", 0),
            ("int arnold:auto_transparency_depth", 0),
            ("string arnold:ignore_list", '"skydome_light"'),
            ("string arnold:usdlux_version", '"None"'),
            ("string ri:hider:type", '"bake"'),
            ("int moonray:sceneVariable:max_presence_depth", 0),
            ("bool omni:rtx:shadows:enabled", 0),
        ):
            with self.subTest(declaration):
                self.assert_refused(self.front(card("wall"), settings(f"{declaration} = {value}")), "outputs", declaration.split()[1])

    def test_an_imager_passes_only_if_it_denoises(self):
        def stage(imager):
            graph = prim("ArnoldNodeGraph", "imagers", "token outputs:input.connect = </imagers/one.outputs:out>", shader("one", imager))
            product = prim("RenderProduct", "product", 'string arnold:driver_exr:input = "/imagers"')
            return self.front(card("wall"), graph, product, settings("rel products = </product>"))

        self.shot(stage("arnold:imager_denoiser_oidn"))
        self.assert_refused(stage("arnold:imager_exposure"), "outputs", "arnold:driver_exr:input")


class Integrators(SwitchTest):
    def test_one_that_the_settings_point_to_must_trace_paths(self):
        def stage(kind):
            return self.front(card("wall"), prim(kind, "integrator"), settings("rel ri:integrator = </integrator>"))

        self.shot(stage("PxrPathTracer"))
        self.assert_refused(stage("PxrOcclusion"), "outputs", "ri:integrator")


class AllowingByName(SwitchTest):
    def test_a_name_lets_nothing_else_of_its_kind_pass(self):
        spread, roundness = "float primvars:arnold:spread = 0.5", "float primvars:arnold:roundness = 1"
        stage = self.front(card("wall"), lamp(spread, roundness))
        self.assert_fails(["shot", stage, "--allow", "arnold:spread"], "its arnold:roundness", "--allow arnold:roundness,arnold:spread\n")
        self.assert_fails(["shot", stage, "--allow", "ligths"], "'ligths' is not")
        allowed = self.picture(stage, "--allow", "primvars:arnold:spread,arnold:roundness", spp=1).rgb
        numpy.testing.assert_array_equal(allowed, self.picture(self.front(card("wall"), lamp()), spp=1).rgb)
