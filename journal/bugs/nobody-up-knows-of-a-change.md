# After etcd has gone back in time, a farm acts on the old records if nothing within reach has heard of the change

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Two of four workers are down while a name is given to a new scene. etcd is then restored from a backup, and the farm
is started with only those two. The name means the older scene, until one of the other two is back. The change is
[taken back](wrong-vouch-forgets-jobs.md) then. If neither ever returns, it is lost.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Nothing that runs knows of the change. It takes two bad disks of etcd or an operator's mistake, and then the absence of every
worker that was up at the time. Every coordinator must also have been restarted since, and the store must lack the change: there is none, it is down, or
the coordinators stopped within a second or two of the change. For a change in the last second or so before the fault, only its three keepers have heard of it.

**Fix.** [The coordinators and the store now keep copies too](records-die-with-the-workers.md). Where there is no store, or it is down, no fix is possible that keeps the other promises. Take two histories that are the same up to the backup. In the first, the change is
acknowledged while only the workers A are up, etcd goes back, and then only the other workers, B, are up. In the second, nobody asks for the change, etcd
loses nothing, and the workers A die. The coordinators have been restarted, there is no store, and etcd and the workers B hold the same bytes in both. So the farm does the
same in both. In the second it must go on, since [the promises](../../docs/promises.md) say that it does with any two workers, and finishes
its jobs with one. So it goes on in the first.

The histories differ only if A and B must have a worker in common. Every change would then wait for the disks of a majority of the workers, and no
leader could begin without a majority. A farm would stop whenever half of its workers were off, with a sound etcd, to guard against a mistake that may never be made.
To take each `--vouch` as a sign of loss would not do either, since a restore, or an old disk in a studio's own etcd, gives no sign.
A store could always tell the two apart only if every change and every new leader waited for it, and a farm must go on while its store is down.

Where any worker that is up has heard of the change, [the farm now waits](old-records-while-keepers-are-down.md). An operator who has restored etcd avoids the rest by starting the workers first.

**Test.** `system.forgotten_records.AbsentKeepers.test_a_change_that_nobody_who_is_up_has_heard_of`, which is marked as expected to fail.

**Cost.** None.

**Attempts to break it.** An independent review read the argument, and found no gap in it. It ran nothing. A later tester showed that it covered less than the bug: it
had assumed that a coordinator knows nothing, and that a store is of no use unless it is waited for. A flag by which an operator makes a restored farm wait for all its workers was not built. An independent tester accepted the argument for a farm whose store is absent or down. It does not cover an orderly stop just after a change, or a store that was added after it, and both lost the change on the real program.
Those two cases can be fixed, and no fix has been tried: a coordinator that is told to stop could make a last put, and a new store could be given a renewal of all the copies
(`fixes4/orderly_stop_leaves_the_last_change_out_of_the_store` and `fixes4/rewind_more add`).
