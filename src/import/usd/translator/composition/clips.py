"""Value clips that are missing. USD passes over some of them without a word."""

import functools
import math
import re
from typing import Any

from pxr import Ar, Sdf, Usd

from composition.changes import note_missing

FRAME_NUMBER = re.compile(r"(#+)(?:\.(#+))?(?=[^/]*$)")
_note_search = functools.cache(note_missing)  # A crowd's prims name the same clips.


def specs_with_clips(prim):
    """Each spec of a prim that has clips, with its layer's offset, from the strongest."""
    return [pair for pair in prim.GetPrimStackWithLayerOffsets() if pair[0].HasInfo("clips")]


def _sets_in_use(prim: Usd.Prim) -> dict[str, dict[str, Any]]:
    sets, choice = prim.GetMetadata("clips"), prim.GetMetadata("clipSets")
    return {name: sets.get(name, {}) for name in (choice.ApplyOperations(list(sets)) if choice else sets)}


def assets_of_clips(prim: Usd.Prim) -> list[Sdf.AssetPath]:
    """Lists those of every time, since any clip may decide whether an attribute varies."""
    sets = {name: fields for name, fields in _sets_in_use(prim).items() if "assetPaths" in fields or "templateAssetPath" in fields}
    assets = [asset for name, fields in sets.items() for asset in (*Usd.ClipsAPI(prim).ComputeClipAssetPaths(name), fields.get("manifestAssetPath"))]
    return [asset for asset in assets if asset and asset.path]


def missing_clip(prim, time):
    """The name of a file that a prim's clips need at that time, if there is none such. It also notes where USD looked for them in vain."""
    for name, fields in _sets_in_use(prim).items():
        manifest = fields.get("manifestAssetPath")
        for spec, _ in specs_with_clips(prim):
            for asset in (*fields.get("assetPaths", ()), manifest):
                if asset and asset.path:
                    _note_search(asset.path, spec.layer.realPath)
        if manifest and manifest.path and not manifest.resolvedPath:
            return manifest.path
        needs = ("primPath", "active") if "assetPaths" in fields else ("primPath",)
        if fields.get("assetPaths", fields.get("templateAssetPath")) and not all(map(fields.get, needs)):
            raise ValueError(f"its value clips need {' and '.join(needs)}, and USD ignores them without")
        if "assetPaths" in fields or "templateAssetPath" not in fields:
            continue
        for spec, offset in specs_with_clips(prim):
            if "templateAssetPath" in spec.GetInfo("clips").get(name, ()):
                for file in _files_of_template(fields, offset.GetInverse() * time):
                    _note_search(file, spec.layer.realPath)
                    if not Ar.GetResolver().Resolve(spec.layer.ComputeAbsolutePath(file)):
                        return file
                break
    return None


def _files_of_template(fields, time):
    """Those on either side of a time. USD would take the nearest files that exist in their place."""
    start, end, stride = (fields.get(f"template{name}") for name in ("StartTime", "EndTime", "Stride"))
    if None in (start, end, stride) or not (stride > 0 and start <= end):
        raise ValueError("its template of value clips has no proper start, end and stride")
    last = math.floor(round((end - start) / stride, 6))
    place = min(max(round((time - start) / stride, 6), 0), last)
    return [
        FRAME_NUMBER.sub(lambda marks: _number(start + step * stride, marks), fields["templateAssetPath"])
        for step in {math.floor(place), math.ceil(place)}
    ]


def _number(time, marks):
    whole = f"{int(round(time, 6)):0{len(marks[1])}d}"
    return whole + "." + f"{time:.{len(marks[2])}f}".partition(".")[2] if marks[2] else whole
