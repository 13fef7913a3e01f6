# Subsurface scattering

**Topic:** Shading and lights. **Question:** How does a walk under skin cross regions, overlaps and open edges? **Answer:** Each step is a ray, guided by its weight and height alone. **Key number:** A given noise in 0.4 of Cycles' time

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

That is 0.7 of Cycles' time for the same noise, where the aim was a half. Steps that meet nothing are shaded eight at a time, with no surface, material or light. Each is still cast from the top
of the tree. A lower bound on the distance to the nearest triangle would skip many casts and change no bit. It was not tried.

### Why a sample was noisier

Two light samples in five went to the even sky ([cost-of-a-path.md](cost-of-a-path.md)). And red had four fifths of the variance, but led only a third of the walks. Now a channel's odds go by what it reflects.
These are at 128 x 128 x 32. The rows after the second are each against the second.

| | Relative variance | Of the displayed value | Rays a path |
|---|---|---|---|
| Before | 0.648 | 29.1 | 7.75 |
| The sky's guess times 0.06 | 0.502 | 22.1 | 7.86 |
| Odds by the inverse root of the decay | 0.380 | 21.2 | 8.69 |
| By its inverse | 0.373 | 26.5 | 9.51 |
| By the root of the mean free path | 0.376 | 21.6 | 8.78 |
| **By (1 - decay)^2 + 0.1, with the sky at a 32nd** | **0.357** | **23.8** | **9.31** |
| Half of the walks unguided; a tenth | 0.521; 0.536 | 23.9; 22.6 | 9.13; 7.09 |
| Roulette under a promise of 0.1; 0.4 | 0.500; 0.506 | 22.0; 22.3 | 7.95; 7.68 |

The channels' odds pay in linear light, which the bench measures. After a tone curve, green and blue lose what red gains, and the longer walks are a net cost.
The bench now gives a variance of 0.345, and 0.34 to 0.38, in three runs, of Cycles' time.

## Paler than in Cycles

In [a room from Blender](curves.md#fur-that-was-40-too-bright), a character's skin was said to be 18% off Cycles'. With 64 bounces, and without Cycles' clamp and Filter Glossy, 3, 10 and 14% are left.
**Cycles' Random Walk reflects less than the colour that it is given, and Ferry's reflects that colour.** Here it is (0.8, 0.5, 0.38). These are means of 16 x 32 pixels of the belly, at 512 samples or more.

| | Ferry | Cycles 4.5 |
|---|---|---|
| In the room | 0.266, 0.121, 0.082 | 0.258, 0.110, 0.072 |
| In the room, without subsurface | 0.264, 0.121, 0.083 | 0.264, 0.121, 0.082 |
| Alone under a sky of 1, with no specular layer | 0.806, 0.501, 0.381 | 0.783, 0.453, 0.333 |
| The same, with a tenth of the radius | **0.799, 0.499, 0.378** | 0.776, 0.452, 0.332 |

A thin, backlit ear is (0.472, 0.145, 0.110) in Ferry and (0.515, 0.131, 0.096) in Cycles, and within 1.4% without subsurface. So the walks also differ by 8% in the red of a thin part.
That was not traced further, nor checked against a third renderer.

## Wrong guesses

The first figure was 0.25, with Cycles at 11.3 µs. It had one thread, with which it takes far more CPU time a path than with two. The bench now uses two.

A coat's darkening was at first worked out for the diffuse and the subsurface shares apart. It is not linear in the albedo, and a white furnace lost 7%.
