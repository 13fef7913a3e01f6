# A repair filled a volume that workers share

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/repair_fills_a_shared_volume`.

**How it showed.** After one crash of five workers on a volume, none could write, and an accepted job stayed paused.

**Found by.** An independent tester of the coordinators, on real farms.

**Cause.** Each worker was offered the volume's whole room.

**Fix.** Promises are counted by volume, and so is what the others have written since a worker last measured it. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.Room.RepairsLeaveTheReserveOfAVolumeThatWorkersShare`.

**Cost.** One look-up in a hash table for each heartbeat.

**Attempts to break it.** None yet by anyone but its author.
