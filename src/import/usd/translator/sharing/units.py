"""Divides a stage's world into units, which can be read apart. See journal/stage-units.md."""

import dataclasses
import enum
import functools
import zlib
from typing import NamedTuple

from pxr import Sdf, Usd, UsdGeom, UsdShade, UsdSkel

from composition.borrowing import Lenders
from composition.prim_types import TypeTest

MEAN_RUN, LONGEST_RUN = 32, 256  # In prims.
is_walked_whole = TypeTest(UsdShade.NodeGraph, UsdGeom.PointInstancer, UsdSkel.Root, UsdGeom.Gprim)
is_rig = TypeTest(UsdSkel.Root)


class Reach(enum.Enum):
    """How the prims under a stop are reached."""

    LATER_STOPS = enum.auto()
    PLAIN_WALK = enum.auto()
    INNER_UNITS = enum.auto()


class Stop(NamedTuple):
    path: Sdf.Path
    reach: Reach

    @property
    def is_whole(self) -> bool:
        """Whether all that is under the prim belongs to its unit."""
        return self.reach is not Reach.LATER_STOPS


@dataclasses.dataclass(frozen=True)
class Unit:
    """A payload, or a run of siblings with what is under them. What a payload or a root of skeletons holds is divided
    into further units, which lie within this one."""

    stops: list[Stop]  # In the stage's order.

    @property
    def name(self) -> str:
        """The path of its first prim, which no other unit has."""
        return str(self.stops[0].path)

    @functools.cached_property
    def paths(self) -> str:
        return " ".join([stop.path.pathString for stop in self.stops])


def units_under(root: Usd.Prim, lenders: Lenders) -> list[Unit]:
    """Lists them in the stage's order. It loads nothing, and the list does not depend on which payloads are loaded.

    A run ends before a prim whose path has a certain hash, so that a new prim changes only the runs next to it.
    An instance is one prim of a run even if it has a payload, since its copies share the reading of that payload.
    A prim that borrows from a payload elsewhere counts as having one, since its children are not known yet.
    """
    units: list[Unit] = []
    run: list[Stop] = []  # It is empty if the next prim must start a unit.
    depth = 0  # Of the run's first prim.
    prims = iter(Usd.PrimRange(root, ~Usd.PrimIsAbstract))
    next(prims)
    for prim in filter(lenders.may_be_active, prims):
        path, is_instance = prim.GetPath(), prim.IsInstanceable()
        is_payload = not is_instance and (prim.HasPayload() or bool(lenders.of(prim)))
        reach = Reach.LATER_STOPS
        if is_payload or is_instance or is_walked_whole(prim):
            prims.PruneChildren()
            reach = Reach.INNER_UNITS if is_payload or is_rig(prim) else Reach.PLAIN_WALK
        if is_payload or not 0 < len(run) < LONGEST_RUN or path.pathElementCount < depth or _starts_a_run(path):
            run, depth = [], path.pathElementCount
            units.append(Unit(run))
        run.append(Stop(path, reach))
        if is_payload:
            run = []
    return units


def _starts_a_run(path: Sdf.Path) -> bool:
    """The whole path is hashed, since the parts of many assets have the same names."""
    return zlib.crc32(path.pathString.encode()) % MEAN_RUN == 0
