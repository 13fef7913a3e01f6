"""A slow or full etcd costs only time, and a member whose store is damaged misleads nobody."""

import base64
import contextlib
import os
import socket
import threading
import time

from local_farm import HTTP, wait_until
from test_etcd_members import FRAME, MembersTest, ask, encode, folder, option


def damage_in_place(path, old, new):
    """As a failing disk would, under a process that has the file open."""
    with open(path, "r+b") as file:
        content = file.read()
        assert old in content
        place = -1
        while (place := content.find(old, place + 1)) >= 0:
            os.pwrite(file.fileno(), new, place)


def write_store_out(member):
    url = option(member, "--listen-client-urls")
    wait_until(lambda: ask(member, "kv/range", key=encode(b"-")), "the member to catch up")
    HTTP.open(f"{url}/v3/maintenance/defragment", b"{}").close()


class SlowLink:
    """A proxy for a member, which holds back each answer, or each to a write."""

    def __init__(self, url):
        self.delay = self.delay_of_writes = 0
        self.member = url.removeprefix("http://").split(":")
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        with contextlib.suppress(OSError):
            while True:
                near, far = self.listener.accept()[0], socket.create_connection(self.member)
                for ends in (near, far), (far, near):
                    threading.Thread(target=self.relay, args=ends, daemon=True).start()

    def relay(self, source, sink):
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                time.sleep(self.delay if data.startswith(b"HTTP/") else 0)
                time.sleep(self.delay_of_writes if b'"response_put"' in data else 0)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


class Slow(MembersTest):
    def interpose(self, delay_of_writes=0):
        """Restarts the coordinators behind the links that it returns."""
        links = [SlowLink(option(member, "--listen-client-urls")) for member in self.members]
        self.addCleanup(lambda: [link.listener.close() for link in links])
        for link in links:
            link.delay_of_writes = delay_of_writes
        for coordinator in self.farm.processes("coordinator"):
            self.farm.kill(coordinator)
            command = coordinator["command"]
            command[command.index("--etcd") + 1] = ",".join(link.url for link in links)
            self.farm.restart(coordinator)
            self.addCleanup(self.farm.kill, coordinator)
        return links

    def test_a_leader_is_elected_while_writes_are_slow_and_reads_are_prompt(self):
        self.interpose(delay_of_writes=2)
        self.detach("harbor", *FRAME, "--patience", 120)

    def test_an_image_arrives_while_each_answer_takes_longer_than_a_clients_probe(self):
        self.ferry("submit", "harbor", *FRAME, "-o", "prompt.exr")
        (job,) = self.job_numbers()
        links = self.interpose()
        self.farm.leader()
        for link in links:
            link.delay = 2.8
        self.ferry("wait", job, "-o", "slow.exr", "--patience", 45)
        self.assert_same_image("slow.exr", "prompt.exr")


class Full(MembersTest):
    def test_the_leader_clears_the_alarm(self):
        member = self.members[0]
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": self.identity(member)}
        wait_until(lambda: ask(member, "maintenance/alarm", **alarm), "the alarm")
        self.submit()
        self.assert_nothing_forgotten()


class Damaged(MembersTest):
    def damage_a_job(self, member):
        self.jobs.add(job := self.detach("harbor", *FRAME, "--artist", "rosalind"))
        self.ferry("wait", *self.jobs)
        write_store_out(member)
        damage_in_place(folder(member) / "member/snap/db", b"rosalind", b"rosamund")
        # Its warden may stop it at any moment now.
        if stored := ask(member, "kv/range", key=encode(b"/ferry/data/jobs/%010d" % job)):
            self.assertIn(b"rosamund", base64.b64decode(stored["kvs"][0]["value"]))

    def test_no_leader_takes_a_record_from_a_store_that_was_damaged_while_it_ran(self):
        self.damage_a_job(self.members[0])  # Which a coordinator asks first.
        self.assert_nothing_forgotten()
        self.assertEqual(self.status(*self.jobs)["artist"], "rosalind")
