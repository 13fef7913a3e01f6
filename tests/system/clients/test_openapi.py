"""docs/openapi.json is OpenAPI, is up to date, and is true of a real farm."""

import base64
import json
import pathlib
import re
import ssl
import urllib.error
import urllib.request

import jsonschema

from farm import FarmTest
from harness import FERRY, ROOT, FerryTest
from local_farm import wait_until

DOCUMENT = json.loads((ROOT / "docs/openapi.json").read_text())
SCHEMA_OF_OPENAPI = pathlib.Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, methods in DOCUMENT["paths"].items()
    for method, operation in methods.items()
}
# With no room for a field that the document leaves out.
CLOSED_SCHEMAS = {
    name: schema | {"additionalProperties": False}
    for name, schema in DOCUMENT["components"]["schemas"].items()
}


def validate(value, schema):
    whole = schema | {"components": {"schemas": CLOSED_SCHEMAS}}
    jsonschema.Draft202012Validator(whole).validate(value)


class Document(FerryTest):
    processors = 1

    def test_it_is_what_the_routes_and_messages_make(self):
        made = FERRY.with_name("openapi.json")
        if not made.exists():
            self.skipTest(f"{made} is absent")
        self.assertTrue(json.loads(made.read_text()) == DOCUMENT, "it is stale: ./run openapi")

    def test_it_is_openapi(self):
        """Debian has no schema for 3.1, so the document keeps to what 3.0 allows as well."""
        schema = json.loads(SCHEMA_OF_OPENAPI.read_text())
        jsonschema.validate(DOCUMENT | {"openapi": "3.0.3"}, schema)
        for section, name in re.findall(r'"#/components/(\w+)/([^"]+)"', json.dumps(DOCUMENT)):
            self.assertIn(name, DOCUMENT["components"][section])
        for _, path, operation in OPERATIONS.values():
            declared = {p["name"] for p in operation.get("parameters", []) if p["in"] == "path"}
            self.assertEqual(declared, set(re.findall(r"{(\w+)}", path)))


class RealAnswers(FarmTest):
    def ask(self, name, body=None, expect=200, token=None, url=None, **values):
        """Holds both the request and its answer to the document. `expect` may be None."""
        method, path, operation = OPERATIONS[name]
        query = [
            f"{parameter['name']}={values[parameter['name']]}"
            for parameter in operation.get("parameters", [])
            if parameter["in"] == "query" and parameter["name"] in values
        ]
        target = path.format(**values) + ("?" + "&".join(query) if query else "")
        if body is not None:
            validate(body, operation["requestBody"]["content"]["application/json"]["schema"])
        request = urllib.request.Request(
            (url or self.url) + target,
            json.dumps(body or {}).encode() if method == "POST" else None,
            {"Authorization": "Bearer " + (token or self.farm.record["token"])},
        )
        try:
            answer = self.opener.open(request)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        with answer:
            text = answer.read()
        self.code = answer.status
        self.assertIn(expect, (None, answer.status), text)
        response = operation["responses"][str(answer.status)]
        if "$ref" in response:
            response = DOCUMENT["components"]["responses"][response["$ref"].split("/")[-1]]
        if schema := response["content"][answer.headers.get_content_type()].get("schema"):
            validate(json.loads(text), schema)
            return json.loads(text)

    def setUp(self):
        super().setUp()
        self.start_farm(3, secure=True)
        self.url = self.farm.leader()[1]
        context = ssl.create_default_context(cadata=self.farm.record["ca"])
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        self.opener = urllib.request.build_opener(*handlers)

    def token(self, role):
        secrets = self.farm.folder / "secrets"
        self.ferry("token", "issue", role, "--role", role, "--secrets", secrets, "-o", "file.json")
        return json.loads((self.folder / "file.json").read_text())["token"]

    def finish_a_job(self):
        """Returns the scene's id and the job's number."""
        self.ferry("generate", "harbor", "--size", "20MB", "--name", "harbor")
        scene = self.ask("scene", scene="harbor")
        shot = json.loads(scene["shots"][0]["json"]) | {"resolution": [64, 36], "spp": 2}
        order = {"request_key": "k", "scene": "harbor", "shot": json.dumps(shot)}
        job = self.ask("submit", order)["job"]["job"]
        wait_until(lambda: self.ask("job", job=job)["state"] == "DONE", "the job")
        return scene["id"], job

    def test_answers_and_refusals(self):
        scene, job = self.finish_a_job()
        values = {"job": job, "scene": scene, "tiles": "0,1", "band": 0, "step": 2}
        for name in (name for name, (method, _, _) in OPERATIONS.items() if method == "GET"):
            with self.subTest(name):
                self.ask(name, **values)
                self.ask(name, expect=401, token="wrong", **values)

        blob = {"id": "ab" * 16, "bytes": "3"}
        self.assertEqual(self.ask("push", {"index": blob, "name": "x"})["wanted"][0]["blob"], blob)
        chunk = {"blob": blob, "data": base64.b64encode(b"odd").decode()}
        self.ask("upload", {"chunk": chunk}, expect=400)  # Those bytes have another id.
        baker = self.ask("find_baked", {"bake": "1"})["bakers"][0]["worker"]
        self.ask("bake", {"bake": "1", "worker": baker, "work": {}})
        self.ask("change", {"priority": -1}, job=job)
        self.ask("cancel", job=job)
        worker = self.ask("farm")["workers"][0]
        self.ask("change_worker", {"action": "DRAIN"}, worker=worker["name"])
        stale = {"action": "UNDRAIN", "version": worker["version"]}
        self.ask("change_worker", stale, expect=409, worker=worker["name"])
        self.ask("submit", {"scene": scene}, expect=400)
        self.ask("job", expect=404, job=99)
        standby = next(url for url in self.farm.record["coordinators"] if url != self.url)
        self.ask("farm", expect=503, url=standby)
        self.ask("remove", {"name": "harbor"}, scene=scene)
        self.ask("tidy")

    def test_who_may_is_as_it_says(self):
        scene, operators_job = self.finish_a_job()
        values = {"job": operators_job, "scene": scene, "worker": "nobody", "band": 0, "backup": "b"}
        allowed = {
            "viewer": "Any token may",
            "artist": "Any token may|An artist or an operator may|or an artist, whose",
        }
        for role, wording in allowed.items():
            token = self.token(role)
            for name, (_, _, operation) in OPERATIONS.items():
                with self.subTest(name, role=role):
                    self.ask(name, expect=None, token=token, **values)
                    may = re.search(wording, operation["description"]) is not None
                    self.assertEqual(self.code != 403, may)
