# Which forgotten change came back depended on the order in which workers answered

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** Only in the code. A leader whose clock is an hour ahead makes the change X, which has no date. Its next change, Y, is dated rightly, and follows X. etcd goes back in time, and Z is made with a right clock.
Y beat X because it follows X. Z beat Y by the time. X beat Z by its serial. So any of the three could be taken back, and the latest change could be undone.

**Found by.** A review of [the dates on copies](early-change-keeps-a-wrong-clock.md).

**Cause.** `is_later` compared two copies alone, and `Gathering::add` kept only the winner so far.

**Fix.** The first guess was that a better comparison of two copies would do. None can. Y must beat X, or a change would lose to one that led up to it. Z must beat Y, which is [an earlier fix](early-change-keeps-a-wrong-clock.md). And X must beat Z when they are alone, since X looks just like a change that was made an hour later with a right clock.

Only Y shows that X is older than it seems. So `CopyOrder` ranks each copy of a record by all the copies that are known: a copy counts as made no later than any that follows it, and the serial breaks ties. That gives X, Y, Z, which is the true order.
A comparison of ranks has no cycles, and the ranks do not depend on the order of arrival. For any two changes alone the answer is the same as before. The leader keeps only the last copy of each run of serials, since no other can win.

Two other ways were rejected. Ordering by the date alone undoes [a change that follows the backup's term](dated-copy-loses-to-the-backups-term.md). Letting the copies of one record date those of all others would spread the error of one wrong date to every record.

If no worker that is asked has Y, then X beats Z, as the time of day then says. At 0452dc73 X then stayed for good (K3), since only changes that etcd had forgotten were ever written back, and etcd had had Z.
Now a key whose stamp is of a change that was taken back takes any copy that ranks later, so Z is made again once Y is heard of.

If there is no Y at all, nothing can be done. X was forgotten and Z is in etcd, so one might say that Z is the later. But an operator who restores an old snapshot, makes X, and then restores a newer one that has Z
leaves the same bytes everywhere with right clocks, and there X is the later.

**Test.** `HistoryTest.ACopyThatFollowsAWrongClockShowsHowOldThatChangeIs`, `WhatIsTakenBackDoesNotDependOnTheOrderOfArrival` and `CopiesAreInAStrictWeakOrder`, and for K3 `AChangeThatAWrongClockUndidIsRedoneOnceSuchACopyIsHeardOf`, which were seen to fail with the former comparison. The older cases of `HistoryTest` must now hold both for each pair alone and among all their copies.

**Cost.** While it gathers or hands over copies, the leader holds about one copy of a record for each term that changed it, where it held one in all.

**Attempts to break it.** An independent tester made X, Y and Z on real processes, with the coordinators' clocks an hour ahead, 40 days ahead and an hour behind, and brought the old workers back in three orders. Z lasted whenever a worker with Y was asked together with the one that had X, or before it.
When the worker with X came back 8 s before the others, X was taken back, and it stayed after Y was known. That was K3.
