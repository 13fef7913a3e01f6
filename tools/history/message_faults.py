"""Faults that let a connection open, and then lose or delay what it carries."""

import time

from faults import ALONE, BY_NAME, ISOLATED, fault
from network import CLIENTS, HALF_OF_CONNECTIONS, RESET
from rules import SILENT_STALL_SECONDS

BARE_PACKET_BYTES = 100  # More than a packet with no data has.


def choose_link(nemesis):
    """Returns callers and those that they call."""
    coordinators, clients = nemesis.present("coordinator"), [CLIENTS]
    links = [(clients, coordinators), (coordinators, nemesis.present("etcd"))]
    return nemesis.dice.choice([*links, *links, (coordinators, nemesis.present("worker"))])


@fault(("leader",), ISOLATED, BY_NAME)
def lost_answers(nemesis, _):
    """Requests take effect, and some of their answers never come."""
    callers, servers = choose_link(nemesis)
    how = {"over_bytes": BARE_PACKET_BYTES, "percent": nemesis.dice.choice((3, 10, 30))}
    with nemesis.nodes.network.cut(servers, callers, both_ways=False, action=RESET, **how):
        time.sleep(8)
        yield


@fault(("leader",), ISOLATED, BY_NAME)
def late_requests(nemesis, _):
    """Some are held up, and arrive after their senders have repeated them and gone on."""
    callers, servers = choose_link(nemesis)
    how = {"over_bytes": BARE_PACKET_BYTES, "action": f"{HALF_OF_CONNECTIONS} drop"}
    with nemesis.nodes.network.cut(callers, servers, both_ways=False, **how):
        time.sleep(8)
        yield


@fault(("worker",), ISOLATED, ALONE, BY_NAME)
def narrow_network(nemesis, _):
    """No large packet passes between any two workers, so jobs cannot get on, and must say why."""
    workers = nemesis.present("worker")
    with nemesis.nodes.network.cut(workers, workers, both_ways=False, over_bytes=1500):
        time.sleep(2 * SILENT_STALL_SECONDS)
        yield
