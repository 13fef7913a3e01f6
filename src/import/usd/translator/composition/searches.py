"""Names whose files may change though no layer does: those that are searched for, UDIM sets, and those that were missing.

A reading notes what it in fact found under each name. Its memo holds only while the same search gives the same answer.
"""

import functools
import os
import re
from collections.abc import Callable, Iterable
from typing import Any

from pxr import Ar, Sdf

from composition.changes import UDIM_MARK, note_answer, note_resolution, note_tiles
from composition.stamps import outer_file
from findings import Findings, Search, TileSet
from studio.plugins import has_resolver, is_file

FIRST_TILE = 1001


def is_searched_for(name: str) -> bool:
    """Whether a name that has led to a file may come to mean another."""
    return bool(name) and (has_resolver() or not name.startswith(("./", "../", "/")))


def evaluated(name: str, variables: dict[str, Any]) -> str:
    """The name that a variable expression stands for."""
    if not Sdf.VariableExpression.IsExpression(name):
        return name
    value = Sdf.VariableExpression(name).Evaluate(variables).value
    return value if isinstance(value, str) else ""


def resolve_in(layer: Sdf.Layer, name: str) -> str:
    """It is empty if there is no such file."""
    return _resolved(Sdf.ComputeAssetPathRelativeToLayer(layer, name))


def resolve_for_stage(layer: Sdf.Layer, name: str, stage: Ar.ResolverContext) -> str:
    with Ar.ResolverContextBinder(stage):
        return resolve_in(layer, name)


def note_search(search: Search, findings: Findings) -> None:
    """What a package finds within itself is covered by the package's stamp."""
    if (is_searched_for(search.name) or not search.found) and not _is_in_package_of(search.user, search.found):
        findings.searches.add(search)


def tiles_of(layer: Sdf.Layer, pattern: str, findings: Findings) -> dict[int, str]:
    """By their numbers. A process lists each set once, so all its materials agree."""
    if Ar.IsPackageRelativePath(layer.realPath) or layer.GetFileFormat().IsPackage():
        tiles = _list_tiles(pattern, lambda name: resolve_in(layer, name))
        if tiles and all(_is_in_package_of(layer.realPath, path) for path in tiles.values()):
            return tiles
    else:
        tiles = _tiles_now(pattern, layer.realPath)
    findings.tile_sets.add(TileSet(pattern, layer.realPath, tuple(tiles.values())))
    return tiles


class Answers:
    """Tells whether the searches of an earlier reading would find the same now."""

    def __init__(self, stage: Ar.ResolverContext) -> None:
        self._stage = stage
        self._verdicts: dict[Search, bool] = {}

    def are_as_in(self, findings: Findings) -> bool:
        has_its_tiles = all(tuple(_tiles_now(one.pattern, one.user).values()) == one.found for one in findings.tile_sets)
        return has_its_tiles and all(map(self._holds, findings.searches | findings.idle_clips))

    def _holds(self, search: Search) -> bool:
        if search not in self._verdicts:
            with Ar.ResolverContextBinder(self._stage if search.is_for_the_stage or has_resolver() else Ar.ResolverContext()):
                self._verdicts[search] = (search.name and _resolved_beside(search.user, search.name)) == search.found
        return self._verdicts[search]


def _resolved(identifier: str) -> str:
    identifier = Sdf.Layer.SplitIdentifier(identifier)[0]
    resolved = str(Ar.GetResolver().Resolve(identifier).GetPathString())
    note_resolution(identifier, resolved)
    return resolved


def _resolved_beside(user: str, name: str) -> str:
    """As `resolve_in`, without opening the layer."""
    return _resolved(Ar.GetResolver().CreateIdentifier(Sdf.Layer.SplitIdentifier(name)[0], Ar.ResolvedPath(user)))


def _is_in_package_of(user: str, found: str) -> bool:
    return bool(Ar.IsPackageRelativePath(found)) and outer_file(found) == outer_file(user)


@functools.cache
def _tiles_now(pattern: str, user: str) -> dict[int, str]:
    tiles = _list_tiles(pattern, lambda name: _resolved_beside(user, name))
    note_tiles(pattern, user)
    note_answer(f"{pattern} of {user}" if user else pattern, "\n".join(tiles.values()))
    return tiles


def _tile_path(pattern: str, number: int) -> str:
    """MaterialX's <UVTILE> counts columns and rows from one."""
    row, column = divmod(number - FIRST_TILE, 10)
    return UDIM_MARK.sub(lambda mark: f"u{column + 1}_v{row + 1}" if mark[0].upper() == "<UVTILE>" else str(number), pattern)


def _list_tiles(pattern: str, resolve_name: Callable[[str], str]) -> dict[int, str]:
    """USD's own search ends at tile 1100."""

    def resolve(numbers: Iterable[int]) -> dict[int, str]:
        paths = {number: resolve_name(_tile_path(pattern, number)) for number in sorted(numbers)}
        return {number: path for number, path in paths.items() if path}

    tiles = resolve(range(FIRST_TILE, FIRST_TILE + 100))
    if not tiles or UDIM_MARK.search(os.path.dirname(pattern)):
        return resolve(range(FIRST_TILE, 10000))
    names = "/".join(_names_beside(next(iter(tiles.values()))))
    numbers = {int(digits) for digits in re.findall(r"(?=([0-9]{4}))", names)}
    numbers |= {FIRST_TILE + int(u) - 1 + 10 * (int(v) - 1) for u, v in re.findall(r"u([0-9]{1,2})_v([0-9]{1,3})", names)}
    return tiles | resolve(number for number in numbers if FIRST_TILE + 100 <= number < 10000)


def _names_beside(path: str) -> list[str]:
    if not is_file(path):
        return []
    package, inner = Ar.SplitPackageRelativePathInner(path)
    return list(Sdf.ZipFile.Open(package).GetFileNames()) if inner else os.listdir(os.path.dirname(path))
