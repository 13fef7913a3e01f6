# A light cache leaks a little light through a slanting thin wall

**Status:** open. **Kind:** wrong answer. **Reproductions:** `test_light_cache.Walls.test_no_light_leaks_through_a_thin_wall`, at 12 degrees.

**How it showed.** A camera sees a lit room and a sealed one, with a wall of no thickness between them. With a training of 16,384 paths the sealed room has 0.017% of its neighbour's light, and the test allows 0.01%.
With 262,144 paths, which is the least that Ferry chooses, it has 0.008% at 30 degrees, and none if the wall runs along an axis.

**Found by.** The cache's author, with that test.

**Cause.** Probably this: a cell is barred only by what its own block shows. Where a wall clips the corner of a block, the block has too few paths from the dark side. Looking farther within the block changed nothing.

**Fix.** None yet. Let a path go on if its cell is far brighter than the place that it comes from. That removed nearly all of the leak in a trial, but only if paths from untrained places also went on, which is most of them.
So the training must first learn the brightness of the surfaces that the camera sees. Until then, turn the cache off where a black room lies beside a bright one.

**Test.** The reproduction, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None.
