"""A prim has its opinions from a payload that is not above it, as it does in USD when all payloads are loaded."""

import json
import os

from usd_stages import BINDS, BLACK, BLUE, GREEN, RED, UsdTest, at, bound, colored, glowing, prim, square

ROOM = "payload = @./room.usda@</room>"


def relocates(*pairs):
    return "relocates = {\n" + ",\n".join(f"<{source}>: <{target}>" for source, target in pairs) + "\n}"


class Borrowing(UsdTest):
    def setUp(self):
        super().setUp()
        self.layer("saucer.usda", square("saucer", 1, 0, colored(BLUE)))
        cup = prim("Xform", "cup", square("bowl", 0, 0, colored(RED)), prim("Mesh", "saucer", metadata="payload = @./saucer.usda@</saucer>"))
        painted = prim("", "_painted", square("sign", 3, 0, colored(RED)), specifier="class")
        self.layer("room.usda", prim("Xform", "room", cup, square("table", 2, 0, colored(GREEN)), painted))

    def test_a_relocated_prim_is_drawn_before_or_after_its_payload(self):
        prims = [prim("Xform", "hand", at(4, 0)), prim("Xform", "room", metadata=ROOM)]
        for order in (prims, prims[::-1]):
            stage = self.stage(*order, metadata=relocates(("/room/cup", "/hand/cup")))
            self.assert_row(self.albedo(stage), [BLACK, BLACK, GREEN, BLACK, RED, BLUE])

    def test_so_is_one_out_of_a_payload_that_is_hidden_or_within_another(self):
        self.layer("house.usda", prim("Xform", "house", prim("Xform", "room", metadata=ROOM)))
        house = prim("Xform", "house", 'token visibility = "invisible"', metadata="payload = @./house.usda@</house>")
        stage = self.stage(prim("Xform", "hand"), house, metadata=relocates(("/house/room/cup", "/hand/cup")))
        self.assert_row(self.albedo(stage), [RED, BLUE, BLACK])

    def test_an_asset_may_relocate_and_be_copied_or_instanced(self):
        parts = prim("Xform", "hand", at(0, 1)), prim("Xform", "room", metadata=ROOM)
        self.layer("set.usda", prim("Xform", "set", *parts), metadata=relocates(("/set/room/cup", "/set/hand/cup")))
        for arcs in ("references = @./set.usda@</set>", "payload = @./set.usda@</set>", "payload = @./set.usda@</set>\ninstanceable = true"):
            with self.subTest(arcs):
                pixels = self.albedo(self.stage(prim("Xform", "copy", at(4, 0), metadata="references = </set>"), prim("Xform", "set", at(0, 0), metadata=arcs)))
                self.assert_row(pixels, [BLACK, BLACK, GREEN, BLACK] * 2)
                self.assert_row(pixels, [RED, BLUE, BLACK, BLACK] * 2, y=1)

    def test_an_inactive_prim_may_lend(self):
        heir = prim("Xform", "heir", metadata="inherits = </room/_painted>")
        stage = self.stage(prim("Xform", "hand"), heir, prim("Xform", "room", metadata=f"{ROOM}\nactive = false"), metadata=relocates(("/room/cup", "/hand/cup")))
        self.assert_row(self.albedo(stage), [RED, BLUE, BLACK, RED])

    def test_a_subset_may_have_its_faces_from_a_class(self):
        self.layer("room.usda", prim("Xform", "room", prim("", "_faces", "int[] indices = [0]", specifier="class")))
        subset = prim("GeomSubset", "part", 'uniform token familyName = "materialBind"', bound("/glow"), metadata=f"{BINDS}\ninherits = </room/_faces>")
        self.assert_row(self.emission(self.stage(glowing("glow", GREEN), square("sign", 0, 0, subset), prim("Xform", "room", metadata=ROOM))), [GREEN])

    def test_a_class_may_switch_a_prim_on(self):
        self.layer("room.usda", prim("Xform", "room", prim("", "_on", metadata="active = true", specifier="class")))
        self.layer("sign.usda", prim("Xform", "sign", square("face", 0, 0, colored(RED)), metadata="active = false"))
        sign = prim("Xform", "sign", metadata="inherits = </room/_on>\nreferences = @./sign.usda@</sign>")
        instance = prim("", "_group", sign, specifier="class") + prim("Xform", "one", metadata="references = </_group>\ninstanceable = true")
        for prims in (sign, instance):
            self.assert_row(self.albedo(self.stage(prims, square("wall", 1), prim("Xform", "room", metadata=ROOM))), [RED])

    def two_rooms(self, arc):
        rooms = [prim("Xform", f"room{n}", at(4 * n, 0), metadata=f"{arc} = @./room.usda@</room>\ninstanceable = true") for n in range(2)]
        return prim("Xform", "set", *rooms, prim("Xform", "hand", at(0, 1)))

    def assert_only_the_first_room_lends(self, stage):
        pixels = self.albedo(stage)
        self.assert_row(pixels, [BLACK, BLACK, GREEN, BLACK, RED, BLUE, GREEN])
        self.assert_row(pixels, [RED, BLUE], y=1)

    def test_a_prim_that_is_relocated_out_of_an_instance_stays_in_the_others(self):
        for arc in ("payload", "references"):
            self.assert_only_the_first_room_lends(self.stage(self.two_rooms(arc), metadata=relocates(("/set/room0/cup", "/set/hand/cup"))))

    def test_so_does_one_that_an_asset_relocates(self):
        self.layer("set.usda", self.two_rooms("references"), metadata=relocates(("/set/room0/cup", "/set/hand/cup")))
        for arcs in ("references = @./set.usda@</set>", "payload = @./set.usda@</set>\ninstanceable = true"):
            self.assert_only_the_first_room_lends(self.stage(prim("Xform", "set", metadata=arcs)))

    def test_a_class_may_be_in_a_payload(self):
        room = prim("Xform", "room", 'token visibility = "invisible"', metadata=ROOM)
        for arc in ("inherits", "specializes"):
            heir = prim("Xform", "heir", metadata=f"{arc} = </room/_painted>")
            shapes = {
                "plain": [heir],
                "by a class of its class": [heir.replace("def", "class"), prim("Xform", "one", metadata="inherits = </heir>")],
                "within a class": [prim("", "_group", heir, specifier="class"), prim("Xform", "one", metadata="inherits = </_group>")],
                "an instance": [heir.replace("(\n", "(\ninstanceable = true\n")],
                "within an instance": [prim("", "_group", heir, specifier="class"), prim("Xform", "one", metadata="references = </_group>\ninstanceable = true")],
                "a prototype": [prim("PointInstancer", "few", "rel prototypes = <heir>\nint[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]", heir)],
            }
            for shape, prims in shapes.items():
                with self.subTest(arc, shape=shape):
                    self.assert_row(self.albedo(self.stage(*prims, room)), [BLACK, BLACK, BLACK, RED])

    def test_the_scene_is_the_same_on_one_core_as_on_several(self):
        rooms = [prim("Xform", f"room{n}", at(4 * n, 0), metadata=ROOM) for n in range(16)]
        stage = self.stage(prim("Xform", "hand"), *rooms, metadata=relocates(*((f"/room{n}/cup", f"/hand/cup{n}") for n in range(16))))
        alone = self.ferry("info", stage, "--json", preexec_fn=lambda: os.sched_setaffinity(0, [min(os.sched_getaffinity(0))]))
        self.assertEqual(json.loads(alone.stdout), self.info(stage))
        self.assertEqual(json.loads(alone.stdout)["triangles"], 16 * 6)
