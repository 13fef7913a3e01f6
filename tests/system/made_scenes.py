"""Small scenes whose right answer is known, written as glTF files with a shot beside them."""

import dataclasses
import json
import math

import numpy
import OpenImageIO
from harness import FerryTest, read_exr


def translate(*offset):
    matrix = numpy.eye(4)
    matrix[:3, 3] = offset
    return matrix


def scale(*factors):
    return numpy.diag([*numpy.broadcast_to(factors, 3), 1.0])


def rotate(degrees, *axis):
    turn = numpy.cross(numpy.eye(3), axis / numpy.linalg.norm(axis))
    angle = math.radians(degrees)
    matrix = numpy.eye(4)
    matrix[:3, :3] += math.sin(angle) * turn + (1 - math.cos(angle)) * turn @ turn
    return matrix


def shear(amount):
    matrix = numpy.eye(4)
    matrix[0, 1] = amount
    return matrix


def moved(matrix, points):
    return numpy.asarray(points, float) @ matrix[:3, :3].T + matrix[:3, 3]


@dataclasses.dataclass
class Shape:
    positions: numpy.ndarray
    triangles: numpy.ndarray
    uvs: numpy.ndarray = None
    normals: numpy.ndarray = None
    second_uvs: numpy.ndarray = None

    def inside_out(self):
        return dataclasses.replace(self, triangles=self.triangles[:, ::-1])


def grid(cells, position_of):
    """A patch of 2 x cells x cells triangles; `position_of` takes arrays of u and v."""
    u, v = (a.ravel() for a in numpy.meshgrid(*2 * [numpy.linspace(0, 1, cells + 1)]))
    first = numpy.arange((cells + 1) ** 2).reshape(cells + 1, -1)[:-1, :-1].reshape(-1, 1)
    triangles = (first + [0, cells + 1, cells + 2, 0, cells + 2, 1]).reshape(-1, 3)
    return Shape(numpy.stack(position_of(u, v), -1), triangles, numpy.stack([u, v], -1))


def square(cells=1):
    """From -1 to 1, facing +y. The image's right is +x, and its top is -z."""
    return grid(cells, lambda u, v: (2 * u - 1, 0 * u, 2 * v - 1))


def ball(cells=16):
    def position_of(u, v):
        around, ring = -2 * math.pi * (u % 1), numpy.sin(math.pi * (v % 1))
        return ring * numpy.cos(around), numpy.cos(math.pi * v), ring * numpy.sin(around)

    return grid(cells, position_of)


def cube(cells=1):
    """Closed, from -1 to 1."""
    face = square(cells)
    turns = [rotate(a, 1, 0, 0) for a in (0, 90, 180, 270)] + [rotate(a, 0, 0, 1) for a in (90, 270)]
    return Shape(
        numpy.concatenate([moved(turn.round(), face.positions + (0, 1, 0)) for turn in turns]),
        numpy.concatenate([face.triangles + i * len(face.positions) for i in range(6)]),
        numpy.tile(face.uvs, (6, 1)),
    )


def lambert(albedo, emission=0, alpha=1):
    emission = numpy.broadcast_to(emission, 3).astype(float)
    return {
        "pbrMetallicRoughness": {
            "baseColorFactor": [*numpy.broadcast_to(albedo, 3).tolist(), alpha],
            "metallicFactor": 0,
        },
        "alphaMode": "OPAQUE" if alpha == 1 else "BLEND",
        "emissiveFactor": (emission / (emission.max() or 1)).tolist(),
        "extensions": {
            "KHR_materials_specular": {"specularFactor": 0},
            "KHR_materials_emissive_strength": {"emissiveStrength": emission.max()},
        },
    }


def metal(roughness):
    return {"pbrMetallicRoughness": {"roughnessFactor": roughness}}


def glass(roughness=0):
    return {
        "pbrMetallicRoughness": {"metallicFactor": 0, "roughnessFactor": roughness},
        "extensions": {
            "KHR_materials_transmission": {"transmissionFactor": 1},
            "KHR_materials_volume": {"thicknessFactor": 1},
        },
    }


class Gltf:
    def __init__(self):
        self.lists = {}
        self.buffer = bytearray()
        self.images = []

    def add(self, shape, material, *matrices, instanced=False, name=None):
        """More than one matrix makes instances; so does `instanced`, even for one."""
        arrays = {"POSITION": shape.positions, "TEXCOORD_0": shape.uvs, "NORMAL": shape.normals}
        arrays["TEXCOORD_1"] = shape.second_uvs
        primitive = {
            "attributes": {k: self._accessor(a, "<f4") for k, a in arrays.items() if a is not None},
            "indices": self._accessor(shape.triangles.reshape(-1, 1), "<u4"),
            "material": self._append("materials", material),
        }
        mesh = self._append("meshes", {"primitives": [primitive]})
        for matrix in matrices or [numpy.eye(4)]:
            node = {"mesh": mesh, "matrix": matrix.T.ravel().tolist()} | ({"name": name} if name else {})
            if instanced:
                attributes = {"TRANSLATION": self._accessor(numpy.zeros((1, 3)), "<f4")}
                node["extensions"] = {"EXT_mesh_gpu_instancing": {"attributes": attributes}}
            self._append("nodes", node)
        return self

    def texture(self, pixels):
        """From bytes [row, column, channel]. It is clamped at its edges."""
        self.images.append(numpy.asarray(pixels, numpy.uint8))
        return self.texture_file(f"image{len(self.images) - 1}.png")

    def texture_file(self, uri):
        source = self._append("images", {"uri": uri})
        sampler = self._append("samplers", {"wrapS": 33071, "wrapT": 33071})
        return {"index": self._append("textures", {"source": source, "sampler": sampler})}

    def write(self, folder):
        for number, pixels in enumerate(self.images):
            assert OpenImageIO.ImageBuf(pixels).write(str(folder / f"image{number}.png"))
        (folder / "scene.bin").write_bytes(self.buffer)
        document = self.lists | {
            "asset": {"version": "2.0"},
            "buffers": [{"uri": "scene.bin", "byteLength": len(self.buffer)}],
            "scenes": [{"nodes": list(range(len(self.lists["nodes"])))}],
        }
        (folder / "scene.gltf").write_text(json.dumps(document))
        return folder / "scene.gltf"

    def _append(self, kind, item):
        self.lists.setdefault(kind, []).append(item)
        return len(self.lists[kind]) - 1

    def _accessor(self, array, dtype):
        data = array.astype(dtype).tobytes()
        view = {"buffer": 0, "byteOffset": len(self.buffer), "byteLength": len(data)}
        self.buffer += data
        accessor = {
            "bufferView": self._append("bufferViews", view),
            "componentType": 5126 if dtype == "<f4" else 5125,
            "count": len(array),
            "type": ["SCALAR", "VEC2", "VEC3"][array.shape[1] - 1],
        }
        return self._append("accessors", accessor)


def camera(position, look_at, up=(0, 1, 0), where=numpy.eye(4), **more):
    position, look_at = moved(where, [position, look_at]).tolist()
    return {"position": position, "look_at": look_at, "up": (where[:3, :3] @ up).tolist()} | more


def with_speck_opposite(scene, where):
    """Keeps the baker from moving the origin to a scene that lies far from it."""
    return scene.add(cube(), lambert(0), translate(*-where[:3, 3]) @ scale(0.5))


class MadeSceneTest(FerryTest):
    def write_shot(self, **shot):
        text = json.dumps({"lights": []} | shot, default=lambda array: array.tolist())
        return self.write("shot.json", text)

    def render(self, scene, *options, program=None, **shot):
        """`scene` is a Gltf or a path. Keywords make a shot file."""
        path = scene.write(self.folder) if isinstance(scene, Gltf) else scene
        if shot:
            options += ("--shot", self.write_shot(**shot))
        if "--threads" not in options:
            options += ("--threads", self.processors)
        how = {"program": program} if program else {}
        self.ferry("render", path, "-o", "out.exr", *options, **how)
        return read_exr(self.folder / "out.exr")
