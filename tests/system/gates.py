"""Faults on single links of a local farm."""

import contextlib
import json
import os
import socket
import threading
import unittest.mock

from farm import FarmTest
from local_farm import wait_until
from s3_server import S3Server
from test_etcd_members import option

TRIANGLE = 'WorldBegin\nShape "trianglemesh" "point3 P" [-1 -1 5 1 -1 5 0 1 5] "integer indices" [0 1 2]\n'
GLANCE = ("--resolution", "32x32", "--spp", 1)


class Gate:
    """Carries connections to a port of 127.0.0.1 from the same port of `host`, until the test ends.

    If `refuses` is true of some bytes on their way in, it sends `refusal` back and hangs up.
    """

    def __init__(self, test, port, host="127.0.0.2"):
        self.port, self.url = int(port), f"http://{host}:{port}"
        self.refuses, self.refusal = lambda _: False, b""
        listener = test.enterContext(socket.create_server((host, self.port)))
        test.addCleanup(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=self.accept, args=[listener], daemon=True).start()

    def close(self):
        self.refuses = lambda _: True

    def accept(self, listener):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.carry_in, args=listener.accept()[:1], daemon=True).start()

    def carry_in(self, near):
        with contextlib.suppress(OSError), near, socket.create_connection(("127.0.0.1", self.port)) as far:
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=self.carry_out, args=[far, near], daemon=True).start()
            while (data := near.recv(1 << 16)) and not self.refuses(data):
                far.sendall(data)
            if data:
                near.sendall(self.refusal)
            far.shutdown(socket.SHUT_RDWR)
            while self.refusal and near.recv(1 << 16):  # Unread bytes would make the close a reset.
                pass

    def carry_out(self, far, near):
        with contextlib.suppress(OSError):
            while data := far.recv(1 << 16):
                near.sendall(data)
        with contextlib.suppress(OSError):
            near.shutdown(socket.SHUT_WR)


class GatedTest(FarmTest):
    def push_triangle(self, *options):
        self.ferry("push", self.write("triangle.pbrt", TRIANGLE), *options)

    def finished_job(self):
        job = self.detach("triangle", *GLANCE)
        self.ferry("wait", job)
        return job

    def await_workers(self, count):
        wait_until(lambda: sum(worker["up"] for worker in self.status()["workers"]) == count, f"{count} workers")

    def restart_with(self, node, **variables):
        self.farm.kill(node)
        with unittest.mock.patch.dict(os.environ, variables):
            self.farm.restart(node)

    def start_s3(self):
        self.s3 = S3Server.for_test(self)
        self.enterContext(unittest.mock.patch.dict(os.environ, self.s3.environment, no_proxy="*"))
        return self.s3.location()

    def gate_coordinators(self):
        """Each then has a gate under the name of each of its ports' options."""
        self.enterContext(unittest.mock.patch.dict(os.environ, no_proxy="*"))
        for node in self.farm.processes("coordinator"):
            for name in "--listen", "--http", "--gateway-port":
                node[name] = Gate(self, option(node, name).rpartition(":")[2])
        record = json.loads(self.farm.file.read_text())
        record["coordinators"] = [node["--http"].url for node in self.farm.processes("coordinator")]
        self.farm.file.write_text(json.dumps(record))
        self.give_coordinators("--advertise", "127.0.0.2")
        for worker in self.farm.processes("worker"):
            command = worker["command"]
            command[command.index("--coordinators") + 1] = option(worker, "--coordinators").replace(".0.1:", ".0.2:")
            self.restart_with(worker)
            self.addCleanup(self.farm.kill, worker)  # `farm down` goes by the old command.
        self.await_workers(len(self.farm.processes("worker")))
