# A member whose store was damaged while it ran gave wrong records

**Status:** fixed. **Kind:** lost data. **Reproductions:** D3 of `known/ledger.md`.

**How it showed.** Some bytes of one member's `snap/db` were overwritten while it ran. The next leader loaded the changed record,
and a job had another artist.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** etcd's store has no checksums, and a coordinator believed one member. Each member also judges a transaction's condition
by its own store, so a damaged one could acknowledge a write that the others had refused.

**Fix.** `EtcdMetadata` has a second member bear out every transaction that has a condition, and tries the next pair if they
differ. No stored format changes.
The warden beside each member compares its store with the other two, and stops it if they outvote it, so that the damage cannot lie in wait for a
second fault. The gate then replaces it. The gate's own comparison goes by pages, where a large store had made it time out and pass.

**Test.** `system.etcd_upkeep.Damaged` and `system.etcd_recovery.Warden`, which were seen to fail without the fix.

**Cost.** Each write takes one more read from etcd, and a new leader reads the records twice. A coordinator must reach two members
to lead. With one member damaged and another down, the farm waits.

**Attempts to break it.** Its author damaged a running member's file 45 times on farms that were taking jobs, with changed bytes, zeroed
pages, older contents, and changed keys of jobs or values of the leader's key. No job was lost, and each member healed within 30 s.

An independent review killed, froze, wiped and cut off each way a member that led etcd, with and without secrets, under a stream
of submits. The term never changed. Submits stood still for up to 3.5 s, and mostly for under 2 s, against up to 2.9 s before the
fix: a silent member can now cost a timeout as the witness too. etcd 3.4.23 is known to give a rare stale read after a pause (its
issue 20418), for which the warden would have stopped a sound member. Forty pauses did not bring one about. A member is now
outvoted only by two comparisons in a row, and `cli.StoreComparison.OneStaleReadCondemnsNoMember` was seen to fail without that.
