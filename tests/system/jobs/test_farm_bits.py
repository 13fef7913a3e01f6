"""A farm's image is the reference's, bit for bit, however the work is spread."""

import json

import numpy
from farm import ALL_AOVS, FarmTest
from harness import SCENES, read_exr
from local_farm import wait_until
from made_scenes import MadeSceneTest
from test_same_bits import FAR, hostile_scene, hostile_shot

HARBOR_SHOTS = ("waterfront", "aerial", "street", "market", "dusk")
# Twelve tiles, some of them cut short; and enough samples for three units of each.
FRAME = ("--resolution", "100x70", "--spp", 6, *ALL_AOVS)
CROP = ("--crop", "13,7,80,45")


class EveryScene(FarmTest, MadeSceneTest):
    def made_frames(self):
        harbor = self.make_harbor()
        frames = [(harbor, "--shot", shot, *FRAME) for shot in HARBOR_SHOTS]
        frames.append((harbor, "--shot", "street", *FRAME, *CROP))
        self.cut_up(hostile_scene(FAR).write(self.folder), "hostile")
        return frames + [("hostile", "--shot", self.write_shot(**hostile_shot(FAR)))]

    def sample_frames(self):
        sources = sorted(p for p in SCENES.glob("*/*") if p.suffix in (".pbrt", ".gltf", ".glb"))
        for source in sources:
            self.cut_up(source, source.parent.name)
        return [(source.parent.name, *FRAME) for source in sources]

    def cut_up(self, source, folder):
        """Into a few regions for each of 32 workers, where the scene has enough triangles."""
        bake = ("bake", source, "-o", folder, "--threads", 2)
        self.ferry(*bake)
        size = json.loads(self.ferry("info", folder, "--json").stdout)["geometry_bytes"]
        self.ferry(*bake, "--region-size", max(size // 64, 4096))

    def check(self, workers):
        samples = self.sample_frames()
        frames = self.made_frames() + samples
        references = [self.reference(*frame, name=f"{i}.exr") for i, frame in enumerate(frames)]
        self.start_farm(workers, memory="512MB" if workers < 7 else "128MB")
        for threads in (1, 4):
            if threads > 1:
                self.farm.up("--worker-threads", threads)
            for frame, reference in zip(frames, references):
                with self.subTest(frame, threads=threads):
                    stats = self.assert_farm_renders(frame, reference)
                    if workers >= 7 and frame[0] in ("baked", "hostile"):
                        self.assertGreater(stats["hops"], 0, "no ray was forwarded")
        if not samples:
            self.skipTest(f"{SCENES} is absent, so only the made scenes were checked")


class OneWorker(EveryScene):
    def test(self):
        self.check(1)


class TwoWorkers(EveryScene):
    def test(self):
        self.check(2)


class SevenWorkers(EveryScene):
    processors = 4

    def test(self):
        self.check(7)


class ThirtyTwoWorkers(EveryScene):
    processors = 8

    def test(self):
        self.check(32)


class GeneratedOnTheFarm(FarmTest):
    def test_it_is_the_same_scene(self):
        folder = self.make_harbor("baked", "60MB", "--seed", 3)
        scene = json.loads(self.ferry("info", folder, "--json").stdout)["id"]
        self.start_farm(3, memory="192MB")
        recipe = ("--size", "60MB", "--region-size", "64KB", "--seed", 3)
        said = self.ferry("generate", "harbor", *recipe, "--farm", self.farm.file, "town").stdout
        self.assertIn(scene, said)
        self.assertEqual([(s["name"], s["id"]) for s in self.status()["scenes"]], [("town", scene)])

        reference = self.reference(folder, *FRAME)
        for name in ("town", scene):
            self.assert_farm_renders((name, *FRAME), reference)
        self.assertIn("Sent nothing", self.ferry("push", folder).stderr)

    def test_it_does_not_wait_for_a_frame_to_end(self):
        self.start_farm(3, memory="256MB")
        job = self.detach(self.make_harbor(), "--resolution", "640x360", "--spp", 60000)
        wait_until(lambda: self.status()["jobs"][0]["state"] == "running", "the frame")
        self.ferry("generate", "harbor", "--size", "10MB", "--seed", 5, "--name", "town")
        self.assertEqual(self.status()["jobs"][0]["state"], "running")
        self.ferry("cancel", job)


class Previews(FarmTest):
    def test_a_tile_with_count_n_is_the_reference_at_n_samples(self):
        frame = (self.make_harbor(), "--resolution", "100x70", *ALL_AOVS)
        self.start_farm(3)
        job = self.detach(*frame, "--spp", 60000)
        previews = []
        for _ in range(3):
            least = previews[-1]["samples"].min() if previews else 0
            status = self.await_status(job, lambda s: s["least_samples"] > least, "more samples")
            self.ferry("preview", job, "-o", "preview.exr")
            previews.append(read_exr(self.folder / "preview.exr"))
            counts = previews[-1]["samples"][::32, ::32].ravel()
            self.assertTrue((counts >= status["counts"]).all(), "a count went back")
        self.ferry("cancel", job)

        for preview in previews:
            for y, x in numpy.ndindex(3, 4):
                self.check_tile(frame, preview, 32 * x, 32 * y)

    def check_tile(self, frame, preview, x, y):
        """A corner of it, since the counts may be high."""
        crop = ("--crop", f"{x},{y},{x + 4},{y + 4}", "--spp", int(preview["samples"][y, x]))
        reference = read_exr(self.folder / self.reference(*frame, *crop))
        self.assertEqual(reference.channels.keys(), preview.channels.keys())
        for name, values in reference.channels.items():
            self.assertEqual(preview[name][y : y + 4, x : x + 4].tobytes(), values.tobytes(), name)
