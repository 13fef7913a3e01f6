"""An EXR's parts, compression and header, as OpenImageIO reads them."""

import json
import subprocess
import sys

import numpy
import OpenImageIO

from harness import FERRY, ROOT, read_exr, write_exr
from made_scenes import camera
from sequences import SMALL, SequenceTest
from test_layers import LIGHTS, VIEW, still_life
from test_pictures import PictureTest

sys.path.append(str(ROOT / "python"))
import ferry

LAYERS = ("--aovs", "depth,normal,position,cryptomatte,light_groups")
# A child's peak counts that of its parent, so the parent must be small.
PEAK = "import resource, subprocess, sys; subprocess.check_call(sys.argv[1:]); print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"


def parts_of(path):
    """{name: (spec, {channel: pixels})}"""
    file = OpenImageIO.ImageInput.open(str(path))
    parts = {}
    while file.seek_subimage(len(parts), 0):
        spec = OpenImageIO.ImageSpec(file.spec())
        pixels = file.read_image(len(parts), 0, 0, spec.nchannels, "float")
        parts[spec.get_string_attribute("name")] = spec, {name: pixels[..., i] for i, name in enumerate(spec.channelnames)}
    return parts


def channels_of(path):
    return {name: values for _, channels in parts_of(path).values() for name, values in channels.items()}


def form_of(path):
    return [(name, spec.getattribute("compression"), spec.tile_width) for name, (spec, _) in parts_of(path).items()]


def header_of(path):
    return next(iter(parts_of(path).values()))[0]


class Forms(PictureTest):
    def setUp(self):
        super().setUp()
        self.scene = still_life().write(self.folder)

    def rendered(self, name, *options, **shot):
        shot = self.write_shot(**(VIEW | {"lights": LIGHTS, "spp": 2} | shot))
        self.ferry("render", self.scene, "--shot", shot, *options, "-o", name)
        return self.folder / name

    def test_parts_and_lossless_compressions_keep_every_bit(self):
        shot = {"half_floats": True, "overscan": [3, 20]}
        plain = read_exr(self.rendered("plain.exr", *LAYERS, **shot))
        for compression in ("none", "rle", "zips", "zip", "piz"):
            for parts in ((), ("--exr-parts",)):
                path = self.rendered("other.exr", *LAYERS, "--exr-compression", compression, *parts, **shot)
                self.assertEqual({form[1:] for form in form_of(path)}, {(compression, 0)})
                numpy.testing.assert_equal(channels_of(path), plain.channels)
                self.ferry("diff", "plain.exr", path)
        parts = parts_of(path)
        self.assertEqual((next(iter(parts)), set(parts["rgba"][1])), ("rgba", set("RGBA")))
        self.assertEqual(set(parts), {"rgba"} | {name.split(".")[0] for name in plain.channels if len(name) > 1})
        for part in ("rgba", "CryptoObject00"):
            self.assertIn("floor", parts[part][0].getattribute("cryptomatte/3ae39a5/manifest"))

        groups = [word for name in parts if name.startswith("light_") for word in (path, "--subimage", name)]
        adds = ["--add"] * (len(groups) // 3 - 1)
        subprocess.run(["oiiotool", *groups, *adds, "--chnames", "R,G,B", "-o", "sum.exr"], cwd=self.folder, check=True)
        numpy.testing.assert_allclose(read_exr(self.folder / "sum.exr").rgb, plain.rgb, rtol=3e-3, atol=1e-6)

    def test_a_lossy_compression_touches_only_colours(self):
        plain = read_exr(self.rendered("plain.exr", *LAYERS))
        for compression in ("dwaa", "dwab"):
            lossy = channels_of(self.rendered("lossy.exr", *LAYERS, exr={"parts": True, "compression": compression}))
            changed = {name for name in lossy if (lossy[name].view("u4") != plain[name].view("u4")).any()}
            self.assertEqual(changed, {name for name in lossy if name in "RGB" or name.startswith("light_")})
            self.assertLess(abs(lossy["G"] - plain["G"]).mean(), 0.02 * plain["G"].mean())
            self.assertIn("channel R:", self.ferry("diff", "plain.exr", "lossy.exr", expect=1).stdout)

    def test_a_lossy_compression_keeps_blinding_light_finite(self):
        lights = [{"type": "sphere", "center": [0, 2, 0], "radius": 0.7, "radiance": 1e6}]
        for halves in (False, True):
            image = read_exr(self.rendered("a.exr", "--exr-compression", "dwaa", lights=lights, half_floats=halves))
            self.assertTrue(numpy.isfinite(image.rgb).all())
            self.assertGreater(image.rgb.max(), 3e4)

    def test_bad_forms_are_refused_before_anything_is_traced(self):
        render = ("render", self.scene, "--spp", 65536)
        for options, mention in (
            (("--exr-compression", "jpeg"), "zips"),
            (("--exr-compression", "dwaa", "--aovs", "cryptomatte"), "cryptomatte"),
            (("--exr-compression", "dwab", "--denoise"), "normal"),
            (("--exr-parts", "--aovs", "rgba=CDL"), "rgba"),
            (("--shot", self.write("rate.json", '{"exr": {"rate": 0}}')), "exr.rate"),
        ):
            self.assert_fails([*render, *options, "-o", "out.exr"], mention)
        self.assert_fails([*render, "--exr-parts", "-o", "out.png"], "for an EXR")

    def test_the_matrices_take_each_pixels_position_to_that_pixel(self):
        view = VIEW["camera"]
        for changes in (
            {},
            {"shift": [0.1, -0.05], "mirrored": True, "pixel_aspect": 1.5, "fov_axis": "horizontal", "up": [0.3, 1, 0]},
            {"orthographic_height": 4, "shift": [0.1, 0.05], "near_clip": 1, "far_clip": 30},
            {"near_clip": 1, "far_clip": 30},
        ):
            shot = {"camera": view | changes, "spp": 1, "overscan": [4, 2], "planar_depth": True}
            path = self.rendered("a.exr", "--aovs", "position,depth", **shot, filter={"shape": "box", "radius": 0})
            image = read_exr(path)
            rows, columns = numpy.nonzero(image["A"] == 1)
            self.assertGreater(len(rows), 300)
            points = numpy.stack([image[f"position.{axis}"][rows, columns] for axis in "XYZ"] + [rows * 0 + 1], -1)
            to_camera, to_ndc = (numpy.reshape(header_of(path).getattribute(name), (4, 4)) for name in ("worldtocamera", "worldToNDC"))
            numpy.testing.assert_allclose((points @ to_camera)[:, 2], image["depth.Z"][rows, columns], atol=1e-3)
            ndc = points @ to_ndc
            ndc = ndc[:, :3] / ndc[:, 3:]
            pixels = numpy.stack([columns + image.window[0], rows + image.window[1]], -1) + 0.5
            numpy.testing.assert_allclose(ndc[:, :2] * image.frame, pixels, atol=0.02)
            self.assertTrue(changes.get("far_clip") is None or 0 < ndc[:, 2].min() < ndc[:, 2].max() < 1)

    def test_the_header_has_the_frame_the_rate_the_shutter_and_the_source(self):
        moving = camera([0, 1, 7], [0, 1, 0]) | {"position": {"keys": {"1": [0, 1, 7], "9": [1, 1, 7]}}}
        self.rendered("a.##.exr", "--frames", 3, camera=moving, shutter=0.5, exr={"rate": 23.976})
        header = header_of(self.folder / "a.03.exr")
        wanted = {"ferry:frame": 3, "ferry:shutter_open": 0, "ferry:shutter_close": 0.5, "FramesPerSecond": (24000, 1001)}
        self.assertEqual({name: header.getattribute(name) for name in wanted}, wanted)
        self.assertAlmostEqual(header.getattribute("ExposureTime"), 0.5 / 23.976)
        self.assertEqual(header.getattribute("ferry:source"), (self.folder / self.scene).name)

    def test_a_stage_gives_its_rate_and_its_shutter(self):
        self.wheel_python("usd")
        stage = self.write("turn.usda", """#usda 1.0
            (timeCodesPerSecond = 25)
            def Camera "camera" {
                double shutter:open = -0.25
                double shutter:close = 0.25
            }
            def Cube "cube" {
                double3 xformOp:translate.timeSamples = {1: (0, 0, -9), 9: (1, 0, -9)}
                uniform token[] xformOpOrder = ["xformOp:translate"]
            }""")
        self.ferry("render", stage, "--time", 4, "--resolution", "8x8", "--spp", 1, "-o", "a.exr")
        header = header_of(self.folder / "a.exr")
        wanted = {"ferry:frame": 4, "ferry:shutter_open": -0.25, "ferry:shutter_close": 0.25, "FramesPerSecond": (25, 1)}
        self.assertEqual({name: header.getattribute(name) for name in wanted}, wanted)

    def test_diff_reads_another_programs_parts_whose_channels_share_names(self):
        for name, value in (("one", 1), ("two", 2), ("three", 3)):
            write_exr(self.folder / f"{name}.exr", {"R": numpy.full((2, 3), value)})
        for name in ("two", "three"):
            parts = ("one.exr", f"{name}.exr", "--attrib", "name", "more", "--siappend")
            subprocess.run(["oiiotool", *parts, "-o", f"with-{name}.exr"], cwd=self.folder, check=True)
        self.ferry("diff", "with-two.exr", "with-two.exr")
        report = self.ferry("diff", "with-two.exr", "with-three.exr", expect=1).stdout
        self.assertRegex(report, r"differ:\n  channel \w+\.R: 6 of 6 pixels differ, first at 0,0 \(2 against 3\)")


class OnAFarm(SequenceTest):
    def test_every_way_to_a_file_gives_the_form_and_the_header_of_render(self):
        self.start_writing_farm(2)
        frame = (self.walk, "--time", 2, "--resolution", "70x75", "--spp", 2, *LAYERS)
        form = ("--exr-parts", "--exr-compression", "zip")
        reference = self.folder / self.reference(*frame, *form)

        def assert_is_the_reference(name):
            self.assert_same_image(name, reference)
            self.assertEqual(form_of(self.folder / name), form_of(reference))
            headers = ({one.name: one.value for one in header_of(path).extra_attribs} for path in (self.folder / name, reference))
            self.assertEqual(*headers)

        self.ferry("submit", *frame, *form, "-o", "submit.exr")
        assert_is_the_reference("submit.exr")
        shaped, plain = self.detach(*frame, *form), self.detach(*frame)
        for command in ("wait", "preview"):
            for job, options in ((shaped, ()), (plain, form)):
                self.ferry(command, job, *options, "-o", "fetched.exr")
                assert_is_the_reference("fetched.exr")
        self.ferry("verify", plain, "--image", "fetched.exr")
        job = ferry.Farm(self.farm.file, program=FERRY).job(plain)
        job.save(self.folder / "python.exr", exr_parts=True, exr_compression="zip")
        assert_is_the_reference("python.exr")

        self.ferry("wait", shaped, "--no-exr-parts", "-o", "one.exr")
        self.assertEqual(len(form_of(self.folder / "one.exr")), 1)
        self.ferry("wait", shaped, "--exr-compression", "dwaa", "-o", "lossy.exr")
        self.assert_fails(["verify", shaped, "--image", "lossy.exr"], "with loss")
        jobs = self.job_numbers()
        self.assert_fails(["refine", plain, "--spp", 9, "--exr-compression", "dwaa", "-o", "out.exr"], "parts")
        self.assertEqual(self.job_numbers(), jobs)

    def test_a_sequence_has_the_form_and_a_renamed_source_is_not_traced_again(self):
        self.start_writing_farm(2)
        frame = (*SMALL, "--aovs", "depth,cryptomatte")
        self.deliver(self.walk, *frame, "--exr-parts", frames="3-4")
        self.assert_delivered(self.walk, *frame, "--exr-parts", frames="3-4")
        path = self.outputs / "sq10/beauty.0004.exr"
        self.assertEqual(form_of(path), form_of(self.folder / "expected-0/beauty.0004.exr"))
        wanted = {"ferry:frame": 4, "ferry:source": "walk.gltf", "FramesPerSecond": (24, 1)}
        self.assertEqual({name: header_of(path).getattribute(name) for name in wanted}, wanted)
        renamed = self.walk.rename(self.folder / "walk_v2.gltf")
        self.assertEqual(self.deliver(renamed, *frame, "--exr-parts", frames="3-4")["unchanged"], 2)
        self.assertEqual(self.deliver(renamed, *frame, frames="3-4")["unchanged"], 0)

        farm = ferry.Farm(self.farm.file, program=FERRY)
        scene = farm.push(self.still, time=0)["id"]
        changes = json.loads(self.pan[-1].read_text()) | {"resolution": [40, 40], "spp": 1, "aovs": ["normal"]}
        with self.assertRaisesRegex(ferry.BadInput, "normal"):
            farm.submit(scene, None, changes | {"exr": {"compression": "dwaa"}}, frames="7", write="api.##.exr")
        farm.submit(scene, None, changes | {"exr": {"parts": True}}, frames="7", write="api.##.exr").wait()
        self.assertEqual(form_of(self.outputs / "api.07.exr"), [(name, "zips", 0) for name in ("rgba", "normal", "samples")])
        self.assertEqual(header_of(self.outputs / "api.07.exr").getattribute("ferry:frame"), 7)

    def test_preview_and_diff_hold_no_whole_image(self):
        self.start_farm(2, memory="256MB")
        frame = (self.still, "--resolution", "2048x1024", "--spp", 1, "--bounces", 0, "--aovs", "normal,position,albedo,cryptomatte")
        job = self.detach(*frame)
        self.ferry("wait", job, "-o", "final.exr")
        image_bytes = 2048 * 1024 * 26 * 4
        for command in (("preview", job, "-o", "preview.exr"), ("diff", "final.exr", "preview.exr")):
            said = self.ferry("-c", PEAK, FERRY, *command, program=sys.executable).stdout
            self.assert_memory_under(1024 * int(said.split()[-1]), image_bytes * 0.6)
