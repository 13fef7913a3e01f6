# Light through thin glass

**Topic:** Shading and lights. **Question:** How does light pass a pane, in any order of regions? **Answer:** A shadow ray notes the pane, and is then retraced in order. **Key number:** n + 1 more rays through n panes, and no noise

**Decision.** A shadow ray passes sheets of glass and only notes that it met one. If nothing opaque blocks it, it is traced again as
a path that lands on each sheet in turn and is dimmed there. Paths that go straight through a pane keep competing with light sampling.

**Date:** 2027-01-05. **Status:** in use since f77a5bc.

## The problem

A trial by hand put a `thindielectric` sheet over a sunlit floor. The floor had 0.009 under the sheet and 0.479 beside it. With a
sun of 0.53 degrees it was black, with fireflies. Every shadow ray stopped at the glass, and only a path that happened to bounce
through it and into the sun's disk brought any light.

Other renderers multiply a shadow ray by each pane as they meet it. Ferry cannot. A ray visits regions in an order that depends on
what its worker holds, a triangle that straddles a cut is met once in each region, and the merged tree may have searched some of them
already. A product of floats would then depend on the order, and a pane could count twice. A pane's colour may also be in a texture
page on another machine, and a search never waits for one.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Pass each pane with a probability, by a hash of the ray and the triangle, as cut-outs do; keep a mask of the channels that survive | It is exact in any order. But glass that passes a tenth has a relative deviation of 3 a sample, which is 19% at 256 samples, and it cannot see textures. |
| Sum logarithms in fixed point, and count a pane only in the region that contains the point of the hit | The order no longer matters, but the merged tree and instances have no such regions, and it cannot see textures either. |
| Carry the ids of the panes met so far | A ray has no bound on its size. |
| Trace every shadow ray to its nearest hit | Every shadow ray would pay, in scenes with no glass too. |
| **Note the sheet, and retrace** | It costs n + 1 more rays for a shadow ray that arrives through n panes, and nothing for one that is blocked. |

The first search has three outcomes: blocked, clear, or clear but for sheets. Each depends only on the set of triangles along the ray.
The retraced ray is an ordinary `PathRay`, so forwarding, parking for a page, overrides and the whole layered material come for
nothing, and what a pane passes to a shadow ray is by construction what it passes to a path.

## Counting light once

A path that goes straight through a pane used to become a specular ray, which takes all of any light that it meets. Light sampling
now finds that light too. Dropping the path's share would have made a glossy floor that reflects a window very noisy. So the path
keeps the density and the normal of its last vertex, and the distance back to it (8 bytes on the wire), and the two are weighed as if
no pane were there. The weights add up to one whatever the pane passes.

A path must then be able to reach all that its shadow ray could, so it may cross panes after its last bounce. On a pane that glows it has one credit left, which must go home with any light. So it either takes the glow or goes on, each half of the time and at twice the weight.

A crossing is no bounce, unless its landing may also cast a shadow ray or give light, which takes credit. The camera's first hit has a credit of its own.

`regularize` made panes rough, and a rough pane samples lights itself, which would have counted the sun twice. It now makes only a
pane's reflection rough.

## What went wrong

The note was first written over the hit. A leaf's triangles are tested together, so a pane could overwrite a wall that had just
blocked the ray. One pixel of 6,144 differed between two sizes of region, which is how `tests/system/light/test_panes.py` found it.
