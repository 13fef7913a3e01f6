# A submit waits for a frozen worker

**Status:** fixed. **Kind:** delay.

**How it showed.** On an overloaded farm one submit in twenty took 7 s to be acknowledged. [A trial with frozen workers](../overloaded-farm-symptoms.md) saw up to 4 s.
In the simulator, with one worker of four frozen, five submits of twelve took 2.7 to 3.0 s, and the others under a second.

**Cause.** A submit is answered once its shot is on the two workers that its hash chooses. If one was frozen, it waited until that one was called down, and was then tried again. That takes 3 s,
and [longer on a farm that is short of CPU time](../busy-or-dead.md).

**Fix.** After half a second for each megabyte of the shot, the leader sends it to the next workers in the hash's order as well, and once more after as long again. It answers when any two in different failure domains have synced it.
To answer on etcd's copy alone would have been simpler, but a job must outlast an etcd that goes back in time.

**Test.** `simulator.SlowHolder.DoesNotHoldUpASubmitWhoseShotStillGetsTwoCopies`.

**Cost.** Where all disks are slow, a shot is written up to six times, and the surplus is collected. A worker that freezes between its sync and its listing still holds the answer up.
