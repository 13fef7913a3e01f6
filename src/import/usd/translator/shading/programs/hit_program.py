"""Compiles the inputs of a material that must be worked out at each hit."""

import functools
import json
from typing import Any

from composition.assets import may_hold_floats
from shading.directions import AXES
from shading.programs.lowering import Lowering, Value
from shading.programs.slots import OF_UV, Channel, Slots
from shading.programs.steps import Expressions, Listing, Number, Result

COORDINATES = ("u", "v", "second_u", "second_v")
SHARE_FOR_NORMALS = 0.25  # Of a ray's width, as in src/render/shade/texturing.cpp.


class HitProgram:
    def __init__(self) -> None:
        self._expressions = Expressions()
        self._stores: list[Result] = []
        # An image that names no colour space is under the sRGB curve if it feeds a colour.
        self._lowerings = {
            is_color: Lowering(self._expressions, functools.partial(self._leaf, is_color=is_color))
            for is_color in (False, True)
        }

    def store(self, name: str, value: Value, count: int, is_color: bool) -> None:
        numbers = self._lowerings[is_color].lanes(value, count)
        self._stores += self._expressions.call("store", *(numbers * 3)[:3], detail=name)

    def needs(self) -> tuple[set[Channel], set[str]]:
        """The primvars that it reads, and the names of the inputs."""
        steps = self._expressions.needed_for(self._stores)
        channels = {step.detail[0] for step in steps if step.operation == "primvar"}
        return channels, {step.detail for step in steps if step.operation == "input"}

    def fields(self, slots: Slots) -> dict[str, Any]:
        listing = Listing(self._expressions, lambda detail: self._primvar(slots, *detail))
        for store in self._stores:
            listing.add(store)
        return {"steps": listing.steps, "images": [json.loads(image) for image in listing.images]}

    def _input(self, name: str) -> list[Result]:
        return self._expressions.call("input", detail=name)

    def _primvar(self, slots: Slots, channel: Channel, order: int) -> Number:
        """Its value for the order zero, and then its derivative along each side."""
        if (place := slots.place_of(channel)) < 2 * len(slots.direct):
            return self._input(COORDINATES[place])[order]
        u, v = map(self._input, COORDINATES[2:])
        table = json.dumps({"channels": slots.tabled_channels})
        value, along_u, along_v = self._expressions.call("table", u[0], v[0], place - 2.0, detail=table)
        return self._expressions.total([(along_u, u[order]), (along_v, v[order])]) if order else value

    def _leaf(self, node: Value, lane: int, is_color: bool) -> Number:
        details = node.details
        if node.operation == "uv":
            return self._channel(OF_UV, details["primvar"], lane) if lane < 2 else 0.0
        if node.operation == "primvar" and (table := details["table"]):
            place, name = self._input("instance_place")[:2], json.dumps({key: table[key] for key in ("key", "channels")})
            return self._expressions.call("table", *place, float(table["first"] + lane), detail=name)[0]
        if node.operation == "primvar":
            return self._channel(details["interpolation"], details["name"], lane)
        if node.operation == "from_tangent":
            axes = (self._input(name)[lane % 3] for name in AXES)
            return self._expressions.total(zip(axes, self._lowerings[False].lanes(node.inputs[0], 3), strict=True))
        return self._texel(node, lane, is_color)

    def _channel(self, interpolation: str, name: str, number: int) -> Number:
        return self._expressions.call("primvar", detail=(Channel(interpolation, name, number), 0))[0]

    def _texel(self, node: Value, lane: int, is_color: bool) -> Number:
        expressions, image = self._expressions, node.details["image"]
        if node.inputs:
            uv = self._lowerings[False].lanes(node.inputs[0], 2)
        else:
            uv = [self._channel(OF_UV, image["primvar"], axis) for axis in (0, 1)]
        width = expressions.times(self._input("width")[0], SHARE_FOR_NORMALS if image.get("is_direction") else 1.0)
        sides = [expressions.times(expressions.derivative(axis, side), width) for side in (0, 1) for axis in uv]
        stored = image | {"srgb": is_color if image["srgb"] is None else image["srgb"]}
        # Read whole, an image has 8 bits a channel, no sign and no alpha.
        is_data = image.get("numbers", 0) or not is_color
        if lane == 3 or image.get("numbers") == 1 or (is_data and may_hold_floats(image["file"])):
            stored = one_channel_of(stored, lane)
        texels = expressions.call("look_up", *uv, *sides, detail=json.dumps({"images": [stored]}))
        texel: Number = texels[0 if "channel" in stored else lane]
        for axis in (0, 1):
            if image["wraps"][axis] == "black" and "tiles" not in image["file"]:
                along_u, along_v, offset = map(float, image["transform"][axis::2])
                place = expressions.total([(uv[0], along_u), (uv[1], along_v)], offset)
                margin = expressions.apply("min", place, expressions.apply("subtract", 1.0, place))
                border = float(image.get("border", [0] * 4)[lane])
                texel = expressions.apply("select", expressions.apply("at_least", margin, 0.0), texel, border)
        return texel


def one_channel_of(image: dict[str, Any], channel: int) -> dict[str, Any]:
    """As a grey image, which keeps every bit."""
    return image | {"channel": channel, "gap": [image["gap"][channel]] * 3 + [1]}
