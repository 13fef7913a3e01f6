"""Takes the values of a network (../values.py) apart into expressions over single numbers."""

import json
from collections.abc import Callable
from typing import Any

from shading import values
from shading.programs.steps import Expressions, Listing, Number

Value = Any


class Lowering:
    """It knows all arithmetic. `leaf` gives a lane of any other node, such as an image, and of one that `is_leaf`."""

    def __init__(
        self, expressions: Expressions, leaf: Callable[[Value, int], Number], is_leaf: Callable[[Value], bool] = lambda _: False
    ) -> None:
        self._expressions, self._leaf, self._is_leaf = expressions, leaf, is_leaf
        self._known: dict[tuple[str, int], Number] = {}

    def lanes(self, value: Value, count: int) -> list[Number]:
        return [self.lane(value, lane) for lane in range(count)]

    def lane(self, value: Value, lane: int) -> Number:
        if not values.is_node(value):
            return float(value[lane])
        if (value.key, lane) not in self._known:
            self._known[value.key, lane] = (self._leaf if self._is_leaf(value) else self._lower)(value, lane)
        return self._known[value.key, lane]

    def _lower(self, node: Value, lane: int) -> Number:
        operation, inputs, details, expressions = node.operation, node.inputs, node.details, self._expressions
        if operation in values.OPERATIONS:
            return expressions.apply(operation, *[self.lane(value, lane) for value in inputs])
        if operation == "linear":
            row = details["matrix"][lane].tolist()
            terms = [(self.lane(inputs[0], source), factor) for source, factor in enumerate(row) if factor]
            return expressions.total(terms, float(details["offset"][lane]))
        if operation == "unit":
            vector = self.lanes(inputs[0], details["width"])
            length = expressions.apply("power", expressions.total(zip(vector, vector, strict=True)), 0.5)
            return expressions.apply("divide", self.lane(inputs[0], lane), length)
        if operation == "derivative":
            return expressions.derivative(self.lane(inputs[0], lane), details["side"])
        if operation == "step":
            operands = [self.lane(value, 0) for value in inputs]
            results = expressions.call(details["name"], *operands, detail=details["detail"])
            return results[details["places"][lane]] if lane < len(details["places"]) else 0.0
        return self._leaf(node, lane)


def baked_program(value: Value, count: int, image_of: Callable[[Value, int], tuple[Any, int]]) -> dict[str, Any]:
    """The `steps` that work out so many lanes from one texel of each of the `images`. `image_of` gives the image,
    and the channel of that, which one lane of a node stands for."""
    expressions = Expressions()

    def texel(node: Value, lane: int) -> Number:
        image, channel = image_of(node, lane)
        return expressions.call("texel", detail=json.dumps(image))[channel]

    numbers = Lowering(expressions, texel).lanes(value, count)
    listing = Listing(expressions)
    listing.add(expressions.call("store", *(numbers * 3)[:3], detail="base_color")[0])
    return {"steps": listing.steps, "images": [json.loads(image) for image in listing.images]}


def folded(value: Value, ask: Callable[..., Any]) -> Value:
    """A node that depends on nothing, such as a noise at a constant point, as a constant. Ferry works it out."""

    def run(part: Value, count: int) -> Any:
        return ask(steps=baked_program(part, count, lambda *_: (None, 0))["steps"])

    return values.lanes([*run(value, 3), run(values.lane(value, 3), 1)[0]])
