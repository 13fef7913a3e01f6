"""A network's normals and tangents are in the world, and those of Ferry's material are in tangent space.

Most are made from the surface's own three axes, as a normal map's is. Those are taken back without reading the
axes, so that they can still fold to a constant or a texture.
"""

from typing import Any

from shading import values

Value = Any
AXES = ("tangent", "bitangent", "normal")


def from_tangent(vector: Value) -> Value:
    return values.Node("from_tangent", [vector], needs_hit=True)


def to_tangent(vector: Value) -> Value:
    if (found := within_tangent_space(vector)) is not None:
        return found
    return values.combine(*(values.dot(vector, values.of_hit(axis)) for axis in AXES))


def any_length(vector: Value) -> Value:
    """For a direction that will be normalized as it is shaded."""
    while values.is_node(vector) and vector.operation == "unit":
        vector = vector.inputs[0]
    return vector


def within_tangent_space(vector: Value) -> Value | None:
    """The same as `to_tangent`, or None if that would have to read the axes."""
    known: dict[str, Value] = {}

    def find(value: Value) -> Value | None:
        if not values.is_node(value):
            return None if value[:3].any() else value
        if value.key not in known:
            known[value.key] = rewrite(value) if value.needs_hit else None
        return known[value.key]

    def rewrite(node: Value) -> Value | None:
        if node.operation == "from_tangent":
            return node.inputs[0]
        parts = [find(value) for value in node.inputs]
        lacking = [value for value, part in zip(node.inputs, parts, strict=True) if part is None]
        if node.operation in ("multiply", "select") and len(lacking) == 1 and values.is_one_number(lacking[0]):
            parts = [lacking[0] if part is None else part for part in parts]
            if node.operation == "multiply":
                return values.multiply(*parts)
            return values.select(*parts) if parts[0] is lacking[0] else None
        if lacking:
            return None
        if node.operation == "linear":
            _, matrix, offset = values.as_linear(node)
            is_scale = (matrix[:3] == matrix[0, 0] * values.IDENTITY[:3]).all() and not offset[:3].any()
            return values.multiply(parts[0], matrix[0, 0]) if is_scale else None
        if node.operation == "add":
            return values.add(*parts)
        return values.unit(*parts) if node.operation == "unit" else None

    return find(vector)
