"""A matrix is a tuple of its rows, each of which is a value. A vector multiplies it from the left."""

import functools
from typing import Any

from shading import values
from shading.library.maths import TESTS, Read, Value, choice
from shading.values import add, lane, multiply

Matrix = tuple[Value, ...]


def times(vector: Value, matrix: Matrix) -> Value:
    return functools.reduce(add, (multiply(lane(vector, index), row) for index, row in enumerate(matrix)))


def transposed(matrix: Matrix) -> Matrix:
    return tuple(values.combine(*(lane(row, column) for row in matrix)) for column in range(len(matrix)))


def _minor(rows: Matrix, columns: list[int]) -> Value:
    total = values.ZERO if rows else values.ONE
    for place, column in enumerate(columns):
        rest = _minor(rows[1:], [other for other in columns if other != column])
        total = add(total, multiply(multiply(lane(rows[0], column), (-1) ** place), rest))
    return total


def determinant(matrix: Matrix) -> Value:
    return _minor(matrix, list(range(len(matrix))))


def inverse(matrix: Matrix) -> Matrix:
    places, whole = range(len(matrix)), determinant(matrix)

    def cofactor(row: int, column: int) -> Value:
        others = [place for place in places if place != column]
        return multiply(_minor(matrix[:row] + matrix[row + 1 :], others), (-1) ** (row + column))

    return tuple(values.divide(values.combine(*(cofactor(row, column) for row in places)), whole) for column in places)


def _read(shader: Any, name: str, diagonal: float = 1) -> Matrix:
    """A number stands for a matrix that has it everywhere."""
    size = 3 if "matrix33" in shader.types else 4
    given = shader.input(name)
    if given is None:
        return tuple(diagonal * values.IDENTITY[:size])
    return given if isinstance(given, tuple) else (given,) * size


def _transform(shader: Any, _: str) -> Value:
    vector, matrix = shader.input("in", 0), _read(shader, "mat")
    width = int(shader.types[0][-1])
    return times(values.join(vector, width, values.ONE) if width < len(matrix) else vector, matrix)


def _create(shader: Any, _: str) -> Matrix:
    size = int(shader.types[-1][-1])
    rows = tuple(shader.input(f"in{index + 1}", values.IDENTITY[index]) for index in range(size))
    if size == 3 or "vector4" in shader.types or any(shader.width(f"in{index + 1}", 3) == 4 for index in range(4)):
        return rows
    return tuple(values.join(row, 3, values.lanes(index == 3)) for index, row in enumerate(rows))


def _product(shader: Any, _: str) -> Matrix:
    second = _read(shader, "in2") if shader.category == "multiply" else inverse(_read(shader, "in2"))
    return tuple(times(row, second) for row in _read(shader, "in1"))


def _sum(shader: Any, _: str) -> Matrix:
    combine = add if shader.category == "add" else values.subtract
    return tuple(map(combine, _read(shader, "in1"), _read(shader, "in2", 0)))


def _choice(shader: Any, _: str) -> Matrix:
    def row(index: int) -> Value:
        return choice(shader, lambda name: _read(shader, name, 0)[index])

    return tuple(map(row, range(int(shader.types[0][-1]))))


NODES: dict[str, Read] = {
    "transformmatrix": _transform,
    "creatematrix": _create,
    "transpose": lambda shader, _: transposed(_read(shader, "in")),
    "determinant": lambda shader, _: determinant(_read(shader, "in")),
    "invertmatrix": lambda shader, _: inverse(_read(shader, "in")),
    # These take the place of the plain nodes where the result is a matrix.
    "constant of matrices": lambda shader, _: _read(shader, "value"),
    "dot of matrices": lambda shader, _: _read(shader, "in"),
    **dict.fromkeys(("multiply of matrices", "divide of matrices"), _product),
    **dict.fromkeys(("add of matrices", "subtract of matrices"), _sum),
    **{f"{category} of matrices": _choice for category in (*TESTS, "switch")},
}
