"""ferry bake, from the outside: what it refuses, what it shares, and what it keeps in memory."""

import gzip
import json
import os
import resource
import subprocess

import numpy

from harness import FERRY, FerryTest, read_exr

CAMERA = 'LookAt 0 3 6  0 0 0  0 1 0 Camera "perspective" "float fov" 40\n'
WORLD = """
Texture "paint" "spectrum" "imagemap" "string filename" "paint.pfm"
Material "diffuse" "texture reflectance" "paint"
Shape "plymesh" "string filename" "ground.ply"
ObjectBegin "ball" Shape "sphere" "float radius" 0.5 ObjectEnd
ObjectInstance "ball"
"""
LAMP = """
AttributeBegin AreaLightSource "diffuse" Translate {} 3 0 Shape "sphere" "float radius" 0.2
Shape "trianglemesh" "point3 P" [0 1 0 1 1 0 0 1 1] AttributeEnd
"""


def ground(side):
    """A binary PLY file of side x side quads."""
    x, z = numpy.meshgrid(*[numpy.linspace(-2, 2, side + 1)] * 2)
    height = numpy.random.default_rng(1).random(x.shape) / side
    vertices = numpy.stack([x, height, z, 0 * x, 1 + 0 * x, 0 * x, x, z], axis=-1).astype("<f4")
    first = numpy.arange(x.size).reshape(x.shape)[:-1, :-1].ravel()
    faces = numpy.zeros(first.size, [("count", "u1"), ("corners", "<i4", 4)])
    faces["count"] = 4
    faces["corners"] = first[:, None] + [0, side + 1, side + 2, 1]
    header = [
        "ply\nformat binary_little_endian 1.0",
        f"element vertex {x.size}",
        *(f"property float {name}" for name in "x y z nx ny nz u v".split()),
        f"element face {first.size}\nproperty list uchar int vertex_indices\nend_header\n",
    ]
    return "\n".join(header).encode() + vertices.tobytes() + faces.tobytes()


class BakeTest(FerryTest):
    def scene(self, name, lights="", camera=CAMERA, world=WORLD):
        path = self.write(name, f"{camera}WorldBegin\n{lights}{world}")
        self.write(path.parent / "ground.ply", ground(100))
        self.write(path.parent / "paint.pfm", b"Pf\n1 1\n-1\n" + numpy.float32(0.5).tobytes())
        return name

    def blobs(self, folder):
        """All but the index, which holds the shots."""
        names = {path.name for path in (self.folder / folder / "blobs").glob("*/*")}
        names.remove(self.info(folder)["id"])
        return names

    def info(self, folder):
        return json.loads(self.ferry("info", folder, "--json").stdout)


class Sharing(BakeTest):
    def test_camera_and_lights_change_no_blob(self):
        self.scene("a/scene.pbrt", LAMP.format(0))
        lights = LAMP.format(1) + LAMP.format(2) + 'LightSource "point"\n'
        self.scene("far/away/night.pbrt", lights, "Scale -1 1 1 " + CAMERA)
        self.ferry("bake", "a/scene.pbrt", "-o", "one", "--region-size", "64KB", "--threads", 1)
        self.ferry("bake", self.folder / "far/away/night.pbrt", "-o", "two", "--region-size", "64KB")
        self.assertGreater(len(self.blobs("one")), 10)
        self.assertEqual(self.blobs("one"), self.blobs("two"))
        self.assertEqual([self.info("one")["name"], self.info("two")["name"]], ["a", "night"])
        self.assertEqual([shot["name"] for shot in self.info("one")["shots"]], ["default"])

    def test_a_scene_is_not_named_after_a_folder_for_its_format(self):
        self.scene("kitchen/pbrt/scene-v4.pbrt", LAMP.format(0))
        self.ferry("bake", "kitchen/pbrt/scene-v4.pbrt", "-o", "one")
        self.assertEqual(self.info("one")["name"], "kitchen")

    def test_several_files_become_shots(self):
        self.scene("day.pbrt", LAMP.format(0))
        self.scene("night.pbrt", LAMP.format(1) + LAMP.format(2))
        self.ferry("bake", "day.pbrt", "night.pbrt", "-o", "both")
        self.ferry("bake", "night.pbrt", "-o", "alone")
        self.assertEqual([shot["name"] for shot in self.info("both")["shots"]], ["day", "night"])
        small = ["--resolution", "32x24", "--spp", 2]
        self.ferry("render", "both", "--shot", "night", "-o", "both.exr", *small)
        self.ferry("render", "alone", "-o", "alone.exr", *small)
        self.ferry("diff", "both.exr", "alone.exr")

    def test_files_that_differ_in_more_are_refused(self):
        self.scene("a.pbrt")
        self.scene("moved.pbrt", "Translate 0 0 1e-3")
        self.assert_fails(["bake", "a.pbrt", "moved.pbrt", "-o", "out"], "moved.pbrt", "geometry")
        self.scene("repainted/b.pbrt")
        self.write("repainted/paint.pfm", b"Pf\n1 1\n-1\n" + numpy.float32(1).tobytes())
        self.assert_fails(["bake", "a.pbrt", "repainted/b.pbrt", "-o", "out"], "b.pbrt", "textures")

    def test_gzip_changes_nothing(self):
        self.ferry("bake", self.scene("a.pbrt"), "-o", "plain")
        self.write("ground.ply", gzip.compress(ground(100)))
        self.write("world.pbrt.gz", gzip.compress(WORLD.encode()))
        self.write("a.pbrt.gz", gzip.compress(f'{CAMERA}WorldBegin Import "world.pbrt.gz"'.encode()))
        self.ferry("bake", "a.pbrt.gz", "-o", "zipped")
        self.assertEqual(self.info("plain")["id"], self.info("zipped")["id"])

    def test_clang_bakes_the_same_scene(self):
        lights = LAMP.format(0) + 'LightSource "spot" "blackbody I" 3000 "float power" 9\n'
        metal = 'Rotate 17 1 2 3 Material "coatedconductor" Shape "cylinder" "float phimax" 100'
        self.scene("a.pbrt", lights, world=WORLD + metal)
        self.ferry("bake", "a.pbrt", "-o", "clang", program=self.clang_program())
        self.ferry("bake", "a.pbrt", "-o", "gcc")
        self.assertEqual(self.info("gcc")["id"], self.info("clang")["id"])


class Defaults(BakeTest):
    def test_a_shot_with_a_camera_and_lights_hears_nothing_of_the_files_lack_of_them(self):
        self.scene("a.pbrt", camera="", world='Shape "sphere"')
        camera, lights = '"camera": {"position": [0, 0, 5]}', '"lights": [{"type": "environment"}]'
        for keys, lacks in ((camera, ["light"]), (lights, ["camera"]), (f"{camera}, {lights}", [])):
            self.write("shot.json", f"{{{keys}}}")
            frame = ("--shot", "shot.json", "--resolution", "8x8", "-o", "a.exr")
            said = self.ferry("render", "a.pbrt", *frame).stderr
            self.assertEqual([it for it in ("camera", "light") if f"is no {it}" in said], lacks)

    def test_a_bare_model_is_framed_and_lit(self):
        model = 'Translate 5000 -70 30 Scale 9 9 9 Shape "plymesh" "string filename" "ground.ply"'
        self.scene("a.pbrt", camera="", world=model)
        said = self.ferry("bake", "a.pbrt", "-o", "out").stderr
        self.assertIn("a.pbrt: there is no camera", said)
        self.assertIn("a.pbrt: there is no light", said)
        self.ferry("render", "out", "-o", "a.exr", "--resolution", "64x36", "--spp", 4)
        image = read_exr(self.folder / "a.exr")
        covered = image["A"] > 0.99
        self.assertGreater(covered.mean(), 0.1)
        self.assertEqual(covered.sum(), covered[1:-1, 1:-1].sum())
        self.assertTrue(0.2 < image.luminance[covered].mean() < 0.9)

    def test_a_camera_that_is_only_moved_still_faces_the_scene(self):
        self.scene("a.pbrt")
        self.write("moved.json", json.dumps({"camera": {"position": [7, 4, 0]}}))
        options = ("--shot", "moved.json", "--resolution", "9x9", "--spp", 4)
        self.ferry("render", "a.pbrt", "-o", "a.exr", *options)
        self.assertEqual(read_exr(self.folder / "a.exr")["A"][4, 4], 1)

    def test_a_baked_emitter_counts_as_a_light(self):
        self.scene("a.pbrt", 'AreaLightSource "diffuse"')
        self.assertNotIn("no light", self.ferry("bake", "a.pbrt", "-o", "out").stderr)


class BadInput(BakeTest):
    def refuses(self, *mentions, **options):
        self.assert_fails(["bake", "a.pbrt", "-o", "out"], *mentions, **options)

    def test_missing_and_unknown_files(self):
        self.refuses("a.pbrt", "No such file")
        self.assert_fails(["bake", self.write("a.obj", ""), "-o", "out"], "a.obj", ".pbrt")

    def test_damaged_meshes(self):
        self.scene("a.pbrt")
        whole = ground(100)
        self.write("ground.ply", whole[:-5])
        self.refuses("a.pbrt:6", "ground.ply: byte", "face 9999", "cut short")
        self.write("ground.ply", whole[:-4] + numpy.int32(10201).tobytes())
        self.refuses("a.pbrt:6", "ground.ply: byte", "index 10201")
        self.write("ground.ply", gzip.compress(whole)[:-100])
        self.refuses("a.pbrt:6", "ground.ply: byte", "cut short")

    def test_a_damaged_texture(self):
        self.scene("a.pbrt")
        self.write("paint.pfm", b"Pf\n1 1\n-1\n" + numpy.float32("nan").tobytes())
        self.refuses("a.pbrt:4", "paint.pfm")

    def test_a_late_error_spares_the_old_scene(self):
        self.ferry("bake", self.scene("a.pbrt"), "-o", "out")
        self.scene("a.pbrt", world=WORLD + 'Include "a.pbrt"')
        self.refuses("a.pbrt:9", "include loop")
        self.scene("a.pbrt", world=WORLD + 'Shape "cone"')
        self.refuses("a.pbrt:9", "cone")

    def test_a_folder_that_only_looks_like_a_baked_scene_is_spared(self):
        self.scene("a.pbrt")
        shot = self.write("out/scene.json", '{"spp": 256}')
        self.refuses("something other than a baked scene")
        self.assertEqual(shot.read_text(), '{"spp": 256}')
        shot.unlink()
        self.ferry("bake", "a.pbrt", "-o", "out")
        self.write("out/blobs/metaballs.ply", "ply")
        self.refuses("something other than a baked scene")

    def test_a_disk_that_fills(self):
        self.scene("a.pbrt")
        self.write("ground.ply", ground(400))
        limit = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))
        self.refuses("cannot write", expect=1, preexec_fn=limit)


class Hulls(BakeTest):
    """Instances that all reach the outside of the scene's hull."""

    def bake_within(self, limit, most, shapes, placings):
        copies = "".join(f'AttributeBegin {placing} ObjectInstance "o" AttributeEnd\n' for placing in placings)
        self.write("a.pbrt", f'WorldBegin ObjectBegin "o" {shapes} ObjectEnd {copies}')
        set_limit = lambda: resource.setrlimit(limit, (most, most))
        self.ferry("bake", "a.pbrt", "-o", "out", "--threads", 2, preexec_fn=set_limit)

    def test_each_tree_of_a_forest_does_not_read_every_leaf(self):
        """It takes under a second, and took minutes."""
        random = numpy.random.default_rng(1)
        corners = random.uniform(-3, 3, (10_000, 1, 3)) + random.uniform(-0.1, 0.1, (10_000, 3, 3))
        leaves = "".join(f'Shape "trianglemesh" "point3 P" [{" ".join(map(str, p.ravel()))}]\n' for p in corners)
        places = random.uniform(0, 360, (30_000, 3))
        trees = (f"Translate {x} 0 {z} Rotate {turn} 1 3 0" for x, z, turn in places)
        self.bake_within(resource.RLIMIT_CPU, 100, leaves, trees)

    def test_the_points_of_a_dome_of_balls_do_not_all_wait_on_disk(self):
        ways = numpy.random.default_rng(1).normal(size=(6000, 3))
        ways *= 1000 / numpy.linalg.norm(ways, axis=1, keepdims=True)
        self.bake_within(resource.RLIMIT_FSIZE, 5_000_000, 'Shape "sphere"', (f"Translate {x} {y} {z}" for x, y, z in ways))


class Streaming(BakeTest):
    def test_one_mesh_larger_than_memory(self):
        self.scene("a.pbrt")
        self.write("ground.ply", ground(1500))
        self.assertGreater(os.path.getsize(self.folder / "ground.ply"), 100 << 20)
        # A child's peak starts from its parent's, so a small process in between measures it.
        bake = ["bake", "a.pbrt", "-o", "out", "--memory", "64MB", "--threads", 4]
        said = self.ferry("-f", "%M", FERRY, *bake, program="/usr/bin/time").stderr
        self.assertLess(int(said.split()[-1]), 64 << 10)
        self.assertGreater(self.info("out")["triangles"], 2 * 1500 * 1500)

    def peak_in_64_megabytes(self, source):
        """The result, and the most kilobytes that were resident."""
        bake = [FERRY, "bake", source, "-o", "out", "--memory", "64MB", "--threads", "2"]
        result = subprocess.run(["/usr/bin/time", "-f", "%M", *bake], cwd=self.folder, capture_output=True, text=True)
        return result, int(result.stderr.split()[-1])

    def test_very_many_named_materials_are_baked_within_memory_or_refused(self):
        triangle = 'Shape "trianglemesh" "point3 P" [{0} 0 0 {0} 0 1 {0} 1 0]\n'
        named = 'MakeNamedMaterial "m{0}" "string type" "diffuse" NamedMaterial "m{0}"\n' + triangle
        objects = 'ObjectBegin "o{0}"\n' + triangle + 'ObjectEnd ObjectInstance "o{0}"\n'
        cases = [(named, 12_000, True), (named, 35_000, False), (objects, 50_000, False)]
        cases += [('ObjectInstance "later{0}"\n', 150_000, False), ('CoordinateSystem "c{0}"\n', 400_000, False)]
        for record, count, fits in cases:
            with self.subTest(record, count=count):
                self.scene("a.pbrt", world="".join(map(record.format, range(count))))
                result, peak = self.peak_in_64_megabytes("a.pbrt")
                is_refused = result.returncode == 2 and "--memory" in result.stderr
                may_be_refused = not fits or "FERRY_SANITIZED" in os.environ
                self.assertTrue(result.returncode == 0 or (is_refused and may_be_refused), result.stderr)
                self.assert_memory_under(peak, 64 << 10)

    def test_very_many_gltf_meshes_are_not_all_planned_at_once(self):
        count = 15_000
        (self.folder / "a.bin").write_bytes(numpy.identity(3, numpy.float32).tobytes())
        document = {
            "asset": {"version": "2.0"},
            "buffers": [{"uri": "a.bin", "byteLength": 36}],
            "bufferViews": [{"buffer": 0, "byteLength": 36}],
            "accessors": [{"bufferView": 0, "componentType": 5126, "count": 3, "type": "VEC3"}],
            "meshes": [{"primitives": [{"attributes": {"POSITION": 0}}]}] * count,
            "nodes": [{"mesh": i, "translation": [i, 0, 0]} for i in range(count)],
        }
        result, peak = self.peak_in_64_megabytes(self.write("a.gltf", json.dumps(document)))
        if "FERRY_SANITIZED" not in os.environ:
            self.assertEqual(result.returncode, 0, result.stderr)
            self.assertEqual(self.info("out")["triangles"], count)
        self.assert_memory_under(peak, 64 << 10)
