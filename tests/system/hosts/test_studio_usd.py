"""The translator runs in a studio's own Python, with its USD, its resolver and its file formats."""

import json
import os
import shutil

from harness import WHEELS
from hosts import BUILT, USD, require_built, set_variables
from local_farm import wait_until
from test_usd_memos import MemoTest, textured
from test_usd_units import Studio
from usd_stages import BLUE, CAMERA, GREEN, RED, UsdTest, at, bound, colored, prim, square


def use_conda(test):
    """It has no MaterialX, so PYTHONPATH brings the wheel's."""
    require_built(test)
    (test.folder / "modules").mkdir()
    (test.folder / "modules/MaterialX").symlink_to(next((WHEELS / "usd").glob("lib/*/site-packages/MaterialX")))
    set_variables(test, FERRY_USD_PYTHON=USD / "bin/python", PYTHONPATH=test.folder / "modules")


def placed(name, x, asset, root="it"):
    return prim("Xform", name, at(x, 0), metadata=f"payload = @{asset}@</{root}>")


class Choice(UsdTest):
    def test_the_wheel_does_not_load_a_hosts_plug_ins(self):
        described = {"Types": {"Lost": {"bases": ["SdfFileFormat"], "extensions": ["usda"], "formatId": "usda", "primary": True, "target": "usd"}}}
        self.write("host/plugInfo.json", json.dumps({"Plugins": [{"Name": "sdf", "Type": "library", "LibraryPath": "lost.so", "Info": described}]}))
        stage = self.stage(square("it", 0, 0, colored(RED)))
        set_variables(self, PXR_PLUGINPATH_NAME=self.folder / "host")
        self.assert_row(self.albedo(stage), [RED])
        set_variables(self, FERRY_USD_PYTHON=self.python)
        self.assertNotEqual(self.ferry("info", stage, expect=None).returncode, 0, "that plug-in does no harm, so it tests nothing")

    def test_a_python_that_will_not_do_is_named(self):
        stage = self.stage(square("it"))
        for python, fault in (("/usr/bin/python3", "has no module pxr"), (self.folder / "python", "cannot start")):
            set_variables(self, FERRY_USD_PYTHON=python)
            self.assert_fails(["info", stage], python, fault, expect=1)


class SearchPath(MemoTest, UsdTest):
    def test_a_file_that_comes_to_hide_the_asset_above_a_referenced_prim_shows(self):
        self.start_farm(1)
        set_variables(self, PXR_AR_DEFAULT_SEARCH_PATH=f"{self.folder}/shot:{self.folder}/show")
        self.layer("outer.usda", prim("Xform", "it", metadata="references = @chair.usda@</it>"))
        self.stage(prim("Xform", "inner", metadata="references = @./outer.usda@</it/inner>"))
        for folder, color in (("show", RED), ("shot", GREEN)):
            self.layer(f"{folder}/chair.usda", prim("Xform", "it", prim("Xform", "inner", square("face", 0, 0, colored(color)))))
            self.assert_fresh()


class AnotherUsd(MemoTest, Studio):
    def test_it_bakes_the_wheels_scene_and_keeps_its_own_memos(self):
        self.start_farm(1)
        scene = self.assert_fresh()
        first = self.translated
        use_conda(self)
        self.assertEqual(self.assert_fresh(), scene)
        self.assertEqual(self.translated, first, "it took the memos of another USD")
        self.push()
        self.assertLess(self.translated, first / 2)

    def test_a_schemas_fallback_and_a_setting_count_and_a_viewers_plug_in_does_not(self):
        self.start_farm(1)
        use_conda(self)
        self.layer("cube.usda", prim("Xform", "it", prim("Cube", "cube")))
        self.stage(placed("box", 0, "./cube.usda"))
        shutil.copytree(USD / "lib/usd/usdGeom/resources", self.folder / "geom")
        info = self.folder / "geom/plugInfo.json"
        info.write_text(info.read_text().replace('"../../libusd_usdGeom.so"', f'"{USD}/lib/libusd_usdGeom.so"').replace('"Root": ".."', '"Root": "."').replace('"resources"', '"."'))
        set_variables(self, PXR_PLUGINPATH_NAME=self.folder / "geom")
        scene = self.assert_fresh()
        schema = self.folder / "geom/generatedSchema.usda"
        schema.write_text(schema.read_text().replace("double size = 2", "double size = 3"))
        self.assertNotEqual(self.assert_fresh(), scene)

        viewer = {"Name": "viewer", "Type": "resource", "Info": {"Types": {"Viewer": {"bases": ["HdRendererPlugin"]}}}}
        self.write("viewer/plugInfo.json", json.dumps({"Plugins": [viewer]}))
        set_variables(self, PXR_PLUGINPATH_NAME=f"{self.folder}/geom:{self.folder}/viewer")
        self.push()
        self.assertEqual(self.translated, 0)
        set_variables(self, USDSKEL_SKINNING_METHOD="other")
        self.push()
        self.assertEqual(self.translated, self.units)


class Resolver(MemoTest, UsdTest):
    def setUp(self):
        super().setUp()
        use_conda(self)
        set_variables(self, PXR_PLUGINPATH_NAME=BUILT / "studio_plugin")
        self.catalog = {}
        for name, color in (("red", RED), ("green", GREEN), ("blue", BLUE)):
            self.layer(f"{name}.usda", prim("Xform", "it", prim("Xform", "inner", square("face", 0, 0, colored(color)))))
            self.image(f"{name}.png", [[tuple(255 * channel for channel in color)]])

    def publish(self, names, catalog="catalog"):
        self.catalog |= names
        self.write(catalog, "".join(f"{name} {target}\n" for name, target in self.catalog.items()))

    def assert_each_shows(self, *changes):
        """Each is a function, or names to publish."""
        scene = self.assert_fresh()
        for number, change in enumerate(changes):
            with self.subTest(number):
                change() if callable(change) else self.publish(change)
                scene, earlier = self.assert_fresh(), scene
                self.assertNotEqual(scene, earlier, "the change tests nothing")

    def test_the_farm_renders_what_the_plug_ins_give(self):
        self.start_farm(2)
        self.write("cache.abc", "blue.usda")
        shutil.copy(self.folder / "green.usda", self.write("db/sofa.usda", ""))
        self.publish({"asset:chair": "red.usda", "asset:sofa": "db:sofa.usda", "asset:map.1001.png": "green.png"})
        poster = textured("look", "asset:map.<UDIM>.png"), square("poster", 3, 0, bound("/look"))
        stage = self.stage(placed("a", 0, "asset:chair"), placed("b", 1, "asset:sofa"), placed("c", 2, "./cache.abc"), *poster)
        self.assert_row(self.albedo(stage), [RED, GREEN, BLUE, GREEN])
        frame = (stage, "--resolution", "64x32", "--spp", 2)
        self.assert_farm_renders(frame, self.reference(*frame))
        del os.environ["FERRY_USD_PYTHON"]
        self.assert_fails(["info", stage], "asset:chair", "cache.abc")

    def test_an_image_that_is_no_file_is_refused(self):
        self.publish({"asset:map.png": "db:map.png"})
        self.assert_fails(["info", self.stage(textured("look", "asset:map.png"), square("it", 0, 0, bound("/look")))], "db:map.png", "only from a file")

    def test_a_new_version_of_any_name_shows(self):
        self.start_farm(1)
        self.layer("stack.usda", metadata="subLayers = [@asset:sublayer@]")
        self.layer("outer.usda", prim("Xform", "it", metadata="references = @asset:ancestor@</it>"))
        self.layer("poster.usda", prim("Xform", "it", textured("look", "asset:map.png"), square("face", 0, 0, bound("../look"))))
        self.layer("tiled.usda", prim("Xform", "it", textured("look", "asset:tile.<UDIM>.png"), square("face", 0, 0, bound("../look"), uv_size=2)))
        assets = ["asset:plain", "/show/absolute", "./relative", "asset:arguments:SDF_FORMAT_ARGS:a=b", '`"/show/${NAME}"`', "./stack.usda", "./poster.usda", "./tiled.usda"]
        inner = prim("Xform", "inner", at(0, 2), metadata="references = @./outer.usda@</it/inner>")
        prims = [placed(f"p{x}", x, asset) for x, asset in enumerate(assets)]
        self.layer("stage.usda", CAMERA, inner, *prims, metadata='expressionVariables = { string NAME = "variable" }')
        layers = ["asset:plain", "/show/absolute", f"{self.folder}/relative", "asset:arguments", "/show/variable", "asset:sublayer", "asset:ancestor"]
        self.publish(dict.fromkeys(layers, "red.usda") | {"asset:map.png": "red.png", "asset:tile.1001.png": "red.png"})
        images = {"asset:map.png": "blue.png"}, {"asset:tile.1001.png": "green.png"}, {"asset:tile.1002.png": "blue.png"}
        self.assert_each_shows(*({name: "green.usda"} for name in layers), *images)
        self.push()
        self.assertLess(self.translated, self.units / 3, "a resolver leaves no memo in use")

    def test_a_change_shows_in_what_has_no_file_of_its_own(self):
        self.start_farm(1)

        def copy(source, target):
            return lambda: shutil.copy(self.folder / source, self.write(target, ""))

        self.write("cache.abc", "pointed.usda")
        self.write("own.abc", "own.usda")
        for target in ("db/sofa.usda", "pointed.usda"):
            copy("red.usda", target)()
        for name in ("db/set.usda", "own.usda"):
            self.layer(name, square(name[0], 0, len(name) - 7))
        self.publish({"asset:sofa": "db:sofa.usda", "asset:set": "db:set.usda"})
        self.stage(placed("a", 0, "asset:sofa"), placed("b", 1, "./cache.abc"), metadata="subLayers = [@asset:set@, @./own.abc@]")
        own = [lambda name=name: self.layer(name, square(name[0], 1, len(name) - 7)) for name in ("db/set.usda", "own.usda")]
        self.assert_each_shows(copy("green.usda", "db/sofa.usda"), copy("blue.usda", "pointed.usda"), *own)

    def test_a_sequence_is_of_one_version_of_each_name_or_stops(self):
        self.start_farm(1, outputs=self.folder / "outputs")
        self.layer("poster.usda", prim("Xform", "it", textured("look", "asset:map.png"), square("face", 0, 0, bound("../look"))))
        self.layer("late.usda", prim("Xform", "it", square("face", 0, 0, "float[] primvars:displayOpacity.timeSamples = {1: [1], 3: [0.5]}")))
        self.stage(placed("a", 0, "asset:chair"), placed("b", 1, "./poster.usda"), placed("c", 2, "./late.usda"))
        frames = ("stage.usda", "--resolution", "16x8", "--spp", 1, "--frames", "1-40")
        first = {"asset:chair": "red.usda", "asset:map.png": "red.png"}
        for command in (("render", "-o", "outputs/#.exr"), ("submit", "--write", "#.exr")):
            for name, later in (("asset:chair", "green.usda"), ("asset:map.png", "green.png")):
                with self.subTest(command[0], name=name):
                    self.publish(first)
                    (self.folder / "outputs/1.exr").unlink(missing_ok=True)
                    run = self.start(*command, *frames)
                    wait_until((self.folder / "outputs/1.exr").exists, "the first frame")
                    self.publish({name: later}, "next")
                    os.rename(self.folder / "next", self.folder / "catalog")
                    self.assertIn(f"{name}: has changed since the sequence began", run.communicate()[1])
                    self.assertEqual(run.returncode, 2)
        self.ferry("submit", *frames[:-1], "1-3", "--write", "#.exr")

    def test_so_is_one_whose_frames_have_names_of_their_own(self):
        """A push would ask about the frame before for the sake of its memo, and `render` has none."""
        self.stage(textured("look", "asset:map{frame}.png"), square("card", 0, 0, bound("/look")))
        names = [f"asset:map{frame}.png" for frame in range(1, 1000)]
        self.publish(dict.fromkeys(names, "red.png"))
        self.publish(dict.fromkeys(names, "green.png"), "next")
        run = self.start("render", "stage.usda", "--resolution", "16x8", "--spp", 1, "--frames", "1-999", "-o", "#.exr")
        wait_until((self.folder / "1.exr").exists, "the first frame")
        os.rename(self.folder / "next", self.folder / "catalog")
        last = len(list(self.folder.glob("*.exr"))) + 3
        wait_until(lambda: run.poll() is not None or (self.folder / f"{last}.exr").exists(), "its end, or later frames")
        self.assertEqual(run.poll(), 2)
        self.assertRegex(run.communicate()[1], r"asset:map\d+.png: has changed since the sequence began")

    def test_a_version_that_is_published_during_a_reading_shows_at_the_next(self):
        self.start_farm(1)
        self.publish({"asset:chair": "red.usda"})
        self.publish({"asset:chair": "green.usda"}, "after-red.usda")
        self.stage(placed("a", 0, "asset:chair"))
        self.ferry("push", "stage.usda", expect=None)
        self.assertFalse((self.folder / "after-red.usda").exists())
        self.assert_fresh()
