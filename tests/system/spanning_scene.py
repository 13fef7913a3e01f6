"""A pbrt scene of any size in which every file spans the whole scene, and a measured bake.

No file can be baked before all have been read, which is the worst case for streaming.
"""

import dataclasses
import json
import subprocess

import numpy

CELLS = 16
PATCH_TRIANGLES = 2 * CELLS * CELLS
FACE = numpy.dtype([("count", "u1"), ("corners", "<i4", 3)])
HEADER = """ply
format binary_little_endian 1.0
element vertex {vertices}
{properties}element face {faces}
property list uchar int vertex_indices
end_header
"""


def write_patches(path, patches, seed):
    """Wavy squares with normals and UVs, anywhere in 2000 x 50 x 2000."""
    u, v = (axis.ravel() for axis in numpy.meshgrid(*[numpy.linspace(0, 1, CELLS + 1)] * 2))
    wave = 6 * (u + v)
    slope = -0.6 * numpy.cos(wave)
    patch = numpy.stack([5 * u, numpy.sin(wave) / 2, 5 * v, slope, 1 + 0 * u, slope, u, v], axis=1)
    vertices = numpy.tile(patch.astype("<f4"), (patches, 1, 1))
    vertices[:, :, :3] += numpy.random.default_rng(seed).random((patches, 1, 3)) * (2000, 50, 2000)

    row = CELLS + 1
    first = numpy.arange(len(u)).reshape(row, row)[:-1, :-1].reshape(-1, 1, 1)
    corners = (first + [[0, row, 1], [1, row, row + 1]]).reshape(-1, 3)
    faces = numpy.empty(patches * PATCH_TRIANGLES, FACE)
    faces["count"] = 3
    faces["corners"] = (corners + len(u) * numpy.arange(patches).reshape(-1, 1, 1)).reshape(-1, 3)

    properties = "".join(f"property float {name}\n" for name in "x y z nx ny nz u v".split())
    with open(path, "wb") as file:
        header = HEADER.format(vertices=patches * len(u), properties=properties, faces=len(faces))
        file.write(header.encode())
        vertices.tofile(file)
        faces.tofile(file)


def write_scene(folder, triangles, files, instanced=False):
    """Returns the pbrt file. If `instanced`, all the geometry is one object, placed twice."""
    side = 256
    texels = numpy.random.default_rng(0).random((side, side, 3)).astype("<f4")
    (folder / "paint.pfm").write_bytes(f"PF\n{side} {side}\n-1\n".encode() + texels.tobytes())
    shapes = []
    for index in range(files):
        write_patches(folder / f"{index}.ply", triangles // files // PATCH_TRIANGLES, index)
        shapes.append(f'Shape "plymesh" "string filename" "{index}.ply"')
    if instanced:
        place = 'ObjectInstance "all"'
        shapes = ['ObjectBegin "all"', *shapes, "ObjectEnd", place, "Translate 0 60 0", place]
    lines = [
        "LookAt 1000 400 -200  1000 0 1000  0 1 0",
        'Camera "perspective"',
        "WorldBegin",
        'LightSource "infinite"',
        'Texture "paint" "spectrum" "imagemap" "string filename" "paint.pfm"',
        'Material "diffuse" "texture reflectance" "paint"',
    ]
    path = folder / "spanning.pbrt"
    path.write_text("\n".join(lines + shapes) + "\n")
    return path


@dataclasses.dataclass
class Bake:
    wall_s: float
    cpu_s: float
    peak_bytes: int
    info: dict


def measure_bake(ferry, source, output, *options):
    # A child's peak starts from that of the process that forked it, so a small one must.
    command = ["/usr/bin/time", "-f", "%e %U %S %M", ferry, "bake", source, "-o", output, *options]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode != 0:
        raise AssertionError(result.stderr)
    wall, user, system, kilobytes = map(float, result.stderr.splitlines()[-1].split())
    info = json.loads(subprocess.check_output([ferry, "info", output, "--json"]))
    return Bake(wall, user + system, int(kilobytes) * 1024, info)
