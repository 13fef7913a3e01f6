# Lights that change size within the shutter

**Topic:** Finding hits. **Question:** How bright is a light that grows within the shutter? **Answer:** As a still light of that size, at each time. **Key number:** -

**Decision.** A light says what it keeps as it grows, its power or its radiance, and the renderer works out the rest at each ray's time. 2027-01-09. In use.

## The problem

A moving light is kept at rest, and rays are taken there. That stretched its beam with its shape, kept its radiance whatever its area, and needed an inverse at every key.
Against the mean of their stills, a normalized light that grew gave 2.65, a spot 0.37, a widening rectangle with a cone 1.57, and one that grew from nothing 0.

## Options

Only the last was built. The others were set aside by reasoning.

| Option | |
|---|---|
| Refuse them as `motion` | Scaling a rig is plain use, and Blender's lamps are all normalized. |
| A gain in each key | One over an area is far from straight, so it would take 64 keys and still miss near zero. |
| A normalized glow that is baked with its mean area | A shorter shutter over the same bake would be wrong. |
| Flags, and the area at each time | All four ratios are 1.00. The area is tabled, with a parabola for each step, which is exact for an even scale and for a rectangle's sides. |

## What follows from it

- A beam has a pose of its own, which only turns.
- A normalized mesh that swells must be a light of the shot, so those can deform. Each triangle then has its own pose, and the light tree takes it to face every way.
- A rectangle or a triangle that changes much rests at its largest, since a 512th of a small light is only a few floats wide.
- A normalized light of nearly no size gives all its power, and one of no size gives none. No key can say that, so a light lists when it is `dark`.
