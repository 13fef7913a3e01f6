"""Compositing, hue and saturation, and the colour of a black body."""

import functools
from collections.abc import Callable
from typing import Any

from shading import values
from shading.library.maths import Read, Value, absolute, fractional, greater, modulo, unary
from shading.values import add, apply, divide, lane, mix, multiply, select, subtract

LUMINANCE = (0.2722287, 0.6740818, 0.0536895)  # MaterialX's default, whatever the colour space.
TINY = 1e-8
XYZ_TO_REC709 = [[3.2406, -1.5372, -0.4986, 0], [-0.9689, 1.8758, 0.0415, 0], [0.0557, -0.2040, 1.0570, 0], [0] * 4]


def _alpha(color: Value) -> Value:
    return lane(color, 3)


def _keeping_alpha(adjust: Callable[[Any, Value], Value], default: Any = 0) -> Read:
    def read(shader: Any, _: str) -> Value:
        color = shader.input("in", default)
        adjusted = adjust(shader, color)
        return values.join(adjusted, 3, _alpha(color)) if shader.types[0] == "color4" else adjusted

    return read


def to_hsv(color: Value) -> Value:
    red, green, blue = (lane(color, index) for index in range(3))
    least, most = (apply(end, red, apply(end, green, blue)) for end in ("min", "max"))
    spread = select(greater(most, 0), subtract(most, least), 0)
    of_red, of_green, of_blue = (
        add(subtract(a, b), multiply(spread, sixths))
        for a, b, sixths in ((green, blue, 0), (blue, red, 2), (red, green, 4))
    )
    turn = select(apply("at_least", red, most), of_red, select(apply("at_least", green, most), of_green, of_blue))
    return values.combine(fractional(divide(turn, multiply(spread, 6))), divide(spread, most), most)


def from_hsv(color: Value) -> Value:
    hue, saturation, value = (lane(color, index) for index in range(3))
    pure = values.clamp(subtract(absolute(subtract(modulo(add(multiply(hue, 6), (0, 4, 2)), 6), 3)), 1))
    return multiply(value, mix(1, pure, apply("max", saturation, 0)))


def _blend(function: Callable[[Value, Value], Value], divisor: Callable[[Value], Value] | None = None) -> Read:
    """The result is zero wherever the `divisor` of the foreground is."""

    def over_background(shader: Any, _: str) -> Value:
        weight = shader.input("mix", float(shader.category != "mix"))
        # An input that has no weight is not looked at, so nothing that feeds it is refused.
        shader.pass_over("fg", "bg")
        if not values.is_node(weight) and not weight.any():
            return shader.input("bg", 0)
        if not values.is_node(weight) and shader.category == "mix" and (weight == 1).all():
            return shader.input("fg", 0)
        front, back = shader.input("fg", 0), shader.input("bg", 0)
        blended = mix(back, function(front, back), weight)
        return select(apply("at_least", absolute(divisor(front)), TINY), blended, 0) if divisor else blended

    return over_background


def _disjoint_over(front: Value, back: Value) -> Value:
    covered = add(_alpha(front), _alpha(back))
    share = select(greater(covered, 1), divide(subtract(1, _alpha(front)), _alpha(back)), 1)
    return values.join(add(front, multiply(back, share)), 3, apply("min", covered, 1))


def _over(front: Value, back: Value) -> Value:
    return add(front, multiply(back, subtract(1, _alpha(front))))


def _premultiplied(color: Value) -> Value:
    return values.join(multiply(color, _alpha(color)), 3, _alpha(color))


def polynomial(x: Value, *coefficients: float) -> Value:
    """They are from the highest power down."""
    return functools.reduce(lambda total, coefficient: add(multiply(total, x), coefficient), coefficients, values.ZERO)


def _blackbody(shader: Any, _: str) -> Value:
    """By the fit of Kang and others (2002), with a luminance of one."""
    kelvin = values.clamp(shader.input("temperature", 5000), 800, 25000)
    t, is_hot, is_warm = divide(1000, kelvin), apply("at_least", kelvin, 4000), apply("at_least", kelvin, 2222)
    x = select(
        is_hot,
        polynomial(t, -3.0258469, 2.1070379, 0.2226347, 0.240390),
        polynomial(t, -0.2661239, -0.2343580, 0.8776956, 0.179910),
    )
    cooler = select(
        is_warm,
        polynomial(x, -0.9549476, -1.37418593, 2.09137015, -0.16748867),
        polynomial(x, -1.1063814, -1.34811020, 2.18555832, -0.20219683),
    )
    y = select(is_hot, polynomial(x, 3.0817580, -5.87338670, 3.75112997, -0.37001483), cooler)
    return apply("max", values.linear(divide(values.combine(x, y, subtract(1, add(x, y))), y), XYZ_TO_REC709), 0)


NODES: dict[str, Read] = {
    "luminance": _keeping_alpha(lambda shader, color: values.dot(color, shader.input("lumacoeffs", LUMINANCE))),
    "rgbtohsv": _keeping_alpha(lambda _, color: to_hsv(color)),
    "hsvtorgb": _keeping_alpha(lambda _, color: from_hsv(color)),
    "premult": unary(_premultiplied, (0, 0, 0, 1)),
    "unpremult": _keeping_alpha(lambda _, color: divide(color, _alpha(color)), (0, 0, 0, 1)),
    "blackbody": _blackbody,
    "mix": _blend(lambda front, _: front),
    "plus": _blend(add),
    "minus": _blend(lambda front, back: subtract(back, front)),
    "difference": _blend(lambda front, back: absolute(subtract(back, front))),
    "screen": _blend(lambda front, back: mix(front, 1, back)),
    "burn": _blend(lambda front, back: subtract(1, divide(subtract(1, back), front)), lambda front: front),
    "dodge": _blend(lambda front, back: divide(back, subtract(1, front)), lambda front: subtract(1, front)),
    "over": _blend(_over),
    "disjointover": _blend(_disjoint_over),
    "matte": _blend(lambda front, back: _over(_premultiplied(front), back)),
    "in": _blend(lambda front, back: multiply(front, _alpha(back))),
    "out": _blend(lambda front, back: multiply(front, subtract(1, _alpha(back)))),
    "mask": _blend(lambda front, back: multiply(back, _alpha(front))),
    "inside": lambda shader, _: multiply(shader.input("in", 0), shader.input("mask", 1)),
    "outside": lambda shader, _: multiply(shader.input("in", 0), subtract(1, shader.input("mask", 0))),
}
