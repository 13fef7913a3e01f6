"""`ferry live` follows every file that its source is read from, and those that were missing."""

import json
import os
import struct
import subprocess
import unittest.mock

import numpy
import OpenImageIO

from farm import FarmTest
from harness import FERRY
from live_session import LiveSession, save_by_rename
from local_farm import wait_until
from made_scenes import Gltf, lambert, translate
from made_scenes import square as gltf_square
from materialx_text import element, port
from usd_stages import UsdTest, bound, colored, material, prim, shader, square
from usd_volumes import box, smoke, volume

SKY = prim("DomeLight", "sky")


def ply(size):
    header = "ply\nformat ascii 1.0\nelement vertex 3\nproperty float x\nproperty float y\nproperty float z\n"
    return f"{header}element face 1\nproperty list uchar int vertex_indices\nend_header\n0 0 4\n{size} 0 4\n0 {size} 4\n3 0 1 2\n"


class FollowingTest(FarmTest):
    def open_live(self, source, *flags, **shot):
        self.start_farm(1)
        self.order = source, "--shot", self.write("shot.json", json.dumps({"resolution": [32, 16], "spp": 1} | shot)), *flags
        session = LiveSession(FERRY, *self.order, "--farm", self.farm.file, cwd=self.folder, stderr=subprocess.DEVNULL)
        self.live = self.enterContext(session)
        self.live.await_end(1)
        self.shown = self.live.picture("exr")[1]

    def assert_follows(self, what, save):
        """The page comes to show another picture, with the bits of a render of the files as they are."""
        save()
        right = self.reference(*self.order)

        def has_followed():
            state = self.live.ask("state")
            picture = self.live.picture("exr")[1]
            diff = [FERRY, "diff", self.write("live.exr", picture), right]
            is_right = subprocess.run(diff, check=False, cwd=self.folder, capture_output=True).returncode == 0
            return is_right and picture != self.shown and not state["file_error"] and picture

        self.shown = wait_until(has_followed, f"the picture after {what}")

    def paint(self, name, grey):
        (self.folder / name).parent.mkdir(exist_ok=True)
        self.assertTrue(OpenImageIO.ImageBuf(numpy.full((2, 4, 3), grey, numpy.uint8)).write(str(self.folder / name)))


class OtherFormats(FollowingTest):
    def test_the_files_of_a_pbrt_scene(self):
        self.write("rig.pbrt", 'LightSource "infinite"')
        self.write("mesh.ply", ply(1))
        self.paint("wood.png", 200)
        textures = [f'Texture "{name}" "spectrum" "imagemap" "string filename" "{name}.png"' for name in ("wood", "late", "tile.<UDIM>")]
        world = ['Camera "perspective" WorldBegin Include "rig.pbrt"', *textures]
        world.append('Material "diffuse" "texture reflectance" "wood" Shape "plymesh" "string filename" "mesh.ply"')
        for name, x in (("late", -3), ("tile.<UDIM>", -6)):
            corners = f'"point3 P" [{x} 0 4  {x + 3} 0 4  {x} 3 4] "point2 uv" [0.1 0.1  0.9 0.1  0.1 0.9] "integer indices" [0 1 2]'
            world.append(f'Material "diffuse" "texture reflectance" "{name}" Shape "trianglemesh" {corners}')
        self.open_live(self.write("set.pbrt", "\n".join(world)), "--allow", "missing-files")
        self.assert_follows("an include", lambda: save_by_rename(self.folder / "rig.pbrt", 'LightSource "infinite" "float scale" 2'))
        self.assert_follows("a mesh", lambda: self.write("mesh.ply", ply(2)))
        self.assert_follows("a texture", lambda: self.paint("wood.png", 90))
        self.assert_follows("a texture that was missing", lambda: self.paint("late.png", 30))
        self.assert_follows("a first tile", lambda: self.paint("tile.1001.png", 30))

        self.write("more.pbrt", 'LightSource "infinite" "float scale" 3')
        self.assert_follows("a new include", lambda: self.write("rig.pbrt", 'Include "more.pbrt"'))
        before = os.stat(self.folder / "more.pbrt")

        def copy_with_the_same_time():
            os.utime(draft := self.write("draft", 'LightSource "infinite" "float scale" 4'), ns=(before.st_atime_ns, before.st_mtime_ns))
            draft.replace(self.folder / "more.pbrt")

        self.assert_follows("a save of the new include that keeps its size and time", copy_with_the_same_time)

    def test_the_files_of_a_gltf_scene_and_of_its_shot(self):
        scene = Gltf()
        paint = lambert(1)
        paint["pbrMetallicRoughness"]["baseColorTexture"] = scene.texture([[[200, 200, 200]]])
        source = scene.add(gltf_square(), paint, translate(0, 0, 0)).write(self.folder)
        self.paint("sky.png", 200)
        lights = [{"type": "environment", "image": "sky.png"}]
        self.open_live(source, lights=lights, camera={"position": [0, 3, 3], "look_at": [0, 0, 0]})
        buffer = self.folder / "scene.bin"
        self.assert_follows("a buffer", lambda: buffer.write_bytes(buffer.read_bytes().replace(struct.pack("<f", -1), struct.pack("<f", -0.5), 1)))
        self.assert_follows("a texture", lambda: self.paint("image0.png", 50))
        self.assert_follows("the shot's sky", lambda: self.paint("sky.png", 100))


class Stages(FollowingTest, UsdTest):
    def asset(self, name, x, grey):
        self.layer(name, prim("Xform", "asset", square("card", x, 1, colored((grey,) * 3))), metadata='defaultPrim = "asset"')

    def test_layers(self):
        def clip(grey):
            self.layer("clip.usda", prim("Mesh", "card", f"color3f[] primvars:displayColor.timeSamples = {{0: [{(grey,) * 3}]}}"))

        self.layer("lights.usda", SKY)
        for x, name in enumerate(("reference.usda", "payload.usda")):
            self.asset(name, x, 0.5)
        clip(0.5)
        clips = 'clips = {dictionary default = {asset[] assetPaths = [@./clip.usda@]\nstring primPath = "/card"\ndouble2[] active = [(0, 0)]}}'
        prims = [prim("Xform", name, metadata=f"{arc} = @./{name}.usda@") for name, arc in (("reference", "references"), ("payload", "payload"))]
        prims.append(square("card", 3, 1, "color3f[] primvars:displayColor").replace("(\n", f"(\n{clips}\n", 1))
        self.open_live(self.stage(*prims, metadata="subLayers = [@./lights.usda@]"))
        self.assert_follows("a sublayer", lambda: self.layer("lights.usda", prim("DomeLight", "sky", "float inputs:intensity = 2")))
        self.assert_follows("a reference", lambda: self.asset("reference.usda", 0, 0.2))
        self.assert_follows("a payload", lambda: self.asset("payload.usda", 1, 0.2))
        self.assert_follows("a clip", lambda: clip(0.2))

        (self.folder / "payload.usda").write_text("#usda 1.0\ndef (")
        self.live.await_state(lambda state: "payload.usda" in state["file_error"])
        self.asset("v1/inner.usda", 5, 0.5)
        self.asset("v2/inner.usda", 6, 0.5)
        (self.folder / "latest").symlink_to("v1")
        mended = prim("Xform", "asset", metadata="references = @./latest/inner.usda@")
        self.assert_follows("a mended payload", lambda: self.layer("payload.usda", mended, metadata='defaultPrim = "asset"'))
        self.assert_follows("a layer that is new to the stage", lambda: self.asset("v1/inner.usda", 5, 0.2))
        (self.folder / "next").symlink_to("v2")
        self.assert_follows("a link to another version", lambda: (self.folder / "next").replace(self.folder / "latest"))

    def test_what_materials_and_volumes_read(self):
        def look(value):
            glow = element("surface_unlit", "glow", "surfaceshader", port("emission_color", "color3", value=f"{value}, 0, 0"))
            paint = element("surfacematerial", "Paint", "material", port("surfaceshader", "surfaceshader", nodename="glow"))
            self.write("look.mtlx", f'<materialx version="1.39">{glow}{paint}</materialx>')

        def cloud(density):
            return volume(self.folder, "cloud", [box((5, 1, 0), (7, 3, 1), density)], bound("/smoke"))

        look(0.5)
        self.paint("tile.1001.png", 200)
        self.paint("dome.png", 200)
        looks = prim("Scope", "looks", metadata="references = @./look.mtlx@</MaterialX>")
        cards = square("a", 0, 1, bound("/looks/Materials/Paint")), square("b", 2, 1, bound("/tiles"), size=2, uv_size=2)
        dome = prim("DomeLight", "sky", "asset inputs:texture:file = @./dome.png@")
        self.open_live(self.stage(dome, looks, textured("tiles", "tile.<UDIM>.png"), *cards, smoke("smoke", emission=1), cloud(1.0)), "--allow", "missing-files")
        self.assert_follows("a MaterialX file", lambda: look(0.25))
        self.assert_follows("a tile", lambda: self.paint("tile.1001.png", 90))
        self.assert_follows("a new tile", lambda: self.paint("tile.1002.png", 250))
        self.assert_follows("a dome's image", lambda: self.paint("dome.png", 90))
        self.assert_follows("a grid", lambda: cloud(2.0))

    def test_files_that_were_missing(self):
        cloud = volume(self.folder, "cloud", [box((5, 1, 0), (7, 3, 1))], bound("/smoke"))
        (self.folder / "cloud.vdb").rename(self.folder / "later.vdb")
        self.layer("assets/set.usda", prim("Xform", "set", prim("Xform", "prop", metadata="payload = @prop.usda@")), metadata='defaultPrim = "set"')
        prims = prim("Xform", "set", metadata="references = @./assets/set.usda@"), textured("wood", "maps/wood.png"), square("b", 2, 1, bound("/wood"))
        stage = self.stage(SKY, *prims, smoke("smoke", emission=1), cloud, metadata="subLayers = [@./extras.usda@]")
        self.open_live(stage, "--allow", "missing-files")
        self.assert_follows("a sublayer", lambda: self.layer("extras.usda", square("extra", 0, 3)))
        self.assert_follows("a payload", lambda: self.asset("assets/prop.usda", 0, 0.5))
        self.assert_follows("a texture in a new folder", lambda: self.paint("maps/wood.png", 200))
        self.assert_follows("a grid", lambda: (self.folder / "later.vdb").rename(self.folder / "cloud.vdb"))
        self.assert_follows("a sublayer's removal", (self.folder / "extras.usda").unlink)

    def test_a_layer_whose_path_has_an_unusual_space(self):
        name = "shot\u3000one/lights\u00a0v2.usda"
        self.layer(name, SKY)
        self.open_live(self.stage(square("card"), metadata=f"subLayers = [@./{name}@]"))
        self.assert_follows("the layer", lambda: self.layer(name, prim("DomeLight", "sky", "float inputs:intensity = 2")))

    def test_a_clip_that_comes_to_hide_another(self):
        def clip(folder, grey):
            self.layer(f"{folder}/clip.usda", prim("Mesh", "card", f"color3f[] primvars:displayColor.timeSamples = {{0: [{(grey,) * 3}]}}"))

        folders = os.pathsep.join(str(self.folder / name) for name in ("show", "library"))
        self.enterContext(unittest.mock.patch.dict(os.environ, PXR_AR_DEFAULT_SEARCH_PATH=folders))
        clip("library", 0.5)
        clips = 'clips = {dictionary default = {asset[] assetPaths = [@clip.usda@]\nstring primPath = "/card"\ndouble2[] active = [(0, 0)]}}'
        self.open_live(self.stage(SKY, square("card", 3, 1, "color3f[] primvars:displayColor").replace("(\n", f"(\n{clips}\n", 1)))
        self.assert_follows("the show's own clip", lambda: clip("show", 0.1))

    def test_files_that_come_to_hide_others_on_the_search_path(self):
        def glow(folder, value):
            node = element("surface_unlit", "glow", "surfaceshader", port("emission_color", "color3", value=f"{value}, 0, 0"))
            self.write(f"{folder}/glow.mtlx", f'<materialx version="1.39">{node}</materialx>')

        folders = os.pathsep.join(str(self.folder / name) for name in ("show", "library"))
        self.enterContext(unittest.mock.patch.dict(os.environ, PXR_AR_DEFAULT_SEARCH_PATH=folders))
        self.layer("library/rig.usda", SKY)
        self.asset("library/prop.usda", 0, 0.5)
        self.paint("library/wood.png", 200)
        glow("library", 0.5)
        paint = element("surfacematerial", "Paint", "material", port("surfaceshader", "surfaceshader", nodename="glow"))
        self.write("look.mtlx", f'<materialx version="1.39" xmlns:xi="http://www.w3.org/2001/XInclude"><xi:include href="glow.mtlx"/>{paint}</materialx>')
        self.layer("set/set.usda", prim("Xform", "set", metadata="payload = @prop.usda@"), metadata='defaultPrim = "set"')
        looks = prim("Scope", "looks", metadata="references = @./look.mtlx@</MaterialX>"), textured("wood", "wood.png").replace("@./", "@")
        cards = square("a", 2, 1, bound("/wood")), square("b", 4, 1, bound("/looks/Materials/Paint"))
        self.open_live(self.stage(prim("Xform", "set", metadata="payload = @./set/set.usda@"), *looks, *cards, metadata="subLayers = [@rig.usda@]"))
        self.assert_follows("the show's own prop", lambda: self.asset("show/prop.usda", 0, 0.2))
        self.assert_follows("a prop beside the layer that names it", lambda: self.asset("set/prop.usda", 0, 0.9))
        self.assert_follows("a sublayer beside the stage", lambda: self.layer("rig.usda", prim("DomeLight", "sky", "float inputs:intensity = 2")))
        self.assert_follows("the show's own texture", lambda: self.paint("show/wood.png", 90))
        self.assert_follows("the show's own include", lambda: glow("show", 0.25))


def textured(name, file):
    nodes = shader("st", "UsdPrimvarReader_float2", 'string varname = "st"'), shader("map", "UsdUVTexture", f"asset file = @./{file}@", "float2 st <- st.result")
    return material(name, "UsdPreviewSurface", "color3f emissiveColor <- map.rgb", nodes=nodes)
