"""Runs the real `ferry` commands, records each, and remembers what the farm has acknowledged."""

import collections
import concurrent.futures
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import time

import python_client
from bands import fetch_bands
from deep_digests import take_images
from turnstile import Turnstile
from workload import MENAGERIE, PAN_SAMPLES, PLATE, SCENES, SEQUENCES, WALK, YARDS

# Commands are given at most 30 s of patience, and an answer may take 30 s more.
HANG_SECONDS = 150
ENDED = ("done", "cancelled", "failed")
UNKNOWN = "unknown"
SUBMITS = ("submit", "refine")
UNUSED_FIELDS = ("bare_shot", "counters")
LISTED_FIELDS = ("job", "artist", "state", "least_samples", "priority", "paused_by_request")


class Studio:
    """Any thread may call it. `kill_after` is the seconds after which a client is sent SIGKILL.

    On a farm with secrets, `farm_files` is a folder with an operator's for each artist's name.
    """

    def __init__(self, record, materials, urls, keep_images, farm_files, clients):
        self.record, self.materials, self.urls = record, materials, urls
        self.keep_images, self.farm_files, self.clients = keep_images, farm_files, clients
        self.ferry = materials.ferry  # Until an upgrade.
        self.turnstile = Turnstile()
        self.tag = f"{int(record.now() * 1000) % 36**6:x}"  # Runs may share a farm.
        self.serial = itertools.count(1)
        self.outputs = record.folder / "images"
        self.outputs.mkdir()
        self.submissions = {}  # Request key to artist and order.
        self.lineage = {}  # Request key to the job that it `supersedes` or `refines`.
        self.is_pythons = {}  # By request key.
        self.jobs = {}  # Request key to job.
        self.statuses = {}  # Job to the last one seen.
        self.scenes = set()  # Those acknowledged as held, and never removed.
        self.passing_scenes = set()  # Others, while they are needed.
        self.unwatched = set()  # Jobs that the artists must leave alone for now.
        self.deliverer = None  # If the farm has outputs.
        self.may_push = True
        self.membership_lock = threading.Lock()  # One drain at a time.
        self.moments = collections.defaultdict(threading.Condition)
        self.auditors = set()  # Threads.
        self.become_auditor()

    def become_auditor(self):
        """From now on this thread's calls are all `sure`. Whoever injects faults or settles the
        accounts acts on the answers, and must not take a bad draw for the farm's silence."""
        self.auditors.add(threading.current_thread())

    def close(self):
        if not self.keep_images:
            shutil.rmtree(self.outputs)

    def await_moment(self, moment, seconds):
        """Returns when a command of this name starts, or at a job's "last percent"."""
        with self.moments[moment]:
            self.moments[moment].wait(seconds)

    def announce(self, moment):
        with self.moments[moment]:
            self.moments[moment].notify_all()

    def state(self, job):
        return self.statuses.get(job, {}).get("state")

    def open_jobs(self):
        jobs = list(self.jobs.values())
        return [job for job in jobs if self.state(job) not in (*ENDED, UNKNOWN)]

    def push(self, scene, **how):
        is_source = scene in (*YARDS, MENAGERIE, PLATE)
        what = self.materials.recipe(scene) if is_source else [self.materials.baked(scene)]
        return self.send_scene("push", [*what, "--name", scene], scene, how)

    def generate(self, scene, **how):
        arguments = [*self.materials.recipe(scene), "--name", scene]
        return self.send_scene("generate", arguments, scene, how)

    def push_together(self, scene, manners):
        """One reader for each manner, which also has its `delay`. Returns their calls."""
        team = next(self.serial)

        def read(number):
            how = manners[number].copy()
            time.sleep(how.pop("delay"))
            share = ["--name", scene, "--reader", f"{number}/{len(manners)}"]
            arguments = [*self.materials.recipe(scene), *share]
            return self.send_scene("push", arguments, scene, how, team=team)

        with concurrent.futures.ThreadPoolExecutor(len(manners)) as pool:
            return list(pool.map(read, range(len(manners))))

    def send_scene(self, verb, arguments, scene, how, **facts):
        call = self.call(verb, arguments, {"scene": scene} | facts, **how)
        if call["exit"] == 0:
            (self.scenes if scene in SCENES else self.passing_scenes).add(scene)
        return call

    def push_as(self, name, scene, **how):
        arguments = [self.materials.baked(scene), "--name", name]
        return self.call("push", arguments, {"name": name, "means": scene}, **how)

    def remove(self, scene, by_id, images, **how):
        arguments = [self.materials.scene_id(scene) if by_id else scene, *["--images"] * images]
        return self.call("remove", arguments, {"removes": scene, "images": images}, **how)

    def remove_unused(self, **how):
        return self.call("remove", ["--unused"], {}, **how)

    def drain(self, worker, *options, **how):
        facts = {"worker": worker, "draining": "--undo" not in options}
        return self.call("drain", [worker, *options], facts, **how)

    def forget(self, worker, **how):
        return self.call("forget", [worker], {"worker": worker, "draining": False}, **how)

    def new_key(self, artist, order, **lineage):
        key = f"{self.tag}-{next(self.serial)}"
        self.lineage[key] = lineage
        self.submissions[key] = (self.name_on_farm(artist), order)
        return key

    def name_on_farm(self, artist):
        return artist if self.farm_files else f"{self.tag}-{artist}"

    def submit(self, key, detach=True, by_id=False, **how):
        artist, order = self.submissions[key]
        facts = {"key": key, "artist": artist, "order": order, "detach": detach} | self.lineage[key]
        if "refines" in facts:
            verb, arguments = "refine", [facts["refines"], "--spp", order["spp"]]
        else:
            name = {"name": self.materials.scene_id(order["scene"])} if by_id else {}
            verb, arguments = "submit", self.order_arguments(order | name)
        arguments += ["--artist", artist, "--request-key", key]
        arguments += ["--detach"] * detach + ["--supersede"] * ("supersedes" in facts)
        call = self.call(verb, arguments, facts, makes_image=not detach, **how)
        if "job" in call:
            self.jobs.setdefault(key, call["job"])
        return call

    def order_arguments(self, order):
        return [order.get("name", order["scene"]), *self.materials.shot_options(order)]

    def key_of(self, job):
        return next(key for key, its_job in list(self.jobs.items()) if its_job == job)

    def misuse_key(self, job, order):
        """Submits another order under the job's key."""
        key = self.key_of(job)
        artist = self.submissions[key][0]
        options = ["--artist", artist, "--request-key", key, "--detach"]
        facts = {"artist": artist, "key_of": job}
        return self.call("submit", [*self.order_arguments(order), *options], facts)

    def submit_sequence(self, artist, key, shot_name, **how):
        """Records each frame's file as a command of its own."""
        artist, stem = self.name_on_farm(artist), self.outputs / str(next(self.serial))
        scene, shots = SEQUENCES[shot_name]
        arguments = [self.materials.source(scene) if scene == WALK else scene]
        arguments += ["--shot", self.materials.shot_file(shot_name), "--spp", PAN_SAMPLES]
        arguments += ["--resolution", self.materials.resolution(min(shots))]
        arguments += ["--frames", f"1-{len(shots)}", "-o", f"{stem}.#.exr"]
        arguments += ["--artist", artist, "--request-key", key]
        call = self.call("submit", arguments, {"artist": artist, "sequence": key}, **how)
        for frame, shot in enumerate(shots, 1):
            image = self.take_image(stem.with_suffix(f".{frame}.exr"))
            if image or call["exit"] == 0:
                order = {"scene": scene, "shot": shot, "spp": PAN_SAMPLES}
                self.add_answer("frame", call["start"], order=order, **image)
        return call

    def status(self, job, **how):
        call = self.call("status", [job, "--json"], {"job": job}, **how)
        if status := call.get("status"):
            self.statuses[job] = status
            if status["state"] == "running" and status["progress"] > 0.7:
                self.announce("last percent")
        elif call["exit"] == 2:
            self.statuses[job] = {"state": UNKNOWN}
        return call

    def farm_status(self, **how):
        return self.call("status", ["--json"], {}, **how)

    def store_trouble(self):
        return self.farm_status().get("farm", {}).get("store", {}).get("trouble", "")

    def preview(self, job, **how):
        return self.call("preview", [job], {"job": job}, makes_image=True, **how)

    def wait(self, job, **how):
        return self.call("wait", [job], {"job": job}, makes_image=True, **how)

    def wait_denoised(self, job, **how):
        facts = {"job": job, "denoise": True}
        return self.call("wait", [job, "--denoise"], facts, makes_image=True, **how)

    def verify(self, job, **how):
        return self.call("verify", [job, "--crops", 2, "--crop-size", 4], {"job": job}, **how)

    def preview_through(self, url, job):
        """Asks one coordinator's gateway, and no other, for a preview. Records it if it comes."""
        farm = self.farm_files and json.loads((self.farm_files / "auditor.json").read_text())
        start = self.record.now()
        if image := fetch_bands(url, job, farm):
            self.add_answer("preview", start, gateway=url, job=job, image=image)

    def add_answer(self, verb, start, **facts):
        """Records what came by some other way as a command that succeeded."""
        outcome = {"ending": "exited", "exit": 0, "stdout": "", "stderr": ""}
        self.record.add("call", verb=verb, start=start, **facts, **outcome)

    def cancel(self, job, **how):
        return self.call("cancel", [job], {"job": job}, **how)

    def set_paused(self, job, paused, **how):
        facts = {"job": job, "sets": {"paused_by_request": paused}}
        return self.call("pause" if paused else "resume", [job], facts, **how)

    def set_priority(self, job, priority, **how):
        facts = {"job": job, "sets": {"priority": priority}}
        return self.call("priority", [job, priority], facts, **how)

    def farm_option(self, urls, facts):
        if not self.farm_files and not facts.get("by_python"):
            return ",".join(urls)
        name = f"{facts.get('artist', 'auditor')}.json"
        issued = json.loads((self.farm_files / name).read_text()) if self.farm_files else {}
        path = self.materials.folder / f"farm-{next(self.serial)}.json"
        path.write_text(json.dumps(issued | {"coordinators": urls}))
        return str(path)

    def call_unrecorded(self, verb, arguments):
        """For a command that is part of a fault, and whose outcome no rule judges. On a farm with
        secrets it has a token of its own, so that its jobs are not taken for the auditor's."""
        command = [self.ferry, verb, *map(str, arguments), "--patience", "10"]
        command += ["--farm", self.farm_option(self.urls, {"artist": "stranger"})]
        return run_client(command, None, self.materials.folder)

    def is_for_python(self, verb, arguments, facts):
        """Half of what it can do is. A key stays with one client, since each words a shot its own way."""
        can_do = "python" in self.clients and python_client.can_do(verb, arguments)
        choice = can_do and random.random() < 0.5
        return self.is_pythons.setdefault(facts["key"], choice) if "key" in facts else choice

    def call(self, *arguments, **how):
        with self.turnstile.passed():
            return self.call_now(*arguments, **how)

    def call_now(
        self, verb, arguments, facts, makes_image=False, kill_after=None, patience=10, sure=False
    ):
        """Starts with any coordinator, and sometimes knows of no other, unless it is `sure`."""
        knows_all = sure or threading.current_thread() in self.auditors or random.random() >= 0.05
        urls = random.sample(self.urls, len(self.urls) if knows_all else 1)
        program, facts = [self.ferry], facts | {"patience": patience}
        if self.ferry != self.materials.ferry:
            facts["by_other_ferry"] = True
        if self.is_for_python(verb, arguments, facts):
            program, facts["by_python"] = [sys.executable, "-B", python_client.__file__], True
        command = [verb, *map(str, arguments), "--farm", self.farm_option(urls, facts)]
        command += ["--patience", str(patience)] if patience else []
        output = self.outputs / f"{next(self.serial)}.exr"
        if makes_image:
            command += ["-o", str(output)]
        stats = output.with_suffix(".json")
        command += ["--stats", str(stats)] * ("denoise" in facts)
        self.announce(verb)
        start = self.record.now()
        call = run_client(program + command, kill_after, self.materials.folder)
        call |= facts | {"verb": verb, "command": command}
        call |= {"start": start, "end": self.record.now()}
        if "denoise" in facts and call["exit"] == 0:
            call["blocks_by_workers"] = json.loads(stats.read_text())["blocks_denoised_by_workers"]
        return self.record.add("call", **read_answer(call | self.take_image(output)))

    def take_image(self, file):
        """Returns a call's `image` and `deep`, if there are such files."""
        return take_images(file, self.keep_images)


def run_client(command, kill_after, scratch):
    environment = os.environ | {"TMPDIR": str(scratch)}  # For what a killed one leaves.
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    ending = "exited"
    with subprocess.Popen(command, text=True, errors="replace", env=environment, **pipes) as client:
        try:
            stdout, stderr = client.communicate(timeout=kill_after or HANG_SECONDS)
        except subprocess.TimeoutExpired:
            client.kill()
            stdout, stderr = client.communicate()
            if client.returncode < 0:
                ending = "killed" if kill_after else "hung"
    return {"ending": ending, "exit": client.returncode, "stdout": stdout, "stderr": stderr[-800:]}


def read_answer(call):
    """A job's number acknowledges it, even if the client is killed just after printing it."""
    if call["verb"] in SUBMITS and call["stdout"].endswith("\n") and call["stdout"][:-1].isdigit():
        call["job"] = int(call["stdout"])
    elif call["verb"] == "status" and call["exit"] == 0:
        try:
            answer = json.loads(call["stdout"])
        except ValueError:
            return call
        call["stdout"] = ""
        if "about" in call:
            call["report"] = answer["sequence"] | {name: answer[name] for name in ("state", "reason")}
        elif "job" in call:
            call["status"] = {name: answer[name] for name in answer if name not in UNUSED_FIELDS}
            call["reused_rays"] = answer.get("counters", {}).get("reused_rays", 0)
        else:
            jobs = [{name: job[name] for name in LISTED_FIELDS} | {"of_sequence": job.get("of_sequence")} for job in answer["jobs"]]
            call["farm"] = answer | {"jobs": jobs}
    return call
