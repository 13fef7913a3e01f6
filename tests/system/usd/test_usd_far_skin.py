"""Skin looks the same wherever it stands in a set."""

from usd_stages import BINDS, UsdTest, at, bound, material, prim


class FarSkin(UsdTest):
    def light_through_an_ear(self, distance):
        """It is 7 mm thick. A prop on the other side keeps the scene's origin at zero."""
        inputs = "float subsurface_weight = 1", "float subsurface_radius = 0.001", "float specular_weight = 0"
        ear = prim("Cube", "ear", "double size = 0.007", at(distance, 0, distance), bound("/skin"), metadata=BINDS)
        prop = prim("Cube", "prop", at(-distance, -50, -distance))
        stage = self.stage(material("skin", "ND_open_pbr_surface_surfaceshader", *inputs), ear, prop)
        camera = {"position": [distance, 0, distance + 2], "look_at": [distance, 0, distance], "orthographic_height": 0.003}
        behind = {"type": "distant", "direction": [0, 0, 1], "irradiance": 3}
        return self.render(stage, camera=camera, lights=[behind], spp=16).rgb.mean()

    def test_an_ear_is_as_opaque_300_metres_from_the_origin(self):
        near, far = self.light_through_an_ear(0), self.light_through_an_ear(300)
        self.assertGreater(near, 0)
        with self.known_bug("far-skin-is-too-clear"):
            self.assertAlmostEqual(far / near, 1, delta=0.2)
