"""What `ferry render` writes, and what it says when it cannot."""

import json
import os
import resource
import signal
import time

import numpy
from made_scenes import Gltf, MadeSceneTest, camera, lambert, scale, square, translate

SHOT = {
    "camera": camera((0, 3, 0), (0, 0, 0), (0, 0, -1), orthographic_height=4),
    "filter": {"shape": "box", "radius": 0.5},
    "lights": [{"type": "environment"}],
    "resolution": (64, 64),
    "spp": 4,
}


class RenderTest(MadeSceneTest):
    def setUp(self):
        super().setUp()
        scene = Gltf()
        material = lambert((0.25, 0.5, 0.75))
        white = scene.texture(numpy.full((1, 1, 3), 255))
        material["pbrMetallicRoughness"]["baseColorTexture"] = white
        # It covers the left half of the frame, and half of the next column.
        scene.add(square(8), material, translate(1 / 32 - 4, 1, 0) @ scale(4))
        self.source = scene.write(self.folder)
        self.ferry("bake", self.source, "-o", "baked")
        self.command = ["render", "baked", "-o", "out.exr", "--shot", self.write_shot(**SHOT)]


class Output(RenderTest):
    def test_channels_and_header(self):
        image = self.render("baked", "--aovs", "albedo,normal,depth", "--seed", 77, **SHOT)
        on_surface = {"A": 1, "albedo.R": 0.25, "albedo.G": 0.5, "albedo.B": 0.75}
        on_surface |= {"normal.X": 0, "normal.Y": 1, "normal.Z": 0}
        self.assertEqual(set(image.channels), {*"RGB", *on_surface, "depth.Z", "samples"})
        coverage = numpy.tile(numpy.clip(32.5 - numpy.arange(64), 0, 1), (64, 1))
        for name, value in on_surface.items():
            numpy.testing.assert_allclose(image[name], value * coverage, atol=1e-6, err_msg=name)
        numpy.testing.assert_array_equal(image["depth.Z"], 2 * (coverage > 0))
        numpy.testing.assert_array_equal(image["samples"], 4)
        numpy.testing.assert_array_equal(image.rgb[:, 33:], 1)

        scene_id = json.loads((self.folder / "baked/scene.json").read_text())["id"]
        header = [image.attributes[f"ferry:{key}"] for key in ("scene", "seed", "samples")]
        self.assertEqual(header, [scene_id, "77", "4"])
        self.assertEqual(json.loads(image.attributes["ferry:camera"])["position"], [0, 3, 0])

    def test_the_header_has_the_camera_of_the_picture(self):
        motion = {"position": [4, 0, 0], "via": [{"time": 0.5, "position": [1, 0, 0]}]}
        camera = SHOT["camera"] | {"near_clip": 0.5, "far_clip": 9.75, "motion": motion}

        def header(*shutter_range):
            image = self.render("baked", **SHOT | {"camera": camera, "shutter_range": shutter_range})
            return json.loads(image.attributes["ferry:camera"])

        whole, part, instant = header(0, 1), header(0.25, 0.75), header(0.5, 0.5)
        self.assertEqual((whole["near_clip"], whole["far_clip"], whole["motion"]["position"]), (0.5, 9.75, [4, 0, 0]))
        self.assertEqual((part["position"], part["motion"]["position"]), ([0.5, 3, 0], [2, 0, 0]))
        self.assertEqual([(key["time"], key["position"]) for key in part["motion"]["via"]], [(0.5, [0.5, 0, 0])])
        self.assertEqual((instant["position"], instant.get("motion")), ([1, 3, 0], None))

    def test_stats(self):
        self.render("baked", "--bounces", 0, "--stats", "stats.json", "--no-merged-tree", **SHOT)
        stats = json.loads((self.folder / "stats.json").read_text())
        self.assertEqual((stats["paths"], stats["rays"]), (64 * 64 * 4, 64 * 64 * 4))
        self.assertAlmostEqual(stats["region_visits"]["total"] / stats["rays"], 0.5, delta=0.03)
        self.assertEqual(stats["region_visits"]["hottest_5_percent_share"], 1)
        self.assertTrue(0 < stats["tracing_s"] < stats["wall_s"])
        self.assertTrue(0 < stats["tracing_cpu_s"] < stats["cpu_s"])
        self.assertGreater(stats["texture_bytes"], 0)

    def test_a_source_file_leaves_nothing_behind_even_if_interrupted(self):
        temporary = self.folder / "temporary"
        temporary.mkdir()
        before = self.files()
        environment = os.environ | {"TMPDIR": str(temporary)}
        command = ["render", self.source, "-o", "out.exr", "--threads", 1]
        process = self.start(*command, "--spp", 65536, env=environment)
        while not list(temporary.glob("*/scene/scene.json")):
            self.assertIsNone(process.poll())
            time.sleep(0.01)
        process.send_signal(signal.SIGINT)
        process.communicate(timeout=60)
        self.assertEqual(self.files(), before)

        self.ferry(*command, "--resolution", "8x8", env=environment)
        self.assertEqual(self.files(), sorted([*before, "out.exr"]))


class Errors(RenderTest):
    def test_any_blob_that_is_corrupt_cut_short_or_missing(self):
        blobs = sorted((self.folder / "baked/blobs").glob("*/*"))
        self.assertEqual(len(blobs), 3, "the index, a region and a texture")
        for blob in blobs:
            whole = blob.read_bytes()
            middle = len(whole) // 2
            flipped = whole[:middle] + bytes([whole[middle] ^ 1]) + whole[middle + 1 :]
            for damage in (flipped, whole[:middle], b"", None):
                with self.subTest(blob=blob.name, size=damage and len(damage)):
                    blob.unlink() if damage is None else blob.write_bytes(damage)
                    self.assert_fails(self.command, blob.relative_to(self.folder))
            blob.write_bytes(whole)

    def test_what_is_not_a_scene(self):
        self.assert_fails(["render", "absent.pbrt", "-o", "out.exr"], "absent.pbrt")
        self.assert_fails(["render", "scene.bin", "-o", "out.exr"], "scene.bin", "neither")
        for text in ("", "[1]", '{"format": "ferry-scene-0"}'):
            self.write("baked/scene.json", text)
            self.assert_fails(self.command, "baked/scene.json")

    def test_an_output_that_cannot_be_written_is_reported_before_rendering(self):
        days = ["render", "baked", "--spp", 65536, "--resolution", "4000x4000", "--threads", 1]
        self.assert_fails([*days, "-o", "absent/out.exr"], "absent/out.exr", expect=1)
        (self.folder / "taken.exr").mkdir()
        self.assert_fails([*days, "-o", "taken.exr"], "taken.exr", "folder")
        self.assert_fails([*days, "-o", "out.jpg"], "out.jpg", ".exr", ".png")
        self.assert_fails([*days, "-o", "out.exr", "--stats", "absent/s"], "absent/s", expect=1)

    def test_stats_replace_neither_a_pipe_nor_a_link_to_a_stream_nor_the_image(self):
        os.mkfifo(self.folder / "pipe")
        self.assert_fails([*self.command, "--stats", "pipe"], "pipe or a device")
        (self.folder / "stdout").symlink_to("/proc/self/fd/1")
        with open(self.folder / "said", "w") as said:
            self.assert_fails([*self.command, "--stats", "stdout"], "pipe or a device", stdout=said)
        self.assert_fails([*self.command, "--stats", "./out.exr"], "would replace the image")

    def test_an_option_of_importing_that_would_be_ignored_is_refused(self):
        farm = ("--farm", "http://127.0.0.1:1", "--patience", 0)
        of_usd = [("--camera", "/close"), ("--variant", "paint=blue")]
        commands = [self.command, ["info", "baked"], ["push", "baked", *farm]]
        commands += [[verb, "car", "--shot", "s.json", *farm] for verb in ("submit", "live", "shot")]
        for option in [*of_usd, ("--time", 10), ("--animation", "walk"), ("--fps", 30)]:
            for command in commands:
                self.assert_fails([*command, *option], f"{option[0]} needs")
        for option in of_usd:
            self.assert_fails(["bake", self.source, "-o", "out", *option], f"{option[0]} needs")

    def test_a_disk_that_fills_keeps_the_older_image(self):
        def limit_files():
            resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))

        older = self.write("out.exr", "older")
        self.assert_fails(self.command, "out.exr", expect=1, preexec_fn=limit_files)
        self.assertEqual(older.read_text(), "older")
