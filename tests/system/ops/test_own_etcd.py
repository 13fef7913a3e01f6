"""A studio may run etcd itself, and `ferry etcd` runs only the version whose log it can read."""

import shutil
import subprocess
import time

from farm import FarmTest
from harness import FerryTest
from local_farm import wait_until

FRAME = ("--shot", "waterfront", "--resolution", "32x18", "--spp", 2)


PASSWORD = 'sé"same 1234'


class OwnEtcdTest(FarmTest):
    def replace_members_with_plain_etcd(self, *more):
        """The new cluster is empty, and takes the addresses of the farm's own."""
        members = self.farm.processes("etcd")
        urls = self.urls = {}
        for member in members:
            options = dict(zip(member["command"], member["command"][1:]))
            urls[member["name"]] = options["--listen-peer-urls"], options["--listen-client-urls"]
        cluster = ",".join(f"{name}={peer}" for name, (peer, _) in urls.items())
        others = self.farm.processes("coordinator") + self.farm.processes("worker")
        for process in members + others:
            self.farm.kill(process)
            shutil.rmtree(process["data_dir"], ignore_errors=True)
        for member in members:
            peer, client = urls[member["name"]]
            member["command"] = [
                *(shutil.which("etcd"), "--name", member["name"], "--data-dir", member["data_dir"]),
                *("--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer),
                *("--listen-client-urls", client, "--advertise-client-urls", client),
                *("--initial-cluster", cluster),
                *more,
            ]
        for process in members + others:
            self.farm.restart(process)
            self.addCleanup(self.farm.kill, process)


class OwnEtcd(OwnEtcdTest):
    def test_a_job_outlives_the_leader_and_a_member_of_an_etcd_that_ferry_did_not_start(self):
        scene = self.make_harbor(size="10MB")
        self.start_farm(workers=2)
        self.replace_members_with_plain_etcd()
        wait_until(lambda: sum(w["up"] for w in self.status()["workers"]) == 2, "the workers")
        job = self.detach(scene, *FRAME)
        leader = self.status()["leader"]
        self.farm.kill(self.farm.processes("etcd")[0])
        self.farm.kill(next(p for p in self.farm.processes("coordinator") if p["name"] == leader))
        self.ferry("wait", job, "-o", "farm.exr")
        self.assert_same_image("farm.exr", self.reference(scene, *FRAME))


class Refusals(OwnEtcdTest):
    def await_diagnosis(self, words):
        def report():
            said = self.ferry("doctor", "farm", expect=None).stdout
            return words in said and said

        self.assertNotRegex(wait_until(report, words, 60), "quorum|is down")

    def test_the_doctor_names_a_missing_gateway(self):
        self.start_farm(workers=1)
        self.replace_members_with_plain_etcd("--enable-grpc-gateway=false")
        self.await_diagnosis("no JSON gateway")

    def test_a_member_that_waits_for_the_others_is_not_said_to_lack_a_gateway(self):
        members = self.start_farm(workers=1).processes("etcd")
        for member in members:
            self.farm.kill(member)
        shutil.rmtree(members[0]["data_dir"])
        self.farm.restart(members[0])
        self.addCleanup(self.farm.kill, members[0])
        time.sleep(5)
        report = self.ferry("doctor", "farm", expect=1).stdout
        self.assertIn("no quorum", report)
        self.assertNotIn("gateway", report)

    def etcdctl(self, *words):
        endpoints = ",".join(client for _, client in self.urls.values())
        command = ["etcdctl", "--endpoints", endpoints, "--cacert", self.secrets / "ca.pem"]
        command += ["--cert", self.secrets / "server.pem", "--key", self.secrets / "server.key"]
        command += ["--user", "root:toor"] if self.has_users else []
        return subprocess.run([*command, *words], capture_output=True).returncode == 0

    def log_in_with(self, password):
        self.write("password", f"\ufeff{password}\r\n").chmod(0o600)
        for coordinator in self.farm.processes("coordinator"):
            self.farm.kill(coordinator)
            if "--etcd-user" not in coordinator["command"]:
                coordinator["command"] += ["--etcd-user", "ferry", "--etcd-password-file"]
                coordinator["command"] += [str(self.folder / "password")]
            self.farm.restart(coordinator)

    def test_a_farm_logs_in_and_outlasts_its_tokens_and_the_doctor_names_each_refusal(self):
        scene = self.make_harbor(size="10MB")
        self.start_farm(workers=2, secure=True)
        self.secrets, self.has_users = self.farm.folder / "secrets", False
        pem, key, ca = (self.secrets / name for name in ("server.pem", "server.key", "ca.pem"))
        self.replace_members_with_plain_etcd(
            *(f"--{port}cert-file={pem}" for port in ("", "peer-")),
            *(f"--{port}key-file={key}" for port in ("", "peer-")),
            *(f"--{port}trusted-ca-file={ca}" for port in ("", "peer-")),
            "--client-cert-auth",
            f"--auth-token=jwt,priv-key={key},sign-method=ES256,ttl=2s",
        )
        wait_until(lambda: self.etcdctl("user", "add", "root:toor"), "etcd")
        for words in (
            ("user", "grant-role", "root", "root"),
            ("user", "add", f"ferry:{PASSWORD}"),
            ("role", "add", "reader"),
            ("role", "grant-permission", "reader", "--prefix", "read", "/ferry/"),
            ("user", "grant-role", "ferry", "reader"),
            ("auth", "enable"),
        ):
            self.assertTrue(self.etcdctl(*words), words)
        self.has_users = True
        self.await_diagnosis("--etcd-user")
        self.log_in_with("a wrong one")
        self.await_diagnosis("authentication failed")
        self.log_in_with(PASSWORD)
        self.await_diagnosis("permission denied")
        self.assertTrue(self.etcdctl("user", "grant-role", "ferry", "root"))

        wait_until(lambda: sum(w["up"] for w in self.status()["workers"]) == 2, "the workers")
        job, term = self.detach(scene, *FRAME), self.status()["term"]
        time.sleep(7)
        self.assertEqual(self.status()["term"], term)
        self.assertIn("all 3 members serve", self.ferry("doctor", "farm").stdout)
        self.farm.kill(self.farm.processes("etcd")[0])
        self.ferry("wait", job, "-o", "farm.exr")
        self.assert_same_image("farm.exr", self.reference(scene, *FRAME))
        for log in self.farm.folder.glob("logs/*"):
            self.assertNotRegex(log.read_text(errors="replace"), "same 1234|a wrong one")


class UnknownVersion(FerryTest):
    def test_it_is_refused_before_its_folder_is_made(self):
        self.write("newer", "#!/bin/sh\necho 'etcd Version: 3.6.0'\n")
        (self.folder / "newer").chmod(0o755)
        members = ",".join(f"{name}=127.0.0.1:{n + 1}:{n + 11}" for n, name in enumerate("abc"))
        command = ["etcd", "--name", "a", "--data-dir", "data", "--members", members, "--init"]
        self.assert_fails([*command, "--program", "./newer"], "3.6.0", "3.4 only", "--etcd")
        self.assertEqual(self.files(), ["newer"])
