"""Cuts between processes on one machine, with nftables, in a network namespace of our own.

Each node runs under its own group id, which marks the connections that it opens. Its ports tell
those that it accepts.
"""

import contextlib
import itertools
import subprocess

CLIENTS = {"name": "clients", "group": 0, "ports": []}
RESET = "reject with tcp reset"  # The sender gives the connection up, and the receiver waits on.
HALF_OF_CONNECTIONS = "tcp sport & 2 == 0"


def nft(script):
    subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True)


class Network:
    def __init__(self, nodes):
        self.tables = itertools.count()
        marks = [f"ct state new meta skgid {n['group']} ct mark set {n['group']}" for n in nodes]
        self.add_table("output", marks)

    def add_table(self, hook, rules):
        name = f"history{next(self.tables)}"
        body = "\n".join([f"type filter hook {hook} priority 0", *rules])
        nft(f"table inet {name} {{\nchain rules {{\n{body}\n}}\n}}\n")
        return name

    @contextlib.contextmanager
    def cut(self, senders, receivers, both_ways=True, percent=100, over_bytes=0, action="drop"):
        """Packets are dropped as they arrive, so the sender learns nothing."""
        links = [(a, b) for a, b in itertools.product(senders, receivers) if a is not b]
        links += [(b, a) for a, b in links if both_ways]
        drop = action if percent == 100 else f"numgen random mod 100 < {percent} {action}"
        drop = f"meta length > {over_bytes} {drop}" if over_bytes else drop
        rules = []
        for a, b in links:
            for port in b["ports"]:
                rules.append(f"ct direction original ct mark {a['group']} tcp dport {port} {drop}")
            for port in a["ports"]:
                rules.append(f"ct direction reply ct mark {b['group']} tcp sport {port} {drop}")
        table = self.add_table("input", rules)
        try:
            yield
        finally:
            nft(f"delete table inet {table}\n")
