# After etcd went back in time, the workers ignored the new leader

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/restored-etcd-reuses-term`.

**How it showed.** Every worker was up, and a new job stayed `running` with no reason.

**Found by.** The independent review of 50a9a74 that covered the coordinator.

**Cause.** Coordinators raised the term by one until it equalled the workers', and so used it twice. The workers dropped the new
leader's plans, whose revisions were lower.

**Fix.** Plans and heartbeats carry a random number for each leadership. A leader resigns on hearing of another with its own term
or a later one, and a claim is above every term that a worker has named.

**Test.** `simulator.Stalls.ALeaderWhoseEtcdWentBackInTimeUsesNoTermAgain`.
It was seen to fail without the fix.

**Cost.** Heartbeats and plans have a new field. There may be one more election after such a restore.

**Attempts to break it.** An independent review put etcd back in time at random in some hundreds of simulations, with leaders that were killed, paused or left
running. Terms were claimed twice, and no farm stalled. It found that a leader which is left running wrote on top of the old records, which is
[fixed with the forgotten jobs](wrong-vouch-forgets-jobs.md). It also read the change to `spec/leadership.pml`, which only adds steps: no property, fault
or planted bug is gone.
