# An etcd member with an empty, old or damaged disk

**Topic:** The control plane and faults. **Question:** May an etcd member with a doubtful disk vote? **Answer:** `ferry etcd` holds it back until its vote is harmless. **Key number:** Without the wait, a write was lost in 8 runs of 8

**Decision.** `ferry etcd` holds back a member whose disk may be old, empty or damaged, until its vote can do no harm.
**Date:** 2027-01-04. **Status:** in use.

**Since this was written,** a warden runs beside each member. It keeps a [watermark](bugs/etcd-seal-misses-rollbacks.md),
[compares the store](bugs/etcd-store-damaged-while-running.md) and [guards the ports](bugs/strangers-use-up-etcds-descriptors.md). It is etcd's child
and not its supervisor, so the pid that people kill or pause is still the member.

**The problem.** The history checker restarted a member on an empty folder. Under a leader it exited for
ever. With no leader it voted, elected a member that lagged, and three acknowledged jobs vanished
(`etcd-amnesia`). [protocol.md](../docs/protocol/control.md#an-etcd-member-that-has-forgotten) has the rules that
came of this. Here is why they are those.

**A launcher that ends in `exec`**, and no supervisor, so the pid that people kill or pause is the member.

**Two launchers were built.** The first (2220ef3) tried the disk if another member served, and otherwise
started at once. That leaves an old disk free to vote after a power loss on the whole farm. The second
(4df0c07) has members tell each other where their logs end, and start best first. That costs a reader for
etcd's log, of 60 lines. To see what it buys: one member lags, a key is written, all stop, one comes back
with a disk from before the key, and the key's last holder starts 5 s late. With `--grace 0`, which does
not wait, the two early members lacked the key in 8 runs of 8. With the default it was kept.

**Not built: always rejoining as a new member.** It has one path, and needs no trial. But from the removal
until the newcomer starts, the cluster can spare nobody, and every reboot would pass through that. For
the same reason etcd's `--strict-reconfig-check` is off: it allows the removal, and then refuses the
addition until the others have been connected for 5 s.

**Founding is a step of its own.** Three empty disks are no evidence of a new farm: three volumes may have
failed to mount. A flag for the first start would stay in somebody's unit file. So `--init` only leaves a
mark, which the next start removes.

**Going on without the third member** was at first allowed to any two, after `--grace`. The history checker
then lost jobs (`etcd-amnesia-on-old-disk`): one member lags, a second returns on an old disk, and the only
one that knows stays away. No message between the two can tell this from a harmless double crash.

| Rule | Why, or why not |
|---|---|
| Always wait for the third, or an operator | Safe. But with one member dead, any restart of another stops the farm until somebody comes. |
| Dynamic voting: go on if the pair recorded being the last quorum | The first plan, and wrong: an old disk can hold an old record. To be safe, leaving the pair's quorum needs both of them, which blocks in other cases. |
| Workers as witnesses of the last revision | Safe, and needs no operator. But it adds two syncs to each acknowledgement, and makes etcd's start depend on the layers above it. |
| **Go on only on a sealed disk** | Chosen. An inode's change time cannot be copied, and a mounted disk cannot be rolled back. A killed member goes on by itself; a rebooted or restored one waits. |

Only the last was built. A member that is not sealed must also *stay* in sight of the best log until it has
caught up, or a crash in the second of the election would reopen the hole.

A review found that being in sight was not enough, and was also too much to ask. A sealed laggard tired of
waiting for a witness that ran but was stalled, and elected the old disk. And etcd answers nothing while it
loads, so after a power loss two members that took over 2 s to load stopped each other's trials for ever. Now
the lobby stays open through such a trial, and says that it is one. The seal had also trusted a mount's id,
which the next mount reuses; it takes the unique one where the kernel has it.

**What it costs**, in seconds until the members serve: one run each, on one loaded machine, with a nearly
empty store.

| A good disk | An empty one | All three, cold | Two, with the third gone |
|---|---|---|---|
| 0.4 | 0.2 | 1.8 | 17.2 |

## What went wrong

- **etcd's own hash.** The JSON gateway's `maintenance/hash` answered for the present, whatever revision
  it was asked for. The store is small, so the launcher compares the keys and values themselves.
- **Members that disagree for good.** In the experiment above the late member went on serving the key,
  which the other two lacked, in 3 runs of 4. They had presumably reused its term, so Raft saw no
  difference. The comparison missed it too, since they refused a revision that they had not reached. A
  store that is ahead of both others now counts as differing, and all three agreed in 4 runs of 4.
- **An addition that failed just after a removal.** The first guess was a change still pending at the
  leader, and waiting for that did not cure it. etcd makes an id from the address and the time in seconds,
  and refuses one that it has removed. A retry gets past it.
- **A test that started itself without end.** The store's tests take their members' commands from the
  farm's plan, which named the running program: there, the test. The plan is now told which program.
