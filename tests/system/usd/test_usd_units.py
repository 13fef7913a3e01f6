"""A stage is read in units. Each says what it needed, and keeps its records for as long as it keeps its key."""

import hashlib
import json
import os
import random
import re
import struct
import subprocess
import time

from harness import ROOT
from usd_stages import BINDS, UsdTest, at, bound, colored, glowing, material, prim, shader, square

TRANSLATOR = ROOT / "src/import/usd/translator"
IDENTITY = "((1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1))"
SKEL = 'prepend apiSchemas = ["SkelBindingAPI"]'
MTLX = '<materialx version="1.38" xmlns:xi="http://www.w3.org/2001/XInclude">{}</materialx>'
SEEDS, EDITS = range(2), 12


def over(name, *body, metadata=""):
    return prim("", name, *body, metadata=metadata, specifier="over")


def tint(value):
    return colored((value / 8, 0, 0))


def read_records(process):
    """Yields each record's header and body. No question has an answer, as if no image could be read."""
    while sizes := process.stdout.read(16):
        header, body = map(process.stdout.read, struct.unpack("<QQ", sizes))
        if (header := json.loads(header))["kind"] == "question":
            process.stdin.write(b"null\n")
            process.stdin.flush()
        else:
            yield header, body


class Reading:
    """The units of a stage, and the geometry that each gave."""

    def __init__(self, records):
        self.units = {header["name"]: header for header, _ in records if header["kind"] == "unit"}
        self._owners = {stop: unit["name"] for unit in self.units.values() for stop in unit["stops"]}
        self._records = {}  # By the name of a unit, or the key of a material or a prototype.
        for header, body in records:
            if header["kind"] in ("material", "mesh", "curves", "instances", "instance_table"):
                owner = header.get("into") or header.get("key") or self.unit_of(header["place"])["name"]
                self._records.setdefault(owner, []).append((header, body))

    def unit_of(self, place):
        path = re.match(r"[\w/]+", place)[0]
        while path not in self._owners:
            path = path.rpartition("/")[0]
            assert path, f"no unit has {place}"
        return self.units[self._owners[path]]

    def content(self, owner):
        """A hash of its records, and of the materials and prototypes that those name, whichever unit wrote them."""
        content = hashlib.sha256()
        for header, body in self._records.get(owner, ()):
            named = [*header.get("materials", ()), *filter(None, [header.get("prototype")])]
            fields = header if owner in self.units else header | {"place": None}  # That of its first user.
            content.update(json.dumps([fields, list(map(self.content, named))]).encode() + body)
        return content.hexdigest()


class UnitTest(UsdTest):
    def read(self, stage="stage.usda", **request):
        time.sleep(0.05)  # A file that is younger than a tick of the clock counts as changing.
        request = {"file": str(self.folder / stage), "frame": 1, "lists_units": True} | request
        with subprocess.Popen([self.python, "-B", TRANSLATOR, json.dumps(request)], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            records = list(read_records(process))
        self.assertEqual(records[-1][0]["kind"], "shot", records[-1][0])
        return Reading(records)


class Division(UnitTest):
    def field(self, names):
        self.stage(prim("Xform", "field", *(prim("Cube", name) for name in names)))
        return {name: unit["key_of_unit"] for name, unit in self.read().units.items()}

    def test_a_new_prim_changes_only_its_own_run(self):
        names = [f"stone{number}" for number in range(400)]
        before, after = self.field(names), self.field([*names[:5], "pebble", *names[5:]])
        self.assertGreater(len(before), 8)
        self.assertEqual(len(before.items() - after.items()), 1)

    def test_each_prim_is_in_one_unit_and_a_payload_is_a_unit(self):
        self.layer("house.usda", prim("Xform", "house", prim("Cube", "wall")))
        self.stage(prim("Cube", "first"), prim("Xform", "house", metadata="payload = @./house.usda@</house>"), prim("Cube", "last"))
        units = self.read().units
        self.assertCountEqual([stop for unit in units.values() for stop in unit["stops"]], ["/camera", "/first", "/house", "/house/wall", "/last"])
        self.assertEqual(list(units["/house"]["stops"]), ["/house"])


class ManyPayloads(UnitTest):
    COUNT = 600  # More than twice as many as may stay loaded.
    LOADER = """
import sys
sys.path.insert(0, sys.argv[1])
from request import Request
from stream import Stream
from composition.stage import Stage
stage, most = Stage(Request(sys.argv[2], memory=1 << 40), Stream(open("/dev/null", "wb"))), 0
for path in [prim.GetPath() for prim in stage.usd.GetPseudoRoot().GetAllChildren()]:
    stage.load(stage.usd.GetPrimAtPath(path))
    most = max(most, len(stage.usd.GetLoadSet()))
    stage.finish(path)
print(most)
"""

    def street(self, arc):
        """Its last prims use a material of the first house, and light a wall of the second."""
        self.layer("house.usda", prim("Xform", "house", glowing("paint", (1, 0, 0)), square("wall", 0, 0, bound("../paint"))))
        houses = [prim("Xform", f"house{n}", at(2 * n, 0), metadata=f"{arc} = @./house.usda@</house>") for n in range(self.COUNT)]
        link = "uniform bool collection:lightLink:includeRoot = 0\nrel collection:lightLink:includes = </house1/wall>"
        return self.stage(*houses, square("sign", 0, 2, bound("/house0/paint")), prim("SphereLight", "lamp", link))

    def test_few_stay_loaded_however_much_memory_there_is(self):
        self.street("payload")
        time.sleep(0.05)
        most = subprocess.check_output([self.python, "-B", "-c", self.LOADER, TRANSLATOR, self.folder / "stage.usda"], text=True)
        self.assertIn(int(most), range(1, self.COUNT // 2))

    def test_the_scene_is_that_of_references(self):
        referred = self.info(self.street("references"))["id"]
        alone = self.ferry("info", self.street("payload"), "--json", preexec_fn=lambda: os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]))
        self.assertEqual(json.loads(alone.stdout)["id"], referred)


class Studio(UnitTest):
    """A stage with every kind of composition. Each case is there twice, as /one/CASE and /two/CASE, and is a unit by itself.
    The second finds its materials and prototypes read already, and must yet say that it needs them."""

    def setUp(self):
        super().setUp()
        self.values = {}  # Each is 0 until it is edited.
        self.written = {}
        self.write_stage()

    def value(self, name):
        return self.values.setdefault(name, 0)

    def put(self, name, *prims, metadata=""):
        """Leaves a file alone if it would not change."""
        if self.written.get(name) != (prims, metadata):
            self.written[name] = prims, metadata
            self.write(name, prims[0]) if name.endswith(".mtlx") else self.layer(name, *prims, metadata=metadata)

    def cases(self):
        def asset(name, arcs="", kind="references"):
            return prim("Xform", "it", metadata=f"{kind} = @./{name}.usda@</{name}>\n{arcs}")

        shapes = 'variantSet "shape" = {\n"0" {\n' + square("a") + '}\n"1" {\n' + square("b", size=2 + self.value("variant's content")) + "}\n}"
        choice = f'variantSets = "shape"\nvariants = {{\nstring shape = "{1 - self.value("variant") % 2}"\n}}'
        clips = 'clips = {\ndictionary default = {\nasset[] assetPaths = [@./clip.usda@]\nstring primPath = "/clip"\ndouble2[] active = [(0, 0)]\n}\n}'
        skin = f'rel skel:skeleton = <../bones>\nint[] primvars:skel:jointIndices = [0] (interpolation = "constant")\nfloat[] primvars:skel:jointWeights = [1] (interpolation = "constant")\nmatrix4d primvars:skel:geomBindTransform = {IDENTITY}'
        joints = f'uniform token[] joints = ["hip"]\nuniform matrix4d[] bindTransforms = [{IDENTITY}]\nuniform matrix4d[] restTransforms = [{IDENTITY}]'
        bones = prim("Skeleton", "bones", joints, "rel skel:animationSource = </motions/walk>", metadata=SKEL)
        return {
            "plain": square("it"),
            "reference": asset("chair"),
            "payload": asset("table", kind="payload"),
            "shelf": asset("shelf"),
            "variant": prim("Xform", "it", shapes, metadata=choice),
            "inherits": prim("Cube", "it", metadata="inherits = </classes/base>"),
            "absent_class": prim("Cube", "it", metadata="inherits = </classes/late>"),
            "specializes": prim("Cube", "it", metadata="specializes = </classes/general>"),
            "internal": prim("Xform", "it", metadata="references = </classes/stool>"),
            "instance": asset("tree", "instanceable = true"),
            "switched_off": asset("cellar"),
            "clips": prim("Xform", "it", prim("Cube", "box", "double size"), metadata=clips),
            "material": square("it", 0, 0, bound("/looks/paint")),
            "library": square("it", 0, 0, bound("/library/gold")),
            "materialx": square("it", 0, 0, bound("/looks/document/Materials/brass")),
            "collection": prim("Xform", "it", square("member"), "rel material:binding:collection:c = [</sets.collection:chosen>, </looks/glow>]", metadata=BINDS),
            "skeleton": prim("SkelRoot", "it", bones, square("skin", 0, 0, skin).replace(BINDS, SKEL), metadata=SKEL),
            "instancer": prim("PointInstancer", "it", "rel prototypes = </classes/rock>\nint[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]"),
            "light": prim("SphereLight", "it", "uniform bool collection:lightLink:includeRoot = 0\nrel collection:lightLink:includes = </sets.collection:lit>"),
            "arnolds_shader": square("it", 0, 0, bound("/looks/ramped")),
            "levels": prim("Xform", "it", *(prim("Cube", f"level{n}") for n in range(self.value("levels") % 2, 3)), metadata='apiSchemas = ["LODRootAPI"]'),
        }

    def write_stage(self):
        v = self.value
        self.put("chair.usda", prim("Xform", "chair", square("seat", size=1 + v("reference"))), metadata="subLayers = [@./chair_edits.usda@]")
        self.put("chair_edits.usda", *[over("chair", tint(v("reference's sublayer")))] * bool(v("reference's sublayer")))
        self.put("table.usda", prim("Xform", "table", square("top", size=1 + v("payload")), prim("Xform", "leg", metadata="references = @./leg.usda@</leg>")))
        self.put("shelf.usda", prim("Xform", "shelf", at(v("ancestor's reference"), 0), prim("Xform", "leg", metadata="payload = @./leg.usda@</leg>")))
        self.put("leg.usda", prim("Xform", "leg", square("wood", size=1 + v("nested reference"))))
        self.put("tree.usda", prim("Xform", "tree", square("trunk", size=1 + v("prototype")), prim("Xform", "crown", metadata="references = @./leaf.usda@</leaf>\ninherits = </foliage>")))
        self.put("leaf.usda", prim("Xform", "leaf", square("blade", size=1 + v("prototype's reference"))))
        self.put("cellar.usda", prim("Xform", "cellar", *(prim("Cube", name, metadata=f"references = @./{name}.usda@</{name}>") for name in ("inactive", "invisible"))))
        self.put("inactive.usda", prim("Cube", "inactive", metadata=f"active = {v('inactive') % 2}"))
        self.put("invisible.usda", prim("Cube", "invisible", f'token visibility = "{("invisible", "inherited")[v("invisible") % 2]}"'))
        self.put("clip.usda", prim("Xform", "clip", prim("Cube", "box", f"double size.timeSamples = {{0: {1 + v('clip')}, 9: 9}}")))
        self.put("library.usda", prim("Scope", "library", glowing("gold", (1 + v("material in a payload"), 0, 0))))
        self.put("brass.mtlx", MTLX.format('<xi:include href="surface.mtlx"/><surfacematerial name="brass" type="material"><input name="surfaceshader" type="surfaceshader" nodename="metal"/></surfacematerial>'))
        self.put("surface.mtlx", MTLX.format(f'<standard_surface name="metal" type="surfaceshader"><input name="base" type="float" value="{1 / (1 + v("included document"))}"/></standard_surface>'))
        if not (self.folder / "map.png").exists():
            self.image("map.png", [[(9, 9, 9)]])

        image = shader("map", "UsdUVTexture", "asset file = @./map.png@", f"float4 scale = ({1 + v('node elsewhere')}, 1, 1, 1)")
        paint = material("paint", "UsdPreviewSurface", f"float roughness = {1 / (1 + v('material'))}", "color3f diffuseColor <- map.rgb").replace("../map", "/nodes/map")
        keys = f"float[] value = [0, {1 / (1 + v('key of a ramp'))}]", "int[] interpolation = [1, 1]", 'token type = "u"'
        ramped = material("ramped", "arnold:lambert", "float Kd <- ramp.out", nodes=[shader("ramp", "arnold:ramp_float", *keys)])
        document = prim("", "document", metadata="references = @./brass.mtlx@</MaterialX>")
        members = ["</one/collection/it/member>", "</two/collection/it/member>"][v("collection") % 2]
        pose = f'uniform token[] joints = ["hip"]\nfloat3[] translations = [({v("pose")}, 0, 0)]\nquatf[] rotations = [(1, 0, 0, 0)]\nhalf3[] scales = [(1, 1, 1)]'
        classes = [
            prim("", "base", tint(v("inherited class"))),
            prim("", "general", tint(v("specialized class"))),
            prim("Xform", "stool", square("seat", size=1 + v("internal reference"))),
            prim("Xform", "rock", prim("Xform", "part", metadata="references = @./leg.usda@</leg>"), square("face", 0, 0, bound("/looks/glow"), size=1 + v("instancer's prototype"))),
            *[prim("", "late", tint(v("new class")))] * bool(v("new class")),
        ]
        self.put(
            "shared.usda",
            prim("", "classes", *classes, specifier="class"),
            prim("", "foliage", tint(v("class of a prototype's part")), specifier="class"),
            prim("Scope", "looks", paint, ramped, glowing("glow", (1 + v("collection's material"), 0, 0)), document),
            prim("NodeGraph", "nodes", image),
            prim("Scope", "library", metadata="payload = @./library.usda@</library>"),
            prim("Scope", "motions", prim("SkelAnimation", "walk", pose)),
            prim("Scope", "sets", f"rel collection:chosen:includes = {members}\nrel collection:lit:includes = </one>", metadata='apiSchemas = ["CollectionAPI:chosen", "CollectionAPI:lit"]'),
        )
        edits = [over("plain", over("it", tint(v("sublayer"))))] * bool(v("sublayer"))
        edits += [over("payload", over("it", over("top", tint(v("override in a payload")))))] * bool(v("override in a payload"))
        self.put("edits.usda", *[over("two", *edits)] * bool(edits))
        # An empty payload on either side of a case ends the run of siblings.
        fence = "payload = @./fence.usda@</fence>"
        self.put("fence.usda", prim("Scope", "fence"))
        cases = [prim("Scope", f"before_{name}", metadata=fence) + prim("Xform", name, text) for name, text in self.cases().items()]
        cases.append(prim("Scope", "end", metadata=fence))
        halves = [prim("Xform", name, at(v(f"ancestor {name}"), 0), *cases) for name in ("one", "two")]
        self.put("set.usda", *halves)
        self.put("stage.usda", metadata="subLayers = [@./edits.usda@, @./set.usda@, @./shared.usda@]")

    def edit(self, *names):
        for name in names:
            self.values[name] += 1
        self.write_stage()

    def changed(self, before, after):
        """Checks the keys, and returns the names of the units whose keys have changed, and of those whose records have."""
        common = before.units.keys() & after.units.keys()
        keys = {name for name in common if any(before.units[name][field] != after.units[name][field] for field in ("key_of_unit", "names"))}
        records = {name for name in common if before.content(name) != after.content(name)}
        self.assertEqual(records - keys, set(), "these units have other records under the same key")
        return keys, records


class Needs(Studio):
    def test_a_unit_lists_the_files_and_prims_that_it_needed(self):
        expected = {
            "plain": ([], []),
            "reference": (["chair.usda", "chair_edits.usda"], []),
            "payload/it": (["leg.usda", "table.usda"], []),
            "shelf/it/leg": (["leg.usda", "shelf.usda"], []),
            "variant": ([], []),
            "inherits": ([], ["/classes/base"]),
            "absent_class": ([], ["/classes/late"]),
            "specializes": ([], ["/classes/general"]),
            "internal": ([], ["/classes/stool"]),
            "instance": (["leaf.usda", "tree.usda"], ["/foliage"]),
            "switched_off": (["cellar.usda", "inactive.usda", "invisible.usda"], []),
            "clips": (["clip.usda"], []),
            "material": (["map.png"], ["/looks/paint", "/nodes/map"]),
            "library": (["library.usda"], ["/library/gold"]),
            "materialx": (["brass.mtlx", "surface.mtlx"], ["/looks/document/Materials/brass"]),
            "collection": ([], ["/looks/glow", "/sets"]),
            "skeleton": ([], ["/motions/walk"]),
            "instancer": (["leg.usda"], ["/classes/rock", "/looks/glow"]),
            "light": ([], ["/sets"]),
        }
        reading = self.read()
        for case, (files, needs) in expected.items():
            for half in ("/one", "/two"):
                with self.subTest(case=case, half=half):
                    unit = reading.unit_of(f"{half}/{case}")
                    self.assertEqual(unit["files"], [str(self.folder / file) for file in files])
                    prims = {path.partition(".")[0] for path in unit["needs"]}
                    self.assertEqual(sorted(path for path in prims if path.rpartition("/")[0] not in prims), needs)
                    self.assertEqual(unit["is_animated"], case == "clips")

    def test_assistants_find_the_same_units_and_keys(self):
        alone, shared = self.read(), self.read(threads=3)
        self.assertEqual(list(alone.units), list(shared.units))
        self.assertEqual(self.changed(alone, shared), (set(), set()))

    def test_another_frame_changes_only_the_units_that_vary(self):
        keys, records = self.changed(self.read(), self.read(frame=2))
        self.assertEqual(keys, records)
        self.assertEqual(keys, {self.read().unit_of(f"/{half}/clips/it/box")["name"] for half in ("one", "two")})

    def test_an_override_changes_only_its_unit(self):
        before = self.read()
        self.edit("sublayer")
        self.assertEqual(self.changed(before, self.read()), ({before.unit_of("/two/plain/it")["name"]},) * 2)


class Edits(Studio):
    def test_each_kind_of_edit_changes_the_keys_of_the_units_that_it_changes(self):
        before = self.read()
        for name in list(self.values):
            with self.subTest(name):
                self.edit(name)
                before, earlier = self.read(), before
                keys, records = self.changed(earlier, before)
                self.assertTrue(records, "the edit changed nothing, so it tests nothing")
                self.assertLess(len(keys), len(before.units) * 0.6)

    def test_random_edits_change_no_records_under_an_unchanged_key(self):
        before = self.read()
        for seed in SEEDS:
            chance = random.Random(seed)
            for _ in range(EDITS):
                self.edit(*(names := chance.sample(sorted(self.values), chance.randint(1, 3))))
                request = {"frame": chance.choice((1, 1, 2)), "threads": chance.choice((1, 3)), "memory": chance.choice((1, 1 << 30))}
                with self.subTest(seed=seed, edits=names, **request):
                    before, earlier = self.read(**request), before
                    self.changed(earlier, before)
