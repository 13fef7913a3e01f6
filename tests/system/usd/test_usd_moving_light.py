"""The light of a frame is the mean of that of its instants, whether lights, glows or blockers move."""

import json

import numpy

from farm import FarmTest
from harness import FERRY, read_exr
from live_session import LiveSession, save_by_rename
from test_usd_camera import SLIDE, TIMES, camera, card, covered, moved, settings
from test_usd_motion import SLIDING, MotionTest, corners, morphing, sampled, sliders
from usd_stages import BINDS, at, bound, glowing, material, prim

WALL = (
    material("matte", "UsdPreviewSurface", "color3f diffuseColor = (1, 1, 1)", "float ior = 1"),
    prim("Plane", "wall", at(0, 0, -4.5), "double width = 30\ndouble length = 30", bound("/matte"), metadata=BINDS),
    glowing("bright", (20, 20, 20)),
)
MATTE = [{"name": "*", "base_color": 1, "specular_weight": 0}]
TILT = moved("{1: -120, 3: 120}", "rotateY", "float")


def lamp(kind, *body, power=20):
    return prim(
        kind,
        "lamp",
        f"float inputs:intensity = {power}",
        *body,
        metadata='prepend apiSchemas = ["ShapingAPI"]' * ("cone" in str(body)),
    )


def carried(*prims, course=TILT):
    return prim(
        "Xform", "cart", moved(SLIDE), prim("Xform", "post", at(0, 0, -3.5), prim("Xform", "head", course, *prims))
    )


class Noise(MotionTest):
    def test_a_blur_stays_smooth_under_two_lights(self):
        self.image("grey.exr", [[(0.5, 0.5, 0.5)]])
        stage = self.layer("stage.usda", camera("double shutter:open = -0.25", "double shutter:close = 0.25"), card(1, moved(SLIDE)))

        def noise(*lights):
            one, other = (self.render(stage, "--time", 2, lights=lights, spp=64, seed=seed, materials=MATTE).rgb for seed in (1, 2))
            return ((one - other) ** 2).mean()

        sun, sky = {"type": "distant", "direction": [0, 0, -1]}, {"type": "environment", "image": "grey.exr"}
        alone = noise(sun | {"irradiance": 3})
        # Times that ignore the choice of a light give 37 and 27.
        self.assertLess(noise(sun | {"irradiance": [3, 0, 0]}, sun | {"irradiance": [0, 3, 3]}) / alone, 10)
        self.assertLess(noise(sun | {"irradiance": 3}, sky) / alone, 3)


class MovingLight(MotionTest):
    def blocks(self, scene, *options, **shot):
        self.picture(scene, *options, resolution=[16, 16], bounces=1, **shot)
        return read_exr(self.folder / "out.exr")["G"].reshape(4, 4, 4, 4).mean(axis=(1, 3))

    def assert_instants_are_still_frames(self, *prims, **shot):
        """A stage with a closed shutter is read by USD alone, and nothing in it moves."""
        self.ferry("bake", self.staged(*WALL, *prims), "-o", "baked")
        closed = self.scene(camera(), *WALL, *prims, settings())
        for share in (0.15, 0.8):
            expected = self.blocks(closed, "--time", 1.75 + share / 2, spp=512, **shot)
            found = self.blocks("baked", shutter_range=[share, share], spp=512, **shot)
            self.assertGreater(expected.max(), 0.02)
            numpy.testing.assert_allclose(found, expected, rtol=0.04, atol=expected.max() * 0.01)

    def test_area_lights_and_spots(self):
        swelling = moved("{1.75: (1, 0.5, 1), 2.25: (0.4, 2, 1)}", "scale", "float3")
        for light in (
            carried(lamp("RectLight", sampled("float inputs:width", {1.75: 0.5, 2.25: 1}))),
            carried(lamp("DiskLight", "float inputs:shaping:cone:angle = 40")),
            carried(lamp("SphereLight", "float inputs:radius = 0.3"), course=swelling),
            carried(
                lamp(
                    "SphereLight",
                    "float inputs:radius = 0\nbool treatAsPoint = 1",
                    "float inputs:shaping:cone:angle = 40",
                )
            ),
        ):
            with self.subTest(light):
                self.assert_instants_are_still_frames(light)

    def test_a_sun_a_sky_and_a_lamp_in_fog(self):
        self.image("sky.exr", [[(0, 0, 0), (4, 4, 4), (0, 0, 0), (1, 1, 1)]])
        ball = prim("Sphere", "ball", at(0, 0, -3.8), "double radius = 0.5")
        self.assert_instants_are_still_frames(
            carried(lamp("DistantLight", "bool inputs:normalize = 1\nfloat inputs:angle = 20")), ball
        )
        self.assert_instants_are_still_frames(
            carried(lamp("DomeLight", "asset inputs:texture:file = @sky.exr@", power=1)), ball
        )
        self.assert_instants_are_still_frames(carried(lamp("RectLight")), fog={"density": 0.2})

    def test_glowing_meshes(self):
        def facing_the_wall(x, half):
            return [(u, v, 0) for u, v, _ in corners(x, half)][::-1]

        rigid = prim("Cube", "ember", "double size = 0.2", bound("/bright"), metadata=BINDS)
        keys = {1.75: facing_the_wall(0, 0.1), 2: facing_the_wall(0.3, 0.3), 2.25: facing_the_wall(0, 0.2)}
        deforming = card(0.25, sampled("point3f[] points", keys)).replace("/glow", "/bright")
        unseen = [{"name": "/cart*", "visible_to_camera": False}]
        for glow in (carried(rigid), carried(deforming), prim("Xform", "cart", at(0, 0, -3.5), deforming)):
            with self.subTest(glow):
                self.assert_instants_are_still_frames(glow, objects=unseen)

    def test_a_shadow_is_blurred_and_one_that_a_lamp_follows_moves_with_both(self):
        flat = {"orthographic_height": 4}
        sun = [{"type": "distant", "direction": [0, 0, -1], "irradiance": numpy.pi}]
        for blocker in (card(0.25, moved(SLIDE)), morphing({1: -4, 3: 4})):
            stage = self.staged(*WALL, blocker.replace("/glow", "/matte"))
            self.picture(
                stage, camera=flat, bounces=1, lights=sun, objects=[{"name": "/card", "visible_to_camera": False}]
            )
            self.assert_middle_row(1 - read_exr(self.folder / "out.exr")["G"], covered(SLIDING - 4, SLIDING + 4))
            # The card hides its own shadow only if a shadow ray has its path's time.
            self.picture(stage, camera=flat, bounces=1, lights=sun)
            numpy.testing.assert_allclose(read_exr(self.folder / "out.exr")["G"], 1, atol=1e-3)

    def test_a_shots_own_lamp_is_a_line_of_light(self):
        point = {"type": "point", "position": [-1, 0, -3.5], "intensity": numpy.pi, "motion": [{"position": [2, 0, 0]}]}
        self.picture(self.staged(*WALL), camera={"orthographic_height": 4}, bounces=1, lights=[point])
        offsets = (numpy.arange(64)[:, None] + 0.5) / 16 - 2 - (2 * TIMES - 1)
        self.assert_middle_row(read_exr(self.folder / "out.exr")["G"], ((1 + offsets**2) ** -1.5).mean(axis=1))


class OnAFarm(FarmTest, MotionTest):
    def test_a_pushed_stage_has_the_bits_of_one_machine_in_every_layer(self):
        movers = [
            prim("Xform", f"row{row}", at(0, row / 3 - 1.5, row / 50), sliders()[name])
            for row, name in enumerate(("transform", "subdivided", "both", "its ids", "curve"))
        ]
        ball = prim("Sphere", "ball", at(0, 1, 0), "double radius = 0.3")
        stage = self.staged(*WALL, *movers, carried(lamp("RectLight", 'token inputs:lightGroup = "key"'), ball))
        look = {"spp": 8, "bounces": 3, "clamp": 2, "shutter": 0.4, "aovs": ["motion", "light_groups", "cryptomatte"]}
        shot = ("--shot", self.write("look.json", json.dumps(look)))
        self.ferry("render", stage, *shot, "-o", "here.exr")
        self.ferry("bake", stage, "-o", "cut", "--region-size", "16KB")
        self.start_farm(3, replicas="off")
        for scene in (stage, "cut"):
            job = self.assert_farm_renders((scene, *shot), "here.exr")["job"]
        self.assertIn("equal bit for bit", self.ferry("verify", job).stdout)
        self.ferry("refine", job, "--spp", 12, "-o", "refined.exr")
        self.assert_same_image("refined.exr", self.reference("cut", *shot, "--spp", 12))

        with LiveSession(FERRY, "cut", *shot, "--farm", self.farm.file, cwd=self.folder) as live:
            live.await_end(1)
            for edit, change in enumerate(({"shutter": 0.2}, {"shutter": 0.2, "clamp": 1}), 2):
                save_by_rename(shot[1], json.dumps(look | change))
                self.assertEqual(live.await_end(edit)["progress"]["trouble"], "")
                self.write("live.exr", live.picture("exr", layer="frame")[1])
                self.ferry("render", "cut", *shot, "--aovs", "light_groups", "-o", "here.exr")
                self.assert_same_image("live.exr", "here.exr")
