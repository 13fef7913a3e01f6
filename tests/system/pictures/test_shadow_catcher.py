"""The layer that multiplies a plate."""

import json

import numpy

from farm import SharedFarmTest
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, ball, camera, cube, glass, lambert, rotate, scale, square, translate
from test_layers import LIGHTS, layer

SKY = {"type": "environment", "radiance": 1}
FLOOR = {"name": "floor", "shadow_catcher": True}
CATCHERS = [FLOOR, {"name": "wall", "shadow_catcher": True}]
PLAN = {"camera": camera([0, 9, 0], [0, 0, 0], up=(0, 0, -1), orthographic_height=4), "resolution": [16, 16], "filter": {"shape": "box", "radius": 0}}
ROOM = {"camera": camera([0, 3, 6], [0, 0.5, 0], fov=50), "resolution": [72, 40], "spp": 4, "lights": LIGHTS, "transparent_sky": True}
SKIN = [{"name": "plaster", "subsurface_weight": 1, "subsurface_radius": 0.1}]
CACHED = {"light_cache": "on", "light_cache_paths": 1 << 15}
FOG = {"density": 0.05, "color": [0.9, 0.8, 0.7]}
# Each of these gives the rays another way to go.
VARIANTS = {
    "plain": {},
    "clamp": {"clamp": 0.2, "regularize": True},
    "fog": {"fog": FOG, "clamp": 0.5},
    "links": {"lights": [LIGHTS[0] | {"shadowed_by": ["!toy"]}, LIGHTS[2] | {"illuminates": ["!wall"]}, LIGHTS[3] | {"casts_shadows": False}]},
    "forks": {"objects": [{"name": "toy", "visible_in_diffuse": False}, {"name": "wall", "casts_shadows": False}]},
    "skin": {"materials": SKIN},
}


def ball_over_a_floor(material):
    scene = Gltf().add(square(), lambert([0.8, 0.5, 0.2]), scale(50), name="floor")
    return scene.add(ball(64), material, translate(0, 1, 0) @ scale(0.5), name="ball")


def room():
    """The floor and the wall are in the plate."""
    pane = glass() | {"extensions": {"KHR_materials_transmission": {"transmissionFactor": 1}}}
    scene = Gltf()
    scene.add(square(40), lambert(0.6), scale(4), name="floor")
    scene.add(cube(8), lambert([0.3, 0.7, 0.4]) | {"name": "plaster"}, translate(-1, 1, -2) @ scale(2, 1, 0.3), name="wall")
    scene.add(ball(30), lambert([0.9, 0.1, 0.1]), translate(-1, 0.7, 0) @ scale(0.6), name="toy")
    scene.add(ball(), glass(), translate(1.5, 0.6, 1) @ scale(0.5), name="marble")
    scene.add(square(), pane, translate(0.5, 2, 1) @ rotate(10, 1, 0, 0) @ scale(0.6), name="pane")
    return scene


def indoors():
    """Under an open sky, no path would end in a light cache."""
    return room().add(cube(4).inside_out(), lambert(0.8), translate(0, 3, 0) @ scale(4, 3.5, 7), name="hall")


def with_objects(shot, *objects):
    return shot | {"objects": [*shot.get("objects", ()), *objects]}


class OneMachine(MadeSceneTest):
    def factor(self, scene, *options, **shot):
        return layer(self.render(scene, *options, **shot), "shadow_catcher")

    def test_a_ball_takes_its_form_factor_of_the_sky_and_gives_its_own_glow(self):
        x, z = numpy.meshgrid(*2 * [numpy.arange(16) / 4 - 1.875])
        form_factor = 0.5**2 / (x**2 + z**2 + 1) ** 1.5
        for glow in ([0, 0, 0], [0, 1, 4]):
            objects = [FLOOR, {"name": "ball", "visible_to_camera": False}]
            factor = self.factor(ball_over_a_floor(lambert(0, glow)), **PLAN, spp=4096, lights=[SKY], objects=objects)
            expected = 1 + form_factor[..., None] * (numpy.array(glow) - 1)
            numpy.testing.assert_allclose(factor, expected, rtol=0.02)
            numpy.testing.assert_allclose(factor.mean(axis=(0, 1)), expected.mean(axis=(0, 1)), rtol=0.002)

    def test_a_hard_shadow_leaves_the_other_lights_share_and_the_rest_is_exactly_one(self):
        suns = [{"type": "distant", "direction": [x, -1, 0], "irradiance": strength} for x, strength in ((1, 1), (-1, 3))]
        shot = PLAN | {"spp": 1024, "lights": suns, "objects": [FLOOR], "bounces": 1}
        factor = self.factor(ball_over_a_floor(lambert(0)), **shot)[..., 1]
        numpy.testing.assert_allclose([factor[8, 12], factor[8, 3]], [0.75, 0.25], atol=0.005)
        numpy.testing.assert_array_equal(factor[:5], 1)
        self.assertEqual(factor[8, 8], 1, "the ball covers this pixel")

    def test_it_is_the_ratio_of_two_whole_renders(self):
        source = room().write(self.folder)
        for name, changes in VARIANTS.items():
            with self.subTest(name):
                shot = with_objects(ROOM | changes, {"name": "fog", "holdout": True})
                made = ("toy", "marble", "pane")
                whole = self.render(source, **with_objects(shot, *({"name": one, "holdout": True} for one in (*made, "lights"))))
                plate = self.render(source, **with_objects(shot, *({"name": one, "visible": False} for one in made)))
                factor = self.factor(source, **with_objects(shot, *CATCHERS))
                is_open = (whole["A"] == 1) & (plate.rgb > 1e-4).all(axis=-1)
                self.assertGreater(is_open.mean(), 0.3)
                self.assertGreater((factor[is_open] < 0.9).mean(), 0.02)
                self.assertGreater((factor[is_open] > 1.01).sum(), 3)
                numpy.testing.assert_allclose(factor[is_open], whole.rgb[is_open] / plate.rgb[is_open], rtol=1e-5, atol=1e-6)

    def test_the_composite_is_the_whole_picture_at_edges_too(self):
        scene, shot = ball_over_a_floor(lambert(0.5)), PLAN | {"spp": 1024, "lights": [SKY], "filter": {"shape": "box", "radius": 0.5}}
        whole = self.render(scene, **shot).rgb
        plate = self.render(scene, **shot, objects=[{"name": "ball", "visible": False}]).rgb
        image = self.render(scene, **shot, objects=[FLOOR])
        self.assertGreater(((image["A"] > 0.1) & (image["A"] < 0.9)).sum(), 3)
        composite = image.rgb + (1 - image["A"][..., None]) * plate * layer(image, "shadow_catcher")
        numpy.testing.assert_allclose(composite, whole, rtol=0.02)

    def test_a_sample_that_sees_the_sky_counts_as_one(self):
        scene = Gltf().add(square(), lambert(0.5), translate(-2, 0, 0) @ scale(2.125), name="floor")
        scene.add(square(), lambert(0), translate(0, 1, 0) @ scale(9), name="roof")
        shot = PLAN | {"spp": 256, "filter": {"shape": "box", "radius": 0.5}, "lights": [{"type": "distant", "irradiance": 1}]}
        factor = self.factor(scene, **shot, objects=[FLOOR, {"name": "roof", "visible_to_camera": False}])
        numpy.testing.assert_allclose(factor[8, 7:10, 0], [0, 0.5, 1], atol=0.01)

    def test_to_every_other_channel_it_is_a_holdout(self):
        aovs = ["albedo", "depth", "closest_depth", "cryptomatte", "light_groups", "diffuse", "direct"]
        for name, changes in (VARIANTS | {"cached": CACHED}).items():
            with self.subTest(name):
                source = (indoors() if changes is CACHED else room()).write(self.folder)
                shot = ROOM | changes | {"aovs": aovs}
                held = self.render(source, **with_objects(shot, *({"name": one["name"], "holdout": True} for one in CATCHERS)))
                caught = self.render(source, **with_objects(shot, *CATCHERS))
                self.assertEqual(caught.channels.keys() - held.channels.keys(), {f"shadow_catcher.{channel}" for channel in "RGB"})
                for channel, values in held.channels.items():
                    self.assertEqual(caught[channel].tobytes(), values.tobytes(), channel)

    def test_the_layer_can_be_left_out_or_asked_for_with_no_catcher(self):
        source = room().write(self.folder)
        with_it = self.render(source, **ROOM, objects=CATCHERS)
        without = self.render(source, "--aovs", "depth", **ROOM, objects=CATCHERS)
        self.assertNotIn("shadow_catcher.R", without.channels)
        self.assertEqual(without.rgb.tobytes(), with_it.rgb.tobytes())
        numpy.testing.assert_array_equal(self.factor(source, **ROOM, aovs=["shadow_catcher"]), 1)

    def test_the_light_cache_changes_no_bit_of_it(self):
        source, shot = indoors().write(self.folder), ROOM | {"objects": CATCHERS}
        plain = self.render(source, **shot)
        cached = self.render(source, **shot, **CACHED)
        self.assertGreater((cached.rgb != plain.rgb).mean(), 0.1)
        self.assertEqual(layer(cached, "shadow_catcher").tobytes(), layer(plain, "shadow_catcher").tobytes())

    def test_a_holdout_casts_shadows_on_a_catcher_and_a_catcher_that_is_held_out_catches_none(self):
        scene, shot = ball_over_a_floor(lambert(0)), PLAN | {"spp": 16, "lights": [SKY]}
        shadow = self.factor(scene, **shot, objects=[FLOOR])
        self.assertLess(shadow.min(), 0.9)
        numpy.testing.assert_array_equal(self.factor(scene, **shot, objects=[FLOOR, {"name": "ball", "holdout": True}]), shadow)
        numpy.testing.assert_array_equal(self.factor(scene, **shot, objects=[FLOOR | {"holdout": True}]), 1)
        real_ball = {"name": "ball", "shadow_catcher": True, "holdout": True}
        numpy.testing.assert_array_equal(self.factor(scene, **shot, objects=[FLOOR, real_ball]), 1)

    def test_a_mesh_light_on_an_object_is_not_in_the_plate(self):
        scene = ball_over_a_floor(lambert(0))
        lamp = {"type": "mesh", "positions": [[0, 0.4, 0], [1, 0.4, 0], [0, 0.4, 1]], "triangles": [[0, 1, 2]], "radiance": 9, "opaque": False}
        shot = PLAN | {"spp": 256, "objects": [FLOOR, {"name": "ball", "visible_to_camera": False}]}
        self.assertGreater(self.factor(scene, **shot, lights=[SKY, lamp | {"object": "ball"}])[9, 9, 0], 2)
        self.assertLess(self.factor(scene, **shot, lights=[SKY, lamp | {"visible_to_camera": False}])[9, 9, 0], 1)

    def test_the_denoiser_and_a_conversion_of_colours_leave_it_alone(self):
        self.wheel_python("denoiser")
        source, shot = room().write(self.folder), ROOM | {"objects": CATCHERS, "aovs": ["light_groups"]}
        plain = self.factor(source, **shot)
        finished = self.render(source, "--denoise-layers", "*", "--ocio-space", "ACEScg", **shot)
        self.assertIn("denoised_light_sky.R", finished.channels)
        self.assertNotIn("denoised_shadow_catcher.R", finished.channels)
        numpy.testing.assert_array_equal(layer(finished, "shadow_catcher"), plain)

    def test_an_expression_of_that_name_is_converted_as_any_other(self):
        self.wheel_python("colour")
        image = self.render(room().write(self.folder), "--ocio-space", "ACEScg", **ROOM | {"aovs": ["shadow_catcher=C.*", "all=C.*"]})
        self.assertGreater(layer(image, "all").mean(), 0)
        numpy.testing.assert_array_equal(layer(image, "shadow_catcher"), layer(image, "all"))

    def test_what_it_cannot_do_is_refused(self):
        render = ["render", room().write(self.folder), "--shot", self.write_shot(objects=CATCHERS), "-o", "no.exr"]
        self.assert_fails([*render, "--bounces", 129], "at most 128 with the layer shadow_catcher")
        self.assert_fails([*render, "--aovs", "+shadow_catcher=CDL,shadow_catcher"], '"shadow_catcher" is another')
        for prefix in ("shadow", "unoccluded"):
            self.assert_fails([*render, "--aovs", f"a={prefix};C.*[LO]"], f'the prefix "{prefix};"')


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def cut_up(self, make=room):
        self.ferry("bake", make().write(self.folder), "-o", "room", "--region-size", "16KB")
        return "room"

    def test_it_is_exact_with_each_other_feature(self):
        self.use_farm("off")
        deepest = {"bounces": 128, "spp": 64, "fog": FOG, "crop": [30, 28, 36, 32]} | VARIANTS["forks"]
        cached = CACHED | {"aovs": ["light_groups", "diffuse", "cryptomatte"], "clamp": 0.3}
        for name, changes in (VARIANTS | {"deepest": deepest, "cached": cached}).items():
            with self.subTest(name):
                scene = self.cut_up(indoors if changes is cached else room)
                shot = self.write_shot(**with_objects(ROOM | changes, *CATCHERS, {"name": "marble", "holdout": True}))
                stats = self.assert_farm_renders((scene, "--shot", shot), self.reference(self.folder / "scene.gltf", "--shot", shot))
                self.assertGreater(stats["hops"], stats["paths"] / 10)
                self.assertEqual(stats["retried_paths"], 0)

    def test_a_crop_can_be_refined_and_verified(self):
        frame = (self.cut_up(), "--shot", self.write_shot(**ROOM, objects=CATCHERS, clamp=1, half_floats=True), "--crop", "3,2,70,39")
        self.use_farm("off")
        stats = self.assert_farm_renders(frame, self.reference(*frame))
        self.ferry("refine", stats["job"], "--spp", 40, "-o", "more.exr", "--stats", "stats.json")
        self.assert_same_image("more.exr", self.reference(*frame, "--spp", 40))
        self.ferry("verify", json.loads((self.folder / "stats.json").read_text())["job"])
        whole = read_exr(self.folder / self.reference(*frame[:3], "--spp", 40))
        numpy.testing.assert_array_equal(read_exr(self.folder / "more.exr")["shadow_catcher.G"], whole["shadow_catcher.G"][2:39, 3:70])

    def test_kept_hits_give_the_same_bits(self):
        shot = ROOM | {"objects": CATCHERS, "materials": SKIN}
        self.assert_edits_reuse_hits(self.cut_up(), [shot | {"lights": LIGHTS[:count]} for count in (2, 3, 4)])
