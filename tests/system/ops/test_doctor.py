"""`ferry doctor`, on a node's config and on a farm that is falling apart."""

import os
import resource
import socket

from farm import FarmTest
from harness import FERRY, ROOT, FerryTest
from local_farm import LocalFarm, wait_until

SLURM = {"SLURM_JOB_ID": "7", "SLURM_MEM_PER_NODE": "2000", "SLURM_JOB_NODELIST": "node"}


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

    def test_it_names_a_coordinator_with_another_key_or_unreadable_tokens(self):
        farm = self.start_farm(workers=2, secure=True)
        secrets = farm.folder / "secrets"
        leader = farm.leader()[0]
        (standby,) = (node for node in farm.processes("coordinator") if node["name"] != leader["name"])
        farm.kill(standby)
        (secrets / "farm.key").write_text("5" * 64 + "\n")
        farm.restart(standby)
        self.await_finding("has another farm.key than the leader", expect=1)
        (secrets / "tokens").write_text("damaged\n")
        self.await_finding("cannot read its tokens", expect=1)

    def test_it_names_a_coordinator_that_has_the_etcd_of_another_farm(self):
        farm = self.start_farm(workers=2)
        other = self.enterContext(LocalFarm(FERRY, self.folder / "other"))
        other.up("--workers", 1, "--worker-memory", "128MB")
        leader, theirs = farm.leader()[0], other.processes("coordinator")[0]["command"]
        (standby,) = (node for node in farm.processes("coordinator") if node["name"] != leader["name"])
        farm.kill(standby)
        standby["command"][standby["command"].index("--etcd") + 1] = theirs[theirs.index("--etcd") + 1]
        farm.restart(standby)
        self.addCleanup(farm.kill, standby)
        self.await_finding("uses another etcd cluster", expect=1)


class SlurmSweeper(FerryTest):
    def setUp(self):
        super().setUp()
        self.write("bin/scontrol", "#!/bin/sh\necho node\n").chmod(0o755)
        # Each of the sweeper's naps is counted, so that the test need not wait by the clock.
        self.write("bin/sleep", "#!/bin/sh\necho >>naps\nexec /bin/sleep 0.05\n").chmod(0o755)
        self.naps, self.data = self.write("naps", ""), self.write("ferry-7/worker/blob", "saved")
        self.write("shared/secrets/farm.key", "")
        here = {"PATH": f"{self.folder}/bin:{os.environ['PATH']}", "FERRY_SCRATCH": str(self.folder)}
        script = ROOT / "deploy/slurm-farm.sh"
        self.sweeper = self.start(script, "--sweeper", "shared", program="bash", env=SLURM | here)
        self.await_naps()

    def await_naps(self):
        wanted = self.naps.stat().st_size + 3
        wait_until(lambda: self.naps.stat().st_size >= wanted or self.sweeper.poll() is not None, "three naps")

    def test_it_outlasts_a_shared_folder_that_is_away_and_sweeps_at_the_end(self):
        (self.folder / "shared").rename(self.folder / "away")
        self.await_naps()
        self.assertTrue(self.data.exists())
        self.write("shared/logs/ended-7", "")
        self.assertEqual(self.sweeper.wait(60), 0)
        self.assertFalse(self.data.exists())

    def test_it_sweeps_when_the_job_is_cancelled(self):
        self.sweeper.terminate()
        self.assertEqual(self.sweeper.wait(60), 0)
        self.assertFalse(self.data.exists())


class Deployment(FerryTest):
    def test_systemd_finds_nothing_wrong_with_the_units(self):
        for unit in (ROOT / "deploy/systemd").iterdir():
            copy = self.write(unit.name, unit.read_text().replace("/usr/bin/ferry", str(FERRY)))
            verdict = self.ferry("verify", copy, program="systemd-analyze")
            self.assertNotIn("ferry", verdict.stderr)

    def test_systemd_outwaits_any_notice_that_a_worker_takes(self):
        unit = (ROOT / "deploy/systemd/ferry-worker.service").read_text()
        [seconds] = [line.split("=")[1] for line in unit.splitlines() if line.startswith("TimeoutStopSec=")]
        worker = ["worker", "--data-dir", "data", "--coordinators", "127.0.0.1:1", "--memory", "1MB"]
        self.assertIn("--notice", self.ferry(*worker, "--notice", int(seconds) - 1, expect=2).stderr)

    def test_a_slurm_task_is_reached_at_its_nodes_address_and_known_by_its_name(self):
        scontrol = """#!/bin/sh
            [ "$2" = hostnames ] && exec printf 'n1\\nn2\\nn3\\n'
            printf 'NodeName=%s Arch=x86_64\\n   NodeAddr=192.0.2.%s NodeHostName=other\\n' $3 ${3#n}"""
        self.write("bin/scontrol", scontrol).chmod(0o755)
        # These two stand in for the roles, and only note their commands.
        for name in ("setpriv", "ferry"):
            self.write(f"bin/{name}", '#!/bin/sh\necho "$@"\n').chmod(0o755)
        (self.folder / "farm/logs").mkdir(parents=True)
        here = {"PATH": f"{self.folder}/bin:{os.environ['PATH']}", "FERRY_SCRATCH": str(self.folder)}
        here |= {"SLURMD_NODENAME": "n2", "SLURM_CPUS_ON_NODE": "1", "FERRY": "ferry"}
        self.ferry(ROOT / "deploy/slurm-farm.sh", "--task", "farm", program="bash", env=SLURM | here)
        logs = {path.stem: path.read_text() for path in (self.folder / "farm/logs").iterdir()}
        self.assertRegex(logs["etcd-1"], "--members etcd-0=192.0.2.1:.*=192.0.2.2:.*=192.0.2.3:")
        self.assertIn("--advertise 192.0.2.2 --etcd https://192.0.2.1:", logs["coordinator-1"])
        self.assertIn("--name n2 --advertise 192.0.2.2 --domain n2 --coordinators 192.0.2.2:", logs["worker-n2"])

    def test_a_slurm_job_runs_its_command_on_a_farm_that_has_lost_a_task_unless_no_worker_is_up(self):
        self.write("bin/scontrol", "#!/bin/sh\necho node\n").chmod(0o755)
        self.write("bin/srun", "#!/bin/sh\n").chmod(0o755)
        unwell = """#!/bin/sh
            case $1 in
              secrets) mkdir "$2" && touch "$2/farm.json" ;;
              status) echo "Workers: 1 of 1; \\"up\\": $UP" ;;
              doctor) exit 1 ;;
            esac"""
        self.write("bin/ferry", unwell).chmod(0o755)
        here = {"PATH": f"{self.folder}/bin:{os.environ['PATH']}", "SLURM_JOB_USER": "ann"}
        for is_up, code in ("false", 1), ("true", 0):
            job = (ROOT / "deploy/slurm-farm.sh", "farm", "touch", "ran")
            self.ferry(*job, program="bash", env=SLURM | here | {"UP": is_up}, expect=code)
            self.assertEqual((self.folder / "ran").exists(), code == 0)

    def test_the_slurm_script_leaves_a_local_farms_folder_alone(self):
        self.write("bin/scontrol", "#!/bin/sh\necho node\n").chmod(0o755)
        self.write("farm/farm.json", "{}")
        before = self.files()
        here = {"PATH": f"{self.folder}/bin:{os.environ['PATH']}", "FERRY": str(FERRY)}
        said = self.ferry(ROOT / "deploy/slurm-farm.sh", "farm", program="bash", env=SLURM | here, expect=2)
        self.assertIn("has another farm", said.stderr)
        self.assertEqual(self.files(), before)

    def test_the_shipped_config_has_no_unknown_key(self):
        worker = ["worker", "--config", ROOT / "deploy/ferry.toml", "--memory", "1MB"]
        self.assert_fails(worker, "at least 48")
