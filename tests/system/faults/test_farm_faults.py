"""A node that is lost in mid-frame costs time, and changes no bit of the image."""

import signal

from farm import FarmTest

FRAME = ("--shot", "waterfront", "--resolution", "160x90", "--spp", 128)


class MidFrame(FarmTest):
    def check(self, fault):
        scene = self.make_harbor()
        frame = self.lasting(scene, FRAME, cpu_seconds=2.5)
        self.start_farm(4)
        self.ferry("push", scene)
        submit = self.start("submit", "harbor", *frame, "-o", "out.exr")
        job = int(submit.stderr.readline().strip("Submitted job.\n"))
        before = self.await_progress(job, 0.05)
        fault(job)
        after = self.status(job)
        self.assertEqual(submit.wait(self.timeout), 0, submit.stderr.read())

        self.assertTrue(all(a >= b for a, b in zip(after["counts"], before["counts"], strict=True)))
        self.assertEqual(len(self.status()["jobs"]), 1)
        self.assert_same_image("out.exr", self.reference(scene, *frame))


class Workers(MidFrame):
    processors = 4

    def test_one_is_killed(self):
        self.check(lambda job: self.farm.kill(self.farm.processes("worker")[1]))

    def test_the_job_pauses_while_regions_have_no_copy(self):
        def lose_three_of_four(job):
            workers = self.farm.processes("worker")[1:]
            for worker in workers:
                self.farm.kill(worker)
            status = self.await_status(job, lambda s: s["state"] == "paused", "a pause")
            self.assertIn("region", status["reason"])
            self.assertTrue(status["lost_regions"])
            for worker in workers:
                self.farm.restart(worker)

        self.check(lose_three_of_four)


class Leader(MidFrame):
    processors = 4

    def test_is_killed(self):
        self.check(lambda job: self.farm.kill(self.farm.leader()[0]))

    def test_is_frozen(self):
        self.check(lambda job: self.farm.signal(self.farm.leader()[0], signal.SIGSTOP))
