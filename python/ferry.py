"""A client for a Ferry farm, for pipeline scripts. It needs only the standard library.

    farm = ferry.Farm("ann.json")
    job = farm.submit("harbor", "street", {"spp": 256}, key="sq10-sh40-v3")
    job.wait(lambda info: print(info["progress"]))
    job.save("street.exr")

What the farm says comes as dictionaries, which docs/openapi.json describes. A call outlasts the
death of the leader, and takes effect once however often it had to be sent.
"""

import getpass
import http.client
import itertools
import json
import math
import os
import ssl
import subprocess
import time
import urllib.parse
import uuid
import zlib
from collections.abc import Iterable, Mapping
from typing import Any

# A frozen coordinator is soon passed over, and yet a leader with a slow disk is heard in the end.
_FIRST_TIMEOUT = 2
_LAST_TIMEOUT = 40
_GRACE = 28  # How much longer than its patience a change is waited for, to learn whether it was made.
_RETRY_SECONDS = 0.25
_API_VERSION = "2"
# Those that `ferry submit` has too.
_SHOT_OPTIONS = {"base", "resolution", "spp", "bounces", "seed", "crop", "aovs", "light_cache"}
_LONGEST_ABSENCE = 60  # Retry-After is a guess, and a job that is cancelled makes room at once.


class Error(Exception):
    """`status` is the API's, such as "FORBIDDEN", and `exit_code` what `ferry` would exit with."""

    exit_code = 1

    def __init__(self, message, status="FAILED"):
        super().__init__(message)
        self.status = status


class BadInput(Error):
    """Asking again will not help."""

    exit_code = 2


class RefusedForNow(Error):
    """The farm is full or silent, or another change came first. Ask again in `retry_after` s."""

    exit_code = 75

    def __init__(self, message, status="REFUSED_FOR_NOW", retry_after=1):
        super().__init__(message, status)
        self.retry_after = retry_after


def _error_from(refusal):
    message, status = refusal.get("message", ""), refusal["status"]
    if status in ("REFUSED_FOR_NOW", "CONFLICT"):
        return RefusedForNow(message, status, refusal.get("retry_after_seconds", 1))
    return (Error if status == "FAILED" else BadInput)(message, status)


def _options(options: Mapping[str, object]) -> list[str]:
    """The words for `ferry`: `keep_scenes=True` is --keep-scenes, `spp=4` is --spp=4, and `pass_="fx"` is --pass=fx.
    A list repeats its option."""
    given = [(name.rstrip("_").replace("_", "-"), one) for name, value in options.items() for one in (value if isinstance(value, list) else [value])]
    return [f"--{name}" if value is True else f"--{name}={value}" for name, value in given if value is not None and value is not False]


class Farm:
    """`file` is a farm file, or an open farm's URLs with commas between, by default $FERRY_FARM.
    A call gives up once no leader has answered for `patience` seconds. `program` is the ferry that
    `push`, `submit_file` and `Job.save` run. Threads may share it."""

    def __init__(self, file=None, patience=30, program="ferry"):
        file = file or os.environ.get("FERRY_FARM")
        if not file:
            raise BadInput("which farm? Name its farm file, or set FERRY_FARM", "BAD_INPUT")
        is_list = str(file).startswith("http://")
        self.file = file if is_list else os.path.abspath(
            os.path.join(file, "farm.json") if os.path.isdir(file) else file
        )
        self.patience = patience
        self.program = program
        try:
            if is_list:
                record = {"coordinators": file.rstrip(",").split(",")}
            else:
                with open(self.file, encoding="utf-8-sig") as text:
                    record = json.load(text)
            self._coordinators = record["coordinators"]
            self._leader = self._coordinators[0]
            self._token = record.get("token")
            # The farm's own authority is the only one trusted, and a token never goes without TLS.
            self._tls = ssl.create_default_context(cadata=record["ca"]) if self._token else None
        except (OSError, ValueError, LookupError, TypeError) as error:
            raise BadInput(f"{file}: is not a farm file: {error!r}", "BAD_INPUT") from error

    def status(self):
        """FarmInfo: the workers, scenes and jobs."""
        return self.call("GET", "/v1/farm")

    def scene(self, name):
        """SceneInfo, with its shots."""
        return self.call("GET", "/v1/scenes/" + urllib.parse.quote(name, safe=""))

    def job(self, number):
        """`number` may be the line that `ferry submit --detach` prints."""
        try:
            return Job(self, int(number))
        except ValueError as error:
            raise BadInput(f"{number!r} is not a job's number", "BAD_INPUT") from error

    def push(self, path: str | os.PathLike[str], **options: object) -> Any:
        """Puts a baked folder or a pbrt, glTF or USD file on the farm, and returns its SceneInfo.
        `options` are those of `ferry push`, such as name="kitchen" and time=1001."""
        said = self._run("push", *_options(options), "--", os.path.abspath(path))
        return self.scene(said.rpartition(" ")[2].strip())

    def submit_file(self, path: str | os.PathLike[str], **options: object) -> "Job":
        """Pushes and submits a folder or a file, and returns the Job once it is acknowledged. `options` are
        those of `ferry submit`. With frames="1-24" and write="sq10/beauty.####.exr" the Job is a sequence."""
        if sum(word.startswith("--pass=") for word in _options(options)) > 1:
            raise BadInput("several passes are several jobs, which submit_passes gives", "BAD_INPUT")
        return self._submit_file(path, options)[0]

    def submit_passes(self, path: str | os.PathLike[str], passes: Iterable[str], **options: object) -> "dict[str, Job]":
        """As `submit_file`, for some of a stage's render passes, from one reading. It returns the Job of each.
        `write` must have <pass> where a pass's name is to go, and shot=["lighting.json", "fog.json"] lays both files over each."""
        names = list(passes)
        if not names:
            raise BadInput("name at least one pass", "BAD_INPUT")
        return dict(zip(names, self._submit_file(path, options | {"pass_": names})))

    def _submit_file(self, path: str | os.PathLike[str], options: Mapping[str, object]) -> "list[Job]":
        if "frames" in options and "write" not in options:
            raise BadInput("a sequence needs its frames, and a path to write", "BAD_INPUT")
        return [Job(self, int(line)) for line in self._run("submit", "--detach", *_options(options), "--", os.path.abspath(path)).split()]

    def submit(self, scene, shot=None, changes=None, frames=None, write=None, denoise=False, **order):
        """Returns the Job, once it is acknowledged.

        With `frames`, such as "1-24", the Job is a sequence, and the keys of `changes` are taken at each frame.
        The farm writes each file under its outputs as `write`, such as "sq10/beauty.####.exr", and may `denoise` it.
        That is True, or the API's Denoising, such as {"draft": True, "layers": ["light_*"]}.

        `scene` is the name or id of one that the farm holds, and `shot` the name of one of its
        shots, by default the first. The farm lays `changes` over that as a shot file (docs/shots.md).
        It can bring no new image, and a still is at its first keys: `submit_file` does more. `order` may have:

        key            Submits with the same key are one job, so a script may safely be run again.
        artist         By default the user's name. With a token, it is always the token's.
        priority       Among the artist's own jobs, higher goes first.
        supersedes     The number of an earlier job, to be cancelled if this one is accepted.
        wait_for_room  For how many seconds to go on asking a full farm.
        """
        held = self._scene_to_submit(scene, may_be_a_retry=bool(order.get("key")))
        shots = [named["name"] for named in held["shots"]]
        if not shots:
            raise RefusedForNow(f"the farm cannot read scene '{scene}' for now")
        changes = {"base": shot or shots[0]} | (changes or {})
        if (name := changes["base"]) not in shots:
            raise BadInput(f"{scene} has no shot {name}; it has {', '.join(shots)}", "BAD_INPUT")
        frame = {"scene": held["id"], "shot": json.dumps(changes), "shot_name": name}
        if changes.keys() - _SHOT_OPTIONS:
            # It is no longer the scene's shot, so `ferry submit --supersede` must not take it for a try of that.
            frame["shot_source"] = str(zlib.crc32(frame["shot"].encode()) | 1)
        if scene != held["id"]:
            frame["scene_name"] = held["name"]
        if frames is not None or write is not None or denoise:
            frame["sequence"] = {"frames": str(frames if frames is not None else ""), "write": write, "denoise": bool(denoise)}
            if isinstance(denoise, Mapping):
                frame["sequence"] |= {"denoise": True, "denoising": denoise}
        return self._order(frame, **order)

    def call(self, method, path, body=None, patience=None):
        """The leader's answer to any request of the API. A refusal is raised as an Error."""
        deadline = time.monotonic() + (self.patience if patience is None else patience)
        timeouts, troubles = {}, {}
        for tries, url in enumerate(self._candidates(troubles), 1):
            asked = time.monotonic()
            left = max(deadline - asked, 0) + (0 if method == "GET" else _GRACE)
            timeout = min(timeouts.get(url, _FIRST_TIMEOUT), max(left, _FIRST_TIMEOUT))
            code, answer = self._exchange(url, method, path, body, timeout)
            if code != http.HTTPStatus.SERVICE_UNAVAILABLE:
                self._leader = url
                if code != http.HTTPStatus.OK:
                    raise _error_from(answer)
                return answer
            troubles[url] = answer
            if time.monotonic() - asked >= timeout:
                timeouts[url] = min(2 * timeout, _LAST_TIMEOUT)
            if tries <= len(self._coordinators):
                continue
            if time.monotonic() > deadline:
                why = "; ".join(f"{url}: {said.get('message')}" for url, said in troubles.items())
                raise RefusedForNow(f"the farm does not answer ({why})", "UNAVAILABLE")
            time.sleep(_RETRY_SECONDS)

    def _run(self, command: str, *arguments: str) -> str:
        """What `ferry` prints."""
        words = [self.program, command, "--farm", self.file, *arguments]
        result = subprocess.run(words, capture_output=True, text=True, errors="replace")
        if result.returncode == 0:
            return result.stdout
        message = result.stderr.rpartition("ferry: ")[2].strip()
        if result.returncode == BadInput.exit_code:
            raise BadInput(message, "BAD_INPUT")
        raise (RefusedForNow if result.returncode == RefusedForNow.exit_code else Error)(message)

    def _scene_to_submit(self, name, may_be_a_retry):
        """A name that has been removed still serves a retry, if it is sent in place of the id."""
        try:
            return self.scene(name)
        except BadInput as refusal:
            if not may_be_a_retry or refusal.status != "NOT_FOUND":
                raise
            farm = self.status()
            for job in reversed(farm["jobs"]):
                given = job["submitted_as"]
                if given and given in (name, f"{farm['caller']}/{name}"):
                    return self.scene(job["scene"]) | {"id": given, "name": given}
            raise

    def _candidates(self, troubles):
        """The last leader, then each in turn for ever, and any other to which one of them points."""
        yield self._leader
        for url in itertools.cycle(self._coordinators):
            yield url
            hint = troubles[url].get("leader_url")
            if hint and hint not in self._coordinators:
                yield hint

    def _exchange(self, url, method, path, body, timeout):
        """The HTTP status and the answer. All that is not a coordinator's answer counts as 503."""
        host = urllib.parse.urlsplit(url).netloc
        headers = {"Content-Type": "application/json", "Ferry-API-Version": _API_VERSION}
        if self._tls:
            connection = http.client.HTTPSConnection(host, timeout=timeout, context=self._tls)
            headers["Authorization"] = "Bearer " + self._token
        else:
            connection = http.client.HTTPConnection(host, timeout=timeout)
        text = None if body is None else json.dumps(body)
        try:
            connection.request(method, path, text, headers)
            response = connection.getresponse()
            return response.status, json.load(response)
        except http.client.InvalidURL as error:
            raise BadInput(str(error), "BAD_INPUT") from error
        except (OSError, ValueError, http.client.HTTPException) as error:
            return http.HTTPStatus.SERVICE_UNAVAILABLE, {"message": repr(error)}
        finally:
            connection.close()

    def _order(self, frame, key=None, artist=None, priority=0, supersedes=0, wait_for_room=0):
        request = dict(frame, request_key=key or uuid.uuid4().hex, priority=priority)
        request.update(artist=artist or getpass.getuser(), supersedes=supersedes)
        deadline = time.monotonic() + wait_for_room
        while True:
            try:
                return Job(self, self.call("POST", "/v1/jobs", request)["job"]["job"])
            except RefusedForNow as refusal:
                left = deadline - time.monotonic()
                if left <= 0:
                    raise
                time.sleep(min(refusal.retry_after, left, _LONGEST_ABSENCE))


class Job:
    """A frame or a sequence. Each method but `refine` and `save` returns the job's JobInfo. If an upgrade has
    started the job again, they act on the new job, and `number` becomes that one's."""

    def __init__(self, farm, number):
        self.farm = farm
        self.number = number

    @property
    def _path(self) -> str:
        return f"/v1/jobs/{self.number}"

    def info(self, patience=None):
        while (info := self.farm.call("GET", self._path, patience=patience)).get("restarted_as"):
            self.number = info["restarted_as"]
        return info

    def wait(self, on_progress=None, timeout=math.inf):
        """Waits through pauses and outages until it is done, giving each JobInfo to `on_progress`.
        It also returns once the image is whole and the job only `awaits_store`, as `save` does.
        Raises Error if it is cancelled or fails, and RefusedForNow after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        info = self.info(patience=timeout)
        while True:
            if on_progress:
                on_progress(info)
            if info["state"] == "DONE" or info.get("awaits_store"):
                return info
            news = f"job {self.number}: {info['state'].lower()}: {info['reason']}".rstrip(": ")
            if info.get("bad_input"):
                raise BadInput(news, "BAD_INPUT")
            if info["state"] in ("CANCELLED", "FAILED"):
                raise Error(news)
            if time.monotonic() > deadline:
                raise RefusedForNow(news)
            # The farm answers this as soon as the job has changed.
            watch = f"{self._path}/watch?etag={info['etag']}"
            info = self.farm.call("GET", watch, patience=deadline - time.monotonic())
            if info.get("restarted_as"):
                info = self.info(patience=deadline - time.monotonic())

    def cancel(self):
        return self.farm.call("POST", self._path + "/cancel", {})

    def pause(self):
        return self._change(paused=True)

    def resume(self):
        return self._change(paused=False)

    def set_priority(self, priority):
        return self._change(priority=priority)

    def refine(self, spp, **order):
        """A new Job that takes this finished one on to `spp` samples. `order` is as for submit."""
        return self.farm._order({"refines": self.number, "samples": spp}, **order)

    def save(self, path, so_far=False, denoise=False, pilot=False, **finishing):
        """Writes an .exr or a .png, once the job is done or else as it is `so_far`. For the
        best of `denoise`, submit the job with the changes {"aovs": ["albedo", "normal"]}.
        Other options are those of `ferry wait`, such as denoise_draft=True and ocio_view="Raw".
        With `pilot` it writes the job's pilot picture, and raises RefusedForNow while there is none.

        The farm keeps sums. It takes `ferry` to develop them into the very bits of a render."""
        so_far = so_far or pilot
        options = _options(finishing | {"output": os.fspath(path), "denoise": bool(denoise), "pilot": bool(pilot)})
        self.farm._run("preview" if so_far else "wait", str(self.info()["job"] if so_far else self.number), *options)

    def _change(self, **change):
        """With the version, a try that was held up on the way cannot undo a later change."""
        return self.farm.call("POST", self._path, dict(change, version=self.info()["version"]))
