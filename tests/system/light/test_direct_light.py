"""A grey floor, seen from just above, against irradiance worked out here."""

import math

import numpy
import OpenImageIO
from made_scenes import (
    Gltf,
    MadeSceneTest,
    ball,
    camera,
    cube,
    lambert,
    moved,
    rotate,
    scale,
    square,
    translate,
)

ALBEDO = 0.5
SIDE = 24
UP = numpy.array([0.0, 1, 0])
LAMP = numpy.array([0.3, 1.5, -0.2])
# Faces the floor, askew.
PANEL = translate(*LAMP) @ rotate(160, 1, 0, 0.3) @ scale(0.5, 1, 0.3)


def unit(vectors):
    return vectors / numpy.linalg.norm(vectors, axis=-1, keepdims=True)


def floor_points():
    """Under each pixel's centre."""
    x, z = numpy.meshgrid(*2 * [(numpy.arange(SIDE) + 0.5) / SIDE * 2 - 1])
    return numpy.stack([x, 0 * x, z], -1)


def from_point(position):
    offset = position - floor_points()
    return unit(offset) @ UP / (offset**2).sum(-1)


def from_panel(where, radiance_at):
    """By the midpoint rule over the square that `where` places, seen from the side it faces."""
    u, v = (a.ravel() for a in numpy.meshgrid(*2 * [(numpy.arange(128) + 0.5) / 128]))
    area = 4 * numpy.cross(where[:3, 2], where[:3, 0])
    offset = moved(where, numpy.stack([2 * u - 1, 0 * u, 2 * v - 1], -1))
    offset = offset - floor_points()[:, :, None]
    form = (offset @ UP) * abs(offset @ area) / (offset**2).sum(-1) ** 2
    return (form * radiance_at(u, v)).mean(-1)


class FloorTest(MadeSceneTest):
    def floor(self):
        return Gltf().add(square(), lambert(ALBEDO), scale(2))

    def irradiance(self, scene, *lights, spp=1, where=numpy.eye(4), bounces=1, **shot):
        height = 2 * numpy.linalg.norm(where[:3, 0])
        image = self.render(
            scene,
            camera=camera((0, 0.5, 0), (0, 0, 0), (0, 0, -1), where, orthographic_height=height),
            filter={"shape": "box", "radius": 0},
            lights=lights,
            resolution=(SIDE, SIDE),
            bounces=bounces,
            spp=spp,
            **shot,
        )
        return image["G"] * math.pi / ALBEDO

    def assert_exact(self, found, expected, tolerance=1e-4):
        numpy.testing.assert_allclose(found, expected, atol=tolerance * numpy.max(expected))

    def assert_converged(self, found, expected):
        self.assert_exact(found, expected, 0.04)
        self.assertAlmostEqual(found.mean() / numpy.mean(expected), 1, delta=0.002)


class Lamps(FloorTest):
    def test_point(self):
        found = self.irradiance(self.floor(), {"type": "point", "position": LAMP, "intensity": 7})
        self.assert_exact(found, 7 * from_point(LAMP))

    def test_spot(self):
        axis = unit(numpy.array([-0.2, -1, 0.1]))
        light = {"type": "spot", "position": LAMP, "direction": axis, "intensity": 7}
        found = self.irradiance(self.floor(), light | {"inner_angle": 15, "outer_angle": 30})
        edges = numpy.cos(numpy.radians([30, 15]))
        t = numpy.interp(unit(floor_points() - LAMP) @ axis, edges, [0, 1])
        self.assert_exact(found, 7 * from_point(LAMP) * t * t * (3 - 2 * t))

    def test_distant(self):
        light = {"type": "distant", "direction": -LAMP, "irradiance": 7}
        self.assert_exact(self.irradiance(self.floor(), light), 7 * unit(LAMP) @ UP)
        found = self.irradiance(self.floor(), light | {"angle": 20}, spp=256)
        self.assert_converged(found, 7 * unit(LAMP) @ UP)

    def test_two_hundred_points_add_up(self):
        random = numpy.random.default_rng(1)
        lamps = list(zip(random.uniform((-3, 1, -3), 3, (200, 3)), random.uniform(0, 2, 200) ** 3))
        lights = [{"type": "point", "position": p, "intensity": i} for p, i in lamps]
        found = self.irradiance(self.floor(), *lights, spp=2048)
        self.assert_converged(found, sum(i * from_point(p) for p, i in lamps))

    def test_a_cut_out_casts_part_of_a_shadow(self):
        scene = self.floor().add(square(), lambert(0, alpha=0.75), translate(1, 1, 0))
        found = self.irradiance(scene, {"type": "distant", "irradiance": 1}, spp=4096)
        # Rays that are the same draw the same, so only the mean over pixels converges.
        self.assert_exact(found[:, : SIDE // 2], 1)
        self.assertAlmostEqual(found[:, SIDE // 2 :].mean(), 0.25, delta=0.08)

    def test_a_1_cm_cube_casts_its_whole_shadow_on_a_20_km_slope(self):
        tilt = rotate(25, 3, 1, 2)
        where = tilt @ scale(0.03)
        for instanced in (False, True):
            with self.subTest(instanced=instanced):
                scene = Gltf()
                ground = tilt @ translate(300, 0, -100) @ scale(1e4)
                scene.add(square(), lambert(ALBEDO), ground, instanced=instanced)
                # It reaches below the ground, whose corners are rounded by half a millimetre.
                scene.add(cube(), lambert(0), where @ scale(1 / 6, 1 / 3, 1 / 6))
                sun = {"type": "distant", "direction": tilt[:3, :3] @ (1, -1, 0), "irradiance": 1}
                x, _, z = numpy.moveaxis(floor_points(), -1, 0)
                dark = (abs(z) < 1 / 6) & (x > -1 / 6) & (x < 1 / 2)
                self.assert_exact(self.irradiance(scene, sun, where=where), ~dark / math.sqrt(2))


class AreaLights(FloorTest):
    def test_sphere(self):
        light = {"type": "sphere", "center": LAMP, "radius": 0.6, "radiance": 7}
        found = self.irradiance(self.floor(), light, spp=256)
        self.assert_converged(found, 7 * math.pi * 0.6**2 * from_point(LAMP))

    def test_disk(self):
        light = {"type": "disk", "center": LAMP, "radius": 0.8, "radiance": 7}
        squared = ((floor_points() - LAMP) ** 2).sum(-1)
        aside = squared - LAMP[1] ** 2
        root = numpy.sqrt((squared + 0.64) ** 2 - 4 * 0.64 * aside)
        expected = 7 * math.pi / 2 * (1 - (squared - 0.64) / root)
        self.assert_converged(self.irradiance(self.floor(), light, spp=256), expected)

    def test_rectangle_lights_one_side_only(self):
        light = {"type": "rectangle", "center": LAMP, "radiance": 7}
        z, x = 2 * PANEL[:3, 2], 2 * PANEL[:3, 0]
        found = self.irradiance(self.floor(), light | {"edge_u": z, "edge_v": x}, spp=256)
        self.assert_converged(found, from_panel(PANEL, lambda u, v: 7))
        behind = self.irradiance(self.floor(), light | {"edge_u": x, "edge_v": z}, spp=16)
        self.assertEqual(behind.max(), 0)

    def test_baked_emitter_lights_one_side_only(self):
        scene = self.floor().add(square(3), lambert(0, 7), PANEL)
        self.assert_converged(self.irradiance(scene, spp=256), from_panel(PANEL, lambda u, v: 7))
        scene = self.floor().add(square(3).inside_out(), lambert(0, 7), PANEL)
        self.assertEqual(self.irradiance(scene, spp=16).max(), 0)

    def test_textured_emitter(self):
        def radiance_at(u, v):
            step = [7.5 / 16, 8.5 / 16]
            return 7 * numpy.interp(u, step, [1, 0]) * numpy.interp(v, step, [0, 1])

        pixels = numpy.zeros((16, 16, 3))
        pixels[8:, :8] = 255
        for where in (PANEL @ scale(2, 1, 3), PANEL @ scale(-2, 1, 3)):
            for instanced in (False, True):
                with self.subTest(mirrored=numpy.linalg.det(where) < 0, instanced=instanced):
                    scene = self.floor()
                    material = lambert(0, 7) | {"emissiveTexture": scene.texture(pixels)}
                    scene.add(square(), material, where, instanced=instanced)
                    found = self.irradiance(scene, spp=2048)
                    self.assert_converged(found, from_panel(where, radiance_at))


class ShadingNormals(FloorTest):
    def assert_normal(self, scene, expected):
        """Three suns that span space find all of the normal."""
        for toward in unit(numpy.array([[1, 2, 0], [0, 2, 1], [-1, 2, -1]])):
            sun = {"type": "distant", "direction": -toward, "irradiance": 1}
            self.assert_exact(self.irradiance(scene, sun), unit(expected) @ toward, 1e-3)

    def test_a_normal_map_leans_right_for_red_and_up_for_green(self):
        code = numpy.array([170, 150, 245])
        right, top, out = code / 255 * 2 - 1
        for turn in (numpy.eye(4), rotate(70, 0, 1, 0), scale(-1, 1, 1), scale(1, 1, -1)):
            for instanced in (False, True):
                with self.subTest(turn=turn, instanced=instanced):
                    scene = Gltf()
                    material = lambert(ALBEDO)
                    material["normalTexture"] = scene.texture(numpy.tile(code, (4, 4, 1)))
                    scene.add(square(), material, turn @ scale(2, 1, 3), instanced=instanced)
                    self.assert_normal(scene, turn[:3, :3] @ (right, out, -top))

    def test_vertex_normals_follow_a_mirrored_and_stretched_transform(self):
        shape = square()
        shape.normals = numpy.tile(unit(numpy.array([0.4, 1, 0.9])), (4, 1))
        for instanced in (False, True):
            with self.subTest(instanced=instanced):
                scene = Gltf().add(shape, lambert(ALBEDO), scale(-2, 1, 3), instanced=instanced)
                self.assert_normal(scene, numpy.array([-0.2, 1, 0.3]))

    def test_a_coarse_smooth_ball_has_a_smooth_shadow_terminator(self):
        shape = ball(10)
        shape.normals = shape.positions
        toward = unit(numpy.array([1, 0.25, 0.4]))
        sun = {"type": "distant", "direction": -toward, "irradiance": 1}
        lamp = {"type": "point", "position": 1e3 * toward, "intensity": 1e6}
        for light, instanced in ((sun, False), (lamp, True)):
            with self.subTest(instanced=instanced):
                scene = Gltf().add(shape, lambert(1), scale(30), instanced=instanced)
                image = self.render(
                    scene,
                    camera=camera((0, 99, 0), (0, 0, 0), (0, 0, -1), orthographic_height=30),
                    filter={"shape": "box", "radius": 0},
                    lights=[light],
                    aovs=["normal"],
                    resolution=(64, 64),
                    bounces=1,
                    spp=1,
                )
                cosine = sum(image[f"normal.{axis}"] * part for axis, part in zip("XYZ", toward))
                self.assert_exact(image["G"] * math.pi, cosine.clip(0), 0.06)

    def test_a_smooth_box_lets_no_light_into_a_sealed_room(self):
        lining = cube()
        lining.normals, lining.positions = unit(lining.positions), lining.positions * (4, 1.5, 0.1)
        for instanced in (False, True):
            scene = Gltf().add(cube().inside_out(), lambert(0.5), translate(0, 0, 0.95) @ scale(4.1, 1.6, 1.15))
            scene.add(lining, lambert(0.5), instanced=instanced)
            lights = [{"type": "environment"}, {"type": "distant", "direction": [-1, -1, 0.1], "irradiance": 3}]
            view = camera((0, 0, 1), (0, 0, 0), orthographic_height=3)
            self.assertEqual(self.render(scene, camera=view, lights=lights, resolution=(32, 32), spp=16).rgb.max(), 0)

    def test_normals_that_are_not_numbers_give_way_to_the_face(self):
        shape = square()
        shape.normals = numpy.full((4, 3), numpy.nan)
        self.assert_normal(Gltf().add(shape, lambert(ALBEDO), scale(2)), UP)
        start = f'WorldBegin Material "diffuse" "rgb reflectance" [{ALBEDO} {ALBEDO} {ALBEDO}] Shape '
        mesh = '"trianglemesh" "point3 P" [-9 0 -9  0 0 9  9 0 -9] "integer indices" [0 1 2] '
        normals = '"normal N" [nan 0 0  -nan -nan -nan  0 inf 0]'
        self.assert_normal(self.write("text.pbrt", start + mesh + normals), UP)
        header = "".join(f"property float {name}\n" for name in "x y z nx ny nz".split())
        header += "element face 1\nproperty list uchar int vertex_indices\nend_header\n"
        rows = "-9 0 -9 nan 0 0\n0 0 9 nan 0 0\n9 0 -9 0 0 inf\n3 0 1 2\n"
        self.write("a.ply", "ply\nformat ascii 1.0\nelement vertex 3\n" + header + rows)
        self.assert_normal(self.write("ply.pbrt", start + '"plymesh" "string filename" "a.ply"'), UP)

    def bumpy_floor(self, heights):
        """In pbrt, v runs up the image. Here u runs along 4 units of +x, and v along 8 of +z."""
        heights = numpy.ascontiguousarray(heights, numpy.float32)[:, :, None]
        self.assertTrue(OpenImageIO.ImageBuf(heights).write(str(self.folder / "heights.exr")))
        scene = f"""WorldBegin
            Texture "heights" "float" "imagemap" "string filename" "heights.exr"
            Material "diffuse" "rgb reflectance" [{ALBEDO} {ALBEDO} {ALBEDO}]
                "texture displacement" "heights"
            Shape "trianglemesh" "point3 P" [-2 0 -4  2 0 -4  2 0 4  -2 0 4]
                "point2 uv" [0 0  1 0  1 1  0 1] "integer indices" [0 2 1  0 3 2]"""
        return self.write("bump.pbrt", scene)

    def test_a_bump_map_leans_downhill(self):
        u, v = numpy.meshgrid(*2 * [(numpy.arange(64) + 0.5) / 64])
        self.assert_normal(self.bumpy_floor(0.8 * u + 2.4 * (1 - v)), numpy.array([-0.2, 1, -0.3]))

    def test_a_steep_bump_is_lit_by_its_own_normal(self):
        """It is too steep to mirror the camera above the floor, which must not matter to diffuse light."""
        u, _ = numpy.meshgrid(*2 * [(numpy.arange(64) + 0.5) / 64])
        normal = unit(numpy.array([-3, 1, 0]))
        for toward in unit(numpy.array([[0, 1, 0], [-2, 1, 1], [1, 2, 0]])):
            sun = {"type": "distant", "direction": -toward, "irradiance": 1}
            found = self.irradiance(self.bumpy_floor(12 * u), sun)
            numpy.testing.assert_allclose(found, max(normal @ toward, 0), atol=1e-3)

    def test_a_bump_is_as_bright_from_every_side(self):
        """The viewers are on both sides of the angle from which the slope is seen edge-on."""
        u, _ = numpy.meshgrid(*2 * [(numpy.arange(64) + 0.5) / 64])
        normal = unit(numpy.array([-0.75, 1, 0]))
        for toward in unit(numpy.array([[-2, 1, 0], [2, 1, 0], [0, 1, 2]])):
            sun = {"type": "distant", "direction": -toward, "irradiance": math.pi / ALBEDO}
            for height in (0.2, 0.7, 0.8, 3):
                view = camera((1, height, 0), (0, 0, 0), fov=1)
                found = self.render(self.bumpy_floor(3 * u), camera=view, lights=[sun], resolution=(2, 2), spp=1)
                numpy.testing.assert_allclose(found["G"], max(normal @ toward, 0), atol=1e-3)

    def test_a_floor_of_very_steep_bumps_follows_lamberts_law(self):
        """It takes the cosine to each bump's own normal, whether or not that faces the viewer."""
        frequencies = numpy.fft.fftfreq(256)
        noise = numpy.fft.fft2(numpy.random.default_rng(1).normal(size=(256, 256)))
        heights = 600 * numpy.fft.ifft2(noise * numpy.exp(-800 * (frequencies[:, None] ** 2 + frequencies**2))).real
        down_rows, along_rows = numpy.gradient(heights, 8 / 256, 4 / 256)
        normals = unit(numpy.stack([-along_rows, 1 + 0 * heights, down_rows], -1))
        viewer = unit(numpy.array([0, 1, math.sqrt(3)]))
        view = camera(9 * viewer, (0, 0, 0), orthographic_height=4)
        for toward in unit(numpy.array([[0, 1, 1], [1, 1, 0], [0, 1, -1]])):
            cosines = normals @ toward
            sun = {"type": "distant", "direction": -toward, "irradiance": math.pi / ALBEDO}
            found = self.render(self.bumpy_floor(heights), camera=view, lights=[sun], resolution=(256, 256), spp=2)
            self.assertAlmostEqual(found["G"].mean() / numpy.maximum(cosines, 0).mean(), 1, delta=0.12)

    def test_ridges_as_fine_as_the_pixels_keep_their_slopes(self):
        # Each flank is at 45 degrees, and three quarters of a pixel wide.
        ridges = numpy.tile(abs((numpy.arange(512) + 0.5) % 16 - 8) * 4 / 512, (1024, 1))
        sun = {"type": "distant", "direction": -UP, "irradiance": 1}
        irradiance = self.irradiance(self.bumpy_floor(ridges), sun)
        self.assertAlmostEqual(irradiance.mean(), math.sqrt(0.5), delta=0.1)
