"""Workers that are sent SIGTERM do not trust a store that has lost objects unnoticed."""

import shutil
import signal

from farm import FarmTest
from local_farm import wait_until

FRAME = ("--resolution", "256x256", "--spp", 1)


class LostObjects(FarmTest):
    def setUp(self):
        super().setUp()
        self.store = self.folder / "store"
        self.start_farm(4, store=self.store)
        self.ferry("push", self.make_harbor(size="10MB"), "--name", "harbor")
        self.job = self.detach("harbor", *FRAME)
        self.ferry("wait", self.job)
        self.expected = self.reference("baked", *FRAME)

    def lose_the_data_and_reclaim(self, workers):
        for folder in [*self.store.glob("*/blobs/*"), *self.store.glob("*/images/*")]:
            shutil.rmtree(folder)
        for worker in workers:
            self.farm.signal(worker, signal.SIGTERM)
        names = {worker["name"] for worker in workers}
        wait_until(lambda: not any(one["up"] for one in self.status()["workers"] if one["name"] in names), "their end")
        self.farm.destroy(*workers)

    def assert_all_is_there(self):
        self.ferry_within(60, "wait", self.job, "-o", "kept.exr")
        self.assert_same_image("kept.exr", self.expected)
        self.farm.add_worker("late")
        self.ferry_within(120, "submit", "harbor", *FRAME, "-o", "again.exr")
        self.assert_same_image("again.exr", self.expected)

    def test_three_of_four_hand_over_what_it_has_lost(self):
        self.lose_the_data_and_reclaim(self.farm.processes("worker")[:3])
        self.assert_all_is_there()

    def test_the_last_workers_put_back_what_it_has_lost(self):
        self.lose_the_data_and_reclaim(self.farm.processes("worker"))
        self.assert_all_is_there()
