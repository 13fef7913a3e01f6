"""How a scene is organised changes no light. Each test draws its cases from a seeded generator."""

import itertools
import random

import numpy

from usd_stages import BINDS, CAMERA, UsdTest, at, bound, material, prim, square

CENTRE = (4, 2, 0)
FACES = [0, 1, 3, 2, 4, 6, 7, 5, 0, 4, 5, 1, 2, 3, 7, 6, 0, 2, 6, 4, 1, 5, 7, 3]
GROUP = 'string inputs:lightGroup = "neon"'
INVISIBLE = 'token visibility = "invisible"'


def surface(name, *inputs):
    return material(name, "ND_standard_surface_surfaceshader", *inputs)


GREY = surface("grey", "float base = 0.6", "float specular = 0")
SKY = prim("DomeLight", "sky", "float inputs:intensity = 1")


def wall(look="/grey"):
    return square("wall", -4, -6, bound(look), size=16)


def posed(**operations):
    """A dict is of time samples."""
    lines = [
        f"{'double' if name.startswith('rotate') else 'double3'} xformOp:{name}{'.timeSamples' * isinstance(value, dict)} = {value}"
        for name, value in operations.items()
    ]
    return "\n".join([*lines, f"uniform token[] xformOpOrder = {[f'xformOp:{name}' for name in operations]}"])


def mesh(name, points, corners, *body, schemas=()):
    shape = f"point3f[] points = {points}\nint[] faceVertexCounts = {[4] * (len(corners) // 4)}\nint[] faceVertexIndices = {corners}"
    metadata = f"prepend apiSchemas = {['MaterialBindingAPI', *schemas]}"
    return prim("Mesh", name, shape, 'uniform token subdivisionScheme = "none"', *body, metadata=metadata)


def box(name, low, high, *body, **options):
    return mesh(name, list(itertools.product(*zip(low, high, strict=True))), FACES, *body, **options)


def card(name, half, z, *body, **options):
    return mesh(name, [(-half, -half, z), (half, -half, z), (half, half, z), (-half, half, z)], [0, 1, 2, 3], *body, **options)


def grey_faces(indices):
    family = 'uniform token elementType = "face"\nuniform token familyName = "materialBind"'
    return prim("GeomSubset", "back", family, f"int[] indices = {indices}", bound("/grey"), metadata=BINDS)


def copy_of(path, *body, name="one", instanceable=False):
    return prim("Xform", name, *body, metadata=f"references = <{path}>\ninstanceable = {str(instanceable).lower()}")


def instancer(prototype, *body, positions="positions = [(0, 0, 0)]"):
    return prim("PointInstancer", "crowd", "int[] protoIndices = [0]", f"point3f[] {positions}", f"rel prototypes = <{prototype}>", *body)


def ways_to_place(pose):
    """Of /asset. Each has the name of the object that it makes of that, and its prims. The first is a plain reference."""
    one, elsewhere = copy_of("/asset"), at(30, 20, 10)

    def nested(inner):
        return [prim("Xform", "nest", inner, specifier="class"), copy_of("/nest", pose, instanceable=True)]

    return {
        "a reference": ("/one/*", [copy_of("/asset", pose)]),
        "an instance": ("/one", [copy_of("/asset", pose, instanceable=True)]),
        "a prototype": ("/crowd", [instancer("one", pose, one)]),
        "in an over": ("/crowd", [instancer("/library/one", pose), prim("Xform", "library", elsewhere, one, specifier="over")]),
        "in a hidden scope": ("/crowd", [instancer("/library/one", pose), prim("Scope", "library", INVISIBLE, one)]),
        "a nest": ("/one", nested(instancer("one", copy_of("/asset", instanceable=True)))),
    }


def some_course(draw, turns=25):
    """It passes through the middle of the view at frame 1."""
    x, y = draw.uniform(0.3, 1), draw.uniform(-0.5, 0.5)
    angles = {name: draw.uniform(0.3, 1) * turns for name in ("rotateZ", "rotateX")}
    return posed(translate={0: (4 - x, 2 - y, 0), 2: (4 + x, 2 + y, 0)}, **{name: {0: -angle, 2: angle} for name, angle in angles.items()})


def some_shutter(draw):
    return draw.choice([(-0.25, 0.25), (0, 0.5), (-0.5, 0.5), (0, 1)])


class OrganisationTest(UsdTest):
    def setUp(self):
        super().setUp()
        self.draw = random.Random(self.id().rpartition(".")[2])

    def animated(self, *prims, shutter=(0, 0)):
        camera = CAMERA.replace("token proj", f"double shutter:open = {shutter[0]}\ndouble shutter:close = {shutter[1]}\ntoken proj")
        return self.layer("stage.usda", camera, GREY, *prims, metadata="startTimeCode = 1\nendTimeCode = 2")

    def picture(self, stage, **shot):
        image = self.render(stage, **{"resolution": [32, 16], "spp": 64, "bounces": 2} | shot)
        return numpy.stack([image["G"], image["A"]])

    def assert_alike(self, found, expected, tolerance=0.03):
        """In blocks of pixels, as a share of the whole picture's light and of its alpha."""
        gaps = abs((found - expected).reshape(2, 4, 4, 8, 4).mean(axis=(2, 4))).mean(axis=(1, 2))
        numpy.testing.assert_array_less(gaps, tolerance * expected.mean(axis=(1, 2)) + 1e-6)

    def assert_alike_every_way(self, parts, pose, *around, shutter=(0, 0), **shot):
        asset, expected = prim("Xform", "asset", *parts, specifier="class"), None
        for way, (_, prims) in ways_to_place(pose).items():
            found = self.picture(self.animated(asset, *around, *prims, shutter=shutter), **shot)
            expected = found if expected is None else expected
            with self.subTest(way):
                self.assertGreater(found[0].mean(), 0.005)
                self.assert_alike(found, expected)


class Assets(OrganisationTest):
    def skin(self, weight="float subsurface = 1", *nodes):
        inputs = "float specular = 0", "color3f subsurface_color = (0.9, 0.9, 0.9)", f"float subsurface_scale = {self.draw.uniform(0.1, 0.3)}"
        return material("skin", "ND_standard_surface_surfaceshader", weight, *inputs, nodes=nodes)

    def body(self, look, *body):
        return box("body", (-2, -1.5, -1), (2, 1.5, 0), bound(look), *body)

    def lining(self, look, *body):
        return card("lining", 1.4, 0, bound(look), posed(translate=(0, 0, -self.draw.uniform(0.03, 0.15)), rotateX=180), *body)

    def test_only_its_own_mesh_bounds_a_walk(self):
        thin = box("ear", (2.2, -1.5, -0.1), (3.8, 1.5, 0), bound("/skin"), grey_faces([4]))
        sun = prim("DistantLight", "sun", "float inputs:intensity = 2\nbool inputs:normalize = 1")
        self.assert_alike_every_way([self.body("/skin"), self.lining("/grey"), thin], at(*CENTRE), self.skin(), sun)

    def test_the_same_holds_for_a_shots_subsurface(self):
        wax = [{"name": "/wax", "subsurface_weight": 1, "subsurface_color": 0.9, "subsurface_radius": 0.2}]
        self.assert_alike_every_way([self.body("/wax"), self.lining("/grey")], at(*CENTRE), surface("wax"), SKY, materials=wax)

    def test_each_prim_keeps_its_scale_of_blur(self):
        scales = 0, self.draw.uniform(0.2, 0.6), self.draw.uniform(1.5, 2)
        parts = [
            card(f"card{x}", 0.4, 0, at(2 * x - 2, 0), f"float motion:blurScale = {scale}", schemas=["MotionAPI"]) for x, scale in enumerate(scales)
        ]
        parts.append(card("plain", 0.3, 0, at(0, 1.2)))
        self.assert_alike_every_way(parts, some_course(self.draw), SKY, shutter=(-0.5, 0.5), transparent_sky=True)
        asset = prim("Xform", "asset", *parts, specifier="class")
        by_positions = instancer("one", copy_of("/asset"), positions="positions.timeSamples = {0: [(3, 2, 0)], 2: [(5, 2, 0)]}")
        plain = copy_of("/asset", posed(translate={0: (3, 2, 0), 2: (5, 2, 0)}))
        self.assert_alike(*(self.picture(self.animated(asset, SKY, way, shutter=(-0.5, 0.5)), transparent_sky=True) for way in (by_positions, plain)))

    def test_a_groom_is_as_thick_if_it_travels(self):
        for count, shutter in (64, (0, 0)), (64, (0, 0.5)), (2, (0, 0.5)):
            points = [(x / 16 - 1, y / (count - 1) * 2 - 1, 0) for x in range(32) for y in range(count)]
            strands = f'uniform token type = "linear"\nint[] curveVertexCounts = {[count] * 32}\npoint3f[] points = {points}'
            scale = self.draw.uniform(1, 2), self.draw.uniform(1, 2), self.draw.choice([0.3, 6])
            rest = {"rotateZ": self.draw.uniform(0, 360), "scale": scale, "rotateY": self.draw.uniform(-10, 10)}
            coverage = []
            for place in CENTRE, {1: CENTRE, 2: (4, 2, 1)}:
                groom = prim("BasisCurves", "groom", strands, 'float[] widths = [0.015] (interpolation = "constant")', posed(translate=place, **rest))
                coverage.append(self.picture(self.animated(groom, SKY, shutter=shutter), transparent_sky=True, bounces=0)[1].mean())
            with self.subTest(count=count, shutter=shutter):
                self.assertAlmostEqual(coverage[1] / coverage[0], 1, delta=0.02)


class Lamps(OrganisationTest):
    def lamp(self, *body):
        return prim("SphereLight", "lamp", "float inputs:intensity = 100\nfloat inputs:radius = 0.2", at(0, 0, 3), *body)

    def rod(self, name):
        return prim("PxrRodLightFilter", name, posed(translate=tuple(self.draw.uniform(-1, 1) for _ in range(3)), rotateZ=self.draw.uniform(0, 90)))

    def test_a_blocker_stands_where_its_own_prim_does_at_the_frame(self):
        for is_mesh in False, True:
            filters = "rel light:filters = [</asset/rod>, </in_set>]"
            light = card("lamp", 0.3, 3, filters, schemas=["MeshLightAPI"]) if is_mesh else self.lamp(filters)
            asset, in_set = prim("Xform", "asset", light, self.rod("rod"), specifier="class"), self.rod("in_set")
            shutter, expected = some_shutter(self.draw), None
            for way, (_, prims) in ways_to_place(some_course(self.draw)).items():
                with self.subTest(way, is_mesh=is_mesh):
                    [placed] = self.shot(self.animated(asset, in_set, wall(), *prims, shutter=shutter))["lights"]
                    found = [[one["center"], *one["matrix"]] for one in placed["blockers"]]
                    expected = expected or found
                    self.assertEqual(len(found), 2)
                    numpy.testing.assert_allclose(found, expected, atol=1e-6)

    def test_a_link_within_a_prototype_is_never_dropped(self):
        shade = box("shade", (-0.3, -0.3, 2.7), (0.3, 0.3, 3.3))
        asset = prim("Xform", "asset", shade, card("foot", 0.1, 0.1), self.lamp("rel collection:shadowLink:excludes = <../shade>"), specifier="class")
        for way, (_, prims) in list(ways_to_place(at(*CENTRE)).items())[1:]:
            with self.subTest(way):
                self.assert_fails(["shot", self.animated(asset, wall(), *prims)], "shadowLink has only a part of an instance")

    def test_lights_that_are_switched_off_leave_the_stage_dark(self):
        self.layer("rig.usda", prim("Xform", "rig", SKY), metadata='defaultPrim = "rig"')
        self.layer("outer.usda", prim("Xform", "outer", prim("Xform", "inner", metadata="payload = @rig.usda@")), metadata='defaultPrim = "outer"')
        self.layer("prop.usda", prim("Cube", "prop"), metadata='defaultPrim = "prop"')
        self.write("damaged.usda", "#usda 1.0\ndef {")
        off = 'token visibility.timeSamples = {1: "invisible", 2: "inherited"}'

        def brightness(*arcs):
            rigs = (prim("Xform", f"rig{number}", off, metadata=arc) for number, arc in enumerate(arcs))
            return self.picture(self.animated(wall(), *rigs), spp=1)[0].mean()

        useless = "payload = @missing.usda@", "payload = @damaged.usda@", "payload = @prop.usda@"
        self.assertGreater(brightness(*useless), 0)
        for file, instanceable in itertools.product(("rig", "outer"), ("true", "false")):
            with self.subTest(file, instanceable=instanceable):
                self.assertEqual(brightness(*useless, f"payload = @{file}.usda@\ninstanceable = {instanceable}"), 0)


class MeshLights(OrganisationTest):
    def sign(self, *body, shape=box):
        size = ((-0.7, -0.7, 0.6), (0.7, 0.7, 1.2)) if shape is box else (0.7, 1)
        return shape("sign", *size, bound("/look"), "float inputs:intensity = 4", posed(rotateX=20, rotateY=15), *body, schemas=["MeshLightAPI"])

    def assert_group_changes_nothing(self, sign, prims, shutter=(0, 0), **shot):
        def picture(*group):
            asset = prim("Xform", "asset", sign(*group), specifier="class")
            return self.picture(self.animated(asset, *prims, shutter=shutter), spp=256, **shot)

        self.assert_alike(picture(GROUP), picture())

    def test_it_obeys_what_a_shot_says_of_its_object(self):
        keys = "visible", "visible_to_camera", "visible_in_diffuse", "visible_in_reflections", "visible_in_media", "casts_shadows"
        settings = [("objects", {key: False}) for key in keys] + [("objects", {"holdout": True})]
        settings += [("emitters", {"gain": self.draw.uniform(0, 0.5)}), ("emitters", {"tint": [1, 0.3, 1], "group": "dim"})]
        mirror = square("mirror", 0, 0, bound("/chrome"), size=2).replace(at(0, 0), posed(translate=(1, 1, 1.8), rotateY=45))
        around = [wall(), mirror, surface("chrome", "float metalness = 1", "float specular_roughness = 0"), surface("look")]
        ways = list(ways_to_place(at(*CENTRE)).items())
        for (kind, setting), (way, (name, prims)) in zip(settings, itertools.cycle(self.draw.sample(ways, len(ways)))):
            shot = {kind: [{"name": name, **setting}]}
            shot |= {"groups": [{"name": "dim", "gain": 0.5}]} if "group" in setting else {}
            shot |= {"fog": {"density": 0.02}} if "visible_in_media" in setting else {}
            with self.subTest(way, **setting):
                self.assert_group_changes_nothing(self.sign, [*around, *prims], **shot)

    def test_it_keeps_what_its_surface_and_its_primvars_say(self):
        def opacity(share):
            return [f"color3f opacity = {(share,) * 3}"]

        for inputs, shape, primvar in (
            (opacity(0), box, ""),
            (opacity(self.draw.uniform(0.2, 0.7)), box, ""),
            (["bool thin_walled = 1", "float emission = 1"], card, ""),
            ([], box, "int primvars:ri:attributes:visibility:indirect = 0"),
            ([], box, "bool primvars:arnold:visibility:diffuse_reflect = 0"),
        ):
            way, (_, prims) = self.draw.choice(list(ways_to_place(at(*CENTRE)).items()))

            def sign(*group, shape=shape, primvar=primvar):
                return prim("Xform", "hook", primvar, self.sign(*group, shape=shape))

            with self.subTest(way, inputs=inputs, primvar=primvar):
                half_wall = square("wall", 0, 0, bound("/grey"), size=4)
                self.assert_group_changes_nothing(sign, [half_wall, surface("look", *inputs), *prims], transparent_sky=True)

    def test_it_stays_on_its_surface_as_that_tumbles(self):
        for way in ways_to_place(""):
            _, prims = ways_to_place(some_course(self.draw, turns=self.draw.choice([10, 60])))[way]
            swing = posed(rotateY={0: 0, 2: self.draw.choice([0, 70])})

            def sign(*group, swing=swing):
                return prim("Xform", "hook", swing, self.sign(*group))

            with self.subTest(way):
                self.assert_group_changes_nothing(sign, [wall(), surface("look"), *prims], some_shutter(self.draw))

    def test_a_tumbling_sheet_does_not_light_its_own_surface(self):
        def sign(*group):
            corners = [(0, 0, 0), (2, 0, 0), (2, 2, 0), (0, 2, 0)]
            glow = "float inputs:intensity = 4\nuniform bool doubleSided = 1"
            return mesh("sign", corners, [0, 1, 2, 3], bound("/look"), glow, *group, schemas=["MeshLightAPI"])

        turn = posed(translate=(3, 1, 0), rotateZ={1: 0, 2: 10}, rotateY={1: 0, 2: 25}, rotateX={1: 0, 2: 20})
        self.assert_group_changes_nothing(sign, [surface("look"), copy_of("/asset", turn)], (0, 1))


class WideNests(OrganisationTest):
    def grove(self, east, turn):
        """Over a million leaves, far from the zero of a tile that also has a mesh there."""
        positions = [(x / 36, y / 36, 0) for x in range(36) for y in range(36)]
        rows = f"int[] protoIndices = {[0] * len(positions)}\npoint3f[] positions = {positions}\nrel prototypes = <leaf>"
        leaves = prim("PointInstancer", "leaves", rows, at(east, 0), square("leaf", size=0.02))
        tile = prim("Xform", "tile", leaves, card("stray", 0.001, 0), specifier="class")
        back = copy_of("/tile", at(-east, 0), instanceable=True)
        poses = (posed(translate=(i % 32 * 2, i // 32 * 2, 0), rotateZ={1: 37 * i, 2: 37 * i + turn}) for i in range(1024))
        return self.animated(tile, SKY, *(prim("Xform", f"copy{i}", pose, back) for i, pose in enumerate(poses)), shutter=(0, 1))

    def test_its_members_are_in_place_and_stay_nested(self):
        for turn in 0, self.draw.uniform(5, 20):
            near, far = (self.picture(self.grove(east, turn), transparent_sky=True, bounces=0) for east in (0, self.draw.uniform(3e6, 8e6)))
            with self.subTest(turn=turn):
                self.assert_alike(far, near)
        self.assertLess(self.info(self.grove(4e6, 0))["instances"], 4000)

    def test_each_member_keeps_its_primvars(self):
        colors = [tuple(self.draw.random() for _ in range(3)) for _ in range(64)]
        is_away = [self.draw.random() < 0.4 for _ in colors]

        def albedo(away):
            positions = [(i % 8 + away * is_away[i], i // 8 / 2, 0) for i in range(64)]
            rows = f"int[] protoIndices = {[0] * 64}\npoint3f[] positions = {positions}\nrel prototypes = <leaf>"
            own = f'color3f[] primvars:displayColor = {colors} (interpolation = "vertex")'
            tile = prim("Xform", "tile", prim("PointInstancer", "leaves", rows, own, square("leaf", size=0.5)), specifier="class")
            return self.albedo(self.stage(tile, *(copy_of("/tile", at(0, 5 * i), name=f"copy{i}", instanceable=True) for i in range(64))))

        numpy.testing.assert_allclose(albedo(4e6), albedo(100), atol=0.01)


class Bits(OrganisationTest):
    def test_walks_and_mesh_lights_in_a_nest_do_not_depend_on_the_cuts(self):
        grape = box("grape", (0, 0, 0), (0.4, 0.4, 0.4), bound("/skin"), grey_faces([0, 2, 4])).replace('"none"', '"catmullClark"')
        positions = [tuple(self.draw.random() for _ in range(3)) for _ in range(40)]
        bunch = prim("PointInstancer", "bunch", f"int[] protoIndices = {[0] * 40}\npoint3f[] positions = {positions}\nrel prototypes = <grape>", grape)
        lamp = box("lamp", (0, 0, 2), (0.3, 0.3, 2.3), bound("/faint"), GROUP, schemas=["MeshLightAPI"])
        poses = (posed(translate=(i % 8, i // 8, 0), rotateZ={1: i, 2: 3 * i * (i % 2)}, rotateX={1: 0, 2: i}) for i in range(32))
        copies = [copy_of("/asset", pose, name=f"copy{i}", instanceable=True) for i, pose in enumerate(poses)]
        looks = surface("skin", "float subsurface = 1", "float subsurface_scale = 0.1"), surface("faint", "color3f opacity = (0.5, 0.5, 0.5)")
        stage = self.animated(SKY, *looks, prim("Xform", "asset", bunch, lamp, specifier="class"), *copies, shutter=(0, 1))
        self.ferry("bake", stage, "-o", "baked", "--region-size", "4KB")
        numpy.testing.assert_array_equal(self.picture("baked", spp=8), self.picture(stage, spp=8))
