"""Replicas save hops, stay for the next frame, and change no bit."""

from farm import FarmTest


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
