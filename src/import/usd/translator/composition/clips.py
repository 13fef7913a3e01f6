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
        asset = self.fields.get("manifestAssetPath")
        return (evaluated(asset.path, self.variables),) if asset and asset.path else ()

    @functools.cached_property
    def clips(self) -> tuple[str, ...]:
        """Those of every time, whether they exist or not."""
        if not self.template:
            return tuple(evaluated(asset.path, self.variables) for asset in self.fields.get("assetPaths", ()))
        return _files_of_template(self.template, *self.range)

    @property
    def range(self) -> tuple[float, float, float]:
        start, end, stride = (self.fields.get(f"template{name}") for name in ("StartTime", "EndTime", "Stride"))
        if start is None or end is None or stride is None or not (stride > 0 and start <= end):
            raise ValueError("its template of value clips has no proper start, end and stride")
        return start, end, stride

    def places_about(self, time: float, reach: int = 0) -> list[int]:
        """The places in `clips` of those that give the values at a time, and of `reach` more on either side."""
        count = len(self.clips)
        if self.template:
            start, _, stride = self.range
            order, step = list(range(count)), min(max(round((time - start) / stride, 6), 0), count - 1)
        else:
            active = sorted(map(tuple, self.fields.get("active", ())))
            order, step = [int(place) for _, place in active], max(sum(begins <= time for begins, _ in active) - 1, 0)
        return [place for place in order[max(math.floor(step) - reach, 0) : math.ceil(step) + reach + 1] if 0 <= place < count]


def specs_with_clips(prim):
    """Each spec of a prim that has clips, with its layer's offset, from the strongest."""
    return [pair for pair in prim.GetPrimStackWithLayerOffsets() if pair[0].HasInfo("clips")]


def note_clips(prim: Usd.Prim, time: float, findings: Findings) -> None:
    """Notes those of every time, since any clip may decide whether an attribute varies."""
    for name, one in _sets_in_use(prim).items():
        try:
            clips, near = _searches_for(prim, one, one.clips), one.places_about(_own_time(prim, one, time), reach=1)
        except ValueError:  # It is an error only if the prim is used.
            findings.is_fickle = True
            continue
        opens_all = not one.manifest or one.fields.get("interpolateMissingClipValues")
        used = [search for place, search in enumerate(clips) if place in near or (opens_all and search.found)]
        for search in used + _searches_for(prim, one, one.manifest):
            note_search(search, findings)
            findings.files.update(filter(None, [search.found]))
        findings.idle_clips.update(set(clips).difference(used))
        if one.template:
            # USD chose among the files as it composed the prim, and only their times tell that none has come since.
            chosen = {asset.resolvedPath for asset in Usd.ClipsAPI(prim).ComputeClipAssetPaths(name)}
            findings.is_fickle |= has_resolver() or not chosen <= {search.found for search in clips}


def missing_clip(prim: Usd.Prim, time: float) -> str | None:
    """The name of a file that a prim's clips need at that time, if there is none such. It notes where USD looks in vain for
    those and their neighbours, which the shutter may reach. A simulation may go on writing later ones while a sequence is read."""
    for one in _sets_in_use(prim).values():
        for manifest in _searches_for(prim, one, one.manifest):
            _note_missing_once(manifest.name, manifest.user)
            if not manifest.found:
                return manifest.name
        needs = ("primPath", "active") if "assetPaths" in one.fields else ("primPath",)
        if one.fields.get("assetPaths", one.template) and not all(map(one.fields.get, needs)):
            raise ValueError(f"its value clips need {' and '.join(needs)}, and USD ignores them without")
        clips, own_time = _searches_for(prim, one, one.clips), _own_time(prim, one, time)
        for place in one.places_about(own_time, reach=1):
            _note_missing_once(clips[place].name, clips[place].user)
        # In the place of a template's files on either side of the time, USD would take the nearest that exist.
        if one.template and (lost := [clips[place].name for place in one.places_about(own_time) if not clips[place].found]):
            return lost[0]
    return None


def _own_time(prim: Usd.Prim, one: _ClipSet, time: float) -> float:
    return float(next(offset for spec, offset in specs_with_clips(prim) if spec == one.anchor).GetInverse() * time)


def _searches_for(prim: Usd.Prim, one: _ClipSet, names: tuple[str, ...]) -> list[Search]:
    assert one.anchor
    layer, stage = one.anchor.layer, prim.GetStage().GetPathResolverContext()
    if (key := (layer.realPath, names)) not in _found:
        _found[key] = [Search(name, layer.realPath, name and resolve_for_stage(layer, name, stage), True) for name in names]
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
