"""Other renderers' light filters, by where they leave a wall dark."""

import json

import numpy

from test_usd_lights import WALL, LightTest, inputs, placed
from usd_stages import PIXELS, at, prim

X, Y = numpy.meshgrid((numpy.arange(8 * PIXELS) + 0.5) / PIXELS, 4 - (numpy.arange(4 * PIXELS) + 0.5) / PIXELS)
# From (4, 2, 4), its cone spans 8 units of the wall.
BULB = inputs(radius=0, normalize=True, intensity=400, shaping__cone__angle=45)
IN_CONE = numpy.hypot(X - 4, Y - 2) < 4
FILTERED = "rel light:filters = </filter>"


def renderman(kind, *lines, **values):
    return prim(f"Pxr{kind}LightFilter", "filter", *lines, inputs(**{f"ri__lightFilter__{key}": value for key, value in values.items()}))


def arnold(node, *lines):
    shader = prim("Shader", "filter", f'uniform token info:id = "arnold:{node}"', *lines)
    graph = prim("NodeGraph", "graph", "token outputs:filters:i1.connect = </graph/filter.outputs:out>", shader)
    return lamp('string primvars:arnold:shaders = "/graph"'), graph


def lamp(*lines, scale=(1, 1, 1)):
    return prim("SphereLight", "lamp", BULB, placed(4, 2, 4, scale), *lines)


def within(x0, x1, y0, y1):
    return (x0 < X) & (x1 > X) & (y0 < Y) & (y1 > Y)


class Filters(LightTest):
    def assert_lit(self, expected, *prims):
        image = self.render(self.stage(*WALL, *prims), filter={"radius": 0}, spp=1)
        numpy.testing.assert_array_equal(image["G"] > 0, expected)

    def test_houdinis_and_arnolds_barn_doors(self):
        doors = "float barndoorleft = 0.25\nfloat barndoorleftedge = 0.125\nfloat barndoortop = 0.375"
        self.assert_lit(IN_CONE & within(2, 8, 0, 3), lamp(doors))
        self.assert_lit(IN_CONE & within(0, 6, 0, 3), lamp(doors, scale=(-1, 1, 1)))
        corners = dict.fromkeys(("barndoor_left_top", "barndoor_left_bottom", "barndoor_top_left", "barndoor_top_right"), 0.375)
        for prims in ([lamp(doors)], arnold("barndoor", inputs(barndoor_left_edge=0.125, **corners))):
            [light] = self.shot(self.stage(*WALL, *prims))["lights"]
            numpy.testing.assert_allclose(light["barn_doors"], [26.565, 45, 14.036, 45], atol=1e-3)
            numpy.testing.assert_allclose(light["barn_softness"], [12.529, 0, 0, 0], atol=1e-3)

    def test_a_rod_and_arnolds_blocker(self):
        rod = renderman("Rod", at(3, 2, 0), width=1, height=0.5, depth=1, radius=0, edge=0, right=1, scaleHeight=2)
        self.assert_lit(IN_CONE & ~within(2, 5, 1, 3), lamp(FILTERED), rod)
        self.assert_lit(numpy.hypot(X - 3, Y - 2) < 1.25, lamp(FILTERED), renderman("Rod", at(3, 2, 0), invert=True))
        matrix = "matrix4d inputs:geometry_matrix = ((0, 2, 0, 0), (-3, 0, 0, 0), (0, 0, 1, 0), (3.5, 2, 0, 1))"
        self.assert_lit(IN_CONE & ~within(2, 5, 1, 3), *arnold("light_blocker", matrix, inputs(density=1, width_edge=0.2)))

    def test_a_barn_is_a_window(self):
        barn = renderman("Barn", at(4, 2, 2), width=2, radius=0, left=0.5)
        self.assert_lit(within(1, 6, 1, 3), lamp(FILTERED), barn)
        self.assert_lit(IN_CONE, lamp(FILTERED), renderman("Barn", at(4, 2, -1), "int inputs:ri:lightFilter:preBarn = 0"))

    def test_each_instance_of_a_lamp_has_its_own(self):
        bulb = prim("SphereLight", "bulb", BULB, at(0, 0, 4), "rel light:filters = </rig/filter>")
        rig = prim("Xform", "rig", bulb, renderman("Barn", at(0, 0, 2), radius=0)).replace("def", "class", 1)
        copies = [prim("Xform", f"copy{x}", at(x, 2, 0), metadata="instanceable = true\nreferences = </rig>") for x in (2, 6)]
        lights = self.shot(self.stage(*WALL, rig, *copies))["lights"]
        self.assertEqual([light["blockers"][0]["center"] for light in lights], [[2, 2, 2], [6, 2, 2]])

    def test_a_shot_is_told_if_its_blockers_drop_those_of_the_stage(self):
        stage = self.stage(*WALL, lamp(FILTERED), renderman("Barn", at(4, 2, 2), radius=0))
        [light] = self.shot(stage)["lights"]
        flag = {"center": [0, 0, 1]}
        for key, blockers, warns in ((light["name"], [flag], True), ("*", [flag], True), ("*", [*light["blockers"], flag], False), ("*", [], False)):
            shot = self.write("flag.json", json.dumps({"lights": {key: {"blockers": blockers}}, "resolution": [2, 2], "spp": 1}))
            said = self.ferry("render", stage, "--shot", shot, "-o", "out.exr").stderr
            self.assertEqual(f'those that the light "{light["name"]}" had' in said, warns, (blockers, said))

    def test_a_multiplier(self):
        gel = renderman("IntMult", intensity=1.5, exposure=1, tint=(1, 0.5, 0), density=0.5)
        self.assertEqual(self.shot(self.stage(*WALL, lamp(FILTERED), gel))["lights"][0]["intensity"], [200, 125, 50])

    def test_the_rest_is_refused_by_name(self):
        for name, *prims in (
            ("PxrCookieLightFilter", lamp(FILTERED), renderman("Cookie")),
            ("saturation", lamp(FILTERED), renderman("Rod", saturation=0)),
            ("edgeThickness", lamp(FILTERED), renderman("Rod", "float edgeThickness = 1")),
            ("filterLink", lamp(FILTERED), renderman("Rod", "uniform bool collection:filterLink:includeRoot = 0")),
            ("geometry_type", *arnold("light_blocker", 'token inputs:geometry_type = "plane"')),
            ("slant", *arnold("barndoor", inputs(barndoor_left_top=0.2))),
            ("barn doors", prim("RectLight", "lamp", "float barndoorleft = 0.25")),
        ):
            with self.subTest(name):
                self.assert_fails(["shot", self.stage(*WALL, *prims)], "light-filters", name)
