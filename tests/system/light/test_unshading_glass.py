"""Solid glass between a floor and a light whose shadow rays pass through it."""

from farm import SharedFarmTest
from made_scenes import Gltf, MadeSceneTest, camera, cube, glass, lambert, metal, scale, square, translate
from test_direct_light import FloorTest
from test_panes import pane

BALL = {"type": "sphere", "center": [0, 4, 0], "radius": 1.5, "radiance": 7}
SUN = {"type": "distant", "direction": [0, -1, 0], "irradiance": 7, "angle": 40}
SPOT = {"type": "spot", "position": [0, 4, 0], "look_at": [0, 0, 0], "radius": 1.5, "intensity": 7, "shows_ball": True}
CONTROLS = {"casts_shadows": False}, {"shadowed_by": ["!slab"]}


def with_slab(scene, name="slab", height=1, roughness=0):
    scene.add(cube(), glass(roughness), translate(0, height, 0) @ scale(30, 0.1, 30))
    scene.lists["nodes"][-1]["name"] = scene.lists["meshes"][-1]["name"] = name
    return scene


class UnshadingGlass(FloorTest):
    def floor(self):
        """The black ground keeps the slab from mirroring the lower half of a sky."""
        return super().floor().add(square(), lambert(0), translate(0, -0.1, 0) @ scale(99))

    def lit(self, scene, light, **shot):
        return self.irradiance(scene, light, spp=256, bounces=5, **shot).mean()

    def assert_counts_once(self, lights, roughness=0, **shot):
        for light in lights:
            bare = self.lit(self.floor(), light, **shot)
            for control in CONTROLS:
                with self.subTest(light["type"], **control):
                    found = self.lit(with_slab(self.floor(), roughness=roughness), light | control, **shot)
                    self.assertAlmostEqual(found / bare, 1, delta=0.1)

    def test_a_light_counts_once_beyond_it(self):
        self.assert_counts_once([BALL, SUN, SPOT, {"type": "environment"}])

    def test_so_it_does_if_the_glass_is_rough(self):
        self.assert_counts_once([BALL, SUN], roughness=0.3)

    def test_so_it_does_beyond_a_rough_sheet(self):
        scene = self.floor().add(square(), pane(roughness=0.3), translate(0, 1, 0) @ scale(30))
        scene.lists["nodes"][-1]["name"] = scene.lists["meshes"][-1]["name"] = "slab"
        bare = self.lit(self.floor(), BALL)
        for control in CONTROLS:
            self.assertAlmostEqual(self.lit(scene, BALL | control) / bare, 1, delta=0.1)

    def test_so_it_does_to_a_camera_that_looks_through_rough_glass(self):
        scene = with_slab(Gltf(), roughness=0.3)
        shot = {"camera": camera((0, 0.1, 0.01), (0, 4, 0), fov=50), "resolution": (16, 16), "spp": 64, "bounces": 5}
        slanted = {"camera": camera((-4, 4, 0), (-2, 1, 0), fov=20)}
        for view in ({"spp": 1024}, {"spp": 1024} | slanted):
            plain = self.render(scene, lights=[BALL], **shot | view)["G"].mean()
            for control in CONTROLS:
                with self.subTest(view=len(view), **control):
                    unshaded = self.render(scene, lights=[BALL | control], **shot | view)["G"].mean()
                    self.assertAlmostEqual(unshaded / plain, 1, delta=0.08)

    def test_a_light_within_rough_glass_still_shows(self):
        scene = Gltf().add(cube(), glass(0.3), translate(0, 4, 0) @ scale(30, 3, 30))
        shot = {"camera": camera((0, 0.1, 0.01), (0, 4, 0), fov=50), "resolution": (16, 16), "spp": 1024, "bounces": 1}
        plain, unshaded = (self.render(scene, lights=[light], **shot)["G"].mean() for light in (BALL, BALL | CONTROLS[0]))
        self.assertGreater(plain, 1)
        self.assertAlmostEqual(unshaded / plain, 1, delta=0.03)

    def test_so_it_does_if_the_shot_is_regularized(self):
        self.assert_counts_once([BALL, SUN, SPOT], regularize=True)

    def test_so_it_does_in_fog(self):
        self.assert_counts_once([BALL | {"casts_shadows": False}], fog={"density": 0.5, "height": 0.8})

    def test_other_glass_that_shades_the_light_keeps_its_caustic(self):
        for heights in ((1, 1.5), (1.5, 1)):
            scene = with_slab(with_slab(self.floor(), "slab", heights[0]), "other", heights[1])
            for light in (BALL, SUN, SPOT):
                with self.subTest(light["type"], heights=heights):
                    found = self.lit(scene, light | {"shadowed_by": ["!slab"]})
                    self.assertGreater(found, 0)
                    self.assertAlmostEqual(found / self.lit(scene, light), 1, delta=0.05)

    def test_a_mirror_beyond_it_keeps_its_caustic(self):
        upward = {"type": "disk", "center": [3, 2, 0], "normal": [0, 1, 0], "radius": 0.8, "radiance": 7}
        scene = with_slab(self.floor()).add(square(), metal(0), translate(0, 3, 0) @ scale(30))
        plain = self.lit(scene, upward)
        self.assertGreater(plain, 0.1)
        for control in CONTROLS:
            self.assertAlmostEqual(self.lit(scene, upward | control) / plain, 1, delta=0.1)

    def test_the_camera_still_sees_the_light_through_it(self):
        scene = with_slab(self.floor(), height=0.25)
        below = {"type": "disk", "center": [0, 0.05, 0], "normal": [0, 1, 0], "radius": 9, "radiance": 7}
        for control in CONTROLS:
            self.assertAlmostEqual(self.lit(scene, below | control) / self.lit(scene, below), 1, delta=0.01)


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def test_it_gives_the_same_bits(self):
        lights = [SUN | {"shadowed_by": ["!boat *"]}, {"type": "environment", "casts_shadows": False}]
        materials = [{"name": "*", "transmission_weight": 0.7, "metalness": 0, "roughness": 0, "thin_walled": False}]
        shot = self.write_shot(lights=lights, materials=materials)
        frame = (self.make_harbor(), "--shot", shot, "--resolution", "128x72", "--spp", 8)
        self.use_farm("off")
        stats = self.assert_farm_renders(frame, self.reference(*frame))
        self.assertGreater(stats["hops"], stats["paths"])
