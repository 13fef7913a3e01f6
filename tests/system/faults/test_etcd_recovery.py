"""What the seal alone would miss, the warden, and the manual's last resort."""

import contextlib
import os
import pathlib
import re
import resource
import shutil
import signal
import socket
import subprocess
import time

from farm import FarmTest
from harness import ROOT
from local_farm import HTTP, wait_until
from test_etcd_members import (
    ELECTION_SECONDS,
    FRAME,
    Amnesia,
    MembersTest,
    ask,
    encode,
    folder,
    log,
    option,
    serves,
    vouch_for,
)
from test_etcd_upkeep import damage_in_place, write_store_out


def has_ended(pid):
    try:
        return not os.listdir(f"/proc/{pid}/fd")
    except OSError:
        return True


def children_of(process):
    children = []
    for stat in pathlib.Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            if int(stat.read_bytes().rpartition(b")")[2].split()[1]) == process["pid"]:
                children.append(int(stat.parent.name))
    return children


def freeze(process):
    """Returns once all its threads have stopped."""

    def runs(thread):
        with contextlib.suppress(OSError):
            return (thread / "stat").read_bytes().rpartition(b")")[2].split()[0] != b"T"

    os.kill(process["pid"], signal.SIGSTOP)
    threads = pathlib.Path(f"/proc/{process['pid']}/task")
    wait_until(lambda: not any(map(runs, threads.iterdir())), "the process to stop")


class RolledBack(Amnesia):
    def stop(self, *processes):
        """Returns once their wardens have ended too."""
        wardens = [child for process in processes for child in children_of(process)]
        super().stop(*processes)
        wait_until(lambda: all(map(has_ended, wardens)), "the wardens to end")

    def test_a_disk_that_goes_back_under_the_same_inodes_waits_for_the_witness(self):
        """As one does that is rolled back and mounted again, under the same mount id."""
        old = self.members[0]
        freeze(old)
        files = [*folder(old).glob("member/wal/*.wal"), folder(old) / "member/snap/db"]
        copies = {path: shutil.copy(path, self.folder) for path in files}
        self.farm.signal(old, signal.SIGCONT)
        self.shorten_grace()
        self.lose_power_while_one_lags(self.members[1])
        for path, copy in copies.items():
            shutil.copyfile(copy, path)
        self.check_that_it_waits_for_the_witness(*self.members)

    def test_so_does_its_own_earlier_folder_that_is_renamed_back(self):
        old, aside = self.members[0], self.folder / "aside"
        self.stop(old)
        folder(old).rename(aside)
        shutil.copytree(aside, folder(old))
        self.restart(old)
        self.await_service(old)
        self.shorten_grace()
        self.lose_power_while_one_lags(self.members[1])
        shutil.rmtree(folder(old))
        aside.rename(folder(old))
        self.check_that_it_waits_for_the_witness(*self.members)


class TwoBadDisks(Amnesia):
    def forget_a_job(self):
        """Only the witness has it now, and all three are stopped."""
        restore = self.back_up(self.members[0])
        self.shorten_grace()
        self.lose_power_while_one_lags(self.members[1])
        restore()

    def test_an_old_disk_elects_no_laggard_while_the_witness_has_no_log(self):
        self.forget_a_job()
        witness = self.members[2]
        unmounted = shutil.move(folder(witness), self.folder / "unmounted")
        self.restart(*self.members)
        time.sleep(ELECTION_SECONDS)
        self.assertFalse(any(map(serves, self.members)))

        self.stop(witness)
        shutil.rmtree(folder(witness))
        shutil.move(unmounted, folder(witness))
        self.restart(witness)
        self.assert_counts(self.members[0])

    def test_the_members_user_can_read_a_vouch_whoever_gave_it(self):
        member = self.members[0]
        self.stop(member)
        subprocess.run([*member["command"], "--vouch"], check=True, capture_output=True, umask=0o077)
        self.assertEqual((folder(member) / "member/seal-imprint").stat().st_mode & 0o044, 0o044)

    def test_a_wrong_vouch_forgets_no_job(self):
        self.forget_a_job()
        vouch_for(self.members[0])
        self.restart(*self.members[:2])
        self.await_service(*self.members[:2])
        self.assert_jobs_are_there()


class Warden(MembersTest):
    def test_a_member_whose_store_is_damaged_stops_and_then_catches_up(self):
        member, key = self.members[1], encode(b"~")
        wait_until(lambda: ask(member, "kv/put", key=key, value=encode(b"the truth")), "a put")
        write_store_out(member)
        damage_in_place(folder(member) / "member/snap/db", b"the truth", b"the trash")
        wait_until(lambda: has_ended(member["pid"]), "the member to stop", 120)
        self.restart(member)
        self.assert_counts(member)
        stored = wait_until(lambda: ask(member, "kv/range", key=key), "a read")
        self.assertEqual(stored["kvs"][0]["value"], encode(b"the truth"))

    def test_it_starts_though_the_program_was_replaced_while_the_member_waited(self):
        member, *others = self.members
        self.stop(*self.members)
        shutil.rmtree(folder(member))
        program, earlier = self.folder / "ferry", len(log(member))
        shutil.copy(member["command"][0], program)
        self.farm.restart(member, program)
        wait_until(lambda: "it has no usable log" in log(member)[earlier:], "the member to wait")
        os.replace(shutil.copy(program, self.folder / "upgrade"), program)
        self.restart(*others)
        wait_until(lambda: has_ended(member["pid"]) or serves(member), "the member to serve")
        self.assertFalse(has_ended(member["pid"]), log(member)[earlier:])

    def test_neither_outlives_the_other(self):
        first, second, _ = self.members
        [warden] = children_of(first)
        self.stop(first)
        wait_until(lambda: has_ended(warden), "the warden to end")
        os.kill(children_of(second)[0], signal.SIGKILL)
        wait_until(lambda: has_ended(second["pid"]), "etcd to end")


class FrozenWithSecrets(FarmTest):
    def setUp(self):
        super().setUp()
        self.start_farm(2, secure=True)
        self.member = self.farm.processes("etcd")[0]
        [self.warden] = children_of(self.member)

    def test_a_frozen_warden_lets_go_of_the_ports_when_etcd_is_killed(self):
        os.kill(self.warden, signal.SIGSTOP)
        self.farm.kill(self.member)
        wait_until(lambda: has_ended(self.warden), "the warden to end", 60)
        self.farm.restart(self.member)
        wait_until(lambda: self.ferry("doctor", "farm", expect=None).returncode == 0, "health")

    def test_the_warden_keeps_no_connection_waiting_for_a_frozen_etcd(self):
        freeze(self.member)
        url = option(self.member, "--listen-client-urls")
        with self.assertRaises(OSError) as refusal:
            self.farm.open(url + "/version", timeout=60)
        self.assertNotIn("timed out", str(refusal.exception))


class Doctor(MembersTest):
    def test_it_never_passes_once_a_member_is_dead(self):
        for member in self.members:
            wait_until(lambda: self.ferry("doctor", "farm", expect=None).returncode == 0, "health")
            self.stop(member)
            self.ferry("doctor", "farm", expect=1)
            self.restart(member)

    def test_it_blames_no_coordinator_for_a_member_that_has_just_frozen(self):
        wait_until(lambda: self.ferry("doctor", "farm", expect=None).returncode == 0, "health")
        freeze(self.members[2])
        report = self.ferry("doctor", "farm", expect=1).stdout
        for url in self.farm.record["coordinators"]:
            self.assertNotIn(f"{url}: it does not answer", report)


class FullDisk(MembersTest):
    def test_a_member_keeps_its_data_until_there_is_room_again(self):
        if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
            self.skipTest("this user may not make mount namespaces")
        member = self.members[2]
        identity = self.identity(member)
        self.stop(member)
        saved = shutil.move(folder(member), self.folder / "saved")
        folder(member).mkdir()
        # What stands in for etcd fails for as long as the disk is full.
        disk, etcd = folder(member), option(member, "--program")
        failing = self.write(
            "etcd", f'#!/bin/sh\n[ -e "{disk}/filler" ] && exit 1\nexec "{etcd}" "$@"\n'
        )
        (self.folder / failing).chmod(0o755)
        member["command"][member["command"].index("--program") + 1] = str(self.folder / failing)
        script = (
            f'mount -t tmpfs -o size=192m small "{disk}" && cp -r "{saved}"/* "{disk}" && '
            f'{{ cat /dev/zero > "{disk}/filler"; exec "$@"; }}'
        )
        on_small_disk = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
        confined = member | {"command": on_small_disk + member["command"]}
        self.restart(confined)
        self.addCleanup(self.stop, confined)
        wait_until(lambda: "etcd cannot work from this disk" in log(member), "a failed trial")
        wait_until(lambda: re.search("waiting for room|old data is now", log(member)), "a verdict")
        os.unlink(f"/proc/{confined['pid']}/root{disk}/filler")
        self.assertNotIn("old data is now", log(member))
        self.assertEqual(self.identity(confined), identity)


class LastResort(MembersTest):
    def lose_two_disks(self):
        """Returns a copy of the third."""
        self.submit()
        self.stop(*self.farm.processes("coordinator"))  # The job's end must not be written after the puts.
        for _ in range(2):  # After these its log has the job, and says that it is committed.
            wait_until(lambda: ask(self.members[0], "kv/put", key=encode(b"~")), "a put")
        self.stop(*self.members, *self.farm.processes("worker"))
        copy = shutil.copytree(folder(self.members[0]), self.folder / "copy")
        for member in self.members:
            shutil.rmtree(folder(member))
        return copy

    def restore(self, copy, member, *options):
        command = ["etcdctl", "snapshot", "restore", "--skip-hash-check", copy / "member/snap/db"]
        subprocess.run(
            [*command, "--data-dir", folder(member), *options], check=True, capture_output=True
        )

    def test_members_that_were_restored_as_clusters_of_their_own_do_not_start(self):
        copy = self.lose_two_disks()
        for member in self.members:
            self.restore(copy, member)
        self.restart(*self.members)

        def has_verdict(member):
            return "of another cluster" in log(member) or serves(member)

        wait_until(lambda: any(map(has_verdict, self.members)), "a verdict")
        time.sleep(ELECTION_SECONDS)
        self.assertFalse(any(map(serves, self.members)))

    def test_the_manuals_recipe_keeps_the_jobs_and_makes_one_cluster(self):
        manual = (ROOT / "docs/operations.md").read_text()
        for word in "--force-new-cluster", "--initial-cluster", "--initial-advertise-peer-urls":
            self.assertIn(word, manual)
        copy = self.lose_two_disks()
        first = self.members[0]
        client, peer = option(first, "--listen-client-urls"), option(first, "--listen-peer-urls")
        command = [option(first, "--program"), "--force-new-cluster", "--data-dir", copy]
        command += ["--listen-client-urls", client, "--advertise-client-urls", client]
        command += ["--listen-peer-urls", peer]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as alone:
            try:
                wait_until(lambda: ask(first, "kv/range", key=encode(b"-")), "the log's replay")
            finally:
                alone.terminate()

        peers = {member["name"]: option(member, "--listen-peer-urls") for member in self.members}
        cluster = ",".join(f"{name}={url}" for name, url in peers.items())
        for member, (name, url) in zip(self.members, peers.items()):
            options = "--name", name, "--initial-advertise-peer-urls", url
            self.restore(copy, member, *options, "--initial-cluster", cluster)
        self.restart(*self.farm.record["processes"])
        self.assert_counts(first)

    def test_a_later_log_of_another_history_with_the_same_ids_overwrites_nothing(self):
        """As when the recipe is followed twice with the same token."""
        copy = self.lose_two_disks()
        peers = {member["name"]: option(member, "--listen-peer-urls") for member in self.members}
        cluster = ",".join(f"{name}={url}" for name, url in peers.items())

        def restore_all():
            for member, (name, url) in zip(self.members, peers.items()):
                shutil.rmtree(folder(member), ignore_errors=True)
                options = "--name", name, "--initial-advertise-peer-urls", url
                self.restore(copy, member, *options, "--initial-cluster", cluster)

        restore_all()
        for _ in range(8):  # Far more elections than the second history will have.
            self.restart(*self.members)
            self.await_service(*self.members)
            self.stop(*self.members)
        first, _, last = self.members
        earlier = shutil.copytree(folder(last), self.folder / "earlier")
        restore_all()
        self.restart(*self.members)
        self.await_service(*self.members)
        key = encode(b"only in the second history")
        wait_until(lambda: ask(first, "kv/put", key=key, value=key), "a put")
        self.stop(last)
        self.await_service(*self.members[:2])
        shutil.rmtree(folder(last))
        shutil.move(earlier, folder(last))
        self.restart(last)
        self.await_service(*self.members)
        self.assertIn("its log is not of the cluster", log(last))
        for member in self.members:
            self.assertIn("kvs", wait_until(lambda: ask(member, "kv/range", key=key), "a read"))


class EarlierCluster(Amnesia):
    """One member comes back on its disk from before all of etcd's data was lost."""

    def begin_a_new_farm(self):
        """The first one has had more elections and writes than the second will."""
        for _ in range(3):
            self.stop(*self.members)
            self.restart(*self.members)
            self.await_service(*self.members)
        self.stop(*self.farm.record["processes"])
        self.earlier = shutil.copytree(folder(self.members[2]), self.folder / "earlier")
        for process in self.members + self.farm.processes("worker"):
            shutil.rmtree(folder(process))
        for member in self.members:
            subprocess.run([*member["command"], "--init"], check=True, capture_output=True)
        self.restart(*self.farm.record["processes"])
        self.await_service(*self.members)
        wait_until(lambda: self.ferry("push", "baked", expect=None).returncode == 0, "a push")
        self.submit()

    def put_the_earlier_disk_back(self):
        shutil.rmtree(folder(self.members[2]))
        shutil.move(self.earlier, folder(self.members[2]))

    def assert_it_was_replaced_untried(self):
        """Once it is tried, it may win an election or lose one."""
        self.await_service(*self.members)
        self.assertIn("its log is not of the cluster", log(self.members[2]))
        self.assert_nothing_forgotten()

    def test_while_the_others_serve(self):
        self.begin_a_new_farm()
        self.stop(self.members[2])
        self.put_the_earlier_disk_back()
        self.restart(self.members[2])
        self.assert_it_was_replaced_untried()

    def test_while_all_three_start(self):
        self.shorten_grace()
        self.begin_a_new_farm()
        self.stop(*self.members)
        self.put_the_earlier_disk_back()
        self.restart(*reversed(self.members))
        self.assert_it_was_replaced_untried()


class Founding(MembersTest):
    def mark_empty_folders(self):
        for member in self.members:
            shutil.rmtree(folder(member))
            subprocess.run([*member["command"], "--init"], check=True, capture_output=True)

    def test_it_outlasts_a_kill_when_the_first_has_used_its_mark_and_has_no_log(self):
        def has_a_token(member):
            with contextlib.suppress(OSError):
                with HTTP.open(option(member, "--listen-client-urls") + "/ferry/log-end", timeout=5) as notice:
                    return b"ferry-" in notice.read()

        first, *others = self.members
        self.stop(*self.farm.record["processes"])
        self.mark_empty_folders()
        patient = first | {"command": [*first["command"], "--grace", "600"]}
        self.restart(patient)
        self.addCleanup(self.farm.restarted[-1].kill)
        # One at a time, so that the first never sees both agree.
        for other in others:
            self.restart(other)
            wait_until(lambda: has_a_token(other), "the token to be repeated")
            self.stop(other)
        self.stop(patient)
        (folder(first) / "may-found").unlink()
        self.restart(*self.members)
        self.await_service(*self.members)

    def test_it_outlasts_a_kill_of_all_three_as_they_use_their_marks(self):
        self.stop(*self.farm.record["processes"])
        self.mark_empty_folders()
        self.restart(*self.members)
        deadline = time.monotonic() + 120
        while any((folder(member) / "may-found").exists() for member in self.members):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.001)
        self.stop(*self.members)
        self.restart(*self.members)
        self.await_service(*self.members)

    def test_it_outlasts_kills_of_all_three_before_their_etcd_has_run(self):
        """What stands in for etcd hangs if it is to listen at the member's own ports."""
        self.stop(*self.farm.record["processes"])
        self.mark_empty_folders()
        hanging = []
        for member in self.members:
            etcd, port = option(member, "--program"), option(member, "--listen-peer-urls")
            hang = f'*" --listen-peer-urls={port} "*) exec {shutil.which("sleep")} 600'
            stand_in = self.write(member["name"], f'#!/bin/sh\ncase "$*" in {hang};; esac\nexec "{etcd}" "$@"\n')
            stand_in.chmod(0o755)
            command = [str(stand_in) if word == etcd else word for word in member["command"]]
            hanging.append(member | {"command": [*command, "--grace", "600"]})
        self.addCleanup(self.stop, *hanging)

        def await_use_of_marks(*members):
            wait_until(lambda: not any((folder(one) / "may-found").exists() for one in members), "the marks to go")

        self.restart(*hanging)
        await_use_of_marks(hanging[0])
        self.stop(*hanging)
        self.restart(*hanging)
        await_use_of_marks(*hanging)
        self.stop(*hanging)
        self.restart(*self.members)
        self.await_service(*self.members)

    def test_workers_keep_the_images_of_the_farm_that_they_came_from(self):
        """A new cluster stands in for the wrong one, which the coordinators were given by mistake."""

        def tile_files():
            folders = (folder(worker) / "tiles" for worker in self.farm.processes("worker"))
            return {tiles / name for tiles in folders for name in os.listdir(tiles)}

        self.ferry("submit", "harbor", *FRAME, "-o", "frame.exr")
        control = self.members + self.farm.processes("coordinator")
        for _ in range(2):  # The first of these farms gets no scene.
            marks = {mark: mark.read_bytes() for mark in self.farm.folder.glob("worker-*/library/mark")}
            self.stop(*control)
            self.mark_empty_folders()
            self.restart(*control)
            wait_until(lambda: all(mark.read_bytes() != old for mark, old in marks.items()), "the new farm's mark")
        wait_until(lambda: self.ferry("push", "baked", expect=None).returncode == 0, "a push")
        time.sleep(ELECTION_SECONDS)
        self.assertTrue(tile_files())
        wait_until(lambda: self.ferry("remove", "--unused") and not tile_files(), "the tiles to go")


def inner_url(member):
    """Where etcd itself listens for clients."""
    return re.search("--listen-client-urls=([^\0]+)", pathlib.Path(f"/proc/{member['pid']}/cmdline").read_text())[1]


class Strangers(FarmTest):
    def test_silent_connections_use_up_none_of_etcds_descriptors(self):
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        self.start_farm(2, secure=True)
        for member in self.farm.processes("etcd"):
            resource.prlimit(member["pid"], resource.RLIMIT_NOFILE, (200, 200))
            for port in "--listen-client-urls", "--listen-peer-urls":
                host, number = option(member, port).removeprefix("https://").split(":")
                for _ in range(300):
                    stranger = self.enterContext(socket.create_connection((host, int(number))))
                    stranger.send(b"\x16")
        for coordinator in self.farm.processes("coordinator"):
            self.farm.kill(coordinator)
            self.farm.restart(coordinator)
        self.assertEqual(len(self.status("--patience", 60)["workers"]), 2)
        for member in self.farm.processes("etcd"):
            self.assertLess(len(os.listdir(f"/proc/{member['pid']}/fd")), 200)

    def test_a_web_page_writes_nothing_to_an_etcd_without_secrets(self):
        def post(url, verb, body, header=""):
            """Each byte is sent by itself. It returns the answer, or nothing if the connection is cut."""
            place = url.removeprefix("http://")
            request = f"POST /v3/{verb} HTTP/1.1\r\nHost: {place}\r\n{header}Connection: close\r\nContent-Length: {len(body)}\r\n\r\n{body}"
            with socket.create_connection(place.split(":")) as link, contextlib.suppress(ConnectionError):
                link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for byte in request.encode():
                    link.send(bytes([byte]))
                return link.makefile().read()
            return ""

        self.start_farm(1)
        member = self.farm.processes("etcd")[0]
        outer, inner = option(member, "--listen-client-urls"), inner_url(member)
        key = '{"key": "cGFnZQ=="}'
        for url in (outer, inner):
            for header in ("Origin: https://page.invalid\r\n", "origin: null\r\n"):
                self.assertNotIn("200 OK", post(url, "kv/put", key, header))
        self.assertIn("header", found := post(outer, "kv/range", key))
        self.assertNotIn("kvs", found)
        self.assertIn("200 OK", post(outer, "kv/put", key))

    def test_a_user_of_a_members_machine_cannot_connect_to_etcd_itself(self):
        self.start_farm(1, secure=True)
        host, port = inner_url(self.farm.processes("etcd")[0]).partition("://")[2].split(":")
        with socket.socket() as stranger, self.known_bug("local-user-reaches-etcds-own-ports"):
            self.assertNotEqual(stranger.connect_ex((host, int(port))), 0)

    def test_etcds_own_client_is_served_if_it_has_the_certificate(self):
        self.start_farm(2, secure=True)
        url = option(self.farm.processes("etcd")[0], "--listen-client-urls")
        secrets = self.farm.folder / "secrets"
        command = ["etcdctl", "--endpoints", url, "--cacert", secrets / "ca.pem"]
        command += ["--cert", secrets / "server.pem", "--key", secrets / "server.key"]
        command += ["--dial-timeout", "60s", "--command-timeout", "60s"]
        self.assertIn(b"coordinator", subprocess.check_output([*command, "get", "/ferry/leader"]))
