"""Reads a Volume prim, with its fields and its material, as records for ../../volumes.h."""

import contextlib
import os
from collections.abc import Iterator
from typing import Any

import numpy
from pxr import Usd, UsdLux, UsdShade

from composition.assets import locate, with_slashes
from composition.changes import note_use
from composition.stage import UnreadablePayload
from composition.traversal import Scope, Traversal
from context import Context
from geometry.field_places import FieldPlaces, is_flat, moves, within
from geometry.movers import shutter_of
from geometry.primvars import Primvars
from shading import values
from shading.looks import name_of
from shading.network import Network, Unreadable
from shading.programs.steps import within_limits
from shading.terminals import shaders_of
from shading.volumes import PLAIN_ALBEDO, VOLUME_NODES, Term, Value, field, layers_of, plain_terms, read_volume
from stream import digest

# The fields that may make up a velocity: one of vectors, or three of numbers.
VELOCITIES = [
    [name + ending for ending in endings]
    for endings in ([""], *([joint + axis for axis in axes] for joint in ("_", "") for axes in ("xyz", "XYZ")))
    for name in ("velocity", "vel", "v")
]
OF_VELOCITIES = frozenset().union(*VELOCITIES)


class Volume:
    """It is also what its material reads primvars with. A field hides a primvar of the same name."""

    tabled = ()

    def __init__(self, context: Context, traversal: Traversal, primvars: Primvars, prim: Usd.Prim, scope: Scope) -> None:
        self._context, self._primvars, self._prim, self._scope = context, primvars, prim, scope
        self._places = FieldPlaces(context, traversal, prim.GetPath(), scope)
        links = (link for link in prim.GetRelationships() if link.GetNamespace() == "field")
        self._fields = {link.GetBaseName(): targets[0] for link in links if (targets := link.GetForwardedTargets())}
        for path in self._fields.values():  # One that is not drawn may still make the volume count as animated.
            with contextlib.suppress(UnreadablePayload):
                context.stage.find(path, needed_by=prim.GetPath())
        is_alone = len(self._fields) == 1 and list(self._fields) not in VELOCITIES
        self._speeds = frozenset() if is_alone else OF_VELOCITIES.intersection(self._fields)
        others = [name for name in self._fields if name not in self._speeds]
        self._density = others[0] if len(others) == 1 else next((name for name in others if name.lower() == "density"), "")
        self._lacked: set[str] = set()

    def __call__(self, name: str) -> Value:
        if name in self._fields:
            return field(name)
        primvar = self._primvars.find(self._prim, name, self._scope, None)
        if primvar is None:
            self._lacked.add(name)
            return None
        if primvar.table:
            self._context.unsupported(self._prim, "primvars", "a primvar that differs among so many instances of a volume is zero")
        return values.lanes(primvar.values).mean(axis=0)

    def text(self, name: str) -> Usd.Attribute | None:
        return self._prim.GetAttribute(f"primvars:{name}") or None

    def parts(self, material: UsdShade.Material | None) -> Iterator[tuple[str, Scope, list[dict[str, Any]]]]:
        """For each place that its fields have: a prototype's key, the scope of its copy, and its records."""
        by_place: dict[object, tuple[Scope, list[dict[str, Any]]]] = {}
        for place, record in self._records(material):
            by_place.setdefault((place.transform.tobytes(), place.motion, place.travels), (place, []))[1].append(record)
        for place, records in by_place.values() or [(Scope(), [])]:
            placed = self._scope.after(place.transform, place.motion).but(travels=self._scope.travels or place.travels)
            # The key seeds the volume's noise, so it must not depend on the folder that the files are in.
            yield digest("volume", list(map(_with_grids_by_name, records))), placed, records

    def _records(self, material: UsdShade.Material | None) -> Iterator[tuple[Scope, dict[str, Any]]]:
        """Each comes with its place within the Volume, which is that of its first field."""
        if not self._fields:
            self._context.cannot_read(self._prim, "a Volume that has no field cannot be rendered", "volumes")
            return
        if self._prim.HasAPI(UsdLux.LightAPI):
            self._context.unsupported(self._prim, "lights", "a volume glows as its material says, without a light's controls")
        with within_limits((material or self._prim).GetPath()):
            layers = layers_of(self._terms(material))
        if self._lacked and not layers:
            lacked, fields = ", ".join(sorted(self._lacked)), ", ".join(self._fields)
            self._context.cannot_read(self._prim, f"its material reads {lacked}, but its fields are {fields}", "volumes")
        for layer in layers:
            grids = [self._grid(name) for name in layer.fields or [self._density or next(iter(self._fields))]]
            if all(grids):
                motion = self._motion()
                place = self._align([*filter(None, grids), *motion.get("velocity", ())])
                yield place, {
                    "material": name_of(material or self._prim),
                    "grids": grids,
                    "anisotropy": layer.anisotropy,
                    **motion,
                    **({"steps": layer.steps} if layer.steps else {}),
                    **{name: color.tolist() for name, color in layer.coefficients.items()},
                }

    def _align(self, grids: list[dict[str, Any]]) -> Scope:
        """Returns the place of the first grid, and states the others' within that."""
        places: list[Scope] = [grid.pop("place") for grid in grids]
        first, *others = places
        for grid, place in zip(grids[1:], others, strict=True):
            relative = within(place, first)
            if not numpy.array_equal(place.transform, first.transform):
                grid["transform"] = relative.transform[:, :3].ravel().tolist()
            if moves(relative, shutter_of(self._context, self._scope)):
                self._context.unsupported(self._prim, "motion", "fields that are read together move as the first of them does")
        return first.but(travels=any(place.travels for place in places))

    def _motion(self) -> dict[str, Any]:
        """The times are in seconds from the frame."""
        shutter = shutter_of(self._context, self._scope)
        if not self._speeds:
            return {}
        self._context.findings.is_animated = True
        if not shutter.is_open or shutter.drifts:
            return {}
        grids = list(map(self._grid, next((names for names in VELOCITIES if self._fields.keys() >= set(names)), [])))
        if not grids or any(grids) != all(grids):
            self._context.unsupported(self._prim, "motion", "a velocity that lacks one of its three fields is ignored")
        if not (grids and all(grids)):
            return {}
        rate = self._context.stage.time_codes_a_second()
        return {"velocity": grids, "opens": shutter.opens / rate, "closes": shutter.closes / rate}

    def _terms(self, material: UsdShade.Material | None) -> list[Term]:
        shaders = shaders_of(material, Network(self._context, self, VOLUME_NODES, has_hits=False), "volume") if material else {}
        unread = []
        for shader in shaders.values():
            try:
                return read_volume(shader)
            except Unreadable as problem:
                unread.append(problem.shader)
        for shader in unread:
            shader.unsupported("volumes", f"{shader.description} is drawn as plain smoke")
        if material and not shaders:
            self._context.warn(self._prim, "its material has no volume shader, so it is plain smoke")
        if not self._density:
            self._context.cannot_read(self._prim, "it has neither a volume shader nor a field named density", "volumes")
            return []
        density = values.multiply(field(self._density), self._displayed("displayOpacity", 1))
        return plain_terms(density, self._displayed("displayColor", PLAIN_ALBEDO))

    def _displayed(self, name: str, default: float) -> Value:
        """A field or a primvar that plain smoke can do without."""
        value = None if name == self._density else self(name)
        self._lacked.discard(name)
        return values.lanes(default) if value is None else values.clamp(value)

    def _grid(self, name: str) -> dict[str, Any] | None:
        context = self._context
        asset = context.stage.find(self._fields[name], needed_by=self._prim.GetPath())
        if not asset or asset.GetTypeName() != "OpenVDBAsset":
            context.cannot_read(self._prim, f"its field {name} is no OpenVDBAsset", "volumes")
            return None
        file = context.get(asset, "filePath")
        if not file or not file.path:  # As in a frame before a simulation starts.
            return None
        file = with_slashes(context, file, asset.GetAttribute("filePath"))
        if not file.resolvedPath:
            context.cannot_read(self._prim, f"{file.path} is missing", "missing-files")
            return None
        note_use(file.resolvedPath, context.findings)
        grid, index = context.get(asset, "fieldName") or name, context.get(asset, "fieldIndex", 0)
        label = context.stage.names.of(file.resolvedPath, os.path.basename(file.path))
        place = self._places.of(asset.GetPath())
        if is_flat(place) and (not place.motion or self._context.shutter().drifts):
            return None
        stated = {"class": kind} if (kind := context.get(asset, "fieldClass")) in ("levelSet", "staggered") else {}
        return {**locate(file.resolvedPath), "name": label, "grid": f"{grid}[{index}]" if index > 0 else grid, "place": place, **stated}


def _with_grids_by_name(value: object) -> object:
    """Leaves out where each grid of a volume's record is stored."""
    if isinstance(value, list):
        return list(map(_with_grids_by_name, value))
    if not isinstance(value, dict):
        return value
    if "path" in value:
        return tuple(value[key] for key in ("name", "grid", "class", "transform") if key in value)
    return {key: _with_grids_by_name(inner) for key, inner in value.items()}
