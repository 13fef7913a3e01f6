"""Networks that run at each hit: what they read of the geometry, against closed forms."""

import itertools
import math
import os
import unittest.mock

import numpy

from test_usd_materials import SKY, STANDARD, MaterialTest
from test_usd_surfaces import CLOSURES, sun
from usd_stages import BINDS, BLUE, GREEN, PIXELS, RED, at, bound, material, prim, shader, square

# Of the middle of each pixel.
X, Y = numpy.meshgrid((numpy.arange(8 * PIXELS) + 0.5) / PIXELS, 4 - (numpy.arange(4 * PIXELS) + 0.5) / PIXELS)
FLAT = 'uniform token subdivisionScheme = "none"'


def showing(name, *nodes):
    """It glows with the node `y`."""
    return material(name, "ND_surface_unlit", "color3f emission_color <- y.out", nodes=nodes)


def reading(name, kind="vector3"):
    return shader(name, f"ND_geompropvalue_{kind}", f'string geomprop = "{name}"')


def primvar(kind, name, rate, rows):
    return f'{kind}[] primvars:{name} = {rows} (interpolation = "{rate}")'


def sum_of(*names):
    """The node `y`, and those that lead to it."""
    nodes = [reading(name) for name in names]
    for done, name in enumerate(names[1:]):
        terms = f"float3 in1 <- {f'sum{done - 1}' if done else names[0]}.out", f"float3 in2 <- {name}.out"
        nodes.append(shader("y" if name == names[-1] else f"sum{done}", "ND_add_vector3", *terms))
    return nodes


class NetworkTest(MaterialTest):
    def seen(self, *prims, spp=64):
        return self.render(self.stage(*prims), lights=[], bounces=0, spp=spp).rgb

    def assert_picture(self, pixels, *channels, where=True, tolerance=0.004):
        expected = numpy.stack(numpy.broadcast_arrays(*channels, X)[:-1], -1)
        where = numpy.broadcast_to(where, X.shape)
        self.assertTrue(where.any())
        numpy.testing.assert_allclose(pixels[where], expected[where], atol=tolerance)
        self.assertEqual(self.warnings, [])

    def normals(self, *prims):
        image = self.render(self.stage(*prims), aovs=["normal"], lights=[], spp=64)
        return numpy.stack([image[f"normal.{axis}"] for axis in "XYZ"], -1)


class Primvars(NetworkTest):
    POINTS = tuple((x, y, 0) for y in range(5) for x in range(9))
    CORNERS = tuple(9 * y + x + step for y in range(4) for x in range(8) for step in (0, 1, 10, 9))

    def wall(self, *body):
        at_corners = [self.POINTS[corner] for corner in self.CORNERS]
        return prim(
            "Mesh", "wall", bound("/m"), *body,
            f"point3f[] points = {list(self.POINTS)}",
            f"int[] faceVertexCounts = {[4] * 32}\nint[] faceVertexIndices = {list(self.CORNERS)}",
            primvar("float3", "vertex", "vertex", [(x / 8, 0, 0) for x, _, _ in self.POINTS]),
            primvar("float3", "varying", "varying", [(y / 4, 0, 0) for _, y, _ in self.POINTS]),
            primvar("float3", "corner", "faceVarying", [(0, (x + y) / 12, 0) for x, y, _ in at_corners]),
            primvar("float3", "face", "uniform", [(0, 0, 0), (0, 0, 5)]),
            f"int[] primvars:face:indices = {[0, 1] * 16}",
            metadata=BINDS,
        )  # fmt: skip

    def test_every_interpolation_at_once_on_polygons_and_on_a_limit_surface(self):
        for scheme in (FLAT, ""):
            pixels = self.seen(showing("m", *sum_of("vertex", "varying", "corner", "face")), self.wall(scheme))
            self.assert_picture(pixels, X / 8 + Y / 4, (X + Y) / 12, 5 * (X // 1 % 2), where=abs(X % 1 - 0.5) < 0.4)

    def test_the_number_of_a_face_is_exact(self):
        whole = shader("y", "ND_floor_vector3", "float3 in <- face.out")
        self.assert_picture(self.seen(showing("m", reading("face"), whole), self.wall(FLAT)), 0, 0, 5 * (X // 1 % 2), where=abs(X % 1 - 0.5) < 0.4)

    def test_maths_follows_the_interpolation(self):
        squared = shader("y", "ND_multiply_vector3", "float3 in1 <- mask.out", "float3 in2 <- mask.out")
        card = square("s", 0, 0, bound("/m"), primvar("float", "mask", "vertex", [0, 1, 1, 0]), size=8)
        self.assert_picture(self.seen(showing("m", reading("mask"), squared), card), *[(X / 8) ** 2] * 3)

    def test_images_on_three_sets_of_uv(self):
        self.image("halves.png", [[(255, 0, 0), (0, 255, 0)]])
        nodes, sets = [], []
        for name, columns in (("a", [0.25] * 4), ("b", [0, 1, 1, 0]), ("c", [1, 0, 0, 1])):
            nodes += [reading(name, "vector2"), shader(f"on_{name}", "ND_image_float", "asset file = @halves.png@", f"float2 texcoord <- {name}.out")]
            sets.append(primvar("texCoord2f", name, "vertex", list(zip(columns, [0, 0, 1, 1], strict=True))))
        nodes.append(shader("y", "ND_combine3_color3", *(f"float in{i + 1} <- on_{name}.out" for i, name in enumerate("abc"))))
        self.assert_row(self.seen(showing("m", *nodes), square("s", 0, 0, bound("/m"), *sets, size=2)), [(1, 1, 0), (1, 0, 1)])

    def test_curves_have_a_few_or_many(self):
        points = [(x, y + 0.5, 0) for y in range(4) for x in (-1, 4, 9)]
        curves = prim(
            "BasisCurves", "c", bound("/m"), 'uniform token type = "linear"', "float[] widths = [0.9]",
            f"point3f[] points = {points}\nint[] curveVertexCounts = [3, 3, 3, 3]",
            primvar("float3", "y", "vertex", [(x / 8, 0, 0) for x, _, _ in points]),
            primvar("float3", "along", "vertex", [(x / 8, 0, 0) for x, _, _ in points]),
            primvar("float3", "strand", "uniform", [(0, y, 1) for y in range(4)]),
            metadata=BINDS,
        )  # fmt: skip
        middles = abs(Y % 1 - 0.5) < 0.25
        self.assert_picture(self.seen(showing("m", reading("y")), curves), X / 8, 0, 0, where=middles)
        self.assert_picture(self.seen(showing("m", *sum_of("along", "strand")), curves), X / 8, Y // 1, 1, where=middles)

    def test_each_point_has_its_own(self):
        places = [(x, y) for y in range(4) for x in range(8)]
        dots = prim(
            "Points", "p", bound("/m"), "float[] widths = [1]", f"point3f[] points = {[(x + 0.5, y + 0.5, 0) for x, y in places]}",
            primvar("float3", "a", "vertex", [(x, 0, 0) for x, _ in places]),
            primvar("float3", "b", "vertex", [(0, y, 1) for _, y in places]),
            metadata=BINDS,
        )  # fmt: skip
        middles = numpy.hypot(X % 1 - 0.5, Y % 1 - 0.5) < 0.3
        self.assert_picture(self.seen(showing("m", *sum_of("a", "b")), dots, spp=4), X // 1, Y // 1, 1, where=middles)

        self.assertEqual(self.info("stage.usda")["instances"], 32)

    def test_each_instance_has_its_own_at_whichever_level_it_is_given(self):
        def instancer(name, places, prototype, *body):
            arrays = f"point3f[] positions = {places}\nint[] protoIndices = {[0] * len(places)}"
            return prim("PointInstancer", name, arrays, "rel prototypes = <one>", prototype, *body)

        def numbered(places):
            return primvar("float3", "y", "vertex", places)

        def grid(columns, rows, step):
            return [(x * step, y * step, 0) for y in range(rows) for x in range(columns)]

        look, pixel = showing("m", reading("y")), square("one", 0, 0, bound("/m"), size=1 / 8)
        every, cells, within = grid(64, 32, 1 / 8), grid(8, 4, 1), grid(8, 8, 1 / 8)
        for stage, expected in (
            (instancer("all", every, pixel, numbered(every)), (X - 1 / 16, Y - 1 / 16)),
            (instancer("all", cells, instancer("one", within, pixel), numbered(cells)), (X // 1, Y // 1)),
            (instancer("all", cells, instancer("one", within, pixel, numbered(within))), (X % 1 - 1 / 16, Y % 1 - 1 / 16)),
        ):
            self.assert_picture(self.seen(look, stage, spp=1), *expected, 0, tolerance=1e-6)


class CutOutsAndDisplacements(NetworkTest):
    ACROSS = shader("p", "ND_position_vector3"), shader("x", "ND_dotproduct_vector3", "float3 in1 <- p.out", "float3 in2 = (0.125, 0, 0)")

    def displaced(self, *nodes):
        link = "token outputs:mtlx:displacement.connect = <moved.outputs:out>"
        return material("m", STANDARD, nodes=[link, shader("moved", "ND_displacement_float", "float displacement <- y.out"), *nodes])

    def test_a_cut_out_reads_its_place_a_primvar_and_an_image(self):
        self.image("top.png", [[(255,) * 3], [(128,) * 3]])
        nodes = [*self.ACROSS, reading("wear", "float"), shader("image", "ND_image_float", "asset file = @top.png@")]
        nodes.append(shader("y", "ND_ifgreater_float", "float value1 <- x.out", "float value2 <- wear.out", "float in1 <- image.out"))
        look = material("m", "ND_surface_unlit", "float opacity <- y.out", nodes=nodes)
        card = square("s", -8, -6, bound("/m"), primvar("float", "wear", "vertex", [3, 1, 1, 3]), size=16)
        alpha = self.render(self.stage(look, card), lights=[], bounces=0, spp=16)["A"]
        quarters = [alpha[rows, columns].mean() for rows in (slice(12), slice(20, 32)) for columns in (slice(32), slice(32, 64))]
        numpy.testing.assert_allclose(quarters, [0, 1, 0, 0.5], atol=0.02)

    def test_a_displacement_reads_its_place_or_primvars(self):
        squared = shader("y", "ND_multiply_float", "float in1 <- x.out", "float in2 <- x.out")
        both = reading("a"), reading("b"), shader("y", "ND_dotproduct_vector3", "float3 in1 <- a.out", "float3 in2 <- b.out")
        rows = [(0, 0, 0), (2 / 3, 2 / 3, 1 / 3), (2 / 3, 2 / 3, 1 / 3), (0, 0, 0)]
        card = square("s", 0, 0, bound("/m"), *(primvar("float3", name, "vertex", rows) for name in "ab"), size=8)
        for nodes, mesh in (((*self.ACROSS, squared), card), (both, card), (both, card.replace(FLAT, ""))):
            image = self.render(self.stage(self.displaced(*nodes), mesh), aovs=["position", "normal"], lights=[], spp=16)
            found = numpy.stack([image["position.Z"], image["normal.X"] / image["normal.Z"]], -1)
            self.assert_picture(found, (X / 8) ** 2, -X / 32)

    def test_a_displacement_has_as_many_triangles_as_it_needs(self):
        counts = []
        for repeats in (1, 6, 100):
            look = self.displaced(shader("y", "ND_noise2d_float", "float amplitude = 0.05"))
            counts.append(self.info(self.stage(look, square("s", 0, 0, bound("/m"), uv_size=repeats)))["triangles"])
        self.assertTrue(counts[0] < 2000 < counts[1] < 50_000 < counts[2] < 500_000, counts)

    def test_neither_can_read_what_only_a_hit_has(self):
        facing = shader("y", "ND_facingratio_float")
        for what, look in (("displacement", self.displaced(facing)), ("cut-out", material("m", STANDARD, "color3f opacity <- y.out", nodes=[facing]))):
            self.assert_fails(["info", self.stage(look, square("s", 0, 0, bound("/m")))], f"/m: a {what}", "--allow shading-networks")


class Geometry(NetworkTest):
    # A quarter turn, and a stretch along what was y.
    POSE = (
        "matrix4d xformOp:transform = ((0, 1, 0, 0), (-2, 0, 0, 0), (0, 0, 1, 0), (8, 0, 3, 1))\n"
        'uniform token[] xformOpOrder = ["xformOp:transform"]'
    )

    def test_each_space_of_a_mesh_and_of_an_instance(self):
        object_space, world = 'string space = "object"', 'string space = "world"'
        to_world = 'string fromspace = "object"', 'string tospace = "world"'
        own = Y + 1, (8 - X) / 2 + 2, 0
        for node, expected in (
            (("position", object_space), own),
            (("position", world), (X, Y, 3)),
            (("tangent", world), (0, 1, 0)),
            (("bitangent", object_space), (0, 1, 0)),
            (("transformpoint", "float3 in = (2, 3, 1)", *to_world), (6, 1, 4)),
            (("transformnormal", "float3 in = (3, -8, 0)", *to_world), (0.8, 0.6, 0)),
        ):
            # The left half is an instance.
            look = showing("m", shader("y", f"ND_{node[0]}_vector3", *node[1:]))
            card = square("s", -1, -2, bound("../m"), size=6)
            asset = prim("Xform", "asset", look, card.replace("(0, 0, 0), (6, 0, 0)", "(0, 4, 0), (6, 4, 0)"), specifier="class")
            copy = prim("Xform", "copy", self.POSE, metadata="instanceable = true\nreferences = </asset>")
            plain = prim("Xform", "plain", self.POSE, look, card.replace("(6, 6, 0), (0, 6, 0)", "(6, 4, 0), (0, 4, 0)"))
            with self.subTest(node):
                self.assert_picture(self.seen(asset, copy, plain), *expected)

    def test_object_space_far_from_the_zero_of_a_prototype(self):
        look = showing("m", shader("y", "ND_position_vector3"))
        asset = prim("Xform", "asset", square("near", 0, 0, bound("/m")), square("far", 3e8, 0, bound("/m"), size=8), specifier="class")
        copy = prim("Xform", "copy", at(-3e8, 0), bound("/m"), metadata=f"{BINDS}\ninstanceable = true\nreferences = </asset>")
        self.assert_picture(self.seen(look, asset.replace(bound("/m"), ""), copy), X, Y, 0)

    def test_each_point_has_its_own_object_space_or_is_refused(self):
        places = [(x + 0.5, y + 0.5, 9) for y in range(4) for x in range(8)]
        look = showing("m", shader("p", "ND_position_vector3"), shader("y", "ND_magnitude_vector3", "float3 in <- p.out"))
        body = bound("/m"), f"point3f[] points = {places}", f"float[] widths = {[0.6 + i / 100 for i in range(32)]}"
        middles = numpy.hypot(X % 1 - 0.5, Y % 1 - 0.5) < 0.15
        self.assert_picture(self.seen(look, prim("Points", "p", *body, metadata=BINDS), spp=4), 1, 1, 1, where=middles)
        uvs = primvar("texCoord2f", "st", "vertex", [place[:2] for place in places])
        look = showing("m", shader("p", "ND_position_vector3"), shader("y", "ND_ramplr_vector3", "float3 valuel <- p.out"))
        self.assert_fails(["info", self.stage(look, prim("Points", "p", *body, uvs, metadata=BINDS))], "/p: its points")

    def test_a_noise_of_the_rest_position_goes_with_the_surface(self):
        rest = primvar("float3", "rest", "vertex", [(0, 0, 0), (4, 0, 0), (4, 4, 0), (0, 4, 0)])
        noise = "ND_noise3d_color3FA", "float pivot = 1"
        still = self.seen(showing("m", shader("y", *noise)), square("s", 0, 0, bound("/m"), size=4))
        look = showing("m", reading("rest"), shader("y", *noise, "float3 position <- rest.out"))
        mirrored = square("s", 0, 0, bound("/m"), size=4).replace("[(0, 0, 0), (4, 0, 0), (4, 4, 0), (0, 4, 0)]", f"[(8, 0, 0), (4, 0, 0), (4, 4, 0), (8, 4, 0)]\n{rest}")
        self.assertGreater(still[:, :32].std(), 0.1)
        numpy.testing.assert_allclose(self.seen(look, mirrored.replace("int[] faceVertexC", "uniform bool doubleSided = 1\nint[] faceVertexC"))[:, ::-1], still, atol=0.01)

    def test_a_bump_has_the_slope_of_its_height(self):
        """MaterialX makes a height of one a sixteenth of a unit of uv."""
        self.image("slope.exr", [[(0, 0, 0), (1, 1, 1)]])
        uv = shader("uv", "ND_texcoord_vector2"), shader("u", "ND_extract_vector2", "float2 in <- uv.out")
        # Within the one texel over which the image rises.
        place = shader("p", "ND_remap_float", "float in <- u.out", "float outlow = 0.49", "float outhigh = 0.51")
        bent = shader("q", "ND_min_float", "float in1 <- p.out", "float in2 = 9")
        for nodes, slope in (
            ([shader("h", "ND_sin_float", "float in <- u.out")], numpy.cos(X / 8)),
            ([shader("h", "ND_power_float", "float in1 <- u.out", "float in2 = 3")], 3 * (X / 8) ** 2),
            ([shader("p", "ND_position_vector3"), shader("h", "ND_extract_vector3", "float3 in <- p.out")], 8),
            ([reading("wide"), shader("h", "ND_dotproduct_vector3", "float3 in1 <- wide.out", "float3 in2 = (1, 1, 1)")], 6),
            ([place, bent, shader("h", "ND_image_float", "asset file = @slope.exr@", "float2 texcoord <- q.out")], 0.02 * 32),
        ):
            bump = shader("bump", "ND_bump_vector3", "float height <- h.out", "float scale = 8")
            look = material("m", STANDARD, "float3 normal <- bump.out", nodes=[*uv, *nodes, bump])
            wide = primvar("float3", "wide", "vertex", [(0, 0, 0), (1, 2, 3), (1, 2, 3), (0, 0, 0)])
            length = numpy.hypot(slope / 2, 1)
            with self.subTest(nodes[-1]):
                self.assert_picture(self.normals(look, square("s", 0, 0, bound("/m"), wide, size=8)), -slope / 2 / length, 0, 1 / length)

    def test_a_bump_of_noise_has_the_slopes_that_its_picture_has(self):
        nodes = shader("y", "ND_noise2d_float", "float pivot = 1"), shader("bump", "ND_bump_vector3", "float height <- y.out")
        card = square("s", 0, 0, bound("/m"), size=8, uv_size=2)
        down, right = numpy.gradient(self.seen(showing("m", *nodes), card, spp=256)[..., 0], 2 / 64)
        normals = self.normals(material("m", STANDARD, "float3 normal <- bump.out", nodes=nodes), card)
        self.assertGreater(right.std(), 0.5)
        inner = (abs(X - 4) < 3.8) & (abs(Y - 2) < 1.8)
        self.assert_picture(normals / normals[..., 2:], -right / 16, down / 16, 1, where=inner)

    def test_an_image_at_computed_coordinates_is_filtered_as_a_plain_one_is(self):
        self.image("checks.png", [[(255,) * 3, (0,) * 3], [(0,) * 3, (255,) * 3]])
        nodes = [shader("p", "ND_position_vector3"), shader("q", "ND_multiply_vector3FA", "float3 in1 <- p.out", "float in2 = 50")]
        nodes.append(shader("y", "ND_triplanarprojection_color3", "asset filez = @checks.png@", "float3 position <- q.out"))
        self.assert_picture(self.seen(showing("m", *nodes), square("s", 0, 0, bound("/m"), size=8), spp=1), 0.5, 0.5, 0.5)

    def test_a_shot_dims_and_groups_a_computed_glow(self):
        ramp = showing("m", shader("y", "ND_ramplr_color3", "color3f valuel = (1, 1, 1)", "color3f valuer = (3, 3, 3)"))
        stage = self.stage(ramp, square("s", 0, 0, bound("/m"), size=8))
        plain = self.render(stage, lights=[], spp=1)
        change = {"name": "/s", "gain": 2, "tint": [1, 0.25, 0], "group": "sign"}
        image = self.render(stage, lights=[], spp=1, emitters=[change], aovs=["light_groups"])
        self.assertEqual(self.info(stage)["table_lights"], 0)
        self.assertGreater(plain["G"].mean(), 0.9)
        numpy.testing.assert_allclose(image.rgb, plain.rgb * (2, 0.5, 0), atol=1e-6)
        numpy.testing.assert_array_equal(image["light_sign.G"], image["G"])

    def test_the_frame_and_the_time(self):
        both = shader("y", "ND_combine3_color3", "float in1 <- frame.out", "float in2 <- time.out")
        stage = self.row_of(showing("m0", shader("frame", "ND_frame_float"), shader("time", "ND_time_float"), both))
        self.assert_row(self.emission(stage, "--time", 12), [(12, 0.5, 0)])


class Mixes(NetworkTest):
    def assert_mean_of(self, mixed, back, front, weight):
        lights = [*SKY, *sun([0.15, 0, -1])]
        pixels = self.render(self.row_of(mixed, back, front, size=2), lights=lights, spp=256).rgb
        found, first, second = (pixels[-15:-1, 16 * x + 1 : 16 * x + 15].mean((0, 1)) for x in range(3))
        self.assertGreater(abs(first - second).max(), 0.2)
        numpy.testing.assert_allclose(found, first + weight * (second - first), rtol=0.02)
        self.assertEqual(self.warnings, [])

    def test_closures_of_two_roughnesses(self):
        nodes = [shader(name, "ND_conductor_bsdf", f"float2 roughness = ({alpha}, {alpha})") for name, alpha in (("a", 0.1), ("b", 0.6))]
        nodes += [shader(f"some_{name}", "ND_multiply_bsdfF", f"token in1 <- {name}.out", f"float in2 = {share}") for name, share in (("a", 0.7), ("b", 0.3))]
        for top in (
            shader("top", "ND_mix_bsdf", "token bg <- a.out", "token fg <- b.out", "float mix = 0.3"),
            shader("top", "ND_add_bsdf", "token in1 <- some_a.out", "token in2 <- some_b.out"),
        ):
            looks = (material(f"m{i}", CLOSURES, f"token bsdf <- {name}.out", nodes=[top, *nodes]) for i, name in enumerate(("top", "a", "b")))
            self.assert_mean_of(*looks, 0.3)

    def test_two_whole_surfaces(self):
        back = STANDARD, f"color3f base_color = {RED}", "float coat = 1", "float coat_roughness = 0.3", "float sheen = 1"
        front = STANDARD, "float metalness = 1", "float specular_roughness = 0.7", "float emission = 1", f"color3f emission_color = {BLUE}"
        nodes = shader("a", *back), shader("b", *front)
        mixed = material("m0", "ND_mix_surfaceshader", "token bg <- a.out", "token fg <- b.out", "float mix = 0.6", nodes=nodes)
        self.assert_mean_of(mixed, material("m1", *back), material("m2", *front), 0.6)

    def test_lamas_nodes_and_a_layer_of_schlicks(self):
        red, smooth = shader("red", "ND_lama_diffuse", "color3f color = (0.8, 0, 0)"), "float2 roughness = (0, 0)"
        glass = shader("glass", "ND_lama_dielectric", "color3f absorptionColor = (1, 2, 4)", "float absorptionRadius = 2")
        layer = shader("top", "ND_generalized_schlick_bsdf", "color3f color0 = (0.25, 0.25, 0.25)", smooth), red
        layer += (shader("both", "ND_layer_bsdf", "token top <- top.out", "token base <- red.out"),)
        stage = self.row_of(
            material("m0", "ND_lama_surface", "token materialFront <- red.out", nodes=[red]),
            material("m1", CLOSURES, "token bsdf <- both.out", nodes=layer),
            material("m2", "ND_lama_surface", "token materialFront <- glass.out", nodes=[glass]),
        )
        self.assert_row(self.render(stage, lights=SKY, spp=256).rgb, [(0.8, 0, 0), (0.85, 0.25, 0.25)])
        [inside] = self.shot(stage)["materials"]
        numpy.testing.assert_allclose(-numpy.log(inside["transmission_color"]) / inside["transmission_depth"], (0.5, 1, 2), rtol=1e-4)

    def test_a_coat_reflects_about_a_normal_of_its_own(self):
        leaning = shader("n", "ND_normalmap_float", f"float3 in = ({0.5 + math.sin(0.3) / 2}, 0.5, {0.5 + math.cos(0.3) / 2})")
        noisy = shader("own", "ND_mix_vector3", "float3 bg <- n.out", "float3 fg <- view.out", "float mix = 1e-6")
        coat = "float base = 0", "float specular = 0", "float coat = 1", "float coat_roughness = 0.3"
        nodes = leaning, noisy, shader("view", "ND_viewdirection_vector3")
        looks = [material(f"m{i}", STANDARD, *coat, *(f"float3 {port} <- own.out" for port in ports), nodes=nodes)
                 for i, ports in enumerate((["coat_normal"], ["coat_normal", "normal"], []))]  # fmt: skip
        own, shared, flat = self.render(self.row_of(*looks), lights=sun([-math.sin(0.6), 0, -math.cos(0.6)])).rgb[-4, 4:24:8, 0]
        self.assertAlmostEqual(own / shared, 1, delta=0.02)
        self.assertGreater(own, 20 * flat)


class Definitions(NetworkTest):
    STUDIO = """
        <nodedef name="ND_studio_paint" node="paint">
          <input name="tint" type="color3" value="0, 0, 1"/> <input name="uv" type="vector2" defaultgeomprop="UV0"/>
          <output name="out" type="surfaceshader"/>
        </nodedef>
        <nodegraph name="NG_paint" nodedef="ND_studio_paint">
          <splitlr name="halves" type="color3">
            <input name="valuel" type="color3" interfacename="tint"/> <input name="valuer" type="color3" value="0, 1, 0"/>
            <input name="texcoord" type="vector2" interfacename="uv"/>
          </splitlr>
          <surface_unlit name="glow" type="surfaceshader"><input name="emission_color" type="color3" nodename="halves"/></surface_unlit>
          <output name="out" type="surfaceshader" nodename="glow"/>
        </nodegraph>"""

    def document(self, name, text):
        return self.write(name, f'<materialx version="1.39">{text}</materialx>')

    def test_a_studios_node_in_its_own_file_or_named_by_a_shader(self):
        user = '<paint name="p" type="surfaceshader"/><surfacematerial name="own" type="material">'
        self.document("studio.mtlx", f'{self.STUDIO}{user}<input name="surfaceshader" type="surfaceshader" nodename="p"/></surfacematerial>')
        named = material("m1", "ND_studio_paint", f"color3f tint = {RED}").replace(
            'uniform token info:id =',
            'uniform token info:implementationSource = "sourceAsset"\nuniform asset info:mtlx:sourceAsset = @studio.mtlx@\n'
            "uniform token info:mtlx:sourceAsset:subIdentifier =",
        )
        own = prim("Material", "m0", metadata="references = @studio.mtlx@</MaterialX/Materials/own>")
        self.assert_row(self.emission(self.row_of(own, named, size=2)), [BLUE, GREEN, RED, GREEN])

    def test_a_studios_node_on_the_search_path(self):
        self.document("studio.mtlx", self.STUDIO)
        stage = self.row_of(material("m0", "ND_studio_paint"), size=2)
        self.assert_fails(["info", stage], "ND_studio_paint")
        with unittest.mock.patch.dict(os.environ, PXR_MTLX_PLUGIN_SEARCH_PATHS=str(self.folder)):
            self.assert_row(self.emission(stage), [BLUE, GREEN])

    def test_a_program_that_is_larger_than_a_region_does_not_have_its_mesh_cut(self):
        stage = self.row_of(showing("m0", shader("y", "ND_fractal3d_vector4", "int octaves = 30")))
        self.ferry("bake", stage, "-o", "baked", "--region-size", "4KB")
        self.assertEqual(self.info("baked")["regions"], 1)

    def test_a_network_past_a_limit_is_refused_by_name(self):
        def chain(count, identifier, port, *inputs):
            names = ["y", *(f"n{i}" for i in range(count - 1)), "start"]
            links = [shader(name, identifier, f"float3 {port} <- {before}.out", *inputs) for name, before in itertools.pairwise(names)]
            return showing("m0", shader("start", "ND_position_vector3"), *links)

        self.image("a.png", [[(9, 9, 9)]])
        twice = '<input name="in1" type="float" nodename="a"/><input name="in2" type="float" nodename="b"/>'
        self.document("endless.mtlx", f"""<nodedef name="ND_endless" node="endless"><output name="out" type="float"/></nodedef>
            <nodegraph name="g" nodedef="ND_endless"><endless name="a" type="float"/><endless name="b" type="float"/>
            <add name="c" type="float">{twice}</add><output name="out" type="float" nodename="c"/></nodegraph>""")
        endless = shader("y", "ND_endless").replace("uniform", "uniform asset info:mtlx:sourceAsset = @endless.mtlx@\nuniform")
        names = ["y", *(f"n{i}" for i in range(1, 10002))]
        tree = (shader(name, "ND_add_float", *(f"float in{k} <- {other}.out" for k, other in enumerate(names[2 * i + 1 : 2 * i + 3], 1))) for i, name in enumerate(names))
        for look, reason in (
            (showing("m0", *tree), "more than 10000 nodes"),
            (chain(300, "ND_sin_vector3", "in"), "a chain of more than 256 nodes"),
            (showing("m0", endless), "a chain of more than 256 nodes"),
            (chain(65, "ND_image_color3", "texcoord", "asset file = @a.png@"), "more than 64 lookups"),
            (chain(30, "ND_fractal3d_vector3", "position", "int octaves = 30"), "more than 8192 numbers"),
        ):
            self.assert_fails(["info", self.row_of(look), "--allow", "all"], "/m0: its shading network", reason)
