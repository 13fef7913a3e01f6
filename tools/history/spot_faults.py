"""Machines that come and go in numbers, as rented ones do. See faults.py for what a fault is."""

import signal
import time
from collections.abc import Iterator
from typing import Any

from faults import ALONE, BY_NAME, DESTROYS, fault
from load import eventually
from nodes import domain, replace_contents

Node = dict[str, Any]

NOTICE_SECONDS = 30
CHURN_SECONDS = 3


def half_of_the_workers(nemesis: Any) -> list[Node]:
    """Whole failure domains, since a machine takes its workers with it."""
    workers: list[Node] = nemesis.present("worker")
    domains = sorted({domain(worker) for worker in workers})
    chosen = nemesis.dice.sample(domains, len(domains) // 2)
    return [worker for worker in workers if domain(worker) in chosen]


def destroy(nemesis: Any, workers: list[Node]) -> None:
    nemesis.nodes.kill_all(workers)
    for worker in workers:
        replace_contents(worker["data_dir"])


@fault(("worker",), ALONE, DESTROYS, BY_NAME)
def reclaim(nemesis: Any, _: Node) -> Iterator[None]:
    """Half of the workers are sent SIGTERM, and lose their disks as they end. Nothing may be lost."""
    nemesis.await_service()
    workers = half_of_the_workers(nemesis)
    for worker in workers:
        nemesis.nodes.stopped.add(worker["name"])
        nemesis.nodes.signal(worker, signal.SIGTERM)
    eventually(lambda: not any(map(nemesis.nodes.is_running, workers)), NOTICE_SECONDS)
    destroy(nemesis, workers)
    yield
    for worker in workers:
        nemesis.nodes.restart(worker)


@fault(("worker",), ALONE, DESTROYS, BY_NAME)
def mass_loss(nemesis: Any, _: Node) -> Iterator[None]:
    """The same with no notice, after which scenes may have to be pushed again."""
    workers = half_of_the_workers(nemesis)
    nemesis.record.add("second loss")
    destroy(nemesis, workers)
    yield
    for worker in workers:
        nemesis.nodes.restart(worker)


@fault(("worker",), ALONE, DESTROYS, BY_NAME)
def churn(nemesis: Any, _: Node) -> Iterator[None]:
    """Each worker in turn is destroyed, and comes back empty as the next goes. Nothing may be lost.

    They go 3 s apart, or as soon after that as the scenes have their copies again."""
    workers = nemesis.present("worker")
    for worker in nemesis.dice.sample(workers, len(workers)):
        destroy(nemesis, [worker])
        time.sleep(CHURN_SECONDS)
        nemesis.await_copies()
        nemesis.nodes.restart(worker)
    yield
