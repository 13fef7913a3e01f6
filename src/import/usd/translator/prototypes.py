"""Divides what a stage shows into the world and prototypes, and writes both."""

import dataclasses

import numpy
from pxr import UsdGeom, UsdLux, UsdSkel

from composition.identity import identity_of
from composition.traversal import compose
from geometry.curves import read_curves
from geometry.instancers import MOST_VARIATIONS, PointInstancer, sphere_transforms
from geometry.meshes import read_mesh, subsets_of
from geometry.primvars import Primvars
from geometry.shapes import SHAPES, read_shape, unit_sphere
from shading.looks import Looks
from shot.lights import read_light
from stream import StageError, blaming, digest

INSTANCES_A_RECORD = 1 << 12


@dataclasses.dataclass
class Space:
    """The world, whose key is None, or a prototype."""

    key: str | None
    has_geometry: bool = False
    lights: list = dataclasses.field(default_factory=list)  # Each is a light and its transform.
    primvars: frozenset = frozenset()  # The names of those on which its materials depend.


@dataclasses.dataclass
class Surface:
    """A prim that is to be written as a mesh or as curves."""

    prim: object
    scope: object
    looks: list


@dataclasses.dataclass
class Copies:
    """Instances of a prototype, which a prim places by `transforms` and then by its scope's."""

    prim: object
    scope: object
    prototype: Space
    transforms: numpy.ndarray


class SceneWriter:
    """Ferry's prototypes hold their materials. So one of USD's becomes a prototype for each way in which its
    instances bind materials, or set primvars that those read."""

    def __init__(self, context, traversal, binding_purpose):
        self._context = context
        self._stream = context.stream
        self._traversal = traversal
        self._primvars = Primvars(context)
        self._looks = Looks(context, self._primvars, binding_purpose)
        self._prototypes = {}  # By key.
        self._last_read = {}  # By identity and inherited binding.
        self._known = {}  # By those, and the values of the primvars that it read.
        self._identities = {}
        self.world = Space(None)
        self.objects = []  # The paths of the world's prims that draw something.

    @property
    def material_overrides(self):
        return list(self._looks.overrides.values())

    def add_to_world(self, prim, scope):
        drew = [self._write(item, self.world) for item in self._items_of(prim, scope)]
        if any(drew):
            self.objects.append(str(prim.GetPath()))

    def _items_of(self, prim, scope):
        """Writes the materials and prototypes that a prim needs, and returns what it adds to its space."""
        with blaming(prim.GetPath()):
            items = list(self._own_items(prim, scope))
            if prim.IsInstance() and not prim.IsA(UsdGeom.PointInstancer):
                prototype = self._native_prototype(prim, scope)
                items.append(Copies(prim, scope, prototype, numpy.identity(4)[None]))
        if items and scope.is_moving:
            self._context.note_motion(prim)
        return items

    def _own_items(self, prim, scope):
        kind = prim.GetTypeName()
        if kind in ("Mesh", "BasisCurves"):
            looks = [self._looks.of(prim, scope, subset) for subset in [None, *subsets_of(prim)]]
            yield Surface(prim, scope, looks)
        elif kind in SHAPES:
            yield Surface(prim, scope, [self._looks.of(prim, scope, may_vary=False)])
        elif kind in ("Sphere", "Points"):
            transforms = sphere_transforms(self._context, self._primvars, prim, scope)
            yield Copies(prim, scope, self._sphere(self._looks.of(prim, scope, may_vary=False)), transforms)
        elif kind == "PointInstancer":
            yield from self._instances_of(prim, scope)
        elif kind == "Volume":
            self._context.warn(prim, "volumes cannot be rendered, and are left out")
        elif prim.IsA(UsdGeom.Gprim) or kind == "GenerativeProcedural":
            self._context.warn(prim, f"prims of the type {kind} cannot be rendered, and are left out")
        elif prim.HasAPI(UsdLux.LightAPI) and (light := read_light(self._context, prim)):
            yield Copies(prim, scope, Space("", lights=[(light, numpy.identity(4))]), numpy.identity(4)[None])

    def _sphere(self, look):
        key = digest("sphere", look.key)
        if key not in self._prototypes:
            self._prototypes[key] = Space(key, has_geometry=True)
            self._stream.write("mesh", place="a sphere", into=key, materials=[look.key], **unit_sphere())
        return self._prototypes[key]

    def _native_prototype(self, instance, scope):
        shared = instance.GetPrototype().GetPath()
        if shared not in self._identities:
            self._identities[shared] = identity_of(self._context, instance)
        identity = self._identities[shared]
        if scope.skeletons and (animation := UsdSkel.BindingAPI(instance).GetInheritedAnimationSource()):
            path = animation.GetPath()
            identity = digest(identity, str(path.ReplacePrefix(instance.GetPath(), "/")))
        return self._prototype(instance, identity, scope, self._traversal.under)

    def _instances_of(self, prim, scope):
        instancer = PointInstancer(self._context, self._primvars, prim)
        for index, path in enumerate(instancer.prototypes):
            members = instancer.members_of(index)
            if not len(members):
                continue

            def prototype_for(member):
                given = {name: (path, value) for name, value in instancer.primvars_of(member).items()}
                inner = dataclasses.replace(scope, instance_primvars=scope.instance_primvars | given)
                return self._point_prototype(prim.GetPath(), path, inner)

            groups, is_exact = instancer.variations(members, prototype_for(members[0]).primvars)
            if not is_exact:
                text = f"its instances' primvars are rounded to {MOST_VARIATIONS} values for each prototype"
                self._context.warn(prim, text)
            for group in groups:
                yield Copies(prim, scope, prototype_for(group[0]), instancer.transforms[group])

    def _point_prototype(self, instancer, path, scope):
        root = self._context.stage.find(path, needed_by=instancer)
        if not root:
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

        def walk(prim, inner):
            return self._traversal.at(prim, inner, must_be_defined=False)

        return self._prototype(self._context.stage.load_whole(root), identity, scope, walk)

    def _prototype(self, root, identity, scope, walk):
        material, strength = self._looks.binding_of(root)
        traits = (identity, material and material.GetPath(), strength, scope.purpose)

        def key_for(names):
            found = (self._primvars.find(root, name, scope) for name in sorted(names))
            return traits, names, digest([primvar and primvar.values[0] for primvar in found])

        # A collection can bind a material to any prim of any one instance.
        if traits in self._last_read and not scope.binds_collections:
            if known := self._known.get(key_for(self._last_read[traits])):
                return known
        inner = dataclasses.replace(
            scope,
            transform=numpy.identity(4),
            is_moving=False,
            prototypes=(*scope.prototypes, (root.GetPath(), identity)),
        )
        with self._primvars.logging() as names:
            items = [item for found in walk(root, inner) for item in self._items_of(*found)]
            # This is the one primvar that an instance can give to change the shape of its prototype.
            widths = self._primvars.find(root, "widths", scope)
        key = digest(identity, scope.purpose, widths and widths.values[0], list(map(_signature_of, items)))
        if key not in self._prototypes:
            self._prototypes[key] = Space(key, primvars=frozenset(names))
            for item in items:
                self._write(item, self._prototypes[key])
        self._last_read[traits] = frozenset(names)
        self._known[key_for(frozenset(names))] = self._prototypes[key]
        return self._prototypes[key]

    def _write(self, item, space):
        """Returns whether the item draws anything."""
        with blaming(item.prim.GetPath()):
            fields = {"place": str(item.prim.GetPath()), "into": space.key}
            if isinstance(item, Surface):
                drew = self._write_surface(item, fields)
            else:
                drew = self._write_copies(item, space, fields)
        space.has_geometry = space.has_geometry or drew
        return drew

    def _write_surface(self, surface, fields):
        kind = surface.prim.GetTypeName()
        if kind in SHAPES:
            geometry = read_shape(self._context, surface.prim)
        else:
            read = read_mesh if kind == "Mesh" else read_curves
            geometry = read(self._context, self._primvars, surface.prim, surface.scope, surface.looks)
        if geometry:
            self._stream.write(
                "curves" if kind == "BasisCurves" else "mesh",
                transform=surface.scope.transform[:, :3],
                materials=[look.key for look in surface.looks],
                **fields,
                **geometry,
            )
        return bool(geometry)

    def _write_copies(self, copies, space, fields):
        prototype = copies.prototype
        for first in range(0, len(copies.transforms), INSTANCES_A_RECORD):
            batch = copies.transforms[first : first + INSTANCES_A_RECORD]
            transforms = compose(batch, copies.scope.transform)
            if prototype.has_geometry:
                columns = transforms[..., :3]
                self._stream.write("instances", prototype=prototype.key, transforms=columns, **fields)
            for light, transform in prototype.lights:
                space.lights += [(light, placed) for placed in compose(transform, transforms)]
        return prototype.has_geometry and len(copies.transforms) > 0


def _signature_of(item):
    return [look.key for look in item.looks] if isinstance(item, Surface) else item.prototype.key
