"""What a prim adds to the world or to a prototype: a surface, or copies of a prototype."""

import contextlib
import dataclasses
from collections.abc import Iterable
from typing import Any

import numpy
from pxr import Sdf, Usd, UsdGeom

from composition.prim_types import is_light
from composition.traversal import Scope
from context import Context
from geometry.movers import Batch
from space import Space

IN_PLACE = numpy.identity(4)[None]
ONE_COPY = (Batch(IN_PLACE),)


@dataclasses.dataclass
class Surface:
    """A prim that is to be written as a mesh or as curves."""

    prim: Usd.Prim
    scope: Scope
    looks: list[Any]


@dataclasses.dataclass
class Copies:
    """Instances of a prototype, which a prim places by `transforms` and then by its scope's."""

    prim: Usd.Prim
    scope: Scope
    prototype: Space
    transforms: Iterable[Batch] = ONE_COPY  # In batches, which may be made as they are asked for.
    # Of a point instancer, what follows its path in the names of these instances, and then in those of their parts.
    tag: str = ""
    way_to_parts: str = ""
    first_number: int | None = None  # In the table of their primvars.
    looks: tuple[Any, ...] = ()  # Of spheres, which are the prim's own surface.
    root: Sdf.Path | None = None  # Of a point instancer's prototype.


def judging(context: Context, prim: Usd.Prim, is_hidden: bool) -> contextlib.AbstractContextManager[None]:
    """Nothing is refused of a shape that is hidden from every ray, unless it is a light, which shines all the same."""
    is_unseen = is_hidden and prim.IsA(UsdGeom.Gprim) and not is_light(prim)
    return context.stream.unseen() if is_unseen else contextlib.nullcontext()


def within(path: Sdf.Path, root: Sdf.Path) -> str:
    """What follows the root in a path, or else the whole path."""
    return str(path).removeprefix(str(root)) if path.HasPrefix(root) else str(path)
