# Fog, absorption and camera motion

**Topic:** Shading and lights. **Question:** How are fog, absorption and camera motion rendered with no bake? **Answer:** Fog is a closed form, and every ray lights one point in it. **Key number:** Within 0.4% of Mitsuba 3's mean

**Decision.** Fog is a closed form in the shot. Every ray is dimmed by it and lights one point in it, and only the path's next ray is left to
chance. A ray carries the number of the one absorbing solid that it is in. A sample's time is drawn where its camera ray is made.
**Date:** 2027-01-05. **Status:** in use.

## The problem

A lighting artist found the harbor "flatly lit, with no air in it", and missed absorption in glass and motion blur. All three had to need no bake,
keep a sample's bits on any farm, and cost next to nothing in a frame that has none of them.

## Fog

The density is uniform up to a height and falls exponentially above it. Its integral along a ray, and the inverse of that, have closed forms
(`shading/media/fog.h`). So fog belongs to no region, and a ray that is forwarded carries nothing for it. The options below were weighed by argument.

- **A collision as a hit to beat** is the usual design, and saves tracing beyond the collision. But a pixel then sees a halo only when its path happens
  to stop near the lamp, and a far wall only when it happens not to stop. Both are noise in direct light.
- **Shading both ends** (chosen). The ray is traced to its surface, which is shaded and dimmed exactly. One point on the ray is then lit as well.
  The next ray leaves from the fog as often as the fog is opaque, and otherwise from the surface, so a path does not branch. It casts a second
  shadow ray at each bounce, so its credit is 1 + 3B in a shot with fog.

The light for that point is chosen first, by walking the light tree with the whole segment as the receiver. The point is then drawn three times in
four by equiangular sampling, kept within a spot's cone, and otherwise by the fog's density. A shadow ray is dimmed once, at its birth.

| Check | Result |
|---|---|
| Transmittance, against quadrature | Within 0.0001, from one sample |
| A lamp's halo, against quadrature | Within 1% in every pixel |
| A white furnace with 64 bounces | 1 within 0.5% |
| Mitsuba 3's `volpath`, with a sun, a sky, a ball of light and 32 bounces | Means 1.002 to 1.003 times Mitsuba's; the worst pixel is 3.8% off |

**What is still noisy.** At 16 samples a lone lamp's halo has an error of 8%. With 400 more lamps far below it the error is 38%, because the light tree
puts the lone lamp in a cluster with some of those. An even choice of lamp would give about 500%. The street in mist, with thousands of lamps, is grainy at
32 samples. It casts 1.6 times the rays of the clear street, and took twice the CPU time in one run on a busy machine.

## Absorption

A ray carries a stack of the solids that it is in, [packed into 64 bits](bugs/fifth-solid-is-forgotten.md), and only the words in use are sent. It leaves a solid through a back face of the same
material. At first it had one number, which was [wrong after an inner solid](bugs/ice-stops-absorption.md). Slabs agree within 1% with Beer's law summed over their inner reflections.

glTF says that glass without a thickness is thin, and Blender exports all glass so. Guessing from whether a mesh is closed would need the whole mesh at once,
which the importer never holds, and would turn a bottle's two walls or a soap bubble solid. So Ferry follows the file, warns, and lets the shot decide.

## Camera motion

A camera ray is already made again from its pixel and sample wherever it goes, so its time needs no bytes. Nothing else moves, so later rays need no time.

## The cost to a frame with none of it

Instructions, counted by Cachegrind, at 96 x 54 with 128 samples on one thread, less those of one sample. They are against 3244dbd, and so
include linking, thin glass, passes and colour spaces.

| | Kitchen | `street` | `waterfront` |
|---|---|---|---|
| With `cast_shadow` inlined | +3.1% | +2.8% | +1.4% |
| Filling in a ray's extras only if the frame needs them | +2.5% | +2.5% | +1.2% |
| And with IES profiles and gobos merged | +2.7% | +2.9% | +1.2% |
