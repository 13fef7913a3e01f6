"""The frames of one command, and the tasks of one launch, are of one version of all that they read."""

import contextlib
import json
import os
import time
import unittest.mock

from local_farm import wait_until
from sequences import SequenceTest
from usd_stages import UsdTest, bound, material, prim, shader, square

TINY = ("--resolution", "16x8", "--spp", 1)
CHANGED = "has changed since the sequence began"
SUN = prim("DistantLight", "sun")
FADING = square("fading", 3, 0, "float[] primvars:displayOpacity.timeSamples = {1: [1], 3: [0.5]}")


def painted(file):
    nodes = [shader("map", "UsdUVTexture", f"asset file = @{file}@", "float2 st <- uv.result"), shader("uv", "UsdPrimvarReader_float2", 'string varname = "st"')]
    return material("paint", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=nodes), square("wall", 1, 0, bound("/paint"), uv_size=2)


class VersionTest(UsdTest, SequenceTest):
    def chair(self, name, x):
        return self.layer(name, prim("Xform", "it", square("seat", x)), metadata='defaultPrim = "it"')

    def tile(self, number):
        self.image(f"maps/wall.{number}.png", [[(200, 30, 30)]])

    def make_set(self):
        """Returns the ways to publish another version, by what the refusal names."""
        for version in (1, 2):
            self.chair(f"v{version}/chair.usda", version)
        (self.folder / "latest").unlink(missing_ok=True)
        (self.folder / "latest").symlink_to("v1")
        table = self.chair("table.usda", 4)
        self.chair("library/lamp.usda", 5)
        for name in ("lamp.usda", "maps/wall.1003.png"):
            (self.folder / name).unlink(missing_ok=True)
        self.tile(1001)
        self.tile(1002)
        assets = {"chair": "./latest/chair.usda", "table": "./table.usda", "lamp": "lamp.usda"}
        self.stage(SUN, FADING, *painted("./maps/wall.<UDIM>.png"), *(prim("Xform", name, metadata=f"payload = @{file}@") for name, file in assets.items()))
        self.enterContext(unittest.mock.patch.dict(os.environ, PXR_AR_DEFAULT_SEARCH_PATH=str(self.folder / "library")))

        def move_link():
            (self.folder / "next").symlink_to("v2")
            os.rename(self.folder / "next", self.folder / "latest")

        def keep_size_and_time():
            before = table.stat()
            self.chair("table.usda", 6)
            os.utime(table, ns=(before.st_atime_ns, before.st_mtime_ns))

        return {
            "chair.usda": move_link,
            "table.usda": keep_size_and_time,
            "lamp.usda": lambda: self.chair("lamp.usda", 7),
            "wall.": lambda: self.tile(1003),
            "maps/wall.": (self.folder / "maps/wall.1002.png").unlink,
        }

    def save_alike(self):
        """None of this makes another version."""
        self.chair("table.usda", 4)
        os.link(self.folder / "maps/wall.1001.png", self.folder / "backup.png")
        (self.folder / "library/lamp.usda").chmod(0o444)
        self.chair("v2/chair.usda", 7)


class OneCommand(VersionTest):
    def render_with(self, change, *arguments):
        """A full pipe holds the command at its note on frame 1, while the change is made."""
        ours, theirs = os.pipe2(os.O_NONBLOCK)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(theirs, b" " * 4096)
        for end in (ours, theirs):
            os.set_blocking(end, True)
        for frame in "123":
            (self.folder / f"{frame}.exr").unlink(missing_ok=True)
        run = self.start("render", *arguments, *TINY, "--frames", "1-3", "-o", "#.exr", stderr=theirs)
        os.close(theirs)
        wait_until((self.folder / "1.exr").exists, "the first frame")
        change()
        with open(ours) as notes:
            said = notes.read().strip()
        return run.wait(), said

    def test_a_publish_of_any_kind_stops_it(self):
        for name in self.make_set():
            with self.subTest(name):
                code, said = self.render_with(self.make_set()[name], "stage.usda")
                self.assertEqual(code, 2, said)
                self.assertRegex(said, f"{name}.*: {CHANGED}")
                self.assertFalse((self.folder / "2.exr").exists())

    def test_the_same_content_does_not(self):
        self.make_set()
        code, said = self.render_with(self.save_alike, "stage.usda")
        self.assertEqual(code, 0, said)

    def test_nor_does_a_clip_that_a_simulation_writes_for_a_later_frame(self):
        def simulate(*frames):
            for frame in frames:
                self.layer(f"sim.{frame}.usda", prim("Cube", "it", f"double size.timeSamples = {{{frame}: {frame}}}"))

        listed = f"asset[] assetPaths = [{', '.join(f'@./sim.{n}.usda@' for n in range(1, 10))}]\ndouble2[] active = {[(n + 1, n) for n in range(9)]}"
        template = 'string templateAssetPath = "./sim.#.usda"\ndouble templateStartTime = 1\ndouble templateEndTime = 9\ndouble templateStride = 1'
        self.layer("manifest.usda", prim("Cube", "it", "double size"))
        simulate(*range(1, 8))
        for later, files in ((8, listed), (9, template)):
            clips = f'clips = {{\ndictionary default = {{\n{files}\nasset manifestAssetPath = @./manifest.usda@\nstring primPath = "/it"\n}}\n}}'
            self.stage(SUN, prim("Cube", "it", "double size", metadata=clips))
            code, said = self.render_with(lambda later=later: simulate(later), "stage.usda")
            self.assertEqual(code, 0, said)

    def test_the_images_of_a_shots_keys_are_of_one_set(self):
        def paint(value, *frames):
            for frame in frames:
                self.image(f"sky{frame}.exr", [[(value, value, value)]])

        sky = {"type": "environment", "image": {"keys": {frame: f"sky{frame}.exr" for frame in "123"}}}
        order = (self.still, "--time", 0, "--shot", self.write("skies.json", json.dumps({"lights": [sky]})))
        for repainted, expected in (("123", 2), ("1", 0), ("23", 0)):
            paint(1, *"123")
            code, said = self.render_with(lambda frames=repainted: paint(2, *frames), *order)
            self.assertEqual(code, expected, said)


class Tasks(VersionTest):
    def task(self, frame, *options, scene="stage.usda", expect=0):
        return self.ferry("submit", scene, *TINY, "--frames", frame, "-o", "#.exr", *options, expect=expect).stderr

    def test_a_publish_of_any_kind_stops_the_later_ones(self):
        self.start_farm(1)
        for number, name in enumerate(self.make_set()):
            with self.subTest(name):
                publish = self.make_set()[name]
                launch = ("--versions", f"launch{number}")
                self.task(1, *launch)
                publish()
                self.assertRegex(self.task(2, *launch, expect=2), f"{name}.*: {CHANGED}")
        self.assertFalse((self.folder / "2.exr").exists())

    def test_those_with_one_time_need_no_file_of_their_own(self):
        self.start_farm(1)
        publish = self.make_set()["chair.usda"]
        launch = ("--saved-before", time.time() + 1000)
        self.task(1, *launch)
        self.save_alike()
        self.task(2, *launch)
        publish()
        self.assertIn(CHANGED, self.task(3, *launch, expect=2))
        self.task(3, "--saved-before", time.time() + 1000)

    def test_so_do_an_edited_shot_and_a_name_that_has_moved(self):
        self.start_farm(1)
        self.ferry("push", self.still, "--name", "set", "--time", 0)
        shot = self.pan[-1]
        (self.folder / "shared").mkdir()
        (self.folder / "shared").chmod(0o770)
        launch, text = ("--shot", shot, "--versions", "shared/launch"), shot.read_text()
        at_once = [self.start("submit", "set", *TINY, "--frames", frame, "--detach", *launch) for frame in range(1, 5)]
        self.assertEqual([task.wait() for task in at_once], [0] * 4)
        self.assertEqual((self.folder / "shared/launch").stat().st_mode & 0o777, 0o660, "another user's task must lock it")
        shot.write_text(text.replace("20,", "30,"))
        self.assertIn(f"pan.json: {CHANGED}", self.task(5, *launch, scene="set", expect=2))
        shot.write_text(text)
        self.task(5, *launch, scene="set")
        self.ferry("push", self.walk, "--name", "set", "--time", 0)
        self.assertIn(f"set: {CHANGED}", self.task(6, *launch, scene="set", expect=2))

        self.assertIn("is not a record", self.task(1, "--shot", shot, "--versions", shot, scene="set", expect=2))
        self.assertEqual(shot.read_text(), text)
