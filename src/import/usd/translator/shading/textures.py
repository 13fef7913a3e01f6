"""Writes a value (values.py) that has one mapping as one input of a material: a `factor`, and `layers`.

A layer is one texture lookup. Where it can, it is an image as it is, which many inputs can then share.
Otherwise it is a program of `steps`, which Ferry runs on every texel of its `images` while it bakes. Only a
normal has several layers.
"""

import numpy

from composition.assets import may_hold_floats
from shading import values
from shading.color_spaces import ACESCG, to_ap1, to_rec709
from shading.programs.hit_program import one_channel_of
from shading.programs.lowering import baked_program

COLOR, EMISSION, NUMBER, NORMAL, MASK, HEIGHT = "color", "emission", "number", "normal", "mask", "height"
MOST_NORMAL_MAPS = 6


def lanes_of(use):
    return 3 if use in (COLOR, EMISSION, NORMAL) else 1


def encode(value, use, is_wide=False):
    """It is None unless the value folds to a constant or a texture. A colour that `is_wide` keeps all that ACEScg has."""
    if values.is_node(value) and value.needs_hit:
        return None
    if use == NORMAL and values.is_node(value) and 0 < len(value.normal_maps) <= MOST_NORMAL_MAPS:
        maps = [encode(one, use) for one in value.normal_maps]
        return {"factor": [1, 1, 1], "layers": [layer for one in maps for layer in one["layers"]]} if all(maps) else None
    if use == NORMAL:
        value = values.linear(value, values.IDENTITY / 2, values.ONE / 2)
    if not values.is_node(value):
        return {"factor": value[:3].tolist()}
    if len(value.mappings) != 1:
        return None
    return _plain_input(value, use) or _computed_input(value, use, is_wide)


def _computed_input(value, use, is_wide):
    if use == MASK and value.operation == "at_least" and not values.is_node(value.inputs[1]):
        # Ferry blends the texels of a field first, and cuts it at zero.
        layer = _program(values.subtract(*value.inputs), use) | {"is_field": True}
    else:
        value = value if use in (EMISSION, HEIGHT) else in_range(value, is_wide)
        layer = _program(value, use) | ({"is_wide": True} if is_wide else {})
    return {"factor": [1, 1, 1], "layers": [layer]} if layer["images"] else None


def in_range(value, is_wide, most=1):
    return to_rec709(values.clamp(to_ap1(value), 0, most), *ACESCG) if is_wide else values.clamp(value, 0, most)


def _plain_input(value, use):
    """It is None unless the value is an image times a factor that the material can hold."""
    source, matrix, offset = values.as_linear(value)
    if source.operation != "image":
        return None
    scales = numpy.diag(matrix)[:3]
    is_diagonal = numpy.count_nonzero(matrix[:3]) == numpy.count_nonzero(scales)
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
    [image] = layer["images"] = [_image_for(source, use, reads_alpha=layer.get("channel") == 3)]
    layer["is_black_outside"] = use in (COLOR, NUMBER) and image["wraps"] == ["black", "black"] and "border" not in image
    return {"factor": scales.tolist(), "layers": [layer]} if is_plain else None


def _image_for(node, use, reads_alpha):
    image = node.details["image"]
    srgb = use in (COLOR, EMISSION) if image["srgb"] is None else image["srgb"]
    return image | {"srgb": srgb, "reads_alpha": reads_alpha}


def steps_of(color):
    """The program of a colour that is computed from one image, read whole."""
    return baked_program(color, 3, lambda _, lane: (None, lane))["steps"]


def _program(value, use):
    readings = {}
    _note_readings(value, tuple(range(lanes_of(use))), False, readings, set())

    def image_of(node, lane):
        """Read whole, an image has 8 bits a channel and no sign, and with its alpha it stops at one."""
        _, reads_alpha, is_shifted = readings[node.key]
        is_plain_color = use in (COLOR, EMISSION) and not is_shifted and not reads_alpha
        if use == HEIGHT or (not is_plain_color and may_hold_floats(node.details["image"]["file"])):
            return one_channel_of(_image_for(node, use, False), lane), 0
        return _image_for(node, use, reads_alpha), lane

    return baked_program(value, lanes_of(use), image_of)


def files_whose_alpha_is_read(value, lanes):
    """Returns the files, by name, whose alpha the first `lanes` lanes of the value depend on."""
    readings = {}
    _note_readings(value, tuple(range(lanes)), False, readings, set())
    return {file["name"]: file for file, reads_alpha, _ in readings.values() if reads_alpha}


def _note_readings(value, lanes, is_shifted, readings, seen):
    """For each image that those lanes need: its file, whether its alpha is read, and whether a constant is added to it."""
    if not values.is_node(value) or (value.key, lanes, is_shifted) in seen:
        return
    seen.add((value.key, lanes, is_shifted))
    if value.operation == "image":
        file, had_alpha, was_shifted = readings.get(value.key, (value.details["image"]["file"], False, False))
        readings[value.key] = file, had_alpha or 3 in lanes, was_shifted or is_shifted
    _, matrix, offset = values.as_linear(value)
    if value.operation in ("unit", "step"):
        lanes = range(value.details.get("width", 1))
    for source in value.inputs:
        _note_readings(source, tuple(matrix[list(lanes)].any(axis=0).nonzero()[0]), bool(offset.any()), readings, seen)
