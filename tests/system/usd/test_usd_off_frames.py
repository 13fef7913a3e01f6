"""What is dark, hidden or empty at one frame is still what the stage says that it is."""

import numpy

from usd_front import FrontTest, attribute, card, placed, shutter_of
from usd_stages import BINDS, RED, bound, glowing, material, prim

GONE = 'token visibility.timeSamples = {1: "invisible", 2: "inherited"}'
HIDDEN = 'token visibility = "invisible"'
ONE_COPY = "int[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]"
SMALL = {"resolution": [8, 8], "spp": 1}


class DarkLights(FrontTest):
    def rig(self, intensity):
        power = f"float inputs:intensity = {intensity}"
        return self.front(
            card("wall"),
            prim("DomeLight", "sky", power, "asset inputs:texture:file = @./red.exr@"),
            prim("SphereLight", "spot", power, "float inputs:shaping:cone:angle = 20\nfloat barndoorleft = 0.3", placed(translate=(0, 0, 3))),
            prim("RectLight", "panel", power, "float inputs:shaping:cone:angle = 5", placed(translate=(0, 0, 1))),
        )

    def test_one_that_a_shot_turns_on_has_its_type_its_image_and_its_shaping(self):
        self.image("red.exr", [[RED]])
        changes = {"/sky": {"radiance": 1}, "/spot": {"intensity": 9}, "/panel": {"radiance": 9}}
        dark, lit = (self.picture(self.rig(intensity), lights=changes, spp=1).rgb for intensity in (0, 1))
        self.assertGreater(lit[..., 2].max(), 0)
        numpy.testing.assert_array_equal(dark, lit)

    def test_one_is_not_refused_for_its_files_or_its_filters(self):
        self.write("damaged", "Not an image, nor a profile.")
        files = [f"asset inputs:{name}:file = @./{file}@" for name in ("texture", "shaping:ies") for file in ("damaged", "missing")]
        faults = [*files, "rel light:filters = </nowhere>", 'string inputs:shaping:focus = "sharp"']
        lights = [prim("RectLight", f"l{number}", "float inputs:intensity = 0", fault) for number, fault in enumerate(faults)]
        self.assertEqual(self.picture(self.front(card("wall"), *lights), **SMALL).rgb.max(), 0)
        self.assert_fails(["shot", self.front(prim("RectLight", "lit", files[0]), *lights)], "damaged")


class Glows(FrontTest):
    def test_one_that_is_off_for_a_frame_brings_no_default_lights(self):
        fading = material("look", "ND_standard_surface_surfaceshader", "float emission.timeSamples = {1: 0, 2: 5}")
        self.assertEqual(self.shot(self.front(fading, card("bulb", bound("/look"))))["lights"], [])
        self.assertEqual(self.shot(self.front(glowing("look", (5, 5, 5)), card("bulb", bound("/look"), GONE)))["lights"], [])

    def test_an_ornament_that_is_off_leaves_them_on(self):
        self.assertTrue(self.shot(self.front(glowing("look", RED), card("eye", bound("/look"), GONE)))["lights"])


class Cameras(FrontTest):
    LATER = prim("Camera", "later", placed(translate=(0, 0, 1)))

    def distance(self, *others, camera="", rig="", arc="payload"):
        self.layer("rig.usda", prim("Xform", "rig", prim("Camera", "main", camera, placed(translate=(0, 0, 7)))))
        stage = self.layer("stage.usda", prim("Xform", "rig", rig, metadata=f"{arc} = @./rig.usda@</rig>"), card("wall"), *others)
        return self.shot(stage, "--time", 1)["camera"]["position"][2]

    def test_the_first_stays_so_at_a_frame_that_hides_its_payload(self):
        self.assertEqual(self.distance(self.LATER, rig=GONE), 7)

    def test_the_only_one_may_be_hidden_in_a_payload_or_be_a_guide_or_in_an_instance(self):
        self.assertEqual(self.distance(camera=HIDDEN), 7)
        self.assertEqual(self.distance(rig='uniform token purpose = "guide"'), 7)
        self.assertEqual(self.distance(arc="instanceable = true\nreferences"), 7)

    def test_a_hidden_one_gives_its_shutter_to_what_moves(self):
        mover = card("mover", placed(translate={1: (0, 0, 0), 2: (1, 0, 0)}))
        self.assertEqual(self.distance(mover, camera=shutter_of(0, 0.5), rig=GONE), 7)
        self.assertEqual(self.distance(mover, camera=f"{shutter_of(0, 0.5)}\n{HIDDEN}"), 7)

    def test_an_assets_hidden_one_yields_to_any_other(self):
        self.assertEqual(self.distance(self.LATER, camera=HIDDEN), 1)


class Names(FrontTest):
    def test_a_shot_may_name_what_only_other_frames_have(self):
        lamps = prim("PointInstancer", "row", ONE_COPY, "rel prototypes = <post>", prim("Xform", "post", prim("SphereLight", "lamp")))
        self.layer("street.usda", prim("Xform", "street", lamps))
        oak = prim("Xform", "oak", card("leaves", "bool primvars:arnold:visibility:shadow = 0"))
        self.layer("oak.usda", oak)
        grove = [prim("Xform", name, metadata="references = @./oak.usda@</oak>\ninstanceable = true") for name in ("left", "right")]
        faces = 'uniform token familyName = "materialBind"\nint[] indices.timeSamples = {1: [], 2: [0]}'
        stage = self.front(
            prim("Xform", "street", GONE, metadata="references = @./street.usda@</street>\ninstanceable = true"),
            prim("Cube", "neon", GONE, "float inputs:diffuse = 0.5", metadata='prepend apiSchemas = ["MeshLightAPI"]'),
            prim("PointInstancer", "forest", GONE, ONE_COPY, "rel prototypes = <grove>", prim("Xform", "grove", *grove)),
            prim("Volume", "smoke", GONE),
            glowing("soot", RED),
            card("wall", prim("GeomSubset", "burnt", faces, bound("/soot"), metadata=BINDS)),
        )
        self.ferry("bake", stage, "-o", "baked")
        for shot in (
            {"lights": {"/street#/row#0/lamp": {"exposure": 1}}},
            {"lights": {"/neon": {"exposure": 1}}},
            {"objects": [{"name": "/forest/grove/right/leaves", "holdout": True}]},
            {"materials": [{"name": "/smoke", "volume_density": 2}]},
            {"materials": [{"name": "/soot", "roughness": 1}]},
        ):
            with self.subTest(shot):
                self.picture("baked", **SMALL, **shot)

    def hold_out_a_tree(self, shadows, frame):
        copies = "int[] protoIndices = [0, 0]\npoint3f[] positions = [(0, 0, 0), (1, 0, 0)]\nrel prototypes = <oak>"
        forest = prim("PointInstancer", "forest", GONE, copies, attribute("bool[] primvars:arnold:visibility:shadow", shadows), card("oak"))
        self.picture(self.front(card("wall"), forest), "--time", frame, objects=[{"name": "/forest[1]", "holdout": True}], **SMALL)

    def test_a_shot_may_name_some_instances_of_a_hidden_instancer(self):
        self.hold_out_a_tree([1, 0], frame=1)

    def test_a_shot_may_name_instances_that_differ_only_later(self):
        shadows = {1: [1, 1], 2: [1, 0]}
        self.hold_out_a_tree(shadows, frame=2)
        self.hold_out_a_tree(shadows, frame=1)
        with self.assertRaisesRegex(AssertionError, "matches no object"):
            self.hold_out_a_tree({1: [1, 1], 2: [0, 0]}, frame=1)

    def test_such_instances_may_be_in_an_instance_and_differ_in_several_ways(self):
        copies = f"int[] protoIndices = {[0] * 4}\npoint3f[] positions = {[(x, 0, 0) for x in range(4)]}\nrel prototypes = <oak>"
        shadows = attribute("bool[] primvars:arnold:visibility:shadow", {1: [1, 1, 1, 1], 2: [1, 1, 0, 0]})
        rays = 'string[] primvars:karma:object:rendervisibility = ["*", "-primary"]'
        which = attribute("int[] primvars:karma:object:rendervisibility:indices", {1: [0, 0, 0, 0], 2: [0, 0, 0, 1]})
        self.layer("park.usda", prim("Xform", "park", prim("PointInstancer", "forest", copies, shadows, rays, which, card("oak"))))
        for instanced in "true", "false":
            stage = self.front(prim("Xform", "park", metadata=f"references = @./park.usda@</park>\ninstanceable = {instanced}"))
            objects = [{"name": f"/park/forest[{first}]", "holdout": True} for first in (0, 2, 3)]
            for frame in 1, 2:
                self.picture(stage, "--time", frame, objects=objects, **SMALL)

    def test_a_variant_may_be_chosen_in_a_payload_that_the_frame_hides(self):
        self.layer("car.usda", prim("Xform", "car", 'variantSet "lod" = {\n"high" {\n}\n}', metadata='variantSets = "lod"'))
        stage = self.front(card("wall"), prim("Xform", "car", GONE, metadata="payload = @./car.usda@</car>"))
        self.assertEqual(self.shot(stage, "--variant", "lod=high")["source_choices"], ["variant=lod=high"])
        self.assert_fails(["shot", stage, "--variant", "lod=low"], "has only high")

    def test_a_disk_can_be_moved_at_a_frame_that_stretches_it(self):
        for kind in ("DiskLight", "SphereLight"):
            pictures = []
            for place, change in (((3, 0, 4), {"center": [0, 0.5, 2]}), ((0, 0.5, 2), {"exposure": 0})):
                stage = self.front(card("wall"), prim(kind, "lamp", placed(translate=place, scale={1: (1, 1, 1), 2: (2, 1, 1)})))
                pictures.append(self.picture(stage, "--time", 2, lights={"/lamp": change}, resolution=[8, 8], spp=64).rgb.mean())
            self.assertGreater(pictures[1], 0)
            numpy.testing.assert_allclose(*pictures, rtol=0.03)

    def assert_change_is_like(self, kind, change, *body, **pose):
        """At a frame that stretches the light, which is then a mesh."""
        pictures = []
        for own, lights, more in (({}, {"/lamp": change}, ()), (pose, {}, body)):
            lamp = prim(kind, "lamp", *more, placed(translate=(0, 0, 2), **own, scale={1: (1, 1, 1), 2: (2, 1, 1)}))
            stage = self.front(card("wall", half=2), lamp)
            pictures.append(self.picture(stage, "--time", 2, lights=lights or {"/lamp": {}}, resolution=[4, 4], spp=1024).rgb)
        self.assertGreater(pictures[1].max(), 0)
        numpy.testing.assert_allclose(*pictures, atol=0.04 * pictures[1].max())

    def test_a_disk_can_be_aimed_at_a_frame_that_stretches_it(self):
        for change in {"look_at": [-2, 0, 0]}, {"normal": [-1, 0, -1]}:
            self.assert_change_is_like("DiskLight", change, rotateXYZ=(0, 45, 0))
        stage = self.front(card("wall"), prim("DiskLight", "disk", placed(translate=(0, 0, 1), scale=(2, 1, 1))))
        self.assertEqual(self.picture(stage, lights={"/disk": {"look_at": [0, 0, 9]}}, **SMALL).rgb.max(), 0)

    def test_a_disk_or_a_sphere_can_be_sized_at_a_frame_that_stretches_it(self):
        self.assert_change_is_like("DiskLight", {"radius": 0.25 * 2**0.5}, "float inputs:radius = 0.25")
        self.assert_change_is_like("SphereLight", {"radius": 0.25 * 1.307}, "float inputs:radius = 0.25")

    def test_a_cone_that_a_stretched_disk_is_given_points_where_it_faces(self):
        cone = "float inputs:shaping:cone:angle = 40"
        self.assert_change_is_like("DiskLight", {"cone_angle": 40}, cone)
        self.assert_change_is_like("DiskLight", {"cone_angle": 40, "look_at": [-2, 0, 0]}, cone, rotateXYZ=(0, 45, 0))

    def test_a_spot_takes_its_own_keys_at_a_frame_that_stretches_it(self):
        spot = prim("SphereLight", "spot", "float inputs:shaping:cone:angle = 40", placed(translate=(0, 0, 2), scale={1: (1, 1, 1), 2: (2, 1, 1)}))
        stage, change = self.front(card("wall"), spot), {"/spot": {"position": [0, 0, 3], "intensity": 2}}
        plain, toward, away = (self.picture(stage, "--time", 2, lights={"/spot": aim}).rgb for aim in ({}, {"look_at": [0, 0, 0]}, {"look_at": [9, 0, 9]}))
        self.assertGreater(plain.max(), 0)
        numpy.testing.assert_allclose([toward.mean(), away.mean()], [plain.mean(), 0], rtol=0.1)
        self.picture(stage, lights=change, **SMALL)
        self.picture(stage, "--time", 2, lights=change, **SMALL)

    def test_a_spots_keys_give_the_same_light_at_round_and_stretched_frames(self):
        shape = "float inputs:shaping:cone:angle = 20\nfloat inputs:shaping:cone:softness = 0.5\nfloat inputs:radius = 0.02\nbool inputs:normalize = 1"
        spot = prim("SphereLight", "spot", shape, placed(translate=(0, 0, 3), scale={1: (1, 1, 1), 2: (1.5, 1, 1)}))
        stage = self.front(card("wall", half=2), spot)
        aims = {"position": [1, 0.5, 2]}, {"direction": [0.3, 0, -1]}, {"position": {"keys": {"1": [1, 0, 2], "2": [1, 0, 2], "3": [0, 0, 2]}}}
        beams = {"outer_angle": 30}, {"inner_angle": 2}, {"inner_angle": 25, "outer_angle": 28}, {"barn_doors": [5, 90, 90, 90], "up": [1, 0, 0]}
        for change in ({"intensity": 2} | more for more in ({"radius": 0.05}, *aims, *beams)):
            with self.subTest(change=change):
                ball, stretched = (self.picture(stage, "--time", frame, lights={"/spot": change}, resolution=[16, 16], spp=256).rgb for frame in (1, 2))
                self.assertLess(abs(stretched - ball).sum(), 0.12 * ball.sum())
                self.assertAlmostEqual(stretched.sum() / ball.sum(), 1, delta=0.04)
        plain, wide = (self.picture(stage, "--time", 2, lights={"/spot": change}).rgb.sum() for change in ({}, {"radius": 0.06}))
        self.assertAlmostEqual(wide / plain, 1, delta=0.04)
        self.write("bad.json", '{"lights": {"/spot": {"inner_angle": 50}}}')
        for frame in (1, 2):
            self.assert_fails(("render", stage, "--time", frame, "--shot", "bad.json", "-o", "bad.exr"), "inner_angle: must be at most outer_angle")


class Namesakes(FrontTest):
    def vase(self, name, *body, arc="references"):
        color = {"red": (1, 0.5, 0.5), "blue": (0.5, 0.5, 1)}.get(name)
        inputs = ("float transmission = 1", "float transmission_depth = 1", f"color3f transmission_color = {color}") if color else ()
        look = material("glass", "ND_standard_surface_surfaceshader", *inputs)
        self.layer(f"{name}.usda", prim("Xform", "vase", look, card("body", bound("/vase/glass"))))
        return prim("Xform", name, *body, metadata=f"{arc} = @./{name}.usda@</vase>")

    def assert_blue_keeps_its_name(self, *prims):
        stage = self.front(*prims)
        alone, together = (self.shot(stage, "--time", frame)["materials"] for frame in (1, 2))
        self.assertEqual(alone, together[-1:])
        self.assertNotEqual(alone[0]["name"], "/vase/glass")

    def test_glass_keeps_its_name_while_its_namesake_is_hidden(self):
        for first, arc in (("red", "references"), ("red", "payload"), ("red", "instanceable = true\npayload"), ("clay", "references")):
            with self.subTest(first=first, arc=arc):
                self.assert_blue_keeps_its_name(self.vase(first, GONE, arc=arc), self.vase("blue", arc=arc))

    def test_they_may_be_far_apart_in_a_stage_that_is_shared_out(self):
        between = [prim("Xform", f"x{number}") for number in range(800)]
        self.assert_blue_keeps_its_name(self.vase("red", GONE, arc="payload"), *between, self.vase("blue"))

    def test_the_first_may_be_a_prototype_that_has_no_instance_yet(self):
        copies = "int[] protoIndices.timeSamples = {1: [1, 1], 2: [0, 1]}\npoint3f[] positions = [(0, 0, 0), (1, 0, 0)]"
        self.assert_blue_keeps_its_name(prim("PointInstancer", "shelf", copies, "rel prototypes = [<red>, <blue>]", self.vase("red"), self.vase("blue")))

    def test_a_hidden_one_that_comes_later_or_cannot_be_read_takes_no_name(self):
        stage = self.front(prim("Xform", "lost", GONE, metadata="payload = @./lost.usda@"), self.vase("blue"), self.vase("red", GONE))
        self.assertEqual([one["name"] for one in self.shot(stage, "--time", 1)["materials"]], ["/vase/glass"])

    def test_what_does_not_absorb_is_spared_the_override_of_hidden_glass(self):
        stage = self.front(prim("DomeLight", "sky"), self.vase("red", GONE), self.vase("clay"))
        plain, changed = (self.picture(stage, materials=items, **SMALL).rgb for items in ([], [{"name": "/vase/glass", "base_color": [0, 1, 0]}]))
        numpy.testing.assert_array_equal(plain, changed)
