"""Colours of ACEScg that Rec. 709 does not have, in a stage that is rendered in ACEScg."""

import json

import numpy
from test_usd_materials import SKY, STANDARD, MaterialTest, texture
from usd_stages import at, bound, cell, material, prim, shader, square

SETTINGS = prim("RenderSettings", "settings", 'uniform token renderingColorSpace = "lin_ap1_scene"', "uniform int2 resolution = (64, 32)")
COLORS = [(0.8, 0.1, 0.05), (0.05, 0.6, 0.1), (0.02, 0.3, 0.8), (0.4, 0.3, 0.2)]
TAG = '(colorSpace = "lin_ap1_scene")'
LAMPS = "SphereLight", "DiskLight", "RectLight", "CylinderLight", "DistantLight", "DomeLight", "spot", "mesh"


def lit_floor(kind, color, *more, settings=SETTINGS):
    """The prims of a white floor under one light."""
    body = at(0.5, 2.5, 1), f"color3f inputs:color = {color} {TAG}", "float inputs:intensity = 2", *more
    if kind == "mesh":
        light = prim("Cube", "lamp", "double size = 0.5", *body, metadata='prepend apiSchemas = ["MeshLightAPI"]')
    elif kind == "spot":
        light = prim("SphereLight", "lamp", "float inputs:shaping:cone:angle = 80", *body)
    else:
        light = prim(kind, "lamp", *body)
    white = material("white", STANDARD, "float specular = 0", "color3f base_color = (1, 1, 1)")
    return settings, light, white, square("floor", 0, 0, bound("/white"), size=3)


class WideColors(MaterialTest):
    def test_a_surface_keeps_its_colour_under_a_white_sky(self):
        for color in COLORS:
            self.image("a.exr", [[color]])
            image = shader("x", "ND_image_color3", f"asset file = @a.exr@ {TAG}")
            plus = shader("y", "ND_add_color3", "color3f in1 <- x.out", "color3f in2 = (0.1, 0.1, 0.1)")
            sources = f"= {color} {TAG}", "<- x.out", "<- y.out"
            prims = [SETTINGS]
            for i, source in enumerate(sources):
                prims += [material(f"m{i}", STANDARD, "float specular = 0", f"color3f base_color {source}", nodes=[image, plus])]
                prims += [square(f"s{i}", i, 0, bound(f"/m{i}"))]
            seen = self.render(self.stage(*prims), lights=SKY, spp=256).rgb
            self.assert_row(seen, [color, color, [channel + 0.1 for channel in color]])
            self.assertEqual([line for line in self.warnings if "clipped" in line], [])

    def test_an_image_of_floats_inherits_its_space_as_a_constant_does(self):
        self.image("a.exr", [[(0.4, 0.3, 0.1)]])
        self.image("a.png", [[(128, 128, 128)]])
        sources = "color3f emissiveColor = (0.4, 0.3, 0.1)", "color3f emissiveColor <- a.rgb", "color3f emissiveColor <- b.rgb"
        nodes = texture("a.exr", name="a"), texture("a.png", name="b")
        looks = [material(f"m{i}", "UsdPreviewSurface", source, nodes=nodes) for i, source in enumerate(sources)]
        tagged = 'uniform token colorSpace:name = "lin_ap1_scene"'
        group = prim("Scope", "looks", tagged, *looks, metadata='prepend apiSchemas = ["ColorSpaceAPI"]')
        stage = self.stage(group, *(square(f"s{i}", i, 0, bound(f"/looks/m{i}")) for i in range(3)))
        self.assert_row(self.emission(stage), [(0.487, 0.289, 0.067)] * 2 + [(0.216,) * 3])

    def test_a_light_keeps_its_colour(self):
        dome = prim("DomeLight", "sky", f"color3f inputs:color = {COLORS[1]} {TAG}")
        self.assert_row(self.render(self.stage(SETTINGS, dome, square("s", 5))).rgb, COLORS[1:2])
        self.assertEqual([line for line in self.warnings if "clipped" in line], [])

    def test_every_kind_of_light_gives_a_white_floor_its_colour(self):
        for kind in LAMPS:
            for color in (COLORS[1], (0, 0, 1)):
                with self.subTest(kind=kind, color=color):
                    seen = self.render(self.stage(*lit_floor(kind, color)), bounces=1).rgb
                    self.assertGreaterEqual(seen.min(), 0)
                    total = seen.sum(axis=(0, 1))
                    numpy.testing.assert_allclose(total / total.sum(), numpy.divide(color, sum(color)), atol=1e-3)

    def test_a_tint_gives_no_negative_light(self):
        warm = "bool inputs:enableColorTemperature = 1", "float inputs:colorTemperature = 1500"
        for kind in ("spot", "DomeLight", "mesh"):
            stage = self.stage(*lit_floor(kind, (0, 1, 0), *warm))
            for tint in ([1, 1, 1], [1, 0.01, 0], [0, 1, 1]):
                with self.subTest(kind=kind, tint=tint):
                    seen = self.render(stage, groups=[{"name": "default", "tint": tint}], fog={"density": 0.1}).rgb
                    self.assertGreaterEqual(seen.min(), 0)
                    red, green, blue = seen.sum(axis=(0, 1))
                    self.assertLess(red + blue, green / 1000)

    def test_a_shot_in_rec709_clips_them_as_a_stage_for_rec709_does(self):
        for kind in ("spot", "RectLight", "DomeLight", "mesh"):
            with self.subTest(kind=kind):
                wide = self.render(self.stage(*lit_floor(kind, COLORS[1])), color_space="rec709").rgb
                plain = self.render(self.stage(*lit_floor(kind, COLORS[1], settings=""))).rgb
                if kind == "mesh":  # Its triangles' ids, and so its noise, depend on its baked colour.
                    numpy.testing.assert_allclose(wide.sum(axis=(0, 1)), plain.sum(axis=(0, 1)), rtol=0.03)
                    hues = (image.sum(axis=(0, 1), dtype=float) / image.sum(dtype=float) for image in (wide, plain))
                    numpy.testing.assert_allclose(*hues, atol=1e-5)
                else:
                    numpy.testing.assert_array_equal(wide, plain)

    def test_a_shot_may_not_state_a_light_that_acescg_lacks(self):
        stage = self.stage(SETTINGS, square("s"))
        for color in ([1, -1, 1], [0, 0, -1e-30], [-1e30, 1e24, 1e24], -1):
            self.write("bad.json", json.dumps({"lights": [{"type": "environment", "radiance": color}]}))
            said = self.ferry("render", stage, "--shot", "bad.json", "-o", "out.exr", expect=2).stderr
            self.assertIn("radiance: must be from 0 to", said)

    def test_emission_keeps_its_colour(self):
        looks = [material(f"m{i}", "UsdPreviewSurface", f"color3f emissiveColor = {color} {TAG}") for i, color in enumerate(COLORS)]
        squares = [square(f"s{i}", i, 0, bound(f"/m{i}")) for i in range(len(COLORS))]
        self.assert_row(self.emission(self.stage(SETTINGS, *looks, *squares)), COLORS)

    def test_vertex_colours_are_kept(self):
        white = material("m", STANDARD, "float specular = 0", "color3f base_color <- c.out", nodes=[shader("c", "ND_geomcolor_color3")])
        corners = [COLORS[1], COLORS[1], COLORS[2], COLORS[2]]
        tags = '(interpolation = "vertex"\ncolorSpace = "lin_ap1_scene")'
        mesh = square("s", 0, 0, bound("/m"), f"color3f[] primvars:displayColor = {corners} {tags}", size=4)
        seen = self.render(self.stage(SETTINGS, white, mesh), lights=SKY, spp=256).rgb
        for y in (0, 3):
            share = (y + 0.5) / 4
            numpy.testing.assert_allclose(cell(seen, 1, y), numpy.dot((1 - share, share), COLORS[1:3]), atol=0.03)

    def test_the_image_of_a_sky_keeps_its_colour(self):
        self.image("a.exr", [[COLORS[1]]])
        dome = prim("DomeLight", "sky", f"asset inputs:texture:file = @a.exr@ {TAG}")
        seen = self.render(self.stage(SETTINGS, dome, square("s", 5))).rgb
        self.assert_row(seen, COLORS[1:2])
        self.assertEqual(self.warnings, [])

    def test_an_image_of_emission_keeps_its_colour(self):
        self.image("a.exr", [[COLORS[1]]])
        image = shader("x", "ND_image_color3", f"asset file = @a.exr@ {TAG}")
        look = material("m", "UsdPreviewSurface", "color3f emissiveColor <- x.out", nodes=[image])
        seen = self.emission(self.stage(SETTINGS, look, square("s", 0, 0, bound("/m"))))
        self.assert_row(seen, COLORS[1:2])
        self.assertEqual(self.warnings, [])

    def assert_hue(self, seen, color):
        self.assertGreaterEqual(seen.min(), 0)
        total = seen.sum(axis=(0, 1), dtype=float)
        numpy.testing.assert_allclose(total / total.sum(), numpy.divide(color, sum(color)), atol=3e-3)

    def test_a_lights_colour_multiplies_its_image_in_acescg(self):
        file = f"asset inputs:texture:file = @a.exr@ {TAG}"
        for kind in ("DomeLight", "RectLight"):
            for texel, color in ((COLORS[1], (1, 1, 1)), ((0.5, 0.5, 0.5), (0, 1, 0)), (COLORS[2], COLORS[1])):
                with self.subTest(kind=kind, texel=texel, color=color):
                    self.image("a.exr", [[texel]])
                    seen = self.render(self.stage(*lit_floor(kind, color, file)), bounces=1).rgb
                    self.assert_hue(seen, numpy.multiply(texel, color))

    def test_images_of_light_shine_as_constants_do_in_either_space_and_under_any_tint(self):
        self.image("a.exr", [[(0, 1, 0.25)]])
        image = shader("x", "ND_image_color3", f"asset file = @a.exr@ {TAG}")
        settings, _, white, floor = lit_floor("DomeLight", (1, 1, 1))

        def cube(source):
            look = material("glow", "UsdPreviewSurface", f"color3f emissiveColor {source}", "color3f diffuseColor = (0, 0, 0)", "float ior = 1", nodes=[image])
            return settings, white, floor, look, prim("Cube", "lamp", "double size = 0.5", at(0.5, 2.5, 1), bound("/glow"))

        pairs = {"emission": (cube("<- x.out"), cube(f"= (0, 1, 0.25) {TAG}"))}
        for kind in ("DomeLight", "RectLight"):
            pairs[kind] = lit_floor(kind, (1, 1, 1), f"asset inputs:texture:file = @a.exr@ {TAG}"), lit_floor(kind, (0, 1, 0.25))
        for kind, pair in pairs.items():
            for shot in ({}, {"color_space": "rec709"}, {"groups": [{"name": "default", "tint": [1, 0.2, 0]}]}):
                with self.subTest(kind=kind, shot=shot):
                    alone = {"lights": []} if kind == "emission" else {}
                    textured, plain = (self.render(self.stage(*prims), spp=16, **shot, **alone).rgb for prims in pair)
                    self.assertGreaterEqual(textured.min(), 0)
                    expected = plain.mean(axis=(0, 1), dtype=float)
                    numpy.testing.assert_allclose(textured.mean(axis=(0, 1), dtype=float), expected, atol=0.02 * expected.max())

    def test_a_stack_of_images_keeps_its_colour(self):
        self.image("a.exr", [[COLORS[1]]])
        self.image("b.exr", [[COLORS[2]]])
        self.image("mask.exr", [[(0.25, 0.25, 0.25)]])
        nodes = [
            shader("a", "ND_image_color3", f"asset file = @a.exr@ {TAG}"),
            shader("b", "ND_tiledimage_color3", f"asset file = @b.exr@ {TAG}", "float2 uvtiling = (3, 3)"),
            shader("mask", "ND_tiledimage_float", "asset file = @mask.exr@", "float2 uvtiling = (2, 2)"),
            shader("mixed", "ND_mix_color3", "color3f bg <- a.out", "color3f fg <- b.out", "float mix <- mask.out"),
            shader("masked", "ND_multiply_color3FA", "color3f in1 <- a.out", "float in2 <- mask.out"),
            shader("painted", "ND_mix_color3", f"color3f bg = {COLORS[1]} {TAG}", f"color3f fg = {COLORS[2]} {TAG}", "float mix <- mask.out"),
        ]
        names = "mixed", "masked", "painted"
        looks = [material(f"m{i}", STANDARD, "float specular = 0", f"color3f base_color <- {name}.out", nodes=nodes) for i, name in enumerate(names)]
        stage = self.stage(SETTINGS, *looks, *(square(f"s{i}", i, 0, bound(f"/m{i}")) for i in range(3)))
        mixed = numpy.dot((0.75, 0.25), COLORS[1:3])
        self.assert_row(self.albedo(stage), [mixed, numpy.multiply(COLORS[1], 0.25), mixed], tolerance=0.004)

    def test_ferrys_own_image_reads_back_as_a_dome_a_sky_and_a_gobo(self):
        dome = prim("DomeLight", "sky", f"color3f inputs:color = {COLORS[1]} {TAG}")
        self.render(self.stage(SETTINGS, dome, square("s", 50)))
        (self.folder / "out.exr").rename(self.folder / "own.exr")
        dome = prim("DomeLight", "sky", "asset inputs:texture:file = @own.exr@")
        self.assert_row(self.render(self.stage(SETTINGS, dome, square("s", 5))).rgb, COLORS[1:2], tolerance=0.004)
        stage = self.stage(*lit_floor("DomeLight", (1, 1, 1)))
        sky = {"type": "environment", "image": "own.exr"}
        spot = {"type": "spot", "position": [1, 1, 3], "direction": [0, 0, -1], "gobo": "own.exr", "intensity": 1}
        for light in (sky, spot):
            for converts in (True, False):
                with self.subTest(light=light, converts=converts):
                    self.assert_hue(self.render(stage, lights=[light], convert_colors=converts).rgb, COLORS[1])
            self.assert_hue(self.render(stage, lights=[light], color_space="rec709").rgb, (0, 0.6769, 0.0367))

    def test_a_shots_wide_light_keeps_its_colour_under_a_grey_image(self):
        self.image("grey.exr", [[(0.5, 0.5, 0.5)]])
        stage = self.stage(*lit_floor("DomeLight", (1, 1, 1)))
        green = [-0.29615, 0.67691, 0.03672]
        sky = {"type": "environment", "image": "grey.exr", "radiance": green}
        spot = {"type": "spot", "position": [1, 1, 3], "direction": [0, 0, -1], "gobo": "grey.exr", "intensity": green}
        for light in (sky, spot):
            self.assert_hue(self.render(stage, lights=[light]).rgb, COLORS[1])
