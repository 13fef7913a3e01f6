"""Revocations reach every coordinator, and what an artist or a working folder supplies gives nobody orders."""

import contextlib
import json
import os
import select
import shutil
import socket
import socketserver
import ssl
import stat
import subprocess
import sys
import threading
import urllib.error
import urllib.request

from farm import FarmTest
from harness import ROOT, FerryTest
from local_farm import HTTP, wait_until


class Revocations(FarmTest):
    def test_a_coordinator_whose_file_is_old_or_hangs_refuses_what_another_has_seen_revoked(self):
        self.start_farm(1, secure=True)
        secrets = self.farm.folder / "secrets"
        for name in ("ann", "bob", "eve"):
            self.ferry("token", "issue", name, "--secrets", secrets, "-o", f"{name}.json")
        own = shutil.copytree(secrets, self.folder / "own")
        stale = self.farm.processes("coordinator")[0]
        url = self.farm.record["coordinators"][0]
        self.farm.kill(stale)
        stale["command"][stale["command"].index("--secrets") + 1] = str(own)
        self.farm.restart(stale)
        self.addCleanup(self.farm.kill, stale)

        tls = ssl.create_default_context(cadata=self.farm.record["ca"])
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        browser = urllib.request.build_opener(*handlers)

        def status_for(name):
            token = json.loads((self.folder / f"{name}.json").read_text())["token"]
            request = urllib.request.Request(f"{url}/v1/coordinator")
            request.add_header("Authorization", f"Bearer {token}")
            try:
                return browser.open(request).status
            except urllib.error.HTTPError as error:
                return error.code
            except OSError:
                return None

        wait_until(lambda: status_for("ann") == 200, "the coordinator to start")
        self.ferry("token", "revoke", "ann", "--secrets", secrets)
        wait_until(lambda: status_for("ann") == 401, "the revocation to pass an old file", 60)
        os.mkfifo(own / "hung")
        os.replace(own / "hung", own / "tokens")
        self.ferry("token", "revoke", "bob", "--secrets", secrets)
        wait_until(lambda: status_for("bob") == 401, "the revocation to pass a hung disk", 60)
        self.assertEqual(status_for("eve"), 200)

    def test_a_standby_that_is_cut_off_from_etcd_stops_serving(self):
        """It could not learn of a revocation."""
        self.start_farm(1, secure=True)
        self.ferry("submit", self.make_harbor(), "--resolution", "8x8", "--spp", 1)
        (job,) = self.job_numbers()
        standby, url = self.farm.processes("coordinator")[0], self.farm.record["coordinators"][0]
        self.farm.kill(standby)
        self.farm.leader()
        cut = threading.Event()
        self.addCleanup(cut.set)
        place = standby["command"].index("--etcd") + 1
        members = standby["command"][place].split(",")
        standby["command"][place] = ",".join(self.relay_to(member, cut) for member in members)
        self.farm.restart(standby)
        self.addCleanup(self.farm.kill, standby)

        def refusal():
            try:
                self.farm.open(f"{url}/v1/jobs/{job}/bands/0", timeout=60).close()
                return ""
            except urllib.error.HTTPError as error:
                return error.read().decode()
            except OSError as error:
                return str(error)

        wait_until(lambda: not refusal(), "the standby to serve")
        cut.set()
        wait_until(lambda: "lost touch with etcd" in refusal(), "the standby to refuse", 60)

    def relay_to(self, url, cut):
        """Returns a URL that leads to that one until `cut` is set."""
        host, port = url.removeprefix("https://").split(":")

        class Relay(socketserver.BaseRequestHandler):
            def handle(self):
                with contextlib.suppress(OSError), socket.create_connection((host, int(port))) as far:
                    other = {self.request: far, far: self.request}
                    while not cut.is_set():
                        for end in select.select(other, [], [], 0.1)[0]:
                            if not (data := end.recv(1 << 16)):
                                return
                            other[end].sendall(data)

        server = socketserver.ThreadingTCPServer((host, 0), Relay)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.socket.close)
        self.addCleanup(server.shutdown)
        return f"https://{host}:{server.server_address[1]}"


class Folders(FarmTest):
    def test_no_other_user_may_look_into_the_workers_of_a_secure_farm(self):
        self.start_farm(1, secure=True)
        (worker,) = self.farm.processes("worker")
        self.assertEqual(stat.S_IMODE(os.stat(worker["data_dir"]).st_mode), 0o700)


class Names(FarmTest):
    def setUp(self):
        super().setUp()
        self.start_farm(1)
        self.url = self.farm.leader()[1]

    def refusal(self, route, body, media_type="application/json"):
        request = urllib.request.Request(self.url + route, body, {"Content-Type": media_type})
        with self.assertRaises(urllib.error.HTTPError) as caught:
            HTTP.open(request)
        return json.load(caught.exception)["message"]

    def test_a_name_with_a_control_character_is_refused(self):
        for field in ("shot_name", "artist"):
            order = {"request_key": "k", "scene": "s", "shot": "{}", field: "a\x1b[2J"}
            self.assertIn("control character", self.refusal("/v1/jobs", json.dumps(order).encode()))

    def test_no_request_makes_a_library_write_past_the_log_where_it_might_block(self):
        self.assert_fails(("submit", os.fsdecode(b"caf\xe9.glb"), "--detach"), "or a scene on the farm")
        for field in range(1, 4):
            self.refusal("/v1/jobs", bytes([field << 3 | 2, 1, 0xE9]), "application/x-protobuf")
        for log in (self.farm.folder / "logs").glob("coordinator*"):
            self.assertNotIn(b"libprotobuf", log.read_bytes())


class Scripts(FerryTest):
    def test_wheels_are_installed_only_by_their_hashes_and_by_nothing_in_the_working_folder(self):
        (self.folder / "tools").mkdir()
        for name in ("install_wheels.sh", "section_entries.awk"):
            shutil.copy(ROOT / "tools" / name, self.folder / "tools")
        self.write("venv.py", "open('ran', 'w')")
        (self.folder / "index").mkdir()
        self.write("index/toy-1-py3-none-any.whl", "")
        self.write("wheels.txt", f"[toy]\ntoy==1\n[hashes]\ntoy==1 sha256:{'0' * 64}\n")
        environment = {"PATH": os.environ["PATH"], "PIP_NO_INDEX": "1", "PIP_FIND_LINKS": "index"}
        done = subprocess.run(
            ["tools/install_wheels.sh", "toy"], cwd=self.folder, env=environment, capture_output=True, text=True
        )
        self.assertFalse((self.folder / "ran").exists())
        self.assertIn("DO NOT MATCH THE HASHES", done.stderr)

    def test_every_pinned_wheel_has_a_hash(self):
        lines = [line.split("#")[0].split() for line in (ROOT / "wheels.txt").read_text().splitlines()]
        pins = [words for words in lines if words and "==" in words[0]]
        self.assertEqual({words[0] for words in pins}, {words[0] for words in pins if len(words) == 2})

    def test_dailies_writes_nothing_outside_its_folder(self):
        self.write(
            "ferry.py",
            "class Error(Exception): pass\n"
            "class Farm:\n"
            "    def scene(self, name): return {'id': name, 'shots': [{'name': '../outside'}]}\n",
        )
        done = subprocess.run(
            [sys.executable, "-B", ROOT / "examples/dailies.py", "scene", self.folder / "out"],
            env={"PYTHONPATH": str(self.folder)},
            capture_output=True,
            text=True,
        )
        self.assertEqual(done.returncode, 2, done.stderr)
        self.assertIn("../outside", done.stderr)
