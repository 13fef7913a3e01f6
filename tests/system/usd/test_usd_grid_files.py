"""Sound OpenVDB files render, whichever version wrote them and however their grids are named."""

import base64
import pathlib
import shutil
import struct
import zipfile
import zlib

import numpy
import pyopenvdb

from harness import FERRY
from usd_stages import CAMERA, UsdTest, at, bound, prim, shader
from usd_volumes import box, grid, scaled, smoke, volume, volume_material

# OpenVDB 13.0.0 wrote this. It has the voxels of `lump` twice: as the floats "density", and as the HalfGrid "halves".
VERSION_13 = zlib.decompress(
    base64.b64decode(
        "eNrt2j1v00AYB/CzCS0S0ARUhk4xCwzIQ4kT8JKW4rRTUSRepIrBujiX1pJfqti1koqhH4EvwoD4At35AqxMfAy4J760zgtEqEso/590eu4uz/"
        "kutuXpMXacd0z6LttdltPqtmM7jcZzc7Net8xn9mbL3G1ZO6Zlv3xh79pOrdayKVGXbVW2rogSPx1WZPdNXwi3F8Q8deuu5dYo7YO67rdHeTx9"
        "nMcVtZz27fmBcDudeOCGfHBTTmTCq/l3ZOe2ypqT6UcTmUWVcaYXh8d9kSR+HNF+Sdr3o8MHstcJ4sQznhjcS/1MGBkPTkRyb7ysKwI+FF1X/p"
        "Mu7eqOZ2iClmvF3biKa+PloQjdzjAVCR3Qj9KGdUt2Pn4uTR4uiwcikEc8idKJRHYjvx6lRzwUlycv3O6y7L6N/F7cD197PBD7/Dhfdb71d9HY"
        "nh/bv4mVmVi8GdrUk5geAwAAAAAAAAAAAAAAAAAAwD+ooqKu1UblD1ph7k9QOHC94fn+59YLHwb6MpQu5s63fi6w6NpXXc8OLg73sMTU6Q7UAa"
        "kkrSrf3x/tUcq84RkNzwgtqDY1tlfdfs/2yjp72m4Squk64kEmEirkGtXNyWHvsmzuiyqT+7qfx/BVHldUW6KyuUV1b5+uXPc2ebeWruwNRW8A"
        "AAAAAAAAAAAAAAAAAADXEIreAM8XZtwvfBh09UKM5prLVfJGZ9NnS94OCzVuFg0tMvXruvp1o+qYbKOss7U87RcFWlFJ"
    )
)


def lump(name="density"):
    made = box((0, 0, 0), (1, 1, 1), 1.5, name)
    made.transform = pyopenvdb.createLinearTransform(0.125)
    made.fill((8, 0, 0), (11, 7, 7), 0.25)
    made.fill((9, 3, 3), (9, 3, 3), 4)
    return made


class GridFiles(UsdTest):
    def setUp(self):
        super().setUp()
        self.file = self.folder / "lump.vdb"
        self.root = self.folder / self.stage(volume(self.folder, "lump", [lump()], bound("/smoke"), at(3, 1)), smoke("smoke", 1, 0, 1))
        self.text = self.root.read_text()
        self.expected = self.render(self.root, spp=64).rgb
        self.assertGreater(numpy.ptp(self.expected), 0.1)

    def assert_is_the_lump(self, name, index=0):
        """In a plain file, and in a package."""
        self.root.write_text(self.text.replace('token fieldName = "density"', f'token fieldName = "{name}"\nint fieldIndex = {index}'))
        with zipfile.ZipFile(self.folder / "all.usdz", "w") as package:
            for path in (self.root, self.file):
                package.write(path, path.name)
        for stage in (self.root, self.folder / "all.usdz"):
            numpy.testing.assert_allclose(self.render(stage, spp=64).rgb.mean(), self.expected.mean(), rtol=0.02)

    def refusal(self, **options):
        return self.ferry("render", self.root, "--shot", "shot.json", "-o", "out.exr", expect=2, **options).stderr

    def test_floats_and_halves_of_openvdb_13(self):
        self.file.write_bytes(VERSION_13)
        self.assert_is_the_lump("density")
        self.assert_is_the_lump("halves")

    def test_a_file_with_no_grids_is_empty(self):
        pyopenvdb.write(str(self.file), grids=[grid(numpy.zeros((1, 1, 1)))])
        self.expected = self.render(self.root, spp=64).rgb
        pyopenvdb.write(str(self.file), grids=[])
        self.assert_is_the_lump("density")

    def test_so_it_is_beside_fields_and_velocities_of_other_files(self):
        pyopenvdb.write(str(self.folder / "none.vdb"), grids=[])
        camera = CAMERA.replace("{", "{\ndouble shutter:close = 0.5")
        both = shader("sum", "ND_add_vector3", "float3 in1 <- a.out", "float3 in2 <- b.out")
        nodes = [shader("edf", "ND_uniform_edf", "color3f color <- sum.out"), both, *scaled("a", "aura", 1), *scaled("b", "density", 1)]

        def glow(*names):
            empty = [f'rel field:{name} = <{name}>\n{prim("OpenVDBAsset", name, "asset filePath = @./none.vdb@")}' for name in names]
            cloud = volume(self.folder, "lump", [lump()], bound("/fire"), at(3, 1), *empty)
            return self.emission(self.layer("fire.usda", camera, cloud, volume_material("fire", "token edf <- edf.out", nodes=nodes))).sum()

        self.assertGreater(alone := glow(), 0)
        for speeds in ["vel"], ["vel_x", "vel_y", "vel_z"]:
            numpy.testing.assert_allclose(glow("aura", *speeds), alone, rtol=0.1)

    def test_a_later_format_is_refused_by_its_version(self):
        self.file.write_bytes(VERSION_13[:8] + struct.pack("<I", 226) + VERSION_13[12:])
        self.assertIn("version 226", self.refusal())

    def test_grids_of_one_name_are_told_apart_by_their_index(self):
        for index in (0, 1):
            grids = [box((0, 0, 0), (2, 2, 2), 3)]
            grids.insert(index, lump())
            pyopenvdb.write(str(self.file), grids=grids)
            self.assert_is_the_lump("density", index)

    def test_a_name_that_looks_like_an_index_is_a_name(self):
        wanted = lump()
        wanted.name = "d[0]"
        pyopenvdb.write(str(self.file), grids=[box((0, 0, 0), (2, 2, 2), 3, "d"), wanted])
        self.assert_is_the_lump("d[0]")

    def test_a_grid_that_shares_a_tree_may_have_an_old_count_of_voxels(self):
        first = lump()
        first["file_voxel_count"] = 2**40
        second = first.copy()
        second.name = "heat"
        pyopenvdb.write(str(self.file), grids=[first, second])
        self.assert_is_the_lump("heat")

    def test_a_file_that_changes_while_it_is_read_is_refused(self):
        """The ferry-vdb beside this copy of the program touches the file, and then starts the real one."""
        copy = pathlib.Path(shutil.copy(FERRY, self.folder))
        self.write("ferry-vdb", f'#!/bin/sh\ntouch "{self.file}"\nexec "{FERRY.with_name("ferry-vdb")}" "$@"\n')
        copy.with_name("ferry-vdb").chmod(0o755)
        copy.with_name("wheels").symlink_to(FERRY.with_name("wheels"))
        self.assertRegex(self.refusal(program=copy), "lump.vdb.*changed")
