"""`ferry farm up` and `down`, and the commands that run one node."""

import json
import os
import pathlib
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.parse
import urllib.request

from harness import FERRY, FerryTest
from local_farm import LocalFarm

ROLES = ["etcd"] * 3 + ["coordinator"] * 2


def is_running(process):
    """By now its pid may be a stranger's."""
    try:
        command = pathlib.Path(f"/proc/{process['pid']}/cmdline").read_bytes()
        return os.fsencode(os.path.dirname(process["data_dir"])) in command
    except OSError:
        return False


def leaders_view(farm):
    for url in farm["coordinators"]:
        try:
            with urllib.request.urlopen(url + "/v1/farm", timeout=30) as answer:
                return json.load(answer)
        except OSError:
            continue
    return {}


def workers_up(farm):
    return sum(bool(worker.get("up")) for worker in leaders_view(farm).get("workers", []))


class LocalFarmTest(FerryTest):
    def up(self, *options, name="farm", **how):
        self.addCleanup(self.ferry, "farm", "down", "--dir", name, expect=None)
        self.ferry("farm", "up", "--dir", name, *options, **how)
        return self.record(name)

    def down(self, name="farm", **how):
        self.ferry("farm", "down", "--dir", name, **how)

    def record(self, name="farm"):
        return json.loads((self.folder / name / "farm.json").read_text())

    def run_again(self, command):
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        return self.start(*command[1:], program=command[0], cwd="/", env={}, **quiet)

    def wait_for(self, condition):
        deadline = time.monotonic() + 60
        while not condition():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.02)

    def kill(self, process):
        os.kill(process["pid"], signal.SIGKILL)
        stat = pathlib.Path(f"/proc/{process['pid']}/stat")

        def is_gone():
            try:
                fields = stat.read_text().split()
            except OSError:
                return True
            return fields[2] == "Z" and fields[19] == "1"

        self.wait_for(is_gone)

    def assert_running(self, farm, expected):
        for process in farm["processes"]:
            self.assertEqual(is_running(process), expected, process["name"])

    def occupy(self, host, port):
        self.addCleanup(socket.create_server((host, int(port))).close)


class EtcdDisks(LocalFarmTest):
    def test_each_member_in_turn_comes_back_old_or_empty_and_nothing_is_forgotten(self):
        members = [self.folder / "farm" / f"etcd-{i}" for i in range(3)]
        self.up("--workers", 1)
        self.down()
        shutil.copytree(members[0], self.folder / "old")
        term = int(leaders_view(self.up())["term"])
        self.down()
        shutil.rmtree(members[0])
        shutil.move(self.folder / "old", members[0])
        for emptied in (None, members[1], members[2]):
            if emptied:
                shutil.rmtree(emptied)
            farm = self.up()
            self.assertGreater(int(leaders_view(farm)["term"]), term)
            term = int(leaders_view(farm)["term"])
            # The farm goes on without another member, so the one that came back counts.
            self.kill(farm["processes"][0 if emptied else 1])
            self.wait_for(lambda: workers_up(farm) == 1)
            self.down()

        for member in members[:2]:
            shutil.rmtree(member)
        refusal = self.ferry("farm", "up", "--dir", "farm", expect=1)
        self.assertIn("have lost their data", refusal.stderr)


class EtcdRestarts(LocalFarmTest):
    def member_id(self, process):
        """None unless it has caught up."""
        command = process["command"]
        url = command[command.index("--listen-client-urls") + 1] + "/v3/kv/range"
        try:
            with urllib.request.urlopen(url, b'{"key": "AA=="}', timeout=5) as answer:
                return json.load(answer)["header"]["member_id"]
        except OSError:
            return None

    def restart(self, process, meanwhile):
        self.kill(process)
        meanwhile()
        process["pid"] = self.run_again(process["command"]).pid
        cmdline = pathlib.Path(f"/proc/{process['pid']}/cmdline")
        self.wait_for(lambda: b"--members" not in cmdline.read_bytes() and self.member_id(process))
        return self.member_id(process)

    def test_a_member_keeps_a_good_disk_and_is_replaced_if_it_is_empty_old_or_damaged(self):
        farm = self.up("--workers", 1)
        member = farm["processes"][1]
        data, old = pathlib.Path(member["data_dir"]), self.folder / "old"

        def go_back():
            shutil.rmtree(data)
            shutil.move(old, data)

        def damage():
            for file in data.glob("member/wal/*.wal"):
                file.write_bytes(b"rot" * 1000)

        ids = [self.member_id(member)]
        self.assertEqual(self.restart(member, lambda: shutil.copytree(data, old)), ids[0])
        for mishap in (lambda: shutil.rmtree(data), go_back, damage):
            ids.append(self.restart(member, mishap))
        self.assertEqual(len(set(ids)), 4)
        self.kill(farm["processes"][0])
        self.wait_for(lambda: workers_up(farm) == 1)


class UpAndDown(LocalFarmTest):
    def test_a_farm_is_ready_detached_and_described(self):
        reader, writer = os.pipe()
        hostile = os.environ | {"ETCD_NAME": "x", "HTTP_PROXY": "http://127.0.0.1:1"}
        farm = self.up("--workers", 3, "--worker-memory", "96MB", env=hostile, pass_fds=[writer])
        os.close(writer)
        with open(reader) as pipe:
            self.assertEqual(pipe.read(), "")

        workers = leaders_view(farm)["workers"]
        self.assertEqual([worker["up"] for worker in workers], [True] * 3)
        self.assertEqual(len({worker["domain"] for worker in workers}), 3)
        self.assertEqual({int(worker["memory"]) for worker in workers}, {96 << 20})
        self.assertIn(farm["url"], farm["coordinators"])
        self.assertEqual([process["role"] for process in farm["processes"]], ROLES + ["worker"] * 3)
        for process in farm["processes"]:
            self.assertEqual(os.getsid(process["pid"]), process["pid"])
            self.assertTrue(os.path.isdir(process["data_dir"]))
            self.assertGreater(os.path.getsize(process["log"]), 0)

        for _ in range(2):
            self.down()
            self.assert_running(farm, False)

    def test_workers_that_crowd_the_cores_give_way_to_etcd_and_the_coordinators(self):
        cores = os.sched_getaffinity(0)
        self.addCleanup(os.sched_setaffinity, 0, cores)
        os.sched_setaffinity(0, sorted(cores)[:2])
        farm = self.up("--workers", 3, "--worker-threads", 4, "--worker-memory", "96MB")
        own = os.getpriority(os.PRIO_PROCESS, 0)
        for process in farm["processes"]:
            niceness = os.getpriority(os.PRIO_PROCESS, process["pid"])
            has_own_session = os.getsid(process["pid"]) == process["pid"]
            if process["role"] == "worker":
                self.assertGreaterEqual(niceness, min(19, own + 9))
                self.assertFalse(has_own_session)
            else:
                self.assertEqual(niceness, own)
                self.assertTrue(has_own_session)

    def test_down_finds_restarted_and_stopped_processes_and_spares_strangers(self):
        farm = self.up("--workers", 2)
        chosen = [farm["processes"][i] for i in (0, 3, 5)]
        for process in chosen:
            self.kill(process)
        restarted = [self.run_again(process["command"]) for process in chosen]
        self.wait_for(lambda: workers_up(farm) == 2)
        self.assertEqual([process.poll() for process in restarted], [None] * 3)
        os.kill(farm["processes"][6]["pid"], signal.SIGSTOP)

        # It has a pid that the record names, and one of the farm's commands among its arguments.
        script = "import time; time.sleep(600)"
        stranger = self.run_again(["/usr/bin/python3", "-c", script, *chosen[2]["command"]])
        edited = self.record()
        edited["processes"][5]["pid"] = stranger.pid
        self.write("farm/farm.json", json.dumps(edited))
        self.write("copy/farm.json", json.dumps(edited))
        self.down("copy")
        self.assertEqual([process.poll() for process in restarted], [None] * 3)

        self.down()
        self.assert_running(farm, False)
        self.assertNotIn(None, [process.poll() for process in restarted])
        self.assertIsNone(stranger.poll())

    def test_a_users_own_files_in_the_folder_stay_whole(self):
        long_log = "a line\n" * 700_000
        own = {"farm/lock": "held by ann", "farm/logs/lock": "too", "farm/logs/fluid.log": long_log}
        own |= {"farm/identity": "ann's badge", "farm/copies": "of her notes"}
        for name, text in own.items():
            self.write(name, text)
        log = pathlib.Path(self.up("--workers", 1)["processes"][-1]["log"])
        for _ in range(2):  # The second round starts after the first has seen every file.
            with log.open("a") as file:
                file.write(long_log)
            self.wait_for(lambda: log.stat().st_size < len(long_log))
        self.assertEqual([name for name in own if (self.folder / name).read_text() != own[name]], [])

    def test_farms_that_start_at_once_keep_apart(self):
        names = ["a", "b", "c"]
        for name in names:
            self.addCleanup(self.ferry, "farm", "down", "--dir", name)
        starts = [self.start("farm", "up", "--dir", name, "--workers", 1) for name in names]
        for start in starts:
            self.assertEqual(start.wait(), 0, start.stderr.read())
        self.down("a")
        for name in names:
            self.assert_running(self.record(name), name != "a")

    def test_cgroups_hold_the_workers_and_go_with_them(self):
        self.addCleanup(self.ferry, "farm", "down", "--dir", "farm", expect=None)
        options = ["--workers", 2, "--worker-memory", "64MB", "--cgroup"]
        result = self.ferry("farm", "up", "--dir", "farm", *options, expect=None)
        if result.returncode == 1 and "--cgroup" in result.stderr:
            self.skipTest(result.stderr)
        self.assertEqual(result.returncode, 0, result.stderr)
        workers = self.record()["processes"][len(ROLES) :]
        for worker in workers:
            group = pathlib.Path(worker["cgroup"])
            self.assertEqual(int((group / "cgroup.procs").read_text()), worker["pid"])
            limits = [group / "memory.max", group / "memory.limit_in_bytes"]
            self.assertEqual([int(path.read_text()) for path in limits if path.exists()], [64 << 20])
        self.down()
        self.assertFalse(any(os.path.exists(worker["cgroup"]) for worker in workers))


class Restart(LocalFarmTest):
    def files(self):
        """Without those within the nodes' own folders, where they write whenever they like."""
        return [name for name in super().files() if not re.match(r"farm/\w+-\d+/", name)]

    def test_a_restart_keeps_the_data_and_the_settings_and_may_add_workers(self):
        first = self.up("--workers", 1, "--worker-memory", "64MB", "--replicas", "off")
        term = int(leaders_view(first)["term"])
        second = self.up("--workers", 2)
        self.assert_running(first, False)
        self.assertEqual((second["worker_memory"], second["replicas"]), (64 << 20, "off"))
        self.assertEqual(workers_up(second), 2)
        self.assertGreater(int(leaders_view(second)["term"]), term)

        self.assert_fails(["farm", "up", "--dir", "farm", "--workers", 1], "this farm has 2")
        self.assert_running(second, True)

    def test_a_stopped_farm_gives_up_ports_that_were_taken_and_may_be_moved(self):
        first = self.up("--workers", 1)
        term = int(leaders_view(first)["term"])
        self.down()
        self.occupy("127.0.0.1", urllib.parse.urlparse(first["url"]).port)
        for peer in first["etcd_peers"]:
            self.occupy("127.0.0.1", peer.split(":")[1])
        (self.folder / "farm").rename(self.folder / "moved")
        second = self.up(name="moved")
        self.assertNotEqual(second["url"], first["url"])
        self.assertEqual(workers_up(second), 1)
        self.assertGreater(int(leaders_view(second)["term"]), term)


class FarmOfATest(LocalFarmTest):
    def test_it_keeps_its_ports_while_it_is_down_and_a_node_may_be_killed_twice(self):
        with LocalFarm(FERRY, self.folder / "farm") as farm:
            [worker] = farm.up("--workers", 1).processes("worker")
            farm.kill(worker)
            farm.restart(worker)
            farm.kill(worker)
            farm.down()  # Which reaps it.
            farm.kill(worker)
            self.assertNotEqual(self.up()["port_blocks"], farm.record["port_blocks"])


class Failures(LocalFarmTest):
    def with_etcd(self, script):
        self.write("bin/etcd", f"#!/bin/sh\n{script}\n").chmod(0o755)
        return os.environ | {"PATH": str(self.folder / "bin")}

    def test_a_farm_that_cannot_start_says_why_and_leaves_nothing_running(self):
        result = self.ferry(
            *("farm", "up", "--dir", "farm", "--workers", 2),
            env=self.with_etcd("echo the disk is on fire; exit 3"),
            expect=1,
        )
        self.assertRegex(result.stderr, r"(?s)etcd-. exited with code 3.*the disk is on fire")
        self.assert_running(self.record(), False)
        self.assertEqual(workers_up(self.up()), 2)

    def test_up_waits_until_the_leader_has_reached_a_late_etcd_member(self):
        delay = f'case "$*" in *--name?etcd-2*) {shutil.which("sleep")} 2.2;; esac'
        farm = self.up("--workers", 1, env=self.with_etcd(f'{delay}\nexec {shutil.which("etcd")} "$@"'))
        self.assertEqual([member.get("up") for member in leaders_view(farm)["etcd"]], [True] * 3)

    def test_an_interrupted_start_leaves_nothing_running(self):
        never_ready = self.with_etcd(f"exec {shutil.which('sleep')} 600")
        start = self.start("farm", "up", "--dir", "farm", "--workers", 1, env=never_ready)
        record = self.folder / "farm/farm.json"
        self.wait_for(lambda: record.exists() and self.record()["processes"][-1]["pid"] != 0)
        start.terminate()
        self.assertEqual(start.wait(), -signal.SIGTERM)
        self.assert_running(self.record(), False)

    def test_a_worker_with_another_kernel_is_refused_and_says_so(self):
        farm = self.up("--workers", 1)
        # The name is in the probe scene's index.
        other = self.write("other", FERRY.read_bytes().replace(b"kernel probe sho", b"x" * 16))
        other.chmod(0o755)
        command = farm["processes"][-1]["command"]
        coordinators = command[command.index("--coordinators") + 1]
        options = ["--data-dir", "w", "--listen", 0, "--coordinators", coordinators]
        result = self.ferry("worker", "--name", "w", *options, program=other, expect=1)
        self.assertRegex(result.stderr, "ferry: the farm refuses this worker: its probe")
        self.assertEqual(len(leaders_view(farm)["workers"]), 1)

    def test_bad_usage(self):
        up = ["farm", "up", "--dir", "farm"]
        self.assert_fails(up, "--workers")
        self.assert_fails([*up, "--workers", 0], "--workers")
        self.assert_fails([*up, "--workers", 1, "--worker-memory", "1MB"], "at least 48")
        self.assert_fails([*up, "--workers", 1, "--replicas", "maybe"], "neither")
        self.assert_fails(["farm", "down", "--dir", "farm"], "no farm")
        worker = ["worker", "--name", "w", "--data-dir", "w", "--coordinators"]
        self.assert_fails([*worker, "nowhere"], "HOST:PORT")
        self.assert_fails([*worker, "127.0.0.1:1", "--memory", "1MB"], "at least 48")
        self.assert_fails(["coordinator", "--name", "c", "--etcd", "127.0.0.1:1"], "http://")


class OneNode(FerryTest):
    def test_a_worker_has_its_folder_to_itself_and_ends_cleanly(self):
        command = ["worker", "--name", "w", "--data-dir", "w", "--listen", 0, "--threads", 1]
        command += ["--coordinators", "127.0.0.1:1"]
        worker = self.start(*command)
        self.assertIn("at 127.0.0.1:", worker.stderr.readline())
        self.assertIn("another worker", self.ferry(*command, expect=1).stderr)
        worker.terminate()
        self.assertEqual(worker.wait(), 0)


class KernelProbe(FerryTest):
    def test_gcc_and_clang_agree(self):
        programs = [FERRY, self.clang_program()]
        probes = [self.ferry("doctor", program=one).stdout.splitlines()[-1] for one in programs]
        self.assertRegex(probes[0], "^Kernel probe: [0-9a-f]{16}$")
        self.assertEqual(probes[0], probes[1])
