# A wrong `--vouch`, or an old disk in a studio's own etcd, forgets jobs

**Status:** open. **Kind:** lost data. **Reproductions:** D4 of `known/ledger.md`.

**How it showed.** A job is on two members' disks. One is gone, and the operator vouches for an old copy of the other. The farm
goes on without the job. The same happens unasked if a studio starts its own etcd on an old disk.

**Cause.** The only record of the job is on a disk that cannot be reached. The two members that are left hold exactly what they
would hold had the job never been submitted.

**Fix.** None is possible among the members: `--vouch` is the order to go on with what they have, and without it they already
wait. Checking each transaction with a second member does not help, since the two agree. Workers do notice the loss, so the job's
number is not used again, and it counts as expired. The member that had it sets its store aside when it returns. One fix is left
to try, which is a further copy outside etcd. Two workers store a job's shot before it is acknowledged. They could keep its record
too, and a leader that learns of a job number that etcd lacks could take the job back from them. Scenes' records, cancellations
and counts would need the same.

**Test.** `system.etcd_recovery.TwoBadDisks.test_a_wrong_vouch_forgets_no_job`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** An independent review, by reading, agreed that the members cannot do better, and that it takes the loss
of both disks that had the job. It found no proof that Ferry as a whole cannot: the copy outside etcd has not been tried.
