"""The rarer parts of a .mtlx file, and of the ways to refer to one."""

import os
import unittest.mock

import numpy

from materialx_text import element, port
from usd_front import SKY, FrontTest, around, card, placed
from usd_stages import GREEN, RED, bound, prim
from usd_volumes import box, volume


def graph(name, *children, last, attributes=""):
    return f'<nodegraph name="{name}" {attributes}>{"".join(children)}{element("output", "out", "color3", nodename=last)}</nodegraph>'


def paint(node):
    return element("surfacematerial", "Paint", "material", port("surfaceshader", "surfaceshader", nodename=node))


def glow(**source):
    return element("surface_unlit", "flat", "surfaceshader", port("emission_color", "color3", **source)) + paint("flat")


def texture(file):
    return element("image", "map", "color3", port("file", "filename", value=file))


def looks(*overrides):
    return prim("Scope", "looks", *overrides, metadata="references = @./look.mtlx@</MaterialX>")


def over(path, text):
    for name in reversed(path.split("/")):
        text = prim("", name, text, specifier="over")
    return text


class Documents(FrontTest):
    def document(self, *elements, version="1.39"):
        self.write("look.mtlx", f'<?xml version="1.0"?>\n<materialx version="{version}">{"".join(elements)}</materialx>')

    def color_of(self, *prims, **stage):
        return around(self.picture(self.front(SKY, *prims, **stage)).rgb)

    def wall(self, *overrides):
        return self.color_of(looks(*overrides), card("wall", bound("/looks/Materials/Paint"), half=2))

    def assert_color(self, found, expected):
        numpy.testing.assert_allclose(found, expected, atol=0.02)

    def assert_refused(self, mentions, *overrides, kind="materials"):
        stage = self.front(looks(*overrides), card("wall", bound("/looks/Materials/Paint")))
        self.assert_fails(["info", stage], f"--allow {kind}", *mentions)

    def test_a_node_is_overridden_where_usds_plug_in_puts_it(self):
        self.image("dry.exr", [[RED]])
        self.image("wet.exr", [[GREEN]])
        self.document(texture("dry.exr"), glow(nodename="map"))
        wet = "asset inputs:file = @./wet.exr@"
        self.assert_color(self.wall(over("Materials/Paint/NodeGraphs/map", wet)), GREEN)
        wall = card("wall", bound("/MaterialX/Materials/Paint"))
        self.assert_color(self.color_of(over("MaterialX/NodeGraphs/map", wet), wall, metadata="subLayers = [@./look.mtlx@]"), GREEN)

    def test_any_shaders_input_is_overridden_on_its_material_or_on_itself(self):
        self.document(glow(value="1, 0, 0"))
        for path in "Materials/Paint", "Materials/Paint/flat":
            self.assert_color(self.wall(over(path, f"color3f inputs:emission_color = {GREEN}")), GREEN)

    def test_an_input_that_the_file_gives_a_standard_surface_is_overridden_on_the_shader(self):
        inputs = port("base_color", "color3", value="1, 0, 0"), port("specular", "float", value=0), port("thin_walled", "boolean", value="False")
        self.document(element("standard_surface", "coat", "surfaceshader", *inputs, author="Ann"), paint("coat"))
        green = f"color3f inputs:base_color = {GREEN}"
        self.assert_color(self.wall(), RED)
        for path in "Materials/Paint", "Materials/Paint/coat":
            self.assert_color(self.wall(over(path, green)), GREEN)
            self.assert_color(self.wall(over(path, "color3f inputs:base_color = None")), 0.8)
        wall = card("wall", bound("/MaterialX/Materials/Paint"))
        self.assert_color(self.color_of(over("MaterialX/Shaders/coat", green), wall, metadata="subLayers = [@./look.mtlx@]"), GREEN)

    def test_an_override_that_meets_nothing_is_refused(self):
        self.document(element("constant", "tint", "color3", port("value", "color3", value="1, 0, 0")), glow(nodename="tint"))
        for path, name, words in (
            ("Materials/Paint/NodeGraphs/tnit", "value", "meets no prim"),
            ("Materials/Pant", "emission_color", "meets no prim"),
            ("Materials/Paint", "emission_colour", "inputs:emission_colour meets no input"),
            ("Materials/Paint/NodeGraphs/tint", "valeu", "inputs:valeu meets no input"),
            ("NodeGraphs/tint", "value", "does not reach"),
        ):
            self.assert_refused([f"/looks/{path}", words], over(path, f"color3f inputs:{name} = {GREEN}"))

    def test_what_is_not_read_is_refused_by_name(self):
        red = port("value", "color3", value="1, 0, 0")
        for words, node in {
            'gain="2"': element("constant", "tint", "color3", red, gain=2),
            'inherit="gone"': element("constant", "tint", "color3", inherit="gone"),
            'inherit="tint"': element("constant", "tint", "color3", inherit="tint"),
            'version="7"': element("constant", "tint", "color3", red, version=7),
            '<curve> "g/tint/bend"': element("constant", "tint", "color3", red, element("curve", "bend", "float")),
            '<input> "g/tint/valeu"': element("constant", "tint", "color3", port("valeu", "color3", value="1, 0, 0")),
            'value "red"': element("constant", "tint", "color3", port("value", "color3", value="red")),
            'unit="cubit"': element("constant", "tint", "float", port("value", "float", value=1, unit="cubit")),
            'interfacename="gone"': element("constant", "tint", "color3", port("value", "color3", interfacename="gone")),
            "a second element": element("constant", "tint", "color3") + element("constant", "tint", "color3", red),
        }.items():
            self.document(graph("g", node, last="tint"), glow(nodegraph="g"))
            self.assert_refused(["look.mtlx", words])

    def test_a_value_must_parse_whole_as_its_type(self):
        def document(kind, text):
            self.document(element("constant", "tint", kind, port("value", kind, value=text)), glow(nodename="tint"))

        for kind, text in (
            *(("float", text) for text in ("0,5", "0.5 0.7", "0.5.1", "50%", "1e", "1/2", "1e39", "-1e999")),
            *(("integer", text) for text in ("1.5", "1,5", "0x10", "99999999999")),
            ("color3", "0,5, 0,5, 0,5"),
            ("color3", "1, 0.5cm, 0"),
        ):
            with self.subTest(text):
                document(kind, text)
                self.assert_refused([f'the value "{text}"', f"as a {kind}"])
        for text in (" .5 ", "+5e-1", "0.5f"):
            document("float", text)
            self.assert_color(self.wall(), (0.5, 0.5, 0.5))

    def test_what_cannot_change_the_picture_is_not_refused(self):
        red = port("value", "color3", value="1, 0, 0", uiname="Tint", ldx_value=90)
        notes = {"xpos": 1, "note": "wet", "defaultgeomprop": "UV0", "Autodesk-rank": 2, "GLSLFX_usage": "baseColor", "inherit": "ND_constant_color3"}
        spare = element("surfacematerial", "Spare", "material", port("surfaceshader", "surfaceshader", nodename="gone"), gain=2)
        look = '<look name="all"><materialassign name="a" geom="/" material="Paint"/></look>'
        self.document(element("constant", "tint", "color3", red, **notes), element("odd", "unused", "float", gain=2), spare, look, glow(nodename="tint"))
        self.assert_color(self.wall(over("Materials/Spare/nothing", "float inputs:in = 1")), RED)

    def test_a_colour_space_may_stand_where_a_graphs_input_is_used(self):
        tint = element("constant", "tint", "color3", port("value", "color3", interfacename="grey", colorspace="srgb_texture"))
        self.document(graph("g", port("grey", "color3", value="0.5, 0.5, 0.5"), tint, last="tint"), glow(nodegraph="g"))
        self.assert_color(self.wall(), (0.214,) * 3)

    def test_an_image_of_lengths_is_converted_to_the_stages_unit(self):
        self.image("height.exr", [[(50, 50, 50)]])
        height = element("image", "map", "float", port("file", "filename", value="height.exr", unit="centimeter", unittype="distance"))
        self.document(height, element("convert", "grey", "color3", port("in", "float", nodename="map")), glow(nodename="grey"))
        self.assert_color(self.wall(), (0.5,) * 3)

    def test_a_material_of_an_earlier_version_inherits_its_shaders_inputs(self):
        def old(name, bound_input, more=""):
            return f'<material name="{name}" {more}><shaderref name="s" node="surface_unlit">{bound_input}</shaderref></material>'

        red, half = element("bindinput", "emission_color", "color3", value="1, 0, 0"), element("bindinput", "emission", "float", value=0.5)
        self.document(old("Base", red), old("Paint", half, 'inherit="Base"'), version="1.37")
        self.assert_color(self.wall(), (0.5, 0, 0))

    def test_an_empty_space_is_the_world(self):
        point = element("transformpoint", "p", "vector3", port("in", "vector3", value="0, 0, 1"), port("tospace", "string", value="object"))
        self.document(point, glow(nodename="p"))
        self.assert_color(self.color_of(looks(), card("wall", bound("/looks/Materials/Paint"), placed(translate=(0, 0, -2)))), (0, 0, 3))

    def test_a_later_set_of_colours_is_refused(self):
        self.document(element("geomcolor", "c", "color3", port("index", "integer", value=1)), glow(nodename="c"))
        self.assert_refused(["geomcolor"], kind="shading-networks")

    def test_an_empty_file_is_named(self):
        self.write("look.mtlx", "")
        self.assert_fails(["info", self.front(looks())], "look.mtlx", "no <materialx> element")

    def test_a_shader_has_the_inputs_that_it_inherits(self):
        bright = element("surface_unlit", "bright", "surfaceshader", port("emission_color", "color3", value="1, 0, 0"))
        dim = element("surface_unlit", "dim", "surfaceshader", port("emission", "float", value=0.5), inherit="bright")
        self.document(bright, dim, paint("dim"))
        self.assert_color(self.wall(), (0.5, 0, 0))

    def test_a_graphs_input_has_its_default_property(self):
        tint = element("convert", "tint", "color3", port("in", "vector2", interfacename="place"))
        ramp = graph("ramp", port("place", "vector2", defaultgeomprop="UV0"), tint, last="tint")
        self.document(ramp, glow(nodegraph="ramp", output="out"))
        self.assert_color(self.wall(), (0.5, 0.5, 0))

    def test_channels_are_picked_within_a_nodes_definition(self):
        blue = element("constant", "blue", "color3", port("value", "color3", value="0, 0, 1"))
        swapped = element("multiply", "swapped", "color3", port("in1", "color3", nodename="blue", channels="bgr"))
        definition = f'<nodedef name="ND_rust" node="rust">{element("output", "out", "color3")}</nodedef>'
        body = graph("NG_rust", blue, swapped, last="swapped", attributes='nodedef="ND_rust"')
        self.document(definition, body, element("rust", "stain", "color3"), glow(nodename="stain"), version="1.38")
        self.assert_color(self.wall(), RED)

    def test_a_definition_may_be_in_a_namespace(self):
        red = element("constant", "red", "color3", port("value", "color3", value="1, 0, 0"))
        definition = f'<nodedef name="ND_rust" node="rust" namespace="own">{element("output", "out", "color3")}</nodedef>'
        body = graph("NG_rust", red, last="red", attributes='nodedef="ND_rust" namespace="own"')
        for category in "own:rust", "rust":
            self.document(definition, body, element(category, "stain", "color3"), glow(nodename="stain"))
            self.assert_color(self.wall(), RED)

    def test_a_volume_may_have_its_material_in_a_file(self):
        self.document(
            element("uniform_edf", "flame", "EDF", port("color", "color3", value="2, 0, 0")),
            element("volume", "body", "volumeshader", port("edf", "EDF", nodename="flame")),
            element("volumematerial", "Fire", "material", port("volumeshader", "volumeshader", nodename="body")),
        )
        fire = volume(self.folder, "fire", [box((-0.5,) * 3, (0.5,) * 3, 4.0)], bound("/looks/Materials/Fire"))
        red, green, _ = self.color_of(looks(), fire)
        self.assertGreater(red, green + 1)

    def test_an_image_is_looked_for_on_the_search_path(self):
        self.image("library/maps/brick.exr", [[RED]])
        self.enterContext(unittest.mock.patch.dict(os.environ, PXR_AR_DEFAULT_SEARCH_PATH=str(self.folder / "library")))
        self.document(texture("maps/brick.exr"), glow(nodename="map"))
        self.assert_color(self.wall(), RED)

    def test_a_token_in_a_files_name_is_replaced(self):
        self.image("paint_red.exr", [[RED]])
        tinted = graph("tinted", element("token", "tint", "string", value="red"), texture("paint_[tint].exr"), last="map")
        self.document(tinted, glow(nodegraph="tinted", output="out"))
        self.assert_color(self.wall(), RED)

    def test_so_is_the_frame(self):
        self.image("paint.0001.exr", [[RED]])
        self.document(texture("paint.{04frame}.exr"), glow(nodename="map"))
        self.assert_color(self.wall(), RED)
        file = port("file", "filename", value="paint.{04frame}.exr")
        self.document(element("image", "map", "color3", file, port("frameoffset", "integer", value=1)), glow(nodename="map"))
        self.assert_refused(["frameoffset"], kind="textures")

    def test_an_asset_that_is_referred_to_may_have_a_file_as_a_sublayer(self):
        self.document(glow(value="1, 0, 0"))
        self.layer("asset.usda", metadata="subLayers = [@./look.mtlx@, @./model.usda@]")
        own = prim("Scope", "looks", metadata="references = </MaterialX>")
        self.layer("model.usda", prim("Xform", "hut", own, card("wall", bound("/hut/looks/Materials/Paint"))))
        self.assert_color(self.color_of(metadata="subLayers = [@./asset.usda@]"), RED)
        self.assert_color(self.color_of(prim("Xform", "hut", metadata="references = @./asset.usda@</hut>")), RED)
