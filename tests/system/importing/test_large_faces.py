"""Barrels whose caps are single faces, against Catmull and Clark's rules as they are written out here."""

import math

import numpy
from usd_stages import UsdTest, prim


def barrel(sides):
    ring = [(math.cos(math.tau * i / sides), math.sin(math.tau * i / sides)) for i in range(sides)]
    walls = [k for i in range(sides) for k in (i, (i + 1) % sides, sides + (i + 1) % sides, sides + i)]
    corners = walls + [*range(sides)][::-1] + [*range(sides, 2 * sides)]
    return [(x, y, z) for z in (-0.6, 0.6) for x, y in ring], [4] * sides + [sides] * 2, corners


def mean_by(groups, values):
    return numpy.stack([numpy.bincount(groups, axis) for axis in values.T], -1) / numpy.bincount(groups)[:, None]


def subdivided(points, sizes, corners):
    """One step, of a closed mesh."""
    points, sizes, corners = map(numpy.asarray, (points, sizes, corners))
    faces = numpy.repeat(numpy.arange(len(sizes)), sizes)
    starts = (numpy.cumsum(sizes) - sizes)[faces]
    before, after = (starts + (numpy.arange(len(corners)) - starts + step) % sizes[faces] for step in (-1, 1))
    low, high = numpy.sort([corners, corners[after]], axis=0)
    edges = numpy.unique(low * len(points) + high, return_inverse=True)[1]
    of_faces = mean_by(faces, points[corners])
    of_edges = mean_by(edges, (points[corners] + of_faces[faces]) / 2)
    valences = numpy.bincount(corners)[:, None]
    moved = (mean_by(corners, of_faces[faces] + points[corners[after]]) + (valences - 2) * points) / valences
    quads = [corners, len(points) + edges, len(points) + len(of_edges) + faces, len(points) + edges[before]]
    return numpy.concatenate([moved, of_edges, of_faces]), [4] * len(corners), numpy.stack(quads, -1).ravel()


class LargeFaces(UsdTest):
    def test_a_barrel_lies_on_its_limit_surface_however_many_sides_it_has(self):
        for sides in (130, 300, 1500):
            with self.subTest(sides):
                points, sizes, corners = mesh = barrel(sides)
                arrays = f"point3f[] points = {points}", f"int[] faceVertexCounts = {sizes}"
                image = self.render(
                    self.stage(prim("Mesh", "barrel", *arrays, f"int[] faceVertexIndices = {corners}")),
                    camera={"position": [0, 0, 9], "look_at": [0, 0, 0], "up": [0, 1, 0], "orthographic_height": 2},
                    filter={"shape": "box", "radius": 0},
                    resolution=[64, 64],
                    aovs=["position"],
                    spp=1,
                    lights=[],
                )
                for _ in range(5):
                    mesh = subdivided(*mesh)
                x, y, z = mesh[0][mesh[0][:, 2] > 0].T
                order = numpy.hypot(x, y).argsort()
                radii = numpy.hypot(*numpy.mgrid[0:64, 0:64] - 31.5) / 32
                expected = numpy.interp(radii, numpy.hypot(x, y)[order], z[order])
                # Nearer the rim the true surface is fluted, so a radius has no one height.
                numpy.testing.assert_allclose(image["position.Z"][radii < 0.6], expected[radii < 0.6], atol=0.005)
                self.assertEqual(self.warnings, [])
