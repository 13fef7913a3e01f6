"""What the documents promise of every route of the API: who may use it, that it may be repeated, and
that a proof is a picture of recorded samples."""

import base64
import http.client
import http.server
import json
import re
import ssl
import threading
import urllib.parse

import numpy
from farm import FarmTest
from harness import ROOT, read_exr

DRAFT = ("--resolution", "64x32", "--spp", 2)
ENDLESS = ("--resolution", "64x32", "--spp", 60000)
SAIL = """LookAt 0 0 5 0 0 0 0 1 0 Camera "perspective" WorldBegin LightSource "infinite"
Shape "trianglemesh" "point3 P" [-1 -1 0 1 -1 0 %s 1 0] "integer indices" [0 1 2]
"""
# From docs/security.md. Anyone with a token may get, and an artist may post anything else.
FOR_OPERATORS = ("/v1/farm/tidy", "/v1/workers/{worker}", "/v1/backups/{backup}")
FOR_OWNERS = ("/v1/jobs/{job}", "/v1/jobs/{job}/cancel")


def exchange(url, method, path, body, headers, ca=None):
    """Returns the status, the type of the body, and the body."""
    host = urllib.parse.urlsplit(url).netloc
    if ca:
        context = ssl.create_default_context(cadata=ca)
        connection = http.client.HTTPSConnection(host, context=context)
    else:
        connection = http.client.HTTPConnection(host)
    try:
        connection.request(method, path, body, headers)
        response = connection.getresponse()
        return response.status, response.getheader("Content-Type"), response.read()
    finally:
        connection.close()


class Roles(FarmTest):
    def token(self, name, role):
        secrets = self.farm.folder / "secrets"
        self.ferry("token", "issue", name, "--role", role, "--secrets", secrets, "-o", "t.json")
        return json.loads((self.folder / "t.json").read_text())["token"]

    def refusal(self, method, path, token, body="{}"):
        """Returns 401, 403 or None, as the leader answers."""
        headers = {"Content-Type": "application/json"}
        headers |= {"Authorization": f"Bearer {token}"} if token else {}
        body, status = body if method == "POST" else None, 503
        while status == 503:
            url = self.farm.leader()[1]
            status, _, _ = exchange(url, method, path, body, headers, self.farm.record["ca"])
        return status if status in (401, 403) else None

    def test_every_route_with_every_role(self):
        self.start_farm(2, secure=True)
        self.ferry("push", self.write("sail.pbrt", SAIL % 0))
        self.ferry("submit", "sail", *DRAFT, "-o", "draft.exr")
        (draft,) = self.job_numbers()
        job = self.detach("sail", *ENDLESS)
        self.ferry("pause", job)
        viewer, artist = self.token("eve", "viewer"), self.token("bob", "artist")
        forged = artist[:-2] + ("aa" if artist[-2:] != "aa" else "bb")
        values = {"job": job, "scene": self.status(job)["scene"], "worker": "worker-0", "band": 0, "backup": "b"}
        routes = json.loads((ROOT / "docs/openapi.json").read_text())["paths"]
        for route, method in ((route, m.upper()) for route in routes for m in routes[route]):
            if route == "/":
                continue  # The page asks for a token, and has nothing of the farm's until then.
            path, is_post = route.format(**values), method == "POST"
            is_barred = is_post and route in FOR_OPERATORS + FOR_OWNERS
            with self.subTest(method=method, route=route):
                tokens = (None, forged, viewer, artist)
                wanted = [401, 401, 403 if is_post else None, 403 if is_barred else None]
                self.assertEqual([self.refusal(method, path, token) for token in tokens], wanted)
        # A removal takes only what is the caller's own.
        for body in ({"name": "sail"}, {"jobs": [draft]}):
            self.refusal("POST", f"/v1/scenes/{values['scene']}/remove", artist, json.dumps(body))
        self.assertEqual([self.status(n)["state"] for n in (draft, job)], ["done", "paused"])
        self.assertEqual([scene["names"] for scene in self.status()["scenes"]], [["sail"]])


class Echo(http.server.BaseHTTPRequestHandler):
    """Puts each request to the leader twice, and gives the second answer."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name: value for name, value in self.headers.items() if name != "Host"}
        request = (self.command, self.path, body, headers)
        self.server.requests.append(request)
        for _ in range(2):
            status, kind, answer = exchange(self.server.farm.leader()[1], *request)
        self.send_response(status)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(answer)))
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_POST

    def log_message(self, *_):
        pass


class Repeats(FarmTest):
    def start_echo(self):
        echo = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Echo))
        echo.farm, echo.requests, echo.handle_error = self.farm, [], lambda *_: None
        threading.Thread(target=echo.serve_forever).start()
        self.addCleanup(echo.shutdown)
        return echo

    def settings(self):
        farm = self.status()
        jobs = [(job["job"], job["state"], job["priority"]) for job in farm["jobs"]]
        names = {name: scene["id"] for scene in farm["scenes"] for name in scene["names"]}
        return jobs, names, [worker["draining"] for worker in farm["workers"]]

    def test_every_request_twice_at_once_and_again_under_a_new_leader(self):
        self.repeat_every_request(None)

    def test_the_same_with_a_store(self):
        self.repeat_every_request(self.folder / "store")

    def repeat_every_request(self, store):
        self.start_farm(3, store=store)
        echo = self.start_echo()

        def ferry(*arguments):
            return self.ferry(*arguments, "--farm", f"http://127.0.0.1:{echo.server_port}").stdout

        first, second = (self.write(f"{n}.pbrt", SAIL % n) for n in (0, 1))
        self.ferry("bake", second, "-o", "baked")
        ferry("push", first, "--name", "sail")
        ferry("push", first, "--name", "gone")
        ferry("remove", "sail")
        ferry("push", "baked", "--name", "sail")
        ferry("remove", "gone")
        ferry("remove", "--unused")
        ferry("submit", "sail", *DRAFT, "-o", "draft.exr")
        (draft,) = self.job_numbers()
        ferry("refine", draft, "--spp", 5, "-o", "final.exr")
        final = self.job_numbers()[1]
        held, dropped = (int(ferry("submit", "sail", *ENDLESS, "--detach")) for _ in range(2))
        ferry("cancel", dropped)
        for change in (("pause",), ("resume",), ("priority", 3), ("pause",), ("priority", 5)):
            ferry(change[0], held, *change[1:])
        ferry("drain", "worker-1")
        ferry("drain", "worker-1", "--undo")
        backups = ferry("backup").split() if store else []
        before = self.settings()
        states = [(draft, "done", 0), (final, "done", 0), (held, "paused", 5), (dropped, "cancelled", 0)]
        self.assertEqual((before[0], list(before[1]), before[2]), (states, ["sail"], [False] * 3))

        posts = [request for request in echo.requests if request[0] == "POST"]
        routes = json.loads((ROOT / "docs/openapi.json").read_text())["paths"]
        for route in routes.keys() - {"/v1/blobs/download", "/v1/jobs/{job}/denoise"}:  # Those only read.
            if "post" in routes[route] and (store or "backups" not in route):
                pattern = re.sub(r"\{\w+\}", "[^/]+", route)
                self.assertTrue(any(re.fullmatch(pattern, path) for _, path, *_ in posts), route)
        self.farm.kill(self.farm.leader()[0])
        for request in reversed(posts):
            self.assertNotEqual(exchange(self.farm.leader()[1], *request)[0], 500)
        self.assertEqual(self.settings(), before)
        self.assertEqual([path.suffix[1:] for path in self.folder.glob("store/backups/*")], backups)
        self.ferry("wait", final, "-o", "again.exr")
        reference = self.reference("baked", "--resolution", "64x32", "--spp", 5)
        for name in ("final.exr", "again.exr"):
            self.assert_same_image(name, reference)


class Proofs(FarmTest):
    def test_each_is_the_reference_at_its_own_count_from_either_coordinator(self):
        self.start_farm(3)
        self.ferry("push", self.make_harbor("baked", "10MB"))
        job = self.detach("harbor", *ENDLESS)
        least = self.await_status(job, lambda s: s["least_samples"], "a preview")["least_samples"]
        self.ferry("pause", job)
        for url in self.farm.record["coordinators"]:
            with self.farm.open(f"{url}/v1/jobs/{job}/proofs?tiles=0&tiles=1") as answer:
                proofs = json.load(answer)["proofs"]
            self.assertEqual(len(proofs), 2)
            for proof in proofs:
                self.assertGreaterEqual(proof["samples"], least)
                name = self.reference("baked", "--resolution", "64x32", "--spp", proof["samples"])
                image, left = read_exr(self.folder / name), 32 * proof.get("tile", 0)
                wanted = numpy.stack([image[c][:, left : left + 32] for c in "RGB"], axis=-1)
                halves = numpy.frombuffer(base64.b64decode(proof["values"]), "<u2")
                shown = (halves.astype("<u4") << 16).view("<f4").reshape(wanted.shape)
                numpy.testing.assert_allclose(shown, wanted, rtol=0.004)
