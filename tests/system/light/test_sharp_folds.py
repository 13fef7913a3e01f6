"""No light gets into a closed mesh, however sharp its folds are."""

import math

import numpy
from made_scenes import Gltf, MadeSceneTest, Shape, camera, cube, lambert, rotate, scale, square, translate

EDGE = numpy.array([100, 100, 0])
FACES = numpy.array([(0, 1, 2), (1, 0, 3), (0, 2, 3), (1, 3, 2)])
SKY = {"type": "environment"}


class SharpFolds(MadeSceneTest):
    def test_a_closed_wedge_is_dark_up_to_its_edge(self):
        corners = EDGE + numpy.array([(0, 0, -1), (0, 0, 1), (1, 0.1, 0), (1, -0.1, 0)])
        faces = numpy.array([(0, 1, 2), (1, 0, 3), (0, 2, 3), (1, 3, 2)])
        wedge = Gltf().add(Shape(corners, faces, numpy.zeros((4, 2))), lambert(1))

        def brightest(height):
            view = camera(EDGE + (0.5, 0, 0), EDGE + (0, height, 0), orthographic_height=1e-4)
            shot = {"resolution": (8, 8), "spp": 16, "bounces": 1, "camera": view}
            return self.render(wedge, lights=[{"type": "environment"}], **shot)["G"].max()

        self.assertEqual(brightest(0.1), 0)
        self.assertEqual(brightest(0), 0)

    def test_at_any_angle_and_place_and_after_many_bounces(self):
        lights = [SKY, {"type": "distant", "direction": [0.2, -1, 0.1], "irradiance": 1}]
        turn = rotate(37, 1, 2, 3)
        places = ((translate(*EDGE), False), (translate(*EDGE) @ turn, False), (turn, False), (turn, True))
        for degrees in (120, 90, 30, 11, 1):
            half = math.tan(math.radians(degrees / 2))
            wedge = Shape(numpy.array([(0, 0, -1), (0, 0, 1), (1, half, 0), (1, -half, 0)]), FACES)
            for number, (place, instanced) in enumerate(places):
                scene = Gltf().add(wedge, lambert(1), place, instanced=instanced)
                for height, width in ((0, 2e-6), (0.45 * half, 2e-4)):
                    with self.subTest(degrees=degrees, place=number, height=height):
                        view = camera((0.5, height, 0), (0, 0, 0), where=place, orthographic_height=width)
                        found = self.render(scene, lights=lights, camera=view, resolution=(16, 16), spp=32, bounces=6)
                        self.assertEqual(found["G"].max(), 0)

    def test_a_box_that_is_sunk_through_a_floor_is_dark_up_to_its_foot(self):
        scene = Gltf().add(square(), lambert(1), translate(*EDGE) @ scale(8))
        foot = EDGE + (-0.3, 0, 2)
        scene.add(cube(), lambert(1), translate(*foot) @ rotate(-80, 0, 0, 1) @ translate(1, 0, 0))

        def brightest(at):
            view = camera(at + (0.3, 0.025, 0), at, orthographic_height=2e-4)
            return self.render(scene, lights=[SKY], camera=view, resolution=(16, 16), spp=64, bounces=3)["G"].max()

        self.assertEqual(brightest(foot + (0.05, 0, 0)), 0)
        self.assertEqual(brightest(foot), 0)
