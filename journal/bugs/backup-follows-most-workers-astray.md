# A backup went to a former copy of the store that the leader shared with most workers

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** The leader and one of three workers had a former copy of the store, and the other two workers were frozen. `ferry backup` exited 0, and the backup was only in that copy.

**Found by.** An independent tester of [the check of backups](backup-goes-to-a-former-copy.md).

**Cause.** The workers decided by a majority, and no standby was asked while a worker was up.

**Fix.** The standby coordinators always read the backup too, and one that misses it stops it. A worker that misses it stops it as well, unless a standby and as many workers have found it.

To refuse on any miss would let one worker with an old mount stop every nightly backup. Nothing tells a node which of two stores is the former copy, so a store that every running coordinator and most workers share is the farm's store: its pushes and images go there too.

**Test.** `simulator.BackupReaders.AStandbyStopsALeader…` and `OneWorkerStopsALoneLeader…`, which were seen to fail without the fix.

**Cost.** A standby with the wrong mount stops backups, and so does one such worker on a farm with a lone coordinator. A leader with no standby waits for one for the first 2 s of its term.

**Attempts to break it.** An independent tester gave a former copy to the leader and up to three of four real workers, with the standby or the other workers dead or frozen, and to the standby alone. Each of those six backups exited 75, and named the nodes that missed it. With only two workers astray, the backup was in the true store.
