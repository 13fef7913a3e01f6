"""What Ferry has not read of a stage, it refuses, unless that could not be seen."""

import random

import numpy

from usd_front import SKY, FrontTest, around, card, placed
from usd_stages import bound, material, prim, shader

# Each has a declaration, a value that changes a picture, and one that does not.
OF_LIGHTS = (
    ("float primvars:arnold:roundness", 1, 0),
    ("vector3f primvars:arnold:direction", (1, 0, 0), (0, 0, -1)),
    ("float[] primvars:arnold:spread", [0], [1]),
    ("int primvars:arnold:max_bounces", 0, 999),
    ("float inputs:ri:light:emissionFocus", 5, 0),
    ("bool inputs:karma:light:singlesided", 0, 1),
)
OF_MESHES = (
    ("token primvars:arnold:subdiv_type", '"catclark"', '"none"'),
    ("bool primvars:arnold:invert_normals", 1, 0),
    ("bool arnold:visibility:camera", 0, 1),
    ("int primvars:ri:attributes:Ri:Sides", 1, 2),
    ("int primvars:karma:object:cull_backface", 1, 0),
    ("bool primvars:doNotCastShadows", 1, 0),
)
NAMESPACES = "primvars:arnold", "arnold", "primvars:ri:attributes", "inputs:karma:light", "primvars:cycles:object", "primvars:moonray"
HIDDEN = 'token visibility = "invisible"', 'uniform token purpose = "guide"'


def lamp(name, *body):
    return prim("RectLight", name, *body)


def arranged(way, name, make, line):
    """A prim that has a line, or inherits it if it is a primvar. An instance that does not give it comes first."""
    given, own = (line, "") if "primvars:" in line else ("", line)
    part = make("part", own)
    instance = f"instanceable = true\nreferences = </{name}_asset>"
    points = "int[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]\nrel prototypes = <kept/part>"
    return prim("Xform", f"{name}_asset", part, specifier="class"), (
        make(name, line),
        prim("Xform", name, given, part),
        prim("Xform", f"{name}_first", metadata=instance) + prim("Xform", name, given, metadata=instance),
        prim("PointInstancer", name, points, given, prim("Scope", "kept", part)),
        prim("PointInstancer", name, points, prim("Scope", "kept", given, part)),
    )[way]


class UnreadTest(FrontTest):
    def assert_refused(self, stage, kind, *words):
        self.assert_fails(["shot", stage], f"--allow {kind}", *words)


class RandomControls(UnreadTest):
    def draw(self, rng):
        make, known = rng.choice([(lamp, OF_LIGHTS), (card, OF_MESHES)])
        unknown = f"float {rng.choice(NAMESPACES)}:knob{rng.randrange(10**6)}", rng.random(), "None"
        return make, *rng.choice([unknown, rng.choice(known)])

    def test_one_that_acts_is_refused_by_name_however_its_prim_is_placed(self):
        for seed in range(10):
            make, declaration, acting, _ = self.draw(random.Random(seed))
            with self.subTest(seed=seed):
                stage = self.front(card("wall"), *arranged(seed % 5, "thing", make, f"{declaration} = {acting}"))
                self.assert_refused(stage, "", "/thing", declaration.rpartition(":")[2])

    def test_those_that_are_idle_or_unseen_change_no_bit(self):
        def picture(has_controls):
            rng, prims = random.Random(1), []
            for number in range(80):
                make, declaration, acting, idle = self.draw(rng)
                hiding = rng.choice(["", "", *HIDDEN, "uchar primvars:arnold:visibility = 0" if make is card else ""])
                line = f"{declaration} = {acting if hiding else idle}" if has_controls else ""
                library, shown = arranged(number % 5, f"thing{number}", make, line)
                place = placed(translate=tuple(rng.uniform(-2, 2) for _ in range(3)))
                prims += library, prim("Xform", f"group{number}", hiding, place, shown)
            return self.picture(self.front(*prims), spp=1).rgb

        plain = picture(False)
        self.assertGreater(plain.mean(), 0)
        numpy.testing.assert_array_equal(picture(True), plain)


class Controls(UnreadTest):
    def test_those_of_lights_and_cameras(self):
        exposure = "float primvars:arnold:exposure = 2"
        lines = "float primvars:arnold:spread = 0.5", "float inputs:ri:light:emissionFocus = 5", 'string inputs:karma:light:contribs = "-sss"'
        lamps = (lamp(f"lamp{number}", line) for number, line in enumerate(lines))
        self.assert_refused(self.front(card("wall"), *lamps), "lights", "arnold:spread", "emissionFocus", "contribs")
        self.assert_refused(self.front(card("wall"), camera=exposure), "camera", "arnold:exposure")
        self.shot(self.front(card("wall"), lamp("dark", lines[0], "float inputs:intensity = 0"), prim("Camera", "other", exposure)))

    def test_those_of_settings(self):
        for kind, line in ("RenderSettings", "bool karma:global:disable_lighting"), ("ArnoldOptions", "bool arnold:ignore_shadows"):
            self.assert_refused(self.front(card("wall"), prim(kind, "settings", f"{line} = 1")), "outputs", line.split()[1])

    def test_one_of_motion_counts_only_while_the_shutter_is_open(self):
        mover = card("wall", "float primvars:arnold:velocity_scale = 2", placed(translate={1: (0, 0, 0), 2: (1, 0, 0)}))
        self.shot(self.front(mover))
        self.assert_refused(self.front(mover, shutter=(0, 0.5)), "motion", "velocity_scale")

    def test_karmas_holdout_may_be_a_number(self):
        shot = self.shot(self.front(card("wall", "int primvars:karma:object:holdoutmode = 1")))
        self.assertTrue(shot["objects"][0]["holdout"])

    def test_what_exporters_always_write_is_no_reason_to_refuse(self):
        camera = """
            float[] primvars:arnold:fov = [54.4]
            vector3f[] primvars:arnold:look_at = [(0, 0, -1)]
            float2[] primvars:arnold:screen_window_min = [(-1, -1)]
            color4f primvars:arnold:uv_remap = (0, 0, 0, 1)
            string karma:camera:lensshader = ""
            float houdini:guidescale = 3"""
        mesh = """
            uint primvars:arnold:id = 7
            bool primvars:arnold:visibility:subsurface = 0
            bool primvars:arnold:smoothing = 1
            uchar primvars:arnold:subdiv_iterations = 1
            float primvars:arnold:disp_height = 3
            bool primvars:arnold:invert_normals = 0
            int primvars:karma:object:refractlimit = 12
            string primvars:ri:attributes:user:shot = "a" """
        light = """
            vector3f[] primvars:arnold:vertices = [(0.5, -0.5, 0), (-0.5, -0.5, 0), (-0.5, 0.5, 0), (0.5, 0.5, 0)]
            int primvars:arnold:samples = 4
            float inputs:exposure = 2
            float primvars:arnold:exposure = 2
            bool primvars:arnold:cast_shadows = 0
            float primvars:arnold:shadow_density = 0.5
            int omni:rtx:usdluxVersion = 2505"""
        settings = """
            int arnold:global:GI_diffuse_depth = 4
            bool arnold:global:ignore_shadows = 0
            int karma:global:samplesperpixel = 9
            float karma:global:colorlimit = 10
            string karma:global:imagefilter = "[]"
            token karma:object:curve_style = "Rounded Curves"
            float karma:object:ssslimit = 0
            int ri:hider:maxsamples = 64"""
        group = prim("Xform", "set", "bool primvars:arnold:invert_normals = 1\nfloat arnold:exposure = 3", card("wall", mesh), lamp("lamp", light))
        self.assertEqual(len(self.shot(self.front(group, prim("RenderSettings", "settings", settings), camera=camera))["lights"]), 1)


class Overrides(UnreadTest):
    def over(self, name, *body):
        return prim("", name, *body, specifier="over")

    def test_one_of_a_node_that_is_not_there_is_refused_if_its_material_is_drawn(self):
        paint = material("paint", "UsdPreviewSurface", nodes=[self.over("Surface", "color3f inputs:diffuseColor = (1, 0, 0)")])
        self.shot(self.front(paint, card("wall")))
        self.assert_refused(self.front(paint, card("wall", bound("/paint"))), "materials", "/paint/Surface")

    def test_one_that_misses_its_prim_by_a_group_is_refused_and_one_whose_prim_is_gone_is_not(self):
        def house(name):
            return self.front(prim("Xform", "house", prim("Scope", "geo", card("door")), self.over(name, HIDDEN[0])))

        self.shot(house("chimney"))
        self.assert_refused(house("door"), "geometry", "/house/door", "/house/geo/door")


class SoundStages(FrontTest):
    def test_a_hidden_prim_may_refer_to_one_that_is_gone(self):
        self.layer("parts.usda", prim("Sphere", "boots"))
        hat = prim("Xform", "hat", metadata="references = @./parts.usda@</hat>")
        self.assertEqual(around(self.picture(self.front(SKY, card("agent"), prim("Scope", "library", HIDDEN[0], hat)))["A"]), 1)
        wearer = prim("PointInstancer", "hats", "int[] protoIndices = [0]\npoint3f[] positions = [(0, 0, 0)]\nrel prototypes = </library/hat>")
        self.assert_fails(["shot", self.front(card("agent"), wearer, prim("Scope", "library", HIDDEN[0], hat))], "</hat>")

    def test_a_light_may_name_its_blocker_twice(self):
        unit = "matrix4d geometry_matrix = ((1, 0, 0, 0), (0, 1, 0, 0), (0, 0, 1, 0), (0, 0, 0, 1))"
        cube, output = shader("box", "arnold:light_blocker", "float density = 1", unit), "</filter/box.outputs:out>"
        blocker = prim("Material", "filter", f"token outputs:surface.connect = {output}", cube)
        graph = prim("ArnoldNodeGraph", "shaders", f"token outputs:filters:i1.connect = {output}")

        def wall(*lines):
            body = "float inputs:radius = 0.1", placed(translate=(0, 0, 2)), 'string primvars:arnold:shaders = "/lamp/shaders"'
            return self.picture(self.front(prim("SphereLight", "lamp", *body, *lines, graph), blocker, card("wall", half=2)))["G"]

        once = wall()
        self.assertTrue(around(once) == 0 < around(once, x=1.25))
        numpy.testing.assert_array_equal(wall("rel light:filters = </filter>"), once)
