"""Writes a value (values.py) as one input of a material: a `factor`, and `layers` that are blended into it.

A layer is one texture lookup. Where it can, it is an image as it is, which many inputs can then share.
Otherwise it is a program of `steps`, which Ferry runs on every texel of its `images` while it bakes. An input
has several layers only if its images are mapped in different ways.
"""

import functools
from typing import Any

import numpy

from composition.assets import may_hold_floats
from shading import values
from shading.color_spaces import ACESCG, to_ap1, to_rec709

COLOR, EMISSION, NUMBER, NORMAL, MASK, HEIGHT = "color", "emission", "number", "normal", "mask", "height"
MOST_IMAGES = 64  # Of a layer, where each channel that is read alone counts as one. ../../textures.cpp has the same limit.
MOST_STEPS = 256  # And ../../texel_program.h this one.
MOST_LAYERS = 6


class CannotEncode(Exception):
    """Its message says what Ferry cannot do."""


def encode(value, use, is_wide=False):
    """A colour that `is_wide` keeps all that ACEScg has."""
    if use == NORMAL and values.is_node(value) and 0 < len(value.normal_maps) <= MOST_LAYERS:
        layers = [layer for one in value.normal_maps for layer in encode(one, use)["layers"]]
        return {"factor": [1, 1, 1], "layers": layers}
    if use == NORMAL:
        value = values.linear(value, values.IDENTITY / 2, values.ONE / 2)
    if not values.is_node(value):
        return {"factor": values.mean(value)[:3].tolist()}
    stack = _stack(value) if use in (COLOR, NUMBER) and len(value.mappings) > 1 else None
    if stack and len(stack) <= MOST_LAYERS:
        layers = [_stacked_layer(blend, part, use, is_wide) for blend, part in stack]
        is_clamped = any(_may_be_clamped(blend, part, use) for blend, part in stack)
        return {"factor": [1, 1, 1], "layers": layers} | ({"is_clamped": True} if is_clamped else {})
    if len(value.mappings) > 1:
        if any(is_set for _, is_set, *_ in value.mappings) or len({uv for uv, *_ in value.mappings}) > 1:
            raise CannotEncode("this maths on images with different mappings")
        return {"factor": [1, 1, 1], "layers": [_computed_layer(value, use, is_wide) | {"is_resampled": True}]}
    return _plain_input(value, use) or _computed_input(value, use, is_wide)


def _computed_input(value: Any, use: str, is_wide: bool) -> dict[str, Any]:
    layer = _computed_layer(value, use, is_wide)
    layers = [layer]
    if use in (COLOR, NUMBER) and all(image["wraps"] == ["black", "black"] and "tiles" not in image["file"] for image in layer["images"]):
        layer["is_black_outside"] = True
        color = _beyond_edges(_in_range(value, is_wide), {})[[0, 1, 2] if use == COLOR else [0, 0, 0]]
        if color.any():
            image = value
            while image.operation != "image":
                image = next(filter(values.is_node, image.inputs))
            layers.append(_border_layer(image, use, color))
    return {"factor": [1, 1, 1], "layers": layers}


def _beyond_edges(value: Any, known: dict[str, Any]) -> Any:
    """What a value is where each of its images is black, or has the colour of its border."""
    if not values.is_node(value):
        return value
    if value.key not in known:
        inputs = [_beyond_edges(part, known) for part in value.inputs]
        if value.operation == "image":
            known[value.key] = numpy.array(value.details["image"].get("border", values.ZERO))
        elif value.operation == "linear":
            known[value.key] = values.linear(inputs[0], value.details["matrix"], value.details["offset"])
        else:
            known[value.key] = values.expand_mix(*inputs) if value.operation == "mix" else values.apply(value.operation, *inputs)
    return known[value.key]


def _stack(value):
    """The value as pairs of a blend and a part that has one mapping, or None if it cannot be so divided."""
    if not values.is_node(value):
        return None
    if len(value.mappings) == 1:
        return [("multiply", value)]
    if value.operation == "linear":
        source, matrix, offset = values.as_linear(value)
        scales = numpy.diag(matrix)
        stack = _stack(source)
        if not stack or offset.any() or (matrix != numpy.diag(scales)).any():
            return None
        return [
            (
                blend,
                (
                    _as_node(values.multiply(part, scales), part)
                    if number == 0 or blend in ("add", "mix")
                    else part
                ),
            )
            for number, (blend, part) in enumerate(stack)
        ]
    if value.operation == "mix":
        back, front, weight = value.inputs
        below = _stack(_as_node(back, weight))
        if below and all(len(getattr(part, "mappings", ())) <= 1 for part in (front, weight)):
            return [*below, ("weight", weight), ("mix", _as_node(front, weight))]
    if value.operation in ("multiply", "add"):
        deeper, other = sorted(value.inputs, key=lambda node: -len(node.mappings))
        if len(other.mappings) == 1 and (below := _stack(deeper)):
            return [*below, (value.operation, other)]
    return None


def _as_node(value, node):
    """A layer needs an image, so a constant is written as one that does not matter."""
    if values.is_node(value):
        return value
    return values.Node("linear", [values.as_linear(node)[0]], matrix=0 * values.IDENTITY, offset=value)


def _may_be_clamped(blend, value, use):
    """Shading keeps a weight from 0 to 1, and `_signed_layer` a computed colour above -1."""
    least, most = (end[:3].round(6) for end in value.bounds)
    if blend == "weight":
        return least.min() < 0 or most.max() > 1
    return use == COLOR and least.min() < -1 and values.as_linear(value)[0].operation != "image"


def _stacked_layer(blend, value, use, is_wide):
    """Its `scale` and `bias` are applied to each lookup, and so may be negative."""
    use = NUMBER if blend == "weight" else use
    source, matrix, offset = values.as_linear(value)
    channels = abs(matrix[:3]).argmax(axis=1)
    scales = matrix[range(3), channels]
    is_gray = (channels == channels[0]).all()
    if numpy.count_nonzero(matrix[:3]) > numpy.count_nonzero(scales) or not (is_gray or _is_diagonal(matrix)):
        return _signed_layer(value, use, values.ONE[:3], values.ZERO[:3], is_wide) | {"blend": blend}
    if source.operation != "image":
        part = values.lane(source, channels[0]) if is_gray else source
        return _signed_layer(part, use, scales, offset[:3], is_wide and not is_gray) | {"blend": blend}
    channel = int(channels[0])
    layer = {"images": [_image_for(source, use, reads_alpha=channel == 3)], "channel": channel}
    return layer | {"is_gray": bool(is_gray), "blend": blend, "scale": scales.tolist(), "bias": offset[:3].tolist()}


def _signed_layer(value, use, scale, bias, is_wide):
    """A colour is stored with no sign. So one that may be negative is raised first, by one at most."""
    if is_wide and use == COLOR and values.is_node(value) and to_ap1(value).bounds[0][:3].min() > -1e-3:
        return _Program(value, use).fields | {"scale": scale.tolist(), "bias": bias.tolist(), "is_wide": True}
    rise = (-value.bounds[0][:3]).clip(0, 1) if use == COLOR and values.is_node(value) else values.ZERO[:3]
    raised = values.linear(value, offset=[*rise, 0]) if rise.any() else value
    return _Program(raised, use).fields | {"scale": scale.tolist(), "bias": (bias - scale * rise).tolist()}


def _is_diagonal(matrix):
    """As far as red, green and blue go."""
    return numpy.count_nonzero(matrix[:3]) == numpy.count_nonzero(numpy.diag(matrix)[:3])


def _in_range(value: Any, is_wide: bool) -> Any:
    return to_rec709(values.clamp(to_ap1(value)), *ACESCG) if is_wide else values.clamp(value)


def _computed_layer(value, use, is_wide):
    if use == MASK and value.operation == "at_least" and not values.is_node(value.inputs[1]):
        # Ferry blends the texels of a field first, and cuts it at zero.
        return _Program(values.subtract(*value.inputs), use).fields | {"is_field": True}
    fields = _Program(value if use in (EMISSION, HEIGHT) else _in_range(value, is_wide), use).fields
    return fields | {"is_wide": True} if is_wide else fields


def _plain_input(value, use):
    """It is None unless the value is an image times a factor that the material can hold."""
    source, matrix, offset = values.as_linear(value)
    if source.operation != "image":
        return None
    scales = numpy.diag(matrix)[:3]
    is_diagonal = _is_diagonal(matrix)
    layer = {}
    if use == NORMAL:
        strength = layer["strength"] = scales[0]
        expected = [strength, strength, 1, (1 - strength) / 2, (1 - strength) / 2, 0]
        is_plain = is_diagonal and numpy.allclose([*scales, *offset[:3]], expected)
    elif use == NUMBER:
        channel = layer["channel"] = int(abs(matrix[0]).argmax())
        scales = matrix[0, [channel] * 3]
        is_plain = numpy.count_nonzero(matrix[0]) == 1 and offset[0] == 0 and 0 < scales[0] <= 1
    else:
        is_in_range = scales.min() >= 0 and (use == EMISSION or scales.max() <= 1)
        is_plain = use in (COLOR, EMISSION) and is_diagonal and is_in_range and not offset[:3].any()
    layer["images"] = [_image_for(source, use, reads_alpha=layer.get("channel") == 3)]
    layer["is_black_outside"] = use in (COLOR, NUMBER) and layer["images"][0]["wraps"] == ["black", "black"]
    if not is_plain:
        return None
    layers = [layer]
    if layer["is_black_outside"] and (border := source.details["image"].get("border")):
        layers.append(_border_layer(source, use, values.linear(numpy.array(border), matrix)[:3]))
    return {"factor": scales.tolist(), "layers": layers}


def _border_layer(image, use, color):
    """It adds that colour beyond the image's edges, and nothing within them."""
    inside = _Program(_as_node(values.ONE, image), use).fields
    return inside | {"is_black_outside": True, "blend": "add", "scale": (-color).tolist(), "bias": color.tolist()}


def _image_for(node, use, reads_alpha):
    image = node.details["image"]
    srgb = use in (COLOR, EMISSION) if image["srgb"] is None else image["srgb"]
    return image | {"srgb": srgb, "reads_alpha": reads_alpha}


def _by_channels(image, wanted):
    """The same texel, from a grey image for each of those lanes."""

    def read(channel):
        gap = [image["gap"][channel]] * 3 + [1]
        grey = values.Node("image", image=image | {"channel": channel, "gap": gap})
        return values.linear(grey, numpy.outer(values.IDENTITY[channel], values.IDENTITY[0]))

    return functools.reduce(values.add, map(read, wanted))


def steps_of(color):
    """The program of a colour that is computed from one image, read whole."""
    return _Program(color, EMISSION, reads_whole=True).fields["steps"]


class _Program:
    """Each step gives a value, from the steps before it whose numbers are its `inputs`."""

    def __init__(self, value, use, reads_whole=False):
        self._reads_whole = reads_whole
        self._use = use
        self._numbers = {}
        self._images = []
        self._steps = []
        self._add(value, wanted=[0, 1, 2] if use in (COLOR, EMISSION, NORMAL) else [0])
        if len(self._images) > MOST_IMAGES or len(self._steps) > MOST_STEPS:
            raise CannotEncode("so large a network")
        self.fields = {"images": self._images, "steps": self._steps}

    def _add(self, value, wanted, is_shifted=False):
        """`wanted` lists the lanes that matter. Ferry keeps an image's alpha only if it is among them."""
        if not values.is_node(value):
            self._steps.append({"operation": "constant", "value": value.tolist()})
            return len(self._steps) - 1
        if value.operation == "mix":
            return self._add(values.expand_mix(*value.inputs), wanted)
        if value.operation == "image" and self._needs_every_bit(value.details["image"], wanted, is_shifted):
            return self._add(_by_channels(value.details["image"], wanted), wanted)
        key = (value.key, *wanted)
        if key not in self._numbers:
            self._steps.append({"operation": value.operation, **self._operands_of(value, wanted)})
            self._numbers[key] = len(self._steps) - 1
        return self._numbers[key]

    def _needs_every_bit(self, image, wanted, is_shifted):
        """Read whole, an image has 8 bits a channel and no sign, and with its alpha it stops at one."""
        if self._reads_whole or "channel" in image or not wanted:
            return False
        is_plain_color = self._use in (COLOR, EMISSION) and not is_shifted and 3 not in wanted
        return self._use == HEIGHT or (not is_plain_color and may_hold_floats(image["file"]))

    def _operands_of(self, node, wanted):
        if node.operation == "uv":
            raise CannotEncode("a pattern that is computed from uv")
        if node.operation == "image":
            image = _image_for(node, self._use, reads_alpha=3 in wanted)
            if image not in self._images:
                self._images.append(image)
            return {"image": self._images.index(image)}
        if node.operation != "linear":
            return {"inputs": [self._add(value, wanted) for value in node.inputs]}
        source, matrix, offset = values.as_linear(node)
        inputs = [self._add(source, matrix[wanted].any(axis=0).nonzero()[0].tolist(), offset.any())]
        return {"inputs": inputs, "matrix": matrix.ravel().tolist(), "offset": offset.tolist()}
