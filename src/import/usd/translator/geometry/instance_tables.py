"""Primvars that differ among many instances of one prototype. Each instance has a number in a table of them."""

import hashlib
from collections.abc import Iterator
from typing import Any

import numpy
from pxr import Usd

from context import Context
from geometry.primvars import OF_INSTANCES, Primvar

Array = Any

MOST_CHANNELS = 16  # As in src/shading/network/primvar_layout.h.
VALUES_IN_TABLE = 1 << 21  # Each further table needs another copy of the prototype.


def fit_a_table(columns: dict[str, Array]) -> bool:
    return 0 < sum(rows.shape[1] for rows in columns.values()) <= MOST_CHANNELS


def write_tables(
    context: Context, prim: Usd.Prim, members: Array, columns: dict[str, Array]
) -> Iterator[tuple[Array, dict[str, Primvar]]]:
    """Yields some of the members, in the order of their numbers, and the primvars that stand for their table."""
    names = sorted(columns)
    firsts = numpy.cumsum([0, *(columns[name].shape[1] for name in names)]).tolist()
    for some in numpy.array_split(members, -(-len(members) * firsts[-1] // VALUES_IN_TABLE)):
        rows = numpy.concatenate([columns[name][some] for name in names], axis=1, dtype=numpy.float32)
        table = {"key": hashlib.blake2b(rows.tobytes(), digest_size=12).hexdigest() + str(len(rows)), "channels": firsts[-1]}
        context.stream.write("instance_table", place=str(prim.GetPath()), values=rows, **table)
        yield some, {
            name: Primvar(OF_INSTANCES, numpy.zeros((1, columns[name].shape[1])), table=table | {"first": first})
            for name, first in zip(names, firsts, strict=False)
        }
