"""The files of a prim's value clips. USD passes over some that are missing without a word."""

import dataclasses
import functools
import math
import re
from typing import Any

from pxr import Sdf, Usd

from composition.changes import note_missing
from composition.nodes import by_strength
from composition.searches import evaluated, note_search, resolve_for_stage
from findings import Findings, Search
from studio.plugins import has_resolver

FRAME_NUMBER = re.compile(r"(#+)(?:\.(#+))?(?=[^/]*$)")
_found: dict[tuple[str, tuple[str, ...]], list[Search]] = {}  # A crowd's prims name the same clips.
_note_missing_once = functools.cache(note_missing)


@dataclasses.dataclass
class _ClipSet:
    fields: dict[str, Any] = dataclasses.field(default_factory=dict)
    anchor: Sdf.PrimSpec | None = None  # The strongest that names files. All of the set's names start from its layer.
    variables: dict[str, Any] = dataclasses.field(default_factory=dict)

    @property
    def template(self) -> str:
        return "" if "assetPaths" in self.fields else evaluated(self.fields.get("templateAssetPath", ""), self.variables)

    @property
    def manifest(self) -> tuple[str, ...]:
        return self._names_of([self.fields.get("manifestAssetPath")])

    @property
    def clips(self) -> tuple[str, ...]:
        """Those of every time, whether they exist or not."""
        if not self.template:
            return self._names_of(self.fields.get("assetPaths", ()))
        return _files_of_template(self.template, *self.range)

    @property
    def range(self) -> tuple[float, float, float]:
        start, end, stride = (self.fields.get(f"template{name}") for name in ("StartTime", "EndTime", "Stride"))
        if start is None or end is None or stride is None or not (stride > 0 and start <= end):
            raise ValueError("its template of value clips has no proper start, end and stride")
        return start, end, stride

    def _names_of(self, assets: Any) -> tuple[str, ...]:
        return tuple(evaluated(asset.path, self.variables) for asset in assets if asset and asset.path)


def specs_with_clips(prim):
    """Each spec of a prim that has clips, with its layer's offset, from the strongest."""
    return [pair for pair in prim.GetPrimStackWithLayerOffsets() if pair[0].HasInfo("clips")]


def note_clips(prim: Usd.Prim, findings: Findings) -> None:
    """Notes those of every time, since any clip may decide whether an attribute varies."""
    for name, one in _sets_in_use(prim).items():
        try:
            clips = _searches_for(prim, one, one.clips)
        except ValueError:  # It is an error only if the prim is used.
            findings.is_fickle = True
            continue
        for search in clips + _searches_for(prim, one, one.manifest):
            note_search(search, findings)
            findings.files.update(filter(None, [search.found]))
        if one.template:
            # USD chose among the files as it composed the prim, and only their times tell that none has come since.
            chosen = {asset.resolvedPath for asset in Usd.ClipsAPI(prim).ComputeClipAssetPaths(name)}
            findings.is_fickle |= has_resolver() or not chosen <= findings.files


def missing_clip(prim: Usd.Prim, time: float) -> str | None:
    """The name of a file that a prim's clips need at that time, if there is none such."""
    for one in _sets_in_use(prim).values():
        if lost := [search.name for search in _searches_for(prim, one, one.manifest) if not search.found]:
            return lost[0]
        needs = ("primPath", "active") if "assetPaths" in one.fields else ("primPath",)
        if one.fields.get("assetPaths", one.template) and not all(map(one.fields.get, needs)):
            raise ValueError(f"its value clips need {' and '.join(needs)}, and USD ignores them without")
        clips = _searches_for(prim, one, one.clips)
        if one.template:  # USD would take the nearest files that exist in the place of those on either side of the time.
            offset = next(offset for spec, offset in specs_with_clips(prim) if spec == one.anchor)
            start, _, stride = one.range
            place = min(max(round((offset.GetInverse() * time - start) / stride, 6), 0), len(clips) - 1)
            # The shutter may reach their neighbours. A simulation may go on writing later ones while a sequence is read.
            for near in clips[max(math.floor(place) - 1, 0) : math.ceil(place) + 2]:
                _note_missing_once(near.name, near.user)
            if lost := [clips[step].name for step in (math.floor(place), math.ceil(place)) if not clips[step].found]:
                return lost[0]
    return None


def _searches_for(prim: Usd.Prim, one: _ClipSet, names: tuple[str, ...]) -> list[Search]:
    """It also notes where USD looks for them in vain, but not for the absent files of a template."""
    assert one.anchor
    layer, stage = one.anchor.layer, prim.GetStage().GetPathResolverContext()
    if (key := (layer.realPath, names)) not in _found:
        _found[key] = [Search(name, layer.realPath, resolve_for_stage(layer, name, stage), True) for name in names]
        for search in _found[key]:
            if search.found or not one.template or search.name in one.manifest:
                note_missing(search.name, layer.realPath)
    return _found[key]


def _sets_in_use(prim: Usd.Prim) -> dict[str, _ClipSet]:
    """As USD composes them. A list of `clipSets` counts only within its own layer stack."""
    sets: dict[str, _ClipSet] = {}
    for node in by_strength(prim.GetPrimIndex().rootNode):
        specs = [spec for layer in node.layerStack.layers if (spec := layer.GetPrimAtPath(node.path))] if node.CanContributeSpecs() else []
        listed: list[str] = []
        for spec in reversed(specs):
            listed += [name for name in sorted(spec.GetInfo("clips")) if name not in listed]
            listed = list(spec.GetInfo("clipSets").ApplyOperations(listed)) if spec.HasInfo("clipSets") else listed
        for spec in specs:
            for name, fields in spec.GetInfo("clips").items():
                if name in listed and isinstance(fields, dict):
                    one = sets.setdefault(name, _ClipSet())
                    one.fields = fields | one.fields
                    if not one.anchor and fields.keys() & {"assetPaths", "templateAssetPath"}:
                        one.anchor, one.variables = spec, node.layerStack.expressionVariables.GetVariables()
    return {name: one for name, one in sets.items() if one.anchor}


@functools.cache
def _files_of_template(template: str, start: float, end: float, stride: float) -> tuple[str, ...]:
    times = (start + step * stride for step in range(math.floor(round((end - start) / stride, 6)) + 1))
    return tuple(FRAME_NUMBER.sub(functools.partial(_number, time), template) for time in times)


def _number(time: float, marks: re.Match[str]) -> str:
    whole = f"{int(round(time, 6)):0{len(marks[1])}d}"
    return whole + "." + f"{time:.{len(marks[2])}f}".partition(".")[2] if marks[2] else whole
