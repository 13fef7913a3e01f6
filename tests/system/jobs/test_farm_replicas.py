"""Replicas save hops, stay for the next frame, and change no bit."""

import json

from farm import FarmTest
from local_farm import wait_until


class Replicas(FarmTest):
    processors = 4

    def test_they_save_hops_and_may_be_lost(self):
        frame = (self.make_harbor("baked", "100MB"), "--shot", "street", "--resolution", "128x96", "--spp", 24)
        reference = self.reference(*frame)
        self.start_farm(6, replicas="off")
        without = self.assert_farm_renders(frame, reference)
        self.assertEqual(without["replica_bytes"], 0)

        self.farm.up("--replicas", "on")
        cold = self.assert_farm_renders(frame, reference)
        warm = self.assert_farm_renders(frame, reference)
        self.assertGreater(cold["replica_bytes"], 0)
        self.assertLess(warm["hops"], without["hops"] / 2)

        job = self.detach(*frame)
        self.farm.kill(self.farm.processes("worker")[2])
        self.ferry("wait", job, "-o", "after.exr")
        self.assert_same_image("after.exr", reference)

    def count_replicas(self, scene):
        with self.farm.open(f"{self.farm.leader()[1]}/v1/scenes/{scene}/regions") as response:
            return sum(json.load(response).get("replicas", []))

    def test_a_farm_that_is_restarted_copies_them_again_before_any_job(self):
        frame = ("--shot", "street", "--resolution", "128x96", "--spp", 8)
        reference = self.reference(self.make_harbor("baked"), *frame)
        self.start_farm(4, replicas="on")
        self.ferry("push", "baked", "--name", "town")
        self.assert_farm_renders(("town", *frame), reference)
        busy = self.count_replicas("town")
        wait_until(lambda: self.count_replicas("town") > busy, "the idle farm to copy more")

        self.farm.down()
        self.farm.up()
        wait_until(lambda: self.count_replicas("town") > busy, "the restarted farm to copy")
        self.assert_farm_renders(("town", *frame), reference)

    def test_the_next_frame_of_a_shot_takes_them_over(self):
        frame = ("--shot", "waterfront", "--resolution", "128x96", "--spp", 24)
        self.start_farm(4, memory="512MB", replicas="on")
        copied = []
        for time in (0, 1):
            baked = self.make_harbor(f"frame{time}", "20MB", "--production", "--time", time)
            copied.append(self.assert_farm_renders((baked, *frame), self.reference(baked, *frame))["replica_bytes"])
        self.assertLess(copied[1], copied[0] / 2)
