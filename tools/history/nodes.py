"""The processes and disks of a local farm, for the nemesis to harm."""

import itertools
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import urllib.parse

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "tests/system"))
from clock import Clock
from load import eventually
from local_farm import LocalFarm, wait_until
from mirror import Mirror
from network import Network
from volume import Volume

PORT_OPTIONS = ("--listen", "--http", "--gateway-port", "--listen-client-urls", "--listen-peer-urls")
LIMIT_OPTIONS = ("--queue", "--kept-jobs", "--keep-images")
FIRST_GROUP = 61000


def option(node, name):
    return node["command"][node["command"].index(name) + 1]


def domain(worker):
    return option(worker, "--domain")


class Nodes(LocalFarm):
    """A node is its entry in farm.json. Those in `stopped` were killed on purpose."""

    network = None
    limits = ()
    program = None  # For coordinators and workers, in place of the one that made the farm.
    is_altered = False  # Whether some commands are not those that `ferry farm` knows.

    def start(self, options, store=None):
        domains, isolated, limits = options.domains, options.isolated, options.limits
        size = ["--workers", options.workers, "--worker-memory", options.memory[0]]
        size += ["--replicas", options.replicas, *["--copies=3"] * (options.copies == 3)]
        size += ["--store", store.location] if store else []
        size += ["--outputs", options.outputs] if options.outputs else []
        self.up(*size, *["--secure"] * options.secure, *["--cgroup"] * options.caps)
        self.all = self.record["processes"]
        self.stopped = set()
        self.limits = [f"{name}={value}" for name, value in zip(LIMIT_OPTIONS, limits or ())]
        for number, node in enumerate(self.processes("worker") if domains else []):
            node["command"][node["command"].index("--domain") + 1] = f"rack-{number % domains}"
            if options.machines:
                port = option(node, "--listen").rpartition(":")[2]
                node["command"][node["command"].index("--listen") + 1] = f"127.0.1.{1 + number % domains}:{port}"
        for node, memory in zip(self.processes("worker"), itertools.cycle(options.memory)):
            if memory != options.memory[0]:
                node["command"][node["command"].index("--memory") + 1] = memory
                self.is_altered = True
        self.is_altered |= bool(limits or domains or options.clocks or options.other_ferry)
        if isolated:
            for group, node in enumerate(self.all, FIRST_GROUP):
                addresses = [option(node, name) for name in PORT_OPTIONS if name in node["command"]]
                node |= {"group": group, "ports": [one.rpartition(":")[2] for one in addresses]}
            self.network = Network(self.all)
        restarted = self.all if isolated or self.is_altered else []
        self.kill_all(restarted)
        for node in restarted:
            if options.volumes and node["role"] != "coordinator":
                wait_until(lambda: self.has_let_go(node), f"the end of {node['name']}")
                node["volume"] = Volume(node["data_dir"])
            if options.clocks:
                dice = random.Random(f"{options.seed} clock of {node['name']}")
                node["clock"] = Clock(self.folder / f"{node['name']}.clock", dice, options.secure)
            self.restart(node)

    def down(self):
        """`ferry farm down` would not know the nodes whose commands have been altered."""
        if self.is_altered:
            nodes = self.processes("coordinator") + self.processes("worker")
            self.kill_all(nodes)
            eventually(lambda: all(map(self.has_let_go, nodes)), 10)  # Or their cgroups would stay.
        super().down()

    def admit(self, names):
        """Returns a folder with a farm file for each."""
        for name in names:
            issue = [self.ferry, "token", "issue", name, "--role", "operator", "--farm", self.file]
            issue += ["--secrets", self.folder / "secrets", "-o", self.folder / f"{name}.json"]
            subprocess.run(issue, check=True, stdout=subprocess.DEVNULL)
        return self.folder

    def up_again(self):
        """`ferry farm up` starts every node, under no group of its own. It would undo alterations."""
        if self.is_altered:
            for node in self.all:
                self.restart(node)
            return
        self.up()
        for node, fresh in zip(self.all, self.record["processes"]):
            node |= fresh | {"child": None}
        self.record["processes"] = self.all
        self.stopped.clear()

    def is_running(self, node):
        try:
            return bool(os.listdir(f"/proc/{node['pid']}/fd"))
        except OSError:
            return False

    def has_let_go(self, node):
        """Whether every thread of a killed node has ended, and so has freed its ports."""
        try:
            state = pathlib.Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return True
        return state[0] == "Z" and state[17] == "1"

    def signal(self, node, number):
        if self.is_running(node):
            super().signal(node, number)

    def kill(self, node):
        """Does not wait for its last thread, which a hung disk may hold. See `has_let_go`."""
        self.signal(node, signal.SIGKILL)
        wait_until(lambda: not self.is_running(node), f"the death of {node['name']}")

    def kill_all(self, nodes):
        for node in nodes:
            self.stopped.add(node["name"])
            self.signal(node, signal.SIGSTOP)
        for node in nodes:
            self.kill(node)

    def mirror_for(self, node):
        if "mirror" not in node:
            node["mirror"] = Mirror(self.folder)
        return node["mirror"]

    def restart(self, node, mirror=None):
        """With a mirror, it reaches its data and its log through that until the next restart."""
        if node["role"] != "worker":  # A worker itself waits for its predecessor's last thread.
            eventually(lambda: self.has_let_go(node), 10)
        command = node["command"] + (self.limits if node["role"] == "coordinator" else [])
        if self.program and node["role"] != "etcd":
            command[0] = self.program
        if "clock" in node:
            command = node["clock"].wrap(command)
        if group := node.get("cgroup"):
            command = ["sh", "-c", 'echo 0 > "$0/cgroup.procs" && exec "$@"', group, *command]
        node["runs_on_mirror"] = bool(mirror)
        if mirror and node["role"] != "coordinator":
            command = mirror.wrap(command, node["data_dir"])
        with open(mirror.path(node["log"]) if mirror else node["log"], "a") as log:
            how = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            how |= {"group": node.get("group"), "start_new_session": True}
            node["child"] = subprocess.Popen(command, **how)
        self.restarted.append(node["child"])
        node["pid"] = node["child"].pid
        self.stopped.discard(node["name"])

    def answers(self, node):
        """Whether it is the leader, or an etcd member that can serve a linearizable read."""
        if node["role"] == "etcd":
            url = urllib.parse.urljoin(option(node, "--listen-client-urls"), "/health")
        else:
            url = f"{self.record['url'].partition(':')[0]}://{option(node, '--http')}/v1/farm"
        try:
            with self.open(url, timeout=2):
                return True
        except OSError:
            return False

    def last_words(self, node):
        lines = pathlib.Path(node["log"]).read_text(errors="replace").splitlines()[-200:]
        grave = [line for line in lines if '"fatal"' in line or line.startswith("panic")]
        return "\n".join(line[:300] for line in grave[-1:] or lines[-3:])


def replace_contents(folder, source=None):
    """The folder itself stays, as it may be a mount point."""
    for path in pathlib.Path(folder).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    if source:
        shutil.copytree(source, folder, dirs_exist_ok=True)


def corrupt(folder, dice):
    """Flips a bit in some files, or cuts them short, even while they are in use."""
    share = dice.choice((0.02, 0.3, 1))
    for path in sorted(pathlib.Path(folder).glob("*/*")):
        if dice.random() < share:
            try:
                with open(path, "r+b") as file:
                    place = dice.randrange(max(1, os.fstat(file.fileno()).st_size))
                    if dice.random() < 0.1:
                        file.truncate(place)
                    elif old := os.pread(file.fileno(), 1, place):
                        os.pwrite(file.fileno(), bytes([old[0] ^ 1 << dice.randrange(8)]), place)
            except FileNotFoundError:
                continue


def swap_files(folder, dice):
    """Gives some files each other's names, so that each is sound in itself."""
    for kind in ("blobs", "tiles"):
        paths = [path for path in sorted(pathlib.Path(folder, kind).glob("*")) if path.is_file()]
        paths = dice.sample(paths, len(paths) // dice.choice((1, 3, 20)))
        for one, other in zip(paths[::2], paths[1::2]):
            aside = one.rename(pathlib.Path(folder, "aside"))
            other.rename(one)
            aside.rename(other)


def holders(scene_folder, workers):
    """For each blob of a baked scene, the names of the workers whose disks have it intact."""

    def has(worker, name, content):
        try:
            return pathlib.Path(worker["data_dir"], "blobs", name).read_bytes() == content
        except FileNotFoundError:
            return False

    for path in sorted(scene_folder.glob("blobs/*/*")):
        content = path.read_bytes()
        yield frozenset(worker["name"] for worker in workers if has(worker, path.name, content))
