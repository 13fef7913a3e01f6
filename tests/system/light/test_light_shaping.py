"""A spot's radius, IES profiles and gobos, against irradiance worked out here."""

import math

import numpy
from farm import SharedFarmTest
from harness import write_exr
from made_scenes import MadeSceneTest, lambert, scale, square, translate
from test_direct_light import LAMP, UP, FloorTest, floor_points, from_point, unit

SPOT = {"type": "spot", "position": LAMP, "intensity": 7}
OPEN = {"inner_angle": 180, "outer_angle": 180}
# A narrow beam in a faint spill, as a downlight has.
VERTICAL = numpy.array([0, 5, 10, 15, 20, 30, 60, 85, 90])
DOWNLIGHT = numpy.array([1000, 850, 400, 100, 30, 12, 8, 1, 0])


def ies(planes, horizontal=(0,), vertical=VERTICAL, multiplier=1, photometry=1, tilt="NONE"):
    lines = ["IESNA:LM-63-2002", "[TEST] made up", f"TILT={tilt}"]
    lines += [f"1 -1 {multiplier} {len(vertical)} {len(horizontal)} {photometry} 2 0 0 0", "1 1 50"]
    return "\r\n".join(lines + [" ".join(map(str, row)) for row in (vertical, horizontal, *planes)])


def downlight_toward(outward):
    return numpy.interp(numpy.degrees(numpy.arccos(-outward[..., 1])), VERTICAL, DOWNLIGHT)


class Radius(FloorTest):
    def test_a_ball_gives_what_a_point_does(self):
        found = self.irradiance(self.floor(), SPOT | OPEN | {"radius": 0.8}, spp=64)
        self.assert_converged(found, 7 * from_point(LAMP))

    def test_the_penumbra_of_a_straight_edge(self):
        """The ball is far, so the edge cuts a segment from a disk of even radiance."""
        height, radius, edge = 1000, 20, 30
        roof = translate(-99, edge, 0) @ scale(99)
        spot = SPOT | {"position": [0, height, 0], "intensity": height**2, "radius": radius}
        found = self.irradiance(self.floor().add(square(), lambert(0), roof), spot, spp=1024)
        cut = numpy.clip(-floor_points()[..., 0] * (height - edge) / edge / radius, -1, 1)
        self.assert_converged(found, (numpy.arccos(cut) - cut * numpy.sqrt(1 - cut**2)) / math.pi)

    def test_a_hard_cone_is_softened_and_keeps_its_flux(self):
        spot = SPOT | {"position": [0, 1.5, 0], "inner_angle": 15, "outer_angle": 15, "radius": 0.4}
        flux = self.irradiance(self.floor(), spot, spp=256).mean() * 4
        self.assertAlmostEqual(flux / (7 * 2 * math.pi * (1 - math.cos(math.radians(15)))), 1, delta=0.005)


class AreaBeams(FloorTest):
    def test_in_fog_a_small_disk_with_a_cone_is_a_spot_with_its_cosine(self):
        place = [0, 1.5, 0]
        disk = {"type": "disk", "center": place, "radius": 0.02, "radiance": 7 / (math.pi * 0.02**2), "opaque": False}
        spot = SPOT | {"position": place, "inner_angle": 10, "outer_angle": 20, "fades_by_angle": True, "focus": 1}
        view = {"camera": {"position": [0, 0.7, 4], "look_at": [0, 0.7, 0], "fov": 15}, "fog": {"density": 0.1, "height": 2}}

        def seen(light):
            return self.render(self.floor(), lights=[light], resolution=[16, 16], spp=256, bounces=1, **view)["G"].mean()

        expected = seen(spot)
        self.assertGreater(expected, 0)
        self.assertAlmostEqual(seen(disk | {"cone_angle": 20, "cone_softness": 0.5}) / expected, 1, delta=0.02)
        self.assertAlmostEqual(seen(spot | {"diffuse": 0.25}) / expected, 0.25, delta=1e-3)


class Profiles(FloorTest):
    def test_a_round_profile_normalized_and_in_candelas(self):
        self.write("a.ies", ies([DOWNLIGHT], multiplier=3, tilt="INCLUDE\n1 2 0 90 1 0.5"))
        expected = 7 * from_point(LAMP) * downlight_toward(unit(floor_points() - LAMP))
        for keys, factor in (({}, 1 / 1000), ({"ies_normalized": False}, 3)):
            found = self.irradiance(self.floor(), SPOT | {"ies": "a.ies"} | keys, spp=1024)
            self.assert_converged(found, expected * factor)
            numpy.testing.assert_allclose(found, expected * factor, 0.03)

    def test_each_symmetry(self):
        """Seen from above, the planes go counter-clockwise from +x."""
        outward = floor_points() - LAMP
        angle = numpy.degrees(numpy.arctan2(-outward[..., 2], outward[..., 0])) % 360
        for given, whole in (
            ({0: 1, 90: 2, 180: 3, 270: 4, 360: 1}, [1, 2, 3, 4, 1]),
            ({0: 1, 90: 2, 180: 3, 270: 4}, [1, 2, 3, 4, 1]),
            ({0: 1, 90: 2, 180: 3}, [1, 2, 3, 2, 1]),
            ({0: 1, 90: 2}, [1, 2, 1, 2, 1]),
            ({90: 2, 180: 3, 270: 4}, [3, 2, 3, 4, 3]),
        ):
            with self.subTest(given):
                self.write("a.ies", ies([[value] * 2 for value in given.values()], list(given), [0, 90]))
                found = self.irradiance(self.floor(), SPOT | {"ies": "a.ies", "ies_normalized": False})
                self.assert_exact(found, 7 * from_point(LAMP) * numpy.interp(angle, range(0, 361, 90), whole))

    def test_a_ceiling_of_downlights_is_sampled_by_its_beams(self):
        self.write("a.ies", ies([DOWNLIGHT]))
        places = [numpy.array([x + 0.1, 2.5, z - 0.2]) for x in range(-6, 7) for z in range(-6, 7)]
        lights = [SPOT | {"position": place, "ies": "a.ies", "intensity": 1000} for place in places]
        expected = sum(from_point(at) * downlight_toward(unit(floor_points() - at)) for at in places)
        self.assert_converged(self.irradiance(self.floor(), *lights, spp=1024), expected)
        # A tree that knew only each lamp's cone and mean would give 0.16.
        self.assertLess((self.irradiance(self.floor(), *lights, spp=64) / expected).std(), 0.07)

    def test_a_bad_file_is_refused_by_name(self):
        scene = self.floor().write(self.folder)
        shot = self.write_shot(lights=[SPOT | {"ies": "a.ies"}])
        for text, said in (
            ("a letter", "not an IES file"),
            (ies([DOWNLIGHT[:-1]]), "no number where an intensity"),
            (ies([DOWNLIGHT], photometry=2), "only type C"),
            (ies([DOWNLIGHT], vertical=VERTICAL[::-1]), "a vertical angle must be"),
            (ies([DOWNLIGHT], multiplier="nan"), "multiplier must be"),
        ):
            self.write("a.ies", text)
            self.assert_fails(["render", scene, "--shot", shot, "-o", "no.exr"], "a.ies", said)


class Gobos(FloorTest):
    def test_a_slanted_spot_projects_a_ramp_the_right_way_up(self):
        """The ramp rises to the right, and three times as fast to the top. Its shorter side spans the cone."""
        x, y = numpy.meshgrid((numpy.arange(96) - 47.5) / 32, (31.5 - numpy.arange(64)) / 32)
        write_exr(self.folder / "ramp.exr", {name: 5 + x + 3 * y for name in "RGB"})
        axis = unit(-LAMP)
        right = unit(numpy.cross(axis, UP))
        outward = unit(floor_points() - LAMP)
        x, y = (outward @ side / (outward @ axis) for side in (right, numpy.cross(right, axis)))
        spot = SPOT | {"look_at": [0, 0, 0], "inner_angle": 45, "outer_angle": 45, "gobo": "ramp.exr"}
        expected = 7 * from_point(LAMP) * (5 + x + 3 * y) * (numpy.hypot(x, y) < 1)
        self.assert_exact(self.irradiance(self.floor(), spot), expected, 0.005)


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def test_the_files_travel_with_the_shot_and_give_the_same_bits(self):
        self.write("a.ies", ies([DOWNLIGHT, DOWNLIGHT // 2], (0, 90)))
        write_exr(self.folder / "g.exr", {name: numpy.random.default_rng(1).random((9, 9)) for name in "RGB"})
        spot = {"type": "spot", "look_at": [40, 0, 20], "intensity": 9000, "radius": 2}
        lights = [spot | {"position": [0, 60, 90], "ies": "a.ies"}, spot | {"position": [50, 60, 90], "gobo": "g.exr"}]
        frame = (self.make_harbor(), "--shot", self.write_shot(lights=lights), "--resolution", "96x54", "--spp", 8)
        reference = self.reference(*frame)
        self.use_farm("off")
        self.assertGreater(self.assert_farm_renders(frame, reference)["hops"], 0)
        self.use_farm("on")
        self.assert_farm_renders(frame, reference)
