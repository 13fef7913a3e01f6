"""No light gets into a closed mesh, however sharp its folds are."""

import numpy
from made_scenes import Gltf, MadeSceneTest, Shape, camera, lambert

EDGE = numpy.array([100, 100, 0])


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
        at_the_edge = brightest(0)
        with self.known_bug("bounce-steps-through-sharp-fold"):
            self.assertEqual(at_the_edge, 0)
