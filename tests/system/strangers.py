"""strangers.py SOURCE HOST:PORT...: pesters those ports from that address until its input ends.

It prints a line once every port has had its fill, and the number of its connections at the end.
"""

import collections
import contextlib
import itertools
import os
import resource
import select
import socket
import ssl
import sys


def client_hello():
    """Returns the first flight of an ordinary TLS client, which has no key of the farm's."""
    flight = ssl.MemoryBIO()
    client = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(
        ssl.MemoryBIO(), flight, server_hostname="node"
    )
    with contextlib.suppress(ssl.SSLWantReadError):
        client.do_handshake()
    return flight.read()


KEPT_OPEN = 1500  # At each port.
OPENINGS = [
    b"",
    client_hello()[:100],
    client_hello(),
    b"ferry/1\n\x00\x00\x00\x01" + bytes(60000),
    b"\x16\x03\x01\x3f\xff\x01\x00\x3f\x00" + bytes(9000),  # Most of a TLS record.
    b"POST /v1/jobs HTTP/1.1\r\nContent-Length: 40000000\r\n\r\n",
    os.urandom(60000),
]


def connect(source, target, opening):
    host, port = target.split(":")
    connection = socket.socket()
    connection.settimeout(0.2)
    with contextlib.suppress(OSError):
        connection.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        connection.bind((source, 0))
        connection.connect((host, int(port)))
        connection.setblocking(False)
        connection.send(opening)
    return connection


def main(source, *targets):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    kept = min(KEPT_OPEN * len(targets), most - 100)
    connections = collections.deque()
    for count, opening in enumerate(itertools.cycle(OPENINGS), 1):
        connections.extend(connect(source, target, opening) for target in targets)
        while len(connections) > kept:
            connections.popleft().close()
        if count == KEPT_OPEN:
            print("full", flush=True)
        if select.select([sys.stdin], [], [], 0.001)[0]:
            return print(count * len(targets))


if __name__ == "__main__":
    main(*sys.argv[1:])
