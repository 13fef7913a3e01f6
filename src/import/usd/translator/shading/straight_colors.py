"""Divides a cut-out's colours by its alpha, where both come from one EXR.

OpenEXR's colours are multiplied by alpha by convention, and a surface's opacity would multiply them a second time.
An image whose alpha cuts nothing may hold packed data, so it is read as it is.
"""

from collections.abc import Iterable

from composition.assets import may_hold_floats
from shading import values
from shading.parameters import Value
from shading.textures import files_whose_alpha_is_read


def with_straight_colors(surface: dict[str, Value], color_inputs: Iterable[str]) -> dict[str, Value]:
    """A colour that reads the alpha for itself, as with MaterialX's `unpremult`, gets the file's own values."""
    cutting = files_whose_alpha_is_read(surface.get("alpha", values.ONE), lanes=1)
    cutting = {name for name, file in cutting.items() if may_hold_floats(file)}
    colors = {name: surface[name] for name in color_inputs if cutting and name in surface}
    return surface | {
        name: _divided(color, cutting - files_whose_alpha_is_read(color, lanes=3).keys(), {}) for name, color in colors.items()
    }


def _divided(value: Value, files: set[str], done: dict[str, Value]) -> Value:
    if not values.is_node(value):
        return value
    if value.key not in done:
        inputs, details = value.inputs, value.details
        if value.operation != "image":
            inputs = [_divided(source, files, done) for source in inputs]
        elif details["image"]["file"]["name"] in files:
            details = details | {"image": details["image"] | {"divides_by_alpha": True}}
        done[value.key] = values.Node(value.operation, inputs, value.needs_hit, **details)
    return done[value.key]
