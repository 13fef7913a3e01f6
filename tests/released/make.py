"""Has a released Ferry bake small scenes, print shots of them and render those, for later versions to open.

    /usr/bin/python3 -B tests/released/make.py RELEASED_FERRY tests/released/COMMIT

The sources are thrown away. Run it once for each release, and never change what it has written.
"""

import dataclasses
import json
import pathlib
import subprocess
import sys
import tempfile
from typing import Any

import numpy
import numpy.typing
import OpenImageIO

sys.path.append(str(pathlib.Path(__file__).resolve().parents[1] / "system"))
from parade import parade

from made_scenes import Gltf, ball, camera, cube, glass, lambert, metal, moved, rotate, scale, square, translate

Json = dict[str, Any]
Matrix = numpy.typing.NDArray[numpy.float64]

FRAME = {"resolution": [48, 32], "bounces": 4, "clamp": 10}
RECORDED_SAMPLES = 8192
PROFILE = "IESNA:LM-63-2002\nTILT=NONE\n1 -1 1 3 1 1 2 0 0 0\n1 1 10\n0 60 120\n0\n3 1 0\n"
DUSK = """
LookAt 0 1 6  0 0 0  0 1 0  Camera "perspective" "float fov" 35
Film "rgb" "integer xresolution" 48 "integer yresolution" 32
WorldBegin
LightSource "infinite" "string filename" "sky.exr"
LightSource "point" "point3 from" [2 3 3] "rgb I" [12 9 6]
LightSource "spot" "point3 from" [-2 0 3] "point3 to" [-1 0 0] "rgb I" [0 9 9] "float coneangle" 12
LightSource "distant" "point3 from" [1 1 1] "rgb L" [0.3 0.3 0.1]
"""
CARDS = """
Texture "sky" "spectrum" "imagemap" "string filename" "sky.exr"
Texture "mixed" "spectrum" "mix" "texture tex1" "sky" "rgb tex2" [0.9 0.1 0.1] "float amount" 0.4
Material "diffuse" "texture reflectance" "mixed"
Shape "bilinearmesh" "point3 P" [-2 -1 0  1 -1 0  -2 1 0  1 1 0] "point2 uv" [0 0 1 0 0 1 1 1]
"""
POSTER = """#usda 1.0
def Mesh "poster" (prepend apiSchemas = ["MaterialBindingAPI"]) {
    uniform token subdivisionScheme = "none"
    int[] faceVertexCounts = [4]
    int[] faceVertexIndices = [0, 1, 2, 3]
    point3f[] points = [(-3, -2, 0), (3, -2, 0), (3, 2, 0), (-3, 2, 0)]
    texCoord2f[] primvars:st = [(-0.3, 0), (1, 0), (1, 1.5), (-0.3, 1.5)] (interpolation = "vertex")
    rel material:binding = </paint>
}
def Material "paint" {
    token outputs:surface.connect = </paint/surface.outputs:surface>
    def Shader "surface" {
        uniform token info:id = "UsdPreviewSurface"
        color3f inputs:diffuseColor.connect = </paint/image.outputs:rgb>
        token outputs:surface
    }
    def Shader "image" {
        uniform token info:id = "UsdUVTexture"
        asset inputs:file = @sky.exr@
        float2 inputs:st.connect = </paint/st.outputs:result>
        float4 inputs:scale = (0.5, -0.8, 0.2, 1)
        float4 inputs:bias = (0.4, 0.9, 0, 0)
        token inputs:wrapS = "black"
        token inputs:wrapT = "mirror"
        float3 outputs:rgb
    }
    def Shader "st" {
        uniform token info:id = "UsdPrimvarReader_float2"
        string inputs:varname = "st"
        float2 outputs:result
    }
}
"""
YARD = """#usda 1.0
(
    upAxis = "Z"
)
def Camera "camera" {
    double3 xformOp:translate = (0, -14, 2)
    float xformOp:rotateX = 85
    uniform token[] xformOpOrder = ["xformOp:translate", "xformOp:rotateX"]
}
def DomeLight_1 "sky" {
    asset inputs:texture:file = @sky.exr@
}
def DistantLight "sun" {
    float inputs:intensity = 2
    bool inputs:normalize = 1
}
def Plane "ground" {
    double width = 20
    double length = 20
}
def Cube "crate" {
    color3f[] primvars:displayColor = [(0.8, 0.3, 0.1)]
}
def Sphere "unseen" {
    double radius = 2
    bool primvars:arnold:visibility:camera = 0
}
def RenderSettings "settings" {
    uniform int2 resolution = (48, 32)
}
"""


def shelf(where: Matrix) -> Gltf:
    """Things side by side, each of which needs another part of the formats."""
    scene = Gltf()
    rows, columns = numpy.indices((20, 20))
    stripes = numpy.stack([12 * rows, 255 * (columns // 5 % 2), 255 - 12 * columns, 0 * rows + 255], -1)
    upright = rotate(90, 1, 0, 0)

    def add(name: str, shape: Any, material: Json, *places: Matrix) -> None:
        scene.add(shape, material | {"name": name}, *(where @ place for place in places))
        for node in scene.lists["nodes"][-len(places) :]:
            node["name"] = name

    def painted(alphas: Any = 255, **more: Any) -> Json:
        texels = stripes.copy()
        texels[..., 3] = alphas
        material: Json = lambert(0.9) | more
        material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(texels)
        return material

    add("wall", square(6), lambert((0.7, 0.6, 0.5)), translate(0, 0, -1.5) @ upright @ scale(4, 1, 2.2))
    add("floor", square(3), painted(), translate(0, -2, 0) @ scale(4, 1, 2))
    cut_outs = {
        "hard": painted(255 * (rows // 5 % 2), alphaMode="BLEND"),
        "soft": painted(12 * columns, alphaMode="BLEND"),
        "threshold": painted(6 * (rows + columns), alphaMode="MASK", alphaCutoff=0.4),
        "pane": glass() | {"extensions": {"KHR_materials_transmission": {"transmissionFactor": 1}}},
    }
    for column, (name, material) in enumerate(cut_outs.items()):
        add(name, square(), material, translate(1.6 * column - 2.4, 1.2, 0) @ upright @ scale(0.7))
    velvet = painted()
    velvet["pbrMetallicRoughness"]["baseColorTexture"]["texCoord"] = 1
    sheen = {"sheenColorFactor": [1, 1, 1], "sheenRoughnessFactor": 0.9, "sheenColorTexture": scene.texture(stripes)}
    velvet["extensions"]["KHR_materials_sheen"] = sheen
    cushion = dataclasses.replace(square(2), second_uvs=square(2).uvs[:, ::-1])
    add("velvet", cushion, velvet, translate(-2.4, -0.4, 0) @ upright @ scale(0.7))
    globe = dataclasses.replace(ball(12), normals=ball(12).positions)
    add("globe", globe, metal(0.5), *(translate(x, -0.4, 0) @ scale(0.7, 0.6, 0.5) for x in (-0.8, 0.8)))
    turned = rotate(30, 1, 1, 0) @ scale(0.25)
    add("crate", cube(), lambert((0.1, 0.8, 0.2)), *(translate(x, -1.5, 0.5) @ turned for x in (-2, -1, 0, 1, 2)))
    add("lamp", square(), lambert(0, (2, 1, 0.3)), translate(2.4, -0.4, 0) @ upright @ scale(0.6))
    return scene


def daylight(where: Matrix) -> Json:
    sun = {"type": "distant", "direction": [1, -1, -2], "irradiance": 1.5, "angle": 5}
    return {"camera": camera((0, 0, 7), (0, 0, 0), where=where, fov=34), "lights": [{"type": "environment", "radiance": 0.4}, sun]}


def stage_lights(where: Matrix) -> Json:
    """Every kind of light, and most other keys."""
    left, middle, right, low = moved(where, [(-3, 2, 3), (0, 3, 3), (3, 2, 3), (0, -1, 4)]).tolist()
    spot = {"type": "spot", "position": middle, "look_at": where[:3, 3].tolist(), "intensity": 9}
    corners = moved(where, [(-4, 0, 2), (-4, 1, 2), (-4, 0, 3)]).tolist()
    return daylight(where) | {
        "lights": [
            {"type": "environment", "image": "sky.exr", "rotation": 90, "radiance": 0.2},
            {"type": "point", "position": low, "intensity": 3, "temperature": 3000, "illuminates": ["!wall"]},
            spot | {"inner_angle": 30, "outer_angle": 50, "ies": "profile.ies", "gobo": "sky.exr", "radius": 0.1, "group": "key"},
            {"type": "sphere", "center": left, "radius": 0.3, "radiance": [20, 5, 5], "shadowed_by": ["!globe"]},
            {"type": "disk", "center": right, "radius": 0.5, "normal": [-1, -1, -1], "radiance": 6, "exposure": 1},
            {"type": "rectangle", "center": middle, "radiance": [2, 2, 9], "casts_shadows": False},
            {"type": "mesh", "positions": corners, "triangles": [[0, 1, 2]], "radiance": 9, "two_sided": True, "opacity": 0.5},
        ],
        "groups": [{"name": "key", "gain": 2, "tint": [1, 0.8, 0.6]}],
        "materials": [{"name": "globe", "base_color": [0.9, 0.6, 0.2], "roughness": 0.6, "coat_weight": 1}],
        "objects": [{"name": "pane", "holdout": True}, {"name": "crate", "visible_to_camera": False}],
        "fog": {"density": 0.03, "anisotropy": 0.3},
        "filter": {"shape": "triangle", "radius": 1},
        "regularize": True,
    }


@dataclasses.dataclass
class Maker:
    program: pathlib.Path
    out: pathlib.Path
    sources: pathlib.Path

    def ferry(self, *arguments: object) -> str:
        command = [str(self.program), *map(str, arguments)]
        return subprocess.run(command, cwd=self.out, check=True, stdout=subprocess.PIPE, text=True).stdout

    def bake(self, name: str, *files: pathlib.Path) -> None:
        self.ferry("bake", *files, "-o", name, "--region-size", "4KB")
        (self.out / f"{name}.info").write_text(self.ferry("info", name, "--json"))

    def bake_texts(self, name: str, suffix: str, **texts: str) -> None:
        files = [self.sources / f"{shot}{suffix}" for shot in texts]
        for file, text in zip(files, texts.values()):
            file.write_text(text)
        self.bake(name, *files)

    def record(self, scene: str, name: str, edits: Json | None = None) -> None:
        """Leaves SCENE.NAME.json and its image. It is the scene's own shot as Ferry prints it, or edits to the default."""
        file = self.out / f"{scene}.{name}.json"
        text = self.ferry("shot", scene, "--shot", "default" if edits else name)
        file.write_text(json.dumps(json.loads(text) | edits | FRAME, indent=1) if edits else text)
        image = self.sources / f"{scene}.{name}.exr"
        self.ferry("render", scene, "--shot", file.name, "--aovs", "albedo", "--spp", RECORDED_SAMPLES, "-o", image)
        pixels = OpenImageIO.ImageBuf(str(image))
        kept = OpenImageIO.ImageBufAlgo.channels(pixels, ("R", "G", "B", "A", "albedo.R", "albedo.G", "albedo.B"))
        kept.specmod().erase_attribute(".*")
        assert kept.write(str(file.with_suffix(".exr")), "half")

    def make(self) -> None:
        sky = numpy.random.default_rng(1).random((8, 8, 3)).astype(numpy.float32)
        for folder in (self.out, self.sources):
            assert OpenImageIO.ImageBuf(sky).write(str(folder / "sky.exr"))
        (self.out / "profile.ies").write_text(PROFILE)
        near, far = translate(40, 0, -7), translate(3e6, 1e6, -2e6)
        self.bake("shelf", shelf(near).write(self.sources))
        self.record("shelf", "daylight", daylight(near))
        self.record("shelf", "stage", stage_lights(near))
        self.bake("wide", shelf(far).add(ball(20), lambert(0.5)).write(self.sources))
        self.record("wide", "daylight", daylight(far))
        self.bake_texts("cards", ".pbrt", dusk=DUSK + CARDS, noon=DUSK.replace("12 9 6", "30 30 40") + CARDS)
        self.record("cards", "noon")
        self.bake_texts("empty", ".pbrt", dusk=DUSK)
        self.record("empty", "default")
        self.bake_texts("poster", ".usda", poster=POSTER)
        self.record("poster", "daylight", daylight(translate(0, 0, 0)))
        self.bake_texts("yard", ".usda", yard=YARD)
        self.record("yard", "default")
        self.bake_texts("parade", ".usda", parade=parade(self.sources))
        self.record("parade", "daylight", daylight(translate(0, 0, 4)))


if __name__ == "__main__":
    released, destination = (pathlib.Path(argument).resolve() for argument in sys.argv[1:])
    destination.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch:
        sources = pathlib.Path(scratch, "sources")  # Scenes are named after their folder.
        sources.mkdir()
        Maker(released, destination, sources).make()
