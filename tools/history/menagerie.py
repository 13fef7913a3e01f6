"""Fur, skin, smoke and things that move, and the lights under which an artist tries them."""

import json
import pathlib
import random
from typing import Any

Json = dict[str, Any]

SKIN = {"subsurface_weight": 0.8, "subsurface_color": [0.9, 0.6, 0.5], "subsurface_radius": 0.3}
HAIR = {"hair": True, "hair_melanin": 0.2}
# What stays while the lights change. `wax` and `wig` give a scene's every material long paths.
VIEWS: dict[str, Json] = {
    "plain": {"bounces": 4},
    "wax": {"bounces": 2, "materials": [{"name": "*"} | SKIN]},
    "wig": {"bounces": 2, "materials": [{"name": "*"} | HAIR]},
}
PRODUCTION_VIEWS: dict[str, Json] = {
    shot: {"base": shot, "bounces": 3} for shot in ("regatta", "tavern", "fur", "cloud", "grove")
}
LIGHTINGS = 5


def relit_shot(view: str, lighting: int) -> Json:
    """The first three differ in colour alone, so that shadows are reused. Then the lights move."""
    moved = max(0, lighting - 2)
    sun = {"type": "distant", "direction": [1 - moved, -2, 1], "angle": 2}
    lamp = {"type": "sphere", "center": [3 * moved, 5, -2], "radius": 1, "radiance": 20}
    sky = {"type": "environment", "radiance": 0.2}
    lights = [sun | {"irradiance": [3, 1 + lighting, 2]}, lamp, sky]
    return (VIEWS | PRODUCTION_VIEWS)[view] | {"lights": lights} | ({"clamp": 2} if moved == 2 else {})


def write_relit_shots(folder: pathlib.Path) -> None:
    for view in VIEWS | PRODUCTION_VIEWS:
        for lighting in range(LIGHTINGS):
            (folder / f"{view}-{lighting}.json").write_text(json.dumps(relit_shot(view, lighting)))


def tuft(dice: random.Random, hairs: int) -> str:
    def hair() -> str:
        x, z = dice.uniform(-1, 1), dice.uniform(-1, 1)
        points = (f"{x + dice.gauss(0, 0.1):.3f} {y / 2} {z + dice.gauss(0, 0.1):.3f}" for y in range(4))
        shape = 'Shape "curve" "string type" "cylinder" "float width" 0.03'
        return f'{shape} "point3 P" [{" ".join(points)}]'

    return "\n".join(['Material "hair" "float eumelanin" 0.2', *(hair() for _ in range(hairs))])


def smoke(dice: random.Random, side: int) -> str:
    values = " ".join(f"{dice.random():.2f}" for _ in range(side**3))
    return f"""MakeNamedMedium "smoke" "string type" "uniformgrid" "float density" [{values}]
"integer nx" {side} "integer ny" {side} "integer nz" {side} "point3 p0" [-2 -2 -2] "point3 p1" [2 2 2]
"rgb sigma_s" [1.5 1.5 1.5] "rgb sigma_a" [0.05 0.05 0.05]
MediumInterface "smoke" "" Material "interface" Shape "sphere" "float radius" 4"""


def menagerie_source() -> str:
    """Each part is larger than a region of 64 KB, and they overlap."""
    dice = random.Random(1)
    moves = "ActiveTransform EndTime Translate 0.6 0.2 0 Rotate 20 0 1 0 ActiveTransform All"
    wax = 'Material "subsurface" "rgb reflectance" [0.9 0.6 0.5] "rgb mfp" [0.4 0.2 0.1]'
    parts = [
        f"Translate -3 0 0 {tuft(dice, 900)}",
        f'Translate 0 1 0 {wax} Shape "sphere" "float radius" 1.5',
        f'Translate -1.5 2.5 0 {moves} {wax} Shape "sphere"',
        f"Translate 2.5 2 1 {smoke(dice, 40)}",
        *(f'Translate {3 * n - 3} 0 -3 {moves} ObjectInstance "tuft"' for n in range(3)),
    ]
    placed = "\n".join(f"AttributeBegin {part} AttributeEnd" for part in parts)
    return f"""LookAt 0 5 -9  0 1 0  0 1 0 Camera "perspective" "float fov" 35
WorldBegin
LightSource "infinite" "rgb L" [1 1 1]
Shape "trianglemesh" "point3 P" [-30 0 -20  30 0 -20  0 0 40] "integer indices" [0 1 2]
ObjectBegin "tuft" {tuft(dice, 600)} ObjectEnd
{placed}
"""
