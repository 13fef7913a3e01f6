"""Whatever runs on several threads gives the bits that one thread does. These also run under the
thread sanitizer, ten times more slowly, so they are small, and ask nothing about time or memory."""

import concurrent.futures
import json
import threading
import urllib.error

from farm import ALL_AOVS, FarmTest
from local_farm import wait_until

FRAME = ("--resolution", "96x64", "--spp", 5, *ALL_AOVS)
HARBOR = ("harbor", "--size", "10MB", "--region-size", "64KB")
# It has rays enough to pay for several tops.
LONG_FRAME = ("--resolution", "96x64", "--spp", 24, *ALL_AOVS)


class OneProcess(FarmTest):
    processors = 4

    def test_a_render_whose_caches_are_too_small(self):
        self.ferry("generate", *HARBOR, "--threads", 4, "-o", "baked")
        self.ferry("render", "baked", *FRAME, "--threads", 1, "-o", "one.exr")
        self.ferry("render", "baked", *FRAME, "--threads", 4, "--memory", "64MB", "-o", "four.exr")
        self.assert_same_image("four.exr", "one.exr")

    def test_threads_build_merged_trees_while_others_search_them(self):
        self.ferry("generate", *HARBOR, "--threads", 4, "-o", "baked")
        self.ferry("render", "baked", *LONG_FRAME, "--threads", 1, "-o", "one.exr")
        outputs = ("-o", "four.exr", "--stats", "stats.json")
        self.ferry("render", "baked", *LONG_FRAME, "--threads", 4, *outputs)
        self.assert_same_image("four.exr", "one.exr")
        self.assertGreater(json.loads((self.folder / "stats.json").read_text())["merged_rays"], 0)


class Farm(FarmTest):
    processors = 4

    def test_two_jobs_at_once(self):
        self.start_farm(3, threads=3, memory="256MB", replicas="10%")
        self.ferry("generate", *HARBOR, "--threads", 4, "-o", "baked")
        self.ferry("push", "baked")
        jobs = {seed: self.detach("harbor", *FRAME, "--seed", seed) for seed in (1, 2)}
        for seed, job in jobs.items():
            self.ferry("wait", job, "-o", "farm.exr")
            self.assert_same_image("farm.exr", self.reference("baked", *FRAME, "--seed", seed))


class WatchedFarm(FarmTest):
    processors = 4

    def watch(self, url, part, is_done):
        """Asks for one part of the first job until the job is done. Returns how often it came."""
        answers, job = 0, wait_until(self.job_numbers, "the job", 300)[0]
        while True:
            is_last = is_done.wait(0.1)
            try:
                with self.farm.open(f"{url}/v1/jobs/{job}/{part}", timeout=300) as answer:
                    answers += bool(json.load(answer))
            except urllib.error.HTTPError as refusal:
                self.assertIn(refusal.code, (404, 429, 503))
            if is_last:
                return answers

    def test_gateways_and_keepers_develop_tiles_while_workers_merge_regions(self):
        self.start_farm(2, threads=3, memory="512MB", replicas="100%")
        self.ferry("generate", *HARBOR, "--threads", 4, "-o", "baked")
        reference = self.reference("baked", *LONG_FRAME)
        parts = ("tiles?tiles=0,5", "pixels?tiles=1,2,3", "proofs?tiles=2,4&step=2", "bands/1")
        watched = [(url, part) for url in self.farm.record["coordinators"] for part in parts]
        is_done = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(len(watched)) as pool:
            watchers = [pool.submit(self.watch, url, part, is_done) for url, part in watched]
            try:
                stats = self.assert_farm_renders(("baked", *LONG_FRAME), reference)
            finally:
                is_done.set()
        self.assertGreater(min(watcher.result() for watcher in watchers), 0)
        self.assertGreater(int(stats["merged_rays"]), 0)
