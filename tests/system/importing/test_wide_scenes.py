"""A detailed place that is very far from another looks as it does at zero, and a farm bakes and renders it alike."""

import json

import numpy
from harness import FerryTest, read_exr
from made_scenes import Gltf, MadeSceneTest, ball, camera, lambert, rotate, scale, square, translate
from test_bake import ground
from test_farm_bake import FarmBakeTest

FAR = (500_000.37, 4_000_000.21, -70_000.13)
BALL = 'Shape "sphere"\n'
SQUARE = 'Shape "trianglemesh" "point3 P" [-1 0 -1  1 0 -1  1 0 1  -1 0 1] "integer indices" [0 1 2 0 2 3]\n'
SUN = 'LightSource "distant" "point3 from" [1 2 1] "point3 to" [0 0 0] "rgb L" [3 3 3]\n'
GLOW = 'AreaLightSource "diffuse" "rgb L" [20 20 20]\n'


def block(*statements):
    return f"AttributeBegin {' '.join(statements)}AttributeEnd\n"


def placed(at, *statements):
    return block("Translate {!r} {!r} {!r}".format(*at), *statements)


FLOOR = block("Translate 0 -1 0 Scale 8 8 8", SQUARE)
LAMP = 'LightSource "point" "point3 from" [1.3 0 1] "rgb I" [2 2 2]\n'
HILLS = 'Shape "plymesh" "string filename" "hills.ply"\n'
PLACES = {
    "sun": SUN + FLOOR + BALL,
    "slope": SUN + block("Rotate 10 1 0 1", FLOOR, BALL),
    "small ball": SUN + FLOOR + placed((0, 0.8, 4), 'Shape "sphere" "float radius" 0.1\n'),
    "instance": SUN + FLOOR + block('Rotate 30 1 2 3 Scale 1 0.8 1 ObjectInstance "ball"\n'),
    "file": SUN + BALL + placed((0, -1, 0), 'Shape "plymesh" "string filename" "ground.ply"\n'),
    "lamp": LAMP + FLOOR + BALL,
    "sphere light": FLOOR + BALL + placed((1.4, -0.5, 0.7), GLOW, 'Shape "sphere" "float radius" 0.15\n'),
    "disk light": FLOOR + BALL + placed((1.4, 0.5, 0.7), GLOW, 'Rotate 90 1 0 0 Shape "disk" "float radius" 0.3\n'),
    "mesh light": FLOOR + BALL + placed((1.3, 0.3, 0.7), GLOW, "Scale 0.2 0.2 0.2", SQUARE),
    "baked light": FLOOR + BALL + placed((1.3, 0.3, 0.7), 'Scale 0.2 0.2 0.2 ObjectInstance "panel"\n'),
    "glass": SUN
    + FLOOR
    + block('Material "dielectric"', BALL)
    + placed((1, 1.5, 1), 'Material "thindielectric"', SQUARE),
}


def source(at, world, other=BALL):
    """`world` is seen from near `at`. There is also something just below zero."""
    x, y, z = at
    return f"""LookAt {x + 0.1!r} {y + 1.7!r} {z + 6.05!r}  {x!r} {y!r} {z!r}  0 1 0
        Camera "perspective" "float fov" 40
        WorldBegin
        ObjectBegin "ball" {BALL} ObjectEnd
        ObjectBegin "panel" {GLOW} {SQUARE} ObjectEnd
        {placed((0, -30, 0), other)} {world}"""


def hills_on_a_map(at, side=30):
    """A PLY file of doubles, which has that place in its own coordinates."""
    x, y, z = at
    cells = [(i, j) for j in range(side) for i in range(side)]
    points = [f"{x + i / 8 - 2!r} {y - 1 + (i * j % 5) / 50!r} {z + j / 8 - 2!r}\n" for i, j in cells]
    corners = [j * side + i for i, j in cells if max(i, j) < side - 1]
    return (
        f"ply\nformat ascii 1.0\nelement vertex {len(points)}\n"
        + "".join(f"property double {axis}\n" for axis in "xyz")
        + f"element face {2 * len(corners)}\nproperty list uchar int vertex_indices\nend_header\n"
        + "".join(points)
        + "".join(f"3 {a} {a + side} {a + 1}\n3 {a + 1} {a + side} {a + side + 1}\n" for a in corners)
    )


class Pictures(FerryTest):
    processors = 2

    def picture(self, at, world, other=BALL, **shot):
        self.write("ground.ply", ground(40))
        self.write("shot.json", json.dumps(shot))
        options = ("--shot", "shot.json", "--resolution", "64x64", "--spp", 32, "--threads", self.processors)
        self.ferry("render", self.write("a.pbrt", source(at, world, other)), *options, "-o", "out.exr")
        return read_exr(self.folder / "out.exr").rgb

    def assert_alike(self, far, near):
        self.assertGreater(near.mean(), 0.005)
        self.assertLess((abs(far - near).max(axis=-1) > 0.05).mean(), 0.002)
        self.assertAlmostEqual(far.mean() / near.mean(), 1, delta=0.003)

    def check(self, world, at=FAR):
        self.assert_alike(*(self.picture(place, placed(place, world)) for place in (at, (0, 0, 0))))

    def test_every_kind_of_light_and_geometry(self):
        for name, world in PLACES.items():
            with self.subTest(name):
                self.check(world)

    def test_a_file_whose_own_coordinates_are_far(self):
        def picture(at):
            self.write("hills.ply", hills_on_a_map(at))
            return self.picture(at, SUN + HILLS, other=BALL * 4)

        self.assert_alike(picture(FAR), picture((0, 0, 0)))

    def test_any_distance(self):
        for distance in (4e4, 4e5, 4e9):
            with self.subTest(distance):
                self.check(PLACES["lamp"], (distance / 8 + 0.37, distance + 0.21, 0))

    def test_fog_and_a_near_plane(self):
        def picture(at):
            fog = {"density": 0.2, "height": at[1] + 0.1}
            return self.picture(at, placed(at, PLACES["lamp"]), fog=fog, camera={"near_clip": 5.4})

        self.assert_alike(picture(FAR), picture((0, 0, 0)))

    def test_a_light_that_rays_go_through(self):
        def picture(at):
            light = {"type": "sphere", "center": numpy.add(at, (0.5, 0.3, 2)).tolist(), "radius": 0.4, "radiance": 2}
            return self.picture(at, placed(at, FLOOR, BALL), lights=[light | {"opaque": False}])

        self.assert_alike(picture(FAR), picture((0, 0, 0)))

    def test_a_light_with_no_geometry_near_it(self):
        lights = {
            "small mesh": placed((0.1, 1.5, 5.5), GLOW, "Rotate 70 1 0 0 Scale 0.04 0.04 0.04", SQUARE),
            "mesh": block(GLOW, "Rotate 70 1 0 0", SQUARE),
            "disk": block(GLOW, 'Shape "disk"\n'),
            "sphere": block(GLOW, BALL),
        }
        for name, light in lights.items():
            with self.subTest(name):
                self.check(light.replace('"diffuse"', '"diffuse" "bool twosided" true').replace("20", "0.5"))

    def test_a_small_light_over_a_floor_that_floats_hold(self):
        def picture(at):
            floor = placed((0, -1, 0), f"Scale {1 << 23} 1 {1 << 23}", SQUARE)
            light = placed((1.3, 0.3, 0.7), GLOW.replace("20", "500"), "Scale 0.04 0.04 0.04", SQUARE)
            return self.picture(at, floor + placed(at, light))

        # Both places are on the same triangle of the floor.
        self.assert_alike(picture((4_000_000.21, 0, 500_000.37)), picture((30, 0, 7)))

    def test_a_place_that_is_far_within_its_prototype(self):
        def picture(at):
            inside = BALL.replace("Shape", "Translate 0 -60 0 Shape")
            world = f'{SUN} ObjectBegin "both" {placed(at, FLOOR, BALL)} {inside} ObjectEnd ObjectInstance "both"'
            return self.picture(at, world)

        self.assert_alike(picture(FAR), picture((0, 0, 0)))

    def test_a_far_prototype_that_its_instance_brings_back(self):
        def picture(at):
            back = placed([-x for x in at], 'ObjectInstance "tile"\n')
            return self.picture((0, 0, 0), f'{SUN} ObjectBegin "tile" {placed(at, FLOOR, BALL)} ObjectEnd {back}')

        self.assert_alike(picture(FAR), picture((0, 0, 0)))

    def test_a_speck_that_is_near_its_prototypes_zero(self):
        def picture(at):
            speck = block("Scale 0.001 0.001 0.001", placed([1000 * x for x in at], BALL))
            back = block("Scale 1000 1000 1000", placed([-x for x in at], 'ObjectInstance "tile"\n'))
            return self.picture((0, 0, 0), f'{SUN} ObjectBegin "tile" {speck} ObjectEnd {back}')

        self.assert_alike(picture((1000, 1000, 1000)), picture((0, 0, 0)))

    def test_a_floor_that_reaches_from_one_place_to_the_other(self):
        def picture(at, side):
            floor = placed((0, at[1] - 1, 0), f"Scale {side} 1 {side}", SQUARE)
            return self.picture(at, SUN + floor + placed(at, BALL))

        self.assert_alike(picture((4_000_000.21, 0, 500_000.37), 1 << 23), picture((0, 0, 0), 1 << 23))

    def test_the_place_at_zero_if_the_origin_has_gone_to_the_other(self):
        many = placed(FAR, "Scale 0.1 0.1 0.1", 'Shape "plymesh" "string filename" "fine.ply"\n')
        self.write("fine.ply", ground(100))
        world = SUN + block("Rotate 10 1 0 1", FLOOR, "Rotate 40 1 0 0", SQUARE)
        self.assert_alike(self.picture((0, 0, 0), world + many, SQUARE), self.picture((0, 0, 0), world, SQUARE))

    def test_thousands_of_places(self):
        others = numpy.random.default_rng(1).uniform(-4e6, 0, (3000, 3)).tolist()
        world = placed(FAR, PLACES["sun"]) + "".join(placed(at, SQUARE) for at in others)
        self.assert_alike(self.picture(FAR, world), self.picture((0, 0, 0), PLACES["sun"]))

    def test_a_speck_among_thousands_of_places(self):
        def triangles(at):
            others = numpy.random.default_rng(1).uniform(-3000, 3000, (3000, 3)).tolist()
            world = placed(at, "Scale 1e-5 1e-5 1e-5", BALL) + "".join(placed(other, SQUARE) for other in others)
            return json.loads(self.ferry("info", self.write("a.pbrt", source(at, world)), "--json").stdout)["triangles"]

        self.assertEqual(triangles((2000.3, 1100.7, 1500.1)), triangles((0, 0, 0)))

    def test_no_triangle_is_lost(self):
        def triangles(at):
            path = self.write("a.pbrt", source(at, placed(at, 'Shape "sphere" "float radius" 0.1\n')))
            return json.loads(self.ferry("info", path, "--json").stdout)["triangles"]

        self.assertEqual(triangles((4e6, 4e6, 4e6)), triangles((5, 40, 0)))


class ClosedForms(MadeSceneTest):
    def assert_lamp_lights_a_vast_floor(self, at, lamp, eye_height=3):
        """By the inverse square and the cosine, from half a unit up."""
        view = camera(numpy.add(at, (0, eye_height, 0)), at, up=(0, 0, -1), orthographic_height=1)
        lamp = lamp | {"position": numpy.add(at, (0, 0.5, 0)), "intensity": 1}
        shot = {"filter": {"shape": "box", "radius": 0}, "resolution": (32, 32), "spp": 1, "bounces": 1}
        found = self.render(Gltf().add(square(), lambert(1), scale(1 << 23)), lights=[lamp], camera=view, **shot)
        across = (numpy.arange(32) + 0.5) / 32 - 0.5
        squared_distance = across[:, None] ** 2 + across**2 + 0.25
        numpy.testing.assert_allclose(found["G"], 0.5 / squared_distance**1.5 / numpy.pi, 1e-3)

    def test_a_vast_floor_on_its_diagonal_and_off_it(self):
        for at in ((0.11, 0, 0.07), (1000.11, 0, 125.07)):
            with self.subTest(at):
                self.assert_lamp_lights_a_vast_floor(at, {"type": "point"})

    def test_a_far_lamp_with_no_detail_near_it(self):
        spot = {"type": "spot", "direction": [0, -1, 0], "inner_angle": 80, "outer_angle": 85}
        for lamp in ({"type": "point"}, spot):
            for eye_height in (3, 0.5):
                with self.subTest(lamp["type"], eye_height=eye_height):
                    self.assert_lamp_lights_a_vast_floor((4_000_000.11, 0, 500_000.07), lamp, eye_height)

    def test_of_two_surfaces_in_one_place_one_is_seen_in_full_light(self):
        """Rounding decides which. Neither shades the other, in a wide scene or in any other."""
        for at in ((0, 0, 0), (30.37, 4, 0), FAR):
            for degrees, instanced in ((0, False), (25, False), (25, True)):
                with self.subTest(at, degrees=degrees, instanced=instanced):
                    place = translate(*at) @ rotate(degrees, 1, 0, 2)
                    scene = Gltf().add(ball(), lambert(0), translate(0, -50, 0))
                    scene.add(square(3), lambert((1, 0, 0)), place @ scale(4))
                    rug = place @ translate(0.3, 0, 0.1) @ rotate(20, 0, 1, 0) @ scale(2)
                    scene.add(square(2), lambert((0, 1, 0)), rug, instanced=instanced)
                    sun = {"type": "distant", "direction": place[:3, :3] @ (0.8, -0.6, 0), "irradiance": numpy.pi}
                    view = camera((0, 4, 2), (0, 0, 0), where=place, fov=20)
                    found = self.render(scene, lights=[sun], camera=view, resolution=(32, 32), spp=4, bounces=1)
                    numpy.testing.assert_allclose(found["R"] + found["G"], 0.6, 1e-3)


class Specks(FerryTest):
    """What one minute mesh needs is not spent on all the others."""

    def instances(self, world):
        return json.loads(self.ferry("info", self.write("a.pbrt", "WorldBegin " + world), "--json").stdout)["instances"]

    def props(self, count, side):
        places = numpy.random.default_rng(1).uniform(0, side, (count, 3)).tolist()
        return "".join(placed(at, SQUARE) for at in places) + placed((2000, 1, 1500), "Scale 1e-5 1 1e-5", SQUARE)

    def test_in_a_city(self):
        self.assertIn(self.instances(self.props(5000, 3000)), range(1, 1100))

    def test_a_city_divides_as_finely_as_without_it(self):
        def regions(speck):
            plots = "".join(placed((200 * (n % 10), 0, 200 * (n // 10)), plot) for n in range(100))
            self.ferry("bake", self.write("a.pbrt", f"WorldBegin {plots} {speck}"), "-o", "baked", "--threads", 2)
            return json.loads(self.ferry("info", "baked", "--json").stdout)["regions"]

        self.write("ground.ply", ground(30))
        plot = 'Shape "plymesh" "string filename" "ground.ply"\n'
        self.assertGreaterEqual(regions(self.props(0, 0)), regions(""))

    def test_in_a_prototype(self):
        houses = "".join(placed((3000 * number, 0, 0), 'ObjectInstance "house"\n') for number in range(10))
        self.assertEqual(self.instances(f'ObjectBegin "house" {self.props(300, 2500)} ObjectEnd {houses}'), 20)


class OnAFarm(FarmBakeTest):
    def test_readers_and_workers_bake_the_same_scene(self):
        self.start_farm(3)
        self.write("ground.ply", ground(40))
        far_within = f'ObjectBegin "both" {placed(FAR, "Translate 3 0 0", PLACES["file"][len(SUN) :])} ObjectEnd\n'
        world = "".join(placed(FAR, PLACES[name]) for name in ("file", "instance", "baked light"))
        world += far_within + 'ObjectInstance "both"\n' + placed((-6, 0, 0), 'ObjectInstance "both"\n')
        path = self.write("a.pbrt", source(FAR, world))
        options = ("--region-size", "32KB")
        pushes = [self.start("push", path, "--reader", f"{number}/2", *options) for number in range(2)]
        for push in pushes:
            self.assert_is_the_scene(push.communicate(timeout=self.timeout)[0], path, *options)

        # The files are as they were, but their anchors are not.
        path.write_text(path.read_text() + placed(FAR, 'Shape "sphere" "float radius" 0.001\n'))
        self.assert_is_the_scene(self.ferry("push", path, *options).stdout, path, *options)

    def test_a_file_whose_own_coordinates_are_far_is_pushed_as_it_is_baked(self):
        self.start_farm(2)
        self.write("hills.ply", hills_on_a_map(FAR))
        in_an_object = f'ObjectBegin "both" {BALL} {HILLS} ObjectEnd ObjectInstance "both"\n'
        brought_back = placed([-place for place in FAR], HILLS) + placed(FAR, BALL)
        for world in (HILLS, in_an_object, brought_back):
            with self.subTest(world):
                path = self.write("a.pbrt", source(FAR, world, other=BALL * 4))
                self.assert_is_the_scene(self.ferry("push", path).stdout, path)
