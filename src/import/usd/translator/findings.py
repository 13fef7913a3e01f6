"""All that the reading of some prims tells the rest of the translation, besides records. See journal/stage-units.md."""

import contextlib
import dataclasses
from collections.abc import Hashable, Iterator
from dataclasses import field
from typing import NamedTuple, Self

Claim = tuple[Hashable, str]  # A thing, and the label by which a prim would have it named.
Name = tuple[str, int]  # The label of the thing's first claim, and its number among the things with that label.


class Search(NamedTuple):
    """A name, the file of the layer that has it, and the file that the reading found under it, if any."""

    name: str
    user: str
    found: str
    is_for_the_stage: bool  # USD looked for it, and so also looked beside the stage's root layer.


class TileSet(NamedTuple):
    """The same for a UDIM set."""

    pattern: str
    user: str
    found: tuple[str, ...]


@dataclasses.dataclass
class PassedBy:
    """Prims that only other frames show, and whose materials have yet to claim their names. See shot/namesakes.py."""

    paths: list[str] = field(default_factory=list)  # In the order of the walk.
    clear: int = 0  # So many of the first are known to have no glass that absorbs.

    def __bool__(self) -> bool:
        return bool(self.paths)

    def __ior__(self, later: Self) -> Self:
        if self.clear == len(self.paths):
            self.clear += later.clear
        self.paths += later.paths
        return self

    def take(self) -> list[str]:
        paths, self.paths, self.clear = self.paths, [], 0
        return paths


@dataclasses.dataclass(eq=False)
class Findings:
    """To add a finding, add a field. It must start false or empty, merge by `|=`, and be fit to pickle."""

    is_animated: bool = False  # Whether something that was used may differ at another time.
    uses_shutter: bool = False
    has_lighting: bool = False  # A light, though it may give nothing at this frame.
    has_lamp: bool = False  # A surface that is brighter than white at some frame.
    hidden: set[str] = field(default_factory=set)  # The paths of prims that are hidden now, and may show at another frame.
    passed_by: PassedBy = field(default_factory=PassedBy)
    spare_cameras: set[str] = field(default_factory=set)  # Those that the walk passes by, and hidden prims that may hold some.
    subjects: set[str] = field(default_factory=set)  # All that the shown prims are, in the words of controls/idle.py.
    layers: set[str] = field(default_factory=set)  # Those of the baked primvars that some prim has. See shot/baked_layers.py.
    depths: set[tuple[str, int]] = field(default_factory=set)  # A key of the shot, and what some shape asks of it. See shot/own_depths.py.
    variants: set[tuple[str, str]] = field(default_factory=set)  # The text of a `--variant`, and a variant that its set offers.
    claims: dict[Claim, Name] = field(default_factory=dict)  # The names that were used, in order. See composition/names.py.
    # The files that were read, but for the stage's own layers, which all prims share.
    files: set[str] = field(default_factory=set)
    # The paths that were looked up, found or not. A prim's path covers all that is under it, and a property's only its prim.
    needs: set[str] = field(default_factory=set)
    searches: set[Search] = field(default_factory=set)  # See composition/searches.py.
    tile_sets: set[TileSet] = field(default_factory=set)
    idle_clips: set[Search] = field(default_factory=set)  # Those of other times. Its key covers them, though they were not read.
    # Whether it may depend on something that is not noted here, or was in trouble. Such a unit gets no memo.
    is_fickle: bool = False
    shared: set[str] = field(default_factory=set)  # The keys of the materials, tables and prototypes that it uses.
    overrides: dict[str, dict[str, object]] = field(default_factory=dict)  # Of materials, for the shot, by name.
    warnings: dict[str, str] = field(default_factory=dict)  # The place of each text.

    def merge(self, other: "Findings", without: str = "") -> None:
        own = vars(self)
        for name, value in vars(other).items():
            if value and name != without:
                own[name] |= value


class Notebook:
    """Keeps the findings of readings that lie within one another, as a material's does within a unit's.

    Code that keeps a result for later prims must keep the findings of its reading too, and `recall` them at each use.
    A unit's findings are then complete, whichever units the process has read before it.
    """

    def __init__(self) -> None:
        self.levels = [Findings()]  # From the outermost, which has those of the whole stage once the walk is over.
        self._merged: list[set[Findings]] = [set()]  # For each level, those that it has recalled.

    @contextlib.contextmanager
    def apart(self) -> Iterator[Findings]:
        """Gives blank findings, which gain all that is found meanwhile. They are then merged into those around them."""
        findings = Findings()
        self.levels.append(findings)
        self._merged.append(set())
        try:
            yield findings
        finally:
            self.levels.pop()
            self._merged.pop()
            self.levels[-1].merge(findings)

    def recall(self, findings: Findings) -> None:
        """Merges those of an earlier reading whose result is used again. A prim is passed by only once."""
        if findings not in self._merged[-1]:
            self._merged[-1].add(findings)
            self.levels[-1].merge(findings, without="passed_by")
