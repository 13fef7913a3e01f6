# Drains trusted a store that had failed over to a replica a few seconds behind

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** The replica lacked the last push, but had the leader's last probe. Two drains exited 0, 30 s later, and the scene went with those disks. It showed in both of two runs, and would have for up to an hour.

**Found by.** An independent tester of the operator's tools.

**Cause.** [The earlier fix](drain-trusts-a-store-that-came-back-older.md) sees only a store that has gone back past a probe, and probes are 10 s apart.

**Fix.** A drain has the store listed, and relies on it only once that listing has ended, the worker's blobs have been counted again, and the jobs have had a second to take it in. Treating each drain as an outage was the other option, but that would copy textures for nothing, and refuse a second drain for want of memory. A new leader that takes over a drain [waits for its first](drain-across-an-election-trusts-a-replica.md). The listing has since been replaced by [a search for just what the worker leaves](notice-trusts-a-lagging-replica.md), which serves a SIGTERM too.

**Test.** `simulator.StoredMeansStored.ADrainDoesNotRelyOnWhatAFailoverHasLost`.

**Cost.** With a store, a drain takes one listing and one or two seconds more.

**Attempts to break it.** An independent tester reports: Drains with a store that was emptied, unmounted, hung or refused listings, and through an election; each ended within 6 s, and nothing went with the drained disks of the emptied store.
