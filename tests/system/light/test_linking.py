"""Light linking, shadow linking, hidden objects and holdouts, against closed forms."""

import json
import math

import numpy
from farm import ALL_AOVS, SharedFarmTest
from made_scenes import Gltf, MadeSceneTest, ball, camera, cube, lambert, metal, rotate, scale
from made_scenes import square, translate
from test_direct_light import ALBEDO, LAMP, FloorTest, floor_points, from_point, unit

# Each with the irradiance that it gives the floor. The ball is large, so that rays often meet it.
LIGHTS = (
    ({"type": "sphere", "center": LAMP, "radius": 0.7, "radiance": 7}, 7 * math.pi * 0.49 * from_point(LAMP)),
    ({"type": "point", "position": LAMP, "intensity": 7}, 7 * from_point(LAMP)),
    ({"type": "distant", "direction": -LAMP, "irradiance": 7, "angle": 40}, 7 * unit(LAMP)[1]),
    ({"type": "environment"}, math.pi),
)
IS_LEFT = floor_points()[..., 0] < 0
FROM_ABOVE = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=1)
SHARP = {"shape": "box", "radius": 0}


def named(scene, *names):
    for node, name in zip(scene.lists["nodes"], names, strict=True):
        node["name"] = name
    return scene


def halves(material=lambert(ALBEDO)):
    return Gltf().add(square(), material, translate(-1, 0, 0)).add(square(), material, translate(1, 0, 0))


class LightLinks(FloorTest):
    def test_each_kind_of_light_lights_only_its_objects(self):
        scene = named(halves(), "floor/left", "floor/right")
        for light, expected in LIGHTS:
            with self.subTest(light["type"]):
                found = self.irradiance(scene, light | {"illuminates": ["*/l?ft"]}, spp=256)
                self.assertEqual(found[~IS_LEFT].max(), 0)
                self.assert_converged(found, expected * IS_LEFT)

    def test_linked_and_unlinked_lights_add_up(self):
        scene = named(halves(), "left", "right")
        (sphere, from_sphere), (point, from_lamp), (sun, from_sun), _ = LIGHTS
        point = point | {"position": LAMP * [0, 0.4, 0], "intensity": 1}
        sun = sun | {"illuminates": ["*", "!right"], "shadowed_by": []}
        lights = [sphere | {"illuminates": ["!left"]}, point, sun]
        expected = numpy.where(IS_LEFT, from_sun, from_sphere) + from_point(point["position"])
        self.assert_converged(self.irradiance(scene, *lights, spp=2048), expected)

    def test_a_bright_light_takes_no_samples_from_objects_that_it_passes_by(self):
        scene = named(halves(), "left", "right")
        point, expected = LIGHTS[1]
        rim = point | {"intensity": 1e6, "illuminates": ["right"]}
        self.assert_exact(self.irradiance(scene, point, rim, spp=1)[IS_LEFT], expected[IS_LEFT])

    def mirrored(self, light, roughness=0):
        scene = named(halves(metal(roughness)), "left", "right")
        lights = [{"type": "environment"}, {"type": "disk", "center": [0, 2, 0], "radius": 99, "radiance": 7} | light]
        return self.render(scene, camera=FROM_ABOVE, filter=SHARP, lights=lights, resolution=(2, 1))["G"]

    def test_a_mirror_shows_what_lies_behind_a_light_that_it_is_not_to_show(self):
        self.assert_exact(self.mirrored({"illuminates": ["left"]}), [[7, 1]], 1e-3)
        self.assert_exact(self.mirrored({"visible_in_reflections": False}), [[1, 1]], 1e-3)
        self.assertLess(self.mirrored({"visible_in_reflections": False}, roughness=0.3).max(), 0.01)

    def test_a_light_that_is_hidden_from_reflections_still_lights_diffuse_surfaces(self):
        for light, expected in LIGHTS:
            with self.subTest(light["type"]):
                found = self.irradiance(self.floor(), light | {"visible_in_reflections": False}, spp=256)
                self.assert_converged(found, expected)


class ShadowLinks(FloorTest):
    def test_each_kind_of_light_shines_through_the_objects_that_do_not_shadow_it(self):
        scene = self.floor().add(square(), lambert(0), translate(0, 0.6, 0) @ scale(999))
        named(scene, "floor", "roof")
        for light, expected in LIGHTS:
            with self.subTest(light["type"]):
                self.assertLess(self.irradiance(scene, light | {"shadowed_by": ["roof"]}).mean(), 0.01)
                for floor in (scene, named(self.floor().add(cube(), lambert(0), translate(0, -9, 0)), "floor", "roof")):
                    found = self.irradiance(floor, light | {"shadowed_by": ["!roof"]}, spp=256)
                    self.assert_converged(found, expected)

    def test_two_lights_have_blockers_of_their_own(self):
        scene = self.floor().add(square(), lambert(0), translate(-1, 0.6, 0), translate(1, 0.7, 0))
        named(scene, "floor", "left", "right")
        suns = [
            {"type": "distant", "irradiance": 3, "shadowed_by": ["left"]},
            {"type": "distant", "irradiance": 5, "shadowed_by": ["right"]},
        ]
        self.assert_converged(self.irradiance(scene, *suns, spp=256), numpy.where(IS_LEFT, 5, 3))

    def test_a_pane_that_does_not_shadow_a_light_does_not_dim_it(self):
        scene = self.floor()
        for height, clearness in ((0.6, 0.5), (0.7, 0.2)):
            pane = {
                "pbrMetallicRoughness": {"baseColorFactor": [clearness] * 3 + [1], "metallicFactor": 0, "roughnessFactor": 0},
                "extensions": {"KHR_materials_transmission": {"transmissionFactor": 1}, "KHR_materials_ior": {"ior": 1}},
            }
            scene.add(square(), pane, translate(0, height, 0) @ scale(9))
        sun = {"type": "distant", "irradiance": 1, "shadowed_by": ["!dark"]}
        self.assert_exact(self.irradiance(named(scene, "floor", "light", "dark"), sun), 0.5, 1e-3)

    def test_the_shapes_of_lights_are_an_object(self):
        card = {"type": "disk", "center": [0, 0.7, 0], "radius": 9, "radiance": 0}
        point, expected = LIGHTS[1]
        self.assertEqual(self.irradiance(self.floor(), point | {"shadowed_by": ["lights"]}, card).max(), 0)
        self.assert_exact(self.irradiance(self.floor(), point | {"shadowed_by": ["!lights"]}, card), expected)


class ThousandsOfLists(MadeSceneTest):
    def tiles(self, count, roofed=False):
        """A row of them, one to a pixel. Each may have a roof of its own, above the camera."""
        scene = Gltf().add(square(), lambert(ALBEDO), *(translate(2 * i + 1 - count, 0, 0) for i in range(count)))
        names = [f"tile {i}" for i in range(count)]
        if roofed:
            scene.add(square(), lambert(0), *(translate(2 * i + 1 - count, 2, 0) for i in range(count)))
        return named(scene, *names, *(f"roof {i}" for i in range(count if roofed else 0)))

    def irradiance(self, scene, count, lights, spp):
        view = camera((0, 1, 0), (0, 0, 0), (0, 0, -1), orthographic_height=2)
        image = self.render(scene, camera=view, filter=SHARP, resolution=(count, 1), lights=lights, bounces=1, spp=spp)
        return image["G"][0] * math.pi / ALBEDO

    def lamp(self, count, i, **keys):
        """So high that it gives each tile the same."""
        return {"type": "point", "position": [2 * i + 1 - count, 1e6, 0], "intensity": 1e12 * (1 + i % 7)} | keys

    def test_each_of_the_most_that_there_may_be_lights_only_its_own_object(self):
        count = 4096
        lights = [self.lamp(count, i, illuminates=[f"tile {i}"]) for i in range(count)]
        numpy.testing.assert_allclose(self.irradiance(self.tiles(count), count, lights, 1), 1 + numpy.arange(count) % 7, 1e-3)
        shot = self.write_shot(lights=[*lights, self.lamp(count, 0, illuminates=[])])
        self.assert_fails(["render", self.tiles(count).write(self.folder), "--shot", shot, "-o", "no.exr"], "at most 4096 different lists")

    def test_lists_that_have_most_objects_pass_the_others_by(self):
        count = 60
        lists = [[f"!tile {j}" for j in range(i // 2, i // 2 + 20)] for i in range(count)]
        lights = [self.lamp(count, i, illuminates=lists[i]) for i in range(count)]
        expected = [sum(1 + i % 7 for i in range(count) if f"!tile {j}" not in lists[i]) for j in range(count)]
        numpy.testing.assert_allclose(self.irradiance(self.tiles(count), count, lights, 4096), expected, 0.02)

    def test_each_light_has_blockers_of_its_own(self):
        count = 1000
        shading = [i if i % 3 else (i + 1) % count for i in range(count)]
        lights = [self.lamp(count, i, illuminates=[f"tile {i}"], shadowed_by=[f"roof {shading[i]}", f"tile {i}"]) for i in range(count)]
        expected = [0 if i % 3 else 1 + i % 7 for i in range(count)]
        numpy.testing.assert_allclose(self.irradiance(self.tiles(count, roofed=True), count, lights, 1), expected, 1e-3)


class Objects(MadeSceneTest):
    def card_over_floor(self, *objects, emission=0):
        """The colour and alpha of two pixels. The card covers the left one, and shades the right."""
        scene = Gltf().add(square(), lambert(ALBEDO), scale(9))
        scene.add(square().inside_out(), lambert(0, emission), translate(-0.5, 0.5, 0) @ scale(0.25))
        sun = {"type": "distant", "direction": [2, -1, 0], "irradiance": math.pi * math.sqrt(5) / ALBEDO}
        shot = {"camera": FROM_ABOVE, "filter": SHARP, "resolution": (2, 1), "bounces": 1}
        image = self.render(named(scene, "floor", "card"), lights=[sun], objects=objects, **shot)
        return image["G"][0].round(3).tolist(), image["A"][0].tolist()

    def test_hidden_objects_and_holdouts(self):
        self.assertEqual(self.card_over_floor(), ([0, 0], [1, 1]))
        self.assertEqual(self.card_over_floor({"name": "card", "visible": False}), ([1, 1], [1, 1]))
        self.assertEqual(self.card_over_floor({"name": "c*", "visible_to_camera": False}), ([1, 0], [1, 1]))
        self.assertEqual(self.card_over_floor({"name": "card", "holdout": True}), ([0, 0], [0, 1]))
        all_but_the_floor = ({"name": "*", "visible": False}, {"name": "floor", "visible": True})
        self.assertEqual(self.card_over_floor(*all_but_the_floor), ([1, 1], [1, 1]))

    def test_a_shots_area_lights_are_an_object_like_any_other(self):
        """The ball covers the left pixel, and lights the floor in the right one."""
        scene = named(Gltf().add(square(), lambert(ALBEDO), scale(9)), "floor")
        light = {"type": "sphere", "center": [-0.5, 0.5, 0], "radius": 0.25, "radiance": 5}
        shot = {"camera": FROM_ABOVE, "filter": SHARP, "resolution": (2, 1), "bounces": 1, "spp": 1024}
        under, beside = (ALBEDO * 5 * 0.25**2 * 0.5 / squared**1.5 for squared in (0.25, 1.25))
        for setting, colors, alphas in (
            ({"name": "lights", "holdout": True}, [0, beside], [0, 1]),
            ({"name": "*", "holdout": True}, [0, 0], [0, 0]),
            ({"name": "l*", "visible_to_camera": False}, [under, beside], [1, 1]),
            ({"name": "lights", "visible": False}, [0, 0], [1, 1]),
        ):
            with self.subTest(**setting):
                image = self.render(scene, lights=[light], objects=[setting], **shot)
                numpy.testing.assert_allclose(image["G"][0], colors, 0.01)
                self.assertEqual(image["A"][0].tolist(), alphas)

    def test_a_holdout_has_no_fog_in_front_of_it(self):
        scene = Gltf().add(square(), lambert(ALBEDO), scale(9))
        shot = {"camera": FROM_ABOVE, "resolution": (4, 4), "fog": {"density": 1, "height": 2}}
        image = self.render(scene, lights=[{"type": "environment"}], objects=[{"name": "*", "holdout": True}], **shot)
        self.assertEqual(image.rgb.max(), 0)

    def test_names_that_share_a_cryptomatte_id_are_told_apart(self):
        names = ("crate_4680", "barrel_7829")
        for instanced in (False, True):
            scene = Gltf()
            for x, name in zip((-1, 1), names):
                scene.add(square(), lambert(ALBEDO) | {"name": name}, translate(x, 0, 0), instanced=instanced)
            named(scene, *names)
            shot = {"camera": FROM_ABOVE, "filter": SHARP, "resolution": (2, 1), "spp": 1, "aovs": ["albedo"]}
            hidden = self.render(scene, objects=[{"name": names[0], "visible": False}], **shot)
            self.assertEqual(hidden["A"][0].tolist(), [0, 1])
            black = self.render(scene, materials=[{"name": names[1], "base_color": 0}], **shot)
            self.assertEqual(black["albedo.G"][0].tolist(), [ALBEDO, 0])

    def test_a_hidden_emitter_gives_no_light_and_the_others_give_all_theirs(self):
        scene = Gltf().add(square(), lambert(ALBEDO), scale(9))
        for height, emission in ((2, 100), (3, 4)):
            where = translate(0, height, 0) @ scale(999)
            scene.add(square().inside_out(), lambert(0, emission), where, instanced=height == 2)
        shot = {"camera": FROM_ABOVE, "resolution": (8, 8), "bounces": 1, "spp": 256}
        named(scene, "floor", "low", "high")
        for hidden, radiance in ((["low"], 4), (["high"], 100), (["low", "high"], 0)):
            objects = [{"name": name, "visible": False} for name in hidden]
            found = self.render(scene, objects=objects, **shot)["G"].mean()
            self.assertAlmostEqual(found, ALBEDO * radiance, delta=0.005 * radiance)


class Patterns(MadeSceneTest):
    def assert_refused(self, said, **shot):
        self.assert_fails(["render", "scene", "--shot", self.write_shot(**shot), "-o", "no.exr"], said)

    def bake(self, *names):
        scene = Gltf().add(square(), lambert(0.5), *(translate(3 * i, 0, 0) for i in range(len(names))))
        self.ferry("bake", named(scene, *names).write(self.folder), "-o", "scene")

    def alpha(self, name):
        """Of the first object, when those that match are hidden."""
        shot = {"camera": FROM_ABOVE, "filter": SHARP, "resolution": (1, 1)}
        return self.render("scene", objects=[{"name": name, "visible": False}], **shot)["A"][0, 0]

    def test_a_pattern_that_matches_nothing_is_refused(self):
        self.bake("what?", "boat")
        self.assert_refused('"baot*" in "objects" matches no object', objects=[{"name": "baot*"}])
        sky = {"type": "environment", "shadowed_by": ["!ship"]}
        self.assert_refused('"ship" in "shadowed_by" matches no object', lights=[sky])
        listed = json.loads(self.ferry("shot", "scene", "--objects").stdout)["objects"]
        self.assertIn({"name": "what\\?"}, listed)
        self.assertEqual(self.alpha("what\\?"), 0)

    def test_objects_beyond_the_list_go_by_their_whole_names(self):
        self.bake("zebra", "ant 1", *(f"midge {i}" for i in range(8200)))
        self.assertEqual([self.alpha(name) for name in ("zebra", "*", "ant *")], [0, 0, 1])
        for pattern in ("z*", "midge *", "*a"):
            self.assert_refused("does not list by name", objects=[{"name": pattern}])

    def test_so_do_those_with_long_names(self):
        long_name = "/set/" + "é" * 100
        self.bake(long_name, "/set/chair", "/hero/hat")
        self.assertEqual([self.alpha(name) for name in (long_name, "/hero/*")], [0, 1])
        self.assert_refused("does not list by name", objects=[{"name": "/set/*"}])

    def test_a_group_or_a_misspelt_name_beyond_the_list_is_refused(self):
        deep = "/a/" + "b" * 130
        self.bake("/zoo/zebra", f"{deep}/c", *(f"/midge{i}" for i in range(8200)))
        self.assertEqual([self.alpha(name) for name in ("/zoo/zebra", f"{deep}/c")], [0, 1])
        for name in ("/zoo", "/zoo/zebar", deep):
            self.assert_refused(f'"{name[:80]}" in "objects"', objects=[{"name": name, "visible": False}])
        self.assert_refused('"/zoo" in "illuminates"', lights=[{"type": "environment", "illuminates": ["!/zoo"]}])


def crowd(with_ghosts):
    """Loose meshes, instances of a small prototype, and instances of one that the bake cuts."""
    random = numpy.random.default_rng(1)
    scene, names = Gltf().add(square(40), lambert(0.6), scale(9)), ["ground"]
    for kind in ("hero", "extra", "ghost")[: 3 if with_ghosts else 2]:
        for shape, material, count in ((ball(20), metal(0.3), 1), (cube(), lambert(0.7, 1), 30), (ball(70), lambert(0.8), 9)):
            places = random.uniform((-4, 0, -4), (4, 2, 4), (count, 3))
            scene.add(shape, material, *(translate(*at) @ rotate(30, 1, 1, 0) @ scale(0.4) for at in places))
            names += [f"{kind} {len(names) + i}" for i in range(count)]
    return named(scene, *names)


class OnAFarm(SharedFarmTest, MadeSceneTest):
    processors = 4
    VIEW = {"camera": camera((0, 6, 9), (0, 0, 0)), "resolution": (96, 64), "spp": 16}

    def bake(self, name, region_size, with_ghosts=True):
        self.ferry("bake", crowd(with_ghosts).write(self.folder), "-o", name, "--region-size", region_size)

    def test_a_hidden_object_is_as_if_it_had_not_been_baked(self):
        self.bake("with", "32KB")
        self.bake("without", "32KB", with_ghosts=False)
        shot = self.VIEW | {"lights": [{"type": "environment"}]}
        hidden = self.render("with", objects=[{"name": "ghost *", "visible": False}], **shot)
        numpy.testing.assert_array_equal(hidden.rgb, self.render("without", **shot).rgb)

    def test_every_control_gives_the_same_bits_in_any_regions(self):
        self.bake("whole", "64MB")
        self.bake("cut", "32KB")
        lights = [
            {"type": "sphere", "center": [0, 5, 0], "radiance": 9, "illuminates": ["hero *"], "temperature": 2500},
            {"type": "distant", "look_at": [1, -2, 0], "irradiance": 2, "angle": 5, "shadowed_by": ["!extra *"]},
            {"type": "environment", "group": "fill", "illuminates": ["!hero 1?"], "visible_in_reflections": False},
        ]
        objects = [
            {"name": "ghost *", "visible": False},
            {"name": "*1", "visible_to_camera": False},
            {"name": "*2", "holdout": True},
        ]
        groups = [{"name": "fill", "gain": 0.3}, {"name": "default", "tint": [1, 2, 1]}]
        shot = ("--shot", self.write_shot(lights=lights, objects=objects, groups=groups, **self.VIEW), *ALL_AOVS)
        reference = self.reference("whole", *shot, "--no-merged-tree")
        self.assert_same_image(self.reference("cut", *shot, "--stats", "local.json", name="cut.exr"), reference)
        self.assertGreater(json.loads((self.folder / "local.json").read_text())["merged_rays"], 10_000)
        self.use_farm("off")
        stats = self.assert_farm_renders(("cut", *shot), reference)
        self.assertGreater(stats["hops"], stats["paths"])
        self.use_farm("on")
        self.assert_farm_renders(("cut", *shot), reference)
