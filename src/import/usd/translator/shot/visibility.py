"""Turns the visibility and matte primvars of Arnold, RenderMan and Karma into a shot's `objects`."""

import contextlib
import dataclasses
import functools
import operator
import re
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy
from numpy.typing import NDArray
from pxr import Sdf, Usd, UsdGeom

from composition.prim_types import is_arnolds_light
from context import Context
from stream import FAULTS_OF_VALUES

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
KARMA_LIKENESSES = {"sss": "diffuse", "volume": "diffuse", "coat": "reflect"}
KARMA_HOLDOUT = "karma:object:holdoutmode"
SHADOW_MATTE = "shadow_matte"  # Among a prim's values, it says that its material is Arnold's of that name.
MATTES = ("arnold:matte", "ri:attributes:Ri:Matte")
# Each with the test of a value that cannot be rendered, and the kind of refusal.
UNSUPPORTED: dict[str, tuple[Callable[[Any], bool], str, str]] = {
    "arnold:receive_shadows": (operator.not_, "visibility", "it is to receive no shadows, but receives them"),
    "arnold:self_shadows": (operator.not_, "visibility", "it is to cast no shadows on itself, but casts them"),
    "ri:attributes:trace:holdout": (bool, "visibility", "it is to catch shadows for compositing, but is drawn as any object"),
    KARMA_PATTERN: (lambda pattern: karma_sets_apart(str(pattern)), "visibility", f"its {KARMA_PATTERN} cannot set sss, volume or coat apart"),
    "arnold:light": (bool, "lights", "its arnold:light is ignored, since that counts only on a mesh itself, and one that is no light of UsdLux's"),
    **{
        name: (bool, "visibility", f"its {name} is ignored, and only the lights' own links count")
        for name in ("arnold:use_light_group", "arnold:use_shadow_group", "ri:attributes:lighting:subset", "ri:attributes:lighting:excludesubset")
    },
}
PRIMVARS = (*(f"{ARNOLD_MASK}:{ray}" for ray in ARNOLD_RAYS), ARNOLD_MASK, KARMA_PATTERN, KARMA_HOLDOUT, *RENDERMAN_SWITCHES, *MATTES, *UNSUPPORTED)
# RenderMan's were plain attributes before they were primvars, which overrule those.
NAMES = {name: name for name in PRIMVARS if name.startswith("ri:")} | {f"primvars:{name}": name for name in PRIMVARS}
VARYING = "varying"  # Among a prim's values, the name of a primvar that differs from face to face.

Values = Mapping[str, Any]  # By the primvar's name. One that is blocked is None.


@dataclasses.dataclass(frozen=True)
class Visibility:
    """What a prim has of these primvars, and from those above it. In a prototype, only from within that."""

    values: Values = dataclasses.field(default_factory=dict)
    source: Sdf.Path = None  # The innermost prim that has any.
    outer: Values = dataclasses.field(default_factory=dict)  # In a prototype, what its instance has.

    @property
    def hides_from_camera(self) -> bool:
        """For a light, which unlike a surface cannot leave it to its instance."""
        keys = _keys_of(_unblocked({**self.outer, **self.values}))
        return CAMERA in keys or "visible" in keys

    @property
    def hides_from_all(self) -> bool:
        return "visible" in _keys_of(_unblocked({**self.outer, **self.values}))

    def under(self, context: Context, prim: Usd.Prim, authored: list[str]) -> "Visibility":
        own, varying = {}, {}
        for name, values in _arrays_of(context, prim, authored).items():
            if len(set(values)) == 1:
                own[name] = values[0]
            elif values and prim.IsA(UsdGeom.Gprim):
                own[VARYING] = name
            elif values and prim.IsA(UsdGeom.PointInstancer):
                varying[name] = values
        if own.get("arnold:light") and is_arnolds_light(prim):
            own["arnold:light"] = False  # mesh_lights.py reads it.
        shared = self.given(own, prim.GetPath())
        # Each instance overrules these values. Until then, the prototypes count as seen if any instance is.
        rows = dict.fromkeys(zip(*varying.values(), strict=False)) if shared.hides_from_all else ()
        instances = (shared.given(dict(zip(varying, row, strict=True)), prim.GetPath()) for row in rows)
        return next((one for one in instances if not one.hides_from_all), shared)

    def for_prototype(self) -> "Visibility":
        return Visibility(outer={**self.outer, **self.values})

    def given(self, values: Values, source: Sdf.Path) -> "Visibility":
        return Visibility({**self.values, **values}, source, self.outer) if values else self


def _arrays_of(context: Context, prim: Usd.Prim, authored: list[str]) -> dict[str, list[Any]]:
    arrays = {}
    for name in sorted(NAMES.keys() & authored, reverse=True):
        if not (attribute := prim.GetAttribute(name)):
            continue
        value = context.value(attribute)
        if value is not None and attribute.GetTypeName().isArray:
            primvar = UsdGeom.Primvar(attribute)
            arrays[NAMES[name]] = list((primvar.ComputeFlattened(context.time) if primvar else value) or ())
        elif value is not None or attribute.GetResolveInfo(context.time).ValueIsBlocked():
            arrays[NAMES[name]] = [value]
    return arrays


def alike_instances(context: Context, instancer: Usd.Prim, members: NDArray[Any]) -> Iterator[tuple[str, Values, NDArray[Any]]]:
    """Divides some of a point instancer's instances by the values that it gives to each. A group has what
    follows the instancer's path in its name, which is the number of the first instance that is like it."""
    given = _arrays_of(context, instancer, instancer.GetAuthoredPropertyNames())
    arrays = {name: values for name, values in given.items() if len(set(values)) > 1}
    if not arrays:
        yield "", {}, members
        return
    if any(len(values) <= members.max() for values in arrays.values()):
        raise ValueError("a primvar of its visibility has fewer values than it has instances")
    firsts: dict[tuple[Any, ...], int] = {}
    like = numpy.array([firsts.setdefault(row, number) for number, row in enumerate(zip(*arrays.values(), strict=False))])
    for first in numpy.unique(like[members]):
        yield f"[{first}]", {name: values[first] for name, values in arrays.items()}, members[like[members] == first]


def lasting_tags(instancer: Usd.Prim) -> list[str]:
    """What `alike_instances` puts in the names of its groups, at any frame."""
    names = sorted(NAMES.keys() & instancer.GetAuthoredPropertyNames(), reverse=True)
    chosen = {NAMES[name]: one for name in names if (one := instancer.GetAttribute(name)) and one.GetTypeName().isArray}
    sources = [UsdGeom.Primvar(one) or one for one in chosen.values()]
    firsts: set[int] = set()
    for time in {time for source in sources for time in source.GetTimeSamples()} or {0}:
        with contextlib.suppress(*FAULTS_OF_VALUES):  # What is hidden need not be readable.
            firsts.update(_firsts_of([one.ComputeFlattened(time) if isinstance(one, UsdGeom.Primvar) else one.Get(time) for one in sources]))
    return [f"[{first}]" for first in sorted(firsts)]


def _firsts_of(arrays: list[Any]) -> list[int]:
    """The number of the first instance of each kind, unless all are alike."""
    columns = [column for array in arrays if array and ((column := numpy.asarray(array)) != column[0]).any()]
    if not columns:
        return []
    count = min(map(len, columns))
    kinds = columns[0][:count]
    for column in columns[1:]:
        kinds = numpy.unique(kinds, return_inverse=True)[1] * count + numpy.unique(column[:count], return_inverse=True)[1]
    return list(map(int, numpy.unique(kinds, return_index=True)[1]))


@functools.cache
def karma_includes(pattern: str, name: str) -> bool:
    """A pattern has alternatives, such as `diffuse|sss`. Each may take names away, as `-coat&-reflect` does."""

    def includes(terms: list[str]) -> bool:
        taken = {term[1:] for term in terms if term[0] in "-!^"}
        given = {term.lstrip("+") for term in terms if term[0] not in "-!^"} or {"*"}
        return bool(terms and given & {"*", name} and not taken & {"*", name})

    return any(includes(re.findall(r"[^&\s]+", alternative)) for alternative in pattern.split("|"))


def karma_sets_apart(pattern: str) -> bool:
    """Whether it names a kind of ray that Ferry does not tell from another, and treats the two differently."""
    words = re.findall(r"\w+", pattern)
    return any(name in words and karma_includes(pattern, name) != karma_includes(pattern, like) for name, like in KARMA_LIKENESSES.items())


def _unblocked(values: Values) -> Values:
    return {name: value for name, value in values.items() if value is not None}


def _keys_of(values: Values) -> dict[str, bool]:
    """An object is hidden from whatever any of the renderers hides it from."""
    if not values:
        return {}
    mask = int(values.get(ARNOLD_MASK, 255))
    off = {key for bit, (ray, key) in enumerate(ARNOLD_RAYS.items()) if not values.get(f"{ARNOLD_MASK}:{ray}", mask >> bit & 1)}
    off.update(key for name, keys in RENDERMAN_SWITCHES.items() if not values.get(name, True) for key in keys)
    pattern = str(values.get(KARMA_PATTERN, "*"))
    off.update(key for ray, keys in KARMA_RAYS.items() if not karma_includes(pattern, ray) for key in keys)
    if len(off) == len(ARNOLD_RAYS):
        return {"visible": False}
    is_holdout = any(values.get(name) for name in MATTES) or values.get(KARMA_HOLDOUT) in ("Matte", 1)
    is_catcher = values.get(SHADOW_MATTE) or values.get(KARMA_HOLDOUT) in ("Background", 2)
    return dict.fromkeys(sorted(off), False) | ({"holdout": True} if is_holdout else {}) | ({"shadow_catcher": True} if is_catcher else {})


def object_settings(context: Context, objects: Mapping[str, Values]) -> list[dict[str, Any]]:
    settings: list[dict[str, Any]] = []
    for name, given in filter(operator.itemgetter(1), objects.items()):
        values = _unblocked(given)
        keys = _keys_of(values)
        for primvar, (is_wish, kind, text) in UNSUPPORTED.items():
            # A mesh light of Arnold's shines even if no ray sees it.
            if primvar in values and is_wish(values[primvar]) and ("visible" not in keys or kind == "lights"):
                context.stream.unsupported(name, kind, text)
        if VARYING in values:
            context.stream.unsupported(name, "visibility", f"its {values[VARYING]} varies over it, and is ignored")
        if keys and len(settings) == MOST_OBJECTS:
            text = f"over {MOST_OBJECTS} objects have a visibility of their own, and the rest are drawn as any object"
            context.stream.unsupported(name, "visibility", text)
        elif keys:
            settings.append({"name": name, **keys})
    return settings
