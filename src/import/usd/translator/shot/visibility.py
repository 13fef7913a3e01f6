"""Turns the visibility and matte primvars of Arnold, RenderMan and Karma into a shot's `objects`."""

import dataclasses
import re
from collections.abc import Iterator, Mapping
from typing import Any

import numpy
from numpy.typing import NDArray
from pxr import Sdf, Usd, UsdGeom

from context import Context

MOST_OBJECTS = 1 << 18  # As in ../../../../shading/shot/light_settings.h.
CAMERA, SHADOWS = "visible_to_camera", "casts_shadows"
DIFFUSE, TRANSLUCENCY = "visible_in_diffuse", "visible_in_translucency"
REFLECTIONS, REFRACTIONS, MEDIA = "visible_in_reflections", "visible_in_refractions", "visible_in_media"
# In the order of their bits in Arnold's mask.
ARNOLD_RAYS = {
    "camera": CAMERA,
    "shadow": SHADOWS,
    "diffuse_transmit": TRANSLUCENCY,
    "specular_transmit": REFRACTIONS,
    "volume": MEDIA,
    "diffuse_reflect": DIFFUSE,
    "specular_reflect": REFLECTIONS,
}
ARNOLD_MASK = "arnold:visibility"
# RenderMan's transmission rays are its shadow rays.
RENDERMAN_SWITCHES = {
    "ri:attributes:visibility:camera": (CAMERA,),
    "ri:attributes:visibility:transmission": (SHADOWS,),
    "ri:attributes:visibility:indirect": (DIFFUSE, TRANSLUCENCY, REFLECTIONS, REFRACTIONS, MEDIA),
}
KARMA_PATTERN = "karma:object:rendervisibility"
KARMA_RAYS = {
    "primary": (CAMERA,),
    "shadow": (SHADOWS,),
    "diffuse": (DIFFUSE, TRANSLUCENCY, MEDIA),
    "reflect": (REFLECTIONS,),
    "refract": (REFRACTIONS,),
}
KARMA_HOLDOUT = "karma:object:holdoutmode"
MATTES = ("arnold:matte", "ri:attributes:Ri:Matte")
# Each with the value that cannot be rendered.
UNSUPPORTED = {
    "arnold:receive_shadows": (False, "it is to receive no shadows, but receives them"),
    "arnold:self_shadows": (False, "it is to cast no shadows on itself, but casts them"),
    "ri:attributes:trace:holdout": (True, "it is to catch shadows for compositing, but is drawn as any object"),
    KARMA_HOLDOUT: ("Background", "it is to catch shadows for compositing, but is only held out"),
}
NAMES = {
    f"primvars:{name}": name
    for name in (
        *(f"{ARNOLD_MASK}:{ray}" for ray in ARNOLD_RAYS),
        *(ARNOLD_MASK, KARMA_PATTERN, *RENDERMAN_SWITCHES, *MATTES, *UNSUPPORTED),
    )
}

Values = Mapping[str, Any]  # By the primvar's name. One that is blocked is None.


@dataclasses.dataclass(frozen=True)
class Visibility:
    """What a prim has of these primvars, and from those above it. In a prototype, only from within that."""

    values: Values = dataclasses.field(default_factory=dict)
    source: Sdf.Path = None  # The innermost prim that has any.

    def under(self, context: Context, prim: Usd.Prim) -> "Visibility":
        own = {name: values[0] for name, values in _arrays_of(context, prim).items() if len(values) == 1}
        return self.given(own, prim.GetPath())

    def given(self, values: Values, source: Sdf.Path) -> "Visibility":
        return Visibility({**self.values, **values}, source) if values else self


def _arrays_of(context: Context, prim: Usd.Prim) -> dict[str, list[Any]]:
    arrays = {}
    for name in sorted(NAMES.keys() & prim.GetAuthoredPropertyNames()):
        primvar = UsdGeom.Primvar(prim.GetAttribute(name))
        if not primvar:
            continue
        value = context.value(primvar)
        if value is not None and primvar.GetTypeName().isArray:
            arrays[NAMES[name]] = list(primvar.ComputeFlattened(context.time) or ())
        elif value is not None or primvar.GetAttr().GetResolveInfo(context.time).ValueIsBlocked():
            arrays[NAMES[name]] = [value]
    return arrays


def alike_instances(context: Context, instancer: Usd.Prim, members: NDArray[Any]) -> Iterator[tuple[str, Values, NDArray[Any]]]:
    """Divides some of a point instancer's instances by the values that it gives to each. A group has what
    follows the instancer's path in its name, which is the number of the first instance that is like it."""
    arrays = {name: values for name, values in _arrays_of(context, instancer).items() if len(values) > 1}
    if not arrays:
        yield "", {}, members
        return
    if any(len(values) <= members.max() for values in arrays.values()):
        raise ValueError("a primvar of its visibility has fewer values than it has instances")
    firsts: dict[tuple[Any, ...], int] = {}
    like = numpy.array([firsts.setdefault(row, number) for number, row in enumerate(zip(*arrays.values(), strict=False))])
    for first in numpy.unique(like[members]):
        yield f"[{first}]", {name: values[first] for name, values in arrays.items()}, members[like[members] == first]


def karma_includes(pattern: str, name: str) -> bool:
    """A pattern has alternatives, such as `diffuse|sss`. Each may take names away, as `-coat&-reflect` does."""

    def includes(terms: list[str]) -> bool:
        taken = {term[1:] for term in terms if term[0] in "-!"}
        given = {term.lstrip("+") for term in terms if term[0] not in "-!"} or {"*"}
        return bool(terms and given & {"*", name} and not taken & {"*", name})

    return any(includes(re.findall(r"[^&\s]+", alternative)) for alternative in pattern.split("|"))


def _keys_of(values: Values) -> dict[str, bool]:
    """An object is hidden from whatever any of the renderers hides it from."""
    mask = int(values.get(ARNOLD_MASK, 255))
    off = {key for bit, (ray, key) in enumerate(ARNOLD_RAYS.items()) if not values.get(f"{ARNOLD_MASK}:{ray}", mask >> bit & 1)}
    off.update(key for name, keys in RENDERMAN_SWITCHES.items() if not values.get(name, True) for key in keys)
    pattern = str(values.get(KARMA_PATTERN, "*"))
    off.update(key for ray, keys in KARMA_RAYS.items() if not karma_includes(pattern, ray) for key in keys)
    if len(off) == len(ARNOLD_RAYS):
        return {"visible": False}
    is_holdout = any(values.get(name) for name in MATTES) or values.get(KARMA_HOLDOUT) in ("Matte", "Background")
    return dict.fromkeys(sorted(off), False) | ({"holdout": True} if is_holdout else {})


def object_settings(context: Context, objects: Mapping[str, Values]) -> list[dict[str, Any]]:
    settings: list[dict[str, Any]] = []
    for name, given in objects.items():
        values = {primvar: value for primvar, value in given.items() if value is not None}
        keys = _keys_of(values) if values else {}
        for primvar, (wish, text) in UNSUPPORTED.items():
            if values.get(primvar) == wish and "visible" not in keys:
                context.stream.unsupported(name, "visibility", text)
        if keys and len(settings) == MOST_OBJECTS:
            text = f"over {MOST_OBJECTS} objects have a visibility of their own, and the rest are drawn as any object"
            context.stream.unsupported(name, "visibility", text)
        elif keys:
            settings.append({"name": name, **keys})
    return settings
