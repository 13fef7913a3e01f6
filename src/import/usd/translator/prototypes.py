"""Divides what a stage shows into the world and prototypes, and finds the items of each."""

import contextlib
import dataclasses
import functools
import hashlib
from collections.abc import Iterable

import numpy
from pxr import Sdf, Usd, UsdGeom, UsdLux, UsdSkel

from composition.applied_schemas import refuse_applied_schemas
from composition.bindings import CollectionReach
from composition.detail import Detail
from composition.identity import Identities
from composition.particular import ParticularRoots
from composition.prim_types import kind_of_refusal, loses_transform, may_draw, type_of
from composition.targets import load_bindings, load_inherited_bindings
from composition.traversal import Scope, inherit, is_projective
from controls.subjects import check_gprim, check_instancer, check_light, with_blur_as_asked
from controls.unread import traits_of
from geometry.instance_tables import fit_a_table, write_tables
from geometry.instancers import MOST_VARIATIONS, PointInstancer
from geometry.meshes import shown_subsets
from geometry.movers import change_of_form, shutter_of
from geometry.points import lacks_its_skeleton, points_of, rig_of, rigid_pose
from geometry.primvars import lacks
from geometry.shapes import FLAT_SHAPES, SEGMENTS, SHAPES
from geometry.spheres import read_spheres
from geometry.volumes import Volume
from item_writer import ItemWriter
from items import IN_PLACE, Copies, Surface, judging, within
from shading.color_spaces import inherited_space
from shading.looks import Looks
from shot.light_motion import own_stretch
from shot.lights import read_light, require_few_lights
from shot.visibility import SHADOW_MATTE, Visibility, alike_instances
from space import Space
from stream import StageError, blaming, digest

DEEPEST_NESTING = 32  # As in ../prototypes.h. USD takes minutes to walk a few hundred levels.
# What an instance may give to the geometry of its prototype, besides texture coordinates.
SHAPING_PRIMVARS = ("widths", "normals", "skel:jointIndices", "skel:jointWeights", "skel:geomBindTransform")


class SceneWriter(ItemWriter):
    """Ferry's prototypes hold their materials. So one of USD's becomes a prototype for each way in which its
    instances bind materials, or set primvars that those read."""

    def __init__(self, context, traversal, binding_purposes):
        super().__init__(context)
        self._traversal = traversal
        self._looks = Looks(context, self._primvars, binding_purposes)
        self._prototypes = {}  # By key.
        self._found_in_writing = {}  # By key.
        self._last_read = {}  # By identity and inherited binding.
        self._known = {}  # By those, and the values of the primvars that it read. Each comes with its findings.
        self._identities = Identities(context.stage)
        self._collections = CollectionReach()
        self._particular = ParticularRoots(context.stage, context.time, self._collections)

    def add_to_world(self, prim, scope):
        for item in self._items_of(prim, scope):
            self._write(item, self.world)

    def forget_fickle_looks(self) -> None:
        self._looks.forget_the_fickle()

    def _items_of(self, prim, scope):
        """Writes the materials and prototypes that a prim needs, and returns what it adds to its space."""
        with blaming(prim.GetPath()):
            items = []
            if self._traversal.draws(prim, scope):
                with judging(self._context, prim, scope.visibility.hides_from_all):
                    items += map(self._as_catcher, self._checked_items(prim, self._posed(prim, scope)))
            if prim.IsInstance() and not prim.IsA(UsdGeom.PointInstancer):
                items += [Copies(prim, *piece) for piece in self._native_prototype(prim, scope).pieces(scope)]
        if items and is_projective(scope.transform):
            self._context.cannot_read(prim, "a projective transform cannot be applied")
            return []
        if items and scope.is_reset:
            self._particular.add_reset(scope)
        return items

    def _as_catcher(self, item: Surface | Copies) -> Surface | Copies:
        """It is a shadow catcher if its material says so."""
        catching = {look.catches_shadows for look in item.looks}
        if len(catching) > 1:
            self._context.unsupported(item.prim, "visibility", "only some of its faces have a shadow_matte, so it is drawn as any object")
        if catching != {True}:
            return item
        visibility = item.scope.visibility.given({SHADOW_MATTE: True}, item.prim.GetPath())
        return dataclasses.replace(item, scope=item.scope.but(visibility=visibility))

    def _posed(self, prim, scope):
        """The scope of a prim that a skeleton moves as a whole."""
        if not (rig := rig_of(self._context, prim, scope)):
            if lacks_its_skeleton(prim, scope):
                self._context.unsupported(prim, "geometry", "its skeleton is missing or unsound, so it is not posed")
            return scope
        skeleton = rig[0].GetPath()
        self._particular.add(*(root for root, _ in scope.prototypes if not skeleton.HasPrefix(root)))
        if prim.IsA(UsdGeom.PointBased):
            return scope
        motion = change_of_form(self._context, prim, scope, lambda at: rigid_pose(at, prim, *rig))
        return scope.after(rigid_pose(self._context, prim, *rig), motion)

    def _checked_items(self, prim: Usd.Prim, scope: Scope) -> Iterable[Surface | Copies]:
        """A prim's own, with a refusal of each control that played no part in them."""
        if prim.IsA(UsdGeom.PointInstancer):
            check_instancer(self._context, prim, scope)
            return self._own_items(prim, scope)
        has_controls = bool(scope.controls or scope.visibility.values)
        if has_controls:
            scope = with_blur_as_asked(self._context, prim, scope)
        with self._context.recording() if has_controls else contextlib.nullcontext(set()) as read:
            items = list(self._own_items(prim, scope))
        if has_controls and any(light.luminance.any() for item in items if isinstance(item, Copies) for light, _ in item.prototype.lights):
            check_light(self._context, prim, scope, read)
        elif items:
            check_gprim(self._context, prim, scope, [look for item in items for look in item.looks], read)
        return items

    def _own_items(self, prim, scope):
        context, kind = self._context, type_of(prim)
        refuse_applied_schemas(context, prim)
        for subset in [child for child in prim.GetChildren() if child.GetTypeName() == "GeomSubset"]:  # They may make it count as animated.
            context.stage.load(context.stage.with_loans(subset))
        if kind in ("Mesh", "BasisCurves"):
            looks = [self._looks.of(prim, scope, subset) for subset in shown_subsets(context, prim)]
            yield Surface(prim, scope, looks)
        elif kind in SHAPES:
            yield Surface(prim, scope, [self._looks.of(prim, scope, may_vary=kind in FLAT_SHAPES)])
        elif kind in ("Sphere", "Points"):
            yield from self._spheres_of(prim, scope)
        elif kind == "Volume":
            yield from self._volumes_of(prim, scope)
        elif kind == "PointInstancer":
            yield from self._instances_of(prim, scope)
        elif loses_transform(prim):
            context.cannot_read(prim, f"the transform of a prim of the unknown type {kind} cannot be applied")
        elif may_draw(prim):
            context.cannot_read(prim, f"a prim of the type {kind} cannot be rendered", kind_of_refusal(prim))
        elif prim.HasAPI(UsdLux.LightAPI) and (light := read_light(context, prim, scope)):
            yield Copies(prim, scope, Space("", lights=[(light, IN_PLACE)]), [own_stretch(context, prim, scope, light)])

    def _spheres_of(self, prim, scope):
        look = self._looks.of(prim, scope, may_vary=prim.IsA(UsdGeom.Points))
        spheres = read_spheres(self._context, self._primvars, prim, scope, look)
        if not look.light and spheres.variations() is None and (numbered := self._numbered_spheres(prim, scope, look, spheres)):
            yield from numbered
            return
        if (variations := None if look.light else spheres.variations()) is None:
            if spheres.segments < SEGMENTS:
                text = "so many points differ in uv, or in size under a displacement, that their spheres are coarser"
                self._context.unsupported(prim, "geometry", text)
            if look.reads_object_space and prim.IsA(UsdGeom.Points):
                text = "its points cannot be instances, so a network finds them all in the one object space of the prim"
                self._context.unsupported(prim, "shading-networks", text)
            yield Surface(prim, scope, [look])
        for alike in variations or ():
            yield self._copies_of_sphere(prim, scope, look, alike)

    def _copies_of_sphere(self, prim, scope, look, alike, first_number=None):
        key = digest("sphere", look.key, *alike.traits)
        self._context.findings.shared.add(key)
        if key not in self._prototypes:
            self._prototypes[key] = Space(key, has_geometry=True)
            self._stream.write("mesh", place="a sphere", into=key, materials=[look.key], **alike.prototype())
        return Copies(prim, scope, self._prototypes[key], alike.transforms(bool(scope.motion)), first_number=first_number, looks=(look,))

    def _numbered_spheres(self, prim, scope, look, spheres):
        """Points that differ only in primvars are instances of one sphere, with a table. It is None for any others."""
        names = {name for slot in look.slots.direct + look.slots.tabled if not isinstance(slot, str) for name, _ in slot}
        columns = {name: self._primvars.find(prim, name, scope).flattened().values for name in names}
        if look.is_displaced or look.cuts_by_primvars or not fit_a_table(columns) or any(len(rows) != len(spheres.centres) for rows in columns.values()):
            return None
        copies = []
        for members, primvars in write_tables(self._context, prim, numpy.arange(len(spheres.centres)), columns):
            inner = _given(scope, Sdf.Path.emptyPath, primvars)
            look = self._looks.of(prim, inner)
            variations = read_spheres(self._context, self._primvars, prim, inner, look).some(members).variations()
            if len(variations or ()) != 1:
                return None
            copies.append(self._copies_of_sphere(prim, scope, look, *variations, first_number=0))
        return copies

    def _volumes_of(self, prim: Usd.Prim, scope: Scope) -> Iterable[Copies]:
        volume = Volume(self._context, self._traversal, self._primvars, prim, scope)
        for key, placed, records in volume.parts(self._looks.binding_of(prim)[0]):
            self._context.findings.shared.add(key)
            if key not in self._prototypes:
                self._prototypes[key] = Space(key, has_geometry=bool(records))
                for record in records:
                    self._stream.write("volume", place=str(prim.GetPath()), into=key, **record)
            yield Copies(prim, placed, self._prototypes[key])

    def _native_prototype(self, instance, scope):
        identity = self._identities.of(instance)
        placements = (*scope.placements, scope)
        scope = scope.but(placements=placements, visibility=scope.visibility.for_prototype())
        return self._prototype(instance, identity, scope, self._traversal.under)

    def _instances_of(self, prim, scope):
        instancers = functools.cache(lambda scale: PointInstancer(self._context, self._primvars, prim, scope.but(blur_scale=scale)))
        instancer = instancers(scope.blur_scale)
        for index, path in enumerate(instancer.prototypes):
            members = instancer.members_of(index)
            if not len(members):
                self._context.findings.hidden.add(str(path))
                if any(prim.GetAttribute(name).ValueMightBeTimeVarying() for name in ("protoIndices", "invisibleIds", "ids")):
                    self._context.findings.passed_by.paths.append(str(path))
                continue

            yield from self._copies_of(prim, scope, instancers, path, members)

    def _copies_of(self, prim, scope, instancers, path, members):
        """Of one of a point instancer's prototypes. It is copied for each few values of the primvars that it reads, or else those go in a table.
        `instancers` gives the instancer for a scale of its blur."""
        instancer = instancers(scope.blur_scale)

        def prototype_for(primvars, scope=scope):
            return self._point_prototype(prim.GetPath(), path, _given(scope, path, primvars))

        def tabled(columns):
            in_order = numpy.concatenate([alike for _, _, alike in alike_instances(self._context, prim, members)])
            return [(some, instancer.primvars_of(some[0]) | own) for some, own in write_tables(self._context, prim, in_order, columns)]

        # Which primvars a material reads may depend on their values.
        names, read, prototypes = None, frozenset(), []
        while read != names:
            names = read
            groups, is_exact = instancer.variations(members, names)
            is_taken = any(given.table for _, given in scope.instance_primvars.values()) or any(one.has_numbers for one in prototypes)
            has_table = not is_exact and not is_taken and fit_a_table(instancer.varying(names))
            groups = tabled(instancer.varying(names)) if has_table else [(group, instancer.primvars_of(group[0])) for group in groups]
            prototypes = [prototype_for(primvars) for _, primvars in groups]
            read = names.union(*(prototype.primvars for prototype in prototypes))
        if not is_exact and not has_table:
            text = f"its instances' primvars are rounded to {MOST_VARIATIONS} values for each prototype"
            self._context.unsupported(prim, "primvars", text)
        if instancer.misfits & names:
            self._context.cannot_read(prim, "a primvar that is read does not fit its instances", "primvars")
        for (group, primvars), prototype in zip(groups, prototypes):
            for tag, given, alike in alike_instances(self._context, prim, group):
                own = dataclasses.replace(scope, visibility=scope.visibility.given(given, prim.GetPath()))
                shown = prototype_for(primvars, own) if given and any(piece.lights for _, piece in prototype.pieces(scope)) else prototype
                first_number = int((group == alike[0]).argmax()) if has_table else None
                for keyed, piece in shown.pieces(own):
                    transforms = instancers(keyed.blur_scale).transforms_of(alike)
                    yield Copies(prim, keyed, piece, transforms, tag, within(path, prim.GetPath()), first_number, root=path)

    def _point_prototype(self, instancer, path, scope):
        root = self._context.stage.find(path, needed_by=instancer)
        if not root or not (root.HasDefiningSpecifier() or root.GetTypeName() or root.GetAllChildren()):
            raise StageError(f"{instancer}: its prototype {path} does not exist")
        if any(path == outer for outer, _ in scope.prototypes):
            raise StageError(f"{instancer}: its prototype {path} contains it")
        # Under an instance, it must be the same prototype whichever instance that is.
        names = [
            (identity, str(path.MakeRelativePath(outer)))
            for outer, identity in scope.prototypes
            if path.HasPrefix(outer)
        ]
        identity = digest(names[-1] if names else str(path))
        if not root.IsActive():
            return Space(identity)
        stage = self._context.stage
        root = stage.load_whole(root)
        binds_collections = load_inherited_bindings(stage, root) | load_bindings(stage, root)
        above, controls = Visibility(), scope.controls
        for ancestor in path.GetPrefixes()[:-1]:
            if not instancer.HasPrefix(ancestor):
                above, controls = inherit(self._context, stage.usd.GetPrimAtPath(ancestor), above, controls)
        scope = dataclasses.replace(
            scope,
            binds_collections=scope.binds_collections or binds_collections,
            placements=(),
            visibility=scope.visibility.for_prototype().given(above.values, path),
            controls=controls,
        )
        return self._prototype(root, identity, scope, self._traversal.at)

    def _traits_of(self, root, identity, scope):
        """What a prototype takes from its instance, besides primvars."""
        material, rank = self._looks.binding_of(root)
        binding = UsdSkel.BindingAPI(root)
        rig = (binding.GetInheritedSkeleton().GetPrim(), binding.GetInheritedAnimationSource())
        paths = [prim and prim.GetPath() for prim in (material, *rig)]
        within = root.GetPath()
        paths = [path.MakeRelativePath(within) if path and path.HasPrefix(within) else path for path in paths]
        space = inherited_space(root)[1]
        purposes = scope.purpose, scope.hidden_purposes, scope.blur_scale, scope.detail
        visibility = frozenset(scope.visibility.outer.items()), frozenset(scope.visibility.values.items()), traits_of(scope.controls)
        return identity, purposes, visibility, rank, space, bool(scope.skeletons), *(path or None for path in paths)

    def _prototype(self, root, identity, scope, walk):
        """Its key is made from all that is in it. Its traits and primvars only save reading it again."""
        if len(scope.prototypes) > DEEPEST_NESTING:
            raise ValueError(f"instances are nested more than {DEEPEST_NESTING} deep")
        # A collection can bind a material to any prim of any one instance.
        reach = self._collections.within(root) if scope.binds_collections else ()
        if reach is None:
            self._particular.add(root.GetPath())
        traits = self._traits_of(root, identity, scope), reach
        notebook = self._context.stage.notebook

        def values_of(entries):
            found = (self._primvars.find_again(root, entry, scope) for entry in sorted(entries))
            return digest([primvar and (primvar.table or primvar.values[0]) for primvar in found])

        if (entries := self._last_read.get(traits)) is not None:
            if known := self._known.get((traits, entries, values_of(entries))):
                notebook.recall(known[1])
                return known[0]
        with notebook.apart() as findings:
            prototype, log = self._read_prototype(root, identity, scope, walk, values_of)
        if root.GetPath() not in self._particular:
            entries = self._last_read[traits] = frozenset(log)
            self._known[traits, entries, values_of(entries)] = prototype, findings
        elif root.IsInstance():
            self._particular.require_few_copies(root, identity, scope)
        return prototype

    def _read_prototype(self, root, identity, scope, walk, values_of):
        """Returns the prototype, and the log of the primvars that it read."""
        inner = dataclasses.replace(
            scope,
            transform=numpy.identity(4),
            motion=None,
            travels=False,
            blinks=False,
            is_reset=False,
            prototypes=(*scope.prototypes, (root.GetPath(), identity)),
            bases=(*scope.bases, root.GetPath() if scope.placements else root.GetPath().GetParentPath()),
        )
        with self._primvars.logging() as log:
            items = [item for found in walk(root, inner) for item in self._items_of(*found)]
            shaping = values_of({(name, False) for name in SHAPING_PRIMVARS} | _uv_sets_of(items))
        signatures = list(map(self._signature_of, items))
        key = digest(identity, scope.purpose, shaping, [shown for shown, _ in signatures], *sorted(scope.hidden_purposes))
        if scope.blur_scale != 1:
            key = digest(key, scope.blur_scale)
        if scope.detail != Detail():
            key = digest(key, scope.detail.mode, scope.detail.index, sorted(scope.detail.left_out))
        if differences := [*sorted(map(str, scope.visibility.values.items())), *_links_in(items, inner)]:
            key = digest(key, differences)
        if any(drift for _, drift in signatures):
            key = f"{key}+{digest([drift for _, drift in signatures])}"
        if key not in self._prototypes:
            require_few_lights(sum(len(item.prototype.lights) for item in items if isinstance(item, Copies)))
            instance = root.GetPath() if scope.placements else None
            space = self._prototypes[key] = Space(key, instance=instance, root=root.GetPath(), is_asset=True)
            with self._context.stage.notebook.apart() as self._found_in_writing[key]:
                for item in items:
                    scale = item.scope.blur_scale
                    self._write(item, space if scale == scope.blur_scale else space.blurred_by(scale))
            space.has_numbers |= any(piece.has_numbers for piece in space.blurs.values())
        self._context.stage.notebook.recall(self._found_in_writing[key])
        if any(light.filters.reach_out for _, piece in self._prototypes[key].pieces(scope) for light, _ in piece.lights):
            self._particular.add(root.GetPath())
        self._prototypes[key].primvars |= {name for name, is_for_material in log if is_for_material}
        return self._prototypes[key], log

    def _signature_of(self, item):
        """That of all that shows, and that of what serves only motion vectors."""
        if isinstance(item, Surface):
            shown, drift = [look.signature for look in item.looks], []
        else:
            name, *drift = item.prototype.key.split("+")
            shown = name or [light.signature for light, _ in item.prototype.lights]
        context, prim, scope = self._context, item.prim, item.scope

        def pose_at(at):
            return hashlib.blake2b(points_of(at, prim, scope).tobytes()).hexdigest()

        def times_for(motion):
            shutter = shutter_of(context, scope)
            return shutter.telling_times(motion.corners) if scope.skeletons or scope.is_reset else shutter.times(1)

        with blaming(prim.GetPath()):
            is_posed = prim.IsA(UsdGeom.PointBased) and rig_of(context, prim, scope)
            motions = filter(None, (scope.motion, is_posed and change_of_form(context, prim, scope, pose_at)))
            later = [motion.at(time) for motion in motions for time in times_for(motion)]
            still = shown, scope.transform, pose_at(context) if is_posed else None
            return (still, drift + later) if later and context.shutter().drifts else ((*still, *later), drift)


def _links_in(items: list[Surface | Copies], scope: Scope) -> list[str]:
    """Of a prototype's own lights. An instance can change them through a collection on its root."""
    lights = [look.light for item in items for look in item.looks if look.light]
    lights += [light for item in items if isinstance(item, Copies) and not item.prototype.key for light, _ in item.prototype.lights]
    return [link.signature([root for root, _ in scope.prototypes]) for light in lights for link in light.links.values()]


def _given(scope, prototype: Sdf.Path, primvars: dict):
    """The scope within a prototype to which its instance gives those primvars."""
    return dataclasses.replace(scope, instance_primvars=scope.instance_primvars | {name: (prototype, one) for name, one in primvars.items()})


def _uv_sets_of(items):
    """As entries of a log of primvars. A point instancer may give a set to a prim that lacks it."""
    looks = ((item.prim, look) for item in items if isinstance(item, Surface) for look in item.looks)
    return {(name, lacks(prim, name)) for prim, look in looks for name in look.slots.direct + look.slots.tabled if isinstance(name, str)}
