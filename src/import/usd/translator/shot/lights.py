"""UsdLux. A light's luminance is its colour times intensity * 2^exposure, and a pixel of 1 is one nit."""

import contextlib
import dataclasses
import functools
import math
from collections.abc import Iterator
from typing import Any

import numpy
from pxr import UsdGeom

from composition.assets import locate_image
from composition.blender import blender_export_of, meters_per_unit_as_placed
from composition.prim_types import type_of
from composition.traversal import Scope
from context import Context
from shading.images import light_image, sky_image
from shot.light_filters import NO_FILTERS, Filters, read_filters
from shot.light_inputs import LightInputs
from shot.light_motion import FLAT, Course, motion_keys, steadied
from shot.light_refusals import refuse_what_is_lacking
from shot.light_shapes import PLACERS, choose_placers, place
from shot.light_visibility import visibility_of
from shot.linking import Link, ObjectLists
from stream import StageError, blaming, require_finite

LINKS = {"illuminates": "lightLink", "shadowed_by": "shadowLink"}
MOST_LIGHTS = 1_000_000  # As in ../../../../shading/shot/shot.h.
BYTES_A_LIGHT = 2048  # As Python holds it, with its text.
TRIANGLES_A_LIGHT = 8  # These take about as much.
LEAST_ROOM = 64 << 20
BLENDER_WITH_UNITS = (4, 4)
BLENDERS_LAMPS = ("SphereLight", *FLAT)
LARGEST_FOCUS = 1e6
# Each renderer has its own attribute for a light's group.
GROUP_ATTRIBUTES = (
    "inputs:lightGroup",
    "inputs:ri:light:lightGroup",
    "inputs:karma:light:lpetag",
    "primvars:arnold:aov",
    "inputs:arnold:aov",
    "arnold:aov",
    "primvars:arnold:light:aov",
)
# USD's sky has +z in the middle of its image, and Ferry's has -z. Points are rows.
SKY_TURN = numpy.diag([-1.0, 1, -1])
Y_TO_Z = numpy.array([[1.0, 0, 0], [0, 0, 1], [0, -1, 0]])


@dataclasses.dataclass(slots=True)
class Light:
    """All that a light's prim says, for use after that is unloaded."""

    path: str
    kind: str
    luminance: numpy.ndarray
    normalize: bool
    sizes: dict  # Its radius, width, height, length or angle.
    beam: dict  # The keys of an area light's cone, focus and profile. It is empty if it has none.
    keys: dict  # Those of the shot that do not depend on where it is.
    links: dict  # By the shot's key.
    file: dict | None = None  # A dome's or a rectangle's image.
    profile: dict | None = None
    sky_turn: numpy.ndarray | None = None
    is_from_blender: bool = False
    # Of a mesh light: the number of its triangles' shape, and its axes in the space that those are in.
    shape: int | None = None
    own_axes: numpy.ndarray | None = None
    # The object that it lies on. In a prototype that is the name of a part, or None for the rest.
    on: str | None = None
    is_apart: bool = False  # If so, it shines whatever is said of that object.
    levels: tuple = ()  # The keys of each instance that places that, from the innermost out.
    filters: Filters = dataclasses.field(default_factory=lambda: NO_FILTERS)
    id: str = ""  # Within instances, the way to it through each of them. It is the same at every frame.

    @property
    def signature(self):
        """What an instance can change, by a connection or a colour space."""
        keys = self.keys | {"name": ""} | ({} if self.filters is NO_FILTERS else dataclasses.asdict(self.filters))
        return self.luminance, self.normalize, self.sizes, self.beam, keys, self.file and self.file["name"]

    def within(self, instance: str, root: str) -> "Light":
        """As one instance shows it, whose prototype was read from `root`."""
        return dataclasses.replace(self, id=instance + (self.id or str(self.path)).removeprefix(root))

    def for_instance(self, first, instance):
        links = {key: link.for_instance(first, instance) for key, link in self.links.items()}
        return dataclasses.replace(self, links=links)


def read_light(context, prim, scope):
    """It is None if the light gives no light in Ferry."""
    kind = type_of(prim).removesuffix("_1")
    if kind not in PLACERS:
        if kind != "PortalLight":  # A portal only guides the sampling of a dome.
            refusal = "renderer-nodes" if kind == "PluginLight" else "lights"
            context.cannot_read(prim, f"a light of the type {kind or 'LightAPI'} cannot be rendered", refusal)
        return None
    get = LightInputs(context, prim, scope.visibility)
    light = read_any_light(get, scope, kind, is_seen_by_default=kind == "DomeLight")
    light.sizes = {name: get(name) for name in ("radius", "width", "height", "length", "angle")}
    with _inputs_for(light, get) as inputs:
        _read_what_its_type_has(inputs, light)
    # Maya's points and spots have no radius and no `normalize`, and renderers take them as normalized.
    if context.get(prim, "treatAsPoint") and (light.normalize or light.sizes["radius"] == 0):
        light.sizes["radius"], light.normalize = 0, True
    blender = blender_export_of(prim)
    light.is_from_blender = bool(blender)
    if kind == "DistantLight" and blender:
        # Blender exports a quarter of its sun's strength, and half of its angle.
        light.luminance *= 4
        light.sizes["angle"] *= 2
    if kind in BLENDERS_LAMPS and light.normalize and blender and blender.version >= BLENDER_WITH_UNITS:
        # It scales the scene to the file's unit, and leaves a lamp's power as it is for metres.
        light.luminance /= meters_per_unit_as_placed(prim, blender, context.time) ** 2
    return light


def read_any_light(get: LightInputs, scope: Scope, kind: str, is_seen_by_default: bool) -> Light:
    """What lights of all types have."""
    context, prim = get.context, get.prim
    has_links = any(name.startswith("collection:") for name in get.authored)
    links = {key: Link(context.stage, prim, name) for key, name in LINKS.items() if has_links}
    visibility = visibility_of(get, is_seen_by_default)
    light = Light(
        path=str(prim.GetPath()),
        kind=kind,
        luminance=get.luminance() * visibility.scale,
        normalize=get.is_normalized(),
        sizes={},
        beam={},
        keys=_keys_of(get) | visibility.keys,
        links={key: link for key, link in links.items() if not link.includes_everything},
    )
    if light.luminance.any():
        refuse_what_is_lacking(get, visibility.casts_shadows)
    with _inputs_for(light, get) as inputs:
        _read_beam(inputs, light)
        light.filters = read_filters(inputs, scope, kind)
        light.luminance = light.luminance * light.filters.factor
    return light


@contextlib.contextmanager
def _inputs_for(light: Light, get: LightInputs) -> Iterator[LightInputs]:
    """A dark light keeps all that can be read of it, since a shot may change it, or turn it on."""
    if light.luminance.any():
        yield get
        return
    with contextlib.suppress(StageError), blaming(light.path):
        yield LightInputs(get.context.lenient(), get.prim, get.visibility)


def _keys_of(get: LightInputs) -> dict[str, Any]:
    keys: dict[str, Any] = {"name": str(get.prim.GetPath())}
    kelvin = get("colorTemperature")
    # Blender enables the temperature of every light, and leaves it at the default if it is not in use.
    if get("enableColorTemperature") and not (kelvin == 6500 and blender_export_of(get.prim)):
        keys["temperature"] = min(max(kelvin, 1000), 40000)
    if group := next(filter(None, (get.context.constant(get.prim, name) for name in GROUP_ATTRIBUTES)), None):
        keys["group"] = group_name(group)
    return keys


def group_name(text: str) -> str:
    return "".join(letter if letter.isascii() and letter.isalnum() else "_" for letter in text)


def _read_beam(get: LightInputs, light: Light) -> None:
    angle = min(max(get("shaping:cone:angle", 180), 1e-3), 180)
    softness = min(max(get("shaping:cone:softness", 0), 0), 1)
    if angle * (1 - softness) < (90 if light.kind in FLAT else 180):
        light.beam |= {"cone_angle": float(angle), "cone_softness": float(softness)}
    tint = numpy.maximum(get.color("shaping:focusTint", (0, 0, 0))[:3], 0)
    if (focus := get("shaping:focus", 0)) > 0 and (tint != 1).any():
        light.beam |= {"focus": min(focus, LARGEST_FOCUS), "focus_tint": tint}
    if profile := locate_image(get.context, get.attribute("shaping:ies:file")):
        if get("shaping:ies:normalize"):
            profile |= {"name": f"{profile['name']} normalized", "has_unit_mean": True}
        if scale := get("shaping:ies:angleScale"):
            profile |= require_finite({"name": f"{profile['name']} scaled by {scale}", "angle_scale": scale})
        light.profile = profile
        light.beam |= {"ies": profile["name"], "ies_normalized": False}


def _read_what_its_type_has(get: LightInputs, light: Light) -> None:
    if light.kind in ("DomeLight", "DistantLight") and _shapes_what_is_far(get, light):
        get.context.unsupported(get.prim, "lights", f"a {light.kind}'s cone, focus and profile are ignored")
    if light.kind in ("DomeLight", "RectLight"):
        light.file, light.luminance = light_image(get.context, get.attribute("texture:file"), light.luminance)
    if light.kind == "DomeLight":
        pole = get.context.get(get.prim, "poleAxis", "Y")
        is_z_up = (UsdGeom.GetStageUpAxis(get.prim.GetStage()) if pole == "scene" else pole) == "Z"
        light.sky_turn = SKY_TURN @ Y_TO_Z if is_z_up else SKY_TURN
        if light.file:
            light.file = sky_image(get.context, get.prim, light.file, get("texture:format"))


def _shapes_what_is_far(get: LightInputs, light: Light) -> bool:
    """A cone that only the schema gives is no wish. A distant light may lie well within its beam."""
    widest = min(light.sizes["angle"] / 2, 180) if light.kind == "DistantLight" else 180
    is_cut = light.beam.get("cone_angle", 180) * (1 - light.beam.get("cone_softness", 0)) < widest
    is_focused = math.cos(math.radians(min(widest, 90))) ** light.beam.get("focus", 0) < 0.99
    return bool(light.profile or is_focused or (is_cut and get.attribute("shaping:cone:angle").HasAuthoredValue()))


def require_few_lights(count: int) -> None:
    if count > MOST_LIGHTS:
        raise ValueError(f"its instances come to {count:,} lights, and the limit is {MOST_LIGHTS:,}")


def require_room_for_lights(context, count):
    room = max(context.request.memory, LEAST_ROOM)
    if count * BYTES_A_LIGHT > room:
        raise ValueError(f"with it, the stage's lights need more --memory than {room >> 20} MB for the translator")


def _refuse(context: Context, light: Light, kind: str, text: str) -> None:
    if light.luminance.any():
        context.stream.unsupported(light.path, kind, text)


def _course_of(context: Context, light: Light, keys: numpy.ndarray) -> Course:
    with blaming(light.path):
        if len(keys) > 1 and context.shutter().drifts:
            return Course(keys[:1], [])
        return steadied(light, keys, functools.partial(_refuse, context, light, "motion"))


def _drift_of(light: Light, placed: dict[str, Any], keys: numpy.ndarray) -> dict[str, Any]:
    """The motion of a light that has been placed as a still one. A mesh light's vectors are its surface's."""
    found = {} if light.shape is not None else motion_keys(light, placed, steadied(light, keys, lambda _: None))
    return {"motion": found["motion"]} if "motion" in found else {}


def place_lights(context, lights, objects):
    """Returns the shot's lights, the files that they name, and the shapes that mesh lights are to get."""
    lists = {key: ObjectLists(context, objects) for key in LINKS if any(key in light.links for light, _ in lights)}
    placed, shapes = [], []
    room = 0
    given = [keys for _, keys in lights]
    lights = [(light, _course_of(context, light, keys)) for light, keys in lights]
    placers = choose_placers([(light, course.keys) for light, course in lights])
    for (light, course), (placer, is_approximate), own in zip(lights, placers, given):
        transform = course.keys[0]
        refuse = functools.partial(_refuse, context, light, "lights")
        if is_approximate:
            refuse("the stage has so many stretched sphere and disk lights that some are made round or coarse")
        with blaming(light.path):
            keys = place(light, transform, placer, refuse)
            if keys is None:
                continue
            room += len(course.keys) + len(keys.get("triangles", ())) // TRIANGLES_A_LIGHT
            require_room_for_lights(context, room)
            keys = require_finite(keys) | light.keys | motion_keys(light, keys, course)
            if len(own) > 1 and context.shutter().drifts:
                keys |= _drift_of(light, keys, own)
                room += len(keys.get("motion", ()))
            if light.filters.gobo and not light.filters.projects(keys, course.keys):
                _refuse(context, light, "light-filters", "a gobo is ignored on a light that is stretched, mirrored or seen by the camera")
            keys |= light.filters.keys_for(keys, course.keys) | ({"id": light.id} if light.id else {})
            for key, link in light.links.items():
                if (patterns := lists[key].patterns_for(link)) is not None:
                    keys[key] = patterns
            if light.shape is not None:
                use = {"shape": light.shape, "transform": transform[:, :3].ravel(), "normalize": bool(light.normalize)}
                levels = [level[..., :3].reshape(-1, 12).tolist() for level in light.levels if "motion" in keys]
                shapes.append(require_finite(use) | {"light": len(placed), "levels": levels})
                keys |= {} if light.is_apart else {"object": light.on}
        placed.append(keys)
    uses = [(file, light.luminance.any()) for light, _ in lights for file in (light.file, light.profile, light.filters.gobo) if file]
    files = {file["name"]: file | {"is_spare": True} for file, _ in uses} | {file["name"]: file for file, shines in uses if shines}
    return placed, list(files.values()), shapes
