"""glTF files, through `ferry bake` and `ferry render`."""

import json
import math
import struct

import numpy
import OpenImageIO
from harness import FERRY, FerryTest, read_exr, write_exr

MEGABYTE = 1 << 20
MATTE = {"KHR_materials_specular": {"specularFactor": 0}}


class Glb:
    """A file with no meshes yet. Its arrays are made one at a time, as they are written."""

    def __init__(self):
        self.json = {"asset": {"version": "2.0"}}
        self.makers = []
        self.length = 0

    def add(self, kind, item):
        self.json.setdefault(kind, []).append(item)
        return len(self.json[kind]) - 1

    def view(self, length, make):
        self.makers.append(lambda: bytes(make()) + bytes(-length % 4))
        view = {"buffer": 0, "byteOffset": self.length, "byteLength": length}
        self.length += length + -length % 4
        return self.add("bufferViews", view)

    def accessor(self, array, offset=0):
        """Of floats if the array has two dimensions, else of indices."""
        kind, number, dtype = "SCALAR", 5125, "<u4"
        if array.ndim == 2:
            kind, number, dtype = f"VEC{array.shape[1]}", 5126, "<f4"
        view = self.view(array.size * 4, lambda: (array + offset).astype(dtype).tobytes())
        accessor = {"bufferView": view, "type": kind, "componentType": number, "count": len(array)}
        return self.add("accessors", accessor)

    def texture(self, path):
        view = self.view(path.stat().st_size, path.read_bytes)
        image = self.add("images", {"bufferView": view})
        return {"index": self.add("textures", {"source": image})}

    def square(self, material, shear=0, **node):
        """From -1 to 1 in x and y, facing +z, with an image upright on it."""
        corners = numpy.array([[-1, -1, 0], [1, -1, 0], [1, 1, 0], [-1, 1, 0]])
        uvs = corners[:, :2] * (0.5, -0.5) + 0.5
        uvs[:, 0] += shear * uvs[:, 1]
        primitive = {
            "attributes": {"POSITION": self.accessor(corners), "TEXCOORD_0": self.accessor(uvs)},
            "mode": 6,
            "material": self.add("materials", material),
        }
        self.add("nodes", {"mesh": self.add("meshes", {"primitives": [primitive]})} | node)

    def camera(self):
        """It sees just the square."""
        camera = {"type": "orthographic", "orthographic": {"xmag": 1, "ymag": 1}}
        self.add("nodes", {"camera": self.add("cameras", camera), "translation": [0, 0, 5]})

    def light(self, light, **node):
        self.json["extensions"] = {"KHR_lights_punctual": {"lights": [light]}}
        self.add("nodes", {"extensions": {"KHR_lights_punctual": {"light": 0}}} | node)

    def write(self, path):
        text = json.dumps(self.json | {"buffers": [{"byteLength": self.length}]}).encode()
        text += b" " * (-len(text) % 4)
        with open(path, "wb") as file:
            file.write(struct.pack("<4sIII", b"glTF", 2, 28 + len(text) + self.length, len(text)))
            file.write(b"JSON" + text + struct.pack("<I4s", self.length, b"BIN"))
            for make in self.makers:
                file.write(make())
        return path


def matte(**pbr):
    return {"pbrMetallicRoughness": {"metallicFactor": 0} | pbr, "extensions": MATTE}


def terrain(side, tiles):
    """One primitive for each of `tiles` rough grids, which lie one above another."""
    y, x = numpy.divmod(numpy.arange(side * side), side)
    positions = numpy.stack([x, numpy.random.default_rng(1).random(len(x)), y], axis=1)
    corners = numpy.flatnonzero((x < side - 1) & (y < side - 1))
    indices = (corners[:, None] + (0, side, 1, 1, side, side + 1)).ravel()
    glb = Glb()
    for tile in range(tiles):
        attributes = {
            "POSITION": glb.accessor(positions, (0, 2 * tile, 0)),
            "NORMAL": glb.accessor(positions, 1),
        }
        primitive = {"attributes": attributes, "indices": glb.accessor(indices)}
        glb.add("nodes", {"mesh": glb.add("meshes", {"primitives": [primitive]})})
    return glb


class GltfTest(FerryTest):
    def image(self, name, texels, depth="uint8", **attributes):
        texels = numpy.array(texels, dtype=numpy.float32)
        spec = OpenImageIO.ImageSpec(texels.shape[1], texels.shape[0], texels.shape[2], depth)
        spec.attribute("oiio:UnassociatedAlpha", 1)
        for key, value in attributes.items():
            spec.attribute(key, value)
        file = OpenImageIO.ImageOutput.create(name)
        self.assertTrue(file.open(str(self.folder / name), spec) and file.write_image(texels))
        file.close()
        return self.folder / name

    def render(self, source, *options, size="16x16"):
        if isinstance(source, Glb):
            source = source.write(self.folder / "scene.glb")
        arguments = ("-o", "out.exr", "--resolution", size, "--spp", 16, *options)
        self.said = self.ferry("render", source, *arguments).stderr
        return read_exr(self.folder / "out.exr")


class Pictures(GltfTest):
    def test_a_point_light_in_candelas_gives_radiance_in_nits(self):
        glb = Glb()
        glb.square(matte(baseColorFactor=[0.5, 0.5, 0.5, 1]))
        glb.camera()
        glb.light({"type": "point", "intensity": 400}, translation=[0, 0, 20])
        self.assertAlmostEqual(self.render(glb)["G"][8, 8], 0.5 / math.pi, delta=1e-3)

    def test_a_texture_is_upright_in_srgb_and_cut_out_at_either_depth(self):
        quarters = [[[1, 0, 0, 1], [0, 0.5, 0, 1]], [[0, 0, 1, 0.6], [1, 1, 1, 0.4]]]
        for depth in ("uint8", "uint16"):
            glb = Glb()
            picture = self.image("a.png", numpy.kron(quarters, numpy.ones((16, 16, 1))), depth)
            glb.square(matte(baseColorTexture=glb.texture(picture)) | {"alphaMode": "MASK"})
            glb.camera()
            glb.light({"type": "directional", "intensity": math.pi})
            expected = [[[1, 0, 0], [0, 0.215, 0]], [[0, 0, 1], [0, 0, 0]]]
            numpy.testing.assert_allclose(self.render(glb).rgb[4::8, 4::8], expected, atol=0.003)

    def test_a_normal_map_keeps_to_the_meshs_tangents_when_its_image_is_turned(self):
        picture = self.image("normal.png", [[[0.74, 0.82, 0.8]]])
        for transform in ({"rotation": 1}, {"scale": [-1, 1]}, {"scale": [2, -3]}, {"scale": [2, 3]}):
            glb = Glb()
            turned = glb.texture(picture) | {"extensions": {"KHR_texture_transform": transform}}
            glb.square(matte() | {"normalTexture": turned})
            glb.camera()
            image = self.render(glb, "--aovs", "normal")
            normal = [image[name][8, 8] for name in ("normal.X", "normal.Y", "normal.Z")]
            numpy.testing.assert_allclose(normal, (0.48, 0.64, 0.6), atol=0.01)

    def test_a_normal_maps_red_lies_along_u_and_its_green_up(self):
        picture = self.image("normal.png", [[[0.74, 0.82, 0.8]]])
        for mirror, shear in ((1, 0), (-1, 0), (1, 0.5)):
            glb = Glb()
            glb.square(matte() | {"normalTexture": glb.texture(picture)}, shear, scale=[mirror, 1, 1])
            glb.camera()
            image = self.render(glb, "--aovs", "normal")
            normal = [image[name][8, 8] for name in ("normal.X", "normal.Y", "normal.Z")]
            numpy.testing.assert_allclose(normal, (0.48 * mirror, 0.64, 0.6), atol=0.01)

    def test_a_mirrored_emitter_still_faces_outward(self):
        glb = Glb()
        glb.square(matte() | {"emissiveFactor": [0, 0.5, 0]}, scale=[-1, 1, 1])
        glb.camera()
        numpy.testing.assert_allclose(self.render(glb).rgb[8, 8], (0, 0.5, 0), atol=1e-4)

    def test_a_faint_glow_does_not_count_as_lighting_but_a_lamp_does(self):
        for strength, default_lights in ((1, True), (50, False)):
            glb = Glb()
            glb.square(matte())
            extensions = {"KHR_materials_emissive_strength": {"emissiveStrength": strength}}
            glow = {"emissiveFactor": [1, 1, 1], "extensions": extensions}
            glb.square(glow, scale=[0.02, 0.02, 1], translation=[0.9, 0.9, 0.1])
            glb.camera()
            self.assertEqual(self.render(glb)["G"][8, 8] > 0.2, default_lights)
            self.assertEqual("there is no light" in self.said, default_lights)

    def test_the_samples_are_in_view_and_neither_black_nor_white(self):
        for name in ("ToyCar", "LightsPunctualLamp", "MetalRoughSpheresNoTextures", "SimpleInstancing"):
            with self.subTest(name):
                image = self.render(self.sample_scene(f"{name}/{name}.gltf"), size="128x96")
                covered = image.luminance[image["A"] > 0.9]
                self.assertGreater(covered.size, 0.02 * 128 * 96)
                self.assertTrue(0.01 < numpy.percentile(covered, 30) < 0.9)


class Environments(GltfTest):
    def sky(self, name):
        light = {"type": "environment", "image": name}
        self.write("shot.json", json.dumps({"lights": [light]}))
        glb = Glb()
        glb.square(matte(), translation=[9, 0, 0])
        glb.camera()
        return (glb.write(self.folder / "scene.glb"), "--shot", "shot.json")

    def test_every_format_of_floats_lights_a_shot(self):
        texels = numpy.tile((4, 2, 0.5), (100, 200, 1))
        self.image("half.exr", texels, "half", compression="piz")
        self.image("sky.hdr", texels, "float")
        write_exr(self.folder / "gray.exr", {"Y": texels[:, :, 0]}, origin=(-7, 5))
        for name, expected in (("half.exr", texels[0, 0]), ("sky.hdr", texels[0, 0]), ("gray.exr", 4)):
            numpy.testing.assert_allclose(self.render(*self.sky(name)).rgb, numpy.full((16, 16, 3), expected), rtol=0.01)

    def test_an_exr_that_is_cut_short_or_has_a_nan_is_refused(self):
        texels = numpy.random.default_rng(1).random((100, 50))
        whole = write_exr(self.folder / "sky.exr", {"Y": texels}).read_bytes()
        arguments = ("render", *self.sky("sky.exr"), "-o", "out.exr")
        for size in (100, len(whole) // 2, len(whole) - 1):
            self.write("sky.exr", whole[:size])
            self.assert_fails(arguments, "sky.exr")
        texels[70, 3] = math.nan
        write_exr(self.folder / "sky.exr", {"Y": texels})
        self.assert_fails(arguments, "sky.exr", "(3, 70)")


class Baking(GltfTest):
    processors = 4

    def test_files_that_differ_in_camera_and_lights_share_their_blobs(self):
        picture = self.image("a.png", numpy.random.default_rng(1).random((40, 40, 3)))
        blobs = []
        for name in ("plain", "lit"):
            glb = Glb()
            if name == "lit":
                glb.camera()
                glb.light({"type": "point"})
            glb.square(matte(baseColorTexture=glb.texture(picture)))
            glb.square(matte(), translation=[3, 0, 0])
            glb.add("nodes", {"mesh": 1, "translation": [6, 0, 0]})
            self.ferry("bake", glb.write(self.folder / f"{name}.glb"), "-o", name)
            index = json.loads((self.folder / name / "scene.json").read_text())["id"]
            blobs.append({path.name for path in (self.folder / name).glob("blobs/*/*")} - {index})
        self.assertGreaterEqual(len(blobs[0]), 3)
        self.assertEqual(blobs[0], blobs[1])
        self.ferry("bake", "plain.glb", "lit.glb", "-o", "both")

    def test_a_cut_short_texture_leaves_nothing_behind(self):
        picture = self.image("a.jpg", numpy.random.default_rng(1).random((64, 64, 3)))
        picture.write_bytes(picture.read_bytes()[:-200])
        glb = Glb()
        glb.square(matte(baseColorTexture=glb.texture(picture)))
        glb.write(self.folder / "scene.glb")
        self.assert_fails(("bake", "scene.glb", "-o", "out"), "scene.glb: /images/0", "cut short")

    def test_a_glb_ten_times_the_memory_bakes_within_it(self):
        memory = 40 * MEGABYTE
        source = terrain(side=1000, tiles=9).write(self.folder / "large.glb")
        self.assertGreater(source.stat().st_size, 10 * memory)
        # Measured from here, the peak would start from this process's own.
        bake = (FERRY, "bake", source, "-o", "out", "--memory", memory, "--threads", 4)
        kilobytes = self.ferry("-f", "%M", *bake, program="/usr/bin/time").stderr.split()[-1]
        self.assertLessEqual(int(kilobytes) * 1024, memory)
        info = json.loads(self.ferry("info", "out", "--json").stdout)
        self.assertEqual(info["triangles"], 9 * 2 * 999 * 999)
