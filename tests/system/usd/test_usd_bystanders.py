"""What no ray sees changes no picture, and is no reason to refuse one."""

import re
import subprocess

import numpy

from harness import FERRY
from test_usd_shots_in_motion import SetTest
from usd_front import ONE_FACE, SKY, FrontTest, attribute, card, placed
from usd_stages import BINDS, bound, material, prim, shader

FOG = {"fog": {"density": 0.05, "color": 0}, "lights": [{"type": "distant", "direction": [0, -1, -1], "irradiance": 3}]}
MOVING = placed(translate={1: (0, 0, 1), 5: (1, 0, 1)})
HIDDEN = 'token visibility = "invisible"'
LATE = 'token visibility.timeSamples = {1: "invisible", 5: "inherited"}'


class Fog(FrontTest):
    def light(self, *prims):
        return self.picture(self.front(card("wall", half=3), *prims), "--time", 5, resolution=[16, 16], **FOG)["G"].mean()

    def assert_alike(self, prims, control):
        expected = self.light(control)
        self.assertGreater(expected, 0)
        numpy.testing.assert_allclose(self.light(prims), expected, rtol=0.02)

    def test_only_the_shapes_that_a_prototype_shows_raise_it(self):
        unseen = prim("Sphere", "big", HIDDEN, "double radius = 50"), prim("SphereLight", "lamp", placed(translate=(0, 50, 0)))
        asset = prim("Scope", "kept", prim("Xform", "asset", card("kite", placed(translate=(0, 9, 0))), *unseen), specifier="class")
        plain, instance = (prim("Xform", "one", MOVING, metadata=f"references = </kept/asset>\ninstanceable = {flag}") for flag in ("false", "true"))
        points = "int[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]\nrel prototypes = </kept/asset>"
        for copy in instance, prim("PointInstancer", "one", MOVING, points):
            self.assert_alike(asset + copy, asset + plain)

    def test_a_prop_counts_where_it_first_shows(self):
        self.assert_alike(*(card("prop", LATE, placed(translate={4: (0, y, 1), 5: (0, 0, 1)})) for y in (1000, 0)))

    def test_one_that_never_shows_does_not_count(self):
        self.assert_alike(card("prop", LATE.replace("inherited", "invisible"), half=50), "")

    def test_an_extent_is_not_believed(self):
        self.assert_alike(card("prop", MOVING, "float3[] extent = [(-99, -99, 0), (99, 99, 0)]"), card("prop", MOVING))


class Refusals(FrontTest):
    def test_a_control_of_refraction_counts_only_on_glass(self):
        glass = material("glass", "ND_standard_surface_surfaceshader", "float transmission = 1")
        for line in "int ri:attributes:trace:intersectpriority = 2", "float primvars:karma:object:refractlimit = 0":
            self.shot(self.front(card("pane", line)))
            self.assert_fails(["shot", self.front(glass, card("pane", line, bound("/glass")))], "--allow geometry")

    def test_a_stray_override_of_a_proxy_or_of_a_note_is_passed_over(self):
        for group, line in ('uniform token purpose = "proxy"', HIDDEN), ("", 'custom string userProperties:note = "oak"'):
            self.shot(self.front(prim("Xform", "house", prim("Scope", "geo", group, card("door")), prim("", "door", line, specifier="over"))))


class UnseenShapes(FrontTest):
    """Their primvars hide them from every ray."""

    MASKS = "int primvars:arnold:visibility = 0", 'string primvars:karma:object:rendervisibility = "-*"'
    TOON = material("toon", "arnold:toon")

    def test_neither_they_nor_their_materials_are_refused(self):
        lost = material("lost", "UsdPreviewSurface", "color3f diffuseColor <- map.rgb", nodes=[shader("map", "UsdUVTexture", "asset file = @gone.png@")])
        plain = self.picture(self.front(SKY, card("wall")), spp=1).rgb
        misfit = 'color3f[] primvars:displayColor = [(1, 0, 0), (0, 1, 0)] (interpolation = "vertex")'
        shapes = card("a", bound("/toon")), card("b", bound("/lost")), card("c", misfit), prim("NurbsPatch", "d"), prim("Volume", "e")
        self.assert_fails(["shot", self.front(self.TOON, lost, *shapes)], "--allow missing-files,renderer-nodes,nurbs,volumes,primvars")
        for mask in self.MASKS:
            stage = self.front(SKY, card("wall"), self.TOON, lost, prim("Xform", "helpers", mask, placed(translate=(1, 0, 1)), *shapes))
            numpy.testing.assert_allclose(self.picture(stage, spp=1).rgb, plain, atol=1e-6)

    def test_their_material_is_still_refused_on_a_shape_that_is_seen(self):
        asset = prim("Xform", "asset", card("part", bound("/toon")), specifier="class")
        unseen, seen = (prim("Xform", name, mask, metadata="instanceable = true\nreferences = </asset>") for name, mask in (("a", self.MASKS[0]), ("b", "")))
        self.shot(self.front(self.TOON, asset, unseen))
        for prims in ((card("a", bound("/toon"), self.MASKS[0]), card("b", bound("/toon"))), (asset, unseen, seen)):
            self.assert_fails(["shot", self.front(self.TOON, *prims)], "--allow renderer-nodes")

    def test_one_that_is_a_light_is_still_judged(self):
        lamp = prim("Sphere", "lamp", self.MASKS[0], "float inputs:shadow:distance = 1", metadata='prepend apiSchemas = ["MeshLightAPI"]')
        self.assert_fails(["shot", self.front(card("wall"), lamp)], "--allow lights")


class Vectors(SetTest):
    def with_and_without(self, stage):
        return [self.third(stage, aovs=aovs).rgb for aovs in (["motion"], [])]

    def test_they_leave_the_noise_of_a_moving_lamp(self):
        lamp = prim("RectLight", "lamp", "float inputs:intensity = 40", placed(translate={1: (-4, 0, 4), 5: (4, 0, 4)}))
        stage = self.front(card("wall", half=3), lamp, prim("SphereLight", "fill", "float inputs:intensity = 40", placed(translate=(0, 3, 3))))
        self.assertGreater(numpy.isclose(*self.with_and_without(stage), rtol=1e-4).mean(), 0.99)

    def test_they_leave_the_bits_of_moving_lights_and_of_a_smooth_mesh_that_bends(self):
        flies = placed(translate={1: (-1, 0, 3), 5: (1, 0, 4)}, rotateXYZ={1: (0, 0, 0), 5: (20, 30, 0)})
        lamps = [prim(f"{kind}Light", kind, flies) for kind in ("Rect", "Sphere", "Disk", "Distant")]
        spot = prim("SphereLight", "spot", flies, "float inputs:shaping:cone:angle = 40", metadata='prepend apiSchemas = ["ShapingAPI"]')
        points = {frame: [(-1, -1, 1), (1, -1, 1.5), (1, 1, 1), (-1, frame, 2)] for frame in (1, 5)}
        sail = prim("Mesh", "sail", ONE_FACE.replace("none", "catmullClark"), attribute("point3f[] points", points))
        numpy.testing.assert_array_equal(*self.with_and_without(self.front(card("wall", half=3), *lamps, spot, sail)))

    def test_they_leave_the_noise_of_a_glowing_card(self):
        glow = material("glow", "UsdPreviewSurface", "color3f emissiveColor = (9, 9, 9)")
        flies = placed(translate={1: (-4, 0, 1), 5: (4, 0, 1)}, rotateXYZ=(0, 180, 0))
        stage = self.front(card("wall", half=3), glow, card("ember", bound("/glow"), flies), prim("SphereLight", "fill", placed(translate=(0, 3, 3))))
        self.assertGreater(numpy.isclose(*self.with_and_without(stage), rtol=1e-4).mean(), 0.99)

    def test_they_leave_the_bits_of_a_moving_box(self):
        numpy.testing.assert_array_equal(*self.with_and_without(self.set_with(shutter=0)))


class HiddenPayloads(FrontTest):
    def test_copies_are_not_walked(self):
        """A walk over these two million prims takes minutes of CPU, and their roster a few seconds."""
        self.layer("town.usda", prim("Xform", "town", prim("Cube", "hall"), *(prim("Xform", f"lot{number}") for number in range(2000))))
        towns = [prim("Xform", f"town{number}", metadata="payload = @./town.usda@</town>") for number in range(1000)]
        stage = self.front(card("wall"), prim("Xform", "land", LATE, *towns))
        limited = ["prlimit", "--cpu=60", FERRY, "shot", stage, "--objects"]
        listed = subprocess.run(limited, cwd=self.folder, capture_output=True, text=True, check=True).stdout
        self.assertEqual(len(set(re.findall(r"/town\d+/hall", listed))), len(towns))

    def test_copies_have_the_names_and_the_fog_of_the_frame_that_shows_them(self):
        tower = prim("Xform", "hill", placed(translate=(0, 2, 0), rotateXYZ=(0, 0, 20)), prim("Cube", "tower", placed(translate=(0, 3, 0))))
        lamp = prim("SphereLight", "lamp", "float inputs:intensity = 0")
        grows = prim("Cube", "tree", placed(translate={1: (0, 0, 0), 5: (0, 30, 0)}))
        for body in (tower, lamp), (tower, lamp, placed(translate=(0, 9, 0))), (tower, lamp, grows):
            self.layer("town.usda", prim("Xform", "town", *body))
            early = LATE.replace("5:", "2:")
            owns = early, early, LATE, f"{LATE}\n{bound('/red')}", f"{LATE}\n{prim('Cube', 'annex')}"
            towns = [prim("Xform", "town", own, metadata=f"{BINDS}\npayload = @./town.usda@</town>") for own in owns]
            lots = [prim("Xform", f"lot{i}", placed(translate=(90, 7 * (i == 2), 0)), town) for i, town in enumerate(towns)]
            stage = self.front(card("wall", half=3), prim("Material", "red"), *lots)
            hidden, shown = (self.shot(stage, "--objects", "--materials", "--time", time) for time in (1, 5))
            for listed in "objects", "materials":
                self.assertEqual(hidden[listed], shown[listed])
            shot = FOG | {"lights": {"sun": FOG["lights"][0], "/lot2/town/lamp": None}, "resolution": [8, 8]}
            numpy.testing.assert_allclose(*(self.picture(stage, "--time", time, **shot)["G"].mean() for time in (1, 5)), rtol=1e-3)
