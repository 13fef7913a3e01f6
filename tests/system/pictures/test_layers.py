"""Light groups, Cryptomatte and material overrides."""

import json

import numpy
from farm import SharedFarmTest
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, ball, camera, cube, lambert, rotate, scale, square, translate

LIGHTS = [
    {"type": "environment", "radiance": [0.1, 0.2, 0.3], "group": "sky"},
    {"type": "distant", "direction": [0, -1, 3], "irradiance": 2, "angle": 30, "group": "sun"},
    {"type": "point", "position": [0, 3, 2], "intensity": [9, 4, 1], "group": "lamps"},
    {"type": "sphere", "center": [2, 2, 0], "radius": 0.4, "radiance": 9, "group": "lamps"},
    {"type": "rectangle", "center": [-2, 2.5, 0], "radiance": [1, 8, 1]},
    {"type": "spot", "position": [-1, 3, 2], "intensity": 20, "group": "default"},
]
VIEW = {"camera": camera([0, 1.5, 7], [0, 1, 0], fov=50), "resolution": [72, 40]}


def still_life(paint=lambert(0.7), glow=1):
    scene = Gltf()
    scene.add(square(), lambert(0.5) | {"name": "boards"}, rotate(-90, 1, 0, 0) @ scale(4))
    scene.add(ball(), paint | {"name": "paint"}, translate(-1.2, 1, 0), translate(1.2, 1, 0))
    scene.add(cube(), lambert(0.1, glow) | {"name": "ember"}, translate(0, 0.3, 2) @ scale(0.3))
    for node, name in zip(scene.lists["nodes"], ("floor", "left ball", "right ball")):
        node["name"] = name
    return scene


def layer(image, name):
    return numpy.stack([image[f"{name}.{channel}"] for channel in "RGB"], axis=-1)


def manifest(image):
    return json.loads(next(v for k, v in image.attributes.items() if k.endswith("/manifest")))


def ranks(image):
    """Pairs of ids and coverages."""
    planes = [image[f"CryptoObject0{i // 4}.{'RGBA'[i % 4]}"] for i in range(12)]
    return [(ids.view(numpy.uint32), share) for ids, share in zip(planes[::2], planes[1::2])]


def matte(image, name):
    return sum((ids == int(manifest(image)[name], 16)) * share for ids, share in ranks(image))


class HarborObjects(MadeSceneTest):
    def test_each_vessel_and_the_water_have_mattes_of_their_own(self):
        self.ferry("generate", "harbor", "--size", "20MB", "--threads", 2, "-o", "harbor")
        frame = ("--resolution", "160x90", "--spp", 4, "--aovs", "cryptomatte")
        image = self.render("harbor", *frame)
        seen = [name for name in manifest(image) if matte(image, name).sum() > 5]
        self.assertGreater(sum(name.startswith("boat ") for name in seen), 2)
        self.assertGreater(sum(name.startswith("tall ship ") for name in seen), 0)
        self.assertGreater(matte(image, "water").mean(), 0.1)


class LightGroups(MadeSceneTest):
    def test_the_layers_add_up_to_a_beauty_that_has_not_changed(self):
        plain = self.render(still_life(), **VIEW, spp=16, lights=LIGHTS)
        image = self.render(still_life(), **VIEW, spp=16, lights=LIGHTS, aovs=["light_groups"])
        self.assertEqual(image.rgb.tobytes(), plain.rgb.tobytes())
        names = {name.split(".")[0] for name in image.channels} - set(plain.channels)
        self.assertEqual(names, {"light_default", "light_lamps", "light_sky", "light_sun"})
        total = sum(layer(image, name).astype(float) for name in names)
        numpy.testing.assert_allclose(total, image.rgb, rtol=2e-7)

    def test_a_layer_is_the_picture_with_the_other_lights_dark(self):
        image = self.render(still_life(), **VIEW, spp=256, lights=LIGHTS, aovs=["light_groups"])
        for group in ("default", "lamps", "sky", "sun"):
            dark = [
                light if light.get("group", "default") == group
                else light | {key: 0 for key in ("radiance", "irradiance", "intensity") if key in light}
                for light in LIGHTS
            ]  # fmt: skip
            alone = self.render(still_life(glow=int(group == "default")), **VIEW, spp=256, lights=dark)
            means = layer(image, f"light_{group}").mean((0, 1)), alone.rgb.mean((0, 1))
            numpy.testing.assert_allclose(*means, rtol=0.02, err_msg=group)

    def test_a_bad_name_and_too_many_groups_are_refused(self):
        scene = still_life().write(self.folder)
        for groups, mention in ((["a.b"], "letters"), (map(str, range(17)), "at most 16")):
            shot = self.write_shot(lights=[LIGHTS[2] | {"group": group} for group in groups])
            options = ("--shot", shot, "--aovs", "light_groups", "-o", "out.exr")
            self.assert_fails(["render", scene, *options], mention)


class Cryptomatte(MadeSceneTest):
    def test_each_object_has_the_matte_that_its_alpha_would(self):
        shot = VIEW | {"spp": 48, "aovs": ["cryptomatte"]}
        image = self.render(still_life(), **shot, lights=LIGHTS)
        names = {"floor", "left ball", "right ball", "ember", "lights"}
        self.assertLessEqual(names, manifest(image).keys())
        numpy.testing.assert_allclose(sum(matte(image, n) for n in names), image["A"], atol=1e-6)
        self.assertEqual(matte(image, "left ball")[:, 38:].max(), 0)
        self.assertEqual(matte(image, "right ball")[:, :34].max(), 0)
        for (_, more), (_, less) in zip(ranks(image), ranks(image)[1:]):
            self.assertTrue((more >= less).all())
        alone = Gltf().add(cube(), lambert(0.1), translate(0, 0.3, 2) @ scale(0.3))
        alpha = self.render(alone, **shot)["A"]
        numpy.testing.assert_allclose(matte(image, "ember"), alpha, atol=1e-6)

    def test_ids_are_those_of_the_specification(self):
        scene = still_life()
        scene.lists["nodes"][0]["name"] = "bunny"
        image = self.render(scene, **VIEW, spp=1, aovs=["cryptomatte"])
        self.assertEqual(manifest(image)["bunny"], "13851a76")
        self.assertEqual(image.attributes["cryptomatte/3ae39a5/name"], "CryptoObject")


class Overrides(MadeSceneTest):
    def test_an_override_is_the_same_as_baking_it(self):
        scene = Gltf()
        textured = lambert(0.9)
        textured["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture([[[255, 0, 0]]])
        painted = still_life(textured)
        painted.lists |= scene.lists
        painted.images = scene.images
        shot = VIEW | {"spp": 4, "lights": LIGHTS}
        red = self.render(painted, **shot)
        overrides = [{"name": "*", "metalness": 1}, {"name": "paint", "base_color": [0, 0.5, 0.25]}]
        overridden = self.render(painted, **shot, materials=[*overrides, {"name": "*", "metalness": 0}])
        baked = self.render(still_life(lambert([0, 0.5, 0.25])), **shot)
        numpy.testing.assert_allclose(overridden.rgb.mean((0, 1)), baked.rgb.mean((0, 1)), rtol=1e-4)
        self.assertGreater(red["R"].mean(), 1.05 * baked["R"].mean())

    def test_the_printed_shot_lists_the_materials_and_changes_nothing(self):
        scene = still_life().write(self.folder)
        shot = json.loads(self.ferry("shot", scene, "--materials").stdout)
        self.assertEqual(shot["materials"], [{"name": n} for n in ("boards", "ember", "paint")])
        small = ("--resolution", "16x9", "--spp", 2)
        printed = self.render(scene, *small, **shot)
        self.assertEqual(printed.rgb.tobytes(), self.render(scene, *small).rgb.tobytes())
        misspelt = self.write_shot(materials=[{"name": "pain"}])
        self.assert_fails(["render", scene, "--shot", misspelt, "-o", "x.exr"], '"pain"')


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def test_pixels_that_see_more_objects_than_they_remember(self):
        scene = still_life()
        places = numpy.random.default_rng(1).uniform((-3, 1, 1), (3, 3, 3), (6000, 3))
        scene.add(cube(), lambert(0.5), *(translate(*place) @ scale(0.03) for place in places))
        for number, node in enumerate(scene.lists["nodes"][4:]):
            node["name"] = f"midge {number}"
        self.ferry("bake", scene.write(self.folder), "-o", "swarm", "--region-size", "32KB")
        shot = VIEW | {"lights": LIGHTS, "materials": [{"name": "paint", "metalness": 1}]}
        frame = ("swarm", "--shot", self.write_shot(**shot), "--aovs", "light_groups,cryptomatte")
        self.use_farm("off")
        stats = self.assert_farm_renders((*frame, "--spp", 75), self.reference(*frame, "--spp", 75))
        self.assertGreater(stats["hops"], stats["paths"] / 10)

        self.ferry("refine", stats["job"], "--spp", 140, "-o", "more.exr")
        self.assert_same_image("more.exr", self.reference(*frame, "--spp", 140))
        image = read_exr(self.folder / "more.exr")
        self.assertEqual(manifest(image), manifest(read_exr(self.folder / "reference.exr")))
        unranked = image["A"] - sum(share for _, share in ranks(image))
        self.assertGreater((unranked / ranks(image)[5][1].clip(1e-9)).max(), 10, "too few midges")
