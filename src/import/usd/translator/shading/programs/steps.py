"""Expressions over single numbers, their derivatives, and the list of steps that works them out."""

import contextlib
import math
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy

from shading import values
from stream import StageError

# As in program.h.
MOST_VALUES = 8192
MOST_LOOKUPS = 64
MOST_CALLS = 12000  # One within another.
RESULTS = {
    "sin_cos": 2, "blackbody": 3, "perlin2": 3, "perlin3": 3, "worley2": 6, "worley3": 6, "flake": 4,
    "input": 3, "load": 3, "store": 0, "texel": 4, "look_up": 4, "slope": 8, "table": 3,
}  # fmt: skip
LOOKUPS = ("texel", "look_up", "slope", "table")
NOISES = ("perlin2", "perlin3", "worley2", "worley3")
NOISE_STEP = 2**-8  # Of a cell. A noise's slope is its rise over this.


class TooLargeError(Exception):
    """Its message says what there is too much of."""


@contextlib.contextmanager
def within_limits(material: object) -> Iterator[None]:
    """While a network is read and compiled, both of which recurse. One that is too large is an error."""
    usual = sys.getrecursionlimit()
    sys.setrecursionlimit(MOST_CALLS)
    try:
        yield
    except (TooLargeError, RecursionError) as error:
        reason = error if isinstance(error, TooLargeError) else "has too long a chain of arithmetic"
        raise StageError(f"{material}: its shading network {reason}") from error
    finally:
        sys.setrecursionlimit(usual)


class Result(NamedTuple):
    step: int
    place: int  # Among the results of that.


Number = float | Result


class Step(NamedTuple):
    operation: str
    detail: Any
    operands: tuple[Number, ...]


class Expressions:
    """Equal steps are one step, and arithmetic on constants is done at once."""

    def __init__(self) -> None:
        self.steps: list[Step] = []
        self._numbers: dict[Step, int] = {}
        self._derivatives: dict[tuple[Result, int], Number] = {}

    def call(self, operation: str, *operands: Number, detail: Any = 0) -> list[Result]:
        step = Step(operation, detail, operands)
        if (number := self._numbers.setdefault(step, len(self.steps))) == len(self.steps):
            self.steps.append(step)
        return [Result(number, place) for place in range(RESULTS.get(operation, 1) or 1)]

    def apply(self, operation: str, *operands: Number) -> Number:
        """One of `values.OPERATIONS`, or a subtraction."""
        a, b = operands[0], operands[-1]
        if operation == "select" and (isinstance(a, float) or operands[1] == b):
            return operands[1] if a else b
        if operation == "subtract" and isinstance(b, float):
            return self.apply("add", a, -b)
        if all(isinstance(operand, float) for operand in operands):
            return float(values.apply(operation, *operands)[0])
        if operation in ("add", "multiply") and isinstance(a, float):
            a, b = operands = b, a
        if (operation, b) in (("add", 0), ("multiply", 1), ("divide", 1)):
            return a
        if operation == "power" and b in (1, 2):
            base = self.apply("max", a, 0.0)
            return self.times(base, base) if b == 2 else base
        if (operation, b) in (("multiply", 0), ("subtract", a)) or (operation, a) == ("divide", 0):
            return 0.0
        if (operation, b) == ("power", 0.5):
            return self.call("sqrt", a)[0]
        if operation in ("sin", "cos"):
            return self.call("sin_cos", a)[operation == "cos"]
        return self.call(operation, *operands)[0]

    def total(self, terms: Iterable[tuple[Number, Number]], start: Number = 0.0) -> Number:
        """The sum of those products."""
        for a, b in sorted(terms, key=lambda term: term[1] == -1):
            start = self.apply("subtract", start, a) if b == -1 else self.apply("add", start, self.times(a, b))
        return start

    def times(self, a: Number, b: Number) -> Number:
        return self.apply("multiply", a, b)

    def derivative(self, number: Number, side: int) -> Number:
        """How it changes along one of the two steps across the ray."""
        if isinstance(number, float):
            return 0.0
        if (number, side) not in self._derivatives:
            self._derivatives[number, side] = self._derive(number, side)
        return self._derivatives[number, side]

    def _derive(self, number: Result, side: int) -> Number:
        operation, detail, operands = self.steps[number.step]
        if operation == "primvar":
            *primvar, order = detail
            return 0.0 if order else self.call("primvar", detail=(*primvar, side + 1))[0]
        if operation == "input" and detail in ("position", "object_position"):
            step = self.call("input", detail=("first_step", "second_step")[side])
            row = (self.call("input", detail=f"to_object_{axis}")[number.place] for axis in "xyz")
            return step[number.place] if detail == "position" else self.total(zip(row, step, strict=True))
        changes = [self.derivative(operand, side) for operand in operands[: 2 if operation in LOOKUPS else None]]
        return self.total(zip(self._partials(number), changes, strict=False)) if any(changes) else 0.0

    def _partials(self, number: Result) -> list[Number]:
        """With respect to each operand. Those that are left out are zero."""
        operation, detail, operands = self.steps[number.step]
        a, b, apply = operands[0], operands[-1], self.apply
        if operation in NOISES:
            moved = (
                [apply("add", x, NOISE_STEP * (place == axis)) for place, x in enumerate(operands)]
                for axis in range(len(operands))
            )
            ends = (self.call(operation, *point, detail=detail)[number.place] for point in moved)
            return [self.times(apply("subtract", end, number), 1 / NOISE_STEP) for end in ends]
        if operation in ("min", "max", "select"):
            first = a if operation == "select" else apply("at_least", *(operands if operation == "max" else (b, a)))
            return [*([0.0] if operation == "select" else []), first, apply("subtract", 1.0, first)]

        def over_squares(x: Number) -> Number:
            return apply("divide", x, self.total([(a, a), (b, b)]))

        rules: dict[str, Callable[[], list[Number]]] = {
            "add": lambda: [1.0, 1.0],
            "subtract": lambda: [1.0, -1.0],
            "multiply": lambda: [b, a],
            "divide": lambda: [apply("divide", 1.0, b), apply("divide", self.times(number, -1.0), b)],
            "power": lambda: [self.times(b, apply("divide", number, a)), self.times(number, apply("log", a))],
            "atan2": lambda: [over_squares(b), over_squares(self.times(a, -1.0))],
            "sqrt": lambda: [apply("divide", 0.5, number)],
            "log": lambda: [apply("divide", 1.0, a)],
            "exp": lambda: [number],
            "sin_cos": lambda: [self.times(Result(number.step, 1 - number.place), 1.0 - 2 * number.place)],
            "look_up": lambda: list(self.call("slope", *operands, detail=detail)[number.place :: 4]),
        }
        return rules.get(operation, list)()

    def needed_for(self, results: Iterable[Number]) -> list[Step]:
        wanted = {result.step for result in results if isinstance(result, Result)}
        for number in reversed(range(len(self.steps))):
            if number in wanted:
                wanted.update(each.step for each in self.steps[number].operands if isinstance(each, Result))
        return [self.steps[number] for number in sorted(wanted)]


class Listing:
    """The steps that some results need, as ../../../programs.h reads them. `resolve` gives what a step of the
    operation "primvar" stands for. The details of lookups become places in `images`."""

    def __init__(self, expressions: Expressions, resolve: Callable[[Any], Number] = float) -> None:
        self._expressions, self._resolve = expressions, resolve
        self._places: dict[int | str, int] = {}  # Of the first result of each step, and of each constant.
        self._values = self._lookups = 0
        self.steps: list[list[Any]] = []
        self.images: list[Any] = []

    def add(self, number: Number) -> int:
        if isinstance(number, float):
            rounded = float(numpy.float32(math.copysign(min(abs(number), 1e38), number)))
            if rounded.hex() not in self._places:
                self._append(rounded.hex(), ["constant", rounded])
            return self._places[rounded.hex()]
        operation, detail, operands = self._expressions.steps[number.step]
        if operation == "primvar":
            return self.add(self._resolve(detail))
        if number.step not in self._places:
            places = [self.add(operand) for operand in operands]
            if operation in LOOKUPS:
                self._lookups += 1
                self.images += [] if detail in self.images else [detail]
                detail = self.images.index(detail)
            self._append(number.step, [operation, detail, *places])
        return self._places[number.step] + number.place

    def _append(self, key: int | str, step: list[Any]) -> None:
        self._places[key] = self._values
        self._values += RESULTS.get(step[0], 1)
        self.steps.append(step)
        if max(self._values, len(self.steps)) > MOST_VALUES:
            raise TooLargeError(f"works out more than {MOST_VALUES} numbers")
        if self._lookups > MOST_LOOKUPS:
            raise TooLargeError(f"makes more than {MOST_LOOKUPS} lookups")
