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
        seen = self.render(self.stage(SETTINGS, dome, square("s", 5)), "--allow", "color-spaces").rgb
        with self.known_bug("lights-clipped-to-rec709"):
            self.assert_row(seen, COLORS[1:2])
        self.assert_warned_once("/sky", "clipped to the gamut of Rec. 709")

    def test_an_image_of_emission_keeps_its_colour(self):
        self.image("a.exr", [[COLORS[1]]])
        image = shader("x", "ND_image_color3", f"asset file = @a.exr@ {TAG}")
        look = material("m", "UsdPreviewSurface", "color3f emissiveColor <- x.out", nodes=[image])
        seen = self.emission(self.stage(SETTINGS, look, square("s", 0, 0, bound("/m"))), "--allow", "color-spaces")
        with self.known_bug("lights-clipped-to-rec709"):
            self.assert_row(seen, COLORS[1:2])
        self.assert_warned_once("/m", "clipped to the gamut of Rec. 709")
