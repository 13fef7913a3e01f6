"""The visibility and matte primvars of other renderers, and the limits of links."""

import math

from usd_stages import GREEN, RED, UsdTest, at, bound, glowing, material, prim, square

WHITE = material("white", "ND_standard_surface_surfaceshader", "color3f base_color = (1, 1, 1)", "float specular = 0")
INSTANCE = "instanceable = true\nreferences = </asset>"
NO_SHADOW = "bool primvars:arnold:visibility:shadow = 0"
OFF_CAMERA = "bool primvars:arnold:visibility:camera = 0"
INDIRECT = [f"visible_in_{ray}" for ray in ("diffuse", "translucency", "reflections", "refractions", "media")]


def sun(name="sun", *body):
    return prim("DistantLight", name, f"float inputs:intensity = {math.pi}\nfloat inputs:angle = 0", *body)


def only(*paths):
    targets = ", ".join(f"<{path}>" for path in paths)
    return f"uniform bool collection:lightLink:includeRoot = 0\nrel collection:lightLink:includes = [{targets}]"


def red(name, x, *body):
    return square(name, x, 0, bound("/red"), *body)


def row(*body):
    """Of four instances of `/row/prototypes/a`."""
    copies = "rel prototypes = </row/prototypes/a>\nint[] protoIndices = [0, 0, 0, 0]"
    return prim("PointInstancer", "row", copies, f"point3f[] positions = {[(2 * x, 0, 0) for x in range(4)]}", *body)


class Primvars(UsdTest):
    def seen(self, *prims):
        """Red things before a green wall."""
        wall = prim("Xform", "wall", at(0, 0, -1), square("s", 0, 0, bound("/green"), size=9))
        return self.emission(self.stage(glowing("red", RED), glowing("green", GREEN), wall, *prims))

    def test_each_becomes_its_key(self):
        def off(*keys):
            return dict.fromkeys(keys, False)

        karma = "string primvars:karma:object:rendervisibility"
        cases = {
            OFF_CAMERA: off("visible_to_camera"),
            NO_SHADOW: off("casts_shadows"),
            "bool primvars:arnold:visibility:diffuse_reflect = 0": off("visible_in_diffuse"),
            "bool primvars:arnold:visibility:diffuse_transmit = 0": off("visible_in_translucency"),
            "bool primvars:arnold:visibility:specular_reflect = 0": off("visible_in_reflections"),
            "bool primvars:arnold:visibility:specular_transmit = 0": off("visible_in_refractions"),
            "bool primvars:arnold:visibility:volume = 0": off("visible_in_media"),
            "uchar primvars:arnold:visibility = 189": off("casts_shadows", "visible_in_reflections"),
            "uchar primvars:arnold:visibility = 0": off("visible"),
            "bool primvars:arnold:matte = 1": {"holdout": True},
            "bool primvars:arnold:matte = 0": None,
            "int primvars:ri:attributes:visibility:camera = 0": off("visible_to_camera"),
            "int primvars:ri:attributes:visibility:transmission = 0": off("casts_shadows"),
            "int[] primvars:ri:attributes:visibility:indirect = [0]": off(*INDIRECT),
            "int primvars:ri:attributes:Ri:Matte = 1": {"holdout": True},
            f'{karma} = "*"': None,
            f'{karma} = "-primary"': off("visible_to_camera"),
            f'{karma} = "* ^primary"': off("visible_to_camera"),
            "int ri:attributes:visibility:camera = 0": off("visible_to_camera"),
            "int ri:attributes:visibility:camera = 0\nint primvars:ri:attributes:visibility:camera = 1": None,
            'int[] primvars:arnold:visibility:camera = [0, 0, 0, 0] (interpolation = "vertex")': off("visible_to_camera"),
            f'{karma} = "primary|shadow"': off(*INDIRECT),
            f'{karma} = "-reflect&-shadow"': off("visible_in_reflections", "casts_shadows"),
            f'{karma} = ""': off("visible"),
            'string primvars:karma:object:holdoutmode = "Matte"': {"holdout": True},
            'string primvars:karma:object:holdoutmode = "None"': None,
        }
        found = self.shot(self.stage(*(square(f"s{i}", i, 0, text) for i, text in enumerate(cases))))["objects"]
        self.assertEqual(found, [{"name": f"/s{i}"} | keys for i, keys in enumerate(cases.values()) if keys])

    def test_a_card_casts_no_shadow_and_a_matte_has_no_alpha(self):
        cards = prim("Xform", "cards", at(0, 0, 60), square("a", 0, 0, NO_SHADOW), square("b", 1))
        floor = [square(f"s{x}", x, 0, bound("/white"), "bool primvars:arnold:matte = 1" * (x == 2)) for x in range(3)]
        image = self.render(self.stage(WHITE, *floor, cards, sun()), bounces=1)
        self.assert_row(image["G"], [1, 0, 0])
        self.assert_row(image["A"], [1, 1, 0])

    def test_they_are_inherited_until_a_prim_says_otherwise(self):
        shown, blocked = OFF_CAMERA.replace("0", "1"), OFF_CAMERA.replace("0", "None")
        group = prim("Xform", "group", OFF_CAMERA, red("a", 0), red("b", 1, shown), red("c", 2, blocked), red("d", 3, NO_SHADOW))
        self.assert_row(self.seen(group, red("e", 4)), [GREEN, RED, RED, GREEN, RED])

    def test_an_instance_has_its_own_and_so_has_a_part_of_it(self):
        parts = red("plain", 0), red("unseen", 1, OFF_CAMERA), prim("Xform", "g", OFF_CAMERA.replace("0", "1"), red("seen", 2))
        asset = prim("Xform", "asset", *parts, specifier="class")
        copies = prim("", "a", metadata=INSTANCE), prim("", "b", at(3, 0), OFF_CAMERA, metadata=INSTANCE)
        self.assert_row(self.seen(asset, *copies), [RED, GREEN, RED, GREEN, GREEN, RED])
        self.assertEqual({one["name"] for one in self.shot("stage.usda")["objects"]}, {"/a/unseen", "/b", "/b/unseen"})

    def test_so_has_a_part_of_an_instance_within_a_point_instancer(self):
        asset = prim("Xform", "asset", red("plain", 0), red("unseen", 1, OFF_CAMERA), specifier="class")
        prototypes = prim("Scope", "prototypes", prim("Xform", "a", prim("", "inner", metadata=INSTANCE)))
        self.assert_row(self.seen(asset, row(prototypes)), [RED, GREEN] * 4)

    def test_a_point_instancer_gives_them_to_all_its_instances_or_to_each(self):
        prototypes = prim("Scope", "prototypes", red("a", 0))
        each = 'bool[] primvars:arnold:visibility:camera = [1, 0, 0, 1] (interpolation = "vertex")'
        self.assert_row(self.seen(row(prototypes, each)), [RED, GREEN, GREEN, GREEN, GREEN, GREEN, RED])
        self.assert_row(self.seen(row(prototypes, OFF_CAMERA)), [GREEN] * 7)
        self.assert_row(self.seen(row(prim("Scope", "prototypes", red("a", 0, OFF_CAMERA)))), [GREEN] * 7)
        self.assert_row(self.seen(row(prim("Scope", "prototypes", OFF_CAMERA, red("a", 0)))), [GREEN] * 7)

    def test_a_prim_that_draws_nothing_may_have_them(self):
        self.assert_row(self.seen(red("a", 0), red("hollow", 1, "int[] holeIndices = [0]", NO_SHADOW)), [RED, GREEN])

    def test_what_has_no_key_is_refused(self):
        for text in ("bool primvars:arnold:receive_shadows = 0", "int primvars:ri:attributes:trace:holdout = 1"):
            stage = self.stage(square("card", 0, 0, text))
            self.assert_fails(["render", stage, "-o", "no.exr"], "--allow visibility")

    def test_so_are_a_renderers_own_links_and_what_varies_over_a_mesh(self):
        cases = {
            "bool primvars:arnold:use_light_group = 1": "visibility",
            'string primvars:ri:attributes:lighting:excludesubset = "key"': "visibility",
            'int[] primvars:arnold:visibility:camera = [0, 1, 0, 0] (interpolation = "vertex")': "visibility",
        }
        for text, kind in cases.items():
            with self.subTest(text):
                self.assert_fails(["shot", self.stage(square("card", 0, 0, text))], f"--allow {kind}")
        idle = 'bool primvars:arnold:use_light_group = 0\nstring primvars:ri:attributes:lighting:subset = ""'
        self.assertEqual(self.shot(self.stage(square("card", 0, 0, idle)))["objects"], [])


class Lights(UsdTest):
    def seen(self, *prims):
        return [light.get("visible_to_camera", True) for light in self.shot(self.stage(square("card"), *prims))["lights"]]

    def test_a_dome_is_hidden_by_a_mask_or_by_an_array_of_one_value(self):
        hiding = (
            "uchar primvars:arnold:visibility = 254",
            "float[] primvars:arnold:camera = [0]",
            "int[] primvars:ri:attributes:visibility:camera = [0]",
            'string[] primvars:karma:object:rendervisibility = ["-primary"]',
        )
        domes = (prim("DomeLight", f"d{i}", text) for i, text in enumerate((*hiding, "float[] primvars:arnold:camera = [1]")))
        self.assertEqual(self.seen(*domes), [False] * 4 + [True])

    def test_each_instance_hides_its_own_lamp(self):
        lamp = prim("RectLight", "a", "bool inputs:karma:light:renderlightgeo = 1")
        for first, second in ((OFF_CAMERA, ""), ("", OFF_CAMERA)):
            copies = prim("", "one", first, metadata=INSTANCE), prim("", "two", second, metadata=INSTANCE)
            self.assertEqual(self.seen(prim("Xform", "asset", lamp, specifier="class"), *copies), [not first, not second])
        each = 'int[] primvars:arnold:visibility:camera = [1, 0, 0, 1] (interpolation = "vertex")'
        self.assertEqual(self.seen(row(each, prim("Scope", "prototypes", lamp))), [True, True, False, False])

    def test_a_hidden_instance_of_a_mesh_light_leaves_the_next_in_view(self):
        lamp = square("a").replace("MaterialBindingAPI", "MeshLightAPI")
        copies = prim("", "one", OFF_CAMERA, metadata=INSTANCE), prim("", "two", at(1, 0), metadata=INSTANCE)
        self.assert_row(self.render(self.stage(prim("Xform", "asset", lamp, specifier="class"), *copies))["G"], [0, 1])


class Links(UsdTest):
    def test_each_of_hundreds_of_props_has_its_own_light(self):
        props = [square(f"s{i}", i, 0, bound("/white")) for i in range(300)]
        bulb = "float inputs:radius = 1\nbool inputs:normalize = 1\nfloat inputs:intensity = {}"
        lamps = [prim("SphereLight", f"l{i}", bulb.format(4e6 * math.pi * (i % 2)), at(299 - i, 0, 1000), only(f"/s{299 - i}")) for i in range(300)]
        self.assert_row(self.render(self.stage(WHITE, *props, *lamps), bounces=1)["G"], [1, 0] * 4)

    def test_links_beyond_what_a_shot_can_hold_are_refused(self):
        props = [square(f"s{i}", i) for i in range(65)]
        lamps = [prim("SphereLight", f"l{i}", only(f"/s{i % 65}", f"/more/s{i // 65}")) for i in range(4097)]
        stage = self.stage(*props, prim("Xform", "more", *props), *lamps)
        said = self.ferry("shot", stage, "--allow", "visibility").stderr
        self.assertRegex(said, "/l4096: its lightLink comes after 4096")
        self.assertNotIn("/l4095", said)

    def test_a_link_to_parts_of_an_instance_is_exact_or_refused(self):
        def stage(link, *more):
            parts = square("a", 0, 0, bound("/white")), square("b", 1, 0, bound("/white"), *more)
            copies = prim("", "one", metadata=INSTANCE), prim("", "two", at(2, 0), metadata=INSTANCE)
            return self.stage(WHITE, prim("Xform", "asset", *parts, specifier="class"), *copies, sun("sun", link))

        expression = 'uniform bool collection:lightLink:includeRoot = 0\nuniform pathExpression collection:lightLink:membershipExpression = "{}"'.format
        for link in (only("/one"), only("/one/a", "/one/b"), "rel collection:lightLink:excludes = </two>", expression("/one//"), expression("/one/*")):
            with self.subTest(link):
                self.assert_row(self.render(stage(link))["G"], [1, 1, 0, 0])
        for text in ("~/two/*", "~(/two/a /two/b)", "~/two/* & /one//", "/o*//", "// - /two/a - /two/b", "/*// - /two/*"):
            with self.subTest(text):
                self.assert_row(self.render(stage(expression(text)))["G"], [1, 1, 0, 0])
        self.assert_row(self.render(stage(only("/two/b"), NO_SHADOW))["G"], [0, 0, 0, 1])
        for link in (only("/one/a"), "rel collection:lightLink:excludes = </two/b>", expression("/one/a")):
            with self.subTest(link):
                self.assert_fails(["render", stage(link), "-o", "no.exr"], "only a part of an instance")
