# Sheen, anisotropy, texture math and a second UV set

**Topic:** Shading and lights. **Question:** How are sheen, anisotropy and a second UV set added at no cost to other scenes? **Answer:** In arrays that only an extended region stores. **Key number:** 0.2% more instructions at most, and the same bytes

**Decision.** What few materials use is kept in records of its own, which only an extended region stores. Anisotropic metal and sheen get their
albedos from tables that are integrated at first use. **Date:** 2027-01-05. **Status:** in use.

## The problem

USD's and glTF's materials need sheen, anisotropy, a coloured coat, a second set of texture coordinates, and arithmetic on textures. A scene that
uses none of these was to pay no bytes and no time for them.

## Where they are stored

Every hit copies its `SurfaceParameters`, and every region stores those of its materials, so adding 44 bytes there would have cost all scenes. `SurfaceExtras`,
`TextureMath` and the second coordinates are three more arrays at the end of a region, under a tag of its own, and only if one of its materials needs them.
Any other region has the bytes that it had before, and a scene's id does not change. A binding's UV set fits in the spare bits of its channel.

A packet takes the longer way if any of its eight hits is in an extended region. The defaults must therefore change no bit, and a test holds each lane to
what it gives alone. An anisotropic distribution is an alpha and an aspect, and not two alphas, because multiplying by an aspect of one is exact.

The baker's loose triangle did grow, from 88 to 112 bytes. A second record that travelled beside it would have cost other scenes nothing, but the
partition breaks ties by rank and could part the two. A bake thus holds about an eighth fewer triangles in the same memory, and the kitchen's runs about 2% more
instructions. Its scratch files leave out fields that a whole batch shares, so they do not store the zeros.

Against the commit before, a frame with no extras runs 0.2% more instructions on the kitchen, and the same on `street` and `waterfront` (Cachegrind, 96 x 54 x 128).

## Texture math

An expression graph in each material would be the most general, and would put an interpreter in the shading loop. Any function of one image is better applied to
its texels while baking, which also filters it properly. What cannot be baked is a combination of images with different coordinates. So a binding may scale and
bias its texel, and then multiply, add or mix it into its target, in order. That covers products, sums and layers under a mask.

## Anisotropy

A rough metal gets back the light that it loses between facets, by dividing by its albedo. The first idea was to read the isotropic table at some mean roughness.
Against the true albedo, over 480 views and pairs of alphas:

| The isotropic alpha | Worst errors | RMS error |
|---|---|---|
| The root mean square | -58%, +22% | 8.5% |
| The mean | -59%, +11% | 9.0% |
| A blend toward the alpha in the plane of incidence | -60%, +23% | 10.7% |

So there is a table of 12 x 12 alphas and 6 x 16 views. Its view is taken after stretching the surface to an alpha of one, where the albedo is smooth. White metal
then gives back 97 to 101% of the light. A dielectric would need a fifth axis, so its albedo is [integrated at each hit](bugs/anisotropy-breaks-energy.md).

A dielectric's albedo also depends on its index. The isotropic table at the roughness in the plane of incidence left white plastic as low as 67%. Taking
only the mean Fresnel term from that table, and the rest from the metal's, gives 97 to 108%. Solid glass has no table, and loses light much as it does in pbrt.

## Sheen

OpenPBR's fuzz is a fit whose coefficients would have to be copied, so Ferry has glTF's distribution. glTF's masking term is a curve that was fitted to Smith's.
Ferry integrates Smith's own, which cannot gain energy. The two differ by up to 13% at a roughness of one half, and by under 5% at 0.3, 0.8 and 1. A separate
quadrature gave the same 13% between the curve and Smith's term. White sheen over a white base gives back all the light, within 1.5%.
