"""Ramps and noises. src/shading/network/noise.h has the noises themselves."""

import math
from typing import Any

from shading import values
from shading.directions import AXES, from_tangent
from shading.library import matrices
from shading.library.colors import polynomial
from shading.library.geometry import coordinates_input, frame_of
from shading.library.maths import Read, Value, greater, root
from shading.programs.steps import TooLargeError
from shading.values import add, apply, divide, lane, multiply, step, subtract

MOST_OCTAVES = 32
# Where a noise finds the channel that Perlin's three lack.
SHIFTS = {"noise": (19, 73, 29), "fractal": (19, 193, 17)}


def _ramp(axis: int, start: str, end: str) -> Read:
    def read(shader: Any, _: str) -> Value:
        place = lane(coordinates_input(shader), axis)
        is_split = shader.category.startswith("split")
        weight = apply("at_least", place, shader.input("center", 0.5)) if is_split else values.clamp(place)
        return values.mix(shader.input(start, 0), shader.input(end, 0), weight)

    return read


def _coordinates(point: Value, count: int) -> list[Value]:
    return [lane(point, axis) for axis in range(count)]


def _point_of(shader: Any) -> tuple[Value, int]:
    """And how many dimensions it has."""
    if shader.category.endswith("2d"):
        return coordinates_input(shader), 2
    point = shader.input("position")
    is_given = point is not None and (shader.is_connected("position") or point[:3].any())
    return point if is_given else values.of_hit("object_position"), 3


def _perlin(point: Value, size: int, count: int) -> Value:
    return step(f"perlin{size}", _coordinates(point, size), detail=count, places=range(count))


def _cell(*coordinates: Value) -> Value:
    return step("cell", [*coordinates, *[0] * (5 - len(coordinates))], detail=len(coordinates))


def _cells(*coordinates: Value) -> Value:
    return values.combine(*(_cell(*coordinates, channel) for channel in range(3)))


def _octaves(shader: Any, point: Value, size: int, count: int) -> Value:
    if shader.category.startswith("noise"):
        return _perlin(point, size, count)
    if (octaves := int(shader.constant("octaves", 3)[0])) > MOST_OCTAVES:
        raise TooLargeError(f"has a noise of more than {MOST_OCTAVES} octaves")
    total, weight = values.ZERO, values.ONE
    shader.pass_over("lacunarity", "diminish")  # There may be no octave.
    for _ in range(octaves):
        total = add(total, multiply(_perlin(point, size, count), weight))
        point, weight = multiply(point, shader.input("lacunarity", 2)), multiply(weight, shader.input("diminish", 0.5))
    return total


def _noise(shader: Any, _: str) -> Value:
    (point, size), kind, width = _point_of(shader), shader.category[:-2], values.width_of(shader.types[0])
    together = 1 if (kind, width) == ("fractal", 2) else min(width, 3)
    noise = _octaves(shader, point, size, together)
    if together < width:
        noise = values.join(noise, together, _octaves(shader, add(point, SHIFTS[kind]), size, 1))
    return add(multiply(noise, shader.input("amplitude", 1)), shader.input("pivot", 0))


def _worley(shader: Any, _: str) -> Value:
    (point, size), width = _point_of(shader), values.width_of(shader.types[0])
    operands = [*_coordinates(point, size), shader.input("jitter", 1)]
    if shader.constant("style", 0)[0] != 1:
        return step(f"worley{size}", operands, places=range(width))
    feature = _coordinates(add(point, step(f"worley{size}", operands, places=(3, 4, 5))), size)
    return _cell(*feature) if width == 1 else _cells(*feature)


def _flake(shader: Any, output: str) -> Value:
    point, size = _point_of(shader)
    point = divide(multiply(point, (1, 1, size - 2)), shader.input("size", 0.01))
    coverage = values.clamp(shader.input("coverage", 0.5))
    probability = divide(
        polynomial(coverage, -26.19771808, 26.39663835, 0),
        polynomial(coverage, 85.53857017, -102.35069432, -101.42634862, 118.45082288),
    )
    flake = step("flake", [*_coordinates(point, 3), probability], places=range(4))
    presence = lane(flake, 3)
    turn, share, own = _coordinates(multiply(_cells(*_coordinates(flake, 3), 2), greater(presence, 0)), 3)
    if output != "flakenormal":
        shader.pass_over("roughness", *AXES)
        return {"presence": presence, "id": apply("floor", multiply(own, 2**24 - 1))}.get(output, own)
    roughness, angle = shader.input("roughness", 0.1), multiply(turn, math.tau)
    slope = multiply(multiply(roughness, roughness), root(divide(share, subtract(1, share))))
    normal = values.combine(multiply(slope, apply("cos", angle)), multiply(slope, apply("sin", angle)), 1)
    return from_tangent(values.unit(matrices.times(normal, tuple(frame_of(shader)))))


NODES: dict[str, Read] = {
    **dict.fromkeys(("ramplr", "splitlr"), _ramp(0, "valuel", "valuer")),
    **dict.fromkeys(("ramptb", "splittb"), _ramp(1, "valueb", "valuet")),
    **dict.fromkeys(("noise2d", "noise3d", "fractal2d", "fractal3d"), _noise),
    **dict.fromkeys(("cellnoise2d", "cellnoise3d"), lambda shader, _: _cell(*_coordinates(*_point_of(shader)))),
    **dict.fromkeys(("worleynoise2d", "worleynoise3d"), _worley),
    **dict.fromkeys(("flake2d", "flake3d"), _flake),
}
