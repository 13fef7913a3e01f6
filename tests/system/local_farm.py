"""A farm of real processes on this machine, for tests and benchmarks. It needs only the standard
library."""

import contextlib
import json
import os
import pathlib
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.request

# No proxy, whatever the environment says.
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
SOCKET_NAME_BYTES = 108
# A sanitized farm renders over ten times more slowly.
PATIENCE_SECONDS = 1200 if "FERRY_SANITIZED" in os.environ else 300


def wait_until(condition, what, seconds=PATIENCE_SECONDS):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {seconds} s in vain for {what}")
        time.sleep(0.02)
    return value


class LocalFarm:
    """Within `with`, `up` starts it. It is stopped on the way out, even if this process is killed."""

    def __init__(self, ferry, folder):
        self.ferry = str(ferry)
        self.folder = pathlib.Path(folder)
        self.file = self.folder / "farm.json"
        self.restarted = []
        self.added = []
        self.claims = contextlib.ExitStack()

    def __enter__(self):
        # The guard is no descendant of ours, so it outlives whatever kills our whole tree.
        script = 'read -r _ || "$0" farm down --dir "$1"'
        self.guard = subprocess.Popen(
            ["setsid", "--fork", "sh", "-c", script, self.ferry, self.folder],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        return self

    def __exit__(self, *_):
        self.down()
        self.claims.close()
        self.guard.communicate(b"dismissed\n")

    def up(self, *options):
        """Takes the options of `ferry farm up`. Restarts the farm if it has been up before."""
        self.claims.close()
        self.manage("up", *options)
        self.record = json.loads(self.file.read_text())
        for block in self.record["port_blocks"]:
            self.claim(block)
        return self

    def claim(self, block):
        """As port_blocks.cpp does, so that no other farm takes the ports while our nodes are down."""
        claim = self.claims.enter_context(socket.socket(socket.AF_UNIX))

        def is_ours():
            with contextlib.suppress(OSError):  # A farm that is starting may be looking at them.
                claim.bind(f"\0ferry-ports-{block}".ljust(SOCKET_NAME_BYTES, "\0"))
                return True

        wait_until(is_ours, f"the ports from {block}")

    def down(self):
        for process in self.added:
            self.kill(process)
        if self.file.exists():
            self.manage("down")
        while self.restarted:
            self.restarted.pop().wait()

    def manage(self, verb, *options):
        command = [self.ferry, "farm", verb, "--dir", self.folder, *map(str, options)]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"`ferry farm {verb}` failed:\n{result.stderr}")

    def processes(self, role):
        """Their entries in farm.json, with each `pid` kept up to date."""
        return [process for process in self.record["processes"] if process["role"] == role]

    def open(self, url, data=None, timeout=None):
        """As urlopen. A secure farm is shown its token, and the certificate that etcd asks for."""
        if "token" not in self.record:
            return HTTP.open(url, data, timeout)
        context = ssl.create_default_context(cadata=self.record["ca"])
        context.load_cert_chain(
            *(self.folder / f"secrets/server.{kind}" for kind in ("pem", "key"))
        )
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        headers = {"Authorization": "Bearer " + self.record["token"]}
        request = urllib.request.Request(url, data, headers)
        return urllib.request.build_opener(*handlers).open(request, timeout=timeout)

    def leader(self):
        """Waits until there is one, and returns its process and its URL."""

        def find():
            for process, url in zip(self.processes("coordinator"), self.record["coordinators"]):
                try:
                    with self.open(url + "/v1/farm", timeout=2):
                        return process, url
                except OSError:
                    continue

        return wait_until(find, "a leader")

    def signal(self, process, number):
        os.kill(process["pid"], number)

    def kill(self, process):
        """Returns once all its threads are dead. Until then, it may hold its ports."""

        def is_dead():
            try:
                fields = pathlib.Path(f"/proc/{process['pid']}/stat").read_text().rpartition(")")[2].split()
                return fields[0] == "Z" and fields[17] == "1"
            except OSError:
                return True

        if process.get("killed_pid") == process["pid"]:
            return  # Once it has been reaped, that pid is nobody's, or a stranger's.
        self.signal(process, signal.SIGKILL)
        wait_until(is_dead, f"the death of {process['name']}")
        process["killed_pid"] = process["pid"]

    def restart(self, process, program=None):
        """In its cgroup, if it has one. Another program runs under the usual one's name."""

        def join_cgroup():
            if process.get("cgroup"):
                pathlib.Path(process["cgroup"], "cgroup.procs").write_text("0")

        with open(process["log"], "a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            started = subprocess.Popen(
                process["command"], executable=program, preexec_fn=join_cgroup, **streams
            )
        self.restarted.append(started)
        process["pid"] = started.pid

    def add_worker(self, name, **options):
        """Starts a new machine, like the first but for these options. Returns its process."""
        folder = self.folder / name
        command = list(self.processes("worker")[0]["command"])
        options = {"name": name, "domain": name, "listen": "127.0.0.1:0", "data-dir": folder} | options
        for option, value in options.items():
            command[command.index(f"--{option}") + 1] = str(value)
        process = {"name": name, "command": command, "data_dir": folder, "log": f"{folder}.log"}
        self.restart(process)
        self.added.append(process)
        return process

    def destroy(self, *processes):
        """The machines go together, with their disks."""
        for process in processes:
            self.signal(process, signal.SIGSTOP)
        for process in processes:
            self.kill(process)
        for process in processes:
            shutil.rmtree(process["data_dir"])

    def cpu_seconds(self):
        """For each worker that is alive, what it has used since it started."""
        used = {}
        for worker in self.processes("worker"):
            with contextlib.suppress(OSError):
                stat = pathlib.Path(f"/proc/{worker['pid']}/stat").read_text()
                user, system = stat.rpartition(")")[2].split()[11:13]
                used[worker["name"]] = (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")
        return used

    def cgroup_figures(self):
        """For each worker of a farm with --cgroup: its peak in bytes, and its OOM kills."""
        figures = {}
        for worker in self.processes("worker"):
            group = pathlib.Path(worker["cgroup"])
            version_2 = (group / "memory.max").exists()
            peak = group / ("memory.peak" if version_2 else "memory.max_usage_in_bytes")
            events = group / ("memory.events" if version_2 else "memory.oom_control")
            counts = dict(line.split() for line in events.read_text().splitlines())
            figures[worker["name"]] = {
                "peak_bytes": int(peak.read_text()),
                "oom_kills": int(counts["oom_kill"]),
            }
        return figures

    def ends_of_logs(self, lines=15):
        text = ""
        for process in self.processes("coordinator") + self.processes("worker"):
            end = pathlib.Path(process["log"]).read_text(errors="replace").splitlines()[-lines:]
            text += "\n".join([f"--- {process['name']}", *end, ""])
        return text
