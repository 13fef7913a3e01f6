# Cancelled tries shut a farm with a store for good

**Status:** fixed. **Kind:** hang. **Reproductions:** `promises/cancelled_tries_shut_a_farm_with_a_store`.

**How it showed.** After 47 tries of a 4K frame, every submit exited 75 for ever.

**Found by.** An independent tester of the core's promises, on real farms.

**Cause.** Their tiles counted against the workers' memory, but with a store nothing expired to meet that limit.

**Fix.** They count only for their time, and then expire as they would with no store. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.RoomWithAStore.CancelledTriesExpireOnceTheirTilesAreInTheWay`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Read the expiry and reran its script, which held; nothing new was tried.
