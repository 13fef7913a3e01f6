"""Instances that differ in what their materials read."""

import numpy
from test_usd_materials import QUARTERS, STANDARD, MaterialTest, emitting, texture
from usd_stages import BLACK, BLUE, GREEN, RED, at, bound, material, prim, shader, square

WHITES = f'color3f[] primvars:displayColor = {[(1, 1, 1)] * 3 + [(0.99, 1, 1)]} (interpolation = "vertex")'


def reader(name, kind="color3"):
    return shader(name, f"ND_geompropvalue_{kind}", f'string geomprop = "{name}"')


def instancer(prototype, **primvars):
    """Three in a row. Each keyword has a primvar's type and values."""
    copies = "rel prototypes = </row/s>", "int[] protoIndices = [0, 0, 0]"
    copies += (f"point3f[] positions = {[(x, 0, 0) for x in range(3)]}",)
    lines = (f'{kind}[] primvars:{name} = {rows} (interpolation = "vertex")' for name, (kind, rows) in primvars.items())
    return prim("PointInstancer", "row", *copies, *lines, prototype)


class Variations(MaterialTest):
    def test_a_primvar_counts_though_the_first_instance_does_not_read_it(self):
        inputs = "float emission <- on.out", "color3f emission_color <- glow.out"
        look = material("m", STANDARD, *inputs, nodes=[reader("on", "float"), reader("glow")])
        row = instancer(square("s", 0, 0, bound("/m")), on=("float", [0, 1, 1]), glow=("color3f", [RED, GREEN, BLUE]))
        self.assert_row(self.emission(self.stage(look, row)), [BLACK, GREEN, BLUE])

    def test_each_tints_the_vertex_colours_of_its_prototype(self):
        product = shader("x", "ND_multiply_color3", "color3f in1 <- displayColor.out", "color3f in2 <- tint.out")
        look = material("m", STANDARD, "color3f base_color <- x.out", nodes=[product, reader("displayColor"), reader("tint")])
        leaf, tints = square("s", 0, 0, bound("/m"), WHITES), [RED, GREEN, BLUE]
        shared = "inherits = </leaf>\ninstanceable = true"
        natives = [prim("Xform", f"n{x}", at(x, 0), f"color3f primvars:tint = {tints[x]}", metadata=shared) for x in range(3)]
        for prims in ([instancer(leaf, tint=("color3f", tints))], [prim("Xform", "leaf", leaf, specifier="class"), *natives]):
            self.assert_row(self.albedo(self.stage(look, *prims)), tints, tolerance=0.02)

    def test_an_instancer_gives_a_set_of_uv_only_to_a_prototype_that_lacks_it(self):
        self.image("q.png", QUARTERS)
        uvs = "texCoord2f", [(0.25, 0.25), (0.75, 0.25), (0.25, 0.75)]

        def seen(name, *options, **primvars):
            uv = shader("uv", "UsdPrimvarReader_float2", f'string varname = "{name}"')
            look = emitting("m", uv, texture("q.png", "float2 st <- uv.result"))
            return self.emission(self.stage(look, instancer(square("s", 0, 0, bound("/m")), **primvars)), *options)

        self.assert_row(seen("swatch", swatch=uvs), [RED, GREEN, BLUE])
        self.assertEqual(self.warnings, [])
        own = seen("st")
        numpy.testing.assert_array_equal(seen("st", st=uvs), own)
        numpy.testing.assert_array_equal(seen("swatch", "--allow", "primvars"), own)
        self.assert_warned_once('lacks the texture coordinates "swatch"')
