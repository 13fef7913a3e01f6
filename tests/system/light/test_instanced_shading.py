"""A mesh looks the same as an instance as it does when its transform is baked into it."""

import numpy
from made_scenes import Gltf, MadeSceneTest, ball, camera, lambert, rotate, scale, shear


class Stretched(MadeSceneTest):
    def test_a_texture_is_no_more_blurred_on_an_instance(self):
        texels = numpy.random.default_rng(0).integers(0, 256, (256, 256, 3))
        shot = {"camera": camera((2, 3, 3), (0, 0, 0), fov=45), "aovs": ["albedo"], "resolution": (96, 96), "spp": 1}
        for stretch in (scale(2, 0.1, 2), scale(-2, 0.5, 1), shear(0.7)):
            albedos = []
            for instanced in (False, True):
                scene, material = Gltf(), lambert(1)
                material["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture(texels)
                scene.add(ball(24), material, rotate(20, 1, 2, 3) @ stretch, instanced=instanced)
                albedos.append(self.render(scene, **shot)["albedo.G"])
            self.assertLess((abs(albedos[0] - albedos[1]) > 0.01).mean(), 0.002)
