# An etcd member that comes back with the wrong disk

**Topic:** The control plane and faults. **Question:** What does etcd do with an old or empty disk? **Answer:** It exits, or it votes and can lose an acknowledged write. **Key number:** One of five cases lost a write

**Finding.** An etcd member that comes back with an old or empty disk either exits, or votes and can lose an acknowledged write.
**Date:** 2027-01-04. **Status:** overtaken by later work.

**Since this was written,** the case that this entry leaves open, an old disk with no quorum to ask, is closed by the rules in
[etcd-members.md](etcd-members.md).

**Problem.** A node with an old or empty disk must catch up before it votes. We tried etcd 3.4.23, with
three members and `--pre-vote`:

| The member comes back | What etcd does |
|---|---|
| Old, under the same leader | Panics: `tocommit(37) is out of range [lastIndex(16)]` |
| Empty | Exits: `has already been bootstrapped` |
| Empty, with `--initial-cluster-state existing` | Panics, as when old |
| Empty, after `member remove` and `member add` | Catches up |
| Old, while the leader is down and the third member lags | Votes. A put that had been acknowledged was gone. |

**First try** (8be9af6). `ferry farm up` replaced a member whose folder was empty. That did nothing for a
member restarted by itself, as on real machines: the history checker saw one exit at every start.

**Chosen.** `ferry etcd` goes before every start, and turns into etcd, so signals and process ids need no
care. It could replace the member every time, but then each plain restart would leave two members with no
fault to spare for some seconds. So it tries the data first, while the others have a leader that knows what
should be there. The checker's `etcd-empty-disk`, `etcd-old-disk` and `etcd-amnesia` each passed, run once.

**Left.** The table's last row. With no quorum to ask, an old disk looks like a good one, and refusing
both would keep a farm from coming back after a power loss.
