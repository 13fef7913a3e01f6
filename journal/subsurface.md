# Subsurface scattering

**Decision.** A random walk whose steps are ordinary rays, guided toward the surface, with no state for its six strategies but its weight and height.
**Date:** 2027-01-08. **Status:** in use.

## The problem

Skin was drawn as clay. A walk may cross any number of regions, so all that it knows must travel in its ray, and no step may depend on what is in memory.

## Choosing steps

Choosing one channel for a whole walk, and weighing by all three, bounds the weight, but takes a density for each strategy. Those need not be carried. A plain strategy's density
is its channel's own contribution, and a guided one's is that times exp(-depth / diffusion length), since Dwivedi's factors telescope. So the chance of each strategy, given the walk so far,
comes from the weight and the height. A quarter of the chance stays unguided, for light through ears. That share, and the thresholds of steps, were chosen by argument and not tuned.
What guiding gains by itself was not measured.

A white half-space still holds about a tenth of its walks after 128 steps, and the rest falls only as the root of the count. A limit on steps would lose that light.
So the mean free path then doubles every 32 steps, and the absorption at a collision grows fourfold, which keeps the diffusion length.

## What bounds a walk

| | |
|---|---|
| The first surface of the same object, as in Cycles | Where an eye or an ear is sunk in a head, the walk comes out inside, in the dark. Cycles has dark rims round the eyes of the bench's head. |
| **A count of the surfaces gone into and out of** | The parts are one solid. It needs faces that agree. |

For a walk that goes round an open edge:

| | |
|---|---|
| Let it go | A small card is dark. |
| Come out where it crosses its first plane | A floor would leak the light from beyond its wall. |
| **Come out where it went in** | It costs 24 bytes of the ray. The step that crosses that plane is cast without a limit, which costs nothing on a convex surface. |

Only the options in bold were built.

## Speed

`bench/equal_noise.py skin --size 160 --spp 128`, two runs, in CPU time on a busy machine. The head fills about half of the frame.

| | µs a path | Relative variance | Mean |
|---|---|---|---|
| Ferry | 2.45, 2.59 | 0.70 | 0.351, 0.257, 0.221 |
| Cycles 4.5 | 4.51, 4.87 | 0.54 | 0.341, 0.246, 0.211 |

That is 0.7 of Cycles' time for the same noise, where the aim was a half. Why a sample is noisier is not known. Steps that meet nothing are shaded eight at a time, with no surface, material or light. Each is still cast from the top
of the tree. A lower bound on the distance to the nearest triangle would skip many casts and change no bit. It was not tried.

## Wrong guesses

The first figure was 0.25, with Cycles at 11.3 µs. It had one thread, with which it takes far more CPU time a path than with two. The bench now uses two.

A coat's darkening was at first worked out for the diffuse and the subsurface shares apart. It is not linear in the albedo, and a white furnace lost 7%.
