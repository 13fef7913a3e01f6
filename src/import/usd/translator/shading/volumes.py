"""Reads a material's volume shader as a sum of layers, each of which is one field times constant coefficients."""

import dataclasses
from collections.abc import Iterator
from typing import Any

import numpy

from shading import values
from shading.network import Shader, Unreadable
from shading.terminals import NODES

Value = Any  # As in values.py.
Term = tuple[str, Value, float]  # One of COEFFICIENTS, its value, and the anisotropy if it scatters.

COEFFICIENTS = ("absorption", "scattering", "emission")
PLAIN_ALBEDO = 0.5  # As in Blender.


class Unbounded(values.Node):
    """The operation "field", or "blackbody". Unlike a texel, it may be any number."""

    bounds: Any = (-values.UNBOUNDED * values.ONE, values.UNBOUNDED * values.ONE)


def field(name: str) -> Value:
    return Unbounded("field", name=name)


VOLUME_NODES = NODES | {"blackbody": lambda shader, _: Unbounded("blackbody", [shader.input("temperature", 5000)])}


@dataclasses.dataclass
class Layer:
    fields: list[str]  # Those that the steps read, as their images.
    steps: list[dict[str, Any]]  # For ../../texel_program.h.
    coefficients: dict[str, Any]
    anisotropy: float


def plain_terms(density: Value, albedo: Value) -> list[Term]:
    parts = zip(COEFFICIENTS, (1 - albedo, albedo), strict=False)
    return [(kind, values.multiply(density, share), 0.0) for kind, share in parts]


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
        new = Layer([], [], {name: numpy.zeros(3) for name in COEFFICIENTS}, anisotropy)
        _add_steps(source, new, {})
        alike = (one for one in layers if (one.fields, one.steps) == (new.fields, new.steps))
        layer = next((one for one in alike if kind != "scattering" or one.anisotropy == anisotropy), new)
        layer.coefficients[kind] += factor
        if layer is new:
            layers.append(new)
    return layers


def _factored(value: Value) -> tuple[Value, Value]:
    """As a field, which is grey if it can be, and a colour that multiplies it."""
    if not values.is_node(value):
        return values.ONE, numpy.maximum(values.mean(value)[:3], 0)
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


def _add_steps(value: Value, layer: Layer, numbers: dict[str, int]) -> int:
    if not values.is_node(value):
        layer.steps.append({"operation": "constant", "value": value.tolist()})
        return len(layer.steps) - 1
    if value.operation == "mix":
        return _add_steps(values.expand_mix(*value.inputs), layer, numbers)
    if value.key not in numbers:
        if value.operation == "field":
            step = {"operation": "image", "image": len(layer.fields)}
            layer.fields.append(value.details["name"])
        elif value.inputs:
            step = {"operation": value.operation, "inputs": [_add_steps(one, layer, numbers) for one in value.inputs]}
            step |= {name: array.ravel().tolist() for name, array in value.details.items()}
        else:
            raise ValueError("a volume has no texture coordinates, so its material cannot read an image")
        numbers[value.key] = len(layer.steps)
        layer.steps.append(step)
    return numbers[value.key]
