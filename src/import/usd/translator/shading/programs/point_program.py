"""Compiles a cut-out or a displacement, which can read less than a hit can (src/shading/network/point_program.h)."""

from shading import values
from shading.programs.hit_program import HitProgram
from shading.programs.lowering import Lowering, Value
from shading.programs.slots import Slots
from shading.programs.steps import Number

NEEDS_A_HIT = ("look_up", "slope", "table", "random", "input")


class PointProgram(HitProgram):
    """The part of the value that folds to one texture is left to the caller, as `image`. A mask runs from 0 to 1."""

    def __init__(self, value: Value, is_mask: bool) -> None:
        super().__init__()
        self._is_mask = is_mask
        self._images: dict[str, Value] = {}
        self._lowerings[False] = Lowering(self._expressions, self._part, is_leaf=_folds)
        self.store("base_color", value, 1, is_color=False)

    @property
    def image(self) -> Value:
        return next(iter(self._images.values()), values.ONE)

    def can_run(self) -> bool:
        def is_at_hand(operation: str, detail: Value) -> bool:
            is_derivative = operation == "primvar" and detail[1]
            return not is_derivative and (operation not in NEEDS_A_HIT or detail == "object_position")

        steps = self._expressions.needed_for(self._stores)
        return len(self._images) <= 1 and all(is_at_hand(step.operation, step.detail) for step in steps)

    def fits(self, slots: Slots) -> bool:
        """A ray that is being cast cannot read a table."""
        return not self._is_mask or all(slots.place_of(one) < 2 * len(slots.direct) for one in self.needs()[0])

    def _part(self, node: Value, lane: int) -> Number:
        if not _folds(node):
            return self._leaf(node, lane, is_color=False)
        if not values.is_node(part := values.lane(node, lane)):
            return float(part[0])
        low, high = (float(end[0].clip(-4, 4)) for end in part.bounds) if self._is_mask else (0.0, 1.0)
        self._images[part.key] = values.divide(values.subtract(part, low), high - low)
        return self._expressions.total([(self._expressions.call("texel", detail="null")[0], high - low)], low)


def _folds(node: Value) -> bool:
    return not node.needs_hit and len(node.mappings) == 1
