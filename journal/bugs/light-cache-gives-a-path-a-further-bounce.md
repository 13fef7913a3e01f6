# A path that passed over its cell gained a bounce, and brightened dark places

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** One patch of `market` was 3.3% too bright at any count of samples. A white, glowing room of four bounces was 4.4% too bright with a small training. A room that is lit under its door was 6% too bright over 30 seeds,
with [the new bound](light-cache-leaks-faintly-behind-a-pleated-wall.md).

**Found by.** The author of that bound. [The gain was known](light-cache-brightens-past-barred-cells.md), and had been judged by a frame's mean, of which it is 0.2%.

**Cause.** A path whose cell was missing, barred or too bright was cut at a later vertex. But a cell is trained by paths at their first cut, which have more bounces left. Dark places have the most such paths, and the most light from late bounces.

**Fix.** Such a path is traced to its end, so the frame has one cut for a path, as the training has. Deep cells are exempt. A worker keeps no step of a trail at such a vertex, and leaves a trail there if a new cache says so.
The three figures are now 2.6%, under 0.1% and -1.0%. With no cut at all in the dark room, the last is -0.9%.

**Test.** `test_light_cache.KeepsTheLight.test_a_path_that_finds_no_cell_gains_no_bounce`, which was seen to fail without the fix.
`test_farm_light_cache.Frames.test_a_relit_path_passes_over_the_cells_that_its_own_cache_bars` was seen to fail without the rule for trails.

**Cost.** Up to a tenth more rays in a cached frame, and somewhat more noise. See [the journal](../light-cache.md#where-a-cells-paths-came-from).

**Attempts to break it.** An independent tester compared a glowing room that has a ball in it with its closed form, at 1, 2, 3 and 6 bounces and with trainings of 1,024 to 65,536 paths.
No frame was over 0.3% too bright. The worst was 1.0% too dark, with 6 bounces and the smallest training. The room had no fur or smoke, so deep cells were not tried.
