# Shaped spots: the light tree asks each one how bright it really is

**Topic:** Shading and lights. **Question:** How are IES profiles and gobos sampled? **Answer:** The last node of the light tree weighs each spot by its true beam. **Key number:** Noise of 0.04 under 169 downlights, down from 0.16

**Decision.** A spot may have a radius, an IES profile and a gobo. It stays a light that no ray can meet. Where such a spot is the child of a
node in the light tree, the node weighs it by its true beam toward the receiver. **Date:** 2027-01-05. **Status:** in use.

## The problem

A lighter's first real shot needed soft spots, measured luminaires and patterns, and Ferry had none of them. The light tree knows an emitter only
as a cone of even brightness. A downlight has a narrow beam within a spill that is a hundred times fainter, so the tree chose among downlights almost
by distance alone.

## Sampling

The figures are the deviation of a pixel from the exact irradiance, as a share of it, at 64 samples. The scene is a floor under a grid of
downlights, 2.5 high and 1 apart, as in `tests/system/light/test_light_shaping.py`. One seed, 576 pixels.

| Option | 9 lamps | 169 lamps | Commit |
|---|---|---|---|
| One cone, at the profile's mean | 0.037 | 0.157 | 2fe11f4, with its layers off |
| The profile cut by value into three layers, each an emitter with its own cone | 0.068 | 0.277 | 2fe11f4 |
| The same, with each layer in a subtree of its own | 0.066 | 0.110 | 13304ed |
| **One emitter, weighed by its true beam in the last node** | **0.009** | **0.042** | 98fa303 |

Layers were the first guess, because they need no change to the tree. They made things worse. The tree groups emitters by place, so a lamp's layers
shared a node, and the choice among lamps moved up to nodes whose cones were wide. Layers also do nothing for a gobo.

The winner costs up to eight lookups in a node that has shaped children, and one test of a word in any other. It cannot bias the picture: the weight
never falls below 1/256 of the mean, and a ray that hits an area light in the same node works out its odds with the same weights.

## What a radius means

The spot becomes a ball of even radiance, and the cone, profile and gobo apply to the direction in which each ray leaves it. That is what
USD's `SphereLight` with `ShapingAPI` means, so those can be translated. The ball could have been an area light, which would give it sharp
reflections and multiple importance sampling. But then giving a spot a radius would put a black ball in the picture, so it is sampled only.
The price is that a large spot's highlight on a nearly smooth surface is noisy. Disks and rectangles cannot be shaped yet.

## IES files

The client reads the file and resamples it to a regular grid of candelas, which travels as an image blob. So the farm gained no new kind of blob, no
worker parses the text, and a profile's size does not depend on its file. Types A and B are refused, since we had no reference to check their axes against.

The parser ran 78,000 inputs from libFuzzer, under the address and undefined-behaviour sanitizers, with no finding.

## The cost

Every point and spot is 36 bytes larger, shaped or not: 147 bytes with its share of the tree. A worker's budget already allowed 400.
