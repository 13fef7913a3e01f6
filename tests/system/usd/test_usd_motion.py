"""Whatever moves while the shutter is open covers each pixel for its share of the time."""

import math

import numpy

from harness import read_exr
from test_usd_camera import (
    OPEN,
    SIDE,
    SLIDE,
    TIMES,
    CameraTest,
    camera,
    card,
    covered,
    moved,
    settings,
)
from test_usd_composition import INSTANCE, instancer
from test_usd_omissions import SKINS, joined_to, pose, skeleton
from usd_stages import BINDS, at, bound, material, prim, shader

# In pixels. A card that follows SLIDE goes two units while the shutter is open.
SLIDING = 16 + 32 * TIMES
TURNING_BACK = 32 + 16 * abs(2 * TIMES - 1)
UNEVEN_KEYS = {1.75: 0, 1.9135: 1, 2.25: 0}
TURNING_EARLY = 32 + 16 * numpy.interp(TIMES, [0, 0.327, 1], [0, 1, 0])
THERE_AND_BACK = {1.75: 1, 2: 0, 2.25: 1}
SPEED = 4 * 24  # Of SLIDE, for a second.
FALLING = 32 + 64 * (TIMES - 0.5) ** 2
PULL = 2 * 16 * 24**2


def corners(x, half=0.25):
    return [
        (x + u * half, v * half, -4) for u, v in ((-1, -1), (1, -1), (1, 1), (-1, 1))
    ]


def sampled(declaration, samples):
    return f"{declaration}.timeSamples = {samples}"


def morphing(places, *body):
    return card(
        0.25,
        sampled("point3f[] points", {time: corners(x) for time, x in places.items()}),
        *body,
    )


def rigged(*animation, mesh=None, shapes=""):
    mesh = mesh or card(0.25, joined_to("/it"))
    still = pose("pose", 0)
    posed = still[: still.rindex("}")] + "\n".join(animation) + "\n}\n"
    both = 'prepend apiSchemas = ["SkelBindingAPI", "MaterialBindingAPI"]'
    return prim(
        "SkelRoot",
        "it",
        skeleton("rel skel:animationSource = </it/pose>"),
        posed,
        mesh.replace(BINDS, both),
        shapes,
        metadata=SKINS,
    )


def walking(last):
    return rigged(
        sampled("float3[] translations", {1: [(-last, 0, 0)], 3: [(last, 0, 0)]})
    )


def smiling():
    shape = prim(
        "BlendShape", "smile", f"uniform vector3f[] offsets = {[(4, 0, 0)] * 4}"
    )
    mesh = card(
        0.25,
        'uniform token[] skel:blendShapes = ["s"]\nrel skel:blendShapeTargets = </it/smile>\nrel skel:skeleton = </it/skeleton>',
    )
    weights = sampled("float[] blendShapeWeights", {1: [-1], 3: [1]})
    return rigged(
        'uniform token[] blendShapes = ["s"]', weights, mesh=mesh, shapes=shape
    )


def scattered(*body, count=1, shape=None):
    return instancer(
        "it",
        [(0, 0, 0)] * count,
        [0] * count,
        prim("Xform", "a", shape or card()),
        more="\n".join(body),
    )


def ribbon(*body):
    shape = 'uniform token type = "linear"\nint[] curveVertexCounts = [2]\nfloat[] widths = [0.5]\nnormal3f[] normals = [(0, 0, 1)]'
    return prim(
        "BasisCurves",
        "it",
        shape,
        "point3f[] points = [(0, -1, -4), (0, 1, -4)]",
        *body,
    )


def sliders():
    asset = prim(
        "Xform",
        "asset",
        card(0.25, moved("{1: (-1, 0, 0), 3: (1, 0, 0)}")),
        specifier="class",
    )
    shuffled = {
        1.75: [(-1, 0, 0), (0, 9, 0)],
        2: [(0, 9, 0), (0, 0, 0)],
        2.25: [(0, -9, 0), (0, 9, 0), (1, 0, 0)],
    }
    ids = sampled("int64[] ids", {1.75: [5, 6], 2: [6, 5], 2.25: [7, 6, 5]})
    return {
        "transform": prim("Xform", "it", moved(SLIDE), card()),
        "points": morphing({1: -4, 3: 4}),
        "subdivided": morphing({1: -4, 3: 4}).replace('"none"', '"catmullClark"'),
        "both": prim(
            "Xform",
            "it",
            moved("{1: (-7, 0, 0), 3: (7, 0, 0)}"),
            morphing({1: 3, 3: -3}),
        ),
        "velocities": card(0.25, f"vector3f[] velocities = {[(SPEED, 0, 0)] * 4}"),
        "skeleton": walking(4),
        "blend shape": smiling(),
        "nested": asset
        + prim(
            "Xform",
            "it",
            moved("{1: (-3, 0, 0), 3: (3, 0, 0)}"),
            metadata=f"references = </asset>\n{INSTANCE}",
        ),
        "instancer": scattered(
            sampled("point3f[] positions", {1: [(-4, 0, 0)], 3: [(4, 0, 0)]})
        ),
        "its velocities": scattered(f"vector3f[] velocities = [({SPEED}, 0, 0)]"),
        "its ids": scattered(sampled("point3f[] positions", shuffled), ids, count=2),
        "curve": ribbon(f"vector3f[] velocities = {[(SPEED, 0, 0)] * 2}"),
        "carried curve": ribbon(moved(SLIDE)),
        "blur scale": prim(
            "Xform",
            "it",
            "float motion:blurScale = 0.5",
            card(0.25, moved("{1: (-8, 0, 0), 3: (8, 0, 0)}")),
            metadata='prepend apiSchemas = ["MotionAPI"]',
        ),
    }


class MotionTest(CameraTest):
    def staged(self, *prims):
        return self.scene(camera(OPEN), *prims, settings())

    def assert_streak(self, stage, middles, *options, **shot):
        self.assert_middle_row(
            self.picture(stage, *options, **shot), covered(middles - 4, middles + 4)
        )

    def assert_little_noise_and_no_bias(self, baked, middles, **shot):
        """For a streak whose noise at 64 samples reaches the limit of `assert_streak`."""
        rows = [self.picture(baked, seed=seed, **shot)[29:35] for seed in range(10)]
        expected = covered(middles - 4, middles + 4)
        errors = (numpy.concatenate(rows) - expected)[:, expected > 0]
        self.assertLess(numpy.sqrt((errors**2).mean()), 0.017)
        numpy.testing.assert_allclose(errors.mean(axis=0), 0, atol=0.01)

    def picture(self, stage, *options, **shot):
        return super().picture(stage, "--threads", 1, *options, **{"spp": 64} | shot)


class Coverage(MotionTest):
    def test_each_way_of_moving_gives_the_same_ramp_and_vectors(self):
        for name, mover in sliders().items():
            with self.subTest(name):
                self.assert_streak(self.staged(mover), SLIDING, aovs=["motion"])
                image = read_exr(self.folder / "out.exr")
                numpy.testing.assert_allclose(
                    [
                        image[f"motion.{axis}"][32, 20:44] - pace
                        for axis, pace in (("X", 32), ("Y", 0))
                    ],
                    0,
                    atol=0.01,
                )

    def test_samples_within_the_shutter_are_followed(self):
        steps = {time: (x, 0, 0) for time, x in THERE_AND_BACK.items()}
        rows = {time: [step] for time, step in steps.items()}
        for mover in (
            card(0.25, moved(steps)),
            morphing(THERE_AND_BACK),
            scattered(sampled("point3f[] positions", rows)),
            rigged(sampled("float3[] translations", rows)),
        ):
            self.assert_streak(self.staged(mover), TURNING_BACK)
        self.assert_streak(self.staged(morphing(UNEVEN_KEYS)), TURNING_EARLY, spp=128)

    def test_64_samples_give_a_streak_with_little_noise_and_no_bias(self):
        steps = {time: (x, 0, 0) for time, x in THERE_AND_BACK.items()}
        for name, mover, middles in ("card", card(0.25, moved(steps)), TURNING_BACK), ("morph", morphing(UNEVEN_KEYS), TURNING_EARLY):
            self.ferry("bake", self.staged(mover), "-o", name)
            self.assert_little_noise_and_no_bias(name, middles)

    def test_a_slow_copy_keeps_its_course_beside_a_fast_one(self):
        rows = {time: [(x, 0, 0), (0, 1000 * time, 0)] for time, x in THERE_AND_BACK.items()}
        both = instancer("it", rows[2], [0, 0], prim("Xform", "a", card()), more=sampled("point3f[] positions", rows))
        alpha = self.picture(self.staged(both))
        self.assert_middle_row(alpha, covered(TURNING_BACK - 4, TURNING_BACK + 4))

    def test_accelerations_bend_the_course(self):
        def speeds(count):
            return f"vector3f[] velocities = {[(0, 0, 0)] * count}\nvector3f[] accelerations = {[(PULL, 0, 0)] * count}"

        for mover in (card(0.25, speeds(4)), scattered(speeds(1))):
            # Keys may miss by a hundredth of the way, which shows most where the card lingers.
            found = self.picture(self.staged(mover))[30:34].mean(axis=0)
            numpy.testing.assert_allclose(found, covered(FALLING - 4, FALLING + 4), atol=0.06)

    def test_a_shape_may_grow_from_nothing(self):
        plane = prim(
            "Plane", "it", at(0, 0, -4), sampled("double width", {1.75: 0, 2.25: 2})
        )
        self.assert_middle_row(
            self.picture(self.staged(plane)), covered(32 - 16 * TIMES, 32 + 16 * TIMES)
        )
        ball = prim(
            "Sphere", "it", at(0, 0, -4), sampled("double radius", {1.75: 0, 2.25: 1})
        )
        half = 64 * numpy.tan(numpy.arcsin(TIMES / 4))
        self.assert_middle_row(
            self.picture(self.staged(ball), spp=256), covered(32 - half, 32 + half)
        )

    def test_a_blade_keeps_to_its_circle_however_far_it_turns(self):
        def turned(degrees):
            cos, sin = math.cos(math.radians(degrees)), math.sin(math.radians(degrees))
            return ((cos, sin, 0, 0), (-sin, cos, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1))

        blade = card(0.25, at(1.25, 0))
        spun = f"quath[] orientations = [(1, 0, 0, 0)]\nvector3f[] angularVelocities = [(0, 0, {300 * 48})]"
        fans = [
            (
                sweep,
                prim(
                    "Xform",
                    "hub",
                    moved({1: -2 * sweep, 3: 2 * sweep}, "rotateZ", "float"),
                    blade,
                ),
            )
            for sweep in (270, 720)
        ]
        fans += [
            (
                80,
                prim(
                    "Xform",
                    "hub",
                    moved(
                        {1: turned(-160), 2: turned(0), 3: turned(160)},
                        "transform",
                        "matrix4d",
                    ),
                    blade,
                ),
            )
        ]
        fans += [(300, scattered(spun, shape=blade))]
        steps = (numpy.arange(2 * SIDE) + 0.5) / 32 - 2
        places = steps - 1j * steps[:, None]
        for sweep, fan in fans:
            with self.subTest(sweep):
                on_blade = (
                    places[..., None]
                    * numpy.exp(-1j * numpy.radians(sweep * (TIMES[5::10] - 0.5)))
                    - 1.25
                )
                share = (
                    numpy.maximum(abs(on_blade.real), abs(on_blade.imag)) < 0.25
                ).mean(axis=2)
                found = (
                    self.picture(self.staged(fan))
                    .reshape(16, 4, 16, 4)
                    .mean(axis=(1, 3))
                )
                numpy.testing.assert_allclose(
                    found, share.reshape(16, 8, 16, 8).mean(axis=(1, 3)), atol=0.015
                )

    def test_what_rides_with_the_camera_is_sharp_and_has_no_vectors(self):
        for course in (moved(SLIDE), moved("{1: -90, 3: 90}", "rotateY", "float")):
            stage = self.scene(
                prim(
                    "Xform",
                    "car",
                    course,
                    prim("Xform", "seat", at(3, 0, 1), camera(OPEN), card()),
                ),
                settings(),
            )
            alpha = self.picture(stage, aovs=["motion"])
            self.assertAlmostEqual(alpha[28:36, 28:36].sum(), 64, delta=0.25)
            self.assertAlmostEqual(alpha.sum(), 64, delta=0.25)
            self.assertLess(
                abs(read_exr(self.folder / "out.exr")["motion.X"][28:36, 28:36]).max(),
                0.1,
            )

    def test_a_texture_stays_on_a_mesh_that_is_cut_at_tiles_and_displaced(self):
        for tile, color in ((1001, (255, 0, 0)), (1002, (0, 255, 0))):
            self.image(f"tile.{tile}.png", [[color]])
        texture = shader("map", "UsdUVTexture", "asset file = @tile.<UDIM>.png@")
        look = material(
            "tiled",
            "UsdPreviewSurface",
            "color3f emissiveColor <- map.rgb",
            "float displacement <- map.b",
            nodes=[texture],
        )
        uvs = 'texCoord2f[] primvars:st = [(0, 0), (2, 0), (2, 1), (0, 1)] (interpolation = "vertex")'
        self.picture(
            self.staged(
                look,
                morphing({1: -4, 3: 4}, uvs).replace(bound("/glow"), bound("/tiled")),
            )
        )
        image = read_exr(self.folder / "out.exr")
        self.assert_middle_row(image["R"], covered(SLIDING - 4, SLIDING))
        self.assert_middle_row(image["G"], covered(SLIDING, SLIDING + 4))

    def test_it_is_as_fine_far_from_the_origin(self):
        for name in ("transform", "points"):
            far = prim(
                "Xform", "far", at(3e7, 1e7, -2e7), camera(OPEN), sliders()[name]
            )
            self.assert_streak(
                self.scene(far, prim("Cube", "home"), settings()), SLIDING
            )


class Shutters(MotionTest):
    def test_what_stands_still_is_baked_as_under_a_closed_shutter(self):
        still = [
            prim(
                "Xform",
                "a",
                moved("{0: (5, 0, 0), 1: (0.1, 0, 0), 3: (0.1, 0, 0), 4: (7, 0, 0)}"),
                card(),
            ),
            prim("Xform", "b", moved(SLIDE), 'token visibility = "invisible"', card()),
            prim(
                "Xform",
                "c",
                moved(SLIDE),
                card(1, 'uniform token[] xformOpOrder = ["!resetXformStack!"]'),
            ),
            prim(
                "Xform",
                "d",
                moved(SLIDE),
                prim("DomeLight", "sky"),
                prim("Mesh", "empty"),
            ),
            prim(
                "Cube",
                "e",
                moved(SLIDE),
                "float motion:blurScale = 0",
                metadata='prepend apiSchemas = ["MotionAPI"]',
            ),
            prim("Xform", "f", morphing({0: 2, 1: 0.3, 3: 0.3, 4: 2})),
            prim("Xform", "g", card(0.5, f"vector3f[] velocities = {[(0, 0, 0)] * 4}")),
            prim(
                "Xform",
                "h",
                scattered(
                    sampled("point3f[] positions", {1: [(0.3, 0, 0)], 3: [(0.3, 0, 0)]})
                ),
            ),
            walking(0),
        ]
        found = [self.info(self.scene(camera(own), *still)) for own in ("", OPEN)]
        for key in ("triangles", "instances", "geometry_bytes"):
            self.assertEqual(found[0][key], found[1][key])

    def test_a_shot_shortens_the_shutter_of_a_baked_scene_toward_the_frame(self):
        stage = self.staged(card(0.25, moved(SLIDE)))
        self.ferry("bake", stage, "-o", "baked")
        self.assert_streak("baked", 24 + 16 * TIMES, shutter=0.25)
        numpy.testing.assert_array_equal(
            self.picture("baked", shutter=0.25), self.picture(stage, shutter=0.25)
        )
        self.assert_streak("baked", 32 + 16 * TIMES, shutter_range=[0.5, 1], spp=128)
        self.assert_little_noise_and_no_bias("baked", 32 + 16 * TIMES, shutter_range=[0.5, 1])
        self.assert_box(
            self.picture("baked", shutter=0, aovs=["motion"]), 28, 28, 36, 36
        )
        self.assertAlmostEqual(
            read_exr(self.folder / "out.exr")["motion.X"][32, 32], 32, delta=0.01
        )

    def test_a_shots_own_keys_track_what_the_scene_moves(self):
        keys = {
            name: {"keys": {"2": [0, 0, z], "3": [4, 0, z]}}
            for name, z in (("position", 0), ("look_at", -4))
        }
        stage = self.scene(
            camera("double shutter:close = 0.5"), card(0.25, moved(SLIDE)), settings()
        )
        for shutter in (0.25, 0.75):
            self.assert_box(
                self.picture(stage, "--frames", 2, shutter=shutter, camera=keys),
                28,
                28,
                36,
                36,
            )

    def test_settings_that_disable_blur_still_give_the_vectors_that_they_ask_for(self):
        vectors = prim(
            "RenderVar", "vectors", 'uniform string sourceName = "motionvector"'
        )
        product = prim("RenderProduct", "product", "rel orderedVars = </vectors>")
        sharp = settings(
            "uniform bool disableMotionBlur = 1\nrel products = </product>"
        )
        self.assert_box(
            self.picture(
                self.scene(
                    camera(OPEN),
                    card(0.25, moved("{1: (0, -4, 0), 3: (0, 4, 0)}")),
                    sharp,
                    product,
                    vectors,
                )
            ),
            28,
            28,
            36,
            36,
        )
        self.assertAlmostEqual(
            read_exr(self.folder / "out.exr")["motion.Y"][32, 32], 32, delta=0.01
        )

    def test_the_camera_may_come_last_and_from_a_payload(self):
        self.layer("rig.usda", prim("Xform", "rig", camera(OPEN)))
        self.layer(
            "prop.usda",
            prim("Xform", "prop", moved(SLIDE), card().replace(bound("/glow"), "")),
        )
        parts = (
            prim("", name, metadata=f"payload = @{name}.usda@</{name}>")
            for name in ("prop", "rig")
        )
        self.assert_streak(self.scene(*parts, settings()), SLIDING, "--memory", "64MB")

    def test_a_course_that_no_keys_can_follow_is_refused(self):
        stage = self.staged(
            card(
                0.25,
                moved({1.75 + step / 1000: (step % 2, 0, 0) for step in range(501)}),
            )
        )
        self.assert_fails(
            ["render", stage, "-o", "out.exr"], "--allow motion", "/card", "65 keys"
        )
        self.picture(stage, "--allow", "motion")

    def test_a_later_sample_that_is_not_a_number_is_refused(self):
        for mover in morphing({2: 0, 3: math.nan}), card(0.25, moved({2: (0, 0, 0), 3: (4, math.nan, 0)})):
            self.assert_fails(["bake", self.staged(mover), "-o", "scene"], "/card", "not finite")
