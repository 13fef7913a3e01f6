# With a light cache, a room that is lit only through a narrow gap was too dark

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A thin wall parted a lit room from one with no lamp, and had a gap 1 m wide at its foot. These are the second room's means with `on`, over those of a plain frame, at 128 samples and 262,144 training paths.

| The gap's height | Camera | At 386401b2 | At 36a40bc0 |
|---|---|---|---|
| 5 cm | It sees both rooms | 0.68 | 0.46 |
| 20 cm | The same | 0.93 | 0.59 |
| 50 cm | The same | 1.04 | 0.90 |
| 5 cm | In the second room; the darker and the brighter half of its picture | | 0.72 and 0.92 |
| 20 cm | The same | | 0.87 and 0.97 |

The lit room was right within 0.4%.

**Found by.** An independent tester of [the bound on a cell's light](light-cache-leaks-at-a-slanting-wall.md).

**Cause.** Few of the training's paths find any light in such a room, so half of its places had a bound of zero. The bound still read a cell's own light in two cases: if the cell had no neighbours, and if it was far brighter than they.
So paths passed over every cell that had some light, and ended in those that happened to be black. With no bound the room was 1.6 times too bright, by a leak. The older figure's cause was not looked for, since its rules are gone.

**Fix.** The bound never reads the cell's own light. A cell with no neighbours is taken to be as bright as the view's mean, and any other to have at least 1/256 of the light of the brightest other cell in its block.
With gaps of 2 and 10 cm the room now has 1.02 of a plain frame's light.

**Test.** `test_light_cache.Walls.test_a_room_keeps_the_light_that_comes_under_its_door`, which was seen to fail.

**Cost.** Such a room gains less. With the narrower gap a path casts 5.3 rays, where a plain one casts 10.

**Attempts to break it.** Without the share of the block's brightest cell, a sealed room had 0.05% of its neighbour's light with a training of 16,384 paths.
