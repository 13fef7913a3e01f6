"""A USD stage with all that only USD gives to a scene's blobs: motion, curves, volumes, networks and nests."""

import pathlib

import numpy
import numpy.typing

from usd_stages import BINDS, at, bound, material, prim, shader
from usd_volumes import grid, smoke, volume

QUAD = 'int[] faceVertexCounts = [4]\nint[] faceVertexIndices = [0, 1, 2, 3]\nuniform token subdivisionScheme = "none"'
CORNERS = numpy.array([(-1, -1, 0), (1, -1, 0), (1, 1, 0), (-1, 1, 0)]) * 0.6


def rows(array: numpy.typing.ArrayLike) -> list[tuple[float, ...]]:
    return list(map(tuple, numpy.asarray(array).tolist()))


def thing(name: str, x: float, y: float, look: str, shape: str) -> str:
    return str(prim("Xform", name, at(x, y), bound(f"/{name}/look"), look, shape, metadata=BINDS))


def card(name: str, *body: str) -> str:
    return str(prim("Mesh", name, QUAD, f"point3f[] points = {rows(CORNERS)}", *body))


def flag(name: str) -> str:
    keys = {0: rows(CORNERS), 0.5: rows(CORNERS * (0.6, 1, 1)), 1: rows(CORNERS * (1, 0.5, 1) + 0.2)}
    return str(prim("Mesh", name, QUAD, f"point3f[] points.timeSamples = {keys}"))


def copies(name: str, count: int, size: float, inner: str, text: str, *body: str) -> str:
    places = numpy.random.default_rng(count).uniform(-0.6, 0.6, (count, 3))
    arrays = f"point3f[] positions = {rows(places)}\nfloat3[] scales = {[(size,) * 3] * count}"
    members = f"int[] protoIndices = {[0] * count}\nrel prototypes = <{inner}>"
    return str(prim("PointInstancer", name, arrays, members, text, *body))


def groom() -> tuple[str, str]:
    points = numpy.array([(x, y, 0) for x in numpy.linspace(-0.6, 0.6, 7) for y in numpy.linspace(-0.7, 0.7, 4)])
    keys = {0: rows(points), 1: rows(points + (points[:, 1:2] + 0.7) * (0.2, 0, 0))}
    body = f"int[] curveVertexCounts = {[4] * 7}\npoint3f[] points.timeSamples = {keys}\nfloat[] widths = [0.12]"
    fibre = shader("fibre", "ND_chiang_hair_bsdf", "float3 absorption_coefficient = (0.2, 0.6, 1.4)")
    return material("look", "ND_surface", "token bsdf <- fibre.out", nodes=[fibre]), prim("BasisCurves", "fur", body)


def network() -> tuple[str, str]:
    nodes = [
        shader("place", "ND_position_vector3"),
        shader("noise", "ND_cellnoise3d_float", "float3 position <- place.out"),
        shader("tint", "ND_geompropvalue_color3", 'string geomprop = "tint"'),
        shader("image", "ND_image_color3", "asset file = @sky.exr@"),
        shader("mixed", "ND_mix_color3", "color3f fg <- tint.out", "color3f bg <- image.out", "float mix <- noise.out"),
    ]
    tints = 'color3f[] primvars:tint = [(1, 0, 0), (0, 1, 0), (0, 0, 1), (1, 1, 0)] (interpolation = "vertex")'
    uvs = 'texCoord2f[] primvars:st = [(0, 0), (1, 0), (1, 1), (0, 1)] (interpolation = "vertex")'
    look = material("look", "ND_open_pbr_surface_surfaceshader", "color3f base_color <- mixed.out", nodes=nodes)
    return look, card("card", tints, uvs)


def cloud(folder: pathlib.Path) -> tuple[str, str]:
    random = numpy.random.default_rng(1)
    fields = {"density": random.random((10,) * 3), "heat": random.random((10,) * 3), "vel": numpy.ones((10, 10, 10, 3))}
    grids = [grid(voxels, name, first=(-5, -5, -5)) for name, voxels in fields.items()]
    return smoke("look", (1, 0.5, 0.2), 2, (0.5, 0.2, 0), 0.3, "heat"), volume(folder, "puff", grids)


def parade(folder: pathlib.Path) -> str:
    """Its voxels are left in the folder, which must have sky.exr."""
    green = material("look", "UsdPreviewSurface", "color3f diffuseColor = (0.1, 0.7, 0.2)")
    glow = material("look", "UsdPreviewSurface", "color3f emissiveColor = (2, 1, 0.3)")
    skin = material("look", "ND_open_pbr_surface_surfaceshader", "float subsurface_weight = 1")
    swarm = copies("many", 12, 0.3, "leaf", card("leaf"), f"vector3f[] velocities = {[(9, 4, 0)] * 12}")
    nest = copies("outer", 40, 0.3, "inner", copies("inner", 50, 0.2, "leaf", card("leaf")))
    prims = [
        prim("Camera", "camera", "double shutter:open = 0", "double shutter:close = 1"),
        thing("flag", -2.4, 1, green, flag("cloth")),
        thing("sign", -0.8, 1, glow, flag("neon")),
        thing("swarm", 0.8, 1, green, swarm),
        thing("nest", 2.4, 1, green, nest),
        thing("groom", -2.4, -1, *groom()),
        thing("painted", -0.8, -1, *network()),
        thing("cloud", 0.8, -1, *cloud(folder)),
        thing("skin", 2.4, -1, skin, prim("Cube", "block", "double size = 1")),
    ]
    return "\n".join(["#usda 1.0", *prims])
