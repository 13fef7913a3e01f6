"""What is animated may be hidden, empty or dark at any frame. Its roster is the same at all of them: see
../../../roster.h."""

import dataclasses
from collections.abc import Iterable, Iterator

import numpy
from pxr import Sdf, Usd, UsdGeom, UsdLux, UsdShade, UsdVol

from composition.bindings import bound_material
from composition.distinct import distinct_prims
from composition.hidden import asset_in, is_of_the_world, loads_as_instance, may_show, peek_at_whole, prims_under
from composition.prim_types import is_light
from composition.traversal import Scope
from context import Context
from geometry.movers import is_animated
from shading.looks import name_of
from shot.camera_search import InstancedCameras, first_camera_under
from shot.first_boxes import NOTHING, FirstBoxes, Points
from shot.lamps import brightest_times, ever_has_size, is_ever_a_lamp, largest_times, may_glow
from shot.lights import GROUP_ATTRIBUTES, group_name
from shot.mesh_lights import is_of_the_shot
from shot.settings import RenderSettings
from shot.still_assets import Entry, StillAsset, key_of_payload
from shot.visibility import MOST_OBJECTS, NAMES, lasting_tags


@dataclasses.dataclass
class Contents:
    """Of one prim, or of the prototypes that it places."""

    parts: set[str] = dataclasses.field(default_factory=set)  # What follows its path in the names of its objects.
    materials: set[str] = dataclasses.field(default_factory=set)
    # Each has its path and its group, and says whether it is within a further instance.
    lights: set[tuple[str, str, bool]] = dataclasses.field(default_factory=set)
    has_lighting: bool = False
    has_lamp: bool = False
    may_glow: bool = False
    varies: bool = False
    box: Points | None = None


class Roster:
    def __init__(self, context: Context, settings: RenderSettings) -> None:
        self.cameras: set[str] = set()  # The paths of those that this frame hides.
        self._glows: dict[Sdf.Path, Contents] = {}  # By material.
        self._glow_times: set[float] = set()
        self._context = context
        self._stage = context.stage
        self._settings = settings
        self._boxes = FirstBoxes(context.stage.usd.GetStartTimeCode(), settings.purposes)
        self._prototypes: dict[Sdf.Path, Contents] = {}
        self._varying: dict[Sdf.Path, bool] = {}  # By prototype.
        self._instanced = InstancedCameras(settings.purposes)
        self._hidden_assets: dict[tuple[str, str], tuple[Contents, dict[bool, Sdf.Path]]] = {}  # With their cameras.
        self._assets: dict[str, StillAsset | None] = {}  # None stands for one that has been met, and is not recorded.
        self._recording: tuple[str, StillAsset] | None = None
        self.unseen_holders: set[str] = set()  # See `give_lasting_names`.

    def add_shown(self, prim: Usd.Prim, scope: Scope) -> None:
        """One that the walk over the world has just read."""
        if prim.IsA(UsdGeom.PointInstancer):
            # It may have prototypes that only other frames load.
            if is_animated(self._context, prim, scope) or self._has_changing_prototypes(prim):
                self._context.findings.hidden.add(str(prim.GetPath()))
        elif prim.IsInstance():
            # Whether other units are animated must not decide what this one writes.
            self._context.findings.is_animated |= self._any_part_varies(prim.GetPrototype())
            if self._stage.is_animated and (self._of_instance(prim).varies or is_animated(self._context, prim, scope)):
                self._write(prim, self._with_box(self._of_instance(prim), prim.GetPrototype()))
        elif self._stage.is_animated and _is_seen(prim) and is_animated(self._context, prim, scope):
            self._write(prim, self._with_box(self._contents_of([prim]), prim))

    def add_hidden(self) -> None:
        verdicts: dict[tuple[Sdf.Path, Sdf.Specifier], bool] = {}  # Siblings share theirs.
        for prim in prims_under(self._stage, self._context.findings.hidden, self):
            path = prim.GetPath()
            if prim.IsA(UsdGeom.Camera) and is_of_the_world(prim):
                self._add_camera(path, UsdGeom.Imageable(prim).ComputePurpose() in self._settings.purposes)
            if loads_as_instance(prim) and not prim.IsA(UsdGeom.PointInstancer):
                contents = self._of_hidden_instance(prim)
            elif prim.IsA(UsdGeom.PointInstancer):
                contents = self._of_hidden(path)
            else:
                contents = self._with_box(self._contents_of([prim]), prim)
            self._context.findings.has_lighting |= contents.has_lighting
            if self._stage.is_animated and (contents.parts or contents.lights):
                if (kin := (path.GetParentPath(), self._at(path).GetSpecifier())) not in verdicts:
                    verdicts = {kin: is_of_the_world(self._at(path))}
                if verdicts[kin]:
                    self._write(self._at(path), contents)
                    if contents.lights and loads_as_instance(self._at(path)):
                        self.unseen_holders.add(str(path))

    def enters(self, unloaded: Usd.Prim) -> bool:
        self._recording = None  # Of nested payloads, only the innermost are recorded.
        if any("{" in choice for choice in self._context.request.variants) or not (key := key_of_payload(unloaded)):
            return True
        if asset := self._assets.get(key):
            self._write_copy(unloaded.GetPath(), asset)
            return False
        if key in self._assets:
            self._recording = key, StillAsset(unloaded)
        self._assets[key] = None
        return True

    def leaves(self, path: Sdf.Path) -> None:
        if self._recording and self._recording[1].root == path:
            key, asset = self._recording
            asset.finish(self._at(path))
            if asset.is_sound and is_of_the_world(self._at(path)):
                self._assets[key] = asset
        self._recording = None

    def passes(self, never_shown: Usd.Prim) -> None:
        if not never_shown.IsA(UsdShade.NodeGraph) and (camera := first_camera_under(never_shown)) and is_of_the_world(never_shown):
            self._add_camera(camera.GetPath(), False)

    def _of_hidden_instance(self, prim: Usd.Prim) -> Contents:
        """It adds its cameras. Of the copies that are not loaded, the first stands for all."""
        path, key = prim.GetPath(), (asset_in(prim), UsdGeom.Imageable(prim).ComputePurpose())
        if key not in self._hidden_assets or prim.IsLoaded():
            self._hidden_assets[key] = self._of_hidden(path), self._instanced.firsts_in(self._at(path))
        contents, cameras = self._hidden_assets[key]
        if cameras and is_of_the_world(self._at(path)):
            for is_drawn, camera in cameras.items():
                self._add_camera(camera.MakeAbsolutePath(path), is_drawn)
        return contents

    def _write_copy(self, path: Sdf.Path, asset: StillAsset) -> None:
        root = self._stage.peek_at(path) if asset.places_itself else self._at(path)
        if self._stage.is_animated and may_show(root) and is_of_the_world(root):
            for camera, is_drawn in asset.cameras.items():
                self._add_camera(camera.ReplacePrefix(asset.root, path), is_drawn)
            to_world = self._boxes.to_world(root)
            self._write_entry(asset.entry_at(str(path)), NOTHING if to_world is None else asset.corners_at(to_world))
        self._stage.finish(path)

    def _add_camera(self, path: Sdf.Path, is_drawn: bool) -> None:
        (self.cameras if is_drawn else self._context.findings.spare_cameras).add(str(path))
        if self._recording and path.HasPrefix(self._recording[1].root):
            self._recording[1].cameras[path] = is_drawn

    def _at(self, path: Sdf.Path) -> Usd.Prim:
        return self._stage.usd.GetPrimAtPath(path)

    def _any_part_varies(self, prototype: Usd.Prim) -> bool:
        if (root := prototype.GetPath()) not in self._varying:
            self._varying[root] = any(map(_varies, _showing_under(prototype)))
        return self._varying[root]

    def _has_changing_prototypes(self, instancer: Usd.Prim) -> bool:
        roots = filter(None, map(self._at, UsdGeom.PointInstancer(instancer).GetPrototypesRel().GetForwardedTargets()))
        return any(prim.HasPayload() or _varies(prim) for root in roots for prim in distinct_prims(root))

    def _of_hidden(self, path: Sdf.Path) -> Contents:
        roots = filter(None, map(self._at, peek_at_whole(self._stage, path)))
        prim = self._at(path)
        if prim.IsInstance() and not prim.IsA(UsdGeom.PointInstancer):
            return self._with_box(self._of_instance(prim), prim.GetPrototype())
        prims = [inner for root in roots for inner in _showing_under(root)]
        contents = self._contents_of(prims, _never_placed_by(prim))
        contents.parts |= _parts_among(prims, path) if contents.parts else set()
        return self._with_box(contents, prim) if self._stage.is_animated else contents

    def _of_instance(self, instance: Usd.Prim) -> Contents:
        if (root := instance.GetPrototype().GetPath()) not in self._prototypes:
            prims = list(_showing_under(instance.GetPrototype()))
            found = self._prototypes[root] = self._contents_of(prims)
            found.varies = self._any_part_varies(instance.GetPrototype())
            found.lights = {(path.removeprefix(str(root)), group, is_nested) for path, group, is_nested in found.lights}
            found.parts |= _parts_among(prims, root) if found.parts else set()
        return self._prototypes[root]

    def _contents_of(self, prims: Iterable[Usd.Prim], unplaced: frozenset[Sdf.Path] = frozenset()) -> Contents:
        contents = Contents()
        for prim in filter(_is_seen, prims):
            if UsdGeom.Imageable(prim).ComputePurpose() not in self._settings.purposes:
                continue
            if prim.IsA(UsdGeom.Gprim):
                contents.parts.add("")
                owners = prim, *filter(UsdGeom.Subset, prim.GetChildren())
                is_placed = not unplaced or unplaced.isdisjoint(prim.GetPath().GetPrefixes())
                contents.materials.update(self._material_of(one, contents if is_placed else None) for one in owners)
            if is_light(prim) and not prim.IsA(UsdLux.PortalLight):
                contents.has_lighting = True
                # A mesh light with no group may be baked as a glow, which no change of `lights` reaches.
                groups = (group for group in _groups_of(prim) if group or not prim.IsA(UsdGeom.Gprim) or is_of_the_shot(self._context, prim))
                contents.lights.update((str(prim.GetPath()), group, _is_nested(prim)) for group in groups)
        return contents

    def _material_of(self, prim: Usd.Prim, lit: Contents | None = None) -> str:
        """Its name. If it is a lamp, that is noted in `lit`."""
        material, _ = bound_material(prim, self._settings.binding_purposes)
        if not material:
            return str(name_of(prim)) if prim.IsA(UsdVol.Volume) else "default"
        if lit:
            if (glow := self._glows.get(material.GetPath())) is None:
                glow = Contents(has_lamp=is_ever_a_lamp(material.GetPrim()), may_glow=may_glow(material.GetPrim()))
                self._glows[material.GetPath()] = glow
                self._write_glow_times(brightest_times(material.GetPrim()) if glow.may_glow else ())
            lit.has_lamp |= self._shows_a_lamp(prim, glow)
            lit.may_glow |= glow.may_glow
        return str(name_of(material))

    def _shows_a_lamp(self, prim: Usd.Prim, contents: Contents) -> bool:
        """If the prim's glow may come and go with it, this also writes when to measure that."""
        if not contents.may_glow or self._context.findings.has_lighting or not ever_has_size(prim):
            return False
        self._write_glow_times(largest_times(prim) | self._boxes.times_of_showing(prim))
        return contents.has_lamp

    def _write_glow_times(self, times: Iterable[float]) -> None:
        for time in sorted(set(times) - self._glow_times):
            self._glow_times.add(time)
            self._context.stream.write("glow", frame=time)

    def _with_box(self, contents: Contents, prim: Usd.Prim) -> Contents:
        if contents.box is None and contents.parts:
            contents.box = self._boxes.within(prim)
        return contents

    def _write(self, prim: Usd.Prim, contents: Contents) -> None:
        path = str(prim.GetPath())
        self._context.findings.is_fickle |= contents.may_glow  # Each time of a glow is written only once.
        self._context.findings.has_lamp |= self._shows_a_lamp(prim, contents)
        if prim.IsA(UsdGeom.PointInstancer):
            lights = [(name, f"{path}#", group) for name, group, _ in contents.lights]
        elif loads_as_instance(prim):
            lights = [(path + name, f"{path}#{'' if is_nested else name}", group) for name, group, is_nested in contents.lights]
        else:
            lights = [(name, "", group) for name, group, _ in contents.lights]
        places_others = contents.parts and not prim.IsA(UsdGeom.Gprim)
        materials = contents.materials | ({self._material_of(prim)} - {"default"} if places_others else set())
        entry, box = Entry([path + part for part in contents.parts], materials, lights), NOTHING if contents.box is None else contents.box
        if any(is_nested for _, _, is_nested in contents.lights):
            self.unseen_holders.add(path)
        if self._recording and prim.GetPath().HasPrefix(self._recording[1].root):
            self._recording[1].add(prim, entry, box)
        self._write_entry(entry, self._boxes.placed(prim, box))

    def _write_entry(self, entry: Entry, corners: Points) -> None:
        names = {key: sorted(values) for key, values in vars(entry).items()}
        self._context.stream.write("roster", **names, corners=corners)
        self._stage.forget_complaints()


def _is_seen(prim: Usd.Prim) -> bool:
    return bool(prim.IsA(UsdGeom.Gprim) or prim.HasAPI(UsdLux.LightAPI))


def _never_placed_by(prim: Usd.Prim) -> frozenset[Sdf.Path]:
    """The idle prototypes of a point instancer whose choice of them never changes."""
    if not (instancer := UsdGeom.PointInstancer(prim)) or (indices := instancer.GetProtoIndicesAttr()).ValueMightBeTimeVarying():
        return frozenset()
    roots = instancer.GetPrototypesRel().GetForwardedTargets()
    used = set(numpy.unique(numpy.asarray(indices.Get(0))).tolist())
    return frozenset(roots) - {root for number, root in enumerate(roots) if number in used}


def _parts_among(prims: Iterable[Usd.Prim], root: Sdf.Path) -> set[str]:
    """As in `Contents`, of those that have a visibility of their own."""
    paths: list[Sdf.Path] = []
    tags: dict[Sdf.Path, list[str]] = {}  # Of the point instancers among those.
    firsts: dict[Usd.Prim, tuple[Sdf.Path, int]] = {}  # By prototype, the one instance that is entered, and where its parts start.
    for prim in prims:
        if NAMES.keys() & prim.GetAuthoredPropertyNames():
            paths.append(prim.GetPath())
            if prim.IsA(UsdGeom.PointInstancer) and (own := lasting_tags(prim)):
                tags[prim.GetPath()] = own
        if prim.IsInstance() and len(paths) < MOST_OBJECTS:
            first, index = firsts.setdefault(prim.GetPrototype(), (prim.GetPath(), len(paths)))
            for path in map(paths.__getitem__, range(index, len(paths))):
                if not path.HasPrefix(first):
                    break
                paths.append(path.ReplacePrefix(first, prim.GetPath()))
                if path in tags:
                    tags[paths[-1]] = tags[path]
    parts = {str(path).removeprefix(str(root)) if path.HasPrefix(root) else str(path) for path in paths}
    for path in paths if tags else ():
        # What an instancer places from elsewhere is named by its whole path.
        for instancer in filter(tags.__contains__, path.GetPrefixes() if path.HasPrefix(root) else [root]):
            start, end = str(instancer).removeprefix(str(root)), str(path).removeprefix(str(instancer)) if path.HasPrefix(root) else str(path)
            parts.update(start + tag + end for tag in tags[instancer])
    return parts


def _is_nested(prim: Usd.Prim) -> bool:
    above = map(prim.GetStage().GetPrimAtPath, prim.GetPath().GetPrefixes())
    return bool(prim.IsInstanceProxy() or (prim.IsInPrototype() and any(one.IsA(UsdGeom.PointInstancer) for one in above)))


def _varies(prim: Usd.Prim) -> bool:
    return any(map(Usd.Attribute.ValueMightBeTimeVarying, prim.GetAuthoredAttributes()))


def _showing_under(root: Usd.Prim) -> Iterator[Usd.Prim]:
    hidden = None
    for prim in distinct_prims(root):
        if not (hidden and prim.GetPath().HasPrefix(hidden)):
            hidden = None if may_show(prim) else prim.GetPath()
        if not hidden:
            yield prim


def _groups_of(light: Usd.Prim) -> set[str]:
    """Those that it is in at any time."""
    for attribute in filter(None, map(light.GetAttribute, GROUP_ATTRIBUTES)):
        values = filter(None, map(attribute.Get, attribute.GetTimeSamples() or [0]))
        if groups := {group_name(str(value[0] if attribute.GetTypeName().isArray else value)) for value in values}:
            return groups
    return {""}
