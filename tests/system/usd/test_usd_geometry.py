"""USD's meshes, primvars, shapes, curves and skeletons."""

import math

import numpy
from usd_stages import BINDS, BLACK, BLUE, GREEN, PIXELS, RED, UsdTest, at, bound, cell, colored, glowing, material
from usd_stages import prim, shader, square


def strip(name, y, *body):
    """Three unit squares in a row."""
    return prim(
        "Mesh",
        name,
        f"point3f[] points = {[(x, y + up, 0) for up in (0, 1) for x in range(4)]}",
        "int[] faceVertexCounts = [4, 4, 4]\nint[] faceVertexIndices = [0, 1, 5, 4, 1, 2, 6, 5, 2, 3, 7, 6]",
        'uniform token subdivisionScheme = "none"',
        *body,
        metadata=BINDS,
    )


def subset(name, faces, look):
    family = 'uniform token familyName = "materialBind"'
    return prim("GeomSubset", name, f"int[] indices = {faces}", family, bound(look), metadata=BINDS)


class Geometry(UsdTest):
    def covered_area(self, stage, *options):
        return self.render(stage, *options, spp=64, lights=[])["A"].sum() / PIXELS**2

    def test_subsets_holes_and_the_faces_that_no_subset_has(self):
        looks = [glowing(name, color) for name, color in {"red": RED, "green": GREEN, "blue": BLUE}.items()]
        parts = subset("a", [2], "/green"), subset("b", [0], "/blue")
        stage = self.stage(
            *looks, strip("s", 0, bound("/red"), *parts), strip("t", 1, bound("/red"), "int[] holeIndices = [1]")
        )
        emission = self.emission(stage)
        self.assert_row(emission, [BLUE, RED, GREEN])
        self.assert_row(emission, [RED, BLACK, RED], y=1)

    def test_every_interpolation_of_texture_coordinates_indexed_or_not(self):
        self.image("rgb.png", [[(255, 0, 0), (0, 255, 0), (0, 0, 255)]])
        texture = shader("map", "UsdUVTexture", "asset file = @rgb.png@", "float2 st <- uv.result")
        reader = shader("uv", "UsdPrimvarReader_float2", 'string varname = "map1"')
        look = material("m", "UsdPreviewSurface", "color3f emissiveColor <- map.rgb", nodes=[texture, reader])
        middles, edges = [(u / 6, 0.5) for u in (1, 3, 5)], [(u / 3, 0.5) for u in range(4)]
        cases = [
            ("constant", middles[1:2], None, [GREEN] * 3),
            ("uniform", middles, None, [RED, GREEN, BLUE]),
            ("uniform", middles, [2, 2, 0], [BLUE, BLUE, RED]),
            ("varying", edges * 2, None, [RED, GREEN, BLUE]),
            ("vertex", edges, [3, 2, 1, 0] * 2, [BLUE, GREEN, RED]),
            ("faceVarying", [middles[i] for i in (1, 0, 2) for _ in range(4)], None, [GREEN, RED, BLUE]),
            ("faceVarying", middles, [2] * 4 + [0] * 8, [BLUE, RED, RED]),
        ]
        for interpolation, values, indices, expected in cases:
            with self.subTest(interpolation=interpolation, indices=indices):
                primvar = f'texCoord2f[] primvars:map1 = {values} (interpolation = "{interpolation}")'
                primvar += f"\nint[] primvars:map1:indices = {indices}" if indices else ""
                self.assert_row(self.emission(self.stage(look, strip("s", 0, bound("/m"), primvar))), expected)

    def test_display_colours_are_inherited_or_vary_by_face(self):
        by_face = f'color3f[] primvars:displayColor = {[BLUE, RED, GREEN]} (interpolation = "uniform")'
        albedo = self.albedo(self.stage(prim("Xform", "all", colored(RED), strip("s", 0), strip("t", 1, by_face))))
        self.assert_row(albedo, [RED] * 3)
        self.assert_row(albedo, [BLUE, RED, GREEN], y=1)

    def test_display_colours_at_points_are_interpolated(self):
        colors = f'color3f[] primvars:displayColor = {[RED, GREEN, BLUE, BLACK] * 2} (interpolation = "vertex")'
        albedo = self.albedo(self.stage(strip("s", 0, colors)))
        t = 0.5625  # How far across its cell the pixel is.
        self.assert_row(albedo, [(1 - t, t, 0), (0, 1 - t, t), (0, 0, 1 - t)], tolerance=0.02)
        self.assertEqual(self.warnings, [])

    def test_display_colours_at_points_keep_their_mean_when_a_pixel_covers_many(self):
        side, dark, light = 64, (0, 0, 0), (0.2, 0.4, 0.1)
        points = [(x / side, y / side, 0) for y in range(side + 1) for x in range(side + 1)]
        firsts = [y * (side + 1) + x for y in range(side) for x in range(side)]
        colors = [(dark, light)[i % (side + 1) % 2] if i // (side + 1) % 2 else (0.2, 0, 0) for i in range(len(points))]
        grid = prim(
            "Mesh",
            "grid",
            f"point3f[] points = {points}",
            f"int[] faceVertexCounts = {[4] * len(firsts)}",
            f"int[] faceVertexIndices = {[i + step for i in firsts for step in (0, 1, side + 2, side + 1)]}",
            'uniform token subdivisionScheme = "none"',
            f'color3f[] primvars:displayColor = {colors} (interpolation = "vertex")',
        )
        albedo = self.albedo(self.stage(grid), "--spp", 1024)
        self.assert_row(albedo, [(0.15, 0.1, 0.025)], tolerance=0.02)

    def test_handedness_decides_the_side_that_emits_and_mirroring_does_not(self):
        left = 'uniform token orientation = "leftHanded"'
        mirror = 'float3 xformOp:scale = (-1, 1, 1)\nuniform token[] xformOpOrder = ["xformOp:scale"]'
        stage = self.stage(
            glowing("m", RED),
            square("left", 0, 0, bound("/m"), left),
            square("both", 1, 0, bound("/m"), left, "uniform bool doubleSided = 1"),
            prim("Xform", "mirrored", mirror, square("s", -3, 0, bound("/m"))),
        )
        self.assert_row(self.emission(stage), [BLACK, RED, RED])

    def test_a_concave_face_covers_only_itself(self):
        outline = [(3, 1, 0), (1, 1, 0), (1, 3, 0), (0, 3, 0), (0, 0, 0), (3, 0, 0)]
        faces = "int[] faceVertexCounts = [6]\nint[] faceVertexIndices = [0, 1, 2, 3, 4, 5]"
        mesh = prim(
            "Mesh", "l", f"point3f[] points = {outline}", faces, 'uniform token subdivisionScheme = "none"'
        )
        self.assertAlmostEqual(self.covered_area(self.stage(mesh)), 5, delta=0.01)

    def test_a_face_of_thousands_of_points_covers_only_itself(self):
        angles = numpy.linspace(0.5, 2 * math.pi - 0.5, 2500)
        outer, inner = ([(4 + r * math.cos(a), 2 + r * math.sin(a), 0) for a in angles] for r in (2, 1))
        sector = (math.pi - 0.5) * 4
        for outline, area in ((outer + inner[::-1], sector * 3 / 4), ([(4, 2, 0), *outer, *outer[-1:] * 2000], sector)):
            faces = f"int[] faceVertexCounts = [{len(outline)}]\nint[] faceVertexIndices = {[*range(len(outline))]}"
            mesh = prim("Mesh", "c", f"point3f[] points = {outline}", faces, 'uniform token subdivisionScheme = "none"')
            self.assertAlmostEqual(self.covered_area(self.stage(mesh)), area, delta=0.05)

    def test_a_height_or_a_normal_is_its_own_channel_with_its_sign(self):
        def seen(file, texel, target, aov):
            self.image(file, [[texel]])
            texture = shader("map", "UsdUVTexture", f"asset file = @{file}@", 'token sourceColorSpace = "raw"')
            look = material("m", "UsdPreviewSurface", target, nodes=[texture])
            image = self.render(self.stage(look, square("s", 0, 0, bound("/m"))), aovs=[aov])
            return [cell(image[f"{aov}.{axis}"], 0, 0) for axis in "XYZ"]

        for file, texel, scale in (("h.png", (255, 0, 51, 102), 255), ("h.exr", (3, -1, 0.01, -2), 1)):
            heights = [seen(file, texel, f"float displacement <- map.{c}", "position")[2] for c in "rgba"]
            numpy.testing.assert_allclose(heights, numpy.divide(texel, scale), atol=1e-3)
        normal = seen("n.exr", (-0.6, 0, 0.8), "normal3f normal <- map.rgb", "normal")
        numpy.testing.assert_allclose(normal, (-0.6, 0, 0.8), atol=0.02)

    def test_a_mesh_is_subdivided_by_default_and_keeps_its_creases(self):
        def cube(*body):
            corners = [(x, y, z) for x in (0, 2) for y in (0, 2) for z in (0, 2)]
            faces = "[0, 1, 3, 2, 4, 6, 7, 5, 0, 4, 5, 1, 2, 3, 7, 6, 0, 2, 6, 4, 1, 5, 7, 3]"
            topology = f"int[] faceVertexCounts = {[4] * 6}\nint[] faceVertexIndices = {faces}"
            return self.stage(prim("Mesh", "cube", f"point3f[] points = {corners}", topology, *body))

        self.assertAlmostEqual(self.covered_area(cube()), math.pi * 0.85**2, delta=0.1)
        front = (
            "int[] creaseIndices = [1, 5, 7, 3, 1]\nint[] creaseLengths = [5]\nfloat[] creaseSharpnesses = [10]"
        )
        corners = "int[] cornerIndices = [1, 5, 7, 3]\nfloat[] cornerSharpnesses = [10, 10, 10, 10]"
        self.assertAlmostEqual(self.covered_area(cube(front, corners)), 4, delta=0.02)

    def test_displacement_follows_the_image_after_its_scale_and_bias(self):
        self.image("height.exr", [[(0, 0, 0), (1, 1, 1)]])
        clamped = 'token wrapS = "clamp"'
        texture = shader(
            "map",
            "UsdUVTexture",
            "asset file = @height.exr@",
            clamped,
            "float4 scale = (3, 3, 3, 1)",
            "float4 bias = (-1, 0, 0, 0)",
        )
        look = material("m", "UsdPreviewSurface", "float displacement <- map.r", nodes=[texture])
        heights = self.render(self.stage(look, square("s", 0, 0, bound("/m"), size=2)), aovs=["position"])[
            "position.Z"
        ]
        self.assert_row(heights, [-1, 2])

    def test_shapes_and_curves_have_their_sizes_and_face_outward(self):
        line = 'point3f[] points = [(-1, 0, 0), (1, 0, 0)]\nint[] curveVertexCounts = [2]\nuniform token type = "linear"'
        areas = {
            ("Sphere", "double radius = 1.5"): math.pi * 1.5**2,
            ("Cube", "double size = 3"): 9,
            ("Plane", "double width = 3"): 6,
            ("Cylinder", "double radius = 0.5"): math.pi / 4,
            ("Cylinder", 'uniform token axis = "X"\ndouble height = 3'): 6,
            ("Cone", 'uniform token axis = "Y"'): 2,
            ("Capsule", 'uniform token axis = "X"'): 1 + math.pi / 4,
            ("Points", "point3f[] points = [(-2, 0, 0), (1, 0, 0)]\nfloat[] widths = [1, 2]"): math.pi * 1.25,
            (
                "BasisCurves",
                f"{line}\nfloat[] widths = [0.5, 1.5]\nnormal3f[] normals = [(0, 0, 1), (0, 0, 1)]",
            ): 2,
        }
        for (kind, body), area in areas.items():
            with self.subTest(kind=kind, body=body):
                stage = self.stage(glowing("m", RED), prim(kind, "s", body, at(4, 2), bound("/m"), metadata=BINDS))
                seen = self.render(stage, spp=64, lights=[], bounces=0)["R"].sum() / PIXELS**2
                self.assertAlmostEqual(seen, area, delta=area / 100)

    def test_the_number_of_a_curves_widths_overrules_their_interpolation(self):
        points = f"point3f[] points = {[(x, 2, 0) for x in range(1, 5)]}\nint[] curveVertexCounts = [4]"
        for widths, warnings in (([1, 1], 0), ([1, 1, 1, 1], 0), ([0.5, 1, 1.5], 1)):
            curve = prim("BasisCurves", "c", points, f'float[] widths = {widths} (interpolation = "uniform")')
            self.assertAlmostEqual(self.covered_area(self.stage(curve), *("--allow", "primvars") * warnings), 3, delta=0.1)
            self.assertEqual(len(self.warnings), warnings)

    def test_a_skeleton_poses_its_mesh_after_the_blend_shapes(self):
        identity = "((1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1))"
        joints = 'uniform token[] joints = ["root", "root/arm"]'
        animation = prim(
            "SkelAnimation",
            "animation",
            joints,
            "float3[] translations.timeSamples = {0: [(0, 0, 0), (0, 0, 0)], 1: [(1, 0, 0), (2, 0, 0)]}",
            "quatf[] rotations = [(1, 0, 0, 0), (1, 0, 0, 0)]\nhalf3[] scales = [(1, 1, 1), (1, 1, 1)]",
            'uniform token[] blendShapes = ["up"]\nfloat[] blendShapeWeights.timeSamples = {0: [0], 1: [0.5]}',
        )
        poses = [f"uniform matrix4d[] {pose}Transforms = [{identity}, {identity}]" for pose in ("bind", "rest")]
        skinned = square(
            "skin",
            5,  # The skeleton places the mesh, whose own transform does not count.
            0,
            colored(RED),
            'int[] primvars:skel:jointIndices = [0, 1, 1, 0] (elementSize = 1\ninterpolation = "vertex")',
            'float[] primvars:skel:jointWeights = [1, 1, 1, 1] (elementSize = 1\ninterpolation = "vertex")',
            'uniform token[] skel:blendShapes = ["up"]\nrel skel:blendShapeTargets = <up>',
            "rel skel:skeleton = </figure/skeleton>",
            f"normal3f[] normals = {[(0.6, 0, 0.8)] * 4}",
            prim(
                "BlendShape",
                "up",
                "uniform vector3f[] offsets = [(0, 2, 0), (0, 2, 0)]\nuniform int[] pointIndices = [2, 3]",
            ),
        ).replace('"MaterialBindingAPI"', '"SkelBindingAPI"')
        source = "rel skel:animationSource = </figure/animation>"
        skeleton = prim(
            "Skeleton",
            "skeleton",
            joints,
            *poses,
            source,
            at(0, 1),
            metadata='prepend apiSchemas = ["SkelBindingAPI"]',
        )
        stage = self.stage(prim("SkelRoot", "figure", skeleton, animation, skinned))

        for time, expected in {0: {(0, 1)}, 1: {(x, y) for x in (1, 2, 3) for y in (1, 2)}}.items():
            albedo = self.albedo(stage, "--time", time)
            self.assertEqual({(x, y) for y in range(4) for x in range(8) if cell(albedo, x, y).any()}, expected)
        numpy.testing.assert_allclose(cell(self.render(stage, aovs=["normal"])["normal.Z"], 0, 1), 0.8, atol=1e-3)

    def test_a_blend_shape_moves_normals_by_its_own_offsets(self):
        still, turned = [(0, 0, 0)] * 4, [(0.6, 0, -0.2)] * 4
        shape = prim(
            "BlendShape",
            "dent",
            f"uniform vector3f[] offsets = {still}\nuniform vector3f[] normalOffsets = {turned}",
            f"uniform vector3f[] inbetweens:half = {still} (weight = 0.5)",
            f"uniform vector3f[] inbetweens:half:normalOffsets = {[(-0.8, 0, -0.4)] * 4}",
        )
        links = 'uniform token[] skel:blendShapes = ["dent"]', "rel skel:blendShapeTargets = <dent>"
        links += "rel skel:skeleton = </figure/skeleton>", f"normal3f[] normals = {[(0, 0, 1)] * 4}"
        mesh = square("skin", 0, 0, *links, shape).replace('"MaterialBindingAPI"', '"SkelBindingAPI"')
        weights = 'uniform token[] blendShapes = ["dent"]\nfloat[] blendShapeWeights.timeSamples = {0: [0], 2: [1]}'
        source = "rel skel:animationSource = </figure/animation>"
        skeleton = prim("Skeleton", "skeleton", source, metadata='prepend apiSchemas = ["SkelBindingAPI"]')
        stage = self.stage(prim("SkelRoot", "figure", skeleton, prim("SkelAnimation", "animation", weights), mesh))
        for time, expected in enumerate([0, -0.8, 0.6]):
            normals = self.render(stage, "--time", time, aovs=["normal"])
            numpy.testing.assert_allclose(cell(normals["normal.X"], 0, 0), expected, atol=1e-3)

    def test_a_blend_shape_without_such_offsets_still_turns_normals_beside_one_that_has_them(self):
        dent = f"uniform vector3f[] offsets = {[(0, 0, 0)] * 4}\nuniform vector3f[] normalOffsets = {[(0, 0.6, -0.2)] * 4}"
        tilt = "uniform vector3f[] offsets = [(0, 0, 1), (0, 0, 1)]\nuniform int[] pointIndices = [1, 2]"
        links = 'uniform token[] skel:blendShapes = ["dent", "tilt"]', "rel skel:blendShapeTargets = [<dent>, <tilt>]"
        links += "rel skel:skeleton = </figure/skeleton>", f"normal3f[] normals = {[(0, 0, 1)] * 4}"
        mesh = square("skin", 0, 0, *links, prim("BlendShape", "dent", dent), prim("BlendShape", "tilt", tilt))
        mesh = mesh.replace('"MaterialBindingAPI"', '"SkelBindingAPI"')
        weights = 'uniform token[] blendShapes = ["dent", "tilt"]\nfloat[] blendShapeWeights = [1, 1]'
        source = "rel skel:animationSource = </figure/animation>"
        skeleton = prim("Skeleton", "skeleton", source, metadata='prepend apiSchemas = ["SkelBindingAPI"]')
        stage = self.stage(prim("SkelRoot", "figure", skeleton, prim("SkelAnimation", "animation", weights), mesh))
        image = self.render(stage, aovs=["normal"])
        found = [cell(image[f"normal.{axis}"], 0, 0) for axis in "XYZ"]
        numpy.testing.assert_allclose(found, [-0.8 * 0.5**0.5, 0.6, 0.8 * 0.5**0.5], atol=1e-3)
