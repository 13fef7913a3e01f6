"""An etcd member that comes back with an empty, old or damaged disk forgets no job."""

import base64
import contextlib
import http.server
import json
import pathlib
import shutil
import subprocess
import threading
import time

from farm import FarmTest
from local_farm import HTTP, wait_until

FRAME = ("--shot", "waterfront", "--resolution", "16x9", "--spp", 1)
# Longer than any election takes, so a member that was going to vote has voted.
ELECTION_SECONDS = 5


def option(member, name):
    return member["command"][member["command"].index(name) + 1]


def ask(member, verb, **request):
    url = f"{option(member, '--listen-client-urls')}/v3/{verb}"
    try:
        with HTTP.open(url, json.dumps(request).encode(), timeout=2) as answer:
            return json.load(answer)
    except OSError:
        return None


def encode(text):
    return base64.b64encode(text).decode()


def is_etcd(member):
    return pathlib.Path(f"/proc/{member['pid']}/comm").read_text() == "etcd\n"


def serves(member):
    return is_etcd(member) and ask(member, "kv/range", key=encode(b"-"))


def folder(member):
    return pathlib.Path(member["data_dir"])


def vouch_for(member):
    subprocess.run([*member["command"], "--vouch"], check=True, capture_output=True)


def log(member):
    return pathlib.Path(member["log"]).read_text(errors="replace")


def damage(path, old, new):
    content = path.read_bytes()
    assert old in content
    path.write_bytes(content.replace(old, new))


@contextlib.contextmanager
def stalled(member):
    """In its place, what looks like an etcd that runs, and takes no part in elections."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200 if self.path == "/version" else 503)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def log_message(self, *_):
            pass

    host, port = option(member, "--listen-peer-urls").removeprefix("http://").split(":")

    def listen():
        with contextlib.suppress(OSError):
            return http.server.ThreadingHTTPServer((host, int(port)), Handler)

    with wait_until(listen, "a killed member to let go of its port") as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


class MembersTest(FarmTest):
    processors = 2

    def setUp(self):
        super().setUp()
        self.start_farm(2)
        self.members = self.farm.processes("etcd")
        self.ferry("push", self.make_harbor("baked", "10MB"))
        self.jobs = set()

    def submit(self):
        self.jobs.add(self.detach("harbor", *FRAME, "--seed", len(self.jobs)))

    def stop(self, *processes):
        for process in processes:
            self.farm.kill(process)

    def restart(self, *processes):
        for process in processes:
            self.farm.restart(process)

    def await_service(self, *members):
        wait_until(lambda: all(map(serves, members)), "etcd members to serve")

    def identity(self, member):
        return wait_until(lambda: serves(member), "an answer")["header"]["member_id"]

    def back_up(self, member):
        """Returns what puts that disk back."""
        self.stop(member)
        old = shutil.copytree(folder(member), self.folder / "old")
        self.restart(member)
        self.await_service(member)

        def restore():
            shutil.rmtree(folder(member))
            shutil.move(old, folder(member))

        return restore

    def assert_nothing_forgotten(self):
        """By etcd itself, which needed none of the workers' copies."""
        self.assert_jobs_are_there()
        for coordinator in self.farm.processes("coordinator"):
            self.assertNotIn("etcd has forgotten", log(coordinator))

    def assert_jobs_are_there(self):
        """For coordinators that remember nothing."""
        coordinators = self.farm.processes("coordinator")
        self.stop(*coordinators)
        self.restart(*coordinators)
        self.farm.leader()
        self.assertEqual({job["job"] for job in self.status()["jobs"]}, self.jobs)

    def assert_counts(self, member):
        """The farm goes on with it and one other."""
        self.await_service(*self.members)
        self.assertEqual(len(ask(member, "cluster/member/list")["members"]), 3)
        spare = next(other for other in self.members if other is not member)
        self.stop(spare)
        self.submit()
        self.assert_nothing_forgotten()
        self.restart(spare)
        self.await_service(spare)


class Alone(MembersTest):
    def test_a_good_disk_is_kept_and_an_empty_or_old_one_replaced(self):
        member = self.members[0]
        first = self.identity(member)
        restore = self.back_up(member)
        self.assertEqual(self.identity(member), first)
        self.assertEqual(list(folder(member).glob("set-aside-*")), [])

        self.submit()
        self.stop(member)
        shutil.rmtree(folder(member))
        self.restart(member)
        self.assertNotEqual(self.identity(member), first)
        self.assert_counts(member)

        # This disk is so old that it belongs to the member that was removed.
        self.stop(member)
        restore()
        self.restart(member)
        self.assert_counts(member)
        self.assertTrue(list(folder(member).glob("set-aside-1/wal/*.wal")))

    def test_a_disk_that_lacks_what_the_leader_knows_it_took(self):
        leader = ask(self.members[0], "maintenance/status")["leader"]
        member = next(one for one in self.members if self.identity(one) != leader)
        restore = self.back_up(member)
        self.submit()
        self.await_service(member)
        self.stop(member)
        restore()
        self.restart(member)
        self.assert_counts(member)

    def test_a_damaged_log_and_a_store_whose_damage_etcd_does_not_see(self):
        for member, files in zip(self.members[1:], ("wal/*.wal", "snap/db")):
            value = f"the truth in {files}".encode()
            wait_until(lambda: ask(member, "kv/put", key=encode(b"~"), value=encode(value)), "a put")
            self.submit()
            ask(member, "maintenance/defragment")  # Which writes the store out.
            self.stop(member)
            [path] = folder(member).glob(f"member/{files}")
            damage(path, value, value.replace(b"truth", b"trash"))
            self.restart(member)
            self.await_service(member)
            self.assertTrue((folder(member) / "set-aside-1").exists())
            self.assertEqual(ask(member, "kv/range", key=encode(b"~"))["kvs"][0]["value"], encode(value))
        self.assert_counts(member)


class Status(MembersTest):
    def test_names_a_member_that_is_down(self):
        def down():
            return [member["url"] for member in self.status()["etcd"] if not member["up"]]

        url = option(self.members[2], "--listen-client-urls")
        self.stop(self.members[2])
        wait_until(lambda: down() == [url], "the member to be missed")
        self.assertIn(f"The etcd member at {url} is down.", self.ferry("status").stdout)
        self.restart(self.members[2])
        wait_until(lambda: not down(), "the member to be back")


class MidRejoin(MembersTest):
    def test_killed_at_any_step(self):
        member, other = self.members[:2]
        self.submit()
        self.stop(member)

        # Each state that it can leave the cluster in: removed, and added but never started.
        urls = [option(member, "--listen-peer-urls")]
        for added in (False, True):
            shutil.rmtree(folder(member))
            self.await_service(*self.members[1:])
            listing = ask(other, "cluster/member/list")["members"]
            [identity] = [one["ID"] for one in listing if one["peerURLs"] == urls]
            self.assertTrue(ask(other, "cluster/member/remove", ID=identity))
            self.await_service(*self.members[1:])
            if added:  # A new id is made from the time, so etcd refuses it for up to a second.
                wait_until(lambda: ask(other, "cluster/member/add", peerURLs=urls), "an addition")
            self.restart(member)
            self.await_service(member)
            self.stop(member)

        shutil.rmtree(folder(member))
        for step in range(25):
            self.restart(member)
            time.sleep(0.01 * step)
            self.stop(member)
        self.restart(member)
        self.assert_counts(member)


class Amnesia(MembersTest):
    def shorten_grace(self):
        for member in self.members:
            member["command"] = [*member["command"], "--grace", "1"]
        self.addCleanup(lambda: [process.kill() for process in self.farm.restarted])

    def lose_power_while_one_lags(self, laggard):
        """Only the other two have the job."""
        self.stop(laggard)
        self.submit()
        self.stop(*(member for member in self.members if member is not laggard))

    def check_that_it_waits_for_the_witness(self, forgetful, laggard, witness):
        self.restart(forgetful, laggard)
        time.sleep(ELECTION_SECONDS)
        self.assertFalse(serves(forgetful) or serves(laggard))
        self.restart(witness)
        self.assert_counts(forgetful)


class OldDisk(Amnesia):
    def test_waits_for_the_witness_long_after_the_grace(self):
        restore = self.back_up(self.members[0])
        self.shorten_grace()
        self.lose_power_while_one_lags(self.members[1])
        restore()
        self.check_that_it_waits_for_the_witness(*self.members)
        self.assertIn("--vouch", log(self.members[0]))

    def test_so_does_one_whose_log_alone_was_put_back(self):
        """In place and with its old date, as rsync would."""
        [path] = folder(self.members[0]).glob("member/wal/*.wal")
        old = shutil.copy2(path, self.folder)
        self.shorten_grace()
        self.lose_power_while_one_lags(self.members[1])
        shutil.copy2(old, path)
        self.check_that_it_waits_for_the_witness(*self.members)

    def test_a_sealed_laggard_does_not_elect_it_while_the_witness_is_stalled(self):
        old, laggard, witness = self.members
        self.shorten_grace()
        self.stop(laggard)
        self.submit()
        restore = self.back_up(old)
        self.submit()
        self.stop(old, witness)
        restore()
        with stalled(witness):
            # On a busy machine, a start can take longer than the laggard's short grace.
            said = len(log(old))
            self.restart(old)
            wait_until(lambda: "at the gate" in log(old)[said:], "the old disk to reach the gate")
            self.restart(laggard)
            time.sleep(3 * ELECTION_SECONDS)  # The gate's own questions time out first.
            self.assertFalse(is_etcd(old) or is_etcd(laggard))
        self.restart(witness)
        self.assert_counts(old)


class Rebooted(Amnesia):
    def reboot(self):
        self.stop(*self.members)
        for member in self.members:
            damage(folder(member) / "member/seal-imprint", b"boot ", b"boot 0")

    def test_three_go_on_by_themselves_and_two_when_vouched_for(self):
        self.shorten_grace()
        self.submit()
        self.reboot()
        self.restart(*self.members)
        self.await_service(*self.members)
        self.assert_nothing_forgotten()

        pair = self.members[:2]
        self.reboot()
        self.restart(*pair)
        time.sleep(ELECTION_SECONDS)
        self.assertFalse(any(map(serves, pair)))
        for member in pair:
            vouch_for(member)
        self.await_service(*pair)
        self.assert_nothing_forgotten()

    def test_three_go_on_though_etcd_is_slow_to_load(self):
        slow = self.folder / "slow-etcd"
        etcd = option(self.members[0], "--program")
        slow.write_text(f'#!/bin/sh\n{shutil.which("sleep")} 4\nexec "{etcd}" "$@"\n')
        slow.chmod(0o755)
        self.shorten_grace()
        self.submit()
        self.reboot()
        for member in self.members:
            member["command"][member["command"].index("--program") + 1] = str(slow)
        self.restart(*self.members)
        self.await_service(*self.members)
        self.assert_nothing_forgotten()


class WholeFarm(Amnesia):
    def test_an_old_disk_does_not_elect_a_laggard(self):
        restore = self.back_up(self.members[0])
        for member in self.members:
            member["command"] = [*member["command"], "--grace", "300"]
        self.addCleanup(lambda: [process.kill() for process in self.farm.restarted])
        self.lose_power_while_one_lags(self.members[1])
        restore()
        self.check_that_it_waits_for_the_witness(*self.members)

    def test_nor_does_an_empty_or_a_damaged_one_however_long_it_waits(self):
        self.shorten_grace()
        self.lose_power_while_one_lags(self.members[1])
        shutil.rmtree(folder(self.members[0]))
        self.check_that_it_waits_for_the_witness(*self.members)

        self.lose_power_while_one_lags(self.members[1])
        [path] = folder(self.members[2]).glob("member/wal/*.wal")
        damage(path, b"etcd-0", b"etcd-9")
        self.check_that_it_waits_for_the_witness(*self.members[::-1])


class WholeFarmShort(MembersTest):
    def test_a_write_that_the_others_went_on_without_is_set_aside(self):
        """After an operator's mistake. Its last holder must neither serve it nor delete it."""
        self.stop(*self.farm.processes("coordinator"))
        old, laggard, witness = self.members
        restore = self.back_up(old)
        self.stop(laggard)
        key = encode(b"only on the witness")
        wait_until(lambda: ask(witness, "kv/put", key=key, value=key), "a put")
        ask(witness, "maintenance/defragment")  # Which writes the store out.
        self.stop(old, witness)
        restore()
        vouch_for(old)
        self.restart(old, laggard)
        self.await_service(old, laggard)
        self.restart(witness)
        self.await_service(witness)
        self.assertNotIn("kvs", ask(witness, "kv/range", key=key))
        logs = [path.read_bytes() for path in folder(witness).glob("set-aside-1/wal/*.wal")]
        self.assertIn(b"only on the witness", b"".join(logs))

    def test_two_go_on_when_the_third_is_gone_for_good(self):
        self.submit()
        self.stop(*self.members)
        self.restart(*self.members[:2])
        self.await_service(*self.members[:2])
        self.assert_nothing_forgotten()

    def test_empty_disks_found_a_cluster_only_when_told_to(self):
        member = self.members[0]
        self.stop(*self.members)
        self.assert_fails([*member["command"][1:], "--init"], "already belongs")
        for one in self.members:
            shutil.rmtree(folder(one))
        self.restart(*self.members)
        time.sleep(ELECTION_SECONDS)
        self.assertEqual([list(folder(one).iterdir()) for one in self.members], [[]] * 3)
        self.assertIn("--init", log(member))

        self.stop(*self.members)
        for one in self.members:
            subprocess.run([*one["command"], "--init"], check=True, capture_output=True)
        marked = shutil.copytree(folder(member), self.folder / "marked")
        self.restart(*self.members)
        self.await_service(*self.members)
        self.assertEqual([path.name for path in folder(member).iterdir()], ["member"])

        # A backup from between --init and the first start must not found the cluster again.
        self.stop(*self.members)
        shutil.rmtree(folder(member))
        shutil.move(marked, folder(member))
        self.restart(member)
        wait_until(lambda: not list(folder(member).glob("may-found")), "the mark to be read")
        time.sleep(1)
        self.assertEqual(list(folder(member).iterdir()), [])
