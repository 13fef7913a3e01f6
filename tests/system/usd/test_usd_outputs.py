"""A stage's render settings, products, variables and passes."""

import json
import pathlib
import re
import subprocess

import numpy

from harness import read_exr
from test_usd_camera import CameraTest, camera, card, settings
from usd_stages import BLACK, BLUE, GREEN, RED, colored, glowing, prim, square

GUIDE = pathlib.Path(__file__).resolve().parents[3] / "docs/usd.md"
SCHEMAS = """
import json
from pxr import Usd, UsdRender
kinds = ["Camera"] + ["Render" + name for name, value in vars(UsdRender).items()
                      if isinstance(value, type) and issubclass(value, Usd.SchemaBase) and name != "SettingsBase"]
print(json.dumps({kind: Usd.SchemaRegistry().FindConcretePrimDefinition(kind).GetPropertyNames() for kind in kinds}))
"""


def variable(name, source, kind="raw"):
    return prim("RenderVar", name, f'uniform string sourceName = "{source}"\nuniform token sourceType = "{kind}"')


def product(name, variables, *body):
    return prim("RenderProduct", name, f"rel orderedVars = [{', '.join(f'</{each}>' for each in variables)}]", *body)


class Outputs(CameraTest):
    def with_products(self, names, *prims):
        return self.scene(camera(), card(9), settings(f"rel products = [{', '.join(f'</{name}>' for name in names)}]"), *prims)

    def asking_for(self, source, kind):
        return self.with_products(["p"], product("p", ["diffuse"]), variable("diffuse", source, kind))

    def test_every_attribute_of_the_schemas_has_a_row_in_the_guide(self):
        listed = subprocess.run([self.python, "-c", SCHEMAS], capture_output=True, text=True, check=True).stdout
        sections = re.split(r"^#+ ", GUIDE.read_text(), flags=re.MULTILINE)
        for kind, names in json.loads(listed).items():
            text = "\n".join(section for section in sections if f"`{kind}`" in section.partition("\n")[0])
            rows = re.findall(r"`([^`]+)`", " ".join(re.findall(r"^\|([^|]*)\|", text, flags=re.MULTILINE)))
            # A collection's own attributes go with it.
            self.assertEqual({re.sub(r"(collection:\w+):.*", r"\1", name) for name in names} - set(rows), set(), kind)

    def test_the_layers_of_every_product_are_written(self):
        products = product("beauty", ["c"]), product("data", ["z", "id"], "uniform int2 resolution = (64, 64)")
        variables = variable("c", "color"), variable("z", "cameraDepth"), variable("id", "CryptoObject")
        self.picture(self.with_products(["beauty", "data"], *products, *variables))
        image = read_exr(self.folder / "out.exr")
        numpy.testing.assert_allclose(image["CryptoObject00.G"], 1)
        numpy.testing.assert_allclose(image["depth.Z"], 4, rtol=1e-5)

    def test_a_product_that_needs_a_render_of_its_own_is_refused_by_name(self):
        wishes = {
            "uniform int2 resolution = (8, 8)": ("outputs", "resolution"),
            "rel camera = </other>": ("outputs", "camera"),
            "uniform bool disableDepthOfField = 1": ("outputs", "disableDepthOfField"),
            'uniform token productType = "deepRaster"': ("deep-images", "deep image"),
        }
        for wish, (kind, mention) in wishes.items():
            with self.subTest(wish):
                others = prim("Camera", "other"), variable("n", "N")
                stage = self.with_products(["first", "second"], product("first", []), product("second", ["n"], wish), *others)
                self.assert_fails(["shot", stage], "/second", mention, f"--allow {kind}")
                self.assertEqual(self.shot(stage, "--allow", kind)["aovs"], ["deep"] if kind == "deep-images" else [])

    def test_a_variable_is_known_by_its_source(self):
        known = {
            ("N", "raw"): ["normal"],
            ("RGBA_key", "raw"): ["light_groups"],
            ("C.*[LO]", "lpe"): [],
            ("lpe:C[DS]*[LO]", "lpe"): [],
            ("color lpe:C[DS]*[<L.>O]", "raw"): [],
            ("normal Nn", "raw"): ["normal"],
            ("C<RS>.*", "lpe"): ["diffuse=C<RS>.*"],
            ("lpe:C<RS><L.'Sun 1'>", "raw"): ["diffuse=C<R[GS]><L.'Sun_1'>"],
            ("specular", "raw"): ["specular=C<R[GS][^'coat''sheen']>.*"],
            ("sss_direct", "raw"): ["sss_direct=C<TD>L"],
        }
        for source, aovs in known.items():
            with self.subTest(source):
                self.assertEqual(self.shot(self.asking_for(*source))["aovs"], aovs)
        expressions = ("lpe:nothruput;CD", "C<RD", "CD2L", "C.*D.{9}L", "C.{99}L", "")
        refused = {(text, "lpe"): "light-path-expressions" for text in expressions}
        for source, kind in (refused | dict.fromkeys([("N", "primvar"), ("cputime", "raw"), ("", "raw")], "outputs")).items():
            with self.subTest(source):
                self.assert_fails(["shot", self.asking_for(*source)], "/diffuse", f"--allow {kind}")

    def test_a_light_groups_layer_has_its_light_and_an_empty_group_is_named(self):
        variables = variable("sky", "C.*<L.'sky'>", "lpe"), variable("rim", "RGBA_rim")
        dome = prim("DomeLight", "dome", 'string inputs:karma:light:lpetag = "sky"\nstring primvars:arnold:aov = "sky"')
        stage = self.scene(camera(), card(), dome, settings("rel products = </p>"), product("p", ["sky", "rim"]), *variables)
        self.assertEqual(self.render(stage)["sky.G"][0, 0], 1)
        self.assert_warned_once("no light is in the group")
        self.assert_warned_once("/rim: ")

    def test_a_pass_that_nobody_named_changes_nothing(self):
        whole = self.picture(self.scene(camera(), card()))
        self.assertEqual(whole.max(), 1)
        for wish in ("rel collection:matte:includes = </card>", "rel collection:cameraVisibility:excludes = </card>"):
            numpy.testing.assert_array_equal(self.picture(self.scene(camera(), card(), prim("RenderPass", "front", wish))), whole)

    def test_settings_have_the_schemas_resolution(self):
        self.assertEqual(self.shot(self.scene(camera(), card(), prim("RenderSettings", "s")))["resolution"], [2048, 1080])

    def test_only_the_included_purposes_are_drawn(self):
        squares = [
            square(purpose, x, 0, colored(RED), f'uniform token purpose = "{purpose}"')
            for x, purpose in enumerate(("default", "render", "proxy"))
        ]
        for purposes, row in {'["proxy"]': [BLACK, BLACK, RED], '["default"]': [RED, BLACK, BLACK]}.items():
            self.assert_row(self.albedo(self.stage(*squares, settings(f"uniform token[] includedPurposes = {purposes}", size=(64, 32)))), row)

    def test_binding_purposes_are_tried_in_order(self):
        materials = [glowing(name, color) for name, color in {"full": RED, "preview": GREEN, "all": BLUE}.items()]
        full, preview = (f"rel material:binding:{name} = </{name}>" for name in ("full", "preview"))
        always = "rel material:binding = </all>"
        squares = square("a", 0, 0, full, preview, always), square("b", 1, 0, preview, always), square("c", 2, 0, full, always)
        rows = {
            '["full", "preview", ""]': [RED, GREEN, RED],
            '["preview", "full"]': [GREEN, GREEN, RED],
            '["full", "", "preview"]': [RED, BLUE, RED],
            '[""]': [BLUE, BLUE, BLUE],
        }
        for purposes, row in rows.items():
            stage = self.stage(*materials, *squares, settings(f"uniform token[] materialBindingPurposes = {purposes}", size=(64, 32)))
            self.assert_row(self.emission(stage), row)
