"""Who sees a light: by UsdLux's factors, and by the attributes of other renderers."""

import dataclasses
from typing import Any

from context import Refusal
from controls.idle import VOLUME
from shot.light_inputs import LightInputs
from shot.visibility import karma_includes, karma_sets_apart

# The first that a light has decides. Arnold's own is a factor, and the others are switches.
CAMERA_CONTROLS = (
    "arnold:camera",
    "arnold:visibility:camera",
    "ri:attributes:visibility:camera",
    "karma:light:renderlightgeo",
    "moonray:visible_in_camera",
    "cycles:object:visibility:camera",
    "rpr:object:visibility:camera",
)
# MoonRay's choices, by name and by number. The third leaves it to the light's type.
MOONRAYS_CHOICES = {"force off": 0, "force on": 1, "use default": None, 2: None}
LARGEST_FACTOR = 1e6
KARMA_LOBES = "karma:light:contribs"


@dataclasses.dataclass(frozen=True)
class Visibility:
    """Factors on a light's luminance."""

    camera: float
    diffuse: float
    specular: float
    casts_shadows: bool

    @property
    def scale(self) -> float:
        """What the shot's light takes into its colour. The keys are relative to it."""
        return self.camera or self.diffuse or self.specular

    @property
    def keys(self) -> dict[str, Any]:
        factors = {"diffuse": self.diffuse, "specular": self.specular or self.diffuse}
        return {
            "visible_to_camera": self.camera > 0,
            "visible_in_reflections": self.specular > 0,
            "casts_shadows": self.casts_shadows,
            **{key: min(factor / self.scale, LARGEST_FACTOR) for key, factor in factors.items() if factor != self.scale},
        }


def visibility_of(get: LightInputs, is_seen_by_default: bool) -> Visibility:
    def factor(name: str, arnolds_ray: str, karmas_lobe: str) -> float:
        is_on = get.control(f"arnold:visibility:{arnolds_ray}", True)
        scale = max(get(name, 1) * get.control(f"arnold:{name}", 1), 0)
        return scale if is_on and karma_includes(lobes, karmas_lobe) else 0

    lobes = get.control(KARMA_LOBES, "*")
    if karma_sets_apart(lobes) and get("intensity", 1) > 0:
        get.context.unsupported(get.prim, "lights", f"its {KARMA_LOBES} cannot set sss, volume or coat apart")
    elif karma_includes(lobes, "diffuse") and not karma_includes(lobes, "volume") and get("intensity", 1) > 0:
        refusal = Refusal(str(get.prim.GetPath()), "lights", f"its {KARMA_LOBES} leaves out volumes, which it lights all the same", KARMA_LOBES)
        get.context.refuse_if_stage_has(VOLUME, refusal)
    has_shadows = get.control("arnold:shadow_density", 1) > 0 and get.control("arnold:cast_shadows", True)
    return Visibility(
        camera=_camera_factor(get, is_seen_by_default),
        diffuse=factor("diffuse", "diffuse_reflect", "diffuse"),
        specular=factor("specular", "specular_reflect", "reflect"),
        casts_shadows=bool(get("shadow:enable", True) and has_shadows),
    )


def _camera_factor(get: LightInputs, is_seen_by_default: bool) -> float:
    said = {name: get.control(name) for name in CAMERA_CONTROLS}
    moonrays = said["moonray:visible_in_camera"]
    said["moonray:visible_in_camera"] = MOONRAYS_CHOICES.get(moonrays, moonrays)
    if get.control("hideForCamera") or get.visibility.hides_from_camera:
        return 0
    choices = (*said.values(), get("visibleInPrimaryRay"), is_seen_by_default)
    return max(float(next(one for one in choices if one is not None)), 0)
