"""Inputs of USD's surfaces and nodes that act on one another, against what their specifications say."""

import numpy
from test_usd_materials import OPEN_PBR, SKY, STANDARD, WHITE, MaterialTest
from usd_stages import BINDS, GREEN, RED, cell, material, prim, shader, square


def image(name, kind, *inputs):
    return shader(name, f"ND_image_{kind}", f"asset file = @{name}.exr@", *inputs)


class Layering(MaterialTest):
    def normals(self, stage, *options):
        rendered = self.render(stage, *options, aovs=["normal"], lights=[])
        return numpy.stack([rendered[f"normal.{axis}"] for axis in "XYZ"], -1)

    def test_a_metal_is_as_see_through_as_its_opacity_says(self):
        clear = "float opacity = 0.25", "float roughness = 0", "float ior = 1", f"color3f diffuseColor = {WHITE}"
        looks = [material(f"m{i}", "UsdPreviewSurface", *clear, f"float metallic = {i / 2}") for i in range(3)]
        lamp = {"type": "rectangle", "center": [4, 2, -1], "edge_u": [20, 0, 0], "edge_v": [0, 20, 0], "radiance": 1}
        seen = self.render(self.row_of(*looks), lights=[lamp], bounces=1, spp=1024).rgb
        self.assert_row(seen, [[0.75] * 3] * 3, tolerance=0.02)

    def test_a_coat_tints_the_emission_under_it(self):
        looks = (
            material("m0", STANDARD, "float emission = 1", "float coat = 1", f"color3f coat_color = {RED}"),
            material("m1", OPEN_PBR, "float emission_luminance = 1", "float coat_weight = 0.5", f"color3f coat_color = {RED}"),
        )
        self.assert_row(self.emission(self.row_of(*looks)), [(0.96, 0, 0), (1 - (0.6 / 2.6) ** 2 / 2, 0.5, 0.5)])

    def test_only_openpbrs_specular_weight_scales_a_metal(self):
        looks = (
            material("m0", OPEN_PBR, "float base_metalness = 1", "float specular_weight = 0.5", "float specular_roughness = 0"),
            material("m1", STANDARD, "float metalness = 1", "float specular = 0.5", "float specular_roughness = 0"),
        )
        self.assert_row(self.render(self.row_of(*looks), lights=SKY).rgb, [[0.4] * 3, [0.8] * 3])

    def test_neither_of_those_costs_a_colour_that_is_mapped_in_another_way(self):
        self.image("set.1001.exr", [[(0.8, 0, 0)]])
        self.image("decal.exr", [[(0.8, 0, 0)]])
        self.image("ones.exr", [[WHITE]])
        self.image("half.exr", [[(0.5,) * 3]])
        edges = 'string uaddressmode = "constant"', 'string vaddressmode = "constant"'
        nodes = shader("set", "ND_image_color3", "asset file = @set.<UDIM>.exr@"), image("decal", "color3", *edges)
        nodes += image("ones", "float"), image("half", "float")
        metal = "float base_metalness <- ones.out", "float specular_weight <- half.out", "float specular_roughness = 0"
        stage = self.row_of(material("m0", OPEN_PBR, "color3f base_color <- set.out", *metal, nodes=nodes))
        self.assert_row(self.render(stage, lights=SKY).rgb, [(0.4, 0, 0)])
        self.assertEqual(self.warnings, [])

        stage = self.row_of(material("m0", OPEN_PBR, "color3f base_color <- decal.out", *metal, nodes=nodes), size=2, uv_size=2)
        self.assert_row(self.render(stage, lights=SKY).rgb[..., 0], [0.4, 0])
        self.assertEqual(self.warnings, [])

        glow = "float emission = 1", "color3f emission_color <- set.out", "float coat <- half.out", f"color3f coat_color = {RED}"
        self.assert_row(self.emission(self.row_of(material("m0", STANDARD, *glow, nodes=nodes))), [(0.8 * 0.98, 0, 0)])

    def test_a_normal_map_lies_over_the_one_before_it(self):
        self.image("broad.exr", [[(0.8, 0.5, 0.9)]])
        self.image("fine.exr", [[(0.64, 0.5, 0.98)]])
        fine = image("fine", "vector3").replace("ND_image", "ND_tiledimage").replace("asset", "float2 inputs:uvtiling = (3, 3)\nasset")
        nodes = image("broad", "vector3"), fine, shader("a", "ND_normalmap", "float3 in <- broad.out")
        nodes += (shader("b", "ND_normalmap", "float3 in <- fine.out", "float3 normal <- a.out"),)
        normals = self.normals(self.row_of(material("m0", STANDARD, "float3 normal <- b.out", nodes=nodes)))
        self.assert_row(normals, [(0.8, 0, 0.6)], tolerance=0.02)  # Their angles add up.

    def test_a_normal_map_in_object_space(self):
        self.image("n.exr", [[(0.8, 0.5, 0.9)]])
        nodes = image("n", "vector3"), shader("a", "ND_normalmap", "float3 in <- n.out", 'string space = "object"')
        stage = self.row_of(material("m0", STANDARD, "float3 normal <- a.out", nodes=nodes))
        self.assert_row(self.normals(stage), [(0.6, 0, 0.8)])

    def test_an_image_has_its_default_beyond_a_constant_edge(self):
        self.image("decal.exr", [[RED]])
        edges = 'string uaddressmode = "constant"', 'string vaddressmode = "constant"', f"color3f default = {GREEN}"
        look = material("m0", STANDARD, "float base = 0.5", "color3f base_color <- decal.out", nodes=[image("decal", "color3", *edges)])
        self.assert_row(self.albedo(self.row_of(look, size=2, uv_size=2)), [(0.5, 0, 0), (0, 0.5, 0)])

    def test_a_standard_surfaces_anisotropy_keeps_its_highlights_peak(self):
        """Face on to the sun that is E / (4 pi ax ay), and MaterialX keeps that product."""
        metal = "float metalness = 1", f"color3f base_color = {WHITE}", "float specular_roughness = 0.25"
        looks = [material(f"m{i}", STANDARD, *metal, f"float specular_anisotropy = {i * 0.4}") for i in range(3)]
        sun = {"type": "distant", "direction": [0, 0, -1], "irradiance": 4 * numpy.pi * 0.25**4}
        self.assert_row(self.render(self.row_of(*looks), lights=[sun]).rgb, [WHITE] * 3, tolerance=0.05)

    def test_a_document_may_name_a_udim_set_with_bare_brackets(self):
        self.image("c.1001.png", [[(255, 0, 0)]])
        self.write(
            "look.mtlx",
            """<materialx version="1.39">
              <image name="i" type="color3"><input name="file" type="filename" value="c.<UDIM>.png" /></image>
              <standard_surface name="s" type="surfaceshader">
                <input name="base_color" type="color3" nodename="i" /></standard_surface>
              <surfacematerial name="m" type="material">
                <input name="surfaceshader" type="surfaceshader" nodename="s" /></surfacematerial>
            </materialx>""",
        )
        look = prim("", "m0", metadata="references = @look.mtlx@</MaterialX/Materials/m>")
        self.assert_row(self.albedo(self.row_of(look)), [RED])

    def test_glass_that_absorbs_is_named_by_its_path(self):
        wine = "float transmission = 1", f"color3f transmission_color = {RED}", "float transmission_depth = 2"
        [item] = self.shot(self.row_of(material("m0", STANDARD, *wine)))["materials"]
        self.assertEqual((item["name"], item["transmission_depth"]), ("/m0", 2))


class Visibility(MaterialTest):
    def test_that_of_a_purpose_hides_only_prims_of_that_purpose(self):
        def group(name, state, *children):
            return prim("Xform", name, f'uniform token renderVisibility = "{state}"', *children, metadata=BINDS.replace("MaterialBinding", "Visibility"))

        for_render = 'uniform token purpose = "render"'
        shown = group("shown", "visible", square("c", 2, 0, for_render))
        alpha = self.render(self.stage(group("hidden", "invisible", square("a", 0, 0, for_render), square("b", 1), shown)))["A"]
        self.assertEqual([cell(alpha, x, 0) for x in range(3)], [0, 1, 1])
