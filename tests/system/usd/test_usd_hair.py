"""USD's curves, and MaterialX's hair."""

import math

import numpy

from usd_stages import BINDS, PIXELS, UsdTest, at, bound, material, prim, shader

SHUTTER = 'over "camera" {\ndouble shutter:open = 0\ndouble shutter:close = 1\n}'
FLAT = 'token primvars:arnold:mode = "ribbon"'
RIBBON = "normal3f[] normals = [(0, 0, 1)]"
SKY = [{"type": "environment"}]
SUN = [{"type": "distant", "irradiance": 3, "direction": [0.3, -0.2, 1], "angle": 20}, {"type": "distant", "irradiance": 3, "direction": [0, 0.1, -1]}]


def rows(array):
    return list(map(tuple, numpy.reshape(array, (-1, 3)).tolist()))


def curves(points, width, *body, name="curves"):
    shape = f"int[] curveVertexCounts = {[len(one) for one in points]}", f"point3f[] points = {rows(points)}"
    return prim("BasisCurves", name, *shape, f"float[] widths = [{width}]", 'uniform token type = "linear"', *body, metadata=BINDS)


def posts(count, *body):
    """One stands in each cell."""
    return curves([[(x + 0.5, -1, 0), (x + 0.5, 5, 0)] for x in range(count)], 0.8, bound("/hair"), *body)


def thicket(*body):
    random = numpy.random.default_rng(1)
    points = random.normal((4, 2, 0), 0.4, (500, 1, 3)) + random.normal(0, 0.3, (500, 4, 3)).cumsum(1)
    return curves(points, 0.04, bound("/hair"), *body)


def hair(*inputs, nodes=()):
    fibre = shader("fibre", "ND_chiang_hair_bsdf", *inputs)
    return material("hair", "ND_surface", "token bsdf <- fibre.out", nodes=[fibre, *nodes])


def absorbing(identifier, *inputs, nodes=()):
    lobes = [f"float2 roughness_{lobe} <- rough.roughness_{lobe}" for lobe in ("R", "TT", "TRT")]
    nodes = [shader("rough", "ND_chiang_hair_roughness"), shader("absorb", identifier, *inputs), *nodes]
    return hair("float3 absorption_coefficient <- absorb.out", *lobes, nodes=nodes)


def dyed(color, *nodes):
    return absorbing("ND_chiang_hair_absorption_from_color", f"color3f color {color}", nodes=nodes)


def brown(melanin, *nodes):
    return absorbing("ND_deon_hair_absorption_from_melanin", f"float melanin_concentration {melanin}", nodes=nodes)


class Curves(UsdTest):
    def coverage(self, *prims):
        return self.render(self.stage(*prims), spp=256, lights=[], bounces=0)["A"]

    def test_a_sideways_move_ramps_the_coverage_of_each_form(self):
        x = (numpy.arange(8 * PIXELS) + 0.5) / PIXELS

        def share(start, end):
            return (numpy.minimum(x + 0.5, end) - numpy.maximum(x - 0.5, start)).clip(0) / (end - start)

        self.layer("shutter.usda", SHUTTER)
        for places, expected in (({0: 2, 1: 6}, share(2, 6)), ({0: 2, 0.5: 6, 1: 5}, (share(2, 6) + share(5, 6)) / 2)):
            samples = {time: [(place, -1, 0), (place, 5, 0)] for time, place in places.items()}
            for form in ("", FLAT, RIBBON):
                post = curves([samples[0]], 1, f"point3f[] points.timeSamples = {samples}", form)
                stage = self.stage(post, metadata="subLayers = [@shutter.usda@]")
                found = self.render(stage, spp=256, lights=[], bounces=0)["A"].mean(0)
                numpy.testing.assert_allclose(found, expected, atol=0.004)

    def test_thin_crossing_hairs_let_through_what_beer_and_lambert_say(self):
        random = numpy.random.default_rng(1)
        middles, axes = random.uniform((-1, -1, -9), (9, 5, 9), (30000, 3)), random.normal(size=(30000, 3))
        axes /= numpy.linalg.norm(axes, axis=1, keepdims=True)
        found = self.coverage(curves(numpy.stack([middles - axes, middles + axes], 1), 0.001)).mean()
        self.assertAlmostEqual(1 - found, math.exp(-30000 / 60 * 2 * 0.001 * math.pi / 4), delta=0.004)

    def test_an_instance_stretches_its_curves(self):
        wire = prim("Xform", "wire", curves([[(0, 0, 0), (1, 0, 0)]], 0.5), specifier="class")
        stretch = "double3 xformOp:scale = (3, 2, 0.1)", at(1, 2).replace('"]', '", "xformOp:scale"]')
        copy = prim("Xform", "copy", *stretch, metadata="instanceable = true\nreferences = </wire>")
        self.assertAlmostEqual(self.coverage(wire, copy).sum() / PIXELS**2, 3, delta=0.01)

    def test_a_glass_rod_absorbs_along_its_diameter(self):
        glass = {"name": "*", "transmission_weight": 1, "roughness": 0, "ior": 1, "base_color": 1}
        glass |= {"transmission_color": [0.5, 0.25, 1], "transmission_depth": 3}
        rod = curves([[(x, 2, 0) for x in range(-1, 10)]], 3)
        found = self.render(self.stage(rod), lights=SKY, materials=[glass]).rgb[2 * PIXELS]
        numpy.testing.assert_allclose(found, numpy.broadcast_to((0.5, 0.25, 1), found.shape), atol=0.005)

    def test_a_damaged_groom_is_refused_by_name(self):
        sound = curves([[(1, 1, 0), (2, 2, 7)]], 0.5, name="mane")
        for old, new in (("[2]", "[3]"), ("[2]", "[-2]"), ("7", "nan"), ("7", "1e30"), ("0.5", "inf"), ("0.5", "1e20")):
            with self.subTest(new):
                self.assert_fails(["bake", self.stage(sound.replace(old, new)), "-o", "scene"], "/mane")

    def test_so_is_damage_that_would_only_hide_or_straighten_it(self):
        for bend, width in ("nan", 0.5), (2, -0.5):
            points = f"point3f[] points = [(1, 0, 0), (1, 1, 0), ({bend}, 3, 0), (1, 4, 0)]"
            mane = prim("BasisCurves", "mane", points, "int[] curveVertexCounts = [4]", f"float[] widths = [{width}]")
            self.assert_fails(["bake", self.stage(mane), "-o", "scene"], "/mane")


class Hair(UsdTest):
    def test_clear_hair_vanishes_under_a_white_sky_unless_its_bounces_run_out(self):
        for form in ("", FLAT, RIBBON):
            stage = self.stage(hair(), thicket(form))
            image = self.render(stage, lights=SKY, spp=16, bounces=1, hair_bounces=200)
            self.assertAlmostEqual(image.rgb[image["A"] == 1].mean(), 1, delta=0.015)
        image = self.render(stage, lights=SKY, spp=16, hair_bounces=2)
        self.assertLess(image.rgb[image["A"] == 1].mean(), 0.5)

    def test_a_colour_comes_from_a_constant_a_primvar_or_a_tile_at_the_root(self):
        colors = [(0.8, 0.4, 0.1), (0.2, 0.6, 0.9)]
        self.assert_row(self.albedo(self.stage(dyed(f"= {colors[0]}"), posts(1))), colors[:1])
        reader = shader("own", "ND_geompropvalue_color3", 'string geomprop = "tint"')
        tints = f'color3f[] primvars:tint = {colors} (interpolation = "uniform")'
        self.assert_row(self.albedo(self.stage(dyed("<- own.out", reader), posts(2, tints))), colors)
        for tile, color in zip((1001, 1012), colors):
            self.image(f"coat.{tile}.exr", [[color]])
        image = shader("own", "ND_image_color3", "asset file = @coat.<UDIM>.exr@")
        roots = 'texCoord2f[] primvars:st = [(0.5, 0.5), (1.5, 1.5)] (interpolation = "uniform")'
        stage = self.stage(dyed("<- own.out", image), posts(2, roots))
        self.assert_row(self.albedo(stage), colors)
        self.assertEqual(self.info(stage)["triangles"], 2)

    def test_melanin_may_vary_and_a_shot_may_change_it(self):
        reader = shader("own", "ND_geompropvalue_float", 'string geomprop = "age"')
        ages = 'float[] primvars:age = [0.1, 0.6] (interpolation = "uniform")'
        absorption = -numpy.log([[0.9], [0.4]]) * (0.303, 0.5485, 1.21)
        self.assert_row(self.albedo(self.stage(brown("<- own.out", reader), posts(2, ages))), numpy.exp(-5.950 * absorption**0.5), tolerance=0.002)
        baked = self.render(self.stage(brown("= 0.75"), posts(8)), lights=SUN).rgb
        dark = [{"name": "/hair", "hair_melanin": 0.75}]
        changed = self.render(self.stage(brown("= 0.1"), posts(8)), lights=SUN, materials=dark).rgb
        numpy.testing.assert_array_equal(changed, baked)
        self.assertGreater(baked.mean(), 0.01)

    def test_plain_numbers_give_what_the_nodes_do(self):
        variance, scale = (0.0726 + 0.00812) ** 2, 0.053 + 0.04776
        lobes = [f"float2 roughness_{lobe} = {variance * factor, scale}" for lobe, factor in (("R", 1), ("TT", 0.25), ("TRT", 4))]
        absorption = f"float3 absorption_coefficient = {tuple(math.log(2) * x for x in (0.303, 0.5485, 1.21))}"
        half = shader("half", "ND_multiply_vector3FA", "float3 in1 <- whole.out", "float in2 = 0.5")
        whole = shader("whole", "ND_deon_hair_absorption_from_melanin", "float melanin_concentration = 0.75")
        expected = self.render(self.stage(brown("= 0.5"), posts(1)), lights=SUN).rgb
        for look in (hair(absorption, *lobes), hair("float3 absorption_coefficient <- half.out", *lobes, nodes=[half, whole])):
            numpy.testing.assert_allclose(self.render(self.stage(look, posts(1)), lights=SUN).rgb, expected, rtol=0.02, atol=1e-4)

    def test_its_light_is_specular_and_follows_groups_and_links(self):
        lights = [SUN[0] | {"group": "back"}, SUN[1] | {"group": "front", "illuminates": ["!/curves"]}]
        image = self.render(self.stage(brown("= 0.1"), thicket()), lights=lights, aovs=["light_groups", "specular"])
        self.assertGreater(image["R"].mean(), 0.01)
        for layer in ("light_back", "specular"):
            numpy.testing.assert_allclose(image[f"{layer}.R"], image["R"], rtol=1e-5)

    def test_a_mix_with_another_closure_is_refused(self):
        both = shader("both", "ND_mix_bsdf", "token fg <- fibre.out", "token bg <- matte.out", "float mix = 0.5")
        look = hair(nodes=[both, shader("matte", "ND_oren_nayar_diffuse_bsdf")])
        look = look.replace("bsdf.connect = <../fibre", "bsdf.connect = <../both")
        self.assert_fails(["info", self.stage(look, posts(1))], "--allow hair", "/hair/surface")
