"""An image that is laid in hexagons, each with a turn, a scale and a shift of its own (Mikkelsen 2022)."""

import functools
import math
from typing import Any, NamedTuple

from shading import values
from shading.directions import from_tangent
from shading.library import matrices
from shading.library.colors import LUMINANCE, TINY
from shading.library.geometry import coordinates_input, frame_of, rotated
from shading.library.maths import Read, Value, absolute, fractional
from shading.nodes import image
from shading.values import add, apply, divide, lane, mix, multiply, subtract, swizzle

TILES_PER_UNIT = 2 * math.sqrt(3)
TO_LATTICE = (values.lanes((1, 0)), values.lanes((-0.57735027, 1.15470054)))
FROM_LATTICE = (values.lanes((1, 0)), values.lanes((0.5, 1 / 1.15470054)))


class Tile(NamedTuple):
    """One of the three that meet around a point."""

    texel: Value
    nearness: Value
    degrees: Value


def _random_pair(cell: Value) -> Value:
    """It magnifies every rounding, so it must not be folded into other arithmetic, or be done in another order."""
    p = fractional(apply("multiply", apply("add", swizzle(cell, 0, 1, 0, 0), 0.12345), (0.1031, 0.1030, 0.0973)))
    p = apply("add", p, values.dot(p, apply("add", swizzle(p, 1, 2, 0, 0), 33.33)))
    return fractional(multiply(apply("add", lane(p, 0), swizzle(p, 1, 2, 2, 2)), swizzle(p, 2, 1, 1, 1)))


def _tiles(shader: Any, default: Any) -> list[Tile]:
    def within(name: str, usual: tuple[float, float], share: Value) -> Value:
        ends = shader.input(f"{name}range", usual)
        return mix(lane(ends, 0), lane(ends, 1), share)

    uv = multiply(coordinates_input(shader), shader.input("tiling", 1))
    place = matrices.times(multiply(uv, TILES_PER_UNIT), TO_LATTICE)
    x, y = (lane(fractional(place), axis) for axis in (0, 1))
    is_upper = apply("at_least", add(x, y), 1)
    is_lower = subtract(1, is_upper)
    tiles = []
    for right, up, nearness in (
        (is_upper, is_upper, subtract(add(x, y), 1)),
        (is_upper, is_lower, subtract(is_upper, y)),
        (is_lower, is_upper, subtract(is_upper, x)),
    ):
        cell = add(apply("floor", place), values.combine(right, up))
        centre, random = matrices.times(divide(cell, TILES_PER_UNIT), FROM_LATTICE), _random_pair(cell)
        degrees = within("rotation", (0, 360), multiply(lane(random, 0), shader.input("rotation", 1)))
        scale = mix(1, within("scale", (0.5, 2), lane(random, 1)), shader.input("scale", 1))
        shift = within("offset", (0, 1), multiply(random, shader.input("offset", 1)))
        own_uv = add(divide(rotated(subtract(uv, centre), degrees), scale), add(centre, shift))
        texel = image(shader, "out", uv=own_uv)
        tiles.append(Tile(values.lanes(default) if texel is None else texel, absolute(nearness), degrees))
    return tiles


def _blended(shader: Any, tiles: list[Tile], parts: list[Value], emphasis: Value = values.ONE) -> Value:
    weights = multiply(emphasis, apply("power", values.combine(*(tile.nearness for tile in tiles)), 7))
    weights = divide(weights, values.dot(weights, 1))
    # Schlick's gain.
    steepness = subtract(divide(1, values.clamp(shader.input("falloff", 0.5), 0.001, 0.999)), 2)
    bend = multiply(steepness, subtract(1, multiply(weights, 2)))
    weights = values.select(
        apply("at_least", weights, 0.5),
        divide(subtract(bend, weights), subtract(bend, 1)),
        divide(weights, add(bend, 1)),
    )
    return matrices.times(divide(weights, values.dot(weights, 1)), tuple(parts))


def _image(shader: Any, _: str) -> Value:
    tiles = _tiles(shader, 0)
    texels = [tile.texel for tile in tiles]
    brightness = values.combine(*(values.dot(texel, shader.input("lumacoeffs", LUMINANCE)) for texel in texels))
    color = _blended(shader, tiles, texels, mix(1, brightness, shader.input("falloffcontrast", 0.5)))
    return values.join(color, 3, lane(_blended(shader, tiles, texels), 3))


def _slope_of(shader: Any, tile: Tile) -> Value:
    tangent, bitangent, normal = frame_of(shader)
    own = multiply(subtract(multiply(tile.texel, 2), 1), (1, -1 if shader.setting("flip_g", False) else 1, 1))
    axes = (multiply(rotated(axis, tile.degrees, normal), shader.input("strength", 1)) for axis in (tangent, bitangent))
    bent = matrices.times(own, (*axes, normal))
    height = values.dot(normal, bent)
    return divide(subtract(bent, multiply(normal, height)), apply("max", absolute(height), TINY))


def _normal_map(shader: Any, _: str) -> Value:
    tiles = _tiles(shader, (0.5, 0.5, 1))
    slope = _blended(shader, tiles, list(map(functools.partial(_slope_of, shader), tiles)))
    return from_tangent(values.unit(add(frame_of(shader)[2], slope)))


NODES: dict[str, Read] = {"hextiledimage": _image, "hextilednormalmap": _normal_map}
