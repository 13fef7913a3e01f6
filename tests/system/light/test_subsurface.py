"""Subsurface scattering, against furnaces and the exact solution for a slab."""

import math

import numpy
from numpy.testing import assert_allclose

from farm import SharedFarmTest
from made_scenes import (
    Gltf,
    MadeSceneTest,
    ball,
    camera,
    cube,
    lambert,
    rotate,
    scale,
    square,
    translate,
    with_speck_opposite,
)

HERE = numpy.eye(4)
SKY = {"type": "environment"}
SUN = {"type": "distant", "direction": (0, -1, 0), "irradiance": math.pi}
FROM_BELOW = SUN | {"direction": (0, 1, 0)}
COLOR = (0.85, 0.5, 0.2)
SCALES = (1, 0.5, 0.2)
SKIN = lambert(0.1) | {"name": "skin"}


def skin(color=COLOR, radius=0.05, **more):
    own = {"weight": 1, "color": color, "radius": radius, "radius_scale": SCALES} | more
    return {"name": "skin"} | {f"subsurface_{key}": value for key, value in own.items()}


def slab(albedo, depth):
    """What an isotropic slab reflects and transmits of diffuse light, by doubling a thin layer."""
    nodes, weights = numpy.polynomial.legendre.leggauss(24)
    cosines, weights = (nodes + 1) / 2, weights / 2
    thin = depth / 2**30
    reflects = albedo / 2 * thin * weights / cosines[:, None]
    transmits = numpy.diag(1 - thin / cosines) + reflects
    for _ in range(30):
        between = transmits @ numpy.linalg.inv(numpy.eye(len(cosines)) - reflects @ reflects)
        reflects, transmits = reflects + between @ reflects @ transmits, between @ transmits
    return [2 * (cosines * weights) @ matrix.sum(1) for matrix in (reflects, transmits)]


def albedo_for(color):
    """As OpenPBR's specification has it."""
    return 1 - (4.09712 + 4.20863 * color - math.sqrt(9.59217 + 41.6808 * color + 17.7126 * color**2)) ** 2


def plate(thickness=0.1):
    return Gltf().add(cube(), SKIN, scale(8, thickness / 2, 8))


class SubsurfaceTest(MadeSceneTest):
    def look(self, scene, material, *lights, where=HERE, **shot):
        view = camera((0, 5, 0), (0, 0, 0), (0, 0, -1), where, orthographic_height=1)
        shot = {"resolution": (16, 16), "bounces": 1, "spp": 512, "camera": view, "materials": [material]} | shot
        return self.render(scene, lights=lights, **shot)

    def assert_mean(self, image, expected, tolerance=0.01):
        assert_allclose(image.rgb.mean((0, 1)), numpy.broadcast_to(expected, 3), atol=tolerance)


class ClosedForms(SubsurfaceTest):
    def test_a_half_space_has_its_colour_after_one_bounce(self):
        floor = Gltf().add(square(), SKIN, scale(50))
        for anisotropy, tolerance in (0, 0.007), (0.8, 0.035), (-0.5, 0.035):  # The rest is the error of OpenPBR's fit.
            with self.subTest(anisotropy):
                self.assert_mean(self.look(floor, skin(anisotropy=anisotropy), SUN), COLOR, tolerance)
        self.assert_mean(self.look(floor, skin(), SUN, bounces=0), 0, 0)

    def test_a_slab_reflects_and_transmits_what_the_transport_equation_says(self):
        reflected, through = zip(*(slab(albedo_for(c), 0.1 / (0.05 * s)) for c, s in zip(COLOR, SCALES)))
        self.assert_mean(self.look(plate(), skin(), SUN), reflected, 0.006)
        self.assert_mean(self.look(plate(), skin(), FROM_BELOW), through, 0.006)

    def test_overlapping_parts_are_one_solid_and_what_lies_inside_is_passed(self):
        through = [slab(albedo_for(c), 0.1 / (0.05 * s))[1] for c, s in zip(COLOR, SCALES)]
        parts = [translate(0, y, 0) @ scale(8, 0.035, 8) for y in (-0.015, 0.015)]
        self.assert_mean(self.look(Gltf().add(cube(), SKIN, *parts), skin(), FROM_BELOW), through, 0.006)
        bone = plate().add(cube(), lambert(0) | {"name": "bone"}, scale(7, 0.01, 7))
        self.assert_mean(self.look(bone, skin(), FROM_BELOW), through, 0.006)

    def test_a_sheet_is_a_leaf(self):
        leaf = Gltf().add(square(), SKIN), skin(anisotropy=0.5) | {"thin_walled": True}
        self.assert_mean(self.look(*leaf, SUN, spp=4), numpy.multiply(COLOR, 0.25), 1e-3)
        self.assert_mean(self.look(*leaf, FROM_BELOW, spp=4), numpy.multiply(COLOR, 0.75), 1e-3)

    def test_pbrts_material_takes_its_coefficients(self):
        text = """LookAt 0 5 0 0 0 0 0 0 1 Camera "orthographic" WorldBegin LightSource "infinite" "rgb L" [1 1 1]
            Material "subsurface" "float eta" 1 "rgb sigma_a" [1 2 8] "rgb sigma_s" [19 8 8] "float scale" 3
            Shape "trianglemesh" "point3 P" [-90 0 -50 0 0 90 90 0 -50] "integer indices" [0 1 2]"""
        image = self.render(self.write("wax.pbrt", text), "--resolution", "16x16", "--spp", 512)
        self.assert_mean(image, [slab(albedo, 100)[0] for albedo in (0.95, 0.8, 0.5)])


class Furnace(SubsurfaceTest):
    def test_white_loses_no_light(self):
        far = translate(3e6, 1e6, -2e6)
        for name, scene, radius, where in (
            ("closed", Gltf().add(ball(), SKIN, scale(1)), 0.3, HERE),
            ("deep", Gltf().add(cube(), SKIN, scale(1)), 0.002, HERE),
            ("inside out", Gltf().add(ball().inside_out(), SKIN, scale(1)), 0.3, HERE),
            ("instance", Gltf().add(ball(), SKIN, rotate(30, 1, 1, 0) @ scale(2, -0.5, 2), instanced=True), 0.3, HERE),
            ("open", Gltf().add(square(), SKIN, scale(0.7)), 1, HERE),
            ("far", with_speck_opposite(Gltf().add(ball(), SKIN, far), far), 0.3, far),
        ):
            with self.subTest(name):
                self.assert_mean(self.look(scene, skin(1, radius), SKY, where=where, spp=256), 1, 0.015)

    def test_nor_does_it_under_a_gloss_and_a_coat(self):
        layered = skin(1, 0.3, weight=0.7) | {"base_color": 1, "specular_weight": 1, "roughness": 0.4, "coat_weight": 0.5}
        self.assert_mean(self.look(Gltf().add(ball(), SKIN, scale(1)), layered, SKY, spp=256), 1, 0.015)


class Layers(SubsurfaceTest):
    def test_its_light_is_diffuse_and_direct_and_keeps_its_group(self):
        lights = SUN | {"group": "key"}, FROM_BELOW | {"group": "rim"}
        aovs = ["albedo", "diffuse", "specular", "light_groups", "cryptomatte"]
        image = self.look(plate(), skin(), *lights, aovs=aovs, spp=32)
        assert_allclose(image["diffuse.R"], image["R"], rtol=1e-5)
        assert_allclose(image["light_key.R"] + image["light_rim.R"], image["R"], rtol=1e-5)
        self.assertGreater(image["light_rim.R"].mean(), 20 * image["light_rim.B"].mean())
        assert_allclose([image[f"albedo.{c}"].mean() for c in "RGB"], COLOR, atol=1e-4)
        assert_allclose(image["A"], 1)
        assert_allclose(self.look(plate(), skin(), *lights, spp=32, clamp=1e-3).rgb, image.rgb, rtol=0)


class SubsurfaceOnAFarm(SharedFarmTest, MadeSceneTest):
    def test_walks_cross_regions_and_workers_and_keep_their_bits(self):
        scene = Gltf().add(ball(32), SKIN, scale(1)).add(square(16), SKIN, translate(0, -0.8, 0) @ scale(2))
        scene.add(ball(24), SKIN, translate(1, 0, 0) @ scale(0.6, 0.6, 0.1), translate(-1, 0, 0) @ scale(0.5))
        source = scene.write(self.folder)
        self.ferry("bake", source, "-o", "cut", "--region-size", "8KB")
        view = camera((0, 1, 4), (0, 0, 0))
        shot = self.write_shot(camera=view, lights=[SKY, SUN], materials=[skin(radius=0.2)], clamp=1, fog={"density": 0.05})
        options = "--shot", shot, "--resolution", "64x48", "--spp", 8
        reference = self.reference(source, *options)
        self.use_farm("off")
        stats = self.assert_farm_renders(("cut", *options), reference)
        self.assertGreater(stats["hops"], stats["paths"])
