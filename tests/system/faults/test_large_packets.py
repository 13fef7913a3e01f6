"""A path that drops jumbo frames and passes all smaller packets, as one with a wrong MTU does."""

import pathlib
import subprocess

from harness import FERRY, FerryTest
from local_farm import LocalFarm
from namespaces import Namespace


class NarrowPath(FerryTest):
    timeout = 240

    def check_a_push_goes_round_one_worker(self, memory, largest_packet):
        namespace = Namespace(self, "unshare", "--map-root-user", "--net")
        namespace.ip("link set lo up mtu 9000 gso_max_segs 1")
        program = self.write("ferry", f'#!/bin/sh\nexec {" ".join(namespace.prefix)} {FERRY} "$@"\n')
        program.chmod(0o755)
        self.ferry("generate", "harbor", "--size", "20MB", "--threads", 2, "-o", "baked")
        farm = self.enterContext(LocalFarm(program, self.folder / "farm"))
        farm.up("--workers", 4, "--worker-memory", memory)
        command = farm.processes("worker")[1]["command"]
        port = command[command.index("--listen") + 1].rpartition(":")[2]
        rule = f"tcp dport {port} meta length > {largest_packet} drop"
        table = f"table ip narrow {{\nchain in {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n"
        subprocess.run([*namespace.prefix, "nft", "-f", "-"], input=table, text=True, check=True)

        frame = ("--resolution", "160x90", "--spp", 4)
        self.ferry("submit", "baked", *frame, "--farm", farm.file, "-o", "farm.exr", program=program)
        self.ferry("render", "baked", *frame, "--threads", 2, "-o", "alone.exr")
        self.ferry("diff", "farm.exr", "alone.exr")
        nodes = farm.processes("coordinator") + farm.processes("worker")
        logs = "".join(pathlib.Path(node["log"]).read_text() for node in nodes)
        self.assertRegex(logs, rf"message\(s\) to \S+:{port} have waited for over a second")
        self.assertRegex(logs, rf"the link to \S+:{port} is broken: nothing was acknowledged")

    def test_the_smallest_workers(self):
        self.check_a_push_goes_round_one_worker("96MB", 8000)

    def test_workers_whose_links_grow(self):
        self.check_a_push_goes_round_one_worker("512MB", 8950)

    def test_workers_whose_links_begin_full(self):
        self.check_a_push_goes_round_one_worker("3500MB", 8950)
