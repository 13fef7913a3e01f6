"""The keys of what moves or deforms while the shutter is open."""

import dataclasses
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy
from pxr import Usd, UsdGeom

from composition.animation import changes_form, varying_attributes
from composition.samples import SHAPING
from composition.speeds import SPEEDS, speeds_named
from composition.traversal import Scope, compose
from context import Context
from geometry.points import points_of, rig_of
from shutter import FLOAT_ROUNDING, SPANS, Array, Motion, Shutter

Fields = dict[str, Any]

# As shares of how far a value goes. A key of a transform costs little, and one of many points or copies much.
CLOSE_FOR_ONE, CLOSE_FOR_MANY = 2e-3, 1e-2
MANY_POINTS = 2048
HALF_ROUNDING = 2.0**-8  # Of a matrix that is made from an instancer's orientations.


@dataclasses.dataclass(frozen=True)
class Batch:
    """The transforms of some copies."""

    now: Array
    motion: Motion | None = None
    ids: Array | None = None  # Of a point instancer's.


def shutter_of(context: Context, scope: Scope) -> Shutter:
    shutter: Shutter = context.shutter()
    return shutter.scaled(scope.blur_scale)


def deforms(context: Context, prim: Usd.Prim, scope: Scope) -> bool:
    """From one frame to another."""
    return bool(context.stage.is_animated and (changes_form(prim) or _posing_attributes(context, prim, scope)))


def is_animated(context: Context, prim: Usd.Prim, scope: Scope) -> bool:
    return scope.travels or scope.blinks or deforms(context, prim, scope)


def is_worth_carrying(context: Context, prim: Usd.Prim, scope: Scope) -> bool:
    """Whether it travels as a whole, and would cost more to bake for each frame than to trace as an instance."""
    return scope.travels and not deforms(context, prim, scope) and len(context.get(prim, "points", ())) >= MANY_POINTS


def change_of_form(
    context: Context, prim: Usd.Prim, scope: Scope, read: Callable[[Context], Array]
) -> Motion | None:
    """How something that is read from a prim's points, sizes, speeds and rig changes, or None if it cannot."""
    names = prim.GetPropertyNames()
    speeds = [name for name in SPEEDS if name in names and speeds_named(prim, name)]
    sampled = _shaping_attributes(prim) if context.stage.is_animated else []
    posing = _posing_attributes(context, prim, scope)
    motion = change_by(context, scope, sampled + posing, lambda time: read(context.at(time)), bool(speeds))
    if not motion or posing or "accelerations" in speeds or prim.IsA(UsdGeom.PointInstancer):
        return motion
    is_straight = all(attribute.GetBracketingTimeSamples(context.time.GetValue()) for attribute in sampled)
    return dataclasses.replace(motion, is_straight=is_straight)


def change_by(
    context: Context, scope: Scope, attributes: Iterable[Usd.Attribute], at: Callable[[float], Array], has_speeds: bool = False
) -> Motion | None:
    """How something that is read from those attributes changes, or None if it cannot."""
    varying = [attribute for attribute in attributes if attribute and attribute.ValueMightBeTimeVarying()]
    if not (varying or has_speeds):
        return None
    context.findings.is_animated = True
    shutter = shutter_of(context, scope)
    return Motion(at, shutter.corners_of(varying)) if shutter.is_open else None


def _shaping_attributes(prim: Usd.Prim) -> list[Usd.Attribute]:
    """Those that may change. Its widths may be those of a prim above."""
    own = varying_attributes(prim, SHAPING)
    widths = prim.HasAttribute("widths") and UsdGeom.PrimvarsAPI(prim).FindPrimvarWithInheritance("widths")
    return [*own, widths.GetAttr()] if widths and widths.ValueMightBeTimeVarying() and widths.GetAttr() not in own else own


def _posing_attributes(
    context: Context, prim: Usd.Prim, scope: Scope
) -> list[Usd.Attribute]:
    """Those of its rig that may change."""
    if not (rig := rig_of(context, prim, scope)):
        return []
    skeleton, _, pose = rig
    animation = pose.GetAnimQuery()
    between = set(skeleton.GetPath().GetPrefixes()) ^ set(prim.GetPath().GetPrefixes())
    xformables = filter(
        None, map(UsdGeom.Xformable, map(prim.GetStage().GetPrimAtPath, between))
    )
    attributes = [
        operation.GetAttr()
        for xformable in xformables
        for operation in xformable.GetOrderedXformOps()
    ]
    attributes += varying_attributes(animation.GetPrim()) if animation else []
    return list(filter(Usd.Attribute.ValueMightBeTimeVarying, attributes))


def keys_of_copies(
    context: Context, prim: Usd.Prim, scope: Scope, batch: Batch
) -> Array:
    """For each copy, the keys of its transform into the space of the scope."""
    still = compose(batch.now, scope.transform)[:, None]
    motion = (scope.motion or batch.motion) and scope.after(batch.now, batch.motion).motion
    if not motion or not (shutter := shutter_of(context, scope)).is_open:
        return still

    def parts_at(time: float) -> tuple[Array, Array]:
        transforms = motion.at(time)
        return transforms[:, :3, :3], transforms[:, 3, :3]

    is_instancer = prim.IsA(UsdGeom.PointInstancer) and batch.motion
    rounding = (
        HALF_ROUNDING if is_instancer else FLOAT_ROUNDING,
        FLOAT_ROUNDING if batch.motion else 2.0**-32,
    )
    close_enough = CLOSE_FOR_ONE if scope.motion else CLOSE_FOR_MANY
    if not (
        spans := _spans_for(
            context,
            prim,
            shutter,
            dataclasses.replace(motion, at=parts_at),
            close_enough,
            rounding,
        )
    ):
        if shutter.has_its_frame or (motion.at(shutter.time_at(0)) == still[:, 0]).all():
            return still
        spans = 1
    # A key between each two shows Ferry what the transform turns about.
    keys = numpy.stack(
        [motion.at(time) for time in shutter.times(spans * (2 if scope.motion else 1))],
        axis=1,
    )
    if shutter.drifts:
        keys[:, :1] = still  # To the last bit.
    return keys


def with_keys(
    context: Context,
    prim: Usd.Prim,
    scope: Scope,
    read: Callable[[Context], Iterable[Fields]],
) -> Iterator[Fields]:
    """The records of a prim's geometry. Their points, widths and normals have a block for each key."""

    def form_of(at: Context) -> tuple[Array, Array]:
        sizes = [one for one in _shaping_attributes(prim) if one.GetBaseName() not in ("points", "normals")]
        points = (
            points_of(at, prim, scope)
            if prim.IsA(UsdGeom.PointBased)
            else numpy.zeros(0)
        )
        return points, numpy.concatenate(
            [[], *(numpy.asarray(at.value(one, ()), numpy.float32).ravel() for one in sizes)]
        )

    motion = change_of_form(context, prim, scope, form_of)
    spans = motion and _spans_for(
        context,
        prim,
        shutter_of(context, scope),
        _of_one_copy(motion),
        CLOSE_FOR_MANY,
        [FLOAT_ROUNDING] * 2,
    )
    if not spans:
        is_elsewhere = motion and not shutter_of(context, scope).has_its_frame
        yield from read(context.at(shutter_of(context, scope).time_at(0)) if is_elsewhere else context)
        return

    def shaping_at(time: float) -> Iterator[Fields]:
        for fields in read(context.at(time)):
            for name in set(fields) - {"points", "widths", "normals"}:
                del fields[name]
            yield fields

    opening, *later = shutter_of(context, scope).times(spans)
    for keys in zip(read(context.at(opening)), *map(shaping_at, later), strict=True):
        fields = keys[0] | {
            "key_count": len(keys),
            "points": numpy.concatenate([key["points"] for key in keys]),
        }
        for name in filter(fields.get, ("widths", "normals")):
            blocks = [key[name]["values"] for key in keys]
            if not all(numpy.array_equal(block, blocks[0]) for block in blocks[1:]):
                fields[name] = fields[name] | {
                    "values": numpy.concatenate(blocks),
                    "has_keys": True,
                }
        yield fields


def _of_one_copy(motion: Motion) -> Motion:
    return dataclasses.replace(
        motion, at=lambda time: [part[None] for part in motion.at(time)]
    )


def _spans_for(
    context: Context,
    prim: Usd.Prim,
    shutter: Shutter,
    motion: Motion,
    close_enough: float,
    rounding: Any,
) -> int:
    spans, is_faithful = shutter.spans_for(motion, close_enough, rounding)
    if not is_faithful:
        context.unsupported(
            prim,
            "motion",
            f"its course while the shutter is open is smoothed to {SPANS[-1] + 1} keys",
        )
    return spans
