"""Bakes a scene that is hard for a farm in one particular way, for `speed.py --scene`."""

import argparse
import pathlib
import struct
import subprocess
import sys
import tempfile

import numpy

ROOT = pathlib.Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests/system"))

from spanning_scene import FACE, HEADER  # noqa: E402

SIDE = 1000  # Of the ground, which is centred on the origin.
FROM_ABOVE = "0 260 -520  0 0 -60"


class Scene:
    def __init__(self, folder):
        self.folder = folder
        self.random = numpy.random.default_rng(1)
        self.lines = []

    def add_triangles(self, corners):
        """`corners` is triangles x 3 x 3. Texture coordinates are a view from above."""
        points = corners.reshape(-1, 3)
        vertices = numpy.hstack([points, points[:, ::2] / 200]).astype("<f4")
        faces = numpy.empty(len(corners), FACE)
        faces["count"], faces["corners"] = 3, numpy.arange(len(points)).reshape(-1, 3)
        properties = "".join(f"property float {name}\n" for name in "xyzuv")
        header = HEADER.format(vertices=len(points), properties=properties, faces=len(faces))
        path = self.folder / f"{len(self.lines)}.ply"
        path.write_bytes(header.encode() + vertices.tobytes() + faces.tobytes())
        self.lines.append(f'Shape "plymesh" "string filename" "{path.name}"')

    def add_leaves(self, centres, size):
        spread = self.random.normal(size=(len(centres), 3, 3)) * numpy.reshape(size, (-1, 1, 1))
        self.add_triangles(centres[:, None] + spread)

    def anywhere(self, count, height):
        return (self.random.random((count, 3)) - (0.5, 0, 0.5)) * (SIDE, height, SIDE)

    def write(self, view):
        ground = numpy.array([[-1, 0, -1], [-1, 0, 1], [1, 0, 1], [1, 0, -1]]) * SIDE
        self.add_triangles(ground[[[0, 1, 2], [0, 2, 3]]])
        start = [
            f"LookAt {view}  0 1 0",
            'Camera "perspective" "float fov" 40',
            "WorldBegin",
            'LightSource "infinite" "rgb L" [0.4 0.5 0.7]',
            'LightSource "distant" "point3 from" [2 3 -1] "rgb L" [3 2.7 2.2]',
            'Material "diffuse" "rgb reflectance" [0.7 0.7 0.7]',
        ]
        path = self.folder / "scene.pbrt"
        path.write_text("\n".join(start + self.lines) + "\n")
        return path


def uneven(scene, triangles):
    """Each tenfold step in distance from one point has as many triangles, over five such steps."""
    distance = SIDE / 2 * 10 ** (-5 * scene.random.random(triangles))
    direction = scene.random.normal(size=(triangles, 3))
    direction /= numpy.linalg.norm(direction, axis=1, keepdims=True)
    scene.add_leaves(direction * distance[:, None] + (0, 2, 0), distance * 2 / triangles**0.5)
    return "0 4 -6  0 1.5 0"


def slivers(scene, triangles):
    """Wires, each up to a quarter of the scene long and at any angle, over a floor of leaves."""
    wires = triangles // 20
    start = scene.anywhere(wires, 120)
    end = start + (scene.random.random((wires, 3)) - 0.5) * (SIDE / 3, 120, SIDE / 3)
    width = scene.random.normal(size=(wires, 3)) * 3000 / wires
    scene.add_triangles(numpy.stack([start, start + width, end], axis=1))
    scene.add_leaves(scene.anywhere(triangles - wires, 4), 300 / triangles**0.5)
    return FROM_ABOVE


def instances(scene, triangles):
    """A small tree, placed once for every ten triangles; and one of all the rest, 300 times."""
    for name, leaves, radius, copies in (("bush", 2000, 1, triangles // 10), ("tree", triangles, 14, 300)):
        scene.lines.append(f'ObjectBegin "{name}"')
        centres = (scene.random.normal(size=(leaves, 3)) / 2 + (0, 1, 0)) * radius
        scene.add_leaves(centres, radius * 1.5 / leaves**0.5)
        scene.lines.append("ObjectEnd")
        for (x, _, z), turn in zip(scene.anywhere(copies, 0), scene.random.random(copies) * 360):
            place = f'Translate {x:.3f} 0 {z:.3f} Rotate {turn:.1f} 0 1 0 ObjectInstance "{name}"'
            scene.lines.append(f"AttributeBegin {place} AttributeEnd")
    return FROM_ABOVE


def textures(scene, triangles):
    """Forty-eight large textures, each of which is on leaves in every part of the scene."""
    count, side = 48, 2048
    for index in range(count):
        texels = scene.random.integers(100, 256, (side, side, 3), "u1")
        header = struct.pack("<2xB9xHHBB", 2, side, side, 24, 0)
        (scene.folder / f"{index}.tga").write_bytes(header + texels.tobytes())
        scene.lines.append(f'Texture "{index}" "spectrum" "imagemap" "string filename" "{index}.tga"')
        scene.lines.append(f'Material "diffuse" "texture reflectance" "{index}"')
        scene.add_leaves(scene.anywhere(triangles // count, 6), SIDE / triangles**0.5)
    return "0 30 -300  0 0 -240"


def cheap(scene, triangles):
    """Leaves lie flat on open ground, seen from close above, so nearly every path ends at once."""
    centres = scene.anywhere(triangles, 0) + (0, 0.05, 0)
    spread = scene.random.normal(size=(triangles, 3, 3)) * (1, 0.01, 1) * 300 / triangles**0.5
    scene.add_triangles(centres[:, None] + spread)
    return "0 40 -30  0 0 0"


def main():
    kinds = {kind.__name__: kind for kind in (uneven, slivers, instances, textures, cheap)}
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kind", choices=kinds, help=" ".join(f"{name}: {k.__doc__}" for name, k in kinds.items()))
    add("-o", "--output", required=True)
    add("--triangles", type=int, default=2_000_000)
    add("--region-size", default="512KB")
    add("--ferry", default=ROOT / "build/ferry")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="ferry-awkward-") as folder:
        scene = Scene(pathlib.Path(folder))
        source = scene.write(kinds[options.kind](scene, options.triangles))
        bake = [options.ferry, "bake", source, "-o", options.output]
        sys.exit(subprocess.run([*bake, "--region-size", options.region_size]).returncode)


if __name__ == "__main__":
    main()
