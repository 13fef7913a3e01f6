"""Source files of any size, shaped like a studio's: a pbrt file, PLY meshes, and nine tenths textures.

Each asset has four meshes of uneven sizes, and three textures: colour as a tiled half-float EXR,
normals as a tiled 16-bit TIFF, and roughness as an 8-bit PNG. All are deflated, and noisy enough to
compress as photographs do. An image is a patchwork of tiles that are compressed only once, so files
are made as fast as a disk takes them, and a file's size is known without making it.

That lets machines with no shared file system act as if they had one. Each makes the files that its
reader reads. The others get only their header, size and time, and are holes that take no disk.
"""

import concurrent.futures
import functools
import math
import os
import struct
import zlib

import numpy

TILE = 64
STRIP_ROWS = 16
POOL = 128
EPOCH = 1_600_000_000
MESHES_AN_ASSET = 4
SPACING = 10


def noise(random, height, width, grain):
    """Three channels from 0 to 1, with detail at every scale."""
    image = random.normal(0, grain, (height, width, 3)) + random.uniform(0.3, 0.6, 3)
    for size in (2, 4, 8, 16):
        coarse = random.normal(0, grain * math.sqrt(size), (height // size, width // size, 3))
        image += coarse.repeat(size, 0).repeat(size, 1)
    return image.clip(0, 1)


class Exr:
    ending, pool_width = "exr", lambda side: TILE

    @staticmethod
    def piece(random, width):
        raw = numpy.frombuffer(noise(random, TILE, width, 0.02).transpose(0, 2, 1).astype("<f2").tobytes(), "u1")
        split = numpy.concatenate([raw[0::2], raw[1::2]])
        return zlib.compress(numpy.concatenate([split[:1], numpy.diff(split) + 128]).astype("u1").tobytes(), 4)

    @staticmethod
    def head(side, sizes):
        def attribute(name, kind, value):
            return f"{name}\0{kind}\0".encode() + struct.pack("<i", len(value)) + value

        window = struct.pack("<4i", 0, 0, side - 1, side - 1)
        channels = b"".join(name + struct.pack("<xi4x2i", 1, 1, 1) for name in (b"B", b"G", b"R"))
        head = b"v/1\x01" + struct.pack("<i", 0x202)
        head += attribute("channels", "chlist", channels + b"\0")
        head += attribute("compression", "compression", b"\3")
        head += attribute("dataWindow", "box2i", window) + attribute("displayWindow", "box2i", window)
        head += attribute("lineOrder", "lineOrder", b"\0")
        head += attribute("pixelAspectRatio", "float", struct.pack("<f", 1))
        head += attribute("screenWindowCenter", "v2f", bytes(8))
        head += attribute("screenWindowWidth", "float", struct.pack("<f", 1))
        head += attribute("tiles", "tiledesc", struct.pack("<2IB", TILE, TILE, 0)) + b"\0"
        starts = len(head) + 8 * len(sizes) + numpy.cumsum(sizes + 20) - (sizes + 20)
        return head + starts.astype("<u8").tobytes(), 20 * len(sizes)

    @staticmethod
    def body(side, pieces):
        for number, piece in enumerate(pieces):
            yield struct.pack("<5i", number % (side // TILE), number // (side // TILE), 0, 0, len(piece))
            yield piece


class Tiff:
    ending, pool_width = "tif", lambda side: TILE

    @staticmethod
    def piece(random, width):
        slopes = (noise(random, TILE, width, 0.004) - 0.5) * 0.2
        texels = ((slopes + (0.5, 0.5, 0.9)) * 65535).astype("<u2")
        return zlib.compress(numpy.diff(texels, axis=1, prepend=numpy.uint16(0)).astype("<u2").tobytes(), 4)

    @staticmethod
    def head(side, sizes):
        count, arrays = len(sizes), 8 + 2 + 11 * 12 + 4
        tags = [(256, 1, side), (257, 1, side), (258, 1, 16), (259, 1, 8), (262, 1, 2), (277, 1, 3)]
        tags += [(317, 1, 2), (322, 1, TILE), (323, 1, TILE), (324, count, arrays), (325, count, arrays + 4 * count)]
        head = b"II*\0" + struct.pack("<IH", 8, len(tags))
        head += b"".join(struct.pack("<2H2I", tag, 4, length, value) for tag, length, value in tags) + bytes(4)
        starts = arrays + 8 * count + numpy.cumsum(sizes) - sizes
        return head + starts.astype("<u4").tobytes() + sizes.astype("<u4").tobytes(), 0

    @staticmethod
    def body(side, pieces):
        return pieces


class Png:
    ending, pool_width = "png", lambda side: side

    @staticmethod
    def chunk(kind, data):
        return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))

    @staticmethod
    def piece(random, width):
        """Some rows that refer to no others, as whole deflate blocks."""
        texels = (noise(random, STRIP_ROWS, width, 0.012) * 255).astype("u1")
        rows = numpy.diff(texels, axis=1, prepend=numpy.uint8(0)).astype("u1").reshape(STRIP_ROWS, -1)
        packer = zlib.compressobj(4, wbits=-15)
        return packer.compress(numpy.insert(rows, 0, 1, axis=1).tobytes()) + packer.flush(zlib.Z_FULL_FLUSH)

    @staticmethod
    def head(side, sizes):
        header = Png.chunk(b"IHDR", struct.pack(">2I5B", side, side, 8, 2, 0, 0, 0))
        return b"\x89PNG\r\n\x1a\n" + header + Png.chunk(b"IDAT", b"\x78\x5e"), 12 * len(sizes) + 18 + 12

    @staticmethod
    def body(side, pieces):
        checksum = 1
        for piece in pieces:
            checksum = zlib.adler32(inflated(piece), checksum)
            yield Png.chunk(b"IDAT", piece)
        yield Png.chunk(b"IDAT", b"\3\0" + struct.pack(">I", checksum)) + Png.chunk(b"IEND", b"")


@functools.cache
def inflated(piece):
    return zlib.decompressobj(-15).decompress(piece)


@functools.cache
def pool(form, width):
    random = numpy.random.default_rng(width)
    pieces = [form.piece(random, width) for _ in range(POOL)]
    return pieces, numpy.array([len(piece) for piece in pieces])


class Image:
    def __init__(self, name, form, side, seed):
        self.name, self.form, self.side, self.seed = f"textures/{name}.{form.ending}", form, side, seed
        self.weight, self.version = side * side, 0

    def layout(self):
        """Its header, its size, and a function that gives the rest."""
        pieces, sizes = pool(self.form, self.form.pool_width(self.side))
        count = self.side // STRIP_ROWS if self.form is Png else (self.side // TILE) ** 2
        chosen = numpy.random.default_rng([*self.seed, self.version]).integers(POOL, size=count)
        head, framing = self.form.head(self.side, sizes[chosen])
        size = len(head) + framing + int(sizes[chosen].sum())
        return head, size, lambda: self.form.body(self.side, [pieces[i] for i in chosen])


class Mesh:
    """A boulder with normals and texture coordinates."""

    def __init__(self, name, triangles, seed):
        self.name, self.side, self.seed = f"meshes/{name}.ply", max(4, math.isqrt(triangles // 2)), seed
        self.version = 0
        self.weight = self.layout()[1]

    def layout(self):
        vertices, faces = (self.side + 1) ** 2, 2 * self.side**2
        head = f"ply\nformat binary_little_endian 1.0\nelement vertex {vertices}\n"
        head += "".join(f"property float {name}\n" for name in "x y z nx ny nz u v".split())
        head += f"element face {faces}\nproperty list uchar int vertex_indices\nend_header\n"
        return head.encode(), len(head) + 32 * vertices + 13 * faces, self.body

    def body(self):
        random = numpy.random.default_rng([*self.seed, self.version])
        v, u = numpy.mgrid[0 : 1 : (self.side + 1) * 1j, 0 : 1 : (self.side + 1) * 1j].reshape(2, -1)
        height, turn = (0.02 + 0.96 * v) * math.pi, u * 2 * math.pi
        out = numpy.stack([numpy.sin(height) * numpy.cos(turn), numpy.cos(height), numpy.sin(height) * numpy.sin(turn)], 1)
        radius = 1 + sum(0.3 / waves * numpy.sin(out @ random.normal(0, waves, 3)) for waves in (2, 7, 30))
        yield numpy.column_stack([out * radius[:, None], out, u, v]).astype("<f4").tobytes()

        row = self.side + 1
        first = (numpy.arange(self.side)[:, None] * row + numpy.arange(self.side)).reshape(-1, 1)
        faces = numpy.zeros(2 * self.side**2, [("count", "u1"), ("corners", "<i4", 3)])
        faces["count"], faces["corners"] = 3, (first + (0, 1, row + 1, 0, row + 1, row)).reshape(-1, 3)
        yield faces.tobytes()


class StudioSource:
    def __init__(self, size, seed=0, typical_side=4096):
        self.images, self.meshes, self.bytes = [], [], 0
        random = numpy.random.default_rng(seed)
        assets = []
        while self.bytes < size:
            name = f"asset{len(assets):05}"
            side = int(typical_side * random.choice([0.5, 1, 2], p=[0.2, 0.7, 0.1]))
            maps = [("color", Exr, side), ("normal", Tiff, side), ("rough", Png, side // 2)]
            images = [Image(f"{name}_{use}", *rest, (seed, len(assets), i)) for i, (use, *rest) in enumerate(maps)]
            texture_bytes = sum(image.layout()[1] for image in images)
            triangles = random.dirichlet([1] * MESHES_AN_ASSET) * texture_bytes / 9 / 29
            meshes = [Mesh(f"{name}_{i}", int(count), (seed, len(assets), i)) for i, count in enumerate(triangles)]
            assets.append((name, images, meshes))
            self.images += images
            self.meshes += meshes
            self.bytes += texture_bytes + sum(mesh.weight for mesh in meshes)
        self.text = describe(assets, random)

    def share(self, reader, readers):
        """The files that `ferry push --reader` gives to one. See docs/importing.md."""
        orders = (sorted(files, key=lambda f: (-f.weight, f.name)) for files in (self.images, self.meshes))
        return [file for order in orders for file in order[reader:: readers]]

    def write(self, folder, reader=0, readers=1):
        """Brings the folder up to the files' versions, and returns the pbrt file."""
        own = set(self.share(reader, readers))
        for kind in ("textures", "meshes"):
            (folder / kind).mkdir(parents=True, exist_ok=True)
        (folder / "scene.pbrt").write_text(self.text)
        with concurrent.futures.ThreadPoolExecutor(min(8, os.cpu_count())) as threads:
            list(threads.map(lambda file: write_file(folder, file, file in own), self.images + self.meshes))
        return folder / "scene.pbrt"


def write_file(folder, file, is_whole):
    path = folder / file.name
    if path.exists() and path.stat().st_mtime == EPOCH + file.version:
        return
    head, size, body = file.layout()
    with open(path, "wb", buffering=1 << 20) as out:
        out.write(head)
        if is_whole:
            out.writelines(body())
            assert out.tell() == size, file.name
        out.truncate(size)
    os.utime(path, (EPOCH + file.version,) * 2)


def describe(assets, random):
    across = math.isqrt(len(assets) - 1) + 1
    width = across * SPACING
    lines = [
        f"LookAt {-0.1 * width} {0.25 * width} {-0.1 * width}  {width / 2} 0 {width / 2}  0 1 0",
        'Camera "perspective" "float fov" 45',
        'Film "rgb" "integer xresolution" 1920 "integer yresolution" 1080',
        "WorldBegin",
        'LightSource "infinite" "rgb L" [0.6 0.7 0.9]',
        'LightSource "distant" "point3 from" [1 2 0.5] "rgb L" [3 2.7 2.2]',
        f'Shape "bilinearmesh" "point3 P" [0 0 0  {width} 0 0  0 0 {width}  {width} 0 {width}]',
    ]
    for number, (name, (color, normal, rough), meshes) in enumerate(assets):
        lines += [
            f'Texture "{name}_color" "spectrum" "imagemap" "string filename" "{color.name}"',
            f'Texture "{name}_rough" "float" "imagemap" "string filename" "{rough.name}" "string encoding" "linear"',
            f'Material "coateddiffuse" "texture reflectance" "{name}_color" "texture roughness" "{name}_rough"',
            f'  "string normalmap" "{normal.name}"',
        ]
        for mesh in meshes:
            x, z = (numpy.array(divmod(number, across)) + random.uniform(0.15, 0.85, 2)) * SPACING
            scale = random.uniform(0.7, 2.2)
            lines += [
                f"AttributeBegin Translate {x:.3f} {0.7 * scale:.3f} {z:.3f} Scale" + f" {scale:.3f}" * 3,
                f'  Shape "plymesh" "string filename" "{mesh.name}" AttributeEnd',
            ]
    return "\n".join(lines) + "\n"
