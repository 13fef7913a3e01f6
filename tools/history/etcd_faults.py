"""One etcd member's disk is full, damaged or dead. The member may stop, but it must come back."""

import contextlib
import os
import pathlib
import time

from faults import ALONE, BY_NAME, FAULTS, IN_MEMORY, ISOLATED, MIRRORED, fault, fill_disk
from faults import lose_etcd_disk, mount_small_disk, resize_disk, restart_on_mirror, throttle
from load import eventually

WARDEN_SECONDS = 35  # Two of its comparisons, and some slack.


def supervised(nemesis, node):
    """For as long as the fault lasts, it is restarted whenever it ends, as systemd would do."""

    @contextlib.contextmanager
    def restart_if_ended():
        if not nemesis.nodes.is_running(node):
            nemesis.nodes.restart(node)
        yield

    return contextlib.contextmanager(throttle)(restart_if_ended, 2, 0)


def damage(folder, dice):
    """Flips bits among the data of its store, of its log, or of both."""
    patterns = dice.choice((["snap/db"], ["wal/*.wal"], ["snap/db", "wal/*.wal"]))
    for path in [path for one in patterns for path in pathlib.Path(folder, "member").glob(one)]:
        with open(path, "r+b") as file:
            content = file.read().rstrip(b"\0")
            for place in dice.sample(range(len(content)), dice.choice((1, 30, 300))):
                flipped = content[place] ^ 1 << dice.randrange(8)
                os.pwrite(file.fileno(), bytes([flipped]), place)


def on_spare_member(harm):
    def act(nemesis, node):
        nemesis.await_service()
        return lose_etcd_disk(nemesis, node, harm)

    act.__name__ = harm.__name__
    return act


@fault(("etcd",), ALONE, BY_NAME)
@on_spare_member
def etcd_corrupt_disk(nemesis, node):
    with FAULTS["kill"].act(nemesis, node):
        damage(node["data_dir"], nemesis.dice)
    with supervised(nemesis, node):
        time.sleep(WARDEN_SECONDS)
        yield
        nemesis.await_service()


@fault(("etcd",), ALONE, BY_NAME)
@on_spare_member
def etcd_rotting_disk(nemesis, node):
    """While it runs. The leader is replaced, so that the records are read again."""
    with supervised(nemesis, node):
        damage(node["data_dir"], nemesis.dice)
        with FAULTS["kill"].act(nemesis, nemesis.choose_victim("leader", None, 0)):
            time.sleep(3)
        time.sleep(WARDEN_SECONDS)
        yield
        # Damage that nothing has read yet would come to light during some later fault.
        nemesis.nodes.kill(node)
        time.sleep(WARDEN_SECONDS)
        nemesis.await_service()


@fault(("etcd",), ISOLATED, IN_MEMORY, ALONE, BY_NAME)
@on_spare_member
def etcd_full_disk(nemesis, node):
    """It fills while the member runs, and is still full when the member is next started."""
    with FAULTS["kill"].act(nemesis, node):
        mount_small_disk(nemesis, node)
    nemesis.await_service()
    with supervised(nemesis, node):
        ballast = fill_disk(node)
        time.sleep(15)
        nemesis.nodes.kill(node)
        time.sleep(10)
        yield
        ballast.unlink()
        resize_disk(node, "2g")
        nemesis.await_service()


@fault(("etcd",), ISOLATED, MIRRORED, ALONE, BY_NAME)
@on_spare_member
def etcd_dead_disk(nemesis, node):
    """Every call to its disk gives an error."""
    mirror = restart_on_mirror(nemesis, node)
    nemesis.await_service()
    mirror.fail()
    del node["mirror"]
    time.sleep(15)
    yield
    with FAULTS["kill"].act(nemesis, node):
        eventually(lambda: nemesis.nodes.has_let_go(node))
