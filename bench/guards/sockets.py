"""What the kernel's TCP makes of a real farm's links, in a network namespace that has nothing else.

As a program, it is the part of a trial that runs in the namespace.
"""

import contextlib
import fcntl
import json
import pathlib
import re
import socket
import struct
import sys
import termios

from trial import Counts, Trial, make_harbor, run

sys.path.append(str(pathlib.Path(__file__).resolve().parents[2] / "tests/system"))
from local_farm import LocalFarm, wait_until

BUSY_LINK_BYTES = 1 << 20
LINKS = 400
# A hello, and nearly all of a first message (src/net/framing.h).
GREETING = b"ferry/1\n" + struct.pack("<I", 100_000) + bytes(96_000)
SEND_WINDOW = struct.Struct("<228xI")  # In Linux's tcp_info.


def listening_port(command: list[str]) -> int:
    return int(command[command.index("--listen") + 1].rpartition(":")[2])


def bytes_a_packet(farm: LocalFarm) -> float:
    """Of the links that have brought a worker much. The others depend on how long the run took."""
    carried = packets = 0
    for worker in farm.processes("worker"):
        port = listening_port(worker["command"])
        links = run("ss", "--tcp", "--info", f"sport = :{port}", folder=farm.folder)
        for size, count in re.findall(r"bytes_received:(\d+) .*data_segs_in:(\d+)", links):
            if int(size) >= BUSY_LINK_BYTES:
                carried += int(size)
                packets += int(count)
    return carried / max(packets, 1)


def window_of_the_last_link(farm: LocalFarm) -> int:
    """Makes LINKS busy links to a coordinator, each of which is read before the next is made."""
    port = listening_port(farm.processes("coordinator")[0]["command"])

    def deliver(link: socket.socket, data: bytes) -> None:
        link.sendall(data)
        wait_until(lambda: not any(fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4))), "a link's ack")

    def is_all_read() -> bool:
        links = run("ss", "--tcp", "--no-header", f"sport = :{port}", folder=farm.folder)
        return all(line.split()[1] == "0" for line in links.splitlines())

    with contextlib.ExitStack() as links:
        for number in range(LINKS):
            link = links.enter_context(socket.create_connection(("127.0.0.1", port)))
            link.sendall(GREETING)
            if number % 50 == 49:  # A listener keeps only so many strangers.
                deliver(link, b"")
                wait_until(is_all_read, "the coordinator to read")
        deliver(link, b"\0")  # Its acknowledgement says how much room an empty buffer has.
        info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, SEND_WINDOW.size)
        return int(SEND_WINDOW.unpack(info)[0])


def count(ferry: pathlib.Path, memory: str, counts_the_window: bool) -> Counts:
    folder = pathlib.Path.cwd()
    run("ip", "link", "set", "lo", "up", folder=folder)
    make_harbor(ferry, folder, "40MB")
    with LocalFarm(ferry, folder / "farm") as farm:
        farm.up("--workers", 4, "--worker-memory", memory)
        run(ferry, "push", "harbor", "--farm", farm.file, folder=folder)
        counts: Counts = {"bytes_a_packet": bytes_a_packet(farm)}
        if counts_the_window:
            counts["window_of_400th_link"] = window_of_the_last_link(farm)
        return counts


def farm_of(memory: str, *flags: str) -> Trial:
    def trial(build: pathlib.Path, folder: pathlib.Path) -> Counts:
        inside = [sys.executable, "-B", __file__, build / "ferry", memory, *flags]
        output = run("unshare", "--map-root-user", "--net", *inside, folder=folder)
        counts: Counts = json.loads(output)
        return counts

    return trial


TRIALS = {"sockets_wide": farm_of("3500MB", "--window"), "sockets_tight": farm_of("96MB")}

if __name__ == "__main__":
    print(json.dumps(count(pathlib.Path(sys.argv[1]), sys.argv[2], "--window" in sys.argv)))
