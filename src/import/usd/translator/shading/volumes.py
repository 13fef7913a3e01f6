"""Reads a material's volume shader as a sum of layers, each of which is one field times constant coefficients."""

import dataclasses
from collections.abc import Iterator
from typing import Any

import numpy

from shading import values
from shading.network import Shader, Unreadable
from shading.programs.lowering import baked_program
from shading.terminals import NODES
from shading.unread_inputs import refuse_unread_inputs

Value = Any  # As in values.py.
Term = tuple[str, Value, float]  # One of COEFFICIENTS, its value, and the anisotropy if it scatters.

COEFFICIENTS = ("absorption", "scattering", "emission")
PLAIN_ALBEDO = 0.5  # As in Blender.


class Unbounded(values.Node):
    """The operation "field". Unlike a texel, it may be any number."""

    bounds: Any = (-values.UNBOUNDED * values.ONE, values.UNBOUNDED * values.ONE)


def field(name: str) -> Value:
    return Unbounded("field", name=name)


def _blackbody(shader: Shader, _: str) -> Value:
    """A fire has the colours of Ferry's lights, which follow Planck's law."""
    return values.step("blackbody", [shader.input("temperature", 5000)], places=range(3))


VOLUME_NODES = NODES | {"blackbody": _blackbody}


@dataclasses.dataclass
class Layer:
    fields: list[str]  # Those that the steps read, as their images.
    steps: list[Any]  # For ../../programs.h. There are none if it is one field as it is.
    coefficients: dict[str, Any]
    anisotropy: float


def plain_terms(density: Value, albedo: Value) -> list[Term]:
    parts = zip(COEFFICIENTS, (values.linear(albedo, -values.IDENTITY, values.ONE), albedo), strict=False)
    return [(kind, values.multiply(density, share), 0.0) for kind, share in parts]


def read_volume(shader: Shader) -> list[Term]:
    """Of a material's volume shader. Raises Unreadable if Ferry does not know a part of it."""
    shader.network.abandon_readings()  # Those of a shader that was tried before.
    terms = list(terms_of(shader))
    refuse_unread_inputs(shader.network)
    return terms


def terms_of(shader: Shader | None, weight: Value = values.ONE) -> Iterator[Term]:
    """Of a volume shader, a VDF or an EDF."""
    if shader is None:
        return
    category = shader.category.removesuffix("_volumeshader")
    if category == "volume":
        parts = {"vdf": weight, "edf": weight}
    elif category == "volumematerial":
        parts = {"volumeshader": weight}
    elif category in ("add_vdf", "add_edf"):
        parts = {"in1": weight, "in2": weight}
    elif category in ("mix", "mix_vdf", "mix_edf"):
        share = shader.input("mix", 0)
        rest = values.linear(share, -values.IDENTITY, values.ONE)
        parts = {"fg": values.multiply(weight, share), "bg": values.multiply(weight, rest)}
    elif category[:-1] in ("multiply_vdf", "multiply_edf"):
        parts = {"in1": values.multiply(weight, shader.input("in2", 1))}
    else:
        parts = {}
        yield from ((kind, values.multiply(weight, value), anisotropy) for kind, value, anisotropy in _own_terms(shader))
    for name, part in parts.items():
        yield from terms_of(shader.node_before(name), part)


def _own_terms(shader: Shader) -> Iterator[Term]:
    if shader.category == "uniform_edf":
        yield "emission", shader.input("color", 1), 0.0
    elif shader.category in ("absorption_vdf", "anisotropic_vdf"):
        anisotropy = float(shader.constant("anisotropy", 0)[0])
        yield "scattering", shader.input("scattering", 0), anisotropy
        yield "absorption", shader.input("absorption", 0), anisotropy
    else:
        raise Unreadable(shader)


def layers_of(terms: list[Term]) -> list[Layer]:
    layers: list[Layer] = []
    for kind, value, anisotropy in sorted(terms, key=lambda term: term[0] != "scattering"):
        source, factor = _factored(value)
        if not factor.any():
            continue
        program = baked_program(source, 3, lambda node, lane: (node.details["name"], lane))
        steps = [] if isinstance(source, Unbounded) else program["steps"]
        new = Layer(program["images"], steps, {name: numpy.zeros(3) for name in COEFFICIENTS}, anisotropy)
        alike = (one for one in layers if (one.fields, one.steps) == (new.fields, new.steps))
        layer = next((one for one in alike if kind != "scattering" or one.anisotropy == anisotropy), new)
        layer.coefficients[kind] += factor
        if layer is new:
            layers.append(new)
    return layers


def _factored(value: Value) -> tuple[Value, Value]:
    """As a field, which is grey if it can be, and a colour that multiplies it."""
    if not values.is_node(value):
        return values.ONE, numpy.maximum(value[:3], 0)
    source, matrix, offset = values.as_linear(value)
    rows = matrix[:3]
    factor = rows.sum(axis=1)
    if not offset[:3].any() and rows.min() >= 0:
        if (rows.diagonal() == factor).all():
            return source, factor
        row = rows[factor.argmax()] / factor.max()
        if numpy.allclose(numpy.outer(factor, row), rows, rtol=1e-9, atol=0):
            return values.linear(source, [row] * 4), factor
    return value, numpy.ones(3)
