# The shadow catcher

**Topic:** Shading and lights. **Question:** How does one frame give the factor on a plate? **Answer:** A camera ray that ends on a catcher is cast twice more, once among the catchers alone. **Key number:** 0.1% more instructions in a frame that has none

**Decision.** To the beauty a catcher is a holdout. A camera ray that ends on one is cast again as two paths with the same random numbers (`render/path/caught.h`). One path meets every object, and the other
meets only the catchers. The layer is the ratio of their sums. **Date:** 2027-01-10. **Status:** in use.

**Problem.** A lighting department's trial needed shadows for a plate. It had to divide two whole renders, and render a third for the objects themselves.

## Options

| Design | Why, or why not |
|---|---|
| Sum each shadow ray's light at a catcher, blocked or not | It needs no further path, and was not built. It has no reflections and no bounced light. A shadow ray would also have to tell a catcher from another blocker, since the plate has the catchers' own shadows. |
| Trace a second film, as the light cache's training does | The leader would need another stage, and refinement, previews and files would each have to join two films. Not built. |
| Split the path at the catcher, as Cycles does | Chosen. A tag on each ray says which sums its light is for, so everything after shading treats the layer as any other sums. |

The camera ray is cast again, and not shaded twice where it landed, because the beauty may still need that landing for the fog in front. That costs two casts for each caught sample, and leaves one path for each landing.
The tag is handed down in one place after shading, so no stage that makes rays knows of it.

## What had to know that a sample has three paths

- **Credit.** A camera ray holds three paths' worth. A pixel's credit for 32 samples must fit 32 bits, which allows 170 bounces with fog and forks. The limit is 128.
- **The clamp** limits each path by itself, as each of two whole renders would.
- **Kept walks** were found by pixel, sample and bounce, so one path's walk could have been kept under the other's name. The tag is now a part of that.
- **The light cache** knows only the whole scene. If only one path used it, the ratio would have the cache's bias everywhere, so neither does.
- **Light sampling** can choose the glow of an object that is not in the plate. The plate's path drops that sample, so both paths keep one table of lights and the same choices.

## Figures

On a production harbor of 60 MB, at 240 x 135 x 16, the plots, the water and the terrace were the catchers. Fur, smoke, boats and people were the added objects. The fog was held out.

| Shot | Samples caught | Rays a path: plain frame | With the layer | The plain frame and the two to divide | Largest difference from their ratio |
|---|---|---|---|---|---|
| `regatta` | 28% | 8.6 | 10.1 | 14.4 | 1.9e-6 |
| `waterfront` | 49% | 6.4 | 9.1 | 13.2 | 1.9e-6 |

The difference is over the pixels whose samples were all caught. Under an even sky, the layer below a black or a glowing ball is within 2% of the form factor in every pixel at 4,096 samples, and within 0.2% in the mean.
A frame with no catcher takes 6,210 instructions a ray in the guard of `market`, against 6,203 before.

## Wrong guesses

- That the layer could follow from `objects` alone. A job's record has no `objects`, and a pilot drops its layers, so the film follows a flag in `aovs`, which laying a shot turns on.
- That a small open scene would test the light cache. Under an open sky the cache is left empty, and the first tests with it proved nothing.
