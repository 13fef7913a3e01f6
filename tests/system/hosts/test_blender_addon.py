"""Blender's add-on renders on the farm what Cycles would show, or says why it cannot."""

import pathlib
import textwrap

import numpy

from farm import FarmTest
from harness import FERRY, read_exr
from hosts import set_variables

SCRIPT = pathlib.Path(__file__).with_name("in_blender.py")


class Addon(FarmTest):
    def setUp(self):
        super().setUp()
        self.python = self.wheel_python("cycles")
        self.wheel_python("usd")
        self.start_farm(2)
        set_variables(self, FERRY=FERRY, BLENDER_USER_RESOURCES=self.folder / "blender")

    def blender(self, code, expect=0):
        done = self.ferry("-B", SCRIPT, textwrap.dedent(code), program=self.python, expect=expect)
        return done.stdout + done.stderr

    def assert_is_like_cycles(self, name):
        """The colours are clipped, since the two have different fireflies. Two seeds of Cycles then correlate by 0.92."""
        ours, theirs = (read_exr(self.folder / f"{name}{ending}.exr") for ending in ("", "_cycles"))
        self.assertLess(abs(ours["A"] - theirs["A"]).mean(), 0.01, name)
        self.assertAlmostEqual(ours.rgb.mean() / theirs.rgb.mean(), 1, delta=0.08, msg=name)
        clipped = [numpy.minimum(image.rgb, 0.25) for image in (ours, theirs)]
        shifts = ((0, 0), (0, 1), (0, -1), (1, 0), (-1, 0))
        likeness, *if_shifted = (numpy.corrcoef(numpy.roll(clipped[0], shift, (0, 1)).ravel(), clipped[1].ravel())[0, 1] for shift in shifts)
        self.assertGreater(likeness, max(0.88, *if_shifted), name)

    def test_each_kind_of_view_is_like_that_of_cycles(self):
        self.blender("""
            def both(name):
                render(name)
                render(f"{name}_cycles", "CYCLES")

            both("plain")
            scene.render.film_transparent, scene.camera.hide_render = True, True
            scene.render.resolution_x, scene.render.resolution_y, scene.render.resolution_percentage = 120, 160, 50
            scene.render.pixel_aspect_y = 1.2
            scene.camera.data.shift_x, scene.camera.data.shift_y = 0.1, 0.15
            both("portrait")
            scene.camera.data.type, scene.camera.data.ortho_scale = "ORTHO", 9
            scene.render.use_border, scene.render.border_min_x, scene.render.border_max_y = True, 0.31, 0.77
            both("border")
            """)
        for name in ("plain", "portrait", "border"):
            self.assert_is_like_cycles(name)

    def test_an_animation_has_a_job_and_a_picture_for_each_frame(self):
        self.blender("""
            scene.frame_end, scene.render.film_transparent = 2, True
            for thing in (bpy.data.objects["Suzanne"], scene.camera):
                thing.keyframe_insert("location", frame=1)
                thing.location.z += 1.5
                thing.keyframe_insert("location", frame=2)
            render("walk#", animation=True)
            render("walk#_cycles", "CYCLES", animation=True)
            """)
        self.assertEqual(len(self.job_numbers()), 2)
        for name in ("walk1", "walk2"):
            self.assert_is_like_cycles(name)

    def test_what_would_be_missing_is_refused_until_it_is_allowed(self):
        said = self.blender("""
            def refusal():
                try:
                    render("refused")
                except RuntimeError as error:
                    print("refused:", error)

            bpy.data.objects["Suzanne"].visible_shadow = False
            refusal()
            scene.ferry.allow = "visibility, lights"
            render("allowed")
            os.remove("grid.png")
            refusal()
            bpy.context.preferences.addons["ferry_render"].preferences.program = "/absent/ferry"
            refusal()
            """)
        for refusal in ("Suzanne. To render without it, allow visibility", "grid.png is missing", "/absent/ferry"):
            self.assertRegex(said, f"(?s)refused: .*{refusal}")
        self.assertEqual([path.name for path in self.folder.glob("*.exr")], ["allowed.exr"])

    def test_a_bare_floor_and_a_scene_with_no_light_are_as_in_cycles(self):
        self.blender("""
            bpy.data.objects["Plane"].data.materials.clear()
            render("bare")
            render("bare_cycles", "CYCLES")
            scene.world = None
            for thing in bpy.data.objects:
                thing.hide_render = thing.type == "LIGHT"
            render("dark")
            """)
        ours, theirs = (numpy.median(read_exr(self.folder / name).rgb) for name in ("bare.exr", "bare_cycles.exr"))
        self.assertAlmostEqual(ours / theirs, 1, delta=0.1)
        self.assertFalse(read_exr(self.folder / "dark.exr").rgb.any())

    def test_each_thing_that_the_exporter_drops_is_named(self):
        said = self.blender("""
            import ferry_render
            things, layers = bpy.data.objects, bpy.context.view_layer.layer_collection.children
            for name, key in (("Plane", "holdout"), ("Sphere", "indirect_only"), ("Suzanne", "exclude")):
                scene.collection.children.link(collection := bpy.data.collections.new(name))
                scene.collection.objects.unlink(things[name])
                collection.objects.link(things[name])
                setattr(layers[name], key, True)
            things["Suzanne"].visible_camera = False
            bpy.ops.object.collection_instance_add(collection="Suzanne")
            things["Point"].visible_diffuse, things["Area"].data.spread, things["Spot"].data.use_nodes = False, 0.6, True
            things["Spot"].data.node_tree.nodes["Emission"].inputs["Strength"].default_value = 3
            things["Sun"].data.use_nodes, scene.world.cycles_visibility.diffuse = True, False
            tree = things["Sphere"].data.materials[0].node_tree
            for kind, socket in (("ShaderNodeHoldout", "Surface"), ("ShaderNodeVolumePrincipled", "Volume")):
                tree.links.new(tree.nodes.new(kind).outputs[0], tree.nodes["Material Output"].inputs[socket])
            print("omitted:", list(ferry_render._omissions_of(bpy.context.evaluated_depsgraph_get())))
            """).partition("omitted:")[2]
        for mention in ("catching of Plane", "catching of Sphere", "catching of Suzanne", "visibility of Point", "spread of Area", "Emission of Spot", "world's ray", "holdout in", "volume of"):
            self.assertIn(mention, said)
        self.assertNotIn("Sun", said)

    def test_a_lost_shader_node_is_named_only_if_it_feeds_the_output(self):
        said = self.blender("""
            import ferry_render
            tree = bpy.data.objects["Suzanne"].data.materials[0].node_tree
            inputs = tree.nodes["Principled BSDF"].inputs

            def add(kind, name, *readers, tree=tree, output=0, **settings):
                node = tree.nodes.new(kind)
                for key, value in (settings | {"name": name}).items():
                    setattr(node, key, value)
                for reader in readers:
                    tree.links.new(node.outputs[output], reader)
                return node

            add("ShaderNodeTexVoronoi", "cells", add("NodeReroute", "bend", inputs["Roughness"]).inputs[0])
            add("ShaderNodeFresnel", "behind", add("ShaderNodeValToRGB", "muted", inputs["Metallic"], mute=True).inputs[0])
            add("ShaderNodeMix", "product", inputs["Coat Tint"], output=2, data_type="RGBA", blend_type="MULTIPLY")
            add("ShaderNodeMath", "angle", inputs["Coat Weight"], operation="ARCTANGENT")
            add("ShaderNodeNewGeometry", "shape", inputs["Sheen Weight"], output="Pointiness")
            add("ShaderNodeTexBrick", "idle", add("ShaderNodeInvert", "loose").inputs[1])
            add("ShaderNodeTexMagic", "cut", inputs["IOR"]).outputs[0].links[0].is_muted = True
            add("ShaderNodeValue", "height", tree.nodes["Material Output"].inputs["Displacement"])
            group = bpy.data.node_groups.new("group", "ShaderNodeTree")
            for side in ("INPUT", "OUTPUT"):
                for name in ("used", "unused"):
                    group.interface.new_socket(name, in_out=side, socket_type="NodeSocketColor")
            end = add("NodeGroupOutput", "end", tree=group)
            add("NodeGroupInput", "start", add("ShaderNodeRGBCurve", "inner", end.inputs["used"], tree=group).inputs["Color"], tree=group)
            add("ShaderNodeTexSky", "spare", end.inputs["unused"], tree=group)
            user = add("ShaderNodeGroup", "user", inputs["Base Color"], node_tree=group)
            add("ShaderNodeVertexColor", "outer", user.inputs["used"])
            add("ShaderNodeLightPath", "unread", user.inputs["unused"])
            for kind, omission in ferry_render._omissions_of(bpy.context.evaluated_depsgraph_get()):
                print(f"omitted {kind}: {omission}")
            """)
        nodes = ("node cells", "node behind", "node inner", "node outer", "choice MULTIPLY of the node product", "choice ARCTANGENT of the node angle", "output Pointiness of the node shape")
        expected = [f"omitted materials: the {what} the material material.002" for what in ("displacement of", *(f"{node} in" for node in nodes))]
        self.assertCountEqual([line for line in said.splitlines() if line.startswith("omitted ")], expected)

    def test_a_lost_setting_is_named_only_if_it_changes_the_picture(self):
        said = self.blender("""
            import ferry_render
            floor = bpy.data.objects["Plane"]
            floor.data.uv_layers.new(name="second")
            tree = floor.data.materials[0].node_tree
            end = tree.nodes["Material Output"].inputs["Surface"]

            def add(kind, name, output=0, inputs={}, **settings):
                global end
                node, both = tree.nodes.new(f"ShaderNode{kind}"), tree.nodes.new("ShaderNodeAddShader")
                for key, value in (settings | {"name": name}).items():
                    setattr(node, key, value)
                for key, value in inputs.items():
                    node.inputs[key].default_value = value
                tree.links.new(node.outputs[output], both.inputs[0])
                tree.links.new(both.outputs[0], end)
                end = both.inputs[1]
                return node

            def image(alpha=1, mode="STRAIGHT", space="sRGB"):
                made = bpy.data.images.new("image", 2, 2, alpha=True)
                made.generated_color, made.alpha_mode, made.colorspace_settings.name = (1, 1, 1, alpha), mode, space
                return made

            add("TexImage", "fine", image=image(), extension="MIRROR")
            add("TexImage", "fine", image=image(0.5, "CHANNEL_PACKED"))
            add("TexImage", "fine", "Alpha", image=image(0.5))
            add("TexImage", "holes", image=image(0.5))
            add("TexImage", "solid", "Alpha", image=image(0.5, "NONE"))
            add("TexImage", "wide", image=image(space="ACEScg"))
            add("TexImage", "soft", image=image(), interpolation="Cubic")
            add("TexImage", "tiled", image=image()).texture_mapping.scale.x = 2
            add("NormalMap", "fine", uv_map="UVMap")
            add("NormalMap", "turned", uv_map="second")
            add("NormalMap", "baked", space="OBJECT")
            add("Bump", "dents")
            add("MapRange", "fine")
            add("MapRange", "fine", inputs={"To Min": 2}, clamp=False)
            add("MapRange", "flipped", inputs={"To Min": 2})
            add("TexCoord", "fine", "UV", object=scene.camera)
            add("TexCoord", "projected", "Object", object=scene.camera)
            add("UVMap", "borrowed", from_instancer=True)
            add("BsdfPrincipled", "fine", distribution="GGX", subsurface_method="BURLEY")
            add("BsdfPrincipled", "old", inputs={"Metallic": 1}, distribution="GGX")
            add("BsdfPrincipled", "skin", inputs={"Subsurface Weight": 1}, subsurface_method="RANDOM_WALK_SKIN")
            add("BsdfGlass", "fine", distribution="BECKMANN")
            add("BsdfAnisotropic", "rough", distribution="BECKMANN")

            sky = scene.world.node_tree
            ball, mapping = (sky.nodes.new(f"ShaderNode{kind}") for kind in ("TexEnvironment", "Mapping"))
            ball.name, ball.projection, mapping.inputs["Scale"].default_value = "ball", "MIRROR_BALL", (1, 1, 2)
            sky.links.new(mapping.outputs[0], ball.inputs[0])
            sky.links.new(ball.outputs[0], sky.nodes["Background"].inputs[0])
            bpy.data.lights["Sun"].use_shadow, bpy.data.lights["Area"].cycles.is_portal = False, True
            bpy.context.view_layer.use_sky, bpy.context.view_layer.world_override = False, scene.world
            scene.render.film_transparent = scene.cycles.film_transparent_glass = scene.camera.data.dof.use_dof = True
            scene.camera.data.dof.aperture_blades, scene.cycles.sample_clamp_direct = 6, 0.2
            for _, omission in ferry_render._omissions_of(bpy.context.evaluated_depsgraph_get()):
                print(f"omitted {omission}")
            """)
        nodes = ("holes", "solid", "wide", "soft", "tiled", "turned", "baked", "dents", "flipped", "projected", "borrowed", "old", "skin", "rough", "ball", "Mapping")
        others = ("shadows of Sun", "portal of Area", "leaving out of environment", "world override", "transparent glass", "aperture of Camera", "direct light")
        for mention in (*(f"node {name}" for name in nodes), *others):
            self.assertIn(mention, said)
        self.assertEqual(said.count("omitted "), len(nodes) + len(others), said)

    def test_the_films_exposure_multiplies_the_light(self):
        self.blender("""
            scene.cycles.film_exposure = 0.25
            render("dim")
            render("dim_cycles", "CYCLES")
            """)
        self.assert_is_like_cycles("dim")

    def test_a_muted_shader_node_has_no_effect_and_keeps_its_links(self):
        self.blender("""
            scene.ferry.samples = 2
            render("plain")
            tree = bpy.data.objects["Plane"].data.materials[0].node_tree
            empty, metallic = tree.nodes.new("ShaderNodeMath"), tree.nodes["Principled BSDF"].inputs["Metallic"]
            empty.mute, metallic.default_value = True, 1  # Cycles reads zero from it.
            tree.links.new(empty.outputs[0], metallic)
            source = tree.nodes["Image Texture"].outputs["Color"]
            for kind in ("ShaderNodeInvert", "ShaderNodeHueSaturation"):
                node = tree.nodes.new(kind)
                tree.links.new(source, node.inputs["Color"])
                node.mute, source = True, node.outputs[0]
            tree.links.new(source, tree.nodes["Principled BSDF"].inputs["Base Color"])
            before = {*tree.nodes, *((link.from_socket, link.to_socket) for link in tree.links)}
            render("muted")
            assert before == {*tree.nodes, *((link.from_socket, link.to_socket) for link in tree.links)}
            """)
        numpy.testing.assert_array_equal(*(read_exr(self.folder / name).rgb for name in ("plain.exr", "muted.exr")))

    def sky(self, code):
        """The world has a turned panorama, whose nodes are `place`, `mapping`, `image` and `background`."""
        return self.blender(textwrap.dedent("""
            scene.ferry.samples = 2
            tree = scene.world.node_tree
            place, mapping, image = (tree.nodes.new(f"ShaderNode{kind}") for kind in ("TexCoord", "Mapping", "TexEnvironment"))
            background, mapping.inputs["Rotation"].default_value = tree.nodes["Background"], (0, 0, 2)
            image.image = next(node.image for node in bpy.data.objects["Plane"].data.materials[0].node_tree.nodes if node.type == "TEX_IMAGE")
            for output, reader in ((place, mapping), (mapping, image), (image, background)):
                tree.links.new(output.outputs[0], reader.inputs[0])
            """) + textwrap.dedent(code))

    def test_a_sky_may_be_mapped_as_a_vector(self):
        self.sky("""
            for kind in ("POINT", "VECTOR"):
                mapping.vector_type = kind
                render(kind)
            """)
        numpy.testing.assert_array_equal(*(read_exr(self.folder / f"{kind}.exr").rgb for kind in ("POINT", "VECTOR")))

    def test_what_is_muted_in_the_world_has_no_effect_and_stays_muted(self):
        said = self.sky("""
            def muted(name, thing, key):
                setattr(thing, key, True)
                before = {(link.from_socket, link.to_socket, link.is_muted) for link in tree.links}
                render(name)
                assert before == {(link.from_socket, link.to_socket, link.is_muted) for link in tree.links}

            render("turned")
            muted("unturned", mapping, "mute")
            muted("no_image", image, "mute")
            image.mute = False
            muted("no_link", background.inputs[0].links[0], "is_muted")
            tree.links.remove(background.inputs[0].links[0])
            render("plain")
            for thing in scene.objects:
                thing.hide_render = thing.type == "LIGHT"
                for slot in thing.material_slots:
                    slot.material = None
            muted("dark", background, "mute")

            import ferry_render
            background.mute, mapping.mute, place.mute, idle = False, False, True, tree.nodes.new("ShaderNodeMath")
            idle.mute = True
            tree.links.new(idle.outputs[0], background.inputs["Strength"])
            print(*ferry_render._omissions_of(bpy.context.evaluated_depsgraph_get()))
            """)
        seen = {name: read_exr(self.folder / f"{name}.exr").rgb.tobytes() for name in ("turned", "unturned", "no_image", "no_link", "plain")}
        self.assertEqual({seen["no_image"], seen["no_link"]}, {seen["plain"]})
        self.assertEqual(len(set(seen.values())), 3)
        self.assertEqual(read_exr(self.folder / "dark.exr").rgb.max(), 0)
        self.assertIn("muted node Math", said)
        self.assertIn("fixed vector of the node Mapping", said)

    def test_a_world_that_is_linked_in_another_way_is_named(self):
        said = self.sky("""
            import ferry_render

            def tell(name):
                print(f"{name}: {[what for _, what in ferry_render._omissions_of(bpy.context.evaluated_depsgraph_get())]}")

            bend = tree.nodes.new("NodeReroute")
            tree.links.new(mapping.outputs[0], bend.inputs[0])
            tree.links.new(bend.outputs[0], image.inputs[0])
            tell("plain")
            second, end = tree.nodes.new("ShaderNodeMapping"), tree.nodes.new("ShaderNodeOutputWorld")
            second.name, end.target, image.image.colorspace_settings.name = "second", "CYCLES", "Non-Color"
            for output, reader in ((bend, second.inputs[0]), (second, image.inputs[0]), (image, background.inputs["Strength"]), (background, end.inputs[0])):
                tree.links.new(output.outputs[0], reader)
            tell("odd")
            """)
        self.assertIn("plain: []", said)
        for mention in ("from Mapping to the Vector of second", "to the Strength of Background", "output for Cycles alone", "colour space Non-Color"):
            self.assertIn(mention, said)

    def test_lost_settings_of_lamps_images_and_cameras_are_named(self):
        said = self.blender("""
            import ferry_render
            bpy.data.objects["Spot"].scale.x, bpy.data.objects["Area"].scale.x = 2, 2
            for name in ("Point", "Sun"):
                bpy.data.lights[name].use_nodes = True
            bpy.data.lights["Point"].node_tree.nodes["Emission"].mute = True
            scene.camera.data.type, scene.camera.data.dof.use_dof = "ORTHO", True
            tree = bpy.data.objects["Suzanne"].data.materials[0].node_tree

            def add(name, reader, file, **how):
                made = bpy.data.images.new(name, 2, 2, **how)
                made.pixels, made.file_format = (1, 1, 1, 0.5) * 4, file
                made.save(filepath=f"{name}.0001")
                node = tree.nodes.new("ShaderNodeTexImage")
                node.name, node.image = name, bpy.data.images.load(os.path.abspath(f"{name}.0001"))
                tree.links.new(node.outputs[0], tree.nodes["Principled BSDF"].inputs[reader])
                return node

            add("film", "Base Color", "PNG").image.source = "SEQUENCE"
            add("decoded", "Coat Tint", "OPEN_EXR", float_buffer=True).image.colorspace_settings.name = "sRGB"
            tree.links.new(add("holes", "Sheen Tint", "PNG", alpha=True).outputs["Alpha"], tree.nodes.new("ShaderNodeMath").inputs[0])
            for _, omission in ferry_render._omissions_of(bpy.context.evaluated_depsgraph_get()):
                print(f"omitted {omission}")
            """)
        mentions = ("scale of Spot", "emission of Point", "depth of field", "sequence of the node film", "sRGB of the node decoded", "alpha of the node holes")
        for mention in mentions:
            self.assertIn(mention, said)
        self.assertEqual(said.count("omitted "), len(mentions), said)

    def test_levels_of_subdivision_count_and_a_lamps_influences_do_not(self):
        self.blender("""
            scene.ferry.samples = 2
            smooth = bpy.data.objects["Suzanne"].modifiers["smooth"]
            smooth.show_render = False
            render("bare")
            smooth.show_render, scene.render.use_simplify, scene.render.simplify_subdivision_render = True, True, 0
            render("simplified")
            scene.render.use_simplify, smooth.render_levels = False, 0
            bpy.data.lights["Sun"].diffuse_factor = bpy.data.lights["Point"].specular_factor = 0.2
            render("coarse")
            """)
        for name in ("simplified", "coarse"):
            numpy.testing.assert_array_equal(*(read_exr(self.folder / f"{one}.exr").rgb for one in (name, "bare")), name)

    def test_a_curve_with_a_surface_is_refused_until_it_is_allowed(self):
        said = self.blender("""
            bpy.ops.curve.primitive_bezier_curve_add(location=(0, 0, 2))
            bpy.context.object.name, bpy.context.object.data.bevel_depth = "pipe", 0.2
            try:
                render("refused")
            except RuntimeError as error:
                print(error)
            scene.ferry.samples, scene.ferry.allow = 2, "geometry"
            render("allowed")
            """)
        self.assertIn("the surface of the curve pipe, unless it is converted to a mesh. To render without it, allow geometry", said)
        self.assertFalse((self.folder / "refused.exr").exists())
        self.assertGreater(read_exr(self.folder / "allowed.exr").rgb.mean(), 0)

    def test_a_windows_render_shows_previews_and_a_stop_cancels_its_job(self):
        """The wheel has no window, so a thread and an engine's other methods stand in for those of one."""
        self.blender("""
            import threading, types, ferry_render
            methods = {name: value for name, value in vars(ferry_render.FerryEngine).items() if isinstance(value, types.FunctionType)}
            shown, errors = [], []
            methods |= dict.fromkeys(("update_stats", "update_progress", "report"), lambda *_: None)
            methods |= {"_show": shown.append, "error_set": errors.append, "test_break": lambda _: bool(shown)}
            ferry_render.WANTS_PREVIEWS, scene.ferry.samples = True, 65536
            thread = threading.Thread(target=type("Engine", (), methods | {"resolution_x": 320, "resolution_y": 180})().render, args=(bpy.context.evaluated_depsgraph_get(),))
            thread.start()
            while threading.active_count() > 1:
                thread.join(ferry_render.run_errands())
            assert [path.name for path in shown] == ["preview.exr"] and not errors, (shown, errors)
            """)
        self.assertEqual([self.status(job)["state"] for job in self.job_numbers()], ["cancelled"])
