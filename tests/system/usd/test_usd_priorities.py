"""The priorities of overlapping glass, as Arnold, Karma and RenderMan state them."""

from usd_front import SKY, FrontTest, around
from usd_stages import BINDS, bound, material, prim, shader

KARMA, RENDERMAN = "karma:object:dielectricpriority", "ri:attributes:trace:intersectpriority"
RED = "color3f transmission_color = (1, 0.1, 0.1)", "float transmission_depth = 1"


def glass(name, *inputs, surface="ND_standard_surface_surfaceshader", nodes=()):
    text = material(name, surface, "float transmission = 1", "float specular_roughness = 0", *inputs, nodes=nodes)
    return text.replace("outputs:surface.connect", "outputs:arnold:surface.connect") if surface.startswith("arnold") else text


def box(name, size, look, *body):
    return prim("Cube", name, f"double size = {size}", bound(look), *body, metadata=BINDS)


class Priorities(FrontTest):
    LOOKS = glass("clear"), glass("red", *RED)

    def shows_red(self, *prims, **shot):
        green = around(self.picture(self.front(SKY, *prims), **shot)["G"], half=0.25)
        self.assertTrue(green < 0.25 or green > 0.95, green)
        return green < 0.25

    def test_arnolds_highest_wins(self):
        boxes = box("outer", 2, "/clear"), box("inner", 1, "/red")
        for clear, red, is_red in (5, 1, False), (1, 5, True), (0, -1, False), (2, 2, True):
            looks = (
                glass(name, f"int dielectric_priority = {priority}", *more, surface="arnold:standard_surface")
                for name, priority, more in (("clear", clear, ()), ("red", red, RED))
            )
            self.assertEqual(self.shows_red(*looks, *boxes), is_red, (clear, red))

    def test_karmas_and_rendermans_lowest_wins(self):
        for name in KARMA, RENDERMAN:
            for clear, red, is_red in (1, 2, False), (2, 1, True), (0, 1, False), (1, 0, True):
                boxes = box("outer", 2, "/clear", f"int primvars:{name} = {clear}"), box("inner", 1, "/red", f"int primvars:{name} = {red}")
                self.assertEqual(self.shows_red(*self.LOOKS, *boxes), is_red, (name, clear, red))

    def test_it_is_inherited_and_may_differ_among_instances(self):
        asset = prim("Xform", "asset", glass("red", *RED), box("inner", 1, "/asset/red"), specifier="class")
        outer = glass("clear"), box("outer", 2, "/clear", f"int primvars:{KARMA} = 2")
        aside = 'double3 xformOp:translate = (9, 0, 0)\nuniform token[] xformOpOrder = ["xformOp:translate"]'
        for is_instance in "true", "false":
            for own, other in (1, 3), (3, 1):
                copies = (
                    prim("Xform", name, f"int primvars:{KARMA} = {priority}", place, metadata=f"references = </asset>\ninstanceable = {is_instance}")
                    for name, priority, place in (("a", other, aside), ("b", own, ""))
                )
                self.assertEqual(self.shows_red(asset, *outer, *copies), own < 2)

    def test_a_shot_overrides_it(self):
        prims = *self.LOOKS, box("outer", 2, "/clear"), box("inner", 1, "/red", f"int primvars:{KARMA} = 1")
        red = {"name": "/red", "transmission_color": [1, 0.1, 0.1]}
        self.assertFalse(self.shows_red(*prims, materials=[red]))
        self.assertTrue(self.shows_red(*prims, materials=[red | {"glass_priority": 1}]))

    def test_glass_whose_weight_a_network_gives_is_outranked_too(self):
        nodes = shader("place", "ND_position_vector3"), shader("size", "ND_magnitude_vector3", "vector3f in <- place.out")
        black = material("red", "ND_standard_surface_surfaceshader", "float base = 0", "float transmission <- size.out", *RED, nodes=nodes)
        for priority in -1, 1:
            prims = glass("clear"), black, box("outer", 2, "/clear"), box("inner", 1, "/red", f"int primvars:{KARMA} = {priority}")
            self.assertEqual(self.shows_red(*prims), priority < 0)

    def test_one_that_ferry_cannot_hold_is_refused(self):
        faces = f'int[] primvars:{KARMA} = [1, 2] (interpolation = "uniform")'
        points = "point3f[] points = [(0, 0, 0), (1, 0, 0), (0, 1, 0), (1, 1, 0)]"
        mesh = prim("Mesh", "two", points, "int[] faceVertexCounts = [3, 3]\nint[] faceVertexIndices = [0, 1, 2, 2, 1, 3]", faces, bound("/red"), metadata=BINDS)
        self.assert_fails(["shot", self.front(*self.LOOKS, mesh)], KARMA, "varies")
        self.assert_fails(["shot", self.front(*self.LOOKS, box("far", 1, "/red", f"int primvars:{KARMA} = 5000"))], "1000")
