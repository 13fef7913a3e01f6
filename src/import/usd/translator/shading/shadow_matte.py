"""Arnold's shadow_matte. A prim that has it is a shadow catcher, with a diffuse surface for the light that it bounces."""

from shading import values
from shading.network import Shader
from shading.parameters import Surface

CATEGORY = "arnold:shadow_matte"
CATCHES = "catches_shadows"  # A key of the surface, which is for the shot and not for the material.
PLATE_COLOR = 0.5  # It stands for the background image, which Ferry does not have.
# Ferry has no counterpart for these, so each must have its usual value.
USUAL = {"shadow_color": 0, "shadow_opacity": 1, "backlighting": 0, "specular_intensity": 0, "alpha_mask": 1}
# The layer always has the light that objects bounce. The rest shape a highlight that is off, or name outputs.
IDLE = (
    *("indirect_diffuse_enable", "indirect_specular_enable", "specular_color", "specular_roughness", "specular_IOR"),
    *("aov_group", "aov_shadow", "aov_shadow_diff", "aov_shadow_mask"),
)


def shadow_matte_surface(shader: Shader) -> Surface:
    for name, usual in USUAL.items():
        if not values.is_constant(shader.input(name, usual), usual):
            shader.unsupported("materials", f"the {name} of a shadow_matte is left out")
    shader.pass_over(*IDLE, "background", "background_color", "diffuse_color")
    if not shader.setting("diffuse_use_background", True):
        color = shader.input("diffuse_color", 1)
    elif shader.setting("background") == "background_color":
        color = shader.input("background_color", 1)
    else:
        color = values.lanes(PLATE_COLOR)
    return {"base_color": values.multiply(shader.input("diffuse_intensity", 0.7), color), CATCHES: values.ONE}
