"""Reads the priority of a solid of glass, as Arnold, Karma and RenderMan state it."""

from collections.abc import Callable

from shading import values
from shading.parameters import Surface, Value

MOST_PRIORITY = 1000  # As in ../../../../shading/material/glass_priority.h.
# These are primvars of an object, and the lowest number wins. Arnold's is an input of the shader, and there the
# highest wins, as it does in Ferry. Zero is the default of all three.
LOWEST_WINS = ("karma:object:dielectricpriority", "ri:attributes:trace:intersectpriority")


def with_priority(surface: Surface, read_primvar: Callable[[str], Value], refuse: Callable[[str], None]) -> Surface:
    """The surface with its `glass_priority`, which is the first of its shader's and its object's that is not zero."""
    others = {name: value for name, value in surface.items() if name != "glass_priority"}
    if values.is_constant(surface.get("transmission_weight", values.ZERO), 0):
        return others
    stated = [surface.get("glass_priority", values.ZERO)]
    for name in LOWEST_WINS:
        if values.is_node(primvar := read_primvar(name)):
            refuse(f"its {name} varies over it, and is left out")
        elif primvar is not None:
            stated.append(-primvar)
    priority = next((float(value[0]) for value in stated if value[0] != 0), 0.0)
    if not abs(priority) <= MOST_PRIORITY:
        refuse(f"the priority of its glass is further than {MOST_PRIORITY} from zero, and is cut to that")
    return others | ({"glass_priority": values.lanes(priority)} if priority else {})
