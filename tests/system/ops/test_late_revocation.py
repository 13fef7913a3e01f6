"""A token is judged again when the body of its request has come."""

import http.client
import json
import ssl
import urllib.parse

from farm import FarmTest
from local_farm import wait_until


class LateRevocation(FarmTest):
    def test_a_request_that_began_before_its_coordinator_knew_is_refused(self):
        self.start_farm(1, secure=True)
        secrets = self.farm.folder / "secrets"
        self.ferry("token", "issue", "bob", "--secrets", secrets, "-o", "bob.json")
        bearer = "Bearer " + json.loads((self.folder / "bob.json").read_text())["token"]
        address = urllib.parse.urlsplit(self.farm.record["coordinators"][0]).netloc
        tls = ssl.create_default_context(cadata=self.farm.record["ca"])

        def status_of(method, path, body=None, headers=()):
            connection = http.client.HTTPSConnection(address, context=tls)
            self.addCleanup(connection.close)
            connection.request(method, path, body, {"Authorization": bearer, **dict(headers)})
            return connection.getresponse().status

        def body():
            yield b" " * 500_000
            self.assertEqual(status_of("GET", "/v1/coordinator"), 200)
            self.ferry("token", "revoke", "bob", "--secrets", secrets)
            wait_until(lambda: status_of("GET", "/v1/coordinator") == 401, "the revocation")
            yield b"{}"

        headers = {"Content-Type": "application/json", "Content-Length": "500002"}
        self.assertEqual(status_of("POST", "/v1/jobs", body(), headers), 401)
