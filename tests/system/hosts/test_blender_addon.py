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
