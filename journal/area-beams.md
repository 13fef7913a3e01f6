# Beams and images on area lights, and factors for lobes

**Topic:** Shading and lights. **Question:** How are cones, profiles and images on area lights sampled? **Answer:** By the shape or by the beam, whichever looks smaller. **Key number:** A deviation of under 0.4 of the mean, down from 2.6

**Decision.** An area light's radiance is multiplied by an `AreaPattern`: a `Beam`, which spots share, and a rectangle's image. **Date:** 2027-01-08. **Status:** in use.

## The problem

UsdLux shapes any light by the direction in which a ray leaves it. Ferry made such a light a round spot, which lost its shape and its cosine
([the bug](bugs/usdlux-inputs-ignored.md)).

## Sampling a beam

A receiver under a wide light with a narrow cone gets light from a small part of it. So an emitter is sampled by its shape while that looks smaller than the beam's lobe, and by
the lobe otherwise. The choice depends only on the receiver and the emitter, so a BSDF ray finds the same pdf.

A rectangle is two emitters, and the lobe mostly meets one. The tree weighs each by five probes of the lobe. The first guess divided that by the triangle's true solid angle, and
was wrong: the tree's own guess goes by the box, which both triangles share, so the far one, which looks small, won most samples. Under a ceiling 200 times as wide as it is
high, one sample's deviation was 2.6 to 2.75 times its mean. Divided by the tree's own guess it is under 0.4, for cones from 0.05° to 30°.

Fog takes its equiangular samples about the point from which the whole beam seems to come, and so keeps them within the shaft.

## Sampling an image

The rectangle is cut into 8 x 8 cells of two triangles, each with the mean of its texels as its weight in the light tree. A distribution over the texels would follow a
sharp image better, but knows nothing of distance or of a cone, and needs an emitter of a new shape. It was not built.

## `diffuse` and `specular`

A BSDF ray stands for all lobes at once, so it can take only the factor that they share. The first design left the rest to light sampling. That is right, but a light that is
only for highlights is then as noisy as with no MIS: a plastic under such a dome was 11% off after 4,096 samples. So a ray carries one byte, the least specular share of its
channels, and takes the surplus for that share. Light sampling subtracts the same amount, and no term is negative. The same test is then within 4%. The byte is zero,
and is not sent, in a shot with no such light.

## Mesh lights

A baked glow has no group, links or cone, and its row in the index has no room for them. A mesh light that needs any becomes a clear light of the shot that lies on the
baked surface. It takes the very triangles that the baker gets, since a subdivision's cage has another area and lies outside the surface. Plain mesh lights stay baked.

## Memory

With the focus and the files in every `Lamp`, 100,000 plain spots took 184 bytes each, against a bound of 150. Those fields are behind a pointer that a bare cone leaves null.
