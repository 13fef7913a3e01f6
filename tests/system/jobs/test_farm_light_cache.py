"""A farm trains a job's light cache itself, and its image equals that of `ferry render`."""

import json
import pathlib
import sys

from farm import ALL_AOVS, FarmTest
from harness import FERRY, ROOT, read_exr
from sequences import SequenceTest
from test_light_cache import two_rooms
from test_verify import swap_tiles

sys.path.append(str(ROOT / "python"))
import ferry

SMALL = ("--resolution", "96x64", "--spp", 4)
# With 12 samples or more this is no draft, and has a cache.
CROP = ("--light-cache", "on", "--resolution", "512x512", "--crop", "200,200,240,232")


class CachedFarmTest(FarmTest):
    processors = 3

    def cached(self, paths=1 << 16, **changes):
        """Returns the options for the market with a light cache."""
        shot = {"base": "market", "light_cache": "on", "light_cache_paths": paths} | changes
        return ("--shot", self.write("cached.json", json.dumps(shot)))

    def start_with_harbor(self, workers, **options):
        self.start_farm(workers, **options)
        if not (self.folder / "baked").exists():
            self.make_harbor()
        self.ferry("push", "baked", "--name", "harbor")

    def assert_exact(self, *options):
        return self.assert_farm_renders(("harbor", *options), self.reference("baked", *options))


class Frames(CachedFarmTest):
    def test_whole_frames_crops_and_refinements_are_exact(self):
        self.start_with_harbor(3)
        frame = (*self.cached(), *ALL_AOVS, *SMALL)
        stats = self.assert_exact(*frame)
        self.assertEqual(stats["paths"], 96 * 64 * 4)
        self.assertLess(0, stats["light_cache_s"])
        self.assertLess(stats["light_cache_s"], stats["first_preview_s"])
        self.reference("baked", *frame, "--light-cache", "off", name="plain.exr")
        self.ferry("diff", "plain.exr", "reference.exr", expect=1)

        crop = self.assert_exact(*frame, "--crop", "30,9,77,40")
        cache = self.status(stats["job"])["light_cache"]
        self.assertEqual(self.status(crop["job"])["light_cache"], cache)

        self.ferry("refine", stats["job"], "--spp", 9, "-o", "refined.exr", "--stats", "stats.json")
        self.assert_same_image("refined.exr", self.reference("baked", *frame[:-1], 9))
        self.assertEqual(read_exr(self.folder / "refined.exr").attributes["ferry:light_cache"], "on")
        refined = json.loads((self.folder / "stats.json").read_text())
        self.assertEqual(refined["paths"], 96 * 64 * 5)
        self.assertNotIn("light_cache_s", refined)
        self.assertEqual(self.status(refined["job"])["light_cache"], cache)

    def test_a_draft_has_none_and_so_its_refinement_starts_again(self):
        self.start_with_harbor(3)
        frame = ("--shot", "market", *CROP)
        draft = self.assert_exact(*frame, "--spp", 2)
        self.assertNotIn("light_cache_s", draft)
        self.ferry("refine", draft["job"], "--spp", 12, "-o", "refined.exr", "--stats", "stats.json")
        self.assert_same_image("refined.exr", self.reference("baked", *frame, "--spp", 12))
        refined = json.loads((self.folder / "stats.json").read_text())
        self.assertEqual(refined["paths"], 40 * 32 * 12)
        self.assertIn("light_cache_s", refined)

    def test_small_workers_fold_in_several_rounds(self):
        self.start_with_harbor(2, memory="64MB")
        stats = self.assert_exact(*self.cached(1 << 19), *SMALL)
        self.assert_memory_under(stats["peak_worker_bytes"], 64 << 20)

    def test_hits_are_reused_with_a_cache_with_another_and_with_none(self):
        self.start_with_harbor(1, memory="512MB", replicas="on")
        shot = json.loads(self.ferry("shot", "harbor", "--shot", "market").stdout) | {"fog": {"density": 0.01}}
        caches = []
        for samples in (8, 8, 12, 12, 8):
            shot["lights"][0]["exposure"] = len(caches)
            stats = self.assert_exact("--shot", self.write("lit.json", json.dumps(shot)), *CROP, "--spp", samples)
            self.assertEqual(stats["reused_rays"] > 0, bool(caches))
            caches.append(self.status(stats["job"]).get("light_cache", {}).get("id"))
        self.assertEqual([cache is not None for cache in caches], [False, False, True, True, False])
        self.assertNotEqual(caches[2], caches[3])

    def test_a_relit_path_passes_over_the_cells_that_its_own_cache_bars(self):
        """A draft leaves whole trails. Then the darker of two rooms changes, and with it the paths that are traced to their ends."""
        self.start_farm(1, memory="512MB", replicas="on")
        scene, shot = two_rooms(30, dim=1, gap=0.02)
        self.ferry("bake", scene.write(self.folder), "-o", "baked")
        self.ferry("push", "baked", "--name", "harbor")
        for samples, *stops in (8, 0, 0), (12, 0, -12), (12, -12, 0):
            lights = [light | {"exposure": own} for light, own in zip(shot["lights"], stops, strict=True)]
            text = json.dumps(shot | {"lights": lights, "fog": {"density": 0.1}}, default=lambda array: array.tolist())
            stats = self.assert_exact("--shot", self.write("lit.json", text), *CROP, "--spp", samples)
            self.assertEqual(stats["reused_rays"] > 0, samples > 8)

    def test_python_sees_the_training_and_a_pause_keeps_it(self):
        self.start_with_harbor(2)
        frame = (*self.cached(1 << 20), *SMALL)
        shot = json.loads((self.folder / frame[1]).read_text()) | {"resolution": [96, 64], "spp": 4}
        job = ferry.Farm(self.farm.file, program=FERRY).submit("harbor", changes=shot)
        status = self.await_status(job.number, lambda s: 0 < s.get("training", 0) < 1, "the training")
        self.assertEqual((status["state"], status["progress"], status["trained_at"]), ("running", 0, 0))
        job.pause()
        self.assertIn("of its training is traced", self.ferry("status", job.number).stdout)
        self.assertGreaterEqual(job.info()["training"], status["training"])
        job.resume()
        job.wait()
        self.assertNotIn("training", job.info())
        job.save(self.folder / "out.exr")
        self.assert_same_image("out.exr", self.reference("baked", *frame))


class Sequences(CachedFarmTest, SequenceTest):
    def test_each_written_frame_has_its_own_cache(self):
        self.start_with_harbor(3, outputs=self.outputs)
        frame = ("baked", *self.cached(camera={"fov": {"keys": {"1": 50, "3": 60}}}), *SMALL)
        self.deliver(*frame, frames="1-3")
        self.assert_delivered(*frame, frames="1-3")
        for path in self.outputs.glob("*/*.exr"):
            self.assertEqual(read_exr(path).attributes["ferry:light_cache"], "on")


class Verify(CachedFarmTest):
    def test_it_checks_the_training_and_says_what_it_took_as_given(self):
        self.start_with_harbor(2)
        job = self.assert_exact(*self.cached(), *SMALL)["job"]
        self.assertRegex(self.ferry("verify", job, "--crops", 5).stdout, r"5 of the \d+ tiles .* taken as given")
        self.assertIn("nothing was taken as given", self.ferry("verify", job, "--train").stdout)

    def test_it_finds_training_tiles_that_were_wrong(self):
        self.start_with_harbor(1)
        job = self.detach("harbor", *self.cached(1 << 19), *SMALL)
        self.await_status(job, lambda status: status.get("training", 0) > 0.1, "the training")
        self.ferry("pause", job)
        (worker,) = self.farm.processes("worker")
        self.farm.kill(worker)
        self.assertTrue(list(pathlib.Path(worker["data_dir"], "tiles").iterdir()))
        swap_tiles(worker["data_dir"], 0, 1)
        self.farm.restart(worker)
        self.ferry("resume", job)
        self.ferry("wait", job)
        said = self.ferry("verify", job, "--crops", 600, "--crop-size", 1, expect=1).stdout
        self.assertEqual(said.count("of the light cache's training differs"), 2, said)
