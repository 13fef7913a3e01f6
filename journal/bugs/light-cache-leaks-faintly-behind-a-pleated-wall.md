# A light cache let a trace of light through a pleated wall

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** the test below.

**How it showed.** A wall of no thickness, in pleats 6 cm deep, stood between a lit room and a sealed one. With `--light-cache on` the sealed room had 0.01% of its neighbour's light. A room that had a thousandth of that light of its own was 7% too bright.
In the test's smaller room the leak was 0.0005%. It was 0.002% behind a flat wall at 30 degrees, so the pleats were not the cause.

**Found by.** A tester, after [the fix for a room that is lit under its door](light-cache-darkens-a-room-lit-through-a-gap.md).

**Cause.** Light leaks in a cell that paths of both rooms have trained. The bound looked for such a cell by the light of its neighbours in its own block. A block may hold only a sliver of the lit room,
and then the one mixed cell has only black neighbours. So the neighbours' light could not show it, and its own light [must not be asked](light-cache-darkens-a-room-lit-through-a-gap.md).

**Fix.** The bound now asks where a cell's paths came from. Each path brings the mean light that the paths of the eight pixels beside it found, which has nothing of its own luck.
A place uses no cell for which the mean of that is over 16 times its own light. The rules about neighbours are gone. Seven sealed rooms, behind flat and pleated walls and with trainings down to 16,384 paths, are exactly black,
where three of them leaked before. Twelve dim rooms, with 1/8 to 1/1000 of the light, are within 1.4%, where they were within 2.4%. The tester's own larger room was not at hand.

**Test.** `test_light_cache.Walls.test_a_sealed_room_is_black_behind_a_pleated_wall`, which failed before, and `render.LightCache.ACellKnowsTheLightAboutItsPathsPixelsAndNotItsOwnLuck`.

**Cost.** One more sum in each cell of the training. The table's size is as it was. See [the journal](../light-cache.md#where-a-cells-paths-came-from).

**Attempts to break it.** By itself the fix left the room that is lit under its door 6% too bright, which showed [another bug](light-cache-gives-a-path-a-further-bounce.md).
A dark place that is narrower in the view than two patches still has only the rule for walls.
An independent tester sealed rooms behind two wavy walls, a saw-toothed one and a flat one, at 7 to 80 degrees. The dark room was exactly black in all 20 frames: with trainings of 8,192 and 65,536 paths,
with `deep` in fog, with the wall as a shadow catcher under a clamp, and seen from inside.
