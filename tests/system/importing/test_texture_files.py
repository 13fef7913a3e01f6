"""UDIM sets and .tx files give the picture that one ordinary texture gives."""

import dataclasses
import json
import subprocess

import numpy
import OpenImageIO
from farm import FarmTest
from harness import write_exr
from made_scenes import Gltf, MadeSceneTest, camera, lambert, square

SHOT = {
    "camera": camera((0, 3, 0), (0, 0, 0), (0, 0, -1), orthographic_height=2),
    "filter": {"shape": "box", "radius": 0.5},
    "resolution": (48, 48),
    "spp": 4,
}
AOVS = ("--aovs", "albedo,normal")
TILE = 16


def write_png(path, pixels):
    image = OpenImageIO.ImageBuf(numpy.ascontiguousarray(pixels, numpy.uint8))
    image.specmod().attribute("oiio:UnassociatedAlpha", 1)
    assert image.write(str(path))


def material_with(texture):
    """The one image is its colour, cut-out, emission and normal map."""
    material = lambert(1, emission=1)
    material["pbrMetallicRoughness"]["baseColorTexture"] = texture
    return material | {"alphaMode": "MASK", "emissiveTexture": texture, "normalTexture": texture}


def noise(side, seed):
    """A tenth of it is clear."""
    pixels = numpy.random.default_rng(seed).integers(128, 256, (side, side, 4))
    pixels[:, :, 3] = numpy.where(pixels[:, :, 3] < 140, 0, 255)
    return pixels


def write_set(folder):
    """Three tiles by three, and the same as one image. Their rims agree, as they are not blended."""
    whole = numpy.zeros((3 * TILE, 3 * TILE, 4))
    for row, column in numpy.ndindex(3, 3):
        tile = numpy.pad(noise(TILE - 2, (row, column)), ((1,), (1,), (0,)), constant_values=255)
        write_png(folder / f"tile.{1001 + column + 10 * row}.png", tile)
        whole[(2 - row) * TILE :, column * TILE :][:TILE, :TILE] = tile
    write_png(folder / "whole.png", whole)


def tiled_scene(uri, cells=1, instanced=False):
    """Its uvs cover three tiles by three."""
    scene, shape = Gltf(), square(cells)
    shape = dataclasses.replace(shape, uvs=shape.uvs * 3 - (0, 2))
    return scene.add(shape, material_with(scene.texture_file(uri)), instanced=instanced)


class TextureTest(MadeSceneTest):
    def tool(self, *command):
        subprocess.run(command, cwd=self.folder, check=True, capture_output=True)

    def render_plain(self, uri):
        scene = Gltf()
        scene.add(square(), material_with(scene.texture_file(uri)))
        return self.render(scene, *AOVS, **SHOT)

    def assert_alike(self, image, expected, tolerance=1e-3):
        self.assertGreater(expected["albedo.R"].std(), 0.05)
        for name, values in expected.channels.items():
            numpy.testing.assert_allclose(image[name], values, atol=tolerance, err_msg=name)


class ExrAlpha(TextureTest):
    def test_it_divides_the_colour_only_of_a_surface_that_it_cuts(self):
        write_exr(self.folder / "leaf.exr", {name: numpy.full((4, 4), value) for name, value in zip("RGBA", (0.4, 0.3, 0.1, 0.5))})
        for mode, red in (("OPAQUE", 0.4), ("MASK", 0.8)):
            scene, material = Gltf(), lambert(1) | {"alphaMode": mode, "alphaCutoff": 0.25}
            material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture_file("leaf.exr")
            image = self.render(scene.add(square(), material), *AOVS, **SHOT)
            self.assertAlmostEqual(image["albedo.R"][24, 24], red, delta=0.01)


class Tx(TextureTest):
    def test_every_kind_gives_the_picture_of_its_source(self):
        # Its sides are no multiple of a tile's, and the picture needs a coarser level.
        y, x = numpy.mgrid[:150, :200]
        waves = [numpy.sin(x / 9), numpy.cos(y / 7), numpy.sin((x + y) / 20)]
        write_png(self.folder / "a.png", 128 + 127 * numpy.stack(waves, -1))
        expected = self.render_plain("a.png")
        half = ("-d", "half", "--attrib", "tiff:half", "1")
        for options in [(), ("--prman",), ("-d", "uint16"), ("-d", "float"), half]:
            with self.subTest(options):
                self.tool("maketx", "a.png", *options, "-o", "a.tx")
                self.assert_alike(self.render_plain("a.tx"), expected, 0)
        for options in [("--compression", "lzw"), ("--attrib", "tiff:bigtiff", "1")]:
            with self.subTest(options):
                self.tool("oiiotool", "a.png", *options, "-o", "a.tif")
                self.assert_alike(self.render_plain("a.tif"), expected, 0)

        # The same file is the normal map too, which these conversions do change.
        expected.channels = {k: v for k, v in expected.channels.items() if "normal" not in k}
        linear = ("oiiotool", "a.png", "--colorconvert", "sRGB", "linear", "-d")
        for depth, output in ("uint16", ""), ("float", ""), ("half", ":fileformatname=openexr"):
            with self.subTest(depth):
                self.tool(*linear, depth, "-otex" + output, "a.tx")
                self.assertEqual((self.folder / "a.tx").read_bytes()[:1], b"v" if output else b"I")
                self.assert_alike(self.render_plain("a.tx"), expected, 0.01)

    def test_the_noted_conversion_is_understood_by_the_names_of_aces_configs(self):
        spaces = {"ACEScg": 0.5, "ACES - ACES2065-1": 0.5, "Linear Rec.709 (sRGB)": 0.5, "sRGB - Texture": 0.214}
        for space, expected in spaces.items():
            for depth in ("uint16", "float"):
                image = OpenImageIO.ImageBuf(numpy.full((4, 4, 3), 0.5, numpy.float32))
                note = f'maketx --colorconvert "Any - Source" "{space}" a.png'.replace('"ACEScg"', "ACEScg")
                image.specmod().attribute("Software", note)
                image.specmod().attribute("Exif:ColorSpace", 1)
                self.assertTrue(image.write(str(self.folder / "a.tif"), depth))
                with self.subTest(space=space, depth=depth):
                    self.assertAlmostEqual(self.render_plain("a.tif")["albedo.G"].mean(), expected, delta=0.01)

    def test_colour_is_divided_by_alpha_and_alpha_cuts_out(self):
        pixels = noise(48, 1)
        pixels[:, :, 3] = numpy.kron([[200, 60], [255, 130]], numpy.ones((24, 24)))
        write_png(self.folder / "a.png", pixels)
        expected = self.render_plain("a.png")
        # Each of the two edges is 24 texels long, and lies where the blend crosses a half.
        gained = sum(24 * ((alpha - 127.5) / (alpha - 60) - 0.5) for alpha in (200, 130))
        self.assertAlmostEqual(expected["A"].mean(), 0.75 + gained / 48**2, delta=0.0005)
        for depth in ("uint8", "float"):
            self.tool("maketx", "a.png", "-d", depth, "-o", "a.tx")
            self.assert_alike(self.render_plain("a.tx"), expected, 0.03)

    def test_a_file_that_cannot_be_read_is_named(self):
        write_png(self.folder / "a.png", noise(100, 1))
        self.tool("maketx", "a.png", "-o", "whole.tx")
        self.write("short.tx", (self.folder / "whole.tx").read_bytes()[:5000])
        self.tool("oiiotool", "a.png", "-d", "uint32", "-o", "wide.tif")
        for name, words in ("short.tx", "TIFF"), ("wide.tif", "8 or 16 bits"):
            source = tiled_scene(name).write(self.folder)
            self.assert_fails(["bake", source, "-o", "baked"], name, words)


class Udim(TextureTest):
    def setUp(self):
        super().setUp()
        write_set(self.folder)

    def test_gltf_with_triangles_within_tiles_and_across_them(self):
        expected = self.render_plain("whole.png")
        for uri, cells, instanced in [
            ("tile.<UDIM>.png", 1, False),
            ("tile.%3CUDIM%3E.png", 3, True),
            ("tile.%(UDIM)d.png", 50, False),
        ]:
            with self.subTest(uri):
                image = self.render(tiled_scene(uri, cells, instanced), *AOVS, **SHOT)
                self.assert_alike(image, expected)

    def test_a_triangle_within_one_tile_is_left_whole(self):
        self.ferry("bake", tiled_scene("tile.<UDIM>.png", 6).write(self.folder), "-o", "baked")
        self.assertEqual(json.loads(self.ferry("info", "baked", "--json").stdout)["triangles"], 72)

    def test_a_sparse_set_of_tiles_that_differ_in_size(self):
        write_png(self.folder / "s.1002.png", numpy.full((1, 1, 3), (255, 0, 0)))
        write_png(self.folder / "s.1011.png", numpy.full((300, 200, 3), (0, 255, 0)))
        write_png(self.folder / "s.1013.png", numpy.full((5, 7, 4), 0))
        for stray in ("s.1000.png", "s.01001.png", "s.1001.png.old", "s.100x.png"):
            self.write(stray, "not a tile")
        image = self.render(tiled_scene("s.<UDIM>.png"), *AOVS, **SHOT)
        middles = numpy.s_[TILE // 2 :: TILE, TILE // 2 :: TILE]
        self.assertEqual(image["R"][middles].tolist(), [[0, 0, 0], [0, 0, 0], [0, 1, 0]])
        self.assertEqual(image["G"][middles].tolist(), [[0, 0, 0], [1, 0, 0], [0, 0, 0]])
        self.assertEqual(image["A"][middles].tolist(), [[1, 1, 1], [1, 1, 0], [1, 1, 1]])
        numpy.testing.assert_allclose(image["normal.Y"][:TILE], 1, atol=1e-3)

    def write_pbrt(self, name, scale, amount='"float amount" 0.25'):
        mapped = f'"imagemap" "string filename" "{name}" "float uscale" {scale} "float vscale" {scale}'
        return self.write(
            "scene.pbrt",
            f"""WorldBegin
            Texture "image" "spectrum" {mapped} "string wrap" "clamp"
            Texture "inverse" "spectrum" {mapped} "string wrap" "clamp" "bool invert" true
            Texture "number" "float" {mapped} "string wrap" "clamp"
            Texture "checks" "float" "checkerboard"
            Texture "mixed" "spectrum" "mix" "texture tex1" "image" "texture tex2" "inverse" {amount}
            Material "diffuse" "texture reflectance" "mixed"
            Shape "trianglemesh" "point3 P" [-1 0 1  1 0 1  1 0 -1  -1 0 -1] "texture alpha" "number"
                "integer indices" [0 1 2  0 2 3] "point2 uv" [0 0  1 0  1 1  0 1]""",
        )

    def test_pbrt_mixes_sets_tile_by_tile(self):
        expected = self.render(self.write_pbrt("whole.png", 1), *AOVS, **SHOT)
        image = self.render(self.write_pbrt("tile.<UDIM>.png", 3), *AOVS, **SHOT)
        self.assert_alike(image, expected)

    def test_what_cannot_work_is_refused(self):
        source = self.write_pbrt("tile.<UDIM>.png", 3, '"texture amount" "checks"')
        self.assert_fails(["bake", source, "-o", "baked"], "tile.<UDIM>.png", "only with constants")
        source = self.write_pbrt("none.<UDIM>.png", 3)
        self.assert_fails(["bake", source, "-o", "baked"], "scene.pbrt:2", "none.<UDIM>.png", 1001)
        source = tiled_scene("absent/tile.<UDIM>.png").write(self.folder)
        self.assert_fails(["bake", source, "-o", "baked"], "/images/0", "absent/tile.<UDIM>.png")


class OnAFarm(FarmTest, TextureTest):
    def test_a_set_of_tx_files_gives_the_bits_of_the_reference(self):
        write_set(self.folder)
        for tile in self.folder.glob("tile.*.png"):
            self.tool("maketx", tile, "-o", tile.with_suffix(".tx"))
        source = tiled_scene("tile.<UDIM>.tx", cells=7).write(self.folder)
        arguments = (source, *AOVS, "--shot", self.write_shot(**SHOT))
        self.start_farm(3)
        self.assert_farm_renders(arguments, self.reference(*arguments))
