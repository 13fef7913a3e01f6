# Skin that is far from the origin lets too much light through

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** An ear 7 mm thick, with mean free paths of 1, 0.5 and 0.25 mm, is lit from behind. In a set of some tens of metres it loses its red, and further out it glows. Nothing is said.

| Its x and z | Red | Green | Blue |
|---|---|---|---|
| 0 | 0.017 | 0.006 | 0.001 |
| 10 m | 0.017 | 0.006 | 0.003 |
| 30 m | 0.017 | 0.015 | 0.015 |
| 100 m | 0.065 | 0.065 | 0.065 |
| 300 m | 0.134 | 0.134 | 0.134 |
| 1 km | 0.017 | 0.006 | 0.001 |

**Found by.** An independent tester.

**Cause.** [`mean_free_paths`](../../src/render/shade/walks.cpp) raises each channel's path to 128 times the clearance of the place, which grows with its distance from the origin.
The bake does not consider subsurface when it decides whether a scene must be [wide](../../docs/importing.md).

**Fix.** None yet. The floor could be lower, or a mesh with subsurface could be given an origin of its own.

**Test.** `system.usd_far_skin.FarSkin`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** None.
