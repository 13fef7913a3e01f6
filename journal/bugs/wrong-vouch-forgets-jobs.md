# A wrong `--vouch`, or an old disk in a studio's own etcd, forgets jobs

**Status:** open. **Kind:** lost data. **Reproductions:** D4 of `known/ledger.md`.

**How it showed.** A job is on two members' disks. One is gone, and the operator vouches for an old copy of the other. The farm
goes on without the job. The same happens unasked if a studio starts its own etcd on an old disk.

**Cause.** The only record of the job is on a disk that cannot be reached. The two members that are left hold exactly what they
would hold had the job never been submitted.

**Fix.** None is possible among the members: `--vouch` is the order to go on with what they have, and without it they already
wait. Checking each transaction with a second member does not help, since the two agree. Only a third copy of every record outside
etcd could bring the job back. Workers do notice the loss, so its number is not used again, and it counts as expired. The member
that had it sets its store aside when it returns.

**Test.** `system.etcd_recovery.TwoBadDisks.test_a_wrong_vouch_forgets_no_job`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
