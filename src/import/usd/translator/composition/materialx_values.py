"""The values of a .mtlx file, in USD's types and in the stage's units."""

import dataclasses
import re
from typing import Any

import numpy
from pxr import Sdf, Tf, Usd, UsdGeom

from composition.assets import NAME_TO_SEARCH
from composition.materialx_documents import Element, beside

TYPES = {
    "boolean": Sdf.ValueTypeNames.Bool,
    "integer": Sdf.ValueTypeNames.Int,
    "float": Sdf.ValueTypeNames.Float,
    "vector2": Sdf.ValueTypeNames.Float2,
    "vector3": Sdf.ValueTypeNames.Float3,
    "vector4": Sdf.ValueTypeNames.Float4,
    "color3": Sdf.ValueTypeNames.Color3f,
    "color4": Sdf.ValueTypeNames.Color4f,
    "matrix33": Sdf.ValueTypeNames.Matrix3d,
    "matrix44": Sdf.ValueTypeNames.Matrix4d,
    "filename": Sdf.ValueTypeNames.Asset,
    "string": Sdf.ValueTypeNames.String,
}
NUMBER = re.compile(r"([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)f?")  # Shader writers add the "f" of C.
LARGEST_INTEGER = 2**31 - 1
LARGEST_FLOAT = 3.4028236e38  # Any number below this rounds to a finite float.


@dataclasses.dataclass(frozen=True)
class Constant:
    kind: str
    text: str
    color_space: str = ""
    file: str = ""  # The document that has it.
    scale: float = 1
    is_in_meters: bool = False  # Once it is scaled.

    def value(self, meters_per_unit: float = 1) -> Any:
        """None unless the whole text is one value of that type."""
        if self.kind == "filename":
            return self.text and beside(self.file, self.text)
        if self.kind == "string":
            return self.text
        if self.kind == "boolean":
            return {"true": True, "false": False}.get(self.text.strip().lower())
        words = [NUMBER.fullmatch(word) for word in self.text.replace(",", " ").split()]
        scale = self.scale / meters_per_unit if self.is_in_meters else self.scale
        numbers = [float(word[1]) * scale for word in words if word]
        if not numbers or len(numbers) < len(words) or self.kind not in TYPES:
            return None
        if max(map(abs, numbers)) > LARGEST_FLOAT:
            return None
        if self.kind in ("integer", "float") and len(numbers) > 1:  # Such as "0,5", with a decimal comma.
            return None
        if self.kind == "integer":
            return int(numbers[0]) if numbers[0].is_integer() and abs(numbers[0]) <= LARGEST_INTEGER else None
        if self.kind == "float":
            return numbers[0]
        vector = TYPES[self.kind].type.pythonClass
        return vector(*numbers) if len(numbers) == numpy.prod(vector.dimension) else None

    def write(self, attribute: Sdf.AttributeSpec, meters_per_unit: float) -> None:
        attribute.default = self.value(meters_per_unit)
        if self.color_space:
            attribute.colorSpace = self.color_space
        if self.kind == "filename" and not self.text.startswith(("./", "../")):
            attribute.customData[NAME_TO_SEARCH] = self.text


def meters_per_unit_of(stage: Usd.Stage) -> float:
    return (UsdGeom.StageHasAuthoredMetersPerUnit(stage) and UsdGeom.GetStageMetersPerUnit(stage)) or 1


def conversion(document: Element, unit: str, wanted: str) -> tuple[float, bool] | None:
    """The `scale` and `is_in_meters` of a constant, or None if the units are unknown. With no unit that is
    wanted, a length is in the stage's and an angle in degrees."""
    for kind in document.getUnitTypeDefs():
        sizes = {
            each.getName(): float(each.getAttribute("scale") or 1)
            for definition in document.getUnitDefs()
            if definition.getUnitType() == kind.getName()
            for each in definition.getUnits()
        }
        if unit in sizes and (not wanted or wanted in sizes):
            return sizes[unit] / (sizes.get(wanted) or 1), kind.getName() == "distance" and not wanted
    return None


def valid_name(name: str) -> str:
    """MaterialX allows a namespace and a leading digit, and USD does not."""
    return name if Sdf.Path.IsValidIdentifier(name) else str(Tf.MakeValidIdentifier(re.sub(r"^(?=\d)", "_", name)))
