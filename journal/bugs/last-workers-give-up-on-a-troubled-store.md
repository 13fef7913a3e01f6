# The last workers left at once if the store was in any trouble, or they were not yet up

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** A folder store lost its data. Four workers that had just been restarted were sent SIGTERM, and left after putting back 13 of 385 objects. In another run the store came back from an outage without its data, and the workers left at once. The scene was lost with their disks.

**Found by.** An independent tester of [the fix for a new leader](new-leader-lets-the-last-workers-go.md), on real processes.

**Cause.** The last workers waited only while the store counted as working. It did not while most workers reported any trouble, and to find an object missing is such a trouble. Nor did it while it was being listed again after going back, or in the second before the leader saw an outage end.
So the workers left just when the store was likeliest to need them. A worker that was heard, but not yet up, was let go too.

**Fix.** The last workers give up only on a store that the leader cannot list, and no sooner than 3 s after their notice (`Membership::awaits_the_store`). The same 3 s let a worker come to be up.
The leader also logged "worker X is drained" five times a second for a worker with notice, and now logs it once.

**Test.** The four tests `simulator.NoticeWithAStore.TheLastWorkersWait…` and `…StoreWhatTheyCan…`, which were seen to fail without the fix.

**Cost.** Stopping a whole farm takes 3 s if its store is down. A last worker waits out its notice if it has something that a full store cannot take. If the store stays down for longer than those 3 s, the workers still went, which [has since been fixed](last-workers-leave-during-an-outage.md).

**Attempts to break it.** An independent tester deleted every object of a folder store, and sent SIGTERM to three real workers: after an outage of 12 s, just after both coordinators had restarted, while the store came and went every 0.7 s, as each worker had just started, and beside a frozen newcomer. All 297 objects were back each time.
