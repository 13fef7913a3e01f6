# With a light cache, a room that is lit only through a narrow gap is too dark

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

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

**Cause.** Not found. The light comes from one small bright patch on the floor, which few training paths meet. The bound has made the error larger, but did not begin it.

**Fix.** None yet. Render such a room without the cache.

**Test.** `test_light_cache.Walls.test_a_room_keeps_the_light_that_comes_under_its_door`, which is marked as expected to fail.

**Attempts to break it.** None.
