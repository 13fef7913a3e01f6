"""What `ferry doctor` passes works."""

import re
import shutil
import socket
import subprocess
import time

from gates import Gate, GatedTest
from local_farm import wait_until
from test_etcd_members import option


class Findings(GatedTest):
    def await_complaint(self, pattern):
        def look():
            time.sleep(2)
            return re.search(f"(?m)^(PROBLEM|WARNING) +{pattern}", self.ferry("doctor", "farm", expect=None).stdout)

        wait_until(look, "a complaint", seconds=12)

    def test_no_worker_reaches_the_store(self):
        self.start_farm(2, store=self.start_s3())
        self.push_triangle()
        gate = Gate(self, self.s3.ports[0])
        gate.close()
        for worker in self.farm.processes("worker"):
            self.restart_with(worker, AWS_ENDPOINT_URL=gate.url)
        self.await_complaint("store: ")

    def test_no_worker_reaches_the_standby(self):
        self.start_farm(2)
        self.gate_coordinators()
        standby = self.farm.processes("coordinator")[1]
        self.farm.kill(standby)
        self.farm.leader()
        for port in "--listen", "--gateway-port":
            standby[port].close()
        self.farm.restart(standby)
        self.await_complaint("coordinators: ")

    def test_a_standby_has_other_tokens_copies_and_store(self):
        self.start_farm(2, secure=True, store=self.folder / "store")
        secrets = self.farm.folder / "secrets"
        copy = shutil.copytree(secrets, self.folder / "copy")
        self.ferry("token", "issue", "ann", "--secrets", secrets, "-o", "ann.json")
        standby = self.farm.processes("coordinator")[1]
        self.farm.kill(standby)
        self.farm.leader()
        for name, value in ("--secrets", copy), ("--store", self.folder / "stoer"):
            standby["command"][standby["command"].index(name) + 1] = str(value)
        standby["command"] += ["--copies", "3"]
        self.farm.restart(standby)
        self.addCleanup(self.farm.kill, standby)

        def report():
            return self.ferry("doctor", "farm", expect=None).stdout

        for complaint in "PROBLEM .* other tokens", "PROBLEM .*/stoer", "WARNING .* --copies 3":
            wait_until(lambda complaint=complaint: re.search(complaint, report()), complaint)
        self.ferry("token", "revoke", "ann", "--secrets", secrets)
        wait_until(lambda: "other tokens" not in report(), "a revoked token to make no difference")

    def test_a_standby_has_a_former_copy_of_the_store(self):
        own_mounts = ["unshare", "--map-root-user", "--mount"]
        if subprocess.run([*own_mounts, "true"], check=False).returncode != 0:
            self.skipTest("this user may not make mount namespaces")
        store, former = self.folder / "store", self.folder / "former"
        self.start_farm(1, store=store)
        wait_until(lambda: any(store.glob("*/probe")), "a probe")
        self.farm.down()
        shutil.copytree(store, former)
        standby = self.farm.up().processes("coordinator")[1]
        self.farm.kill(standby)
        self.farm.leader()
        mount = ["sh", "-c", 'mount --bind "$1" "$2" && shift 2 && exec "$@"', "sh", former, store]
        with subprocess.Popen([*own_mounts, *mount, *standby["command"]], stderr=subprocess.DEVNULL) as stray:
            try:
                wait_until(lambda: "different copies" in self.ferry("doctor", "farm", expect=None).stdout, "a complaint")
            finally:
                stray.kill()
        self.farm.restart(standby)
        wait_until(lambda: self.ferry("doctor", "farm", expect=None).returncode == 0, "health")

    def test_a_coordinator_cannot_start(self):
        standby = self.start_farm(1).processes("coordinator")[1]
        self.farm.kill(standby)
        sound = [f'{key} = "{option(standby, "--" + key)}"' for key in ("listen", "http")]
        sound.append(f"etcd = {option(standby, '--etcd').split(',')}")
        taken = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        for slip in f"gateway-port = {taken}", 'etcd-user = "ferry"':
            self.write("ferry.toml", "\n".join(["[coordinator]", *sound, slip]))
            self.ferry_within(60, "coordinator", "--config", "ferry.toml", expect=(1, 2))
            report = self.ferry("doctor", "coordinator", "--config", "ferry.toml", expect=None).stdout
            self.assertRegex(report, "PROBLEM +(config|ports): ")
