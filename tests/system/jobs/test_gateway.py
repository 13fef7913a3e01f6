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
        (self.job,) = self.job_numbers()
        self.leader, self.leader_url = self.farm.leader()
        coordinators = zip(self.farm.processes("coordinator"), self.farm.record["coordinators"])
        ((self.standby, self.standby_url),) = (c for c in coordinators if c[1] != self.leader_url)

    def get(self, url, data=None):
        try:
            with self.farm.open(url, data, timeout=60) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as refusal:
            return refusal.code, json.load(refusal)

    def test_a_standby_gives_the_same_pixels_and_refusals_as_the_leader(self):
        self.assertEqual(self.get(f"{self.standby_url}/v1/jobs/{self.job}")[0], 503)
        for path, status in {
            f"{self.job}/tiles?tiles=5": 200,
            f"{self.job}/proofs?tiles=2&step=2": 200,
            f"{self.job}/bands/1": 200,
            f"{self.job}/pixels?tiles=3": 200,
            f"{self.job}/tiles?tiles=6": 400,
            f"{self.job + 1}/tiles?tiles=0": 404,
        }.items():
            answer = self.get(f"{self.standby_url}/v1/jobs/{path}")
            self.assertEqual(answer[0], status)
            self.assertEqual(answer, self.get(f"{self.leader_url}/v1/jobs/{path}"))

    def post(self, path, body):
        return self.get(self.standby_url + path, json.dumps(body).encode())

    def test_a_standby_carries_a_blob_both_ways(self):
        self.make_harbor("other", "20MB", "--seed", 2)
        file = min((self.folder / "other").glob("blobs/*/*"), key=lambda path: path.stat().st_size)
        blob = {"id": file.name, "bytes": file.stat().st_size}
        data = base64.b64encode(file.read_bytes()).decode()
        self.assertEqual(self.post("/v1/blobs", {"chunk": {"blob": blob, "data": data}})[0], 200)
        self.assertEqual(self.post("/v1/blobs/download", blob)[1]["data"], data)

    def test_no_range_makes_a_worker_doubt_a_good_copy(self):
        index = self.status(self.job)["index"]
        size = index["bytes"]
        for offset, length in ((size, 1), (size - 1, 2), (2**64 - 1, 2), (2**40, 0), (0, 2**31)):
            part = {"id": index["id"], "offset": str(offset), "bytes": length}
            self.assertIn(self.post("/v1/blobs/download", part)[0], (400, 429))
            # A worker gives nothing of a blob that it doubts, and would say that it is not there.
            _, answer = self.post("/v1/blobs/download", part | {"offset": size + 1, "bytes": 1})
            self.assertIn("has no such range", answer["message"])
        self.assertEqual(self.post("/v1/blobs/download", {"id": index["id"], "bytes": 9})[0], 200)

    def test_a_frozen_standby_holds_up_no_image(self):
        self.farm.signal(self.standby, signal.SIGSTOP)
        self.addCleanup(self.farm.signal, self.standby, signal.SIGCONT)
        self.assert_farm_renders(("baked", *FRAME), "first.exr")

    def test_a_gateway_follows_the_leader_through_an_election(self):
        tiles = f"/v1/jobs/{self.job}/tiles?tiles=0"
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
