# Eight hits at once

**Topic:** Shading and lights. **Question:** Can shading use SIMD and keep its bits? **Answer:** Yes, with one hit in each lane. **Key number:** Whole frames 1.22 to 1.30 times as fast

**Decision.** Hits are shaded eight at a time, one in each SIMD lane, so that no hit's bits depend on its neighbours.
**Date:** 2027-01-04. **Status:** in use.

Once rays were cast in waves, shading was 42% of the kitchen's time and 30 to 46% of the harbor's. No
function had more than 9%. The time went into long chains of divisions and roots, branches that a
random number decides, and one wait for memory after another.

So `Shader` takes eight hits at a time, one in each lane of an AVX2 register (59f9b25). A branch
becomes a select, a lobe or a kind of light that no lane has is skipped, and eight waits for memory
overlap. `base/math/wide.h` gives each lane the bits of a lone number, so a sample does not depend on its
neighbours, and the farm still matches the reference. The first version changed no arithmetic and
rendered six images byte for byte as before, which was its test.

Speeds are ratios of CPU time between programs that took turns on one core of a busy machine, with a
1 GB harbor. Equal runs differed by up to 5%. Each step is against the one before it.

| | Kitchen | Coffee | Waterfront | Street | Market |
|---|---|---|---|---|---|
| Surfaces, lights and Lambert in lanes | 1.11 | 1.07 | 1.10 | 1.10 | 1.25 |
| The layered material too | 1.03 | 1.13 | 1.07 | 1.02 | 1.03 |
| Texture lookups too; a shot's lights tested last | 1.06 | 1.02 | 1.04 | 1.13 | 1.07 |
| Fetching 32 surfaces together (8eff6fe) | 0.99 | | 1.01 | 1.02 | 1.02 |
| **All, against 47415fc** | **1.25** | **1.30** | **1.22** | **1.25** | **1.26** |
| Shading's time over tracing's, before | 0.72 | | 0.43 | 0.85 | 0.63 |
| The same, after | 0.41 | | 0.23 | 0.55 | 0.41 |

The steps multiply to more than the whole, because 47415fc had meanwhile gained a prefetch of surfaces
and a cheaper lookup of its own. The aim was to halve shading; it fell by 35 to 47%. Most of what
remains in the street is its lights, since each lane walks their two trees by itself.

## What changed the images

The sampler's keys came from 64-bit hashes, and AVX2 cannot multiply those. They have 32 bits now. The
choice of a light takes its low bits from the group's fourth number, where it took them from a hash.
Over four seeds of six small images, no mean moved by more than 1.3 standard errors, and the variance
was 0.97 to 1.05 of what it had been. gcc and clang give the same bits, and clang is 1 to 3% slower.

## A shot's lights come last

Every ray used to walk the tree of the shot's area lights at its birth, to infinity. That was 9% of
the street. Now a path's ray walks it only as far as its hit, and a shadow ray only if the scene let
it through: 6%. The price is that a ray which a light would have stopped is traced on. The street
casts 2% more rays, and coffee visits 2% more regions.

## What lost

None was committed.

| | Speed |
|---|---|
| The caster's prefetch of surfaces (a2da2c8), kept beside packets | 0.99 to 1.02 |
| Prefetching the stretch of the sky's table that a search will cover | 0.95 to 1.04 |
| Link-time optimisation | 1.00 to 1.04 |
| Roulette for shadow rays that carry less than 0.01 | 1.00 to 1.07 |

Link-time optimisation cost 17 CPU seconds to link the kernel alone, and every test program would pay
that at every change.

The roulette saved up to 7% of the rays, and added no variance that could be measured in these scenes.
But its threshold is a brightness. A dim shot would get noisier, and twice the light would no longer
give twice the image.
