"""A shot changes some of the scene's lights by their names, and leaves the rest as they are."""

import json

import jsonschema

from harness import ROOT, FerryTest

STAGE = """#usda 1.0
(
    startTimeCode = 1
    endTimeCode = 3
)
def Cube "Box" {}
def Camera "Camera" {
    double3 xformOp:translate = (0, 0, 9)
    uniform token[] xformOpOrder = ["xformOp:translate"]
}
"""
LIGHT = """def SphereLight "%s" {
    float inputs:intensity.timeSamples = {1: %d, 3: %d}
    double3 xformOp:translate.timeSamples = {1: (%d, 3, 3), 3: (0, -3, 4)}
    uniform token[] xformOpOrder = ["xformOp:translate"]
}
"""
POINT = {"type": "point", "position": [0, 2, 3], "intensity": 10}


class LightsByName(FerryTest):
    def render(self, name, stage, lights):
        self.write(f"{name}.usda", STAGE + stage)
        self.write(f"{name}.json", json.dumps({"resolution": [32, 32], "spp": 2, "lights": lights}))
        self.ferry("render", f"{name}.usda", "--shot", f"{name}.json", "--frames", "1,3", "-o", f"{name}.#.exr")

    def assert_same_frames(self, one, other):
        for frame in (1, 3):
            self.ferry("diff", f"{one}.{frame}.exr", f"{other}.{frame}.exr")

    def test_the_changed_light_and_the_others_stay_animated(self):
        self.wheel_python("usd")
        fill, rim = LIGHT % ("Fill", 8, 2, -3), LIGHT % ("Rim", 50, 50, 1)
        self.render("changed", LIGHT % ("Key", 4, 16, 3) + fill + rim, {"/Key": {"exposure": 1}, "/Rim": None})
        self.render("edited", LIGHT % ("Key", 8, 32, 3) + fill, {})
        self.assert_same_frames("changed", "edited")
        self.ferry("diff", "changed.1.exr", "changed.3.exr", expect=1)

        keyed = POINT | {"intensity": {"keys": {"1": 1, "3": 5}}}
        self.render("replaced", rim, {"/Rim": POINT, "new": keyed, "absent": {}})
        self.render("listed", rim, [POINT, keyed])
        self.assert_same_frames("replaced", "listed")

    def test_mistakes_are_refused_by_name_and_the_schema_agrees(self):
        self.ferry("generate", "harbor", "--size", "10MB", "-o", "harbor")
        for lights, said in (
            ({"snu": {"exposure": 1}}, 'no light "snu"'),
            ({"snu": None}, 'no light "snu"'),
            ({"sun": {"radius": 1}}, 'lights.sun: unknown key "radius"'),
            ({"sun": 3}, "lights.sun: must be an object"),
            ({"new": {"type": "point"}}, "lights.new: needs"),
        ):
            self.write("shot.json", json.dumps({"lights": lights}))
            self.assert_fails(("render", "harbor", "--shot", "shot.json", "-o", "out.exr"), said)
        schema = jsonschema.Draft202012Validator(json.loads((ROOT / "docs/shot.schema.json").read_text()))
        self.assertTrue(schema.is_valid({"lights": {"a": POINT, "b": None, "c": {"exposure": 1}}}))
        self.assertFalse(schema.is_valid({"lights": {"a": {"type": "point"}}}))
