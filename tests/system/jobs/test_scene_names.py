"""What a request key and a scene's name mean, and that each push and removal takes effect once."""

import concurrent.futures
import contextlib
import http.client
import http.server
import itertools
import json
import os
import select
import socket
import socketserver
import subprocess
import sys
import threading
import time
import urllib.error

from farm import FarmTest
from harness import FERRY, ROOT
from local_farm import wait_until

sys.path.append(str(ROOT / "python"))
import ferry

TINY = ("--resolution", "8x8", "--spp", 1)
ENDLESS = ("--resolution", "512x512", "--spp", 60000)


class LibraryTest(FarmTest):
    def source(self, path, version):
        world = f'WorldBegin LightSource "infinite" Translate 0 0 9 Shape "disk" "float radius" {version}'
        return self.write(path, f'Camera "perspective" {world}')

    def scenes(self):
        return json.loads(self.ferry("scenes", "--json").stdout)

    def id_of(self, name):
        return next((scene["id"] for scene in self.scenes() if name in scene["names"]), None)

    def push(self, name, version, *options):
        """Returns the scene's id."""
        return self.ferry("push", self.source(f"{name}.pbrt", version), *options).stdout.split()[-1]

    def hold(self, *arguments):
        """Submits a job that stays unfinished, and takes no time."""
        job = self.detach(*arguments, *ENDLESS)
        self.ferry("pause", job)
        return job

    def call(self, route, body=None):
        """Returns the HTTP status and the answer."""
        try:
            with self.farm.open(self.farm.leader()[1] + route, body and json.dumps(body).encode()) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)

    def shot_of(self, scene):
        return json.loads(self.ferry("shot", scene).stdout) | {"resolution": [8, 8], "spp": 1}


class TwoNames(LibraryTest):
    def test_the_removal_of_one_takes_no_image_of_the_other(self):
        self.start_farm(2)
        self.assertEqual(self.push("test", 1), self.push("final", 1))
        test, final = (self.detach(name, *TINY) for name in ("test", "final"))
        for job in test, final:
            self.ferry("wait", job)
        self.ferry("remove", "test", "--images")
        self.assertEqual([job["job"] for job in self.status()["jobs"]], [final])
        self.ferry("remove", "final", "--images")
        self.assertEqual(self.status()["jobs"], [])

    def test_nor_that_of_a_file_of_the_same_name(self):
        self.start_farm(2)
        self.ferry("push", self.source("kitchen.pbrt", 1))
        job = self.detach(self.source("bob/kitchen.pbrt", 1), *TINY)
        self.ferry("wait", job)
        self.ferry("remove", "kitchen", "--images")
        self.assertEqual([one["job"] for one in self.status()["jobs"]], [job])

    def test_nor_does_a_second_removal_or_one_of_a_name_that_two_files_have_given(self):
        self.start_farm(2)
        for version, command in enumerate((("push",), ("submit", *TINY)), 1):
            with self.subTest(command=command):
                self.ferry(*command, self.source(f"set{version}.pbrt", version))
                job = self.detach(self.source(f"bob/set{version}.pbrt", version), *TINY)
                self.ferry("wait", job)
                for _ in range(2):
                    self.ferry("remove", f"set{version}", "--images")
                    self.assertIn(job, self.job_numbers())

    def test_nor_does_it_once_the_other_has_moved_on(self):
        self.start_farm(2)
        older = self.push("test", 1)
        self.push("final", 1)
        test, final = (self.detach(name, *TINY) for name in ("test", "final"))
        for job in test, final:
            self.ferry("wait", job)
        self.push("final", 2)
        self.ferry("remove", "test", "--images")
        self.assertEqual([job["job"] for job in self.status()["jobs"]], [final])
        self.ferry("wait", final, "-o", "final.exr")
        self.ferry("remove", older, "--images")
        self.assertEqual(self.status()["jobs"], [])

    def test_nor_that_of_a_job_that_came_as_a_file(self):
        self.start_farm(2)
        self.push("review", 1)
        self.push("taken", 2)
        jobs = [self.detach(self.source(f"bob/{name}.pbrt", 1), *TINY) for name in ("free", "taken")]
        for job in jobs:
            self.ferry("wait", job)
        self.ferry("remove", "review", "--images")
        self.assertEqual(self.job_numbers(), jobs)
        self.assertEqual(self.id_of("free"), self.status(jobs[0])["scene"])
        self.ferry("remove", "free", "--images")
        self.assertEqual(self.job_numbers(), jobs[1:])


class ChangeKeys(LibraryTest):
    def test_a_key_stands_only_for_the_change_that_it_came_with(self):
        self.start_farm(2)
        first, second = self.push("first", 1), self.push("second", 2)

        def push(name, scene):
            index = {"id": scene, "bytes": self.call(f"/v1/scenes/{scene}")[1]["index_bytes"]}
            self.assertTrue(self.call("/v1/scenes", {"name": name, "index": index, "change_key": 1})[1]["scene"]["held"])
            return self.id_of(name)

        self.assertEqual(push("ann", first), first)
        self.assertEqual(push("bob", first), first)
        self.assertEqual(push("bob", second), second)
        self.assertEqual(push("bob", first), second, "a true repeat changes nothing")


class RequestKeys(LibraryTest):
    def setUp(self):
        super().setUp()
        self.start_farm(2)
        self.scene = self.push("set", 1)

    def test_a_key_is_refused_with_another_scene(self):
        order = (*TINY, "--request-key", "frame")
        job = self.detach("set.pbrt", *order)
        self.assertEqual(self.detach("set", *order), job)
        self.assert_fails(["submit", self.source("set.pbrt", 2), *order, "--detach"], "another scene")

    def test_a_key_is_one_frame_even_in_a_race(self):
        shot = self.shot_of("set")

        def submit(key, seed):
            request = {"request_key": key, "scene": "set", "shot": json.dumps(shot | {"seed": seed})}
            return self.call("/v1/jobs", request)[0]

        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            for key in map(str, range(10)):
                self.assertEqual(sorted(pool.map(submit, [key] * 4, range(4))), [200, 400, 400, 400])

    def test_a_key_finds_its_job_after_the_scene_is_removed(self):
        by_id = (self.scene, *TINY, "--request-key", "by id")
        by_name = {"request_key": "by name", "scene": "set", "shot": json.dumps(self.shot_of("set"))}
        jobs = self.detach(*by_id), self.call("/v1/jobs", by_name)[1]["job"]["job"]
        self.ferry("remove", "set")
        self.assertEqual((self.detach(*by_id), self.call("/v1/jobs", by_name)[1]["job"]["job"]), jobs)
        self.assert_fails(["submit", self.scene, *TINY, "--detach"], "has been removed")

    def test_a_removed_name_serves_a_retry_and_no_new_job(self):
        self.push("alias", 1)
        order = ("set", *TINY, "--request-key")
        job = self.detach(*order, "old")
        for name in ("set", "alias"):
            self.ferry("remove", name)
            self.assertEqual(self.detach(*order, "old"), job)
            self.assert_fails(["submit", *order, "new", "--detach"], "no scene 'set'")


class Names(LibraryTest):
    def setUp(self):
        super().setUp()
        self.start_farm(2)

    def test_a_file_is_rendered_whatever_it_is_called(self):
        for version, name in enumerate(("港" * 80, "a\tb", os.fsdecode(b"caf\xe9")), 1):
            shot = (self.source(f"{name}.pbrt", version), *TINY)
            self.assert_farm_renders(shot, self.reference(*shot))

    def test_an_older_version_is_kept_from_when_it_loses_its_name(self):
        self.give_coordinators("--keep-unused", 60)
        older = self.push("set", 1)
        idle = self.push("idle", 2)
        self.push("idle", 3)
        wait_until(lambda: idle not in (scene["id"] for scene in self.scenes()), "the idle scene to leave")
        self.push("set", 4)
        time.sleep(2)
        self.ferry("submit", older, *TINY, "-o", "older.exr")

    def test_a_name_follows_its_file_back_to_an_older_version(self):
        self.push("set", 1)
        for version in (2, 1, 2):
            job = self.detach(self.source("set.pbrt", version), *TINY)
            self.assertEqual(self.id_of("set"), self.status(job)["scene"])

    def test_a_submit_neither_hides_nor_renames_a_scene_that_was_pushed_from_elsewhere(self):
        pushed = self.push("set", 1)
        final = self.hold("set")
        self.ferry("bake", self.source("mine/set.pbrt", 2), "-o", "set")
        self.assert_fails(["submit", "set", *TINY, "--detach"], "./set", pushed)
        first_try = self.hold("./set", "--supersede")
        self.assertNotEqual(self.status(first_try)["scene"], pushed)
        self.detach("./set", *TINY, "--supersede")
        self.assertEqual([self.status(job)["state"] for job in (final, first_try)], ["paused", "cancelled"])
        self.assertEqual(self.id_of("set"), pushed)

        self.ferry("push", "set")
        self.ferry("bake", self.source("mine/set.pbrt", 3), "-o", "set")
        self.assertEqual(self.status(self.detach("set", *TINY))["scene"], self.id_of("set"))

    def test_a_name_follows_its_folder_through_sequences(self):
        self.ferry("bake", self.source("set.pbrt", 1), "-o", "set")
        self.ferry("push", "set")
        for version in (2, 3):
            self.ferry("bake", self.source("set.pbrt", version), "-o", "set")
            job = self.detach("set", *TINY, "--frames", version)
            self.assertEqual(self.status(job)["scene"], self.id_of("set"))

    def test_a_file_that_was_pushed_under_its_whole_name_may_be_submitted_with_options(self):
        pushed = self.push("set", 1, "--name", "set.pbrt")
        self.assertEqual(self.status(self.detach("set.pbrt", *TINY, "--frames", 1))["scene"], pushed)

    def test_a_submit_of_another_variant_leaves_the_name_with_what_was_pushed(self):
        self.wheel_python("usd")
        variants = "\n".join(f'"{name}" {{\ndouble radius = {size}\n}}' for name, size in (("high", 1), ("low", 2)))
        head = '(\nvariants = {\nstring lod = "high"\n}\nprepend variantSets = "lod"\n)'
        self.write("city.usda", f'#usda 1.0\ndef Sphere "ball" {head} {{\nvariantSet "lod" = {{\n{variants}\n}}\n}}\n')
        pushed = self.ferry("push", "city.usda").stdout.split()[-1]
        job = self.detach("city.usda", "--variant", "lod=low", *TINY)
        self.assertNotEqual(self.status(job)["scene"], pushed)
        self.assertEqual(self.id_of("city"), pushed)

    def test_a_plain_submit_leaves_the_name_with_what_was_pushed_with_layers(self):
        self.wheel_python("usd")
        self.write("city.usda", '#usda 1.0\ndef Cube "box" {\n}\n')
        pushed = self.ferry("push", "city.usda", "--bake-layers", "uv").stdout.split()[-1]
        self.assertNotEqual(self.status(self.detach("city.usda", *TINY))["scene"], pushed)
        self.assertEqual(self.id_of("city"), pushed)

    def test_a_shot_with_another_shutter_leaves_the_name_with_what_was_pushed(self):
        self.wheel_python("usd")
        move = 'double3 xformOp:translate.timeSamples = {0: (0, 0, 0), 1: (1, 0, 0)}\ntoken[] xformOpOrder = ["xformOp:translate"]'
        self.write("city.usda", f'#usda 1.0\ndef Cube "box" {{\n{move}\n}}\n')
        pushed = self.ferry("push", "city.usda").stdout.split()[-1]
        job = self.detach("city.usda", "--shot", self.write("blurred.json", '{"shutter": 1}'), *TINY)
        self.assertNotEqual(self.status(job)["scene"], pushed)
        self.assertEqual(self.id_of("city"), pushed)

    def test_a_name_is_never_an_id_though_a_file_may_be_called_like_one(self):
        scene = self.push("set", 1)
        self.assert_fails(["push", "set.pbrt", "--name", scene], "id")
        self.assertEqual(self.push(scene, 2), self.id_of("scene-" + scene))

    def test_a_try_supersedes_only_one_on_the_same_name(self):
        self.push("approved", 1)
        final = self.hold("approved")
        for version in (1, 2):
            self.push("wip", version)
        first_try = self.hold("wip", "--supersede")
        self.push("alias", 2)
        self.detach("wip", *TINY, "--supersede")
        seen = [(job["scene_name"], job["state"]) for job in map(self.status, (final, first_try))]
        self.assertEqual(seen, [("approved", "paused"), ("wip", "cancelled")])

    def test_a_try_supersedes_only_one_from_the_same_source_file(self):
        first = self.hold(self.source("sh010/lighting.pbrt", 1))
        second = self.hold(self.source("sh020/lighting.pbrt", 2), "--supersede")
        self.assertEqual(self.status(first)["state"], "paused")
        self.detach(self.source("sh010/lighting.pbrt", 3), *TINY, "--supersede")
        self.assertEqual([self.status(job)["state"] for job in (first, second)], ["cancelled", "paused"])
        (self.folder / "current").symlink_to("sh020")
        self.detach("current/lighting.pbrt", *TINY, "--supersede")
        self.assertEqual(self.status(second)["state"], "cancelled")

    def test_a_try_supersedes_only_one_from_the_same_shot_file(self):
        self.push("set", 1)
        for stem in ("a" * 60, "é" * 110):
            day, night = (self.write(f"{stem}_{time}.json", "{}") for time in ("day", "night"))
            job = self.hold("set", "--shot", day)
            self.detach("set", "--shot", night, *TINY, "--supersede")
            self.assertEqual(self.status(job)["state"], "paused")
            self.detach("set", "--shot", day, *TINY, "--supersede")
            self.assertEqual(self.status(job)["state"], "cancelled")

    def test_a_shot_file_goes_by_its_real_path(self):
        self.push("set", 1)
        for folder in ("sq010", "sq020"):
            self.write(f"{folder}/lighting.json", "{}")
        (self.folder / "current").symlink_to("sq020")
        (self.folder / "latest.json").symlink_to("sq020/lighting.json")
        final = self.hold("set", "--shot", "sq010/lighting.json")
        last = self.hold("set", "--shot", "sq020/lighting.json", "--supersede")
        self.farm.kill(self.farm.leader()[0])
        for path in (self.folder / "sq020/lighting.json", "./sq010/../sq020//lighting.json", "current/lighting.json", "latest.json"):
            earlier, last = last, self.hold("set", "--shot", path, "--supersede")
            self.assertEqual(self.status(earlier)["superseded_by"], last)
        self.assertEqual(self.status(final)["state"], "paused")

    def test_a_try_says_what_it_has_cancelled(self):
        self.push("set", 1)
        order = ("set", "--shot", self.write("dusk.json", "{}"))
        again = ("submit", *order, *TINY, "--supersede")
        self.assertIn("Cancelled nothing: you have no earlier try", self.ferry(*again).stderr)
        self.assertRegex(self.ferry(*again).stderr, r"Cancelled nothing: job \d+, your previous try, had ended")
        job = self.hold(*order)
        for _ in "12":
            said = self.ferry(*again, "--detach", "--request-key", "once")
            self.assertIn(f"Cancelled job {job}, your previous try of dusk.json", said.stderr)
            self.assertEqual(int(said.stdout), self.status(job)["superseded_by"])

    def test_a_shot_with_no_path_is_nobodys_previous_try(self):
        self.push("set", 1)
        endless = {"resolution": [512, 512], "spp": 60000}
        piped = [FERRY, "submit", "set", "--shot", "/dev/stdin", "--supersede", "--detach", "--farm", self.farm.file]
        spared = [int(subprocess.check_output(piped, input=json.dumps(endless | {"seed": seed}), text=True, stderr=subprocess.DEVNULL)) for seed in (1, 2)]
        farm = ferry.Farm(self.farm.file)
        plain = farm.submit("set", changes=endless, artist="ann").number
        spared.append(farm.submit("set", changes=endless | {"camera": {"fov": 10}}, artist="ann").number)
        self.detach("set", *TINY, "--supersede", "--artist", "ann")
        self.assertEqual([self.status(job)["state"] == "cancelled" for job in (plain, *spared)], [True, False, False, False])

    def test_nor_is_one_that_came_through_a_named_pipe(self):
        self.push("set", 1)
        os.mkfifo(pipe := self.folder / "shot.json")
        jobs = []
        with concurrent.futures.ThreadPoolExecutor() as writers:
            for seed in (1, 2):
                writers.submit(pipe.write_text, json.dumps({"resolution": [512, 512], "spp": 60000, "seed": seed}))
                jobs.append(self.detach("set", "--shot", pipe, "--supersede"))
        self.assertNotIn("cancelled", [self.status(job)["state"] for job in jobs])

    def test_a_try_supersedes_only_one_at_the_same_time(self):
        shot = self.write("pan.json", '{"camera": {"fov": {"keys": {"1": 20, "50": 60}}}}')
        order = self.source("set.pbrt", 1), "--shot", shot, "--supersede", "--time"
        jobs = [self.hold(*order, frame) for frame in (1, 50, 50)]
        self.assertEqual([self.status(job)["state"] for job in jobs], ["paused", "cancelled", "paused"])

    def test_a_full_queue_lets_a_try_replace_another(self):
        self.give_coordinators("--queue", 4)
        self.push("set", 1)
        for artist in ("ann", "ann", "bob", "cy"):
            self.hold("set", "--artist", artist)
        self.hold("set", "--artist", "ann", "--supersede")
        self.ferry("submit", "set", *TINY, "--artist", "ann", "--detach", expect=75)


class OthersScenes(LibraryTest):
    def test_an_artist_can_neither_rename_nor_remove_what_another_has_pushed(self):
        farm = self.start_farm(2, secure=True)
        for name in ("ann", "bob"):
            self.ferry("token", "issue", name, "--secrets", farm.folder / "secrets", "-o", f"{name}.json")
        ann, bob = ("--farm", "ann.json"), ("--farm", "bob.json")
        older = self.push("box", 1, *bob)
        draft = self.detach("box", *TINY, *bob)
        self.ferry("wait", draft, "-o", "draft.exr")
        self.push("box", 2, *bob)
        self.push("mine", 1, *ann)
        farm.kill(farm.leader()[0])
        self.ferry("remove", "mine", *ann)
        self.assertIn(("bob/box", older, False), [(s["name"], s["id"], s["removed"]) for s in self.scenes()])
        self.ferry("refine", draft, "--spp", 2, "--detach", *bob)

        own = self.push("mine", 3, *ann)
        self.ferry("remove", "mine", *ann)
        wait_until(lambda: own not in [scene["id"] for scene in self.scenes()], "her own scene to go")

    def test_an_artist_cannot_remove_a_scene_that_another_has_submitted_from_a_file(self):
        farm = self.start_farm(2, secure=True)
        for name in ("ann", "bob"):
            self.ferry("token", "issue", name, "--secrets", farm.folder / "secrets", "-o", f"{name}.json")
        ann, bob = ("--farm", "ann.json"), ("--farm", "bob.json")
        self.push("mine", 1, *ann)
        draft = self.detach(self.source("box.pbrt", 1), *TINY, *bob)
        self.ferry("wait", draft, "-o", "draft.exr")
        self.ferry("remove", "mine", *ann)
        self.ferry("refine", draft, "--spp", 2, "--detach", *bob)

    def test_a_short_name_finds_a_removed_scene_whose_images_are_to_go(self):
        farm = self.start_farm(2, secure=True)
        self.ferry("token", "issue", "ann", "--secrets", farm.folder / "secrets", "-o", "ann.json")
        ann = ("--farm", "ann.json")
        self.push("mine", 1, *ann)
        self.ferry("submit", "mine", *TINY, *ann)
        self.ferry("remove", "mine", *ann)
        self.ferry("remove", "mine", "--images", *ann)
        wait_until(lambda: not self.scenes(), "the scene to go")

    def test_a_removal_by_a_short_name_outlasts_the_loss_of_any_answer(self):
        farm = self.start_farm(2, secure=True)
        self.ferry("token", "issue", "ann", "--secrets", farm.folder / "secrets", "-o", "ann.json")
        host, port = farm.leader()[1].removeprefix("https://").split(":")

        class Relay(socketserver.BaseRequestHandler):
            def handle(self):
                with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as far:
                    other = {self.request: far, far: self.request}
                    while data := (end := select.select(other, [], [])[0][0]).recv(1 << 16):
                        if end is far and next(answers) == lost:
                            return
                        other[end].sendall(data)

        server = self.enterContext(socketserver.ThreadingTCPServer((host, 0), Relay))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        relayed = {"coordinators": [f"https://{host}:{server.server_address[1]}"]}
        self.write("relayed.json", json.dumps(json.loads((self.folder / "ann.json").read_text()) | relayed))
        for lost in range(12):
            answers = itertools.count()
            self.push("mine", 1 + lost, "--farm", "ann.json")
            self.ferry("remove", "mine", "--farm", "relayed.json", "--patience", 300)
            self.assertIsNone(self.id_of("ann/mine"))

    def test_an_artist_cannot_upload_what_would_fill_the_disks(self):
        farm = self.start_farm(2, secure=True)
        self.ferry("token", "issue", "ann", "--secrets", farm.folder / "secrets", "-o", "ann.json")
        free = self.status()["workers"][0]["free_bytes"]
        farm.record["token"] = json.loads((self.folder / "ann.json").read_text())["token"]
        chunks = [{"blob": {"id": f"{number:032x}", "bytes": free // 10}, "data": "AA=="} for number in range(1, 20)]
        answers = [self.call("/v1/blobs", {"chunk": chunk})[0] for chunk in chunks]
        self.assertEqual((answers[0], answers[-1]), (200, 429))
        self.push("set", 1)


class LostAnswers(LibraryTest):
    @contextlib.contextmanager
    def relay(self, is_lost, before_a_post=lambda: None):
        """Gives the options that reach the leader through a relay. It drops the connection, in place
        of answering, after the first POST for which `is_lost()` is true."""
        test, lost, one_post_at_a_time = self, [], threading.Lock()

        class Relay(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                headers = {key: value for key, value in self.headers.items() if key.lower() != "host"}
                leader = test.farm.leader()[1].removeprefix("http://")
                try:
                    with contextlib.closing(http.client.HTTPConnection(leader)) as link:
                        link.request(self.command, self.path, body or None, headers)
                        response = link.getresponse()
                        answer = response.read()
                    if self.command == "POST" and not lost and is_lost():
                        lost.append(self.path)
                        raise ConnectionAbortedError
                    self.send_response(response.status)
                    self.send_header("Content-Length", len(answer))
                    self.end_headers()
                    self.wfile.write(answer)
                except (OSError, http.client.HTTPException):
                    self.close_connection = True

            def do_POST(self):
                with one_post_at_a_time:
                    before_a_post()
                    self.do_GET()

            def log_message(self, *_):
                pass

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            yield "--farm", f"http://127.0.0.1:{server.server_port}"
            server.shutdown()
        self.assertTrue(lost)

    def lose_the_answer(self, command, has_acted, meanwhile):
        """Once the command has acted, and before it can ask again, `meanwhile` runs and the leader changes."""

        def is_lost():
            if not has_acted():
                return False
            meanwhile()
            leader = self.farm.leader()[0]
            self.farm.kill(leader)
            self.farm.restart(leader)
            return True

        with self.relay(is_lost) as farm:
            self.ferry(*command, *farm, "--patience", 300)

    def setUp(self):
        super().setUp()
        self.start_farm(2)
        self.new = self.push("set", 2)

    def test_a_repeated_removal_leaves_a_later_push(self):
        self.lose_the_answer(["remove", "set"], lambda: not self.id_of("set"), lambda: self.push("set", 2))
        self.assertEqual(self.id_of("set"), self.new)

    def test_a_repeated_push_leaves_a_later_push(self):
        command = ["push", self.source("old/set.pbrt", 1)]
        self.lose_the_answer(command, lambda: self.id_of("set") != self.new, lambda: self.push("set", 2))
        self.assertEqual(self.id_of("set"), self.new)

    def test_a_repeated_tidy_leaves_a_later_older_version(self):
        kept = self.push("set", 3)
        self.detach(self.new, *TINY)
        self.detach(kept, *TINY)
        removed = lambda: [scene["id"] for scene in self.scenes() if scene["removed"]]
        self.lose_the_answer(["remove", "--unused"], removed, lambda: self.push("set", 4))
        self.assertEqual(removed(), [self.new])

    def test_a_removed_scenes_shot_is_not_given_to_the_next_scene_of_its_name(self):
        first = self.detach("set", *TINY)
        self.ferry("remove", "set")
        with self.relay(lambda: True, before_a_post=lambda: self.push("set", 3)) as farm:
            self.assert_fails(["submit", "set", *TINY, "--request-key", "fresh", "--detach", *farm], "no scene 'set'")
        self.assertEqual(self.job_numbers(), [first])

    def submit_while(self, remove):
        """Between the push and the job, another scene takes the name, and `remove` gets the id."""

        def meanwhile():
            pushed = self.id_of("set")
            self.ferry("push", self.source("other/set.pbrt", 2))
            remove(pushed)

        command = ["submit", self.source("set.pbrt", 1), *TINY, "-o", "submitted.exr"]
        self.lose_the_answer(command, lambda: self.id_of("set") != self.new, meanwhile)
        self.assert_same_image("submitted.exr", self.reference("set.pbrt", *TINY))

    def test_a_tidy_leaves_a_scene_that_has_just_been_pushed_for_a_job(self):
        left = []

        def tidy(_):
            self.ferry("remove", "--unused")
            left.extend(scene["id"] for scene in self.scenes() if not scene["removed"])

        self.submit_while(tidy)
        self.assertEqual(len(left), 2)

    def test_a_submit_pushes_its_scene_again_if_that_is_removed_before_the_job(self):
        self.submit_while(lambda pushed: self.ferry("remove", pushed))


class Room(LibraryTest):
    def test_a_full_library_refuses_for_now_and_old_jobs_give_way(self):
        self.start_farm(2)
        self.give_coordinators("--keep-images", 1, "--keep-unused", 60, "--library-memory", "1KB")
        jobs = []
        for version in range(1, 10):
            done = self.ferry("submit", self.source("set.pbrt", version), *TINY, "--detach", expect=None)
            if done.returncode != 0:
                break
            jobs.append(int(done.stdout))
        self.assertEqual(done.returncode, 75, done.stderr)
        self.assertIn("--library-memory", done.stderr)
        self.ferry("remove", "--unused")
        wait_until(lambda: self.ferry("push", "set.pbrt", expect=None).returncode == 0, "room")
        self.assertIn("expired", self.ferry("status", jobs[0], expect=2).stderr)
        self.ferry("status", jobs[-1])

    def test_an_image_is_refused_with_a_size_that_is_not_its_own(self):
        self.start_farm(2)
        self.push("set", 1)
        self.write("sky.pfm", b"PF\n2 1\n-1\n" + bytes(24))
        shot = self.shot_of("set") | {"lights": [{"type": "environment", "image": "sky.pfm"}]}
        job = self.detach("set", "--shot", self.write("sky.json", json.dumps(shot)))
        [sky] = self.call(f"/v1/jobs/{job}")[1]["images"]
        shot["lights"][0]["image"] = "blob:" + sky["id"]
        for error, status in ((-1, 400), (10**6, 400), (0, 200)):
            image = {"id": sky["id"], "bytes": int(sky["bytes"]) + error}
            request = {"request_key": str(error), "scene": "set", "shot": json.dumps(shot), "images": [image]}
            self.assertEqual(self.call("/v1/jobs", request)[0], status)
