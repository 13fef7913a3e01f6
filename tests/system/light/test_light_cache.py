"""The light cache in one process, against closed forms and plain frames."""

import json

import numpy
from numpy.testing import assert_allclose, assert_array_equal

from made_scenes import (
    Gltf,
    MadeSceneTest,
    ball,
    camera,
    cube,
    glass,
    grid,
    lambert,
    metal,
    rotate,
    scale,
    square,
    translate,
)
from usd_stages import bound
from usd_volumes import box, smoke, volume

LAMP = {"type": "sphere", "center": [-0.5, 0.6, 0.2], "radius": 0.1, "radiance": [40, 30, 20]}
FILL = {"type": "point", "position": [0.6, -0.2, 0.5], "intensity": [0.1, 0.2, 0.4]}
SUN = {"type": "distant", "direction": [0.5, -0.6, -0.6], "irradiance": 3}
VIEW = {"camera": camera((0, 0, 0.95), (0, -0.2, -1), fov=75), "resolution": [48, 32], "bounces": 8}
CACHED = {"light_cache": "on", "light_cache_paths": 1 << 17}


def room(*more):
    scene = Gltf().add(cube().inside_out(), lambert([0.8, 0.7, 0.6]), name="walls")
    scene.add(cube(), lambert([0.2, 0.7, 0.3]), translate(0.4, -0.7, -0.4) @ rotate(25, 0, 1, 0) @ scale(0.3), name="box")
    for shape, material, place, name in more:
        scene.add(shape, material | {"name": name}, place, name=name)
    return scene


def two_rooms(angle, dim=0, gap=0):
    """The camera stands in a thin wall's plane. The room on its right has that share of the light of the one on its left."""
    turn = translate(0.013, 0, 0) @ rotate(angle, 0, 1, 0)
    scene = Gltf().add(cube().inside_out(), lambert(0.8), turn).add(square(), lambert(0.8), turn @ translate(0, gap, 0) @ rotate(90, 0, 0, 1))
    shares = {-0.5: 1} | ({0.5: dim} if dim else {})
    lights = [
        LAMP | {"center": (turn @ [x, 0.6, 0.2, 1])[:3], "radiance": share * numpy.array(LAMP["radiance"])}
        for x, share in shares.items()
    ]
    return scene, {"camera": camera((0, 0, 0.9), (0, 0, -1), where=turn, orthographic_height=1.3), "lights": lights}


def layer(image, name):
    return numpy.stack([image[f"{name}.{letter}"] for letter in "RGB"], -1)


def blocks(pixels, side=16):
    return pixels.reshape(len(pixels) // side, side, -1, side, 3).mean((1, 3), dtype=float)


class CacheTest(MadeSceneTest):
    def traced(self, scene, *options, **shot):
        """Returns the image, and the rays that a path of the frame cast."""
        image = self.render(scene, "--stats", "stats.json", *options, **VIEW | {"lights": [LAMP, FILL]} | shot)
        self.stats = json.loads((self.folder / "stats.json").read_text())
        return image, self.stats["rays"] / self.stats["paths"]

    def image(self, scene, *options, **shot):
        return self.traced(scene, *options, **shot)[0]

    def assert_like_plain(self, scene, most_rays=0.7, cached=CACHED, **shot):
        """Returns both images."""
        plain, plain_rays = self.traced(scene, spp=256, **shot)
        image, rays = self.traced(scene, spp=128, **shot | cached)
        self.assertLess(rays, most_rays * plain_rays)
        assert_allclose(image.rgb.mean((0, 1)), plain.rgb.mean((0, 1)), rtol=0.01)
        assert_allclose(blocks(image.rgb), blocks(plain.rgb), rtol=0.03)
        return image, plain


class KeepsTheLight(CacheTest):
    def test_a_glowing_room_has_the_sum_of_its_bounces(self):
        scene = Gltf().add(cube().inside_out(), lambert([0.8, 0.5, 0.1], 1))
        image, rays = self.traced(scene, lights=[], spp=16, **CACHED)
        assert_allclose(image.rgb.mean((0, 1)), sum(numpy.array([0.8, 0.5, 0.1]) ** n for n in range(9)), rtol=0.005)
        self.assertLess(rays, 4.5)

    def test_a_path_that_finds_no_cell_gains_no_bounce(self):
        """So small a training leaves many places without a cell."""
        scene = Gltf().add(cube().inside_out(), lambert(0.95, 1))
        image, rays = self.traced(scene, lights=[], spp=16, bounces=4, **CACHED | {"light_cache_paths": 1 << 10})
        assert_allclose(image.rgb.mean(dtype=float), sum(0.95**n for n in range(5)), rtol=0.01)
        self.assertLess(rays, 0.8 * self.traced(scene, lights=[], spp=1, bounces=4)[1])

    def test_a_room_has_less_noise_for_fewer_rays(self):
        self.assert_like_plain(room(), most_rays=0.4)
        noise = [
            numpy.median(abs(self.image(room(), spp=16, seed=1, **how).rgb - self.image(room(), spp=16, seed=2, **how).rgb))
            for how in ({}, CACHED)
        ]
        self.assertLess(noise[1], 0.7 * noise[0])

    def test_in_fog(self):
        self.assert_like_plain(room(), fog={"density": 0.4, "color": 0.9})

    def test_under_a_clamp(self):
        self.assert_like_plain(room(), clamp=3, regularize=True)

    def test_with_skin_metal_and_glass_within_glass(self):
        place = translate(-0.4, -0.6, -0.3)
        scene = room(
            (ball(), lambert(0.5), translate(0.3, 0.2, -0.5) @ scale(0.35), "skin"),
            (ball(), metal(0.5), translate(-0.5, 0.3, -0.6) @ scale(0.25), "metal"),
            (cube(), glass(), place @ scale(0.25), "tank"),
            (ball(), glass(), place @ scale(0.15), "drop"),
        )
        materials = [{"name": "skin", "subsurface_weight": 1, "subsurface_color": [0.8, 0.5, 0.4], "subsurface_radius": 0.1}]
        self.assert_like_plain(scene, materials=[*materials, {"name": "drop", "ior": 1.2}], nested_glass=True, regularize=True)

    def test_with_a_moving_camera(self):
        self.assert_like_plain(room(), camera=VIEW["camera"] | {"motion": {"position": [0.3, 0.1, -0.2]}})

    def test_an_orthographic_view(self):
        self.assert_like_plain(room(), camera=VIEW["camera"] | {"orthographic_height": 0.8})

    def test_in_any_units(self):
        for size, brightness in (1e-3, 1e-5), (1e4, 1e8):
            scene = Gltf().add(cube().inside_out(), lambert(0.5, brightness), scale(size))
            image, rays = self.traced(scene, lights=[], spp=4, camera=camera((0, 0, 0.5 * size), (0, 0, 0)), **CACHED)
            assert_allclose(image.rgb.mean(dtype=float), brightness * (2 - 0.5**8), rtol=0.01)
            self.assertLess(rays, 4.5)

    def test_a_link_holds_between_neighbours_in_one_cell(self):
        """Narrow strips of a floor are lit and unlit by turns. The lit ones are black, so nothing has any light."""
        scene = Gltf().add(cube().inside_out(), lambert(0.8), name="walls")
        for first, name, material in (0, "lit", lambert(0)), (1, "unlit", lambert(0.9)):
            places = [translate(x / 40 - 1, -0.9, 0) @ scale(1 / 80, 1, 1) for x in range(first, 81, 2)]
            scene.add(square(), material, *places, name=name)
        lights = [LAMP | {"illuminates": ["lit"], "center": [0, 0.8, 0.8]}]
        self.assertEqual(self.image(scene, lights=lights, spp=16, **CACHED).rgb.max(), 0)
        scene.lists["materials"][1] = lambert(0.2)
        image, plain = (self.image(scene, lights=lights, spp=256, **how) for how in (CACHED, {}))
        assert_allclose(blocks(image.rgb), blocks(plain.rgb), rtol=0.03)
        self.assert_like_plain(scene, lights=lights)


class Walls(CacheTest):
    def test_a_dim_room_keeps_its_light_beside_a_bright_one(self):
        for angle, dim in (0, 1 / 8), (0, 1 / 200), (30, 1 / 30), (30, 1 / 1000):
            scene, shot = two_rooms(angle, dim)
            with self.subTest(angle=angle, dim=dim):
                alone = shot | {"lights": shot["lights"][1:]}
                plain = self.image(scene, spp=128, **alone).luminance[:, 26:]
                cached = self.image(scene, spp=256, **shot | CACHED | {"light_cache_paths": 1 << 18}).luminance[:, 26:]
                assert_allclose(cached.mean(), plain.mean(), rtol=0.03)

    def test_a_room_keeps_the_light_that_comes_under_its_door(self):
        scene, shot = two_rooms(0, gap=0.02)
        plain = self.image(scene, spp=256, **shot).luminance[:, 26:]
        cached = self.image(scene, spp=256, **shot | CACHED | {"light_cache_paths": 1 << 18}).luminance[:, 26:]
        assert_allclose(cached.mean(), plain.mean(), rtol=0.1)

    def test_no_light_leaks_through_a_thin_wall(self):
        for angle, paths in (0, 1 << 18), (30, 1 << 18), (12, 1 << 14):
            scene, shot = two_rooms(angle)
            with self.subTest(angle=angle):
                image, rays = self.traced(scene, spp=64, **shot | CACHED | {"light_cache_paths": paths})
                lit, dark = image.luminance[:, :22], image.luminance[:, 26:]
                self.assertLess(dark.mean(), 1e-4 * lit.mean())
                self.assertLess(rays, 6)

    def test_a_sealed_room_is_black_behind_a_pleated_wall(self):
        _, shot = two_rooms(63)
        turn = translate(0.013, 0, 0) @ rotate(63, 0, 1, 0)
        pleats = grid(42, lambda u, v: (0.06 * (numpy.rint(42 * v) % 2 - 0.5), 2.1 * u - 1.05, 2.1 * v - 1.05))
        scene = Gltf().add(cube().inside_out(), lambert(0.8), turn).add(pleats, lambert(0.8), turn)
        self.assertEqual(self.image(scene, spp=16, **shot).luminance[:, 26:].max(), 0)
        image = self.image(scene, spp=64, **shot | CACHED | {"light_cache_paths": 1 << 18})
        lit, dark = image.luminance[:, :22], image.luminance[:, 26:]
        self.assertLess(dark.mean(), 1e-4 * lit.mean())
        self.assertEqual(dark.max(), 0)

    def test_a_moving_camera_does_not_flicker(self):
        """It slides past a plain wall. Each frame's mean is held against that of a plain frame."""
        scene = room().write(self.folder)
        errors = []
        for frame in range(8):
            view = {"camera": camera((0.02 * frame, 0, 0.95 - 0.03 * frame), (0, -0.2, -1), fov=75), "spp": 128, "seed": frame}
            cached, plain = (blocks(self.image(scene, **view | how).rgb) for how in (CACHED, {}))
            errors.append(cached / plain - 1)
        self.assertLess(numpy.diff(errors, axis=0).std(), 0.01)


class Layers(CacheTest):
    LIGHTS = (LAMP | {"group": "key"}, FILL)
    GLOW = (square(), lambert(0, [3, 1, 6]), translate(0.5, 0.99, 0) @ rotate(180, 1, 0, 0) @ scale(0.2), "panel")

    def test_groups_passes_and_expressions_have_their_light_and_leave_the_beauty_alone(self):
        scene = room(self.GLOW)
        aovs = ["light_groups", "diffuse", "specular", "emission", "direct", "indirect", "glows=C.*O", "lamps=C.*L"]
        image, plain = self.assert_like_plain(scene, lights=self.LIGHTS, aovs=aovs)
        for name in "light_key", "light_default", "diffuse", "direct", "indirect", "glows", "lamps":
            assert_allclose(layer(image, name).mean((0, 1)), layer(plain, name).mean((0, 1)), rtol=0.02, err_msg=name)
        for parts in ("light_key", "light_default"), ("glows", "lamps"), ("direct", "indirect", "emission"):
            assert_allclose(sum(layer(image, name) for name in parts), image.rgb, rtol=1e-6, err_msg=str(parts))
        for more in {}, {"clamp": 0.3}:
            with_layers, without = (
                self.image(scene, lights=self.LIGHTS, spp=8, aovs=layers, **CACHED | more) for layers in (aovs, [])
            )
            assert_array_equal(with_layers.rgb, without.rgb)

    def test_an_expression_may_name_a_group_that_has_no_layer(self):
        image, plain = self.assert_like_plain(room(), lights=self.LIGHTS, aovs=["key=C.*<L.'key'>"])
        assert_allclose(layer(image, "key").mean((0, 1)), layer(plain, "key").mean((0, 1)), rtol=0.02)

    def test_an_expression_that_looks_past_the_cut_is_refused_by_name(self):
        scene = room().write(self.folder)
        for expression in "caustics=CDS+L", "second=C..L":
            options = ("render", scene, "-o", "out.exr", "--light-cache", "on", "--aovs", f"direct,{expression}")
            self.assert_fails(options, f'"{expression.split("=")[0]}"', "light_cache")

    def test_what_the_camera_sees_first_keeps_its_bits_with_a_holdout(self):
        shot = {"spp": 8, "aovs": ["albedo", "depth"], "objects": [{"name": "box", "holdout": True}]}
        cached, plain = (self.image(room(), **shot | how) for how in (CACHED, {}))
        for name in "A", "albedo.R", "depth.Z":
            assert_array_equal(cached[name], plain[name])
        self.assertGreater((cached["A"] == 0).sum(), 20)
        self.assertEqual(cached.rgb[cached["A"] == 0].max(), 0)

    def test_two_pictures_that_hold_each_other_out_add_up_to_the_whole(self):
        whole, *parts = (
            self.image(room(), spp=4, objects=[{"name": name, "holdout": True} for name in held], **CACHED).rgb
            for held in ([], ["box"], ["walls", "lights"])
        )
        assert_allclose(sum(parts), whole, rtol=1e-6)


class Odds(CacheTest):
    def test_lights_that_never_arrive_get_few_samples_and_the_others_keep_their_light(self):
        outside = [{"type": "distant", "direction": [x, -1, 0.3], "irradiance": 50} for x in (-1, 0, 1)]
        shot = {"lights": [FILL, *outside], "aovs": ["direct"], "spp": 16}
        exact = layer(self.image(room(), **shot | {"lights": [FILL], "spp": 256}), "direct")
        plain, cached = (layer(self.image(room(), **shot | how), "direct") for how in ({}, CACHED | {"light_cache_paths": 1 << 19}))
        assert_allclose(cached.mean((0, 1)), exact.mean((0, 1)), rtol=0.02)
        self.assertLess(abs(cached - exact).mean(), 0.6 * abs(plain - exact).mean())


class Deep(CacheTest):
    def assert_only_deep_is_much_shorter(self, scene):
        shot = {"camera": camera((0, 0, 3), (0, 0, 0), fov=25), "lights": [SUN, {"type": "environment", "radiance": 0.3}]}
        deep = {"light_cache": "deep", "light_cache_paths": 1 << 18}
        image, _ = self.assert_like_plain(scene, most_rays=0.6, cached=deep, **shot)
        self.assertEqual(image.attributes["ferry:light_cache"], "deep")
        deep_rays, rays = (self.traced(scene, spp=1, **shot | how)[1] for how in (deep, CACHED | {"light_cache_paths": 1 << 16}))
        self.assertLess(deep_rays, 0.8 * rays)

    def test_pale_fur(self):
        random = numpy.random.default_rng(1)
        hairs = random.uniform((-1.2, 0, -0.1), (1.2, 0, 0.1), (4000, 1, 3)) + numpy.linspace(-1, 1, 4)[:, None] * (0, 1, 0)
        style = '"string type" "cylinder" "float width" 0.004'
        lines = [f'Shape "curve" {style} "point3 P" [{" ".join(map(str, hair.ravel()))}]' for hair in hairs]
        text = 'WorldBegin Material "hair" "rgb sigma_a" [0.02 0.04 0.08] "float beta_m" 0.4\n' + "\n".join(lines)
        self.ferry("bake", self.write("fur.pbrt", text), "-o", "fur")
        self.assert_only_deep_is_much_shorter("fur")

    def test_no_light_leaks_through_a_thin_wall_in_smoke(self):
        self.wheel_python("usd")
        wall = """def Mesh "Wall" {
            int[] faceVertexCounts = [4]
            int[] faceVertexIndices = [0, 1, 2, 3]
            point3f[] points = [(0.013, -99, -99), (0.013, 99, -99), (0.013, 99, 99), (0.013, -99, 99)]
            uniform token subdivisionScheme = "none"
        }"""
        cloud = volume(self.folder, "Cloud", [box((-1, -1, -1), (1, 1, 1))], bound("/White"))
        text = "\n".join(["#usda 1.0", wall, cloud, smoke("White", scattering=6, absorption=0.05, anisotropy=0.4)])
        self.ferry("bake", self.write("rooms.usda", text), "-o", "rooms")
        shot = {"camera": camera((0, 0, 3), (0, 0, 0), orthographic_height=1.3), "lights": [LAMP | {"center": [-0.5, 0, 1.2]}]}
        image = self.image("rooms", spp=16, light_cache="deep", light_cache_paths=1 << 17, **shot).luminance
        self.assertLess(image[:, 26:].mean(), 1e-4 * image[:, :22].mean())

    def test_a_white_cloud(self):
        self.wheel_python("usd")
        cloud = volume(self.folder, "Cloud", [box((-1, -1, -1), (1, 1, 1))], bound("/White"))
        text = "\n".join(["#usda 1.0", cloud, smoke("White", scattering=6, absorption=0.05, anisotropy=0.4)])
        self.ferry("bake", self.write("cloud.usda", text), "-o", "cloud")
        self.assert_only_deep_is_much_shorter("cloud")


class Bits(CacheTest):
    def test_threads_memory_crops_and_overscan_change_nothing(self):
        self.ferry("bake", room().write(self.folder), "-o", "room")
        scene, shot = "room", CACHED | {"spp": 4, "light_cache_paths": 1 << 19}
        whole = self.image(scene, "--threads", 1, **shot)
        self.assertEqual(whole.attributes["ferry:light_cache"], "on")
        self.assertEqual(whole.attributes["ferry:light_cache_paths"], str(1 << 19))
        assert_array_equal(self.image(scene, "--threads", 3, "--memory", "8MB", **shot).rgb, whole.rgb)
        assert_array_equal(self.image(scene, crop=[5, 7, 30, 20], **shot).rgb, whole.rgb[7:20, 5:30])
        assert_array_equal(self.image(scene, overscan=[3, 2], **shot).rgb[2:-2, 3:-3], whole.rgb)

    def test_a_draft_is_a_plain_frame_with_no_training(self):
        draft = self.image(room(), "--light-cache", "on", spp=16)
        self.assertNotIn("light_cache", self.stats)
        self.assertNotIn("ferry:light_cache", draft.attributes)
        assert_array_equal(draft.rgb, self.image(room(), spp=16).rgb)

    def test_the_training_is_a_small_part_of_any_other_frame_and_ignores_the_crop(self):
        self.image(room(), "--light-cache", "on", resolution=[640, 360], spp=16, crop=[0, 0, 8, 8])
        self.assertAlmostEqual(self.stats["light_cache"]["paths"] / (640 * 360 * 16), 0.071, delta=0.001)

    def test_paths_go_on_as_ever_where_few_would_end(self):
        scene = Gltf().add(square(), lambert(0.5), translate(0, -1, 0) @ scale(9))
        scene.add(ball(), lambert(0.5), translate(0, -0.8, -1) @ scale(0.15))
        assert_array_equal(self.image(scene, spp=16, **CACHED).rgb, self.image(scene, spp=16).rgb)

    def test_the_option_overrides_the_shot_and_bad_values_are_refused(self):
        self.assertNotIn("ferry:light_cache", self.image(room(), "--light-cache", "off", spp=1, **CACHED).attributes)
        render = ("render", "scene.gltf", "-o", "other.exr")
        self.assert_fails((*render, "--light-cache", "yes"), "off, on, deep")
        self.assert_fails((*render, "--shot", self.write_shot(light_cache=True)), "light_cache")
        self.assert_fails((*render, "--shot", self.write_shot(light_cache_paths=3)), "light_cache_paths")
