"""Hostile connections to loopback ports, from a stranger who has no key and no token.

    siege.py HOST:PORT...

It prints a line once every attacker has connected, and goes on until its standard input ends.
"""

import asyncio
import contextlib
import itertools
import random
import resource
import socket
import struct
import sys

CROWD = 1100  # For each port. It is more than `select` can watch, or any pool has threads.
MEGABYTE = 1 << 20
NOISE = random.Random(1).randbytes(1 << 16)
HELLO = b"ferry/1\n"
HTTP_2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
TLS = b"\x16\x03\x01\x40\x00\x01\x00\x3f\xfc\x03\x03"


def frame(length):
    return HELLO + struct.pack("<I", length)


def post(path, header):
    return f"POST {path} HTTP/1.1\r\nHost: x\r\n{header}\r\n\r\n".encode()


# Each is the start of a connection. Every port gets them all, whatever it speaks.
GARBAGE = [
    b"",
    HELLO,
    HELLO + bytes(4000),
    frame(1000) + NOISE[:1000],
    frame(2**32 - 1),
    HTTP_2,
    TLS,
    b"GET /" + b"a/" * 4000 + b" HTTP/1.1\r\n\r\n",
    b"GET / HTTP/1.1\r\nRange: bytes=" + b"0-1," * 1900 + b"0-1\r\n\r\n",
    post("/v1/jobs", "Content-Length: -1"),
    post("/v1/jobs", "Content-Length: 1000\r\nContent-Encoding: gzip"),
    post("/v3/kv/range", "Transfer-Encoding: chunked"),
]
# The start, and what is then repeated up to 30 MB. It stops short of its end, and stays open.
OVERSIZED = [
    *[(frame(31 * MEGABYTE), NOISE)] * 5,
    (b"GET /", b"a"),
    (b"GET / HTTP/1.1\r\n", b"Name: value\r\n"),
    *[(post("/v1/jobs", f"Content-Length: {31 * MEGABYTE}"), b" ")] * 5,
    (post("/v1/blobs", "Transfer-Encoding: chunked"), b"400\r\n" + b" " * 1024 + b"\r\n"),
    (post("/v3/kv/range", f"Content-Length: {2**40}"), b" "),
]
SLOW = [frame(1000), b"GET /", post("/v1/jobs", "Content-Length: 1000"), HTTP_2, TLS] * 8


class Siege:
    def __init__(self):
        self.loop = asyncio.get_running_loop()
        self.first_connections = []

    def keep_up(self, port, pieces, pause, hold):
        """Sends `pieces()` on one connection after another, and leaves each open for a while."""
        connected = asyncio.Event()
        self.first_connections.append(connected)

        async def attack():
            while True:
                with socket.socket() as link, contextlib.suppress(OSError):
                    await self.connect(link, port)
                    connected.set()
                    await self.occupy(link, pieces(), pause, 10 * hold)
                await asyncio.sleep(hold)

        return asyncio.create_task(attack())

    async def connect(self, link, port):
        link.setblocking(False)
        # A reset leaves no port in TIME_WAIT, for other tests to run short of.
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        await self.loop.sock_connect(link, port)

    async def occupy(self, link, pieces, pause, seconds):
        for piece in pieces:
            await self.loop.sock_sendall(link, piece)
            await asyncio.sleep(pause)
        async with asyncio.timeout(seconds):
            while await self.loop.sock_recv(link, 1 << 16):
                pass

    def attacks_on(self, port, crowd):
        for start in GARBAGE:
            yield self.keep_up(port, lambda start=start: [start + NOISE], 0, 0.2)
        for start, filler in OVERSIZED:
            block = filler * (len(NOISE) // len(filler))
            pieces = [start, *[block] * (30 * MEGABYTE // len(NOISE))]
            yield self.keep_up(port, pieces.copy, 0.005, 3)
        for start in SLOW:
            yield self.keep_up(port, lambda start=start: drip(start), 1, 1)
        for number in range(crowd):
            yield self.keep_up(port, [HELLO * (number % 2)].copy, 0, 5)


def drip(start):
    return itertools.chain([start], itertools.repeat(b"a"))


async def main(ports):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    siege = Siege()
    crowd = min(CROWD, most_files // len(ports) - 100)
    attacks = [attack for port in ports for attack in siege.attacks_on(port, crowd)]
    async with asyncio.timeout(300):
        for connected in siege.first_connections:
            await connected.wait()
    print(f"{len(attacks)} connections", flush=True)
    await asyncio.to_thread(sys.stdin.read)
    for attack in attacks:
        if attack.done():
            raise attack.exception()


if __name__ == "__main__":
    addresses = [address.split(":") for address in sys.argv[1:]]
    asyncio.run(main([(host, int(port)) for host, port in addresses]))
