"""Decides where on a prim lie the primvars that its material reads.

A slot is two numbers for each vertex. It is the name of a set of texture coordinates, or else one or two pairs of a
primvar's name and a channel of that. A prim has room for two slots. If more are needed, all but the first go in a
table (src/shading/network/primvar_layout.h).
"""

import dataclasses
import itertools
from typing import NamedTuple

from shading.programs.steps import TooLargeError

MOST_UV_SETS = 2
MOST_TABLED = 8
OF_UV = "uv"


class Channel(NamedTuple):
    interpolation: str  # Or OF_UV.
    name: str
    number: int


Slot = str | tuple[tuple[str, int], ...]


@dataclasses.dataclass(frozen=True)
class Slots:
    direct: tuple[Slot, ...] = ()
    tabled: tuple[Slot, ...] = ()

    @property
    def tabled_channels(self) -> int:
        last = self.tabled[-1]
        return 2 * (len(self.tabled) - 1) + (2 if isinstance(last, str) else len(last))

    def place_of(self, channel: Channel) -> int:
        """Counting two for each slot, with the direct ones first."""
        places = [
            (Channel(OF_UV, slot, half) if isinstance(slot, str) else slot[half % len(slot)])
            for slot in (*self.direct, *self.tabled)
            for half in (0, 1)
        ]
        return places.index(channel if channel.interpolation == OF_UV else channel[1:])


def slots_for(uv_sets: list[str], channels: set[Channel]) -> Slots:
    """The sets of uv come first, in that order."""
    slots: list[Slot] = list(uv_sets)
    for interpolation, alike in itertools.groupby(
        sorted(channels, key=lambda channel: (channel.interpolation != OF_UV, channel)), lambda one: one.interpolation
    ):
        pairs = [(channel.name, channel.number) for channel in alike]
        if interpolation == OF_UV:
            slots += [name for name in dict(pairs) if name not in uv_sets]
        else:
            slots += [tuple(pairs[first : first + 2]) for first in range(0, len(pairs), 2)]
    if len(slots) > 1 + MOST_TABLED:
        raise TooLargeError(f"reads more than {2 + 2 * MOST_TABLED} numbers of primvars that vary")
    return Slots(tuple(slots)) if len(slots) <= MOST_UV_SETS else Slots(tuple(slots[:1]), tuple(slots[1:]))
