"""Connections that lead nowhere, and shaders that have no effect."""

from usd_stages import BINDS, UsdTest, bound, material, prim, shader, square

STANDARD = "ND_standard_surface_surfaceshader"
BROWN = (0.6, 0.2, 0.1)
PAINT = f"color3f base_color = {BROWN}"
NOISE = shader("noise", "ND_noise3d_float")
CARD = square("card", 0, 0, bound("/m"))


def terminal(name, node):
    return f"token outputs:{name}.connect = <{node}.outputs:out>"


class Connections(UsdTest):
    def assert_refused(self, kind, *prims):
        self.assert_fails(["shot", self.stage(CARD, *prims)], f"--allow {kind}")

    def test_an_output_need_not_be_declared(self):
        color = prim("Shader", "c", 'uniform token info:id = "ND_constant_color3"', f"color3f inputs:value = {BROWN}")
        surface = prim("Shader", "s", f'uniform token info:id = "{STANDARD}"', "color3f inputs:base_color.connect = </m/c.outputs:out>")
        self.assert_row(self.albedo(self.stage(CARD, prim("Material", "m", terminal("mtlx:surface", "s"), color, surface))), [BROWN])

    def test_a_node_that_does_not_exist_is_refused(self):
        self.assert_refused("materials", material("m", STANDARD, "color3f base_color <- gone.out"))
        preview = terminal("surface", "p"), shader("p", "UsdPreviewSurface")
        self.assert_refused("materials", prim("Material", "m", terminal("mtlx:surface", "gone"), *preview))

    def test_rendermans_old_terminal_and_arnolds_indirect_factors_are_refused(self):
        self.assert_refused("renderer-nodes", prim("Material", "m", terminal("ri:bxdf", "s"), shader("s", "PxrSurface")))
        self.assert_refused("materials", material("m", "arnold:standard_surface", "float indirect_diffuse = 0"))


class NoEffect(UsdTest):
    def test_what_is_scaled_by_zero_is_not_refused(self):
        nodes = (
            shader("s", STANDARD, PAINT, "float metalness <- none.out"),
            shader("none", "ND_multiply_float", "float in1 <- noise.out", "float in2 = 0"),
            shader("d", "ND_displacement_float", "float displacement <- noise.out", "float scale = 0"),
        )
        looks = prim("Material", "m", terminal("mtlx:surface", "s"), terminal("mtlx:displacement", "d"), NOISE, *nodes)
        self.assert_row(self.albedo(self.stage(CARD, looks)), [BROWN])

    def test_nor_is_a_material_that_is_left_with_no_faces(self):
        def subset(name, faces, look):
            return prim("GeomSubset", name, f'uniform token familyName = "materialBind"\nint[] indices = {faces}', bound(look), metadata=BINDS)

        looks = material("skin", STANDARD, "float thin_film_thickness = 300"), material("paint", STANDARD, PAINT)
        card = square("card", 0, 0, bound("/skin"), subset("none", [], "/skin"), subset("all", [0], "/paint"))
        self.assert_row(self.albedo(self.stage(card, *looks)), [BROWN])
