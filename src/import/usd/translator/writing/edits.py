"""The opinions of the layer that is being written."""

import os
from collections.abc import Iterable
from typing import Any

import numpy.typing
from pxr import Gf, Sdf, Usd

from composition.stage import Stage

Keys = dict[str, Any]  # Of a shot, or of its camera or one of its lights, as ../../shot_differences.h has them.
Array = numpy.typing.NDArray[numpy.float64]
TYPES = Sdf.ValueTypeNames
TRANSFORM = "xformOp:transform:ofTheShot"


def changed(own: Keys, wanted: Keys, keys: Iterable[str]) -> bool:
    return any(own.get(key) != wanted.get(key) for key in keys)


def axes_about(back: Any, up: Any) -> Array:
    """As rows of unit length: z is along `back`, and y leans toward `up` unless that lies along z."""
    z = numpy.array(back, float) / numpy.linalg.norm(back)
    x = next(across for guess in (up, (0, 0, -1), (0, 1, 0)) if numpy.linalg.norm(across := numpy.cross(guess, z)) > 1e-9)
    x /= numpy.linalg.norm(x)
    return numpy.array([x, numpy.cross(z, x), z])


class Layer:
    def __init__(self, stage: Stage, place: str) -> None:
        """`place` is the file that it is meant for."""
        self.stage = stage
        self.sdf = Sdf.Layer.CreateAnonymous(".usda")
        self._folder = os.path.realpath(os.path.dirname(place))

    def asset(self, file: str) -> str:
        path = os.path.relpath(os.path.join(os.path.realpath(os.path.dirname(file)), os.path.basename(file)), self._folder)
        return path if path.startswith("../") else f"./{path}"

    def find(self, path: str | Sdf.Path) -> Usd.Prim | None:
        return self.stage.find(Sdf.Path(path)) or None


class Edit:
    """Of one prim. The layer has a spec for it only once something is set."""

    def __init__(self, layer: Layer, path: str | Sdf.Path) -> None:
        self.layer = layer
        self.path = Sdf.Path(path)
        self.prim = layer.find(path)

    @property
    def spec(self) -> Sdf.PrimSpec:
        return Sdf.CreatePrimInLayer(self.layer.sdf, self.path)

    def define(self, kind: str) -> None:
        self.spec.typeName = kind
        for path in (path for path in self.path.GetPrefixes() if not self.layer.find(path)):
            self.layer.sdf.GetPrimAtPath(path).specifier = Sdf.SpecifierDef

    def apply(self, schema: str) -> None:
        schemas = self.spec.GetInfo("apiSchemas").prependedItems
        self.spec.SetInfo("apiSchemas", Sdf.TokenListOp.Create(prependedItems=list(dict.fromkeys([*schemas, schema]))))

    def get(self, name: str, default: Any) -> Any:
        """As the stage has it."""
        attribute = self.prim and self.prim.GetAttribute(name)
        value = attribute.Get(self.layer.stage.time) if attribute else None
        return default if value is None else value

    def set(self, name: str, kind: Sdf.ValueTypeName, value: Any, is_uniform: bool = False) -> None:
        variability = Sdf.VariabilityUniform if is_uniform else Sdf.VariabilityVarying
        (self.spec.attributes.get(name) or Sdf.AttributeSpec(self.spec, name, kind, variability)).default = value

    def set_floats(self, numbers: dict[str, float]) -> None:
        for name, number in numbers.items():
            self.set(name, TYPES.Float, float(number))

    def set_color(self, name: str, color: Any) -> None:
        self.set(name, TYPES.Color3f, Gf.Vec3f(*map(float, color)))

    def set_targets(self, name: str, paths: Iterable[str | Sdf.Path]) -> None:
        targets = Sdf.RelationshipSpec(self.spec, name, False).targetPathList
        targets.ClearEditsAndMakeExplicit()
        targets.explicitItems = list(map(Sdf.Path, paths))

    def place(self, axes: Array, position: Any) -> None:
        """In the world, whatever is above it."""
        matrix = numpy.identity(4)
        matrix[:3, :3], matrix[3, :3] = axes + 0.0, position
        self.set(TRANSFORM, TYPES.Matrix4d, Gf.Matrix4d(matrix))
        self.set("xformOpOrder", TYPES.TokenArray, ["!resetXformStack!", TRANSFORM], is_uniform=True)
