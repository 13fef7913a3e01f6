"""Writes a forest as a pbrt scene: large prototypes of very uneven size, under many scattered and
overlapping instances. At --scale 1 it has 20 GB of prototypes, before packing, under 20 million instances.

The source is a few hundred times smaller than that. A prototype is one file of leaves, placed many
times within a crown, and the forest is a few files of instances, placed many times over the ground.
Neither repetition survives the bake: every triangle and every instance is stored.
"""

import argparse
import json
import math
import pathlib

import numpy

FULL_BYTES = 20e9
FULL_INSTANCES = 20_000_000
LEAF_BYTES = 106  # Two triangles, before they are packed.
MOST_LEAVES_IN_A_FILE = 16384
PLOT_FILES = 16
SPACING = 1.6  # Between instances on average. A crown's radius is 0.5 to 2, so they overlap.
OPTICAL_DEPTH = 2.5  # How many leaves a ray through the middle of a crown can expect to meet.
FACE = numpy.dtype([("count", "u1"), ("corners", "<i4", 3)])


def in_unit_ball(random, count):
    directions = random.normal(size=(count, 3))
    directions /= numpy.linalg.norm(directions, axis=1, keepdims=True)
    return directions * random.random((count, 1)) ** (1 / 3)


def write_leaves(path, random, count, radius, side):
    """Square leaves that face every way, within a ball."""
    along = in_unit_ball(random, count)
    across = numpy.cross(along, in_unit_ball(random, count))
    along, across = (side * v / numpy.linalg.norm(v, axis=1, keepdims=True) for v in (along, across))
    uvs = numpy.array([[0, 0], [1, 0], [1, 1], [0, 1]])
    corners = radius * in_unit_ball(random, count)[:, None]
    corners = corners + (uvs[:, :1] - 0.5) * along[:, None] + (uvs[:, 1:] - 0.5) * across[:, None]
    vertices = numpy.hstack([corners.reshape(-1, 3), numpy.tile(uvs, (count, 1))]).astype("<f4")
    faces = numpy.empty(2 * count, FACE)
    faces["count"] = 3
    faces["corners"] = (4 * numpy.arange(count).reshape(-1, 1, 1) + [[0, 1, 2], [0, 2, 3]]).reshape(-1, 3)
    header = ["ply", "format binary_little_endian 1.0", f"element vertex {len(vertices)}"]
    header += [f"property float {name}" for name in "xyzuv"]
    header += [f"element face {len(faces)}", "property list uchar int vertex_indices", "end_header\n"]
    path.write_bytes("\n".join(header).encode() + vertices.tobytes() + faces.tobytes())


def prototype(folder, random, number, leaves, alpha):
    """A crown of radius 1 that stands on the origin, made of overlapping copies of one clump."""
    clumps = max(min(leaves // 16, 32), math.ceil(leaves / MOST_LEAVES_IN_A_FILE), 1)
    radius = min(1.2 / clumps ** (1 / 3), 1)
    side = math.sqrt(OPTICAL_DEPTH * 4 * math.pi / 3 / leaves)
    write_leaves(folder / f"clump{number}.ply", random, max(leaves // clumps, 1), radius, side)
    color = " ".join(f"{value:.2f}" for value in random.uniform((0.1, 0.3, 0.05), (0.5, 0.6, 0.2)))
    lines = [f'AttributeBegin ObjectBegin "p{number}"', f'Material "diffuse" "rgb reflectance" [{color}]']
    for x, y, z in in_unit_ball(random, clumps) * (1 - radius / 2):
        place = f"Translate {x:.5f} {y + 1:.5f} {z:.5f} Rotate {random.uniform(0, 360):.3f} 1 2 3"
        shape = f'Shape "plymesh" "string filename" "clump{number}.ply" {alpha}'
        lines.append(f"AttributeBegin {place} {shape} AttributeEnd")
    return [*lines, "ObjectEnd AttributeEnd"]


def write_plot(path, random, instances, side, prototypes):
    """Every prototype is as likely as any other, anywhere on the plot."""
    with path.open("w") as file:
        for _ in range(instances):
            x, z = random.uniform(-side / 2, side / 2, 2)
            size = 0.5 * 4 ** random.random()
            place = f"Translate {x:.3f} 0 {z:.3f} Rotate {random.uniform(0, 360):.1f} 0 1 0"
            place += f" Scale {size:.2f} {size * random.uniform(1, 1.5):.2f} {size:.2f}"
            file.write(f'AttributeBegin {place} ObjectInstance "p{random.integers(prototypes)}" AttributeEnd\n')


def plots(folder, random, instances, prototypes):
    """Returns the lines that place them, and the side of the forest."""
    rows = max(round(instances ** (1 / 2) / 80), 2)
    each = math.ceil(instances / rows**2)
    side = SPACING * math.sqrt(each)
    files = min(PLOT_FILES, rows**2)
    for number in range(files):
        write_plot(folder / f"plot{number}.pbrt", random, each, side, prototypes)
    lines = []
    for index in range(rows**2):
        x, z = ((place - (rows - 1) / 2) * side for place in divmod(index, rows))
        place = f"Translate {x:.3f} 0 {z:.3f} Rotate {90 * random.integers(4)} 0 1 0"
        lines.append(f'AttributeBegin {place} Include "plot{index % files}.pbrt" AttributeEnd')
    return lines, side * rows


def cut_out(folder):
    """Makes each leaf a disk. Returns the line that declares the mask, and a shape's parameter."""
    x, y = numpy.meshgrid(*[numpy.linspace(-1, 1, 64)] * 2)
    header = bytes([0, 0, 3, *[0] * 9, 64, 0, 64, 0, 8, 0])
    (folder / "leaf.tga").write_bytes(header + (255 * (x * x + y * y < 1)).astype("u1").tobytes())
    return 'Texture "leaf" "float" "imagemap" "string filename" "leaf.tga"', '"texture alpha" "leaf"'


def views(side):
    """The eye, the target and the field of view of each."""
    return {
        "wide": ((0, side / 4, -side * 0.55), (0, 0, -side / 10), 45),
        "narrow": ((0, 14, -30), (0, 2, 0), 20),
        "grazing": ((0, 7, -side * 0.4), (0, 0, 0), 40),
    }


def write_forest(folder, scale, prototypes=40, unevenness=1000, cut_outs=False, seed=1, instances=None):
    """Returns the path of the scene. Beside it is a shot file for each view, such as narrow.json."""
    folder.mkdir(parents=True, exist_ok=True)
    random = numpy.random.default_rng(seed)
    shares = unevenness ** -numpy.linspace(0, 1, prototypes)
    texture, alpha = cut_out(folder) if cut_outs else ("", "")
    body = [texture]
    for number, share in enumerate(shares / shares.sum()):
        body += prototype(folder, random, number, math.ceil(share * scale * FULL_BYTES / LEAF_BYTES), alpha)
    placed, side = plots(folder, random, instances or round(scale * FULL_INSTANCES), prototypes)
    ground = " ".join(f"{x * side} 0 {z * side}" for x, z in ((-1, -1), (-1, 1), (1, 1), (1, -1)))
    eye, target, fov = views(side)["wide"]
    start = [
        "LookAt {} {} {}  {} {} {}  0 1 0".format(*eye, *target),
        f'Camera "perspective" "float fov" {fov}',
        'Integrator "path" "integer maxdepth" 8',
        "WorldBegin",
        'LightSource "infinite" "rgb L" [0.4 0.5 0.7]',
        'LightSource "distant" "point3 from" [2 3 -1] "rgb L" [3 2.7 2.2]',
        'Material "diffuse" "rgb reflectance" [0.4 0.3 0.2]',
        f'Shape "trianglemesh" "point3 P" [{ground}] "integer indices" [0 1 2 0 2 3]',
    ]
    (folder / "forest.pbrt").write_text("\n".join(start + body + placed) + "\n")
    for name, view in views(side).items():
        camera = dict(zip(("position", "look_at", "fov"), view))
        (folder / f"{name}.json").write_text(json.dumps({"camera": camera}))
    return folder / "forest.pbrt"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("folder", type=pathlib.Path)
    add("--scale", type=float, default=0.001, help="the share of the full size")
    add("--instances", type=int, help="their number, if it is not to follow from the scale")
    add("--prototypes", type=int, default=40)
    add("--unevenness", type=float, default=1000, help="the largest prototype's size over the smallest's")
    add("--cut-outs", action="store_true", help="give every leaf an alpha mask")
    add("--seed", type=int, default=1)
    print(write_forest(**vars(parser.parse_args())))


if __name__ == "__main__":
    main()
