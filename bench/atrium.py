"""Writes an atrium as a pbrt scene: two storeys of galleries on pillars, about a court that has the sun through its roof.

The camera stands under a gallery, so most of what it sees has only bounced light.
"""

import argparse
import pathlib

from flat import wall
from hall import level

HALF_LENGTH, HALF_WIDTH, STOREY, GALLERY = 9, 6, 3.5, 2.5


def block(x: float, z: float, along: float, across: float, bottom: float, top: float) -> list[str]:
    corners = [(x + a * along, z + b * across) for a, b in ((-1, -1), (1, -1), (1, 1), (-1, 1))]
    sides = [wall(corners[i - 1], corners[i], bottom, top) for i in range(4)]
    return [*sides, level(x, bottom, z, along, across), level(x, top, z, along, across)]


def write_atrium(folder: pathlib.Path) -> pathlib.Path:
    folder.mkdir(parents=True, exist_ok=True)
    edge = HALF_WIDTH - GALLERY
    lines = ["LookAt -8 1.6 4.9  4 2.2 -1  0 1 0", 'Camera "perspective" "float fov" 55', "WorldBegin"]
    lines.append('LightSource "distant" "point3 from" [1 4 1.5] "point3 to" [0 0 0] "rgb L" [9 8 7]')
    lines.append('LightSource "infinite" "rgb L" [0.8 1 1.4]')
    lines += ['Material "coateddiffuse" "rgb reflectance" [0.5 0.45 0.4] "float roughness" 0.2']
    lines += [level(0, 0, 0, HALF_LENGTH, HALF_WIDTH), 'Material "diffuse" "rgb reflectance" [0.75 0.7 0.6]']
    for side in -1, 1:
        lines += block(side * HALF_LENGTH, 0, 0.2, HALF_WIDTH, -0.1, 2 * STOREY)
        lines += block(0, side * HALF_WIDTH, HALF_LENGTH, 0.2, -0.1, 2 * STOREY)
        for height in STOREY, 2 * STOREY:
            lines += block(0, side * (edge + GALLERY / 2), HALF_LENGTH, GALLERY / 2, height - 0.3, height)
        for x in range(-7, 8, 2):
            lines += block(x, side * (edge + 0.3), 0.2, 0.2, -0.1, 2 * STOREY - 0.1)
    for x, color in (-4, "0.7 0.1 0.1"), (0, "0.1 0.5 0.15"), (4, "0.1 0.2 0.7"):
        lines += [f'Material "diffuse" "rgb reflectance" [{color}]', wall((x, -1.5), (x, 1.5), 2.5, 5.5)]
        lines += block(x, edge + 1.8, 0.8, 0.25, -0.1, 0.45)
    (folder / "atrium.pbrt").write_text("\n".join(lines) + "\n")
    return folder / "atrium.pbrt"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path)
    print(write_atrium(parser.parse_args().folder))
