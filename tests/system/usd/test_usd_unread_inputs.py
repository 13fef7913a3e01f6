"""Each input that a layer gives a shader is read, harmless, idle or refused by its name."""

import numpy

from usd_front import SKY, FrontTest, card
from usd_stages import BINDS, bound, material, prim, shader

STANDARD = "ND_standard_surface_surfaceshader"


def bump(name, scale):
    return shader(name, "ND_normalmap_float", "float3 in <- grain.out", f"float scale = {scale}")


class InputTest(FrontTest):
    def painted(self, surface, *inputs, nodes=()):
        return self.front(SKY, material("paint", surface, *inputs, nodes=nodes), card("wall", bound("/paint")))

    def assert_refused(self, stage, name):
        self.assert_fails(["shot", stage], f"the input {name} of", f"only these, give --allow inputs:{name}\n", "--allow materials\n")
        self.shot(stage, "--allow", f"inputs:{name}")


class Refused(InputTest):
    def test_an_input_that_its_surface_does_not_have(self):
        for surface in (STANDARD, "UsdPreviewSurface", "arnold:lambert", "ND_gltf_pbr_surfaceshader", "ND_disney_principled"):
            with self.subTest(surface):
                self.assert_fails(["shot", self.painted(surface, "color3f basecolor = (1, 0, 0)")], "the input basecolor of")
        self.assert_refused(self.painted(STANDARD, "color3f basecolor = (1, 0, 0)"), "basecolor")

    def test_one_that_is_connected_or_comes_from_the_materials_interface(self):
        tint = shader("tint", "ND_constant_color3", "color3f value = (1, 0, 0)")
        self.assert_refused(self.painted(STANDARD, "color3f basecolor <- tint.out", nodes=[tint]), "basecolor")
        passed_on = "color3f basecolor.connect = </paint.inputs:tint>"
        self.assert_refused(self.painted(STANDARD, passed_on, nodes=["color3f inputs:tint = (1, 0, 0)"]), "basecolor")
        self.shot(self.painted(STANDARD, passed_on, nodes=["color3f inputs:tint"]))

    def test_one_of_any_node_that_feeds_a_surface(self):
        for node, line in (
            ("ND_constant_color3", "bool disable = 1"),
            ("ND_ramplr_color3", "float centre = 0.2"),
            ("ND_checkerboard_color3", "float2 tiling = (2, 2)"),  # A graph defines it.
            ("arnold:user_data_rgb", 'string atribute = "tint"'),
        ):
            with self.subTest(node):
                stage = self.painted(STANDARD, "color3f base_color <- node.out", nodes=[shader("node", node, line)])
                self.assert_refused(stage, line.split()[1])

    def test_a_constant_where_only_a_connection_was_looked_for(self):
        def stage(value):
            image = shader("map", "arnold:image", f"float2 uvcoords = {value}")
            return self.painted("arnold:standard_surface", "color3f base_color <- map.out", nodes=[image])

        self.shot(stage((0, 0)))
        self.assert_fails(["shot", stage((0.3, 0.3))], "uvcoords")

    def test_one_that_materialx_declares_is_refused_unless_it_has_its_default(self):
        def stage(value):
            metal = shader("metal", "ND_conductor_bsdf", f"bool retroreflective = {value}")
            return self.painted("ND_surface", "token bsdf <- metal.out", nodes=[metal])

        self.shot(stage(0))
        self.assert_refused(stage(1), "retroreflective")

    def test_one_of_glass_counts_only_on_glass(self):
        self.shot(self.painted("arnold:standard_surface", "bool transmit_aovs = 1", "int dielectric_priority = 3"))
        self.assert_refused(self.painted("arnold:standard_surface", "bool transmit_aovs = 1", "float transmission = 1"), "transmit_aovs")

    def test_a_sheen_may_have_only_the_normal_of_its_base(self):
        def stage(normal):
            nodes = [
                shader("both", "ND_layer_bsdf", "token top <- sheen.out", "token base <- matte.out"),
                shader("sheen", "ND_sheen_bsdf", f"float3 normal <- {normal}.out"),
                shader("matte", "ND_oren_nayar_diffuse_bsdf", "float3 normal <- bump.out"),
            ]
            return self.painted("ND_surface", "token bsdf <- both.out", nodes=[*nodes, bump("bump", 1), bump("other", 2), shader("grain", "ND_noise2d_vector3")])

        self.shot(stage("bump"))
        self.assert_fails(["shot", stage("other")], "--allow inputs:normal\n")


class NotRefused(InputTest):
    def test_what_exporters_write_changes_no_bit(self):
        arnolds = 'string name = "wood"', "bool caustics = 0", 'token subsurface_type = "randomwalk"', 'string aov_id1 = "id"', "color3f id1 = (1, 0, 0)"
        for surface, lines in (
            ("UsdPreviewSurface", ("float specular = 0.5", "float occlusion = 0.5", "float clearcoatRoughness = 0.7", "color3f specularColor = (1, 0, 0)")),
            ("arnold:standard_surface", (*arnolds, "float thin_film_IOR = 2", "color3f coat_color = (1, 0, 0)", "float knob", 'string label = ""')),
        ):
            with self.subTest(surface):
                numpy.testing.assert_array_equal(*(self.picture(self.painted(surface, *some), spp=1).rgb for some in (lines, ())))

    def test_a_node_that_has_no_effect_may_have_any_input(self):
        odd = shader("odd", "ND_constant_color3", "float knob = 1")
        mix = shader("mix", "ND_mix_color3", "color3f fg <- odd.out", "float mix = 0")
        self.shot(self.painted(STANDARD, "color3f coat_color <- odd.out", "color3f base_color <- mix.out", nodes=[odd, mix]))

    def test_so_may_a_surface_that_is_not_drawn(self):
        preview = shader("preview", "UsdPreviewSurface", "float knob = 1")
        outputs = "token outputs:mtlx:surface.connect = </paint/real.outputs:out>\ntoken outputs:surface.connect = </paint/preview.outputs:out>"
        self.shot(self.front(prim("Material", "paint", outputs, preview, shader("real", STANDARD)), card("wall", bound("/paint"))))

    def test_a_colour_space_beside_an_input_is_read_as_its_metadata_is(self):
        def picture(*lines):
            return self.picture(self.painted("ND_surface_unlit", *lines), spp=1).rgb

        color = "color3f emission_color = (0.5, 0.2, 0.1)"
        beside = picture(color, 'token emission_color:colorSpace:name = "srgb_rec709_scene"')
        numpy.testing.assert_array_equal(beside, picture(f'{color} (colorSpace = "srgb_rec709_scene")'))
        self.assertFalse(numpy.array_equal(beside, picture(color)))

    def test_a_surfacematerial_node_gives_its_displacement(self):
        def area(height):
            nodes = [shader("matte", STANDARD), shader("lift", "ND_displacement_float", f"float displacement = {height}")]
            links = "token surfaceshader <- matte.out", "token displacementshader <- lift.out"
            ball = prim("Sphere", "ball", bound("/paint"), metadata=BINDS)
            return self.picture(self.front(SKY, material("paint", "ND_surfacematerial", *links, nodes=nodes), ball), spp=1)["A"].sum()

        self.assertAlmostEqual(area(0.5) / area(0), 1.5**2, delta=0.05)
