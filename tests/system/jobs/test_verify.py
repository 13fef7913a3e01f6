"""`ferry verify` on real farms, which hold the only copy of the scene."""

import ctypes
import ctypes.util
import json
import pathlib
import re
import shutil
import struct

import numpy
from farm import ALL_AOVS, FarmTest
from harness import read_exr, write_exr

FRAME = ("--resolution", "96x64", "--spp", 4)
TILES = 6


def checksum(data):
    xxhash = ctypes.CDLL(ctypes.util.find_library("xxhash"))
    xxhash.XXH3_64bits.restype = ctypes.c_uint64
    return struct.pack("<Q", xxhash.XXH3_64bits(bytes(data), ctypes.c_size_t(len(data))))


def swap_tiles(data_dir, a, b):
    """Gives each of two tiles the other's sums, under good checksums, as a bug in a worker might.
    tile_store.cpp describes the files."""
    for path in pathlib.Path(data_dir, "tiles").iterdir():
        data = bytearray(path.read_bytes())
        if not data:
            continue  # The worker was killed as it made this file.
        (count,) = struct.unpack_from("<Q", data)
        head_end = 8 + 24 * count
        state = head_end + 8
        for row in range(8, head_end, 24):
            tile, _, size = struct.unpack_from("<IIQ", data, row + 8)
            end = state + size
            if tile in (a, b):
                for name in (row, state):
                    struct.pack_into("<I", data, name + 8, a + b - tile)
                data[end - 8 : end] = checksum(data[state : end - 8])
            state = end
        data[head_end : head_end + 8] = checksum(data[8:head_end])
        path.write_bytes(data)


class Verify(FarmTest):
    processors = 3

    def setUp(self):
        super().setUp()
        self.start_farm(3)
        self.ferry("push", self.make_harbor(), "--name", "harbor")
        shutil.rmtree(self.folder / "baked")

    def finish(self, *command):
        self.ferry(*command, "-o", "farm.exr", "--stats", "stats.json")
        return json.loads((self.folder / "stats.json").read_text())["job"]

    def test_a_pixel_whose_samples_are_shared_among_threads_is_equal(self):
        job = self.finish("submit", "harbor", "--resolution", "16x8", "--spp", 100)
        self.assertIn("equal bit for bit", self.ferry("verify", job).stdout)

    def test_every_kind_of_job_is_equal(self):
        write_exr(self.folder / "sky.exr", dict(zip("RGB", numpy.random.default_rng(1).random((3, 16, 32)))))
        shot = json.loads(self.ferry("shot", "harbor").stdout)
        shot["lights"].append({"type": "environment", "image": "sky.exr", "group": "own"})
        self.write("shot.json", json.dumps(shot))
        options = ("--shot", "shot.json", *FRAME, "--crop", "7,9,80,50", *ALL_AOVS)
        job = self.finish("submit", "harbor", *options)
        (self.folder / "sky.exr").unlink()
        channels = len(read_exr(self.folder / "farm.exr").channels)
        self.assertIn(f"16 crops: {channels} channels", self.ferry("verify", job).stdout)

        refined = self.finish("refine", job, "--spp", 40)
        self.farm.kill(self.farm.processes("worker")[0])
        self.ferry("verify", refined, "--crops", 4, "--memory", "64MB")
        self.ferry("verify", refined, "--crops", 4, "--image", "farm.exr")
        self.ferry("verify", job, "--crops", 4, "--image", "farm.exr", expect=1)

    def test_wrong_tiles_on_the_workers_disks_are_caught(self):
        job = self.finish("submit", "harbor", *FRAME)
        self.ferry("verify", job, "--crops", TILES)
        self.farm.down()
        for worker in self.farm.processes("worker"):
            swap_tiles(worker["data_dir"], 1, 4)
        self.farm.up()
        self.ferry("wait", job, "-o", "wrong.exr")

        said = self.ferry("verify", job, "--crops", TILES, expect=1).stdout
        self.assertEqual(sorted(re.findall(r"of tile (\d+) differs", said)), ["1", "4"])
        self.assertIn(f"WRONG in 2 of {TILES} crops", said)

    def test_a_damaged_copy_of_each_blob_is_passed_over(self):
        job = self.finish("submit", "harbor", *FRAME)
        folder = pathlib.Path(self.farm.processes("worker")[0]["data_dir"], "blobs")
        for blob in folder.iterdir():
            with blob.open("r+b") as file:
                file.seek(blob.stat().st_size // 2)
                file.write(b"damaged")
        for _ in range(30):
            self.ferry("verify", job, "--crops", 1, "--crop-size", 1)

    def test_a_job_can_be_verified_after_its_scene_is_removed(self):
        job = self.finish("submit", "harbor", *FRAME)
        self.ferry("remove", "harbor")
        self.ferry("verify", job, "--crops", 1)

    def test_one_wrong_bit_in_a_file_is_named(self):
        job = self.finish("submit", "harbor", *FRAME)
        channels = read_exr(self.folder / "farm.exr").channels
        channels["G"].view(numpy.uint32)[41, 70] ^= 1
        write_exr(self.folder / "wrong.exr", channels)
        everything = ("--crops", TILES, "--crop-size", 32)
        said = self.ferry("verify", job, *everything, "--image", "wrong.exr", expect=1).stdout
        self.assertIn("channel G: 1 of 1024 pixels differ, first at 70,41", said)

    def test_it_gives_up_once_for_all_its_threads_if_the_scene_has_no_copy(self):
        job = self.finish("submit", "harbor", *FRAME)
        for worker in self.farm.processes("worker")[:2]:
            self.farm.kill(worker)
        verifying = self.start("verify", job, "--image", "farm.exr")
        self.assertEqual(verifying.wait(100), 75)

    def test_an_unfinished_job_is_refused_for_now(self):
        job = self.detach("harbor", "--resolution", "96x64", "--spp", 60000)
        self.assert_fails(["verify", job], "not done", expect=75)
