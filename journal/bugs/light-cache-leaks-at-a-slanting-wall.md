# A light cache leaked light through a thin wall

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `test_light_cache.Walls.test_no_light_leaks_through_a_thin_wall`, at 12 degrees.

**How it showed.** A camera sees a lit room and a sealed one, with a wall of no thickness between them. With a training of 16,384 paths the sealed room had 0.017% of its neighbour's light, and the test allows 0.01%.
It was worse if the second room was dim and not black. With 1/200 of the light it was 19% too bright, even with the wall along an axis. With `deep`, 0.1% of the light came through a wall in smoke.

**Found by.** The cache's author, with that test. The dim room and the smoke were found while it was mended.

**Cause.** A cell is barred only if its own block shows both faces of the wall, with enough paths on the dark one. A block that holds only a sliver of the wall has too few, so about a thousandth of the light got through.
Further rules caught most of that, but only beside a room that was a thousand times darker. Deep cells had no rule.

**Fix.** The training now also sums its paths by patches of the view, so the frame knows the true light about each pixel. A path goes on if the place where it would end is over 16 times as bright as that.
This needs no knowledge of the wall, so it holds for deep cells too. A black room gets next to nothing. A dim one was at most 3.1% too bright, over contrasts from 8 to 200, with the smallest training that Ferry chooses.

**Test.** The reproduction, `Walls.test_a_dim_room_keeps_its_light_beside_a_bright_one` and `Deep.test_no_light_leaks_through_a_thin_wall_in_smoke`. All three were seen to fail.

**Cost.** About 4% more variance in the kitchen, and an entry in the table for every 256 paths of the training.

**Attempts to break it.** With only 16,384 paths a dim room was up to 8% too bright. A dark place that is narrower in the view than two patches, or 32 pixels of the training, has only the rule for walls.
An independent tester's sealed rooms were exactly black behind a pleated wall and a bowed one, and three dim rooms were 0.2 to 5.7% too bright. But [a room that is lit through a gap](light-cache-darkens-a-room-lit-through-a-gap.md) was far too dark.
Since [the bound stopped reading a cell's own light](light-cache-darkens-a-room-lit-through-a-gap.md), an independent tester has found [0.01% behind a pleated wall](light-cache-leaks-faintly-behind-a-pleated-wall.md), and a room with 1/1000 of the light 7% too bright.
