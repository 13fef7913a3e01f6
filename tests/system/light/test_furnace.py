"""Scenes in which every pixel's answer is known exactly, however often the light bounces."""

import numpy
from made_scenes import (
    Gltf,
    MadeSceneTest,
    ball,
    camera,
    cube,
    glass,
    lambert,
    metal,
    moved,
    rotate,
    scale,
    shear,
    square,
    translate,
    with_speck_opposite,
)

ALBEDO = numpy.array([0.25, 0.5, 0.875])
EMISSION = numpy.array([3.0, 2.0, 1.0])
TILT = rotate(25, 3, 1, 2)
FAR = translate(3e5, 3e5, -3e5)
PLACES = {
    "at zero": numpy.eye(4),
    "tilted": TILT,
    "mirrored": TILT @ scale(-1, 1, 1),
    "sheared and squashed": TILT @ shear(1) @ scale(1, 0.5, -2),
    "1 cm": TILT @ scale(0.005),
    "20 km": TILT @ scale(1e4),
    "500 km away": FAR @ TILT,
}


def after_bounces(bounces):
    return EMISSION * sum(ALBEDO**n for n in range(bounces + 1))


class FurnaceTest(MadeSceneTest):
    def assert_uniform(self, pixels, expected, tolerance=0.003):
        """The mean is right, and so, more loosely, is each sixteenth of the pixels."""
        ratios = pixels.reshape(-1, 3).astype(float) / expected
        numpy.testing.assert_allclose(ratios.mean(0), 1, atol=tolerance)
        parts = [part.mean(0) for part in numpy.array_split(ratios, 16)]
        numpy.testing.assert_allclose(parts, 1, atol=5 * tolerance)


class ClosedBox(FurnaceTest):
    """Walls that emit L and reflect a: b bounces give L (1 + a + ... + a^b)."""

    def from_inside(self, scene, where=numpy.eye(4), lights=(), bounces=4, spp=128):
        view = camera((0.1, 0.2, 0.7), (0, 0, 0), where=where, fov=110)
        image = self.render(
            scene, camera=view, lights=list(lights), bounces=bounces, spp=spp, resolution=(32, 32)
        )
        self.assertTrue((image["A"] == 1).all(), "a camera ray leaked")
        return image.rgb

    def light(self, kind, **shape):
        return {"type": kind, "radiance": EMISSION, "reflectance": ALBEDO} | shape

    def speck_outside(self, where):
        return Gltf().add(cube(), lambert(0), where @ translate(9, 0, 0))

    def test_each_bounce_adds_one_term(self):
        scene = Gltf().add(cube(3).inside_out(), lambert(ALBEDO, EMISSION))
        for bounces in (0, 1, 2, 3, 8, 40):
            with self.subTest(bounces=bounces):
                pixels = self.from_inside(scene, bounces=bounces, spp=256)
                self.assert_uniform(pixels, after_bounces(bounces))

    def test_baked_emitters_anywhere(self):
        for name, where in PLACES.items():
            for instanced in (False, True):
                with self.subTest(name, instanced=instanced):
                    walls = cube(2).inside_out()
                    scene = Gltf().add(walls, lambert(ALBEDO, EMISSION), where, instanced=instanced)
                    self.assert_uniform(self.from_inside(scene, where), after_bounces(4))

    def test_a_shots_mesh_light_anywhere(self):
        for name, where in PLACES.items():
            with self.subTest(name):
                walls = cube() if numpy.linalg.det(where) < 0 else cube().inside_out()
                positions = moved(where, walls.positions)
                light = self.light("mesh", positions=positions, triangles=walls.triangles)
                pixels = self.from_inside(self.speck_outside(where), where, [light])
                self.assert_uniform(pixels, after_bounces(4))

    def test_a_shots_sphere_from_within(self):
        light = self.light("sphere", center=(0, 0, 0), radius=2, two_sided=True)
        pixels = self.from_inside(self.speck_outside(TILT), lights=[light])
        self.assert_uniform(pixels, after_bounces(4))

    def test_lights_of_every_kind_shadow_each_other(self):
        scene = Gltf().add(cube().inside_out(), lambert(ALBEDO, EMISSION))
        scene.add(ball(), lambert(ALBEDO, EMISSION), translate(0.5, 0, -0.3) @ scale(0.3))
        lights = [
            self.light("sphere", center=(-0.4, 0, 0), radius=0.3),
            self.light("disk", center=(0, 0.5, 0), radius=0.7, two_sided=True),
            self.light("rectangle", center=(0, -0.5, 0), two_sided=True),
        ]
        self.assert_uniform(self.from_inside(scene, lights=lights, spp=256), after_bounces(4))

    def test_a_building_where_floats_are_3_cm_apart(self):
        where = FAR @ TILT @ scale(200)
        for instanced in (False, True):
            with self.subTest(instanced=instanced):
                walls = cube(2).inside_out()
                scene = Gltf().add(walls, lambert(ALBEDO, EMISSION), where, instanced=instanced)
                pixels = self.from_inside(with_speck_opposite(scene, where), where)
                self.assert_uniform(pixels, after_bounces(4), 0.005)

    def test_what_absorbs_nothing_cannot_be_seen(self):
        scene = Gltf().add(cube().inside_out(), lambert(0.5, EMISSION))
        for x, material in ((-0.6, glass()), (0, lambert(1, alpha=0.7)), (0.6, metal(0))):
            scene.add(ball(), material, translate(x, 0, 0) @ scale(0.28))
        self.assert_uniform(self.from_inside(scene, bounces=255, spp=256), 2 * EMISSION, 0.005)


class EvenSky(FurnaceTest):
    def under_sky(self, scene, radiance=EMISSION, where=numpy.eye(4), bounces=255, spp=128):
        """The pixels that the scene fills."""
        image = self.render(
            scene,
            camera=camera((1, 2, 4), (0, 0, 0), where=where, fov=30),
            lights=[{"type": "environment", "radiance": radiance}],
            bounces=bounces,
            spp=spp,
            resolution=(32, 32),
        )
        self.assertGreater((image["A"] == 1).sum(), 100)
        return image.rgb[image["A"] == 1]

    def test_a_convex_shape_shows_its_albedo(self):
        for name, where in PLACES.items():
            for instanced in (False, True):
                with self.subTest(name, instanced=instanced):
                    scene = Gltf().add(cube(2), lambert(ALBEDO), where, instanced=instanced)
                    self.assert_uniform(self.under_sky(scene, where=where), EMISSION * ALBEDO)

    def test_a_white_heap_vanishes(self):
        heap = [translate(x, y, 0) @ scale(0.45) for x in (-1, 0, 1) for y in (0, 1)]
        scene = Gltf().add(cube(), lambert(1), *heap)
        scene.add(square(), lambert(1), translate(0, -0.5, 0) @ scale(3))
        self.assert_uniform(self.under_sky(scene, spp=512), EMISSION, 0.005)

    def test_glass_and_white_metal_vanish(self):
        for name, material, tolerance in (
            ("glass", glass(), 0.005),
            ("mirror", metal(0), 0.001),
            ("frosted glass", glass(0.15), 0.02),
            ("ground glass", glass(0.5), 0.02),
            ("rough metal", metal(0.5), 0.01),
        ):
            with self.subTest(name):
                scene = Gltf().add(ball(), material, PLACES["mirrored"], instanced=True)
                self.assert_uniform(self.under_sky(scene, spp=512), EMISSION, tolerance)

    def test_a_leaf_shows_what_it_reflects_and_what_it_passes(self):
        leaf = lambert(ALBEDO)
        leaf["extensions"]["KHR_materials_diffuse_transmission"] = {
            "diffuseTransmissionFactor": 0.25
        }
        pixels = self.under_sky(Gltf().add(square(), leaf, TILT))
        self.assert_uniform(pixels, EMISSION * (0.75 * ALBEDO + 0.25))

    def test_radiance_from_a_millionth_to_a_billion(self):
        radiance = numpy.array([1e-6, 1, 1e9])
        pixels = self.under_sky(Gltf().add(cube(), lambert(0.5)), radiance)
        self.assert_uniform(pixels, radiance / 2)
