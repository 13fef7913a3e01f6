# What etcd had forgotten was lost with the workers, though a coordinator or the store could have kept it

**Status:** fixed. **Kind:** lost data. **Reproductions:** `core/running_leader_forgets_what_it_acknowledged`.

**How it showed.** etcd was put back to a snapshot, and all the workers' disks were emptied, as a farm with a store allows. The coordinators, which had never stopped, served the older scene by its name and denied a job that was `done`. The doctor exited 0.
The simulator showed the same [with workers that are reclaimed](../simulator.md#rewinds-of-etcd-while-workers-are-reclaimed).

**Found by.** An independent tester of the core, who read [the argument that there is no fix](nobody-up-knows-of-a-change.md).

**Cause.** Only workers kept copies of changes, or any sign of them.

**Fix.** Every coordinator keeps the latest copies in its memory, and the store keeps them too. Nobody waits for either ([the design](../other-keepers.md)).

**Test.** `simulator.RunningCoordinators`, `simulator.StoredRecords` and `system.forgotten_records.OnlyTheStore`.

**Cost.** A coordinator uses 1 MB more, or up to 32 MB while the store is down. While records change, the leader makes one put a second, and about as many deletions. The store keeps up to 64 MB.
A new leader waits up to 2 s for one listing, and as long for the standbys if half of its workers are absent or have empty disks.

**Attempts to break it.** An independent tester found no harm from the copies in two restores, three moves, an upgrade from 0.3.0 and five rewinds with empty workers, one with a revoked token. A cancel and a removal just before an orderly stop were undone by a rewind, and a store that was added later lacked the earlier changes.
