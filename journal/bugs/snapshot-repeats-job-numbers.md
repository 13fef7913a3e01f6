# A leader that comes back from a snapshot of its machine gives job numbers twice

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** The manual stated it. A process whose memory is restored goes on with its run, and then draws the same runs again.

**Found by.** An independent review of what the journal admits.

**Cause.** The run and the random generator are both in memory. Only a snapshot of etcd's members too gets this far, since the leader is otherwise deposed.

**Fix.** A run ends when the time of day has leapt against the steady clock, and that difference goes into each draw. If the clock comes back as well, the process is the same in every bit, and no program can act otherwise. Nor can a farm that was restored know the numbers that it gave since: the store could hold them only if a submit waited for it. That chance stays one in 900,000 for each pair of runs.

**Test.** `coordinator.JobNumbers.ALeaderThatComesBackFromASnapshotGivesOthers`.

**Cost.** A run for each leap of the clock.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).
