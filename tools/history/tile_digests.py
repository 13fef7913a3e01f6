"""Reduces an EXR file to a count and a digest for each tile, with only the standard library.

It reads what Ferry writes: 32-bit floats, in run-length coded scan lines or in deflated tiles. It
shares no code with Ferry's own reader.
"""

import hashlib
import io
import itertools
import struct
import zlib

TILE = 32
MAGIC = struct.pack("<i", 20000630)
FLOAT, RUN_LENGTH, ZIP = 2, b"\1", b"\3"
LAYOUT = ("channels", "compression", "dataWindow", "lineOrder", "tiles")


def digest_image(data):
    """Returns {window, channels, attributes, tiles}, or {error} if `data` is not a whole image.

    The tiles are in rows, each as [count, digest]. The count is None unless all its pixels have the
    same whole number of samples, and the digest is "" if every bit of the tile is zero. The
    attributes are digests too. The layer `denoised` is in none of those, and gives each tile's mean.
    """
    try:
        file = io.BytesIO(data)
        header = read_header(file)
        window, channels, rows = read_rows(file, header)
        samples = channels.index("samples")
    except (ValueError, KeyError, IndexError, struct.error, zlib.error) as error:
        return {"error": f"{type(error).__name__}: {error}"}
    width = window[2] - window[0]
    is_exact = [not name.startswith("denoised.") for name in channels]
    tiles, means = [], []
    for top, left in itertools.product(range(0, len(rows), TILE), range(0, width, TILE)):
        planes = [
            b"".join(
                row[4 * (channel * width + left) : 4 * (channel * width + min(left + TILE, width))]
                for row in rows[top : top + TILE]
            )
            for channel in range(len(channels))
        ]
        bits = b"".join(itertools.compress(planes, is_exact))
        if estimates := b"".join(plane for plane, exact in zip(planes, is_exact) if not exact):
            means.append(displayed_mean(estimates))
        tiles.append([uniform_count(planes[samples]), digest(bits) if any(bits) else ""])
    attributes = {name: digest(value) for name, value in header.items() if name not in LAYOUT}
    channels = list(itertools.compress(channels, is_exact))
    image = {"window": window, "channels": channels, "attributes": attributes, "tiles": tiles}
    return image | ({"denoised": means} if means else {})


def displayed_mean(floats):
    lights = [abs(light) for (light,) in struct.iter_unpack("<f", floats)]
    return sum((light / (1 + light)) ** (1 / 2.2) for light in lights) / len(lights)


def digest(bits):
    return hashlib.sha256(bits).hexdigest()[:16]


def uniform_count(plane):
    (first,) = struct.unpack_from("<f", plane)
    return int(first) if first.is_integer() and plane == plane[:4] * (len(plane) // 4) else None


def read_header(file):
    if file.read(8)[:4] != MAGIC:
        raise ValueError("not an EXR file")
    header = {}
    while name := read_name(file):
        read_name(file)
        header[name] = file.read(unpack(file, "<i")[0])
    return header


def read_rows(file, header):
    if header["compression"] != (ZIP if "tiles" in header else RUN_LENGTH):
        raise ValueError("not run-length coded lines, or deflated tiles")
    channels, listing = [], io.BytesIO(header["channels"])
    while name := read_name(listing):
        if unpack(listing, "<4i")[0] != FLOAT:
            raise ValueError(f"{name} is not of 32-bit floats")
        channels.append(name)

    x0, y0, x1, y1 = struct.unpack("<4i", header["dataWindow"])
    window = [x0, y0, x1 + 1, y1 + 1]
    if "tiles" in header:
        side = struct.unpack_from("<I", header["tiles"])[0]
        return window, channels, read_tiles(file, x1 + 1 - x0, y1 + 1 - y0, side, len(channels))
    row_bytes = 4 * len(channels) * (x1 + 1 - x0)
    rows = []
    for y, offset in enumerate(unpack(file, f"<{y1 + 1 - y0}Q"), y0):
        file.seek(offset)
        stated_y, size = unpack(file, "<2i")
        row = file.read(size) if size == row_bytes else decode(file.read(size))
        if stated_y != y or len(row) != row_bytes:
            raise ValueError(f"row {y} is damaged")
        rows.append(row)
    return window, channels, rows


def read_tiles(file, width, height, side, channels):
    """Returns the rows, as scan lines would have them."""
    rows = [bytearray(4 * channels * width) for _ in range(height)]
    corners = list(itertools.product(range(0, height, side), range(0, width, side)))
    for (top, left), offset in zip(corners, unpack(file, f"<{len(corners)}Q")):
        file.seek(offset)
        *place, size = unpack(file, "<5i")
        line, lines = 4 * min(side, width - left), min(side, height - top) * channels
        tile = file.read(size)
        tile = tile if size == line * lines else unfilter(zlib.decompress(tile))
        if place != [left // side, top // side, 0, 0] or len(tile) != line * lines:
            raise ValueError(f"the tile at {left},{top} is damaged")
        for number in range(lines):
            start = 4 * (number % channels * width + left)
            rows[top + number // channels][start : start + line] = tile[number * line :][:line]
    return rows


def decode(coded):
    """Runs of bytes."""
    deltas, at = bytearray(), 0
    while at < len(coded):
        if coded[at] < 128:
            deltas += coded[at + 1 : at + 2] * (coded[at] + 1)
            at += 2
        else:
            literal = 256 - coded[at]
            deltas += coded[at + 1 : at + 1 + literal]
            at += 1 + literal
    return unfilter(deltas)


def unfilter(deltas):
    """They are the differences of the even bytes, and then of the odd ones."""
    halves = bytes(itertools.accumulate(deltas, lambda last, delta: (last + delta - 128) & 255))
    row, middle = bytearray(len(halves)), (len(halves) + 1) // 2
    row[0::2], row[1::2] = halves[:middle], halves[middle:]
    return bytes(row)


def read_name(file):
    return b"".join(itertools.takewhile(bool, iter(lambda: file.read(1), b"\0"))).decode()


def unpack(file, layout):
    return struct.unpack(layout, file.read(struct.calcsize(layout)))
