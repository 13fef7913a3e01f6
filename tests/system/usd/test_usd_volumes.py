"""USD's volumes, against closed forms."""

import math
import subprocess

import numpy
import pyopenvdb

from farm import FarmTest
from usd_stages import PIXELS, UsdTest, at, bound, colored, glowing, prim, shader, square
from usd_volumes import box, grid, scaled, smoke, volume, volume_material

SKY = [{"type": "environment"}]
SUN = [{"type": "distant", "irradiance": math.pi, "direction": [0, 0, -1], "angle": 0}]
TINT = numpy.array([0.25, 1, 2])
WALL = square("wall", -20, -20, colored((1, 1, 1)), size=50)
MATTE = [{"name": "*", "specular_weight": 0}]


class VolumeTest(UsdTest):
    def slab(self, *body, grids=None):
        """It fills the view."""
        return volume(self.folder, "slab", grids or [box((-2, -2, 1), (10, 6, 2))], bound("/smoke"), *body)

    def lump(self, *body):
        voxels = numpy.random.default_rng(1).normal(0.5, 1, (40, 24, 24)).clip(0)
        return volume(self.folder, "lump", [grid(voxels, first=(12, 4, 4))], bound("/smoke"), *body)

    def picture(self, *prims, **shot):
        return self.render(self.stage(*prims), **{"spp": 32, "lights": SKY, "clamp": 0} | shot)

    def assert_mean(self, image, expected, tolerance=0.008):
        numpy.testing.assert_allclose(image.rgb.mean(axis=(0, 1), dtype=float), numpy.broadcast_to(expected, 3), atol=tolerance)


class Light(VolumeTest):
    def test_beer_and_lambert_for_the_camera_and_for_alpha(self):
        prims = self.slab(), smoke("smoke", TINT)
        self.assert_mean(self.picture(*prims), numpy.exp(-TINT))
        clear = self.picture(*prims, transparent_sky=True)
        self.assert_mean(clear, 0, 0)
        self.assertAlmostEqual(clear["A"].mean(), 1 - numpy.exp(-TINT).mean(), delta=0.008)

    def test_plain_smoke_has_its_display_opacity_and_colour_from_primvars_or_fields(self):
        def filled(name, value):
            return box((-2, -2, 1), (10, 6, 2), value, name)

        def plain(*body, **fields):
            grids = [filled(*pair) for pair in ({"density": 1.0} | fields).items()]
            return self.picture(volume(self.folder, "slab", grids, *body))

        for opacity in 0, 0.25:
            self.assert_mean(plain(colored((0, 0, 0)), f"float[] primvars:displayOpacity = [{opacity}]"), math.exp(-opacity))
        self.assert_mean(plain(colored((0, 0, 0)), displayOpacity=0.25), math.exp(-0.25))
        color = 0.9, 0.5, 0.1
        stated = self.picture(volume(self.folder, "slab", [filled("density", 1.0)], colored(color)))
        painted = self.picture(volume(self.folder, "slab", [filled("density", 1.0), filled("displayColor", color)]))
        self.assert_mean(painted, stated.rgb.mean(axis=(0, 1)), 0.015)

    def test_shadows_have_its_colour_and_are_smooth(self):
        hidden = [{"name": "/slab", "visible_to_camera": False}]
        image = self.picture(self.slab(), smoke("smoke", TINT), WALL, lights=SUN, objects=hidden, materials=MATTE, spp=4)
        self.assert_mean(image, numpy.exp(-TINT))
        self.assertLess(image["G"].std(), 0.1)  # All or nothing would give 0.24.

    def test_a_shadow_through_a_pane_is_dimmed_once(self):
        pane = prim("Xform", "pane", at(0, 0, 1.5), square("glass", -20, -20, bound("/glass"), size=50)), glowing("glass", (0, 0, 0))
        glass = {"name": "/glass", "transmission_weight": 1, "thin_walled": True, "roughness": 0, "ior": 1, "base_color": 1}
        image = self.picture(self.slab(), smoke("smoke", TINT), WALL, *pane, lights=SUN, materials=[*MATTE, glass])
        self.assert_mean(image, numpy.exp(-2 * TINT))

    def test_a_ramp_in_floats_or_halves(self):
        ramp = grid(numpy.ones((96, 64, 1)) * numpy.linspace(0, 3, 20) ** 2, first=(-16, -16, -7))
        for ramp.saveFloatAsHalf in False, True:
            image = self.picture(self.slab(grids=[ramp]), smoke("smoke", 0.1))
            self.assert_mean(image, math.exp(-0.1 * (numpy.linspace(0, 3, 20) ** 2).sum() / 8))

    def test_a_dense_speck_out_of_view_does_not_change_the_thin_smoke_of_its_macrocell(self):
        voxels = numpy.random.default_rng(2).random((96, 72, 100)) / 3 * (numpy.arange(100) % 40 < 20)
        expected = numpy.exp(-TINT * voxels[16:80, 16:48].sum(axis=2).mean() / 8)
        shadow = {"lights": SUN, "objects": [{"name": "/slab", "visible_to_camera": False}], "materials": MATTE}
        for voxels[::8, -1, ::8] in 0, 3, 1e9:
            prims = self.slab(grids=[grid(voxels, first=(-16, -16, 4))]), smoke("smoke", TINT)
            self.assert_mean(self.picture(*prims), expected)
            self.assert_mean(self.picture(*prims, WALL, spp=8, **shadow), expected)

    def test_large_tiles_stay_small(self):
        stage = self.stage(self.slab(grids=[box((-4, -4, 0), (12, 8, 8), size=1 / 32)]), smoke("smoke", 1 / 8))
        # The fewest that can hold it: 65 x 49 x 33 less 63 x 47 x 31 for its faces, and 8,064 aligned cubes within.
        self.assertLessEqual(self.info(stage)["volume_bricks"], 13314 + 8064)
        self.assert_mean(self.render(stage, lights=SKY, spp=32), math.exp(-1))

    def test_white_furnace(self):
        for scattering, anisotropy in (8, 0.85), (TINT * 2, -0.4):
            image = self.picture(self.lump(), smoke("smoke", 0, scattering, 0, anisotropy), spp=64)
            self.assert_mean(image, 1)

    def test_white_furnace_with_a_wall_in_it(self):
        wall = prim("Xform", "inside", at(0, 0, 2), square("wall", 2, 1, colored((1, 1, 1)), size=3))
        self.assert_mean(self.picture(self.lump(), wall, smoke("smoke", 0, TINT), materials=MATTE, bounces=40), 1)

    def test_fog_and_a_volume_dim_together(self):
        lamp = square("panel", -20, -20, bound("/lamp"), size=50), glowing("lamp", (1, 1, 1))
        fog = {"density": 0.25, "color": 0, "up": [0, 0, 1], "height": 4}
        self.assert_mean(self.picture(self.slab(), smoke("smoke", TINT), *lamp, lights=[], fog=fog), numpy.exp(-TINT - 1))

    def test_single_scattering_and_its_limit(self):
        g = -0.3
        prims = self.slab(), smoke("smoke", 0.5, TINT, 0, g)
        phase = (1 - g * g) / (4 * math.pi * (1 + g) ** 3)
        once = math.pi * phase * TINT / (2 * (TINT + 0.5)) * (1 - numpy.exp(-2 * (TINT + 0.5)))
        self.assert_mean(self.picture(*prims, lights=SUN, volume_bounces=1), once, 0.003)
        self.assert_mean(self.picture(*prims, lights=SUN, volume_bounces=0), 0, 0)

    def test_a_glow_with_and_without_absorption(self):
        self.assert_mean(self.picture(self.slab(), smoke("smoke", TINT, 0, 1), lights=[]), (1 - numpy.exp(-TINT)) / TINT)
        image = self.picture(self.slab(), smoke("smoke", 0, 0, TINT), WALL, lights=[], bounces=0, volume_bounces=0, aovs=["depth"])
        self.assert_mean(image, TINT, 0.015)
        numpy.testing.assert_allclose(image["depth.Z"], 50, rtol=1e-5)

    def test_a_camera_deep_inside_sees_what_kirchhoff_says(self):
        around = self.slab(grids=[box((-64, -64, 0), (64, 64, 128), size=1)])
        self.assert_mean(self.picture(around, smoke("smoke", 0.5, TINT, 0.25, 0.5), lights=[]), 0.5, 0.01)

    def test_a_lamp_inside(self):
        ball = {"type": "sphere", "center": [4, 2, 2], "radius": 0.8, "radiance": 1}
        self.assert_mean(self.picture(self.lump(), smoke("smoke", 0, 2, 0, 0.5), lights=[*SKY, ball], spp=64), 1)

    def test_volumes_and_instances_that_overlap_add_up(self):
        source = prim("Xform", "source", self.slab().replace("</smoke>", "</source/smoke>"), smoke("smoke", 0.25))
        copies = [prim("Xform", f"copy_{i}", at(0, 0, z), metadata="instanceable = true\nreferences = </source>") for i, z in enumerate((0, 0, 0.3))]
        self.assert_mean(self.picture(source, *copies), math.exp(-1))


class Motion(VolumeTest):
    SHUTTER = 'over "camera" {\ndouble shutter:open = 0\ndouble shutter:close = 1\n}'

    def assert_sweeps(self, *grids, body="", empty=None):
        """A block, from x = 2 to 4, goes on by 2."""
        density = box((2, -1, 0), (4, 5, 0.5))
        if empty:
            density.fill(tuple(round(8 * x) for x in empty[0]), tuple(round(8 * x) - 1 for x in empty[1]), 0.0)
        block = self.slab(body, grids=[density, *grids])
        self.layer("shutter.usda", self.SHUTTER)
        stage = self.stage(block, smoke("smoke", 2), metadata="subLayers = [@./shutter.usda@]")
        x = (numpy.arange(8 * PIXELS) + 0.5) / PIXELS
        covered = (1 - abs(x - 4) / 2).clip(0) * (1 - math.exp(-1))
        numpy.testing.assert_allclose(self.render(stage, lights=[], spp=256)["A"].mean(axis=0), covered, atol=0.025)

    def test_a_shot_closes_the_shutter_when_only_velocities_move(self):
        block = self.slab(grids=[box((2, -1, 0), (4, 5, 0.5)), box((0, -2, -1), (8, 6, 2), (12, 0, 0), "vel", size=0.5)])
        self.layer("shutter.usda", self.SHUTTER)
        stage = self.stage(block, smoke("smoke", 2), metadata="subLayers = [@./shutter.usda@]")
        alpha = self.render(stage, lights=[], shutter=0)["A"]
        self.assertGreater(alpha[:, 4 * PIXELS - 1].mean(), 0.4)
        self.assertEqual(alpha[:, 4 * PIXELS + 1 :].max(), 0)

    def test_a_moving_transform(self):
        self.assert_sweeps(body=at(0, 0).replace(" = (0, 0, 0)", ".timeSamples = {0: (0, 0, 0), 1: (2, 0, 0)}"))

    def test_a_grid_of_velocities(self):
        self.assert_sweeps(box((0, -2, -1), (8, 6, 2), (48, 0, 0), "vel", size=0.5))

    def test_velocities_that_are_kept_only_where_the_smoke_is(self):
        self.assert_sweeps(box((2, -1, 0), (4, 5, 0.5), (48, 0, 0), "vel"))

    def test_wild_velocities_where_there_is_no_smoke_carry_nothing(self):
        """They lie against the block, ahead of it, far off, and in a tile. Some voxels of no density are active."""

        def with_strays(name, usual, wild):
            speeds = box((2, -1, 0), (4, 5, 0.5), usual, name)
            for voxel in (32, 8, 1), (44, 16, 2), (15, 8, 1), (9000, 0, 0):
                speeds.getAccessor().setValueOn(voxel, wild)
            speeds.fill((64, 0, 0), (127, 63, 63), wild)
            return speeds

        for wild in 2000, 1e30, math.nan:
            with self.subTest(wild):
                self.assert_sweeps(with_strays("vel", (48, 0, 0), (wild, 0, 0)), empty=((4, -1, 0), (8, 5, 0.5)))
        still = [box((2, -1, 0), (4, 5, 0.5), 0.0, f"vel_{axis}") for axis in "yz"]
        self.assert_sweeps(with_strays("vel_x", 48.0, 2000.0), *still)

    def test_one_wild_velocity_is_refused(self):
        self.layer("shutter.usda", self.SHUTTER)
        wild = self.slab(grids=[box((0, 0, 0), (2, 2, 2)), grid([[[[1e9, 0, 0]]]], "vel")])
        stage = self.stage(wild, smoke("smoke", 2), metadata="subLayers = [@./shutter.usda@]")
        self.assert_fails(["bake", stage, "-o", "baked"], "motion", "128 voxels")


class Shots(VolumeTest):
    def test_a_shot_changes_density_colour_and_glow(self):
        prims = self.slab(), smoke("smoke", 1)
        self.assert_mean(self.picture(*prims, materials=[{"name": "/smoke", "volume_density": 2}]), math.exp(-2))
        image = self.picture(*prims, materials=[{"name": "/smoke", "volume_color": [1, 0, 1], "volume_anisotropy": 0.5}])
        self.assert_mean(image, (1, math.exp(-1), 1))
        change = {"name": "*", "volume_density": 0, "volume_emission": [0, 0.5, 1]}
        self.assert_mean(self.picture(self.slab(), smoke("smoke", 1, 0, 1), lights=[], materials=[change]), (0, 0.5, 1))

    def test_a_glow_obeys_its_group_and_its_own_gain(self):
        prims, halved = (self.slab(), smoke("smoke", 0, 0, 1)), [{"name": "default", "gain": 0.5}]
        self.assert_mean(self.picture(*prims, lights=[], groups=halved), 0.5)
        fire = [{"name": "/slab", "tint": [1, 0.25, 0], "group": "fire"}]
        image = self.picture(*prims, lights=[], groups=halved, emitters=fire, aovs=["light_groups"])
        self.assert_mean(image, (1, 0.25, 0))
        numpy.testing.assert_array_equal(image["light_fire.G"], image["G"])

    def test_holdouts_shadows_and_links(self):
        prims = self.slab(), smoke("smoke", 1), WALL
        shot = {"lights": SUN, "materials": MATTE}
        self.assert_mean(self.picture(*prims, **shot, objects=[{"name": "/slab", "casts_shadows": False}]), math.exp(-1))
        held = self.picture(*prims, **shot, objects=[{"name": "/slab", "holdout": True}])
        self.assertAlmostEqual(held["A"].mean(), math.exp(-1), delta=0.008)
        unlit = [SUN[0] | {"illuminates": ["/wall"]}]
        self.assert_mean(self.picture(self.slab(), smoke("smoke", 0, 1), WALL, lights=unlit, bounces=0), 0, 0)

    def test_layers_for_the_denoiser_and_the_compositor(self):
        lights = [SKY[0] | {"group": "sky"}, SUN[0] | {"group": "sun"}]
        aovs = ["albedo", "normal", "light_groups", "cryptomatte"]
        image = self.picture(self.slab(), smoke("smoke", 40 - 10 * TINT, 10 * TINT), lights=lights, aovs=aovs, spp=8, clamp=1)
        numpy.testing.assert_allclose([image[f"albedo.{c}"].mean() for c in "RGB"], TINT / 4, atol=1e-3)
        numpy.testing.assert_allclose(image["normal.Z"], 1, atol=1e-3)
        numpy.testing.assert_allclose(image["light_sky.G"] + image["light_sun.G"], image["G"], atol=1e-4)
        numpy.testing.assert_allclose(image["CryptoObject00.G"], 1, atol=1e-3)


class OnAFarm(FarmTest, VolumeTest):
    processors = 3

    def test_a_pushed_grid_has_the_bits_of_one_process(self):
        pane = prim("Xform", "pane", at(0, 0, 2), square("glass", -20, -20, bound("/glass"), size=50)), glowing("glass", (0, 0, 0))
        stage = self.stage(self.lump(), smoke("smoke", 0.2, TINT * 3, 0.1, 0.5), WALL, *pane)
        glass = {"name": "/glass", "transmission_weight": 1, "thin_walled": True, "roughness": 0}
        self.start_farm(3, replicas="off")
        self.ferry("push", stage, "--name", "lump", "--region-size", "8KB")
        for shot in {"bounces": 0}, {"clamp": 0.5, "fog": {"density": 0.02}}:
            self.render(stage, lights=SKY + SUN, materials=[glass], **shot)
            self.ferry("submit", "lump", "--shot", "shot.json", "-o", "farm.exr")
            self.ferry("diff", "out.exr", "farm.exr")


class Pbrt(VolumeTest):
    BALL = 'Shape "sphere" "float radius" 20'
    BOX = '''Shape "trianglemesh" "point3 P" [-9 -9 0  9 -9 0  -9 9 0  9 9 0  -9 -9 2  9 -9 2  -9 9 2  9 9 2]
        "integer indices" [0 2 1 1 2 3  4 5 6 5 7 6  0 1 4 1 5 4  2 6 3 3 6 7  0 4 2 2 4 6  1 3 5 3 7 5]'''
    GRID = '"uniformgrid" "integer nx" 2 "integer ny" 2 "integer nz" 2 "float density" [0.4 0.4 0.4 0.4 1.2 1.2 1.2 1.2]'
    GRID += ' "point3 p0" [-9 -9 0] "point3 p1" [9 9 2]'

    def scene(self, medium, shape):
        camera = 'LookAt 0 0 -30  0 0 0  0 1 0 Camera "orthographic" WorldBegin LightSource "infinite"'
        medium = f'MakeNamedMedium "m" "rgb sigma_a" [0.25 1 2] "rgb sigma_s" [0 0 0] "string type" {medium}'
        return self.write("scene.pbrt", f'{camera} {medium} MediumInterface "m" "" Material "interface" {shape}')

    def test_a_grid_within_a_shape(self):
        for shape in self.BALL, self.BOX:
            self.assert_mean(self.render(self.scene(self.GRID, shape), spp=32), numpy.exp(-TINT * 1.6 * 7 / 8))

    def test_a_glowing_box(self):
        left = numpy.exp(-TINT)
        image = self.render(self.scene('"homogeneous" "float scale" 0.5 "rgb Le" [0.5 0.5 0.5]', self.BOX), spp=32)
        self.assert_mean(image, left + (1 - left) / 2)

    def test_a_shape_that_cuts_its_medium_is_refused(self):
        for medium in self.GRID, '"homogeneous"':
            self.assert_fails(["bake", self.scene(medium, 'Shape "sphere"'), "-o", "baked"], "medium", "volumes")


class Files(VolumeTest):
    def test_with_no_material_it_is_grey_smoke(self):
        plain = volume(self.folder, "plain", [box((-2, -2, 1), (10, 6, 2))])
        image = self.picture(plain, aovs=["albedo"], materials=[{"name": "/plain", "volume_density": 2}])
        self.assertAlmostEqual(image["albedo.G"].mean(), (1 - math.exp(-2)) / 2, delta=0.005)

    def test_the_sample_smoke_needs_no_allowance(self):
        image = self.render(self.sample_scene("usd/smoke/smoke.usda"), "--time", 3)
        self.assertGreater(image["A"].mean(), 0.01)

    def test_two_copies_in_one_place_are_twice_as_dense(self):
        copies = "point3f[] positions = [(0, 0, 0), (0, 0, 0)]", "int[] protoIndices = [0, 0]", "rel prototypes = <slab>"
        image = self.picture(prim("PointInstancer", "both", *copies, self.slab()), smoke("smoke", 1))
        self.assert_mean(image, math.exp(-2))

    def test_a_grid_of_colours(self):
        colors = box((-2, -2, 1), (10, 6, 2), tuple(TINT))
        image = self.picture(self.slab(grids=[colors]), smoke("smoke", 1, kind="vector3"), WALL, lights=SUN, materials=MATTE)
        self.assert_mean(image, numpy.exp(-2 * TINT))

    def test_fire_from_two_grids_of_unlike_voxels(self):
        grids = [box((-2, -2, 1), (10, 6, 2), 0.5, "flame"), box((-3, -3, 0), (12, 9, 3), 2, "heat", size=0.25)]
        nodes = [*scaled("flame", "flame", 1), *scaled("kelvin", "heat", 1500), shader("color", "ND_blackbody", "float temperature <- kelvin.out")]
        nodes += [shader("fire", "ND_multiply_color3", "color3f in1 <- flame.out", "color3f in2 <- color.out")]
        fire = volume_material("smoke", "token edf <- edf.out", nodes=[*nodes, shader("edf", "ND_uniform_edf", "color3f color <- fire.out")])
        self.assert_mean(self.picture(self.slab(grids=grids), fire, lights=[]), (0.885, 0.422, 0.136), 0.02)

    def test_smoke_that_a_misnamed_field_would_hide_is_refused(self):
        stage = self.stage(self.slab(grids=[grid([[[1]]], "Density")]), smoke("smoke", 1))
        self.assert_fails(["bake", stage, "-o", "baked"], "/slab", "reads density", "are Density")

    def test_a_level_set_is_filled(self):
        ball = pyopenvdb.createLevelSetSphere(1.9, (4, 2, 0), 1 / 32)
        ball.name = "density"
        image = self.picture(self.slab(grids=[ball]), smoke("smoke", 0, 0, 1), lights=[])
        self.assertAlmostEqual(image["G"].sum() / PIXELS**2 / (4 / 3 * math.pi * (1.9 - 1.5 / 32) ** 3), 1, delta=0.015)

    def test_in_a_package(self):
        stage = self.stage(self.slab(), smoke("smoke", 1))
        script = f"from pxr import UsdUtils; UsdUtils.CreateNewUsdzPackage('{stage}', 'all.usdz')"
        subprocess.run([self.python, "-c", script], cwd=self.folder, check=True)
        (self.folder / "slab.vdb").unlink()
        self.assert_mean(self.render("all.usdz", lights=SKY, spp=32), math.exp(-1))

    def test_damaged_files_are_named(self):
        stage = self.stage(self.lump(), smoke("smoke", 1))
        whole = (self.folder / "lump.vdb").read_bytes()
        for content in b"", b"not a grid" * 20, whole[:70], whole[: len(whole) // 2], whole[:-1], whole[:400] + b"\xff" * (len(whole) - 400):
            (self.folder / "lump.vdb").write_bytes(content)
            self.assert_fails(["bake", stage, "-o", "baked"], "lump.vdb")
        for other, mention in (box((0, 0, 0), (0.5, 0.5, 0.5), math.nan), "not a number"), (grid([[[1]]], "soot"), "it has: soot"):
            pyopenvdb.write(str(self.folder / "lump.vdb"), grids=[other])
            self.assert_fails(["bake", stage, "-o", "baked"], "lump.vdb", mention)
        (self.folder / "lump.vdb").unlink()
        self.assert_fails(["bake", stage, "-o", "baked"], "lump.vdb", "missing-files")

    def test_a_grid_divides_without_copies_and_keeps_its_bits(self):
        stage = self.stage(self.lump(), smoke("smoke", 0.2, TINT * 3, 0.1, 0.5), WALL)
        images = []
        for size in "16KB", "4MB":
            self.ferry("bake", stage, "-o", size, "--region-size", size)
            images.append(self.render(size, lights=SKY + SUN).rgb)
        numpy.testing.assert_array_equal(*images)
        fine = self.info("16KB")
        self.assertGreater(fine["regions"], 9)
        self.assertLess(fine["geometry_bytes"], 1700 * fine["volume_bricks"])
