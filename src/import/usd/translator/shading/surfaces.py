"""Maps surface shaders onto Ferry's material, whose parameters docs/material.md describes.

Each function of SURFACES takes a `network.Shader`, and gives a dictionary of values (values.py).
"""

from shading import values
from shading.values import apply, is_constant, is_node, mix, multiply, subtract

FLAT = (0, 0, 1)
PREVIEW_DEFAULTS = {
    "diffuseColor": 0.18, "emissiveColor": 0, "useSpecularWorkflow": 0, "specularColor": 0, "metallic": 0,
    "roughness": 0.5, "clearcoat": 0, "clearcoatRoughness": 0.01, "opacity": 1, "opacityMode": None,
    "opacityThreshold": 0, "ior": 1.5, "normal": FLAT, "displacement": 0,
}  # fmt: skip

# What OpenPBR and the standard surface have in common: OpenPBR's name and default, then the other's.
LAYERED_INPUTS = [
    ("base_weight", 1, "base", 1),
    ("base_color", 0.8, "base_color", 0.8),
    ("base_metalness", 0, "metalness", 0),
    ("base_diffuse_roughness", 0, "diffuse_roughness", 0),
    ("specular_weight", 1, "specular", 1),
    ("specular_color", 1, "specular_color", 1),
    ("specular_roughness", 0.3, "specular_roughness", 0.2),
    ("specular_ior", 1.5, "specular_IOR", 1.5),
    ("specular_roughness_anisotropy", 0, "specular_anisotropy", 0),
    ("specular_rotation", 0, "specular_rotation", 0),
    ("transmission_weight", 0, "transmission", 0),
    ("transmission_color", 1, "transmission_color", 1),
    ("transmission_depth", 0, "transmission_depth", 0),
    ("transmission_dispersion_scale", 0, "transmission_dispersion", 0),
    ("subsurface_weight", 0, "subsurface", 0),
    ("subsurface_color", 0.8, "subsurface_color", 1),
    ("fuzz_weight", 0, "sheen", 0),
    ("fuzz_color", 1, "sheen_color", 1),
    ("fuzz_roughness", 0.5, "sheen_roughness", 0.3),
    ("coat_weight", 0, "coat", 0),
    ("coat_color", 1, "coat_color", 1),
    ("coat_roughness", 0, "coat_roughness", 0.1),
    ("coat_ior", 1.6, "coat_IOR", 1.5),
    ("coat_darkening", 1, "coat_affect_color", 0),
    ("thin_film_weight", 0, "thin_film_thickness", 0),
    ("emission_luminance", 0, "emission", 0),
    ("emission_color", 1, "emission_color", 1),
    ("geometry_opacity", 1, "opacity", 1),
    ("geometry_thin_walled", 0, "thin_walled", 0),
    ("geometry_normal", FLAT, "normal", FLAT),
]
LAYERED_SURFACES = {
    "open_pbr_surface": {row[0]: row[:2] for row in LAYERED_INPUTS},
    "standard_surface": {row[0]: row[2:] for row in LAYERED_INPUTS},
}
IGNORED = {
    "base_diffuse_roughness": "diffuse roughness",
    "transmission_dispersion_scale": "dispersion",
    "thin_film_weight": "a thin film",
}


def plain_surface(color, opacity):
    """What a prim with no material gets."""
    return {"base_color": color, "specular_weight": values.ONE, "alpha": opacity}


def preview_surface(shader):
    def read(name):
        return shader.input(name, PREVIEW_DEFAULTS[name])

    surface = {
        "base_color": read("diffuseColor"),
        "roughness": read("roughness"),
        "specular_weight": values.ONE,
        "ior": shader.constant("ior", 1.5),
        "coat_weight": read("clearcoat"),
        "coat_roughness": read("clearcoatRoughness"),
        "coat_darkening": values.ZERO,
        "emission": read("emissiveColor"),
        "normal": read("normal"),
    }
    if shader.setting("useSpecularWorkflow", 0):
        surface |= specular_workflow(shader, surface["base_color"], read("specularColor"))
    else:
        surface["metalness"] = read("metallic")

    opacity = read("opacity")
    if (threshold := shader.constant("opacityThreshold", 0)[0]) > 0:
        surface["alpha"] = apply("at_least", opacity, threshold)
    elif is_node(opacity) or shader.setting("opacityMode") == "presence":
        surface["alpha"] = opacity
    else:
        surface["transmission_weight"] = subtract(1, opacity)
        # Blender puts the colour of glass here. Otherwise it is only the colour of the opaque part.
        if not shader.context.is_from_blender:
            surface["base_color"] = mix(1, surface["base_color"], opacity)
    return surface


def specular_workflow(shader, diffuse, specular):
    """Whatever reflects more face on than a dielectric does is taken for that much metal."""
    dielectric = 0.04
    if not is_node(specular) and specular[..., :3].max() <= dielectric:
        return {"specular_color": values.divide(specular, dielectric)}
    shader.warn("the specular workflow is approximated as metallic")
    excess = apply("max", subtract(values.dot(specular, 1 / 3), dielectric), 0)
    metalness = values.divide(excess, values.add(excess, values.dot(diffuse, 1 / 3)))
    return {"metalness": metalness, "base_color": mix(diffuse, values.add(diffuse, specular), metalness)}


def layered_surface(shader):
    """OpenPBR, or the standard surface."""
    inputs = LAYERED_SURFACES[shader.category]

    def read(name):
        return shader.input(*inputs[name])

    def under(weight, name, otherwise):
        """The inputs of a layer that is absent are not looked at, so they give no warning."""
        return values.lanes(otherwise) if is_constant(weight, 0) else read(name)

    for name, what in IGNORED.items():
        if not is_constant(read(name), 0):
            shader.warn(f"{what} is ignored")
    subsurface, glass, coat, sheen = (
        read(f"{layer}_weight") for layer in ("subsurface", "transmission", "coat", "fuzz")
    )
    if not is_constant(subsurface, 0):
        shader.warn("subsurface scattering is approximated as diffuse reflection of the same colour")

    metalness = read("base_metalness")
    base = multiply(read("base_weight"), read("base_color"))
    dielectric = mix(base, under(subsurface, "subsurface_color", 0), subsurface)
    dielectric = mix(dielectric, under(glass, "transmission_color", 1), glass)
    glow = read("emission_luminance")
    return {
        "base_color": mix(dielectric, base, metalness),
        "metalness": metalness,
        "roughness": read("specular_roughness"),
        "specular_weight": read("specular_weight"),
        "specular_color": read("specular_color"),
        "ior": shader.constant(*inputs["specular_ior"]),
        "transmission_weight": glass,
        "thin_walled": shader.constant(*inputs["geometry_thin_walled"]),
        "coat_weight": coat,
        "coat_roughness": under(coat, "coat_roughness", 0),
        "coat_ior": shader.constant(*inputs["coat_ior"]),
        "coat_darkening": shader.constant(*inputs["coat_darkening"]),
        "emission": multiply(glow, under(glow, "emission_color", 0)),
        "alpha": read("geometry_opacity"),
        "normal": read("geometry_normal"),
    }


def unlit_surface(shader):
    emission = multiply(shader.input("emission", 1), shader.input("emission_color", 1))
    return {"base_color": values.ZERO, "emission": emission, "alpha": shader.input("opacity", 1)}


def displacement_of(shader):
    """The height that a material's displacement shader gives, or None."""
    if shader.category == "UsdPreviewSurface":
        return shader.input("displacement", 0)
    if shader.category == "displacement" and shader.types[0] != "vector3":
        return multiply(shader.input("displacement", 0), shader.input("scale", 1))
    shader.warn(f"the displacement shader {shader.identifier} is not supported, and is ignored")
    return None


SURFACES = {
    "UsdPreviewSurface": preview_surface,
    "surface_unlit": unlit_surface,
    **dict.fromkeys(LAYERED_SURFACES, layered_surface),
}
INPUTS_OF_SURFACES = {
    "UsdPreviewSurface": list(PREVIEW_DEFAULTS),
    **{category: [name for name, _ in inputs.values()] for category, inputs in LAYERED_SURFACES.items()},
}
