"""What a network can know of the surface and the time, and the nodes that turn and bend directions."""

import math
import re
from typing import Any

from shading import values
from shading.directions import AXES, any_length, from_tangent, to_tangent, within_tangent_space
from shading.library import matrices
from shading.library.maths import Read, Value, greater
from shading.values import add, apply, lane, multiply, of_hit, subtract, unit

DEFAULT_UV = "st"
UP = (0, 0, 1)
HEIGHT_PER_UV = 1 / 16  # What MaterialX makes of a height of one.


def texture_coordinates(primvar: str = DEFAULT_UV) -> Value:
    return values.Node("uv", needs_hit=True, primvar=primvar)


def coordinates_input(shader: Any, name: str = "texcoord") -> Value:
    """Exporters write zeros for the default."""
    uv = shader.input(name)
    return uv if uv is not None and (shader.is_connected(name) or uv[:2].any()) else texture_coordinates()


def _is_world(shader: Any, name: str, default: str) -> bool:
    """Ferry has no pose but the one that it draws, so model space is object space."""
    space = shader.setting(name) or default
    if space not in ("world", "object", "model"):
        shader.unsupported("shading-networks", f'the space "{space}" is taken for the world')
    return space not in ("object", "model")


def _moved(vector: Value, to_world: bool, is_normal: bool = False) -> Value:
    """Between the world and object space."""
    to_object = tuple(of_hit(f"to_object_{axis}") for axis in "xyz")
    matrix = to_object if to_world == is_normal else matrices.inverse(to_object)
    return unit(matrices.times(vector, matrices.transposed(matrix))) if is_normal else matrices.times(vector, matrix)


def _position(shader: Any, _: str) -> Value:
    return of_hit("position" if _is_world(shader, "space", "object") else "object_position")


def _axis(shader: Any, _: str) -> Value:
    if shader.setting("index", 0):
        shader.unsupported("shading-networks", "the tangents of a later set of uv are those of the first")
    axis = from_tangent(values.IDENTITY[AXES.index(shader.category)])
    if _is_world(shader, "space", "object"):
        return axis
    return unit(any_length(_moved(axis, to_world=False, is_normal=shader.category == "normal")))


def _view(shader: Any, _: str) -> Value:
    return of_hit("view") if _is_world(shader, "space", "world") else unit(_moved(of_hit("view"), to_world=False))


def _transform(shader: Any, _: str) -> Value:
    is_normal = shader.category == "transformnormal"
    vector = shader.input("in", UP if is_normal else 0)
    if (to_world := _is_world(shader, "tospace", "world")) == _is_world(shader, "fromspace", "world"):
        return unit(vector) if is_normal else vector
    if shader.category != "transformpoint":
        return _moved(vector, to_world, is_normal)
    start, end = ("object_position", "position") if to_world else ("position", "object_position")
    return add(of_hit(end), _moved(subtract(vector, of_hit(start)), to_world))


def rotated(vector: Value, degrees: Value, axis: Value = UP) -> Value:
    """Counter-clockwise, seen from the tip of the axis."""
    axis, angle = unit(axis), multiply(degrees, math.pi / 180)
    along = multiply(axis, values.dot(axis, vector))
    across = multiply(subtract(vector, along), apply("cos", angle))
    return add(add(along, across), multiply(values.cross(axis, vector), apply("sin", angle)))


def _is_reversed_by_blender(shader: Any) -> bool:
    """Blender exports a Mapping of the type Point or Normal as if MaterialX turned counter-clockwise.
    The others are right. Vector Rotate and the type Texture start with a subtraction, and
    only the type Vector ends in a rotation, which therefore has the name of Blender's own node."""
    if not shader.is_from_blender:
        return False
    start = shader
    for _ in "xyz":
        if start and start.category == "rotate3d":
            start = start.node_before("in")
    category = start and start.category
    ends_a_node = category == "multiply" and not re.fullmatch(r"node(_\d+)?", shader.prim.GetName())
    return category != "subtract" and not ends_a_node


def _rotate3d(shader: Any, _: str) -> Value:
    """MaterialX turns clockwise."""
    if not _is_reversed_by_blender(shader):
        degrees = multiply(shader.input("amount", 0), -1)
    elif shader.is_for_a_direction and shader.is_connected("axis"):
        # This is no Mapping. It turns a tangent about the normal, the right way but by a quarter turn too much.
        degrees = subtract(-90, shader.input("amount", -90))
    else:
        degrees = shader.input("amount", 0)
    vector, axis = shader.input("in", 0), shader.input("axis", (0, 1, 0))
    own_vector, own_axis = within_tangent_space(vector), within_tangent_space(axis)
    if own_vector is None or own_axis is None:
        return rotated(vector, degrees, axis)
    # A plain tangent turns about a bent normal as Ferry's own does, which follows that normal.
    is_about_a_normal = values.is_node(own_axis) and not values.is_node(own_vector) and not own_vector[2]
    return from_tangent(rotated(own_vector, degrees, UP if is_about_a_normal else own_axis))


def frame_of(shader: Any) -> list[Value]:
    """A node's tangent, bitangent and normal, in tangent space."""
    given = [shader.input(name) if shader.is_connected(name) else None for name in AXES]
    return [values.IDENTITY[place] if axis is None else to_tangent(axis) for place, axis in enumerate(given)]


def _normal_map(shader: Any, _: str) -> Value:
    texel = shader.input("in", (0.5, 0.5, 1))
    own = values.lanes(UP) if values.is_constant(texel, 0) else subtract(multiply(texel, 2), 1)
    if shader.setting("space", "tangent") != "tangent":  # As it could be before MaterialX 1.39.
        shader.pass_over("scale", *AXES)
        return _moved(own, to_world=True, is_normal=True)
    own = multiply(own, values.join(shader.input("scale", 1), 2, values.ONE))
    tangent, bitangent, under = frame = frame_of(shader)
    both = matrices.times(own, tuple(frame))
    is_plain = values.is_constant(tangent, (1, 0, 0)) and values.is_constant(bitangent, (0, 1, 0))
    if is_plain and values.is_node(own) and values.is_node(under := any_length(under)):
        both.normal_maps = (*(under.normal_maps or [under]), own)
    return from_tangent(unit(both))


def _height_to_normal(shader: Any, _: str) -> Value:
    height = multiply(multiply(shader.input("in", 0), shader.input("scale", 1)), HEIGHT_PER_UV)
    if not values.is_node(height):
        shader.pass_over("texcoord")
        return values.lanes((0.5, 0.5, 1))
    surface = values.join(coordinates_input(shader), 2, lane(height, 0))
    normal = values.cross(*(values.Node("derivative", [surface], needs_hit=True, side=side) for side in (0, 1)))
    is_up, is_down = greater(lane(normal, 2), 0), greater(0, lane(normal, 2))
    upward = values.select(is_up, normal, values.select(is_down, multiply(normal, -1), UP))
    return add(multiply(unit(upward), 0.5), 0.5)


def _time(shader: Any, _: str) -> Value:
    context = shader.context
    context.findings.is_animated = True
    frame = 0 if context.time.IsDefault() else context.time.GetValue()
    return values.lanes(frame if shader.category == "frame" else frame / context.stage.usd.GetTimeCodesPerSecond())


NODES: dict[str, Read] = {
    "position": _position,
    **dict.fromkeys(AXES, _axis),
    "viewdirection": _view,
    "texcoord": lambda shader, _: texture_coordinates(f"{DEFAULT_UV}{shader.setting('index', 0) or ''}"),
    **dict.fromkeys(("transformpoint", "transformvector", "transformnormal"), _transform),
    "rotate2d": lambda shader, _: rotated(shader.input("in", 0), multiply(shader.input("amount", 0), -1)),
    "rotate3d": _rotate3d,
    "normalmap": _normal_map,
    "heighttonormal": _height_to_normal,
    **dict.fromkeys(("frame", "time"), _time),
}
