"""Faults of whole machines: their power, their clocks, and the version of Ferry that they run."""

import contextlib
import json
import pathlib
import signal
import time

from faults import ALONE, ANYONE, BY_NAME, CLOCKS, DESTROYS, FAULTS, ISOLATED, MIRRORED, OTHER_BUILD
from faults import VOLUMES, fault, restart_on_mirror
from load import eventually
from nodes import replace_contents
from studio import ENDED, UNKNOWN

WATERMARKS = pathlib.Path("/dev/shm")
UPGRADE_SECONDS = 60  # For a farm that takes the new probe after 8 s.


def cut_power(nodes, victims):
    nodes.kill_all(victims)
    volumes = [node["volume"] for node in victims if "volume" in node]
    for volume in volumes:
        volume.lose_power()
    for volume in volumes:
        volume.boot()


def may_reboot_etcd(nemesis):
    """With a member gone, one that is rebooted waits for an operator."""
    return len(nemesis.present("etcd")) == 3


@fault(("worker", "worker", "etcd"), VOLUMES, BY_NAME)
def power_loss(nemesis, node):
    """What it has not synced is lost."""
    with FAULTS["kill"].act(nemesis, node):
        if node["role"] != "etcd" or may_reboot_etcd(nemesis):
            cut_power(nemesis.nodes, [node])
        yield


@fault(("worker",), VOLUMES, ALONE, BY_NAME)
def blackout(nemesis, _):
    """Every machine loses its power at once, and they boot in any order."""
    nodes, present = nemesis.nodes, nemesis.present()
    nodes.kill_all(present)
    cut_power(nodes, [one for one in present if one["role"] != "etcd" or may_reboot_etcd(nemesis)])
    if may_reboot_etcd(nemesis):
        for watermark in WATERMARKS.glob("ferry*"):
            watermark.unlink()
    yield
    for node in nemesis.dice.sample(present, len(present)):
        if not nodes.is_running(node):
            nodes.restart(node)
        time.sleep(nemesis.dice.uniform(0, 0.5))
    nemesis.await_service()


@fault(("worker",), VOLUMES, ALONE, DESTROYS, BY_NAME)
def blackout_and_lost_disk(nemesis, node):
    """One disk does not survive it. So whatever had been shown must have been synced on two."""
    return lose_one_disk(nemesis, node, FAULTS["blackout"].act(nemesis, node))


@fault(("worker",), ISOLATED, MIRRORED, ALONE, DESTROYS, BY_NAME)
def last_writer_lost(nemesis, node):
    """For some seconds only its disk takes writes. Then every worker and coordinator dies, and that
    disk is lost."""
    nodes, workers = nemesis.nodes, nemesis.present("worker")
    others = [worker for worker in workers if worker is not node]
    mirrors = [restart_on_mirror(nemesis, worker) for worker in others]
    nemesis.await_service()
    nemesis.await_copies()

    @contextlib.contextmanager
    def stopped():
        with contextlib.ExitStack() as hangs:
            for mirror in mirrors:
                hangs.enter_context(mirror.hung())
            time.sleep(3)
            for one in nemesis.present("coordinator") + workers:
                nodes.stopped.add(one["name"])
                nodes.signal(one, signal.SIGKILL)
            for worker in others:
                worker.pop("mirror").fail()
        eventually(lambda: all(map(nodes.has_let_go, workers)))
        yield
        for coordinator in nemesis.present("coordinator"):
            nodes.restart(coordinator)
        nemesis.await_service()

    return lose_one_disk(nemesis, node, stopped())


def lose_one_disk(nemesis, node, stopped):
    """While the farm is within the context `stopped`. Then it looks for lost tiles."""
    studio, is_first_loss = nemesis.studio, nemesis.losses == 1
    with stopped:
        jobs = sorted({*studio.open_jobs(), *list(studio.jobs.values())[-10:]})
        start = studio.record.now()
        replace_contents(node["data_dir"])
        # The tiles of a worker that is still booting would be lost too.
        for worker in nemesis.present("worker"):
            nemesis.nodes.restart(worker)
        time.sleep(5)
    for job in jobs:
        studio.status(job)
    if is_first_loss:
        studio.record.add("single loss", start=start, node=node["name"], jobs=jobs)
    yield


@fault(ANYONE, CLOCKS, BY_NAME)
def clock_step(_, node):
    node["clock"].step()
    yield


@fault(("worker",), ALONE, BY_NAME)
def rolling_restart(nemesis, _):
    """Every node in turn, each once the last is back in service."""
    for node in nemesis.present():
        with FAULTS["kill"].act(nemesis, node):
            time.sleep(nemesis.dice.uniform(0, 1))
        time.sleep(1)
        nemesis.await_service()
    yield


def start_as(nemesis, program):
    """Steps 3 and 4 of the recipe for an upgrade, once the coordinators have stopped."""
    nemesis.nodes.program = nemesis.studio.ferry = program
    for node in nemesis.present("coordinator"):
        nemesis.nodes.restart(node)
    for node in nemesis.present("worker"):
        with FAULTS["kill"].act(nemesis, node):
            time.sleep(nemesis.dice.uniform(0, 2))

    def all_have_joined():
        """One that is refused exits, and systemd would start it again."""
        for node in nemesis.present("worker"):
            if not nemesis.nodes.is_running(node):
                nemesis.nodes.restart(node)
        time.sleep(2)
        listing = nemesis.studio.call_unrecorded("status", ["--json"])["stdout"] or "{}"
        up = [worker for worker in json.loads(listing).get("workers", []) if worker["up"]]
        return len(up) == len(nemesis.present("worker"))

    eventually(all_have_joined, UPGRADE_SECONDS)


def is_accounted_for(studio, job):
    """Whether it gives its image, or has ended without one, or is paused and gives a preview."""
    status = studio.status(job, sure=True).get("status", {})
    if status.get("state") == "done":
        return studio.wait(job, kill_after=20, sure=True)["exit"] == 0
    if status.get("state") == "paused":
        return studio.preview(job, sure=True)["exit"] == 0
    return studio.state(job) in (*ENDED, UNKNOWN)


@fault(("worker",), OTHER_BUILD, ALONE, BY_NAME)
def upgrade(nemesis, _):
    """In the midst of the load the farm changes to a build with another probe, whose client then
    asks for every job. The farm goes back, and the artists carry on."""
    nodes, studio, coordinators = nemesis.nodes, nemesis.studio, nemesis.present("coordinator")
    nemesis.await_service()
    # If the old workers all stayed, they might finish every frame for the new coordinators.
    stopped = coordinators + nemesis.present("worker")[1:]
    with studio.turnstile.closed(meanwhile=lambda: nodes.kill_all(stopped)):
        start_as(nemesis, nemesis.options.other_ferry)
        jobs = set(studio.jobs.values())

        def all_are_accounted_for():
            jobs.difference_update([job for job in sorted(jobs) if is_accounted_for(studio, job)])
            return not jobs

        eventually(all_are_accounted_for, UPGRADE_SECONDS)
        studio.record.add("upgraded", stranded=sorted(jobs))
        yield
        nodes.kill_all(coordinators)
        start_as(nemesis, nodes.ferry)
