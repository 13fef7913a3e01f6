"""Deep images, on one machine and on a farm."""

import base64
import json
import re
import time
import urllib.error

import numpy
import OpenImageIO

from deep_images import DeepImage, assert_flattens_to_alpha
from farm import FarmTest, SharedFarmTest
from made_scenes import MadeSceneTest, cube, lambert, scale, translate
from sequences import SMALL, SequenceTest
from test_closest_sample import FRONT, card_before_a_wall
from test_layers import LIGHTS, VIEW, still_life

# Smoke from a depth of 30 to 32, whose extinction is 1, before a wall at 40 that fills half the view.
SMOKE = """
LookAt 0 0 -30  0 0 0  0 1 0 Camera "orthographic" Film "rgb" "integer xresolution" 40 "integer yresolution" 36
WorldBegin LightSource "infinite"
Shape "trianglemesh" "point3 P" [0 -9 10  9 -9 10  9 9 10  0 9 10] "integer indices" [0 1 2 0 2 3]
MakeNamedMedium "m" "rgb sigma_a" [1 1 1] "rgb sigma_s" [0 0 0] "string type" "uniformgrid"
  "integer nx" 4 "integer ny" 4 "integer nz" 64 "float density" [%s] "point3 p0" [-9 -9 0] "point3 p1" [9 9 2]
MediumInterface "m" "" Material "interface" Shape "sphere" "float radius" 20
""" % ("1 " * 1024)


class DeepTest(MadeSceneTest):
    def deep(self, scene, *options, **shot):
        """Leaves the flat image in `self.flat`."""
        self.flat = self.render(scene, *options, "--aovs", "+deep", **shot)
        return DeepImage(self.folder / "out.deep.exr")

    def assert_same_files(self, name, reference="reference"):
        self.ferry("diff", f"{name}.exr", f"{reference}.exr", "--ignore", "denoised")
        self.assertIn("the deep samples", self.ferry("diff", f"{name}.deep.exr", f"{reference}.deep.exr").stdout)


class OneMachine(DeepTest):
    def test_surfaces_lie_at_their_depth_along_the_view(self):
        deep = self.deep(card_before_a_wall(), **FRONT | {"planar_depth": False})
        for depths in (deep.front, deep.back):
            self.assertEqual(set(numpy.unique(depths[deep.alpha > 0].round(3))), {7, 10})
        self.assertEqual(deep.counts[0, 0], 0)
        card = self.render(card_before_a_wall(), **FRONT, objects=[{"name": "wall", "holdout": True}])["A"]
        self.assertGreater(((card > 0) & (card < 1)).sum(), 30)
        numpy.testing.assert_allclose(deep.alpha_before(8), card, atol=1e-6)

    def test_a_holdout_has_no_samples_and_hides_what_is_behind_it(self):
        deep = self.deep(card_before_a_wall(), **FRONT, objects=[{"name": "card", "holdout": True}])
        self.assertEqual((deep.counts[20, 20], deep.alpha_before(9).max()), (0, 0))
        assert_flattens_to_alpha(self.folder / "out.exr")

    def test_a_render_that_is_stopped_once_it_has_replaced_the_deep_file_has_replaced_both(self):
        self.wheel_python("denoiser")
        files = [self.write(name, "old") for name in ("out.exr", "out.deep.exr")]
        render = self.start("render", self.write("smoke.pbrt", SMOKE), "--spp", 1, "--aovs", "deep", "--denoise", "-o", "out.exr")
        while files[1].read_bytes() == b"old" and render.poll() is None:
            time.sleep(0.01)
        render.terminate()
        render.wait()
        self.assertNotEqual(files[1].read_bytes(), b"old")
        with self.known_bug("deep-file-is-replaced-before-the-flat", needs_a_race=True):
            self.assertNotEqual(files[0].read_bytes(), b"old")

    def test_smoke_thickens_by_beers_law_in_a_limited_number_of_tidy_samples(self):
        deep = self.deep(self.write("smoke.pbrt", SMOKE), "--spp", 512)
        self.assertTrue(16 < deep.counts.min() <= deep.counts.max() <= 32)
        for depth in (29.9, 30.3, 30.77, 31.5, 33):
            expected = 1 - numpy.exp(-numpy.clip(depth - 30, 0, 2))
            self.assertAlmostEqual(deep.alpha_before(depth).mean(), expected, delta=0.012, msg=depth)
        self.assertEqual((self.flat["A"].max(), deep.back.max().round(3)), (1, 40))
        self.assertTrue(((deep.front[..., 1:] > deep.back[..., :-1]) | (deep.alpha[..., 1:] == 0)).all())
        assert_flattens_to_alpha(self.folder / "out.exr")

    def test_it_changes_no_flat_channel_and_has_the_flat_files_windows_and_camera(self):
        frame = VIEW | {"spp": 8, "lights": LIGHTS, "aovs": ["depth", "cryptomatte"], "overscan": [3, 2]}
        plain = self.render(still_life(), **frame)
        self.assertNotIn("out.deep.exr", self.files())
        deep = self.deep(still_life(), "--exr-compression", "piz", **frame)
        self.assertEqual({name: one.tobytes() for name, one in self.flat.channels.items()},
                         {name: one.tobytes() for name, one in plain.channels.items()})
        self.assertEqual(str(deep.spec.getattribute("worldToCamera")), plain.attributes["worldToCamera"])
        assert_flattens_to_alpha(self.folder / "out.exr")

    def test_a_picture_has_no_deep_file_and_a_name_that_is_taken_stops_the_render(self):
        command = ("render", self.write("smoke.pbrt", SMOKE), "--spp", 1, "--aovs", "deep", "-o")
        self.ferry(*command, "out.png")
        (self.folder / "out.deep.exr").mkdir()
        self.assert_fails([*command, "out.exr"], "out.deep.exr")
        self.assertEqual(self.files(), ["out.deep.exr", "out.png", "smoke.pbrt"])

    def test_diff_tells_deep_files_apart_and_refuses_those_of_other_kinds(self):
        for name, seed in (("a", 1), ("b", 2)):
            self.ferry("render", self.write("smoke.pbrt", SMOKE), "--spp", 2, "--seed", seed, "--aovs", "deep", "-o", f"{name}.exr")
        self.assertIn("channel deep00.ZBack", self.ferry("diff", "a.deep.exr", "b.deep.exr", expect=1).stdout)
        self.assertIn("only the second is deep", self.ferry("diff", "a.exr", "a.deep.exr", expect=1).stdout)
        for channels, count, mention in ((("A", "Z", "ZBack"), 33, "more than 32 samples"), (("A", "R", "Z"), 1, "deep pixels")):
            spec = OpenImageIO.ImageSpec(1, 1, 3, "float")
            spec.channelnames, spec.deep = channels, True
            other = OpenImageIO.ImageBuf(spec)
            other.set_deep_samples(0, 0, 0, count)
            self.assertTrue(other.write(str(self.folder / "other.exr")))
            self.assert_fails(["diff", "other.exr", "other.exr"], "other.exr", mention)
        self.write("cut.exr", (self.folder / "a.deep.exr").read_bytes()[:-500])
        self.assert_fails(["diff", "a.deep.exr", "cut.exr"], "cut.exr")

    def test_it_is_never_whole_in_memory(self):
        # Its samples would take 200 MB as they are laid out for a band.
        command = ("render", self.write("smoke.pbrt", SMOKE), "--resolution", "2048x256", "--spp", 2, "--aovs", "deep",
                   "--threads", 2, "--stats", "a.json", "-o", "a.exr", "--memory")
        refusal = self.ferry(*command, "48MB", expect=2).stderr
        asked = float(re.search(r"at least ([\d.]+) MB.*its deep image", refusal)[1])
        self.assertLess(asked, 150)
        self.ferry(*command, f"{asked}MB")
        self.assert_memory_under(json.loads((self.folder / "a.json").read_text())["peak_bytes"], asked * 2**20)


class OnAFarm(SharedFarmTest, DeepTest):
    def swarm(self):
        scene = still_life()
        places = numpy.random.default_rng(1).uniform((-3, 1, -3), (3, 3, 3), (6000, 3))
        scene.add(cube(), lambert(0.5), *(translate(*place) @ scale(0.02) for place in places))
        self.ferry("bake", scene.write(self.folder), "-o", "swarm", "--region-size", "32KB")
        return "swarm"

    def test_a_crop_is_exact_and_can_be_refined_previewed_verified_and_fetched_in_bands(self):
        shot = self.write_shot(**VIEW, lights=LIGHTS, half_floats=True, bounces=1)
        frame = (self.swarm(), "--shot", shot, "--crop", "3,2,70,39", "--aovs", "deep,closest_depth,cryptomatte")
        self.use_farm("off")
        stats = self.assert_farm_renders((*frame, "--spp", 5), self.reference(*frame, "--spp", 5))
        self.assert_same_image("farm.deep.exr", "reference.deep.exr")
        self.assertGreater(stats["hops"], stats["paths"] / 10)

        self.reference(*frame, "--spp", 200)
        self.assertEqual(DeepImage(self.folder / "reference.deep.exr").counts.max(), 32)
        said = self.ferry("refine", stats["job"], "--spp", 200, "-o", "more.exr", "--stats", "stats.json").stderr
        self.assertIn("more.exr and more.deep.exr", said)
        self.assert_same_files("more")
        job = json.loads((self.folder / "stats.json").read_text())["job"]
        self.ferry("preview", job, "-o", "preview.exr")
        self.assert_same_files("preview")
        for image in ((), ("--image", "more.exr"), ("--image", "more.deep.exr")):
            self.ferry("verify", job, *image)
        self.assertIn("channel deep", self.ferry("verify", job, "--image", "farm.deep.exr", expect=1).stdout)

        self.write("band.exr", self.band(job, "1?deep=1&first_row=1&most_rows=3"))
        self.reference(*frame[:3], "--crop", "3,35,70,38", "--aovs", "deep", "--spp", 200)
        self.assert_same_image("band.exr", "reference.deep.exr")

    def band(self, job, query):
        url = json.loads(self.farm.file.read_text())["url"].rstrip("/")
        with self.farm.open(f"{url}/v1/jobs/{job}/bands/{query}") as answer:
            return base64.b64decode(json.load(answer)["exr"])

    def test_a_job_without_one_says_so(self):
        frame = (self.write("smoke.pbrt", SMOKE), "--spp", 1)
        self.use_farm("off")
        job = self.assert_farm_renders(frame, self.reference(*frame, "--aovs", "deep"))["job"]
        self.assertNotIn("farm.deep.exr", self.files())
        self.assert_fails(["verify", job, "--image", "reference.deep.exr"], "has no deep image")
        with self.assertRaises(urllib.error.HTTPError) as refusal:
            self.band(job, "0?deep=1")
        self.assertIn("has no deep image", refusal.exception.read().decode())

    def test_kept_hits_give_the_same_bits(self):
        shot = VIEW | {"spp": 4, "aovs": ["deep"]}
        self.assert_edits_reuse_hits(self.swarm(), [shot | {"lights": LIGHTS[:count]} for count in (2, 3)])
        self.assert_same_image("farm.deep.exr", "alone.deep.exr")


class UnderFaults(FarmTest, DeepTest):
    def test_a_lost_worker_and_leader_change_no_bit(self):
        scene = self.write("smoke.pbrt", SMOKE)
        frame = (scene, *self.lasting(scene, ("--aovs", "deep", "--resolution", "128x96", "--spp", 128), 4))
        farm = self.start_farm(3)
        job = self.detach(*frame)
        waiting = self.start("wait", job, "-o", "farm.exr")
        self.await_progress(job, 0.1)
        farm.destroy(farm.processes("worker")[0])
        farm.kill(farm.leader()[0])
        self.reference(*frame)
        self.assertEqual(waiting.wait(), 0)
        self.assert_same_files("farm")


class Sequences(SequenceTest, DeepTest):
    def test_each_frame_has_both_files_and_is_traced_again_if_either_is_not_its_own(self):
        self.start_writing_farm()
        frame = (self.walk, *SMALL, "--aovs", "deep")
        self.deliver(*frame, frames="1-5")
        deep = sorted(self.outputs.glob("sq10/beauty.*.deep.exr"))
        self.assertEqual(len(deep), 5)
        deep[0].unlink()
        deep[1].write_bytes(deep[4].read_bytes())
        deep[2].write_bytes((self.outputs / "sq10/beauty.0003.exr").read_bytes())
        self.assertEqual(self.deliver(*frame, frames="1-5")["unchanged"], 2)
        self.assert_delivered(*frame, frames="1-5")

    def test_denoising_leaves_it_as_it_is(self):
        self.wheel_python("denoiser")
        for workers_memory in ("128MB", "1GB"):  # The leader or the client denoises, and then the workers do.
            self.start_writing_farm(2, memory=workers_memory)
            frame = (self.walk, *SMALL, "--aovs", "deep", "--denoise")
            self.deliver(*frame, frames="1", pattern=f"{workers_memory}/#.exr")
            self.reference(*frame, "--time", 1)
            self.assert_same_files(self.outputs / workers_memory / "1")
            self.ferry("submit", *frame, "--time", 1, "-o", f"{workers_memory}.exr")
            self.assert_same_files(workers_memory)
