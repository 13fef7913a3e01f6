"""Area lights that are not opaque, as a USD stage's are."""

import json

import made_scenes
from farm import FarmTest
from made_scenes import Gltf, MadeSceneTest, camera, scale
from test_panes import pane
from usd_stages import UsdTest, at, bound, material, prim, square

FLOOR = square("floor", -46, -48, size=100)
SUN = prim("DistantLight", "sun", "float inputs:intensity = 2", "bool inputs:normalize = 1")
DOME = prim("DomeLight", "dome", "float inputs:intensity = 0.5")
MATT = [{"name": "*", "base_color": 0.5, "specular_weight": 0}]


def lamp(name, height, intensity, kind="RectLight"):
    sizes = "float inputs:width = 12\nfloat inputs:height = 8\nfloat inputs:radius = 1.5"
    return prim(kind, name, sizes, f"float inputs:intensity = {intensity}", at(4, 2, height))


class Stages(UsdTest):
    def floor_under(self, *lights, **shot):
        return self.render(self.stage(FLOOR, *lights), spp=64, materials=MATT, **shot).rgb.mean()

    def test_lights_add_up_and_do_not_shade_each_other(self):
        lights = SUN, DOME, lamp("low", 2, 0.3), lamp("twin", 2, 0.2), lamp("high", 3, 1), lamp("ball", 5, 4, "SphereLight")
        apart = sum(map(self.floor_under, lights))
        for bounces in (1, 2, 8):
            self.assertAlmostEqual(self.floor_under(*lights, bounces=bounces) / apart, 1, delta=0.01)

    def test_lights_a_few_roundings_apart_count_once(self):
        alone = self.floor_under(lamp("low", 2, 1))
        for gap in (3e-7, 1e-6, 3e-6):
            both = self.floor_under(lamp("low", 2, 1), lamp("high", 2 + gap, 1))
            self.assertAlmostEqual(both / alone, 2, delta=0.02)

    def test_a_dark_light_changes_nothing(self):
        self.assertAlmostEqual(self.floor_under(SUN, DOME, lamp("off", 2, 0)) / self.floor_under(SUN, DOME), 1, delta=0.01)

    def test_no_light_leaks_where_a_lamp_lies_on_the_ceiling(self):
        view = {"position": [4, 2, 1], "look_at": [4, 2, 0]}
        room = prim("Cube", "room", "double size = 20", at(4, 2, -8))
        for height in (2, 1.9999999, 1.999999, 1.99999):
            self.assertEqual(self.floor_under(room, DOME, lamp("off", height, 0), camera=view), 0)

    def test_a_light_in_a_pane_adds_its_own_light_and_takes_none(self):
        glass = "float transmission = 1", "bool thin_walled = 1", "float specular_roughness = 0"
        window = prim("Xform", "window", at(0, 0, 2), square("pane", -2, -2, bound("/glass"), size=12))
        room = material("glass", "ND_standard_surface_surfaceshader", *glass), window, DOME
        view = {"position": [4, 2, 1.5], "look_at": [4, 2, 0]}
        for intensity in (0, 1):
            below = self.floor_under(*room, lamp("fill", 1.999, intensity), camera=view)
            for height in (2, 1.9999999, 2.0000002):
                within = self.floor_under(*room, lamp("fill", height, intensity), camera=view)
                self.assertAlmostEqual(within / below, 1, delta=0.02)

    def test_a_light_that_fades_or_is_switched_off_leaves_the_frame_dark(self):
        cone = "float inputs:shaping:cone:angle = 60"
        fading = prim("SphereLight", "spot", cone, "float inputs:intensity.timeSamples = {1: 10, 2: 0}", at(4, 2, 3))
        switch = 'token visibility.timeSamples = {1: "inherited", 2: "invisible"}'
        for light in fading, prim("Xform", "rig", switch, SUN):
            stage = self.stage(FLOOR, light)
            self.assertGreater(self.render(stage, "--time", 1).rgb.max(), 0)
            self.assertEqual(self.render(stage, "--time", 2).rgb.max(), 0)

    def test_so_does_a_mesh_light_and_one_that_is_instanced_or_scaled_away(self):
        self.layer("lamp.usda", prim("Xform", "lamp", SUN), metadata='defaultPrim = "lamp"')
        lamp = "references = @lamp.usda@"
        switch = 'token visibility.timeSamples = {1: "inherited", 2: "invisible"}'
        scale = "float3 xformOp:scale.timeSamples = {1: (1, 1, 1), 2: (0, 0, 0)}"
        copy = "rel prototypes = </rig/p>", "int[] protoIndices = [0]", "point3f[] positions = [(0, 0, 0)]"
        copy += "int64[] invisibleIds.timeSamples = {1: [], 2: [0]}", prim("", "p", metadata=lamp)
        fading = "float inputs:intensity.timeSamples = {1: 50, 2: 0}", at(4, 2, 2)
        for light in (
            prim("Xform", "rig", switch, metadata=f"{lamp}\ninstanceable = true"),
            prim("Xform", "rig", scale, 'uniform token[] xformOpOrder = ["xformOp:scale"]', metadata=lamp),
            prim("PointInstancer", "rig", *copy),
            prim("Cube", "rig", *fading, metadata='prepend apiSchemas = ["MeshLightAPI"]'),
        ):
            with self.subTest(light):
                stage = self.stage(FLOOR, light)
                self.assertGreater(self.render(stage, "--time", 1).rgb.max(), 0)
                self.assertEqual(self.render(stage, "--time", 2).rgb.max(), 0)

    def test_a_hidden_prototype_is_searched_once_however_often_it_is_instanced(self):
        def copy(name, level, *body):
            return prim("Xform", name, *body, metadata=f"references = </p{level}>\ninstanceable = true")

        levels = [prim("Xform", f"p{i + 1}", *(copy(f"i{j}", i) for j in range(10)), specifier="class") for i in range(12)]
        rig = copy("rig", 12, 'token visibility.timeSamples = {1: "inherited", 2: "invisible"}')
        for leaf, is_dark in ((square("s"), False), (SUN, True)):
            stage = self.stage(FLOOR, prim("Xform", "p0", leaf, specifier="class"), *levels, rig)
            self.assertEqual(self.render(stage, "--time", 2).rgb.max() == 0, is_dark)


class Panes(MadeSceneTest):
    def test_a_light_that_is_a_rounding_behind_one_counts_once(self):
        scene = Gltf().add(made_scenes.square(), pane(), scale(20))
        for height in (-4e-6, -1e-6, -2e-7, -5e-8, 0):
            shape = {"center": [0, height, 0], "edge_u": [8, 0, 0], "edge_v": [0, 0, -8]}
            light = {"type": "rectangle", "radiance": 1, "opaque": False} | shape
            view = camera((0, 3, 3), (0, 0, 0), fov=10)
            found = self.render(scene, lights=[light], camera=view, resolution=(8, 8), spp=64, bounces=3)
            self.assertAlmostEqual(found["G"].mean(), 1, delta=0.01)


class OnAFarm(FarmTest):
    def test_the_bits_are_those_of_one_machine(self):
        def sheet(height, edge_u, **more):
            shape = {"center": [0, height, 0], "edge_u": [edge_u, 0, 0], "edge_v": [0, 0, 4000]}
            return {"type": "rectangle", "radiance": 0.3, "opaque": False, "visible_to_camera": False} | shape | more

        # The first two lie back to back, so a ray may land on the dark one and take the other's light.
        lights = [sheet(12, -4000), sheet(12, 4000, group="a"), sheet(20, 4000, two_sided=True), {"type": "environment"}]
        self.start_farm(3)
        self.make_harbor(size="10MB")
        for bounces, fog in ((1, 0), (3, 0), (2, 0.002)):
            shot = {"lights": lights, "bounces": bounces, "fog": {"density": fog}, "resolution": [64, 36], "spp": 8}
            frame = ("baked", "--shot", self.write("shot.json", json.dumps(shot)), "--aovs", "light_groups")
            self.assert_farm_renders(frame, self.reference(*frame))


class InvisibleInPbrt(UsdTest):
    """pbrt's light with an alpha of zero is sampled, and no ray meets it."""

    def brightness(self, floor, alpha, shape='"disk" "float radius" 2', eye=1):
        view = f'LookAt 0 0 {eye} 0 0 0 0 1 0 Camera "perspective" "float fov" 1 WorldBegin'
        light = f'AttributeBegin Translate 0 0 2 Rotate 180 1 0 0 AreaLightSource "diffuse" Shape {shape} "float alpha" {alpha} AttributeEnd'
        scene = self.write("scene.pbrt", f'{view} {light} Material {floor} Shape "disk" "float radius" 9')
        return self.render(scene, bounces=1, spp=16).rgb.mean()

    def test_it_lights_a_floor_that_is_seen_through_it(self):
        for shape, share in (('"disk" "float radius" 2', 0.5), ('"sphere" "float radius" 1', 0.25)):
            self.assertAlmostEqual(self.brightness('"diffuse"', 0, shape, eye=5), 0.5 * share, delta=0.002)

    def test_it_makes_a_rough_highlight_and_is_in_no_mirror(self):
        rough, smooth = (f'"conductor" "float roughness" {roughness}' for roughness in (0.3, 0))
        self.assertAlmostEqual(self.brightness(rough, 0) / self.brightness(rough, 1), 1, delta=0.02)
        self.assertGreater(self.brightness(smooth, 1), 0.5)
        self.assertEqual(self.brightness(smooth, 0), 0)
