"""What glTF's glass absorbs depends on its thickness in the world, and spares the rest of its material."""

import json

import numpy

from harness import read_exr
from test_gltf import Glb, GltfTest

LEFT = [0.9, 0.5, 0.2]


def slab(glb, scale=1, left=LEFT, transmission=None, **pbr):
    """A face of glass that bends nothing, and is one unit thick once it is scaled. Returns its node."""
    extensions = {
        "KHR_materials_ior": {"ior": 1},
        "KHR_materials_transmission": {"transmissionFactor": 1} | (transmission or {}),
        "KHR_materials_volume": {"thicknessFactor": 1 / scale, "attenuationDistance": 1, "attenuationColor": left},
    }
    glb.square({"pbrMetallicRoughness": {"metallicFactor": 0, "roughnessFactor": 0} | pbr, "extensions": extensions})
    return glb.json["nodes"][-1]


class Glass(GltfTest):
    def seen(self, glb):
        glb.camera()
        self.write("shot.json", json.dumps({"resolution": [16, 16], "spp": 64, "lights": [{"type": "environment", "radiance": 1}]}))
        self.ferry("render", glb.write(self.folder / "glass.glb"), "--shot", "shot.json", "--threads", 1, "-o", "out.exr")
        return read_exr(self.folder / "out.exr").rgb[6:10]

    def assert_tint(self, pixels, thickness):
        """One face has half of it."""
        numpy.testing.assert_allclose(pixels.mean((0, 1)), numpy.power(LEFT, thickness / 2), atol=0.02)

    def test_each_copy_is_as_thick_as_its_node_makes_it(self):
        glb = Glb()
        slab(glb).update(scale=[0.5] * 3, translation=[-0.5, 0, 0])
        glb.add("nodes", {"mesh": 0, "scale": [3] * 3, "translation": [3, 0, 0]})
        pixels = self.seen(glb)
        self.assert_tint(pixels[:, 2:6], 0.5)
        self.assert_tint(pixels[:, 10:14], 3)

    def test_the_scale_may_be_that_of_instances_or_of_a_skin(self):
        instanced, skinned = Glb(), Glb()
        scales = {"SCALE": instanced.accessor(numpy.full((1, 3), 100))}
        slab(instanced, 100)["extensions"] = {"EXT_mesh_gpu_instancing": {"attributes": scales}}
        slab(skinned, 100)["skin"] = skinned.add("skins", {"joints": [skinned.add("nodes", {"scale": [100] * 3})]})
        joints = {"bufferView": skinned.view(16, lambda: bytes(16)), "type": "VEC4", "componentType": 5121, "count": 4}
        weights = skinned.accessor(numpy.tile([1, 0, 0, 0], (4, 1)))
        skinned.json["meshes"][0]["primitives"][0]["attributes"] |= {"JOINTS_0": skinned.add("accessors", joints), "WEIGHTS_0": weights}
        for glb in instanced, skinned:
            self.assert_tint(self.seen(glb), 1)

    def test_a_label_and_a_cap_keep_their_colour(self):
        paint, mask = self.image("paint.png", [[[0.9, 0.8, 1]]]), self.image("mask.png", [[[0, 0, 0]] * 4 + [[1, 1, 1]] * 4])

        def bottle(left, metalness):
            glb = Glb()
            slab(glb, 1, left, {"transmissionTexture": glb.texture(mask)}, metallicFactor=metalness, baseColorTexture=glb.texture(paint))
            glb.json["meshes"][0]["primitives"][0]["attributes"]["COLOR_0"] = glb.accessor(numpy.tile([0.6, 1, 0.8], (4, 1)))
            return self.seen(glb)

        for metalness in 0, 1:
            clear, tinted = bottle([1, 1, 1], metalness), bottle(LEFT, metalness)
            self.assert_tint(tinted[:, 2:6] / clear[:, 2:6], 0)
            self.assert_tint(tinted[:, 10:14] / clear[:, 10:14], 1 - metalness)
