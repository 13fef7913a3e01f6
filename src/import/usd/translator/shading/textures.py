"""Writes a value (values.py) as one input of a material: a factor, and perhaps a texture that it multiplies.

Where it can, the texture is an image as it is, which many inputs can then share. Otherwise it is a program
of `steps`, which Ferry runs on every texel of its `images` while it bakes.
"""

import numpy

from shading import values

COLOR, EMISSION, NUMBER, NORMAL, MASK, HEIGHT = "color", "emission", "number", "normal", "mask", "height"


class ProceduralTexture(Exception):
    """The value is computed from the texture coordinates themselves."""


def encode(value, use):
    if use == NORMAL:
        value = values.linear(value, values.IDENTITY / 2, values.ONE / 2)
    if not values.is_node(value):
        return {"factor": values.mean(value)[:3].tolist()}
    source, matrix, offset = values.as_linear(value)
    if source.operation == "image" and (plain := _as_plain_image(matrix, offset, use)):
        return plain | {"images": [_image_for(source, use, reads_alpha=plain.get("channel") == 3)]}
    if use not in (EMISSION, HEIGHT):
        value = values.clamp(value)
    return {"factor": [1, 1, 1], **_Program(value, use).fields}


def _as_plain_image(matrix, offset, use):
    """What the material needs besides the image, or None if no factor does what the matrix does."""
    scales = numpy.diag(matrix)[:3]
    is_diagonal = numpy.count_nonzero(matrix[:3]) == numpy.count_nonzero(scales)
    if use == NORMAL:
        strength = scales[0]
        expected = [strength, strength, 1, (1 - strength) / 2, (1 - strength) / 2, 0]
        is_plain = is_diagonal and numpy.allclose([*scales, *offset[:3]], expected)
        return {"factor": [1, 1, 1], "strength": strength} if is_plain else None
    if use == NUMBER:
        channel = int(abs(matrix[0]).argmax())
        is_plain = numpy.count_nonzero(matrix[0]) == 1 and offset[0] == 0 and 0 < matrix[0, channel] <= 1
        return {"factor": [matrix[0, channel]] * 3, "channel": channel} if is_plain else None
    is_in_range = scales.min() >= 0 and (use == EMISSION or scales.max() <= 1)
    is_plain = use in (COLOR, EMISSION) and is_diagonal and is_in_range and not offset[:3].any()
    return {"factor": scales.tolist()} if is_plain else None


def _image_for(node, use, reads_alpha):
    image = node.details["image"]
    srgb = use in (COLOR, EMISSION) if image["srgb"] is None else image["srgb"]
    return image | {"srgb": srgb, "reads_alpha": bool(reads_alpha)}


class _Program:
    """Each step gives a value, from the steps before it whose numbers are its `inputs`."""

    def __init__(self, value, use):
        self._use = use
        self._numbers = {}
        self._images = []
        self._steps = []
        self._add(value, wanted=[0, 1, 2] if use in (COLOR, EMISSION, NORMAL) else [0])
        self.fields = {"images": self._images, "steps": self._steps}

    def _add(self, value, wanted):
        """`wanted` lists the lanes that matter. Ferry keeps an image's alpha only if it is among them."""
        if not values.is_node(value):
            self._steps.append({"operation": "constant", "value": value.tolist()})
            return len(self._steps) - 1
        key = (value.key, *wanted)
        if key not in self._numbers:
            self._steps.append({"operation": value.operation, **self._operands_of(value, wanted)})
            self._numbers[key] = len(self._steps) - 1
        return self._numbers[key]

    def _operands_of(self, node, wanted):
        if node.operation == "uv":
            raise ProceduralTexture
        if node.operation == "image":
            image = _image_for(node, self._use, reads_alpha=3 in wanted)
            image["is_height"] = self._use == HEIGHT and wanted != [1] and wanted != [2]
            if image not in self._images:
                self._images.append(image)
            return {"image": self._images.index(image)}
        if node.operation != "linear":
            return {"inputs": [self._add(value, wanted) for value in node.inputs]}
        source, matrix, offset = values.as_linear(node)
        inputs = [self._add(source, matrix[wanted].any(axis=0).nonzero()[0].tolist())]
        return {"inputs": inputs, "matrix": matrix.ravel().tolist(), "offset": offset.tolist()}
