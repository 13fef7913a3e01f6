"""docs/shots.md, docs/shot.schema.json and the program agree on what a shot is."""

import json
import re

import jsonschema
import numpy

from harness import FERRY, ROOT, FerryTest, read_exr, write_exr

GUIDE = (ROOT / "docs/shots.md").read_text()
SCHEMA = json.loads((ROOT / "docs/shot.schema.json").read_text())
EXAMPLES = [json.loads(text) for text in re.findall(r"```json\n(.*?)```", GUIDE, re.DOTALL)]
VALIDATOR = jsonschema.Draft202012Validator(SCHEMA)
# Above these, a light needs a low exposure.
BLINDING = {"intensity": 1e13, "irradiance": 1e13, "radiance": 1e13, "exposure": 30}

FLOOR = """
LookAt 0 3 6  0 0 0  0 1 0
Camera "perspective"
WorldBegin
LightSource "infinite"
Shape "trianglemesh" "point3 P" [-99 0 -99  0 0 99  99 0 -99] "integer indices" [0 1 2]
"""


def example_with(key):
    return next(example for example in EXAMPLES if f'"{key}"' in json.dumps(example))


def records():
    """For each kind of object: its schema, a valid one, and how to make a shot around it."""
    yield SCHEMA, {}, lambda record: record
    for key in ("camera", "filter"):
        yield SCHEMA["properties"][key], {}, lambda record, key=key: {key: record}
    yield SCHEMA["properties"]["fog"], {"density": 0.1}, lambda record: {"fog": record}
    motion = SCHEMA["properties"]["camera"]["properties"]["motion"]
    yield motion, {}, lambda record: {"camera": {"motion": record}}
    yield SCHEMA["properties"]["materials"]["items"], {"name": "*"}, lambda record: {"materials": [record]}
    yield SCHEMA["properties"]["groups"]["items"], {"name": "default"}, lambda record: {"groups": [record]}
    yield SCHEMA["properties"]["objects"]["items"], {"name": "*"}, lambda record: {"objects": [record]}
    lights = {light["type"]: light for light in example_with("triangles")["lights"]}
    lights["spot"] = lights["spot"] | {"inner_angle": 0, "outer_angle": 180}
    for rule in SCHEMA["properties"]["lights"]["items"]["oneOf"]:
        yield rule, lights[rule["properties"]["type"]["const"]], lambda light: {"lights": [light]}


def edge_values(rule):
    """Values at the edges of what a rule allows, and just over them."""
    for option in rule.get("anyOf", []):
        yield from edge_values(option)
    yield from rule.get("enum", [])
    for end, outward in (("minimum", -1), ("maximum", 1)):
        if end in rule:
            step = 1 if rule["type"] == "integer" else max(abs(rule[end]) * 1e-6, 1e-30)
            yield from (rule[end], rule[end] + outward * step)
    if rule.get("type") == "boolean":
        yield from (True, 1)
    if "minItems" in rule and rule["items"].get("type") != "array":
        count = rule["minItems"]
        yield from ([1] * (count - 1), [1] * (count + 1))
        for value in edge_values(rule["items"]):
            yield [1] * (count - 1) + [value]


class Shots(FerryTest):
    def setUp(self):
        super().setUp()
        self.ferry("bake", self.write("floor.pbrt", FLOOR), "-o", "floor")
        write_exr(self.folder / "sky.exr", {name: numpy.ones((4, 8)) for name in "RGB"})

    def render(self, shot, *options):
        self.write("shot.json", json.dumps(shot))
        arguments = ("render", "floor", "--shot", "shot.json", "-o", "out.exr", "--threads", 2)
        return self.ferry(*arguments, *options, expect=None)

    def refusal(self, shot):
        """Why ferry refuses the shot, or nothing if it renders it."""
        result = self.render(shot, "--resolution", "2x2", "--crop", "0,0,2,2", "--spp", 4)
        self.assertIn(result.returncode, (0, 2), result.stderr)
        if result.returncode == 0:
            self.assertTrue(numpy.isfinite(read_exr(self.folder / "out.exr").rgb).all(), shot)
        return result.stderr if result.returncode else ""

    def test_the_schema_is_what_the_keys_and_the_guide_make(self):
        made = FERRY.with_name("shot.schema.json")
        if not made.exists():
            self.skipTest(f"{made} is absent")
        self.assertTrue(json.loads(made.read_text()) == SCHEMA, "it is stale: ./run schema")

    def test_the_examples_are_valid_and_render(self):
        jsonschema.Draft202012Validator.check_schema(SCHEMA)
        for example in EXAMPLES:
            VALIDATOR.validate(example)
            self.assertEqual(self.refusal(example), "")

    def test_all_three_have_the_same_keys_and_names(self):
        def assert_listed(shot, before, names):
            listed = self.refusal(shot).strip().split(before)[-1].split(", ")
            self.assertCountEqual(listed, names)
            for name in names:
                self.assertRegex(GUIDE, f'[`"]{re.escape(name)}[`"]')

        types = [record["type"] for _, record, _ in records() if "type" in record]
        assert_listed({"lights": [{"type": "?"}]}, "one of ", types)
        assert_listed({"aovs": ["?"]}, "one of ", SCHEMA["properties"]["aovs"]["items"]["anyOf"][0]["enum"])
        for rule, record, shot_of in records():
            assert_listed(shot_of(record | {"?": 0}), "the keys are ", rule["properties"])
            for key, field in rule["properties"].items():
                if "enum" in field:
                    assert_listed(shot_of(record | {key: "?"}), "one of ", field["enum"])

    def test_the_schema_and_the_program_draw_the_same_limits(self):
        for rule, record, shot_of in records():
            for key, field in rule["properties"].items():
                without = {name: value for name, value in record.items() if name != key}
                changed = [record | {key: value} for value in edge_values(field)]
                for variant in [without, *changed]:
                    shot = shot_of(variant)
                    with self.subTest(shot=shot):
                        # A schema cannot multiply a light by the exposure, fit a crop to the frame, or order two numbers.
                        if "lights" in shot and key in BLINDING and numpy.max(variant.get(key, 0)) > BLINDING[key]:
                            self.refusal(shot)
                            shot["camera"] = {"exposure": 1e-16}
                        refusal = re.sub(".*(lie inside the .* frame|end before it begins)\n", "", self.refusal(shot))
                        self.assertEqual(VALIDATOR.is_valid(shot), not refusal, refusal)

    def test_an_environment_turns_counter_clockwise_from_above(self):
        sky = numpy.zeros((4, 8))
        sky[:, 3:5] = 1  # Toward -z.
        write_exr(self.folder / "sky.exr", {name: sky for name in "RGB"})
        shot = example_with("rotation") | {"resolution": [1, 1], "spp": 1}
        for x, expected in ((-1, 0.5), (1, 0)):
            shot["camera"] = {"position": [0, 1, 0], "look_at": [x, 1.1, 0], "fov": 1}
            self.assertEqual(self.render(shot).returncode, 0)
            self.assertAlmostEqual(read_exr(self.folder / "out.exr")["R"][0, 0], expected, 4)
