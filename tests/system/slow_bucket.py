"""A bucket on loopback that can keep a write waiting, as a proxy or a congested link may. It checks no signature."""

import contextlib
import hashlib
import http.server
import os
import threading
import unittest.mock
import urllib.parse
from xml.sax.saxutils import escape

LABEL = "x-amz-meta-ferry-hallmark"


class HeldWrite:
    def __init__(self):
        self.has_come, self.may_go, self.has_ended = (threading.Event() for _ in range(3))
        self.connection, self.has_landed = None, False

    def let_go(self):
        """Returns whether the bucket carried it out."""
        self.may_go.set()
        self.has_ended.wait()
        return self.has_landed


class SlowBucket(http.server.ThreadingHTTPServer):
    """`conditions` says what it does with If-Match and If-None-Match: "kept", as Amazon does, "ignored" or "refused"."""

    LOCATION = "s3://renders/show"

    def __init__(self, test, conditions="kept"):
        super().__init__(("127.0.0.1", 0), Handler)
        self.conditions, self.objects, self.uploads, self.archived = conditions, {}, {}, set()
        self.to_hold, self.writes, self.lock = [], 0, threading.Lock()
        threading.Thread(target=self.serve_forever, daemon=True).start()
        test.addCleanup(self.server_close)
        test.addCleanup(self.shutdown)
        test.enterContext(unittest.mock.patch.dict(os.environ, {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.server_port}", "AWS_ENDPOINT_URL_S3": "", "AWS_SESSION_TOKEN": "",
            "AWS_ACCESS_KEY_ID": "TESTKEY", "AWS_SECRET_ACCESS_KEY": "testsecret", "no_proxy": "127.0.0.1"}))

    def hold_next_write(self):
        self.to_hold.append(held := HeldWrite())
        return held

    def __getitem__(self, path):
        return self.objects[f"show/{path}"][0]

    def handle_error(self, *_):
        pass  # A leader has been killed.


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def parse(self):
        path, _, query = self.path.partition("?")
        self.key = urllib.parse.unquote(path).removeprefix("/renders/")
        self.query = dict(urllib.parse.parse_qsl(query, keep_blank_values=True))
        return self.rfile.read(int(self.headers.get("Content-Length", 0)))

    def answer(self, status, body=b"", headers=()):
        with contextlib.suppress(OSError):
            self.send_response(status)
            for name, value in (dict(headers) | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    def refuse(self, status, code):
        self.answer(status, f"<Error><Code>{code}</Code></Error>".encode())

    def store(self, body, tag, label, said=""):
        bucket = self.server
        held = bucket.to_hold.pop() if bucket.to_hold else None
        if held:
            held.connection = self.connection
            held.has_come.set()
            held.may_go.wait()
        wanted = self.headers["If-Match"] or self.headers["If-None-Match"]
        with bucket.lock:
            present = bucket.objects[self.key][1]["ETag"] if self.key in bucket.objects else "*"
            if wanted and bucket.conditions == "refused":
                self.refuse(501, "NotImplemented")
            elif wanted and bucket.conditions == "kept" and wanted != present:
                self.refuse(412, "PreconditionFailed")
            else:
                bucket.objects[self.key] = (body, {"ETag": f'"{tag}"', LABEL: label})
                bucket.archived.discard(self.key)
                bucket.writes += 1
                if held:
                    held.has_landed = True
                self.answer(200, said.encode(), {"ETag": f'"{tag}"'})
        if held:
            held.has_ended.set()

    def do_PUT(self):
        body = self.parse()
        tag = hashlib.md5(body).hexdigest()
        if "uploadId" not in self.query:
            return self.store(body, tag, self.headers[LABEL])
        self.server.uploads[self.key][0].append(body)
        self.answer(200, headers={"ETag": tag})

    def do_POST(self):
        self.parse()
        if "uploads" in self.query:
            self.server.uploads[self.key] = ([], self.headers[LABEL])
            return self.answer(200, b"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
        parts, label = self.server.uploads.pop(self.key)
        tag = f"{hashlib.md5(b''.join(parts)).hexdigest()}-{len(parts)}"
        self.store(b"".join(parts), tag, label, f'<CompleteMultipartUploadResult><ETag>"{tag}"</ETag></CompleteMultipartUploadResult>')

    def do_HEAD(self):
        self.parse()
        self.answer(200, headers=self.server.objects[self.key][1])

    def do_GET(self):
        self.parse()
        objects = dict(self.server.objects)
        if "prefix" in self.query:
            rows = (f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key][0])}</Size></Contents>"
                    for key in sorted(objects) if key.startswith(self.query["prefix"]))
            return self.answer(200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode())
        if self.key in self.server.archived:
            return self.refuse(403, "InvalidObjectState")
        body, headers = objects[self.key]
        if "Range" not in self.headers:
            return self.answer(200, body, headers)
        first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
        self.answer(206, body[first : last + 1], headers)
