# A wrong `--vouch`, or an old disk in a studio's own etcd, forgot jobs

**Status:** fixed. **Kind:** lost data. **Reproductions:** D4 of `known/ledger.md`.

**How it showed.** A job is on two members' disks. One is gone, and the operator vouches for an old copy of the other. The farm
went on without the job. The same happened unasked if a studio started its own etcd on an old disk. Scenes, names, cancellations,
removals and drains went back in time with it.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** The only record was in etcd. The two members that are left hold exactly what they would hold had the job never been
submitted, so no fix is possible among them. And a leader that outlived the event wrote on top of the old records, since its fence
only kept it from being behind etcd.

**Fix.** Three workers keep a copy of each change that a client is told of, and a leader that finds one which etcd lacks takes them
all back ([protocol.md](../../docs/protocol/control.md#when-etcd-as-a-whole-has-forgotten)). It is one mechanism for every kind of record: the leader
mends etcd and starts a new term, so nothing else needs a way to take in a record late. Copies are made only of what has committed,
so nothing comes back that etcd never had. The fence now also needs the leader's last write to be there.

While the keepers are down, every other worker's mark shows the loss, and [the farm waits](old-records-while-keepers-are-down.md). If no worker that knows of a change is up,
[nothing can show it](nobody-up-knows-of-a-change.md). The copies reach back about 5,000 jobs, and fewer on a disk with under 1 GB free. Unfinished jobs and the scenes that were used last are
copied again every 2,000 jobs. Nothing is copied again at once when a worker leaves. A drain stays forgotten if etcd also forgot its
worker, and another worker has taken that number first.

**Test.** `system.etcd_recovery.TwoBadDisks.test_a_wrong_vouch_forgets_no_job` and `system.forgotten_records.Restored`, which were seen to fail
without the fix; `simulator.Simulation.TakesBackWhatEtcdForgets`, `coordinator.ElectionTest.ALeaderWritesNothingOnAnEtcdThatHasGoneBackInTime`
and `worker.RecordLogTest`. The simulator's fault `etcd-rewind` is never drawn, since with workers down too the promises do not hold at every moment.
Some 450 seeds of it pass beside faults of the leader, of etcd and of the clocks. With workers cut off, killed and emptied as well, 4 of 150 broke a promise.
The tests of `ferry etcd` now also require that nothing had to be taken back, so the copies cannot hide a fault of the members.

**Cost.** A submit, push, cancel, change or removal is answered one sync of a worker's disk later, or 3 s if none of three answers. Three workers give up to 64 MB of disk, and at most a sixteenth of their room. Every worker
syncs its mark up to once a second while jobs are being submitted. A removed scene stays while no worker is up. After etcd has gone back, no disk is freed until every worker has been up or is
forgotten, for a day at most. There are two new calls, the keys `history` and `stamps/` in etcd, a folder `records`, and a longer `library/mark`, of which
the old form is still read.

**Attempts to break it.** An independent review found five faults on real farms, and fixed them.

- With no fault at all, 15,000 changes to one job filled three disks of 72 MB with copies, and the empty farm then refused every job for good. The
  copies now keep to a share of the room (`worker.RecordLogTest.LeavesMostOfTheRoomThatASmallDiskHas`).
- A keeper that came back after the others had dropped their copies undid later pushes and removals, so a name meant an older scene. etcd now keeps a
  stamp for each key that changes, until every worker has been heard (`Restored.test_a_keeper_that_comes_back_last_undoes_no_later_change`).
- A farm went back to b4660598 and to a backup of etcd, and was upgraded again later. The old copies undid a push. A worker now erases them if it finds
  the shorter mark (`Restored.test_copies_from_before_a_return_to_an_earlier_version_are_not_taken_back`).
- If the newest copies were damaged, the leader took them back without end: 20 terms in 25 s (`simulator.Stalls.CopiesThatAreDamagedAreAskedForOnce`).
- A scene's record was copied only once, so a flood pushed it out, and then not even the latest jobs could be taken back. Hence the renewal
  (`Restored.test_a_scene_and_a_paused_job_that_outlast_their_copies_are_copied_again`).

The three system tests were seen to fail without their fixes. By reading, it also found that a keeper which cannot read its copies stopped collection
beyond the day, and had every worker's copies read every 5 s. Both are changed, and neither has a test.

These held: two restores in a row; the coordinators killed at eight moments of taking back 300 jobs; a restore that forgot four workers and a removal, after
which the scenes' `filters/` keys were right; going back to b4660598 and forward again; and 216 seeds of `etcd-rewind` beside other faults. With each worker frozen in
turn no cancel took over 0.1 s, and two of sixteen submits took 3 s, as they do with b4660598. A flood of 2,200 jobs cost the leader 6% more processor time than b4660598, and etcd's file 9% more. In
120 ordinary seeds no leader thought that etcd had gone back. Artists' charges after a recall were only read: each leader counts them afresh from the names.
The older tests that the fix changed are as strict as they were.

A second independent review found that [the farm acted on old records which it knew to be old](old-records-while-keepers-are-down.md). After that fix it ran 39 faults one after another on two real farms of five
workers, with repair between: restores with none, one or three workers down, empty, old and truncated disks, drains, and leaders killed. No name, removal, cancel or finished job was lost or came back. It found no way for the copies,
the stamps or the renewal to do harm with a sound etcd; the renewal it only read. In one of 60 ordinary seeds a deposed leader that was cut off from etcd took a
restarted worker's copies for forgotten ones. It said so and resigned, and could write nothing. Of 80 seeds of `etcd-rewind` beside killed and paused workers and power losses, one broke a promise, after a power loss and with workers down. Stamps do grow, by a few keys for each new scene or name, for as long as a worker stays down and unforgotten after a restore.
