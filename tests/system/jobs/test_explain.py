"""`ferry explain` against what the operating system and the client saw."""

import json
import re

from farm import FarmTest
from local_farm import wait_until

WORKERS = 3


class Explain(FarmTest):
    processors = 3

    def setUp(self):
        super().setUp()
        self.start_farm(WORKERS)
        self.ferry("push", self.make_harbor())

    def explain(self, job):
        return json.loads(self.ferry("explain", job, "--json").stdout)

    def test_a_finished_job(self):
        before = sum(self.farm.cpu_seconds().values())
        self.ferry("submit", "baked", "--resolution", "320x180", "--spp", 8, "--stats", "stats.json")
        stats = json.loads((self.folder / "stats.json").read_text())
        self.assertTrue(0 < stats["last_5_percent_share"] < 1)

        def explanation_of_every_path():
            told = self.explain(stats["job"])
            return sum(worker["rays"] for worker in told["workers"]) >= stats["paths"] and told

        told = wait_until(explanation_of_every_path, "the workers' reports")
        used = sum(self.farm.cpu_seconds().values()) - before
        working = told["time"]["working"]
        self.assertLess(sum(working.values()), used + 0.1 * WORKERS)
        self.assertGreater(min(working["tracing"], working["shading"]), 0)
        self.assertEqual(len(told["workers"]), WORKERS)

        events = [told["timeline"][name] for name in ("started", "nearly_done", "ended")]
        self.assertEqual(events, sorted(events))
        self.assertEqual(told["timeline"]["ended"], stats["done_s"])
        shares = [region["share_of_visits"] for region in told["hot_regions"]]
        self.assertEqual(shares, sorted(shares, reverse=True))
        self.assertTrue(0 < sum(shares) <= 1)
        self.assertEqual(len(told["hot_regions"][0]["holders"]), 2)
        self.assertEqual(told["incidents"], [])
        self.assert_fails(["explain", stats["job"] + 1], "no job")

    def test_a_running_job_across_an_election(self):
        job = self.detach("baked", "--resolution", "320x180", "--spp", 60000)
        self.await_status(job, lambda status: status["least_samples"] > 0, "a preview")
        first = wait_until(lambda: (told := self.explain(job))["hot_regions"] and told, "reports")
        self.assertEqual((first["state"], first["timeline"]["ended"]), ("running", 0))
        self.assertIn("Tracing", self.ferry("explain", job).stdout)

        self.farm.kill(self.farm.leader()[0])
        traced = first["time"]["working"]["tracing"]
        wait_until(lambda: self.explain(job)["time"]["working"]["tracing"] > traced, "more reports")
        self.assertEqual(self.explain(job)["timeline"]["started"], first["timeline"]["started"])

    def test_broken_links_are_counted_for_the_job_that_met_them(self):
        job = self.detach("baked", "--resolution", "320x180", "--spp", 60000)
        self.await_status(job, lambda status: status["least_samples"] > 0, "a preview")
        self.assertEqual(self.explain(job)["troubles"]["broken_links"], 0)
        self.farm.kill(self.farm.processes("worker")[1])
        wait_until(lambda: self.explain(job)["troubles"]["broken_links"] > 0, "a broken link")
        self.assertRegex(self.ferry("explain", job).stdout, r"In the network, \d+ links? broke")

        def counted(node):
            with self.farm.open(self.farm.leader()[1] + "/metrics") as page:
                pattern = rf"^ferry_{node}_broken_links_total\S* [1-9]"
                return re.search(pattern, page.read().decode(), re.MULTILINE)

        wait_until(lambda: counted("worker") and counted("coordinator"), "the metrics")

    def test_a_lost_worker_and_an_election_are_named_and_outlast_the_leader(self):
        job = self.detach("baked", "--resolution", "320x180", "--spp", 60000)
        self.await_status(job, lambda status: status["least_samples"] > 0, "a preview")
        victim = self.farm.processes("worker")[1]
        self.farm.kill(victim)
        wait_until(lambda: self.explain(job)["incidents"], "the loss")
        for _ in range(2):  # The first rise may have been on its way to etcd before the loss.
            before = self.status(job)["progress"]
            self.await_status(job, lambda status, p=before: status["progress"] > p, "more counts")
        wait_until(lambda: self.explain(job)["retries"]["lost_worker"] > 0, "retries for the loss")

        self.farm.kill(self.farm.leader()[0])
        successor = self.farm.leader()[0]
        self.ferry("cancel", job)
        self.farm.up()
        loss, election = self.explain(job)["incidents"]
        self.assertEqual((loss["kind"], loss["names"]), ("workers_lost", [victim["name"]]))
        self.assertEqual((election["kind"], election["names"]), ("election", [successor["name"]]))
        self.assertLess(0, loss["after"])
        self.assertLess(loss["after"], election["after"])
        said = self.ferry("explain", job).stdout
        self.assertIn(f"the farm lost worker {victim['name']}", said)
        self.assertIn(f"an election made {successor['name']} the leader", said)
