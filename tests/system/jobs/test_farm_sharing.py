"""Artists share a farm. The jobs that stand in the way would take hours, so nothing here is timed."""

from farm import FarmTest

ENDLESS = ("harbor", "--resolution", "256x256", "--spp", 65536)
DRAFT = ("--resolution", "96x64", "--spp", 8)


class Sharing(FarmTest):
    processors = 4

    def setUp(self):
        super().setUp()
        self.make_harbor("harbor")
        self.start_farm(3)
        self.ferry("push", "harbor")

    def test_a_draft_passes_a_flood_that_says_why_it_waits(self):
        flood = [self.detach(*ENDLESS, "--artist", "bob", "--priority", 1000) for _ in range(6)]
        self.await_progress(flood[0], 1e-5)
        reference = self.reference("harbor", *DRAFT)
        self.assert_farm_renders(("harbor", *DRAFT, "--artist", "ann"), reference)
        self.assert_farm_renders(("harbor", *DRAFT, "--artist", "bob", "--priority", 1000), reference)

        jobs = {job["job"]: job for job in self.status()["jobs"]}
        waiting = [jobs[job] for job in flood if jobs[job]["state"] == "queued"]
        self.assertGreater(len(waiting), 0)
        for job in waiting:
            self.assertIn("bob's own jobs are ahead of it", job["reason"])
            self.assertGreater(job["starts_in_s"], 0)
            self.assertGreater(job["ends_in_s"], job["starts_in_s"])
        self.assertIn("Starts in", self.ferry("status", flood[-1]).stdout)

    def test_artists_get_equal_time_also_under_a_new_leader(self):
        jobs = {
            "bob": [self.detach(*ENDLESS, "--artist", "bob", "--priority", 1000) for _ in range(8)],
            "ann": [self.detach(*ENDLESS, "--artist", "ann", "--priority", -1000)],
        }

        def seconds_had(artist):
            busy = (self.status(job)["counters"]["busy_microseconds"] for job in jobs[artist])
            return sum(busy) / 1e6 / 3

        def await_share_of_ann():
            before = {artist: seconds_had(artist) for artist in jobs}
            self.await_status(jobs["ann"][0], lambda _: seconds_had("ann") > before["ann"] + 8, "ann")
            ann, bob = (seconds_had(artist) - before[artist] for artist in ("ann", "bob"))
            return ann / (ann + bob)

        # By jobs it would be a ninth or a fifth, and by priority next to nothing.
        self.assertAlmostEqual(await_share_of_ann(), 0.5, delta=0.22)
        self.farm.kill(self.farm.leader()[0])
        self.assertAlmostEqual(await_share_of_ann(), 0.5, delta=0.22)
