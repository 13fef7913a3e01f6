"""The layer `denoised` is an estimate, so it is judged by its likeness to one machine's."""

from collections.abc import Iterator
from typing import Any

Call = dict[str, Any]

TOLERANCE = 2 / 255  # For the mean of a tile, as a display has it.


def denoised_images(history: Any) -> list[Call]:
    return [call for call in history.images() if call.get("denoise")]


def denoised_layers_are_whole(history: Any, references: Any) -> Iterator[tuple[Call, str]]:
    for call in denoised_images(history):
        wanted = references.denoised(history.order(call))
        shown = call["image"].get("denoised", [])
        if len(shown) != len(wanted):
            yield call, f"it has {len(shown)} denoised tiles of {len(wanted)}"
        for tile, (mean, reference) in enumerate(zip(shown, wanted)):
            if not abs(mean - reference) <= TOLERANCE:
                yield call, f"denoised tile {tile} has a mean of {mean:.4f}, not {reference:.4f}"
