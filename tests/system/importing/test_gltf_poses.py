"""The blur of a glTF skin or morph is the mean of its stills, or else is refused."""

import json

import numpy

from harness import read_exr
from test_gltf import Glb, GltfTest

SHOT = {"resolution": [16, 16], "filter": {"shape": "box", "radius": 0.5}, "lights": [], "bounces": 0}


def played(path, times, values):
    """A small lamp off the origin, which follows a joint or has a morph target. The times are frames."""
    glb = Glb()
    glb.square({"emissiveFactor": [1, 1, 1]})
    primitive = glb.json["meshes"][0]["primitives"][0]
    primitive["attributes"]["POSITION"] = glb.accessor(numpy.array([[4, -2, 0], [9, -2, 0], [9, 2, 0], [4, 2, 0]]) / 10)
    node = 0
    if path == "weights":
        primitive["targets"] = [{"POSITION": glb.accessor(numpy.tile([-1, 0, 0], (4, 1)))}]
    else:
        node = glb.add("nodes", {})
        glb.json["nodes"][0]["skin"] = glb.add("skins", {"joints": [node]})
        joints = {"bufferView": glb.view(16, lambda: bytes(16)), "type": "VEC4", "componentType": 5121, "count": 4}
        primitive["attributes"] |= {"JOINTS_0": glb.add("accessors", joints), "WEIGHTS_0": glb.accessor(numpy.tile([1, 0, 0, 0], (4, 1)))}
    sampler = {"input": glb.accessor(numpy.array(times)[:, None] / 24), "output": glb.accessor(numpy.array(values))}
    for accessor in glb.json["accessors"]:
        accessor["type"] = accessor["type"].replace("VEC1", "SCALAR")
    glb.add("animations", {"samplers": [sampler], "channels": [{"sampler": 0, "target": {"node": node, "path": path}}]})
    glb.camera()
    return glb


def turning(degrees):
    times = numpy.linspace(0, 1, 33)
    halves = numpy.radians(degrees) * times / 2
    return played("rotation", times, numpy.stack([0 * halves, 0 * halves, numpy.sin(halves), numpy.cos(halves)], 1))


class Poses(GltfTest):
    def seen(self, time, *options, expect=0, **shot):
        self.write("shot.json", json.dumps(SHOT | shot))
        done = self.ferry("render", "a.glb", "--time", time, "--shot", "shot.json", "--threads", 1, "-o", "out.exr", *options, expect=expect)
        return done.stderr if expect else read_exr(self.folder / "out.exr")["G"]

    def test_a_winding_course_is_followed(self):
        for name, glb in ("skin", turning(340)), ("morph", played("weights", [0, 0.125, 0.25, 1], [[0], [0.5], [0], [0]])):
            with self.subTest(name):
                glb.write(self.folder / "a.glb")
                stills = numpy.mean([self.seen((step + 0.5) / 32, spp=128, shutter=0) for step in range(32)], 0)
                numpy.testing.assert_allclose(self.seen(0, spp=1024, shutter=1), stills, atol=0.035)

    def test_one_that_no_poses_follow_is_refused(self):
        turning(1440).write(self.folder / "a.glb")
        self.assertIn("--allow motion", self.seen(0, spp=1, shutter=1, expect=2))
        self.seen(0, "--allow", "motion", spp=1, shutter=1)

    def test_a_late_start_and_a_rebound_are_not_refused(self):
        for times, weights in ([0, 0.95, 2], [[0], [0], [1]]), ([0, 0.53, 1], [[0], [1], [0]]):
            played("weights", times, weights).write(self.folder / "a.glb")
            self.seen(0, spp=1, shutter=1)
