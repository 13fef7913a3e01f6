# With a store, one artist took all the room for tiles

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `promises/one_artist_fills_a_farm_with_a_store`.

**How it showed.** One artist got all that the workers could keep, and another's first frame was refused.

**Found by.** An independent tester of the core's promises, on real farms.

**Cause.** With a store, the checks of the workers' memory and disks had no shares.

**Fix.** Both go by the one rule for shares. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.RoomWithAStore.OneArtistGetsHalfOfTheTiles`, `simulator.RoomWithAStore.OneArtistGetsHalfOfTheDisks`.

**Cost.** A lone artist can queue half as much on a small farm.

**Attempts to break it.** None yet by anyone but its author.
