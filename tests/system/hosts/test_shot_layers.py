"""A shot that is written as a USD layer renders the same bits, or is refused by name."""

import json
import random
import re
import shutil

import numpy

from farm import FarmTest
from harness import ROOT, read_exr
from test_usd_light_filters import FILTERED, lamp, renderman
from usd_stages import RED, UsdTest, at, colored, prim, square

FRAME = {"resolution": [48, 24], "spp": 2}
SOFT = {"opaque": False}
NEW_LIGHTS = {
    "bulb": {"type": "point", "position": [1, 1, 2], "intensity": [3, 2, 1], "temperature": 3000},
    "beam": {"type": "spot", "position": [6, 3, 3], "look_at": [5, 1, 0], "intensity": 9, "radius": 0.1, "shows_ball": True, "fades_by_angle": True, "focus": 2},
    "moon": {"type": "distant", "direction": [1, -2, -3], "irradiance": 0.3, "angle": 4, "casts_shadows": False},
    "ball": {"type": "sphere", "center": [7, 3, 1], "radius": 0.3, "radiance": 7, "exposure": 0.3} | SOFT,
    "dish": {"type": "disk", "center": [2, 3, 2], "normal": [0.3, -1, -2], "radius": 0.4, "radiance": 9, "cone_angle": 50, "cone_softness": 0.3, "visible_to_camera": False} | SOFT,
    "panel 2": {"type": "rectangle", "center": [4, 0, 2], "look_at": [4, 2, 0], "radiance": 5, "image": "maps/card.exr", "diffuse": 0.5} | SOFT,
}


class LayerTest(UsdTest):
    def setUp(self):
        super().setUp()
        self.image("maps/card.exr", [[(2, 1, 0.5), (0.2, 0.5, 3)]])
        self.write_stage()

    def write_stage(self, *more, metadata=""):
        walls = [square(f"wall{x}", 2 * x, 0, size=2) for x in range(4)]
        self.layer("set.usda", prim("Xform", "set", *walls, prim("Cube", "box", "double size = 0.6", at(3, 1.5, 1), colored(RED))))
        key = prim("RectLight", "key", 'float inputs:intensity = 9\nbool inputs:normalize = 1\ncolor3f inputs:color = (1, 0.8, 0.6)\nstring inputs:lightGroup = "keys"', at(0, 0, 3))
        lights = prim("Xform", "rig", at(3, 2), key), prim("DomeLight", "sky", "float inputs:intensity = 0.2\nasset inputs:texture:file = @./maps/card.exr@"), lamp(FILTERED), renderman("Rod", at(5, 1, 0))
        self.layer("stage.usda", prim("Camera", "camera", at(4, 2, 19)), prim("Xform", "set", metadata="payload = @./set.usda@</set>"), *lights, *more, metadata=metadata)

    def assert_is_written(self, shot, *options, stage="stage.usda", layer="out/dusk.usda", of_the_layer=()):
        """Without its exact values it must still be the same picture, as it is for any other program."""
        self.write("shot.json", json.dumps(FRAME | shot))
        (path := self.folder / layer).parent.mkdir(exist_ok=True)
        path.unlink(missing_ok=True)
        self.ferry("layer", stage, "--shot", "shot.json", "-o", layer, *options, *of_the_layer)
        self.ferry("render", stage, "--shot", "shot.json", "--threads", 1, "-o", "shot.exr", *options)
        self.ferry("render", layer, "--threads", 1, "-o", "layer.exr", *options)
        self.ferry("diff", "shot.exr", "layer.exr")
        path.with_name("plain.usda").write_text(path.read_text().replace("ferry:overlay", "other"))
        self.ferry("render", path.with_name("plain.usda"), "--threads", 1, "-o", "plain.exr", *options)
        exact, plain = (read_exr(self.folder / name).rgb for name in ("shot.exr", "plain.exr"))
        self.assertGreater(exact.mean(), 0.01)
        self.assertGreater(numpy.isclose(plain, exact, rtol=1e-2, atol=1e-3).mean(), 0.97)
        return path.read_text()

    def assert_is_refused(self, shot, *mentions):
        self.write("shot.json", json.dumps(shot))
        self.assert_fails(["layer", "stage.usda", "--shot", "shot.json", "-o", "dusk.usda"], *mentions)


class Lights(LayerTest):
    def test_an_edit_writes_only_what_it_changes(self):
        text = self.assert_is_written({"lights": {"/rig/key": {"exposure": 1.5}, "/sky": None}})
        self.assertRegex(text, r'over "key"\s*{\s*float inputs:exposure = 1.5\s*}')
        self.assertNotIn('"lamp"', text)
        self.assertIn("@../stage.usda@", text)

    def test_a_stage_may_have_a_shadow_catcher(self):
        self.write_stage(square("ground", 0, 2, 'string primvars:karma:object:holdoutmode = "Background"', size=2))
        self.assert_is_written({"lights": {"/rig/key": {"exposure": 1.5}}})
        self.assertIn("shadow_catcher.R", read_exr(self.folder / "layer.exr").channels)

    def test_new_lights_of_each_type(self):
        self.assert_is_written({"lights": NEW_LIGHTS})

    def test_moves_links_and_the_mixer(self):
        key = {"center": [2, 3, 3], "look_at": [4, 1, 0], "illuminates": ["!/set/wall1"], "shadowed_by": ["/set/wall*"]}
        spot = {"position": [3, 2, 4], "radius": 0.05, "shows_ball": True, "group": "rims", "illuminates": ["/set/wall2", "/set/box"]}
        groups = [{"name": "keys", "gain": 1.7, "tint": [1, 0.9, 0.4]}, {"name": "default", "gain": 0.8}]
        self.assert_is_written({"lights": {"/rig/key": key, "/lamp": spot, "/sky": {"rotation": 33}}, "groups": groups})

    def test_an_export_of_blenders(self):
        shutil.copy(ROOT / "tests/system/blender_still_life.usdz", self.folder / "still.usdz")
        names = {light["type"]: light["name"] for light in self.shot("still.usdz")["lights"]}
        edits = {"distant": {"direction": [1, 1, -2], "angle": 3}, "spot": {"position": [2, -2, 3], "inner_angle": 9}, "disk": {"radius": 0.3}, "sphere": {"exposure": -1}}
        self.assert_is_written({"lights": {names[kind]: edit for kind, edit in edits.items()}, "camera": {"position": [3, -8, 4]}}, stage="still.usdz")


class Frames(LayerTest):
    def test_cameras_and_settings(self):
        settings = prim("RenderSettings", "settings", "uniform int2 resolution = (640, 480)\nint arnold:global:AA_samples = 9\nrel products = </product>"), prim("RenderProduct", "product", "uniform int2 resolution = (320, 200)")
        camera = {"position": [7, 3, 12], "look_at": [4, 1, 0], "fov": 31.7, "fov_axis": "vertical", "lens_radius": 0.1, "focus_distance": 11, "exposure": 1.3, "shift": [0.1, -0.05]}
        self.assert_is_written({"camera": {"orthographic_height": 5, "mirrored": True}, "overscan": [3, 2]})
        self.write_stage(*settings)
        self.assert_is_written({"camera": camera, "crop": [5, 3, 40, 20], "bounces": 2, "seed": 7, "clamp": 3.3})

    def test_a_stage_with_no_camera_or_light_and_a_layer_over_a_layer(self):
        self.assert_is_written({"camera": {"position": [9, 3, 9]}}, stage="set.usda")
        self.assert_is_written({"lights": {"bulb": NEW_LIGHTS["bulb"]}}, stage="out/dusk.usda", layer="night.usda")

    def test_one_frame_of_an_animation_and_an_edit_of_the_layer(self):
        mover = prim("SphereLight", "mover", 'double3 xformOp:translate.timeSamples = {1: (1, 2, 2), 9: (7, 2, 2)}\nuniform token[] xformOpOrder = ["xformOp:translate"]')
        self.write_stage(mover, metadata='timeCodesPerSecond = 48\nstartTimeCode = 1\nendTimeCode = 9\nupAxis = "Z"')
        text = self.assert_is_written({"lights": {"/mover": {"exposure": 2}, "dish": NEW_LIGHTS["dish"]}}, "--time", 3)
        self.write("out/dusk.usda", re.sub("inputs:exposure = 2", "inputs:exposure = 3", text))
        [light] = [light for light in self.shot("out/dusk.usda", "--time", 5)["lights"] if light["name"] == "/mover"]
        self.assertEqual((light["center"], light["radiance"]), ([4, 2, 2], [8, 8, 8]))

    def test_random_edits(self):
        chance = random.Random(1)

        def near(*middle):
            return [one + chance.uniform(-1, 1) for one in middle]

        for _ in range(3):
            lights = {name: NEW_LIGHTS[name] | {"exposure": chance.uniform(-2, 2)} for name in chance.sample(sorted(NEW_LIGHTS), 2)}
            lights |= {"/rig/key": {"center": near(3, 2, 3), "look_at": near(4, 1, 0), "radiance": near(9, 9, 9)}, "/sky": {"rotation": chance.uniform(0, 360)}}
            self.assert_is_written({"lights": lights, "camera": {"position": near(4, 2, 15), "up": near(0, 3, 0), "fov": chance.uniform(20, 40)}})


class Refusals(LayerTest):
    def test_what_usd_cannot_say_is_named(self):
        lights = {"ball": NEW_LIGHTS["ball"] | {"opaque": True}, "/lamp": {"blockers": []}, "/rig/key": {"two_sided": True}}
        lights["net"] = {"type": "mesh", "positions": [[0, 0, 1], [1, 0, 1], [0, 1, 1]], "triangles": [[0, 1, 2]], "radiance": 1}
        shot = {"lights": lights, "fog": {"density": 0.1}, "objects": [{"name": "/set/box", "holdout": True}], "camera": {"motion": {"fov": 1}}}
        self.assert_is_refused(shot, "`opaque` of the light ball", "`blockers` of the light /lamp", "`two_sided` of the light /rig/key", "the mesh light net", "`fog`", "`objects`", "the camera's `motion`")

    def test_a_mix_of_glowing_surfaces_and_bad_files(self):
        self.write_stage(prim("Cube", "glow", metadata='apiSchemas = ["MeshLightAPI"]'))
        self.assert_is_refused({"groups": [{"name": "default", "gain": 2}]}, "glowing surfaces")
        self.assert_fails(["layer", "stage.usda", "--shot", "shot.json", "-o", "set.usda"], "give a new file")
        self.assert_fails(["layer", "shot.json", "--shot", "shot.json", "-o", "new.usda"], "not the file of a USD stage")
        self.layer("damaged.usda", metadata='subLayers = [@./stage.usda@]\ncustomLayerData = { dictionary "ferry:overlay" = { string exact = "{" } }')
        self.assert_fails(["info", "damaged.usda"], "exact values is damaged")


class OnAFarm(FarmTest, LayerTest):
    def test_it_is_checked_by_pushes_and_bakes_no_geometry_again(self):
        self.start_farm(2)
        self.assert_is_written({"lights": {"beam": NEW_LIGHTS["beam"], "/rig/key": {"exposure": 0.7}}}, of_the_layer=("--farm", self.farm.file))
        self.assertNotIn("baked", self.ferry("submit", "out/dusk.usda", "-o", "farm.exr").stderr)
        self.assert_same_image("farm.exr", "shot.exr")
