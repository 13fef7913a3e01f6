"""Arithmetic, logic and choices."""

import math
from collections.abc import Callable
from typing import Any

from shading import values
from shading.values import add, apply, divide, multiply, select, subtract

Value = Any
Read = Callable[[Any, str], Value]
SWITCH_INPUTS = 10


def unary(function: Callable[[Value], Value], default: Any = 0) -> Read:
    return lambda shader, _: function(shader.input("in", default))


def binary(function: Callable[[Value, Value], Value], default: float = 0) -> Read:
    return lambda shader, _: function(shader.input("in1", 0), shader.input("in2", default))


def absolute(value: Value) -> Value:
    return apply("max", value, multiply(value, -1))


def fractional(value: Value) -> Value:
    return subtract(value, apply("floor", value))


def root(value: Value) -> Value:
    return apply("power", value, 0.5)


def greater(a: Value, b: Value) -> Value:
    return subtract(1, apply("at_least", b, a))


def modulo(a: Value, b: Value) -> Value:
    return subtract(a, multiply(b, apply("floor", divide(a, b))))


def smooth(share: Value) -> Value:
    return multiply(multiply(share, share), subtract(3, multiply(share, 2)))


def power(base: Value, exponent: Value) -> Value:
    """A base below zero has a power only if the exponent is a constant, and whole."""
    above = apply("power", base, exponent)
    if values.is_node(exponent):
        return above
    signs = [0 if number % 1 or not number else 1 - 2 * (number % 2) for number in exponent]
    return add(above, multiply(apply("power", multiply(base, -1), exponent), signs))


def _other_side(value: Value) -> Value:
    return root(multiply(subtract(1, value), add(1, value)))


def _sign(value: Value) -> Value:
    return subtract(apply("at_least", value, 0), apply("at_least", 0, value))


def _product(shader: Any, _: str) -> Value:
    """What is multiplied by a plain zero is not looked at, so nothing that feeds it is refused."""
    for name in ("in1", "in2"):
        if not shader.is_connected(name) and not (factor := shader.input(name, name == "in2")).any():
            shader.pass_over("in1", "in2")
            return factor
    return multiply(shader.input("in1", 0), shader.input("in2", 1))


def _magnitude(shader: Any, _: str) -> Value:
    value = shader.input("in", 0)
    return root(values.dot(value, value, shader.width("in", 3)))


def _dot_product(shader: Any, _: str) -> Value:
    return values.dot(shader.input("in1", 0), shader.input("in2", 0), shader.width("in1", 3))


def _fraction(shader: Any, low: str, high: str) -> Value:
    start = shader.input(low, 0)
    return divide(subtract(shader.input("in", 0), start), subtract(shader.input(high, 1), start))


def _remap(shader: Any, _: str) -> Value:
    return values.mix(shader.input("outlow", 0), shader.input("outhigh", 1), _fraction(shader, "inlow", "inhigh"))


def _smoothstep(shader: Any, _: str) -> Value:
    low, high = shader.input("low", 0), shader.input("high", 1)
    step = apply("at_least", shader.input("in", 0), high)
    return smooth(select(apply("at_least", low, high), step, values.clamp(_fraction(shader, "low", "high"))))


TESTS: dict[str, Callable[[Value, Value], Value]] = {
    "ifgreater": greater,
    "ifgreatereq": lambda a, b: apply("at_least", a, b),
    "ifequal": lambda a, b: multiply(apply("at_least", a, b), apply("at_least", b, a)),
}


def choice(shader: Any, read: Callable[[str], Value]) -> Value:
    """Of a switch or one of the TESTS. An input that is never chosen is not looked at."""
    shader.pass_over(*(f"in{number + 1}" for number in range(SWITCH_INPUTS if shader.category == "switch" else 2)))
    if shader.category == "switch":
        which = shader.input("which", 0)
        if not values.is_node(which):
            return read(f"in{max(math.floor(which[0]), 0) + 1}")
        chosen = values.ZERO
        for number in range(SWITCH_INPUTS, 0, -1):
            chosen = select(apply("at_least", which, number), chosen, read(f"in{number}"))
        return chosen
    holds = TESTS[shader.category](shader.input("value1", shader.category != "ifequal"), shader.input("value2", 0))
    if shader.types[0] == "boolean":
        return holds
    return select(holds, read("in1"), read("in2")) if values.is_node(holds) else read("in1" if holds[0] else "in2")


NODES: dict[str, Read] = {
    "add": binary(add),
    "subtract": binary(subtract),
    "multiply": _product,
    "divide": binary(divide, 1),
    "modulo": binary(modulo, 1),
    "power": binary(power, 1),
    **dict.fromkeys(("min", "and", "logical_and"), binary(lambda a, b: apply("min", a, b))),
    **dict.fromkeys(("max", "or", "logical_or"), binary(lambda a, b: apply("max", a, b))),
    **dict.fromkeys(("not", "logical_not"), unary(lambda value: subtract(1, value))),
    "absval": unary(absolute),
    "sign": unary(_sign),
    "floor": unary(lambda value: apply("floor", value)),
    "ceil": unary(lambda value: multiply(apply("floor", multiply(value, -1)), -1)),
    "round": unary(lambda value: multiply(_sign(value), apply("floor", add(absolute(value), 0.5)))),
    "fract": unary(fractional),
    "sqrt": unary(root),
    "ln": unary(lambda value: apply("log", value), 1),
    "exp": unary(lambda value: apply("exp", value)),
    "sin": unary(lambda value: apply("sin", value)),
    "cos": unary(lambda value: apply("cos", value)),
    "tan": unary(lambda value: divide(apply("sin", value), apply("cos", value))),
    "asin": unary(lambda value: apply("atan2", value, _other_side(value))),
    "acos": unary(lambda value: apply("atan2", _other_side(value), value)),
    # Before MaterialX 1.39 its inputs were in1 and in2.
    "atan2": lambda shader, _: apply(
        "atan2", shader.input("in1" if shader.source("in1") else "iny", 0), shader.input("in2" if shader.source("in2") else "inx", 1)
    ),
    "dotproduct": _dot_product,
    "crossproduct": binary(values.cross),
    "magnitude": _magnitude,
    "normalize": lambda shader, _: values.unit(shader.input("in", 0), shader.width("in", 3)),
    "invert": lambda shader, _: subtract(shader.input("amount", 1), shader.input("in", 0)),
    "clamp": lambda shader, _: values.clamp(shader.input("in", 0), shader.input("low", 0), shader.input("high", 1)),
    "remap": _remap,
    "smoothstep": _smoothstep,
    **dict.fromkeys((*TESTS, "switch"), lambda shader, _: choice(shader, lambda name: shader.input(name, 0))),
}
