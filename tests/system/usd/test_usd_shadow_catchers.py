"""Karma's and Arnold's shadow catchers."""

from harness import read_exr
from test_usd_visibility import INSTANCE, WHITE, row, sun
from usd_stages import UsdTest, at, bound, material, prim, square

BACKGROUND = 'string primvars:karma:object:holdoutmode = "Background"'


def matte(*inputs):
    return material("matte", "arnold:shadow_matte", *inputs)


def catchers(*names):
    return [{"name": name, "shadow_catcher": True} for name in names]


class Catchers(UsdTest):
    def test_each_renderers_gives_the_layer(self):
        cards = prim("Xform", "cards", at(0, 0, 60), square("a", 0), square("b", 2), square("c", 4))
        kinds = (BACKGROUND, BACKGROUND, bound("/matte"), bound("/matte"), bound("/white"))
        floor = [square(f"s{x}", x, 0, kind) for x, kind in enumerate(kinds)]
        image = self.render(self.stage(WHITE, matte(), *floor, cards, sun()), bounces=1)
        self.assert_row(image["shadow_catcher.G"], [0, 1, 0, 1, 1])
        self.assert_row(image["A"], [0, 0, 0, 0, 1])

    def test_karmas_may_be_a_number_and_needs_no_shot(self):
        stage = self.stage(square("floor", 0, 0, "int primvars:karma:object:holdoutmode = 2"))
        self.assertEqual(self.shot(stage)["objects"], catchers("/floor"))
        self.ferry("render", stage, "--resolution", "8x8", "--spp", 1, "-o", "plain.exr")
        self.assertIn("shadow_catcher.R", read_exr(self.folder / "plain.exr").channels)

    def test_arnolds_may_be_on_a_sphere_or_a_part_of_an_instance(self):
        asset = prim("Xform", "asset", square("toy"), square("ground", 1, 0, bound("/matte")), specifier="class")
        prototypes = prim("Scope", "prototypes", square("a", 0, 0, bound("/matte")))
        dome = prim("Sphere", "dome", bound("/matte"))
        stage = self.stage(matte(), asset, prim("", "set", metadata=INSTANCE), row(prototypes), dome)
        self.assertCountEqual(self.shot(stage)["objects"], catchers("/set/ground", "/row/prototypes/a", "/dome"))

    def test_arnolds_bounces_its_diffuse_colour(self):
        shown = [{"name": "*", "shadow_catcher": False}]
        for inputs, albedo in (((), 0.35), (("bool diffuse_use_background = 0", "color3f diffuse_color = (1, 1, 1)"), 0.7)):
            image = self.render(self.stage(matte(*inputs), square("s", 0, 0, bound("/matte"))), aovs=["albedo"], objects=shown)
            self.assert_row(image["albedo.G"], [albedo])

    def test_what_has_no_counterpart_is_refused(self):
        floor = square("s", 0, 0, bound("/matte"))
        self.shot(self.stage(matte("float shadow_opacity = 1", "bool indirect_diffuse_enable = 1"), floor))
        self.assert_fails(["shot", self.stage(matte("float shadow_opacity = 0.5"), floor)], "shadow_opacity", "--allow materials")
        faces = "int[] faceVertexCounts = [3, 3]\nint[] faceVertexIndices = [0, 1, 2, 0, 2, 3]\npoint3f[] points = [(0, 0, 0), (1, 0, 0), (1, 1, 0), (0, 1, 0)]"
        half = prim("GeomSubset", "half", 'uniform token familyName = "materialBind"\nint[] indices = [0]', bound("/matte"))
        self.assert_fails(["shot", self.stage(matte(), prim("Mesh", "s", faces, half))], "only some of its faces", "--allow visibility")
