"""Puts what a shader says in the terms of Ferry's material, whose parameters docs/material.md describes."""

from collections.abc import Callable
from typing import Any

import numpy

from composition.blender import has_older_subsurface
from shading import values
from shading.values import add, apply, divide, is_constant, multiply, subtract

Value = Any  # See values.py.
Surface = dict[str, Value]  # By the parameters' names.

MOST_STANDARD_ANISOTROPY = 0.98  # As in MaterialX.
MOST_FACE_ON = 0.99999
COS_82 = 1 / 7


def are_equal(a: Value, b: Value) -> bool:
    if a is b or values.is_node(a) or values.is_node(b):
        return values.is_same(a, b)
    return bool(numpy.allclose(values.lanes(a)[..., :3], values.lanes(b)[..., :3], rtol=1e-6, atol=1e-9))


def square(value: Value) -> Value:
    return multiply(value, value)


def colored(diffuse: Value, metal: Value, glass: Value, metalness: Value, transmission: Value) -> Surface:
    """The three layers of the base. They share one colour, and so its lookups, if those that are there can."""
    surface = {"metalness": metalness, "transmission_weight": transmission}
    colors = {}
    if not is_constant(metalness, 1) and not is_constant(transmission, 1):
        colors["base_color"] = diffuse
    if not is_constant(metalness, 0):
        colors["metal_color"] = metal
    if not is_constant(metalness, 1) and not is_constant(transmission, 0):
        colors["glass_color"] = glass
    first = next(iter(colors.values()))
    if all(are_equal(first, color) for color in colors.values()):
        return surface | {"base_color": first}
    return surface | {"base_color": values.ZERO, "separate_colors": values.ONE} | colors


def recolored(surface: Surface, name: str, change: Callable[[Value], Value]) -> Surface:
    """What `colored` gave, with the colour of one layer changed."""
    colors = {each: surface.get(each, surface["base_color"]) for each in ("base_color", "metal_color", "glass_color")}
    diffuse, metal, glass = (colors | {name: change(colors[name])}).values()
    return colored(diffuse, metal, glass, surface["metalness"], surface["transmission_weight"])


def put_under_coat(surface: Surface, coat_normal: Value) -> None:
    """A coat follows its base's normal map only if it is given that map too."""
    if values.is_node(surface.get("normal")) and not are_equal(coat_normal, surface["normal"]):
        surface["base_normal"] = surface.pop("normal")
    if values.is_node(coat_normal) and not values.is_node(surface.get("normal")):
        surface["coat_normal"] = coat_normal


def turns_of(tangent: Value) -> Value:
    """The angle of a direction in tangent space."""
    turns = divide(apply("atan2", values.lane(tangent, 1), values.lane(tangent, 0)), 2 * numpy.pi)
    return turns if values.is_node(turns) else turns.round(9)


def face_on(ior: Value) -> Value:
    """What a dielectric reflects at normal incidence."""
    return square(divide(subtract(ior, 1), add(ior, 1)))


def scaled_ior(ior: Value, factor: Value) -> Value:
    """The index that reflects so many times as much face on."""
    if is_constant(factor, 1):
        return ior
    root = apply("power", values.clamp(multiply(face_on(ior), factor), 0, MOST_FACE_ON), 0.5)
    return divide(add(1, root), subtract(1, root))


def as_in_open_pbr(roughness: Value, anisotropy: Value) -> tuple[Value, Value]:
    """MaterialX's `roughness_anisotropy` keeps the product of its two alphas, and OpenPBR the sum of their squares."""
    if is_constant(anisotropy, 0):
        return roughness, anisotropy
    anisotropy = values.clamp(anisotropy, 0, MOST_STANDARD_ANISOTROPY)
    ratio = subtract(1, anisotropy)
    return multiply(roughness, apply("power", multiply(add(ratio, divide(1, ratio)), 0.5), 0.25)), anisotropy


def from_alphas(along: Value, across: Value) -> tuple[Value, Value]:
    """The roughness and the anisotropy of two GGX alphas."""
    if are_equal(along, across):
        return apply("power", along, 0.5), values.ZERO
    roughness = apply("power", multiply(add(square(along), square(across)), 0.5), 0.25)
    return roughness, divide(subtract(along, across), apply("max", along, across))


def artistic_ior(reflectivity: Value, edge_color: Value) -> tuple[Value, Value]:
    """A metal's index and extinction, from two colours (Gulbrandsen 2014)."""
    r = values.clamp(reflectivity, 0, 0.99)
    root = apply("power", r, 0.5)
    n = values.mix(divide(add(1, root), subtract(1, root)), divide(subtract(1, r), add(1, r)), edge_color)
    return n, apply("power", divide(subtract(multiply(square(add(n, 1)), r), square(subtract(n, 1))), subtract(1, r)), 0.5)


def conductor(ior: Value, extinction: Value) -> tuple[Value, Value]:
    """The colour face on, and the tint at 82 degrees, of a metal. A complex number is a pair of values."""

    def reflectance(a: tuple[Value, Value], b: tuple[Value, Value]) -> Value:
        over, under = (add(square(join(a[0], b[0])), square(join(a[1], b[1]))) for join in (subtract, add))
        return divide(over, under)

    ior = apply("max", ior, 1e-6)
    real, imaginary = subtract(square(ior), square(extinction)), multiply(multiply(ior, extinction), 2)
    shifted = add(real, COS_82**2 - 1)
    size = apply("power", add(square(shifted), square(imaginary)), 0.5)
    first, second = (apply("power", multiply(join(size, shifted), 0.5), 0.5) for join in (add, subtract))
    outers = (COS_82, 0), (multiply(real, COS_82), multiply(imaginary, COS_82))
    edge = multiply(add(*(reflectance(outer, (first, second)) for outer in outers)), 0.5)
    color = reflectance((ior, extinction), (1, 0))
    return color, values.clamp(divide(edge, values.mix(color, 1, (1 - COS_82) ** 5)))


def edge_tint(reflectivity: Value, edge_color: Value) -> Value:
    """The tint at 82 degrees that stands for Gulbrandsen's edge colour. With images it is that of a bright metal."""
    if is_constant(edge_color, 1):
        return values.ONE
    reflectivity = values.lanes(0.8) if values.is_node(reflectivity) else reflectivity
    if values.is_node(edge_color):
        return values.mix(edge_tint(reflectivity, values.ZERO), 1, edge_color)
    return conductor(*artistic_ior(reflectivity, values.clamp(edge_color)))[1]


def absorption(color: Value, depth: float) -> Surface:
    """It goes to the shot, and is no parameter."""
    if is_constant(color, 1):
        return {}
    return {"absorption": {"transmission_color": color[:3].clip(0, 1).tolist(), "transmission_depth": depth}}


def subsurface(weight: Value, color: Value, radius: Value, anisotropy: Value, shader: Any) -> Surface:
    """`radius` is each channel's mean free path. An older Cycles' is 4 pi times that of the isotropic medium that is similar."""
    if shader.is_from_blender and has_older_subsurface(shader.prim):
        radius = multiply(radius, divide(subtract(1, anisotropy), 4 * numpy.pi))
    if values.is_node(radius) and radius.needs_hit:
        longest = apply("max", values.lane(radius, 0), apply("max", values.lane(radius, 1), values.lane(radius, 2)))
    else:
        longest = values.lanes((radius.bounds[1] if values.is_node(radius) else radius)[:3].max())
    return {
        "subsurface_weight": weight,
        "subsurface_color": color,
        "subsurface_radius": longest,
        "subsurface_radius_scale": divide(radius, longest),
        "subsurface_anisotropy": anisotropy,
    }
