"""Reduces a graph of MaterialX's closures, under a `surface` node, to Ferry's material.

A closure is some of Ferry's layers, each with the share of the surface that it covers. Mixing two closures mixes
the layers of each kind, which is exact if they differ only in colour or in weight. If they differ in more, each hit
is one or the other, by chance.
"""

import dataclasses
import re
from collections.abc import Callable

from shading import hair, values
from shading.definitions import FLAT
from shading.network import Shader, Unreadable
from shading.parameters import (
    Surface,
    Value,
    absorption,
    are_equal,
    as_in_open_pbr,
    colored,
    conductor,
    edge_tint,
    from_alphas,
    put_under_coat,
    recolored,
    square,
    subsurface,
    turns_of,
)
from shading.values import add, apply, divide, is_constant, is_node, mix, multiply, subtract

TYPE_SUFFIX = re.compile(r"(_(bsdf|edf|vdf)[CF]?)+$", re.IGNORECASE)
LINEAR = ("color", "weight", "edge", "reflection_tint", "is_schlick")  # What a mix of two layers can blend exactly.
# The kinds of layer for all of which Ferry's material has just one of these.
SHARED = {
    **dict.fromkeys(("roughness", "anisotropy", "ior", "anisotropy_rotation"), ("metal", "glass", "specular")),
    "normal": ("diffuse", "subsurface", "metal", "glass", "specular"),
}
COVERS = {"coat", "sheen", "fuzz", "hair"}  # Each acts on all the other layers.


@dataclasses.dataclass(frozen=True)
class Layer:
    share: Value
    traits: Surface


# By kind: diffuse, translucent, subsurface, specular, metal, glass, coat, sheen, fuzz, hair, emission and medium.
# Two more are for Blender's files: hole for its Transparent shader, and principled for the share
# whose opacity it exports.
Closure = dict[str, Layer]
MARKS = ("hole", "principled")


def closure_surface(shader: Shader) -> Surface:
    reader = _Reader(shader)
    layers = reader.read(shader, "bsdf") | reader.read(shader, "edf")
    surface = reader.flatten(layers)
    _share_normals(reader.without_normals, surface)
    if shader.is_from_blender:
        # The exporter adds up the opacities of those shaders that have one, and takes the others' for zero.
        solid = subtract(1, add(_share(layers, "hole"), _share(layers, "principled")))
        surface["alpha"] = add(solid, shader.input("opacity", 0))
    else:
        surface["alpha"] = shader.input("opacity", 1)
    is_thin = not is_constant(shader.constant("thin_walled", 0), 0)
    surface["emits_both_sides"] = values.lanes(is_thin and not is_constant(surface["emission"], 0))
    if is_thin and "glass" in layers:
        surface["thin_walled"] = values.ONE
        surface |= recolored(surface, "glass_color", lambda color: apply("power", color, 0.5))
    return surface


def _share_normals(nodes: list[Shader], surface: Surface) -> None:
    """Sheen and translucency have no normal of their own in Ferry. They give theirs to a surface that has none."""
    for node in nodes:
        if is_node(own := _normal(node)["normal"]):
            if not (shared := [surface[name] for name in ("normal", "base_normal", "coat_normal") if name in surface]):
                surface["normal"] = own
            elif not any(are_equal(own, normal) for normal in shared):
                text = f"the normal of {node.description} is replaced by that of the other closures"
                node.context.unsupported(node.prim, "materials", text, "inputs:normal")


def _kind_of(node: Shader) -> str:
    return TYPE_SUFFIX.sub("", node.category)


def _share(closure: Closure, kind: str) -> Value:
    return closure[kind].share if kind in closure else values.ZERO


def _ratio(part: Value, whole: Value) -> Value:
    return values.ONE if are_equal(part, whole) and not is_constant(part, 0) else divide(part, whole)


def _scaled(closure: Closure, factor: Value) -> Closure:
    layers = {kind: Layer(multiply(layer.share, factor), layer.traits) for kind, layer in closure.items()}
    return {kind: layer for kind, layer in layers.items() if not is_constant(layer.share, 0)}


class _Reader:
    def __init__(self, surface: Shader) -> None:
        self._surface = surface
        self._read: dict[str, Closure] = {}
        self.without_normals: list[Shader] = []  # The closures that Ferry draws with the normal of the others.

    def read(self, shader: Shader, name: str) -> Closure:
        before = shader.node_before(name)
        if (node := before and before.unwrapped(lambda each: _kind_of(each) in CLOSURES)) is None:
            return {}
        if (key := str(node.key)) not in self._read:
            if _kind_of(node) not in CLOSURES:
                raise Unreadable(node)
            with node.network.visiting():
                weight = node.input("weight", 1)
                if is_constant(weight, 0):
                    node.pass_over_the_rest()
                self._read[key] = {} if is_constant(weight, 0) else _scaled(CLOSURES[_kind_of(node)](self, node), weight)
        return self._read[key]

    def refuse(self, text: str) -> None:
        self._surface.unsupported("shading-networks", text)

    def summed(self, a: Closure, b: Closure) -> Closure:
        both = a | b
        for kind in sorted(a.keys() & b.keys()):
            share = add(a[kind].share, b[kind].share)
            traits = {
                name: mix(value, b[kind].traits[name], _ratio(b[kind].share, share))
                for name, value in a[kind].traits.items()
            }
            both[kind] = Layer(share, traits)
        return both

    def _shared(self, layers: Closure, kinds: tuple[str, ...], name: str) -> Surface:
        """A parameter that Ferry has once for several layers."""
        found = [layers[kind].traits[name] for kind in kinds if kind in layers and name in layers[kind].traits]
        if not all(are_equal(found[0], value) for value in found):
            self.refuse(f"closures that differ in {name} are drawn with that of one of them")
        return {name: found[0]} if found else {}

    def flatten(self, layers: Closure) -> Surface:
        whole = subtract(1, _share(layers, "hole"))
        dielectric = subtract(whole, _share(layers, "metal"))
        opaque = subtract(dielectric, _share(layers, "glass"))
        shallow = subtract(opaque, _share(layers, "subsurface"))

        def trait(kind: str, name: str) -> Value:
            return layers[kind].traits[name] if kind in layers else values.ZERO

        def weighted(kind: str, name: str, area: Value) -> Value:
            return multiply(trait(kind, name), _ratio(layers[kind].share, area)) if kind in layers else values.ZERO

        metalness, transmission = _ratio(_share(layers, "metal"), whole), _ratio(_share(layers, "glass"), dielectric)
        surface = colored(
            weighted("diffuse", "color", shallow),
            trait("metal", "color"),
            trait("glass", "color"),
            metalness,
            transmission,
        )
        surface |= {
            "diffuse_transmission": weighted("translucent", "color", shallow),
            "emission": weighted("emission", "color", whole),
            "sheen_color": weighted("sheen", "color", whole),
            "specular_weight": weighted("specular", "weight", opaque),
        }
        for name, kinds in SHARED.items():
            surface |= self._shared(layers, kinds, name)
        for name in ("diffuse_roughness", "classic_oren_nayar", "sheen_roughness", "fuzz_roughness", "schlick_specular"):
            surface |= self._shared(layers, ("diffuse", "sheen", "fuzz", "specular"), name)
        if "fuzz" in layers:
            surface |= {"fuzz_weight": _ratio(layers["fuzz"].share, whole), "fuzz_color": trait("fuzz", "color")}
        if "subsurface" in layers:
            color, radius, anisotropy = (trait("subsurface", name) for name in ("color", "radius", "anisotropy"))
            weight = _ratio(layers["subsurface"].share, opaque)
            surface |= subsurface(weight, color, radius, anisotropy, self._surface)
        if "specular" in layers or "metal" in layers:
            surface["specular_color"] = trait("specular", "color") if "specular" in layers else trait("metal", "edge")
        if "glass" in layers:
            surface["glass_specular_weight"] = trait("glass", "weight")
            surface["glass_specular_color"] = trait("glass", "reflection_tint")
            if is_node(coefficient := trait("glass", "absorption")):
                self.refuse("an absorption that varies is left out")
            elif (most := float(coefficient[:3].max())) > 0:
                surface |= absorption(apply("exp", -coefficient / most), 1 / most)
        if "coat" in layers:
            surface |= {f"coat_{name}": trait("coat", name) for name in ("roughness", "anisotropy", "ior")}
            surface |= {"coat_weight": weighted("coat", "weight", whole), "coat_darkening": values.ZERO}
            if not is_constant(trait("coat", "color"), 1):
                self.refuse("the tint of a coat's own reflection is left out")
            put_under_coat(surface, trait("coat", "normal"))
        if "hair" in layers:
            if is_mixed := layers.keys() - {"hair", "emission", "hole"}:
                self._surface.unsupported("hair", "hair that is mixed with other closures is drawn alone")
            own = {name: value for name, value in layers["hair"].traits.items() if name != "color"}
            surface |= hair.tinted(own, trait("hair", "color") if is_mixed else weighted("hair", "color", whole))
        return surface


def _normal(node: Shader) -> Surface:
    """A constant one is the mesh's own."""
    normal = node.direction("normal", FLAT)
    return {"normal": normal if is_node(normal) else values.lanes(FLAT)}


def _is_principled(node: Shader) -> bool:
    """Whether a closure is a part of Blender's Principled shader, whose roughness alone goes through that node."""
    before = node.node_before("roughness")
    return node.is_from_blender and before is not None and before.category == "roughness_anisotropy"


def _facets(node: Shader) -> Surface:
    before = node.node_before("roughness")
    if before is not None and before.category == "roughness_anisotropy":
        roughness, anisotropy = as_in_open_pbr(before.input("roughness", 0), before.input("anisotropy", 0))
    else:
        along, across = (values.lane(node.input("roughness", 0.05), index) for index in (0, 1))
        # Blender writes its roughness where the alpha belongs.
        roughness, anisotropy = (along, values.ZERO) if node.is_from_blender else from_alphas(along, across)
    if not is_constant(node.input("thinfilm_thickness", 0), 0):
        node.unsupported("spectral", "a thin film is left out")
    node.pass_over("tangent")
    turns = values.ZERO if is_constant(anisotropy, 0) else turns_of(node.direction("tangent", (1, 0, 0)))
    rotation = subtract(turns, apply("floor", turns))
    return {"roughness": roughness, "anisotropy": anisotropy, "anisotropy_rotation": rotation} | _normal(node)


def _diffuse(_: _Reader, node: Shader) -> Closure:
    if node.is_from_blender and node.input("roughness") is None:
        if not is_constant(node.input("color", 1), 1):
            node.unsupported("materials", "the tint of Blender's Transparent shader is left out")
        return {"hole": Layer(values.ONE, {})}
    roughness = node.input("roughness", 0)
    if not node.category.startswith("oren_nayar") and not is_constant(roughness, 0):
        node.unsupported("materials", "Burley's rough diffuse reflection is drawn as Oren and Nayar's")
    is_classic = not (is_constant(roughness, 0) or node.setting("energy_compensation", node.is_from_blender))
    traits = {
        "color": node.input("color", 0.18),
        "diffuse_roughness": roughness,
        "classic_oren_nayar": values.lanes(is_classic),
    }
    return {"diffuse": Layer(values.ONE, traits | _normal(node))}


def _subsurface(_: _Reader, node: Shader) -> Closure:
    traits = {name: node.input(name, default) for name, default in (("color", 0.18), ("radius", 1), ("anisotropy", 0))}
    return {"subsurface": Layer(values.ONE, traits | _normal(node))}


def _translucent(reader: _Reader, node: Shader) -> Closure:
    reader.without_normals.append(node)
    return {"translucent": Layer(values.ONE, {"color": node.input("color", 1)})}


def _dielectric(_: _Reader, node: Shader) -> Closure:
    mode, tint = node.setting("scatter_mode", "R"), node.input("tint", 1)
    traits = _facets(node) | {"ior": node.input("ior", 1.5)}
    if mode == "R":
        return {"specular": Layer(values.ONE, traits | {"color": tint, "weight": values.ONE, "schlick_specular": values.ZERO})}
    traits |= {"weight": values.lanes(mode == "RT"), "reflection_tint": tint, "absorption": values.ZERO}
    return {"glass": Layer(values.ONE, traits | {"color": tint if _is_principled(node) else square(tint)})}


def _conductor(_: _Reader, node: Shader) -> Closure:
    before = node.node_before("ior")
    if before is not None and before.category.startswith("artistic_ior"):
        color = before.input("reflectivity", (0.944, 0.776, 0.373))
        edge = (
            values.ONE if node.is_from_blender else edge_tint(color, before.input("edge_color", (0.998, 0.981, 0.751)))
        )
    else:
        color, edge = conductor(
            node.input("ior", (0.183, 0.421, 1.373)), node.input("extinction", (3.424, 2.346, 1.77))
        )
    return {"metal": Layer(values.ONE, _facets(node) | {"color": color, "edge": edge, "is_schlick": values.ZERO})}


def _schlick(_: _Reader, node: Shader) -> Closure:
    is_plain = is_constant(node.input("color90", 1), 1) and is_constant(node.input("exponent", 5), 5)
    if not is_plain or node.setting("scatter_mode", "R") != "R":
        raise Unreadable(node)
    traits = {"color": node.input("color0", 1), "edge": node.input("color82", 1), "is_schlick": values.ONE}
    return {"metal": Layer(values.ONE, _facets(node) | traits)}


def _medium(_: _Reader, node: Shader) -> Closure:
    if not is_constant(node.input("scattering", 0), 0):
        node.unsupported("volumes", "scattering within glass is left out")
    return {"medium": Layer(values.ONE, {"color": node.input("absorption", 0)})}


def _sheen(reader: _Reader, node: Shader) -> Closure:
    reader.without_normals.append(node)
    color, roughness = node.input("color", 1), node.input("roughness", 0.3)
    if node.setting("mode", "conty_kulla") == "conty_kulla":
        return {"sheen": Layer(values.ONE, {"color": color, "sheen_roughness": apply("power", roughness, 0.5)})}
    return {"fuzz": Layer(values.ONE, {"color": color, "fuzz_roughness": roughness})}


def _hair(_: _Reader, node: Shader) -> Closure:
    return {"hair": Layer(values.ONE, hair.hair_parameters(node) | {"color": values.ONE})}


def _emission(_: _Reader, node: Shader) -> Closure:
    return {"emission": Layer(values.ONE, {"color": node.input("color", 1)})}


def _unblendable(closure: Closure) -> dict[tuple[object, str], Value]:
    """The traits of which no mean will do, each under the kinds that share it and its name."""
    return {
        _group_of(kind, name): value
        for kind, layer in closure.items()
        for name, value in layer.traits.items()
        if name not in LINEAR
    }


def _group_of(kind: str, name: str) -> tuple[object, str]:
    return SHARED[name] if kind in SHARED.get(name, ()) else kind, name


def _clashes(a: Closure, b: Closure) -> dict[tuple[object, str], tuple[Value, Value]]:
    first, second = _unblendable(a), _unblendable(b)
    return {key: (value, second[key]) for key, value in first.items() if not are_equal(value, second.get(key, value))}


def _either(reader: _Reader, back: Closure, front: Closure, is_front: Value) -> Closure:
    chosen = {key: values.select(is_front, b, a) for key, (a, b) in _clashes(back, front).items()}

    def part(closure: Closure, share: Value) -> Closure:
        return {
            kind: Layer(layer.share, {name: chosen.get(_group_of(kind, name), own) for name, own in layer.traits.items()})
            for kind, layer in _scaled(closure, share).items()
        }

    return reader.summed(part(back, subtract(1, is_front)), part(front, is_front))


def _mix(reader: _Reader, node: Shader) -> Closure:
    weight = node.input("mix", 0)
    node.pass_over("bg", "fg")
    back = {} if is_constant(weight, 1) else reader.read(node, "bg")
    front = {} if is_constant(weight, 0) else reader.read(node, "fg")
    if back and front and (_clashes(back, front) or COVERS & (back | front).keys()):
        # What gives the cut-out is blended, since that has a chance of its own.
        solid = [subtract(1, _share(side, "hole")) for side in (back, front)]
        marks = [{kind: side[kind] for kind in MARKS if kind in side} for side in (back, front)]
        whole = mix(solid[0], solid[1], weight)
        back, front = (
            _scaled({kind: layer for kind, layer in side.items() if kind not in MARKS}, _ratio(whole, own))
            for side, own in zip((back, front), solid, strict=True)
        )
        either = _either(reader, back, front, node.network.chance(multiply(weight, _ratio(solid[1], whole))))
        return either | reader.summed(_scaled(marks[0], subtract(1, weight)), _scaled(marks[1], weight))
    return reader.summed(_scaled(back, subtract(1, weight)), _scaled(front, weight))


def _covered(closure: Closure) -> Value:
    base = add(add(_share(closure, "diffuse"), _share(closure, "translucent")), _share(closure, "subsurface"))
    return add(add(_share(closure, "metal"), _share(closure, "glass")), apply("max", _share(closure, "specular"), base))


def _add(reader: _Reader, node: Shader) -> Closure:
    first, second = reader.read(node, "in1"), reader.read(node, "in2")
    both = reader.summed(first, second)
    clashes = _clashes(first, second)
    if not (clashes or (both.keys() & {"metal", "glass", "subsurface"} and first and second)):
        return both
    total = _covered(both)
    if clashes:
        # Each is chosen as often as it covers the surface, and then covers as much as both did.
        sizes = [add(_covered(one), _share(one, min(one))) if one.keys() <= COVERS else _covered(one) for one in (first, second)]
        total = add(*sizes)
        first, second = (_scaled(one, divide(total, size)) for one, size in zip((first, second), sizes, strict=True))
        both = _either(reader, first, second, node.network.chance(divide(sizes[1], total)))
    if (total.bounds[1] if is_node(total) else total)[:3].max() > 1 + 1e-6:
        reader.refuse("closures that add up to more than a whole surface are scaled down to one")
        return _scaled(both, divide(1, apply("max", total, 1)))
    return both


def _multiply(reader: _Reader, node: Shader) -> Closure:
    factor = node.input("in2", 1)
    node.pass_over("in1")
    closure = {} if is_constant(factor, 0) else reader.read(node, "in1")
    if node.width("in2", 1) == 1:
        return _scaled(closure, factor)
    tinted = dict(closure)
    for kind, layer in closure.items():
        if kind == "glass":
            own = {"color": square(factor), "reflection_tint": factor}
        else:
            own = {"color": factor} if "color" in layer.traits else {}
        tinted[kind] = Layer(
            layer.share, layer.traits | {name: multiply(layer.traits[name], own[name]) for name in own}
        )
    return tinted


def _layer(reader: _Reader, node: Shader) -> Closure:
    top, base = reader.read(node, "top"), reader.read(node, "base")
    above = node.node_before("top")
    if above is not None and _is_principled(above):
        base = base | {"principled": Layer(values.ONE, {})}
    if "medium" in base:
        inside = {"absorption": multiply(base["medium"].traits["color"], base["medium"].share)}
        return top | {kind: Layer(top[kind].share, top[kind].traits | inside) for kind in top.keys() & {"glass"}}
    if top.keys() == {"metal"} and not base.keys() & {"specular", "metal", "glass"}:
        own = top["metal"].traits
        if is_constant(own["is_schlick"], 1) and is_constant(own["edge"], 1):
            own = {name: own[name] for name in own.keys() - {"edge", "is_schlick"}}
            own |= {"ior": values.lanes(1.5), "weight": values.ONE, "schlick_specular": values.ONE}
            top = {"specular": Layer(top["metal"].share, own)}
    if not top or top.keys() <= {"sheen", "fuzz"} - base.keys():
        return base | top
    if top.keys() != {"specular"} or "coat" in base:
        raise Unreadable(node)
    traits = top["specular"].traits | {"weight": multiply(top["specular"].share, top["specular"].traits["weight"])}
    if base.keys() & {"specular", "metal"}:
        return base | {"coat": Layer(values.ONE, traits)}
    if "principled" in base:  # Blender writes its specular level, of which a half is the plain Fresnel term.
        traits["weight"] = multiply(traits["weight"], 2)
    if "glass" in base:
        reflection = {
            "weight": values.ONE if "principled" in base else traits["weight"],
            "reflection_tint": traits["color"],
        }
        if not is_constant(base["glass"].traits["weight"], 0):
            return base | {"coat": Layer(values.ONE, traits)}
        if not are_equal(base["glass"].traits["roughness"], traits["roughness"]):
            reader.refuse("glass and the reflection over it are drawn with one roughness")
        base = base | {"glass": Layer(base["glass"].share, base["glass"].traits | reflection)}
    return base | _scaled({"specular": Layer(values.ONE, traits)}, subtract(1, _share(base, "glass")))


CLOSURES: dict[str, Callable[[_Reader, Shader], Closure]] = {
    "oren_nayar_diffuse": _diffuse,
    "burley_diffuse": _diffuse,
    "subsurface": _subsurface,
    "translucent": _translucent,
    "dielectric": _dielectric,
    "conductor": _conductor,
    "generalized_schlick": _schlick,
    "sheen": _sheen,
    "chiang_hair": _hair,
    "uniform": _emission,
    "absorption": _medium,
    "anisotropic": _medium,
    "mix": _mix,
    "add": _add,
    "multiply": _multiply,
    "layer": _layer,
}
