# Arnold's and Karma's nodes

**Topic:** Importing and baking. **Question:** Which of a closed renderer's nodes can be read safely? **Answer:** Those whose formula a stored picture or a public measurement settles; the rest stay refused. **Key number:** Karma's hair within 2.7%

**Decision:** map them on to Ferry's own materials and lights in the translator, and refuse each input whose meaning is a guess. **Date:** 2027-01-10. **Status:** in use.

## The problem

A trial as a lighting department stopped at studios' assets: their hair shaders, pattern nodes, mesh lights and light filters were refused. Neither Arnold nor Karma could be run, and neither has public source.

## The sources

- The names and defaults of Arnold's inputs: a public dump of its node definitions, and its manual.
- Arnold's own pictures: the references of the test suite of arnold-usd, at its commit 4ac180d5. They have 8 bits and 160 x 120 pixels. The numbers below are those of its tests.
- The order of `color_correct`: the manual says that it is the order of the inputs, and a public GLSL version of the node agrees. No picture checks it.
- Karma's hair: the notes of a third party's renderer, Nova, which measured single fibres in Karma.
- Arnold's melanin: two fits to its renders by the groom tool GroomLab, and a table of renders by another, Sisir.

## What was compared

| What | With | Result |
|---|---|---|
| `kma_hair` under a white sky, 5 cases | Nova's measurements | Within 0.2%, but 1.9% for a tilted fibre at 60 degrees |
| `kma_hair` under one distant light, 5 cases | The same | Within 2.7% |
| `standard_hair`'s melanin, 8 colours | Sisir's table, whose patch of hair is not published | Within 10 of 255 in every channel, with the sparsest of three patches. So the patch's density is a free parameter. |
| Its highlight, at the default roughness | Test 0072 | As long along the hair, and about three quarters as bright. Arnold's fills the hair's width, and Ferry's is a line. |
| `checkerboard`, `ramp_rgb` | Tests 0055, 0135, 0189, 0231, and 0072 for curves | The same patterns, by eye |
| A mesh light | Tests 0209 and 0226 | Arnold's floor is 1.04 times Ferry's near the light, and 1.3 to 1.4 times far off, where the light grazes it. The cause of that was not found. |
| `light_decay` | Tests 2799 and 2799.2 | The ratio of the pictures is level to 2.5% over the whole fade, at 0.95. The floor's material is only roughly Arnold's default. |
| A hard `light_decay` | Test 0211 | The lit area is within 1% |
| `gobo` | Test 2799 | The same place to a pixel, by eye, and a median ratio of 0.94. That Arnold fades the cone's edge over twice UsdLux's angle. |

GroomLab's two fits give an absorption of 5.5 m² and 4.4 m^1.9, in units of Cycles' pigments. Ferry takes 5 m², so its absorption may be a tenth off.
One of them also finds that Arnold absorbs a `base_color` 1.18 times as much as Chiang's formula does. With one source and no picture, Ferry keeps the formula.

The arithmetic nodes, `range`, `mix_rgba` and `mix_shader` follow the manual, and are checked only against closed forms.

## The options

| Question | Options | Chosen |
|---|---|---|
| Decay | A ball blocker at the light's centre needs no new code, but is wrong for a wide or a moving light. A blocker that goes by the length of the light's own ray is one line. | The second, as the shape `range` |
| A gobo that is not square | Resample it when it is read, which loses detail or takes memory, or scale the lookup | The key `stretches_gobo` |
| pbrt's invisible light | A light of USD's kind shows in mirrors, and one with no `visible_in_reflections` makes no highlights. pbrt's does neither. | The key `visible_in_mirrors` |
| A mesh light that is hidden from rays | A light that names its object goes out with that object, but Arnold's shines on | Arnold's names no object |
| A ramp along a curve | A new input of programs, or a primvar that the translator works out | The primvar |

These stay refused, since nothing that was found settles them: `triplanar`'s axes and blend, the space of `bump2d`'s height, Arnold's noises, a ramp's splines, the order of `range`'s contrast, bias and gain, each renderer's random numbers for a hair, and
the medulla of `kma_fur`, for which Ferry has no lobe.

## Wrong guesses

Each of these would have passed a test against a closed form. Arnold's pictures showed them.

- A checkerboard's first square has `color2`, and not `color1`.
- Arnold's positive `shift` throws the reflection toward the tip. Karma's throws it toward the root, as Ferry's does.
- A mesh light shines from its front alone, though its mesh is `doubleSided`. Test 0209 was nearly twice as bright.
- Decay is measured from the centre of a sphere, and from each point of a mesh. From the sphere's surface, the end of the fade was 57% too bright. The translator takes two thirds of the radius off the range.
