"""Reduces a deep EXR file to a digest for each tile, with only the standard library and none of Ferry's code."""

import io
import itertools
import pathlib
import struct
import zlib
from typing import Any

from tile_digests import LAYOUT, TILE, digest, digest_image, read_header, unfilter, unpack

DEEP_SUFFIX = ".deep.exr"
CHANNELS = 3  # A, Z and ZBack, each of 32 bits.


def digest_file(name: str, data: bytes) -> dict[str, Any]:
    return digest_deep_image(data) if name.endswith(DEEP_SUFFIX) else dict(digest_image(data))


def take_images(file: pathlib.Path, keeps_files: bool = False) -> dict[str, Any]:
    """Returns the digests of the flat `image` and of the `deep` one beside it, for those that exist."""
    images = {}
    for kind, path in (("image", file), ("deep", file.with_suffix(DEEP_SUFFIX))):
        if path.exists():
            images[kind] = digest_file(path.name, path.read_bytes())
            if not keeps_files:
                path.unlink()
    return images


def digest_deep_image(data: bytes) -> dict[str, Any]:
    """Returns {window, attributes, tiles}, or {error} if `data` is not a whole deep image.

    The tiles are those of the flat image. A tile's digest is "" if it has no deep sample.
    """
    try:
        file = io.BytesIO(data)
        header = read_header(file)
        x0, y0, x1, y1 = struct.unpack("<4i", header["dataWindow"])
        width = x1 + 1 - x0
        rows = [read_row(file, offset, y, width) for y, offset in enumerate(unpack(file, f"<{y1 + 1 - y0}Q"), y0)]
    except (ValueError, KeyError, OverflowError, struct.error, zlib.error) as error:
        return {"error": f"{type(error).__name__}: {error}"}
    tiles = []
    for top, left in itertools.product(range(0, len(rows), TILE), range(0, width, TILE)):
        pixels = [pixel for row in rows[top : top + TILE] for pixel in row[left : left + TILE]]
        tiles.append(digest(b"".join(struct.pack("<i", len(pixel)) + pixel for pixel in pixels)) if any(pixels) else "")
    attributes = {name: digest(value) for name, value in header.items() if name == "channels" or name not in LAYOUT}
    return {"window": [x0, y0, x1 + 1, y1 + 1], "attributes": attributes, "tiles": tiles}


def read_row(file: io.BytesIO, offset: int, y: int, width: int) -> list[bytes]:
    """Returns the bits of each pixel's deep samples."""
    file.seek(offset)
    stated_y, packed_table_size, packed_size, size = unpack(file, "<i3Q")
    ends = struct.unpack(f"<{width}i", inflate(file.read(packed_table_size), 4 * width))
    samples = inflate(file.read(packed_size), size)
    plane = 4 * ends[-1]
    if stated_y != y or len(samples) != CHANNELS * plane:
        raise ValueError(f"row {y} is damaged")
    return [
        b"".join(samples[channel * plane + 4 * start : channel * plane + 4 * end] for channel in range(CHANNELS))
        for start, end in itertools.pairwise((0, *ends))
    ]


def inflate(packed: bytes, size: int) -> bytes:
    """EXR stores a block as it is if compression would not shrink it."""
    return packed if len(packed) == size else bytes(unfilter(zlib.decompress(packed)))
