"""The Hydra delegate shows what `ferry submit` of the saved stage does, whatever the host has not saved."""

import json
import os
import pathlib
import signal
import subprocess

import numpy

from farm import FarmTest
from harness import FERRY, read_exr
from hosts import BUILT, USD, require_built, set_variables
from local_farm import wait_until
from test_usd_light_filters import FILTERED, lamp, renderman
from test_usd_memos import textured
from usd_stages import RED, UsdTest, at, bound, colored, prim, square

HOST = pathlib.Path(__file__).with_name("viewer.py")
LENS = "float focalLength = 35\nfloat horizontalAperture = 36\nfloat verticalAperture = 18"
TURNED = 'double3 xformOp:translate = (4.3, 2.1, 9)\nfloat3 xformOp:rotateXYZ = (1, 3, 2)\nuniform token[] xformOpOrder = ["xformOp:translate", "xformOp:rotateXYZ"]'
LINKS = "rel collection:lightLink:excludes = </set/wall2>\nrel collection:shadowLink:excludes = </set/card>"
DOORS = "float barndoorleft = 0.3\nfloat primvars:arnold:specular = 0.5"


class HydraTest(FarmTest, UsdTest):
    def setUp(self):
        super().setUp()
        require_built(self)
        self.start_farm(3)
        self.scratch = self.folder / "scratch"
        self.scratch.mkdir()
        set_variables(self, PXR_PLUGINPATH_NAME=BUILT, FERRY=FERRY, FERRY_FARM=self.farm.file, FERRY_VIEW_OPTIONS="--spp 4", TMPDIR=self.scratch)
        self.image("maps/wall.png", [[(200, 90, 40), (20, 90, 240)]])
        walls = [square(f"wall{x}", 2 * x, 0, bound("../look"), size=2) for x in range(4)]
        card = prim("Cube", "card", "double size = 0.6", at(3, 1.5, 1), colored(RED))
        self.layer("assets/set.usda", prim("Xform", "set", textured("look", "../maps/wall.png"), *walls, card))
        self.layer("rig/lights.usda", lamp(FILTERED, LINKS, DOORS), renderman("Rod", at(5, 1, 0), width=0.5, height=0.5), prim("DomeLight", "sky", "asset inputs:texture:file = @../maps/wall.png@"))
        self.write_stage()

    def write_stage(self, *prims, lens="", metadata=""):
        shot = prim("Camera", "camera", LENS, TURNED, lens), prim("Xform", "set", metadata="payload = @./assets/set.usda@</set>"), square("floor", 0, 2, size=2)
        self.layer("stage.usda", *shot, *prims, metadata=f"subLayers = [@./rig/lights.usda@]\n{metadata}")

    def usdrecord(self, *options, expect=0):
        command = [USD / "bin/python", USD / "bin/usdrecord", "--disableGpu", "--renderer", "Ferry", "--colorCorrectionMode", "disabled", "--imageWidth", "64", "--camera", "camera"]
        done = subprocess.run([*command, *options], cwd=self.folder, capture_output=True, text=True, timeout=self.timeout, check=False)
        self.assertEqual(done.returncode, expect, done.stderr)
        return done.stderr

    def start_host(self):
        self.host = self.start(HOST, "stage.usda", program=USD / "bin/python", stdin=subprocess.PIPE, stderr=None)

    def tell(self, code):
        print(json.dumps(code), file=self.host.stdin, flush=True)
        return json.loads(self.host.stdout.readline())

    def draw(self):
        return self.tell("answer = draw()")

    def settle(self):
        return wait_until(lambda: (state := self.draw()).get("is_converged", True) and state, "the picture")

    def pixels(self, name):
        image = read_exr(self.folder / name)
        return numpy.stack([image[channel] for channel in "RGBA"], -1)

    def assert_is_of(self, image, stage, *options):
        self.ferry("submit", stage, "--resolution", "64x32", "--spp", 4, "-o", "submitted.exr", *options)
        numpy.testing.assert_array_equal(self.pixels(image).view("u4"), self.pixels("submitted.exr").view("u4"))
        return self.pixels(image)


class Usdrecord(HydraTest):
    def test_links_and_filters_have_the_bits_of_a_submit(self):
        self.ferry("push", "stage.usda")
        said = self.usdrecord("stage.usda", "out.exr")
        self.assertNotIn("Sent", said, "it is another scene than the published one")
        self.assertIn("Ferry does not show the viewer's own lights", said)
        self.assert_is_of("out.exr", "stage.usda")
        [light] = [light for light in self.shot("stage.usda")["lights"] if light["name"] == "/lamp"]
        self.assertLessEqual({"illuminates", "shadowed_by", "blockers", "barn_doors"}, set(light))
        wait_until(lambda: not list(self.scratch.glob("*/*.usdc")), "the removal of the unsaved layers")

    def test_each_frame_has_its_motion_and_focus_under_a_session_layer(self):
        rates = "timeCodesPerSecond = 48\nstartTimeCode = 1\nendTimeCode = 3"
        self.write_stage(lens="double shutter:close = 0.5\nfloat fStop = 4\nfloat focusDistance = 7", metadata=rates)
        edits = prim("", "lamp", "double3 xformOp:translate.timeSamples = {1: (4, 2, 4), 3: (5, 2, 3)}", specifier="over")
        self.layer("session.usda", edits)
        self.layer("saved.usda", edits, metadata=f"subLayers = [@./stage.usda@]\n{rates}")
        self.usdrecord("--sessionLayer", "session.usda", "--frames", "1:2", "stage.usda", "out.#.exr")
        first, second = (self.assert_is_of(f"out.{time}.exr", "saved.usda", "--time", time) for time in (1, 2))
        self.assertFalse(numpy.array_equal(first, second))

    def test_it_shows_the_hosts_pass_and_settings(self):
        settings = [prim("RenderSettings", name, f"uniform int2 resolution = (64, 32)\nuniform int ferry:bounces = {bounces}") for name, bounces in (("first", 1), ("second", 3))]
        self.write_stage(*settings, prim("RenderPass", "clean", "rel renderSource = </second>\nrel collection:prune:includes = </set/card>"))
        self.usdrecord("--renderSettingsPrimPath", "/second", "stage.usda", "out.exr")
        whole = self.assert_is_of("out.exr", "stage.usda", "--settings", "/second")
        self.usdrecord("--renderPassPrimPath", "/clean", "stage.usda", "out.exr")
        self.assertFalse(numpy.array_equal(whole, self.assert_is_of("out.exr", "stage.usda", "--pass", "/clean")))

    def test_a_shot_that_was_written_as_a_layer_keeps_its_bits(self):
        self.write("dusk.json", json.dumps({"lights": {"bulb": {"type": "point", "position": [1, 1, 2], "intensity": 3, "exposure": 0.3}}}))
        self.ferry("layer", "stage.usda", "--shot", "dusk.json", "-o", "dusk.usda")
        self.usdrecord("dusk.usda", "out.exr")
        self.assert_is_of("out.exr", "stage.usda", "--shot", "dusk.json")

    def test_it_fails_and_says_why(self):
        self.write_stage(prim("NurbsPatch", "patch"))
        self.assertRegex(self.usdrecord("stage.usda", "out.exr", expect=1), "(?s)Ferry has no picture.*/patch.*nurbs")
        set_variables(self, FERRY_VIEW_OPTIONS="--spp 4 --allow nurbs")
        self.usdrecord("stage.usda", "out.exr")
        self.assert_is_of("out.exr", "stage.usda", "--allow", "nurbs")
        for variables, mention in (({"FERRY_VIEW_OPTIONS": "--spp none"}, "has ended"), ({"FERRY": self.folder / "absent"}, "cannot start")):
            set_variables(self, **variables)
            self.assertIn(mention, self.usdrecord("stage.usda", "out.exr", expect=1))


class Edits(HydraTest):
    def test_each_shows_as_it_does_once_it_is_saved(self):
        self.start_host()
        self.tell("rig = Sdf.Layer.Find('rig/lights.usda'); asset = Sdf.Layer.Find('assets/set.usda'); get = stage.GetAttributeAtPath")
        self.tell("record('host.exr')")
        last = self.pixels("host.exr")
        for edit in (
            "stage.SetEditTarget(rig); get('/lamp.barndoorleft').Set(0.6); get('/filter.xformOp:translate').Set((4, 1, 0))",
            "stage.GetRelationshipAtPath('/lamp.collection:lightLink:excludes').SetTargets(['/set/wall1'])",
            "del rig.rootPrims['sky']",
            "stage.SetEditTarget(stage.GetRootLayer()); UsdLux.DistantLight.Define(stage, '/sun').CreateIntensityAttr(9000); get('/camera.focalLength').Set(30)",
            "asset.GetAttributeAtPath('/set/card.size').default = 0.9",
        ):
            with self.subTest(edit):
                self.assertTrue(self.tell(f"{edit}; answer = record('host.exr')") is True)
                self.assertFalse(numpy.array_equal(last, self.pixels("host.exr")), "the edit tests nothing")
                self.tell(f"for layer in (rig, asset, stage.GetRootLayer()): layer.Export(layer.realPath.replace('{self.folder}', '{self.folder}/saved'))")
                self.image("saved/maps/wall.png", [[(200, 90, 40), (20, 90, 240)]])
                last = self.assert_is_of("host.exr", "saved/stage.usda")

    def test_layers_in_memory_and_muted_ones(self):
        self.start_host()
        self.tell("extra = Sdf.Layer.CreateAnonymous(); stage.GetSessionLayer().subLayerPaths = [extra.identifier]; stage.SetEditTarget(extra)")
        self.tell("UsdLux.DistantLight.Define(stage, '/sun').CreateIntensityAttr(9000); stage.MuteLayer(Sdf.Layer.Find('rig/lights.usda').identifier); stage.Unload('/set'); record('host.exr')")
        self.layer("rig/lights.usda", prim("DistantLight", "sun", "float inputs:intensity = 9000"))
        self.assert_is_of("host.exr", "stage.usda")

    def test_a_free_camera_sees_what_one_of_the_stage_would_and_its_moves_read_nothing(self):
        """Python cannot get at the pixels of such a view, so this renders the shot that the delegate asked for."""
        self.write("tapped", f'#!/bin/bash\nexec {FERRY} "$@" < <(tee requests)\n').chmod(0o755)
        set_variables(self, FERRY=self.folder / "tapped")
        self.start_host()
        for lens in ("float horizontalApertureOffset = 3\nfloat verticalApertureOffset = -2", 'token projection = "orthographic"\nfloat horizontalApertureOffset = 7'):
            self.layer("other.usda", prim("Camera", "free", LENS, TURNED.replace("4.3", "3.4"), lens), metadata="subLayers = [@./stage.usda@]")
            self.tell("other = Sdf.Layer.OpenAsAnonymous('other.usda'); other.subLayerPaths = []; other = Usd.Stage.Open(other); view = UsdGeom.Camera.Get(other, '/free').GetCamera().frustum")
            self.tell("engine.SetCameraState(view.ComputeViewMatrix(), view.ComputeProjectionMatrix())")
            self.assertEqual(self.settle()["percentDone"], 100)
            request = json.loads(wait_until(lambda: (self.folder / "requests").read_text(), "a request").splitlines()[-1])
            self.write("asked.json", json.dumps(request["shot"]))
            for name, *source in (("asked.exr", "stage.usda", "--shot", "asked.json"), ("own.exr", "other.usda", "--camera", "/free")):
                self.reference(*source, "--resolution", "64x32", "--spp", 4, name=name)
            self.assertGreater(numpy.isclose(self.pixels("asked.exr"), self.pixels("own.exr"), atol=1e-3).mean(), 0.99)
        self.assertFalse(request["has_changed"])

    def test_it_names_a_layer_that_is_too_large_until_that_is_saved(self):
        self.start_host()
        self.tell("with Sdf.ChangeBlock(): [Sdf.CreatePrimInLayer(stage.GetRootLayer(), f'/note{n}') for n in range(6000)]")
        self.assertIn("stage.usda, which is too large", self.settle()["ferry:notShown"])
        self.tell("stage.Save()")
        self.assertNotIn("too large", self.settle()["ferry:notShown"])


class Faults(HydraTest):
    def test_the_viewer_goes_on_while_the_farm_cannot_and_then_gets_the_newest_edit(self):
        self.start_host()
        self.settle()
        workers = self.farm.processes("worker")
        for worker in workers:
            self.farm.signal(worker, signal.SIGSTOP)
            self.addCleanup(lambda worker=worker: worker is workers[0] or self.farm.signal(worker, signal.SIGCONT))
        for step in range(30):
            self.tell(f"stage.GetAttributeAtPath('/lamp.inputs:intensity').Set({50 + step})")
            self.assertFalse(self.draw()["is_converged"])
        self.farm.kill(self.farm.leader()[0])
        self.farm.kill(workers[0])
        for worker in workers[1:]:
            self.farm.signal(worker, signal.SIGCONT)
        self.assertEqual(self.settle(), {"is_converged": True, "percentDone": 100, "ferry:trouble": "", "ferry:notShown": ""})
        self.tell("record('host.exr'); stage.Save()")
        self.assert_is_of("host.exr", "stage.usda")

    def test_a_program_that_was_killed_is_started_again_and_ends_with_its_host(self):
        self.start_host()
        self.settle()
        [program] = pathlib.Path(f"/proc/{self.host.pid}/task/{self.host.pid}/children").read_text().split()
        os.kill(int(program), signal.SIGKILL)
        self.assertIn("has ended", wait_until(lambda: self.draw().get("error"), "the news of its end"))
        self.assertEqual(self.settle()["percentDone"], 100)
        self.assertEqual(len(list(self.scratch.glob("*/stage-view.usdc"))), 2)
        self.host.kill()
        wait_until(lambda: len(list(self.scratch.glob("*/stage-view.usdc"))) == 1, "the end of the second program")


class Protocol(HydraTest):
    def test_pictures_come_from_coarse_to_whole(self):
        view = subprocess.Popen([FERRY, "view", "--spp", "1", "--bounces", "0"], cwd=self.folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.addCleanup(view.__exit__, None, None, None)
        self.addCleanup(view.kill)
        view.stdin.write(json.dumps({"edit": 1, "stage": "stage.usda", "has_changed": True, "resolution": [2400, 1200]}).encode() + b"\n")
        view.stdin.flush()
        widths = []
        while not (answer := json.loads(view.stdout.readline())).get("is_over"):
            self.assertNotIn("failure", answer)
            if "width" in answer:
                widths.append(answer["width"])
                view.stdout.read(16 * answer["width"] * answer["height"])
        self.assertEqual((len(widths), widths[-1], sorted(widths)), (3, 2400, widths))
        view.stdin.write(b"[\n")
        view.stdin.close()
        self.assertEqual(view.wait(), 2)
