"""A mix of two whole surfaces. Unless they differ only in colour, each hit is one or the other, by chance."""

from typing import Any

from shading import values
from shading.definitions import FLAT
from shading.parameters import Surface, Value, are_equal
from shading.values import is_constant, mix, multiply

# These are the same for every ray, so they cannot be left to chance.
BLENDED = ("alpha", "emission")
FIXED = ("thin_walled", "emits_both_sides", "absorption", "glass_priority")


def mixed_surfaces(shader: Any, back: Surface, front: Surface, weight: Value) -> Surface:
    opacities = [side.get("alpha", values.ONE) for side in (back, front)]
    alpha = opacities[0]
    if not are_equal(*opacities):
        alpha = mix(opacities[0], opacities[1], weight)
        weight = values.divide(multiply(weight, opacities[1]), alpha)
    emission = mix(back.get("emission", values.ZERO), front.get("emission", values.ZERO), weight)
    surface = {"alpha": alpha, "emission": emission} | _fixed(shader, back, front)

    if any(name in side for side in (back, front) for name in ("base_normal", "coat_normal")):
        back, front = _with_both_normals(back), _with_both_normals(front)
    pairs = {
        name: [side.get(name, _default(name)) for side in (back, front)]
        for name in back | front
        if name not in (*BLENDED, *FIXED)
    }
    differing = {name for name, pair in pairs.items() if not are_equal(*pair)}
    is_linear = not any(_has(back, name) for name in ("metalness", "transmission_weight", "coat_weight"))
    if is_linear and differing <= {"base_color"}:
        return surface | {name: mix(a, b, weight) if name in differing else a for name, (a, b) in pairs.items()}
    is_front = shader.network.chance(weight)
    return surface | {name: values.select(is_front, b, a) if name in differing else a for name, (a, b) in pairs.items()}


def _default(name: str) -> Value:
    if name.endswith("normal"):
        return values.lanes(FLAT)
    if name.endswith("anisotropy"):  # So that a surface that has none asks for no tangents.
        return values.ZERO
    return values.step("load", [], detail=name, places=range(3), needs_hit=True)


def _has(surface: Surface, name: str) -> bool:
    return not is_constant(surface.get(name, values.ZERO), 0)


def _with_both_normals(surface: Surface) -> Surface:
    shared = surface.get("normal", values.lanes(FLAT))
    return {"base_normal": shared, "coat_normal": shared} | {name: surface[name] for name in surface if name != "normal"}


def _fixed(shader: Any, *sides: Surface) -> Surface:
    inner = [side for side in sides if _has(side, "transmission_weight") or _has(side, "subsurface_weight")]
    glass = [side for side in inner if _has(side, "transmission_weight")]
    if len({_has(side, "thin_walled") for side in inner}) > 1 or len({str(side.get("absorption")) for side in glass}) > 1:
        shader.unsupported("shading-networks", "mixed surfaces that differ in what lies inside them have one inside")
    fixed = {name: side[name] for side in glass for name in ("thin_walled", "absorption", "glass_priority") if name in side}
    return fixed | {"emits_both_sides": values.lanes(any(_has(side, "emits_both_sides") for side in sides))}
