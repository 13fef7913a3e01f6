"""A unit's key, which changes whenever the unit's records may. See journal/stage-units.md."""

import dataclasses
import functools
import os

from pxr import Ar, Sdf

from context import Context
from findings import Findings
from sharing.units import Unit
from stream import digest


class UnitKeys:
    """A key is made from what a reading of the unit needed, and loads no payload. So it can be made again, from the
    findings of an earlier reading, to tell whether that reading still holds."""

    def __init__(self, context: Context, settings: object) -> None:
        """`settings` has whatever the render settings decide about the walk, as JSON values."""
        self._context = context
        self._settings = settings
        self._opinions: dict[tuple[Sdf.Path, bool], str] = {}

    def of(self, unit: Unit, findings: Findings) -> str:
        context = self._context
        places = {(stop.path, stop.is_whole) for stop in unit.stops}
        places |= {(path.GetPrimPath(), not path.IsPropertyPath()) for path in map(Sdf.Path, findings.needs)}
        places |= {(above, False) for path, _ in places for above in path.GetPrefixes()}
        return digest(
            self._of_stage,
            [str(stop.path) for stop in unit.stops],
            [(str(path), self._opinions_at(path, is_whole)) for path, is_whole in sorted(places)],
            [(file, _stamp_of(file)) for file in sorted(findings.files)],
            findings.is_animated and context.time.GetValue(),
            findings.uses_shutter and repr(context.shutter()),
        )

    @functools.cached_property
    def _of_stage(self) -> str:
        """What every unit depends on. The metadata of the stage's own layers are the opinions at the root."""
        request = dataclasses.replace(self._context.request, frame=None, memory=0, threads=0)
        return digest(dataclasses.asdict(request), self._settings, list(self._layers), self._opinions_at(Sdf.Path.absoluteRootPath, False))

    @functools.cached_property
    def _layers(self) -> dict[str, Sdf.Layer]:
        """The stage's own layers as their files have them, since the translator changes some in memory."""
        layers = self._context.stage.usd.GetLayerStack(includeSessionLayers=False)
        return {one.identifier: Sdf.Layer.OpenAsAnonymous(one.identifier) if one.dirty else one for one in layers if not one.anonymous}

    def _opinions_at(self, path: Sdf.Path, is_whole: bool) -> str:
        if (path, is_whole) not in self._opinions:
            texts = [_text_of(layer, path, is_whole) for layer in self._layers.values()]
            self._opinions[path, is_whole] = digest(texts)
        return self._opinions[path, is_whole]


def _text_of(layer: Sdf.Layer, path: Sdf.Path, is_whole: bool) -> str:
    """Returns what a layer says about a prim, with its variants. The prim's children count only if it `is_whole`."""
    if not layer.GetPrimAtPath(path):
        return ""
    copy = Sdf.Layer.CreateAnonymous()
    Sdf.CreatePrimInLayer(copy, path)
    if is_whole:
        Sdf.CopySpec(layer, path, copy, path)
    else:
        Sdf.CopySpec(layer, path, copy, path, lambda *_: True, lambda field, _, parent, *__: (field, parent) != ("primChildren", path))
        if path.IsPrimPath() and copy.GetPrimAtPath(path).IsInert():  # An empty `over` only leads to an edit further down.
            return ""
    return str(copy.ExportToString())


def _stamp_of(file: str) -> tuple[int, int, int] | None:
    try:
        status = os.stat(Ar.SplitPackageRelativePathOuter(file)[0])
    except OSError:
        return None
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns
