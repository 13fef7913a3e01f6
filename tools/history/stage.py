"""An animated USD stage: a still set, a cloth that waves, a camera and a lamp that move, and things that come and go."""

import itertools
from collections.abc import Callable

SIDE = 48  # So that a mesh that moves as a whole has points enough to be made an instance.


def grid_points(phase: int) -> str:
    places = itertools.product(range(SIDE + 1), repeat=2)
    return str([(x / 8 - 3, (x * x + 3 * z + phase * x) % 7 / 32, z / 8 - 3) for z, x in places])


def grid_faces() -> str:
    firsts = [z * (SIDE + 1) + x for z, x in itertools.product(range(SIDE), repeat=2)]
    corners = [first + step for first in firsts for step in (0, SIDE + 1, SIDE + 2, 1)]
    return f"""uniform token subdivisionScheme = "none"
    int[] faceVertexCounts = {[4] * len(firsts)}
    int[] faceVertexIndices = {corners}"""


def stage_source(frames: int) -> str:
    def samples(value: Callable[[int], object]) -> str:
        return "{" + ", ".join(f"{frame}: {value(frame)}" for frame in range(1, frames + 1)) + "}"

    def moves(place: Callable[[int], tuple[float, float, float]]) -> str:
        return f"""double3 xformOp:translate.timeSamples = {samples(place)}
    uniform token[] xformOpOrder = ["xformOp:translate"]"""

    return f"""#usda 1.0
(
    startTimeCode = 1
    endTimeCode = {frames}
    upAxis = "Y"
)
def Camera "camera" {{
    float focalLength = 24
    {moves(lambda frame: (frame / 8, 2, 9))}
}}
def DomeLight "sky" {{
    float inputs:intensity = 0.4
}}
def SphereLight "lamp" {{
    float inputs:intensity = 40
    {moves(lambda frame: (frame - 3, 5, 2))}
}}
def Mesh "ground" {{
    {grid_faces()}
    point3f[] points = {grid_points(0)}
}}
def Mesh "cloth" {{
    {grid_faces()}
    point3f[] points.timeSamples = {samples(grid_points)}
    {moves(lambda _: (-3, 1, -2))}
}}
def Mesh "raft" {{
    {grid_faces()}
    point3f[] points = {grid_points(3)}
    {moves(lambda frame: (5 - frame / 2, 0.5, -1))}
}}
def Sphere "ball" {{
    token visibility.timeSamples = {{1: "inherited", 5: "invisible"}}
    {moves(lambda frame: (frame / 2 - 2, 2, 0))}
}}
def Cube "flag" {{
    token visibility.timeSamples = {{1: "invisible", 3: "inherited"}}
    bool primvars:arnold:visibility:camera = false
    {moves(lambda _: (1, 2.5, 2))}
}}
"""


def plate_source() -> str:
    """That stage with what a compositor's layers need: a model, a point instancer, materials and primvars."""
    places = [(n * 7 % 11 / 2 - 2.5, 0.6, n * 5 % 7 / 2 - 1) for n in range(12)]
    return stage_source(6) + f"""def Xform "cart" (kind = "component") {{
    def Mesh "side" (prepend apiSchemas = ["MaterialBindingAPI"]) {{
        uniform token subdivisionScheme = "none"
        int[] faceVertexCounts = [4]
        int[] faceVertexIndices = [0, 1, 2, 3]
        point3f[] points = [(1, 0, 2), (3, 0, 1), (3, 2, 1), (1, 2, 2)]
        texCoord2f[] primvars:st = [(0, 0), (1, 0), (1, 1), (0, 1)] (interpolation = "vertex")
        point3f[] primvars:rest = [(0, 0, 0), (2, 0, 0), (2, 2, 0), (0, 2, 0)] (interpolation = "vertex")
        float[] primvars:dirt = [0.1, 0.9, 0.4, 0.7] (interpolation = "vertex")
        rel material:binding = </paint>
    }}
}}
def Material "paint" {{
    token outputs:surface.connect = </paint/surface.outputs:surface>
    def Shader "surface" {{
        uniform token info:id = "UsdPreviewSurface"
        color3f inputs:diffuseColor = (0.8, 0.1, 0.1)
        token outputs:surface
    }}
}}
def PointInstancer "stones" {{
    point3f[] positions = {places}
    int[] protoIndices = {[0] * len(places)}
    rel prototypes = [</stones/stone>]
    def Sphere "stone" {{
        double radius = 0.3
    }}
}}
"""
