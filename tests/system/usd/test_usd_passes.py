"""Render layers are defined once: as a stage's passes, as shots that lie over one another, and by patterns."""

import json
import signal
import sys

import numpy

from harness import FERRY, ROOT, read_exr
from local_farm import wait_until
from sequences import SequenceTest
from usd_front import SKY, FrontTest, around, card, placed
from usd_stages import bound, glowing, material, prim

sys.path.append(str(ROOT / "python"))
import ferry

FILM = ("--resolution", "64x64", "--spp", 2)
UNSEEN = 'string primvars:karma:object:rendervisibility = "-primary"'
LAYERS = {
    "char": ("uniform bool collection:matte:includeRoot = 1", "rel collection:matte:excludes = </char>"),
    "fx": ('uniform pathExpression collection:matte:membershipExpression = "~/fx//"',),
    "set": ("rel collection:matte:includes = [</char>, </fx>]",),
}


def render_pass(name, *body):
    return prim("RenderPass", name, *body)


def things(walk=-1):
    """The cards are at x = -1, 0 and 1, and a floor lies behind their lower halves."""
    return [
        prim("Xform", "char", card("body", placed(translate=walk if isinstance(walk, dict) else (walk, 0, 0)))),
        prim("Xform", "fx", card("puff")),
        prim("Xform", "set", card("wall", placed(translate=(1, 0, 0))), card("floor", placed(translate=(0, -2.2, -1)), half=2)),
    ]


def layered(*more):
    return prim("Scope", "Render", *(render_pass(name, *body) for name, body in LAYERS.items()), *more)


def options_for(*passes):
    return [word for name in passes for word in ("--pass", name)]


def seen(image):
    return [float(around(image["A"], x)) for x in (-1, 0, 1)]


class PassTest(FrontTest):
    def draw(self, stage, *options):
        self.ferry("render", stage, *FILM, "--threads", 1, *options, "-o", "out.exr")
        return read_exr(self.folder / "out.exr")

    def shot_file(self, name, **keys):
        (self.folder / name).parent.mkdir(exist_ok=True)
        return "--shot", self.write(name, json.dumps(keys))

    def assert_equal_images(self, one, other):
        for channel in "RGBA":
            numpy.testing.assert_array_equal(one[channel], other[channel])


class Collections(PassTest):
    def test_mattes_add_up_to_the_beauty_with_a_shots_fog_and_a_light_that_is_seen(self):
        lamp = prim("RectLight", "lamp", placed(translate=(-1, 0.5, 1)), "bool primvars:arnold:visibility:camera = 1", "float inputs:width = 0.8\nfloat inputs:height = 0.8")
        stage = self.front(SKY, lamp, *things(), layered())
        shot = self.shot_file("fog.json", fog={"density": 0.02})
        beauty = self.draw(stage, *shot)
        self.ferry("render", stage, *FILM, *shot, *options_for(*LAYERS), "-o", "<pass>.exr")
        layers = [read_exr(self.folder / f"{name}.exr") for name in LAYERS]
        for channel in "RGBA":
            numpy.testing.assert_allclose(sum(layer[channel] for layer in layers), beauty[channel], atol=1e-5)
        self.assertEqual(float(around(layers[0]["A"], 1)), 0)
        self.assert_equal_images(self.draw(stage, *shot, "--pass", "/Render/fx"), layers[1])

    def test_each_collection_is_its_key_of_a_shot_and_shows_nothing_that_the_stage_hides(self):
        cases = {
            "a": (["rel collection:prune:includes = </char>"], [{"name": "/char/body", "visible": False}]),
            "b": (["rel collection:renderVisibility:excludes = </set>"], [{"name": "/set", "visible": False}]),
            "c": (["rel collection:cameraVisibility:excludes = </fx/puff>"], [{"name": "/fx/puff", "visible_to_camera": False}]),
            "d": (
                ["uniform bool collection:renderVisibility:includeRoot = 0", "rel collection:renderVisibility:includes = [</sky>, </set>, </flag>]", "rel collection:prune:includes = </set/floor>"],
                [{"name": name, "visible": False} for name in ("/char", "/fx", "/set/floor")],
            ),
            "e": (["uniform bool collection:cameraVisibility:includeRoot = 0", 'uniform pathExpression collection:cameraVisibility:membershipExpression = "/sky /fx// /flag"'], [{"name": name, "visible_to_camera": False} for name in ("/char", "/set")]),
            "f": ([], []),
            "g": (["rel collection:prune:includes = </set>", "rel collection:prune:excludes = </set/wall>"], [{"name": "/set", "visible": False}]),
        }
        stage = self.front(SKY, *things(), card("flag", placed(translate=(0, 1, 0)), UNSEEN), *(render_pass(name, *body) for name, (body, _) in cases.items()))
        self.ferry("render", stage, *FILM, *options_for(*cases), "-o", "<pass>.exr")
        self.ferry("bake", stage, "-o", "baked")
        for name, (_, objects) in cases.items():
            with self.subTest(name=name):
                image = read_exr(self.folder / f"{name}.exr")
                self.assert_equal_images(image, self.draw("baked", *self.shot_file("own.json", objects=objects)))
                self.assertEqual(around(image["A"], 0, 1), 0)

    def test_a_light_that_a_pass_lacks_may_still_be_named_and_keeps_its_layer(self):
        asset = prim("Xform", "asset", prim("SphereLight", "bulb", 'string inputs:lightGroup = "bulbs"'), specifier="class")
        lamps = [prim("Xform", name, placed(translate=(x, 0, 3)), metadata="instanceable = true\ninherits = </asset>") for name, x in (("left", -2), ("right", 2))]
        key = prim("DistantLight", "key", 'string inputs:lightGroup = "key"')
        stage = self.front(asset, *lamps, key, *things(), render_pass("dim", "rel collection:prune:includes = [</key>, </left>]"))
        self.assertEqual([light["center"][0] for light in self.shot(stage, "--pass", "dim")["lights"]], [2])
        image = self.draw(stage, "--pass", "dim", *self.shot_file("lit.json", lights={"/key": {"exposure": 1}}, aovs=["light_groups"]))
        self.assertEqual(image["light_key.R"].max(), 0)
        self.assertGreater(image["light_bulbs.R"].max(), 0)


class Settings(PassTest):
    def staged(self, *more, walk=-1, **how):
        def settings(name, width, *body):
            variable = prim("RenderVar", "z", 'uniform string sourceName = "depth"')
            names = "{" + ", ".join(f'{frame}: "{name}.v2.{frame:04}.exr"' for frame in (1, 2, 3)) + "}"
            product = prim("RenderProduct", "file", f"token productName.timeSamples = {names}", *(f"rel orderedVars = </Render/{name}/file/z>", variable) * (name == "wide"))
            return prim("RenderSettings", name, f"uniform int2 resolution = ({width}, 8)", f"rel products = </Render/{name}/file>", product, *body)

        others = [settings(*one) for one in (("narrow", 8), ("wide", 24), ("rough", 8, 'uniform token[] includedPurposes = ["proxy"]'), ("sharp", 8, "uniform bool disableMotionBlur = 1"))]
        passes = [render_pass(f"{name}Pass", f"rel renderSource = </Render/{name}>") for name in ("narrow", "wide", "rough", "sharp", "missing")]
        return self.front(SKY, *things(walk), prim("Scope", "Render", *others, *passes, *more), **how)

    def test_a_pass_has_its_own_settings_and_product(self):
        stage = self.staged()
        said = self.ferry("render", stage, "--spp", 1, *options_for("narrowPass", "widePass"), "--frames", "2-3").stderr
        self.assertNotIn("since they are the first", said)
        for frame in (2, 3):
            self.assertEqual(read_exr(self.folder / f"narrow.v2.000{frame}.exr")["R"].shape, (8, 8))
            self.assertEqual(read_exr(self.folder / f"wide.v2.000{frame}.exr")["depth.Z"].shape, (8, 24))
        for choice in (("--settings", "wide"), ("--settings", "/Render/wide", "--pass", "narrowPass")):
            self.assertEqual(self.shot(stage, *choice)["resolution"], [24, 8])

    def test_a_baked_scene_has_a_shot_for_each_pass(self):
        self.ferry("bake", self.front(SKY, *things(), layered()), *options_for("char", "set"), "-o", "baked")
        self.assertEqual([shot["name"] for shot in self.info("baked")["shots"]], ["char", "set"])
        self.assertEqual(seen(self.draw("baked")), [1, 0, 0])
        self.assertEqual(seen(self.draw("baked", "--pass", "set")), [0, 0, 1])
        self.assert_fails(["render", "baked", "--pass", "fx", "-o", "no.exr"], "was not read with that pass")

    def test_what_is_wrong_is_refused_before_any_file_is_written(self):
        stage = self.staged(render_pass("outside", "uniform asset fileName = @./other.usda@"), walk={1: (0, 0, 0), 2: (1, 0, 0)}, shutter=(0, 0.5))
        both = options_for("narrowPass", "widePass")
        for options, mention in (
            (["--pass", "nothing"], "it has /Render/narrowPass"),
            (["--pass", "/Render/wide"], "no such RenderPass"),
            (["--pass", "/a b"], "no such RenderPass"),
            (["--pass", ""], "give the name"),
            (["--settings", "widePass", *both], "no such RenderSettings"),
            (["--pass", "missingPass"], "its renderSource must be"),
            (["--pass", "outside"], "its fileName"),
            (options_for("widePass", "/Render/widePass"), "two passes have the name"),
            (options_for("widePass", "roughPass"), "differ in their includedPurposes"),
            (options_for("widePass", "sharpPass"), "differ in their shutter"),
            ([*both, "--stats", "one.json"], "several passes would be written here"),
            ([*both, "--shot", "default"], "only a .json file"),
            ([*both, *self.shot_file("based.json", base="widePass")], '"base"'),
            ([*both, *self.shot_file("slip.json", objects=[{"name": "/chair"}])], "matches no object"),
            ([*options_for("widePass", "narrowPass"), "--crop", "0,0,20,8"], "crop"),
            ([], "there is no --pass"),
        ):
            with self.subTest(options=options):
                self.assert_fails(["render", stage, "--spp", 1, *options, "-o", "<pass>.exr"], mention)
        self.assert_fails(["render", stage], "--output")
        self.assert_fails(["render", self.front(SKY, *things(), layered()), "--pass", "fx"], "has no product")
        product = prim("RenderProduct", "file", 'token productName = "$HIP/r.$F4.exr"')
        stage = self.front(SKY, *things(), prim("RenderSettings", "own", "rel products = </file>"), product)
        self.assert_fails(["render", stage, "--settings", "own", "--time", 1], "expands no variable")
        self.assertEqual(list(self.folder.glob("*.exr")), [])


class Stacks(PassTest):
    def test_files_in_turn_equal_one_that_has_them_all(self):
        self.image("lighting/sky.exr", [[(1, 2, 3), (3, 2, 1)]])
        self.ferry("bake", self.front(SKY, *things()), "-o", "baked")
        pan = {"camera": {"position": {"keys": {"1": [0, 0, 20], "2": [9, 0, 20]}}}}
        sky = {"type": "environment", "image": "sky.exr"}
        lower = pan | {"lights": {"/sky": sky}, "objects": [{"name": "/char", "holdout": True}], "aovs": ["depth"]}
        for upper in ({"shutter": 0.5}, {"aovs": ["motion"]}):
            with self.subTest(upper=upper):
                more = {"lights": {"/sky": {"exposure": 1}}, "objects": [{"name": "/fx", "visible": False}]}
                stacked = self.draw("baked", *self.shot_file("lighting/all.json", **lower), *self.shot_file("layer.json", **upper, **more), "--frames", 1)
                whole = lower | upper | {"lights": {"/sky": sky | {"exposure": 1}}, "objects": lower["objects"] + more["objects"], "aovs": ["depth", *upper.get("aovs", ())]}
                (self.folder / "out.exr").rename(self.folder / "stacked.exr")
                self.assert_equal_images(stacked, self.draw("baked", *self.shot_file("lighting/whole.json", **whole), "--frames", 1))
                self.ferry("diff", "stacked.exr", "out.exr")

    def test_the_option_for_layers_says_what_it_drops_or_adds_to_them(self):
        stage, shot = self.front(SKY, *things()), self.shot_file("deep.json", aovs=["depth"])
        self.assertIn("leaves out", self.ferry("render", stage, *FILM, *shot, "--aovs", "albedo", "-o", "out.exr").stderr)
        image = self.draw(stage, *shot, "--aovs", "+albedo")
        self.assertGreater(min(image["depth.Z"].max(), image["albedo.R"].max()), 0)


class Patterns(PassTest):
    def setUp(self):
        super().setUp()
        asset = prim("Xform", "asset", prim("SphereLight", "bulb", "float inputs:intensity = 9"), specifier="class")
        lamps = [prim("Xform", name, placed(translate=(x, 0, 3)), metadata="instanceable = true\ninherits = </asset>") for name, x in (("left", -2), ("right", 2))]
        looks = prim("Scope", "looks", *(material(name, "UsdPreviewSurface") for name in ("oak", "ash")), glowing("ember", (1, 1, 1)))
        cards = [card(name, placed(translate=(x, 0, 0)), bound(f"/looks/{name}")) for name, x in (("oak", -1), ("ash", 0), ("ember", 1))]
        rig = prim("Xform", "rig", prim("DistantLight", "key", "float inputs:intensity = 1"), prim("DomeLight", "fill"))
        self.ferry("bake", self.front(asset, *lamps, rig, looks, prim("Xform", "set", *cards)), "-o", "baked")

    def test_a_pattern_or_a_path_equals_the_names_that_it_stands_for(self):
        up, red, cards = {"exposure": 1}, {"base_color": [1, 0, 0]}, ("/set/oak", "/set/ash", "/set/ember")
        plain = self.draw("baked")
        for short, long in (
            ({"lights": {"/rig": up}}, {"lights": {"/rig/key": up, "/rig/fill": up}}),
            ({"lights": {"*/k?y": up}}, {"lights": {"/rig/key": up}}),
            ({"lights": {"/left": None}}, {"lights": {"/left#/bulb": None}}),
            ({"lights": {"/rig/key": {"exposure": 3}, "/rig/": up}}, {"lights": {"/rig/key": {"exposure": 3}, "/rig/fill": up}}),
            ({"lights": {"*": None, "/rig/key": {}}}, {"lights": {"/left/bulb": None, "/rig/fill": None}}),
            ({"lights": {"/rig/key": {"illuminates": ["!/set"]}}}, {"lights": {"/rig/key": {"illuminates": [f"!{name}" for name in cards]}}}),
            ({"materials": [{"name": "/looks/a*", **red}]}, {"materials": [{"name": "/looks/ash", **red}]}),
            ({"materials": [{"name": "/looks", **red}]}, {"materials": [{"name": "*", **red}]}),
            ({"objects": [{"name": "/s?t", "holdout": True}]}, {"objects": [{"name": name, "holdout": True} for name in cards]}),
            ({"emitters": [{"name": "/set", "gain": 2}]}, {"emitters": [{"name": "/set/ember", "gain": 2}]}),
        ):
            with self.subTest(short=short):
                image = self.draw("baked", *self.shot_file("short.json", **short))
                self.assert_equal_images(image, self.draw("baked", *self.shot_file("long.json", **long)))
                self.assertFalse((image.rgb == plain.rgb).all())

    def test_one_that_meets_nothing_is_refused(self):
        for shot, mention in (
            ({"lights": {"/ri": {"exposure": 1}}}, "has no light"),
            ({"lights": {"/rig/x*": None}}, "has no light"),
            ({"materials": [{"name": "/look"}]}, "has no material"),
            ({"materials": [{"name": "/looks/z*"}]}, "has no material"),
            ({"objects": [{"name": "/se"}]}, "matches no object"),
        ):
            with self.subTest(shot=shot):
                self.assert_fails(["render", "baked", *self.shot_file("slip.json", **shot), "-o", "out.exr"], mention)


class OnAFarm(SequenceTest, PassTest):
    def write_walk(self, changes=None, *more):
        stops = {frame: (frame / 4 - 1, 0, 0) for frame in range(1, 7)} | (changes or {})
        return self.front(SKY, *things(stops), layered(*more))

    def send_passes(self, stage, *options):
        said = self.ferry("submit", stage, *options, *options_for(*LAYERS), "--frames", "1-6", "--write", "<pass>/f.####.exr", "--detach").stdout
        return list(map(int, said.split()))

    def unchanged(self, numbers):
        for number in numbers:
            self.ferry("wait", number)
        return [self.counts(number)["unchanged"] for number in numbers]

    def test_one_command_delivers_every_pass_through_crashes_and_then_only_what_changed(self):
        farm = self.start_writing_farm()
        shot = (*FILM, *self.shot_file("lighting.json", lights={"/sky": {"exposure": 1}}), *self.shot_file("fog.json", fog={"density": 0.02}))
        self.outputs.rmdir()  # So that all is still to be done when the nodes die.
        stage = self.write_walk()
        numbers = self.send_passes(stage, *shot, "--request-key", "first")
        self.assertEqual(self.send_passes(stage, *shot, "--request-key", "first"), numbers)
        self.outputs.mkdir()
        farm.destroy(farm.processes("worker")[0])
        farm.kill(farm.leader()[0])
        self.assertEqual(self.unchanged(numbers), [0, 0, 0])
        wait_until(lambda: len(self.status()["scenes"]) == 1, "all scenes but the named one to go")

        stage = self.write_walk({3: (0, 1, 0)})
        self.assertEqual(self.unchanged(self.send_passes(stage, *shot)), [5, 5, 5])
        for name in LAYERS:
            self.assert_delivered(stage, *shot, "--pass", name, frames="1-6", pattern=f"{name}/f.####.exr")
        self.assertEqual(self.deliver(stage, *shot, "--pass", "fx", frames="1-6", pattern="<pass>/f.####.exr")["unchanged"], 6)

    def test_passes_that_have_no_room_together_go_one_after_another(self):
        self.start_writing_farm(2, memory="256MB")
        self.give_coordinators("--image-space", "12MB")
        stage, film = self.write_walk(), ("--resolution", "256x256", "--spp", 1, "--bounces", 0)
        said = self.ferry("submit", stage, *film, *options_for(*LAYERS), "--frames", "1-2", "--write", "<pass>/f.#.exr").stderr
        self.assertIn("waits for earlier frames", said)
        for name in LAYERS:
            self.assert_delivered(stage, *film, "--pass", name, frames="1-2", pattern=f"{name}/f.#.exr")

    def test_a_bad_path_of_any_pass_stops_all_and_a_cancel_stops_only_its_own(self):
        self.start_writing_farm(2)
        order = ("submit", self.write_walk(), *FILM, *options_for("fx", "set"), "--frames", "1-6", "--write", "<pass>/f.#.exr", "--detach")
        (self.outputs / "set").symlink_to(self.folder)
        self.assertIn("is a link", self.ferry(*order, expect=2).stderr)
        self.assertEqual(self.job_numbers(), [])
        (self.outputs / "set").unlink()

        client = self.start(*order)
        first = wait_until(self.job_numbers, "the first pass")[0]
        client.send_signal(signal.SIGSTOP)
        self.ferry("cancel", first)
        client.send_signal(signal.SIGCONT)
        client.communicate()
        self.ferry("wait", self.job_numbers()[1])

    def test_a_refused_repeat_that_has_gained_a_pass_cancels_only_that_one(self):
        self.start_writing_farm(2)
        self.outputs.rmdir()
        self.ferry("push", self.write_walk(), "--name", "held", "--time", 1, *options_for(*LAYERS))

        def submit(last, *passes, **expected):
            shot = self.shot_file("keys.json", camera={"exposure": {"keys": {"1": 0, "2": 0, "3": last}}})
            where = ("--frames", "1-3", "--write", "<pass>.#.exr", "--request-key", "k", "--detach")
            return self.ferry("submit", "held", *FILM, *shot, *options_for(*passes), *where, **expected)

        numbers = list(map(int, submit(1, "fx", "set").stdout.split()))
        self.assertIn("its frame 3 has another", submit(2, *LAYERS, expect=2).stderr)
        self.assertEqual([job["job"] for job in self.status()["jobs"] if job["state"] != "cancelled"], numbers)

    def test_jobs_python_and_a_held_scene_give_the_images_of_render(self):
        self.start_writing_farm(2)
        stage, shot = self.write_walk(), self.shot_file("lighting.json", resolution=[32, 32], spp=2, lights={"*": {"exposure": 1}})
        self.ferry("render", stage, *shot, *options_for(*LAYERS), "-o", "own-<pass>.exr")
        self.assert_fails(["submit", stage, *options_for("fx", "set"), "--frames", "1-2", "--write", "f.#.exr"], "several passes would be written here")
        self.assert_fails(["submit", stage, *options_for("fx", "none"), "--detach"], "no such RenderPass")
        self.assertEqual(self.job_numbers(), [])

        self.ferry("submit", stage, *shot, *options_for(*LAYERS), "-o", "job-<pass>.exr")
        client = ferry.Farm(self.farm.file, program=str(FERRY))
        for name, job in client.submit_passes(self.folder / stage, LAYERS, shot=[self.folder / "lighting.json"]).items():
            job.save(self.folder / f"python-{name}.exr")
        client.push(self.folder / stage, name="held", pass_=list(LAYERS))
        for name in LAYERS:
            client.submit("held", name, json.loads((self.folder / "lighting.json").read_text())).save(self.folder / f"api-{name}.exr")
            for door in ("job", "python", "api"):
                self.assert_same_image(f"{door}-{name}.exr", f"own-{name}.exr")
