"""Finds the material of a prim, and writes each different one once."""

import dataclasses
import json
from typing import Any

from pxr import Sdf, Usd, UsdGeom, UsdShade

from composition.bindings import bound_material
from composition.overrides import refuse_lost_inputs
from composition.prim_types import is_light
from composition.traversal import Scope
from controls.idle import BUMPED, DISPLACED, GLASS, SUBSURFACE, TEXTURED
from findings import Findings
from geometry.primvars import TEXT, Primvar
from shading import values
from shading.images import reads_beyond_edges
from shading.inputs import encode_inputs
from shading.library.geometry import DEFAULT_UV
from shading.network import Network
from shading.priorities import with_priority
from shading.programs.slots import Slots
from shading.programs.steps import within_limits
from shading.shadow_matte import CATCHES
from shading.surfaces import plain_surface
from shading.terminals import NODES, read_material
from shot.baked_layers import UV, outputs_for_layers
from shot.lamps import brightest_times, changes, ever_has_size, is_ever_a_lamp
from shot.mesh_lights import as_light
from stream import digest

DEFAULT_COLOR = 0.5
CLEAR = digest(None)


@dataclasses.dataclass(frozen=True)
class Absorber:
    """What claims a material's name. Copies that absorb alike are one."""

    label: str
    absorption: str  # A digest.


@dataclasses.dataclass(frozen=True)
class Look:
    """A material, as it is on one prim."""

    key: str  # Of its record.
    slots: Slots
    is_displaced: bool
    bounded_images: tuple = ()  # They should be black beyond their edges, and are clamped.
    reads_object_space: bool = False
    needs_prototype: bool = False
    cuts_by_primvars: bool = False  # Its cut-out reads one that varies, besides uv.
    light: object = None  # That of the shot which lies on the prim.
    has_subsurface: bool = False
    emits: bool = False
    subjects: frozenset[str] = frozenset()  # What it makes of a prim, for the controls of other renderers.
    catches_shadows: bool = False

    @property
    def signature(self):
        return self.key + (digest(self.light.signature) if self.light else "") + CATCHES * self.catches_shadows


class Looks:
    def __init__(self, context, primvars, binding_purposes):
        self._context = context
        self._primvars = primvars
        self._binding_purposes = binding_purposes
        self._primvars_read = {}  # By each material.
        self._known: dict[object, tuple[Look, Findings]] = {}
        self._fickle: list[object] = []  # Some keys of those.
        self._written = set()
        self._changing_lamps = set()  # The paths of materials.

    def binding_of(self, prim):
        """The material that is bound to a prim, or None, and what decides whether it overrules those of
        descendants: the binding's strength, and its name, which has its purpose."""
        material, binding = bound_material(prim, self._binding_purposes)
        if binding and not material and binding.GetTargets():
            self._context.warn(prim, f"it is bound to {binding.GetTargets()[-1]}, which is not a material")
        return material or None, bool(binding) and (binding.GetMetadata("bindMaterialAs"), binding.GetName())

    def of(self, gprim, scope, subset=None, may_vary=True):
        """Unless the look `may_vary` over the prim, each primvar gives its mean."""

        def leaves_edges(look):
            uvs = (self._primvars.own_texture_coordinates(gprim, image["primvar"], scope) for image in look.bounded_images)
            return any(map(reads_beyond_edges, look.bounded_images, uvs))

        look = self._look_of(gprim, scope, subset, may_vary, leaves_edges=False)
        if leaves_edges(look) and leaves_edges(look := self._look_of(gprim, scope, subset, may_vary, leaves_edges=True)):
            self._context.unsupported(gprim, "textures", "an image that should be black, or one colour, beyond its edges is clamped")
        return look

    def forget_the_fickle(self) -> None:
        """The next prim that has such a look reads it again, and so meets its refusals."""
        while self._fickle:
            self._known.pop(self._fickle.pop(), None)

    def _note_lamp(self, material: UsdShade.Material | None, gprim: Usd.Prim) -> None:
        if material and not self._context.findings.has_lamp and material.GetPath() in self._changing_lamps:
            self._context.findings.has_lamp = ever_has_size(gprim)

    def _look_of(self, gprim: Usd.Prim, scope: Scope, subset: Usd.Prim | None, may_vary: bool, leaves_edges: bool) -> Look:
        material, _ = self.binding_of(subset or gprim)
        tabled = frozenset(name for name, (_, given) in scope.instance_primvars.items() if given.table)
        has_uv = UV in self._context.layers and self._has_uv(gprim, scope)
        # What has been read for a prim that no ray sees has not been refused, so it cannot serve for another.
        traits = (material and material.GetPath(), (tabled, self._context.stream.is_unseen, has_uv), self._context.get(gprim, "doubleSided", False), gprim.IsA(UsdGeom.Curves), leaves_edges)
        shines = is_light(gprim)

        def find(name):
            primvar = self._primvars.find(gprim, name, scope, subset)
            if primvar is None and material:
                primvar = self._primvars.constant(material.GetPrim(), name)
            if primvar is None or primvar.is_constant or primvar.table:
                return primvar
            if (primvar.values == primvar.values[0]).all():
                return Primvar("constant", primvar.values[:1])
            if may_vary:
                return primvar
            self._context.unsupported(gprim, "primvars", "on a round shape, a primvar that varies gives its mean")
            return Primvar("constant", primvar.flattened().values.mean(axis=0, keepdims=True))

        def key_for(names):
            forms = [one and (one.values if one.is_constant else (one.interpolation, one.values.shape[1], one.table)) for one in map(find, names)]
            return None if shines else (traits, digest(forms))

        self._note_lamp(material, gprim)
        if traits in self._primvars_read and (known := self._known.get(key_for(self._primvars_read[traits]))):
            self._context.stage.notebook.recall(known[1])
            return known[0]
        reader = _PrimvarReader(find, tabled)
        with within_limits((material or gprim).GetPath()), self._context.stage.notebook.apart() as findings:
            surface, light = self._read(material, reader), None
            catches_shadows = surface.pop(CATCHES, None) is not None
            surface = with_priority(surface, reader, lambda text: self._context.unsupported(gprim, "materials", text))
            if shines:
                surface, light = as_light(self._context, gprim, scope, surface)
            subjects = _subjects_of(surface)
            look = self._write(material, gprim, surface, outputs_for_layers(self._context, reader, has_uv), *traits[2:])
            look = dataclasses.replace(look, light=light, has_subsurface=SUBSURFACE in subjects, subjects=subjects, catches_shadows=catches_shadows)
            # What follows is said only for a material's first prim.
            findings.is_fickle |= (varies := bool(material and changes(material.GetPrim())))
        if material and varies and traits not in self._primvars_read:
            if is_ever_a_lamp(material.GetPrim()):
                self._changing_lamps.add(material.GetPath())
                self._note_lamp(material, gprim)
            for time in sorted(brightest_times(material.GetPrim())):
                self._context.stream.write("glow", frame=time)
        # Which primvars are read may depend on their values, so the list may grow.
        names = self._primvars_read[traits] = sorted({*self._primvars_read.get(traits, ()), *reader.names})
        if key := key_for(names):
            self._known[key] = look, findings
            self._fickle += [key] * findings.is_fickle
        return look

    def _has_uv(self, gprim: Usd.Prim, scope: Scope) -> bool:
        """A shape has some of its own."""
        is_a_shape = not gprim.IsA(UsdGeom.Mesh) and not gprim.IsA(UsdGeom.Curves)
        return is_a_shape or self._primvars.own_texture_coordinates(gprim, DEFAULT_UV, scope) is not None

    def _read(self, material, reader):
        if material:
            refuse_lost_inputs(self._context, material.GetPrim())
        if material and (surface := read_material(material, Network(self._context, reader, NODES))):
            return surface
        color, opacity = reader("displayColor"), reader("displayOpacity")
        return plain_surface(
            values.lanes(DEFAULT_COLOR) if color is None else color,
            values.ONE if opacity is None else opacity,
        )

    def _write(self, material, gprim, surface, layers, emits_both_sides, is_on_curves, leaves_edges):
        place = str(material.GetPath()) if material else "/"
        name = name_of(material) if material else "default"
        # It is a setting of the shot, which applies to every material of one name.
        absorption = surface.pop("absorption", None)
        absorber = Absorber(f"the material {name}", digest(absorption))
        if material:
            self._context.before_naming([absorber])
            if not self._context.stage.names.is_first(absorber, absorber.label):
                name += f" ({absorber.absorption[:6]})"
        if absorption:
            self._context.findings.overrides[name] = json.loads(json.dumps({"name": name, **absorption}))  # As plain numbers.
        # On any other prim, fibres run the way that u grows.
        encoded = encode_inputs(surface, self._context.renders_in_acescg, leaves_edges, "hair" in surface and not is_on_curves, layers)
        for left_out in encoded.left_out:
            what = "cut-out" if left_out == "alpha" else left_out
            text = f"a {what} that reads a table of primvars, a second texture, or any geometry but its place in object space, is left out"
            self._context.unsupported(material or gprim, "shading-networks", text)
        if is_on_curves and encoded.slots.tabled and "displacement" in surface:
            self._context.stream.unsupported(place, "primvars", "displaced curves have no room for so many primvars, which are zero")

        fields = {"name": name, "emits_both_sides": emits_both_sides, **encoded.fields}
        key = digest(_without_paths(fields))
        self._context.findings.shared.add(key)
        if key not in self._written:
            self._written.add(key)
            self._context.stream.write("material", key=key, place=place, **fields)
        emits = "emission" in fields["inputs"] and any(fields["inputs"]["emission"].get("factor", [1]))
        return Look(key, encoded.slots, "displacement" in surface, tuple(encoded.bounded_images), encoded.reads_object_space, encoded.needs_prototype, encoded.cuts_by_primvars, emits=emits)


class _PrimvarReader:
    """Gives a network the primvars of one prim."""

    def __init__(self, find, tabled):
        self._find = find
        self.tabled = tabled  # The names of those that are in a table of instances.
        self.names = []

    def __call__(self, name):
        self.names.append(name)
        primvar = self._find(name)
        if primvar is None or primvar.is_constant:
            return primvar and values.lanes(primvar.values[0])
        node = values.Node("primvar", needs_hit=True, name=name, interpolation=primvar.interpolation, table=primvar.table)
        width = primvar.values.shape[1]
        return values.lane(node, 0) if width == 1 else values.join(node, width, values.ONE)

    def text(self, name: str) -> Usd.Attribute | None:
        """The primvar of that name, if it holds a path or a string."""
        self.names.append(TEXT + name)
        primvar = self._find(TEXT + name) if name else None
        return primvar and primvar.attribute


def _subjects_of(surface: dict[str, Any]) -> frozenset[str]:
    computed = {name: value for name, value in surface.items() if values.is_node(value)}
    holds = {
        GLASS: not values.is_constant(surface.get("transmission_weight", values.ZERO), 0),
        SUBSURFACE: not values.is_constant(surface.get("subsurface_weight", values.ZERO), 0),
        DISPLACED: "displacement" in surface,
        BUMPED: any(name.endswith("normal") for name in computed),
        TEXTURED: any(value.mappings for value in computed.values()),
    }
    return frozenset(subject for subject in holds if holds[subject])


def name_of(material):
    """Its path in the layer that defines it, which every copy of an asset has in common."""
    specs = (spec for spec in material.GetPrim().GetPrimStack() if spec.specifier == Sdf.SpecifierDef)
    return str(next((spec.path for spec in specs), material.GetPath()).StripAllVariantSelections())


def _without_paths(fields):
    """Files go by their names alone, so that a stage bakes to the same scene in any folder."""
    if isinstance(fields, dict):
        places = ("path", "offset", "size") if "path" in fields else ()
        return {name: _without_paths(value) for name, value in fields.items() if name not in places}
    return [_without_paths(value) for value in fields] if isinstance(fields, list) else fields
