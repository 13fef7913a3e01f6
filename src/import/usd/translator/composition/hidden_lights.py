"""A stage whose lights are hidden at this frame is dark on purpose."""

import contextlib
from collections.abc import Iterable

from pxr import Sdf, Usd, UsdGeom, UsdLux

from composition.distinct import distinct_prims
from composition.stage import Stage
from stream import StageError


def has_lights_under(stage: Stage, hidden: Iterable[str]) -> bool:
    """It loads one payload at a time, until it finds a light. What is hidden need not be readable."""
    pending = sorted(map(Sdf.Path, hidden), reverse=True)
    searched: set[Sdf.Path] = set()
    prototypes: set[tuple[Sdf.Path, bool]] = set()
    assets: set[str] = set()
    while pending:
        if (path := pending.pop()) in searched:
            continue
        searched.add(path)
        with contextlib.suppress(StageError):
            for prim in distinct_prims(root, prototypes) if (root := stage.peek_at(path)) else ():
                if prim.HasAPI(UsdLux.LightAPI):
                    return True
                if prim.HasPayload() and not prim.IsLoaded() and (asset := _asset_in(prim)) not in assets:
                    assets.add(asset)
                    pending.append(prim.GetPath())
                if prim.IsA(UsdGeom.PointInstancer):
                    pending += UsdGeom.PointInstancer(prim).GetPrototypesRel().GetForwardedTargets()
            stage.finish(path)
    return False


def _asset_in(prim: Usd.Prim) -> str:
    """It is the same for prims that will be instances of one prototype, once they are loaded."""
    if not prim.IsInstanceable():
        return str(prim.GetPath())
    payloads = [f"{spec.layer.identifier} {spec.GetInfo('payload')}" for spec in prim.GetPrimStack() if spec.HasInfo("payload")]
    return f"{payloads} {prim.GetMetadata('variantSelection')}"
