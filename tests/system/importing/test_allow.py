"""What Ferry cannot render as the file asks is refused, unless --allow names it, and then stays on record."""

import base64
import json
import os
import re

import numpy

from farm import FarmTest
from harness import ROOT, FerryTest, read_exr
from usd_stages import UsdTest, bound, material, prim, shader, square

SOUND = """LookAt 0 0 5  0 0 0  0 1 0
Camera "orthographic"
Film "rgb" "integer xresolution" 16 "integer yresolution" 16
Sampler "sobol" "integer pixelsamples" 2
WorldBegin
LightSource "distant" "point3 from" [0 0 1] "point3 to" [0 0 0] "float scale" 3.14159265
Shape "plymesh" "string filename" "far.ply"
"""
FLAWED = (
    SOUND
    + """Texture "paint" "spectrum" "imagemap" "string filename" "gone.png"
Material "diffuse" "texture reflectance" "paint" Shape "disk" "float radius" 9
Translate 0 0 -1
Material "measured" Shape "disk"
Material "measured" Shape "disk" "float radius" 2
"""
)
PLY = """ply
format ascii 1.0
element vertex 3
property float x
property float y
property float z
element face 1
property list uchar int vertex_indices
end_header
0 0 -3
1 0 -3
0 1 -3
3 0 1 2
"""
KINDS = "missing-files,materials"
COUNTS = "missing-files=1,materials=2"
MENTIONS = ("missing-files (1)", "gone.png", "materials (2)", "flawed.pbrt:11, 12: ", f"--allow {KINDS}\n")


def write_sources(test):
    test.write("far.ply", PLY)
    test.write("sound.pbrt", SOUND)
    test.write("flawed.pbrt", FLAWED)


def allowed_in(test, image):
    return read_exr(test.folder / image).attributes.get("ferry:allowed")


class OnOneMachine(FerryTest):
    def setUp(self):
        super().setUp()
        write_sources(self)

    def test_every_command_refuses_and_writes_nothing(self):
        self.ferry("bake", "sound.pbrt", "-o", "baked")
        for command, *options in (
            ("bake", "-o", "baked"),
            ("render", "-o", "a.exr", "--stats", "a.json"),
            ("render", "-o", "a.####.exr", "--frames", "1-3"),
            ("info",),
            ("shot",),
        ):
            with self.subTest(command):
                self.assert_fails([command, "flawed.pbrt", *options], *MENTIONS)
                self.assert_fails([command, "flawed.pbrt", *options, "--allow", "materials,osl"], f"--allow {KINDS}\n")

    def test_what_was_met_stays_with_the_scene_and_its_images(self):
        self.ferry("bake", "flawed.pbrt", "-o", "baked", "--allow", "all")
        self.assertEqual(json.loads(self.ferry("info", "baked", "--json").stdout)["allowed"], COUNTS)
        self.assertRegex(self.ferry("info", "baked").stdout, f"Allowed +{COUNTS}\n")
        self.assertIn(COUNTS, self.ferry("render", "baked", "-o", "a.exr", "--bounces", 1).stderr)
        self.assertEqual(allowed_in(self, "a.exr"), COUNTS)
        numpy.testing.assert_allclose(read_exr(self.folder / "a.exr").rgb, 0.5, atol=0.005)

    def test_a_scene_that_needs_nothing_gets_nothing(self):
        plain = self.ferry("info", "sound.pbrt", "--json").stdout
        self.assertEqual(self.ferry("info", "sound.pbrt", "--json", "--allow", "all").stdout, plain)
        self.assertNotIn("allowed", plain)
        self.ferry("render", "sound.pbrt", "-o", "a.exr", "--allow", "all")
        self.assertIsNone(allowed_in(self, "a.exr"))

    def test_the_variable_and_each_option_add_up(self):
        self.ferry("info", "--allow", "materials", "flawed.pbrt", "--allow", "missing-files")
        self.ferry("info", "flawed.pbrt", env=os.environ | {"FERRY_ALLOW": "materials, missing-files"})
        self.ferry("info", "flawed.pbrt", "--allow", "materials", env=os.environ | {"FERRY_ALLOW": "missing-files"})
        self.assert_fails(["info", "flawed.pbrt"], "materials (2)", env=os.environ | {"FERRY_ALLOW": "missing-files"})
        self.assert_fails(["info", "sound.pbrt"], "FERRY_ALLOW: 'fur'", env=os.environ | {"FERRY_ALLOW": "fur"})

    def test_the_guide_lists_the_programs_kinds(self):
        said = self.ferry("info", "sound.pbrt", "--allow", "fur", expect=2).stderr
        guide = (ROOT / "docs/importing.md").read_text().split("| Kind |")[1].split("\n\n")[0]
        self.assertEqual(re.findall(r"^\| `([a-z-]+)` \|", guide, re.MULTILINE), said.split("kinds: ")[1].strip().split(", "))


class Stages(UsdTest):
    def test_a_files_text_adds_no_line_to_the_message_and_steers_no_terminal(self):
        settings = prim("RenderSettings", "settings", r'uniform token renderingColorSpace = "a\nb\x1b[31m"')
        self.assert_fails(["info", self.stage(square("wall"), settings)], '"a?b?[31m"')

    def test_a_missing_texture_and_a_missing_sky_are_both_named(self):
        image = shader("i", "ND_image_color3", "asset file = @./gone.png@")
        link = "color3f base_color <- i.out"
        stage = self.stage(
            material("m", "ND_standard_surface_surfaceshader", link, nodes=[image]),
            square("wall", 0, 0, bound("/m")),
            prim("DomeLight", "sky", "asset inputs:texture:file = @./gone.exr@"),
            prim("DomeLight", "off", 'token visibility = "invisible"', "asset inputs:texture:file = @./gone.hdr@"),
        )
        self.assert_fails(["bake", stage, "-o", "baked"], "missing-files (2)", "/m/i: ./gone.png", "/sky: ./gone.exr")
        self.assertEqual(self.info(stage, "--allow", "missing-files")["allowed"], "missing-files=2")

    def test_a_sequence_stops_at_the_frame_that_shows_it(self):
        shown = 'token visibility.timeSamples = {1: "invisible", 2: "inherited"}'
        stage = self.stage(square("wall"), prim("DomeLight", "sky", shown, "asset inputs:texture:file = @./gone.exr@"))
        options = ("--frames", "1-3", "--resolution", "8x8", "--spp", 1, "-o", "f.#.exr")
        self.assertIn("at frame 2: ", self.ferry("render", stage, *options, expect=2).stderr)
        self.assertEqual([file.name for file in self.folder.glob("*.exr")], ["f.1.exr"])
        self.assertIsNone(allowed_in(self, "f.1.exr"))


class OnAFarm(FarmTest):
    def setUp(self):
        super().setUp()
        write_sources(self)
        self.start_farm(2)

    def assert_all_refuse(self):
        self.write("shot.json", "{}")
        for command, *options in (
            ("push",),
            ("push", "--reader", "0/2"),
            ("push", "--reader", "1/2"),
            ("submit", "-o", "a.exr"),
            ("submit", "--detach", "--frames", "1-3"),
            ("live", "--shot", "shot.json"),
        ):
            with self.subTest(command):
                self.assert_fails([command, "flawed.pbrt", *options], *MENTIONS)
        self.assertEqual(self.status()["jobs"], [])

    def test_a_push_is_refused_though_the_farm_has_all_its_files(self):
        self.assert_all_refuse()
        self.assertEqual(self.status()["scenes"], [])
        readers = [self.start("push", "flawed.pbrt", "--allow", KINDS, "--reader", f"{n}/2") for n in range(2)]
        baked = json.loads(self.ferry("info", "flawed.pbrt", "--json", "--allow", "all").stdout)
        for reader in readers:
            self.assertIn(baked["id"], reader.communicate(timeout=self.timeout)[0])
        self.assertIn("Sent nothing", self.ferry("push", "flawed.pbrt", "--allow", "all").stderr)
        self.assert_all_refuse()

    def test_the_record_reaches_status_and_images_and_outlives_the_leader(self):
        job = self.detach("flawed.pbrt", "--allow", KINDS)
        self.ferry("wait", job, "-o", "first.exr")
        self.give_coordinators()
        self.ferry("wait", job, "-o", "again.exr")
        self.ferry("preview", job, "-o", "preview.exr")
        self.ferry("submit", "flawed", "-o", "by_name.exr")
        self.ferry("render", "flawed", "-o", "fetched.exr")
        with self.farm.open(f"{self.farm.leader()[1]}/v1/jobs/{job}/bands/0", timeout=60) as band:
            self.write("band.exr", base64.b64decode(json.load(band)["exr"]))
        for name in ("first", "again", "preview", "by_name", "fetched", "band"):
            self.assertEqual(allowed_in(self, f"{name}.exr"), COUNTS, name)
        self.assertEqual(self.status(job)["allowed"], COUNTS)
        self.assertEqual(self.status()["scenes"][0]["allowed"], COUNTS)
        for command in (("status", job), ("status",), ("scenes",), ("info", "flawed")):
            self.assertIn(COUNTS, self.ferry(*command).stdout)

        sound = self.detach("sound.pbrt", "--allow", "all")
        self.ferry("wait", sound, "-o", "sound.exr")
        self.assertIsNone(allowed_in(self, "sound.exr"))
        self.assertNotIn("allowed", self.status(sound))

    def test_many_submits_at_once_keep_their_own_records_while_the_coordinators_restart(self):
        runs = []
        for flaws in range(8):
            name = f"s{flaws}"
            self.write(f"{name}.pbrt", SOUND + 'Material "measured" Shape "disk"\n' * flaws)
            allowed = self.start("submit", f"{name}.pbrt", "-o", f"{name}.exr", "--spp", 512, "--allow", "materials")
            refused = self.start("submit", "flawed.pbrt", "-o", "refused.exr")
            runs.append((name, flaws, allowed, refused))
        self.give_coordinators()
        for name, flaws, *processes in runs:
            said = [process.communicate(timeout=self.timeout)[1] for process in processes]
            self.assertEqual([process.returncode for process in processes], [0, 2], said)
            self.assertEqual(allowed_in(self, f"{name}.exr"), f"materials={flaws}" if flaws else None)
        self.assertEqual(len(self.status()["jobs"]), len(runs))
        self.assertNotIn("refused.exr", self.files())

    def test_a_node_needs_a_name(self):
        self.assert_fails(["worker", "--name", ""], "--name: is empty")
