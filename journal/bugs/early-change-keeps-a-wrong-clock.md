# A change that comes before the workers are heard keeps a leader's wrong clock

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** A farm of four workers restarts, the coordinators first and an hour ahead, while an artist's `cancel` waits. Once all are up, `city` is pushed. etcd is put back, the clock is right, and with two new workers `city` is pushed again.
The old workers join, and the forgotten push wins. With no skew the later one stays.

**Found by.** An independent tester of [the vote on the time of day](skewed-clock-undoes-a-push-after-rollback.md).

**Cause.** The vote is taken once, at a term's first change, among whoever has been heard. Serials never fall, so every later change is as far ahead, though all the workers could outvote the leader by then.

**Fix.** The clocks vote again whenever copies are sent. If a serial is ahead of that time, its copy carries the time too, and the spans of the history that lie above it. `is_later` is the one order of copies:
a change follows those that led up to it, and otherwise the time decides. The time alone would not do, since it would put a change before the one that a wrong clock had dated. A leader that is found to be behind starts another run of serials, which
mends the same fault in the other direction. With right clocks a copy has the same bytes as before, and copies that earlier releases stored are ordered by their serials.

To ignore the clock until there is a majority would let a forgotten push win with no skew at all, and to wait for one would stop a farm whose workers are down. So with fewer than two domains up, the leader's clock still dates the changes of that moment.

**Test.** `HistoryTest.*`, and `system.skewed_clocks.Votes.test_a_leader_is_outvoted_though_its_first_change_came_before_the_workers`, which was an expected failure.

**Cost.** A median of the workers' clocks for each change. While serials are ahead, 30 bytes or so in each copy.

**Attempts to break it.** An independent tester found that [a dated copy lost to the backup's term](dated-copy-loses-to-the-backups-term.md), and that [a clock that is set right](clock-set-right-in-mid-term.md) is not followed.
While serials were ahead, a snapshot, a handover, a removal and two rollbacks with a drain, a pause and a cancellation all held.
An independent tester reports: Leaders ahead and behind, copies of d44ac740, snapshots, handovers, removals and two rollbacks while serials were ahead; it broke in three cases that 1e0a95e1 passed (dated-copy-loses-to-the-backups-term), and missed a clock that is set right in mid-term.
