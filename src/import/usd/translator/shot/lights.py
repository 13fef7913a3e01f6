"""UsdLux. A light's luminance is its colour times intensity * 2^exposure, and a pixel of 1 is one nit."""

import dataclasses
import math

import numpy
from pxr import UsdGeom, UsdLux

from composition.assets import locate_image
from composition.prim_types import type_of
from shading import values
from shot.linking import Link, ObjectLists
from stream import blaming, require_finite

LINKS = {"illuminates": "lightLink", "shadowed_by": "shadowLink"}
CYLINDER_SEGMENTS = 16
BYTES_A_LIGHT = 2048  # As Python holds it, with its text.
LEAST_ROOM = 64 << 20
# The lights that can have a cone or a profile, and the angle of a cone that would cut nothing off.
SHAPED = {"SphereLight": 180, "DiskLight": 90, "RectLight": 90}
# Each renderer has its own attribute for a light's group.
GROUP_ATTRIBUTES = (
    "inputs:lightGroup",
    "inputs:ri:light:lightGroup",
    "inputs:karma:light:lpetag",
    "primvars:arnold:aov",
)
# USD's sky has +z in the middle of its image, and Ferry's has -z. Points are rows.
SKY_TURN = numpy.diag([-1.0, 1, -1])
Y_TO_Z = numpy.array([[1.0, 0, 0], [0, 0, 1], [0, -1, 0]])


@dataclasses.dataclass
class Light:
    """All that a light's prim says, for use after that is unloaded."""

    path: str
    kind: str
    luminance: numpy.ndarray
    normalize: bool
    sizes: dict  # Its radius, width, height, length or angle.
    cone: tuple | None  # The angles at which it starts to fade, and is dark.
    keys: dict  # Those of the shot that do not depend on where it is.
    links: dict  # By the shot's key.
    file: dict | None = None  # A dome's image, or an IES profile.
    sky_turn: numpy.ndarray | None = None


def _input(context, prim, name, default=None):
    """Files from before 2021 have no prefix on a light's inputs."""
    current, old = prim.GetAttribute(f"inputs:{name}"), prim.GetAttribute(name)
    is_old = old and old.HasAuthoredValue() and not (current and current.HasAuthoredValue())
    return context.value(old if is_old else current, default)


def _luminance(context, prim):
    brightness = _input(context, prim, "intensity", 1) * 2 ** _input(context, prim, "exposure", 0)
    return numpy.maximum(numpy.array(_input(context, prim, "color", (1, 1, 1)), float) * brightness, 0)


def glow_of(context, gprim):
    """The emission of a surface that is a light itself, or None."""
    if not gprim.HasAPI(UsdLux.LightAPI):
        return None
    is_unlinked = Link(context.stage, gprim, "lightLink").includes_everything
    if _input(context, gprim, "normalize") or not is_unlinked:
        context.warn(gprim, "a mesh light is baked as an emissive surface, without normalize or links")
    luminance = _luminance(context, gprim)
    if _input(context, gprim, "enableColorTemperature"):
        luminance *= UsdLux.BlackbodyTemperatureAsRgb(_input(context, gprim, "colorTemperature"))
    return values.lanes(luminance)


def read_light(context, prim):
    """It is None if the light gives no light in Ferry."""

    def get(name, default=None):
        return _input(context, prim, name, default)

    kind = type_of(prim).removesuffix("_1")
    if kind not in PLACERS:
        if kind != "PortalLight":  # A portal only guides the sampling of a dome.
            context.cannot_read(prim, f"a light of the type {kind or 'LightAPI'} cannot be rendered")
        return None
    links = {key: Link(context.stage, prim, name) for key, name in LINKS.items()}
    light = Light(
        path=str(prim.GetPath()),
        kind=kind,
        luminance=_luminance(context, prim) * (get("diffuse") or get("specular")),
        normalize=get("normalize"),
        sizes={name: get(name) for name in ("radius", "width", "height", "length", "angle")},
        cone=_cone_of(context, prim, kind),
        keys=_keys_of(context, prim, kind),
        links={key: link for key, link in links.items() if not link.includes_everything},
    )
    if get("specular") not in (0, get("diffuse")):
        context.warn(prim, "a light's diffuse and specular factors can differ only if specular is 0")
    if UsdLux.LightAPI(prim).GetFiltersRel().GetTargets() or get("shaping:focus"):
        context.warn(prim, "light filters and focus are ignored")
    if kind in SHAPED and (profile := locate_image(context, prim.GetAttribute("inputs:shaping:ies:file"))):
        light.file = profile
        light.cone = light.cone or (180, 180)
        light.keys |= {"ies": profile["name"], "ies_normalized": bool(get("shaping:ies:normalize"))}
    if light.cone and kind != "SphereLight":
        context.warn(prim, "a flat light with a cone or a profile becomes a round spot of the same area")
    if kind == "DomeLight":
        _read_sky(context, prim, light)
    elif get("texture:file"):
        context.warn(prim, "the texture of a rectangular light is ignored")
    if context.get(prim, "treatAsPoint") and light.normalize:
        light.sizes["radius"] = 0
    if kind == "DistantLight" and context.is_from_blender:
        # Blender exports a quarter of its sun's strength, and half of its angle.
        light.luminance *= 4
        light.sizes["angle"] *= 2
    return light


def _keys_of(context, prim, kind):
    keys = {
        "name": str(prim.GetPath()),
        "visible_to_camera": kind == "DomeLight",
        "visible_in_reflections": _input(context, prim, "specular") != 0,
        "casts_shadows": bool(_input(context, prim, "shadow:enable", True)),
    }
    kelvin = _input(context, prim, "colorTemperature")
    # Blender enables the temperature of every light, and leaves it at the default if it is not in use.
    if _input(context, prim, "enableColorTemperature") and not (context.is_from_blender and kelvin == 6500):
        keys["temperature"] = min(max(kelvin, 1000), 40000)
    if group := next(filter(None, (context.get(prim, name) for name in GROUP_ATTRIBUTES)), None):
        keys["group"] = "".join(letter if letter.isascii() and letter.isalnum() else "_" for letter in group)
    return keys


def _cone_of(context, prim, kind):
    outer = _input(context, prim, "shaping:cone:angle", 180)
    if outer >= SHAPED.get(kind, 0):
        return None
    outer = max(outer, 1e-3)
    return outer * (1 - min(max(_input(context, prim, "shaping:cone:softness", 0), 0), 1)), outer


def _read_sky(context, prim, light):
    pole = context.get(prim, "poleAxis", "Y")
    is_z_up = (UsdGeom.GetStageUpAxis(prim.GetStage()) if pole == "scene" else pole) == "Z"
    light.sky_turn = SKY_TURN @ Y_TO_Z if is_z_up else SKY_TURN
    attributes = (prim.GetAttribute(name) for name in ("inputs:texture:file", "texture:file"))
    light.file = next(filter(None, (locate_image(context, attribute) for attribute in attributes)), None)
    if light.file and _input(context, prim, "texture:format") not in ("automatic", "latlong"):
        context.warn(prim, "a dome's image is taken to be a latitude-longitude map")


def require_room_for_lights(context, count):
    needed = count * BYTES_A_LIGHT
    if needed > max(context.request.memory, LEAST_ROOM):
        raise ValueError(f"it brings the lights to {count} or more, which need more --memory")


def place_lights(context, lights, objects):
    """Returns the shot's lights, and the files that they name."""
    lists = {key: ObjectLists(context, objects) for key in LINKS}
    placed = []
    for light, transform in lights:
        with blaming(light.path):
            axes, position = transform[:3, :3], transform[3, :3]
            keys = PLACERS[light.kind](light, axes, position) if math.hypot(*axes[2]) > 0 else None
            if keys is None:
                continue
            keys = require_finite(keys) | light.keys
            for key, link in light.links.items():
                if (patterns := lists[key].patterns_for(link)) is not None:
                    keys[key] = patterns
        placed.append(keys)
    files = {light.file["name"]: light.file for light, _ in lights if light.file}
    return placed, list(files.values())


def _area_light(light, area, seen_area, axes, position, **shape):
    """`seen_area` is the part of the area that shows from along the axis."""
    if light.cone or area == 0:
        share = seen_area / area if area > 0 else 1 / 4 if light.kind == "SphereLight" else 0
        intensity = light.luminance * (share if light.normalize else seen_area)
        if not intensity.any():
            return None
        if not light.cone:
            return {"type": "point", "position": position, "intensity": intensity}
        radius = math.sqrt(seen_area / math.pi)
        cone = {
            "direction": -axes[2],
            "up": axes[1],
            "inner_angle": light.cone[0],
            "outer_angle": light.cone[1],
        }
        return {"type": "spot", "position": position, "intensity": intensity, "radius": radius, **cone}
    return {"radiance": light.luminance / area if light.normalize else light.luminance, **shape}


def _sphere(light, axes, position):
    radius = light.sizes["radius"] * sum(math.hypot(*axis) for axis in axes) / 3
    seen = math.pi * radius**2
    return _area_light(light, 4 * seen, seen, axes, position, type="sphere", center=position, radius=radius)


def _disk(light, axes, position):
    radius = light.sizes["radius"] * math.sqrt(math.hypot(*numpy.cross(axes[0], axes[1])))
    area = math.pi * radius**2
    return _area_light(
        light, area, area, axes, position, type="disk", center=position, normal=-axes[2], radius=radius
    )


def _rectangle(light, axes, position):
    across, up = axes[0] * light.sizes["width"], axes[1] * light.sizes["height"]
    normal = numpy.cross(across, up)
    if (normal * axes[2]).sum() > 0:
        across = -across
    area = math.hypot(*normal)
    return _area_light(
        light, area, area, axes, position, type="rectangle", center=position, edge_u=across, edge_v=up
    )


def _cylinder(light, axes, position):
    """It lies along x, and its ends are open."""
    count = CYLINDER_SEGMENTS
    turns = [2 * math.pi * step / count for step in range(count)]
    ring = [axes[1] * round(math.cos(turn), 12) + axes[2] * round(math.sin(turn), 12) for turn in turns]
    ends = [position + axes[0] * light.sizes["length"] * side for side in (-0.5, 0.5)]
    points = numpy.array([end + out * light.sizes["radius"] for end in ends for out in ring])
    pairs = [(step, (step + 1) % count) for step in range(count)]
    triangles = numpy.array(
        [face for a, b in pairs for face in ((a, b, b + count), (a, b + count, a + count))]
    )
    if (numpy.cross(axes[0], axes[1]) * axes[2]).sum() < 0:
        triangles = triangles[:, ::-1]
    area = sum(math.hypot(*numpy.cross(b - a, c - a)) for a, b, c in points[triangles]) / 2
    return _area_light(
        light, area, area / math.pi, axes, position, type="mesh", positions=points, triangles=triangles
    )


def _distant(light, axes, _):
    """With `normalize`, or with no size, its intensity is an illuminance."""
    angle = min(max(light.sizes["angle"], 0), 180)
    is_illuminance = light.normalize or angle == 0
    size = 1 if is_illuminance else math.pi * round(math.sin(math.radians(angle / 2)), 14) ** 2
    return {"type": "distant", "direction": -axes[2], "irradiance": light.luminance * size, "angle": angle}


def _dome(light, axes, _):
    keys = {"type": "environment", "radiance": light.luminance}
    if light.file:
        turn = light.sky_turn @ (axes / [[math.hypot(*axis)] for axis in axes])
        keys |= {"image": light.file["name"], "matrix": turn.T}
    return keys


PLACERS = {
    "SphereLight": _sphere,
    "DiskLight": _disk,
    "RectLight": _rectangle,
    "CylinderLight": _cylinder,
    "DistantLight": _distant,
    "DomeLight": _dome,
}
