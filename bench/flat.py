"""Writes a flat as a pbrt scene: a sunny room, and a dim one that has only the light of their door and of a small lamp.

Its walls have no thickness, and the camera sees into both rooms, so a light cache can leak.
"""

import argparse
import pathlib

import numpy

from hall import level, quad

HEIGHT = 2.6
Corner = tuple[float, float]


def wall(start: Corner, end: Corner, bottom: float = 0, top: float = HEIGHT) -> str:
    (a, b), (c, d) = start, end
    return quad((a, bottom, b), (c, bottom, d), (c, top, d), (a, top, b))


def pierced(start: Corner, end: Corner, opening: tuple[float, float], bottom: float, top: float) -> list[str]:
    """A wall with a door or a window between two shares of its length."""
    left, right = ((start[0] + share * (end[0] - start[0]), start[1] + share * (end[1] - start[1])) for share in opening)
    sill = [wall(left, right, 0, bottom)] if bottom > 0 else []
    return [wall(start, left), wall(right, end), wall(left, right, top), *sill]


def table(x: float, z: float, along: float, across: float, height: float) -> list[str]:
    ends = [(x - along, z - across), (x - along, z + across)], [(x + along, z - across), (x + along, z + across)]
    return [level(x, height, z, along, across), *(wall(a, b, 0, height) for a, b in ends)]


def write_flat(folder: pathlib.Path) -> pathlib.Path:
    folder.mkdir(parents=True, exist_ok=True)
    random = numpy.random.default_rng(1)
    lines = ["LookAt 0.4 1.5 3.8  -0.2 1.1 -3  0 1 0", 'Camera "perspective" "float fov" 60', "WorldBegin"]
    lines.append('LightSource "distant" "point3 from" [-5 4 1.5] "point3 to" [0 0 0] "rgb L" [20 18 15]')
    lines.append('LightSource "infinite" "rgb L" [1.5 2 3]')
    lines.append('LightSource "point" "point3 from" [3.4 0.5 -2.4] "rgb I" [0.3 0.2 0.1]')
    lines += ['Material "coateddiffuse" "rgb reflectance" [0.45 0.28 0.15] "float roughness" 0.1', level(0, 0, 0, 4, 4)]
    lines += ['Material "diffuse" "rgb reflectance" [0.8 0.78 0.72]', level(0, HEIGHT, 0, 4, 4)]
    lines += [wall((-4, -4), (4, -4)), wall((4, -4), (4, 4)), wall((4, 4), (-4, 4))]
    lines += pierced((-4, -4), (-4, 4), (0.15, 0.55), 0.8, 2.2)
    lines += pierced((-0.3, -4), (0.3, 2.5), (0.3, 0.45), 0, 2)
    for _ in range(14):
        color = " ".join(f"{value:.2f}" for value in random.uniform(0.1, 0.8, 3))
        lines.append(f'Material "diffuse" "rgb reflectance" [{color}]')
        x = random.choice([-1, 1]) * random.uniform(1.2, 3.3)
        lines += table(x, random.uniform(-3.4, 1), random.uniform(0.2, 0.6), random.uniform(0.2, 0.5), random.uniform(0.4, 1.6))
    (folder / "flat.pbrt").write_text("\n".join(lines) + "\n")
    return folder / "flat.pbrt"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path)
    print(write_flat(parser.parse_args().folder))
