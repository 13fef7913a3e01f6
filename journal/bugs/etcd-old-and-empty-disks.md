# One old etcd disk and one empty one lost a job in silence

**Status:** fixed. **Kind:** lost data. **Reproductions:** D1 of `known/ledger.md`.

**How it showed.** A job was on two members' disks. One came back old, and the other empty, as when its volume is not mounted. The
old one and the laggard elected a leader without the job.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** A member that had no log counted as having answered, although it could be no witness.

**Fix.** A member that is not sealed waits for one that has lost its log as for a silent one, and ends its probation at once on
seeing one. The job is kept if that disk returns. If it is gone for good, no copy is left, and the operator chooses to go on.

**Test.** `system.etcd_recovery.TwoBadDisks`, whose first test was seen to fail without the fix.

**Cost.** If a member's disk is lost and another member is rebooted before the first has rejoined, as in a power loss that ruins a
disk, the farm waits for `--vouch`.

**Attempts to break it.** An independent review checked that the new wait takes two faults. After a kill of the whole farm, with
one member wiped or put back to an old copy, the farm went on by itself within 3 s, with and without secrets.
