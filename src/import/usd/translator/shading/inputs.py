"""Encodes all the inputs of a material, and gives its images their sets of texture coordinates."""

from shading import hair, textures, values
from shading.color_spaces import clipped_light, is_beyond_rec709
from shading.nodes import DEFAULT_UV

MOST_UV_SETS = 2
USES = {
    **dict.fromkeys(("base_color", "specular_color", "coat_color", "sheen_color", "diffuse_transmission"), textures.COLOR),
    **dict.fromkeys(("fuzz_color", "metal_color", "glass_color", "glass_specular_color"), textures.COLOR),
    **dict.fromkeys(hair.COLORS, textures.COLOR),
    **dict.fromkeys(("subsurface_color", "subsurface_radius_scale"), textures.COLOR),
    "emission": textures.EMISSION,
    **dict.fromkeys(("normal", "base_normal"), textures.NORMAL),
    "alpha": textures.MASK,
    "displacement": textures.HEIGHT,
}  # Every other parameter is a number.
# A computed texture runs from zero to one, so these are stored over the most that they may then be.
MOST_OF_TEXTURES = {"ior": 8, "coat_ior": 8}


def encode_inputs(surface, refuse, is_for_acescg):
    """Returns the inputs, the names of the primvars that are the mesh's sets of uv, and the images that are right
    only within their edges. It calls `refuse(kind, text)` for each input that it cannot give exactly."""
    inputs = {}
    uv_sets = []
    bounded = []
    # Displacement can use only the first set.
    for name in sorted(surface, key=lambda name: name != "displacement"):
        try:
            encoded = _encode(surface[name], name, is_for_acescg)
            uv_sets = _assign_uv_sets(encoded, uv_sets)
        except textures.CannotEncode as reason:
            refuse("shading-networks", f"an input that needs {reason} is left out")
            continue
        inputs[name] = encoded
        if encoded.pop("is_clamped", False):
            refuse("shading-networks", "among images with different mappings, a mix's weight is kept from 0 to 1, and a colour above -1")
        for layer in encoded.get("layers", ()):
            if layer.get("is_resampled"):
                refuse("shading-networks", "maths on images with different mappings is resampled over uv from 0 to 1, and repeats")
            if _loses_its_edge(layer):
                bounded += [image for image in layer["images"] if "black" in image["wraps"] and "tiles" not in image["file"]]
    # The direction of anisotropy is that of u.
    is_isotropic = all(
        values.is_constant(surface.get(name, values.ZERO), 0) for name in ("anisotropy", "coat_anisotropy")
    )
    return inputs, uv_sets or ([] if is_isotropic else [DEFAULT_UV]), bounded


def is_encoded_exactly(value, name):
    try:
        layers = _encode(value, name, False).get("layers", ())
    except textures.CannotEncode:
        return False
    return not any(layer.get("is_resampled") or _loses_its_edge(layer) for layer in layers)


def _loses_its_edge(layer):
    return not layer.get("is_black_outside") and any("black" in image["wraps"] for image in layer["images"])


def _encode(value, name, is_for_acescg):
    use = USES.get(name, textures.NUMBER)
    if name in MOST_OF_TEXTURES and values.is_node(value):
        encoded = textures.encode(values.clamp(values.divide(value, MOST_OF_TEXTURES[name])), use)
        return encoded | {"factor": [MOST_OF_TEXTURES[name]] * 3}
    if is_for_acescg and use == textures.EMISSION and not values.is_node(value):
        return {"factor": clipped_light(values.mean(value), is_for_acescg)[:3].tolist(), "is_wide": True}
    is_wide = is_for_acescg and use in (textures.COLOR, textures.EMISSION) and is_beyond_rec709(value)
    return textures.encode(value, use, is_wide)


def _assign_uv_sets(encoded, known):
    images = [image for layer in encoded.get("layers", ()) for image in layer["images"]]
    uv_sets = list(dict.fromkeys([*known, *(image["primvar"] for image in images)]))
    if len(uv_sets) > MOST_UV_SETS:
        raise textures.CannotEncode("a third set of texture coordinates")
    for image in images:
        image["uv_set"] = uv_sets.index(image["primvar"])
    return uv_sets
