"""MaterialX's nodes, with the values that its own library of definitions gives them."""

from test_usd_materials import QUARTERS, STANDARD, MaterialTest
from usd_stages import BLUE, GREEN, RED, material, shader

COLOR, ALPHA = (0.25, 0.5, 0.75), 0.125
ALPHA_OF_Y = shader("z", "ND_extract_color4", "color4f in <- y.out", "int index = 3")


def image(name, kind, *inputs, file="value.exr"):
    return shader(name, f"ND_tiledimage_{kind}", f"asset file = @{file}@", *inputs)


def glowing_with(number, source, *nodes):
    return material(f"m{number}", STANDARD, "float emission = 1", f"color3f emission_color <- {source}", nodes=nodes)


class Nodes(MaterialTest):
    def setUp(self):
        super().setUp()
        self.image("value.exr", [[(*COLOR, ALPHA)]])

    def assert_results(self, cases, *more, result="y.out"):
        """Each case is a node, its inputs and the result. It may read `x`, an image and then a constant."""
        constant = shader("x", "ND_constant_color4", f"color4f value = {(*COLOR, ALPHA)}")
        for source in image("x", "color4"), constant:
            rgb = shader("rgb", "ND_convert_color4_color3", "color4f in <- x.out")
            looks = [
                glowing_with(i, result, source, rgb, shader("y", f"ND_{node}", *inputs), *more)
                for i, (node, *inputs, _) in enumerate(cases)
            ]
            self.assert_row(self.emission(self.row_of(*looks)), [case[-1] for case in cases])
            self.assertEqual(self.warnings, [])

    def test_a_colour_keeps_its_alpha_when_it_is_adjusted(self):
        cases = [
            ("colorcorrect_color4", "color4f in <- x.out", "float gain = 3", [ALPHA] * 3),
            ("hsvadjust_color4", "color4f in <- x.out", "float3 amount = (0, 0.5, 2)", [ALPHA] * 3),
            ("saturate_color4", "color4f in <- x.out", "float amount = 0.5", [ALPHA] * 3),
            ("luminance_color4", "color4f in <- x.out", [ALPHA] * 3),
            ("convert_color3_color4", "color3f in <- rgb.out", [1] * 3),
            ("combine2_color4CF", "color3f in1 <- rgb.out", "float in2 = 0.5", [0.5] * 3),
        ]
        self.assert_results(cases, ALPHA_OF_Y, result="z.out")

    def test_vectors_defaults_and_signs(self):
        below_the_range = "float inlow = 0.5", "float gamma = 0.5", "float outlow = 1", "float outhigh = 2"
        cases = [
            ("combine2_color4CF", "color3f in1 <- rgb.out", "float in2 = 1", COLOR),
            ("combine2_vector4VV", "float2 in1 <- x.out", "float2 in2 = (2, 3)", (0.25, 0.5, 2)),
            ("dotproduct_vector4", "float4 in1 <- x.out", "float4 in2 = (1, 0, 0, 8)", [1.25] * 3),
            ("dotproduct_vector2", "float2 in1 <- x.out", "float2 in2 <- x.out", [0.3125] * 3),
            ("convert_vector2_color3", "float2 in <- x.out", (0.25, 0.5, 0)),
            ("ifequal_color3", "color3f in1 <- rgb.out", COLOR),
            ("ifgreater_boolean", [1] * 3),
            ("range_color3FA", "color3f in <- rgb.out", *below_the_range, (0.75, 1, 1.25)),
        ]
        self.assert_results(cases)
        self.assert_results([("normalize_vector3", "float3 in <- rgb.out", (0.267, 0.535, 0.802))])

    def test_an_image_is_tiled_by_its_real_size_and_may_be_named_by_a_constant(self):
        self.image("q.png", QUARTERS)
        sizes = "float2 realworldimagesize = (0.25, 1)", "float2 realworldtilesize = (0.5, 1)"
        named = [
            shader("name", "ND_constant_filename", "asset value = @q.png@"),
            shader("relay", "ND_dot_filename", "asset in <- name.out"),
            shader("x", "ND_image_color3", "asset file <- relay.out"),
        ]
        looks = glowing_with(0, "x.out", image("x", "color3", *sizes, file="q.png")), glowing_with(1, "x.out", *named)
        emission = self.emission(self.row_of(*looks, size=4))
        self.assert_row(emission, [RED, GREEN, RED, GREEN, RED, RED, GREEN, GREEN])
        self.assert_row(emission, [BLUE], y=3)

    def test_a_negative_colour_counts_among_images_with_different_mappings(self):
        self.image("half.exr", [[(0.5, 0.5, 0.5)]])
        nodes = [
            image("x", "color3"),
            image("half", "color3", file="half.exr"),
            image("fine", "color3", "float2 uvtiling = (4, 4)", file="half.exr"),
            shader("detail", "ND_subtract_color3", "color3f in1 <- x.out", "color3f in2 <- half.out"),
            shader("y", "ND_add_color3", "color3f in1 <- fine.out", "color3f in2 <- detail.out"),
        ]
        stage = self.row_of(material("m0", STANDARD, "color3f base_color <- y.out", nodes=nodes))
        self.assert_row(self.albedo(stage), [COLOR])
        self.assertEqual(self.warnings, [])

    def test_what_is_left_out_by_leave_is_named(self):
        normal = shader("normal", "ND_normal_vector3")
        coat, glass = "float coat = 1", ("float transmission = 1", "float transmission_depth = 1")
        bumps = image("x", "vector3"), shader("y", "ND_normalmap", "float3 in <- x.out")
        unknown_name = shader("name", "ND_switch_filename"), shader("x", "ND_image_color3", "asset file <- name.out")
        vector = "token outputs:mtlx:displacement.connect = <moved.outputs:out>", shader(
            "moved", "ND_displacement_displacementshader", "float3 displacement = (1, 0, 0)"
        )
        cases = {
            "scattering within glass": ([*glass, "color3f transmission_scatter = (1, 1, 1)"], []),
            "extra roughness": ([*glass, "float transmission_extra_roughness = 0.5"], []),
            "in its own direction": ([coat, "float specular_anisotropy = 1", "float coat_anisotropy = 1", "float coat_rotation = 0.2"], []),
            "file cannot come from": (["color3f base_color <- x.out"], unknown_name),
            "an image's layer": (["color3f base_color <- x.out"], [image("x", "color3", 'string layer = "a"')]),
            "by a vector": ([], vector),
        }
        looks = [material(f"m{i}", STANDARD, *inputs, nodes=nodes) for i, (inputs, nodes) in enumerate(cases.values())]
        self.albedo(self.row_of(*looks), "--allow", "shading-networks,volumes,materials,textures,geometry")
        for number, text in enumerate(cases):
            self.assert_warned_once(f"/m{number}", text)

        one_map = coat, "float3 coat_normal <- y.out", "float3 normal <- y.out"
        flat = "float3 normal <- normal.out", "float coat_rotation = 0.2", "float transmission_extra_roughness = 0.5"
        self.albedo(self.row_of(material("m0", STANDARD, *one_map, nodes=bumps), material("m1", STANDARD, *flat, nodes=[normal])))
        self.assertEqual(self.warnings, [])
