"""The layers that have the value of a pixel's closest sample."""

import base64
import json

import numpy

from farm import SharedFarmTest
from harness import read_exr
from made_scenes import Gltf, MadeSceneTest, camera, cube, lambert, rotate, scale, square, translate
from test_layers import LIGHTS, VIEW, still_life

CLOSEST = ["closest_normal", "closest_depth", "closest_position", "closest_motion"]
FRONT = {"camera": camera([0, 0, 10], [0, 0, 0], fov=40), "resolution": [40, 40], "spp": 16, "planar_depth": True, "lights": LIGHTS[:1]}


def card_before_a_wall():
    """The card is at a depth of 7, and the wall at 10. There is sky beside the wall."""
    scene = Gltf()
    upright = rotate(90, 1, 0, 0)
    scene.add(square(), lambert(0.5), upright @ scale(3), name="wall")
    scene.add(square(), lambert(0.5), translate(0, 0, 3) @ rotate(20, 0, 0, 1) @ upright, name="card")
    return scene


def depths_in(plane):
    return set(numpy.unique(plane.astype(float).round(3)))


def vectors(image, layer):
    return numpy.stack([image[f"{layer}.{axis}"] for axis in "XYZ"], axis=-1)


class OneMachine(MadeSceneTest):
    def test_every_pixel_is_on_an_object_and_the_mean_has_its_own_layer(self):
        image = self.render(card_before_a_wall(), **FRONT, aovs=["depth", "closest_depth", "closest_position"])
        depth, mean = image["depth.Z"], image["depth_mean.Z"]
        self.assertEqual(depths_in(depth), {0, 7, 10})
        numpy.testing.assert_array_equal(depth > 0, image["A"] > 0)
        at_the_edge = (mean > 7.01) & (mean < 9.99)
        self.assertGreater(at_the_edge.sum(), 30)
        numpy.testing.assert_allclose(depth[at_the_edge], 7, rtol=1e-5)
        numpy.testing.assert_allclose(image["position.Z"][depth > 0], 10 - depth[depth > 0], atol=1e-4)

    def test_no_other_channel_changes(self):
        others = ["albedo", "cryptomatte", "diffuse"]
        plain = self.render(still_life(), **VIEW, spp=40, lights=LIGHTS, aovs=[*others, "depth"])
        both = self.render(still_life(), **VIEW, spp=40, lights=LIGHTS, aovs=[*others, "depth", *CLOSEST])
        for name, values in plain.channels.items():
            self.assertEqual(both[name.replace("depth", "depth_mean")].tobytes(), values.tobytes(), name)

    def test_one_sample_is_its_own_mean(self):
        slide = VIEW["camera"] | {"motion": {"position": [0.3, 1.5, 7]}}
        frame = VIEW | {"camera": slide, "spp": 1, "lights": LIGHTS}
        mean = self.render(still_life(), **frame, aovs=[name.removeprefix("closest_") for name in CLOSEST])
        closest = self.render(still_life(), **frame, aovs=CLOSEST)
        self.assertEqual(set(closest.channels), set(mean.channels))
        self.assertGreater(abs(closest["motion.X"]).max(), 0.1)
        for name, values in mean.channels.items():
            numpy.testing.assert_allclose(closest[name], values, atol=1e-9, rtol=1e-6, err_msg=name)

    def test_a_normal_is_whole_and_halves_keep_the_depth(self):
        full = self.render(still_life(), **VIEW, spp=8, aovs=CLOSEST)
        numpy.testing.assert_allclose(numpy.linalg.norm(vectors(full, "normal"), axis=-1), full["A"] > 0, atol=1e-4)
        halves = self.render(still_life(), **VIEW, spp=8, aovs=CLOSEST, half_floats=True)
        numpy.testing.assert_array_equal(halves["depth.Z"], full["depth.Z"])
        numpy.testing.assert_array_equal(halves["normal.X"], full["normal.X"].astype(numpy.float16))

    def test_a_holdout_has_no_depth(self):
        image = self.render(card_before_a_wall(), **FRONT, aovs=["closest_depth"], objects=[{"name": "card", "holdout": True}])
        self.assertEqual(depths_in(image["depth.Z"]), {0, 10})
        self.assertEqual(image["depth.Z"][20, 20], 0)

    def test_the_denoiser_is_still_guided_by_the_mean_normal(self):
        self.wheel_python("denoiser")
        plain = self.render(still_life(), "--denoise", **VIEW, spp=4, lights=LIGHTS)
        closest = self.render(still_life(), "--denoise", **VIEW, spp=4, lights=LIGHTS, aovs=["closest_normal"])
        numpy.testing.assert_array_equal(closest["denoised.G"], plain["denoised.G"])
        numpy.testing.assert_array_equal(closest["normal_mean.X"], plain["normal.X"])

    def test_an_expression_cannot_take_the_name_of_the_mean(self):
        scene = still_life().write(self.folder)
        self.assert_fails(["render", scene, "--aovs", "depth,closest_depth,depth_mean=CDL", "-o", "x.exr"], '"depth_mean" is another')


class OnAFarm(SharedFarmTest, MadeSceneTest):
    def swarm(self):
        scene = still_life()
        places = numpy.random.default_rng(1).uniform((-3, 1, 1), (3, 3, 3), (3000, 3))
        scene.add(cube(), lambert(0.5), *(translate(*place) @ scale(0.03) for place in places))
        self.ferry("bake", scene.write(self.folder), "-o", "swarm", "--region-size", "32KB")
        return "swarm"

    def test_a_crop_is_exact_and_can_be_refined_verified_and_watched(self):
        shot = self.write_shot(**VIEW, lights=LIGHTS, half_floats=True, clamp=2)
        frame = (self.swarm(), "--shot", shot, "--crop", "3,2,70,39", "--aovs", ",".join([*CLOSEST, "depth", "cryptomatte"]))
        self.use_farm("off")
        stats = self.assert_farm_renders((*frame, "--spp", 5), self.reference(*frame, "--spp", 5))
        self.assertGreater(stats["hops"], stats["paths"] / 10)

        self.ferry("refine", stats["job"], "--spp", 40, "-o", "more.exr", "--stats", "stats.json")
        self.assert_same_image("more.exr", self.reference(*frame, "--spp", 40))
        job = json.loads((self.folder / "stats.json").read_text())["job"]
        self.ferry("verify", job)
        self.ferry("preview", job, "-o", "preview.exr")
        self.assert_same_image("preview.exr", "reference.exr")

        url = json.loads(self.farm.file.read_text())["url"].rstrip("/")
        with self.farm.open(f"{url}/v1/jobs/{job}/proofs?tiles=0&layer=depth") as answer:
            values = base64.b64decode(json.load(answer)["proofs"][0]["values"])
        shown = (numpy.frombuffer(values, "<u2").astype(numpy.uint32) << 16).view(numpy.float32).reshape(32, 32, 3)
        numpy.testing.assert_allclose(shown[..., 0], read_exr(self.folder / "more.exr")["depth.Z"][:32, :32], rtol=0.004)

    def test_kept_hits_give_the_same_bits(self):
        shot = VIEW | {"spp": 4, "aovs": CLOSEST}
        self.assert_edits_reuse_hits(self.swarm(), [shot | {"lights": LIGHTS[:count]} for count in (2, 3)])
