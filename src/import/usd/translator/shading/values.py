"""The values that flow through a shading network, with as much arithmetic as possible done at once.

Every value has four lanes, and a single number is in all four. A value is either
- an array of four numbers; or
- a `Node`, which stands for what varies over a surface.
"""

import functools
import itertools
import math

import numpy

from stream import digest

IDENTITY = numpy.identity(4)
ZERO = numpy.zeros(4)
ONE = numpy.ones(4)
UNBOUNDED = 1e30

# src/shading/network/interpreter.cpp does the same.
OPERATIONS = {
    "add": numpy.add,
    "multiply": numpy.multiply,
    "divide": numpy.divide,
    "power": lambda base, exponent: numpy.maximum(base, 0) ** exponent,
    "min": numpy.minimum,
    "max": numpy.maximum,
    "floor": numpy.floor,
    "sin": numpy.vectorize(math.sin),
    "cos": numpy.vectorize(math.cos),
    "atan2": numpy.vectorize(math.atan2),
    "log": numpy.vectorize(lambda value: math.log(max(value, 2**-126))),
    "exp": numpy.vectorize(lambda value: math.exp(min(value, 88))),
    "select": numpy.where,
    "at_least": lambda value, edge: (value >= edge).astype(float),
}


class Node:
    """Its `operation` is one of OPERATIONS, lane by lane, or
    - "linear": `matrix` times its one input, plus `offset`;
    - "unit": its input, over the length of its first `width` lanes;
    - "step": see `step`;
    - "image": the texel of `image`, at its input or else at the texture coordinates that it names;
    - "uv": the texture coordinates that are in the primvar `primvar`;
    - "primvar": one that has a `name`, and varies by an `interpolation`, or among instances by a `table`;
    - "derivative": how its input changes along one `side` of a ray's footprint;
    - "from_tangent": see directions.py.

    One that `needs_hit` cannot be worked out from texels alone.
    """

    normal_maps = ()  # If it is one normal map over others, each of them from the lowest up.

    def __init__(self, operation, inputs=(), needs_hit=False, **details):
        self.operation = operation
        self.inputs = tuple(map(as_value, inputs))
        self.needs_hit = needs_hit or any(value.needs_hit for value in self.inputs if is_node(value))
        # Unless it does, it is a noise at a constant point, or is made from such.
        self.varies = self.needs_hit or not inputs or any(value.varies for value in self.inputs if is_node(value))
        self.details = details
        self.key = digest(
            operation, [value.key if is_node(value) else value for value in self.inputs], details
        )
        # The ways in which the images that it depends on are laid over a surface.
        self.mappings = frozenset().union(*(value.mappings for value in self.inputs if is_node(value)))
        self.has_wide_image = any(value.has_wide_image for value in self.inputs if is_node(value))
        if image := details.get("image"):
            self.has_wide_image = "primaries" in image
            is_set = "tiles" in image["file"]
            wraps = () if is_set else image["wraps"]
            self.mappings = frozenset([(image["primvar"], is_set, *image["transform"], *wraps)])

    @functools.cached_property
    def is_one_number(self):
        if self.operation == "linear":
            source, matrix, offset = as_linear(self)
            rows = numpy.c_[matrix[:3, :3].sum(axis=1), matrix[:3, 3]] if source.is_one_number else matrix[:3]
            return bool((rows == rows[0]).all() and is_one_number(offset))
        if self.operation == "step":
            return len(set(self.details["places"])) == 1
        return self.operation in OPERATIONS and all([is_one_number(value) for value in self.inputs])

    @functools.cached_property
    def bounds(self):
        """Each lane is between these two arrays, wherever all texels and primvars are from 0 to 1."""
        inputs = [value.bounds if is_node(value) else (value, value) for value in self.inputs]
        if not inputs or self.operation == "image":
            return ZERO, ONE
        if self.operation == "select":
            return numpy.minimum(inputs[1][0], inputs[2][0]), numpy.maximum(inputs[1][1], inputs[2][1])
        if self.operation == "linear":
            terms = numpy.array([self.details["matrix"] * end for end in inputs[0]])
            return tuple(end.sum(axis=1) + self.details["offset"] for end in (terms.min(0), terms.max(0)))
        if self.operation not in OPERATIONS or self.operation in ("sin", "cos", "atan2"):
            reach = 1 if self.operation in ("sin", "cos", "unit") else UNBOUNDED
            return -reach * ONE, reach * ONE
        with numpy.errstate(all="ignore"):
            corners = numpy.array([OPERATIONS[self.operation](*ends) for ends in itertools.product(*inputs)])
        corners = numpy.nan_to_num(corners).clip(-UNBOUNDED, UNBOUNDED)
        has_pole = (inputs[-1][0] < 0) & (inputs[-1][1] >= 0) & (self.operation == "divide")
        return numpy.where(has_pole, -UNBOUNDED, corners.min(0)), numpy.where(has_pole, UNBOUNDED, corners.max(0))


def is_node(value):
    return isinstance(value, Node)


def is_constant(value, number):
    return not is_node(value) and bool((value[..., :3] == number).all())


def is_same(a, b):
    if not is_node(a) or not is_node(b):
        return not is_node(a) and not is_node(b) and numpy.array_equal(a, b)
    return a.key == b.key


def as_value(value):
    return value if is_node(value) else lanes(value)


def width_of(kind):
    """How many numbers one of MaterialX's types has."""
    return int(kind[-1]) if kind[-1].isdigit() else 1


def lanes(values):
    """Of a number, a vector, or rows of them. Lanes that it lacks are zero, but for an alpha of one."""
    array = numpy.atleast_1d(numpy.asarray(values, float))
    if array.shape[-1] == 1:
        return numpy.repeat(array, 4, axis=-1)
    filled = numpy.empty((*array.shape[:-1], 4))
    filled[...] = (0, 0, 0, 1)
    filled[..., : array.shape[-1]] = array
    return filled


def _times(matrix, rows):
    return sum(rows[..., lane, None] * matrix[:, lane] for lane in range(4))


def as_linear(node):
    """(source, matrix, offset), where the source is not linear itself."""
    if node.operation == "linear":
        return node.inputs[0], node.details["matrix"], node.details["offset"]
    return node, IDENTITY, ZERO


def linear(value, matrix=IDENTITY, offset=ZERO):
    matrix, offset = numpy.asarray(matrix, float), numpy.asarray(offset, float)
    if not is_node(value):
        return _times(matrix, value) + offset
    source, inner_matrix, inner_offset = as_linear(value)
    matrix, offset = _times(matrix, inner_matrix.T).T, _times(matrix, inner_offset) + offset
    if not matrix.any():
        return offset
    if (matrix == IDENTITY).all() and not offset.any():
        return source
    return Node("linear", [source], matrix=matrix, offset=offset)


def swizzle(value, *order):
    return linear(value, IDENTITY[list(order)])


def lane(value, index):
    return swizzle(value, index, index, index, index)


def apply(operation, *operands):
    operands = [as_value(value) for value in operands]
    if any(map(is_node, operands)):
        return Node(operation, operands)
    with numpy.errstate(all="ignore"):
        return numpy.nan_to_num(OPERATIONS[operation](*operands), posinf=0, neginf=0)


def step(name, operands, detail=0, places=(0,), needs_hit=False):
    """One step of a program, on single numbers. Its lanes are the results at those `places`."""
    places = list(places) * (4 if len(places) == 1 else 1)
    return Node("step", operands, needs_hit, name=name, detail=detail, places=places)


def of_hit(name):
    """One of ProgramInput, in src/shading/network/program.h."""
    return step("input", [], name, range(3), needs_hit=True)


def select(holds, a, b):
    """`holds` is one where the result is `a`, and zero elsewhere."""
    a, b = as_value(a), as_value(b)
    return apply("select", holds, a, b) if is_node(holds) and not is_same(a, b) else mix(b, a, holds)


def add(a, b):
    if is_node(a) == is_node(b) and not (is_node(a) and as_linear(a)[0].key == as_linear(b)[0].key):
        return apply("add", a, b)
    node, other = (a, b) if is_node(a) else (b, a)
    if not is_node(other):
        return linear(node, offset=lanes(other))
    (source, matrix, offset), (_, other_matrix, other_offset) = as_linear(node), as_linear(other)
    return linear(source, matrix + other_matrix, offset + other_offset)


def multiply(a, b):
    if is_node(a) == is_node(b):
        return apply("multiply", a, b)
    node, factor = (a, b) if is_node(a) else (b, a)
    return linear(node, numpy.diag(lanes(factor)))


def subtract(a, b):
    return add(a, multiply(b, -1))


def divide(a, b):
    return apply("divide", a, b) if is_node(b) else multiply(a, apply("divide", 1, b))


def mix(a, b, weight):
    a, b = as_value(a), as_value(b)
    return a if is_same(a, b) else add(multiply(a, subtract(1, weight)), multiply(b, weight))


def is_one_number(value):
    """Whether its first three lanes are sure to be equal."""
    return value.is_one_number if is_node(value) else bool((value[:3] == value[0]).all())


def clamp(value, low=0, high=1):
    return apply("min", apply("max", value, low), high)


def combine(*numbers):
    """A value whose lanes are those numbers."""
    return functools.reduce(add, (multiply(number, IDENTITY[index]) for index, number in enumerate(numbers)))


def join(first, count, rest):
    """A value with `count` lanes of one, and then the leading lanes of another."""
    return add(multiply(first, numpy.arange(4) < count), linear(rest, numpy.eye(4, k=-count)))


def dot(a, b, length=3):
    return linear(multiply(a, b), numpy.tile(numpy.arange(4) < length, (4, 1)))


def cross(a, b):
    a, b = as_value(a), as_value(b)
    return swizzle(subtract(multiply(a, swizzle(b, 1, 2, 0, 3)), multiply(swizzle(a, 1, 2, 0, 3), b)), 1, 2, 0, 3)


def unit(vector, width=3):
    if is_node(vector):
        return vector if vector.operation == "unit" else Node("unit", [vector], width=width)
    return divide(vector, apply("power", dot(vector, vector, width), 0.5))
