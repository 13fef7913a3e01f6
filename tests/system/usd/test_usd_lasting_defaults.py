"""The camera and the lights that a stage gets by default are the same at all its frames."""

from test_usd_off_frames import GONE, HIDDEN, ONE_COPY
from usd_front import FrontTest, card, placed, shutter_of
from usd_stages import bound, glowing, material, prim, shader

MOVES = placed(translate={1: (0, 0, 0), 2: (1, 0, 0)})
GUIDE = 'uniform token purpose = "guide"'
STANDARD = "ND_standard_surface_surfaceshader"


class DefaultCamera(FrontTest):
    LATER = prim("Camera", "later", placed(translate=(0, 0, 1)))
    INSTANCE = "instanceable = true\nreferences"
    LOADED_INSTANCE = "instanceable = true\npayload"

    def rig(self, *body, name="rig", camera="", arc="payload"):
        self.layer("rig.usda", prim("Xform", "rig", card("body"), prim("Camera", "main", camera, placed(translate=(0, 0, 7)))))
        return prim("Xform", name, *body, metadata=f"{arc} = @./rig.usda@</rig>")

    def distances(self, *prims):
        stage = self.layer("stage.usda", *prims, card("mover", MOVES))
        return [self.shot(stage, "--time", frame)["camera"]["position"][2] for frame in (1, 2)]

    def test_a_guide_does_not_take_over_while_it_is_hidden(self):
        rig = self.rig(GONE, camera='uniform token purpose = "guide"')
        self.assertEqual(self.distances(rig, self.LATER), [1, 1])
        self.assertEqual(self.distances(rig), [7, 7])

    def test_it_is_that_of_the_first_of_many_hidden_copies(self):
        cars = (self.rig(GONE, placed(translate=(0, 0, number)), name=f"car_{number}") for number in (9, 10, 11))
        self.assertEqual(self.distances(*cars), [16, 16])

    def test_one_in_an_instance_gives_its_shutter_to_what_moves(self):
        for body, arc in ("", self.INSTANCE), (HIDDEN, self.INSTANCE), (GONE, self.LOADED_INSTANCE):
            self.assertEqual(self.distances(self.rig(body, camera=shutter_of(0, 0.5), arc=arc)), [7, 7])

    def test_a_hidden_one_gives_its_shutter_though_a_later_payload_has_another(self):
        self.layer("crane.usda", prim("Xform", "crane", self.LATER))
        crane = prim("Xform", "crane", metadata="payload = @./crane.usda@</crane>")
        self.assertEqual(self.distances(self.rig(GONE, camera=shutter_of(0, 0.5)), crane), [7, 7])

    def test_an_instanced_prop_does_not_take_the_shot(self):
        self.assertEqual(self.distances(self.rig(arc="references"), self.LATER), [7, 7])
        for arc in self.INSTANCE, self.LOADED_INSTANCE:
            for body in "", GONE:
                with self.subTest(arc=arc, body=body):
                    self.assertEqual(self.distances(self.rig(body, arc=arc), self.LATER), [1, 1])

    def test_an_instanced_prop_takes_neither_the_shot_nor_the_shutter_from_one_in_a_payload(self):
        for arc, body, own in (self.INSTANCE, "", ""), (self.LOADED_INSTANCE, GONE, ""), (self.INSTANCE, "", HIDDEN):
            with self.subTest(arc=arc, body=body, own=own):
                self.layer("crane.usda", prim("Xform", "crane", prim("Camera", "own", own, shutter_of(0, 0.5), placed(translate=(0, 0, 1)))))
                crane = prim("Xform", "crane", body, metadata="payload = @./crane.usda@</crane>")
                self.assertEqual(self.distances(self.rig(camera=shutter_of(0, 0.25), arc=arc), card("early", MOVES), crane), [1, 1])

    def test_an_instanced_prop_yields_within_a_hidden_group_too(self):
        self.layer("set.usda", prim("Xform", "set", prim("Xform", "group", HIDDEN, self.rig(arc=self.INSTANCE), self.LATER)))
        self.assertEqual(self.distances(prim("Xform", "set", GONE, metadata="payload = @./set.usda@</set>")), [1, 1])

    def test_one_of_last_resort_lasts_while_its_rig_is_hidden(self):
        for how in {"arc": self.INSTANCE}, {"camera": HIDDEN}, {"camera": HIDDEN, "arc": self.LOADED_INSTANCE}:
            self.assertEqual(self.distances(self.rig(GONE, **how)), [7, 7])

    def test_among_instances_one_in_a_payload_that_is_never_drawn_comes_last(self):
        self.layer("crane.usda", prim("Xform", "crane", self.LATER))
        crane = prim("Xform", "crane", metadata=f"{self.LOADED_INSTANCE} = @./crane.usda@</crane>")
        for body, camera, expected in ("", "", 7), (GONE, "", 7), ("", GONE, 7), (GONE, HIDDEN, 1), (GUIDE, "", 1):
            with self.subTest(body=body, camera=camera):
                self.assertEqual(self.distances(self.rig(body, camera=camera, arc=self.LOADED_INSTANCE), crane), [expected] * 2)

    def test_it_is_that_of_the_first_nested_instance_that_may_show(self):
        cars = (self.rig(how, placed(translate=(0, 0, z)), name=f"car_{z}", arc=self.INSTANCE) for z, how in ((1, HIDDEN), (2, GUIDE), (3, GONE), (4, "")))
        self.layer("lot.usda", prim("Xform", "lot", *cars))
        for body in "", GONE:
            self.assertEqual(self.distances(prim("Xform", "lot", body, metadata=f"{self.LOADED_INSTANCE} = @./lot.usda@</lot>")), [10, 10])

    def test_it_is_that_of_the_first_instance_in_a_stage_that_is_shared_out(self):
        before = [prim("Xform", f"x{number}") for number in range(300)]
        cars = [self.rig(placed(translate=(0, 0, z)), name=f"car_{z}", arc=self.LOADED_INSTANCE) for z in range(600, 0, -1)]
        self.assertEqual(self.distances(*before, *cars), [607, 607])
        self.assertEqual(self.distances(*before, *cars, self.LATER), [1, 1])

    def test_one_in_the_prototype_of_a_point_instancer_does_not_count(self):
        for arc in "references", self.INSTANCE, "payload":
            fleet = prim("PointInstancer", "fleet", ONE_COPY, "rel prototypes = <rig>", self.rig(arc=arc))
            self.assertEqual(self.distances(fleet, self.LATER), [1, 1])


class DefaultLights(FrontTest):
    def has_them(self, *prims, frame=1):
        return bool(self.shot(self.front(card("wall"), *prims), "--time", frame)["lights"])

    def test_a_shader_that_is_not_drawn_is_no_lamp(self):
        preview = shader("preview", "UsdPreviewSurface", "color3f emissiveColor = (5, 5, 5)")
        for link in "", "token outputs:surface.connect = <preview.outputs:surface>":
            self.assertTrue(self.has_them(material("look", STANDARD, nodes=[preview, link]), card("mover", MOVES, bound("/look"))))

    def test_a_lamp_need_not_declare_its_output_nor_be_universal(self):
        for text, other in ("token outputs:surface\n", ""), ("outputs:surface.connect", "outputs:ri:surface.connect"):
            self.assertFalse(self.has_them(glowing("look", (5, 5, 5)).replace(text, other), card("bulb", GONE, bound("/look"))))

    def test_a_prototype_that_is_never_placed_is_no_lamp(self):
        for order, expected in ("<post>, <bulb>", True), ("<bulb>, <post>", False):
            street = prim("PointInstancer", "street", GONE, ONE_COPY, f"rel prototypes = [{order}]", card("post"), card("bulb", bound("/look")))
            self.assertEqual([self.has_them(glowing("look", (5, 5, 5)), street, frame=frame) for frame in (1, 2)], [expected] * 2)

    def test_a_dim_or_textured_glow_that_fades_brings_none(self):
        self.image("screen.exr", [[(5, 5, 5), (1, 5, 5)]])
        image = shader("image", "ND_image_color3", "asset file = @./screen.exr@")
        for color in "= (1, 1, 1)", "<- image.out":
            look = material("look", STANDARD, "float emission.timeSamples = {1: 0, 2: 1}", f"color3f emission_color {color}", nodes=[image])
            dark, lit = (self.has_them(look, card("screen", bound("/look")), frame=frame) for frame in (1, 2))
            self.assertFalse(lit)
            self.assertFalse(dark)

    def test_a_dim_glow_that_is_hidden_or_shrunk_brings_none(self):
        for line in GONE, placed(scale={1: (0, 0, 0), 2: (1, 1, 1)}):
            stage = glowing("look", (1, 1, 1)), prim("Xform", "stand", line, card("screen", bound("/look")))
            self.assertEqual([self.has_them(*stage, frame=frame) for frame in (1, 2)], [False] * 2)

    def test_an_ornament_that_blinks_leaves_them_on(self):
        self.image("trim.exr", [[(0, 0, 0), (0.01, 0, 0)]])
        image = shader("image", "ND_image_color3", "asset file = @./trim.exr@")
        for color, half in ("= (1, 1, 1)", 0.02), ("<- image.out", 0.25):
            look = material("look", STANDARD, "float emission.timeSamples = {1: 0, 2: 1}", f"color3f emission_color {color}", nodes=[image])
            self.assertEqual([self.has_them(look, card("trim", bound("/look"), half=half), frame=frame) for frame in (1, 2)], [True] * 2)

    def test_a_bulb_that_never_has_a_size_is_no_lamp(self):
        bulb = card("bulb", bound("/look"), placed(scale=(0, 0, 0)))
        self.assertTrue(self.has_them(glowing("look", (5, 5, 5)), card("mover", MOVES), bulb))
        carried = self.has_them(glowing("look", (5, 5, 5)), prim("Xform", "mover", MOVES, bulb))
        self.assertTrue(carried)
