"""The values of a light's inputs. Its luminance is its colour times intensity * 2^exposure."""

from typing import Any

import numpy.typing
from pxr import Usd, UsdShade

from context import Context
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

    def color(self, name: str, default: tuple[float, float, float]) -> Array:
        """In Rec. 709, as four lanes."""
        color = values.lanes(self(name, default))
        if (attribute := self.attribute(name)) and (space := space_of(self.context, attribute)):
            return to_rec709(color, *space)
        return color

    def luminance(self) -> Array:
        brightness = self("intensity", 1) * 2 ** self("exposure", 0)
        if brightness < 0:
            self.context.unsupported(self.prim, "lights", "a light of negative intensity gives no light")
        return clipped_light(self.color("color", (1, 1, 1)) * brightness, self.context.renders_in_acescg)[:3]
