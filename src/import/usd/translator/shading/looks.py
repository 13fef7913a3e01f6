"""Finds the material of a prim, and writes each different one once."""

import dataclasses
import functools
import hashlib

from pxr import Sdf, Usd, UsdGeom

from composition.bindings import bound_material
from composition.traversal import Scope
from geometry.primvars import TEXT, Primvar
from shading import hair, values
from shading.color_spaces import is_beyond_rec709, needs_ap1, to_ap1
from shading.images import reads_beyond_edges
from shading.inputs import encode_inputs
from shading.network import Network
from shading.nodes import DEFAULT_UV
from shading.surfaces import plain_surface
from shading.terminals import NODES, read_material
from shot.mesh_lights import as_light, is_mesh_light
from stream import digest

DEFAULT_COLOR = 0.5


@dataclasses.dataclass(frozen=True)
class Look:
    """A material, as it is on one prim."""

    key: str  # Of its record.
    # Up to two. Each is the name of a primvar, or else a `Primvar` that stands for vertex colours.
    uv_sets: tuple
    is_displaced: bool
    bounded_images: tuple = ()  # They should be black beyond their edges, and are clamped.
    light: object = None  # That of the shot which lies on the prim.

    @property
    def signature(self):
        """Vertex colours are not in the material, and an instance can change them too."""
        colors = [uvs.values.tobytes() for uvs in self.uv_sets if not isinstance(uvs, str)]
        return self.key + "".join(hashlib.blake2b(part).hexdigest() for part in colors) + (digest(self.light.signature) if self.light else "")


class Looks:
    def __init__(self, context, primvars, binding_purposes):
        self._context = context
        self._primvars = primvars
        self._binding_purposes = binding_purposes
        self._primvars_read = {}  # By each material.
        self._known = {}
        self._written = set()
        self._absorptions = {}  # The first of each name.
        self.overrides = {}  # For the shot, by name.

    def binding_of(self, prim):
        """The material that is bound to a prim, or None, and what decides whether it overrules those of
        descendants: the binding's strength, and its name, which has its purpose."""
        material, binding = bound_material(prim, self._binding_purposes)
        if binding and not material and binding.GetTargets():
            self._context.warn(prim, f"it is bound to {binding.GetTargets()[-1]}, which is not a material")
        return material or None, bool(binding) and (binding.GetMetadata("bindMaterialAs"), binding.GetName())

    def of(self, gprim, scope, subset=None, may_vary=True):
        """Unless the look `may_vary` over the prim, each primvar gives its mean."""
        look = self._look_of(gprim, scope, subset, may_vary)
        for image in look.bounded_images:
            if reads_beyond_edges(image, self._primvars.own_texture_coordinates(gprim, image["primvar"], scope)):
                self._context.unsupported(gprim, "textures", "an image that should be black, or one colour, beyond its edges is clamped")
        return look

    def _look_of(self, gprim: Usd.Prim, scope: Scope, subset: Usd.Prim | None, may_vary: bool) -> Look:
        material, _ = self.binding_of(subset or gprim)
        traits = (material and material.GetPath(), self._context.get(gprim, "doubleSided", False), gprim.IsA(UsdGeom.Curves))
        is_light = is_mesh_light(gprim)

        def find(name):
            primvar = self._primvars.find(gprim, name, scope, subset)
            if primvar is None and material:
                primvar = self._primvars.constant(material.GetPrim(), name)
            if may_vary or primvar is None or primvar.is_constant:
                return primvar
            rows = primvar.flattened().values
            if (rows != rows[:1]).any():
                self._context.unsupported(gprim, "primvars", "on points and shapes, a primvar that varies gives its mean")
            return Primvar("constant", rows.mean(axis=0, keepdims=True))

        def key_for(names):
            found = [find(name) for name in names]
            is_shared = not is_light and all(primvar is None or primvar.is_constant for primvar in found)
            return (traits, digest([primvar and primvar.values for primvar in found])) if is_shared else None

        if traits in self._primvars_read and (look := self._known.get(key_for(self._primvars_read[traits]))):
            return look
        reader = _PrimvarReader(self._context, gprim, find)
        surface, light = self._read(material, reader), None
        if is_light:
            surface, light = as_light(self._context, gprim, scope, surface)
        look = dataclasses.replace(self._write(material, surface, reader, emits_both_sides=traits[1]), light=light)
        if "hair" in surface and not look.uv_sets and not traits[2]:  # Its fibres run the way that u grows.
            look = dataclasses.replace(look, uv_sets=(DEFAULT_UV,))
        # Which primvars are read may depend on their values, so the list may grow.
        names = self._primvars_read[traits] = sorted({*self._primvars_read.get(traits, ()), *reader.names})
        if key := key_for(names):
            self._known[key] = look
        return look

    def _read(self, material, reader):
        if material and (surface := read_material(material, Network(self._context, reader, NODES))):
            return surface
        color, opacity = reader("displayColor"), reader("displayOpacity")
        return plain_surface(
            values.lanes(DEFAULT_COLOR) if color is None else color,
            values.ONE if opacity is None else opacity,
        )

    def _write(self, material, surface, reader, emits_both_sides):
        place = str(material.GetPath()) if material else "/"
        name = name_of(material) if material else "default"
        # It is a setting of the shot, which applies to every material of one name.
        absorption = surface.pop("absorption", None)
        if self._absorptions.setdefault(name, absorption) != absorption:
            name += f" ({digest(absorption)[:6]})"
        if absorption:
            self.overrides[name] = {"name": name, **absorption}
        refuse = functools.partial(self._context.stream.unsupported, place)
        inputs, uv_sets, bounded = encode_inputs(surface, refuse, self._context.renders_in_acescg)
        carried = hair.varying_parameters(surface) if "hair" in surface else ["base_color"]
        carried = [each for each in carried if not values.is_node(surface[each]) and surface[each].ndim > 1]
        varies = not uv_sets and bool(carried)
        if varies:
            colors = surface[carried[0]]
            inputs |= {each: {"factor": [1, 1, 1]} for each in carried}
            if carried[0] in hair.FRACTIONS:
                colors = values.combine(*(surface[each] for each in carried))
            elif self._context.renders_in_acescg and needs_ap1(colors):
                colors = to_ap1(colors)
                inputs[carried[0]]["is_wide"] = True
            elif self._context.renders_in_acescg and is_beyond_rec709(colors):
                refuse("color-spaces", "colours at vertices that ACEScg does not have are clipped to the gamut of Rec. 709, with all the others")
            red_green, blue = colors[:, :2], colors[:, [2, 2]]
            uv_sets = [dataclasses.replace(reader.varying, values=part) for part in (red_green, blue)]
        others = [value for parameter, value in surface.items() if parameter not in carried]
        if reader.varying and (not varies or any(map(_is_averaged, others))):
            reader.refuse_mean()

        fields = {
            "name": name,
            "inputs": inputs,
            "emits_both_sides": emits_both_sides,
            "has_vertex_colors": varies,
            **({"varying": carried} if "hair" in surface else {}),
        }
        key = digest(_without_paths(fields))
        if key not in self._written:
            self._written.add(key)
            self._context.stream.write("material", key=key, place=place, **fields)
        return Look(key, tuple(uv_sets), "displacement" in surface, bounded_images=tuple(bounded))


def _is_averaged(value):
    return not values.is_node(value) and value.ndim > 1 and bool((value[:, :3] != value[0, :3]).any())


class _PrimvarReader:
    """Gives a network the primvars of one prim. Only those that are laid out alike may vary over it."""

    def __init__(self, context, gprim, find):
        self._context = context
        self._gprim = gprim
        self._find = find
        self.names = []
        self.varying = None

    def __call__(self, name):
        self.names.append(name)
        primvar = self._find(name)
        if primvar is None:
            return None
        if primvar.is_constant:
            return values.lanes(primvar.values[0])
        primvar = primvar.flattened()
        rows = values.lanes(primvar.values)
        if len(rows) and (rows == rows[0]).all():
            return rows[0]
        self.varying = self.varying or primvar
        if primvar.interpolation == self.varying.interpolation and primvar.count == self.varying.count:
            return rows
        self.refuse_mean()
        return values.mean(rows)

    def text(self, name: str) -> Usd.Attribute | None:
        """The primvar of that name, if it holds a path or a string."""
        self.names.append(TEXT + name)
        primvar = self._find(TEXT + name) if name else None
        return primvar and primvar.attribute

    def refuse_mean(self):
        text = "a primvar that varies gives its mean, unless it is the base colour and there are no images"
        self._context.unsupported(self._gprim, "primvars", text)


def name_of(material):
    """Its path in the layer that defines it, which every copy of an asset has in common."""
    specs = (spec for spec in material.GetPrim().GetPrimStack() if spec.specifier == Sdf.SpecifierDef)
    return str(next((spec.path for spec in specs), material.GetPath()).StripAllVariantSelections())


def _without_paths(fields):
    """Files go by their names alone, so that a stage bakes to the same scene in any folder."""
    if isinstance(fields, dict):
        return {name: _without_paths(value) for name, value in fields.items() if name != "path"}
    return [_without_paths(value) for value in fields] if isinstance(fields, list) else fields
