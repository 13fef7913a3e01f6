"""Faults of the folder in which the farm writes sequences."""

from collections.abc import Iterator
from typing import Any

from faults import ALONE, BY_NAME, OUTPUTS, fault
from load import eventually
from spot_faults import Node


@fault(("leader",), OUTPUTS, ALONE, BY_NAME)
def outputs_away(nemesis: Any, _: Node) -> Iterator[None]:
    """It begins in mid-sequence, and lasts until a sequence is paused, or for a minute."""
    deliverer = nemesis.studio.deliverer

    def states() -> set[str | None]:
        return {delivery.report.get("state") for delivery in deliverer.unended()}

    eventually(lambda: "running" in states())
    with deliverer.outputs.away():
        start = nemesis.record.now()
        eventually(lambda: "paused" in states(), 60)
        yield
        nemesis.record.add("no outputs", start=start)
