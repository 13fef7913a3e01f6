"""A studio may run etcd itself, and `ferry etcd` runs only the version whose log it can read."""

import shutil

from farm import FarmTest
from harness import FerryTest
from local_farm import wait_until

FRAME = ("--shot", "waterfront", "--resolution", "32x18", "--spp", 2)


class OwnEtcd(FarmTest):
    def replace_members_with_plain_etcd(self):
        """The new cluster is empty, and takes the addresses of the farm's own."""
        members = self.farm.processes("etcd")
        urls = {}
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
            ]
        for process in members + others:
            self.farm.restart(process)
            self.addCleanup(self.farm.kill, process)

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


class UnknownVersion(FerryTest):
    def test_it_is_refused_before_its_folder_is_made(self):
        self.write("newer", "#!/bin/sh\necho 'etcd Version: 3.6.0'\n")
        (self.folder / "newer").chmod(0o755)
        members = ",".join(f"{name}=127.0.0.1:{n + 1}:{n + 11}" for n, name in enumerate("abc"))
        command = ["etcd", "--name", "a", "--data-dir", "data", "--members", members, "--init"]
        self.assert_fails([*command, "--program", "./newer"], "3.6.0", "3.4 only", "--etcd")
        self.assertEqual(self.files(), ["newer"])
