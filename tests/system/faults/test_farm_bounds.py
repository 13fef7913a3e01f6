"""Whatever the rays do, a worker stays under its cap and the frame goes on."""

import pathlib
import re

from farm import FarmTest
from local_farm import wait_until
from made_scenes import Gltf, MadeSceneTest, ball, camera, lambert, square, translate

CAP = 96 << 20


def peak_bytes(process):
    status = pathlib.Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) << 10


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


class BigIndex(FarmTest, MadeSceneTest):
    """Each of a thousand small workers holds an index that is a fifth of its memory. Here the index
    is that big because the scene's own shot has very many lights."""

    processors = 4

    def test_taking_over_a_lost_workers_regions_needs_no_second_copy_of_it(self):
        lamps = "".join(f'LightSource "point" "point3 from" [{n}.5 9 0]\n' for n in range(100_000))
        points = " ".join(f"{n} 0 0  {n} 0 1  {n + 1} 0 0" for n in range(6000))
        indices = " ".join(map(str, range(18_000)))
        mesh = f'Shape "trianglemesh" "point3 P" [{points}] "integer indices" [{indices}]'
        source = self.write("lamps.pbrt", f"WorldBegin\n{lamps}{mesh}")
        self.ferry("bake", source, "-o", "baked", "--region-size", "32KB")
        index_bytes = max(path.stat().st_size for path in self.folder.glob("baked/blobs/*/*"))
        self.assertGreater(index_bytes, 8 << 20)

        self.start_farm(4, memory=CAP)
        frame = ("baked", "--shot", self.write_shot(), "--resolution", "32x32", "--spp", 1)
        self.ferry("submit", *frame, "-o", "out.exr")
        lost, *heirs = self.farm.processes("worker")
        before = [peak_bytes(worker) for worker in heirs]
        self.farm.kill(lost)
        wait_until(self.lacks_copies, "the loss")
        wait_until(lambda: not self.lacks_copies(), "the repair")
        growth = [peak_bytes(worker) - peak for worker, peak in zip(heirs, before)]
        self.assertLess(max(growth), index_bytes / 2)

    def lacks_copies(self):
        return self.status()["scenes"][0]["regions_short_of_copies"] > 0
