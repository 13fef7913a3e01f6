# Wide scenes

**Topic:** Finding hits. **Question:** How do two places that are very far apart both keep their detail? **Answer:** Meshes and lights are kept about anchors, and rays start between floats. **Key number:** No wrong pixel at 4,000,000,000, against 7% to 23% at 4,000,000 before

**Decision.** If floats about one origin cannot hold a scene's detail, its far meshes and lights are kept about anchors, and its rays start between floats. No other scene changes by a bit.
**Date:** 2027-01-06. **Status:** in use.

At 4,000,000 floats are a quarter apart. [Three cheaper ways failed](bugs/two-far-places-lose-detail.md), because the vertices, the rays and the lights are each rounded, and mending one leaves the others.
An origin for each region would make a [hit](exact-hits.md) depend on the cuts. So precision belongs to the things themselves.

## Which scenes

Each mesh has a *tolerance*: the distance from the origin at which floats begin to spoil it (`bake/anchoring.cpp`). An instance has its prototype's, times its scale. A scene is wide if anything lies beyond
its tolerance. That is judged by meshes, since any large scene has a few slivers. The importers cut a large mesh into fixed runs, and each run is judged by itself.

A tolerance is at most 2^16 times the mesh's size. At 2^17, a box that was lit by a small sphere had 1.3% of its pixels wrong just inside the limit, and at 2^16 it has 0.9%. Lower limits would make wide
scenes of ordinary ones that have one small screw.

A frame of any other scene is wide too if [its shot has a light](bugs/far-light-alone-is-lost.md) that floats would spoil.

## What is anchored

| | How | Where |
|---|---|---|
| Meshes | The translation of a mesh is rounded to a grid, and the meshes of one grid point become a prototype with one instance. Nothing else of the mesh counts, so it stays watertight, and a file still belongs to one space. | `Survey::space_of` |
| Meshes in a prototype | The same, if one of them is further from the prototype's zero than its tolerance. Each instance then becomes several. | `Survey::settle` |
| Instances | The position has an *excess*: what rounding added to it. | `geometry/instance.h` |
| Rays | So has the origin, in the world and in an instance. Triangles are tested with it. Boxes are not, since their padding covers it, so the map and all the trees are as they were. | `geometry/ray.h` |
| Lights | Each light, and each row of the table, has floats about a grid point. A ray or a receiver is moved there, and the usual code runs. The light tree is built about the camera's grid point. | `shading/lights/lights.h` |

The grid's spacing is a 512th of the least tolerance. For meshes it is coarser if they would otherwise fill over 1,024 cells, but never coarser than they tolerate.
The least tolerant meshes [have grids of their own](bugs/one-speck-anchors-every-mesh.md), so that one speck does not refine the grid of all the others.

A mesh that is given in a map's coordinates is no finer than its own floats, and a light that was laid in such a wall may be a rounding behind it. So a clearance and a shadow ray's margin do not shrink
all the way. They keep up to 2^-14 and 2^-13 of the ray's length, which is under a pixel.

## Figures

The kitchen, at 320 x 180 and 16 samples, with a ball 4,000,000 away. Times are CPU seconds, the median of three runs side by side on a busy machine. Wrong blocks are those of 8 x 8 pixels that
differ by over 0.05 from the plain kitchen's.

| | Seconds | Mean light | Wrong blocks |
|---|---|---|---|
| The kitchen alone, before | 3.00 | 1 | |
| The kitchen alone, after | 2.95 | the same bits | |
| The kitchen at zero, and the ball far | 2.94 | 1.0000 | 0 |
| The kitchen far, and the ball at zero, before | 4.6 (one run) | 1.065 | 79% |
| The same, after | 3.70 | 1.0000 | 0.2% |

Seventy random scenes were rendered at zero and at 4,000,000. Six stood out. One has two surfaces in one place, either of which may be seen, and it changes as much when it is moved by 30.
One is mostly fireflies. The others came nearer when the grid went from a 64th of the tolerance to a 512th, or were as far off at 300 from zero in a scene that is not wide. The worst is 6% too bright, against 4% there.

## Limits

A float and its excess have 48 bits, and a ray clears 2^-42 of its distance from the origin. A ball of radius 1 is right at 4e9, and has up to 1.7% of its pixels wrong at 4e11.
The boxes of instances are still floats, so a ray enters all those that are within a few steps of it. A direction is a float too, so a camera cannot resolve detail that is ten million times smaller than its
distance from that camera.
