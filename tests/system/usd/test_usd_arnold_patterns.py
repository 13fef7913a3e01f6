"""Arnold's pattern nodes, against their closed forms."""

import colorsys

import numpy

from test_usd_hair import curves
from test_usd_light_filters import X, Y
from usd_stages import BLUE, GREEN, RED, UsdTest, bound, material, shader, square

U, V = X / 8, Y / 8
COLOR = numpy.array([0.6, 0.3, 0.1])
GIVEN = "color3f input = (0.6, 0.3, 0.1)"
PAIR = "color3f input1 = (0.6, 0.3, 0.1)", "color3f input2 = (0.5, 0.2, 0.4)"
OTHER = numpy.array([0.5, 0.2, 0.4])
KEYS = "float[] position = [0.5, 0.125, 0.25]", f"color3f[] color = [{BLUE}, {RED}, {GREEN}]"
LINEAR = "int[] interpolation = [1, 1, 1]"


def node(kind, *inputs, name="node"):
    return shader(name, f"arnold:{kind}", *inputs)


def shown(*nodes, name="look", output="out"):
    return material(name, "arnold:flat", f"color3f color <- node.{output}", nodes=nodes)


def ramp_at(places):
    return numpy.stack([numpy.interp(places, (0.125, 0.25, 0.5), channel) for channel in numpy.identity(3)], -1)


class Patterns(UsdTest):
    def wall(self, *nodes):
        return self.stage(shown(*nodes), square("wall", 0, 0, bound("/look"), size=8))

    def seen(self, stage):
        return self.render(stage, lights=[], bounces=0, filter={"radius": 0}, spp=1).rgb

    def assert_values(self, *cases):
        """Each has what it should give, an output, and its nodes. One cell shows each."""
        prims = []
        for number, (_, output, *nodes) in enumerate(cases):
            prims += shown(*nodes, name=f"look{number}", output=output), square(f"card{number}", number % 8, number // 8, bound(f"/look{number}"))
        found = self.seen(self.stage(*prims))[-4::-8, 4::8].reshape(-1, 3)
        numpy.testing.assert_allclose(found[: len(cases)], [numpy.broadcast_to(case[0], 3) for case in cases], atol=1e-4)

    def test_arithmetic(self):
        tall = "color4f input = (0.6, 0.3, 0.1, 0.25)"
        self.assert_values(
            (COLOR + OTHER, "out", node("add", *PAIR)),
            (0.1, "g", node("subtract", *PAIR)),
            (COLOR * OTHER, "out", node("multiply", *PAIR)),
            (COLOR / OTHER, "rgb", node("divide", *PAIR)),
            ((0.5, 0.2, 0.1), "out", node("min", *PAIR)),
            ((0.6, 0.3, 0.4), "out", node("max", *PAIR)),
            (COLOR, "out", node("abs", "color3f input <- minus.out"), node("negate", GIVEN, name="minus")),
            (1 - COLOR, "out", node("complement", GIVEN)),
            (1 / COLOR, "out", node("reciprocal", GIVEN)),
            (numpy.exp(COLOR), "out", node("exp", GIVEN)),
            (COLOR**OTHER, "out", node("pow", "color3f base = (0.6, 0.3, 0.1)", "color3f exponent = (0.5, 0.2, 0.4)")),
            (COLOR**2, "out", node("pow", "color3f base <- minus.out", "color3f exponent = (2, 2, 2)"), node("negate", GIVEN, name="minus")),
            (COLOR**3, "out", node("negate", "color3f input <- cube.out"), node("pow", "color3f base = (-0.6, -0.3, -0.1)", "color3f exponent = (3, 3, 3)", name="cube")),
            ((0.5, 0.3, 0.2), "out", node("clamp", GIVEN, "float min = 0.2", "float max = 0.5", "color3f max_color = (0, 0, 0)")),
            ((0.6, 0.2, 0.1), "out", node("clamp", GIVEN, 'token mode = "color"', "color3f max_color = (1, 0.2, 1)")),
            (2 + 5 * (COLOR - 0.2), "out", node("range", GIVEN, "float input_min = 0.2", "float input_max = 0.4", "float output_min = 2", "float output_max = 3", "float gain = 0.5")),
            ((1, 0.15625, 0), "out", node("range", GIVEN, "float input_min = 0.25", "float input_max = 0.45", "bool smoothstep = 1")),
            (0.75 * COLOR + 0.25 * OTHER, "out", node("mix_rgba", *PAIR, "float mix = 0.25")),
            (COLOR, "out", node("mix_rgba", PAIR[0], "color4f input2 <- far.out", "float mix = 0"), node("curvature", name="far")),
            *((value, "out", node("rgba_to_float", tall, f'token mode = "{mode}"')) for mode, value in {"average": 1 / 3, "min": 0.1, "a": 0.25, "luminance": 0.34934}.items()),
            (COLOR, "out", node("float_to_rgb", "float r = 0.6", "float g = 0.3", "float b = 0.1")),
            ((0.1, 0.7, 0.1), "out", node("shuffle", "color3f color = (0.6, 0.3, 0.1)", "float alpha = 0.7", 'token channel_r = "B"', 'token channel_g = "A"')),
            (colorsys.rgb_to_hsv(*COLOR), "out", node("color_convert", GIVEN)),
            # A number has an alpha of one, and a colour gives a number its mean.
            (1, "a", node("color_correct", "color4f input <- plain.g"), node("flat", "color3f color = (0.6, 0.3, 0.1)", name="plain")),
            (1 / 3, "r", node("float_to_rgb", "float r <- plain.out"), node("flat", "color3f color = (0.6, 0.3, 0.1)", name="plain")),
        )

    def test_a_colour_is_corrected_in_the_order_of_the_inputs(self):
        hue, saturation, value = colorsys.rgb_to_hsv(*(1 - COLOR) ** (1 / 2))
        expected = ((numpy.array(colorsys.hsv_to_rgb((hue - 0.7) % 1, saturation * 0.8, value)) - 0.18) * 1.5 + 0.18) / 2 * OTHER + 0.125
        numbers = {"gamma": 2, "hue_shift": -0.7, "saturation": 0.8, "contrast": 1.5, "exposure": -1, "mask": 0.75}
        changes = *(f"float {name} = {number}" for name, number in numbers.items()), "bool invert = 1", "color3f multiply = (0.5, 0.2, 0.4)", "color3f add = (0.125, 0.125, 0.125)"
        self.image("color.exr", [[COLOR]])
        self.assert_values(
            (0.25 * COLOR + 0.75 * expected, "out", node("color_correct", GIVEN, *changes)),
            (0.34934 * 2 + 0.125, "a", node("color_correct", GIVEN, "bool alpha_is_luminance = 1", "float alpha_multiply = 2", "float alpha_add = 0.125")),
            (0.75, "a", node("color_correct", "color4f input = (0, 0, 0, 0.25)", "bool invert_alpha = 1")),
        )
        found = self.seen(self.wall(node("color_correct", "color4f input <- map.out", *changes), node("image", "asset filename = @color.exr@", name="map")))
        numpy.testing.assert_allclose(found[9, 9], 0.25 * COLOR + 0.75 * expected, atol=0.005)

    def test_a_checkerboard(self):
        found = self.seen(self.wall(node("checkerboard", f"color3f color1 = {RED}", f"color3f color2 = {BLUE}", "float u_frequency = 4", "float v_frequency = 2", "float contrast = 1")))
        numpy.testing.assert_array_equal(found, numpy.where(((X // 1 + Y // 2) % 2)[..., None], RED, BLUE))

    def test_a_ramp_sorts_its_keys_and_may_step_or_take_a_key_from_a_node(self):
        numpy.testing.assert_allclose(self.seen(self.wall(node("ramp_rgb", 'token type = "u"', *KEYS, LINEAR, "float ramp1pos = 0.5"))), ramp_at(U), atol=1e-4)
        found = self.seen(self.wall(node("ramp_rgb", 'token type = "v"', *KEYS, "int[] interpolation = [1, 0, 1]", "color3f color:i0 <- half.out"), node("flat", "color3f color = (0, 0, 0.5)", name="half")))
        numpy.testing.assert_allclose(found, numpy.where((V < 0.25)[..., None], RED, ramp_at(V) * (1, 1, 0.5)), atol=1e-4)
        halved = node("ramp_float", 'token type = "u"', "float[] value = [0, 0.5]", "int[] interpolation = [1, 1]", name="half")
        numpy.testing.assert_allclose(self.seen(self.wall(node("ramp_rgb", "float input <- half.out", *KEYS, LINEAR), halved)), ramp_at(U / 2), atol=1e-4)
        tiled = self.stage(shown(node("ramp_rgb", 'token type = "u"', "bool wrap_uvs = 1", *KEYS, LINEAR)), square("wall", 0, 0, bound("/look"), size=8, uv_size=2))
        numpy.testing.assert_allclose(self.seen(tiled), ramp_at(2 * U % 1), atol=1e-4)

    def test_a_ramp_runs_from_root_to_tip_unless_it_asks_for_the_uv_that_a_curve_has(self):
        roots = 'texCoord2f[] primvars:st = [(0.5, 0.25), (0.5, 0.25)] (interpolation = "uniform")'
        strands = [[(x, y, 0) for y in (0, 4, 8)] for x in (1, 3)]
        for implicit, uvs, expected in (("curves_only", roots, V), ("off", "", V), ("off", roots, 0 * V + 0.25)):
            ramp = node("ramp_rgb", 'token type = "v"', f'token use_implicit_uvs = "{implicit}"', *KEYS, LINEAR)
            look = material("look", "arnold:lambert", "float Kd = 1", "color3f Kd_color <- node.out", nodes=[ramp])
            found = self.render(self.stage(look, curves(strands, 1, bound("/look"), uvs)), aovs=["albedo"], lights=[], filter={"radius": 0}, spp=1)
            for column in (8, 24):
                numpy.testing.assert_allclose([found[f"albedo.{channel}"][:, column] for channel in "RGB"], ramp_at(expected[:, column]).T, atol=0.005)

    def test_a_mix_of_two_surfaces(self):
        sides = [node("flat", f"color3f color = {color}", name=name) for name, color in (("red", RED), ("blue", BLUE))]
        look = material("look", "arnold:mix_shader", "token shader1 <- red.out", "token shader2 <- blue.out", "float mix = 0.25", 'token mode = "blend"', nodes=sides)
        self.assert_row(self.emission(self.stage(look, square("card", 0, 0, bound("/look")))), [(0.75, 0, 0.25)])

    def test_a_range_of_one_number_displaces(self):
        def lifted(*inputs):
            look = shown(node("flat"), node("range", *inputs, "float output_min = 1", "float output_max = 3", name="height"))
            look = look.replace("<surface.outputs:displacement>", "<height.outputs:out>")
            return self.stage(look, square("wall", 0, 0, bound("/look"), size=8))

        self.assertAlmostEqual(self.render(lifted("color3f input = (0.5, 0.5, 0.5)"), aovs=["position"], lights=[])["position.Z"][9, 9], 2, delta=0.01)
        self.assert_fails(["shot", lifted(GIVEN)], "arnold:range", "displacement")

    def test_what_is_not_settled_is_refused_by_name(self):
        for name, kind, *inputs in (
            ("bias", "range", "float bias = 0.3"),
            ("contrast", "range", "float contrast = 2"),
            ("u_offset", "checkerboard", "float u_offset = 0.1"),
            ("interpolation 2", "ramp_rgb"),
            ("radial", "ramp_rgb", 'token type = "radial"', LINEAR),
            ("wrap", "ramp_float", 'token wrap = "mirror"', LINEAR),
            ("use_implicit_uvs", "ramp_float", 'token type = "v"', 'token use_implicit_uvs = "on"', LINEAR),
            ("position:i1", "ramp_float", "float position:i1 <- other.out", LINEAR),
            ("a ramp needs keys", "ramp_rgb", *KEYS, "int[] interpolation = [1]"),
            ("input:r", "color_correct", "float input:r <- other.out"),
            ("invert_alpha", "color_correct", "bool invert_alpha = 1", "float alpha_add = 1"),
            ("negate_g", "shuffle", "bool negate_g = 1"),
            ("arnold:triplanar", "triplanar"),
            ("arnold:rgb_to_vector", "rgb_to_vector"),
        ):
            with self.subTest(name):
                self.assert_fails(["shot", self.wall(node(kind, *inputs), node("flat", name="other"))], name)
