"""The rarer parts of a .mtlx file, and of the ways to refer to one."""

import os
import unittest.mock

import numpy

from usd_front import SKY, FrontTest, around, card
from usd_stages import GREEN, RED, bound, prim
from usd_volumes import box, volume


def element(tag, name, kind, *children, **attributes):
    more = "".join(f' {key}="{value}"' for key, value in attributes.items())
    return f'<{tag} name="{name}" type="{kind}"{more}>{"".join(children)}</{tag}>'


def port(name, kind, **source):
    return element("input", name, kind, **source)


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


class Documents(FrontTest):
    def document(self, *elements, version="1.39"):
        self.write("look.mtlx", f'<?xml version="1.0"?>\n<materialx version="{version}">{"".join(elements)}</materialx>')

    def color_of(self, *prims, **stage):
        return around(self.picture(self.front(SKY, *prims, **stage)).rgb)

    def wall(self, *overrides):
        return self.color_of(looks(*overrides), card("wall", bound("/looks/Materials/Paint"), half=2))

    def assert_color(self, found, expected):
        numpy.testing.assert_allclose(found, expected, atol=0.02)

    def test_a_node_is_overridden_where_usds_plug_in_puts_it(self):
        self.image("dry.exr", [[RED]])
        self.image("wet.exr", [[GREEN]])
        self.document(texture("dry.exr"), glow(nodename="map"))
        override = "asset inputs:file = @./wet.exr@"
        for name in "map", "NodeGraphs", "Paint", "Materials":
            override = prim("", name, override, specifier="over")
        color = self.wall(override)
        with self.known_bug("materialx-node-override-lost"):
            self.assert_color(color, GREEN)

    def test_a_shader_has_the_inputs_that_it_inherits(self):
        bright = element("surface_unlit", "bright", "surfaceshader", port("emission_color", "color3", value="1, 0, 0"))
        dim = element("surface_unlit", "dim", "surfaceshader", port("emission", "float", value=0.5), inherit="bright")
        self.document(bright, dim, paint("dim"))
        color = self.wall()
        with self.known_bug("materialx-inherit-ignored"):
            self.assert_color(color, (0.5, 0, 0))

    def test_a_graphs_input_has_its_default_property(self):
        tint = element("convert", "tint", "color3", port("in", "vector2", interfacename="place"))
        ramp = graph("ramp", port("place", "vector2", defaultgeomprop="UV0"), tint, last="tint")
        self.document(ramp, glow(nodegraph="ramp", output="out"))
        color = self.wall()
        with self.known_bug("materialx-graph-default-uv-is-zero"):
            self.assert_color(color, (0.5, 0.5, 0))

    def test_channels_are_picked_within_a_nodes_definition(self):
        blue = element("constant", "blue", "color3", port("value", "color3", value="0, 0, 1"))
        swapped = element("multiply", "swapped", "color3", port("in1", "color3", nodename="blue", channels="bgr"))
        definition = f'<nodedef name="ND_rust" node="rust">{element("output", "out", "color3")}</nodedef>'
        body = graph("NG_rust", blue, swapped, last="swapped", attributes='nodedef="ND_rust"')
        self.document(definition, body, element("rust", "stain", "color3"), glow(nodename="stain"), version="1.38")
        color = self.wall()
        with self.known_bug("materialx-channels-in-definition-ignored"):
            self.assert_color(color, RED)

    def test_a_volume_may_have_its_material_in_a_file(self):
        self.document(
            element("uniform_edf", "flame", "EDF", port("color", "color3", value="2, 0, 0")),
            element("volume", "body", "volumeshader", port("edf", "EDF", nodename="flame")),
            element("volumematerial", "Fire", "material", port("volumeshader", "volumeshader", nodename="body")),
        )
        fire = volume(self.folder, "fire", [box((-0.5,) * 3, (0.5,) * 3, 4.0)], bound("/looks/Materials/Fire"))
        red, green, _ = self.color_of(looks(), fire)
        with self.known_bug("materialx-volume-material-lost"):
            self.assertGreater(red, green + 1)

    def test_an_image_is_looked_for_on_the_search_path(self):
        self.image("library/maps/brick.exr", [[RED]])
        self.enterContext(unittest.mock.patch.dict(os.environ, PXR_AR_DEFAULT_SEARCH_PATH=str(self.folder / "library")))
        self.document(texture("maps/brick.exr"), glow(nodename="map"))
        with self.known_bug("materialx-image-on-search-path-missing", saying="is missing"):
            self.assert_color(self.wall(), RED)

    def test_a_token_in_a_files_name_is_replaced(self):
        self.image("paint_red.exr", [[RED]])
        tinted = graph("tinted", element("token", "tint", "string", value="red"), texture("paint_[tint].exr"), last="map")
        self.document(tinted, glow(nodegraph="tinted", output="out"))
        with self.known_bug("materialx-file-tokens-called-missing", saying="is missing"):
            self.assert_color(self.wall(), RED)

    def test_an_asset_that_is_referred_to_may_have_a_file_as_a_sublayer(self):
        self.document(glow(value="1, 0, 0"))
        self.layer("asset.usda", metadata="subLayers = [@./look.mtlx@, @./model.usda@]")
        own = prim("Scope", "looks", metadata="references = </MaterialX>")
        self.layer("model.usda", prim("Xform", "hut", own, card("wall", bound("/hut/looks/Materials/Paint"))))
        self.assert_color(self.color_of(metadata="subLayers = [@./asset.usda@]"), RED)
        with self.known_bug("materialx-sublayer-of-asset-refused", saying="Cannot determine file format"):
            self.assert_color(self.color_of(prim("Xform", "hut", metadata="references = @./asset.usda@</hut>")), RED)
