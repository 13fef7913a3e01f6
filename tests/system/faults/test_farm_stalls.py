"""No worker and no job keeps other jobs from ending, and no worker is given more than it can hold."""

import json
import math
import pathlib
import random
import signal

import numpy
from local_farm import wait_until
from test_farm_bounds import peak_bytes
from test_membership import DRAFT, MembershipTest

EVERY_AOV = "albedo normal depth position diffuse specular emission light_groups cryptomatte".split()


class Identity(MembershipTest):
    def test_a_forgotten_worker_that_wakes_under_another_number_starts_afresh(self):
        self.start_with_harbor(3)
        self.ferry("submit", "harbor", *DRAFT, "--seed", 1)
        sleeper = self.farm.processes("worker")[2]
        name = sleeper["name"]
        self.farm.signal(sleeper, signal.SIGSTOP)
        wait_until(lambda: self.ferry("forget", name, expect=None).returncode == 0, "it to be forgotten")
        self.add_worker("heir")
        self.farm.signal(sleeper, signal.SIGCONT)
        wait_until(lambda: (self.worker(name) or {}).get("up"), "it to join anew")
        self.assert_finishes(self.detach("harbor", *DRAFT), DRAFT)
        wait_until(lambda: "starting afresh" in pathlib.Path(sleeper["log"]).read_text(), "its restart", 60)
        wait_until(lambda: self.worker(name)["up"], "it to be up again")
        self.farm.signal(sleeper, 0)


class CostlyRays(MembershipTest):
    def test_they_hold_up_no_other_frame_whether_or_not_their_job_is_cancelled(self):
        draw, count = random.Random(1).uniform, 8000
        corners = [f"{x} {y} {draw(-1, 1):.3f}" for _ in range(count) for x, y in ((-9, -9), (9, -9), (-9, 9))]
        self.write(
            "pile.pbrt",
            'LookAt 4 4 -5  4 4 0  0 1 0 Camera "perspective" "float fov" 30\n'
            'WorldBegin LightSource "infinite"\n'
            f'ObjectBegin "pile" Shape "trianglemesh" "point3 P" [{" ".join(corners)}]\n'
            f'"integer indices" [{" ".join(map(str, range(3 * count)))}] ObjectEnd\n'
            + 'Translate 0 0 0.00001 ObjectInstance "pile"\n' * count,
        )
        self.start_with_harbor(2)
        self.ferry("push", "pile.pbrt", "--name", "pile")

        def start_pile(seed):
            before = sum(self.farm.cpu_seconds().values())
            job = self.detach("pile", "--resolution", "256x256", "--seed", seed, "--artist", "ann")
            wait_until(lambda: sum(self.farm.cpu_seconds().values()) > before + 3, "the threads to be busy")
            return job

        def finish_draft(seed):
            job = self.detach("harbor", *DRAFT, "--seed", seed, "--artist", "bob")
            self.await_status(job, lambda status: status["state"] == "done", "the draft")

        self.ferry("cancel", start_pile(1))
        finish_draft(1)
        job = start_pile(2)
        finish_draft(2)
        self.assertIn(self.status(job)["state"], ("running", "queued"))


class Caps(MembershipTest):
    processors = 4

    def test_a_small_newcomer_leaves_a_big_shot_to_the_others(self):
        width, cap = 4096, 64 << 20
        sky = numpy.random.default_rng(1).random((width // 2, width, 3), dtype="<f4")
        (self.folder / "sky.pfm").write_bytes(b"PF\n%d %d\n-1.0\n" % (width, width // 2) + sky.tobytes())
        self.write("sky.json", '{"base": "street", "lights": [{"type": "environment", "image": "sky.pfm"}]}')
        frame = ("--shot", "sky.json", "--resolution", "160x90", "--spp", 128)
        self.scene = self.make_harbor()
        self.start_farm(2, memory="512MB")
        self.ferry("push", self.scene)
        job = self.detach("harbor", *frame)
        self.ferry("pause", job)
        self.assertEqual(self.status(job)["state"], "paused", "the frame is too small for this test")
        small = self.add_worker("small", memory=cap)
        self.ferry("resume", job)
        self.assert_finishes(job, frame)
        self.assert_memory_under(peak_bytes(small), cap)

    def test_many_jobs_with_every_layer_stay_under_the_cap(self):
        cap = 96 << 20
        suns = [
            {"type": "distant", "direction": [math.cos(i), -1, math.sin(i)], "irradiance": 0.3, "group": f"g{i}"}
            for i in range(15)
        ]
        shot = {"base": "aerial", "resolution": [128, 96], "spp": 32, "lights": suns, "aovs": EVERY_AOV}
        self.write("shot.json", json.dumps(shot))
        scene = self.make_harbor()
        self.start_farm(2, threads=4, memory=cap)
        self.ferry("push", scene)
        workers = self.farm.processes("worker")
        jobs = [self.detach("harbor", "--shot", "shot.json", "--seed", i, "--artist", f"a{i}") for i in range(16)]
        for job in jobs:
            self.await_status(job, lambda status: status["state"] == "done", "the frames")
        self.assert_memory_under(max(map(peak_bytes, workers)), cap)
