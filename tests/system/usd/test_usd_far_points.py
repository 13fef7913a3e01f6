"""What a USD stage gives in a map's coordinates looks as it does about zero."""

import numpy
from test_usd_omissions import SKINS, joined_to
from usd_stages import BINDS, UsdTest, at, bound, material, prim

PLACE = (500_000, 4_000_000, 0)
ZERO = (0, 0, 0)
QUAD = [(-0.5, -0.5, 0), (0.5, -0.5, 0), (0.5, 0.5, 0), (-0.5, 0.5, 0)]


def points(offset, corners=QUAD):
    return f"point3f[] points = {[tuple(row) for row in numpy.add(corners, offset).tolist()]}"


def matrix(offset, x=(1, 0, 0, 0), y=(0, 1, 0, 0)):
    return (x, y, (0, 0, 1, 0), (*offset, 1))


def quad(offset, *body, scheme="none", metadata=BINDS):
    faces = "int[] faceVertexCounts = [4]\nint[] faceVertexIndices = [0, 1, 2, 3]"
    rule = f'uniform token subdivisionScheme = "{scheme}"'
    return prim("Mesh", "quad", points(offset), faces, rule, *body, metadata=metadata)


def rig(method, skeleton=ZERO, mesh=ZERO, own=ZERO, binding=ZERO, joint=ZERO):
    """Its second joint, which is the skin's first, turns and shrinks a quad."""
    bind = matrix(numpy.add(own, binding).tolist())
    rest = matrix(joint, (0.16, 0.12, 0, 0), (-0.18, 0.24, 0, 0))
    skin = quad(
        own,
        at(*mesh),
        joined_to("/rig"),
        'uniform token[] skel:joints = ["j"]',
        f'uniform token primvars:skel:skinningMethod = "{method}"',
        f"matrix4d primvars:skel:geomBindTransform = {matrix(binding)}",
        'normal3f[] primvars:normals = [(0.6, 0, 0.8)] (interpolation = "constant")',
        metadata=SKINS,
    )
    joints = (
        'uniform token[] joints = ["idle", "j"]',
        f"uniform matrix4d[] bindTransforms = [{matrix(ZERO)}, {bind}]",
        f"uniform matrix4d[] restTransforms = [{matrix(ZERO)}, {rest}]",
    )
    return prim("SkelRoot", "rig", skin, prim("Skeleton", "skeleton", at(*skeleton), *joints))


class FarPoints(UsdTest):
    def view(self, place, *prims):
        camera = {"position": [*place[:2], 3], "look_at": place, "up": [0, 1, 0], "orthographic_height": 1.2}
        image = self.render(self.stage(*prims), camera=camera, resolution=[48, 48], aovs=["normal"], lights=[])
        return numpy.stack([image[name] for name in ("A", "normal.X", "normal.Y", "normal.Z")])

    def assert_alike(self, found, expected):
        self.assertGreater(expected[0].mean(), 0.01)
        self.assertLess(abs(found - expected).mean(), 0.01 * expected[0].mean())

    def test_a_skin_keeps_its_shape_whatever_puts_it_there(self):
        cases = [
            {"skeleton": PLACE},
            {"joint": PLACE},
            {"joint": PLACE, "binding": PLACE},
            {"joint": PLACE, "own": PLACE},
            {"skeleton": PLACE, "mesh": (-3e6, 0, 0)},
        ]
        for method in ("classicLinear", "dualQuaternion"):
            expected = self.view(ZERO, rig(method))
            for case in cases:
                with self.subTest(method, **case):
                    self.assert_alike(self.view(PLACE, rig(method, **case)), expected)

    def test_curves_subdivision_and_displacement_keep_their_detail(self):
        def wire(place):
            line = points(place, [(-1, 0, 0), (1, 0, 0)])
            counts = 'uniform token type = "linear"\nint[] curveVertexCounts = [2]'
            return prim("BasisCurves", "wire", line, counts, "float[] widths = [0.05]")

        def rounded(place):
            return quad(place, 'uniform token interpolateBoundary = "edgeOnly"', scheme="catmullClark")

        def shifted(place):
            normals = 'normal3f[] primvars:normals = [(0, 0.6, 0.8)] (interpolation = "constant")'
            return material("m", "UsdPreviewSurface", "float displacement = 0.1") + quad(place, normals, bound("/m"))

        for shape in (wire, rounded, shifted):
            with self.subTest(shape.__name__):
                self.assert_alike(self.view(PLACE, shape(PLACE)), self.view(ZERO, shape(ZERO)))
