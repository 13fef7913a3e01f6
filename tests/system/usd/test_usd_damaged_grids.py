"""Any OpenVDB file is refused by its name, or renders to finite pixels.

The reader is a program of its own, around a library that has no coverage feedback, so this stands in for a fuzzer.
FERRY_RANDOM_SEEDS=FIRST-END chooses other seeds than the usual ones.
"""

import os
import struct

import numpy
import pyopenvdb

from harness import read_exr
from usd_stages import UsdTest, at, bound
from usd_volumes import box, grid, smoke, volume

SEEDS = range(*map(int, os.environ.get("FERRY_RANDOM_SEEDS", "0-24").split("-")))
AWKWARD = [struct.pack("<i", x) for x in (0, 1, -1, 4096, 2**20, 2**31 - 1, -(2**31))]
AWKWARD += [struct.pack(kind, x) for kind in ("<f", "<d") for x in (0, -1, 1e-30, 1e-4, 1e4, 3e38, numpy.inf, numpy.nan)]


def sound_grids():
    """Halves, tiles, vectors, a level set, and lattices that differ."""
    random = numpy.random.default_rng(0)
    density = box((0, 0, 0), (1, 1, 1))
    density.copyFromArray(random.random((6, 6, 6), numpy.float32), (8, 0, 0))
    density.saveFloatAsHalf = True
    heat = pyopenvdb.createLevelSetSphere(0.3, (1, 1, 1), voxelSize=0.15)
    heat.name = "heat"
    return [density, heat, grid(random.normal(0, 2, (4, 4, 4, 3)), "vel")]


def damaged(whole, seed):
    """Most of a file is the zeros of its masks, so it aims beside the other bytes."""
    random = numpy.random.default_rng(seed)
    content = bytearray(whole)
    places = numpy.flatnonzero(numpy.frombuffer(whole, numpy.uint8))
    for _ in range(random.integers(1, 3)):
        place = max(random.choice(places) - random.integers(8), 0)
        flipped = bytes([content[place] ^ 1 << random.integers(8)])
        patch = flipped if random.random() < 0.5 else AWKWARD[random.integers(len(AWKWARD))]
        content[place : place + len(patch)] = patch
    return content


class DamagedGrids(UsdTest):
    def test_each_is_refused_by_name_or_renders(self):
        stage = self.stage(volume(self.folder, "lump", sound_grids(), bound("/smoke"), at(3, 1)), smoke("smoke", 1, 1, 1, glow="heat"))
        whole = (self.folder / "lump.vdb").read_bytes()
        self.render(stage, shutter=1, spp=1)
        for seed in SEEDS:
            with self.subTest(seed=seed):
                self.write("lump.vdb", damaged(whole, seed))
                said = self.ferry("render", stage, "--shot", "shot.json", "--threads", 1, "-o", "out.exr", expect=None)
                self.assertIn(said.returncode, (0, 2), said.stderr)
                if said.returncode == 0:
                    self.assertTrue(numpy.isfinite(read_exr(self.folder / "out.exr").rgb).all())
                else:
                    self.assertIn("lump", said.stderr.partition("ferry: ")[2])
