"""The Python client and the examples, on real farms."""

import concurrent.futures
import itertools
import json
import os
import signal
import sys
import threading
import unittest.mock

from farm import FarmTest
from harness import FERRY, ROOT, read_exr
from local_farm import wait_until

sys.path += [str(ROOT / "python"), str(ROOT / "examples/opencue")]
import ferry
import launch

DRAFT = {"resolution": [64, 36], "spp": 2}
FRAME = {"resolution": [160, 90], "spp": 128}
ENDLESS = {"resolution": [160, 90], "spp": 65536}


class PipelineTest(FarmTest):
    processors = 3

    def start_with_harbor(self, queue=None, secure=False):
        self.scene = self.make_harbor()
        self.start_farm(3, secure=secure)
        if queue:
            self.give_coordinators("--queue", queue)
        self.ferry("push", self.scene)
        return self.connect(self.farm.file)

    def connect(self, file, patience=FarmTest.timeout):
        return ferry.Farm(file, patience, program=str(FERRY))

    def assert_is_render(self, path, shot, settings):
        options = "--resolution", "{}x{}".format(*settings["resolution"]), "--spp", settings["spp"]
        self.assert_same_image(path, self.reference(self.scene, "--shot", shot, *options))

    def assert_saves(self, job, shot, settings):
        job.save(self.folder / "saved.exr")
        self.assert_is_render("saved.exr", shot, settings)

    def run_example(self, *command, **variables):
        variables |= {"FERRY_FARM": str(self.farm.file), "PYTHONPATH": str(ROOT / "python")}
        variables |= {"PATH": f"{FERRY.parent}:{os.environ['PATH']}"}
        return self.start(*command[1:], program=command[0], env=variables, start_new_session=True)


class Client(PipelineTest):
    def test_a_jobs_life(self):
        farm = self.start_with_harbor()
        endless = farm.submit("harbor", "waterfront", ENDLESS, artist="ann")
        wait_until(lambda: endless.info()["least_samples"] > 0, "a preview")
        self.assertEqual(endless.pause()["state"], "PAUSED")
        self.assertEqual(endless.set_priority(-3)["priority"], -3)
        self.assertRaisesRegex(ferry.RefusedForNow, "paused", endless.wait, timeout=0)
        endless.save(self.folder / "so-far.exr", so_far=True)
        self.assertGreater(read_exr(self.folder / "so-far.exr")["samples"].min(), 0)
        self.assertFalse(endless.resume()["paused_by_request"])

        changes = DRAFT | {"camera": {"fov": 25}}
        draft = farm.submit("harbor", None, changes, artist="ann", supersedes=endless.number)
        self.assertRaisesRegex(ferry.Error, "cancelled", endless.wait)
        self.assertRaisesRegex(ferry.Error, "cancelled", endless.save, self.folder / "no.exr")
        draft.wait()
        draft.refine(5).save(self.folder / "refined.exr")
        shot = self.write("shot.json", json.dumps(changes))
        self.assert_is_render("refined.exr", shot, DRAFT | {"spp": 5})

        self.assertRaisesRegex(ferry.BadInput, "waterfront", farm.submit, "harbor", "moon")
        self.assertRaisesRegex(ferry.BadInput, "sp", farm.submit, "harbor", None, {"sp": 1})
        self.assertRaisesRegex(ferry.BadInput, "no job 99", farm.job(99).cancel)
        self.assertRaisesRegex(
            ferry.BadInput, "no job 99", farm.job(99).save, self.folder / "no.exr"
        )
        self.assertRaisesRegex(ferry.BadInput, "farm file", ferry.Farm, shot)

    def test_changes_are_merged_at_every_depth_as_a_shot_file_is(self):
        farm = self.start_with_harbor()
        changes = DRAFT | {
            "fog": {"density": 0.01},
            "filter": {"radius": 1},
            "camera": {"fov": 25, "motion": {"fov": 1}},
        }
        for name in ("dusk", "street"):
            farm.submit("harbor", name, changes).save(self.folder / "saved.exr")
            shot = self.write("shot.json", json.dumps(changes | {"base": name}))
            self.assert_is_render("saved.exr", shot, DRAFT)

    def test_it_takes_a_farm_and_a_job_as_the_program_does(self):
        self.start_with_harbor()
        printed = self.ferry("submit", "harbor", "--resolution", "8x8", "--spp", 1, "--detach").stdout
        marked = self.write("marked.json", self.farm.file.read_text().encode("utf-8-sig"))
        for address in (marked, ",".join(self.farm.record["coordinators"])):
            farm = self.connect(address)
            self.assertEqual(farm.job(printed).wait()["job"], int(printed))
            farm.job(printed).save(self.folder / "saved.exr")
        self.assertRaises(ferry.BadInput, farm.job, "")
        self.assertRaises(ferry.BadInput, farm.call, "GET", "/v1/scenes/a b")
        self.assertRaises(ferry.BadInput, ferry.Farm, self.write("list.json", "[]"))

    def test_an_override_of_a_material_that_the_scene_lacks_is_refused(self):
        with self.assertRaisesRegex(ferry.BadInput, 'no material "Bronze age"'):
            self.start_with_harbor().submit("harbor", None, DRAFT | {"materials": [{"name": "Bronze age", "roughness": 0}]})

    def test_a_job_is_superseded_only_by_a_try_on_the_name_that_it_gave(self):
        farm = self.start_with_harbor()
        job = farm.submit("harbor", "street", ENDLESS)
        job.pause()
        self.ferry("push", "baked", "--name", "wip")
        for name, state in (("wip", "PAUSED"), ("harbor", "CANCELLED")):
            self.detach(name, "--shot", "street", "--resolution", "8x8", "--supersede")
            self.assertEqual(job.info()["state"], state)

    def test_a_removed_name_serves_a_retry_and_no_new_job(self):
        farm = self.start_with_harbor()
        job = farm.submit("harbor", "street", DRAFT, key="old")
        self.ferry("remove", "harbor")
        self.assertEqual(farm.submit("harbor", "street", DRAFT, key="old").number, job.number)
        for key in ("new", None):
            with self.assertRaisesRegex(ferry.BadInput, "no scene 'harbor'"):
                farm.submit("harbor", "street", DRAFT, key=key)

    def test_a_full_farm_says_when_to_ask_again(self):
        farm = self.start_with_harbor(queue=1)
        endless = farm.submit("harbor", None, ENDLESS)
        with self.assertRaises(ferry.RefusedForNow) as refusal:
            farm.submit("harbor", "street", DRAFT)
        self.assertGreater(refusal.exception.retry_after, 1)

        with unittest.mock.patch.object(ferry, "time", wraps=ferry.time) as clock:
            clock.sleep = unittest.mock.Mock(side_effect=lambda _: endless.cancel())
            job = farm.submit("harbor", "street", DRAFT, wait_for_room=float("inf"))
        self.assertGreater(clock.sleep.call_args_list[0].args[0], 1)
        self.assert_saves(job, "street", DRAFT)

    def test_tokens_and_certificates(self):
        operator = self.start_with_harbor(secure=True)
        secrets = self.farm.folder / "secrets"
        self.ferry("token", "issue", "ann", "--secrets", secrets, "-o", "ann.json")
        ann = self.connect(self.folder / "ann.json")
        job = ann.submit("harbor", "street", DRAFT, artist="bob")
        self.assertEqual(job.wait()["artist"], "ann")
        self.assert_saves(job, "street", DRAFT)
        with self.assertRaises(ferry.BadInput) as refusal:
            ann.job(operator.submit("harbor", None, DRAFT).number).cancel()
        self.assertEqual(refusal.exception.status, "FORBIDDEN")

        self.ferry("secrets", "other", "--hosts", "127.0.0.1")
        misled = self.farm.record | {"ca": (self.folder / "other/ca.pem").read_text()}
        misled = self.connect(self.write("misled.json", json.dumps(misled)), patience=0)
        self.assertRaisesRegex(ferry.RefusedForNow, "CERTIFICATE_VERIFY_FAILED", misled.status)
        self.ferry("token", "revoke", "ann", "--secrets", secrets)
        self.assertRaisesRegex(ferry.BadInput, "revoked", ann.status)

    def test_silence_ends_a_call_within_half_a_minute_of_its_patience(self):
        file = self.write("farm.json", json.dumps({"coordinators": ["http://127.0.0.1:1"]}))
        spent = []

        def time_out(url, method, path, body, timeout):
            spent.append(timeout)
            return 503, {}

        clock = unittest.mock.Mock(monotonic=lambda: sum(spent), sleep=spent.append)
        with unittest.mock.patch.object(ferry, "time", clock):
            for patience in range(120):
                spent.clear()
                farm = self.connect(file, patience)
                farm._exchange = time_out
                self.assertRaises(ferry.RefusedForNow, farm.status)
                self.assertTrue(patience < sum(spent) <= patience + 4, (patience, sum(spent)))
                spent.clear()
                self.assertRaises(ferry.RefusedForNow, farm.call, "POST", "/v1/jobs/1/cancel", {})
                self.assertTrue(patience < sum(spent) <= patience + 30, (patience, sum(spent)))


class ClientUnderFaults(PipelineTest):
    def test_leaders_die_and_freeze_among_submits(self):
        """Every submit that returns is one job, and there are no others."""
        farm = self.start_with_harbor(secure=True)
        frame = farm.submit("harbor", "waterfront", FRAME)
        frame.pause()
        jobs, enough = [], threading.Event()

        def keep_submitting():
            while not enough.is_set():
                jobs.append(job := farm.submit("harbor", None, DRAFT | {"spp": 1}))
                self.assertEqual(job.wait()["state"], "DONE")

        def await_more_jobs():
            count = len(jobs) + 6
            wait_until(lambda: len(jobs) > count or any(task.done() for task in tasks), "jobs")

        with concurrent.futures.ThreadPoolExecutor(5) as pool:
            seen = []
            tasks = [pool.submit(keep_submitting) for _ in range(4)]
            tasks.append(pool.submit(frame.wait, lambda info: seen.append(info["progress"])))
            try:
                await_more_jobs()
                self.farm.kill(dead := self.farm.leader()[0])
                await_more_jobs()
                self.farm.restart(dead)
                self.farm.signal(frozen := self.farm.leader()[0], signal.SIGSTOP)
                await_more_jobs()
                self.farm.signal(frozen, signal.SIGCONT)
            finally:
                enough.set()
                frame.resume()
            for task in tasks:
                task.result()
        numbers = sorted(job.number for job in [frame, *jobs])
        self.assertEqual(sorted(job["job"] for job in farm.status()["jobs"]), numbers)
        self.assertEqual((seen[0] < 1, seen[-1]), (True, 1))
        self.assert_saves(frame, "waterfront", FRAME)

    def test_a_lost_answer_makes_no_second_job_or_change(self):
        farm = self.start_with_harbor()
        exchange, sent = farm._exchange, []

        def lose_first_answers(url, method, path, body, timeout):
            answer = exchange(url, method, path, body, timeout)
            if method == "GET" or answer[0] != 200 or body in sent:
                return answer
            sent.append(body)
            return 503, {}

        farm._exchange = lose_first_answers
        job = farm.submit("harbor", None, ENDLESS)
        self.assertEqual(len(farm.status()["jobs"]), 1)
        job.pause()
        job.resume()
        late_pause = sent[1]
        self.assertRaises(ferry.RefusedForNow, farm.call, "POST", f"/v1/jobs/{job.number}", late_pause)
        self.assertFalse(job.info()["paused_by_request"])

    def test_it_follows_a_standby_to_the_leader_and_gives_up_on_silence(self):
        self.start_farm(1)
        standbys = set(self.farm.record["coordinators"]) - {self.farm.leader()[1]}
        file = self.write("standby.json", json.dumps({"coordinators": list(standbys)}))
        self.assertEqual(len(self.connect(file).status()["workers"]), 1)
        self.farm.down()
        self.assertRaisesRegex(ferry.RefusedForNow, "refused", self.connect(file, 0).status)


class Examples(PipelineTest):
    def test_dailies_may_be_run_again(self):
        farm = self.start_with_harbor()
        script = sys.executable, "-B", ROOT / "examples/dailies.py"
        for _ in range(2):
            run = self.run_example(*script, "harbor", "out", "--resolution", 64, 36, "--spp", 6)
            stderr = run.communicate()[1]
            self.assertEqual(run.returncode, 0, stderr)
            self.assertEqual(len(farm.status()["jobs"]), 10)
        self.assertEqual(len(list(self.folder.glob("out/*"))), 10)
        self.assert_is_render("out/market.exr", "market", DRAFT | {"spp": 6})

    def test_an_opencue_task_outlasts_a_full_farm_and_its_own_death(self):
        farm = self.start_with_harbor(queue=1)
        pan = self.write("a pan.json", json.dumps(FRAME | {"seed": {"keys": {"1": 1, "9": 9}}}))
        with unittest.mock.patch.dict(os.environ, FERRY_FARM=str(self.farm.file)):
            words = launch.task_command("harbor", pan, self.folder / "pan.####.exr")

        def run_frame(frame="7"):
            cue = {"CUE_IFRAME": frame, "CUE_LAYER_ID": "3f2a-91", "CUE_USER": "ann"}
            return self.run_example("sh", "-c", " ".join(words), FERRY_RETRY_SECONDS="0.1", **cue)

        endless = farm.submit("harbor", None, ENDLESS)
        task = run_frame()
        self.addCleanup(lambda: task.poll() is None and os.killpg(task.pid, signal.SIGKILL))
        refusals = (line for line in task.stderr if "try again" in line)
        self.assertEqual(len(list(itertools.islice(refusals, 2))), 2)
        endless.cancel()
        submitted = next(line for line in task.stderr if line.startswith("Submitted"))
        job = self.job_numbers()[1]
        self.assertEqual(submitted, f"Submitted job {job}, frame 7.\n")
        os.killpg(task.pid, signal.SIGKILL)
        task.wait()

        task = run_frame()
        self.assertIn(f"Submitted job {job},", task.communicate()[1])
        self.assertEqual(task.returncode, 0)
        self.assertEqual([job["artist"] for job in farm.status()["jobs"][1:]], ["ann"])
        reference = self.reference(self.scene, "--shot", pan, "--frames", 7)
        self.assert_same_image("pan.0007.exr", reference)

        pan.write_text(json.dumps(DRAFT))
        task = run_frame()
        self.assertIn("another shot", task.communicate()[1])
        self.assertEqual(task.returncode, 2)
        task = run_frame("8")
        self.assertIn("since the launch", task.communicate()[1])
        self.assertEqual(task.returncode, 2)

    def test_an_opencue_job_has_a_valid_name_and_runs_in_a_hosts_bare_environment(self):
        """The environment is that which RQD 1.37 gave to a frame. PyOutline only records its calls."""
        self.start_with_harbor()
        shot = self.write("&.json", json.dumps(DRAFT))
        outline = unittest.mock.Mock()
        names = ("outline", "outline.cuerun", "outline.modules", "outline.modules.shell")
        variables = {"FERRY_FARM": str(self.farm.file), "PATH": str(FERRY.parent)}
        arguments = ["launch.py", "harbor", str(shot), "7", str(self.folder / "#.exr"), "--show", "demo"]
        with (
            unittest.mock.patch.dict(sys.modules, dict.fromkeys(names, outline)),
            unittest.mock.patch.dict(os.environ, variables),
            unittest.mock.patch.object(sys, "argv", arguments),
        ):
            launch.main()
        for name in (outline.Outline.call_args.args[0], outline.Outline.call_args.kwargs["shot"]):
            self.assertRegex(name, r"(?a)^[\w.]{3,}$")

        layer = outline.modules.shell.Shell.call_args.kwargs
        path = f"PATH=/usr/bin:/bin:{layer['env']['PATH']}"
        cue = ("CUE_IFRAME=7", "CUE_LAYER_ID=3f2a-91", "CUE_USER=ann")
        task = self.start("-i", path, *cue, "sh", "-c", " ".join(layer["command"]), program="env")
        stderr = task.communicate()[1]
        self.assertEqual(task.returncode, 0, stderr)
        self.assert_same_image("7.exr", self.reference(self.scene, "--shot", shot, "--frames", 7))

    def test_an_opencue_job_pins_the_images_that_are_not_commented_out(self):
        files = [self.write(name, name) for name in ("new.exr", "old.exr", "sky/day.exr")]
        shot = self.write("shot.json", """{"lights": [
            {"image": /* "old.exr" */ "new.exr"}, {"image": // "image": "old.exr"
            "sky//day.exr"}]}""")
        self.assertEqual(launch.pins(shot)[2::3], [str(file) for file in (shot, files[0], files[2])])

    def test_the_documents_script(self):
        self.start_with_harbor()
        script = (ROOT / "docs/pipeline.md").read_text().split("```python")[1].split("```")[0]
        run = self.run_example(sys.executable, "-B", "-c", script)
        stderr = run.communicate()[1]
        self.assertEqual(run.returncode, 0, stderr)
        self.assert_is_render("street.exr", "street", FRAME | {"spp": 16})
