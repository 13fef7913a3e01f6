# A light cache is a few percent too bright where most paths find no light

**Status:** open. **Kind:** wrong answer. **Reproductions:** `bench/time_to_clean.py flat`, and `test_light_cache.KeepsTheLight.test_a_link_holds_between_neighbours_in_one_cell`.

**How it showed.** The benchmark's flat, which is lit through one window, is 2.5% brighter than a plain frame, and one patch is 12% off. The test's room is 1.1% brighter. Both allow 1%.

**Found by.** The cache's author, with the benchmark.

**Cause.** Probably this: where many paths find nothing, many cells look as if a wall ran through them, and are barred. A path goes on from there and is cut later, in a cell that was trained with more bounces left.
In `market` the excess rose and fell with the share of barred cells. The training's own noise may be a part of it too.

**Fix.** None yet. Scale a cell's light by the bounces that a path has left, or keep a path that has passed a barred cell from being cut.

**Test.** The second reproduction, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None.
