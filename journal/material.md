# The material: a closed form for layers

**Topic:** Shading and lights. **Question:** How is a layered material evaluated? **Answer:** In closed form, with no random walk. **Key number:** Within 4% of a walk for a smooth coat

**Decision.** A layered material is evaluated in closed form, with no random walk.
**Date:** 2027-01-04. **Status:** in use.

One material has to serve pbrt's scenes and glTF's, about six times a path. pbrt evaluates a coat
by a random walk inside it. That needs an unbounded supply of random numbers and gives a noisy pdf,
so Ferry sums the walk in closed form: each layer is lit by what the one above does not reflect, and
the light trapped under a coat is a geometric series (cab3638). No walking version was built, except
as the test's reference.

## The coat against a walk

`tests/shading/bsdf/coat_walk_test.cpp` follows photons through a slab of index 1.5. The table is Ferry's
albedo over the walk's, at cosines 0.95 and 0.3, from 200,000 photons each.

| GGX alpha | Optical depth | Base 0.2 | Base 0.6 | Base 0.9 |
|---|---|---|---|---|
| 0 | 0 | 0.99, 1.00 | 1.01, 1.00 | 1.00, 1.00 |
| 0 | 0.01 | 0.99, 1.00 | 1.00, 1.01 | 1.00, 1.00 |
| 0 | 0.2 | 0.99, 1.00 | 1.01, 1.03 | 1.02, 1.04 |
| 0.03 | 0.01 | 1.00, 1.00 | 1.01, 1.01 | 1.01, 1.01 |
| 0.1 | 0.01 | 1.01, 1.02 | 1.04, 1.04 | 1.06, 1.07 |
| 0.3 | 0.01 | 1.06, 1.08 | 1.17, 1.23 | 1.31, 1.38 |

The walk, like pbrt's, drops light that meets a second facet, and does so on every trip under the
coat. Ferry keeps it, because a white base under a clear coat should be white. So rough coats are
brighter than pbrt's, by choice.

Over a smooth metal, the first version trapped no light at all, however rough the coat. An outside check found it up to 18% too bright
(0.30 against 0.25, for a reflectance of 0.5 at pbrt's roughness 0.15). A walk that loses nothing at the facets shows how much is trapped,
as a share of what a diffuse base would have trapped. For an index of 1.5 and a reflectance of 0.5:

| Coat roughness | Cosine 0.95 | 0.6 | 0.3 |
|---|---|---|---|
| 0.2 | 0.05 | 0.16 | 1.05 |
| 0.35 | 0.08 | 0.45 | 1.35 |
| 0.62 | 0.17 | 0.69 | 1.23 |
| 1 | 0.17 | 0.36 | 0.72 |

A fit to this [stayed too bright](bugs/coat-over-metal-too-bright.md). The chances that a metal's light gets out of the coat now come from a small table of such walks,
and the metal is lit at the refracted angle.

pbrt's coat also absorbs, with a default depth of 0.01. Trapped light crosses it many times and at a
slant, so the effect is not linear in the base colour and cannot be folded into a texture's scale.
It became a parameter, `coat_absorption`.

## Albedo tables

They are integrated at first use (4.7 ms), so that no table is source. The first had 16 evenly
spaced roughnesses (cab3638), and failed the white furnace: near the horizon albedo depends on
cosine over alpha, which changes fastest at low roughness. The second has 24, spaced by their square
root (36ad241). The range of a white surface's albedo, over roughness:

| Cosine | Metal, 16 even | Metal, 24 by root | Plastic, 16 even | Plastic, 24 by root |
|---|---|---|---|---|
| 0.005 | 0.991 to 1.011 | 0.994 to 1.003 | 0.996 to 1.029 | 0.997 to 1.002 |
| 0.02 | 0.983 to 1.017 | 0.996 to 1.005 | 0.997 to 1.023 | 0.998 to 1.007 |
| 1 | 0.997 to 1.003 | 0.998 to 1.002 | 0.999 to 1.000 | 0.999 to 1.000 |

At first rough solid glass had no such compensation. At a cosine of 0.8 and roughness 0.3, 0.63 and 1
it kept 0.998, 0.965 and 0.833 of the light from outside, and 0.983, 0.777 and 0.470 from inside. It
now has a table for each side (c03d967), is no longer reciprocal, and is within 1% at indices of 0.7,
1.5 and 2.4. At 1.01 the critical angle lies so near the surface that the table is too coarse: at
cosines of 0.1 and 0.02 the glass returns from 0.89 to 1.03.

The bottom of coffee's jug was 1.77 times as bright as in pbrt's reference, and glass was not to
blame. The scene asks for 17 bounces and the reference was made with 8; at 8 the figure is 0.995.

## Lambert had its own path

At first a plain diffuse surface went through the general lobes. Building one, evaluating it and
sampling it took 122 ns, of which the cosine warp was 24. The profile showed stalls where small
structs were stored a float at a time and loaded whole. A short inline path takes 40 ns (36ad241).
In the same run plastic took 262 ns and metal 225, on a busy machine. The layered code is about 3%
of the kitchen's time. The short path went again when the lobes came to take
[eight hits at once](eight-hits-at-once.md).

## Against pbrt's pictures

At 2,048 samples and 8 bounces, mean luminance over pbrt's was 1.007 for cornell-box, 1.039 for
coffee, 1.003 for kitchen and 1.005 for veach-mis. Three things differed to the eye:

- **Coffee's orange** had 1.25 times the red. The coat was suspected, but the cause is that pbrt is
  spectral. The same series, applied to a smooth spectrum of that colour and cut at five trips as
  pbrt's is, predicts 1.23, and also the reference's negative blue.
- **The roughest plates of veach-mis** are brighter, as Ferry gives back the light between facets.
- **The kitchen's red cushion** has twice the light. Its bump map is a metre high, and Ferry filters
  it over a whole pixel, which flattens it. Rendered with pixels an eighth as wide, its red is 0.030
  against the reference's 0.031; at the reference's size it is 0.070. Three finer MIP levels would
  mean 64 times the texels for every bump map, so this was left.

## What the tests got wrong, and what they caught

- The chi-square harness first integrated the pdf by Gauss's rule, and failed a correct glass lobe
  (0.753 against 0.758 drawn). The pdf had an edge along a ring of bins, in the strip that lies
  outside Gauss's points at every level tried. Simpson's rule sees such edges (36ad241).
- With 2,000 bins it also missed a pdf that was 2% too large, so the total now has its own test.
- The sampler's hash constants were suspected, and are good. On a smooth integrand its error falls
  from 0.0036 at 64 samples to 0.0000093 at 4,096; random numbers would give 0.15 and 0.019. Products
  of two groups have up to 1.4 times the error of random numbers, which looked like a flaw and is
  what ideal shuffling of two strata gives.
- A shared-exponent colour with 13-bit mantissas could change when encoded a second time, which
  would have made a forwarded ray differ from a local one (4db19b0).
