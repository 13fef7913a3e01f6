# A light cache was a few percent too bright where most paths find no light

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `bench/time_to_clean.py flat`, and `test_light_cache.KeepsTheLight.test_a_link_holds_between_neighbours_in_one_cell`.

**How it showed.** The benchmark's flat, which is lit through one window, was 2.5% brighter than a plain frame, and one patch was 12% off. The test's room was 1.1% brighter. Both allow 1%.

**Found by.** The cache's author, with the benchmark.

**Cause.** Two rules against leaks barred a cell if some paths in it or near it were black. In the flat most paths are black by chance, so 52% of all lookups were barred. That brightened the frame in two ways.
One rule read the cell's own paths, and so removed dark cells and kept bright ones. And a path that goes on is cut later, in a cell that was trained with more bounces left.

**Fix.** Both rules are gone, and [a bound](light-cache-leaks-at-a-slanting-wall.md) does their job. At 4K, 1% of the flat's lookups are now barred, and its mean went from 1.3% too bright to 0.2% too dark.
A path that passes a barred cell still gained a bounce, which was 0.2 to 0.3% of the light of `market`, and is [another bug](light-cache-gives-a-path-a-further-bounce.md).

**Test.** The second reproduction.

**Cost.** None. A path in the flat casts 3.1 rays, where it cast 4.5.

**Attempts to break it.** The bound first judged a cell by its own light, which is the same mistake the other way round: a dark nook of the kitchen lost a further tenth. It now judges a cell by its neighbours.
