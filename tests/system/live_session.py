"""A running `ferry live`, and the requests that its page makes. It needs only the standard library,
since the benchmark uses it too."""

import http.client
import json
import os
import pathlib
import subprocess
import time
import urllib.parse


class Refusal(Exception):
    pass


def save_by_rename(path, text):
    """As most editors do."""
    draft = pathlib.Path(f"{path}~")
    draft.write_text(text)
    os.replace(draft, path)


class LiveSession:
    """It runs within `with`. The arguments follow `ferry live`, and the options are Popen's."""

    def __init__(self, ferry, *arguments, **options):
        self.command = [ferry, "live", *map(str, arguments)]
        self.options = options

    def __enter__(self):
        self.process = subprocess.Popen(
            self.command, stdout=subprocess.PIPE, text=True, **self.options
        )
        self.url = self.process.stdout.readline().strip()
        if not self.url:
            raise RuntimeError(f"`ferry live` exited with {self.process.wait()}")
        parts = urllib.parse.urlsplit(self.url)
        self.address, self.secret = parts.netloc, parts.fragment
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.communicate()

    def exchange(self, route, request, headers):
        """Returns the response and its body."""
        connection = http.client.HTTPConnection(self.address, timeout=60)
        try:
            connection.request("POST", f"/live/{route}", json.dumps(request).encode(), headers)
            response = connection.getresponse()
            return response, response.read()
        finally:
            connection.close()

    def send(self, route, request):
        response, body = self.exchange(route, request, {"Ferry-Secret": self.secret})
        if response.status != 200:
            raise Refusal(json.loads(body)["message"])
        return response, body

    def ask(self, route, **request):
        return json.loads(self.send(route, request)[1])

    def change(self, **changes):
        """Returns the edit's number."""
        return self.ask("change", changes=changes)["edit"]

    def picture(self, route="picture", **request):
        """Returns the header Ferry-Picture, and the RGBA or the EXR."""
        response, body = self.send(route, request)
        return json.loads(response.headers["Ferry-Picture"]), body

    def await_state(self, condition, seconds=300):
        deadline, state = time.monotonic() + seconds, self.ask("state")
        while not condition(state):
            if time.monotonic() > deadline:
                raise RuntimeError(
                    f"waited {seconds} s in vain; the session has {state['progress']}"
                )
            state = self.ask("state", after=state["version"])
        return state

    def await_picture(self, edit, layer="frame"):
        """Until there is a whole one of that edit, or of a later."""
        return self.await_state(lambda s: (s["pictures"][layer] or {}).get("edit", 0) >= edit)

    def await_end(self, edit):
        """Until that edit, or a later, has all its samples."""
        return self.await_state(lambda s: s["edit"] >= edit and s["progress"]["is_over"])
