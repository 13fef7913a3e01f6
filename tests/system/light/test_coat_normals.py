"""A coat lies smooth over its base's normal map, unless it is given that map too."""

import numpy
from made_scenes import Gltf, glass, lambert, metal, scale, square
from test_direct_light import LAMP, UP, FloorTest, floor_points, unit
from test_material_extras import POINT, highlight, turned, with_extension
from test_usd_materials import OPEN_PBR, SKY, STANDARD, MaterialTest, texture
from usd_stages import BINDS, at, bound, cell, material, prim, shader

CODE = numpy.array([189, 102, 235])
SLOPE = unit((CODE / 255 * 2 - 1)[[0, 2, 1]] * (1, 1, -1))  # The normal that it gives the floor.


def floor(base, is_bumped=True, shares_map=False, **coat):
    scene = Gltf()
    bumps = scene.texture(numpy.tile(CODE, (4, 4, 1)))
    coat = {"clearcoatFactor": 1} | coat | ({"clearcoatNormalTexture": bumps} if shares_map else {})
    base = base | ({"normalTexture": bumps} if is_bumped else {})
    return scene.add(square(), with_extension(base, "clearcoat", **coat), scale(2))


class GltfCoat(FloorTest):
    def test_its_highlight_is_where_the_mesh_puts_it(self):
        flat = highlight(turned(0), 0.16, 0.16)
        self.assert_exact(self.irradiance(floor(lambert(0), clearcoatRoughnessFactor=0.4), POINT), flat, 1e-3)
        shared = self.irradiance(floor(lambert(0), shares_map=True, clearcoatRoughnessFactor=0.4), POINT)
        self.assertGreater(abs(shared - flat).max(), flat.max() / 2)

    def test_another_texture_of_the_bases_image_is_the_same_map(self):
        shared, apart = (floor(lambert(0), shares_map=True, clearcoatRoughnessFactor=0.4) for _ in range(2))
        apart.lists["textures"] *= 2
        apart.lists["materials"][0]["normalTexture"] = {"index": 1}
        numpy.testing.assert_array_equal(self.irradiance(apart, POINT), self.irradiance(shared, POINT))

    def test_light_crosses_it_by_its_own_normal_and_meets_the_base_by_the_map(self):
        wi = unit(LAMP - floor_points())
        ratio = self.irradiance(floor(lambert(0.5)), POINT) / self.irradiance(floor(lambert(0.5), False), POINT)
        self.assert_exact(ratio, (wi @ SLOPE).clip(0) / (wi @ UP), 1e-3)

    def test_a_coat_that_is_hardly_there_leaves_every_base_as_it_was(self):
        lights = [
            {"type": "sphere", "center": center, "radius": 0.7, "radiance": 1} for center in ((2, 1.3, 0.8), (0, -2, 1))
        ]
        bases = {"diffuse": lambert(0.5), "mirror": metal(0), "metal": metal(0.5), "glass": glass(), "frost": glass(0.5)}
        for name, base in bases.items():
            with self.subTest(name):
                bare, coated = (self.irradiance(floor(base, clearcoatFactor=c), *lights, spp=256) for c in (0, 1e-4))
                self.assertGreater(bare.max(), 0.1)
                self.assert_exact(coated, bare, 0.02)


class UsdCoat(MaterialTest):
    def test_only_a_preview_surface_and_a_coat_that_shares_the_map_follow_it(self):
        self.image("n.png", [[CODE]])
        bumps = shader("x", "ND_image_vector3", "asset file = @n.png@"), shader("y", "ND_normalmap", "float3 in <- x.out")
        standard = "float base = 0", "float specular = 0", "float coat = 1", "float coat_roughness = 0"
        standard += ("float3 normal <- y.out",)
        open_pbr = "float base_weight = 0", "float specular_weight = 0", "float coat_weight = 1", "float coat_ior = 1.5"
        preview = "color3f diffuseColor = (0, 0, 0)", "float clearcoat = 1", "normal3f normal <- map.rgb"
        signed = 'token sourceColorSpace = "raw"', "float4 scale = (2, 2, 2, 1)", "float4 bias = (-1, -1, -1, 0)"
        stage = self.row_of(
            material("m0", STANDARD, *standard, nodes=bumps),
            material("m1", OPEN_PBR, *open_pbr, "float3 geometry_normal <- y.out", nodes=bumps),
            material("m2", STANDARD, *standard, "float3 coat_normal <- y.out", nodes=bumps),
            material("m3", "UsdPreviewSurface", *preview, nodes=[texture("n.png", *signed)]),
        )
        sun = {"type": "distant", "direction": [0, 0, -1], "angle": 20, "irradiance": numpy.pi * numpy.sin(numpy.pi / 18) ** 2}
        seen = self.render(stage, lights=[sun], spp=64)["G"]
        numpy.testing.assert_allclose([cell(seen, x, 0) for x in range(4)], [0.04, 0.04, 0, 0], atol=0.004)
        self.assertEqual(self.warnings, [])

    def test_a_steeply_mapped_mirror_on_a_curved_mesh_loses_no_light_under_it(self):
        self.image("n.png", [[CODE]])
        bumps = shader("x", "ND_image_vector3", "asset file = @n.png@"), shader("y", "ND_normalmap", "float3 in <- x.out")
        mirror = "float metalness = 1", "color3f base_color = (1, 1, 1)", "float specular_roughness = 0"
        look = material("m", STANDARD, *mirror, "float coat = 1", "float coat_roughness = 0", "float3 normal <- y.out", nodes=bumps)
        ball = prim("Sphere", "ball", "double radius = 2", at(2, 2), bound("/m"), metadata=BINDS)
        self.assertAlmostEqual(self.render(self.stage(look, ball), lights=SKY, spp=64)["G"][:, :32].mean(), 1, delta=0.02)
