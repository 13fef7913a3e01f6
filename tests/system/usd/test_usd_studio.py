"""Stages that others made, on a farm too; Blender's export; and a stage far larger than memory."""

import json
import subprocess

import numpy
from farm import FarmTest
from harness import FERRY, ROOT, baking_memory, read_exr
from spanning_scene import measure_bake
from usd_stages import UsdTest, at, bound, material, prim, shader, square

MEGABYTE = 1 << 20
DRAFT = ("--resolution", "96x64", "--spp", 2)
# Each stage, its options, and the prims that it is warned of.
SAMPLES = [
    ("open-chess-set/chess_set.usda", (), []),
    (
        "standard-shader-ball/standard_shader_ball_scene.usda",
        ("--variant", "example_material=mtlx_glass", "--allow", "missing-files"),
        ["ground"],
    ),
    ("teapot/DrawModes.usd", (), []),
    ("intent-vfx/scenes/simpleAssetScene.usd", (), []),
    ("intent-vfx/scenes/teapotScene_still.usda", (), []),
    ("subdivision-creases/Creases_SpinningPyramids.usda", ("--time", 20), []),
    ("primvar-interpolation/primvar_interpolation.usda", (), []),
    ("texture-transform/TextureTransformTest.usd", (), []),
    ("openusd-curves/moreCurves.usda", (), []),
    ("openusd-geom-subsets/primvars.usda", (), []),
    ("openusd-udims/usdUdimsScaleAndBias.usda", (), []),
    ("openusd-velocity-motion/scene.usda", ("--time", 2.5), []),
    ("ratboy-mohawk/mohawk.usda", (), []),
    ("arnold-light-linking/data/test.usda", ("--allow", "renderer-nodes"), ["aiSkyDomeLight"]),
]
WRITE_PEBBLES = """
import numpy
from pxr import Usd, UsdGeom, Vt
stage = Usd.Stage.CreateNew("pebbles.usdc")
pebbles = UsdGeom.PointInstancer.Define(stage, "/pebbles")
pebbles.CreatePrototypesRel().SetTargets([UsdGeom.Cube.Define(stage, "/pebbles/cube").GetPath()])
positions = numpy.random.default_rng(1).uniform(0, 1000, (1_500_000, 3)).astype("f")
pebbles.CreatePositionsAttr(Vt.Vec3fArray.FromNumpy(positions))
pebbles.CreateProtoIndicesAttr(Vt.IntArray(len(positions)))
stage.Save()
"""


class Samples(FarmTest):
    processors = 4

    def test_each_is_the_same_on_a_farm_and_has_only_its_known_warnings(self):
        self.wheel_python("usd")
        self.start_farm(3, memory="512MB")
        for name, options, prims in SAMPLES:
            with self.subTest(name):
                stage = self.sample_scene(f"usd/{name}")
                said = self.ferry("render", stage, *options, *DRAFT, "--threads", 4, "-o", "here.exr").stderr
                warnings = [line for line in said.splitlines() if line.startswith(f"warning: {stage}: /")]
                self.assertEqual([name for line in warnings for name in prims if name in line], prims)
                self.assertEqual(len(warnings), len(prims), warnings)
                self.assertGreater(read_exr(self.folder / "here.exr")["A"].mean(), 0.001)
                self.assert_farm_renders((stage, *options, *DRAFT), "here.exr")


class OnAFarm(FarmTest, UsdTest):
    def test_a_camera_that_clips_gives_the_same_bits(self):
        balls = [prim("Sphere", f"s{i}", at(i, 2, -3 * i), f"double radius = {1 + i / 8}") for i in range(8)]
        lens = prim("Camera", "lens", at(2, 2, 8), "float focalLength = 20\nfloat2 clippingRange = (7.5, 22)")
        stage = self.layer("stage.usda", lens, prim("DomeLight", "sky"), *balls)
        self.ferry("bake", stage, "-o", "baked", "--region-size", "16KB")
        frame = ("baked", *DRAFT, "--aovs", "depth")
        self.start_farm(3)
        self.assert_farm_renders(frame, self.reference(*frame))

    def test_readers_share_a_stage_and_a_push_sees_every_edit(self):
        def write(bias):
            texture = shader("map", "UsdUVTexture", "asset file = @color.png@", f"float4 bias = (0, 0, {bias}, 0)")
            look = material("m", "UsdPreviewSurface", "color3f emissiveColor <- map.rgb", nodes=[texture])
            return self.stage(look, square("s", 0, 0, bound("/m")))

        self.start_farm(2)
        ids = set()
        for color, bias in [((255, 0, 0), 0.5), ((0, 255, 0), 0.5), (None, 0.25)]:
            if color:
                self.image("color.png", [[color]])
            stage = write(bias)
            readers = [self.start("push", stage, "--reader", f"{number}/2") for number in range(2)]
            expected = self.info(stage)["id"]
            for reader in readers:
                self.assertIn(expected, reader.communicate(timeout=self.timeout)[0])
            ids.add(expected)
        self.assertEqual(len(ids), 3)


class FromBlender(UsdTest):
    def test_its_lights_and_its_glass_give_what_cycles_gives(self):
        """blender_export.py made both files."""
        stage = ROOT / "tests/system/blender_still_life.usdz"
        kinds = sorted(light["type"] for light in self.shot(stage)["lights"])
        self.assertEqual(kinds, ["disk", "distant", "environment", "rectangle", "sphere", "spot"])

        def blocks(image):
            """Of 8 x 8 pixels, without the peaks of highlights."""
            return numpy.minimum(image.rgb, 1).reshape(9, 8, 16, 8, 3).mean((1, 3))

        errors = abs(
            blocks(self.render(stage, resolution=[128, 72], spp=1024))
            / blocks(read_exr(stage.with_suffix(".exr")))
            - 1
        )
        self.assertEqual(self.warnings, [])
        self.assertLess(errors.mean(), 0.03)
        self.assertLess(errors.max(), 0.2)


class LargerThanMemory(UsdTest):
    processors = 8

    def write_city(self, *arguments):
        subprocess.run(
            [self.python, ROOT / "tests/system/usd_city.py", self.folder, *map(str, arguments)], check=True
        )
        return self.folder / "city.usda"

    def test_a_stage_ten_times_the_memory(self):
        city = self.write_city(240, 180, "usdc")
        self.assertGreater(sum(file.stat().st_size for file in self.folder.iterdir()), 10 * 64 * MEGABYTE)
        bake = measure_bake(FERRY, city, self.folder / "baked", *baking_memory(64), "--threads", self.processors)
        # The peak is that of the larger process, which is the translator: USD alone takes 130 MB.
        self.assert_memory_under(bake.peak_bytes, 180 * MEGABYTE)
        self.assertEqual(bake.info["instances"], 240)
        self.assertLess(bake.info["triangles"] - 240 * 2 * 180**2, 1000, "the tree is stored once")
        self.assertGreater(bake.info["triangles"], 240 * 2 * 180**2)

    def test_an_instancer_whose_arrays_are_a_tenth_of_the_memory(self):
        subprocess.run([self.python, "-c", WRITE_PEBBLES], cwd=self.folder, check=True)
        options = (*baking_memory(256), "--threads", 2)
        bake = measure_bake(FERRY, self.folder / "pebbles.usdc", self.folder / "baked", *options)
        self.assert_memory_under(bake.peak_bytes, 256 * MEGABYTE)
        self.assertEqual(bake.info["instances"], 1_500_000)

    def test_the_scene_is_the_same_however_often_payloads_are_unloaded(self):
        city = self.write_city(40, 60, "usda")

        def baked_id(megabytes):
            self.ferry("bake", city, "-o", "baked", *baking_memory(megabytes), "--region-size", "256KB")
            return json.loads(self.ferry("info", "baked", "--json").stdout)["id"]

        self.assertEqual(baked_id(48), baked_id(4096))
