"""The same files give the same scene, other files another, and files that change meanwhile an error."""

import fcntl
import os
import shutil
import signal
import subprocess

from local_farm import wait_until
from usd_stages import BINDS, UsdTest, at, bound, material, prim
from usd_volumes import box, volume

LOOK = """<materialx version="1.38">
<standard_surface name="leaf" type="surfaceshader"/>
<surfacematerial name="M" type="material"><input name="surfaceshader" type="surfaceshader" nodename="leaf"/></surfacematerial>
</materialx>"""
INSTANCE = prim("Xform", "copy", metadata="references = @./tree.usda@</tree>\ninstanceable = true")
PACK = """import sys
from pxr import Sdf
with Sdf.ZipFileWriter.CreateNew(sys.argv[1]) as package:
    for name in sys.argv[2:]:
        package.AddFile(name)
"""


class SameFiles(UsdTest):
    processors = 4

    def baked_id(self, stage, *options):
        self.ferry("bake", stage, "-o", "baked", *options)
        return self.info("baked")["id"]

    def test_an_asset_with_a_materialx_file_is_the_same_on_any_number_of_threads(self):
        self.write("look.mtlx", LOOK)
        crown = prim("Cube", "crown", bound("/tree/Materials/M"), metadata=BINDS)
        self.layer("tree.usda", prim("Xform", "tree", crown, metadata="references = @./look.mtlx@</MaterialX>"))
        self.layer("grove.usda", prim("Xform", "grove", INSTANCE))
        plots = (prim("Xform", f"plot{i}", at(3 * i, 0), metadata="payload = @./grove.usda@</grove>") for i in range(32))
        stage = self.stage(*plots)
        self.assertEqual(len({self.baked_id(stage, "--threads", threads) for threads in (1, 2, 4)}), 1)

    def test_moving_smoke_and_instances_are_the_same_in_any_folder_or_package(self):
        self.layer("here/tree.usda", prim("Xform", "tree", prim("Cone", "crown")))
        grids = [box((0, 0, 0), (1, 1, 1)), box((0, 0, 0), (1, 1, 1), (24.0, 0.0, 0.0), "vel")]
        camera = prim("Camera", "camera", "double shutter:open = 0", "double shutter:close = 0.5")
        self.layer("here/set.usda", camera, INSTANCE, volume(self.folder / "here", "smoke", grids))
        shutil.copytree(self.folder / "here", self.folder / "there")
        for package in ("../first.usdz", "../second.usdz"):
            files = "set.usda", "tree.usda", "smoke.vdb"
            subprocess.run([self.python, "-c", PACK, package, *files], cwd=self.folder / "here", check=True)
        stages = "here/set.usda", "there/set.usda", "first.usdz", "second.usdz"
        self.assertEqual([self.baked_id(stage) for stage in stages], [self.baked_id(stages[0])] * 4)

    def test_a_textured_instance_is_the_same_wherever_a_package_has_its_image(self):
        (self.folder / "bark.pfm").write_bytes(b"PF\n1 1\n-1\n" + bytes(12))
        image = prim("Shader", "image", 'uniform token info:id = "ND_image_color3"', "asset inputs:file = @./bark.pfm@", "color3f outputs:out")
        look = material("bark", "ND_standard_surface_surfaceshader", "color3f base_color.connect = </image.outputs:out>")
        self.layer("tree.usda", prim("Xform", "tree", prim("Cone", "crown")))
        self.layer("set.usda", image, look, prim("Xform", "grove", INSTANCE, bound("/bark"), metadata=BINDS))
        for package, *files in (("a.usdz", "tree.usda", "bark.pfm"), ("b.usdz", "bark.pfm", "tree.usda")):
            subprocess.run([self.python, "-c", PACK, package, "set.usda", *files], cwd=self.folder, check=True)
        self.assertEqual(len({self.baked_id(stage) for stage in ("set.usda", "a.usdz", "b.usdz")}), 1)

    def test_the_image_of_a_mtlx_file_is_the_same_in_any_package(self):
        self.write("bark.pfm", b"PF\n1 1\n-1\n" + bytes(12))
        image = '<image name="map" type="color3"><input name="file" type="filename" value="bark.pfm"/></image>'
        self.write("look.mtlx", LOOK.replace("/>", f'><input name="base_color" type="color3" nodename="map"/></standard_surface>{image}', 1))
        looks = prim("Scope", "looks", metadata="references = @./look.mtlx@</MaterialX>")
        self.layer("set.usda", looks, prim("Sphere", "crown", bound("/looks/Materials/M"), metadata=BINDS))
        subprocess.run([self.python, "-c", PACK, "a.usdz", "set.usda", "look.mtlx", "bark.pfm"], cwd=self.folder, check=True)
        self.assertEqual(self.baked_id("a.usdz"), self.baked_id("set.usda"))


class OtherFiles(UsdTest):
    def test_stages_that_swap_two_tinted_glasses_are_not_shots_of_one_scene(self):
        clear = "ND_open_pbr_surface_surfaceshader", "float transmission_weight = 1", "float transmission_depth = 1"
        tints = {"red": (1, 0.1, 0.1), "blue": (0.1, 0.1, 1)}
        glasses = [material(name, *clear, f"color3f transmission_color = {tint}") for name, tint in tints.items()]
        for file, names in (("a", ("red", "blue")), ("b", ("blue", "red")), ("c", ("red", "blue"))):
            cubes = (prim("Cube", f"cube{x}", at(3 * x, 0), bound(f"/{name}"), metadata=BINDS) for x, name in enumerate(names))
            self.layer(f"{file}.usda", *glasses, *cubes)
        self.assert_fails(("bake", "a.usda", "b.usda", "-o", "both"), "may differ only in camera and lights")
        self.ferry("bake", "a.usda", "c.usda", "-o", "both")


class ChangingFiles(UsdTest):
    def read_while(self, change, folder="latest"):
        """A lease on the stage's last payload has the reading wait there for the change."""
        for version, shape in (("v1", "Cone"), ("v2", "Cube")):
            self.layer(f"{version}/tree.usda", prim("Xform", "tree", prim(shape, "crown")))
        (self.folder / "latest").symlink_to("v1")
        self.layer("last.usda", prim("Xform", "last"))
        payloads = {"tree": f"{folder}/tree.usda", "last": "last.usda"}
        stage = self.stage(*(prim("Xform", name, metadata=f"payload = @./{file}@</{name}>") for name, file in payloads.items()))
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with open(self.folder / "last.usda") as last:
            fcntl.fcntl(last, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            reader = self.start("bake", stage, "-o", "baked", "--threads", 1)
            wait_until(lambda: fcntl.fcntl(last, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the reader")
            change()
        return reader.communicate()[1], reader.returncode

    def assert_refused(self, change):
        said, code = self.read_while(change)
        self.assertIn("latest/tree.usda: changed while it was being read", said)
        self.assertEqual(code, 2)

    def test_an_asset_that_is_saved_is_an_error(self):
        self.assert_refused(lambda: (self.folder / "v2/tree.usda").rename(self.folder / "v1/tree.usda"))

    def test_so_is_a_link_that_moves_to_another_version(self):
        def publish():
            (self.folder / "latest").unlink()
            (self.folder / "latest").symlink_to("v2")

        self.assert_refused(publish)

    def test_so_is_a_folder_that_is_renamed_into_its_place(self):
        def publish():
            (self.folder / "v1").rename(self.folder / "v0")
            (self.folder / "v2").rename(self.folder / "v1")

        said, code = self.read_while(publish, "v1")
        self.assertIn("v1/tree.usda: changed while it was being read", said)
        self.assertEqual(code, 2)

    def test_its_folder_may_be_given_other_times(self):
        said, code = self.read_while(lambda: os.utime(self.folder / "v1", (0, 0)), "v1")
        self.assertEqual(code, 0, said)

    def test_that_may_come_with_a_new_entry_in_the_folder_above(self):
        def publish():
            os.utime(self.folder / "v1", (0, 0))
            self.write("notes.txt", "")

        said, code = self.read_while(publish, "v1")
        with self.known_bug("publish-beside-an-asset-fails-a-reading", saying="changed while it was being read"):
            self.assertEqual(code, 0, said)

    def test_a_file_beside_it_may_change(self):
        said, code = self.read_while(lambda: self.write("v1/notes.txt", "approved"))
        self.assertEqual(code, 0, said)
