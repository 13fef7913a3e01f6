"""The image depends on the scene and the shot, and on nothing else."""

import json

import numpy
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
    moved,
    rotate,
    scale,
    shear,
    square,
    translate,
    with_speck_opposite,
)

FAR = translate(3e5, 100, -4e5)


def textured(scene, random, side):
    material = lambert(1, alpha=0.95)
    material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(
        random.integers(100, 256, (side, side + 1, 4))
    )
    material["normalTexture"] = scene.texture(
        random.integers((100, 100, 240), (156, 156, 256), (side, side, 3))
    )
    return material


def hostile_scene(where):
    """Everything that could tell one way of cutting a scene from another."""
    random = numpy.random.default_rng(1)
    scene = Gltf().add(square(), lambert(0.6), where @ translate(0, -1, 0) @ scale(1e4))
    for color in numpy.eye(3):
        scene.add(square(40), lambert(color), where @ translate(0, -1, 0) @ scale(3))
        scene.add(ball(30), lambert(color), where, instanced=color[0] > 0)
    wires = grid(40, lambda u, v: (8 * u - 4, 2 + u * v, 0.01 * v - 1))
    scene.add(wires, metal(0.3), where)
    specks = [translate(x, -0.995, 3) @ scale(0.005) for x in numpy.linspace(-1, 1, 50)]
    scene.add(cube(), lambert(0.2, 300), *(where @ speck for speck in specks))

    def scattered(count):
        return [
            where
            @ translate(*random.uniform((-4, -1, -4), (4, 2, 2)))
            @ rotate(random.uniform(0, 360), *random.normal(size=3))
            @ shear(random.uniform(-1, 1))
            @ scale(*random.choice([-0.7, -0.4, 0.02, 0.4, 0.7], 3))
            for _ in range(count)
        ]

    scene.add(ball(120), textured(scene, random, 200), *scattered(12))
    scene.add(ball(100), lambert(0.5, (2, 1, 0)), *scattered(2))
    scene.add(cube(2), glass(), *scattered(12))
    scene.add(ball(8), glass(0.3), *scattered(12))
    return scene


def hostile_shot(where):
    return {
        "camera": camera((0, 1, 7), (0, 0, 0), where=where, fov=50, focus_distance=7),
        "lights": [
            {"type": "environment", "radiance": 0.3},
            {"type": "distant", "direction": (1, -1, 0), "irradiance": 2, "angle": 1},
            {"type": "spot", "position": moved(where, (0, 4, 0)), "intensity": 20},
            {"type": "disk", "center": moved(where, (2, 2, 0)), "radiance": 5},
        ],
        "resolution": (97, 61),
        "spp": 5,
        "aovs": ["albedo", "normal", "depth"],
    }


class SameBitsTest(MadeSceneTest):
    def assert_same(self, image, reference, rows=slice(None), columns=slice(None)):
        self.assertEqual(image.channels.keys(), reference.channels.keys())
        for name, values in image.channels.items():
            expected = reference[name][rows, columns]
            numpy.testing.assert_array_equal(values.view("u4"), expected.view("u4"), name)

    def bake(self, source, region_size, **how):
        folder = self.folder / "baked"
        self.ferry("bake", source, "-o", folder, "--region-size", region_size, "--threads", 2, **how)
        return folder

    def info(self, folder):
        return json.loads(self.ferry("info", folder, "--json").stdout)


class AnyCut(SameBitsTest):
    def check_region_sizes(self, scene, shot):
        source = scene.write(self.folder)
        whole = self.bake(source, "1GB")
        self.assertEqual(self.info(whole)["regions"], 1)
        reference = self.render(whole, **shot)
        # Any one of the three coincident floors may be the one that shows.
        shades = reference["R"] + reference["G"] + reference["B"]
        self.assertGreater(len(numpy.unique(shades)), shades.size / 2)
        for size, least in (("1MB", 2), ("64KB", 30), ("4KB", 500)):
            with self.subTest(region_size=size):
                cut = self.bake(source, size)
                self.assertGreaterEqual(self.info(cut)["regions"], least)
                self.assert_same(self.render(cut, **shot), reference)

    def test_at_zero(self):
        self.check_region_sizes(hostile_scene(numpy.eye(4)), hostile_shot(numpy.eye(4)))

    def test_500_km_away(self):
        where = FAR @ rotate(25, 3, 1, 2)
        self.check_region_sizes(hostile_scene(where), hostile_shot(where))

    def test_500_km_from_the_scenes_own_origin(self):
        self.check_region_sizes(with_speck_opposite(hostile_scene(FAR), FAR), hostile_shot(FAR))

    def test_every_camera_ray_on_an_edge_or_a_vertex(self):
        view = camera((0, 5, 0), (0, 0, 0), (0, 0, -1), orthographic_height=81 * 0.075)
        shot = hostile_shot(numpy.eye(4)) | {"camera": view, "resolution": (81, 81)}
        self.check_region_sizes(hostile_scene(numpy.eye(4)), shot | {"filter": {"radius": 0}})


class AnyWayOfRendering(SameBitsTest):
    def setUp(self):
        super().setUp()
        self.source = hostile_scene(numpy.eye(4)).write(self.folder)
        self.scene = self.bake(self.source, "64KB")
        self.shot = hostile_shot(numpy.eye(4))
        self.shot["camera"]["lens_radius"] = 0.02
        self.reference = self.render(self.scene, "--threads", 1, **self.shot)

    def test_threads_and_memory(self):
        for options in (
            ("--threads", 13),
            ("--preload",),
            ("--memory", "6MB", "--threads", 7, "--preload"),
        ):
            with self.subTest(options):
                self.assert_same(self.render(self.scene, *options, **self.shot), self.reference)

    def test_a_crop_is_a_part_of_the_frame(self):
        for x0, y0, x1, y1 in ((13, 7, 80, 45), (96, 60, 97, 61)):
            crop = self.render(self.scene, "--crop", f"{x0},{y0},{x1},{y1}", **self.shot)
            self.assertEqual((crop.window, crop.frame), ((x0, y0, x1, y1), (97, 61)))
            self.assert_same(crop, self.reference, slice(y0, y1), slice(x0, x1))

    def test_aovs_do_not_change_the_light(self):
        plain = self.render(self.scene, **(self.shot | {"aovs": []}))
        self.assertEqual(plain.rgb.tobytes(), self.reference.rgb.tobytes())

    def test_the_seed_does(self):
        other = self.render(self.scene, "--seed", 1, **self.shot)
        self.assertGreater((other["G"] != self.reference["G"]).mean(), 0.5)

    def test_clang(self):
        clang = self.clang_program()
        scene = self.bake(self.source, "64KB", program=clang)
        image = self.render(scene, program=clang, **self.shot)
        self.assertEqual(image.attributes["ferry:scene"], self.reference.attributes["ferry:scene"])
        self.assert_same(image, self.reference)


class SampleScenesWithClang(SameBitsTest):
    def test_the_same_ids_and_images(self):
        clang = self.clang_program()
        for name in ("kitchen/scene-v4.pbrt", "veach-mis/scene-v4.pbrt", "ToyCar/ToyCar.gltf"):
            with self.subTest(name):
                arguments = (self.sample_scene(name), "--resolution", "96x54", "--spp", 8)
                reference = self.render(*arguments)
                image = self.render(*arguments, program=clang)
                self.assertEqual(image.attributes, reference.attributes)
                self.assert_same(image, reference)


class Harbor(SameBitsTest):
    def generate(self, name, *options, **how):
        self.ferry("generate", "harbor", "--size", "20MB", "-o", name, *options, **how)
        return self.folder / name

    def shots(self, scene, *options, **how):
        options += ("--resolution", "96x54", "--spp", 4)
        names = ("waterfront", "aerial", "street", "market", "dusk")
        return [self.render(scene, "--shot", name, *options, **how) for name in names]

    def test_any_cut_threads_and_memory(self):
        coarse = self.generate("coarse", "--region-size", "4MB", "--threads", 2)
        fine = self.generate("fine", "--region-size", "64KB", "--threads", 2)
        self.assertGreater(self.info(fine)["regions"], 2 * self.info(coarse)["regions"])
        for pair in zip(self.shots(fine, "--memory", "36MB", "--threads", 5), self.shots(coarse)):
            self.assert_same(*pair)

    def test_clang(self):
        clang = self.clang_program()
        ours = self.generate("gcc", "--threads", 2)
        theirs = self.generate("clang", "--threads", 3, program=clang)
        self.assertEqual(self.info(ours)["id"], self.info(theirs)["id"])
        for pair in zip(self.shots(theirs, program=clang), self.shots(ours)):
            self.assert_same(*pair)


class TightMemory(SameBitsTest):
    def test_a_scene_several_times_the_memory(self):
        random = numpy.random.default_rng(1)
        hills = grid(430, lambda u, v: (u, 0.01 * numpy.sin(90 * u) * numpy.sin(70 * v), v))
        scene = Gltf()
        for x, z in numpy.ndindex(4, 4):
            material = lambert(1)
            texture = scene.texture(random.integers(100, 256, (512, 512, 3)))
            material["pbrMetallicRoughness"]["baseColorTexture"] = texture
            scene.add(hills, material, translate(x - 2, 0, z - 2))
        baked = self.bake(scene.write(self.folder), "256KB")
        memory = 48 << 20
        self.assertGreater(self.info(baked)["total_bytes"], 3 * memory)

        shot = {
            "camera": camera((0, 2, 0), (0, 0, 0), (0, 0, -1), fov=90),
            "lights": [{"type": "environment"}],
            "resolution": (400, 400),
            "spp": 1,
        }
        images, peaks = [], []
        for limit in (memory, "2GB"):
            images.append(self.render(baked, "--memory", limit, "--stats", "stats.json", **shot))
            peaks.append(json.loads((self.folder / "stats.json").read_text())["peak_bytes"])
        self.assert_same(*images)
        self.assertLess(peaks[0], memory)
        self.assertGreater(peaks[1], 3 * memory)
