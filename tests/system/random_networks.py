"""Random shading networks on prims with random primvars, for random_stages.py."""

import numpy
import OpenImageIO

from usd_stages import material, prim, shader

RATES = ("constant", "uniform", "vertex", "faceVarying")
SOURCES = [
    *(("ND_geompropvalue_vector3", f'string geomprop = "{rate}"') for rate in RATES * 2),
    *((f"ND_{name}_vector3", f'string space = "{space}"') for name in ("position", "normal", "tangent") for space in ("object", "world")),
    ("ND_texcoord_vector3",),
    ("ND_viewdirection_vector3",),
]
# Each has the inputs that other nodes feed, and then those that name an image.
NODES = [
    *((f"ND_{name}_vector3", ["in1", "in2"], []) for name in ("add", "multiply", "divide", "modulo", "power", "crossproduct")),
    *((f"ND_{name}_vector3", ["in"], []) for name in ("sin", "ln", "exp", "acos", "normalize", "fract")),
    *((f"ND_{name}3d_vector3", ["position"], []) for name in ("noise", "fractal", "worleynoise", "cellnoise")),
    *((f"ND_{name}2d_vector3", ["texcoord"], []) for name in ("noise", "worleynoise")),
    ("ND_mix_vector3_vector3", ["fg", "bg", "mix"], []),
    ("ND_hsvtorgb_color3", ["in"], []),
    *[("ND_image_color3", ["texcoord"], ["file"])] * 5,
    ("ND_triplanarprojection_color3", ["position"], ["filex", "filey", "filez"]),
]


def network(stage, name):
    image = stage.folder / "network.png"
    if not image.exists():
        OpenImageIO.ImageBuf(stage.random.integers(0, 256, (200, 300, 3), numpy.uint8)).write(str(image))
    nodes = [shader(f"n{number}", *stage.one_of(*SOURCES)) for number in range(3)]

    def earlier():
        return f"n{stage.random.integers(max(len(nodes) - 4, 0), len(nodes))}.out"

    for _ in range(stage.one_of(1, 3, 6)):
        identifier, fed, files = stage.one_of(*NODES)
        inputs = [f"float3 {port} <- {earlier()}" for port in fed] + [f"asset {port} = @network.png@" for port in files]
        nodes.append(shader(f"n{len(nodes)}", identifier, *inputs))

    cut_out = stage.one_of([], [], ["float geometry_opacity <- holes.out"])

    def surface(called):
        ports = ["color3f base_color", "float specular_roughness", "float base_metalness", "float coat_weight"]
        ports += ["float transmission_weight", "float emission_luminance", "float specular_roughness_anisotropy"]
        inputs = [f"{port} <- {earlier()}" for port in ports if stage.chance(0.4)]
        inputs += [f"float3 geometry_{port} <- bump.out" for port in ("normal", "coat_normal") if stage.chance(0.3)]
        return shader(called, "ND_open_pbr_surface_surfaceshader", *inputs, *cut_out)

    nodes += [shader("bump", "ND_bump_vector3", f"float height <- {earlier()}"), surface("a"), surface("b")]
    nodes.append(shader("holes", stage.one_of("ND_cellnoise3d_float", "ND_worleynoise2d_float")))
    weight = stage.one_of("= 0", "= 0.5", "<- n1.out")
    return material(name, "ND_mix_surfaceshader", "token bg <- a.out", "token fg <- b.out", f"float mix {weight}", nodes=nodes)


def painted(stage, look):
    """A grid of faces, some strands, or some points. They may have instances, each with a primvar of its own."""
    grid = numpy.stack([*numpy.meshgrid(*[numpy.linspace(-1, 1, 4)] * 2), stage.random.normal(0, 0.2, (4, 4))], -1)
    corners = [first + step for first in (0, 1, 2, 4, 5, 6, 8, 9, 10) for step in (0, 1, 5, 4)]
    scheme = f'uniform token subdivisionScheme = "{stage.one_of("none", "catmullClark")}"'
    kind, counts, *body = stage.one_of(
        *[("Mesh", (1, 9, 16, 36), f"int[] faceVertexCounts = {[4] * 9}", f"int[] faceVertexIndices = {corners}", scheme)] * 2,
        ("BasisCurves", (1, 4, 16), "int[] curveVertexCounts = [4, 4, 4, 4]", "float[] widths = [0.3]"),
        ("Points", (1, 1, 20), "float[] widths = [0.5]"),
    )
    points = stage.random.uniform(-1, 1, (20, 3)) if kind == "Points" else grid.reshape(-1, 3)
    body.append(stage.samples("point3f[] points", points, 0.05))
    if kind != "Points":  # Each would be a mesh, and slow to bake.
        body.append(f'texCoord2f[] primvars:st = {list(map(tuple, points[:, :2].tolist()))} (interpolation = "vertex")')
    for rate, count in zip(RATES, counts, strict=False):
        rows = list(map(tuple, stage.random.random((count, 3)).tolist()))
        body.append(f'float3[] primvars:{rate} = {rows} (interpolation = "{rate}")')
    shape = prim(kind, "painted", *body)
    if kind != "Points" and stage.chance(0.3):
        places, rows = (list(map(tuple, stage.random.uniform(-1, 1, (20, 3)).tolist())) for _ in range(2))
        arrays = f"point3f[] positions = {places}\nint[] protoIndices = {[0] * 20}\nfloat3[] scales = {[(0.3,) * 3] * 20}"
        own = f'float3[] primvars:constant = {rows} (interpolation = "vertex")'
        shape = prim("PointInstancer", "many", arrays, own, "rel prototypes = <painted>", shape.replace(":constant", ":other"))
    return network(stage, look.rpartition("/")[2]), shape
