# Objects that cast no shadows, or that some rays do not see

**Topic:** Shading and lights. **Question:** How does an object cast no shadows, with no bias? **Answer:** A path forks where it meets one. **Key number:** -

**Decision.** A path that competes with light sampling forks where it meets an object that stops only it, or only shadow rays. One ray
goes on for the direct light, and one for the rest. **Date:** 2027-01-08. **Status:** in use.

## The problem

Multiple importance sampling needs a bounce and a shadow ray to agree on what is in the way. A roof that casts no shadows stops the bounce,
whose share of the sky is then lost. One that no bounce sees lets that share in, though it should be in shadow.

## Options

| | |
|---|---|
| Filter each ray, and do nothing more | Biased by the bounce's whole share, which under a sky is most of the light. |
| Leave every light to light sampling, as `shadowed_by` does | Right, but one cornea with no shadow would make every glossy surface in the frame noisy. |
| Always cast two rays from a bounce | Right and clean, for a third ray at every bounce. |
| Go on from the object, as through a pane | It saves a cast, but the landing must be shaded as dark to some lights, and stay so if it waits for a page. |
| **Cast the ray again from its origin, as two** | Right and clean, and only rays that meet such an object pay. Neither needs a new origin or pdf. |

Only the last was built. A glossy floor under such a roof has the pixels of one with no roof, to a part in 10,000. It takes one more credit
a bounce, in shots that use it.

## The rest

- A rough sample stands for all the lobes that spread. If some object tells diffuse from glossy, the sample is given to one of them by chance,
  in proportion to their values, and the passes follow that choice.
- To cast no shadows is a class that every set of blockers lacks, even that of lights with no list. So the code that keeps a light from
  counting twice beyond glass that does not shade it, and from being absorbed in it, serves here unchanged.
- A glowing object with any of these keys is left to light sampling, since a direct ray passes through one that casts no shadows, and would miss it.
- A ray also forks within an absorbing solid that casts no shadows. Otherwise a light within that would be dimmed in the bounce's share alone.

## In USD

An instance was one object. A part of a prototype that has such primvars is now a prototype of its own, and each instance places it under
the part's path. Stages without them keep their objects and their ids.
