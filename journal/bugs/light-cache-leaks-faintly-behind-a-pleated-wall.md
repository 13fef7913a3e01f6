# A light cache still lets a trace of light through a pleated wall

**Status:** open. **Kind:** wrong answer. **Reproductions:** the test below.

**How it showed.** A wall of no thickness, in pleats 6 cm deep, stands between a lit room and a sealed one. With `--light-cache on` the sealed room has 0.01% of its neighbour's light. A room that has a thousandth of that light of its own is 7% too bright.

In the test's smaller room it is 0.0005%, and up to 0.19% with a sixteenth of the least training that Ferry chooses.

**Found by.** A tester, after [the fix for a room that is lit under its door](light-cache-darkens-a-room-lit-through-a-gap.md).

**Cause.** Probably this: a cell is now judged by its neighbours alone, so a bright cell among dark ones passes the bound that [closed the larger leak](light-cache-leaks-at-a-slanting-wall.md). Before that fix the same room was exactly black.

**Fix.** None yet. Judging a cell by its own light made the room behind a door less than half as bright as it should be, which is far worse. Until then, turn the cache off where a nearly black room lies beside a bright one.

**Test.** `test_light_cache.Walls.test_a_sealed_room_is_black_behind_a_pleated_wall`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None.
