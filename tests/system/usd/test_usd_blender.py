"""The slips of Blender's exporter are undone in what it wrote, and nowhere else."""

import numpy
from test_usd_materials import OPEN_PBR, QUARTERS, STANDARD, MaterialTest
from usd_stages import BLUE, GREEN, bound, material, prim, shader, square

BLENDER = 'doc = "Blender v4.5.0"\nmetersPerUnit = 0.1'
X, Y, Z = (1, 0, 0), (0, 1, 0), (0, 0, 1)


class Layers(MaterialTest):
    def setUp(self):
        super().setUp()
        sun = prim("DistantLight", "sun", "float inputs:intensity = 0.5", "bool inputs:normalize = 1")
        lamp = prim("RectLight", "lamp", "bool inputs:normalize = 1", "bool inputs:enableColorTemperature = 1")
        self.lights = prim("Xform", "set", sun, lamp)

    def lights_of(self, *prims, metadata=""):
        return self.shot(self.stage(*prims, metadata=metadata))["lights"]

    def test_an_export_is_corrected_however_it_is_brought_in(self):
        alone = self.lights_of(self.lights, metadata=BLENDER)
        self.assertNotEqual(alone, self.lights_of(self.lights))
        self.layer("set.usda", self.lights, metadata=BLENDER)
        self.assertEqual(self.lights_of(metadata="subLayers = [@set.usda@]"), alone)
        for arc in ("references", "payload"):
            self.assertEqual(self.lights_of(prim("", "set", metadata=f"{arc} = @set.usda@</set>")), alone)

    def test_a_lamp_is_as_bright_if_its_export_is_scaled_to_the_stages_unit(self):
        def scaled(scale):
            return f'float3 xformOp:scale = {(scale,) * 3}\nuniform token[] xformOpOrder = ["xformOp:scale"]'

        lamp = prim("RectLight", "lamp", "float inputs:intensity = 7", "bool inputs:normalize = 1")
        for own, declared, fit in ((0.01, 1, 0.01), (1, 0.01, 100), (0.01, 1, 1), (1, 0.01, 1)):
            metadata = f'doc = "Blender v4.5.0"\nmetersPerUnit = {own}'
            self.layer("set.usda", prim("Xform", "root", scaled(1 / own), lamp), metadata=metadata)
            for instancing in ("", "instanceable = true"):
                export = prim("", "set", metadata=f"references = @set.usda@</root>\n{instancing}")
                [light] = self.lights_of(prim("Xform", "fit", scaled(fit), export), metadata=f"metersPerUnit = {declared}")
                self.assertAlmostEqual(light["radiance"][0], 7, 3, (own, declared, fit, instancing))

    def test_an_export_that_another_tool_has_flattened_is_known_by_its_notes(self):
        note = 'custom string userProperties:blender:data_name = "Light"'
        lights = (prim(kind, kind, "bool inputs:normalize = 1", note) for kind in ("DistantLight", "RectLight"))
        scale = 'float3 xformOp:scale = (10, 10, 10)\nuniform token[] xformOpOrder = ["xformOp:scale"]'
        root = prim("Xform", "root", scale, *lights, metadata="customData = {dictionary Blender = {bool generated = 1}}")
        alone = self.lights_of(root, metadata=BLENDER)
        self.assertEqual(self.lights_of(root, metadata='doc = "Flattened"\nmetersPerUnit = 0.1'), alone)
        self.assertNotEqual(self.lights_of(root.replace(note, ""), metadata="metersPerUnit = 0.1"), alone)

    def test_a_flattened_export_that_a_set_has_resized_keeps_its_unit(self):
        lamp = prim("RectLight", "lamp", "bool inputs:normalize = 1", 'custom string userProperties:blender:data_name = "Light"')
        for unit, size in (1, 2), (1, 0.5), (1, 10), (0.01, 200):
            scale = f'float3 xformOp:scale = {(size,) * 3}\nuniform token[] xformOpOrder = ["xformOp:scale"]'
            root = prim("Xform", "root", scale, lamp, metadata="customData = {dictionary Blender = {bool generated = 1}}")
            flat, whole = (self.lights_of(root, metadata=f'doc = "{doc}"\nmetersPerUnit = {unit}') for doc in ("Flattened", "Blender v4.5.0"))
            self.assertEqual(flat, whole)

    def test_what_an_export_only_refers_to_is_not_corrected(self):
        self.layer("set.usda", self.lights)
        referring = prim("", "set", metadata="references = @set.usda@</set>")
        self.assertEqual(self.lights_of(referring, metadata=BLENDER), self.lights_of(self.lights))

    def test_opacity_in_a_sublayer_still_cuts_out(self):
        self.row_of(material("m0", "UsdPreviewSurface", "float opacity = 0"))
        text = (self.folder / "stage.usda").read_text()
        self.write("set.usda", text.replace("(\n", f"(\n{BLENDER}", 1))
        image = self.render(self.layer("shot.usda", metadata="subLayers = [@set.usda@]"), lights=[])
        self.assertEqual(image["A"].max(), 0)


class Releases(MaterialTest):
    NOTE = 'custom string userProperties:blender:data_name = "Data"'

    def labelled(self, text):
        """From 5.2 on, each light and material names the space that Blender worked in."""
        label = f'(\nappend apiSchemas = ["ColorSpaceAPI"]\n) {{\nuniform token colorSpace:name = "lin_rec709_scene"\n{self.NOTE}'
        return text.replace("(\n\n) {", label, 1)

    def test_a_lights_working_space_is_not_that_of_its_8_bit_image(self):
        self.image("sky.png", [[(128, 128, 128)]])
        dome = self.labelled(prim("DomeLight", "sky", "asset inputs:texture:file = @sky.png@"))
        for text, expected in (dome, 0.216), (dome.replace(self.NOTE, ""), 0.502):
            self.assertAlmostEqual(self.render(self.stage(square("aside", 20), text)).rgb.mean(), expected, 2)

    def test_a_materials_working_space_is_only_for_the_images_that_were_in_it(self):
        self.image("map.exr", [[(0.5, 0.3, 0.2)]])
        as_it_is, converted = (0.5, 0.3, 0.2), (0.649, 0.275, 0.180)
        for said, note, expected in ("", self.NOTE, as_it_is), ("lin_rec709", self.NOTE, converted), ("", "", converted), ("lin_rec709", "", as_it_is):
            image = shader("map", "ND_image_color3", "asset file = @map.exr@" + (f' (colorSpace = "{said}")' if said else ""))
            look = self.labelled(material("m0", "ND_surface_unlit", "color3f emission_color <- map.out", nodes=[image]))
            look = look.replace("lin_rec709_scene", "lin_ap1_scene").replace(self.NOTE, note)
            self.assert_row(self.emission(self.row_of(look)), [expected])

    def test_subsurface_has_its_stated_radius_from_5_2_on(self):
        skin = material("m0", OPEN_PBR, "float subsurface_weight = 1", "float subsurface_radius = 0.5")

        def identity(look, doc):
            return self.info(self.stage(look, square("s", 0, 0, bound("/m0")), metadata=f'doc = "{doc}"'))["id"]

        older, newer = identity(skin, "Blender v5.1.2"), identity(skin, "Blender v5.2.0")
        self.assertNotEqual(older, newer)
        self.assertEqual(identity(skin.replace("= 0.5", f"= {0.5 / (4 * numpy.pi)}"), "Blender v5.2.0"), older)
        self.assertEqual(identity(self.labelled(skin), "Flattened"), newer)
        self.assertEqual(identity(skin.replace(") {", ") {\n" + self.NOTE, 1), "Flattened"), older)

    def test_a_set_of_uv_is_found_by_the_name_that_it_had_in_blender(self):
        self.image("map.png", QUARTERS)
        second = 'texCoord2f[] primvars:Second_Map = [(0, 0), (0, 1), (1, 1), (1, 0)] (interpolation = "vertex")'

        def stage(name, metadata=BLENDER):
            reader = shader("uv", "ND_geompropvalue_vector2", f'string geomprop = "{name}"')
            image = shader("map", "ND_image_color3", "asset file = @map.png@", "float2 texcoord <- uv.out")
            look = material("m0", "ND_surface_unlit", "color3f emission_color <- map.out", nodes=[reader, image])
            return self.stage(look, square("s", 0, 0, bound("/m0"), second, size=4), metadata=metadata)

        for in_blender, exported in ("UVMap", "st"), ("Second Map", "Second_Map"):
            numpy.testing.assert_array_equal(self.emission(stage(in_blender)), self.emission(stage(exported)))
            self.assertIn("lacks the texture coordinates", self.ferry("info", stage(in_blender, ""), expect=2).stderr)


class Rotations(MaterialTest):
    def turned(self, number, first, turns, last=None):
        """Blender's network for one of its nodes, whose name only the last shader has. It looks up a quarter of
        the image, which is red, or else that quarter turned about the origin."""
        steps = [(first, f"float3 in2 = {(0, 0, 0) if first == 'subtract' else (1, 1, 1)}")]
        steps += [("rotate3d", f"float amount = {degrees}", f"float3 axis = {axis}") for degrees, axis in turns]
        steps += [(last, f"float3 in2 = {(0, 0, 0) if last == 'add' else (1, 1, 1)}")] if last else []
        nodes = [
            shader("uv", "ND_texcoord_vector2"),
            shader("node", "ND_convert_vector2_vector3", "float2 in <- uv.out"),
        ]
        source = "node"
        for index, (category, *inputs) in enumerate(steps, 1):
            name = "Mapping" if index == len(steps) else f"node_{index:03}"
            port = "in" if category == "rotate3d" else "in1"
            nodes.append(shader(name, f"ND_{category}_vector3", f"float3 {port} <- {source}.out", *inputs))
            source = name
        nodes.append(shader("st", "ND_convert_vector3_vector2", "float3 in <- Mapping.out"))
        nodes.append(shader("image", "ND_image_color3", "asset file = @q.png@", "float2 texcoord <- st.out"))
        return material(f"m{number}", STANDARD, "float emission = 1", "color3f emission_color <- image.out", nodes=nodes)

    def test_a_highlight_lies_where_cycles_has_it(self):
        """That is at the Anisotropic Rotation from u, counter-clockwise."""
        metal = "float base_metalness = 1", "float specular_roughness_anisotropy = 0.7", "float3 geometry_tangent <- turn.out"
        for degrees in (0, 20, 90):
            turn = "float3 in <- t.out", "float3 axis <- n.out", f"float amount = {-(degrees + 90)}"
            nodes = shader("t", "ND_tangent_vector3"), shader("n", "ND_normal_vector3"), shader("turn", "ND_rotate3d_vector3", *turn)
            look = material("m", OPEN_PBR, *metal, nodes=nodes)
            stage = self.stage(look, square("s", 2, 0, bound("/m"), size=4), metadata=BLENDER)
            weights = self.render(stage, lights=[{"type": "point", "position": [4, 2, 4], "intensity": 9}])["G"] ** 2
            down, across = numpy.mgrid[-15.5:16, -31.5:32]
            doubled = numpy.angle((weights * (across - 1j * down) ** 2).sum(), deg=True)
            self.assertAlmostEqual((doubled / 2 - degrees + 90) % 180, 90, delta=3)

    def test_each_turns_as_it_does_in_blender(self):
        self.image("q.png", QUARTERS)
        # Each is a quarter turn. Counter-clockwise it reaches green, and clockwise blue.
        cases = {
            "Point": ("multiply", [(0, X), (0, Y), (90, Z)], "add", GREEN),
            "Vector": ("multiply", [(0, X), (0, Y), (-90, Z)], None, GREEN),
            "Texture": ("subtract", [(90, Z), (0, Y), (0, X)], "divide", BLUE),
            "Vector Rotate about z": ("subtract", [(90, (0, 0, -1))], "add", GREEN),
            "Vector Rotate by Euler angles": ("subtract", [(0, X), (0, Y), (-90, Z)], "add", GREEN),
        }
        self.row_of(*(self.turned(i, *case[:3]) for i, case in enumerate(cases.values())), uv_size=0.5)
        text = (self.folder / "stage.usda").read_text()
        stage = self.write("stage.usda", text.replace("(\n", f"(\n{BLENDER}", 1))
        self.assert_row(self.emission(stage), [case[3] for case in cases.values()])
