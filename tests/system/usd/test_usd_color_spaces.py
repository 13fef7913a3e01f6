"""Where the colour space, the wrapping and the path of an image come from."""

import json
import struct
import subprocess
import zlib

import numpy
import OpenImageIO

from test_usd_materials import MaterialTest, emitting, texture
from usd_stages import BLACK, BLUE, GREEN, RED, at, bound, cell, material, prim, shader, square

AIM = (0.6, 0.2, 0.1)
IN_AP1, IN_AP0, IN_REC2020 = (0.44050, 0.22673, 0.12126), (0.35812, 0.22623, 0.11990), (0.44663, 0.22650, 0.11700)
AP1 = (0.713, 0.293, 0.165, 0.83, 0.128, 0.044, 0.32168, 0.33767)
REC2020 = (0.708, 0.292, 0.17, 0.797, 0.131, 0.046, 0.3127, 0.329)
HALF, DECODED = (0.502,) * 3, (0.216,) * 3
APPLIES = 'prepend apiSchemas = ["ColorSpaceAPI"]'
# Prints what OpenColorIO makes of one colour, under each name of the spaces that Ferry is to know.
ASK_OCIO = """
import json, PyOpenColorIO as ocio
config = ocio.Config.CreateFromBuiltinConfig("studio-config-latest")
ids = '''lin_ap0 lin_ap1 srgb_tx g18_rec709 g22_rec709 g24_rec709 camera_rec709 srgb_p3d65 adobergb srgb_ap1 g22_ap1
    lin_ciexyzd65_scene lin_adobergb lin_p3d65 lin_rec2020 lin_rec709 Raw'''.split()
print(json.dumps({
    name: config.getProcessor(space.getName(), "lin_rec709").getDefaultCPUProcessor().applyRGB([0.5, 0.4, 0.3])
    for space in map(config.getColorSpace, ids) for name in (space.getName(), *space.getAliases())
}))
"""


def tagged(file, space):
    return shader("map", "ND_image_color3", f'asset file = @{file}@ (colorSpace = "{space}")')


class ImageTest(MaterialTest):
    def file(self, name, rows, kind="float", channels=None, **attributes):
        pixels = numpy.array(rows, numpy.float32).repeat(16, 0).repeat(16, 1)
        spec = OpenImageIO.ImageSpec(*pixels.shape[1::-1], pixels.shape[2], kind)
        spec.channelnames = channels or spec.channelnames
        for key, value in attributes.items():
            spec.attribute(key, *(["float[8]"] if key == "chromaticities" else []), value)
        file = OpenImageIO.ImageOutput.create(name)
        self.assertTrue(file.open(str(self.folder / name), spec) and file.write_image(pixels) and file.close())
        return name

    def seen(self, *nodes):
        """The emission of a square for each image node."""
        return self.emission(self.row_of(*(emitting(f"m{i}", node) for i, node in enumerate(nodes))))

    def refusal(self, stage, *options):
        return self.ferry("render", stage, *options, "-o", "out.exr", expect=2).stderr


class Names(ImageTest):
    def test_each_name_of_opencolorio_gives_what_opencolorio_gives(self):
        expected = json.loads(subprocess.run([self.wheel_python("colour"), "-c", ASK_OCIO], capture_output=True, check=True).stdout)
        self.assertGreater(len(expected), 80)
        lights = [prim("SphereLight", f"l{i}", f'color3f inputs:color = (0.5, 0.4, 0.3) (colorSpace = "{name}")') for i, name in enumerate(["raw", *expected])]
        raw, *found = (numpy.array(light["radiance"]) for light in self.shot(self.stage(square("s"), *lights))["lights"])
        self.assertEqual(len(found), len(expected))
        for name, color in zip(expected, found):
            numpy.testing.assert_allclose(color / raw * (0.5, 0.4, 0.3), expected[name], atol=2e-5, err_msg=name)

    def test_an_image_is_in_the_space_that_its_attribute_names(self):
        self.image("grey.png", [[(128, 128, 128)]])
        raw = [tagged("grey.png", name) for name in ("Utility - Raw", "Utility - Linear - sRGB", "scene-linear Rec.709-sRGB")]
        wide = tagged(self.file("a.exr", [[IN_AP0]]), "ACES2065-1"), tagged(self.file("b.exr", [[IN_REC2020]]), "lin_rec2020_scene")
        self.assert_row(self.seen(*raw, *wide), [HALF] * 3 + [AIM] * 2, tolerance=0.004)

    def test_the_files_space_overrules_the_shaders(self):
        file = f'asset file = @{self.file("a.exr", [[IN_AP1]])}@ (colorSpace = "lin_ap1_scene")'
        self.assert_row(self.seen(shader("map", "UsdUVTexture", file, 'token sourceColorSpace = "raw"')), [AIM], tolerance=0.004)

    def test_a_prim_may_name_a_space_as_opencolorio_does_or_define_one(self):
        look = material("m", "UsdPreviewSurface", f"color3f emissiveColor = {IN_REC2020}")
        points = zip(("redChroma", "greenChroma", "blueChroma", "whitePoint"), zip(REC2020[::2], REC2020[1::2]))
        defined = [f"float2 colorSpaceDefinition:show:{key} = {point}" for key, point in points]
        defined += ['uniform token colorSpaceDefinition:show:name = "show"', 'uniform token colorSpace:name = "show"']
        groups = (
            prim("Scope", "a", 'uniform token colorSpace:name = "Linear Rec.2020"', look, metadata=APPLIES),
            prim("Scope", "b", *defined, look, metadata='prepend apiSchemas = ["ColorSpaceAPI", "ColorSpaceDefinitionAPI:show"]'),
        )
        stage = self.stage(*groups, square("s0", 0, 0, bound("/a/m")), square("s1", 1, 0, bound("/b/m")))
        self.assert_row(self.emission(stage), [AIM] * 2, tolerance=1e-3)

    def test_an_image_of_integers_inherits_a_space_that_has_a_curve(self):
        self.image("grey.png", [[(128, 128, 128)]])
        group = prim("Scope", "a", 'uniform token colorSpace:name = "g18_rec709_scene"', emitting("m", texture("grey.png")), metadata=APPLIES)
        self.assert_row(self.emission(self.stage(group, square("s", 0, 0, bound("/a/m")))), [(0.502**1.8,) * 3], tolerance=0.004)

    def test_an_unknown_space_is_refused_wherever_it_is_named(self):
        self.file("log.exr", [[AIM]], colorInteropID="ocio:acescct_ap1_scene", chromaticities=AP1)
        constant = material("m0", "UsdPreviewSurface", 'color3f emissiveColor = (1, 0, 0) (colorSpace = "ACEScct")')
        for look in (emitting("m0", tagged(self.file("a.exr", [[AIM]]), "ACEScct")), emitting("m0", texture("log.exr")), constant):
            said = self.refusal(self.row_of(look))
            self.assertIn("--allow color-spaces", said)
            self.assertIn("acescct", said.lower())
        self.write("sky.json", json.dumps({"lights": [{"type": "environment", "image": "log.exr"}]}))
        self.assertIn("acescct_ap1_scene", self.refusal(self.stage(square("s")), "--shot", "sky.json"))


class Headers(ImageTest):
    def test_an_exr_says_what_space_it_is_in(self):
        files = (
            self.file("a.exr", [[IN_AP1]], chromaticities=AP1),
            self.file("b.exr", [[IN_AP0]], colorInteropID="lin_ap0_scene", chromaticities=AP1),
            self.file("c.exr", [[IN_REC2020]], colorInteropID="unknown", chromaticities=REC2020),
            self.file("d.exr", [[(0.7977, 0.4845, 0.3492)]], colorInteropID="srgb_rec709_scene"),
            self.file("e.exr", [[AIM]], colorInteropID="data", chromaticities=AP1),
            self.file("f.exr", [[IN_AP1]], Software="maketx in.png --colorconvert srgb_tx ACEScg -o f.exr"),
            self.file("g.tif", [[IN_AP1]], Software='maketx in.png --colorconvert srgb_tx "ACES - ACEScg" -o g.tx'),
            self.file("h.exr", [[AIM]], channels=("X", "Y", "Z")),
        )
        self.assert_row(self.seen(*map(texture, files)), [AIM] * len(files), tolerance=0.005)
        for file in files:
            with self.subTest(file):
                sky = self.render(self.stage(square("s", 5)), lights=[{"type": "environment", "image": file}]).rgb
                dome = self.render(self.stage(square("s", 5), prim("DomeLight", "sky", f"asset inputs:texture:file = @{file}@"))).rgb
                numpy.testing.assert_allclose([cell(sky, 0, 0), cell(dome, 0, 0)], [AIM] * 2, atol=0.008)

    def test_data_is_not_converted_whatever_its_header_says(self):
        file = self.file("a.exr", [[IN_AP1]], chromaticities=AP1)
        looks = emitting("m0", texture(file, 'token sourceColorSpace = "raw"')), emitting("m1", texture(file), source="map.r")
        self.assert_row(self.emission(self.row_of(*looks)), [IN_AP1, IN_AP1[:1] * 3], tolerance=0.004)

    def png(self, name, depth, color_type, *chunks):
        """One texel of half the range."""
        texel = b"\x80" * (depth // 8) * (3 if color_type == 2 else 1)
        chunks = b"IHDR" + struct.pack(">2I5B", 1, 1, depth, color_type, 0, 0, 0), *chunks, b"IDAT" + zlib.compress(b"\0" + texel), b"IEND"
        body = b"".join(struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) for chunk in chunks)
        (self.folder / name).write_bytes(b"\x89PNG\r\n\x1a\n" + body)
        return name

    def test_auto_decodes_only_colour_of_eight_bits_unless_the_file_says_otherwise(self):
        cases = {
            self.png("rgb.png", 8, 2): DECODED,
            self.png("grey.png", 8, 0): HALF,
            self.png("deep.png", 16, 2): HALF,
            self.png("deep_srgb.png", 16, 2, b"sRGB\0"): DECODED,
            self.png("linear.png", 8, 2, b"gAMA" + struct.pack(">I", 100000)): HALF,
            self.png("gamma.png", 8, 2, b"gAMA" + struct.pack(">I", 55556)): (0.502**1.8,) * 3,
            self.file("deep.tif", [[HALF]], "uint16"): HALF,
            self.file("grey.tif", [[HALF[:1]]], "uint8"): HALF,
        }
        self.assert_row(self.seen(*map(texture, cases)), list(cases.values()), tolerance=0.004)
        self.assert_row(self.emission(self.row_of(emitting("m0", texture("rgb.png"), source="map.g"))), [DECODED])

    def test_the_tiles_of_a_set_must_agree(self):
        self.file("t.1001.exr", [[IN_AP1]], chromaticities=AP1)
        self.assert_row(self.seen(texture("t.<UDIM>.exr")), [AIM])
        self.file("t.1002.exr", [[AIM]])
        self.assertIn("--allow color-spaces", self.refusal("stage.usda"))

    def test_pbrt_heeds_the_chromaticities_of_a_sky(self):
        self.file("a.exr", [[IN_AP1]], chromaticities=AP1)
        self.write("a.pbrt", 'Camera "perspective"\nWorldBegin\nLightSource "infinite" "string filename" "a.exr"\nTranslate 0 0 -9\nShape "sphere"\n')
        self.assert_row(self.render("a.pbrt").rgb, [AIM], tolerance=0.008)


class Wrapping(ImageTest):
    def albedo_of(self, *nodes, uv_size=2):
        """Each square is two cells wide, and the second cell is beyond the image."""
        looks = [material(f"m{i}", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=[node]) for i, node in enumerate(nodes)]
        return self.albedo(self.row_of(*looks, size=2, uv_size=uv_size))

    def test_the_default_is_the_mode_in_the_files_header(self):
        ramp = [[RED, RED, GREEN, GREEN, BLUE]]
        files = [self.file(f"{mode}.exr", ramp, wrapmodes=f"{mode},{mode}") for mode in ("clamp", "black", "periodic")]
        seen = self.albedo_of(*map(texture, files), texture(files[0], 'token wrapS = "repeat"'))
        self.assert_row(seen, [GREEN, BLUE, GREEN, BLACK, GREEN, GREEN, GREEN, GREEN], tolerance=0.1)
        subprocess.run(["maketx", "--format", "tiff", "periodic.exr", "--wrap", "clamp", "-o", "a.tx"], cwd=self.folder, check=True, capture_output=True)
        self.assert_row(self.albedo_of(texture("a.tx")), [GREEN, BLUE], tolerance=0.1)

    def test_maths_on_an_image_that_is_black_beyond_its_edges(self):
        file = self.file("a.exr", [[IN_AP1]], wrapmodes="black,black", chromaticities=AP1)
        seen = self.albedo_of(texture(file), texture(file, "float4 bias = (0.1, 0.2, 0.3, 0)"))
        self.assert_row(seen, [AIM, BLACK, (0.7, 0.4, 0.4), (0.1, 0.2, 0.3)])

    def test_a_glow_is_black_beyond_its_images_edges(self):
        look = emitting("m0", texture(self.file("a.exr", [[AIM]], wrapmodes="black,black")))
        self.assert_row(self.emission(self.row_of(look)), [AIM])
        self.assert_row(self.emission(self.row_of(look, size=2, uv_size=2)), [AIM, BLACK])


class Paths(ImageTest):
    def test_each_prim_gives_the_path_in_its_primvar(self):
        for name, color in (("red", RED), ("green", GREEN), ("blue", BLUE), ("assets/red", AIM)):
            self.image(f"{name}.exr", [[color]])
        readers = (
            shader("path", "ND_geompropvalueuniform_filename", 'string geomprop = "paint"', "asset default = @blue.exr@"),
            shader("path", "UsdPrimvarReader_string", 'string varname = "paint"', 'string fallback = "blue.exr"'),
        )
        self.layer("assets/a.usda", square("s", 3, 0, "asset primvars:paint = @./red.exr@"), metadata='defaultPrim = "s"')
        for reader in readers:
            look = emitting("m", reader, shader("map", "UsdUVTexture", "asset file <- path.out"))
            paints = "asset primvars:paint = @./red.exr@", 'string primvars:paint = "green.exr"', ""
            squares = [square(f"s{i}", i, 0, bound("/m"), paint) for i, paint in enumerate(paints)]
            asset = prim("", "s3", bound("/m"), metadata="references = @assets/a.usda@")
            self.assert_row(self.emission(self.stage(look, *squares, asset)), [RED, GREEN, BLUE, AIM])

    def test_each_instance_gives_its_own_path(self):
        self.image("red.exr", [[RED]])
        self.image("green.exr", [[GREEN]])
        look = emitting("m", shader("path", "UsdPrimvarReader_string", 'string varname = "paint"'), shader("map", "UsdUVTexture", "asset file <- path.out"))
        self.layer("a.usda", prim("Xform", "a", look, square("s", 0, 0, bound("/a/m"))), metadata='defaultPrim = "a"')
        copies = [
            prim("Xform", f"c{i}", f"asset primvars:paint = @{name}.exr@", at(i, 0), metadata="instanceable = true\nreferences = @a.usda@")
            for i, name in enumerate(("red", "green", "red"))
        ]
        self.assert_row(self.emission(self.stage(*copies)), [RED, GREEN, RED])

    def test_uvtile_counts_from_one(self):
        for name, color in (("u1_v1", RED), ("u2_v1", GREEN), ("u1_v2", BLUE)):
            self.image(f"t.{name}.exr", [[color]])
        seen = self.emission(self.row_of(emitting("m0", texture("t.<UVTILE>.exr")), size=2, uv_size=2))
        self.assert_row(seen, [RED, GREEN])
        self.assert_row(seen, [BLUE, BLACK], y=1)
