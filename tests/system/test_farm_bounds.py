"""Whatever the rays do, a worker stays under its cap and the frame goes on."""

from farm import FarmTest
from made_scenes import Gltf, MadeSceneTest, ball, camera, lambert, square, translate

CAP = 96 << 20


class SmallCaps(FarmTest, MadeSceneTest):
    processors = 4

    def check(self, *frame):
        self.start_farm(7, memory=CAP, replicas="off")
        stats = self.assert_farm_renders(frame, self.reference(*frame))
        self.assertIn(stats["peak_worker_bytes"], range(1, CAP))
        self.assertLessEqual(stats["ray_bytes"], 64 * stats["hops"])
        self.farm.up("--replicas", "on")
        copying = self.assert_farm_renders(frame, "reference.exr")
        self.assertIn(copying["peak_worker_bytes"], range(1, CAP))
        return stats

    def harbor_shot(self, shot, *options):
        return (self.make_harbor("baked", "200MB"), "--shot", shot, "--resolution", "256x144", *options)

    def test_the_market_at_64_bounces(self):
        stats = self.check(*self.harbor_shot("market", "--spp", 8, "--bounces", 64))
        self.assertGreater(stats["hops"], stats["paths"])

    def test_the_waterfront_takes_few_hops(self):
        stats = self.check(*self.harbor_shot("waterfront", "--spp", 8, "--bounces", 8))
        self.assertIn(stats["hops"], range(1, 3 * stats["paths"]))

    def test_many_lights_fit_or_are_refused(self):
        def lamps(count):
            places = ([i % 300 - 150.25, 20.5, i // 300 - 150.25] for i in range(count))
            return [{"type": "point", "position": p, "intensity": [1.1, 2.2, 3.3]} for p in places]

        self.check(*self.harbor_shot(self.write_shot(lights=lamps(20_000)), "--spp", 2))
        too_many = ("submit", "baked", "--shot", self.write_shot(lights=lamps(100_000)), "--detach")
        self.assertIn("fewer lights", self.ferry(*too_many, expect=2).stderr)

    def test_every_ray_at_one_triangle(self):
        scene = Gltf().add(square(), lambert(0.5))
        for x in range(16):
            scene.add(ball(40), lambert(0.5), translate(3 * x + 5, 0, 0))
        self.ferry("bake", scene.write(self.folder), "-o", "baked", "--region-size", "32KB")
        shot = self.write_shot(
            camera=camera((0.5, 5, 0), (0.5, 0, 0), (0, 0, -1), fov=0.1),
            lights=[{"type": "environment"}],
        )
        stats = self.check("baked", "--shot", shot, "--resolution", "512x512", "--spp", 16)
        self.assertGreater(stats["hops"], stats["paths"] / 2)
