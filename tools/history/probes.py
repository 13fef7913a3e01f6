"""Faults that are there to measure one promise each."""

import pathlib
import time

from faults import ALONE, BY_NAME, FAULTS, ROOMY, fault
from load import eventually
from nodes import replace_contents
from workload import MAIN_SCENE, SPECKS

SMALL_JOBS = 200


@fault(("leader",), ALONE, BY_NAME)
def timed_election(nemesis, leader):
    """The leader is killed or frozen, and a client that knows both coordinators is timed."""
    how = nemesis.dice.choice(("kill", "pause"))
    if len(nemesis.present("coordinator")) > 1:
        nemesis.await_service()
        time.sleep(5)  # For the standby to stand.
        with FAULTS[how].act(nemesis, nemesis.choose_victim("leader", None, 0)):
            start = nemesis.record.now()
            nemesis.studio.farm_status(patience=30, sure=True)
            nemesis.record.add("election", start=start, how=how)
    yield


@fault(("worker",), ROOMY, ALONE, BY_NAME)
def idle(nemesis, _):
    """The artists go home, and tiny frames are rendered one after another."""
    studio = nemesis.studio

    def is_idle():
        farm = studio.farm_status().get("farm")
        return farm and all(job["state"] not in ("queued", "running") for job in farm["jobs"])

    with studio.turnstile.closed():
        nemesis.await_service()
        eventually(is_idle)
        start = nemesis.record.now()
        for _ in range(SMALL_JOBS):
            order = {"scene": MAIN_SCENE, "shot": nemesis.dice.choice(sorted(SPECKS)), "spp": 1}
            studio.submit(studio.new_key("auditor", order), detach=False, sure=True)
        nemesis.record.add("idle", start=start)
    yield


@fault(("worker",), ALONE, BY_NAME)
def lost_tiles(nemesis, _):
    """Every worker loses its tiles, and keeps its blobs."""
    nodes, studio, workers = nemesis.nodes, nemesis.studio, nemesis.present("worker")
    nodes.kill_all(workers)
    for worker in workers:
        replace_contents(pathlib.Path(worker["data_dir"], "tiles"))
        nodes.restart(worker)
    nemesis.await_service()
    for job in list(studio.jobs.values())[-20:]:
        studio.status(job)
        studio.preview(job, patience=2)
        studio.status(job)
    yield
