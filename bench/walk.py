"""Writes a USD stage in which characters walk through a large still set. Run it with the Python of the usd wheels.

The set is tiles of rough ground, each a payload. The characters deform, and each pulls a rigid cart.
"""

import argparse
import pathlib
from typing import Any

import numpy
from pxr import Gf, Usd, UsdGeom, UsdLux

TILE = 10.0


def define_grid(stage: Usd.Stage, path: str, side: int) -> tuple[UsdGeom.Mesh, Any, Any]:
    """The mesh lacks its points, whose two coordinates run from 0 to 1."""
    mesh = UsdGeom.Mesh.Define(stage, path)
    mesh.CreateSubdivisionSchemeAttr("none")
    first = (numpy.arange(side - 1) + side * numpy.arange(side - 1)[:, None]).reshape(-1, 1)
    mesh.CreateFaceVertexCountsAttr(numpy.full(len(first), 4))
    mesh.CreateFaceVertexIndicesAttr((first + numpy.array([0, side, side + 1, 1])).ravel())
    u, v = numpy.meshgrid(*2 * [numpy.linspace(0, 1, side)])
    return mesh, u.ravel(), v.ravel()


def column(u: Any, v: Any, sway: float) -> Any:
    radius = 0.4 * numpy.sin(numpy.pi * v) + 0.01
    x = radius * numpy.cos(2 * numpy.pi * u) + 0.2 * numpy.sin(sway + 5 * v)
    return numpy.stack([x, 2 * v, radius * numpy.sin(2 * numpy.pi * u)], -1)


def add_set(stage: Usd.Stage, folder: pathlib.Path, tiles: int, side: int, random: Any) -> None:
    for x, z in numpy.ndindex(tiles, tiles):
        name = f"tile_{x}_{z}"
        tile = Usd.Stage.CreateNew(str(folder / f"{name}.usdc"))
        mesh, u, v = define_grid(tile, "/tile", side)
        mesh.CreatePointsAttr(numpy.stack([(x + u) * TILE, random.uniform(-0.1, 0, u.size), (z + v) * TILE], -1))
        tile.SetDefaultPrim(mesh.GetPrim())
        tile.Save()
        stage.DefinePrim(f"/set/{name}").GetPayloads().AddPayload(f"./{name}.usdc")


def add_walker(stage: Usd.Stage, name: str, width: float, frames: int, random: Any) -> None:
    start, heading = random.uniform(0.2, 0.8, 3) * (width, 0, width), random.uniform(0, 2 * numpy.pi)
    stride = 0.15 * numpy.array([numpy.cos(heading), 0, numpy.sin(heading)])
    body, u, v = define_grid(stage, f"/cast/{name}", 50)
    cart, _, _ = define_grid(stage, f"/cast/{name}_cart", 50)
    cart.CreatePointsAttr(column(u, v, heading) * (2, 0.4, 2))
    place = cart.AddTranslateOp()
    for frame in range(1, frames + 1):
        body.GetPointsAttr().Set(column(u, v, frame / 3) + start + frame * stride, frame)
        place.Set(Gf.Vec3d(*(start + (frame - 12) * stride)), frame)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path)
    parser.add_argument("--tiles", type=int, default=4, help="along each side of the set")
    parser.add_argument("--side", type=int, default=360, help="points along each side of a tile")
    parser.add_argument("--walkers", type=int, default=20)
    parser.add_argument("--frames", type=int, default=24)
    options = parser.parse_args()
    random, width = numpy.random.default_rng(1), options.tiles * TILE
    stage = Usd.Stage.CreateNew(str(options.folder / "walk.usdc"), Usd.Stage.LoadNone)
    stage.SetStartTimeCode(1)
    stage.SetEndTimeCode(options.frames)
    for walker in range(options.walkers):
        add_walker(stage, f"walker_{walker}", width, options.frames, random)
    add_set(stage, options.folder, options.tiles, options.side, random)
    view = Gf.Matrix4d().SetLookAt((width / 2, width / 2, -width), (width / 2, 0, width / 2), (0, 1, 0))
    UsdGeom.Camera.Define(stage, "/camera").AddTransformOp().Set(view.GetInverse())
    UsdLux.DomeLight.Define(stage, "/sky")
    stage.Save()


if __name__ == "__main__":
    main()
