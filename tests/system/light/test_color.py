"""ACEScg against closed forms, and the OpenColorIO options against OpenColorIO's own program."""

import os
import subprocess

import numpy
from harness import WHEELS, read_exr, write_exr
from made_scenes import Gltf, camera, cube, lambert, rotate, scale, square, translate
from test_layers import LIGHTS, VIEW, layer, still_life
from test_passes import pane
from test_pictures import FROM_ABOVE, PictureTest

REC709 = [0.64, 0.33, 0.3, 0.6, 0.15, 0.06, 0.3127, 0.329]
ACESCG = [0.713, 0.293, 0.165, 0.83, 0.128, 0.044, 0.32168, 0.33767]
ACES2065 = [0.7347, 0.2653, 0, 1, 0.0001, -0.077, 0.32168, 0.33767]
BRADFORD = numpy.array([[0.8951, 0.2664, -0.1614], [-0.7502, 1.7135, 0.0367], [0.0389, -0.0685, 1.0296]])
STUDIO_CONFIG = "ocio://studio-config-latest"

# Debian's library refuses this version. The config has neither of Ferry's spaces, but has the role.
SHOW_CONFIG = """ocio_profile_version: 2.3
roles: {default: plate, aces_interchange: plate, scene_linear: plate, compositing_log: log, color_timing: log}
displays:
  Projector:
    - !<View> {name: Flat, colorspace: log}
colorspaces:
  - !<ColorSpace> {name: plate}
  - !<ColorSpace> {name: log, from_scene_reference: !<LogAffineTransform> {base: 2, log_side_slope: 0.1, log_side_offset: 0.7, lin_side_offset: 0.01}}
"""


def to_adapted_cones(chromaticities):
    x, y = numpy.reshape(chromaticities, (4, 2)).T
    *primaries, white = numpy.stack([x / y, y / y, (1 - x - y) / y], -1)
    primaries = numpy.transpose(primaries)
    return BRADFORD @ (primaries * numpy.linalg.solve(primaries, white)) / (BRADFORD @ white)[:, None]


def converted(colors, source=REC709, target=ACESCG):
    """Worked out from the chromaticities alone."""
    return colors @ numpy.linalg.solve(to_adapted_cones(target), to_adapted_cones(source)).T


class ColorTest(PictureTest):
    def assert_chromaticities(self, name, expected):
        numbers = self.oiiotool(name, "--echo", "{TOP.chromaticities}").split(",")
        numpy.testing.assert_allclose(list(map(float, numbers)), expected, atol=1e-6)


class Acescg(ColorTest):
    def test_light_is_multiplied_in_acescg_at_every_bounce(self):
        albedo, emission = numpy.array([0.8, 0.3, 0.05]), numpy.array([0.1, 1, 2])
        box = Gltf().add(cube().inside_out(), lambert(albedo, emission))
        shot = {"camera": camera((0, 0, 0), (0.3, 0.2, 1)), "resolution": (32, 32), "spp": 64}
        shot |= {"bounces": 64, "color_space": "acescg"}
        found = self.render(box, **shot).rgb.mean((0, 1))
        numpy.testing.assert_allclose(found, converted(emission) / (1 - converted(albedo)), rtol=0.01)
        self.assert_chromaticities("out.exr", ACESCG)

        found = self.render(box, **shot, convert_colors=False).rgb.mean((0, 1))
        numpy.testing.assert_allclose(found, emission / (1 - albedo), rtol=0.01)
        self.assert_chromaticities("out.exr", ACESCG)

    def test_every_source_of_light_is_converted_after_its_texture(self):
        """Grey surfaces do not mix channels, so the image is the converted one of Rec. 709."""
        scene = still_life()
        lantern = lambert(0, emission=(9, 3, 6))
        lantern["emissiveTexture"] = scene.texture(numpy.uint8([[[255, 40, 0], [0, 90, 255]]]))
        scene.add(square(), lantern, translate(0, 3, 0) @ rotate(180, 1, 0, 0))
        write_exr(self.folder / "sky.exr", dict(zip("RGB", numpy.random.default_rng(1).random((3, 4, 8)))))
        sky = {"type": "environment", "image": "sky.exr", "radiance": [0.1, 0.5, 0.2]}
        shot = VIEW | {"spp": 4, "lights": [*LIGHTS, sky], "bounces": 2}
        expected = converted(self.render(scene, **shot).rgb)
        found = self.render(scene, **shot, color_space="acescg").rgb
        numpy.testing.assert_allclose(found, expected, rtol=1e-3, atol=1e-6)

    def test_a_pane_tints_the_sun_in_acescg(self):
        def sunlit(tint):
            window = pane()
            window["pbrMetallicRoughness"]["baseColorFactor"] = [*tint, 1]
            scene = Gltf().add(square(), lambert(0.5), scale(2))
            scene.add(square(), window, translate(0, 4, 0) @ scale(9))
            sun = {"type": "distant", "irradiance": 1}
            return self.render(scene, **FROM_ABOVE, lights=[sun], bounces=1, color_space="acescg").rgb

        tint = numpy.array([0.9, 0.1, 0.4])
        numpy.testing.assert_allclose((sunlit(tint) / sunlit([1, 1, 1]))[0, 0], converted(tint), rtol=0.01)

    def test_a_png_of_plain_emitters_is_the_same_in_both_spaces(self):
        scene = Gltf().add(square(), lambert(0, (0.6, 0.1, 0.2)), scale(2)).write(self.folder)
        for space in ("rec709", "acescg"):
            shot = self.write_shot(**FROM_ABOVE, color_space=space)
            self.ferry("render", scene, "--shot", shot, "-o", f"{space}.png")
        pictures = [read_exr(self.folder / f"{space}.png").rgb for space in ("rec709", "acescg")]
        numpy.testing.assert_array_equal(*pictures)


class OpenColorIO(ColorTest):
    def setUp(self):
        super().setUp()
        self.wheel_python("colour")
        aovs = ["normal", "diffuse", "cryptomatte"]
        shot = self.write_shot(**VIEW, spp=2, lights=LIGHTS, aovs=aovs, color_space="acescg")
        self.command = ["render", still_life().write(self.folder), "--shot", shot]
        self.ferry(*self.command, "-o", "plain.exr")
        self.plain = read_exr(self.folder / "plain.exr")

    def test_a_png_is_what_ocioconvert_shows(self):
        write_exr(self.folder / "beauty.exr", {name: self.plain[name] for name in "RGB"})
        ocioconvert = next(WHEELS.glob("colour/**/PyOpenColorIO/bin/ocioconvert"))
        sdr, p3 = "ACES 2.0 - SDR 100 nits (Rec.709)", "Display P3 - Display"
        for options, display, view in (
            (("--ocio", STUDIO_CONFIG), "sRGB - Display", sdr),
            (("--ocio-display", p3, "--ocio-view", "Un-tone-mapped"), p3, "Un-tone-mapped"),
        ):
            self.ferry(*self.command, *options, "-o", "out.png")
            command = [ocioconvert, "--view", "beauty.exr", "ACEScg", "shown.exr", display, view]
            environment = os.environ | {"OCIO": STUDIO_CONFIG}
            subprocess.run(command, cwd=self.folder, env=environment, check=True, capture_output=True)
            expected = read_exr(self.folder / "shown.exr").rgb.clip(0, 1)
            numpy.testing.assert_allclose(read_exr(self.folder / "out.png").rgb, expected, atol=0.6 / 255)
            is_marked = b"\0\0\0\1sRGB" in (self.folder / "out.png").read_bytes()
            self.assertEqual(is_marked, display != p3)

    def test_a_studios_own_config_converts_colours_and_leaves_data_alone(self):
        studio = os.environ | {"OCIO": str(self.write("show.ocio", SHOW_CONFIG))}
        self.ferry(*self.command, "--ocio-space", "plate", "-o", "plate.exr", env=studio)
        plate = read_exr(self.folder / "plate.exr")
        for found, plain in ((plate.rgb, self.plain.rgb), (layer(plate, "diffuse"), layer(self.plain, "diffuse"))):
            numpy.testing.assert_allclose(found, converted(plain, ACESCG, ACES2065), atol=1e-5)
        for name in ("A", "normal.X", "CryptoObject00.R", "CryptoObject00.G"):
            numpy.testing.assert_array_equal(plate[name], self.plain[name])
        self.assert_chromaticities("plate.exr", ACES2065)

        logarithm = 0.1 * numpy.log2(plate.rgb + 0.01) + 0.7
        self.ferry(*self.command, "--ocio-space", "log", "-o", "log.exr", env=studio)
        self.assertNotIn("chromaticities", read_exr(self.folder / "log.exr").attributes)
        self.ferry(*self.command, "--ocio", "show.ocio", "-o", "log.png")
        for name in ("log.exr", "log.png"):
            found = read_exr(self.folder / name).rgb
            numpy.testing.assert_allclose(found.clip(0, 1), logarithm.clip(0, 1), atol=0.6 / 255)

    def test_what_is_wrong_is_refused_before_the_render(self):
        endless = [*self.command, "--spp", 65536, "--resolution", "4000x4000"]
        self.write("vague.ocio", SHOW_CONFIG.replace("2.3", "2.1").replace(" aces_interchange: plate,", ""))
        for options, mention in (
            (("--ocio-view", "Filmic", "-o", "out.png"), "Un-tone-mapped"),
            (("--ocio-space", "XYZZY", "-o", "out.exr"), "ACES2065-1"),
            (("--ocio", "absent.ocio", "-o", "out.png"), "absent.ocio"),
            (("--ocio", "vague.ocio", "-o", "out.png"), "aces_interchange"),
            (("--ocio-view", "Raw", "-o", "out.exr"), "for a PNG"),
        ):
            self.assert_fails([*endless, *options], mention)
        bare = os.environ | {"FERRY_WHEELS": str(self.folder / "nothing")}
        self.assert_fails([*endless, "--ocio-view", "Raw", "-o", "out.png"], "./run wheels colour", expect=1, env=bare)
