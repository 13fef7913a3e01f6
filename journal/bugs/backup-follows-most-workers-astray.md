# A backup went to a former copy of the store that the leader shared with most workers

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** The leader and one of three workers had a former copy of the store, and the other two workers were frozen. `ferry backup` exited 0, and the backup was only in that copy.

**Found by.** An independent tester of [the check of backups](backup-goes-to-a-former-copy.md).

**Cause.** The workers decided by a majority, and no standby was asked while a worker was up.

**Fix.** The standby coordinators always read the backup too, and one that misses it stops it. A worker that misses it stops it as well, unless a standby and as many workers have found it.

To refuse on any miss would let one worker with an old mount stop every nightly backup. We first argued that nothing tells a node which of two stores is the former copy, and so let every running coordinator and most workers decide. A tester refuted that: the true store has probes that the copy never had.

To ask which probe is the later does not work, since a leader on the copy soon writes a later one there. So a probe now names the last probe of each earlier leader that its store has had, up to 64. Before a backup every worker reads the probe.
A worker whose probe is among those has only fallen behind, and may be overruled. Any other reads the backup, and stops it if it is not there. That also stops backups if a worker's mount is 64 terms old, or if both stores have been led.

If every node that is up has the copy, the farm cannot tell that from a failover, and the backup goes there. Nor does a copy show that was made after the last probe, within 10 s of the change of mounts.

**Test.** `simulator.BackupReaders.AStandbyStopsALeader…` and `OneWorkerStopsALoneLeader…`, which were seen to fail without the fix. `system.remounts` has the tester's case on real mounts, and `simulator.Remounts` with sixteen workers.

**Cost.** A standby with the wrong mount stops backups, and so does one such worker on a farm with a lone coordinator. A leader with no standby waits for one for the first 2 s of its term. A backup costs each worker one read, and waits up to 5 s for a worker whose store hangs. A probe has up to 2 KB, and a term's first is read before it is written.

**Attempts to break it.** An independent tester gave a former copy to the leader and up to three of four real workers, with the standby or the other workers dead or frozen, and to the standby alone. Each of those six backups exited 75, and named the nodes that missed it. With only two workers astray, the backup was in the true store. An independent tester made 21 backups after elections, with no workers or with one stale worker, and none was refused. With all nodes but one worker on a former copy, four in a row exited 75.
