"""The values of a light's inputs. Its luminance is its colour times intensity * 2^exposure."""

from typing import Any

import numpy.typing
from pxr import Usd, UsdGeom, UsdShade

from composition.prim_types import ARNOLDS_SWITCH, is_arnolds_light
from context import Context
from controls.rules import OF_A_MESH_LIGHT, as_on_a_lamp
from controls.unread import controls_among
from shading import values
from shading.color_spaces import clipped_light, space_of, to_rec709
from shading.network import is_output, source_of
from shot.visibility import Visibility

Array = numpy.typing.NDArray[Any]


class LightInputs:
    def __init__(self, context: Context, prim: Usd.Prim, visibility: Visibility) -> None:
        self.context = context
        self.prim = prim
        self.visibility = visibility
        # A light is asked for some fifty attributes, and has few of them.
        self.authored = frozenset(prim.GetAuthoredPropertyNames())
        self._names = self.authored.union(prim.GetPrimDefinition().GetPropertyNames())
        self._controls = controls_among(self.authored)
        # Those of Arnold's own parameters that overrule UsdLux's. On a mesh they have a prefix, and the bare names are the shape's.
        self._overruling = self._controls
        self.is_arnolds = is_arnolds_light(prim)
        if prim.IsA(UsdGeom.Gprim):
            self._overruling = {as_on_a_lamp(name): written for name, written in self._controls.items() if name.startswith(OF_A_MESH_LIGHT)}
            self._controls = self._overruling if self.is_arnolds else self._controls | self._overruling
        if self.is_arnolds:
            self.authored = self._names = frozenset(self._overruling.values())

    def attribute(self, name: str) -> Usd.Attribute:
        """The one that gives an input its value. Files from before 2021 have no prefix on a light's inputs."""
        current = self.prim.GetAttribute(f"inputs:{name}")
        if name not in self.authored and f"inputs:{name}" not in self.authored:
            return current
        old = self.prim.GetAttribute(name)
        if current and current.HasAuthoredConnections():
            source = source_of(self.context, UsdShade.Input(current))
            if source and not is_output(source):
                return source
            if source:
                text = "a shader that is connected to a light's input is ignored"
                self.context.unsupported(self.prim, "shading-networks", text)
        is_old = old and old.HasAuthoredValue() and not (current and current.HasAuthoredValue())
        return old if is_old else current

    def __call__(self, name: str, default: Any = None) -> Any:
        if name not in self._names and f"inputs:{name}" not in self._names:
            return default
        if name.startswith("primvars:"):
            return self.context.constant(self.prim, name, default)
        return self.context.value(self.attribute(name), default)

    def control(self, name: str, default: Any = None) -> Any:
        """The value of another renderer's control, such as `arnold:camera`, under whichever prefix the light has it."""
        if name not in self._controls:
            return default
        written = self._controls[name]
        if written.startswith("inputs:"):
            return self(name, default)
        return self.context.constant(self.prim, written, default)

    def color(self, name: str, default: tuple[float, float, float]) -> Array:
        """In Rec. 709, as four lanes."""
        color = values.lanes(self(name, default))
        if (attribute := self.attribute(name)) and (space := space_of(self.context, attribute)):
            return to_rec709(color, *space)
        return color

    def _arnolds(self, name: str) -> Any:
        return self.control(f"arnold:{name}") if f"arnold:{name}" in self._overruling else None

    def _overruled(self, name: str, default: Any) -> Any:
        return self(name, default) if (own := self._arnolds(name)) is None else own

    def is_normalized(self) -> bool:
        return bool(self._overruled("normalize", self.is_arnolds))

    def luminance(self) -> Array:
        brightness = self._overruled("intensity", 1) * 2 ** self._overruled("exposure", 0)
        if self.is_arnolds and not self.context.get(self.prim, ARNOLDS_SWITCH):
            brightness = 0
        if brightness < 0:
            self.context.unsupported(self.prim, "lights", "a light of negative intensity gives no light")
        color = self.color("color" if self._arnolds("color") is None else self._controls["arnold:color"], (1, 1, 1))
        return clipped_light(color * brightness, self.context.renders_in_acescg)[:3]
