"""A push reads only the units that an edit has touched, and yet gives the very scene that a fresh bake does.

FERRY_MEMO_SEEDS=FIRST-END chooses other seeds than the usual ones.
"""

import os
import random
import re
import resource
import signal

from farm import FarmTest
from test_usd_units import MTLX, Studio, over, tint
from usd_stages import at, bound, glowing, material, prim, shader, square
from usd_volumes import box, volume

SEEDS = range(*map(int, os.environ.get("FERRY_MEMO_SEEDS", "0-2").split("-")))
EDITS = 12
ALLOW = ("--allow", "all")


def textured(name, file, *more):
    nodes = [shader("map", "UsdUVTexture", f"asset file = @{file}@", "float2 st <- uv.result"), shader("uv", "UsdPrimvarReader_float2", 'string varname = "st"')]
    return material(name, "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", *more, nodes=nodes)


def glass(name, color):
    return material(name, "ND_standard_surface_surfaceshader", "float transmission = 1", "float transmission_depth = 1", f"color3 transmission_color = {color}".replace("color3", "color3f"))


class MemoTest(FarmTest):
    def push(self, *options, stage="stage.usda", **how):
        """Returns the scene's id, and leaves the counts of units that were translated and that there are."""
        pushed = self.ferry("push", stage, *options, **how)
        counts = re.search(r"Translated (\d+) of the stage's (\d+) units", pushed.stderr)
        self.translated, self.units = map(int, counts.groups()) if counts else (None, None)
        self.said = pushed.stderr
        return re.search(r"scene (\w{32})", pushed.stdout)[1]

    def assert_fresh(self, *options, of_the_push=(), stage="stage.usda", **how):
        baked = self.ferry("info", stage, "--json", *options, **how)
        unchecked = how.get("env", os.environ | {"FERRY_FARM": str(self.farm.file)}) | {"FERRY_CHECK_MEMOS": "0"}  # That bake is the check.
        scene = self.push(*options, *of_the_push, stage=stage, **how | {"env": unchecked})
        self.assertIn(scene, baked.stdout, "the push gave another scene than a bake")
        texts = [{line.rpartition(": ")[2] for line in said.splitlines() if line.startswith("warning: stage")} for said in (baked.stderr, self.said)]
        self.assertEqual(*texts)
        return scene


class Show(MemoTest, Studio):
    """The stage of test_usd_units.py, with the cases that depend on more than their layers' own opinions."""

    def setUp(self):
        self.images = {}
        super().setUp()
        self.start_farm(2)

    def paint(self, name, value):
        """No file if the value is None."""
        if self.images.get(name) != value:
            self.images[name] = value
            (self.folder / name).unlink() if value is None else self.image(name, [[(value % 7 * 30, 9, 9)]])

    def cases(self):
        v = self.value
        moving = f'double3 xformOp:translate.timeSamples = {{1: (0, 0, 0), 3: ({1 + v("animation")}, 0, 0)}}\nuniform token[] xformOpOrder = ["xformOp:translate"]'
        points = f"point3f[] points.timeSamples = {{1: [(0, 0, 0), (1, 0, 0), (1, 1, 0), (0, 1, 0)], 3: [(0, 0, 1), (1, 0, 0), (1, {2 + v('deformation')}, 0), (0, 1, 0)]}}"
        hair = f'int[] curveVertexCounts = [2]\nuniform token type = "linear"\npoint3f[] points = [(0, 0, 0), (0, {1 + v("curves")}, 0)]\nfloat[] widths = [0.1, 0.1]'
        colors = f'color3f[] primvars:displayColor = [(1, 0, 0), (0, 1, 0), (0, 0, 1), ({1 / (1 + v("vertex colors"))}, 0, 0)] (interpolation = "vertex")'
        lens = f'double shutter:open = 0\ndouble shutter:close = {0.5 * (v("shutter") % 3)}\nfloat focalLength = {50 + v("camera")}'

        def asset(name, arcs=""):
            return prim("Xform", "it", metadata=f"references = @./{name}.usda@</{name}>\n{arcs}")

        return super().cases() | {
            "mover": prim("Xform", "it", moving, square("cart")),
            "deformer": square("it", 0, 0, points),
            "blinker": square("it", 0, 0, f'token visibility.timeSamples = {{1: "invisible", {2 + v("blinking") % 2}: "inherited"}}', size=1 + v("blinking")),
            "hair": prim("BasisCurves", "it", hair),
            "painted": square("it", 0, 0, colors),
            "smooth": square("it", 0, 0, size=1 + v("subdivision")).replace('"none"', '"catmullClark"'),
            "displaced": square("it", 0, 0, bound("/more/bumps")),
            "tiles": square("it", 0, 0, bound("/more/tiles"), uv_size=2),
            "searched": square("it", 0, 0, bound("/more/searched")),
            "searched_layer": prim("Xform", "it", metadata="references = @bench.usda@</bench>"),
            "searched_document": square("it", 0, 0, bound("/more/document/Materials/tin")),
            "lost_image": square("it", 0, 0, bound("/more/lost")),
            "lost_layer": asset("crate"),
            "inner_prim": prim("Xform", "it", metadata="references = @./room.usda@</room/desk>"),
            "offset": prim("Xform", "it", metadata=f"references = @./wheel.usda@</wheel> (offset = {-v('offset of an arc') / 4})"),
            "glass": asset("jar") + asset("vase").replace('"it"', '"other"'),
            "namesakes": asset("east/sign").replace("</east/sign>", "</sign>") + asset("west/sign").replace("</west/sign>", "</sign>").replace('"it"', '"other"'),
            "first_label": square("it", 0, 0, bound("/more/face"), 'token visibility = "invisible"' * (v("first label goes") % 2)),
            "second_label": asset("poster"),
            "refused": square("it", 0, 0, bound("/more/strange")),
            "warned": square("it", 0, 0, bound("/more" if v("warning") % 2 == 0 else "/looks/paint")),
            "lamps": asset("lamp", "instanceable = true"),
            "smoke": self.smoke,
            "far": prim("Xform", "it", square("near"), square("beyond", 1e7 * (v("wide") % 2), 0, size=0.01)),
            "unseen": square("it", 0, 0, f"bool primvars:arnold:visibility:camera = {v('visibility') % 2}"),
            "shot": prim("Camera", "it", lens, at(0, 0, 30)) + prim("SphereLight", "key", f"float inputs:intensity = {1 + v('light')}"),
        }

    def put(self, name, *prims, metadata=""):
        if name == "stage.usda":
            layers = ["@./edits.usda@", f"@./strong.usda@ (offset = {-self.value('offset of a sublayer') / 4})", "@./set.usda@", "@./shared.usda@", "@./more.usda@"]
            layers.insert(self.value("order of layers") % 2 * 2, "@./rival.usda@")
            moved = "relocates = {\n</one/reference/it/seat>: </one/reference/it/cushion>\n}" * (self.value("relocates") % 2)
            metadata = f'subLayers = [{", ".join(layers)}]\nupAxis = "{"YZ"[self.value("up axis") % 2]}"\n{moved}'
        super().put(name, *prims, metadata=metadata)

    def write_stage(self):
        v = self.value
        if self.written.get("smoke") != v("grid"):
            self.written["smoke"] = v("grid")
            self.smoke = volume(self.folder, "it", [box((0, 0, 0), (1, 1, 1), 1.0 + v("grid"))], bound("/more"), file="smoke.vdb").replace(bound("/more"), "")
        self.paint("heights.png", v("displacement's image"))
        self.paint("tile.1001.png", v("tile"))
        self.paint("tile.1002.png", 5 if v("new tile") % 2 else None)
        self.paint("shelf/wood.png", 1)
        self.paint("wood.png", 2 if v("nearer image") % 2 else None)
        self.paint("lost.png", 3 if v("lost image appears") % 2 else None)
        self.paint("east/face.png", 1)
        self.paint("west/face.png", 2)
        self.put("shelf/bench.usda", prim("Xform", "bench", square("seat")))
        self.appear("bench.usda", v("nearer layer") % 2, prim("Xform", "bench", square("seat", size=2)))
        tin = '<xi:include href="alloy.mtlx"/><surfacematerial name="tin" type="material"><input name="surfaceshader" type="surfaceshader" nodename="{}"/></surfacematerial>'
        alloy = '<standard_surface name="{}" type="surfaceshader"><input name="base" type="float" value="{}"/></standard_surface>'
        self.put("shelf/tin.mtlx", MTLX.format(tin.format("dull")))
        self.appear("tin.mtlx", v("nearer document") % 2, MTLX.format(tin.format("bright")))
        self.put("store/alloy.mtlx", MTLX.format(alloy.format("dull", 0.1) + alloy.format("bright", 0.2)))
        self.appear("show/alloy.mtlx", v("nearer include") % 2, MTLX.format(alloy.format("dull", 0.3) + alloy.format("bright", 0.4)))
        self.put("crate.usda", prim("Xform", "crate", square("side"), prim("Xform", "lid", metadata="references = @./lid.usda@</lid>")))
        self.appear("lid.usda", v("lost layer appears") % 2, square("lid"))
        self.put("room.usda", prim("Xform", "room", prim("Xform", "desk", square("top")), metadata="references = @./decor.usda@</decor>"))
        self.put("decor.usda", prim("Xform", "decor", *[over("desk", tint(v("arc above an inner prim")))] * bool(v("arc above an inner prim"))))
        self.put("wheel.usda", prim("Xform", "wheel", prim("Cube", "hub", "double size.timeSamples = {0: 1, 9: 9}")))
        for name in ("jar", "vase"):
            shown = 'token visibility = "invisible"' * (name == "jar" and v("first glass goes") > v("jar's absorption"))
            self.put(f"{name}.usda", prim("Xform", name, square("side", 0, 0, bound("../glass"), shown), prim("", "glass", metadata=f"references = @./{name}_look.usda@</glass>")))
            self.put(f"{name}_look.usda", glass("glass", (0.5, 1 / (2 + v(f"{name}'s absorption")), name == "jar" and 1 or 0.5)))
        for side in ("east", "west"):
            shown = 'token visibility = "invisible"' * (side == "east" and v("first namesake goes") % 2)
            self.put(f"{side}/sign.usda", prim("Xform", "sign", textured("look", "./face.png"), square("board", 0, 0, bound("../look"), shown)))
        self.paint("portrait.png", 4)
        self.put("poster.usda", prim("Xform", "poster", textured("look", "./portrait.png"), square("sheet", 0, 0, bound("../look"))), metadata='defaultPrim = "poster"')
        self.put("lamp.usda", prim("Xform", "lamp", glowing("glow", (1 + v("glow"), 0, 0)), square("shade", 0, 0, bound("../glow")), square("foot", size=1 + v("lamp")), prim("SphereLight", "bulb")))
        strange = material("strange", "UsdPreviewSurface", "color3f diffuseColor <- noise.rgb", nodes=[shader("noise", "HouseNoise" if v("refusal") % 2 == 0 else "UsdPrimvarReader_float3")])
        looks = [textured("bumps", "./heights.png", "float displacement <- map.r"), textured("tiles", "./tile.<UDIM>.png"), textured("searched", "wood.png"), textured("lost", "./lost.png"), strange]
        looks.append(textured("face", "./portrait.png"))
        looks.append(prim("", "document", metadata="references = @tin.mtlx@</MaterialX>"))
        self.put("more.usda", prim("Scope", "more", *looks))
        growing = prim("Cube", "it", "double size.timeSamples = {0: 1, 9: 9}", specifier="over")
        first_goes = over("refused", metadata=f"active = {1 - v('first refusal goes') % 2}")
        self.put("strong.usda", over("one", over("inherits", growing), over("plain", over("it", tint(3))), first_goes))
        self.put("rival.usda", over("one", over("plain", over("it", tint(5))), *[prim("Cube", "newcomer")] * (v("new prim") % 2)))
        super().write_stage()

    def appear(self, name, is_there, *prims):
        if is_there:
            self.put(name, *prims)
        elif self.written.pop(name, None):
            (self.folder / name).unlink()

    def assert_fresh(self, *options, **how):
        environment = os.environ | {"FERRY_FARM": str(self.farm.file), "PXR_AR_DEFAULT_SEARCH_PATH": os.pathsep.join(str(self.folder / name) for name in ("shelf", "show", "store"))}
        return super().assert_fresh(*ALLOW, *options, env=environment, **how)

    def edit_each(self, part, parts):
        scene = self.assert_fresh("--time", 2)
        for name in sorted(self.values)[part::parts]:
            with self.subTest(name):
                self.edit(name)
                scene, earlier = self.assert_fresh("--time", 2), scene
                self.assertNotEqual(scene, earlier, "the edit changed nothing, so it tests nothing")
                self.assertLess(self.translated, self.units * (1.01 if name in ("up axis", "relocates") else 0.7))


class EachEditOfTheFirstThird(Show):
    def test_it_gives_the_scene_of_a_bake(self):
        self.edit_each(0, 3)


class EachEditOfTheSecondThird(Show):
    def test_it_gives_the_scene_of_a_bake(self):
        self.edit_each(1, 3)


class EachEditOfTheLastThird(Show):
    def test_it_gives_the_scene_of_a_bake(self):
        self.edit_each(2, 3)


class RandomEdits(Show):
    def test_they_give_the_scenes_of_bakes(self):
        for seed in SEEDS:
            chance = random.Random(seed)
            for _ in range(EDITS):
                self.edit(*(names := chance.sample(sorted(self.values), chance.randint(0, 4))))
                options = ("--time", chance.choice((1, 2, 2, 2.5)), *chance.choice(((), (), (), ("--variant", "shape=0"))))
                cores = set(chance.sample(sorted(os.sched_getaffinity(0)), min(chance.choice((1, 4)), len(os.sched_getaffinity(0)))))
                with self.subTest(seed=seed, edits=names, options=options, cores=len(cores)):
                    self.assert_fresh(*options, preexec_fn=lambda cores=cores: os.sched_setaffinity(0, cores))


class Street(MemoTest, Studio):
    """Many payloads under a layer of edits."""

    HOUSES = 24

    def write_stage(self, stage="stage.usda", light=1, *edits):
        for number in range(self.HOUSES):
            rooms = [square(f"wall{wall}", wall, 0, bound("../paint"), size=1 + number / 99) for wall in range(9)]
            self.put(f"house{number}.usda", prim("Xform", "house", material("paint", "UsdPreviewSurface"), *rooms))
        houses = [prim("Xform", f"house{n}", at(0, 2 * n), metadata=f"payload = @./house{n}.usda@</house>") for n in range(self.HOUSES)]
        self.put("set.usda", prim("Xform", "set", *houses))
        shot = prim("Camera", "camera", at(0, 0, 30)), prim("SphereLight", "key", f"float inputs:intensity = {light}")
        self.put(stage, *shot, over("set", *edits), metadata="subLayers = [@./set.usda@]")


class Labels(MemoTest, Studio):
    def write_stage(self, shown="inherited"):
        if not self.written:
            self.image("face.png", [[(200, 9, 9)]])
        self.put("poster.usda", prim("Xform", "poster", textured("look", "./face.png"), square("sheet", 2, 0, bound("../look"))), metadata='defaultPrim = "poster"')
        first = square("first", 0, 0, bound("/look"), f'token visibility = "{shown}"')
        self.put("stage.usda", textured("look", "./face.png"), first, prim("Xform", "second", metadata="payload = @./poster.usda@"))

    def test_an_image_takes_another_name_when_its_first_user_goes(self):
        self.start_farm(1)
        self.assert_fresh()
        self.write_stage("invisible")
        self.assert_fresh()


class Costs(Street):
    def test_an_edit_of_a_light_reads_and_sends_no_geometry(self):
        self.start_farm(2)
        self.assert_fresh()
        self.assertEqual(self.translated, self.units)
        self.write_stage("stage.usda", 2)
        self.assert_fresh()
        self.assertEqual(self.translated, 1)
        self.assertRegex(self.said, r"Read 0 of \d+ .*\nSent .* in 1 blobs")

    def test_geometry_that_has_a_memo_is_fetched_when_a_neighbour_moves(self):
        self.start_farm(2)
        self.assert_fresh()
        self.write_stage("stage.usda", 1, over("house3", at(1, 7)))
        self.assert_fresh()
        self.assertEqual(self.translated, 2)  # The payload, and the one unit within it.
        self.assertGreater(int(re.search(r"Read (\d+) of", self.said)[1]), 1)

    def test_a_large_layer_that_is_saved_costs_only_the_units_that_have_geometry_in_it(self):
        def write(height, width):
            points = [(n / 99, n % 2 * width, 0) for n in range(20_000)]
            hair = f'int[] curveVertexCounts = [{len(points)}]\nuniform token type = "linear"\npoint3f[] points = {points}\nfloat[] widths = [0.01] (interpolation = "constant")'
            self.write_stage("stage.usda", 1, over("house3", at(1, height)), prim("Xform", "fur", prim("BasisCurves", "hair", hair)))

        self.start_farm(2)
        write(6, 1)
        scenes = [self.assert_fresh()]
        for height, width in ((6, 2), (7, 2)):
            write(height, width)
            scenes.append(self.assert_fresh())
            self.assertLessEqual(self.translated, 4)
        self.assertEqual(len(set(scenes)), 3)

    def test_lighters_take_a_publishers_reading_and_not_each_others(self):
        self.start_farm(2, secure=True)
        for name in ("ann", "bob"):
            self.ferry("token", "issue", name, "--secrets", self.farm.folder / "secrets", "-o", f"{name}.json")
            self.write_stage(f"{name}.usda", len(name) + ord(name[0]))
        self.push("--farm", "ann.json", stage="ann.usda")
        self.push(stage="stage.usda")
        self.assertEqual(self.translated, self.units, "an operator took an artist's memos")
        self.assert_fresh(of_the_push=("--farm", "bob.json"), stage="bob.usda")
        self.assertEqual(self.translated, 1)
        self.assertRegex(self.said, r"Read 0 of \d+ .*\nSent .* in 1 blobs")

    def test_several_readers_agree_whichever_memos_they_find(self):
        self.start_farm(2)
        for height in (6, 7):
            self.write_stage("stage.usda", 1, over("house3", at(1, height)))
            readers = [self.start("push", "stage.usda", "--reader", f"{number}/3") for number in range(3)]
            scene = self.info("stage.usda")["id"]
            for reader in readers:
                self.assertIn(scene, reader.communicate(timeout=self.timeout)[0])

    def test_a_push_goes_on_without_room_for_the_geometry(self):
        def limit_files():
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 20, 2 << 20))

        self.start_farm(2)
        count = 70_000
        hair = f'int[] curveVertexCounts = [{count}]\nuniform token type = "linear"\npoint3f[] points = {[(n / 99, n % 2, 0) for n in range(count)]}\nfloat[] widths = [0.01] (interpolation = "constant")'
        self.write_stage("stage.usda", 1, *(prim("BasisCurves", f"hair{n}", hair, at(0, n)) for n in range(3)))
        self.assertEqual(self.push(preexec_fn=limit_files), self.info("stage.usda")["id"])
        self.assertIn("its geometry cannot wait in", self.said)

    def test_lost_memos_cost_only_time(self):
        self.start_farm(3)
        self.assert_fresh()
        self.farm.destroy(self.farm.processes("worker")[0])
        self.write_stage("stage.usda", 2, over("house3", at(1, 7)))
        self.assert_fresh()
