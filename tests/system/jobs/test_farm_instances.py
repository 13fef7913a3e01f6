"""A forest of instances divides among the workers. This is bench/forest.py at a thousandth of its size."""

import json
import pathlib
import sys

from farm import ALL_AOVS, FarmTest
from local_farm import wait_until

sys.path.append(str(pathlib.Path(__file__).resolve().parents[3] / "bench"))

from forest import write_forest  # noqa: E402

SIZE = ("--resolution", "96x64", "--spp", 4)


class ForestTest(FarmTest):
    def bake_forest(self, name, *options, **shape):
        source = write_forest(self.folder / f"{name}-source", **({"scale": 0.001} | shape))
        self.ferry("bake", source, "-o", name, "--threads", self.processors, *options)
        return source, json.loads(self.ferry("info", name, "--json").stdout)


class Divides(ForestTest):
    processors = 4

    def test_the_map_does_not_grow_with_the_instances_but_with_their_regions(self):
        _, few = self.bake_forest("few", instances=1000)
        _, many = self.bake_forest("many", instances=200_000)
        self.assertLess(many["map_bytes"] - few["map_bytes"], many["instances"])

    def test_any_cut_and_any_farm_give_one_image(self):
        source, cut = self.bake_forest("cut", "--region-size", "32KB", cut_outs=True)
        self.bake_forest("whole", "--region-size", "64MB", cut_outs=True)
        self.start_farm(6)
        self.ferry("push", source, "--name", "pushed", "--region-size", "32KB")
        self.assertIn(cut["id"], self.ferry("scenes", "--json").stdout)
        for view in "wide", "narrow", "grazing":
            shot = ("--shot", source.with_name(f"{view}.json"), *SIZE, *ALL_AOVS)
            reference = self.reference("whole", *shot)
            self.assert_same_image(self.reference("cut", *shot, "--memory", "48MB", name="cut.exr"), reference)
            stats = self.assert_farm_renders(("pushed", *shot), reference)
            self.assertLess(stats["hops"], 12 * stats["paths"])

    def test_the_hot_parts_of_a_narrow_view_get_replicas(self):
        source, _ = self.bake_forest("forest", scale=0.00165)
        shot = ("forest", "--shot", source.with_name("narrow.json"), "--resolution", "96x64", "--spp", 32)
        reference = self.reference(*shot)
        self.start_farm(4, memory="64MB", replicas="off")  # Each has room for 22 MB, of 24.
        without = self.assert_farm_renders(shot, reference)
        self.farm.up("--replicas", "on")
        self.assert_farm_renders(shot, reference)
        self.assertLess(self.assert_farm_renders(shot, reference)["hops"], without["hops"] / 2)

    def test_thousands_of_small_prototypes_are_not_on_every_worker(self):
        source, _ = self.bake_forest("small", scale=0.0034, prototypes=2000, unevenness=4, instances=100_000)
        shot = ("small", "--shot", source.with_name("narrow.json"), *SIZE)
        self.start_farm(8, memory="52MB")  # Each has room for 16 MB, and the prototypes are 40 MB.
        self.assert_farm_renders(shot, self.reference(*shot))


class NearTheLimit(ForestTest):
    processors = 4

    def bytes_read(self, workers):
        return sum(int(pathlib.Path(f"/proc/{w['pid']}/io").read_text().split()[1]) for w in workers)

    def test_losses_cost_reads_in_proportion_and_status_says_so(self):
        _, info = self.bake_forest("forest", scale=0.0066)
        shot = ("forest", "--resolution", "192x128", "--spp", 4)
        reference = self.reference(*shot)
        self.start_farm(3, memory="72MB", replicas="on")  # Each has room for 27 MB, of 94.
        self.assert_fails(("push", "forest"), "cannot hold the scene", "add workers to make 5 or more")
        self.farm.up("--workers", 5)
        self.assert_farm_renders(shot, reference)

        def rereads_after_a_loss():
            """As a multiple of the scene. It also returns the reasons that the job's status gave."""
            self.farm.kill(workers.pop())
            before, reasons = self.bytes_read(workers), set()
            job = self.detach(*shot)

            def is_done(status):
                reasons.add(status.get("reason", ""))
                return status["state"] == "done"

            self.await_status(job, is_done, "the frame")
            read = self.bytes_read(workers) - before
            self.ferry("wait", job, "-o", "after.exr")
            self.assert_same_image("after.exr", reference)
            return read / info["geometry_bytes"], " ".join(reasons)

        workers = self.farm.processes("worker")
        reads, reasons = rereads_after_a_loss()
        self.assertLess(reads, 3)
        self.assertNotIn("short of memory", reasons)
        wait_until(lambda: self.scenes()[0]["regions_short_of_copies"] == 0, "the repair")
        reads, reasons = rereads_after_a_loss()
        self.assertLess(reads, 15)
        self.assertIn("short of memory", reasons)

    def scenes(self):
        return json.loads(self.ferry("scenes", "--json").stdout)
