"""A moving camera that looks at the edge of a glowing card, against closed forms."""

import math

import numpy
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, camera, lambert, rotate, scale, square, translate

WIDTH = 16
# Of the pixels' centres, on a plane one unit from the lens, with a field of view of 90 degrees.
X = (numpy.arange(WIDTH) + 0.5) / WIDTH * 2 - 1
TIMES = (numpy.arange(4096)[:, None] + 0.5) / 4096
STILL = camera((0, 0, 0), (0, 0, -1), fov=90, fov_axis="horizontal")
FRAME = {"resolution": (WIDTH, 1), "filter": {"shape": "box", "radius": 0}, "spp": 256}


def card():
    """It glows where x > 0.25, at z = -1."""
    return Gltf().add(square(), lambert(0, 1), translate(99.25, 0, -1) @ rotate(90, 1, 0, 0) @ scale(99))


class MotionBlur(MadeSceneTest):
    def test_each_pixel_has_the_share_of_the_time_that_it_sees_the_card(self):
        pan = -0.5 * TIMES
        for motion, x in (
            ({"position": [0.5, 0, 0], "look_at": [0.5, 0, 0]}, X + 0.5 * TIMES),
            ({"look_at": [-0.5, 0, 0]}, (X + pan) / (1 - X * pan)),
            ({"fov": -40}, X * numpy.tan(math.radians(45) - math.radians(20) * TIMES)),
            ({"up": [3, 0, 0]}, X / numpy.hypot(1, 3 * TIMES)),
        ):
            with self.subTest(motion):
                found = self.render(card(), camera=STILL | {"motion": motion}, **FRAME)["G"][0]
                numpy.testing.assert_allclose(found, (x > 0.25).mean(0), atol=0.005)

    def test_a_shutter_takes_the_motion_from_the_keys(self):
        keyed = {key: {"keys": {"1": [-1, 0, z], "3": [1, 0, z]}} for key, z in (("position", 0), ("look_at", -1))}
        shot = self.write_shot(camera=STILL | keyed, shutter=0.5, **FRAME)
        self.ferry("render", card().write(self.folder), "--shot", shot, "--frames", "2,3", "-o", "#.exr")
        for name, x in (("2.exr", X + 0.5 * TIMES), ("3.exr", X + 1 + 0 * TIMES)):
            numpy.testing.assert_allclose(read_exr(self.folder / name)["G"][0], (x > 0.25).mean(0), atol=0.005)

    def test_a_camera_may_pass_through_the_point_that_it_looks_at(self):
        for motion in ({"position": [0, 0, -2]}, {"up": [0, -2, 0]}, {"fov": 180}, {"fov": -180}):
            found = self.render(card(), camera=STILL | {"motion": motion}, **FRAME)
            self.assertTrue(numpy.isfinite(found.rgb).all())
