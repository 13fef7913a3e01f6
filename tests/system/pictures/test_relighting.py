"""A farm reuses what earlier frames have traced, and no sequence of edits changes a bit for that.

FERRY_RELIGHT_SEEDS=FIRST-END chooses other seeds than the usual ones.
"""

import json
import os
import pathlib

from farm import FarmTest
from made_scenes import MadeSceneTest
from random_scenes import RandomScene

SEEDS = range(*map(int, os.environ.get("FERRY_RELIGHT_SEEDS", "0-4").split("-")))
SCHEMA = json.loads((pathlib.Path(__file__).parents[3] / "docs/shot.schema.json").read_text())
# Those that are left out never reach a farm.
KEYS = sorted(SCHEMA["properties"].keys() - {"$schema", "base", "printed", "replaces", "shutter", "up_axis"})
LIGHT_KEYS = ("exposure", "casts_shadows", "visible_to_camera", "diffuse", "illuminates", "shadowed_by")


class Editor:
    """Makes one change at a time to a random scene's shot."""

    def __init__(self, scene):
        self.scene = scene
        self.shot = scene.shot | {"bounces": 5, "light_cache_paths": 4096}

    def another_shot(self):
        one_of = self.scene.one_of
        limits = {key: one_of(1, 3, 40) for key in KEYS if key.endswith("_bounces")}
        return limits | self.scene.make_shot() | {
            "resolution": one_of((37, 35), (40, 35)),
            "spp": one_of(2, 4, 9),
            "crop": one_of(None, (5, 7, 34, 30)),
            "emitters": [self.scene.emitter() for _ in range(one_of(0, 1, 3))],
            "source_shutter": one_of(0.5, 1),
            "source_shutter_open": one_of(0, -0.25),
            "source_choices": one_of([], ["camera=/other"]),
            "exr": one_of({"frame": 1}, {"frame": 2, "parts": False}),
            "idle_lights": one_of([], [{"group": "idle"}]),
            "fog_is_an_object": one_of(False, True),
            "lacks_motion": one_of(False, True),
            "shutter_range": one_of((0, 1), (0.2, 0.6)),
            "light_cache": one_of("on", "deep"),
            "light_cache_paths": one_of(2048, 8192),
        }

    @staticmethod
    def change(record, key, draw):
        """Takes the key from the first drawn record that has another value, or lacks it."""
        for _ in range(200):
            other = draw()
            if repr(other.get(key)) != repr(record.get(key)):
                record.pop(key, None)
                return record.update({key: other[key]} if key in other else {})
        raise AssertionError(f'random shots never differ in "{key}"')

    def edit_lights(self):
        lights = self.shot["lights"] = [dict(light) for light in self.shot["lights"]]
        place = self.scene.random.integers(len(lights))
        how = self.scene.one_of("add", "replace", "reverse", *LIGHT_KEYS)
        if how in LIGHT_KEYS:
            self.change(lights[place], how, self.scene.light)
        elif how == "reverse":
            lights.reverse()
        else:
            lights[place : place + (how == "replace")] = [self.scene.light()]
        return how

    def edits(self):
        """Changes every key once, in a random order, and often the lights. Yields what it changed."""
        yield "nothing"
        for key in self.scene.random.permutation(KEYS):
            self.change(self.shot, str(key), self.another_shot)
            yield key
            while self.scene.chance(0.5):
                yield self.edit_lights()


class RelightingTest(FarmTest, MadeSceneTest):
    processors = 2

    def render_both(self, shot, *options):
        if "light_cache" in shot:  # It refuses an expression that looks past its cut.
            shot = shot | {"aovs": [name for name in shot.get("aovs", []) if not name.startswith("caustics")]}
        frame = ("cut", "--shot", self.write_shot(**shot))
        self.ferry("render", *frame, "--threads", 1, "-o", "reference.exr")
        return self.assert_farm_renders((*frame, *options), "reference.exr")

    def cut_scene(self, seed):
        scene = RandomScene(seed, self.folder, wide=seed % 4 == 3)
        self.ferry("bake", scene.source, "-o", "cut", "--region-size", "8KB", "--threads", 2)
        return scene

    def edit_at_random(self, seeds):
        reused = {"reused_rays": 0, "reused_shadow_rays": 0}
        for seed in seeds:
            editor = Editor(self.cut_scene(seed))
            for step, edit in enumerate(editor.edits()):
                with self.subTest(seed=seed, step=step, edit=edit):
                    stats = self.render_both(editor.shot)
                    reused = {name: count + stats[name] for name, count in reused.items()}
        self.assertGreater(reused["reused_rays"], reused["reused_shadow_rays"])
        self.assertGreater(reused["reused_shadow_rays"], 0)


class WhenRaysHop(RelightingTest):
    def test_edits_change_no_bit(self):
        self.start_farm(3, replicas="off")
        self.edit_at_random(SEEDS[::2])


class WithReplicas(RelightingTest):
    def test_edits_change_no_bit(self):
        self.start_farm(2, replicas="on")
        self.edit_at_random(SEEDS[1::2])


class WithRiggedLights(RelightingTest):
    def test_new_blockers_doors_courses_and_light_paths_change_no_bit(self):
        self.start_farm(2, replicas="off")
        for seed in SEEDS[:2]:
            scene = self.cut_scene(seed)
            plain = scene.shot | {"bounces": 3}
            for shutter in (0, 1), (0, 1), (0, 1), (0, 0), (0, 0):
                scene.shot = plain | {"aovs": list(plain["aovs"]), "shutter_range": shutter}
                scene.rig()
                with self.subTest(seed=seed, shutter=shutter):
                    self.render_both(scene.shot)


class OnOneWorker(RelightingTest):
    def test_new_lights_cast_no_path_ray_again_and_a_new_seed_casts_all(self):
        self.start_farm(1)
        shot = {"camera": self.cut_scene(0).view(), "resolution": (64, 64), "spp": 4, "bounces": 4}

        def lit_from(*direction):
            sun = {"type": "distant", "direction": direction, "irradiance": 3, "casts_shadows": False}
            return shot | {"lights": [sun]}

        self.assertEqual(self.render_both(lit_from(1, -2, 0))["reused_rays"], 0)
        relit = self.render_both(lit_from(0, -2, 1))
        self.assertGreater(relit["reused_rays"], 0.995 * relit["rays"])  # Glass still casts shadow rays.
        self.assertIn("100% of its rays were not cast again", self.ferry("explain", relit["job"]).stdout)
        self.assertEqual(self.render_both(lit_from(0, -2, 1) | {"seed": 9})["reused_rays"], 0)
        self.assertEqual(self.render_both(lit_from(0, -2, 1), "--artist", "another")["reused_rays"], 0)

    def test_walks_are_skipped_but_for_their_last_steps(self):
        self.start_farm(1, memory="256MB")
        skin = {"name": "*", "subsurface_weight": 1, "subsurface_color": 0.9, "subsurface_radius": 0.02}
        skin |= {"metalness": 0, "transmission_weight": 0, "thin_walled": False}
        shot = {"camera": self.cut_scene(0).view(), "resolution": (48, 48), "spp": 4, "materials": [skin]}
        first, relit = (
            self.render_both(shot | {"lights": [{"type": "sphere", "center": center, "radius": 0.3, "radiance": 9}]})
            for center in ((0, 2, 0), (1, -2, 1))
        )
        self.assertGreater(first["rays"], 15 * first["paths"])
        self.assertGreater(relit["reused_rays"], 0.7 * relit["rays"])
