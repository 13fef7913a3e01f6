"""Fog, against closed forms, quadrature and Mitsuba."""

import json
import math
import subprocess

import numpy
from farm import SharedFarmTest
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, ball, camera, cube, lambert, moved, rotate, scale, square, translate
from test_direct_light import unit
from test_panes import pane

SHARP = {"shape": "box", "radius": 0}
SIDE = 8
DEPTH = 10  # From the camera to the wall.
UNIFORM = {"density": 0.15, "height": 99, "color": [1, 0.8, 1], "anisotropy": 0.5}
LAYER = UNIFORM | {"height": 0.6}
MIST = UNIFORM | {"height": -0.4, "falloff": 0.9, "density": 0.3}


def wall(material=lambert(0)):
    """It ends the camera's rays, and is too small to shade much else."""
    return Gltf().add(square(), material, translate(0, 0, -DEPTH) @ rotate(90, 1, 0, 0))


def density(fog, points):
    above = numpy.maximum(points[..., 1] - fog["height"], 0)
    return fog["density"] * numpy.exp(-above / fog.get("falloff", 1e-30))


def through(fog, start, end, steps=64):
    """By the midpoint rule."""
    shares = (numpy.arange(steps) + 0.5) / steps
    points = start[..., None, :] + (end - start)[..., None, :] * shares[:, None]
    return numpy.exp(-density(fog, points).mean(-1) * numpy.linalg.norm(end - start, axis=-1))


def scattered_once(fog, position, pattern=lambda direction, points: 1):
    """The green that each pixel gets from a lamp of intensity one. `pattern` shapes its light."""
    centres = (numpy.arange(SIDE) + 0.5) / SIDE * 2 - 1
    steps = 400
    x, y, t = numpy.meshgrid(centres, -centres, (numpy.arange(steps) + 0.5) / steps * DEPTH)
    points = numpy.stack([x, y, -t], -1)
    to_lamp = position - points
    g = fog["anisotropy"]
    phase = (1 - g * g) / (4 * math.pi * (1 + g * g + 2 * g * unit(to_lamp)[..., 2]) ** 1.5)
    light = pattern(-unit(to_lamp), points) / (to_lamp**2).sum(-1) * through(fog, points, points + to_lamp)
    here = density(fog, points)
    return fog["color"][1] * DEPTH * (here * numpy.exp(-here * t) * phase * light).mean(-1)


class FogTest(MadeSceneTest):
    def look(self, scene, fog, *lights, **shot):
        """With level, parallel rays, from y = 1 at the top of the picture to -1."""
        view = camera((0, 0, 0), (0, 0, -1), orthographic_height=2)
        shot = {"resolution": (SIDE, SIDE), "filter": SHARP, "bounces": 1, "spp": 2048, "camera": view} | shot
        return self.render(scene, fog=fog, lights=lights, **shot)


class SingleScattering(FogTest):
    def test_it_dims_what_lies_behind_it_with_no_noise(self):
        glowing = Gltf().add(square(), lambert(0, 1), translate(0, 0, -DEPTH) @ rotate(90, 1, 0, 0) @ scale(50))
        for fog in (UNIFORM, LAYER, MIST):
            for start, end in ((0, 0), (3, 3), (-2, 4), (4, -2)):
                with self.subTest(fog, start=start, end=end):
                    start, end = numpy.array([0, start, 0]), numpy.array([1, end, -DEPTH])
                    view = camera(start, end)
                    found = self.look(glowing, fog | {"color": 0}, camera=view, resolution=(1, 1), spp=1)
                    self.assertAlmostEqual(found["G"][0, 0], through(fog, start, end, 100_000), delta=1e-4)

    def test_by_default_it_fills_the_scene_to_its_top_along_up(self):
        scene = wall(lambert(0, 1))
        found = self.look(scene, {"density": 0.1, "color": 0}, spp=1)["G"]
        numpy.testing.assert_allclose(found, math.exp(-1), 1e-4)
        sideways = {"density": 0.1, "color": 0, "up": [1, 0, 0], "height": 0}
        found = self.look(scene, sideways, spp=1)["G"]
        numpy.testing.assert_allclose(found[0], 4 * [math.exp(-1)] + 4 * [1], 1e-4)

    def test_its_default_top_is_the_same_whether_or_not_a_mesh_is_instanced(self):
        def seen(instanced):
            """Above the wall is a ball, whose box is higher than it once it is turned."""
            place = translate(0, 2, -DEPTH) @ rotate(45, 0, 0, 1)
            scene = wall(lambert(0, 1)).add(ball(), lambert(0), place, instanced=instanced)
            view = camera((0, 4, 0), (0, 0, -DEPTH))
            return self.look(scene, {"density": 0.1, "color": 0}, camera=view, resolution=(1, 1), spp=1)["G"][0, 0]

        flat, instanced = seen(False), seen(True)
        self.assertAlmostEqual(flat, math.exp(-0.1 * math.hypot(4, DEPTH) * 3 / 4), delta=0.005)
        self.assertAlmostEqual(instanced, flat, delta=0.005)

    def default_top(self, shape, place, instanced, up=(0, 1, 0)):
        """Along `up`, from the light that reaches a camera over a lit floor, beside the shape."""
        up = unit(numpy.array(up, float))
        floor = Gltf().add(square(), lambert(0, 1), scale(0.01))
        scene = floor.add(shape, lambert(0), translate(*(9 * up + (0, 0, 6))) @ place, instanced=instanced)
        view = camera(30 * up, (0, 0, 0), up=(0, 0, 1), orthographic_height=1e-3)
        found = self.look(scene, {"density": 0.1, "color": 0, "up": up}, camera=view, resolution=(1, 1), spp=1)
        return -10 * math.log(found["G"][0, 0]) - 9

    def test_its_default_top_is_exact_however_a_ball_or_up_is_turned(self):
        turned = self.default_top(ball(), rotate(22, 0, 0, 1), True)
        slanted = self.default_top(ball(), numpy.eye(4), False, up=(1, 1, 0))
        for top in (turned, slanted):
            self.assertGreater(top, 0.98)
            self.assertLess(top, 1.01)

    def test_its_default_top_is_that_of_the_highest_vertex(self):
        random = numpy.random.default_rng(1)
        rod = cube()
        rod.positions = moved(rotate(35, 1, 2, 3) @ scale(3, 0.02, 0.02), rod.positions)
        for up in [(0, 1, 0), *random.uniform((-1, 0.3, 0), (1, 1, 0), (3, 3))]:
            place = rotate(random.uniform(0, 360), *random.normal(size=3)) @ scale(-1, 1, 1)
            for shape, most_short in ((cube(), 0), (rod, 0), (ball(), 0), (ball(150), 0.005)):
                highest = (moved(place, shape.positions) @ unit(numpy.array(up, float))).max()
                for instanced in (False, True):
                    top = self.default_top(shape, place, instanced, up)
                    self.assertLess(top, highest + 1e-3)
                    self.assertGreater(top, highest - most_short - 1e-3)

    def test_its_default_top_is_not_raised_by_a_vast_floor(self):
        scene = Gltf().add(square(), lambert(0, 1), scale(8e6)).add(cube(), lambert(0), translate(5, 1, 0))
        view = camera((0, 30, 0), (0, 0, 0), up=(0, 0, 1), orthographic_height=1e-3)
        found = self.look(scene, {"density": 0.1, "color": 0}, camera=view, resolution=(1, 1), spp=1)
        self.assertAlmostEqual(found["G"][0, 0], math.exp(-0.2), delta=1e-4)

    def test_a_lamp_has_a_halo(self):
        lamp = numpy.array([0.25, 0.25, -4])
        for fog in (UNIFORM, LAYER, MIST):
            with self.subTest(fog):
                found = self.look(wall(), fog, {"type": "point", "position": lamp, "intensity": 1})
                numpy.testing.assert_allclose(found["G"], scattered_once(fog, lamp), 0.01, 1e-6)

    def test_a_few_samples_find_a_halo_even_among_many_lamps(self):
        """With an even choice of lamp, the error among 401 would be five."""
        near = numpy.array([0.25, 0.25, -7])
        far = [[x, -20, z] for x in range(-50, 50, 5) for z in range(-50, 50, 5)]
        for places, most_error in (([near], 0.1), ([near, *far], 0.5)):
            lamps = [{"type": "point", "position": place, "intensity": 1} for place in places]
            found = self.look(wall(), UNIFORM, *lamps, spp=16)["G"]
            self.assertLess(numpy.sqrt(((found / scattered_once(UNIFORM, near) - 1) ** 2).mean()), most_error)

    def test_a_spot_light_has_a_shaft_and_a_card_cuts_a_shadow_in_it(self):
        lamp = numpy.array([0.1, 3, -4])
        spot = {"type": "spot", "position": lamp, "intensity": 1, "inner_angle": 10, "outer_angle": 15}
        scene = wall().add(square(), lambert(0), translate(-0.9, 2, -4))

        def pattern(direction, points):
            inner, outer = (math.cos(math.radians(angle)) for angle in (10, 15))
            t = numpy.clip((-direction[..., 1] - outer) / (inner - outer), 0, 1)
            return t * t * (3 - 2 * t) * (points[..., 0] > lamp[0])

        expected = scattered_once(MIST, lamp, pattern)
        found = self.look(scene, MIST, spot, spp=64)["G"]
        numpy.testing.assert_allclose(found, expected, atol=0.03 * expected.max())

    def test_small_area_lights_act_as_lamps_and_are_counted_once(self):
        lamp = numpy.array([0.2, 2, -4])
        ball = {"type": "sphere", "center": lamp, "radius": 0.05, "radiance": 1 / (math.pi * 0.05**2)}
        found = self.look(wall(), UNIFORM, ball)["G"]
        numpy.testing.assert_allclose(found, scattered_once(UNIFORM, lamp), 0.02)
        panel = wall().add(square(), lambert(0, 100), translate(*lamp) @ rotate(180, 1, 0, 0) @ scale(0.05))
        expected = scattered_once(UNIFORM, lamp, lambda direction, _: -direction[..., 1])
        numpy.testing.assert_allclose(self.look(panel, UNIFORM)["G"], expected, 0.02)

    def test_a_ray_that_meets_nothing_scatters_the_sun(self):
        """Looking down on a deep layer, the integral is phase x mu / (mu + 1), for a sun at the cosine mu."""
        sun = {"type": "distant", "direction": [0.6, -0.8, 0], "irradiance": 1}
        view = camera((50, 9, 0), (50, 0, 0), (0, 0, 1), orthographic_height=1)
        phase = 0.75 / (4 * math.pi * (1.25 + 0.8) ** 1.5)
        for fog in (LAYER, MIST):
            found = self.look(wall(), fog, sun, camera=view, spp=256)["R"]
            numpy.testing.assert_allclose(found, phase * 0.8 / 1.8, 0.01)

    def test_a_light_can_be_kept_out_of_the_fog(self):
        lamp = {"type": "point", "position": [0, 0.25, -4], "intensity": 1}
        self.assertEqual(self.look(wall(), UNIFORM, lamp | {"illuminates": ["!fog"]}, spp=4)["G"].max(), 0)


MITSUBA = """
import json, sys
import mitsuba as mi
mi.set_variant("scalar_rgb")
T = mi.ScalarTransform4f
fog = {"type": "homogeneous", "sigma_t": 0.4, "albedo": {"type": "rgb", "value": [0.95, 0.8, 0.5]},
       "phase": {"type": "hg", "g": 0.6}}
grey = {"type": "diffuse", "reflectance": 0.6}
scene = mi.load_dict({
    "type": "scene",
    "integrator": {"type": "volpath", "max_depth": int(sys.argv[1]) + 1},
    "sensor": {"type": "perspective", "fov": 40, "to_world": T().look_at([0, 4, 6], [0, 0, 0], [0, 1, 0]),
               "film": {"type": "hdrfilm", "width": 8, "height": 8, "rfilter": {"type": "box"}}},
    "layer": {"type": "cube", "to_world": T().translate([0, -48, 0]).scale([500, 50, 500]),
              "bsdf": {"type": "null"}, "interior": fog},
    "floor": {"type": "rectangle", "to_world": T().rotate([1, 0, 0], -90).scale(3), "bsdf": grey},
    "block": {"type": "cube", "to_world": T().translate([-1, 1, 0]).scale(0.5), "bsdf": grey},
    "sky": {"type": "constant", "radiance": 0.2},
    "sun": {"type": "directional", "direction": [1, -1, 1], "irradiance": 2},
    "ball": {"type": "sphere", "center": [1, 3.5, -2], "radius": 0.5, "bsdf": {"type": "diffuse", "reflectance": 0},
             "emitter": {"type": "area", "radiance": 20}},
})
print(json.dumps(mi.render(scene, spp=16384).numpy().tolist()))
"""


class MultipleScattering(FogTest):
    def test_white_fog_over_a_white_floor_vanishes_under_a_white_sky(self):
        floor = Gltf().add(square(), lambert(1), scale(999))
        for fog in ({"height": 2, "anisotropy": 0.8}, {"falloff": 2, "anisotropy": -0.3}):
            with self.subTest(fog):
                view = camera((0, 1, 0), (0, 1, -1), fov=120)
                found = self.look(floor, fog | {"density": 0.3}, {"type": "environment"}, camera=view, bounces=64)["G"]
                self.assertAlmostEqual(found.mean(), 1, delta=0.005)

    def test_it_agrees_with_mitsuba(self):
        said = subprocess.check_output([self.wheel_python("mitsuba"), "-c", MITSUBA, "32"], text=True)
        expected = numpy.array(json.loads(said.splitlines()[-1]))
        scene = Gltf().add(square(), lambert(0.6), scale(3))
        scene.add(cube(), lambert(0.6), translate(-1, 1, 0) @ scale(0.5))
        found = self.look(
            scene,
            {"density": 0.4, "height": 2, "color": [0.95, 0.8, 0.5], "anisotropy": 0.6},
            {"type": "environment", "radiance": 0.2},
            {"type": "distant", "direction": [1, -1, 1], "irradiance": 2},
            {"type": "sphere", "center": [1, 3.5, -2], "radius": 0.5, "radiance": 20},
            camera=camera((0, 4, 6), (0, 0, 0), fov=40),
            filter={"shape": "box", "radius": 0.5},
            bounces=32,
            spp=8192,
        ).rgb
        print("over Mitsuba's:", found.mean((0, 1)) / expected.mean((0, 1)), abs(found / expected - 1).max())
        numpy.testing.assert_allclose(found.mean((0, 1)), expected.mean((0, 1)), 0.01)
        numpy.testing.assert_allclose(found, expected, 0.08)


class FogOnAFarm(SharedFarmTest, MadeSceneTest):
    def assert_same_on_farm(self, *frame):
        reference = self.reference(*frame)
        self.use_farm("off")
        stats = self.assert_farm_renders(frame, reference)
        self.assertGreater(stats["hops"], stats["paths"] / 2)
        self.use_farm("on")
        self.assert_farm_renders(frame, reference)
        return read_exr(self.folder / reference)

    def test_the_street_in_mist(self):
        fog = {"density": 0.02, "falloff": 15, "anisotropy": 0.4}
        shot = self.write("shot.json", json.dumps({"base": "street", "fog": fog, "aovs": ["light_groups"]}))
        self.assert_same_on_farm(self.make_harbor(), "--shot", shot, "--resolution", "96x54", "--spp", 16)

    def test_rays_in_the_open_wait_for_the_texture_of_a_light_behind_a_pane(self):
        scene = Gltf().add(square(32), lambert(0.5), scale(2)).add(square(16), pane(0.8), translate(0, 2, 0))
        glow = lambert(0, 9) | {"emissiveTexture": scene.texture(numpy.random.default_rng(1).integers(0, 255, (512, 512, 3)))}
        scene.add(square(4), glow, translate(0, 3, 0) @ rotate(180, 1, 0, 0))
        self.ferry("bake", scene.write(self.folder), "-o", "cut", "--region-size", "8KB")
        shot = self.write_shot(fog={"density": 0.2}, camera=camera((0, 1, 6), (0, 1, 0)), bounces=3)
        image = self.assert_same_on_farm("cut", "--shot", shot, "--resolution", "96x64", "--spp", 8)
        self.assertGreater(image["G"][image["A"] == 0].mean(), 0.01)
