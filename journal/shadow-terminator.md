# The shadow terminator

**Topic:** Shading and lights. **Question:** How is a coarse mesh's shadow edge smoothed? **Answer:** Only a shadow ray that the flat triangle would refuse is lifted. **Key number:** 0.4% more instructions

**Decision.** Only a shadow ray that the flat triangle would have refused starts from the curved surface. **Date:** 2027-01-05.
**Status:** in use.

A smooth, coarse sphere had a faceted edge to its shadow. Near that edge a light is above the horizon of the interpolated normal, and
below the plane of the triangle. Ferry dropped such samples, so that no light would leak through the surface.

Hanika ("Hacking the shadow terminator", 2021) starts every shadow ray from the surface that the vertex normals imply. That also moves
contact shadows, so Cycles fades it in near the terminator. On a convex mesh a ray that leaves above its own triangle is never blocked
by the mesh, so Ferry needs no fade and no setting: it lifts just the samples that it used to drop. No sample that gave light before has changed.
A lifted ray first searches the step from its surface, since on a coarse mesh that [can cross a wall](bugs/light-leaks-into-sealed-room.md), and then its way to the light. BSDF sampling cannot go in those directions,
so they take the full weight. It costs 0.4% more instructions on the waterfront.

`test_direct_light.py` holds a ball of 10 by 10 cells to the cosine of its own shading normal. Light that bounces off other surfaces
still sees the facets. So does a flat surface with a bump map, which has no curve to lift a ray to.
