"""No request or connection may harm a node, or leave a record that harms the next one."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import re
import socket
import subprocess
import sys
import urllib.error
import urllib.request

from farm import FarmTest
from local_farm import HTTP

DRAFT = ("--resolution", "32x32", "--spp", 1)
FRAME = ("--shot", "waterfront", "--resolution", "160x90", "--spp", 256)


def varint(number):
    encoded = b""
    while number >= 128:
        encoded, number = encoded + bytes([number & 127 | 128]), number >> 7
    return encoded + bytes([number])


def field(number, content):
    """A protobuf field of bytes, or a number."""
    if isinstance(content, int):
        return varint(number << 3) + varint(content)
    return varint(number << 3 | 2) + varint(len(content)) + content


def peak_bytes(process):
    status = pathlib.Path(f"/proc/{process['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) << 10


def listening_ports(process):
    """Each HOST:PORT as the kernel has it, so that no port can be left out."""
    folder = pathlib.Path(f"/proc/{process['pid']}")
    files = set()
    for descriptor in (folder / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            files.add(os.readlink(descriptor))
    addresses = set()
    for row in map(str.split, (folder / "net/tcp").read_text().splitlines()):
        if row[3] == "0A" and f"socket:[{row[9]}]" in files:
            host, port = row[1].split(":")
            addresses.add(f"{socket.inet_ntoa(bytes.fromhex(host)[::-1])}:{int(port, 16)}")
    return addresses


class HostileClient(FarmTest):
    def ask(self, path, body=None):
        """Returns the status and the answer, which must be JSON."""
        kind = "application/x-protobuf" if isinstance(body, bytes) else "application/json"
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        request = urllib.request.Request(self.url + path, data, {"Content-Type": kind})
        try:
            with HTTP.open(request, timeout=60) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    def test_the_leader_and_its_successor_go_on(self):
        scene = self.make_harbor()
        self.start_farm(2)
        self.ferry("push", scene)
        self.url = self.farm.leader()[1]
        index = self.ask("/v1/scenes/harbor")[1]["id"]

        submit = {"request_key": "key", "scene": "harbor"}
        wild_chunk = {"blob": {"id": "0" * 32, "bytes": 2**64 - 1}, "offset": 2**63, "data": "AA=="}
        wrong_chunk = {"blob": {"id": "0" * 32, "bytes": 1}, "data": "AA=="}
        light = {"type": "point", "position": [0, 0, 0], "illuminates": ["no such object"]}
        for path, body, status in [
            ("/v1/jobs", submit | {"shot": '{"objects": [{"name": "no such object"}]}'}, 400),
            ("/v1/jobs", submit | {"shot": json.dumps({"lights": [light]})}, 400),
            ("/v1/scenes/%ff%fe", None, 404),
            ("/v1/jobs/0/tiles?tiles=4294967295", None, 404),
            ("/v1/jobs", submit | {"shot": "é"}, 400),
            ("/v1/jobs", submit | {"shot": "[" * 1_000_000}, 400),
            ("/v1/jobs", submit | {"shot": '{"resolution": [65535, 65535]}'}, 400),
            ("/v1/jobs", field(1, b"\xff") + field(2, b"harbor"), 400),
            ("/v1/scenes", {"name": "x", "index": {"id": index, "bytes": 2**60}}, 400),
            ("/v1/bakes", {"geometry_bytes": 2**64 - 1, "new_bytes": 2**64 - 1}, 400),
            ("/v1/blobs", {"chunk": wild_chunk}, 409),
            ("/v1/blobs", {"chunk": wrong_chunk}, 400),
            ("/v1/blobs", {"chunk": wrong_chunk | {"offset": 1}}, 400),
            ("/v1/blobs", {"chunk": wrong_chunk, "worker": 7}, 409),
        ]:
            with self.subTest(path=path, body=str(body)[:80]):
                answer = self.ask(path, body)
                self.assertEqual(answer[0], status, answer)
                self.assertTrue(answer[1]["message"])

        # Its image is no image, and carries an unknown field that is more than etcd would take.
        shot = {"resolution": [8, 8], "lights": [{"type": "environment", "image": f"blob:{index}"}]}
        size = json.loads(self.ferry("info", scene, "--json").stdout)["map_bytes"]
        image = field(1, index.encode()) + field(2, size) + field(15, bytes(4 << 20))
        body = field(1, b"key") + field(2, b"harbor") + field(3, json.dumps(shot).encode())
        status, answer = self.ask("/v1/jobs", body + field(4, image))
        self.assertEqual(status, 200, answer)
        job = answer["job"]["job"]
        self.await_status(job, lambda status: status["state"] == "failed", "the job's failure")

        self.farm.kill(self.farm.leader()[0])
        self.assert_farm_renders(("harbor", *DRAFT), self.reference(scene, *DRAFT))
        self.assertEqual(self.status(job)["state"], "failed")

    def test_a_crowd_fetching_one_image_keeps_its_keeper_under_the_cap(self):
        self.start_farm(1, threads=2, memory="128MB")
        self.ferry("push", self.make_harbor())
        frame = ("--resolution", "256x256", "--spp", 2, "--aovs", "albedo,normal,depth")
        job = self.detach("harbor", *frame)
        self.ferry("wait", job, "-o", "out.exr")
        url = f"{self.farm.leader()[1]}/v1/jobs/{job}/tiles?tiles={','.join(map(str, range(64)))}"

        def fetch(_):
            request = urllib.request.Request(url, headers={"Accept": "application/x-protobuf"})
            with HTTP.open(request, timeout=60) as answer:
                return len(answer.read())

        with concurrent.futures.ThreadPoolExecutor(60) as crowd:
            self.assertGreater(min(crowd.map(fetch, range(240))), 2 << 20)
        self.assertLess(peak_bytes(self.farm.processes("worker")[0]), 128 << 20)


class Siege(FarmTest):
    """Garbage, oversized, slow and very many connections to every port of every node. They begin
    before the frame is submitted and end after it is fetched, so the nodes must also reach each
    other, and the artist the farm, through the crowd."""

    def check(self, secure):
        scene = self.make_harbor()
        reference = self.reference(scene, *FRAME)
        farm = self.start_farm(3, secure=secure)
        self.ferry("push", scene)
        nodes = farm.record["processes"]
        ports = {node["name"]: listening_ports(node) for node in nodes}
        self.assertTrue(all(ports.values()), ports)
        term = self.status()["term"]

        script = pathlib.Path(__file__).parents[1] / "siege.py"
        every_port = set().union(*ports.values())
        siege = self.start(script, *every_port, program=sys.executable, stdin=subprocess.PIPE)
        self.assertRegex(siege.stdout.readline(), r"\d+ connections")
        stats = self.assert_farm_renders(("harbor", *FRAME), reference)
        self.assertEqual((siege.communicate()[1], siege.returncode), ("", 0))

        self.assertEqual(stats["retried_paths"], 0)
        self.assertEqual(self.status()["term"], term)
        self.assertEqual({node["name"]: listening_ports(node) for node in nodes}, ports)
        for coordinator in farm.processes("coordinator"):
            log = pathlib.Path(coordinator["log"]).read_text()
            self.assertNotRegex(log, "is down|cannot reach each other")
            self.assertLess(peak_bytes(coordinator), 256 << 20)
        for worker in farm.processes("worker"):
            self.assertLess(peak_bytes(worker), 128 << 20)


class OpenFarmUnderSiege(Siege):
    processors = 8

    def test(self):
        self.check(secure=False)


class SecureFarmUnderSiege(Siege):
    processors = 8

    def test(self):
        self.check(secure=True)
