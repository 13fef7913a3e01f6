"""A surface with a cut-out has the colour of the texels that show, however far away it is."""

import json

import numpy
import OpenImageIO
from harness import read_exr
from test_gltf import Glb, matte
from usd_stages import UsdTest, at, bound, material, prim, shader, square

SIDE = 48  # Not a power of two.
GREEN = (0, 255, 0)
FROM_AFAR = {
    "resolution": [2, 2],
    "spp": 256,
    "aovs": ["albedo"],
    "lights": [],
    "filter": {"shape": "box", "radius": 0.5},
    "materials": [{"name": "*", "specular_weight": 0}],
    "camera": {"position": [0.5, 0.5, 5], "look_at": [0.5, 0.5, 0], "up": [0, 1, 0], "orthographic_height": 1},
}
PBRT = """WorldBegin
Texture "colour" "spectrum" "imagemap" "string filename" "leaf.png"
Texture "mask" "float" "imagemap" "string filename" "leaf.png"
Material "diffuse" "texture reflectance" "colour"
Shape "trianglemesh" "point3 P" [0 0 0 1 0 0 1 1 0 0 1 0] "integer indices" [0 1 2 0 2 3]
  "point2 uv" [0 0 1 0 1 1 0 1] "texture alpha" "mask"
"""


class Leaves(UsdTest):
    def assert_only_green_counts(self, write_scene, file="leaf.png", faint=0):
        """Where the leaf is cut away, its image has the alpha `faint`."""
        y, x = numpy.mgrid[:SIDE, :SIDE]
        shows = ((x // 5 + y // 7) % 3 == 0)[..., None]
        self.write("shot.json", json.dumps(FROM_AFAR))
        means = []
        for hidden in (GREEN, (0, 0, 0), (255, 0, 255)):
            image = OpenImageIO.ImageBuf(numpy.where(shows, (*GREEN, 255), (*hidden, faint)).astype(numpy.uint8))
            image.specmod().attribute("oiio:UnassociatedAlpha", 1)
            self.assertTrue(image.write(str(self.folder / file)))
            self.ferry("render", write_scene(), "--shot", "shot.json", "--threads", 2, "-o", "out.exr")
            rendered = read_exr(self.folder / "out.exr")
            means.append([rendered[f"albedo.{channel}"].mean() for channel in "RGB"])
        self.assertGreater(means[0][1], 0.25)
        numpy.testing.assert_allclose(means, [means[0]] * 3, atol=0.002)

    def test_in_pbrt(self):
        self.assert_only_green_counts(lambda: self.write("leaf.pbrt", PBRT))

    def test_in_gltf(self):
        def write(mode):
            glb = Glb()
            look = matte(baseColorTexture=glb.texture(self.folder / "leaf.png")) | {"alphaMode": mode}
            glb.square(look, scale=[0.5] * 3, translation=[0.5, 0.5, 0])
            return glb.write(self.folder / "leaf.glb")

        self.assert_only_green_counts(lambda: write("MASK"), faint=100)
        self.assert_only_green_counts(lambda: write("BLEND"))

    def test_in_usd_and_in_a_udim_set(self):
        for name in ("leaf.png", "leaf.<UDIM>.png"):
            texture = shader("map", "UsdUVTexture", f"asset file = @{name}@")
            inputs = "color3f diffuseColor <- map.rgb", "float opacity <- map.a", "float opacityThreshold = 0.5"
            stage = self.stage(material("m", "UsdPreviewSurface", *inputs, nodes=[texture]), square("s", 0, 0, bound("/m")))
            self.assert_only_green_counts(lambda stage=stage: stage, name.replace("<UDIM>", "1001"), faint=100)


class Atlas(UsdTest):
    def bounce_of(self, gap, texels, corners):
        """The light that a ground throws on a card above it. The ground shows only the left half of its image."""
        self.image("atlas.png", [[(200, 200, 200)] * texels + [gap] * texels] * (2 * texels - 1))
        texture = shader("map", "UsdUVTexture", "asset file = @atlas.png@")
        look = material("m", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=[texture])
        tile = square("tile", 0, 0, bound("/m"), size=0.25).replace(str([(0, 0), (1, 0), (1, 1), (0, 1)]), str(corners))
        self.layer("tile.usda", prim("Xform", "t", tile.replace("</m>", "</t/m>"), look))
        arc = "references = @tile.usda@</t>"
        tiles = [prim("Xform", f"t{i}", at(i % 4 / 4, i // 4 / 4), metadata=arc) for i in range(16)]
        card = prim("Xform", "card", at(2, 0, 20), square("face"))
        camera = {"position": [2.5, 0.5, 10], "look_at": [2.5, 0.5, 20], "orthographic_height": 0.1}
        sun = {"type": "distant", "direction": [0, 0, -1], "irradiance": 1000}
        return self.render(self.stage(*tiles, card), camera=camera, lights=[sun], spp=256, bounces=2).rgb.mean()

    def assert_gap_is_unseen(self, texels, low, high):
        corners = [(low, low), (high, low), (high, high), (low, high)]
        filled = self.bounce_of((200, 200, 200), texels, corners)
        self.assertGreater(filled, 0)
        self.assertAlmostEqual(self.bounce_of((0, 0, 0), texels, corners) / filled, 1, delta=0.05)

    def test_texels_that_no_triangle_uses_do_not_darken_bounced_light(self):
        self.assert_gap_is_unseen(1, 0.2, 0.3)

    def test_a_margin_of_one_texel_is_enough_for_a_small_island_far_away(self):
        self.assert_gap_is_unseen(8, 1 / 16, 7 / 16)
