"""A small room, described once for Ferry and for Mitsuba 3, and the way to record Mitsuba's picture of it.

    ./run wheels mitsuba && /usr/bin/python3 -B tests/system/mitsuba_room.py

The room has only what the two renderers define alike: Lambertian surfaces, a perfect mirror, smooth
glass, and four kinds of light. Their rough materials differ by design.
"""

import json
import pathlib
import subprocess
import sys
import tempfile

import numpy
from harness import WHEELS, write_exr
from made_scenes import Gltf, camera, cube, glass, lambert, metal, moved, rotate, scale, square, translate

HERE = pathlib.Path(__file__).parent
RECORDING = HERE / "mitsuba_room.exr"
WIDTH, HEIGHT, BOUNCES = 64, 48, 6
EYE, TARGET, FOV = [0.3, 1.1, 3.6], [0, 0.9, 0], 38

# Each shape, its place, and its material: an albedo and an emission, "mirror" or "glass". The room is
# open to the sky at the front.
SURFACES = [
    (square(), scale(1.3, 1, 1), ([0.7, 0.7, 0.6], 0)),
    (square(), translate(0, 2, 0) @ rotate(180, 1, 0, 0) @ scale(1.3, 1, 1), (0.75, 0)),
    (square(), translate(0, 1, -1) @ rotate(90, 1, 0, 0) @ scale(1.3, 1, 1), (0.6, 0)),
    (square(), translate(-1.3, 1, 0) @ rotate(-90, 0, 0, 1), ([0.7, 0.1, 0.08], 0)),
    (square(), translate(1.3, 1, 0) @ rotate(90, 0, 0, 1), ([0.1, 0.5, 0.7], 0)),
    (square(), translate(-0.6, 1.99, 0) @ rotate(180, 1, 0, 0) @ scale(0.3), (0.2, [8, 6, 4])),
    (cube(), translate(-0.55, 0.61, -0.35) @ rotate(25, 0, 1, 0) @ scale(0.3, 0.6, 0.3), "mirror"),
    (cube(), translate(0.6, 0.33, 0.35) @ rotate(-20, 0, 1, 0) @ scale(0.3), "glass"),
    (cube(), translate(0.1, 0.16, 0.6) @ rotate(50, 0, 1, 0) @ scale(0.15), ([0.8, 0.7, 0.1], 0)),
]
LIGHTS = [
    {"type": "environment", "radiance": [0.15, 0.2, 0.3]},
    {"type": "point", "position": [-0.9, 0.5, 0.8], "intensity": [0.1, 0.3, 0.1]},
    {"type": "sphere", "center": [0.7, 1.4, -0.4], "radius": 0.15, "radiance": [5, 3, 6]},
]
SHOT = {
    "camera": camera(EYE, TARGET, fov=FOV),
    "resolution": [WIDTH, HEIGHT],
    "filter": {"shape": "box", "radius": 0.5},
    "bounces": BOUNCES,
    "lights": LIGHTS,
}


def ferry_scene():
    named = {"mirror": metal(0), "glass": glass()}
    scene = Gltf()
    for shape, place, material in SURFACES:
        scene.add(shape, named[material] if isinstance(material, str) else lambert(*material), place)
    return scene


def mitsuba_scene(folder):
    """As Mitsuba's `load_dict` takes it, but for the camera's transform. Writes the meshes in `folder`."""

    def rgb(value):
        return {"type": "rgb", "value": numpy.broadcast_to(value, 3).astype(float).tolist()}

    def two_sided(bsdf):
        return {"type": "twosided", "bsdf": bsdf}

    sky, point, sphere = LIGHTS
    scene = {
        "type": "scene",
        "integrator": {"type": "path", "max_depth": BOUNCES + 1},
        "sensor": {
            "type": "perspective",
            "fov": FOV,
            "fov_axis": "y",
            "to_world": [EYE, TARGET, [0, 1, 0]],
            "film": {"type": "hdrfilm", "width": WIDTH, "height": HEIGHT, "rfilter": {"type": "box"}},
        },
        "sky": {"type": "constant", "radiance": rgb(sky["radiance"])},
        "point": {"type": "point", "position": point["position"], "intensity": rgb(point["intensity"])},
        "sphere": {
            "type": "sphere",
            "center": sphere["center"],
            "radius": sphere["radius"],
            "bsdf": {"type": "diffuse", "reflectance": rgb(0)},
            "emitter": {"type": "area", "radiance": rgb(sphere["radiance"])},
        },
    }
    named = {"mirror": two_sided({"type": "conductor"}), "glass": {"type": "dielectric", "int_ior": 1.5, "ext_ior": 1.0}}
    for number, (shape, place, material) in enumerate(SURFACES):
        lines = [f"v {x} {y} {z}" for x, y, z in moved(place, shape.positions)]
        lines += [f"f {a} {b} {c}" for a, b, c in shape.triangles + 1]
        path = folder / f"{number}.obj"
        path.write_text("\n".join(lines) + "\n")
        mesh = scene[f"mesh{number}"] = {"type": "obj", "filename": str(path), "face_normals": True}
        if isinstance(material, str):
            mesh["bsdf"] = named[material]
            continue
        albedo, emission = material
        mesh["bsdf"] = two_sided({"type": "diffuse", "reflectance": rgb(albedo)})
        if emission:
            mesh["emitter"] = {"type": "area", "radiance": rgb(emission)}
    return scene


# Runs in Mitsuba's own Python, which has none of the tests' modules.
RENDER = """
import json, sys, mitsuba, numpy
mitsuba.set_variant("scalar_rgb")
scene = json.load(sys.stdin)
scene["sensor"]["to_world"] = mitsuba.ScalarTransform4f().look_at(*scene["sensor"]["to_world"])
scene = mitsuba.load_dict(scene)
numpy.save(sys.argv[1], [numpy.array(mitsuba.render(scene, spp=1024, seed=seed)) for seed in range(32)])
"""


def record():
    """The recording has each pixel's mean in R, G and B, and the variance of that mean in a layer."""
    with tempfile.TemporaryDirectory() as name:
        folder = pathlib.Path(name)
        command = [WHEELS / "mitsuba/bin/python", "-c", RENDER, folder / "renders.npy"]
        subprocess.run(command, input=json.dumps(mitsuba_scene(folder)), text=True, check=True)
        renders = numpy.load(folder / "renders.npy").astype(float)
    mean, variance = renders.mean(0), renders.var(0, ddof=1) / len(renders)
    channels = {name: mean[..., i] for i, name in enumerate("RGB")}
    write_exr(RECORDING, channels | {f"variance.{name}": variance[..., i] for i, name in enumerate("RGB")})


if __name__ == "__main__":
    sys.exit(record())
