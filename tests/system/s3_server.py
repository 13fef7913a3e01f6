"""A real S3 server on this machine's loopback: SeaweedFS, which tools/install_conda.sh installs."""

import contextlib
import json
import os
import pathlib
import random
import secrets
import signal
import socket
import subprocess
import time

ROOT = pathlib.Path(__file__).resolve().parents[2]
WEED = pathlib.Path(os.environ.get("FERRY_WHEELS", ROOT / "build/wheels")) / "s3/bin/weed"
PORT_OPTIONS = [f"-{part}.port{kind}" for part in ("s3", "master", "volume", "filer") for kind in ("", ".grpc")]


def claim_ports(count):
    """Free ports below those of the farms, and a socket on the next one, which keeps other servers off them."""
    while True:
        first = random.randrange(4096, 10240, 16)
        with contextlib.suppress(OSError):
            for port in range(first, first + count):
                socket.create_server(("127.0.0.1", port)).close()
            return range(first, first + count), socket.create_server(("127.0.0.1", first + count))


class S3Server:
    """It has one bucket, `BUCKET`, and lets in only those who have `environment`. Its objects outlast `kill`."""

    BUCKET = "ferry"

    def __init__(self, folder, volume_megabytes=1000, volumes=64):
        self.folder = pathlib.Path(folder)
        self.folder.mkdir(parents=True)
        self.ports, self.claim = claim_ports(len(PORT_OPTIONS))
        self.limits = [f"-master.volumeSizeLimitMB={volume_megabytes}", f"-volume.max={volumes}"]
        self.url = f"http://127.0.0.1:{self.ports[0]}"
        self.key_id, self.secret = secrets.token_hex(10).upper(), secrets.token_hex(20)
        self.environment = {
            "AWS_ENDPOINT_URL": self.url,
            "AWS_ENDPOINT_URL_S3": "",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": self.key_id,
            "AWS_SECRET_ACCESS_KEY": self.secret,
            "AWS_SESSION_TOKEN": "",
            "no_proxy": "127.0.0.1",
        }
        keys = [{"accessKey": self.key_id, "secretKey": self.secret}]
        user = {"name": "ferry", "credentials": keys, "actions": ["Admin"]}
        (self.folder / "users.json").write_text(json.dumps({"identities": [user]}))
        self.process = None

    @classmethod
    def for_test(cls, test, **options):
        """A running server in a FerryTest's folder, which ends with the test. Without SeaweedFS the test is skipped."""
        if not WEED.exists():
            test.skipTest(f"{WEED} is absent; `tools/install_conda.sh s3` installs it")
        server = cls(test.folder / "s3", **options)
        test.addCleanup(server.close)
        server.start()
        return server

    def location(self, prefix="farm"):
        return f"s3://{self.BUCKET}/{prefix}"

    def start(self):
        """Returns once it stores an object."""
        command = [WEED, "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-s3", "-s3.config=users.json"]
        command += ["-s3.port.iceberg=0", "-master.telemetry=false", "-master.peers=none", "-volume.minFreeSpace=0"]
        command += ["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock", *self.limits]
        command += [f"{option}={port}" for option, port in zip(PORT_OPTIONS, self.ports, strict=True)]
        with open(self.folder / "log", "ab") as log:
            self.process = subprocess.Popen(command, cwd=self.folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        deadline = time.monotonic() + 180
        while self.request("PUT", "")[0] not in (200, 409) or self.request("PUT", "probe", bytes(1 << 16))[0] != 200:
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"SeaweedFS did not start:\n{(self.folder / 'log').read_text()[-3000:]}")
            time.sleep(0.2)
        self.request("DELETE", "probe")

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def close(self):
        self.kill()
        self.claim.close()

    def request(self, method, key, body=None):
        """The status, or 0 if there is no answer, and the body."""
        command = ["curl", "--silent", "--noproxy", "*", "--max-time", "60", "--write-out", "%{http_code}"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{self.key_id}:{self.secret}"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--request", method]
        if body is not None:
            command += ["--header", "content-type: application/octet-stream", "--data-binary", "@-"]
        command.append(f"{self.url}/{self.BUCKET}/{key}")
        said = subprocess.run(command, input=body, capture_output=True, check=False).stdout
        return int(said[-3:]), said[:-3]
