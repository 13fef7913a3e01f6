"""The passes, positions, half floats, overscan and the transparent sky."""

import numpy
import OpenImageIO
from farm import SharedFarmTest
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, camera, glass, lambert, metal, scale, square, translate
from test_layers import LIGHTS, VIEW, layer, still_life
from test_pictures import FROM_ABOVE, PictureTest

PASSES = ("diffuse", "specular", "emission")
EVERY_AOV = ["albedo", "normal", "depth", "position", *PASSES, "light_groups", "cryptomatte"]
SKY = {"type": "environment", "radiance": 1}


def plastic(color, roughness):
    """Its index of refraction is 1.5, so it reflects 4% face on."""
    factors = {"baseColorFactor": [*color, 1], "metallicFactor": 0, "roughnessFactor": roughness}
    return {"pbrMetallicRoughness": factors}


def pane():
    material = glass()
    del material["extensions"]["KHR_materials_volume"]
    return material


class Passes(MadeSceneTest):
    def passes(self, scene, **shot):
        image = self.render(scene, **shot, aovs=PASSES)
        return [layer(image, name) for name in PASSES]

    def test_they_add_up_to_a_beauty_that_has_not_changed(self):
        scene = still_life(plastic((0.7, 0.2, 0.1), 0.3))
        lights = [*LIGHTS, {"type": "distant", "irradiance": 1, "casts_shadows": False}]
        passes = self.passes(scene, **VIEW, spp=16, lights=lights, clamp=2)
        plain = self.render(scene, **VIEW, spp=16, lights=lights, clamp=2)
        numpy.testing.assert_allclose(sum(passes), plain.rgb, rtol=3e-7)
        self.assertTrue(all(one.min() >= 0 and one.max() > 0.1 for one in passes))
        unlit = self.render(scene, **VIEW, spp=16, lights=lights, bounces=0)
        numpy.testing.assert_array_equal(passes[2], unlit.rgb)

    def test_red_plastic_under_a_white_sky_has_a_grey_specular_pass_of_four_percent(self):
        for roughness in (0, 0.2):
            floor = Gltf().add(square(), plastic((0.8, 0, 0), roughness), scale(2))
            diffuse, specular, _ = self.passes(floor, **FROM_ABOVE | {"spp": 256}, lights=[SKY])
            numpy.testing.assert_allclose(specular.mean((0, 1)), 0.04, rtol=0.02)
            numpy.testing.assert_allclose(diffuse.mean((0, 1)), (0.8 * 0.96, 0, 0), rtol=0.02)

    def test_a_highlight_is_that_of_ggx_and_leaves_the_diffuse_light_under_it(self):
        floor = Gltf().add(square(), plastic((0.5, 0.5, 0.5), 0.1), scale(2))
        sun = {"type": "distant", "irradiance": 1}
        diffuse, specular, _ = self.passes(floor, **FROM_ABOVE, lights=[sun])
        numpy.testing.assert_allclose(specular, 0.04 / (4 * numpy.pi * 0.1**4), rtol=0.01)
        numpy.testing.assert_allclose(diffuse, 0.5 / numpy.pi, rtol=0.03)
        matte = self.passes(floor, **FROM_ABOVE, lights=[sun | {"visible_in_reflections": False}])
        numpy.testing.assert_allclose(matte[:2], [diffuse, 0 * specular], rtol=1e-3)

    def test_the_surface_that_the_camera_sees_decides(self):
        """Above the camera is a rough mirror, a matte ceiling or a pane, and a lamp lights it."""
        lights = [SKY, {"type": "point", "position": [0.5, 6, 0], "intensity": 9}]
        for above in (metal(0.3), lambert(0.8), pane()):
            for floor, empty in ((lambert(0.5), 1), (metal(0.3), 0)):
                scene = Gltf().add(square(), floor, scale(9))
                scene.add(square(), above, translate(0, 4, 0) @ scale(3))
                passes = self.passes(scene, **FROM_ABOVE, lights=lights)
                self.assertEqual((passes[empty].max(), passes[2].max()), (0, 0))
                self.assertGreater(passes[1 - empty].mean(), 0.1)

    def test_a_position_is_in_the_scenes_own_coordinates_even_at_an_edge(self):
        far = translate(5000, 70, -300)
        image = self.render(
            Gltf().add(square(), lambert(0.5), far @ translate(-0.97, 0, 0)),
            **FROM_ABOVE | {"camera": camera((0, 3, 0), (0, 0, 0), (0, 0, -1), far, orthographic_height=2)},
            aovs=["position"],
        )
        seen = image["A"] > 0
        self.assertTrue((seen & (image["A"] < 1)).any() and not seen.all())
        x, z = numpy.meshgrid(*2 * [(numpy.arange(32) + 0.5) / 16 - 1])
        for axis, expected in zip("XYZ", (5000 + x, 70, z - 300)):
            numpy.testing.assert_allclose(image[f"position.{axis}"], expected * seen, atol=1 / 32)


class Files(PictureTest):
    def test_half_floats_are_what_oiiotool_makes_of_the_full_ones(self):
        shot = VIEW | {"spp": 3, "lights": LIGHTS, "aovs": EVERY_AOV}
        full = self.render(still_life(), **shot)
        self.oiiotool("out.exr", "-d", "half", "-o", "rounded.exr")
        rounded = read_exr(self.folder / "rounded.exr")
        half = self.render(still_life(), **shot, half_floats=True)
        spec = OpenImageIO.ImageInput.open(str(self.folder / "out.exr")).spec()
        for name, form in zip(spec.channelnames, spec.channelformats, strict=True):
            stays_full = name.startswith(("depth", "position", "samples", "Crypto"))
            self.assertEqual(str(form), "float" if stays_full else "half", name)
            numpy.testing.assert_array_equal(half[name], (full if stays_full else rounded)[name])

        blinding = self.render(still_life(glow=1e6), **shot, half_floats=True)
        self.assertEqual(blinding.rgb.max(), 65504)

    def test_overscan_widens_the_data_window_and_keeps_the_frames_pixels(self):
        shot = VIEW | {"spp": 4, "lights": LIGHTS}
        plain = self.render(still_life(), **shot)
        wide = self.render(still_life(), **shot, overscan=[7, 3])
        self.assertEqual((wide.frame, wide.window), ((72, 40), (-7, -3, 79, 43)))
        numpy.testing.assert_array_equal(wide.rgb[3:-3, 7:-7], plain.rgb)
        halved = self.render(still_life(), "--resolution", "36x20", **shot, overscan=[7, 3])
        self.assertEqual(halved.window, (-4, -2, 40, 22))
        crop = self.render(still_life(), "--crop", "2,1,9,8", **shot, overscan=[7, 3])
        numpy.testing.assert_array_equal(crop.rgb, plain.rgb[1:8, 2:9])

        floor = Gltf().add(square(), lambert(0.5), scale(9))
        sharp = FROM_ABOVE | {"filter": {"radius": 0}, "aovs": ["position"]}
        image = self.render(floor, **sharp, overscan=[8, 0])
        expected = (numpy.arange(-8, 40) + 0.5) / 16 - 1
        numpy.testing.assert_allclose(image["position.X"][0], expected, atol=1e-5)

    def test_a_transparent_sky_can_be_put_back_behind_the_image(self):
        shot = VIEW | {"spp": 8, "lights": [SKY | {"radiance": [0.1, 0.2, 0.3]}]}
        opaque = self.render(still_life(metal(0)), **shot)
        cut_out = self.render(still_life(metal(0)), **shot, transparent_sky=True)
        self.assertTrue((cut_out["A"] == 0).any())
        sky = ("--pattern", "constant:color=0.1,0.2,0.3,1", "72x40", "4")
        self.oiiotool("out.exr", "--ch", "R,G,B,A", *sky, "--over", "-d", "float", "-o", "over.exr")
        numpy.testing.assert_allclose(read_exr(self.folder / "over.exr").rgb, opaque.rgb, atol=1e-6)

    def test_its_png_has_alpha_and_edges_that_are_not_darkened(self):
        scene = Gltf().add(square(), lambert(0, 0.18), translate(-0.97, 0, 0)).write(self.folder)
        shot = self.write_shot(**FROM_ABOVE | {"spp": 16}, lights=[SKY], transparent_sky=True)
        self.ferry("render", scene, "--shot", shot, "-o", "out.png")
        as_stored = OpenImageIO.ImageSpec()
        as_stored["oiio:UnassociatedAlpha"] = 1
        codes = OpenImageIO.ImageInput.open(str(self.folder / "out.png"), as_stored).read_image("uint8")
        inside, edge, outside = codes[5, 15:18].tolist()
        self.assertEqual([inside, edge[:3], outside], [[118, 118, 118, 255], [118] * 3, [0] * 4])
        self.assertAlmostEqual(edge[3], 0.48 * 255, delta=17)


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def test_all_of_them_give_the_same_bits_with_the_most_channels(self):
        lamp = {"type": "point", "intensity": [900, 500, 200]}
        lights = [lamp | {"position": [8 * i, 20, 60], "group": f"lamp{i}"} for i in range(16)]
        shot = self.write_shot(
            lights=[*lights, SKY],
            aovs=EVERY_AOV,
            resolution=[90, 50],
            spp=8,
            overscan=[9, 5],
            half_floats=True,
            transparent_sky=True,
            color_space="acescg",
        )
        frame = (self.make_harbor(), "--shot", shot)
        reference = self.reference(*frame)
        for replicas in ("on", "off"):
            self.use_farm(replicas)
            stats = self.assert_farm_renders(frame, reference)
        self.assertGreater(stats["hops"], stats["paths"])

        self.ferry("wait", stats["job"], "-o", "farm.exr")
        found, expected = (read_exr(self.folder / name) for name in ("farm.exr", reference))
        self.assertEqual(found.window, (-9, -5, 99, 55))
        self.assertEqual(found.attributes["colorInteropID"], "lin_ap1_scene")
        numpy.testing.assert_array_equal(layer(found, "light_lamp9"), layer(expected, "light_lamp9"))
        self.ferry("verify", stats["job"], "--crops", 2, "--crop-size", 4)
        self.ferry("verify", stats["job"], "--crops", 2, "--crop-size", 4, "--image", "farm.exr")
