"""Each input of each surface shader, against the value that its definition gives."""

import math
import random
import runpy

import numpy

from harness import ROOT
from test_usd_materials import OPEN_PBR, QUARTERS, SKY, STANDARD, WHITE, MaterialTest
from usd_stages import BLACK, BLUE, GREEN, RED, bound, cell, material, prim, shader, square

PREVIEW, CLOSURES, GLTF = "UsdPreviewSurface", "ND_surface", "ND_gltf_pbr_surfaceshader"
SMOOTH = "float specular_roughness = 0"
NO_BASE = f"color3f base_color = {BLACK}", SMOOTH
MATTE = "float specular = 0", "float specular_weight = 0"

# Some cases give an input under the names of both models, and each surface takes its own.
ONLY_OF_OPEN_PBR = {"specular_weight", "transmission_weight", "geometry_thin_walled"}
ONLY_OF_THE_OTHERS = {"specular", "transmission", "thin_walled"}


def inputs_for(surface, parts):
    foreign = ONLY_OF_THE_OTHERS if surface == OPEN_PBR else ONLY_OF_OPEN_PBR
    return [part for part in parts if not part.startswith("def ") and part.split()[1] not in foreign]


def sun(direction):
    return [{"type": "distant", "direction": direction, "irradiance": math.pi}]


def in_contexts(name, nodes=(), **surfaces):
    """Each surface is an id and inputs, under the name of its render context."""
    links = [
        f"token outputs:{context}:surface.connect = <{context}.outputs:out>".replace(":universal:", ":")
        for context in surfaces
    ]
    return prim("Material", name, *links, *(shader(context, *surface) for context, surface in surfaces.items()), *nodes)


def glow(color, surface=STANDARD):
    return surface, "float emission = 1", f"color3f emission_color = {color}"


class SurfaceTest(MaterialTest):
    def assert_seen(self, cases, lights=SKY, tolerance=0.004):
        """Each case is a surface's id, its inputs and any nodes, and last the colour that it has face on."""
        looks = [
            material(f"m{i}", surface, *inputs_for(surface, parts),
                     nodes=[part for part in parts if part.startswith("def ")])
            for i, (surface, *parts, _) in enumerate(cases)
        ]  # fmt: skip
        image = self.render(self.row_of(*looks), lights=lights, spp=256).rgb
        found = [image[-7:-1, 8 * x + 1 : 8 * x + 7].mean((0, 1)) for x in range(len(cases))]
        numpy.testing.assert_allclose(found, [numpy.broadcast_to(case[-1], 3) for case in cases], atol=tolerance)
        self.assertEqual(self.warnings, [])

    def assert_refused(self, stage, kind, *mentions):
        self.assert_fails(["bake", stage, "-o", "baked"], f"--allow {kind}\n", *mentions)


class Contexts(SurfaceTest):
    def test_the_real_surface_is_drawn_whatever_stands_beside_it(self):
        preview, unknown = (PREVIEW, f"color3f emissiveColor = {BLUE}"), ("PxrSurface",)
        looks = (
            in_contexts("m0", kma=glow(RED), mtlx=glow(GREEN), universal=preview),
            in_contexts("m1", mtlx=glow(GREEN), arnold=glow(RED, "arnold:standard_surface"), ri=unknown),
            in_contexts("m2", arnold=glow(RED, "arnold:standard_surface"), universal=preview),
            in_contexts("m3", glslfx=unknown, universal=preview),
            in_contexts(
                "m4", mtlx=("ND_UsdPreviewSurface_surfaceshader",), arnold=("arnold:flat", f"color3f color = {GREEN}")
            ),
        )
        self.assert_row(self.emission(self.row_of(*looks)), [RED, GREEN, RED, BLUE, GREEN])
        self.assertEqual(self.warnings, [])

    def test_a_surface_that_cannot_be_read_is_refused_and_by_leave_its_preview_is_drawn(self):
        hair = shader("fibre", "ND_marschner_hair_bsdf")
        for kind, surface, nodes in (
            ("renderer-nodes", ("PxrSurface",), []),
            ("osl", ("arnold:osl",), []),
            ("shading-networks", ("ND_undefined_surfaceshader",), []),
            ("hair", (CLOSURES, "token bsdf <- fibre.out"), [hair]),
        ):
            with self.subTest(kind):
                stage = self.row_of(
                    in_contexts("m0", nodes, ri=surface, universal=(PREVIEW, f"color3f emissiveColor = {BLUE}"))
                )
                self.assert_refused(stage, kind, "/m0/", "UsdPreviewSurface")
                self.assert_row(self.emission(stage, "--allow", kind), [BLUE])

    def test_another_renderers_terminals_go_with_its_surface_and_a_loose_one_is_refused(self):
        terminals = [f"token outputs:mdl:{name}.connect = <mdl.outputs:out>" for name in ("volume", "displacement")]
        self.assert_row(
            self.emission(self.row_of(in_contexts("m0", terminals, mtlx=glow(RED), mdl=("OmniPBR",)))), [RED]
        )
        loose = prim("Material", "m0", "token outputs:surface.connect = <gone.outputs:out>")
        self.assert_refused(self.row_of(loose), "materials", "/m0")

    def test_an_input_is_refused_only_where_it_has_an_effect(self):
        glass, noise = "float transmission = 1", shader("noise", "ND_undefined_color3")
        for kind, inputs, cure in (
            ("spectral", [glass, "float transmission_dispersion = 50"], "bool thin_walled = 1"),
            ("spectral", ["float thin_film_thickness = 300"], "float specular = 0"),
            ("shading-networks", ["color3f base_color <- noise.out"], "float base = 0"),
        ):
            with self.subTest(cure):
                self.assert_refused(self.row_of(material("m0", STANDARD, *inputs, nodes=[noise])), kind, "/m0/")
                self.emission(self.row_of(material("m0", STANDARD, *inputs, cure, nodes=[noise])))


class Inputs(SurfaceTest):
    def test_the_specular_weight_and_colour_act_on_plastic_and_on_glass(self):
        self.image("half.exr", [[(0.5,) * 3]])
        half = "float specular_weight <- half.out", shader("half", "ND_image_float", "asset file = @half.exr@")
        glass = (
            f"color3f transmission_color = {BLACK}",
            "float transmission = 1",
            "float transmission_weight = 1",
            SMOOTH,
        )
        self.assert_seen([
            (OPEN_PBR, *NO_BASE, "float specular_weight = 2", 0.08),
            (OPEN_PBR, *NO_BASE, *half, 0.02),
            (STANDARD, *NO_BASE, "float specular = 2", 0.08),
            (OPEN_PBR, *glass, "float specular_weight = 0", 0),
            (OPEN_PBR, *glass, "float specular_weight = 3", f"color3f specular_color = {GREEN}", (0, 0.12, 0)),
            (STANDARD, *glass, "float specular = 0.5", f"color3f specular_color = {RED}", (0.02, 0, 0)),
            (OPEN_PBR, "float base_metalness = 1", SMOOTH, "float specular_weight = 1.125", 0.9),
        ], tolerance=0.002)  # fmt: skip

    def test_coats(self):
        def under(top, base):
            return top + (1 - top) * base

        def face_on(ior):
            return ((ior - 1) / (ior + 1)) ** 2

        preview = f"color3f diffuseColor = {BLACK}", "float roughness = 0", "float clearcoat = 1"
        coat = "float coat = 1", "float coat_IOR = 1", "color3f base_color = (0.5, 0.8, 1)", *MATTE
        self.assert_seen([
            (PREVIEW, *preview, "float ior = 1", 0),
            (PREVIEW, *preview, "float ior = 2.5", under(face_on(2.5), face_on(2.5))),
            (OPEN_PBR, *NO_BASE, "float coat_weight = 1", "float specular_ior = 2.4", under(face_on(1.6), face_on(1.5))),
            (STANDARD, *coat, "float coat_affect_color = 1", (0.25, 0.64, 1)),
        ])  # fmt: skip

    def test_a_coat_roughens_its_base(self):
        """Face on to the sun, a white metal gives E / (4 pi alpha^2), and a coat of index one hides none of it."""
        metal = f"color3f base_color = {WHITE}", "float specular_roughness = 0.2", "float coat_roughness = 0.2"
        looks = (
            material(
                "m0",
                OPEN_PBR,
                *metal,
                "float base_metalness = 1",
                "float coat_weight = 1",
                "float coat_ior = 1",
                "float coat_darkening = 0",
            ),
            material(
                "m1",
                STANDARD,
                *metal,
                "float metalness = 1",
                "float coat = 1",
                "float coat_IOR = 1",
                "float coat_affect_roughness = 0.5",
            ),
        )
        image = self.render(self.row_of(*looks), lights=sun([0, 0, -1]))["R"]
        numpy.testing.assert_allclose(
            [cell(image, x, 0) for x in (0, 1)], [1 / (4 * 3 * 0.2**4), 1 / (4 * 0.28**4)], rtol=0.02
        )

    def test_subsurface_has_its_colour_under_a_sky(self):
        color = *MATTE, "color3f subsurface_color = (0.8, 0.5, 0.2)", "color3f base_color = (0.2, 0.2, 0.2)"
        standard = STANDARD, *color, "float base = 1", "float subsurface = 0.5", "color3f subsurface_radius = (3, 2, 1)"
        open_pbr = OPEN_PBR, *color, "float subsurface_weight = 1", "float subsurface_radius = 0.004"
        closure = shader("s", "ND_subsurface_bsdf", "color3f color = (0.8, 0.5, 0.2)", "color3f radius = (0.004, 0.004, 0.004)")
        cases = [
            (*standard, "float subsurface_scale = 0.001", (0.5, 0.35, 0.2)),
            (*standard, "float subsurface_scale = 0", (0.5, 0.35, 0.2)),
            (*open_pbr, (0.8, 0.5, 0.2)),
            (CLOSURES, "token bsdf <- s.out", closure, (0.8, 0.5, 0.2)),
        ]
        self.assert_seen(cases, tolerance=0.02)

    def test_a_thin_leaf_is_lit_from_both_sides(self):
        leaf = (
            "bool thin_walled = 1",
            "bool geometry_thin_walled = 1",
            *MATTE,
            "color3f subsurface_color = (0.4, 0.8, 0.2)",
        )
        standard = STANDARD, *leaf, "float subsurface = 0.5"
        open_pbr = OPEN_PBR, *leaf, "float subsurface_weight = 1", "float subsurface_scatter_anisotropy = 0.5"
        self.assert_seen([(*standard, (0.2, 0.4, 0.1)), (*open_pbr, (0.3, 0.6, 0.15))], sun([0, 0, 1]))
        self.assert_seen([(*standard, 0.4), (*open_pbr, (0.1, 0.2, 0.05))], sun([0, 0, -1]))

    def test_a_thin_surface_emits_from_its_back(self):
        looks = [material(f"m{thin}", *glow(RED), f"bool thin_walled = {thin}") for thin in (0, 1)]
        backs = [square(f"s{i}", i, 0, bound(f"/m{i}"), 'uniform token orientation = "leftHanded"') for i in (0, 1)]
        self.assert_row(self.emission(self.stage(*looks, *backs)), [BLACK, RED])

    def test_diffuse_roughness_follows_each_models_own_formula(self):
        white = f"color3f base_color = {WHITE}", *MATTE
        self.assert_seen([
            (STANDARD, *white, "float diffuse_roughness = 1", 1 - 0.5 / 1.33),
            (OPEN_PBR, *white, "float base_diffuse_roughness = 1", 1),
        ], tolerance=0.01)  # fmt: skip

    def test_fuzz_has_its_albedo_and_hides_as_much_of_the_base(self):
        """MaterialX's fit gives 0.341 face on, at a roughness of one."""
        fuzz = "float fuzz_weight = 1", "float fuzz_roughness = 1", f"color3f fuzz_color = {RED}", *MATTE
        self.assert_seen([(OPEN_PBR, *fuzz, f"color3f base_color = {GREEN}", (0.341, 0.659, 0))], tolerance=0.01)

    def test_metal_glass_and_diffuse_keep_their_own_colours(self):
        """The sky is seen only through the glass, and the sun only on the diffuse part."""
        mixed = STANDARD, "float transmission = 0.5", "bool thin_walled = 1", *MATTE, SMOOTH
        mixed += f"color3f base_color = {RED}", f"color3f transmission_color = {BLUE}"
        self.assert_seen([(*mixed, (0.5, 0, 0))], sun([0, 0, -1]))
        self.assert_seen([(*mixed, (0.5, 0, 0.5))], tolerance=0.01)

    def test_the_specular_workflow_the_first_version_and_an_unlit_pane(self):
        workflow = "int useSpecularWorkflow = 1", "float roughness = 0", "color3f specularColor = (0.6, 0.2, 0)"
        self.assert_seen([
            (PREVIEW, *workflow, f"color3f diffuseColor = {BLACK}", (0.6, 0.2, 0)),
            (PREVIEW, *workflow, f"color3f diffuseColor = {GREEN}", (0.6, 1, 0)),
            (STANDARD + "_100", *MATTE, "color3f base_color = (0.5, 0.5, 0.5)", 0.4),
            (STANDARD + "_100", *MATTE, "float base = 0.5", 0.5),
            ("ND_surface_unlit", "float emission = 0.25", "float transmission = 0.5", f"color3f transmission_color = {RED}", (0.75, 0.25, 0.25)),
        ], tolerance=0.01)  # fmt: skip

    def test_opacity_is_the_luminance_of_its_colour(self):
        looks = [material(f"m{i}", STANDARD, f"color3f opacity = {color}") for i, color in enumerate((RED, (0, 1, 1)))]
        self.assert_row(self.render(self.row_of(*looks), spp=4096, lights=[])["A"], [0.272, 0.728], tolerance=0.025)

    def test_gltf_pbr(self):
        self.image("c.exr", [[(0.5, 0.25, 1)]])
        colors = shader("c", "ND_gltf_image_color3_color3_1_0", "asset file = @c.exr@", "color3f factor = (1, 1, 0.5)")
        self.assert_seen([
            (GLTF, "float roughness = 0", "color3f base_color <- c.out", colors, (0.5, 0.25, 0.5)),
            (GLTF, "float metallic = 0", *MATTE, f"color3f base_color = {RED}", f"color3f emissive = {BLUE}", "float emissive_strength = 2", (1, 0, 2)),
            (GLTF, f"color3f base_color = {BLACK}", "float alpha = 0.4", "float roughness = 0", 0),
            (GLTF, f"color3f base_color = {BLACK}", "float alpha = 0.4", "int alpha_mode = 1", 1),
        ])  # fmt: skip


class Closures(SurfaceTest):
    def test_simple_graphs_are_exact(self):
        self.image("mask.exr", [[(0.25,) * 3]])
        smooth = "float2 roughness = (0, 0)"
        nodes = (
            shader("red", "ND_oren_nayar_diffuse_bsdf", "color3f color = (0.8, 0, 0)"),
            shader("leaf", "ND_translucent_bsdf", f"color3f color = {GREEN}"),
            shader("metal", "ND_conductor_bsdf", "color3f ior = (1, 1, 3)", "color3f extinction = (0, 2, 0)", smooth),
            shader("gloss", "ND_dielectric_bsdf", "float ior = 2", smooth),
            shader("glass", "ND_dielectric_bsdf", 'string scatter_mode = "RT"', f"color3f tint = {BLUE}", smooth),
            shader("glow", "ND_uniform_edf", "color3f color = (2, 1, 0.2)"),
            shader("mask", "ND_image_float", "asset file = @mask.exr@"),
        )

        def graph(node, *inputs):
            return CLOSURES, "token bsdf <- top.out", shader("top", node, *inputs), *nodes

        self.assert_seen([
            (CLOSURES, "token bsdf <- red.out", "token edf <- glow.out", *nodes, (2.8, 1, 0.2)),
            (*graph("ND_mix_bsdf", "token bg <- red.out", "token fg <- metal.out", "float mix = 0.25"), (0.6, 0.125, 0.0625)),
            (*graph("ND_mix_bsdf", "token bg <- red.out", "token fg <- metal.out", "float mix <- mask.out"), (0.6, 0.125, 0.0625)),
            (*graph("ND_add_bsdf", "token in1 <- red.out", "token in2 <- leaf.out"), (0.8, 1, 0)),
            (*graph("ND_layer_bsdf", "token top <- gloss.out", "token base <- red.out"), (0.8 * 8 / 9 + 1 / 9, 1 / 9, 1 / 9)),
            (*graph("ND_multiply_bsdfC", "token in1 <- metal.out", "color3f in2 = (1, 0.5, 1)"), (0, 0.25, 0.25)),
            (CLOSURES, "token bsdf <- glass.out", "bool thin_walled = 1", *nodes, BLUE),
        ], tolerance=0.01)  # fmt: skip

    def test_blenders_transparent_shader_is_a_hole(self):
        """Blender 4.5 writes a white diffuse closure for it, and an opacity of zero for the whole mix."""
        nodes = (
            shader("hole", "ND_oren_nayar_diffuse_bsdf", f"color3f color = {WHITE}"),
            shader("red", "ND_oren_nayar_diffuse_bsdf", f"color3f color = {RED}", "float roughness = 0"),
            shader("top", "ND_mix_bsdf", "token bg <- hole.out", "token fg <- red.out", "float mix = 0.75"),
        )
        stage = self.row_of(material("m0", CLOSURES, "token bsdf <- top.out", "float opacity = 0", nodes=nodes))
        stage.write_text(stage.read_text().replace("(\n", '(\ndoc = "Blender v4.5.0"\n', 1))
        self.assert_row(self.render(stage, lights=sun([0, 0, -1]), spp=4096).rgb, [(0.75, 0, 0)], tolerance=0.025)
        stage.write_text(stage.read_text().replace(str(WHITE), str(GREEN)))
        self.assert_refused(stage, "materials", "the tint of Blender's Transparent shader")


class Mixtures(SurfaceTest):
    """Whatever feeds their inputs, surfaces give a finite picture once all that they are refused for is allowed."""

    FEEDS = (
        shader("a", "ND_image_float", "asset file = @q.png@"),
        shader("b", "ND_tiledimage_float", "asset file = @q.png@", "float2 uvtiling = (3, 3)"),
        shader("c", "ND_geompropvalue_float", 'string geomprop = "paint"'),
    )

    def setUp(self):
        super().setUp()
        self.random = random.Random(1)
        self.image("q.png", QUARTERS)

    def some_of(self, names, share):
        values = ("= 0", "= 1", "= 0.4", "= 2.5", "= -1", "<- a.out", "<- b.out", "<- c.out")
        return [f"float {name} {self.random.choice(values)}" for name in names if self.random.random() < share]

    def assert_finite(self, looks):
        paint = 'float[] primvars:paint = [0, 0.3, 1, 0.6] (interpolation = "vertex")'
        squares = [
            square(f"s{i}", i % 16 / 2, i // 16 / 4, bound(f"/m{i}"), paint, size=0.25) for i in range(len(looks))
        ]
        image = self.render(self.stage(*looks, *squares), "--allow", "all", lights=SKY).rgb
        self.assertTrue(numpy.isfinite(image).all())

    def test_of_inputs(self):
        inputs = runpy.run_path(ROOT / "src/import/usd/translator/shading/definitions.py")["INPUTS_OF_SURFACES"]
        surfaces = [self.random.choice(sorted(inputs)) for _ in range(256)]
        self.assert_finite([
            material(f"m{i}", f"ND_{name}_surfaceshader", *self.some_of(inputs[name], 0.3), nodes=self.FEEDS)
            for i, name in enumerate(surfaces)
        ])  # fmt: skip

    def test_of_closures(self):
        leaves = (
            "oren_nayar_diffuse",
            "translucent",
            "dielectric",
            "conductor",
            "generalized_schlick",
            "sheen",
            "subsurface",
        )
        branches = {
            "mix_bsdf": ("bg", "fg"),
            "add_bsdf": ("in1", "in2"),
            "layer_bsdf": ("top", "base"),
            "multiply_bsdfF": ("in1",),
        }

        def graph(name):
            if len(name) > 3 or self.random.random() < 0.3:
                inputs = self.some_of(("weight", "color", "tint", "roughness", "ior", "normal"), 0.3)
                mode = f'string scatter_mode = "{self.random.choice(("R", "R", "T", "RT"))}"'
                return [shader(name, f"ND_{self.random.choice(leaves)}_bsdf", mode, *inputs)]
            node, ports = self.random.choice(sorted(branches.items()))
            links = [f"token {port} <- {name}{i}.out" for i, port in enumerate(ports)]
            links += self.some_of(["mix"] if len(ports) == 2 else ["in2"], 1)
            return [
                shader(name, f"ND_{node}", *links),
                *(part for i in range(len(ports)) for part in graph(f"{name}{i}")),
            ]

        self.assert_finite([
            material(f"m{i}", CLOSURES, "token bsdf <- n.out", *self.some_of(["thin_walled"], 0.3), nodes=[*self.FEEDS, *graph("n")])
            for i in range(256)
        ])  # fmt: skip


class Textures(SurfaceTest):
    def shown(self, surface, source, *variants):
        """Each variant is a list of nodes, and has a square of two by two cells."""
        self.image("q.png", QUARTERS)
        looks = [
            material(f"m{i}", surface, f"color3f base_color <- {source}", nodes=nodes)
            for i, nodes in enumerate(variants)
        ]
        stage = self.row_of(*looks, size=2)
        stage.write_text(
            stage.read_text().replace(
                "token outputs:out\n", "token outputs:out\ntoken outputs:outColor\ntoken outputs:outUV\n"
            )
        )
        albedo = self.albedo(stage)
        self.assertEqual(self.warnings, [])
        return albedo

    def test_mayas_file_and_placement(self):
        def maya(*placement, file=()):
            return (
                shader("uv", "ND_geompropvalue_vector2", 'string geomprop = "st"'),
                shader("place", "MayaND_place2dTexture_vector2", "float2 uvCoord <- uv.out", *placement),
                shader("image", "ND_image_color3", "asset file = @q.png@", "float2 texcoord <- place.outUV"),
                shader("file", "MayaND_fileTexture_color3", "color3f inColor <- image.out", *file),
            )

        decal = "float2 coverage = (0.5, 1)", "float2 translateFrame = (0.4, 0)", "bool wrapU = 0", "bool wrapV = 0"
        albedo = self.shown(
            STANDARD,
            "file.outColor",
            maya(
                file=[
                    "bool invert = 1",
                    "float exposure = -1",
                    "color3f colorGain = (1, 1, 0)",
                    "color3f colorOffset = (0, 0, 0.25)",
                ]
            ),
            maya(f"float rotateUV = {math.pi / 2}"),
            maya("float2 offset = (1, 0)", "bool mirrorU = 1"),
            maya(*decal),
        )
        self.assert_row(albedo, [(0, 0.5, 0.25), (0.5, 0, 0.25), GREEN, WHITE, GREEN, RED, (0.5,) * 3, GREEN])

    def test_arnolds_image(self):
        def arnold(*inputs):
            return [shader("image", "arnold:image", "asset filename = @q.png@", *inputs)]

        tinted = arnold("color3f multiply = (0.5, 0.25, 1)", "color3f offset = (0, 0, 0.5)")
        albedo = self.shown(
            "arnold:standard_surface", "image.out", tinted, arnold("bool sflip = 1"), arnold("bool swap_st = 1")
        )
        self.assert_row(albedo, [(0.5, 0, 0.5), (0, 0.25, 0.5), GREEN, RED, RED, BLUE])


class Documents(SurfaceTest):
    SURFACE = """<standard_surface name="s" type="surfaceshader" {more}>
        <input name="emission" type="float" value="1"/><input name="emission_color" type="color3" {color}/></standard_surface>
        <surfacematerial name="m" type="material"><input name="surfaceshader" type="surfaceshader" nodename="s"/></surfacematerial>"""

    def stage_of(self, *documents, size=1):
        for i, document in enumerate(documents):
            self.write(f"{i}.mtlx", document)
        references = (f"references = @{i}.mtlx@</MaterialX/Materials/m>" for i in range(len(documents)))
        return self.row_of(
            *(prim("", f"m{i}", metadata=reference) for i, reference in enumerate(references)), size=size
        )

    def document(self, nodes="", color='value="0.6, 0.2, 0.1"', more=""):
        return f'<materialx version="1.38">{nodes}{self.SURFACE.format(color=color, more=more)}</materialx>'

    def test_whatever_materialx_reads_opens(self):
        self.write("inner.mtlx", self.document())
        unused = '<surfacematerial name="2nd:one" type="material"><input name="surfaceshader" nodename="gone"/></surfacematerial>'
        old = """<materialx version="1.37"><material name="m"><shaderref name="s" node="standard_surface">
            <bindinput name="emission" type="float" value="1"/><bindinput name="emission_color" type="color3" output="o"/>
            </shaderref></material><output name="o" type="color3" nodename="c"/>
            <constant name="c" type="color3"><parameter name="value" type="color3" value="0.6, 0.2, 0.1"/></constant></materialx>"""
        documents = (
            self.document(color="value='0.6 0.2  0.1'"),
            '<materialx version="1.38"><xi:include href="inner.mtlx"/></materialx>',
            ' <?xml version="1.0"?>\n<!-- a -- b -->' + self.document(more='doc="R&D <new>"'),
            self.document(more='doc="café"').encode("latin-1"),
            self.document().encode("utf-16"),
            self.document(unused),
            old,
        )
        self.assert_row(self.emission(self.stage_of(*documents)), [(0.6, 0.2, 0.1)] * len(documents))
        self.assert_refused(
            self.stage_of(self.document(color='nodename="gone"')), "shading-networks", '"gone" is not in its file'
        )

    def test_units_and_versions(self):
        self.image("q.png", QUARTERS)
        file = '<input name="file" type="filename" value="q.png"/>'
        tiled = f"""<tiledimage name="t" type="color3">{file}
            <input name="realworldimagesize" type="vector2" value="200, 200" unittype="distance" unit="centimeter"/>
            <input name="realworldtilesize" type="vector2" value="1, 1" unittype="distance" unit="meter"/></tiledimage>"""
        turned = f"""<place2d name="p" type="vector2"><input name="pivot" type="vector2" value="0.5, 0.5"/>
            <input name="rotate" type="float" value="{math.pi}" unittype="angle" unit="radian"/></place2d>
            <image name="t" type="color3">{file}<input name="texcoord" type="vector2" nodename="p"/></image>"""
        stage = self.stage_of(*(self.document(nodes, 'nodename="t"') for nodes in (tiled, turned)), size=2)
        self.assert_row(self.emission(stage), [RED, RED, WHITE, BLUE])
        half = (
            self.document(more='version="1.0.0"')
            .replace('name="emission"', 'name="base"')
            .replace('value="1"', 'value="0.5"')
        )
        self.assert_row(self.albedo(self.stage_of(half)), [(0.5,) * 3])
