"""`ferry doctor`, on a node's config and on a farm that is falling apart."""

import resource
import socket

from farm import FarmTest
from harness import FERRY, ROOT, FerryTest
from local_farm import wait_until


class Node(FerryTest):
    def doctor(self, *arguments, expect, settings={}, **options):
        worker = {"data-dir": "data", "listen": "127.0.0.1:0", "coordinators": self.peer}
        lines = [f'{key} = "{value}"' for key, value in (worker | settings).items() if value]
        self.write("ferry.toml", "\n".join(["[worker]", "threads = 1", *lines]))
        return self.ferry("doctor", *arguments, "--config", "ferry.toml", expect=expect, **options)

    def setUp(self):
        super().setUp()
        server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.peer = "127.0.0.1:%d" % server.getsockname()[1]

    def test_a_sound_config_is_checked_and_nothing_is_left_behind(self):
        # Whether it is sound depends on where the temporary folder is.
        report = self.doctor("worker", expect=None)
        for subject in ["cpu", "memory", "ports", "network"]:
            self.assertRegex(report.stdout, f"(?m)^ok +{subject}: ")
        self.assertRegex(report.stdout, r"fsync: takes \d")
        self.assertEqual(report.returncode, "PROBLEM" in report.stdout)
        self.assertEqual(self.files(), ["ferry.toml"])

    def test_each_problem_comes_with_what_to_do(self):
        for settings, finding in [
            ({"data-dir": None}, "config: `data-dir` is not set"),
            ({"data-dir": "/proc/ferry"}, "disk: /proc: cannot write"),
            ({"data-dir": "/dev/shm/ferry"}, "disk: /dev/shm is in memory"),
            ({"memory": "500TB"}, "memory: the cap is 500"),
            ({"memory": "1MB"}, "memory: 1.* is too little"),
            ({"listen": "192.0.2.1:7410"}, "ports: 192.0.2.1:7410: Cannot assign"),
            ({"listen": "0.0.0.0:0"}, "secrets: there are none"),
            ({"secrets": "absent"}, "secrets: absent/farm.key"),
        ]:
            with self.subTest(finding):
                report = self.doctor("worker", expect=1, settings=settings).stdout
                self.assertRegex(report, f"PROBLEM +{finding}.*\n +\\w")

    def test_warnings(self):
        def few_files():
            resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))

        settings = {"coordinators": "127.0.0.1:1"}
        report = self.doctor("worker", "--strict", expect=1, settings=settings, preexec_fn=few_files)
        self.assertRegex(report.stdout, "WARNING +limits: up to 256")
        self.assertRegex(report.stdout, "WARNING +network: cannot reach the coordinator")


class Farm(FarmTest):
    def await_finding(self, finding, expect):
        def look():
            report = self.ferry("doctor", "farm", expect=None)
            return finding in report.stdout and report.returncode == expect and report.stdout

        return wait_until(look, f"'{finding}', and exit code {expect}", seconds=120)

    def test_it_names_each_loss(self):
        farm = self.start_farm(workers=3, secure=True)
        self.ferry("push", self.make_harbor(size="10MB"))
        report = self.await_finding("two of everything, in 1 scene", expect=0)
        for subject in ["coordinators", "etcd", "workers", "domains", "versions", "clocks"]:
            self.assertRegex(report, f"(?m)^ok +{subject}: ")

        # The name is in the probe scene's index.
        other = self.write("other", FERRY.read_bytes().replace(b"kernel probe sho", b"x" * 16))
        other.chmod(0o755)
        workers = farm.processes("worker")
        farm.kill(workers[0])
        self.ferry(*workers[0]["command"][1:], program=other, expect=1)
        self.assertIn("versions: worker worker-0 was refused", self.await_finding("down: worker-0", 0))
        self.ferry("doctor", "farm", "--strict", expect=1)

        farm.kill(farm.processes("etcd")[0])
        self.await_finding("the farm can spare no other", expect=1)
        farm.kill(farm.leader()[0])
        self.await_finding("leads, and no standby answers", expect=1)
        for worker in workers[1:]:
            farm.kill(worker)
        self.assertIn("new jobs are refused", self.await_finding("of harbor have none", expect=1))
        farm.kill(farm.processes("etcd")[1])
        self.await_finding("there is no quorum", expect=1)
        farm.down()
        self.await_finding("none answers", expect=1)


class Deployment(FerryTest):
    def test_systemd_finds_nothing_wrong_with_the_units(self):
        for unit in (ROOT / "deploy/systemd").iterdir():
            copy = self.write(unit.name, unit.read_text().replace("/usr/bin/ferry", str(FERRY)))
            verdict = self.ferry("verify", copy, program="systemd-analyze")
            self.assertNotIn("ferry", verdict.stderr)

    def test_the_shipped_config_has_no_unknown_key(self):
        worker = ["worker", "--config", ROOT / "deploy/ferry.toml", "--memory", "1MB"]
        self.assert_fails(worker, "at least 48")
