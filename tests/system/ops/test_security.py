"""Who may do what on a farm with secrets, and that no farm is open to a network without them."""

import contextlib
import ctypes
import json
import os
import pathlib
import shutil
import ssl
import subprocess
import sys
import urllib.error
import urllib.parse
import urllib.request

from farm import FarmTest
from harness import FERRY, FerryTest, read_exr
from local_farm import wait_until
from namespaces import INSIDE, OUTSIDE, cabled_pair

DRAFT = ("--shot", "waterfront", "--resolution", "32x18", "--spp", 1)
ENDLESS = ("--shot", "waterfront", "--resolution", "320x180", "--spp", 60000)
FRAME = ("--shot", "waterfront", "--resolution", "160x90", "--spp", 64)


class Refusals(FerryTest):
    def test_no_port_is_opened_to_other_machines_without_secrets(self):
        worker = ["worker", "--data-dir", "w", "--coordinators", "c:1"]
        coordinator = ["coordinator", "--etcd", "http://127.0.0.1:1"]
        etcd = ["etcd", "--name", "a", "--data-dir", "e", "--members"]
        for command in (
            [*worker, "--listen", "0.0.0.0:7410"],
            [*coordinator, "--listen", "[::]:7400"],
            [*coordinator, "--http", "render7:7480"],
            [*etcd, "a=10.0.0.1:1:2,b=10.0.0.2:1:2,c=10.0.0.3:1:2"],
            [*etcd, "a=127.0.0.1:1:2,b=h:1:2,c=i:1:2", "--listen-client-urls", "http://0.0.0.0:2"],
        ):
            self.assert_fails(command, "ferry secrets", "--secrets")

    def test_secrets_are_private_and_only_the_certificate_is_ever_replaced(self):
        def contents():
            return {path.name: path.read_bytes() for path in (self.folder / "s").iterdir()}

        self.assert_fails(["secrets", "s", "--hosts", "c1:7480"], "c1:7480")
        self.ferry("secrets", "s", "--hosts", "c1")
        issue = ["token", "issue", "ann", "--secrets", "s", "-o", "ann.json", "--farm"]
        self.assert_fails([*issue, "http://c1:7480"], "https")
        self.ferry(*issue, "https://c1:7480")
        for name in ("s", "s/farm.key", "s/ca.key", "s/server.key", "ann.json"):
            self.assertEqual((self.folder / name).stat().st_mode & 0o077, 0, name)
        self.assertEqual(
            self.ferry("token", "list", "--secrets", "s").stdout.split(), ["artist", "ann"]
        )

        coordinator = [
            "coordinator",
            "--secrets",
            "s",
            "--etcd",
            "https://c1:1",
            "--advertise",
            "c2",
        ]
        self.assert_fails(coordinator, "server.pem", "c2", "--hosts")
        before = contents()
        self.ferry("secrets", "s", "--hosts", "c1,c2")
        changed = {name for name, content in contents().items() if content != before[name]}
        self.assertEqual(changed, {"server.pem", "server.key", "etcd-client.pem"})
        (self.folder / "s/farm.key").chmod(0o644)
        self.assert_fails(coordinator, "farm.key", "chmod")

    def test_files_that_root_replaces_stay_readable_by_the_farms_user(self):
        if os.geteuid() != 0:
            self.skipTest("only root can give a file away")
        self.ferry("secrets", "s", "--hosts", "c1")
        self.ferry("token", "issue", "ann", "--secrets", "s", "-o", "ann.json", "--farm", "https://c1:7480")
        files = sorted((self.folder / "s").iterdir())
        for file in files:
            os.chown(file, 1234, 5678)

        def access():
            return {file.name: (file.stat().st_uid, file.stat().st_gid, file.stat().st_mode) for file in files}

        before = access()
        self.ferry("token", "revoke", "ann", "--secrets", "s", umask=0o077)
        self.ferry("secrets", "s", "--hosts", "c1,c2", umask=0o077)
        self.assertEqual(access(), before)


class Tokens(FarmTest):
    processors = 3

    def setUp(self):
        super().setUp()
        self.start_farm(2, secure=True)
        self.secrets = self.farm.folder / "secrets"
        self.ann, self.bob = self.admit("ann"), self.admit("bob")
        self.ferry("push", self.make_harbor("baked", "10MB"))

    def admit(self, name, *options):
        self.ferry(
            "token", "issue", name, "--secrets", self.secrets, "-o", f"{name}.json", *options
        )
        return ("--farm", f"{name}.json")

    def test_a_viewer_fetches_a_cryptomatte_with_its_names(self):
        job = self.detach("harbor", *DRAFT, "--aovs", "cryptomatte")
        self.ferry("wait", job, "-o", "operators.exr")
        self.ferry("wait", job, "-o", "viewers.exr", *self.admit("eve", "--role", "viewer"))
        self.assert_same_image("viewers.exr", "operators.exr")
        operators, viewers = (read_exr(self.folder / f"{who}.exr").attributes for who in ("operators", "viewers"))
        self.assertTrue(any(name.endswith("/manifest") for name in viewers))
        self.assertEqual(viewers, operators)

    def test_a_viewer_fetches_a_cryptomatte_that_is_too_wide_for_a_band(self):
        layers = "cryptomatte,albedo,normal,depth,position,diffuse,specular,emission"
        job = self.detach("harbor", "--resolution", "12288x32", "--spp", 1, "--bounces", 0, "--aovs", layers)
        self.ferry("wait", job, "-o", "viewers.exr", *self.admit("eve", "--role", "viewer"))
        self.assertTrue(any(name.endswith("/manifest") for name in read_exr(self.folder / "viewers.exr").attributes))

    def test_artists_change_only_what_is_their_own_under_any_leader(self):
        order = ("harbor", *ENDLESS, "--request-key", "same", "--artist", "ann")
        anns, bobs = self.detach(*order, *self.ann), self.detach(*order, *self.bob)
        self.assertEqual(
            [self.status(job, *self.ann)["artist"] for job in (anns, bobs)], ["ann", "bob"]
        )
        viewer = self.admit("eve", "--role", "viewer")
        self.assert_fails(["submit", "harbor", *DRAFT, "--detach", *viewer], "viewer")
        self.assert_fails(["cancel", anns, *self.bob], "ann's")

        self.farm.kill(self.farm.leader()[0])
        self.assertEqual(self.detach(*order, *self.ann), anns)
        self.assert_fails(["cancel", anns, *self.bob], "ann's")
        self.assertIn(self.status(anns, *viewer)["state"], ("queued", "running"))
        self.ferry("cancel", anns, *self.ann)
        self.ferry("cancel", bobs)

        self.ferry(
            "push", self.make_harbor("other", "10MB", "--seed", 2), "--name", "harbor", *self.bob
        )
        farms, own = (
            self.status(self.detach("harbor", *DRAFT, *who))["scene"]
            for who in (self.ann, self.bob)
        )
        self.assertEqual(farms, self.status(anns)["scene"])
        self.assertNotEqual(own, farms)
        self.assertEqual(self.status(self.detach("bob/harbor", *DRAFT, *self.ann))["scene"], own)

        self.ferry("token", "revoke", "bob", "--secrets", self.secrets)
        self.assert_fails(["status", *self.bob], "revoked")
        self.farm.up()
        self.assert_fails(["status", *self.bob], "revoked")
        self.ferry("status", *self.ann)
        token = json.loads((self.folder / "ann.json").read_text())["token"]
        for folder, _, names in os.walk(self.farm.folder):
            for path in (pathlib.Path(folder, name) for name in names):
                with contextlib.suppress(FileNotFoundError):  # The farm has just deleted it.
                    self.assertFalse(token[6:].encode() in path.read_bytes(), path)

    def test_artists_pause_reprioritise_and_supersede_only_their_own_jobs(self):
        job = self.detach("harbor", *ENDLESS, *self.ann)
        for change in (["pause", job], ["resume", job], ["priority", job, 3]):
            before = self.status(job)
            self.assert_fails([*change, *self.bob], "ann's")
            after = self.status(job)
            for field in ("version", "priority", "paused_by_request"):
                self.assertEqual(after[field], before[field])
            self.ferry(*change, *self.ann)

        self.detach("harbor", *DRAFT, "--supersede", "--artist", "ann", *self.bob)
        order = {"request_key": "k", "artist": "ann", "scene": "harbor", "supersedes": job}
        with self.assertRaises(urllib.error.HTTPError) as refused:
            self.farm.open(self.farm.leader()[1] + "/v1/jobs", json.dumps(order).encode())
        with refused.exception as answer:
            self.assertIn("ann's", json.load(answer)["message"])
        self.assertEqual(self.status(job)["superseded_by"], 0)
        successor = self.detach("harbor", *DRAFT, "--supersede", *self.ann)
        self.assertEqual(self.status(job)["superseded_by"], successor)

    def test_artists_remove_only_their_own_scenes_and_images(self):
        self.ferry(
            "push", self.make_harbor("other", "10MB", "--seed", 2), "--name", "mine", *self.bob
        )
        anns = self.detach("bob/mine", *DRAFT, *self.ann)
        self.ferry("wait", anns, "-o", "ann.exr")
        for scene in ("harbor", "bob/mine", self.status(anns)["scene"]):
            self.assert_fails(["remove", scene, *self.ann], "operator")
        self.assert_fails(["remove", "--unused", *self.bob], "role artist")
        self.assertIn(f"job {anns}", self.ferry("remove", "mine", "--images", *self.bob).stderr)
        self.assertEqual(self.status(anns)["state"], "done")

    def test_an_operator_who_was_an_artist_gets_the_scene_that_they_pushed_last(self):
        self.ferry("push", self.make_harbor("other", "10MB", "--seed", 2), "--name", "harbor", *self.ann)
        self.ferry("token", "issue", "ann", "--role", "operator", "--secrets", self.secrets, "-o", "promoted.json")
        promoted = ("--farm", "promoted.json")
        self.ferry("push", "baked", "--name", "harbor", *promoted)
        plain, anns, operators = (
            self.status(self.detach("harbor", *DRAFT, *who))["scene"] for who in ((), self.ann, promoted)
        )
        self.assertNotEqual(anns, plain)
        self.assertEqual(operators, plain)

    def test_a_file_that_an_artist_once_submitted_does_not_hide_the_name_that_is_pushed_later(self):
        tiny = ("--resolution", "8x8", "--spp", 1)
        (self.folder / "quay.pbrt").write_text('WorldBegin LightSource "infinite" Shape "sphere"')
        tried = self.status(self.detach("quay.pbrt", *tiny, *self.ann))["scene"]
        self.ferry("push", "baked", "--name", "quay")
        plain, anns = (self.status(self.detach("quay", *tiny, *who))["scene"] for who in ((), self.ann))
        self.assertNotEqual(plain, tried)
        self.assertEqual(anns, plain)

    def test_etcd_and_its_lobby_answer_only_the_farms_certificate(self):
        def answers(url, certified):
            context = ssl.create_default_context(cafile=self.secrets / "ca.pem")
            if certified:
                context.load_cert_chain(self.secrets / "server.pem", self.secrets / "server.key")
            handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
            try:
                with urllib.request.build_opener(*handlers).open(url, timeout=30):
                    return True
            except OSError:
                return False

        def check(option, path):
            url = member["command"][member["command"].index(option) + 1] + path
            wait_until(lambda: answers(url, True), url)
            self.assertFalse(answers(url, False))
            self.assertFalse(answers(url.replace("https", "http"), False))

        member, *others = self.farm.processes("etcd")
        check("--listen-client-urls", "/version")
        check("--listen-peer-urls", "/version")
        for one in (member, *others):
            self.farm.kill(one)
        shutil.rmtree(member["data_dir"])
        self.farm.restart(member)
        check("--listen-client-urls", "/ferry/log-end")
        for other in others:
            self.farm.restart(other)
        wait_until(
            lambda: answers(self.status("--patience", 300)["etcd"][0]["url"] + "/health", True),
            "its return",
        )


class Paths(FarmTest):
    processors = 3

    def test_no_server_opens_a_file_that_a_request_names(self):
        self.start_farm(2)
        self.ferry("push", self.make_harbor("baked", "10MB"))
        bait = self.write("bait/sky.exr", "not for the farm")
        libc = ctypes.CDLL(None)
        opened = self.enterContext(open(libc.inotify_init1(os.O_NONBLOCK), "rb", buffering=0))
        libc.inotify_add_watch(opened.fileno(), bytes(bait.parent), 0xFFF)

        def ask(route, body=None):
            data = None if body is None else json.dumps(body).encode()
            try:
                with self.farm.open(self.farm.leader()[1] + route, data, timeout=60) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as refusal:
                return json.load(refusal)

        shot = json.loads(ask("/v1/scenes/harbor")["shots"][0]["json"]) | {
            "spp": 1,
            "resolution": [32, 18],
        }
        index = {"id": ask("/v1/scenes/harbor")["id"]}
        for path in (str(bait), "../" * 20 + str(bait)):
            blob = {"id": path, "bytes": 1}
            order = {
                "request_key": path,
                "artist": path,
                "scene": "harbor",
                "shot": json.dumps(shot),
            }
            lit = json.dumps(shot | {"lights": [{"type": "environment", "image": path}]})
            for route, body, complaint in (
                ("/v1/jobs", order | {"shot": lit, "images": [blob]}, "sky.exr"),
                ("/v1/jobs", order | {"shot": path}, "the shot"),
                ("/v1/jobs", order | {"scene": path}, "no scene"),
                ("/v1/scenes", {"name": "x", "index": blob}, "id"),
                ("/v1/blobs", {"chunk": {"blob": blob, "data": "AA=="}}, "id"),
                ("/v1/scenes/" + urllib.parse.quote(path, safe=""), None, "no scene"),
                ("/" + path, None, "no such route"),
            ):
                self.assertIn(complaint, ask(route, body)["message"], body)
            self.assertTrue(ask("/v1/scenes", {"name": path, "index": index})["scene"]["held"])
            self.ferry(
                "wait", ask("/v1/jobs", order | {"scene": path})["job"]["job"], "-o", "out.exr"
            )
        self.assertIsNone(opened.read(4096))
        bait.read_bytes()
        self.assertTrue(opened.read(4096), "the trap does not work")


class OffLoopback(FarmTest):
    """The farm is set up as docs/security.md says. Its client and one worker are across a cable."""

    processors = 4
    nodes = [f"{host}:7400" for host in INSIDE[:2]]
    urls = [f"https://{host}:7480" for host in INSIDE[:2]]

    def start(self, *arguments, within=None, program=FERRY, **options):
        first, *prefix = (within or self.outside).prefix
        environment = os.environ | {"FERRY_FARM": "ann.json"}
        return super().start(
            *prefix, program, *arguments, program=first, env=environment, **options
        )

    def start_node(self, name, *arguments, within=None, secrets="secrets"):
        log = self.enterContext(open(self.folder / f"{name}.log", "w"))
        options = ("--name", name, "--secrets", secrets)
        return self.start(
            *arguments, *options, within=within or self.inside, stdout=log, stderr=log
        )

    def start_worker(self, name, address, **how):
        options = ("--listen", address, "--coordinators", ",".join(self.nodes), "--domain", name)
        return self.start_node(
            name, "worker", *options, "--data-dir", name, "--memory", "96MB", "--threads", 1, **how
        )

    def start_control(self):
        members = ",".join(f"e{i}={host}:2380:2379" for i, host in enumerate(INSIDE))
        for i, host in enumerate(INSIDE):
            etcd = ["etcd", "--data-dir", f"e{i}", "--members", members]
            etcd += [
                "--listen-peer-urls",
                f"https://{host}:2380",
                "--listen-client-urls",
                f"https://{host}:2379",
            ]
            self.assertEqual(self.start_node(f"e{i}", *etcd, "--init").wait(), 0)
            self.start_node(f"e{i}", *etcd)
        etcd = ("--etcd", ",".join(f"https://{host}:2379" for host in INSIDE))
        for i, node in enumerate(self.nodes):
            self.start_node(
                f"c{i}",
                "coordinator",
                "--listen",
                node,
                "--http",
                f"{INSIDE[i]}:7480",
                *etcd,
                "--replicas",
                "off",
            )

    def test_a_frame_is_exact_among_strangers_and_a_worker_with_another_key_never_joins(self):
        self.inside, self.outside = cabled_pair(self)
        self.ferry("secrets", "secrets", "--hosts", ",".join(INSIDE))
        self.ferry("secrets", "others", "--hosts", "elsewhere")
        self.ferry(
            "token",
            "issue",
            "ann",
            "--secrets",
            "secrets",
            "--farm",
            ",".join(self.urls),
            "-o",
            "ann.json",
        )
        (self.folder / "key").mkdir()
        shutil.copy(self.folder / "secrets/farm.key", self.folder / "key")
        self.start_control()
        self.start_worker("intruder", f"{OUTSIDE[0]}:7411", within=self.outside, secrets="others")
        addresses = [f"{host}:7410" for host in INSIDE[:2]]
        workers = [
            self.start_worker(f"w{i}", one, secrets="key") for i, one in enumerate(addresses)
        ]
        self.status("--patience", 300)

        targets = addresses + self.nodes + [f"{host}:7480" for host in INSIDE[:2]]
        targets += [f"{host}:{port}" for host in INSIDE for port in (2379, 2380)]
        script = pathlib.Path(__file__).parents[1] / "strangers.py"
        strangers = self.start(
            script, OUTSIDE[1], *targets, program=sys.executable, stdin=subprocess.PIPE
        )
        self.assertEqual(strangers.stdout.readline(), "full\n")
        self.start_worker("w2", f"{OUTSIDE[0]}:7410", within=self.outside, secrets="key")
        wait_until(
            lambda: sum(worker["up"] for worker in self.status()["workers"]) >= 3, "the workers"
        )

        scene = self.make_harbor()
        stats = self.assert_farm_renders((scene, *FRAME), self.reference(scene, *FRAME))
        self.assertGreater(stats["hops"], 0)
        self.assert_memory_under(stats["peak_worker_bytes"], 96e6)
        self.assertIsNone(strangers.poll())
        for worker in workers:
            self.assertLess(len(os.listdir(f"/proc/{worker.pid}/fd")), 200)
        self.assertEqual(
            sorted(worker["name"] for worker in self.status()["workers"]), ["w0", "w1", "w2"]
        )
        self.assertIn("farm.key", (self.folder / "intruder.log").read_text())
