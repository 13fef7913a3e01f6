"""What may differ from one frame to another. The answers are the same at every frame, and a wrong one only costs
time: see ../../../../bake/set.h."""

from pxr import Usd, UsdGeom, UsdVol

PROBES = 8  # Of a transform's samples.


def travels(xformable: UsdGeom.Xformable) -> bool:
    """Some exporters write a sample for each frame, though nothing moves."""
    return any(_differs(operation.GetAttr()) for operation in xformable.GetOrderedXformOps())


def _differs(attribute: Usd.Attribute) -> bool:
    if not attribute.ValueMightBeTimeVarying():
        return False
    # To list the samples of value clips would open them all.
    if attribute.GetResolveInfo().GetSource() != Usd.ResolveInfoSourceTimeSamples:
        return True
    first, *later = attribute.GetTimeSamples()
    start = attribute.Get(first)
    return any(attribute.Get(time) != start for time in later[:: -1 - len(later) // PROBES])


def changes_form(prim: Usd.Prim) -> bool:
    """By its own attributes, or those of its fields."""
    fields = UsdVol.Volume(prim).GetFieldPaths().values() if prim.IsA(UsdVol.Volume) else ()
    return any(
        not attribute.GetName().startswith(("xformOp:", "extent"))
        for each in (prim, *filter(None, map(prim.GetStage().GetPrimAtPath, fields)))
        for attribute in filter(Usd.Attribute.ValueMightBeTimeVarying, each.GetAuthoredAttributes())
    )
