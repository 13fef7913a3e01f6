"""A unit's key, which changes whenever the unit's records may. See journal/stage-units.md."""

import functools
from typing import NamedTuple

from pxr import Sdf

from composition.materialx_documents import studio_files
from composition.stamps import stamp_of
from context import Context
from findings import Findings
from sharing.opinions import Opinions, Place, metadata_of
from sharing.units import Unit
from stream import digest
from studio import plugins

# Only what varies depends on these, or only the shot does. So many shots can share the units of one set.
OF_THE_SHOT = ("startTimeCode", "endTimeCode", "renderSettingsPrimPath", "documentation")


class Key(NamedTuple):
    value: str
    # What each of the stage's own layers says about the unit, by the layer's version. It saves looking again.
    opinions: dict[str, str]


class UnitKeys:
    """A key is made from what a reading of the unit needed, and loads no payload. So it can be made again, from the
    findings of an earlier reading, to tell whether that reading still holds. It leaves out the shutter, and the searches,
    whose answers are among the findings."""

    def __init__(self, context: Context, settings: object) -> None:
        """`settings` has whatever the render settings decide about the walk, as JSON values."""
        self._context = context
        self._settings = settings

    def slot_of(self, unit: Unit) -> str:
        """Names the unit among those of all stages, whatever is edited in it."""
        prim = self._context.stage.usd.GetPrimAtPath(unit.stops[0].path)
        if prim.HasPayload():  # Its own layers are among the specs only once it is loaded.
            definers = (spec for spec in prim.GetPrimStack() if spec.hasPayloads)
        else:
            definers = (spec for spec in reversed(prim.GetPrimStack()) if spec.specifier != Sdf.SpecifierOver)
        return digest(self._of_stage, unit.paths, next((spec.layer.realPath for spec in definers), ""), size=16)

    def of(self, unit: Unit, findings: Findings, known: dict[str, str] | None = None) -> Key:
        """`known` has the opinions of an earlier key of that unit, with those findings."""
        opinions = {layer.version: (known or {}).get(layer.version) for layer in self._layers}
        if unknown := [layer for layer in self._layers if opinions[layer.version] is None]:
            roots = {path.split("/", 2)[1].partition(".")[0] for path in (*unit.paths.split(), *findings.needs) if path[0] == "/"}
            places = functools.cache(lambda: _places_of(unit, findings))
            opinions |= {layer.version: layer.about(*places()) if "" in roots or layer.has_any_of(roots) else "" for layer in unknown}
        stage = self._context.stage.usd
        value = digest(
            self._of_stage,
            unit.paths,
            list(filter(None, opinions.values())),
            [(file, stamp_of(file)) for file in sorted(findings.files | {clip.found for clip in findings.idle_clips if clip.found})],
            findings.is_animated and (self._context.time.GetValue(), stage.GetStartTimeCode(), stage.GetEndTimeCode()),
        )
        return Key(value, {version: said or "" for version, said in opinions.items()})

    def took_long(self, key: Key, earlier: Key) -> bool:
        """Whether making a key again meant looking at a large layer."""
        return any(layer.is_large and key.opinions[layer.version] and layer.version not in earlier.opinions for layer in self._layers)

    @functools.cached_property
    def _of_stage(self) -> str:
        """What every unit depends on. Ferry itself keeps the memos of its different builds apart."""
        stage = self._context.stage.usd
        relocates = [repr(layer.relocates) for layer in stage.GetLayerStack() if layer.HasRelocates()]
        library = [(file, stamp_of(file)) for file in studio_files()]
        metadata = {*metadata_of(stage.GetRootLayer(), OF_THE_SHOT)}, {*metadata_of(stage.GetSessionLayer(), OF_THE_SHOT)}
        whole = sorted(metadata[0]), sorted(metadata[1] - metadata[0]), stage.GetMutedLayers()
        return digest(self._context.request.variants, self._settings, whole, relocates, library, plugins.identity())

    @functools.cached_property
    def _layers(self) -> list[Opinions]:
        stage = self._context.stage
        layers = [layer for layer in stage.usd.GetLayerStack() if layer != stage.usd.GetSessionLayer()]
        return [Opinions(stage.usd, layer, stage.files_of(layer)) for layer in layers]


def _places_of(unit: Unit, findings: Findings) -> tuple[list[Place], list[Place]]:
    """Those of the unit's own prims, and those that other units may depend on too: its needs, and all that is above."""
    own = {stop.path: stop.is_whole for stop in unit.stops}
    needs = {(path.GetPrimPath(), not path.IsPropertyPath()) for path in map(Sdf.Path, findings.needs)}
    needs |= {(above, False) for path in {path.GetParentPath() for path in (*own, *dict(needs))} for above in path.GetPrefixes()}
    wholes = {path for path, is_whole in (*own.items(), *needs) if is_whole}

    def is_covered(path: Sdf.Path, is_whole: bool) -> bool:
        if own.get(path) or (not is_whole and (path in own or path in wholes)):
            return True
        return not wholes.isdisjoint(path.GetPrefixes()[:-1])

    return list(own.items()), sorted(place for place in needs if not is_covered(*place))
