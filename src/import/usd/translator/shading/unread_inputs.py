"""Refuses each input that a stage gives a shader, and that the shader's reader neither asked for nor passed over."""

import re
from typing import Any

from composition.materialx_documents import Element
from composition.materialx_values import Constant
from controls.idle import is_close
from shading import values
from shading.definitions import FLAT
from shading.network import Link, Network, Shader

# These change no picture, whatever their value. Each pattern is of a node's category, a space and an input's name.
HARMLESS = re.compile(
    r"\S+ (name|note|dcc_name)"  # Labels.
    r"|\S+ \S+:colorSpace:name"  # It is read with the input that it describes.
    r"|arnold:user_data\w* (rgb|[rgba])"  # Outputs, which an exporter declared as inputs.
    r"|arnold:\S+ (aov_)?id\d"  # Values for outputs, which are refused where they are asked for.
    r"|(UsdPreviewSurface|gltf_pbr) occlusion"  # The paths find it.
    r"|UsdPreviewSurface (specular|excludeFromWhiteMode|enable_opacity|enable_specular_transmission)"  # Exporters' notes.
    # Which corners Arnold cuts, and how it prepares a texture.
    r"|arnold:\w+_surface (caustics|exit_to_background|internal_reflections|subsurface_type)|arnold:image (autotx|color_family)"
    r"|UsdUVTexture\S* minFilter|gltf_pbr thickness"  # A viewport's guesses at what a ray finds.
    r"|MayaND_fileTexture (uvCoord|colorSpace)"  # They repeat those of the image node.
    r"|time fps|gltf_colorimage operationorder"  # MaterialX declares them, and does not use them.
    r"|arnold:ramp_\w+ ramp\d*(c|value|pos|interp)?"  # Houdini's own copy of the keys.
    r"|arnold:checkerboard filter_strength|arnold:standard_hair (extra_depth|extra_samples|scattering_mode)"  # Effort.
    # Each waits for an input that is refused.
    r"|\S+ (thin_film_IOR|thin_film_ior|thinfilm_ior|iridescence_ior|iridescence_thickness)"
    r"|kma_hair (customHairID|hairID|randSeed|roughness_ttscale|roughness_trtscale)|arnold:ramp_\w+ offset_scale"
    r"|\S+ (transmission_scatter_anisotropy|transmission_dispersion_abbe_number)"
)
# The values at which an input does nothing, for those that no definition of MaterialX's declares.
DEFAULTS: dict[str, tuple[Any, ...]] = {
    "disable": (0,),
    "mipmap_bias": (0,),
    "isSRGB": ("auto",),
    "magFilter": ("linear",),
    "filtertype": ("linear", "cubic"),
    "indirect_diffuse": (1,),
    "indirect_specular": (1,),
    "transmit_aovs": (0,),
    "transmission_shadow_density": (0.5,),
}
# The same, for the inputs of one node.
DEFAULTS_OF_NODES: dict[str, dict[str, Any]] = {
    "arnold:checkerboard": {"u_offset": 0, "v_offset": 0, "contrast": 1, "filter_offset": 0},
    "arnold:mix_shader": {"mode": "blend", "add_transparency": 0},
    "arnold:range": {"contrast": 1, "bias": 0.5, "gain": 0.5},
    "arnold:shuffle": {f"negate_{channel}": 0 for channel in "rgba"},
    "arnold:standard_hair": {"melanin_randomize": 0, "diffuse": 0, "emission": 0},
    **{f"arnold:ramp_{kind}": {"wrap": "clamp", "offset": 0} for kind in ("rgb", "float")},
    "kma_hair": dict.fromkeys(("melaninRandomize", "roughnessRandomize", "roughness_advanced", "coat", "diffuse"), 0),
}
OWN_AXES = {"normal": FLAT, "tangent": (1, 0, 0)}  # In tangent space.


def refuse_unread_inputs(network: Network) -> None:
    """Once all that is drawn of a material has been read."""
    for reading in [one for one in network.readings.values() if not one.is_passed_over]:
        shader = reading.shader
        names = (name.removeprefix("inputs:") for name in shader.prim.GetAuthoredPropertyNames() if name.startswith("inputs:"))
        for name in [name for name in names if name not in reading.heeded]:
            if not HARMLESS.fullmatch(f"{shader.category} {name}") and not _is_idle(shader, name):
                text = f"the input {name} of {shader.description} is not read"
                network.context.unsupported(shader.prim, "materials", text, f"inputs:{name}")


def _is_idle(shader: Shader, name: str) -> bool:
    source = shader.source(name)
    if name in OWN_AXES:  # A constant direction is an exporter's placeholder.
        return not isinstance(source, Link) or values.is_constant(shader.direction(name, OWN_AXES[name]), OWN_AXES[name])
    if isinstance(source, Link):
        return False
    value = shader.context.value(source)
    if value is None or _is_blank(value) or any(is_close(value, usual) for usual in DEFAULTS.get(name, ())):
        return True
    if name in (own := DEFAULTS_OF_NODES.get(shader.category, {})):
        return is_close(value, own[name])
    declared = (definition := shader.find_definition()) and definition.getActiveInput(name)
    return bool(declared) and _is_default(value, declared)


def _is_blank(value: Any) -> bool:
    return isinstance(text := getattr(value, "path", value), str) and not text


def _is_default(value: Any, declared: Element) -> bool:
    default = Constant(declared.getType(), declared.getValueString()).value()
    return default is not None and is_close(value, default)
