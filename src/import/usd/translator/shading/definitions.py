"""The inputs of the surfaces that Ferry reads, with their defaults."""

Default = float | tuple[float, ...]

FLAT = (0, 0, 1)
PREVIEW = "UsdPreviewSurface"
PREVIEW_DEFAULTS = {
    "diffuseColor": 0.18, "emissiveColor": 0, "useSpecularWorkflow": 0, "specularColor": 0, "metallic": 0,
    "roughness": 0.5, "clearcoat": 0, "clearcoatRoughness": 0.01, "opacity": 1, "opacityMode": None,
    "opacityThreshold": 0, "ior": 1.5, "normal": FLAT, "displacement": 0,
}  # fmt: skip
GLTF_DEFAULTS = {
    "base_color": 1, "metallic": 1, "roughness": 1, "normal": FLAT, "transmission": 0, "specular": 1, "specular_color": 1,
    "ior": 1.5, "alpha": 1, "alpha_mode": 0, "alpha_cutoff": 0.5, "iridescence": 0, "sheen_color": 0, "sheen_roughness": 0,
    "clearcoat": 0, "clearcoat_roughness": 0, "clearcoat_normal": FLAT, "emissive": 0, "emissive_strength": 1,
    "attenuation_distance": 0, "attenuation_color": 1, "anisotropy_strength": 0, "anisotropy_rotation": 0, "dispersion": 0,
}  # fmt: skip

# OpenPBR's name and default, then the standard surface's. A model that lacks an input leaves it at its default.
LAYERED_INPUTS: list[tuple[str, Default, str, Default]] = [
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
    ("transmission_scatter", 0, "transmission_scatter", 0),
    ("transmission_extra_roughness", 0, "transmission_extra_roughness", 0),
    ("subsurface_weight", 0, "subsurface", 0),
    ("subsurface_color", 0.8, "subsurface_color", 1),
    ("subsurface_radius", 1, "subsurface_scale", 1),
    ("subsurface_radius_scale", (1, 0.5, 0.25), "subsurface_radius", 1),
    ("subsurface_scatter_anisotropy", 0, "subsurface_anisotropy", 0),
    ("fuzz_weight", 0, "sheen", 0),
    ("fuzz_color", 1, "sheen_color", 1),
    ("fuzz_roughness", 0.5, "sheen_roughness", 0.3),
    ("coat_weight", 0, "coat", 0),
    ("coat_color", 1, "coat_color", 1),
    ("coat_roughness", 0, "coat_roughness", 0.1),
    ("coat_roughness_anisotropy", 0, "coat_anisotropy", 0),
    ("coat_rotation", 0, "coat_rotation", 0),
    ("coat_ior", 1.6, "coat_IOR", 1.5),
    ("coat_darkening", 1, "coat_affect_color", 0),
    ("coat_affect_roughness", 0, "coat_affect_roughness", 0),
    ("thin_film_weight", 0, "thin_film_thickness", 0),
    ("thin_film_thickness", 0.5, "thin_film_thickness", 0),
    ("emission_luminance", 0, "emission", 0),
    ("emission_color", 1, "emission_color", 1),
    ("geometry_opacity", 1, "opacity", 1),
    ("geometry_thin_walled", 0, "thin_walled", 0),
    ("geometry_normal", FLAT, "normal", FLAT),
    ("geometry_coat_normal", FLAT, "coat_normal", FLAT),
    ("geometry_tangent", (1, 0, 0), "tangent", (1, 0, 0)),
    ("geometry_coat_tangent", (1, 0, 0), "tangent", (1, 0, 0)),
]
FIRST_STANDARD_SURFACE = "ND_standard_surface_surfaceshader_100"
OPEN_PBR_INPUTS = {row[0]: row[:2] for row in LAYERED_INPUTS}
STANDARD_INPUTS = {row[0]: row[2:] for row in LAYERED_INPUTS}
FIRST_STANDARD_INPUTS = STANDARD_INPUTS | {"base_weight": ("base", 0.8), "base_color": ("base_color", 1)}

INPUTS_OF_SURFACES = {
    PREVIEW: list(PREVIEW_DEFAULTS),
    "gltf_pbr": list(GLTF_DEFAULTS),
    "open_pbr_surface": sorted({name for name, _ in OPEN_PBR_INPUTS.values()}),
    "standard_surface": sorted({name for name, _ in STANDARD_INPUTS.values()}),
}
