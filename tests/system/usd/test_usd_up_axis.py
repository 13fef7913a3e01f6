"""A shot means the same on a Z-up scene as on the same scene turned to be Y-up."""

import json

import numpy

from usd_front import placed
from usd_stages import UsdTest, prim

FILM = {"resolution": [16, 12], "spp": 512, "bounces": 2}
DOORS = {"barn_doors": [60, 60, 2, 40]}


def in_z(value, key=""):
    """Turns the points of a shot from a Y-up world into a Z-up one."""
    if isinstance(value, dict):
        return {name: in_z(item, name) for name, item in value.items()}
    if key in ("position", "center", "look_at"):
        return [value[0], -value[2], value[1]]
    return [in_z(item) for item in value] if isinstance(value, list) else value


class UpAxis(UsdTest):
    def setUp(self):
        super().setUp()
        self.image("sky.exr", [[(2, 0, 0), (0, 2, 0), (0, 0, 2), (2, 2, 0)], [(0, 0, 0)] * 4])

    def baked(self, axis, camera=(-20, 30, 0), lights=True):
        sky = prim("DomeLight_1", "sky", "asset inputs:texture:file = @./sky.exr@")
        world = prim(
            "Xform",
            "world",
            placed(rotateXYZ=(90 if axis == "Z" else 0, 0, 0)),
            prim("Xform", "rig", placed(rotateXYZ=camera), prim("Camera", "camera", "float focalLength = 18", placed(translate=(0, 0, 8)))) if camera else "",
            prim("Cube", "floor", placed(translate=(0, -1, 0), scale=(4, 0.1, 4))),
            prim("Cube", "box", placed(scale=(0.5, 1, 0.5))),
            prim("DiskLight", "disk", "float inputs:intensity = 90", placed(translate=(0, 2, 3), rotateXYZ=(-40, 0, 0))) if lights else "",
        )
        plain = prim("DomeLight", "plain", "float inputs:intensity = 0.1")
        self.ferry("bake", self.layer("stage.usda", world, *([sky, plain] if lights else []), metadata=f'upAxis = "{axis}"'), "-o", axis)
        return axis

    def assert_alike(self, shot, scenes=("Y", "Z")):
        y, z = (self.render(scene, **FILM | text).rgb for scene, text in zip(scenes, (shot, in_z(shot)), strict=True))
        self.assertGreater(y.mean(), 1e-3)
        self.assertLess(abs(y - z).mean(), 0.04 * y.mean())

    def test_whatever_has_an_up_follows_the_stage(self):
        self.baked("Y"), self.baked("Z")
        above, aside = [1, 3, 1], {"look_at": [0, -1, 0]}
        lights = (
            {"type": "environment", "image": "sky.exr"},
            {"type": "environment", "image": "sky.exr", "rotation": 90},
            {"type": "distant", "irradiance": 2},
            {"type": "spot", "position": above, "intensity": 20},
            {"type": "spot", "position": above, "intensity": 20, "gobo": "sky.exr"},
            {"type": "spot", "position": [3, 2, 1], "intensity": 20} | aside | DOORS,
            {"type": "disk", "center": above, "radiance": 9},
            {"type": "disk", "center": [3, 2, 1], "radius": 0.2, "radiance": 200} | aside | DOORS,
            {"type": "sphere", "center": above, "radius": 0.2, "radiance": 200, "cone_angle": 30},
            {"type": "rectangle", "center": above, "radiance": 20} | DOORS,
            {"type": "rectangle", "center": [3, 2, 1], "radiance": 20} | aside | DOORS,
        )
        changes = {"/sky": {"rotation": 180}}, {"/sky": None, "/plain": {"image": "sky.exr", "radiance": 1}}, {"/sky": None, "/world/disk": DOORS}
        cameras = {"position": [-7, 2, 3]}, {"look_at": [3, 0, 0]}, {"position": [6, 5, -4], "look_at": [0, 0, 0]}
        fogs = {"density": 0.05}, {"density": 0.2, "falloff": 0.5}
        for key, values in {"lights": [*([light] for light in lights), *changes], "camera": cameras, "fog": fogs}.items():
            for value in values:
                with self.subTest(value=value):
                    self.assert_alike({key: value})

    def test_a_stages_spot_keeps_its_own_top(self):
        """Turned about y alone, its top is +y, which is also what a light with no top of its own has."""
        beam = "float inputs:intensity = 900\nfloat inputs:radius = 0.1\nfloat inputs:shaping:cone:angle = 60"
        camera = prim("Camera", "camera", "float focalLength = 12", placed(translate=(0, 0, 8)))
        for scale in (1, 1, 1), (2, 1, 1):
            pose = placed(translate=(1, 0, 3), rotateXYZ=(0, 20, 0), scale=scale)
            spot = prim("SphereLight", "spot", beam, pose, metadata='prepend apiSchemas = ["ShapingAPI"]')
            stage = self.layer("spot.usda", camera, spot, prim("Cube", "floor", placed(scale=(9, 9, 0.1))), metadata='upAxis = "Z"')
            with self.subTest(scale=scale):
                left, stated = (self.render(stage, resolution=[16, 12], lights={"/spot": DOORS | top}).rgb for top in ({}, {"up": [0, 1, 0]}))
                self.assertGreater(stated.mean(), 1e-3)
                numpy.testing.assert_array_equal(left, stated)

    def test_the_default_camera_and_lights_do(self):
        for camera in (None, (-20, 30, 0)):
            self.assert_alike({}, [self.baked(axis, camera, lights=False) for axis in "YZ"])

    def camera_after(self, scene, camera):
        return json.loads(self.render(scene, resolution=[2, 2], camera=camera).attributes["ferry:camera"])

    def test_a_moved_camera_keeps_its_horizon(self):
        for turn, moved, up in (
            ((-20, 30, 0), {"position": [-7, -3, 2]}, [0, 0, 1]),
            ((-20, 30, 0), {"position": [-7, -3, 2], "up": [1, 0, 0]}, [1, 0, 0]),
            ((-90, 0, 0), {"position": [1, 1, 8], "look_at": [0, 0, 0]}, [0, 0, 1]),
            ((-90, 0, 0), {"position": [0.5, 0, 8]}, [0, 1, 0]),
            ((0, 0, 30), {"position": [8, 0, 0], "look_at": [0, 0, 0]}, [0, -0.5, 0.75**0.5]),
        ):
            with self.subTest(turn=turn, moved=moved):
                numpy.testing.assert_allclose(self.camera_after(self.baked("Z", turn), moved)["up"], up, atol=1e-6)

    def test_a_print_changes_nothing_and_has_the_axis_with_or_without_its_checksums(self):
        printed = self.shot(self.baked("Z"))
        sun = {"type": "distant", "irradiance": 2}
        plain = self.render("Z", **FILM, fog={"density": 0.1}, lights={"sun": sun}).rgb
        edited = printed | FILM | {"fog": printed["fog"] | {"density": 0.1}, "lights": [*printed["lights"], sun], "filter": {"shape": "box", "radius": 0.5}}
        for shot in edited, {key: value for key, value in edited.items() if key != "printed"}:
            numpy.testing.assert_array_equal(self.render("Z", **shot).rgb, plain)

    def test_a_pbrt_file_tells_its_axis_by_its_camera(self):
        world = 'Camera "perspective"\nWorldBegin\nShape "sphere"'
        for view, axis in (
            ("LookAt 0 -5 9  0 0 0  0 0 1", "z"),
            ("LookAt 3 4 1.5  0 0 0  0 0 1", "z"),
            ("Scale -1 1 1\nLookAt 0 1 5  0 0 0  0 1 0\nRotate -90 1 0 0", "z"),
            ("Translate 0 0 5\nRotate -110 1 0 0\nRotate 30 0 0 1", "z"),
            ("LookAt 0 9 -5  0 0 0  0 1 0", "y"),
            ("LookAt 0 9 0  0 0 0  0 0 1", "y"),
            ("LookAt 0 0 9  0 0 0  0 1 0", "y"),
        ):
            with self.subTest(view=view):
                self.assertEqual(self.shot(self.write("ball.pbrt", f"{view}\n{world}")).get("up_axis", "y"), axis)

    def test_a_pbrt_spot_has_its_top_toward_the_axis(self):
        spot = 'LightSource "spot" "point3 from" [3 0 2] "point3 to" [0 0 0]'
        scene = self.write("spot.pbrt", f'LookAt 3 4 1.5  0 0 0  0 0 1\nCamera "perspective"\nWorldBegin\n{spot}\nShape "sphere"')
        self.assertEqual(self.shot(scene)["lights"][0]["up"], [0, 0, 1])

    def test_a_shot_may_state_the_axis(self):
        self.baked("Z")
        sun = {"type": "distant", "irradiance": 2}
        stated, spelled = self.render("Z", up_axis="y", lights=[sun]), self.render("Z", lights=[sun | {"direction": [0, -1, 0]}])
        numpy.testing.assert_array_equal(stated.rgb, spelled.rgb)
