"""What the tests of sequences share."""

import base64
import json
import pathlib
import struct

from farm import FarmTest

SMALL = ("--resolution", "96x64", "--spp", 2)
PATTERN = "sq10/beauty.####.exr"


def write_walk(path: pathlib.Path, stops: dict, moves_the_camera=False) -> pathlib.Path:
    """A glTF file in which a triangle crosses a floor. `stops` has its place at some frames."""
    node, z = (2, 5) if moves_the_camera else (0, 0)
    corners = [-1, -1, 0, 1, -1, 0, 0, 1, 0]
    times = [frame / 24 for frame in stops]
    floats = corners + times + [value for x in stops.values() for value in (x, 0, z)]
    data = struct.pack(f"{len(floats)}f", *floats)
    views = [
        (0, 3, "VEC3", {"min": [-1, -1, 0], "max": [1, 1, 0]}),
        (36, len(stops), "SCALAR", {"min": times[:1], "max": times[-1:]}),
        (36 + 4 * len(stops), len(stops), "VEC3", {}),
    ]
    floor = {"mesh": 0, "translation": [0, 0, -1], "scale": [3, 3, 3]}
    channel = {"sampler": 0, "target": {"node": node, "path": "translation"}}
    uri = "data:application/octet-stream;base64," + base64.b64encode(data).decode()
    path.write_text(json.dumps({
        "asset": {"version": "2.0"},
        "scenes": [{"nodes": [0, 1, 2]}],
        "nodes": [{"mesh": 0}, floor, {"camera": 0, "translation": [0, 0, 5]}],
        "cameras": [{"type": "perspective", "perspective": {"yfov": 0.8, "znear": 0.1}}],
        "meshes": [{"primitives": [{"attributes": {"POSITION": 0}}]}],
        "animations": [{"channels": [channel], "samplers": [{"input": 1, "output": 2}]}],
        "buffers": [{"byteLength": len(data), "uri": uri}],
        "bufferViews": [{"buffer": 0, "byteLength": len(data)}],
        "accessors": [{"bufferView": 0, "byteOffset": at, "count": count, "type": kind, "componentType": 5126} | more
                      for at, count, kind, more in views],
    }))
    return path


class SequenceTest(FarmTest):
    """`self.walk` has a scene for each frame. `self.pan` moves the camera of one scene."""

    def setUp(self):
        super().setUp()
        self.outputs = self.folder / "outputs"
        self.walk = write_walk(self.folder / "walk.gltf", {0: -1, 2000: 200})
        self.still = write_walk(self.folder / "still.gltf", {0: 0, 1: 0})
        keys = {"keys": {"1": [0, 0, 5], "2000": [20, 3, 5]}}
        shot = self.write("pan.json", json.dumps({"camera": {"position": keys, "look_at": [0, 0, 0]}}))
        self.pan = (self.still, "--time", 0, "--shot", shot)

    def start_writing_farm(self, workers=3, **options):
        return self.start_farm(workers, **({"outputs": self.outputs} | options))

    def send(self, *arguments, frames, pattern=PATTERN):
        return self.detach(*arguments, "--frames", frames, "--write", pattern)

    def deliver(self, *arguments, **where):
        """Returns the counts of the sequence's frames, once it is done."""
        number = self.send(*arguments, **where)
        self.ferry("wait", number)
        return self.counts(number)

    def counts(self, number):
        return self.status(number)["sequence"]

    def written(self):
        """All the files under the outputs, hidden or not."""
        return sorted(str(path.relative_to(self.outputs)) for path in self.outputs.rglob("*") if not path.is_dir())

    def assert_delivered(self, *arguments, frames, pattern=PATTERN):
        """The pattern's folder has the frames of `ferry render`, and nothing else."""
        folder = (self.outputs / pattern).parent
        expected = self.folder / f"expected-{len(list(self.folder.glob('expected-*')))}"
        expected.mkdir()
        self.ferry("render", *arguments, "--frames", frames, "--threads", 2, "-o", expected / pathlib.Path(pattern).name)
        names = sorted(path.name for path in expected.iterdir())
        self.assertEqual(sorted(path.name for path in folder.iterdir()), names)
        for name in names:
            if name.endswith(".png"):
                self.assertEqual((folder / name).read_bytes(), (expected / name).read_bytes())
            else:
                self.assert_same_image(folder / name, expected / name)
