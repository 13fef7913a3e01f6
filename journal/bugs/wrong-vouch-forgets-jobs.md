# A wrong `--vouch`, or an old disk in a studio's own etcd, forgot jobs

**Status:** fixed. **Kind:** lost data. **Reproductions:** D4 of `known/ledger.md`.

**How it showed.** A job is on two members' disks. One is gone, and the operator vouches for an old copy of the other. The farm
went on without the job. The same happened unasked if a studio started its own etcd on an old disk. Scenes, names, cancellations,
removals and drains went back in time with it.

**Cause.** The only record was in etcd. The two members that are left hold exactly what they would hold had the job never been
submitted, so no fix is possible among them. And a leader that outlived the event wrote on top of the old records, since its fence
only kept it from being behind etcd.

**Fix.** Three workers keep a copy of each change that a client is told of, and a leader that finds one which etcd lacks takes them
all back ([protocol.md](../../docs/protocol.md#when-etcd-as-a-whole-has-forgotten)). It is one mechanism for every kind of record: the leader
mends etcd and starts a new term, so nothing else needs a way to take in a record late. Copies are made only of what has committed,
so nothing comes back that etcd never had. The fence now also needs the leader's last write to be there.

What is left cannot be fixed. While no worker that knows of a change is up, the farm is exactly what it would be had the change never
been made, and to wait for every worker would stop a farm for each one that is down. It acts on the old records until one is back.
Every worker's mark keeps it from reusing a number or deleting anything meanwhile, unless the change came in the last second or so before
the fault. The copies reach back about 5,000 jobs, and are not made again when a worker leaves. A drain stays forgotten if etcd also forgot its
worker, and another worker has taken that number first.

**Test.** `system.etcd_recovery.TwoBadDisks.test_a_wrong_vouch_forgets_no_job` and `system.forgotten_records.Restored`, which were seen to fail
without the fix; `simulator.Simulation.TakesBackWhatEtcdForgets`, `coordinator.ElectionTest.ALeaderWritesNothingOnAnEtcdThatHasGoneBackInTime`
and `worker.RecordLogTest`. The simulator's fault `etcd-rewind` is never drawn, since with workers down too the promises do not hold at every moment.
Some 450 seeds of it pass beside faults of the leader, of etcd and of the clocks. With workers cut off, killed and emptied as well, 4 of 150 broke a promise.
The tests of `ferry etcd` now also require that nothing had to be taken back, so the copies cannot hide a fault of the members.

**Cost.** A submit, push, cancel, change or removal is answered one sync of a worker's disk later, or 3 s if none of three answers. Three workers give up to 64 MB of disk. Every worker
syncs its mark up to once a second while jobs are being submitted. A removed scene stays while no worker is up. After etcd has gone back, no disk is freed until every worker has been up or is
forgotten, for a day at most. There are two new calls, a key `history` in etcd, a folder `records`, and a longer `library/mark`, of which
the old form is still read.

**Attempts to break it.** None yet.
