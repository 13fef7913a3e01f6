"""Writes the items of the world and of prototypes as records."""

import dataclasses
import itertools
from collections.abc import Iterable
from typing import Any

import numpy
from pxr import Sdf, UsdGeom

from composition.prim_types import type_of
from composition.traversal import compose, inverse_of
from context import Context
from controls.idle import BLURRED, CARRIED, MOVING, TEXTURED
from geometry.curve_records import in_records
from geometry.curves import read_curves, stretch_in
from geometry.meshes import read_mesh
from geometry.movers import Batch, is_animated, is_worth_carrying, keys_of_copies, with_keys
from geometry.origins import origin_of, recentered, translation
from geometry.primvars import Primvars
from geometry.shapes import SHAPES, read_shape
from geometry.spheres import read_spheres
from items import IN_PLACE, ONE_COPY, Copies, Surface, judging, within
from shot.baked_layers import ASSETS, INSTANCES, asset_of
from shot.lights import Light, require_few_lights, require_room_for_lights
from shot.linking import Nest, Object
from shot.visibility import Visibility
from shutter import in_step
from space import Space, derived_key
from stream import blaming, digest

Part = tuple[str, Space]  # One entry of a prototype's `parts`.


class ItemWriter:
    """Writes an item's geometry into its space, and notes the objects and the lights that the item adds."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._stream = context.stream
        self._primvars = Primvars(context)
        self.world = Space(None)
        self.objects: dict[str, Object] = {}  # By name.

    def _write(self, item: Surface | Copies, space: Space) -> None:
        # A prototype is written once, so it is hidden only if its own primvars say so, whatever its instance's say.
        is_hidden = item.scope.visibility.hides_from_all and Visibility(item.scope.visibility.values).hides_from_all
        with blaming(item.prim.GetPath()), judging(self._context, item.prim, is_hidden):
            if isinstance(item, Copies):
                self._write_copies(item, space)
            elif (space is self.world and self._is_better_as_prototype(item)) or (
                item.scope.motion
                and not self._context.shutter().drifts
                and keys_of_copies(self._context, item.prim, item.scope, *ONE_COPY).shape[1] > 1
            ):
                self._write_copies(self._as_prototype(item, space), space)
            else:
                self._write_surface(item, space, self._add_light_on(item, space))

    def _is_better_as_prototype(self, item: Surface) -> bool:
        return any(look.needs_prototype for look in item.looks) or is_worth_carrying(self._context, item.prim, item.scope)

    def _as_prototype(self, item: Surface, space: Space) -> Copies:
        """Only an instance can have a transform that moves. Its geometry is then the same in every frame, too."""
        path = item.prim.GetPath()
        name = within(path, space.root) if space.root else str(path)
        own = Space(derived_key(space.key, lambda key: digest("carried", key, name)), root=path)
        stretch = stretch_in(item.scope.transform) if item.prim.IsA(UsdGeom.Curves) else IN_PLACE[0]
        scope = dataclasses.replace(item.scope, transform=stretch, motion=None, visibility=Visibility())
        self._write(dataclasses.replace(item, scope=scope), own)
        own.lights = [(dataclasses.replace(light, own_axes=stretch[:3, :3]), keys) for light, keys in own.lights]
        return Copies(item.prim, item.scope, own, [Batch(inverse_of(stretch)[None] + 0.0)])

    def _fields_for(self, item: Surface | Copies, space: Space, part: Part | None = None) -> dict[str, Any]:
        """Says where a record goes: into the object, the prototype or the part that it is of. It is of an item, or
        of one entry of the `parts` of that item's prototype."""
        path, (name, values) = item.prim.GetPath(), _object_of(item, space, part)
        flags = {"is_animated": True} if is_animated(self._context, item.prim, item.scope) else {}
        if space is self.world:
            if ASSETS in self._context.layers and name not in self.objects:
                self._stream.write("asset", place=name, asset=asset_of(item.prim))
            known = self.objects.setdefault(name, Object(str(path), values, {}))
            known.nest.update(_nest_of(item, part))
            if libraries := _libraries_of(item):
                self.objects[name] = known._replace(libraries=known.libraries | libraries)
            return {"place": name, "into": None, **flags}
        space.libraries |= _libraries_of(item)
        if name is not None:
            space = space.parts.setdefault(name, Space(derived_key(space.key, lambda key: digest(key, name)), root=space.root, visibility=values))
        space.has_geometry = True
        space.drawn.setdefault(within(path, space.root), {}).update(_nest_of(item, part))
        return {"place": str(path), "into": space.key, **flags}

    def _add_light_on(self, surface: Surface, space: Space) -> dict[str, int]:
        """Returns the field by which its triangles reach that light."""
        if not (light := surface.looks[0].light):
            return {}
        path = surface.prim.GetPath()
        # Every process that reads this prototype gives it the same number.
        name = digest(space.key, within(path, space.root) if space.root else str(path))
        light = dataclasses.replace(light, shape=int(name[:12], 16), on=_object_of(surface, space)[0])
        space.lights.append((light, IN_PLACE))
        return {"light_shape": light.shape}

    def _geometries_of(self, surface: Surface, at: Context) -> Iterable[dict[str, Any]]:
        kind, source = type_of(surface.prim), (at, self._primvars.at(at), surface.prim)
        if kind in ("Sphere", "Points"):
            return read_spheres(*source, surface.scope, *surface.looks).meshes()
        if kind in SHAPES:
            return [read_shape(*source, surface.scope, *surface.looks)]
        read = read_mesh if kind == "Mesh" else read_curves
        return filter(None, [read(*source, surface.scope, surface.looks)])

    def _write_surface(self, surface: Surface, space: Space, fields: dict[str, Any]) -> None:
        for geometry in with_keys(self._context, surface.prim, surface.scope, lambda at: self._geometries_of(surface, at)):
            points, key_count = geometry.pop("points"), geometry.get("key_count", 1)
            drifts = (surface.scope.motion or key_count > 1) and self._context.shutter().drifts
            origin = origin_of(points[: len(points) // key_count] if drifts else points)
            if drifts:
                keys = keys_of_copies(self._context, surface.prim, surface.scope, *ONE_COPY)[0]
                geometry["drift"] = compose(translation(origin), keys)[..., :3]
            if any(look.reads_object_space for look in surface.looks):
                geometry |= {"object_space": surface.scope.transform[:, :3], "origin": origin.astype(float)}
            if space.root and (len(surface.looks) > 1 or surface.looks[0].has_subsurface):
                geometry["body"] = within(surface.prim.GetPath(), space.root)  # Its material cannot stand for it.
            points, transform = recentered(points, surface.scope.transform, origin)
            whole = dict(
                points=points.astype(numpy.float32, copy=False),
                transform=transform[:, :3],
                materials=[look.key for look in surface.looks],
                **self._fields_for(surface, space),
                **fields,
                **geometry,
            )
            # Every push needs all that gives light, all tables of primvars, and where what drifts begins.
            is_needed = drifts or fields or any(look.emits or look.slots.tabled for look in surface.looks)
            write = self._stream.write if is_needed else self._stream.write_deferred
            if type_of(surface.prim) == "BasisCurves":
                for record in in_records(whole):
                    write("curves", **record)
            else:
                write("mesh", **whole)

    def _write_copies(self, copies: Copies, space: Space) -> None:
        prototype = copies.prototype
        parts: list[Part | None] = [None] * prototype.has_geometry + list(prototype.parts.items())
        space.has_numbers |= prototype.has_numbers or copies.first_number is not None
        numbers = {} if copies.first_number is None else {"first_number": copies.first_number}
        for batch in copies.transforms if parts or prototype.lights else ():
            transforms = keys_of_copies(self._context, copies.prim, copies.scope, batch)
            if parts and prototype.is_asset and transforms.shape[1] > 1:
                self._context.findings.subjects.update((BLURRED, MOVING, CARRIED))
            if any(light.file for light, _ in prototype.lights):
                self._context.findings.subjects.add(TEXTURED)
            for part in parts:
                key, fields = (part[1] if part else prototype).key, self._fields_for(copies, space, part)
                if transforms.shape[1] > 1 and self._context.shutter().drifts:
                    fields["drifts"] = True
                if INSTANCES in self._context.layers and space is self.world and copies.root and batch.ids is not None:
                    fields |= {"instancer": str(copies.prim.GetPath()), "ids": batch.ids.astype(numpy.int64)}
                self._stream.write("instances", prototype=key, key_count=transforms.shape[1], transforms=transforms[..., :3], **fields, **numbers)
            numbers = {name: number + len(transforms) for name, number in numbers.items()}
            require_few_lights(len(space.lights) + len(transforms) * len(prototype.lights))
            for light, transform in prototype.lights:
                require_room_for_lights(self._context, (len(space.lights) + len(transforms)) * (1 + transforms.shape[1] // 16))
                if light.links and prototype.instance:
                    light = light.for_instance(prototype.instance, copies.prim.GetPath())
                if light.shape is not None:
                    part = (light.on, prototype.parts[light.on]) if light.on in prototype.parts else None
                    light = dataclasses.replace(light, on=_object_of(copies, space, part)[0])
                each = _in_each_copy(light, copies, batch)
                if light.shape is not None:
                    each = (dataclasses.replace(one, levels=(*one.levels, keys)) for one, keys in zip(each, transforms))
                if light.filters.blockers and prototype.is_asset:
                    places = compose(batch.now, copies.scope.transform)
                    each = (dataclasses.replace(one, filters=one.filters.placed(place)) for one, place in zip(each, places))
                space.lights += zip(each, compose(*in_step(transform, transforms)))


def _object_of(item: Surface | Copies, space: Space, part: Part | None = None) -> tuple[Any, dict[str, Any]]:
    """Its name and its visibility. In a prototype, only what is a part has a name."""
    path, values = item.prim.GetPath(), dict(item.scope.visibility.values)
    tail = item.tag if isinstance(item, Copies) else ""
    if part and isinstance(item, Copies):
        tail, values = tail + item.way_to_parts + part[0], {**values, **part[1].visibility}
    if space.key is None:
        return f"{path}{tail}", values
    return within(path if tail else item.scope.visibility.source, space.root) + tail if values else None, values


def _nest_of(item: Surface | Copies, part: Part | None) -> Nest:
    if isinstance(item, Surface) or not item.prototype.is_asset:
        return {}
    prototype, path = item.prototype, item.prim.GetPath()
    inner = part[1] if part else prototype
    if prototype.instance:
        return {(str(inner.key), "."): inner.drawn}
    root = item.root or prototype.root
    is_in_reach = root.HasPrefix(item.scope.prototypes[-1][0] if item.scope.prototypes else path)
    return {(str(inner.key), str(root.MakeRelativePath(path) if is_in_reach else root)): inner.drawn}


def _libraries_of(item: Surface | Copies) -> frozenset[str]:
    if isinstance(item, Surface) or not item.prototype.is_asset:
        return frozenset()
    prototype, path = item.prototype, item.prim.GetPath()
    if prototype.instance:
        return frozenset(str(Sdf.Path(one).ReplacePrefix(prototype.instance, path)) for one in prototype.libraries)
    return frozenset(prototype.libraries).union([] if prototype.root.HasPrefix(path) else [str(prototype.root)])


def _in_each_copy(light: Light, copies: Copies, batch: Batch) -> Iterable[Light]:
    path, root = str(copies.prim.GetPath()), str(copies.prototype.root)
    if batch.ids is not None:
        return (light.within(f"{path}#{number}", root) for number in batch.ids)
    is_instance = copies.prim.IsInstance() and copies.prototype.instance
    return itertools.repeat(light.within(f"{path}#", root) if is_instance else light)
