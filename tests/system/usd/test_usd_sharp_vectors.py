"""On a stage with no shutter, the layer `motion` changes no bit of any other, and has the vectors of a stage with one."""

import json

import numpy

from harness import read_exr
from test_usd_furnace import FORMS, STANDARD, curve
from usd_front import ONE_FACE, FrontTest, attribute, card, corners, placed
from usd_stages import BINDS, bound, glowing, material, prim, shader

NONE, ALL = (0, 0, 0), (1, 1, 1)
TUMBLES = placed(translate={1: (-0.31, 0.1, 1.1), 2: (0.4, 0.3, 1.2)}, rotateXYZ={1: (10, 20, 5), 2: (20, 10, 45)})
GROWS = placed(translate=(0, 0, 1), scale={1: NONE, 2: (90, 90, 90)})
SHINES = 'prepend apiSchemas = ["MeshLightAPI"]'
LOOKS = (
    glowing("glow", (4, 3, 2)),
    material("lace", STANDARD, "color3f opacity = (0.5, 0.5, 0.5)"),
    material("rough", STANDARD, nodes=[shader("lift", "ND_displacement_float", "float displacement = 0.05"), "token outputs:mtlx:displacement.connect = <lift.outputs:out>"]),
)
SET = (
    card("wall", half=3),
    prim("RectLight", "key", "float inputs:intensity = 9", placed(translate=(1, 3, 6))),
    *LOOKS,
)
BENDS = {1: [(-0.5, -0.5, 1), (0.5, -0.5, 1.2), (0.5, 0.5, 1), (-0.5, 0.5, 1.1)], 2: [(-0.5, -0.5, 1), (1.5, -0.5, 1.2), (1.5, 1.5, 1), (-0.5, 1.5, 1.1)]}
WAVES = {1: [(-1, 0, 1), (-0.3, 0.1, 1), (0.3, 0, 1), (1, 0, 1)], 2: [(-1, 0, 1), (-0.3, 1.5, 1), (0.3, -1, 1), (1, 0.5, 1)]}


def shape(kind, look, *body):
    return prim(kind, "shape", "double size = 0.8" if kind == "Cube" else "double radius = 0.4", bound(look), *body, metadata=BINDS)


def sail(look, scheme="catmullClark"):
    return prim("Mesh", "sail", ONE_FACE.replace("none", scheme), attribute("point3f[] points", BENDS), bound(look), metadata=BINDS)


def wire(look):
    return curve("tube", points=WAVES[1], width=0.3, look=look).replace(attribute("point3f[] points", WAVES[1]), attribute("point3f[] points", WAVES))


def instanced(*body, pose=""):
    """It must be the stage's prim `thing`."""
    asset = prim("Xform", "asset", *body, specifier="class")
    return asset + prim("Xform", "copy", pose, metadata="instanceable = true\nreferences = </thing/asset>")


def scattered(*body):
    places = attribute("point3f[] positions", {1: [(-0.5, 0, 1), (0.5, 0.1, 1)], 2: [(-0.5, 0.5, 1), (1, 0.1, 1)]})
    sizes = attribute("float3[] scales", {1: [ALL, NONE], 2: [ALL, ALL]})
    return prim("PointInstancer", "crowd", places, sizes, "int[] protoIndices = [0, 0]", "rel prototypes = </thing/crowd/kind>", prim("Xform", "kind", *body))


def things(look):
    """By name, what goes into the prim `thing`."""
    carried = {"cube": shape("Cube", look), "ball": shape("Sphere", look), "sail": sail(look), "wire": wire(look)}
    carried |= {form: curve(form, points=WAVES[2], width=0.3, look=look) for form in ("tube", "ribbon")}
    return {name: TUMBLES + "\n" + body for name, body in carried.items()} | {
        "bending sail": sail(look),
        "bending card": sail(look, "none"),
        "waving wire": wire(look),
        "instance": instanced(shape("Cube", look), pose=TUMBLES),
        "mover in an instance": instanced(shape("Cube", look, TUMBLES)),
        "sail in an instance": instanced(sail(look), pose=TUMBLES),
        "crowd": scattered(shape("Cube", look)),
        "crowd that tumbles": TUMBLES + "\n" + scattered(shape("Sphere", look)),
    }


OF_NO_SIZE = {
    "card": card("card", GROWS),
    "ball": shape("Sphere", "/glow", GROWS),
    "instance": instanced(card("card"), pose=GROWS),
    "inner": instanced(card("card", GROWS), pose=TUMBLES),
    "curve": prim("Xform", "rod", GROWS, curve("tube", look="/lace")),
    "points": prim("Mesh", "bud", ONE_FACE, attribute("point3f[] points", {1: corners(0), 2: corners(9)}), bound("/glow"), metadata=BINDS),
    "lamp": prim("RectLight", "lamp", GROWS),
    "bulb": prim("SphereLight", "bulb", attribute("float inputs:radius", {1: 0, 2: 9}), placed(translate=(0, 0, 2))),
    "mesh light": prim("Cube", "bulb", GROWS, 'string inputs:lightGroup = "own"', metadata=SHINES),
}
SEEN = "int primvars:ri:attributes:visibility:camera = 1"
LIGHTS = {
    "mesh light": prim("Cube", "bulb", "double size = 0.8", TUMBLES, 'string inputs:lightGroup = "own"', metadata=SHINES),
    "swelling mesh light": prim("Cube", "bulb", "double size = 0.8", "bool inputs:normalize = 1", placed(translate=(0, 0, 1), scale={1: ALL, 2: (2, 1, 1)}), metadata=SHINES),
    "swelling lamp": prim("DiskLight", "lamp", "bool inputs:normalize = 1", SEEN, placed(translate={1: (0, 0, 1), 2: (1, 0, 1)}, scale={1: (1, 2, 3), 2: (2, 1, 1)})),
    "swelling bulb": prim("SphereLight", "bulb", SEEN, attribute("float inputs:radius", {1: 0.3, 2: 0.9}), placed(translate=(0, 0, 2))),
}


def in_a_grid(bodies):
    """Each body refers to itself as /thing."""
    side = int(numpy.ceil(len(bodies) ** 0.5))
    for number, body in enumerate(bodies):
        x, y = ((index + 0.5) * 4 / side - 2 for index in divmod(number, side))
        yield prim("Xform", f"cell{number}", placed(translate=(x, y, 0), scale=(1.5 / side,) * 3), prim("Xform", "thing", body.replace("</thing", f"</cell{number}/thing")))


class SharpVectors(FrontTest):
    LAYERS = ("albedo", "normal", "depth", "cryptomatte")

    def assert_unchanged(self, stage, *options, **shot):
        plain, full = (self.picture(stage, *options, spp=4, aovs=[*self.LAYERS, *more], **shot) for more in ([], ["motion"]))
        for channel in plain.channels:
            numpy.testing.assert_array_equal(full[channel], plain[channel], channel)
        return full

    def assert_vectors_of_a_shutter(self, image, *prims, least=1):
        blurrable = self.picture(self.front(*prims, shutter=(0, 0.5)), spp=4, aovs=["motion"], shutter=0)
        for channel in "motion.X", "motion.Y":
            self.assertGreaterEqual(abs(blurrable[channel]).max(), least)
            self.assertGreater(numpy.isclose(image[channel], blurrable[channel], atol=0.1, rtol=0.05).mean(), 0.97)

    def test_all_that_moves(self):
        for look in "/glow", "/lace", "/rough":
            with self.subTest(look):
                prims = *SET, *in_a_grid(list(things(look).values()))
                image = self.assert_unchanged(self.front(*prims))
                if look == "/glow":
                    self.assert_vectors_of_a_shutter(image, *prims)

    def test_a_glowing_instance_keeps_the_margin_of_its_shadow_rays(self):
        stage = self.front(*SET, shape("Sphere", "/glow", TUMBLES))
        plain, full = (self.picture(stage, "--time", 1.37, spp=64, aovs=layers) for layers in ([], ["motion"]))
        numpy.testing.assert_array_equal(full.rgb, plain.rgb)

    def test_a_thick_curve_that_rolls(self):
        rolls = placed(translate=(0, 0, 1), rotateXYZ={1: NONE, 2: (60, 0, 0)})
        prims = *SET, material("wax", STANDARD), prim("Xform", "roller", rolls, curve("tube", points=[(-1, 0, 0), (1, 0, 0)]))
        expected, found = (
            abs(self.picture(self.front(*prims, shutter=(0, closes)), aovs=["motion"], shutter=0)["motion.Y"]).max() for closes in (0.5, 0)
        )
        self.assertGreater(expected, 3)
        self.assertAlmostEqual(found, expected, delta=0.1)

    def test_every_form_of_curve_that_rolls_tumbles_or_swells(self):
        courses = {
            "rolls": placed(rotateXYZ={1: (20, 0, 30), 2: (-400, 0, 30)}),
            "tumbles": placed(rotateXYZ={1: (0, 40, 0), 2: (30, 80, 50)}),
            "swells": placed(scale={1: ALL, 2: (1.2, 2, 2)}),
            "is mirrored": placed(scale=(1, -1, 1), rotateXYZ={1: (20, 0, 0), 2: (80, 0, 0)}),
        }
        for form in FORMS:
            for name, course in courses.items():
                with self.subTest((form, name)):
                    prims = SET[1], material("wax", STANDARD), prim("Xform", "mover", course, curve(form, points=[(-1.5, 0, 0), (1.5, 0, 0)], width=2))
                    self.assert_vectors_of_a_shutter(self.assert_unchanged(self.front(*prims)), *prims, least=0)

    def test_a_curve_that_swells_by_its_widths(self):
        widths = 'float[] widths = [1] (interpolation = "constant")'
        tube = curve("tube", points=[(-1, 0, 0), (1, 0, 0)]).replace(widths, widths + "\nfloat[] widths.timeSamples = {1: [1], 2: [2]}")
        scaled = prim("Xform", "mover", placed(scale={1: ALL, 2: (1, 2, 2)}), curve("tube", points=[(-1, 0, 0), (1, 0, 0)]))
        found, expected = (self.picture(self.front(material("wax", STANDARD), one), aovs=["motion"])["motion.Y"] for one in (tube, scaled))
        self.assertGreater(abs(expected).max(), 3)
        numpy.testing.assert_allclose(found, expected, atol=0.1)

    def test_what_has_no_size_yet(self):
        self.assert_unchanged(self.front(*SET, *in_a_grid(list(OF_NO_SIZE.values()))))

    def test_lights_that_move_and_swell(self):
        prims = *SET, *in_a_grid(list(LIGHTS.values()))
        self.assert_vectors_of_a_shutter(self.assert_unchanged(self.front(*prims)), *prims)

    def test_the_default_camera_and_the_fog(self):
        flies = placed(translate={1: (1, 2, 1), 2: (9, 9, 1)}, rotateXYZ=(10, 20, 30))
        for kind in "Cube", "Sphere":
            stage = self.layer("bare.usda", card("wall", half=1), prim(kind, "kite", flies), metadata="startTimeCode = 1\nendTimeCode = 2")
            self.assert_unchanged(stage, fog={"density": 0.05})

    def test_a_stage_that_turns_its_own_blur_off(self):
        settings = prim("RenderSettings", "settings", "uniform bool disableMotionBlur = 1")
        stage = self.front(*SET, settings, shape("Cube", "/lace", TUMBLES), shutter=(-0.25, 0.25), metadata='renderSettingsPrimPath = "/settings"')
        self.assertGreater(abs(self.assert_unchanged(stage)["motion.X"]).max(), 1)

    def test_a_motion_that_the_shot_states_still_blurs(self):
        slide = {"position": [0.5, 0, 0], "look_at": [0.5, 0, 0]}
        self.assert_unchanged(self.front(*SET, shape("Cube", "/lace", TUMBLES)), camera={"motion": slide})

    def test_a_print_of_the_shot_has_vectors_too(self):
        stage = self.front(*SET, shape("Cube", "/lace", TUMBLES))
        printed = {key: value for key, value in self.shot(stage).items() if key not in ("resolution", "spp", "aovs")}
        self.assertGreater(abs(self.assert_unchanged(stage, **printed)["motion.X"]).max(), 1)

    def asking_for_vectors(self, *prims):
        variable = prim("RenderVar", "vectors", 'uniform string sourceName = "motionvector"')
        product = prim("RenderProduct", "product", "rel orderedVars = </vectors>")
        settings = prim("RenderSettings", "settings", "rel products = </product>")
        return self.front(*prims, variable, product, settings, metadata='renderSettingsPrimPath = "/settings"')

    def test_what_was_baked_for_vectors_is_not_blurred(self):
        self.ferry("bake", self.asking_for_vectors(*SET, shape("Cube", "/lace", TUMBLES)), "-o", "baked")
        self.assertGreater(abs(self.picture("baked", shutter=0)["motion.X"]).max(), 1)
        self.write("blurred.json", json.dumps({"shutter": 0.5}))
        self.assert_fails(["render", "baked", "--shot", "blurred.json", "-o", "no.exr"], "--allow motion")

    def test_a_stage_that_asks_for_vectors_lets_the_shot_blur(self):
        prims = *SET, shape("Cube", "/lace", TUMBLES)
        keys = {"1": {"position": [0, 0, 20], "look_at": [0, 0, 0]}, "2": {"position": [1, 0, 20], "look_at": [1, 0, 0]}}
        by_keys = {"shutter": 0.5, "camera": {"keys": keys}}
        by_hand = {"camera": {"motion": {"position": [0.5, 0, 0], "look_at": [0.5, 0, 0]}}}
        for shot in by_keys, by_hand:
            self.write("blurred.json", json.dumps(shot))
            pictures = []
            for write in self.front, self.asking_for_vectors:
                self.ferry("render", write(*prims), "--time", 1, "--frames", 1, "--shot", "blurred.json", "--resolution", "64x64", "--spp", 4, "-o", "held.#.exr")
                pictures.append(read_exr(self.folder / "held.1.exr").rgb)
            numpy.testing.assert_array_equal(*pictures)

    def test_a_print_whose_lamp_moves_keeps_the_vectors(self):
        lamp = prim("SphereLight", "bulb", placed(translate={1: (0, 3, 5), 2: (1, 3, 5)}))
        stage = self.asking_for_vectors(*SET, lamp, shape("Cube", "/lace", TUMBLES))
        printed = {key: value for key, value in self.shot(stage).items() if key not in ("resolution", "spp")}
        self.assertGreater(abs(self.picture(stage, **printed)["motion.X"]).max(), 1)
