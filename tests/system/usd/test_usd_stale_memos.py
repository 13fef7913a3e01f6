"""Each of these once left a memo that a later push took, though a bake gave another scene."""

import fcntl
import os
import shutil
import signal
import subprocess

from harness import FERRY, WHEELS
from local_farm import wait_until
from test_usd_memos import MemoTest, textured
from test_usd_units import MTLX, TRANSLATOR, over, tint
from usd_stages import UsdTest, at, bound, material, prim, square

MOVES = 'double3 xformOp:translate\nuniform token[] xformOpOrder = ["xformOp:translate"]'


def placed(name, asset, *body, arc="payload", more=""):
    return prim("Xform", name, *body, metadata=f"{arc} = @{asset}@</it>\n{more}")


def clips(name, files):
    return f'clips = {{\ndictionary {name} = {{\n{files}\nstring primPath = "/it"\n}}\n}}\n'


class StaleTest(MemoTest, UsdTest):
    def setUp(self):
        super().setUp()
        self.start_farm(1)
        self.environment = {"PXR_AR_DEFAULT_SEARCH_PATH": f"{self.folder}/show:{self.folder}/library"}

    def start(self, *arguments, **options):
        return super().start(*arguments, **options | {"env": options.get("env", os.environ | {"FERRY_FARM": str(self.farm.file)}) | self.environment})

    def asset(self, name, size, *body, metadata=""):
        self.layer(name, prim("Xform", "it", square("face", size=size), *body), metadata=metadata)

    def link(self, name, target):
        (self.folder / "draft").symlink_to(target)
        (self.folder / "draft").rename(self.folder / name)

    def assert_shows(self, edit, *options):
        scene = self.assert_fresh(*options)
        self.assertEqual((self.push(*options), self.translated), (scene, 0), "the stage has no memos, so it tests nothing")
        edit()
        self.assertNotEqual(self.assert_fresh(*options), scene, "the edit changed nothing, so it tests nothing")


class DuringAPush(StaleTest):
    """The push waits for the layer `gate.usda`, in the middle of a unit."""

    def push_while(self, edit):
        """Returns what that push said. The next one must be right."""
        before = self.info("stage.usda")["id"]
        self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, signal.SIG_IGN))
        with open(self.folder / "gate.usda") as gate:
            fcntl.fcntl(gate, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            push = self.start("push", "stage.usda")
            wait_until(lambda: fcntl.fcntl(gate, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the push")
            edit()
        said = push.communicate(timeout=self.timeout)[1]
        self.assertIn(push.returncode, (0, 2), said)
        self.assertNotEqual(self.assert_fresh(), before, "the edit changed nothing, so it tests nothing")
        return said

    def versions(self, asset):
        """USD has read one of them when it comes to the gate."""
        self.layer("gate.usda", prim("Xform", "it"))
        for size in (1, 2):
            self.asset(f"library/v{size}/chair.usda", size, placed("gate", self.folder / "gate.usda", arc="references"))
        self.stage(placed("chair", asset))

    def wall(self, image):
        self.layer("gate.usda", prim("Xform", "it", square("leaf")))
        wall = square("wall", 0, 0, bound("/paint"), uv_size=2)
        self.stage(textured("paint", image), prim("Xform", "set", wall, placed("tree", "./gate.usda", more="instanceable = true")))

    def test_a_link_moves_behind_another_link(self):
        self.versions("./assets/chair.usda")
        self.link("library/latest", "v1")
        self.link("assets", "library/latest")
        self.assertIn("assets/chair.usda: changed while it was being read", self.push_while(lambda: self.link("library/latest", "v2")))

    def test_a_folder_moves_behind_a_link_to_a_file(self):
        def publish():
            (self.folder / "library/v1").rename(self.folder / "library/v0")
            (self.folder / "library/v2").rename(self.folder / "library/v1")

        self.versions("./chair.usda")
        self.link("chair.usda", "library/v1/chair.usda")
        self.push_while(publish)

    def test_a_folder_is_renamed_into_place_and_then_written_in(self):
        def publish():
            (self.folder / "library/v1").rename(self.folder / "library/v0")
            (self.folder / "library/v2").rename(self.folder / "library/v1")
            self.write("library/v1/approved", "")

        self.versions("./library/v1/chair.usda")
        self.push_while(publish)

    def test_a_nearer_layer_appears(self):
        self.versions("v1/chair.usda")
        self.push_while(lambda: self.asset("show/v1/chair.usda", 3))

    def test_a_tile_appears(self):
        self.image("wall.1001.png", [[(200, 9, 9)]])
        self.wall("./wall.<UDIM>.png")
        self.push_while(lambda: self.image("wall.1002.png", [[(9, 200, 9)]]))

    def test_a_nearer_image_appears(self):
        self.image("library/wall.png", [[(200, 9, 9)]])
        self.wall("wall.png")
        self.push_while(lambda: self.image("show/wall.png", [[(9, 200, 9)]]))

    def test_a_link_to_an_image_moves(self):
        """The translator has read the first one's header, and Ferry may read the second one's texels."""
        self.image("v1.png", [[(200, 9, 9)]])
        self.image("v2.png", [[(9, 200, 9)]])
        self.link("wall.png", "v1.png")
        self.wall("./wall.png")
        self.assertIn("wall.png: changed while it was being read", self.push_while(lambda: self.link("wall.png", "v2.png")))


class BetweenPushes(StaleTest):
    def clip(self, name, time, x):
        self.layer(name, over("it", f"double3 xformOp:translate.timeSamples = {{{time}: ({x}, 0, 0)}}"))

    def test_a_templates_next_clip_is_written(self):
        template = 'string templateAssetPath = "./sim.#.usda"\ndouble templateStartTime = 1\ndouble templateEndTime = 3\ndouble templateStride = 1'
        self.layer("flag.usda", prim("Xform", "it", prim("Cube", "cloth", MOVES, metadata=clips("default", template))))
        self.layer("stage.usda", prim("Camera", "camera", "double shutter:close = 0.5"), placed("flag", "./flag.usda"))
        self.clip("sim.1.usda", 1, 0)
        self.clip("sim.2.usda", 2, 1)
        self.assert_shows(lambda: self.clip("sim.3.usda", 3, 2), "--time", 2)

    def test_an_assets_clip_is_edited_where_the_shot_lists_clip_sets(self):
        listed = "asset[] assetPaths = [@./{}.usda@]\ndouble2[] active = [(1, 0)]"
        self.layer("house.usda", prim("Xform", "it", prim("Cube", "door", MOVES, metadata=clips("default", listed.format("cycle")))))
        self.stage(placed("house", "./house.usda", over("door", metadata=clips("fix", listed.format("fix")) + 'clipSets = ["fix"]')))
        self.layer("fix.usda", over("it"))
        self.clip("cycle.usda", 1, 1)
        self.assert_shows(lambda: self.clip("cycle.usda", 1, 2), "--time", 1)

    def test_an_expression_comes_to_mean_a_nearer_layer(self):
        variables = 'expressionVariables = {\nstring LOD = "hi"\n}'
        self.layer("bench.usda", metadata=f'{variables}\nsubLayers = [@`"${{LOD}}_bench.usda"`@]')
        self.layer("table.usda", placed("it", '`"${LOD}_table.usda"`', arc="references"), metadata=variables)
        self.stage(placed("bench", "./bench.usda"), placed("table", "./table.usda"))
        for name in ("bench", "table"):
            self.asset(f"library/hi_{name}.usda", 1)
        for name in ("bench", "table"):
            self.assert_shows(lambda name=name: self.asset(f"show/hi_{name}.usda", 2))

    def test_an_earlier_push_had_one_of_usds_settings(self):
        self.asset("chair.usda", 1)
        self.stage(placed("chair", "./chair.usda", arc="references", more="instanceable = true"))
        self.write("settings.txt", "PCP_OVERRIDE_INSTANCEABLE=0\n")
        scene = self.assert_fresh()
        for setting in ({"PCP_OVERRIDE_INSTANCEABLE": "0"}, {"PIXAR_TF_ENV_SETTING_FILE": str(self.folder / "settings.txt")}):
            self.environment = setting
            self.assertNotEqual(self.assert_fresh(), scene)

    def test_a_file_that_the_studios_library_includes_is_edited(self):
        def write_graph(red):
            graph = f'<constant name="c" type="color3"><input name="value" type="color3" value="{red}, 0, 0"/></constant><output name="out" type="color3" nodename="c"/>'
            self.write("parts/graph.mtlx", MTLX.format(f'<nodegraph name="NG_house" nodedef="ND_house_color3">{graph}</nodegraph>'))

        self.write("nodes/house.mtlx", MTLX.format('<xi:include href="../parts/graph.mtlx"/><nodedef name="ND_house_color3" node="house"><output name="out" type="color3"/></nodedef>'))
        write_graph(0.5)
        node = prim("Shader", "house", 'uniform token info:id = "ND_house_color3"\ncolor3f outputs:out')
        self.stage(material("paint", "ND_standard_surface_surfaceshader", "color3f base_color <- house.out", nodes=[node]), square("wall", 0, 0, bound("/paint")))
        self.environment = {"PXR_MTLX_PLUGIN_SEARCH_PATHS": str(self.folder / "nodes")}
        self.assert_shows(lambda: write_graph(0.25))

    def test_a_copied_group_of_instances_is_moved(self):
        def write(x):
            table = prim("Xform", "table", placed("chair", "./chair.usda", arc="references", more="instanceable = true"))
            self.stage(prim("", "_chair", specifier="class"), table, placed("wall", "./wall.usda"), prim("Xform", "copy", at(x, 0), metadata="references = </table>"))

        self.layer("chair.usda", prim("Xform", "it", square("seat"), metadata="inherits = </_chair>"))
        self.asset("wall.usda", 1)
        write(2)
        self.assert_shows(lambda: write(3))

    def test_a_shape_whose_subset_varies_is_no_longer_after_something_animated(self):
        def write(keys):
            self.layer("first.usda", prim("Xform", "it", prim("Cube", "box", f"double size{keys}")))

        self.layer("second.usda", prim("Xform", "it", prim("Cube", "die", prim("GeomSubset", "part", "int[] indices.timeSamples = {1: [0], 2: [1]}"))))
        self.stage(placed("first", "./first.usda"), placed("second", "./second.usda", at(4, 0)))
        write(".timeSamples = {1: 1, 2: 2}")
        self.assert_shows(lambda: write(" = 3"), "--time", 1)


class WhatIsSaid(StaleTest):
    SHAPES = 'variantSet "shape" = {\n"x" {\n' + square("x") + '}\n"y" {\n' + square("y", size=2) + "}\n}"
    CHOICE = 'variantSets = "shape"\nvariants = {\nstring shape = "x"\n}'

    def write_stage(self, is_bound, *body):
        """If it is bound, the card is what has the chair loaded."""
        self.stage(square("card", 0, 0, bound("/chair/paint") * is_bound), placed("chair", "./chair.usda", *body))

    def test_a_variant_set_is_found_whoever_has_loaded_its_payload(self):
        for shown in ("inherited", "invisible"):
            part = prim("Xform", "part", prim("Xform", "inner", self.SHAPES, metadata=self.CHOICE), f'token visibility = "{shown}"')
            self.asset("chair.usda", 1, material("paint", "UsdPreviewSurface"), part)
            for is_bound in (True, False):
                self.write_stage(is_bound)
                self.assert_fresh("--variant", "shape=y")

    def test_a_variant_set_that_has_gone_is_missed(self):
        self.layer("part.usda", prim("Xform", "it", self.SHAPES, metadata=self.CHOICE))
        self.asset("chair.usda", 1, material("paint", "UsdPreviewSurface"), placed("part", "./part.usda", arc="references"))
        self.write_stage(True)
        self.assert_fresh("--variant", "shape=y")
        self.asset("part.usda", 1)
        self.assert_fails(("push", "stage.usda", "--variant", "shape=y"), "no such variant set")

    def test_a_refusal_is_repeated_whoever_has_loaded_its_payload(self):
        lost = prim("", "_spare", prim("Xform", "inner", placed("lid", "./lost.usda", arc="references")), specifier="class")
        self.asset("chair.usda", 1, material("paint", "UsdPreviewSurface"), lost)
        self.write_stage(True)
        self.assert_fresh("--allow", "all")
        self.write_stage(False)
        self.assert_fails(("push", "stage.usda"), "lost.usda")


class Means(StaleTest):
    def test_the_check_fails_a_push_whose_memos_are_wrong(self):
        """This Python reads another stage for a bake than for a push."""
        self.stage(square("it", 0, 0, tint(1)))
        self.layer("other.usda", square("it", 0, 0, tint(2)))
        script = f'#!/bin/bash\n[[ $2 == *scratch* ]] || set -- "$1" "${{2/stage.usda/other.usda}}"\nexec "{self.python}" "$@"\n'
        self.write("python", script).chmod(0o755)
        self.environment = {"FERRY_USD_PYTHON": str(self.folder / "python")}
        self.push()
        self.assertRegex(self.ferry("push", "stage.usda", expect=1).stderr, r"its memos gave \w{32}, and a fresh bake \w{32}")
        self.environment["FERRY_CHECK_MEMOS"] = "0"
        self.push()

    def test_another_build_takes_no_memo_of_this_one(self):
        """So those that an earlier release has left, which may be wrong, are never seen."""
        notes = subprocess.check_output(["readelf", "--notes", FERRY], text=True)
        build = bytes.fromhex(notes.partition("Build ID:")[2].split()[0])
        shutil.copy(FERRY, other := self.folder / "ferry")
        with open(other, "r+b") as program:
            program.seek(program.read(1 << 16).index(build))
            program.write(build[::-1])
        self.environment = {"FERRY_WHEELS": str(WHEELS)}
        self.stage(square("it"))
        self.push(program=other)
        self.push()
        self.assertEqual(self.translated, self.units)

    def test_a_push_goes_on_if_its_temporary_folder_is_full(self):
        self.stage(*(square(f"card{x}", x) for x in range(20)))
        scene = self.assert_fresh()
        (self.folder / "small").mkdir()
        script = 'mount -t tmpfs -o size=64k small small && head -c 64k /dev/zero > small/others && TMPDIR=$PWD/small exec "$@"'
        pushed = self.ferry("--map-root-user", "--mount", "sh", "-c", script, "sh", FERRY, "push", "stage.usda", program="unshare")
        self.assertIn(scene, pushed.stdout)
        self.assertIn("its geometry cannot wait in", pushed.stderr)


class FileServers(UsdTest):
    STAMPER = """
import os, sys, unittest.mock
sys.path.insert(0, sys.argv[1])
from composition import stamps
device = os.stat(sys.argv[2]).st_dev
mounts = f"36 25 {os.major(device)}:{os.minor(device)} / /show rw,relatime shared:1 - {sys.argv[3]} filer:/show rw"
stamps.BEGAN = os.stat(sys.argv[2]).st_ctime_ns + int(sys.argv[4]) * 10**9
with unittest.mock.patch("pathlib.Path.read_text", return_value=mounts):
    stamps.watch_way_to(os.path.dirname(sys.argv[2]))
    print(stamps.stamp_of(sys.argv[2])[3] > 0)
"""

    def test_a_file_gets_no_memo_while_another_clock_may_hide_a_change(self):
        file = self.stage()
        for kind, age, is_trusted in (("ext4", 5, True), ("nfs4", 5, False), ("nfs4", 61, True), ("nfs4", -3600, False)):
            said = subprocess.check_output([self.python, "-B", "-c", self.STAMPER, TRANSLATOR, file, kind, str(age)], text=True)
            self.assertEqual(said, f"{is_trusted}\n", (kind, age))


class Cores(UsdTest):
    """On several cores, assistants read the payloads, and none of them loads all."""

    def assert_same_on_one_core(self, first, last, *options):
        self.layer("filler.usda", prim("Xform", "it", prim("Cube", "box", "double size.timeSamples = {1: 1, 2: 2}")))
        stage = self.stage(first, *(placed(f"filler{n}", "./filler.usda") for n in range(13)), last)
        command = "info", stage, "--json", "--time", 1, *options
        alone = self.ferry(*command, preexec_fn=lambda: os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]))
        self.assertEqual(self.ferry(*command).stdout, alone.stdout)
        return alone.stdout

    def test_a_choice_of_a_variant_reaches_the_prims_that_copy_its_own(self):
        self.layer("chair.usda", prim("Xform", "it", prim("Xform", "seat", WhatIsSaid.SHAPES, metadata=WhatIsSaid.CHOICE)))
        for instanceable, choice in (("true", "shape=y"), ("false", "/chair/seat{shape=y}")):
            with self.subTest(choice):
                copy = prim("Xform", "copy", at(3, 0), metadata=f"references = </chair>\ninstanceable = {instanceable}")
                self.assert_same_on_one_core(placed("chair", "./chair.usda"), copy, "--variant", choice)

    def test_a_hidden_prim_has_its_class_from_a_payload(self):
        self.layer("library.usda", prim("Xform", "it", prim("", "_lamp", square("shade"), specifier="class")))
        blinks = 'token visibility.timeSamples = {1: "invisible", 2: "inherited"}'
        lamp = prim("Xform", "lamp", blinks, metadata="inherits = </library/_lamp>")
        self.assertEqual(*(self.assert_same_on_one_core(lamp, placed("library", "./library.usda", arc=arc)) for arc in ("payload", "references")))
