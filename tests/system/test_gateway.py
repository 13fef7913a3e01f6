"""Bulk data goes through any coordinator's gateway."""

import base64
import json
import signal
import urllib.error

from farm import FarmTest
from local_farm import wait_until

FRAME = ("--resolution", "96x64", "--spp", 4)


class Gateway(FarmTest):
    def setUp(self):
        super().setUp()
        self.start_farm(2, secure=True)
        self.ferry("submit", self.make_harbor(), *FRAME, "-o", "first.exr")
        self.leader, self.leader_url = self.farm.leader()
        coordinators = zip(self.farm.processes("coordinator"), self.farm.record["coordinators"])
        ((self.standby, self.standby_url),) = (c for c in coordinators if c[1] != self.leader_url)

    def get(self, url):
        try:
            with self.farm.open(url, timeout=60) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    def test_a_standby_gives_the_same_pixels_and_refusals_as_the_leader(self):
        self.assertEqual(self.get(self.standby_url + "/v1/jobs/1")[0], 503)
        for path, status in {
            "1/tiles?tiles=5": 200,
            "1/proofs?tiles=2&step=2": 200,
            "1/bands/1": 200,
            "1/tiles?tiles=6": 400,
            "2/tiles?tiles=0": 404,
        }.items():
            answer = self.get(f"{self.standby_url}/v1/jobs/{path}")
            self.assertEqual(answer[0], status)
            self.assertEqual(answer, self.get(f"{self.leader_url}/v1/jobs/{path}"))

    def test_a_standby_carries_a_blob_both_ways(self):
        def post(path, body):
            with self.farm.open(self.standby_url + path, json.dumps(body).encode()) as answer:
                return json.load(answer)

        self.make_harbor("other", "20MB", "--seed", 2)
        file = min((self.folder / "other").glob("blobs/*/*"), key=lambda path: path.stat().st_size)
        blob = {"id": file.name, "bytes": file.stat().st_size}
        data = base64.b64encode(file.read_bytes()).decode()
        post("/v1/blobs", {"chunk": {"blob": blob, "data": data}})
        self.assertEqual(post("/v1/blobs/download", {"blob": blob})["data"], data)

    def test_a_frozen_standby_holds_up_no_image(self):
        self.farm.signal(self.standby, signal.SIGSTOP)
        self.addCleanup(self.farm.signal, self.standby, signal.SIGCONT)
        self.assert_farm_renders(("baked", *FRAME), "first.exr")

    def test_a_gateway_follows_the_leader_through_an_election(self):
        tiles = "/v1/jobs/1/tiles?tiles=0"
        before = self.get(self.standby_url + tiles)
        self.farm.kill(self.leader)
        self.farm.leader()
        self.farm.restart(self.leader)
        for url in (self.standby_url, self.leader_url):

            def answers(url=url):
                try:
                    return self.get(url + tiles) == before
                except OSError:
                    return False

            wait_until(answers, f"the tile from {url}")
