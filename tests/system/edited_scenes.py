"""Scenes of several kinds, edits to 1% of their triangles in one place, and what a push then costs."""

import contextlib
import dataclasses
import json
import re
import shutil

import numpy
from made_scenes import Gltf, lambert
from spanning_scene import FACE, HEADER

EDITS = ("moved", "removed", "added", "new mesh")
OPENING = """LookAt 50 60 -40  50 0 50  0 1 0
Camera "perspective"
WorldBegin
LightSource "infinite"
"""


@dataclasses.dataclass(frozen=True)
class Mesh:
    name: str
    vertices: numpy.ndarray  # Rows of x y z, and perhaps nx ny nz, and perhaps u v.
    triangles: numpy.ndarray
    second_uvs = None

    @property
    def positions(self):
        return self.vertices[:, :3]

    @property
    def normals(self):
        return self.vertices[:, 3:6] if self.vertices.shape[1] >= 6 else None

    @property
    def uvs(self):
        return self.vertices[:, -2:] if self.vertices.shape[1] in (5, 8) else None


@dataclasses.dataclass
class Scene:
    meshes: list
    write: callable  # Of a folder and the meshes. Returns the source file.
    region_size: str


def edited(meshes, edit, seed):
    """The edit is to the hundredth of all triangles that lies nearest to one drawn by lot."""
    centers = numpy.concatenate([mesh.positions[mesh.triangles].mean(axis=1) for mesh in meshes])
    distances = numpy.linalg.norm(centers - numpy.random.default_rng(seed).choice(centers), axis=1)
    radius = numpy.quantile(distances, 0.01)
    ends = numpy.cumsum([len(mesh.triangles) for mesh in meshes])
    result = []
    for mesh, near in zip(meshes, numpy.split(distances <= radius, ends)):
        if not near.any():
            result.append(mesh)
            continue
        used, renumbered = numpy.unique(mesh.triangles[near], return_inverse=True)
        lifted, patch = mesh.vertices[used], renumbered.reshape(-1, 3)
        lifted[:, 1] += radius / 5
        if edit == "moved":
            vertices = mesh.vertices.copy()
            vertices[used] = lifted
            result.append(Mesh(mesh.name, vertices, mesh.triangles))
        elif edit == "added":  # In front, so that every other vertex and triangle is renumbered.
            triangles = numpy.concatenate([patch, mesh.triangles + len(used)])
            result.append(Mesh(mesh.name, numpy.concatenate([lifted, mesh.vertices]), triangles))
        elif edit == "new mesh":
            result += [Mesh("new-" + mesh.name, lifted, patch), mesh]
        elif not near.all():
            result.append(Mesh(mesh.name, mesh.vertices, mesh.triangles[~near]))
    return result


def terrain(name, cells, corner=(0, 0), side=100):
    u, v = (axis.ravel() for axis in numpy.meshgrid(*[numpy.linspace(0, side, cells + 1)] * 2))
    x, z = u + corner[0], v + corner[1]
    vertices = numpy.stack([x, 3 * numpy.sin(x / 7) * numpy.cos(z / 5), z], axis=1).astype("<f4")
    row = cells + 1
    first = numpy.arange(len(u)).reshape(row, row)[:-1, :-1].reshape(-1, 1, 1)
    return Mesh(name, vertices, (first + [[0, row, 1], [1, row, row + 1]]).reshape(-1, 3))


def write_ply(path, mesh):
    names = ["x y z", "nx ny nz" * (mesh.normals is not None), "u v" * (mesh.uvs is not None)]
    properties = "".join(f"property float {name}\n" for name in " ".join(names).split())
    faces = numpy.empty(len(mesh.triangles), FACE)
    faces["count"], faces["corners"] = 3, mesh.triangles
    header = HEADER.format(vertices=len(mesh.vertices), properties=properties, faces=len(faces))
    path.write_bytes(header.encode() + mesh.vertices.astype("<f4").tobytes() + faces.tobytes())


def read_ply(path):
    header, _, body = path.read_bytes().partition(b"end_header\n")
    shape = int(re.search(rb"element vertex (\d+)", header)[1]), header.count(b"property float")
    vertices = numpy.frombuffer(body, "<f4", shape[0] * shape[1]).reshape(shape)
    return Mesh(path.stem, vertices, numpy.frombuffer(body, FACE, offset=vertices.nbytes)["corners"])


def write_pbrt(folder, shapes):
    (folder / "scene.pbrt").write_text(OPENING + "\n".join(shapes) + "\n")
    return folder / "scene.pbrt"


def as_plys(folder, meshes):
    for mesh in meshes:
        write_ply(folder / f"{mesh.name}.ply", mesh)
    return write_pbrt(folder, (f'Shape "plymesh" "string filename" "{m.name}.ply"' for m in meshes))


def as_text(folder, meshes):
    def text(array):
        return " ".join(map(str, array.ravel().tolist()))

    shape = 'Shape "trianglemesh" "point3 P" [{}] "integer indices" [{}]'
    return write_pbrt(folder, (shape.format(text(m.positions), text(m.triangles)) for m in meshes))


def as_instances(folder, meshes):
    """A bush at each triangle."""
    write_ply(folder / "bush.ply", terrain("bush", 8, side=0.2))
    spots = numpy.concatenate([mesh.positions[mesh.triangles].mean(axis=1) for mesh in meshes])
    bush = 'ObjectBegin "bush" Shape "plymesh" "string filename" "bush.ply" ObjectEnd'
    placed = (f'Identity Translate {x} {y} {z} ObjectInstance "bush"' for x, y, z in spots.tolist())
    return write_pbrt(folder, [bush, *placed])


def as_gltf(folder, meshes):
    scene = Gltf()
    for mesh in meshes:
        scene.add(mesh, lambert(0.5))
    return scene.write(folder)


def shuffled(mesh):
    return Mesh(mesh.name, mesh.vertices, numpy.random.default_rng(0).permutation(mesh.triangles))


def scattered_tiles(count):
    corners = numpy.random.default_rng(0).random((count, 2)) * 100
    return [terrain(str(index), 4, corner, 0.5) for index, corner in enumerate(corners)]


def pbrt_sample(sample, region_size):
    """One whose meshes are all PLY files in world space."""

    def write(folder, meshes):
        if (sample / "textures").exists() and not (folder / "textures").exists():
            (folder / "textures").symlink_to(sample / "textures")
        shutil.rmtree(folder / "models", ignore_errors=True)
        (folder / "models").mkdir()
        for mesh in meshes:
            write_ply(folder / "models" / f"{mesh.name}.ply", mesh)

        def shapes(line):
            names = (name for name in ("new-" + line[1], line[1]) if name in present)
            return "\n".join(line[0].replace(line[1], name) for name in names)

        present = {mesh.name for mesh in meshes}
        text = (sample / "scene-v4.pbrt").read_text()
        (folder / "scene.pbrt").write_text(re.sub(r'Shape "plymesh"\s.*models/(.*)\.ply.*', shapes, text))
        return folder / "scene.pbrt"

    return Scene(list(map(read_ply, sorted(sample.glob("models/*.ply")))), write, region_size)


def gltf_sample(path, region_size):
    """The meshes of one that has one buffer and packs its arrays, without their materials."""
    document = json.loads(path.read_text())
    buffer = (path.parent / document["buffers"][0]["uri"]).read_bytes()

    def array(index, width):
        accessor = document["accessors"][index]
        view = document["bufferViews"][accessor["bufferView"]]
        dtype = {5123: "<u2", 5125: "<u4", 5126: "<f4"}[accessor["componentType"]]
        start = view.get("byteOffset", 0) + accessor.get("byteOffset", 0)
        return numpy.frombuffer(buffer, dtype, accessor["count"] * width, start).reshape(-1, 3)

    def mesh_of(primitive):
        arrays = [array(primitive["attributes"][name], 3) for name in ("POSITION", "NORMAL")]
        return Mesh("", numpy.hstack(arrays), array(primitive["indices"], 1).astype(int))

    return Scene([mesh_of(m["primitives"][0]) for m in document["meshes"]], as_gltf, region_size)


MADE = {
    "one PLY": lambda: Scene([terrain("land", 450)], as_plys, "32KB"),
    "one PLY, shuffled": lambda: Scene([shuffled(terrain("land", 440))], as_plys, "32KB"),
    "one mesh as text": lambda: Scene([terrain("land", 300)], as_text, "32KB"),
    "one glTF mesh": lambda: Scene([terrain("land", 450)], as_gltf, "32KB"),
    "6,000 meshes": lambda: Scene(scattered_tiles(6000), as_text, "32KB"),
    "instances": lambda: Scene([terrain("land", 280)], as_instances, "32KB"),
}
SAMPLES = {
    "kitchen": lambda folder: pbrt_sample(folder, "64KB"),
    "coffee": lambda folder: pbrt_sample(folder, "32KB"),
    "ToyCar": lambda folder: gltf_sample(folder / "ToyCar.gltf", "32KB"),
}


@dataclasses.dataclass
class Cost:
    """In bytes, as `ferry push` tells it."""

    sent: float = 0
    baked: float = 0
    copied: float = 0

    @staticmethod
    def of(said):
        figures = re.findall(r"(Sent|baked|copied) ([\d.]+) (B|KB|MB|GB)", said)
        unit = {"B": 1, "KB": 1 << 10, "MB": 1 << 20, "GB": 1 << 30}
        return Cost(**{what.lower(): float(size) * unit[name] for what, size, name in figures})

    def shares_of(self, first):
        return [mine / its for mine, its in zip(dataclasses.astuple(self), dataclasses.astuple(first))]


def stored_blobs(farm):
    """The size of each file, by worker and blob."""
    sizes = {}
    for worker in farm.processes("worker"):
        for path in farm.folder.joinpath(worker["data_dir"]).glob("blobs/*"):
            with contextlib.suppress(FileNotFoundError):  # It has just been collected.
                sizes[worker["name"], path.name] = path.stat().st_size
    return sizes
