"""Anisotropy, sheen and a second UV set, against closed forms and Mitsuba, and on a farm."""

import dataclasses
import json
import math
import subprocess

import numpy
from farm import SharedFarmTest
from made_scenes import Gltf, MadeSceneTest, ball, camera, lambert, rotate, scale, square, translate
from test_direct_light import ALBEDO, LAMP, PANEL, UP, FloorTest, floor_points, from_panel, from_point, unit

POINT = {"type": "point", "position": LAMP, "intensity": 1}


def with_extension(material, name, **values):
    return material | {"extensions": material.get("extensions", {}) | {"KHR_materials_" + name: values}}


def brushed(**values):
    """Black plastic, whose only light is its highlight."""
    plastic = {"pbrMetallicRoughness": {"baseColorFactor": [0, 0, 0, 1], "metallicFactor": 0, "roughnessFactor": 0.4}}
    return with_extension(plastic | {"name": "a"}, "anisotropy", **values)


def highlight(tangent, along, across):
    """Of LAMP, seen from straight above, in the units of `irradiance`."""
    wi = unit(LAMP - floor_points())
    m = unit(wi + UP)
    axes = numpy.stack([tangent, numpy.cross(UP, tangent)], -1)
    alphas = numpy.array([along, across])
    d = 1 / (math.pi * along * across * (((m @ axes / alphas) ** 2).sum(-1) + m[..., 1] ** 2) ** 2)
    masking = 2 / (1 + numpy.sqrt(1 + ((wi @ axes * alphas) ** 2).sum(-1) / wi[..., 1] ** 2))
    c = m[..., 1]
    g = numpy.sqrt(1.5**2 - 1 + c * c)
    fresnel = ((g - c) / (g + c)) ** 2 * (1 + ((c * (g + c) - 1) / (c * (g - c) + 1)) ** 2) / 2
    return d * masking * fresnel / 4 / wi[..., 1] * from_point(LAMP) * math.pi / ALBEDO


def turned(angle, where=numpy.eye(4)):
    """From the right of a square's image toward its top."""
    return math.cos(angle) * unit(where[:3, 0]) - math.sin(angle) * unit(where[:3, 2])


MITSUBA = """
import json
import mitsuba as mi
mi.set_variant("scalar_rgb")
T = mi.ScalarTransform4f
scene = mi.load_dict({
    "type": "scene",
    "integrator": {"type": "path", "max_depth": 2},
    "sensor": {"type": "perspective", "fov": 30, "to_world": T().look_at([1, 2, 4], [0, 0, 0], [0, 0, 1]),
               "film": {"type": "hdrfilm", "width": 8, "height": 8, "rfilter": {"type": "box"}}},
    "plate": {"type": "rectangle", "to_world": T().scale(9),
              "bsdf": {"type": "roughconductor", "distribution": "ggx", "alpha_u": 0.04, "alpha_v": 0.15,
                       "eta": 1.5, "k": 1}},
    "ball": {"type": "sphere", "center": [-1, -2, 4], "radius": 0.5, "emitter": {"type": "area", "radiance": 20}},
})
print(json.dumps(mi.render(scene, spp=65536).numpy().tolist()))
"""
PLATE = """WorldBegin
Material "conductor" "rgb eta" [1.5 1.5 1.5] "rgb k" [1 1 1] "float uroughness" 0.04 "float vroughness" 0.15
    "bool remaproughness" false
Shape "trianglemesh" "point3 P" [-9 -9 0  9 -9 0  9 9 0  -9 9 0] "point2 uv" [0 0  1 0  1 1  0 1]
    "integer indices" [0 1 2  0 2 3]"""


class Anisotropy(FloorTest):
    def test_a_highlight_stretches_along_the_turned_tangent(self):
        for where in (numpy.eye(4), rotate(70, 0, 1, 0), scale(-1, 1, 1), scale(1, -1, 1)):
            for instanced in (False, True):
                with self.subTest(where=where, instanced=instanced):
                    material = brushed(anisotropyStrength=0.7, anisotropyRotation=0.5)
                    scene = Gltf().add(square(), material, where @ scale(2, 1, 3), instanced=instanced)
                    expected = highlight(turned(0.5, where), 0.16 + 0.84 * 0.7**2, 0.16)
                    self.assert_exact(self.irradiance(scene, POINT), expected, 1e-3)

    def test_a_texture_gives_the_direction_and_the_strength(self):
        code = numpy.array([200, 240, 153])
        scene = Gltf()
        texture = scene.texture(numpy.tile(code, (4, 4, 1)))
        scene.add(square(), brushed(anisotropyStrength=1, anisotropyRotation=-0.2, anisotropyTexture=texture), scale(2))
        angle = math.atan2(*(code[1::-1] / 255 * 2 - 1)) - 0.2
        self.assert_exact(self.irradiance(scene, POINT), highlight(turned(angle), 0.16 + 0.84 * 0.6**2, 0.16), 1e-3)

    def test_a_shot_can_brush_a_material_that_was_baked_plain(self):
        scene = Gltf()
        material = brushed()
        material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(numpy.zeros((4, 4, 3)))
        scene.add(square(), material, scale(2))
        found = self.irradiance(scene, POINT, materials=[{"name": "a", "anisotropy": 0.75, "anisotropy_rotation": 30}])
        along = 0.16 * math.sqrt(2 / (1 + 0.25**2))
        self.assert_exact(found, highlight(turned(math.radians(-30)), along, along / 4), 1e-3)

    def test_a_pbrt_conductor_agrees_with_mitsuba(self):
        said = subprocess.check_output([self.wheel_python("mitsuba"), "-c", MITSUBA], text=True)
        expected = numpy.array(json.loads(said.splitlines()[-1]))
        found = self.render(
            self.write("plate.pbrt", PLATE),
            camera=camera((1, 2, 4), (0, 0, 0), (0, 0, 1), fov=30, mirrored=False),
            lights=[{"type": "sphere", "center": [-1, -2, 4], "radius": 0.5, "radiance": 20}],
            filter={"shape": "box", "radius": 0.5},
            resolution=(8, 8),
            bounces=1,
            spp=32768,
        ).rgb
        print("over Mitsuba's:", found.mean() / expected.mean(), abs(found - expected).max() / expected.max())
        self.assert_exact(found, expected, 0.02)


class Sheen(MadeSceneTest):
    def test_black_velvet_has_a_bright_rim_and_a_shot_can_give_it_one(self):
        shot = {"camera": camera((0, 0, 9), (0, 0, 0), orthographic_height=2), "resolution": (16, 16), "spp": 64}
        shot["lights"] = [{"type": "environment", "visible_to_camera": False}]
        cloth = lambert(0) | {"name": "a"}
        velvet = with_extension(cloth, "sheen", sheenColorFactor=[1, 0, 0], sheenRoughnessFactor=0.4)
        baked = self.render(Gltf().add(ball(32), velvet), **shot).rgb
        self.assertGreater(baked[8, 1, 0], 4 * baked[8, 8, 0])
        self.assertEqual(baked[..., 1:].max(), 0)
        override = {"name": "a", "sheen_color": [1, 0, 0], "sheen_roughness": 0.4}
        found = self.render(Gltf().add(ball(32), cloth), materials=[override], **shot).rgb
        numpy.testing.assert_allclose(found, baked, atol=1e-6)


def with_sets_swapped(shape):
    return dataclasses.replace(shape, second_uvs=shape.uvs[:, ::-1])


# Its left half is black and clear, and its right half is white and opaque.
HALVES = numpy.tile(numpy.repeat([0, 255], 128)[:, None], (64, 1, 4))
LOWER_HALF = numpy.repeat([0, 1], 32).reshape(8, 8)
FROM_ABOVE = {"resolution": (8, 8), "filter": {"shape": "box", "radius": 0}, "spp": 1}
FROM_ABOVE["camera"] = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=2)


class SecondUvSet(FloorTest):
    def half_black(self, scene, alpha_mode="OPAQUE"):
        material = lambert(ALBEDO) | {"alphaMode": alpha_mode}
        material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(HALVES)
        return material

    def test_each_texture_reads_its_own_set(self):
        for instanced in (False, True):
            scene = Gltf()
            material = self.half_black(scene) | {"emissiveFactor": [0, 1, 0]}
            material["extensions"].pop("KHR_materials_emissive_strength")
            material["emissiveTexture"] = scene.texture(HALVES) | {"texCoord": 1}
            scene.add(with_sets_swapped(square(4)), material, instanced=instanced)
            image = self.render(scene, aovs=["albedo"], bounces=0, **FROM_ABOVE)
            numpy.testing.assert_allclose(image["albedo.G"], ALBEDO * LOWER_HALF.T, atol=1e-6)
            numpy.testing.assert_allclose(image["G"], LOWER_HALF, atol=1e-6)

    def test_a_cut_out_reads_the_second_set(self):
        scene = Gltf()
        # The anisotropy takes the first set, and so leaves the second to the base colour and its alpha.
        material = with_extension(self.half_black(scene, "MASK"), "anisotropy", anisotropyStrength=0.1)
        material["pbrMetallicRoughness"]["baseColorTexture"]["texCoord"] = 1
        scene.add(with_sets_swapped(square(4)), material)
        numpy.testing.assert_array_equal(self.render(scene, **FROM_ABOVE)["A"], LOWER_HALF)

    def test_light_sampling_reads_an_emitters_second_set(self):
        scene = self.floor()
        material = lambert(0, 5) | {"emissiveTexture": scene.texture(HALVES) | {"texCoord": 1}}
        material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(HALVES)
        scene.add(with_sets_swapped(square(2)), material, PANEL)
        self.assert_converged(self.irradiance(scene, spp=1024), from_panel(PANEL, lambda u, v: 5 * (v > 0.5)))


class ExtrasOnAFarm(SharedFarmTest, MadeSceneTest):
    def test_a_farm_bakes_and_renders_them_to_the_same_bits(self):
        scene = Gltf().add(square(32), lambert(0.5) | {"name": "floor"}, scale(4))
        noise = scene.texture(numpy.random.default_rng(1).integers(0, 255, (256, 256, 4)))
        cloth = with_extension(lambert(0.3), "sheen", sheenColorFactor=[1, 1, 1], sheenColorTexture=noise | {"texCoord": 1})
        cloth["pbrMetallicRoughness"]["baseColorTexture"] = noise
        scene.add(with_sets_swapped(ball(32)), cloth, translate(-1, 1, 0))
        steel = with_extension({}, "anisotropy", anisotropyStrength=0.8, anisotropyTexture=noise)
        scene.add(ball(24), steel, translate(1, 1, 0), translate(0, 1, -2))
        source = scene.write(self.folder)
        self.ferry("bake", source, "-o", "cut", "--region-size", "8KB")
        self.use_farm("off")
        for changes in ({}, {"regularize": True, "color_space": "acescg"}, {"materials": [{"name": "floor", "sheen_color": 1}]}):
            shot = self.write_shot(camera=camera((0, 2, 5), (0, 1, 0)), lights=[POINT, {"type": "environment"}], **changes)
            frame = ("--shot", shot, "--resolution", "96x64", "--spp", 16)
            reference = self.reference(source, *frame)
            stats = self.assert_farm_renders(("cut", *frame), reference)
            self.assertGreater(stats["hops"], stats["paths"] / 2)
        self.assert_farm_renders((source, *frame), reference)
