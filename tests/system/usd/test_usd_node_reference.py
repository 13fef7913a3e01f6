"""Each of MaterialX's nodes, against what its own GLSL gives. tools/record_materialx.py recorded that.

The nodes that read the geometry are in test_usd_networks.py.
"""

import json
import pathlib
import re

import numpy
import OpenImageIO

from usd_stages import UsdTest, bound, material, prim, shader, square

CASES = [json.loads(line) for line in pathlib.Path(__file__).with_name("materialx_reference.jsonl").open()]
TEXELS = (numpy.arange(4 * 4 * 4).reshape(4, 4, 4) * 37 % 64 + 64) / 128
MATRIX_PROBE = (0.3, -0.5, 0.7, 0.2)
TYPES = {
    "integer": "int", "boolean": "bool", "color3": "color3f", "color4": "color4f", "filename": "asset",
    "vector2": "float2", "vector3": "float3", "vector4": "float4", "matrix33": "matrix3d", "matrix44": "matrix4d",
}  # fmt: skip
COLUMNS, SIDE = 64, 1 / 8  # Each square is one pixel.
# Their own definitions multiply a rounding by thousands, so no two machines agree closely.
MAGNIFYING = re.compile("ND_(hextiled|unifiednoise)")
LIFT = 64  # Light cannot be negative.


def literal(kind, value):
    if kind == "filename":
        return f"@{value}@"
    if kind.startswith("matrix"):
        return str(tuple(map(tuple, numpy.reshape(value, (int(kind[-1]), -1)).tolist())))
    return str(tuple(value) if len(value) > 1 else value[0])


def nodes_of(case, at_hits):
    """They end in `y`. The view's x is zero, but an input that has it added is known only at a hit."""
    identifier, output, kind, inputs, _ = case
    nodes = [shader("view", "ND_viewdirection_vector3"), shader("zero", "ND_extract_vector3", "float3 in <- view.out")]
    ports = []
    for name, (of, value) in inputs.items():
        usd = TYPES.get(of, of)
        if of in ("integer", "boolean", "filename") or name in ("default", "fallback"):
            ports.append(f"{usd} {name} = {literal(of, value)}")
        else:
            terms = [f"{usd} in1 = {literal(of, value)}", "float in2 <- zero.out"]
            nodes.append(shader(f"its_{name}", f"ND_add_{of}", *terms[: 1 + at_hits]))
            ports.append(f"{usd} {name} <- its_{name}.out")
    nodes.append(shader("x", identifier, *ports))
    if kind.startswith("matrix"):
        probe = f"float{kind[-1]} in = {MATRIX_PROBE[: int(kind[-1])]}"
        return [*nodes, shader("y", f"ND_transformmatrix_vector{kind[-1]}", probe, f"{TYPES[kind]} mat <- x.out")]
    return [*nodes, shader("y", f"ND_dot_{kind}", f"{TYPES.get(kind, kind)} in <- x.{output}")]


class NodeReference(UsdTest):
    def assert_cases(self, cases, at_hits):
        OpenImageIO.ImageBuf(TEXELS[::-1].astype(numpy.float32)).write(str(self.folder / "texels.exr"))
        looks = [(case, channels) for case in cases for channels in ("rgb", "a")[: 1 + (len(case[-1]) == 4)]]
        prims = []
        for number, (case, channels) in enumerate(looks):
            picked = shader("picked", "ND_swizzle_color4_color3", "color4f in <- y.out", f'string channels = "{channels}"')
            lifted = shader("lifted", "ND_add_color3FA", "color3f in1 <- picked.out", f"float in2 = {LIFT}")
            nodes = [*nodes_of(case, at_hits), picked, lifted]
            look = material("m", "ND_surface_unlit", "color3f emission_color <- lifted.out", nodes=nodes)
            x, y = number % COLUMNS * SIDE, 4 - (number // COLUMNS + 1) * SIDE
            prims.append(prim("Scope", f"{case[0]}_{number}", look, square("s", x, y, bound("../m"), size=SIDE)))
        pixels = self.emission(self.stage(*prims)).reshape(-1, 3) - LIFT
        self.assertEqual(self.warnings, [])
        self.assertGreater(len(looks), 300)
        wrong = []
        for (case, channels), pixel in zip(looks, pixels[: len(looks)], strict=True):
            expected = case[-1][:3] if channels == "rgb" else case[-1][3:]
            if not numpy.allclose(pixel[: len(expected)], expected, rtol=5e-4, atol=0.03 if MAGNIFYING.match(case[0]) else 5e-4):
                wrong.append(f"{case[0]}: {channels} is {pixel}, not {expected}, for {case[3]}")
        self.assertEqual(len(wrong), 0, "\n".join(wrong))

    def test_every_node_at_a_hit(self):
        self.assert_cases(CASES, at_hits=True)

    def test_the_first_definition_of_each_node_as_it_folds_to_a_constant(self):
        counts = {name: sum(case[0] == name for case in CASES) for name, *_ in CASES}
        self.assert_cases([case for case in CASES if counts[case[0]] > 2], at_hits=False)
