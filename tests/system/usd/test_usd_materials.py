"""UsdPreviewSurface and MaterialX, in a stage's own shaders and in .mtlx files."""

import numpy
import OpenImageIO
from usd_stages import (
    BINDS,
    BLACK,
    BLUE,
    GREEN,
    RED,
    UsdTest,
    at,
    bound,
    cell,
    glowing,
    material,
    prim,
    shader,
    square,
)

STANDARD, OPEN_PBR = "ND_standard_surface_surfaceshader", "ND_open_pbr_surface_surfaceshader"
QUARTERS = [[(0, 0, 255), (255, 255, 255)], [(255, 0, 0), (0, 255, 0)]]  # Red is at the origin of uv.
WHITE = (1, 1, 1)
SKY = [{"type": "environment", "radiance": 1}]


def texture(file, *inputs, name="map"):
    return shader(name, "UsdUVTexture", f"asset file = @{file}@", *inputs)


def emitting(name, *nodes, source="map.rgb"):
    return material(name, "UsdPreviewSurface", f"color3f emissiveColor <- {source}", nodes=nodes)


class MaterialTest(UsdTest):
    def row_of(self, *looks, **size):
        """A square for each material, which must be named m0, m1 and so on."""
        step = size.get("size", 1)
        return self.stage(
            *looks, *(square(f"s{i}", i * step, 0, bound(f"/m{i}"), **size) for i in range(len(looks)))
        )


class PreviewSurface(MaterialTest):
    def test_an_exr_with_alpha_gives_the_picture_of_a_tiff_that_is_made_from_it(self):
        self.image("leaf.exr", [[(0.4, 0.3, 0.1, 0.5)]])
        self.assertTrue(OpenImageIO.ImageBuf(str(self.folder / "leaf.exr")).write(str(self.folder / "leaf.tif")))
        inputs = "color3f emissiveColor <- map.rgb", "float opacity <- map.a"
        looks = (material(f"m{i}", "UsdPreviewSurface", *inputs, nodes=[texture(f"leaf.{kind}")]) for i, kind in enumerate(("tif", "exr")))
        pixels = self.render(self.row_of(*looks), lights=[], bounces=0, spp=2048).rgb
        self.assertGreater(cell(pixels, 0, 0)[0], 0.3)
        numpy.testing.assert_allclose(cell(pixels, 1, 0), cell(pixels, 0, 0), atol=0.04)

    def test_an_exr_is_divided_by_its_alpha_once_and_only_where_that_cuts_the_surface(self):
        self.image("leaf.exr", [[(0.4, 0.3, 0.1, 0.5)]])
        self.image("leaf.1001.exr", [[(0.4, 0.3, 0.1, 0.5)]])
        preview, cut = "UsdPreviewSurface", ("float opacity <- map.a", "float opacityThreshold = 0.25")
        glows = "color3f emissiveColor <- map.rgb"
        again = shader("again", "UsdUVTexture", "asset file = @leaf.exr@")
        rgba = shader("rgba", "ND_image_color4", "asset file = @leaf.exr@")
        alpha = shader("a", "ND_extract_color4", "color4f in <- rgba.out", "int index = 3")
        is_there = shader("cut", "ND_ifgreater_float", "float value1 <- a.out", "float value2 = 0.25", "float in1 = 1")
        straight = shader("straight", "ND_unpremult_color4", "color4f in <- rgba.out")

        def unlit(name, source, *nodes):
            rgb = shader("rgb", "ND_convert_color4_color3", f"color4f in <- {source}.out")
            inputs = "color3f emission_color <- rgb.out", "float opacity <- cut.out"
            return material(name, "ND_surface_unlit", *inputs, nodes=[rgba, alpha, is_there, rgb, *nodes])

        looks = (
            material("m0", preview, glows, nodes=[texture("leaf.exr")]),
            material("m1", preview, glows, *cut, nodes=[texture("leaf.exr")]),
            material("m2", preview, "color3f emissiveColor <- again.rgb", *cut, nodes=[texture("leaf.exr"), again]),
            material("m3", preview, glows, *cut, nodes=[texture("leaf.<UDIM>.exr")]),
            material("m4", preview, glows, *cut, nodes=[texture("leaf.exr", "float4 bias = (0.1, 0.1, 0.1, 0)")]),
            unlit("m5", "rgba"),
            unlit("m6", "straight", straight),
        )
        pixels = self.render(self.row_of(*looks), lights=[], bounces=0).rgb
        divided = 0.8, 0.6, 0.2
        self.assert_row(pixels, [(0.4, 0.3, 0.1), divided, divided, divided, (0.9, 0.7, 0.3), divided, divided])

    def test_a_normal_map_keeps_to_the_meshs_tangents_when_its_image_is_turned(self):
        self.image("n.exr", [[(0.48, 0.64, 0.6)]])
        moves = ("float rotation = 0", "float rotation = 90", "float2 scale = (-1, 1)", "float2 scale = (2, -3)")
        uv = shader("uv", "UsdPrimvarReader_float2", 'string varname = "st"')
        image = texture("n.exr", "float2 st <- move.result", 'token wrapS = "repeat"', 'token wrapT = "repeat"')

        def look(number, move):
            nodes = uv, shader("move", "UsdTransform2d", "float2 in <- uv.result", move), image
            return material(f"m{number}", "UsdPreviewSurface", "normal3f normal <- map.rgb", nodes=nodes)

        rendered = self.render(self.row_of(*(look(*case) for case in enumerate(moves))), aovs=["normal"])
        normals = numpy.stack([rendered[f"normal.{axis}"] for axis in "XYZ"], -1)
        self.assert_row(normals, [(0.48, 0.64, 0.6)] * len(moves))

    def test_an_image_is_upright_and_is_moved_as_transform2d_says(self):
        self.image("q.png", QUARTERS)
        uv = shader("uv", "UsdPrimvarReader_float2", 'string varname = "st"')

        def moved(name, *inputs, wrap="repeat"):
            move = shader("move", "UsdTransform2d", "float2 in <- uv.result", *inputs)
            return emitting(
                name, uv, move, texture("q.png", "float2 st <- move.result", f'token wrapS = "{wrap}"')
            )

        looks = moved("m0"), moved("m1", "float rotation = 90"), moved("m2", "float2 translation = (0.5, 0)")
        emission = self.emission(
            self.row_of(*looks, moved("m3", "float2 translation = (1, 0)", wrap="mirror"), size=2)
        )
        self.assert_row(emission, [RED, GREEN, GREEN, WHITE, GREEN, RED, GREEN, RED])
        self.assert_row(emission, [BLUE, WHITE, RED, BLUE], y=1)

    def test_colour_spaces_channels_scale_and_bias(self):
        self.image("grey.png", [[(128, 128, 128, 64)]])
        self.image("red.exr", [[(1, 0, 0)]])
        in_acescg = shader("map", "UsdUVTexture", 'asset file = @red.exr@ (colorSpace = "lin_ap1_scene")')
        emission = self.emission(
            self.row_of(
                emitting("m0", texture("grey.png")),
                emitting("m1", texture("grey.png", 'token sourceColorSpace = "raw"')),
                emitting("m2", texture("grey.png"), source="map.a"),
                emitting("m3", texture("red.exr", "float4 scale = (2, 1, 1, 1)", "float4 bias = (1, 0, 0.5, 0)")),
                emitting("m4", in_acescg),
                emitting("m5", texture("lost.png", "float4 fallback = (0, 1, 0, 1)")),
            ),
            "--allow=missing-files",
        )
        self.assert_row(emission, [[0.216] * 3, [0.502] * 3, [0.251] * 3, (3, 0, 0.5), (1.705, 0, 0), GREEN])
        self.assert_warned_once("/m5/map: ", "lost.png")

    def test_a_udim_set_has_all_its_tiles_beside_the_layer_that_names_it(self):
        self.image("asset/skin.1001.png", [[(255, 0, 0)]])
        self.image("asset/skin.1101.png", [[(0, 255, 0)]])
        texture = shader("map", "UsdUVTexture", "asset file = @./skin.<UDIM>.png@")
        look = material("m", "UsdPreviewSurface", "color3f emissiveColor <- map.rgb", nodes=[texture])
        high = square("high", 1, 0, bound("/m")).replace(
            "[(0, 0), (1, 0), (1, 1), (0, 1)]", "[(0, 10), (1, 10), (1, 11), (0, 11)]"
        )
        self.layer("asset/asset.usda", look, square("low", 0, 0, bound("/m")), high)
        tag = prim("", "map", 'asset inputs:file (colorSpace = "srgb_texture")', specifier="over")
        for overs in ([], [prim("", "m", tag, specifier="over")]):
            stage = self.stage(*overs, metadata="subLayers = [@asset/asset.usda@]")
            self.assert_row(self.emission(stage), [RED, GREEN])

    def test_udim_tiles_are_scaled_one_by_one_and_a_gap_has_the_fallback(self):
        for number, color in {1001: (255, 0, 0), 1002: (0, 255, 0), 1011: (255, 255, 255)}.items():
            self.image(f"t.{number}.png", [[color]])
        look = emitting(
            "m0", texture("t.<UDIM>.png", "float4 bias = (0, 0, 1, 0)", "float4 fallback = (0, 0, 0, 1)")
        )
        emission = self.emission(self.row_of(look, size=2, uv_size=2))
        self.assert_row(emission, [(1, 0, 1), (0, 1, 1)])
        self.assert_row(emission, [(1, 1, 2), BLUE], y=1)

    def test_opacity_is_a_cut_out_a_presence_or_glass(self):
        self.image("leaf.png", [[(0, 0, 0, 100), (0, 0, 0, 150)]])

        def faded(name, *inputs):
            return material(name, "UsdPreviewSurface", *inputs, nodes=[texture("leaf.png")])

        stage = self.row_of(
            faded("m0", "float opacity <- map.a", "float opacityThreshold = 0.5"),
            faded("m1", "float opacity <- map.a"),
            faded("m2", "float opacity = 0.25", 'token opacityMode = "presence"'),
            faded("m3", "float opacity = 0", "float roughness = 0"),
            size=2,
        )
        image = self.render(stage, spp=2048, lights=SKY)
        self.assert_row(image["A"], [0, 1, 100 / 255, 150 / 255, 0.25, 0.25, 1, 1], tolerance=0.04)
        self.assertGreater(cell(image["R"], 6, 0), 0.4)  # Opaque, it would reflect 0.2.

    def test_a_threshold_falls_between_texels_where_their_blend_crosses_it(self):
        """A square is 32 texels wide, and 64 pixels show the way from the middle of one to that of the next."""
        self.image("edge.1001.png", [[(0, 0, 0, 50), (0, 0, 0, 250)]])
        view = {"position": [0.5, 0.5, 5], "look_at": [0.5, 0.5, 0], "up": [0, 1, 0], "orthographic_height": 1 / 32}
        for name, threshold in (("edge.1001.png", 0.3), ("edge.<UDIM>.png", 0.9)):
            inputs = "float opacity <- map.a", f"float opacityThreshold = {threshold}"
            stage = self.row_of(material("m0", "UsdPreviewSurface", *inputs, nodes=[texture(name)]))
            found = self.render(stage, camera=view, resolution=[64, 64], lights=SKY)["A"]
            self.assertAlmostEqual(found.mean(), (250 - 255 * threshold) / 200, delta=0.01)

    def test_a_normal_map_tilts_toward_u_and_v(self):
        self.image("tilt.png", [[(204, 128, 230), (128, 204, 230)]])

        def tilted(name, green):
            decode = f"float4 scale = (2, {2 * green}, 2, 1)", f"float4 bias = (-1, {-green}, -1, 0)"
            return material(
                name, "UsdPreviewSurface", "normal3f normal <- map.rgb", nodes=[texture("tilt.png", *decode)]
            )

        image = self.render(self.row_of(tilted("m0", 1), tilted("m1", -1), size=2), aovs=["normal"])
        normals = numpy.stack([image[f"normal.{axis}"] for axis in "XYZ"], -1)
        self.assert_row(normals, [(0.6, 0, 0.8), (0, 0.6, 0.8), (0.6, 0, 0.8), (0, -0.6, 0.8)], tolerance=0.02)


class MaterialX(MaterialTest):
    def test_the_three_surfaces_agree_on_plastic_metal_and_coats(self):
        self.image("rough.png", [[(0, 102, 0)]])
        nodes = [texture("rough.png", 'token sourceColorSpace = "raw"')]
        color = "(0.7, 0.3, 0.1)"
        names = {
            "UsdPreviewSurface": ("diffuseColor", "metallic", "roughness", "clearcoat", "clearcoatRoughness"),
            STANDARD: ("base_color", "metalness", "specular_roughness", "coat", "coat_roughness"),
            OPEN_PBR: ("base_color", "base_metalness", "specular_roughness", "coat_weight", "coat_roughness"),
        }
        sun = [{"type": "distant", "direction": [0.3, 0, -1], "irradiance": 1}]
        rows = []
        for surface, (base, metal, rough, coat, coat_rough) in names.items():
            common = [f"color3f {base} = {color}", *(["float coat_ior = 1.5", "float coat_darkening = 0"] if surface == OPEN_PBR else [])]
            variations = [
                [f"float {rough} = 0.4"],
                [f"float {rough} <- map.g"],
                [f"float {rough} = 0.4", f"float {metal} = 1"],
                [f"float {rough} = 0.4", f"float {coat} = 1", f"float {coat_rough} = 0.3"],
            ]
            looks = [material(f"m{i}", surface, *common, *more, nodes=nodes) for i, more in enumerate(variations)]
            image = self.render(self.row_of(*looks), lights=sun).rgb
            rows.append(numpy.array([cell(image, x, 0) for x in range(4)]))
        numpy.testing.assert_allclose(rows[1], rows[0], rtol=1e-4)
        # OpenPBR's coat matches its base's index, and so leaves that no highlight.
        numpy.testing.assert_allclose(rows[2][:3], rows[0][:3], rtol=1e-4)
        matte = material("m0", STANDARD, f"color3f base_color = {color}", "float specular = 0", "float coat = 1", "float coat_roughness = 0.3")
        numpy.testing.assert_allclose(rows[2][3], cell(self.render(self.row_of(matte), lights=sun).rgb, 0, 0), rtol=1e-4)
        plastic, textured, metal, coated = rows[0]
        numpy.testing.assert_allclose(textured, plastic, rtol=1e-4)
        self.assertGreater(metal[0], 2 * plastic[0])
        self.assertGreater(coated[2], 1.1 * plastic[2])

    def test_maths_nodes_give_the_same_for_an_image_as_for_a_constant(self):
        self.image("value.exr", [[(0.25, 0.5, 0.75)]])
        cases = [
            ("multiply_color3FA", "color3f in1 <- x.out", "float in2 = 2", (0.5, 1, 1.5)),
            ("multiply_color3", "color3f in1 <- x.out", "color3f in2 <- x.out", (0.0625, 0.25, 0.5625)),
            ("subtract_color3", "color3f in1 = (1, 1, 2)", "color3f in2 <- x.out", (0.75, 0.5, 1.25)),
            ("divide_color3", "color3f in1 = (1, 1, 1.5)", "color3f in2 <- x.out", (4, 2, 2)),
            ("power_color3FA", "color3f in1 <- x.out", "float in2 = 0.5", (0.5, 0.707, 0.866)),
            ("clamp_color3FA", "color3f in <- x.out", "float low = 0.3", "float high = 0.6", (0.3, 0.5, 0.6)),
            (
                "mix_color3_color3",
                "color3f bg = (1, 1, 1)",
                "color3f fg = (5, 3, 1)",
                "color3f mix <- x.out",
                (2, 2, 1),
            ),
            ("remap_color3FA", "color3f in <- x.out", "float inlow = 0.25", "float outhigh = 3", (0, 1, 2)),
            ("invert_color3", "color3f in <- x.out", (0.75, 0.5, 0.25)),
            ("extract_color3", "color3f in <- x.out", "int index = 2", [0.75] * 3),
            ("luminance_color3", "color3f in <- x.out", [0.445] * 3),
            ("swizzle_color3_color3", "color3f in <- x.out", 'string channels = "b1r"', (0.75, 1, 0.25)),
            ("smoothstep_color3", "color3f in <- x.out", (0.156, 0.5, 0.844)),
            ("modulo_color3FA", "color3f in1 <- x.out", "float in2 = 0.375", (0.25, 0.125, 0)),
            ("ifgreater_color3", "float value1 = 0", "color3f in2 <- x.out", (0.25, 0.5, 0.75)),
            (
                "colorcorrect_color3",
                "color3f in <- x.out",
                "float lift = 0.5",
                "float exposure = 1",
                (1.25, 1.5, 1.75),
            ),
            ("hsvadjust_color3", "color3f in <- x.out", "float3 amount = (0, 0.5, 2)", (1, 1.25, 1.5)),
            ("undefined_color3", "color3f in <- x.out", (0.25, 0.5, 0.75)),
        ]
        for source in (
            shader("x", "ND_image_color3", "asset file = @value.exr@"),
            shader("x", "ND_constant_color3", "color3f value = (0.25, 0.5, 0.75)"),
        ):
            prims = []
            for i, (node, *inputs, _) in enumerate(cases):
                nodes = [source, shader("y", f"ND_{node}", *inputs)]
                prims += [
                    material(
                        f"m{i}", STANDARD, "float emission = 1", "color3f emission_color <- y.out", nodes=nodes
                    )
                ]
                prims += [square(f"s{i}", i % 8, i // 8, bound(f"/m{i}"))]
            emission = self.emission(self.stage(*prims), "--allow", "shading-networks")
            for y in range(3):
                self.assert_row(emission, [case[-1] for case in cases[8 * y : 8 * y + 8]], y, tolerance=0.02)
            self.assert_warned_once("/m17/y: ", "ND_undefined_color3")

    def test_images_with_different_mappings_and_uv_sets_are_stacked(self):
        self.image("t.1001.exr", [[(1, 0.5, 0)]])
        self.image("t.1002.exr", [[(0, 0.5, 1)]])
        self.image("stripes.exr", [[(0.25, 0.25, 0.25), (0.5, 0.5, 0.5)]])
        nodes = [
            shader("tiles", "ND_image_color3", "asset file = @t.<UDIM>.exr@"),
            shader("uv", "ND_geompropvalue_vector2", 'string geomprop = "detail"'),
            shader("stripes", "ND_image_float", "asset file = @stripes.exr@", "float2 texcoord <- uv.out"),
        ]
        detail = f'texCoord2f[] primvars:detail = {[(0, 0), (2, 0), (2, 1), (0, 1)]} (interpolation = "vertex")'
        tiles, stripes = numpy.repeat([(1, 0.5, 0), (0, 0.5, 1)], 2, 0), numpy.array([[0.25], [0.5]] * 2)
        cases = {
            ("multiply_color3FA", "color3f in1 <- tiles.out", "float in2 <- stripes.out"): tiles * stripes,
            ("subtract_color3FA", "color3f in1 <- tiles.out", "float in2 <- stripes.out"): (tiles - stripes).clip(
                0
            ),
            ("mix_color3", "color3f bg <- tiles.out", f"color3f fg = {GREEN}", "float mix <- stripes.out"): tiles
            + (GREEN - tiles) * stripes,
        }
        for (node, *inputs), expected in cases.items():
            with self.subTest(node):
                half = "float base = 0.5", "color3f base_color <- y.out"
                look = material("m", STANDARD, *half, nodes=[*nodes, shader("y", f"ND_{node}", *inputs)])
                albedo = self.albedo(self.stage(look, square("s", 0, 0, bound("/m"), detail, size=4, uv_size=2)))
                self.assert_row(albedo, expected / 2)
                self.assertEqual(self.warnings, [])

    def test_sheen_anisotropy_and_absorption_are_what_a_shot_would_set(self):
        rough = "float specular_roughness = 0.3"
        glass = "float transmission_weight = 1", "float specular_roughness = 0"
        cases = [
            (
                STANDARD,
                [],
                ["float sheen = 0.5", f"color3f sheen_color = {RED}"],
                {"sheen_color": [0.5, 0, 0], "sheen_roughness": 0.3**0.5},
            ),
            (
                STANDARD,
                ["float metalness = 1", rough],
                ["float specular_anisotropy = 0.75", "float specular_rotation = 0.875"],
                {"anisotropy": 0.75, "anisotropy_rotation": 45, "roughness": 0.3 * (17 / 8) ** 0.25},
            ),
            (
                OPEN_PBR,
                ["float base_metalness = 1", rough],
                ["float specular_roughness_anisotropy = 0.75", "float3 geometry_tangent = (1, 1, 0)"],
                {"anisotropy": 0.75, "anisotropy_rotation": 45},
            ),
            (
                OPEN_PBR,
                glass,
                [f"color3f transmission_color = {RED}", "float transmission_depth = 2"],
                {"transmission_color": RED, "transmission_depth": 2},
            ),
        ]
        self.image("white.png", [[(255, 255, 255)]])
        lights = [*SKY, {"type": "point", "position": [4, 2, 5], "intensity": 50}]
        for surface, common, inputs, override in cases:
            with self.subTest(inputs[0]):

                def render(*more, **shot):
                    white = ["color3f base_color <- map.rgb", *common, *more]  # So that the mesh keeps its uvs.
                    look = material("m", surface, *white, nodes=[texture("white.png")])
                    cube = prim("Cube", "cube", "double size = 3", at(4, 2), bound("/m"), metadata=BINDS)
                    return self.render(self.stage(look, cube), lights=lights, **shot).rgb

                found = render(*inputs)
                numpy.testing.assert_allclose(found, render(materials=[{"name": "/m", **override}]), rtol=1e-3)
                self.assertGreater(abs(found - render()).max(), 0.005)

    def test_solid_glass_tints_light_twice(self):
        glass = "float transmission = 1", "float specular_IOR = 1", "color3f transmission_color = (1, 0.5, 0)"
        look = material("m", STANDARD, *glass, "float specular_roughness = 0")
        cube = prim("Cube", "cube", bound("/m"), metadata=BINDS)
        self.assert_row(self.render(self.stage(look, cube), lights=SKY).rgb, [(1, 0.25, 0)])

    def test_a_referenced_file_is_composed_and_can_be_overridden(self):
        self.image("library/maps/q.png", QUARTERS)
        self.write(
            "library/looks.mtlx",
            """<materialx version="1.39" colorspace="lin_rec709">
              <nodegraph name="graph" fileprefix="maps/">
                <input name="gain" type="float" value="2"/>
                <image name="map" type="color3">
                  <input name="file" type="filename" value="q.png" colorspace="srgb_texture"/></image>
                <multiply name="product" type="color3">
                  <input name="in1" type="color3" nodename="map"/>
                  <input name="in2" type="float" interfacename="gain"/></multiply>
                <output name="color" type="color3" nodename="product"/>
              </nodegraph>
              <open_pbr_surface name="surface" type="surfaceshader">
                <input name="emission_luminance" type="float" value="0.5"/>
                <input name="emission_color" type="color3" nodegraph="graph" output="color" channels="grb"/>
              </open_pbr_surface>
              <surfacematerial name="glow" type="material">
                <input name="surfaceshader" type="surfaceshader" nodename="surface"/></surfacematerial>
            </materialx>""",
        )
        reference = "references = @library/looks.mtlx@</MaterialX/Materials/glow>"
        looks = prim("", "m0", metadata=reference), prim(
            "", "m1", "float inputs:emission_luminance = 1", metadata=reference
        )
        self.assert_row(self.emission(self.row_of(*looks, size=2)), [GREEN, RED, (0, 2, 0), (2, 0, 0)])

    def test_materialx_is_preferred_and_an_unknown_surface_falls_back(self):
        def with_both(name, surface):
            own = "token outputs:mtlx:surface.connect = <other.outputs:out>"
            other = shader("other", surface, "float emission = 1", f"color3f emission_color = {GREEN}")
            return glowing(name, RED).replace('def Shader "surface"', f'{own}\n{other}def Shader "surface"')

        stage = self.row_of(
            with_both("m0", STANDARD), with_both("m1", "ND_undefined_surface"), material("m2", "PxrSurface")
        )
        self.assert_row(self.emission(stage, "--allow", "shading-networks,renderer-nodes"), [GREEN, RED, BLACK])
        self.assert_warned_once("/m1/other: ", "UsdPreviewSurface")
        self.assert_warned_once("/m2/surface: ", "displayColor")
