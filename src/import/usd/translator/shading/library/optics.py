"""The nodes that work out the inputs of closures."""

from typing import Any

from shading import values
from shading.library.colors import TINY
from shading.library.maths import Read, Value, root
from shading.parameters import MOST_STANDARD_ANISOTROPY, artistic_ior, square
from shading.values import apply, lane


def _anisotropic_alphas(shader: Any, _: str) -> Value:
    alpha = values.clamp(square(shader.input("roughness", 0)), TINY)
    aspect = root(values.subtract(1, values.clamp(shader.input("anisotropy", 0), 0, MOST_STANDARD_ANISOTROPY)))
    return values.combine(apply("min", values.divide(alpha, aspect), 1), values.multiply(alpha, aspect))


def _dual_alphas(shader: Any, _: str) -> Value:
    roughness = shader.input("roughness", 0)
    return values.clamp(square(values.select(apply("at_least", roughness, 0), roughness, lane(roughness, 0))), TINY)


def _artistic_ior(shader: Any, output: str) -> Value:
    colors = shader.input("reflectivity", (0.944, 0.776, 0.373)), shader.input("edge_color", (0.998, 0.981, 0.751))
    return artistic_ior(*colors)[output == "extinction"]


NODES: dict[str, Read] = {
    "roughness_anisotropy": _anisotropic_alphas,
    "roughness_dual": _dual_alphas,
    "artistic_ior": _artistic_ior,
}
