"""While the store is down, what the workers can do alone goes on."""

import re

from gates import GLANCE, GatedTest


class Outage(GatedTest):
    def start_with_store(self, **options):
        self.store, self.away = self.folder / "store", self.folder / "away"
        self.start_farm(2, store=self.store, **options)
        self.push_triangle()

    def test_a_frame_is_denoised(self):
        self.wheel_python("denoiser")
        self.start_with_store(memory="512MB")
        self.store.rename(self.away)
        job = self.detach("triangle", *GLANCE, "--aovs", "albedo,normal")
        self.ferry("wait", job, "-o", "noisy.exr")
        with self.known_bug("denoise-waits-for-a-failing-store", saying="had not ended"):
            self.ferry_within(10, "wait", job, "--denoise", "-o", "out.exr")

    def test_a_new_leader_refines_a_frame_with_a_sky(self):
        self.start_with_store()
        self.ferry("push", self.make_harbor(size="10MB"), "--name", "harbor")
        job = self.detach("harbor", *GLANCE)
        self.ferry("wait", job)
        self.store.rename(self.away)
        self.give_coordinators()
        self.ferry("submit", "harbor", *GLANCE, "--seed", 1, "-o", "out.exr")
        with self.known_bug("refine-waits-for-a-failing-store", saying="exited with 75"):
            self.ferry("refine", job, "--spp", 2, "--detach", "--patience", 5)

    def test_the_next_try_does_not_cancel_a_frame_that_was_delivered(self):
        self.start_with_store()
        self.store.rename(self.away)
        said = self.ferry("submit", "triangle", *GLANCE, "--supersede", "-o", "out.exr").stderr
        self.detach("triangle", *GLANCE, "--seed", 1, "--supersede")
        state = self.status(re.search(r"Submitted job (\d+)", said)[1])["state"]
        with self.known_bug("supersede-cancels-a-delivered-frame"):
            self.assertNotEqual(state, "cancelled")

    def test_frames_that_were_delivered_leave_the_queue(self):
        self.start_with_store()
        self.give_coordinators("--queue", 2)
        self.store.rename(self.away)
        self.ferry("submit", "triangle", *GLANCE, "-o", "out.exr")
        self.detach("triangle", *GLANCE, "--seed", 1)
