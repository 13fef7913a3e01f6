# A worker that returned with a smaller disk was filled

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `coordinator/replaced_disk_is_filled`.

**How it showed.** It fetched all its old regions, which had two copies elsewhere, and ended with 4 MB free.

**Found by.** An independent tester of the coordinators, on real farms.

**Cause.** Room was checked only for new holders.

**Fix.** A worker that has restarted fetches nothing until it has reported, and the regions that it has no room for have been taken from it. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.Room.AWorkerThatReturnsWithASmallerDiskFetchesOnlyWhatFits`.

**Cost.** It gets the plan of each scene once more, and fetches a heartbeat later.

**Attempts to break it.** None yet by anyone but its author.
