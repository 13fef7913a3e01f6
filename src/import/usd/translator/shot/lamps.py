"""Whether a material is a lamp at any frame: a whole surface that is brighter than white, as in ../../../default_shot.cpp.
Any other glow must be measured, so this also finds the frames at which to do that."""

import contextlib
import math
from collections.abc import Iterator

import numpy
from pxr import Usd, UsdGeom, UsdShade

from composition.distinct import distinct_prims
from shading.terminals import terminal_outputs
from stream import FAULTS_OF_VALUES

# The inputs whose product a surface emits. The first is zero by default, and the other one.
EMISSIONS = (("emissiveColor",), ("emission", "emission_color"), ("emission_luminance", "emission_color"), ("emissive", "emissive_strength"))
SCALES = (UsdGeom.XformOp.TypeScale, UsdGeom.XformOp.TypeTransform)


def is_ever_a_lamp(material: Usd.Prim) -> bool:
    for shader in _drawn_shaders(UsdShade.Material(material)):
        for first, *others in EMISSIONS:
            if (peak := _peak_of(shader.GetInput(first), 0)) and peak * math.prod(_peak_of(shader.GetInput(name), 1) for name in others) > 1:
                return True
    return False


def changes(material: Usd.Prim) -> bool:
    """A glow that never changes is better judged by what is baked of it."""
    attributes = (attribute for prim in distinct_prims(material) for attribute in prim.GetAuthoredAttributes())
    return any(map(Usd.Attribute.ValueMightBeTimeVarying, attributes))


def may_glow(material: Usd.Prim) -> bool:
    ports = (shader.GetInput(first) for shader in _drawn_shaders(UsdShade.Material(material)) for first, *_ in EMISSIONS)
    return any(port.HasConnectedSource() or _peak_of(port, 0) for port in ports if port)


def brightest_times(material: Usd.Prim) -> set[float]:
    """For each input that changes and leads to an emission, the first time at which it is greatest."""
    names = {name for inputs in EMISSIONS for name in inputs}
    pending = [port for shader in _drawn_shaders(UsdShade.Material(material)) for port in map(shader.GetInput, names) if port]
    times, seen = set(), set()
    while pending:
        for source in pending.pop().GetValueProducingAttributes():
            if UsdShade.Output.IsOutput(source) and source.GetPrimPath() not in seen:
                seen.add(source.GetPrimPath())
                pending += UsdShade.ConnectableAPI(source.GetPrim()).GetInputs()
            elif len(samples := source.GetTimeSamples()) > 1:
                with contextlib.suppress(*FAULTS_OF_VALUES):
                    times.add(samples[numpy.argmax([numpy.sum(numpy.asarray(source.Get(time), float)) for time in samples])])
    return times


def ever_has_size(prim: Usd.Prim) -> bool:
    return all(any(area for _, area in _areas_of(scale)) for scale in _scales_over(prim))


def largest_times(prim: Usd.Prim) -> set[float]:
    """For each scale on the way to it that changes its areas much, the first time at which they are greatest."""
    courses = (dict(_areas_of(scale)) for scale in _scales_over(prim))
    return {max(areas, key=areas.__getitem__) for areas in courses if max(areas.values()) > 2 * min(areas.values())}


def _scales_over(prim: Usd.Prim) -> Iterator[UsdGeom.XformOp]:
    while prim and not prim.IsPseudoRoot():
        if posed := UsdGeom.Xformable(prim):
            yield from (one for one in posed.GetOrderedXformOps() if one.GetOpType() in SCALES and not one.IsInverseOp())
            if posed.GetResetXformStack():
                return
        prim = prim.GetParent()


def _areas_of(scale: UsdGeom.XformOp) -> Iterator[tuple[float, float]]:
    """The time of each sample, and the most that it makes of a unit of area. A spline has no samples to go by."""
    times = scale.GetTimeSamples()
    for time in times or [0]:
        axes = numpy.identity(3)
        if times or not scale.MightBeTimeVarying():
            with contextlib.suppress(*FAULTS_OF_VALUES):
                axes = numpy.array(scale.GetOpTransform(time))[:3, :3]
        yield time, float(abs(numpy.cross(axes, axes[[1, 2, 0]])).max())


def _drawn_shaders(material: UsdShade.Material) -> Iterator[UsdShade.Shader]:
    """The surface of the first render context that has one, and all that leads to it."""
    links = (output.GetAttr().GetConnections() for output in terminal_outputs(material, "surface").values())
    pending, seen = list(next(filter(None, links), ())), set()
    while pending:
        if (port := pending.pop()) in seen or not (prim := material.GetPrim().GetPrimAtPath(port.GetPrimPath())):
            continue
        seen.add(port)
        if shader := UsdShade.Shader(prim):
            yield shader
        pending += [source for one in prim.GetAuthoredAttributes() if shader or one.GetPath() == port for source in one.GetConnections()]


def _peak_of(port: UsdShade.Input, default: float) -> float:
    """It is zero if a node gives the value."""
    if not port or not (sources := port.GetValueProducingAttributes()):
        return default
    with contextlib.suppress(*FAULTS_OF_VALUES):
        values = map(sources[0].Get, sources[0].GetTimeSamples() or [0])
        return max((float(numpy.max(value)) for value in values if value is not None), default=0)
    return 0
