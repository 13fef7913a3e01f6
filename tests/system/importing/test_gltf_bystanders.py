"""What no ray sees of a glTF file changes no picture, and is no reason to refuse one."""

import json

import numpy

from harness import FerryTest, read_exr
from test_gltf import Glb, matte

FOG = {"fog": {"density": 0.05, "color": 0}, "lights": [{"type": "distant", "direction": [0, -1, -1], "irradiance": 3}]}


def wall():
    glb = Glb()
    glb.square(matte(), name="wall")
    glb.json["accessors"][0] |= {"min": [-1, -1, 0], "max": [1, 1, 0]}
    glb.camera()
    return glb


def play(glb, pointer, first, second):
    """At frames 1 and 2."""
    times, values = (glb.accessor(numpy.array(rows)) for rows in ([[1 / 24], [2 / 24]], [first, second]))
    for accessor in glb.json["accessors"]:
        accessor["type"] = accessor["type"].replace("VEC1", "SCALAR")
    target = {"path": "pointer", "extensions": {"KHR_animation_pointer": {"pointer": pointer}}}
    glb.add("animations", {"samplers": [{"input": times, "output": values}], "channels": [{"sampler": 0, "target": target}]})


class Bystanders(FerryTest):
    def means(self, glb, **shot):
        self.write("shot.json", json.dumps({"resolution": [16, 16], "spp": 8} | shot))
        self.ferry("render", glb.write(self.folder / "set.glb"), "--shot", "shot.json", "--frames", "1,2", "--threads", 1, "-o", "#.exr")
        return [read_exr(self.folder / f"{frame}.exr")["G"].mean() for frame in (1, 2)]

    def test_the_fog_is_the_same_over_quantized_positions(self):
        plain, normalized, instanced = files = wall(), wall(), wall()
        stored = numpy.array([[-1, -1, 0], [1, -1, 0], [1, 1, 0], [-1, 1, 0]], "<i2") * 32767
        for glb in normalized, instanced:
            view = glb.view(stored.nbytes, stored.tobytes)
            glb.json["accessors"][0] |= {"bufferView": view, "componentType": 5122, "min": stored[0].tolist(), "max": stored[2].tolist()}
        normalized.json["accessors"][0]["normalized"] = True
        scales = {"SCALE": instanced.accessor(numpy.full((1, 3), 1 / 32767))}
        instanced.json["nodes"][0]["extensions"] = {"EXT_mesh_gpu_instancing": {"attributes": scales}}
        for glb in files:
            play(glb, "/nodes/0/translation", [0, 0, 0], [0.5, 0, 0])
        expected = self.means(plain, **FOG)
        self.assertGreater(min(expected), 0)
        for glb in normalized, instanced:
            numpy.testing.assert_allclose(self.means(glb, **FOG), expected, rtol=0.02)

    def test_a_shot_may_name_what_a_pointer_hides(self):
        glb = wall()
        glb.square(matte(), name="card", translation=[1, 0, 1])
        glb.light({"type": "directional", "name": "sun"})
        for node in 2, 3:
            glb.json["nodes"][node].setdefault("extensions", {})["KHR_node_visibility"] = {"visible": node == 2}
            play(glb, f"/nodes/{node}/extensions/KHR_node_visibility/visible", [1], [0])
        lit, dark = self.means(glb, objects=[{"name": "card", "holdout": False}], lights={"sun": {"group": "key"}})
        self.assertTrue(lit > dark == 0)

    def test_a_lamp_that_is_off_for_a_frame_brings_no_default_lights(self):
        strength = "KHR_materials_emissive_strength"
        for course in (f"/materials/0/extensions/{strength}/emissiveStrength", [5], [0]), ("/nodes/0/scale", [1, 1, 1], [0, 0, 0]):
            glb = wall()
            glb.square(matte(), translation=[0, 0, -1])
            glb.json["materials"][0] = {"emissiveFactor": [1, 1, 1], "extensions": {strength: {"emissiveStrength": 5}}}
            play(glb, *course)
            lit, dark = self.means(glb)
            self.assertTrue(lit > dark == 0)

    def test_a_still_lamp_that_has_no_size_leaves_the_default_lights_on(self):
        glb = wall()
        glb.square({"emissiveFactor": [1, 1, 1], "extensions": {"KHR_materials_emissive_strength": {"emissiveStrength": 5}}}, scale=[0, 0, 0])
        play(glb, "/nodes/0/translation", [0, 0, 0], [0.1, 0, 0])
        self.assertGreater(min(self.means(glb)), 0)

    def test_a_dim_glow_that_is_off_for_a_frame_brings_none_either(self):
        for pointer in "/materials/0/emissiveFactor", "/nodes/0/scale":
            glb = wall()
            glb.square(matte(), translation=[0, 0, -1])
            glb.json["materials"][0] = {"emissiveFactor": [1, 1, 1]}
            play(glb, pointer, [1, 1, 1], [0, 0, 0])
            lit, dark = self.means(glb)
            self.assertTrue(lit > dark == 0)

    def test_a_moving_lamp_that_has_no_size_leaves_the_default_lights_on(self):
        glb = wall()
        glb.square({"emissiveFactor": [1, 1, 1], "extensions": {"KHR_materials_emissive_strength": {"emissiveStrength": 5}}}, scale=[0, 0, 0])
        play(glb, "/nodes/2/translation", [0, 0, 0], [0.1, 0, 0])
        self.assertGreater(min(self.means(glb)), 0)

    def test_the_layer_of_motion_changes_no_bit(self):
        for has_camera in True, False:
            glb = wall() if has_camera else Glb()
            first = len(glb.json.get("nodes", ()))
            glb.square({"emissiveFactor": [1, 1, 1]}, translation=[0.1, 0.2, 0.3], scale=[0.3, 0.3, 0.3])
            glb.square(matte(), scale=[0, 0, 0], translation=[0, 0, 0.5])
            glb.square(matte(), translation=[0, 0, -1])
            play(glb, f"/nodes/{first}/translation", [0.1, 0.2, 0.3], [3, 0.2, 0.3])
            play(glb, f"/nodes/{first}/rotation", [0.1, 0.2, 0, 1], [0, 0, 0.3, 1])
            play(glb, f"/nodes/{first + 1}/scale", [0, 0, 0], [30, 30, 30])
            images = []
            for layers in [], ["motion"]:
                self.means(glb, aovs=layers, resolution=[48, 48])
                images.append(read_exr(self.folder / "1.exr"))
            numpy.testing.assert_array_equal(images[0].rgb, images[1].rgb)
            self.assertGreater(images[1]["motion.X"].max(), 1)

    def test_a_shot_that_only_adds_a_light_is_told_of_the_default_ones(self):
        lamp = {"type": "point", "position": [0, 0, 1], "intensity": 1}
        for lights, has_defaults in ({"lamp": lamp}, True), ([lamp], False):
            self.write("shot.json", json.dumps({"resolution": [8, 8], "lights": lights}))
            said = self.ferry("render", wall().write(self.folder / "set.glb"), "--shot", "shot.json", "-o", "out.exr").stderr
            self.assertEqual("a default sky" in said, has_defaults)

    def test_only_the_lens_that_is_used_must_hold_still(self):
        glb = wall()
        glb.camera()
        play(glb, "/cameras/1/orthographic/ymag", [1], [2])
        self.means(glb, shutter=0.5)
        play(glb, "/cameras/0/orthographic/ymag", [1], [2])
        self.assert_fails(["render", glb.write(self.folder / "set.glb"), "--shot", "shot.json", "--time", 1, "-o", "zoom.exr"], "a lens")

    def test_extensions_that_have_nothing_to_act_on(self):
        glb = wall()
        glb.json["materials"][0]["extensions"] = matte()["extensions"] | {"KHR_materials_dispersion": {"dispersion": 1}, "EXT_materials_bump": {}}
        glb.json["nodes"][0]["extensions"] = {"OMI_spawn_point": {}}
        self.assertEqual(self.means(glb), self.means(wall()))
