"""A test that looks at the origin from the front, through a shutter.

The camera looks down -z at x and y from -2 to 2, with no perspective. The stage's first frame is 1.
"""

import json

from usd_stages import BINDS, UsdTest, prim

PIXELS = 16  # To a unit.
SKY = prim("DomeLight", "sky")
ONE_FACE = 'uniform token subdivisionScheme = "none"\nint[] faceVertexCounts = [4]\nint[] faceVertexIndices = [0, 1, 2, 3]'


def attribute(declaration, value):
    """A dict is of time samples."""
    return f"{declaration}{'.timeSamples' if isinstance(value, dict) else ''} = {value}"


def placed(**operations):
    lines = [attribute(f"double3 xformOp:{name}", value) for name, value in operations.items()]
    return "\n".join([*lines, f"uniform token[] xformOpOrder = {json.dumps([f'xformOp:{name}' for name in operations])}"])


def shutter_of(opens, closes):
    return f"double shutter:open = {opens}\ndouble shutter:close = {closes}"


def corners(half=0.25, x=0):
    return [(x - half, -half, 0), (x + half, -half, 0), (x + half, half, 0), (x - half, half, 0)]


def card(name, *body, half=0.25, uv=((0, 0), (1, 0), (1, 1), (0, 1))):
    st = f'texCoord2f[] primvars:st = {list(uv)} (interpolation = "vertex")'
    return prim("Mesh", name, ONE_FACE, f"point3f[] points = {corners(half)}", st, *body, metadata=BINDS)


def around(pixels, x=0, y=0, half=0.125):
    """The mean over a small square."""
    top, left, side = (round(PIXELS * length) for length in (2 - y - half, 2 + x - half, 2 * half))
    return pixels[top : top + side, left : left + side].mean(axis=(0, 1))


def width_of(pixels):
    """In pixels, of all that is drawn, with its blur."""
    columns = pixels.sum(axis=0)
    return int((columns > 0.05 * columns.max()).sum())


class FrontTest(UsdTest):
    def front(self, *prims, shutter=(0, 0), camera="", metadata=""):
        lens = 'token projection = "orthographic"\nfloat horizontalAperture = 40\nfloat verticalAperture = 40'
        viewer = prim("Camera", "camera", lens, shutter_of(*shutter), placed(translate=(0, 0, 20)), camera)
        header = f"metersPerUnit = 1\nstartTimeCode = 1\nendTimeCode = 10\n{metadata}"
        return self.layer("stage.usda", viewer, *prims, metadata=header)

    def picture(self, stage, *options, **shot):
        return self.render(stage, *options, **{"resolution": [4 * PIXELS] * 2, "spp": 16} | shot)
