"""Cryptomattes of materials, assets and instances, and layers of primvars."""

import json
import subprocess

import numpy

from harness import read_exr
from test_usd_camera import settings
from test_usd_memos import MemoTest
from test_usd_outputs import product
from test_usd_variables import CLOSEST, CRYPTOMATTE, HUSK, VariablesTest, variable
from usd_stages import BINDS, PIXELS, UsdTest, at, bound, cell, colored, glowing, material, prim, shader, square
from usd_volumes import box, smoke, volume

MATTES = {"cryptomatte": "Object", "cryptomatte_material": "Material", "cryptomatte_asset": "Asset", "cryptomatte_instance": "Instance"}
COMPONENT = 'kind = "component"'
REST = 'point3f[] primvars:rest = [(10, 20, 30), (11, 20, 30), (11, 22, 34), (10, 22, 34)] (interpolation = "vertex")'
DIRT = 'float[] primvars:wear:dirt = [0, 4, 4, 0] (interpolation = "faceVarying")'
PRIMVARS = "uv,rest,primvar:wear:dirt"
FRAME = {"resolution": [8 * PIXELS, 4 * PIXELS], "spp": 4}


def manifest(image, kind):
    [key] = [key for key, value in image.attributes.items() if key.endswith("/name") and value == f"Crypto{kind}"]
    return json.loads(image.attributes[key.replace("/name", "/manifest")])


def names_in_row(image, kind, count, y=0):
    """What the manifest calls the id that covers the middle of each cell."""
    names = {int(number, 16): name for name, number in manifest(image, kind).items()}
    ids, shares = image[f"Crypto{kind}00.R"].view(numpy.uint32), image[f"Crypto{kind}00.G"]
    return [names[cell(ids, x, y)] if cell(shares, x, y) == 1 else None for x in range(count)]


def layer(image, name, letters="XYZ"):
    return numpy.stack([image[f"{name}.{letter}"] for letter in letters], -1)


def instancer(name, positions, *body, prototype=None):
    lines = f"rel prototypes = <leaf>\nint[] protoIndices = {[0] * len(positions)}\npoint3f[] positions = {positions}"
    return prim("PointInstancer", name, lines, prototype or square("leaf", 0, 0, bound("/green")), *body)


def room(kind=COMPONENT):
    """The bottom row has a chair of two meshes, a rug, two native instances and three copies of a leaf."""
    paints = [material(name, "UsdPreviewSurface", f"color3f diffuseColor = (0.5, {green}, 0)") for name, green in (("red", 0), ("green", 1))]
    chair = prim("Xform", "chair", square("seat", 0, 0, bound("/red")), square("leg", 1, 0, bound("/green")), metadata=kind)
    vase = prim("Xform", "vase", square("body", 0, 0, bound("/red")), specifier="class")
    vases = [prim("Xform", f"vase{x}", at(x, 0), metadata="instanceable = true\ninherits = </vase>") for x in (3, 4)]
    leaves = instancer("leaves", [(x, 0, 0) for x in (5, 6, 7)], "int64[] ids = [40, 7, 9]")
    plant = prim("Xform", "plant", leaves, metadata=COMPONENT)
    return [*paints, vase, prim("Xform", "set", chair, square("rug", 2, 0), *vases, plant, metadata='kind = "assembly"')]


def troubled_beauty():
    """Their noise, and which of two coincident surfaces is seen, depend on the names that a bake gives."""
    veil = material("veil", "UsdPreviewSurface", "float opacity = 0.5")
    embers = instancer("embers", [(x, 2, 1) for x in range(4)], prototype=square("leaf", 0, 0, bound("/glow")))
    return [veil, glowing("glow", (4, 2, 1)), embers, square("gauze", 5, 2, bound("/veil")), square("wall", 0, 1, size=3)]


class Mattes(UsdTest):
    def test_each_kind_names_what_it_sees(self):
        image = self.render(self.stage(*room()), aovs=list(MATTES))
        vases, leaves = ["/set/vase3", "/set/vase4"], "/set/plant/leaves"
        expected = {
            "Object": ["/set/chair/seat", "/set/chair/leg", "/set/rug", *vases, *3 * [leaves]],
            "Material": ["/red", "/green", "default", "/red", "/red", *3 * ["/green"]],
            "Asset": ["/set/chair", "/set/chair", "/set/rug", *vases, *3 * ["/set/plant"]],
            "Instance": ["/set/chair/seat", "/set/chair/leg", "/set/rug", *vases, f"{leaves}#40", f"{leaves}#7", f"{leaves}#9"],
        }
        for kind, names in expected.items():
            self.assertEqual(names_in_row(image, kind, 8), names)
        self.assertEqual(set(manifest(image, "Asset")), {"lights", *expected["Asset"]})
        # The key and the hash are those that Karma writes.
        self.assertEqual(image.attributes["cryptomatte/be359d6/name"], "CryptoMaterial")

    def test_the_ranks_add_up_to_alpha_and_no_bit_of_the_beauty_changes(self):
        cloud = smoke("smoke", absorption=3), volume(self.folder, "cloud", [box((6, 2, 0), (8, 4, 1))], bound("/smoke"))
        stage = self.stage(*room(), *troubled_beauty(), *cloud)
        shot = {"spp": 40, "filter": {"shape": "box", "radius": 1.5}, "lights": [{"type": "sphere", "center": [4.5, 3.5, 2], "radius": 0.5, "radiance": 9}]}
        plain = self.render(stage, **shot)
        image = self.render(stage, "--aovs", ",".join(MATTES), **shot)
        self.assertEqual(image.rgb.tobytes(), plain.rgb.tobytes())
        for kind in MATTES.values():
            planes = [image[f"Crypto{kind}0{i // 4}.{'RGBA'[i % 4]}"] for i in range(12)]
            numpy.testing.assert_allclose(sum(planes[1::2]), image["A"], atol=1e-6)
            listed = {0, *(int(number, 16) for number in manifest(image, kind).values())}
            self.assertLessEqual(set(numpy.unique(numpy.array(planes[::2]).view(numpy.uint32))), listed)
        self.assertEqual(names_in_row(image, "Material", 5, y=3)[4], "lights")

    def test_a_copy_keeps_its_name_as_it_moves_and_blurs(self):
        keys = ", ".join(f"{time / 4}: [(0, {time % 2 / 8}, 0), ({2 + time / 16}, 0, 0)]" for time in range(9))
        twig = prim("Xform", "leaf", *(instancer(f"buds{z}", [(0, 0, -z - depth / 9) for depth in range(3)]) for z in range(2)))
        for prototype in (None, twig):
            stage = self.stage(room()[1], instancer("flock", [(0, 0, 0)] * 2, f"point3f[] positions.timeSamples = {{{keys}}}", prototype=prototype))
            for frame in (0, 1):
                image = self.render(stage, "--time", frame, aovs=["cryptomatte_instance"], shutter=1, spp=16)
                self.assertEqual(names_in_row(image, "Instance", 3), ["/flock#0", None, "/flock#1"])

    def test_copies_that_stay_nests_are_refused(self):
        places = [(x / 10, 0, 0) for x in range(40)]
        stage = self.stage(room()[1], instancer("forest", places, prototype=prim("Xform", "leaf", instancer("crown", places))))
        self.assert_fails(["render", stage, "--aovs", "cryptomatte_instance", "-o", "x.exr"], "/forest", "outputs")
        image = self.render(stage, "--allow", "outputs", aovs=["cryptomatte_instance"])
        self.assertEqual(names_in_row(image, "Instance", 2), ["/forest"] * 2)

    def test_a_bake_has_materials_and_what_else_it_was_asked_for(self):
        stage = self.stage(*room())
        self.ferry("bake", stage, "-o", "plain")
        self.assertEqual(names_in_row(self.render("plain", aovs=["cryptomatte_material"]), "Material", 2), ["/red", "/green"])
        for name in ("cryptomatte_asset", "cryptomatte_instance", "uv", "primvar:dirt"):
            self.assert_fails(["render", "plain", "--aovs", name, "-o", "x.exr"], f"--bake-layers {name}")
        self.assert_fails(["render", "plain", "--bake-layers", "uv", "-o", "x.exr"], "--bake-layers", "USD")
        self.ferry("bake", stage, "--bake-layers", "cryptomatte_asset", "-o", "grouped")
        self.assertEqual(names_in_row(self.render("grouped", aovs=["cryptomatte_asset"]), "Asset", 2), ["/set/chair"] * 2)


class Primvars(UsdTest):
    def with_layers(self, *prims, layers=PRIMVARS, **shot):
        return self.render(self.stage(*prims), "--bake-layers", layers, "--aovs", layers, **({"spp": 64} | shot))

    def test_they_are_interpolated_and_are_zero_where_they_are_lacking(self):
        bare = square("bare", 2, 0).replace("primvars:st", "other")
        older = square("older", 3, 0, REST.replace(":rest", ":Pref"))
        group = prim("Xform", "group", "float primvars:wear:dirt = -7", square("even", 1, 0, uv_size=4))
        image = self.with_layers(square("all", 0, 0, REST, DIRT), group, bare, older)
        # These are the middle of the pixel that `cell` reads.
        u, v = 0.5 + 0.5 / PIXELS, 0.5 - 0.5 / PIXELS
        rest, zero = (10 + u, 20 + 2 * v, 30 + 4 * v), (0, 0, 0)
        self.assert_row(layer(image, "uv", "UV"), [(u, v), (4 * u, 4 * v), (0, 0), (u, v), (0, 0)])
        self.assert_row(layer(image, "rest"), [rest, zero, zero, rest, zero])
        self.assert_row(layer(image, "wear_dirt"), [3 * [4 * u], 3 * [-7], zero, zero, zero])
        self.assertNotIn("texture coordinates", str(self.warnings))

    def test_on_copies_curves_points_and_shapes(self):
        def dirt(values, rate):
            return f'float[] primvars:wear:dirt = {values} (interpolation = "{rate}")'

        many = instancer("many", [(0, 0, -depth) for depth in range(39)] + [(1, 0, 0)], dirt(list(range(1, 41)), "vertex"))
        curves = 'uniform token type = "linear"\nint[] curveVertexCounts = [2]\npoint3f[] points = [(2.5, -1, 0), (2.5, 2, 0)]\nfloat[] widths = [0.9, 0.9]'
        points = "point3f[] points = [(3.5, 0.5, 0), (4.5, 0.5, 0)]\nfloat[] widths = [0.9, 0.9]"
        prims = prim("BasisCurves", "hair", curves, dirt([3], "uniform")), prim("Points", "sand", points, dirt([5, 6], "vertex"))
        ball = prim("Sphere", "ball", "double radius = 0.45", at(5.5, 0.5), dirt([8], "constant"))
        image = self.with_layers(room()[1], many, *prims, ball, layers="uv,primvar:wear:dirt")
        self.assert_row(image["wear_dirt.X"], [1, 40, 3, 5, 6, 8])
        self.assertGreater(cell(image["uv.V"], 5, 0), 0)

    def test_a_shape_has_its_own_uv_whatever_set_its_material_reads(self):
        self.image("map.png", [[(255, 0, 0), (0, 255, 0)], [(0, 0, 255), (99, 99, 99)]])
        points = "point3f[] points = [(2.5, 0.5, 0), (3.5, 0.5, 0)]\nfloat[] widths = [0.9, 0.9]"
        kinds = {"Sphere": ("double radius = 0.45", at(0.5, 0.5)), "Cube": ("double size = 0.9", at(1.5, 0.5)), "Points": (points,)}
        shapes = [prim(kind, kind, *body, bound("/painted"), "float3[] primvars:rest = [(1, 2, 3)]" if kind != "Points" else 'float3[] primvars:rest = [(1, 2, 3), (4, 5, 6)] (interpolation = "vertex")', metadata=BINDS) for kind, body in kinds.items()]

        def uv_with(name, layers):
            nodes = [shader("map", "UsdUVTexture", "asset file = @map.png@", "float2 st <- uv.result"), shader("uv", "UsdPrimvarReader_float2", f'string varname = "{name}"')]
            painted = material("painted", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=nodes)
            return layer(self.with_layers(painted, *shapes, layers=layers, spp=4), "uv", "UV")

        expected = uv_with("st", "uv")
        self.assertTrue(all(cell(expected, x, 0).min() > 0 for x in range(4)))
        for layers in ("uv", "uv,rest"):  # With more primvars, the set is in a table.
            numpy.testing.assert_allclose(uv_with("map1", layers), expected, atol=1e-3)

    def test_a_subdivision_surface_is_cut_finely_enough_for_all_its_primvars(self):
        points = [(x, y, 0) for y in range(5) for x in range(5)]
        corners = [5 * y + x + step for y in range(4) for x in range(4) for step in (0, 1, 6, 5)]
        faces = f"point3f[] points = {points}\nint[] faceVertexCounts = {[4] * 16}\nint[] faceVertexIndices = {corners}"
        uv = f'texCoord2f[] primvars:st = {[(x / 4, y / 4) for x, y, _ in points]} (interpolation = "vertex")'
        for spot in ((1, 1, 1), (0, 0, 1)):  # Without uv, blue is in the second slot.
            colors = f'color3f[] primvars:displayColor = {[spot if point == (2, 2, 0) else (0, 0, 0) for point in points]} (interpolation = "vertex")'
            sheet = prim("Mesh", "sheet", faces, colors, uv)
            plain = self.render(self.stage(sheet), aovs=["albedo"], spp=64)["albedo.B"]
            if spot[0]:
                expected = plain
            numpy.testing.assert_allclose(plain, expected, atol=0.01)
            numpy.testing.assert_allclose(self.render(self.stage(sheet), "--bake-layers", "uv", aovs=["albedo"], spp=64)["albedo.B"], expected, atol=0.01)
        self.assertGreater(expected.max(), 0.4)

    def test_a_rest_position_stays_on_a_mesh_that_deforms(self):
        poses = "point3f[] points.timeSamples = {0: [(0, 0, 0), (1, 0, 0), (1, 1, 0), (0, 1, 0)], 1: [(2, 0, 5), (3, 0, 5), (3, 1, 5), (2, 1, 5)]}"
        stage = self.stage(square("cloth", 0, 0, REST, poses))
        first, last = (layer(self.render(stage, "--time", time, "--bake-layers", "rest", aovs=["rest"], spp=64), "rest") for time in (0, 1))
        numpy.testing.assert_allclose(cell(last, 2, 0), cell(first, 0, 0), atol=0.01)
        self.assertGreater(cell(last, 2, 0)[0], 10)

    def test_the_closest_sample_is_never_between_two_values(self):
        near = prim("Xform", "near", at(0.53, 0.53, 1), square("card", 0, 0, "float primvars:id = 1"))
        stage = self.stage(near, square("far", 0, 0, "float primvars:id = 9", size=2))
        image = self.render(stage, "--bake-layers", "primvar:id", aovs=["primvar:id", "closest_primvar:id", "closest_depth"], spp=16)
        self.assertEqual(set(numpy.unique(image["id.X"])), {0, 1, 9})
        self.assertGreater(len(numpy.unique(image["id_mean.X"])), 3)
        numpy.testing.assert_array_equal(image["id.X"] == 1, image["depth.Z"].round() == 49)

    def test_materials_look_the_same_with_them(self):
        self.image("map.png", [[(255, 0, 0), (0, 255, 0)], [(0, 0, 255), (99, 99, 99)]])
        nodes = [shader("map", "UsdUVTexture", "asset file = @map.png@", "float2 st <- uv.result"), shader("uv", "UsdPrimvarReader_float2", 'string varname = "st"')]
        painted = material("painted", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=nodes)
        tints = 'color3f[] primvars:displayColor = [(1, 0, 0), (0, 1, 0), (0, 0, 1), (1, 1, 0)] (interpolation = "vertex")'
        plain = painted, square("a", 0, 0, REST, DIRT, bound("/painted")), square("b", 1, 0, REST, colored((0, 1, 0))), prim("Sphere", "ball", at(1, 1, 2))
        without = self.render(self.stage(*plain))
        self.assertEqual(self.with_layers(*plain, spp=4).rgb.tobytes(), without.rgb.tobytes())
        without = self.render(self.stage(square("c", 2, 0, REST, DIRT, tints)))
        numpy.testing.assert_allclose(self.with_layers(square("c", 2, 0, REST, DIRT, tints), spp=4).rgb, without.rgb, atol=1e-4)

    def test_asking_for_one_that_is_baked_changes_no_bit(self):
        self.ferry("bake", self.stage(square("all", 0, 0, REST, DIRT), *troubled_beauty()), "--bake-layers", PRIMVARS, "-o", "baked")
        plain = self.render("baked")
        self.assertEqual(self.render("baked", "--aovs", PRIMVARS + ",closest_uv").rgb.tobytes(), plain.rgb.tobytes())

    def test_oiiotool_reads_them_whole_from_a_lossy_file_of_halves(self):
        stage = self.stage(square("all", 0, 1, REST, DIRT), *room())
        options = "--bake-layers", "rest", "--aovs", "Pref=rest,cryptomatte_asset"
        exact = self.render(stage, *options)
        self.render(stage, *options, half_floats=True, exr={"parts": True, "compression": "dwaa"})
        for part, channel in (("Pref", "Pref.Y"), ("CryptoAsset00", "CryptoAsset00.R")):
            subprocess.run(["oiiotool", "out.exr", "--subimage", part, "-o", "part.exr"], cwd=self.folder, check=True)
            self.assertEqual(read_exr(self.folder / "part.exr")[channel].tobytes(), exact[channel].tobytes())

    def test_bad_layers_are_refused(self):
        stage = self.stage(square("all", 0, 0, REST, DIRT))
        for options, mention in (
            (("--aovs", "uv"), "--bake-layers uv"),
            (("--aovs", "primvar:"), "name of the primvar"),
            (("--aovs", "primvar:a b"), "a b"),
            (("--aovs", "a.b=uv"), "a.b"),
            (("--aovs", "primvar:depth"), "another layer's"),
            (("--aovs", "uv,uv=CDL"), "another layer's"),
            (("--aovs", "a=uv,a=rest"), "another layer's"),
            (("--aovs", "a=uv,b=uv,c=uv,d=uv,e=uv"), "more than 4"),
            (("--bake-layers", "primvar:dirt"), "primvar:dirt"),
            (("--bake-layers", "nothing"), "nothing"),
            (("--bake-layers", PRIMVARS, "--bake-layers", "primvar:a,primvar:b"), "--bake-layers"),
            (("--bake-layers", "uv", "--aovs", "uv", "--exr-compression", "dwaa"), "spoil the layer uv"),
        ):
            with self.subTest(options):
                self.assert_fails(["render", stage, *options, "-o", "x.exr"], mention)
        self.assertIn("rest.R", self.render(stage, aovs=["rest=CD.+L"]).channels)


class Variables(VariablesTest):
    def test_the_stock_variables_of_karma_and_arnold(self):
        known = {
            ("__materialname", "primvar", CRYPTOMATTE): "cryptomatte_material",
            ("cryptomatte:kind:CryptoKind_component", "primvar", CRYPTOMATTE): "cryptomatte_asset",
            ("crypto_material01", "raw", 'string arnold:filter = "cryptomatte_filter"'): "cryptomatte_material",
            ("crypto_asset", "raw", ""): "cryptomatte_asset",
            ("st", "primvar", 'string driver:parameters:aov:husk:name = "UV"'): "UV=uv",
            ("rest", "primvar", ""): "v=rest",
            ("Pref", "raw", CLOSEST[0]): "v=closest_rest",
            ("primvars:wear:dirt", "raw", ""): "v=primvar:wear:dirt",
        }
        for (source, kind, wish), item in known.items():
            with self.subTest(source):
                self.assertEqual(self.aovs(source, HUSK, wish, kind=kind), [item])

    def test_a_stage_bakes_what_its_variables_need(self):
        variables = [variable(f"dirt{i}", f"dirt{i}", kind="primvar") for i in range(5)] + [variable("assets", "crypto_asset")]

        def stage(*names):
            chair = prim("Xform", "chair", square("seat", 0, 0, "float primvars:dirt0 = 3"), metadata=COMPONENT)
            return self.stage(chair, settings("rel products = </p>", size=(64, 32)), product("p", names), *variables)

        self.ferry("bake", stage("dirt0", "assets"), "-o", "baked")
        image = self.render("baked")
        self.assertEqual((cell(image["dirt0.X"], 0, 0), names_in_row(image, "Asset", 1)), (3, ["/chair"]))
        self.assert_fails(["shot", stage(*(f"dirt{i}" for i in range(5)))], "/dirt4", "outputs")
        self.assert_fails(["shot", stage("dirt0", "dirt1"), "--bake-layers", PRIMVARS], "4 primvars")


class OnAFarm(MemoTest, UsdTest):
    LAYERS = ",".join([*MATTES, PRIMVARS, "closest_uv"])

    def busy_stage(self, **how):
        sheets = [prim("Xform", f"sheet{i}", square("cloth", i % 8, 3, REST, DIRT, bound("/red")), at(0, 0, -i), metadata=COMPONENT) for i in range(300)]
        return self.stage(*room(**how), *troubled_beauty(), *sheets)

    def test_every_layer_is_exact_when_a_frame_is_refined_or_relit(self):
        self.ferry("bake", self.busy_stage(), "--bake-layers", self.LAYERS, "--region-size", "16KB", "-o", "baked")
        self.start_farm(3)
        frame = ("baked", "--shot", self.write("shot.json", json.dumps(FRAME)), "--aovs", self.LAYERS)
        stats = self.assert_farm_renders((*frame, "--spp", 40), self.reference(*frame, "--spp", 40))
        self.assertGreater(stats["hops"], 0)
        self.ferry("refine", stats["job"], "--spp", 70, "-o", "more.exr")
        self.assert_same_image("more.exr", self.reference(*frame, "--spp", 70))
        for kind in MATTES.values():
            self.assertEqual(*(manifest(read_exr(self.folder / name), kind) for name in ("more.exr", "reference.exr")))

        self.start_farm(1, replicas="on")
        reused = []
        for radiance, layers in enumerate(("depth", self.LAYERS, self.LAYERS, "rest,uv", "uv,rest"), 1):
            self.write("shot.json", json.dumps(FRAME | {"lights": [{"type": "environment", "radiance": radiance}]}))
            frame = ("baked", "--shot", "shot.json", "--aovs", layers)
            reused.append(self.assert_farm_renders(frame, self.reference(*frame))["reused_rays"])
        self.assertGreater(reused[2], 0)

    def test_a_push_has_the_layers_that_a_bake_does(self):
        self.start_farm(2)
        stage = self.busy_stage()
        plain = self.assert_fresh()
        self.assert_fails(["submit", plain, "--aovs", "cryptomatte_asset", "--detach"], "--bake-layers cryptomatte_asset")
        self.assertEqual(self.job_numbers(), [])
        scenes = [self.assert_fresh("--bake-layers", self.LAYERS) for _ in range(2)]
        self.assertLess(self.translated, self.units)
        self.busy_stage(kind="")
        self.assertEqual(len({plain, *scenes, self.assert_fresh("--bake-layers", self.LAYERS)}), 3)
        frame = (stage, "--resolution", "64x32", "--spp", 2, "--aovs", "cryptomatte_asset,cryptomatte_instance")
        self.assert_farm_renders(frame, self.reference(*frame))
