"""Karma's and Arnold's hair shaders, against the same fibres in a shot's own terms."""

import math

import numpy

from test_usd_hair import SUN, posts
from usd_stages import UsdTest, material, shader

PIGMENTS = {"hair_eumelanin_color": numpy.exp([-0.506, -0.841, -1.653]), "hair_pheomelanin_color": numpy.exp([-0.343, -0.733, -1.924])}


def karmas(*inputs):
    return material("hair", "kma_hair", *inputs)


def arnolds(*inputs, nodes=()):
    return material("hair", "arnold:standard_hair", *inputs, nodes=nodes)


class Fibres(UsdTest):
    def assert_is(self, look, thickness=1, **keys):
        found = self.render(self.stage(look, posts(2)), lights=SUN).rgb
        own = {"name": "*", "hair": True, "ior": 1.55} | {name: (color**thickness).tolist() for name, color in PIGMENTS.items()} | keys
        expected = self.render(self.stage(material("hair", "UsdPreviewSurface"), posts(2)), lights=SUN, materials=[own]).rgb
        self.assertGreater(expected.mean(), 0.001)
        numpy.testing.assert_allclose(found, expected, rtol=2e-3, atol=1e-5)

    def test_karmas(self):
        usual = {"hair_melanin": 0.4, "hair_redness": 0.1, "hair_tilt": 2.7}
        self.assert_is(karmas("float roughnessAzimuthal = 0.9", "float diffuse = 0", "color3f diffuseColor = (1, 0, 0)"), **usual)
        self.assert_is(karmas("float thicknessScale = 0.5", "float roughness = 0.2"), 0.5, **usual, hair_roughness=0.2, hair_radial_roughness=0.2)
        inputs = "float base = 0.5", "color3f baseColor = (1, 0.5, 0.25)", "float3 absorption = (0.1, 0.2, 0.3)", "color3f tint = (1, 0.5, 1)"
        inputs += "float melanin = 0.1", "float melaninRedness = 1", "float shift = -0.1", "float ior = 1.4", "int roughnessAnisotropic = 1", "float roughnessAzimuthal = 0.6"
        tints = {f"hair_{lobe}_tint": [1, 0.5, 1] for lobe in ("r", "tt", "trt")}
        keys = {"hair_color": [0.5, 0.25, 0.125], "hair_transmittance": numpy.exp([-0.1, -0.2, -0.3]).tolist(), "hair_radial_roughness": 0.6}
        self.assert_is(karmas(*inputs), hair_melanin=0.1, hair_redness=1, hair_tilt=-9, ior=1.4, **tints, **keys)

    def test_arnolds(self):
        inputs = "float melanin = 0.2", "float melanin_redness = 0.75", "color3f base_color = (1, 0.5, 0.25)", "float base = 0.5", "uint extra_depth = 9"
        inputs += "color3f specular_tint = (1, 0, 0)", "color3f transmission_tint = (0.5, 1, 1)", "color3f specular2_tint = (0, 0, 1)"
        keys = {"hair_r_tint": [1, 0, 0], "hair_tt_tint": [0.5, 1, 1], "hair_trt_tint": [0, 0, 1], "hair_color": [0.5, 0.25, 0.125], "hair_redness": 0.75}
        self.assert_is(arnolds(*inputs), hair_melanin=1 - math.exp(-0.2), hair_tilt=-3, hair_roughness=0.2, hair_radial_roughness=0.2, **keys)
        coverage = self.render(self.stage(arnolds("color3f opacity = (0.25, 0.25, 0.25)"), posts(1)), lights=[], spp=64)["A"][:, 2:6].mean()
        self.assertAlmostEqual(coverage, 0.25, delta=0.02)

    def test_arnolds_melanin_may_differ_from_hair_to_hair(self):
        reader = shader("own", "arnold:user_data_float", 'string attribute = "age"')
        ages = 'float[] primvars:age = [0.1, 0.4] (interpolation = "uniform")'
        absorption = 5 * numpy.array([[0.01], [0.16]]) * (0.4245, 0.787, 1.7885)
        self.assert_row(self.albedo(self.stage(arnolds("float melanin <- own.out", nodes=[reader]), posts(2, ages))), numpy.exp(-5.950 * absorption**0.5), tolerance=0.002)

    def test_the_rest_is_refused_by_name(self):
        for name, look in (
            *((name, karmas(f"float {name} = 0.5")) for name in ("coat", "diffuse", "melaninRandomize", "roughnessRandomize")),
            ("roughness_advanced", karmas("int roughness_advanced = 1")),
            ("thicknessScale", karmas("float thicknessScale = 2", "float base = 0.5")),
            *((name, arnolds(f"float {name} = 0.5")) for name in ("diffuse", "emission", "melanin_randomize", "indirect_specular")),
            ("kma_fur_2", material("hair", "kma_fur_2")),
        ):
            with self.subTest(name):
                self.assert_fails(["shot", self.stage(look, posts(1))], name)
