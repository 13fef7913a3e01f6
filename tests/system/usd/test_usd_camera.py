"""A stage's camera: its film, its pixels, and what it does while its shutter is open."""

import json
import math

import numpy
import OpenImageIO

from farm import FarmTest
from harness import read_exr
from usd_stages import BINDS, UsdTest, at, bound, glowing, prim

OPEN = "double shutter:open = -0.25\ndouble shutter:close = 0.25"
SIDE = 64  # At the card's distance the frame is 4 units wide, so a unit is 16 pixels.
FRAME = {"filter": {"shape": "box", "radius": 0.5}, "bounces": 0, "spp": 256}
SLIDE = "{1: (-4, 0, 0), 3: (4, 0, 0)}"


def camera(*body, focal="focalLength = 50", height=50):
    return prim("Camera", "camera", f"float {focal}\nfloat horizontalAperture = 50\nfloat verticalAperture = {height}", *body)


def card(half=0.25, *body):
    points = [(x * half, y * half, -4) for x, y in ((-1, -1), (1, -1), (1, 1), (-1, 1))]
    faces = 'int[] faceVertexCounts = [4]\nint[] faceVertexIndices = [0, 1, 2, 3]\nuniform token subdivisionScheme = "none"'
    return prim("Mesh", "card", f"point3f[] points = {points}", faces, bound("/glow"), *body, metadata=BINDS)


def moved(samples, operation="translate", kind="double3"):
    return f'{kind} xformOp:{operation}.timeSamples = {samples}\nuniform token[] xformOpOrder = ["xformOp:{operation}"]'


def settings(*body, size=(SIDE, SIDE)):
    return prim("RenderSettings", "settings", f"uniform int2 resolution = {size}", *body)


def covered(lefts, rights):
    """Of each column, by a card whose edges are at those places, in pixels, at even steps of time."""
    columns = numpy.arange(SIDE)[:, None]
    return (numpy.minimum(columns + 1, rights) - numpy.maximum(columns, lefts)).clip(0).mean(axis=1)


TIMES = (numpy.arange(4000) + 0.5) / 4000


class CameraTest(UsdTest):
    def scene(self, *prims):
        dark = prim("DistantLight", "dark", "float inputs:intensity = 0")
        return self.layer("stage.usda", glowing("glow", (1, 1, 1)), dark, *prims, metadata="startTimeCode = 2")

    def picture(self, stage, *options, **shot):
        self.ferry("render", stage, "--shot", self.write("shot.json", json.dumps(FRAME | shot)), "-o", "out.exr", *options)
        return read_exr(self.folder / "out.exr")["A"]

    def assert_middle_row(self, alpha, expected):
        numpy.testing.assert_allclose(alpha[SIDE // 2 - 1 : SIDE // 2 + 1].mean(axis=0), expected, atol=0.03)

    def assert_box(self, alpha, left, top, right, bottom):
        expected = numpy.zeros_like(alpha)
        expected[top:bottom, left:right] = 1
        numpy.testing.assert_allclose(alpha, expected, atol=0.01)


class Film(CameraTest):
    def test_an_offset_moves_the_frame_and_keeps_the_perspective(self):
        offsets = "float horizontalApertureOffset = 12.5\nfloat verticalApertureOffset = -6.25"
        self.assert_box(self.picture(self.scene(camera(offsets), card(), settings())), 12, 20, 20, 28)
        wide = self.scene(camera(offsets), card(), settings(size=(128, 64)))
        self.assert_box(self.picture(wide), 44, 20, 52, 28)
        parallel = self.scene(camera(offsets, 'token projection = "orthographic"'), card(0.3125), settings())
        self.assert_box(self.picture(parallel), 12, 20, 20, 28)

    def test_pixels_that_are_not_square_frame_the_aperture_and_are_in_the_header(self):
        for wish in ("float pixelAspectRatio = 2", 'token aspectRatioConformPolicy = "adjustPixelAspectRatio"'):
            with self.subTest(wish):
                alpha = self.picture(self.scene(camera(height=25), card(), settings(f"uniform {wish}")))
                self.assert_box(alpha, 28, 24, 36, 40)
                spec = OpenImageIO.ImageInput.open(str(self.folder / "out.exr")).spec()
                self.assertEqual(spec.get_float_attribute("PixelAspectRatio"), 2)

    def test_each_policy_conforms_the_aperture_to_the_shape_that_the_pixels_give(self):
        boxes = {
            "expandAperture": (30, 28, 34, 36),
            "adjustApertureWidth": (30, 28, 34, 36),
            "cropAperture": (28, 24, 36, 40),
            "adjustApertureHeight": (28, 24, 36, 40),
        }
        for policy, box in boxes.items():
            with self.subTest(policy):
                wishes = f'uniform token aspectRatioConformPolicy = "{policy}"\nuniform float pixelAspectRatio = 2'
                self.assert_box(self.picture(self.scene(camera(), card(), settings(wishes))), *box)


class Shutter(CameraTest):
    def test_a_camera_goes_through_its_keys(self):
        stage = self.scene(camera(OPEN, moved("{1.75: (1, 0, 0), 2: (0, 0, 0), 2.25: (1, 0, 0)}")), card(), settings())
        middle = 32 - 16 * abs(2 * TIMES - 1)
        self.assert_middle_row(self.picture(stage), covered(middle - 4, middle + 4))
        self.assertEqual([key["time"] for key in self.shot(stage)["camera"]["motion"]["via"]], [0.5])

    def test_a_zoom_follows_the_focal_length(self):
        stage = self.scene(camera(OPEN, focal="focalLength.timeSamples = {1.75: 25, 2.25: 75}"), card(0.5), settings())
        half = 4 + 8 * TIMES
        self.assert_middle_row(self.picture(stage), covered(32 - half, 32 + half))

    def test_a_whole_turn_is_a_turn(self):
        stage = self.scene(camera(OPEN, moved("{1.75: -180, 2.25: 180}", "rotateY", "float")), card(), settings())
        turns, edge = (TIMES - 0.5) * 2 * math.pi, math.atan(1 / 16)
        lefts, rights = (32 + 64 * numpy.tan((turns + side).clip(-1, 1)) for side in (-edge, edge))
        found = self.picture(stage, spp=4096)[SIDE // 2 - 2 : SIDE // 2 + 2].mean(axis=0)
        numpy.testing.assert_allclose(found, covered(lefts, rights), atol=0.004)

    def test_an_orbit_keeps_its_centre_sharp_whether_it_has_angles_or_matrices(self):
        def turned(sine):
            return ((0.6, 0, -sine, 0), (0, 1, 0, 0), (sine, 0, 0.6, 0), (0, 0, 0, 1))

        ball = prim("Sphere", "ball", "double radius = 1", bound("/glow"), metadata=BINDS)
        half = 64 / math.sqrt(15)
        matrices = moved(f"{{1.75: {turned(-0.8)}, 2.25: {turned(0.8)}}}", "transform", "matrix4d")
        for turn in (moved("{1.75: -45, 2.25: 45}", "rotateY", "float"), matrices):
            arm = prim("Xform", "arm", turn, camera(OPEN, at(0, 0, 4)))
            self.assert_middle_row(self.picture(self.scene(arm, ball, settings())), covered(32 - half + 0 * TIMES, 32 + half))

    def test_a_camera_that_rests_while_the_shutter_is_open_has_no_motion(self):
        resting = camera(OPEN, moved("{0: (9, 0, 0), 1: (0.1, 0.7, 0), 3: (0.1, 0.7, 0)}"))
        self.assertEqual(self.shot(self.scene(resting, card()))["camera"]["motion"]["via"], [])
        self.assertEqual(self.shot(self.scene(resting, card()))["camera"]["motion"]["position"], [0, 0, 0])

    def test_a_shot_files_shutter_follows_the_stages_camera(self):
        for own, start in (("", 32), ("double shutter:open = -0.1", 32), (OPEN, 48)):
            middle = start - 32 * TIMES
            stage = self.scene(camera(own, moved(SLIDE)), card(), settings())
            self.assert_middle_row(self.picture(stage, "--frames", 2, shutter=0.5), covered(middle - 4, middle + 4))
            self.assert_box(self.picture(stage, shutter=0), 28, 28, 36, 36)

    def test_a_baked_scene_refuses_a_shutter_that_it_was_not_read_with(self):
        self.ferry("bake", self.scene(camera(moved(SLIDE)), card(), settings()), "-o", "baked")
        shot = self.write("shot.json", '{"shutter": 0.5}')
        self.assert_fails(["render", "baked", "--shot", shot, "-o", "out.exr"], "shutter: is 0.5", "a shutter of 0")
        self.assert_fails(["render", "baked", "--shot", shot, "-o", "no.exr"], "--allow motion")
        self.assert_box(self.picture("baked", "--allow", "motion", shutter=0.5), 28, 28, 36, 36)
        self.picture("baked", shutter=0.5, camera={"fov": {"keys": {"1": 40, "2": 50}}})


class PrintedShots(CameraTest):
    def setUp(self):
        super().setUp()
        blinks = 'token visibility.timeSamples = {1: "inherited", 3: "invisible"}'
        wakes = 'token visibility.timeSamples = {1: "invisible", 3: "inherited"}'
        self.lamps = [
            prim("SphereLight", "key", moved("{1: (-2, 0, 0), 3: (2, 1, 0)}"), "float inputs:intensity = 9"),
            prim("SphereLight", "early", at(0, 2, 0), blinks),
            prim("SphereLight", "late", at(0, -2, 0), wakes),
        ]
        self.original = list(self.lamps)
        self.printed = self.shot(self.animated(), "--time", 1)

    def animated(self, focal=50):
        lens = camera(moved("{1: (-1, 0, 0), 3: (1, 0, 0)}"), focal=f"focalLength = {focal}")
        return self.layer("stage.usda", lens, card(1).replace(bound("/glow"), ""), *self.lamps, settings())

    def assert_renders_as(self, stage):
        self.ferry("render", stage, "--frames", "1,3", "--spp", 2, "-o", "right.#.exr")
        self.lamps, edited = self.original, self.write("edited.json", json.dumps(self.printed))
        self.ferry("render", self.animated(), "--frames", "1,3", "--spp", 2, "--shot", edited, "-o", "found.#.exr")
        for frame in (1, 3):
            self.ferry("diff", f"right.{frame}.exr", f"found.{frame}.exr")

    def test_what_is_not_edited_goes_on_following_the_stage(self):
        self.assert_renders_as(self.animated())

    def test_an_edit_holds_and_the_rest_of_its_light_or_camera_moves(self):
        self.printed["camera"]["fov"] = 90
        self.printed["lights"] = [light | {"radiance": 3} for light in self.printed["lights"] if light["name"] == "/key"]
        self.lamps = [self.lamps[0].replace("= 9", "= 3"), self.lamps[2]]
        self.assert_renders_as(self.animated(focal=25))

    def test_without_its_checksums_it_holds_them_still(self):
        del self.printed["printed"]
        held = self.write("held.json", json.dumps(self.printed))
        said = self.ferry("render", "stage.usda", "--frames", "1,3", "--spp", 2, "-o", "#.exr", "--shot", held).stderr
        self.assertEqual(said.count("replace the scene's animated ones"), 1)
        numpy.testing.assert_array_equal(*(read_exr(self.folder / f"{frame}.exr")["A"] for frame in (1, 3)))
        damaged = self.write("held.json", json.dumps(self.printed | {"printed": {"lights": {"/key": 3}}}))
        self.assert_fails(["render", "stage.usda", "--shot", damaged, "-o", "out.exr"], "printed: must be")


class OnAFarm(FarmTest, CameraTest):
    def test_it_has_the_same_bits_and_the_same_header(self):
        lens = "float horizontalApertureOffset = 3\nfloat fStop = 20\nfloat focusDistance.timeSamples = {1: 2, 3: 9}"
        swaying = camera(OPEN, lens, moved("{1.75: -170, 2: 9, 2.6: 700}", "rotateZ", "float"), focal="focalLength.timeSamples = {1: 25, 3: 75}")
        depth = prim("RenderVar", "depth", 'uniform string sourceName = "cameraDepth"')
        product = prim("RenderProduct", "product", "rel orderedVars = </depth>")
        stage = self.scene(swaying, card(1), depth, product, settings("uniform float pixelAspectRatio = 2\nrel products = </product>"))
        self.start_farm(3)
        for shot in ({}, {"shutter": 0.5}):
            frame = (stage, "--spp", 6, "--shot", self.write("shot.json", json.dumps(shot)))
            reference = self.reference(*frame)
            self.ferry("submit", *frame, "-o", "farm.exr")
            self.assert_same_image("farm.exr", reference)
            spec = OpenImageIO.ImageInput.open(str(self.folder / "farm.exr")).spec()
            self.assertEqual(spec.get_float_attribute("PixelAspectRatio"), 2)
