"""Whatever runs on several threads gives the bits that one thread does. These also run under the
thread sanitizer, ten times more slowly, so they are small, and ask nothing about time or memory."""

from farm import ALL_AOVS, FarmTest

FRAME = ("--resolution", "96x64", "--spp", 5, *ALL_AOVS)
HARBOR = ("harbor", "--size", "10MB", "--region-size", "64KB")


class OneProcess(FarmTest):
    processors = 4

    def test_a_render_whose_caches_are_too_small(self):
        self.ferry("generate", *HARBOR, "--threads", 4, "-o", "baked")
        self.ferry("render", "baked", *FRAME, "--threads", 1, "-o", "one.exr")
        self.ferry("render", "baked", *FRAME, "--threads", 4, "--memory", "64MB", "-o", "four.exr")
        self.assert_same_image("four.exr", "one.exr")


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
