# Other renderers' ray depths and samples

**Topic:** Importing and baking. **Question:** What do a stage's depths for each lobe, and its samples, mean to a renderer with one limit and one count? **Answer:** The least numbers that give every path and as many rays as the stage asks for. **Key number:** Five glass cubes showed 0.13 of the sky, and should show 0.95

**Decision.** `bounces` is the longest path that the stage's depths allow. `spp` is its camera samples, times the most rays that it states for one lobe. [The manual](../docs/usd.md#ray-depths-samples-clamp-and-seed) has the table.
**Date:** 2027-01-10. **Status:** in use.

**Problem.** These settings were dropped as harmless, so glassware that asked for a depth of 16 went dark at Ferry's 8. The options were weighed by argument. No other renderer was run: the names and meanings come from
the public sources of arnold-usd, hdPrman and hdMoonray, and from public notes on Karma and Cycles.

## Depths

| Option | For and against |
|---|---|
| The deepest lobe | Karma's defaults are 1, 4 and 4, so this gives 5. A floor seen through a tumbler needs 4 refractions and then its diffuse bounce, and would lose its indirect light. |
| Never less than Ferry's 8 | It drops no light. But a stage that asks for direct light alone, as UsdLux's reference scenes do, would not get it. |
| A limit for each lobe | This is what the stage means. It needs three more counters in every ray, and a choice of lobe at each bounce, where one ray now stands for all rough lobes. |
| **The total, or the sum of the lobes** | No path that the stage allows is cut. A room with a diffuse depth of 1 is brighter than in the other renderer, as it was before. |

A stated total is not lowered by the defaults of lobes that are not stated, and a stated lobe is not capped by the default total. Hosts differ in those defaults, and guessing too low would drop light.

Volumes have a limit of their own in Ferry too, so theirs is mapped exactly. Smoke that was lit for single scattering now gets that.

## Samples

Arnold's 3 camera samples a side, with 2 diffuse samples a side, trace 36 diffuse rays for a pixel. Ferry splits no path, so 9 samples would be four times as noisy in variance as the stage intends. The count is therefore
multiplied by the largest split that the stage states. For adaptive sampling it is the stated maximum, since Ferry cannot stop early.
