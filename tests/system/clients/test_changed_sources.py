"""A shot, and a session of `ferry live`, outlast changes to the source file."""

import base64
import json
import struct
import subprocess

from farm import FarmTest
from harness import FERRY
from live_session import LiveSession, save_by_rename

FILM = {"resolution": [32, 24], "spp": 2}
SUNLIT = """LookAt 0 0 4  0 0 0  0 1 0
Camera "perspective"
WorldBegin
LightSource "distant" "point3 from" [0 1 4]
Shape "trianglemesh" "point3 P" [-9 -6 0  9 -6 0  0 9 0] "integer indices" [0 1 2]
"""


def lamp(x, light=0, **more):
    return {"translation": [x, 0, 1], "extensions": {"KHR_lights_punctual": {"light": light}}, **more}


def gltf(nodes, wall="wall", lights=("lamp",)):
    """Those nodes, before a wall that moves."""
    data = struct.pack("<17f", -9, -6, 0, 9, -6, 0, 0, 9, 0, 0, 1, 0, 0, 0, 0, 0.1, 0)
    nodes = [{"mesh": 0, "name": wall}, {"camera": 0, "translation": [0, 0, 8]}, *nodes]
    arrays = ((0, 3, "VEC3"), (36, 2, "SCALAR"), (44, 2, "VEC3"))
    return json.dumps({
        "asset": {"version": "2.0"},
        "scenes": [{"nodes": list(range(len(nodes)))}],
        "nodes": nodes,
        "cameras": [{"type": "perspective", "perspective": {"yfov": 0.7, "znear": 0.1}}],
        "materials": [{"name": wall, "pbrMetallicRoughness": {"metallicFactor": 0}}],
        "meshes": [{"primitives": [{"attributes": {"POSITION": 0}, "material": 0}]}],
        "buffers": [{"byteLength": len(data), "uri": "data:application/octet-stream;base64," + base64.b64encode(data).decode()}],
        "bufferViews": [{"buffer": 0, "byteLength": len(data)}],
        "accessors": [{"bufferView": 0, "byteOffset": at, "componentType": 5126, "count": count, "type": kind} for at, count, kind in arrays],
        "animations": [{"channels": [{"sampler": 0, "target": {"node": 0, "path": "translation"}}], "samplers": [{"input": 1, "output": 2}]}],
        "extensionsUsed": ["KHR_lights_punctual"],
        "extensions": {"KHR_lights_punctual": {"lights": [{"type": "point", "name": name} for name in lights]}},
    })


def light_ids(state):
    return {light["name"]: light["id"] for group in state["shot"]["groups"] for light in group["lights"]}


class ChangedSources(FarmTest):
    def render(self, source, shot, output="out.exr"):
        self.ferry("render", source, "--shot", self.write("still.json", json.dumps(shot | FILM)), "-o", output)
        return output

    def open_live(self, source, *flags):
        self.start_farm(2)
        self.file = self.write("shot.json", json.dumps(FILM))
        arguments = (source, "--shot", self.file, "--farm", self.farm.file, *flags)
        live = self.enterContext(LiveSession(FERRY, *arguments, cwd=self.folder, stderr=subprocess.DEVNULL))
        return live, light_ids(live.await_end(1))

    def test_a_twins_edit_stays_with_it_when_nodes_are_added_and_reordered(self):
        for names in ("abcd", "aaaa", [""] * 4):
            lamps = [lamp(x, name=name) for x, name in zip((-2, 0, 2, 3), names)]
            for nodes, output in ((lamps[:3], "old.exr"), (later := [{}, lamps[3], *lamps[1::-1], lamps[2]], "new.exr")):
                shot = json.loads(self.ferry("shot", self.write("set.gltf", gltf(nodes))).stdout)
                shot["lights"][-1]["exposure"] = 4
                self.render(self.write("set.gltf", gltf(later)), shot, output)
            self.assert_same_image("old.exr", "new.exr")

    def test_a_final_is_of_the_scene_that_a_name_or_a_folder_has_come_to_mean(self):
        self.start_farm(2)
        shot = self.write("shot.json", json.dumps(FILM))
        for scene, publish in (("set", ("push", "--name", "set")), ("baked", ("bake", "-o", "baked"))):
            self.ferry(*publish, self.write("set.gltf", gltf([lamp(-2)])))
            arguments = scene, "--shot", shot, "--farm", self.farm.file
            with self.subTest(scene), LiveSession(FERRY, *arguments, cwd=self.folder, stderr=subprocess.DEVNULL) as live:
                self.ferry(*publish, self.write("set.gltf", gltf([lamp(2)])))
                state = live.ask("final")
                self.ferry("wait", state["final"]["job"], "-o", "final.exr")
                self.assert_same_image("final.exr", self.render("set.gltf", {}))
                live.await_end(state["edit"])
                self.assert_same_image(self.write("live.exr", live.picture("exr")[1]), "final.exr")

    def test_undo_and_snapshots_outlast_the_renaming_of_a_changed_light(self):
        nodes = [lamp(-2), lamp(2, 1)]
        source = self.write("set.gltf", gltf(nodes, lights=("key", "fill")))
        live, ids = self.open_live(source)
        for name in ("key", "fill"):
            live.change(lights_by_id={ids[name]: {"exposure": 1}})
        live.await_end(live.ask("add", type="point", target=[0, 0, 0])["edit"])
        live.ask("snapshot")
        save_by_rename(source, gltf(nodes, lights=("key", "rim")))
        state = live.await_state(lambda state: "rim" in light_ids(state))
        self.assertEqual(set(light_ids(state)), {"key", "rim", "point"})
        self.assertIn("fill", self.file.with_name("shot.unsaved.json").read_text())
        for _ in range(3):
            state = live.ask("undo")
        self.assertFalse(state["unsaved"])
        live.ask("restore", snapshot=1)
        live.ask("save")
        self.assertEqual(set(json.loads(self.file.read_text())["lights"]), {"key", "point"})

    def test_a_source_whose_second_file_is_saved_later_is_read_again(self):
        world = 'Camera "perspective" WorldBegin Translate 0 0 9 Shape "disk" LightSource "infinite" '
        source = self.write("set.pbrt", world)
        live, _ = self.open_live(source)
        save_by_rename(source, world + 'Include "rig.pbrt"')
        live.await_state(lambda state: state["file_error"])
        save_by_rename(self.folder / "rig.pbrt", 'LightSource "point"')
        state = live.await_state(lambda state: sum(len(group["lights"]) for group in state["shot"]["groups"]) == 2)
        self.assertEqual(state["file_error"], "")

    def test_a_source_that_cannot_be_pushed_blocks_no_save_and_is_tried_again(self):
        source = self.write("set.gltf", gltf([lamp(0)]))
        live, _ = self.open_live(source, "--patience", 15)
        live.change(camera={"fov": 21})
        save_by_rename(source, "{")
        broken = live.await_state(lambda state: state["file_error"])["file_error"]
        live.ask("save")
        self.assertEqual(json.loads(self.file.read_text())["camera"], {"fov": 21})

        self.farm.down()
        save_by_rename(source, gltf([lamp(0)], lights=("rim",)))
        live.await_state(lambda state: state["file_error"] not in ("", broken))
        self.farm.up("--workers", 2)
        state = live.await_state(lambda state: "rim" in light_ids(state))
        self.assertEqual(state["file_error"], "")

    def test_a_print_may_have_an_object_or_a_material_named_keys(self):
        source = self.write("piano.gltf", gltf([lamp(0)], wall="keys"))
        self.render(source, {}, "plain.exr")
        for flag in ("--objects", "--materials"):
            printed = json.loads(self.ferry("shot", source, flag).stdout)
            self.assert_same_image(self.render(source, printed), "plain.exr")

    def test_a_second_sun_leaves_the_first_its_id(self):
        live, ids = self.open_live(self.write("set.pbrt", SUNLIT))
        live.change(lights_by_id={light: {"exposure": 1} for light in ids.values()})
        live.ask("save")
        second = 'LightSource "distant" "point3 from" [3 1 4]\n'
        self.render(self.write("two.pbrt", SUNLIT + second), json.loads(self.file.read_text()))
        printed = json.loads(self.ferry("shot", "two.pbrt").stdout)
        printed["lights"][0]["exposure"] = 1
        self.assert_same_image("out.exr", self.render("two.pbrt", printed, "right.exr"))

    def test_a_bake_gives_the_very_frame_that_was_baked(self):
        self.ferry("bake", self.write("set.gltf", gltf([lamp(0)])), "--time", 7, "-o", "baked")
        self.ferry("render", "baked", "--resolution", "8x8", "--frames", 7, "-o", "#.exr")
