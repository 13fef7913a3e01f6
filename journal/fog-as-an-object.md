# The fog is an object that can be held out

**Topic:** Shading and lights. **Question:** Which render layer has the fog? **Answer:** The one that shows the object `fog`. **Key number:** Layers add up to the beauty, and had come to 1.79 times it

**Decision:** the light that the fog scatters into a camera ray belongs to the object `fog`, whatever lies behind. A job's shot says so with `fog_is_an_object`.
**Date:** 2027-01-10. **Status:** in use.

## The problem

The fog in front of a surface went with that surface, and the fog in front of the sky went with nothing. So [every layer had it](bugs/every-layer-has-the-fog.md), and two layers added up to 1.79 times the beauty.

## The options

Both make layers add up. Only the second was built.

| The object `fog` is | |
|---|---|
| The fog in front of the sky | No kernel change for holdouts, but the fog's layer has a hole for every object, and cannot be graded. |
| All the fog along the camera's rays | It is what a volume's layer has. The fog now glows in front of holdouts, which changes those pictures. |

A camera ray has three parts: the fog's shadow ray, the surface's own light, and one next ray, which leaves either the fog or the surface. Each goes to one object, and the choice between the two next rays uses the
same random number in every layer. So the layers add up sample by sample, also under a `clamp`, since a sample's indirect light all comes through its one next ray. The fog has no alpha, so alpha added up already.

`objects` and `fog` are both in the key of a worker's kept hits, so `terms_of_trails` needs nothing new.

## Recorded jobs

A job that 0.2.0 recorded with fog and a holdout must give the bits that it did, when an upgraded farm starts it again. Its text cannot be told from a new one, so laying a shot adds `"fog_is_an_object": true` if it has
fog and any `objects`. Without the key, the kernel drops the fog in front of holdouts and ignores `objects`, which costs one flag.

The first version set the key for every shot file too. The released shot `shelf.stage.json`, which holds out one pane in fog, then no longer looked as it did. So `ferry shot` now prints the key, and a text that Ferry wrote
without it keeps its picture, unless an item of its `objects` matches the fog. Such an old print of a background and a new layer of what it holds out do not add up until the print is given the key.

## What the fog does not take

`casts_shadows` and the `visible_in_` keys fork a path, which the fog's closed form cannot do. They are refused by name for `fog`, and `*` passes the fog by for them, as it does the shot's lights. A light's links do that work.
